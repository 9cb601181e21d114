//! A fleet with no faults.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::future::join_all;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::ids::ObjectId;

use super::cluster::{Cluster, name, title_of, until};
use crate::{Error, Rejection};

#[tokio::test]
async fn fresh_edges_form_a_fleet() {
    for edges in [1, 2, 24] {
        let mut cluster = Cluster::prepare(edges);
        cluster.run(0..edges).await;
        cluster.settle().await;
        let catalogue = cluster.catalogue(edges - 1);
        let configured =
            cluster.dir.edges().iter().map(|peer| (peer.id, peer.console_address)).collect();
        assert_eq!(catalogue.edges, configured);
        assert_eq!(
            std::fs::metadata(cluster.log_file(0)).unwrap().permissions().mode() & 0o777,
            0o600
        );
        cluster.stop(0..edges).await;
    }
}

#[tokio::test]
async fn a_name_never_changes_its_bytes() {
    let cluster = Cluster::start(3).await;
    let first = cluster.edge(0).publish(name("a"), title_of(1)).await.unwrap();
    let second = cluster.edge(1).publish(name("b"), title_of(2)).await.unwrap();
    assert_eq!((first.number, second.number), (0, 1));
    assert_eq!(cluster.edge(2).publish(name("a"), title_of(1)).await.unwrap(), first);

    cluster.edge(1).withdraw(name("a")).await.unwrap();
    assert!(cluster.catalogue(1).titles[&name("a")].withdrawn);
    let taken = Rejection::NameTaken { name: name("a"), object: ObjectId([1; 32]) };
    assert!(
        matches!(cluster.edge(2).publish(name("a"), title_of(3)).await, Err(Error::Rejected(r)) if r == taken)
    );
    assert_eq!(cluster.edge(2).publish(name("a"), title_of(1)).await.unwrap(), first);
    cluster.edge(1).reschedule(name("b"), 7).await.unwrap();
    assert_eq!(cluster.catalogue(1).titles[&name("b")].release_at, Some(7));
    assert!(matches!(
        cluster.edge(0).withdraw(name("c")).await,
        Err(Error::Rejected(Rejection::UnknownTitle(_)))
    ));
}

#[tokio::test]
async fn revoking_returns_once_the_last_epoch_that_a_console_can_know_is_in_use() {
    let cluster = Cluster::start(3).await;
    let edge = cluster.edge(1);
    let now = |edge| cluster.edge(edge).fleet_time(tidecast_net::now()).unwrap();
    until("the second epoch is committed", || cluster.catalogue(1).epochs.len() == 2).await;
    let [first, second] = &cluster.catalogue(1).epochs.clone()[..] else {
        panic!("there are two epochs")
    };
    assert_eq!((first.sequence, second.sequence, second.start), (1, 2, first.end));
    assert_eq!(second.end - second.start, EPOCH_LENGTH);
    assert_ne!(first.secret, second.secret);
    assert!(second.start - now(1) < EPOCH_LEAD + Duration::from_millis(50));

    let entries = edge.status().applied;
    let singly =
        join_all((0..2000).map(|console| edge.revoke(vec![name(&format!("single {console}"))])));
    let at_once = cluster
        .edge(2)
        .revoke((0..20_000).map(|console| name(&format!("bulk {console}"))).collect());
    let (singly, at_once) = tokio::join!(singly, at_once);
    assert!(singly.into_iter().chain([at_once]).all(|lockout| lockout.unwrap() == 3));
    for edge in 0..3 {
        assert_eq!(cluster.catalogue(edge).epoch_at(now(edge)), Some(second));
        assert_eq!(cluster.catalogue(edge).revoked.len(), 22_000);
    }
    assert!(edge.status().applied - entries < 100, "calls that overlap share entries");
}

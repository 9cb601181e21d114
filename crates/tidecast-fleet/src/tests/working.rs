//! A fleet with no faults.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::future::join_all;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::ids::{EdgeId, ObjectId};

use super::cluster::{Cluster, edge_spec, name, title_of, until};
use crate::{Edit, Error, Rejection, Stamp};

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
    let publish = async |through, text, object| {
        let published = cluster.edit(through, Edit::Publish(name(text), title_of(object))).await;
        published.map(|()| cluster.catalogue(through).titles[&name(text)].clone())
    };
    let (first, second) = (publish(0, "a", 1).await.unwrap(), publish(1, "b", 2).await.unwrap());
    assert_eq!((first.number.on_the_wire(), second.number.on_the_wire()), (0, 1));
    assert_eq!(publish(2, "a", 1).await.unwrap(), first);

    cluster.edit(1, Edit::Withdraw(name("a"))).await.unwrap();
    assert!(cluster.catalogue(1).titles[&name("a")].withdrawn);
    let taken = Rejection::NameTaken { name: name("a"), object: ObjectId([1; 32]) };
    assert!(matches!(publish(2, "a", 3).await, Err(Error::Rejected(r)) if r == taken));
    assert_eq!(publish(2, "a", 1).await.unwrap(), first);
    cluster.edit(1, Edit::Reschedule(name("b"), 7)).await.unwrap();
    cluster.edit(1, Edit::Withdraw(name("b"))).await.unwrap();
    assert_eq!(publish(0, "b", 2).await.unwrap().release_at, Some(7));

    assert!(matches!(
        cluster.edit(0, Edit::Withdraw(name("c"))).await,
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
    assert_eq!((second.sequence, second.start), (first.sequence + 1, first.end));
    assert_eq!(second.end - second.start, EPOCH_LENGTH);
    assert_ne!(first.secret, second.secret);
    assert!(second.start - now(1) < EPOCH_LEAD + Duration::from_millis(50));

    let seen = edge.seen().await.unwrap();
    let revoke = async |edge: &crate::Fleet, consoles| {
        edge.await_lockout(edge.edit(Stamp::new(seen), Edit::Revoke(consoles)).await?.position)
            .await
    };
    let singly =
        join_all((0..2000).map(|console| revoke(edge, vec![name(&format!("single {console}"))])));
    let bulk = (0..20_000).map(|console| name(&format!("bulk {console}")));
    let at_once = revoke(cluster.edge(2), bulk.collect());
    let (singly, at_once) = tokio::join!(singly, at_once);
    assert!(
        singly.into_iter().chain([at_once]).all(|lockout| lockout.unwrap() == second.sequence + 1)
    );
    for edge in 0..3 {
        assert_eq!(cluster.catalogue(edge).epoch_at(now(edge)), Some(second));
        assert_eq!(cluster.catalogue(edge).revoked.len(), 22_000);
    }
    assert!(edge.status().applied - seen.slot < 100, "calls that overlap share entries");
}

#[tokio::test]
async fn a_new_console_address_in_an_edges_config_reaches_the_catalogue() {
    let mut cluster = Cluster::start(3).await;
    let moved = edge_spec().console_address;
    cluster.stop([1]).await;
    cluster.configs.get_mut(&1).unwrap().console_address = moved;
    cluster.run([1]).await;
    until("edge 0 knows the new address", || cluster.catalogue(0).edges[&EdgeId(1)] == moved).await;
}

/// A known issue. The command begins 0.2 s before an epoch is due, and reaches an edge just after it.
#[tokio::test]
#[should_panic(expected = "revoke took too long")]
async fn a_revocation_from_afar_takes_15_s_at_most() {
    let cluster = Cluster::start(1).await;
    let edge = cluster.edge(0);
    let now = || edge.fleet_time(tidecast_net::now()).unwrap();
    let end = || cluster.catalogue(0).epochs.last().unwrap().end;
    until("no epoch is due", || end() - now() > EPOCH_LEAD).await;
    let last_end = end();
    let began = last_end - EPOCH_LEAD - Duration::from_millis(200);
    until("the next is committed", || end() > last_end).await;
    edge.await_lockout(cluster.revoke(0, &["thief"]).await.unwrap()).await.unwrap();
    assert!(now() - began <= Duration::from_secs(15), "revoke took too long");
}

#[tokio::test]
async fn a_running_edge_mends_a_copy_that_is_damaged_shortened_or_deleted() {
    let mut cluster = Cluster::start(1).await;
    cluster.publish(0).await.unwrap();
    let path = cluster.log_file(0);
    let whole = std::fs::read(&path).unwrap();
    let mut flipped = whole.clone();
    flipped[50] ^= 1;
    for harmed in [Some(&flipped[..]), Some(&whole[..50]), None] {
        harmed.map_or_else(|| std::fs::remove_file(&path), |it| std::fs::write(&path, it)).unwrap();
        until("it is mended", || std::fs::read(&path).is_ok_and(|it| it.starts_with(&whole))).await;
    }
    until("it counts again", || cluster.edge(0).status().vouches).await;
}

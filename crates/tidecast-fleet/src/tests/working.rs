//! A fleet with no faults.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::EntryPayload;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::ids::ObjectId;

use super::cluster::{Cluster, name, title_of, until};
use crate::log::command::{Command, Stamp};
use crate::log::types::Entry;
use crate::protocol::Change;
use crate::tasks::changes::submit;
use crate::{Edit, Error, Rejection, Seen};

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
    assert_eq!((first.number, second.number), (0, 1));
    assert_eq!(publish(2, "a", 1).await.unwrap(), first);

    cluster.edit(1, Edit::Withdraw(name("a"))).await.unwrap();
    assert!(cluster.catalogue(1).titles[&name("a")].withdrawn);
    let taken = Rejection::NameTaken { name: name("a"), object: ObjectId([1; 32]) };
    assert!(matches!(publish(2, "a", 3).await, Err(Error::Rejected(r)) if r == taken));
    assert_eq!(publish(2, "a", 1).await.unwrap(), first);
    cluster.edit(1, Edit::Reschedule(name("b"), 7)).await.unwrap();
    cluster.edit(1, Edit::Withdraw(name("b"))).await.unwrap();
    assert_eq!(publish(0, "b", 2).await.unwrap().release_at, Some(7));

    cluster.edit(0, Edit::Reserve(name("lost"), ObjectId([4; 32]), Some(9))).await.unwrap();
    cluster.edit(0, Edit::Reserve(name("lost"), ObjectId([4; 32]), Some(8))).await.unwrap();
    assert!(matches!(
        publish(1, "lost", 5).await,
        Err(Error::Rejected(Rejection::NameTaken { .. }))
    ));
    assert_eq!(publish(1, "lost", 4).await.unwrap().release_at, Some(9));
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

    let entries = edge.status().applied;
    let revoke = async |edge: &crate::Fleet, consoles| {
        edge.await_lockout(edge.revoke(Seen(entries), consoles, None).await?).await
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
    assert!(edge.status().applied - entries < 100, "calls that overlap share entries");
}

#[tokio::test]
async fn a_long_list_that_every_edge_brings_goes_out_only_once() {
    let cluster = Cluster::start(7).await;
    let node = &cluster.edge(cluster.settle().await).node;
    let list = Vec::from_iter((0..3000).map(|number| name(&format!("{number:0128}"))));
    let stamp = Stamp { mark: Some(7), ..Stamp::default() };
    let command = Command::Stamped(vec![(stamp, Edit::Revoke(list))]).encode();
    let copies =
        (0..7).map(|edge| submit(&cluster.edge(edge).node, Change::Command(command.clone())));
    assert!(join_all(copies).await.iter().all(Result::is_ok));
    let is_copy =
        |entry: &&Entry| matches!(&entry.payload, EntryPayload::Normal(it) if it.0 == command.0);
    assert_eq!(node.store.contents().entries.values().filter(is_copy).count(), 1);
}

/// A known issue. The command begins 0.2 s before an epoch is due, and reaches an edge just after it.
#[tokio::test]
async fn a_revocation_from_afar_still_takes_over_15_s() {
    let cluster = Cluster::start(1).await;
    let edge = cluster.edge(0);
    let now = || edge.fleet_time(tidecast_net::now()).unwrap();
    let end = || cluster.catalogue(0).epochs.last().unwrap().end;
    until("no epoch is due", || end() - now() > EPOCH_LEAD).await;
    let last_end = end();
    let began = last_end - EPOCH_LEAD - Duration::from_millis(200);
    until("the next is committed", || end() > last_end).await;
    edge.await_lockout(cluster.revoke(0, &["thief"]).await.unwrap()).await.unwrap();
    assert!(now() - began > Duration::from_secs(15), "the issue is fixed");
}

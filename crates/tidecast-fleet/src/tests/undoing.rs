//! An undone revocation stays undone, and a newer one stays in force, whatever is repeated or passed on.

use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, name, until};
use super::contradictions::{cut_off_0_and_restore_1, until_waiting_for};
use crate::raft_config::SNAPSHOT_EVERY;
use crate::{Edit, Revocation};

async fn revoke(cluster: &Cluster, through: u16, console: &str) {
    cluster.revoke(through, &[console]).await.unwrap();
}

async fn undo_all(cluster: &Cluster, through: u16) {
    let listed = cluster.edge(through).revocations(None, 100).await.unwrap();
    assert!(!listed.is_empty());
    cluster.edit(through, Edit::Unrevoke(listed)).await.unwrap();
}

async fn revoked(cluster: &Cluster, through: u16) -> Vec<String> {
    let listed = cluster.edge(through).revocations(None, 100).await.unwrap();
    listed.iter().map(|revocation| revocation.console.to_string()).collect()
}

#[tokio::test]
async fn a_late_repeat_of_an_undo_leaves_a_newer_revocation_in_force() {
    let cluster = Cluster::start(3).await;
    revoke(&cluster, 0, "thief").await;
    let first = cluster.edge(1).revocations(None, 100).await.unwrap();
    cluster.edit(1, Edit::Unrevoke(first.clone())).await.unwrap();
    assert!(revoked(&cluster, 2).await.is_empty());
    revoke(&cluster, 2, "thief").await;
    cluster.edit(1, Edit::Unrevoke(first)).await.unwrap();
    assert_eq!(revoked(&cluster, 0).await, ["thief"]);
}

#[tokio::test]
async fn a_revocation_that_waited_on_an_edge_that_was_cut_off_does_not_cancel_an_undo() {
    let cluster = Cluster::start(3).await;
    let deposed = cluster.settle().await;
    cluster.isolate(&[deposed]);
    cluster.revoke(deposed, &["typo", "thief"]).await.unwrap_err();
    let leader = cluster.settle_among(&cluster.all_but(&[deposed])).await;
    revoke(&cluster, leader, "typo").await;
    undo_all(&cluster, leader).await;
    cluster.heal();
    until("the queue is sent", || cluster.catalogue(leader).revoked.contains(&name("thief"))).await;
    assert_eq!(revoked(&cluster, leader).await, ["thief"]);
}

#[tokio::test]
async fn an_edge_that_missed_an_undo_rejoins_from_a_snapshot() {
    let mut cluster = Cluster::start(3).await;
    revoke(&cluster, 0, "typo").await;
    cluster.publish(0).await.unwrap();
    cluster.settle().await;
    cluster.kill([0]).await;
    cluster.settle().await;
    undo_all(&cluster, 1).await;
    for _ in 0..SNAPSHOT_EVERY + 8 {
        cluster.publish(1).await.unwrap();
    }
    let compacted = |edge| cluster.edge(edge).node.store.contents().purged.is_some();
    until("the logs are compacted", || compacted(1) && compacted(2)).await;
    cluster.run([0]).await;
    cluster.settle().await;
    assert!(revoked(&cluster, 0).await.is_empty());
}

#[tokio::test]
async fn a_contradicted_edge_passes_on_only_the_revocations_that_the_fleet_has_not_undone() {
    let mut cluster = Cluster::start(3).await;
    revoke(&cluster, 0, "twice").await;
    cluster.settle().await;
    let backup = cluster.back_up();
    cluster.kill([2]).await;
    cluster.settle().await;
    undo_all(&cluster, 0).await;
    revoke(&cluster, 0, "twice").await;
    revoke(&cluster, 0, "typo").await;
    cut_off_0_and_restore_1(&mut cluster, &backup).await;
    cluster.edge(1).continue_without(vec![EdgeId(0)]).await.unwrap();
    cluster.settle_among(&[1, 2]).await;
    // This undoes the first revocation of each. The fleet has never heard of the second of "twice".
    revoke(&cluster, 1, "typo").await;
    undo_all(&cluster, 1).await;

    cluster.heal();
    until_waiting_for(&cluster, 0, "The fleet now has its revocations").await;
    assert_eq!(revoked(&cluster, 1).await, ["twice"]);
}

/// A known issue: nothing shows the log that the undo came before the command began.
#[tokio::test]
async fn a_revocation_that_begins_at_an_edge_which_missed_an_undo_is_still_void() {
    let cluster = Cluster::start(3).await;
    cluster.revoke(0, &["cheat"]).await.unwrap();
    let leader = cluster.settle().await;
    let stale = cluster.all_but(&[leader])[0];
    cluster.isolate(&[stale]);
    let undo = Edit::Unrevoke(vec![Revocation { console: name("cheat"), undone: 0 }]);
    cluster.edit(leader, undo).await.unwrap();
    let seen = cluster.edge(stale).seen_at_once().await;
    let outcome = cluster.edge(leader).revoke(seen, vec![name("cheat")], None).await;
    assert!(outcome.unwrap_err().to_string().contains("another command"));
}

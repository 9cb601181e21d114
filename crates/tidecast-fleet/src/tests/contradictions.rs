//! One edge is down while two confirm a change, one of those is restored from a backup, and the other is absent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use tidecast_wire::ids::EdgeId;
use tokio::time::sleep;

use super::cluster::{Cluster, name, title_of, until};
use crate::leader::{commit, hand_over};
use crate::log::command::Command;
use crate::raft_config::SNAPSHOT_EVERY;
use crate::tasks::contradicted::check_append;
use crate::{Edit, Error, HoldReason, Seen};

/// Leaves edge 0 cut off, as the only holder of the title "lost" and the revocation of "thief", and the
/// other two waiting for it.
async fn only_edge_0_holds_a_change() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    // More than one call's worth of entries, which raft commits again in steps after a restart.
    for _ in 0..40 {
        cluster.publish(0).await.unwrap();
    }
    cluster.settle().await;
    let backup = cluster.back_up();
    cluster.kill([2]).await;
    // Edge 0 also reaches terms that the other two will know nothing of.
    for _ in 0..3 {
        hand_over(&cluster.edge(cluster.settle().await).node).await;
    }
    cluster.settle().await;
    cluster.edit(0, Edit::Publish(name("lost"), title_of(1))).await.unwrap();
    cluster.edge(0).mark(vec![7]).await.unwrap();
    cluster.revoke(0, &["thief"]).await.unwrap();
    cut_off_0_and_restore_1(&mut cluster, &backup).await;
    cluster
}

/// Also starts edge 2, which is down, and returns once both it and edge 1 wait for edge 0.
pub async fn cut_off_0_and_restore_1(cluster: &mut Cluster, backup: &BTreeMap<u16, Vec<u8>>) {
    cluster.isolate(&[0]);
    cluster.kill([1]).await;
    cluster.restore(&[1], backup);
    cluster.run([1, 2]).await;
    for edge in [1, 2] {
        until_waiting_for(cluster, edge, "run `tidecast continue-without 0`").await;
    }
}

pub async fn until_waiting_for(cluster: &Cluster, edge: u16, text: &str) {
    until(text, || cluster.edge(edge).status().waiting_for.is_some_and(|why| why.contains(text)))
        .await
}

async fn continue_without_edge_0(cluster: &Cluster) {
    cluster.edge(1).continue_without(vec![EdgeId(0)]).await.unwrap();
    cluster.settle_among(&[1, 2]).await;
    assert!(!cluster.catalogue(1).titles.contains_key(&name("lost")));
}

async fn assert_edge_0_stops_and_is_mended(mut cluster: Cluster) {
    until_waiting_for(&cluster, 0, "The fleet now has its revocations").await;
    cluster.settle_among(&[1, 2]).await;
    assert!(cluster.catalogue(2).revoked.contains(&name("thief")));
    assert_eq!(cluster.edge(2).status().hold, Some(HoldReason::LostChanges));
    cluster.publish(1).await.unwrap();
    let status = cluster.edge(0).status();
    assert_eq!((status.contradicted, status.caught_up, status.epoch), (true, false, None));
    assert!(cluster.catalogue(0).epochs.is_empty());

    cluster.stop([0]).await;
    std::fs::remove_file(cluster.log_file(0)).unwrap();
    cluster.run([0]).await;
    cluster.settle().await;
    assert_eq!(cluster.catalogue(0).titles, cluster.catalogue(1).titles);
}

#[tokio::test]
async fn no_timer_gives_the_change_up() {
    let cluster = only_edge_0_holds_a_change().await;
    let other_edge = cluster.edge(1).continue_without(vec![EdgeId(2)]).await;
    assert!(matches!(other_edge, Err(Error::NotWaitingFor(_))));
    // Longer than any wait for absent edges.
    sleep(Duration::from_secs(17)).await;
    cluster.assert_held_back(&[1, 2]).await;
    cluster.heal();
    cluster.settle().await;
    assert!(cluster.catalogue(2).titles.contains_key(&name("lost")));
    assert!(cluster.catalogue(2).revoked.contains(&name("thief")));
    let needless = cluster.edge(1).continue_without(vec![EdgeId(0)]).await;
    assert!(matches!(needless, Err(Error::NotWaitingFor(_))));
}

#[tokio::test]
async fn an_edge_that_was_cut_off_and_given_up_stops_serving() {
    let cluster = only_edge_0_holds_a_change().await;
    continue_without_edge_0(&cluster).await;
    cluster.heal();
    until_waiting_for(&cluster, 0, "contradicts").await;
    assert!(cluster.catalogue(0).revoked.contains(&name("thief")));
    assert_edge_0_stops_and_is_mended(cluster).await;
}

#[tokio::test]
async fn so_does_one_that_restarts() {
    let mut cluster = only_edge_0_holds_a_change().await;
    cluster.kill([0]).await;
    continue_without_edge_0(&cluster).await;
    cluster.heal();
    cluster.run([0]).await;
    assert_edge_0_stops_and_is_mended(cluster).await;
}

#[tokio::test]
async fn so_does_one_that_restarts_after_the_fleet_has_compacted_its_log() {
    let mut cluster = only_edge_0_holds_a_change().await;
    cluster.kill([0]).await;
    continue_without_edge_0(&cluster).await;
    for _ in 0..SNAPSHOT_EVERY + 8 {
        cluster.publish(1).await.unwrap();
    }
    let compacted = |edge| cluster.edge(edge).node.store.contents().purged.is_some();
    until("the logs are compacted", || compacted(1) && compacted(2)).await;
    cluster.heal();
    cluster.run([0]).await;
    assert_edge_0_stops_and_is_mended(cluster).await;
}

#[tokio::test]
async fn the_operator_can_go_on_with_one_edge_gone_and_one_disk_lost() {
    let mut cluster = Cluster::start(3).await;
    cluster.publish(0).await.unwrap();
    cluster.settle().await;
    cluster.kill([0, 1]).await;
    cluster.wipe(&[1]);
    cluster.run([1]).await;
    until_waiting_for(&cluster, 1, "run `tidecast continue-without 0`").await;
    cluster.edge(2).continue_without(vec![EdgeId(0)]).await.unwrap();
    cluster.settle().await;
    cluster.publish(1).await.unwrap();
}

#[tokio::test]
async fn a_revocation_that_a_new_leader_overwrites_is_made_again() {
    let cluster = Cluster::start(3).await;
    let deposed = cluster.settle().await;
    cluster.isolate(&[deposed]);
    let revoke = Command::Edits(vec![(Seen(0), Edit::Revoke(vec![name("thief")]))]).encode();
    commit(&cluster.edge(deposed).node, revoke).await.unwrap_err();
    let leader = cluster.settle_among(&cluster.all_but(&[deposed])).await;
    cluster.heal();
    until("it is revoked", || cluster.catalogue(leader).revoked.contains(&name("thief"))).await;
    cluster.settle().await;
}

#[tokio::test]
async fn it_is_passed_on_once_however_many_heartbeats_come_first() {
    let cluster = Cluster::start(3).await;
    let deposed = cluster.settle().await;
    cluster.isolate(&[deposed]);
    let node = &cluster.edge(deposed).node;
    commit(node, Command::Revoke(vec![name("thief")]).encode()).await.unwrap_err();
    let leader = cluster.settle_among(&cluster.all_but(&[deposed])).await;
    let vote = cluster.edge(leader).node.store.contents().vote.unwrap();
    let heartbeat =
        AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
    (0..5).for_each(|_| check_append(node, &heartbeat).unwrap());
    assert_eq!(Arc::strong_count(&node.revocations_under_way) - 1, 1);
}

//! Disks that are put back make several histories of one log. No two may be taken for each other.

use std::time::Duration;

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, name, title_of, until};
use super::contradictions::until_waiting_for;
use super::members::add;
use crate::Edit;

async fn go_on_without(cluster: &Cluster, absent: u16) {
    let others = cluster.all_but(&[absent]);
    for edge in &others {
        until_waiting_for(cluster, *edge, "continue-without").await;
    }
    cluster.edge(others[0]).continue_without(vec![EdgeId(absent)]).await.unwrap();
    cluster.settle_among(&others).await;
}

#[tokio::test]
async fn a_fleet_that_is_rolled_back_uses_no_term_again() {
    async fn roll_back(edges: u16) {
        let mut cluster = Cluster::start(edges).await;
        let (backup, mut terms) = (cluster.back_up(), Vec::new());
        for _ in 0..3 {
            cluster.kill(0..edges).await;
            cluster.restore(&cluster.all(), &backup);
            cluster.run(0..edges).await;
            cluster.settle().await;
            terms.push(cluster.edge(0).status().term);
        }
        assert!(terms.is_sorted_by(|earlier, later| earlier < later), "{terms:?}");
    }
    tokio::join!(roll_back(1), roll_back(3));
}

/// Edge 2 has gone on under clocks so far ahead. Edges 0 and 1 have since gone on without it, and know nothing of that.
/// It is still cut off.
async fn with_edge_2_left_out(first_clock: i64, keeps_running: bool) -> Cluster {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(0..3).await;
    let before = [(1, std::fs::read(cluster.log_file(1)).unwrap())].into();
    cluster.set_clocks(&[0, 1, 2], first_clock);
    cluster.run([1, 2]).await;
    go_on_without(&cluster, 0).await;
    cluster.edit(2, Edit::Publish(name("lost"), title_of(1))).await.unwrap();

    cluster.isolate(&[2]);
    cluster.kill(if keeps_running { 1..2 } else { 1..3 }).await;
    cluster.restore(&[1], &before);
    cluster.set_clocks(&[0, 1], 0);
    cluster.run([0, 1]).await;
    go_on_without(&cluster, 2).await;
    cluster.publish(0).await.unwrap();
    cluster
}

#[tokio::test]
async fn an_edge_that_was_left_out_last_never_takes_over_whatever_the_clocks_said() {
    async fn leave_out(first_clock: i64, keeps_running: bool) {
        let mut cluster = with_edge_2_left_out(first_clock, keeps_running).await;
        cluster.heal();
        cluster.run((!keeps_running).then_some(2)).await;
        until_waiting_for(&cluster, 2, "The fleet now has its revocations").await;
        cluster.settle_among(&[0, 1]).await;
    }
    tokio::join!(leave_out(0, false), leave_out(3600, false), leave_out(3600, true));
}

#[tokio::test]
async fn an_edge_that_was_left_out_does_not_take_over_while_another_is_slow() {
    async fn pause(slow: u16) {
        let cluster = with_edge_2_left_out(3600, true).await;
        let pause = cluster.pause(slow).await;
        cluster.heal();
        tokio::time::sleep(Duration::from_secs(2)).await;
        drop(pause);
        until_waiting_for(&cluster, 2, "The fleet now has its revocations").await;
        cluster.settle_among(&[0, 1]).await;
    }
    tokio::join!(pause(0), pause(1));
}

/// A known issue: after 10 s with no majority to ask, an edge takes the higher term for the fleet's.
#[tokio::test]
async fn an_edge_that_was_left_out_under_a_fast_clock_still_stops_one_that_it_meets_alone() {
    let cluster = with_edge_2_left_out(3600, true).await;
    let _pause = cluster.pause(0).await;
    cluster.heal();
    until("the wrong edge stands down", || cluster.edge(1).status().contradicted).await;
}

#[tokio::test]
async fn an_edge_that_was_left_out_does_not_take_over_when_every_edge_restarts() {
    let mut cluster = with_edge_2_left_out(3600, false).await;
    cluster.heal();
    cluster.kill(0..2).await;
    cluster.run(0..3).await;
    until_waiting_for(&cluster, 2, "The fleet now has its revocations").await;
    cluster.settle_among(&[0, 1]).await;
}

#[tokio::test]
async fn an_edge_that_was_left_out_does_not_take_over_after_a_power_cut() {
    async fn cut_power(keeps_running: bool, max_outage: Option<Duration>) {
        let mut cluster = with_edge_2_left_out(3600, keeps_running).await;
        cluster.kill(0..2).await;
        cluster.heal();
        cluster.reboot(&[0, 1]);
        max_outage.into_iter().for_each(|limit| cluster.set_max_outage(limit));
        cluster.run(if keeps_running { 0..2 } else { 0..3 }).await;
        until_waiting_for(&cluster, 2, "The fleet now has its revocations").await;
        cluster.settle_among(&[0, 1]).await;
    }
    let hour = Some(Duration::from_hours(1));
    tokio::join!(cut_power(false, None), cut_power(true, None), cut_power(false, hour));
}

#[tokio::test]
async fn an_old_disk_waits_for_the_edges_that_were_added_since() {
    let mut cluster = Cluster::start(1).await;
    let backup = cluster.back_up();
    cluster.publish(0).await.unwrap();
    add(&mut cluster, 1).await;
    add(&mut cluster, 2).await;
    cluster.stop(0..3).await;
    cluster.restore(&[0], &backup);
    cluster.configs.insert(0, EdgeConfig::load(cluster.dir.edge_config_path(EdgeId(0))).unwrap());
    cluster.run([0]).await;
    until_waiting_for(&cluster, 0, "edge 1, edge 2 to answer").await;
    cluster.run([1, 2]).await;
    cluster.settle().await;
    assert_eq!(cluster.edge(0).status().hold, None);
}

#[tokio::test]
async fn a_voter_rejoins_after_every_edge_that_it_knew_was_replaced() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop([2]).await;
    add(&mut cluster, 3).await;
    add(&mut cluster, 4).await;
    for old in [0, 1] {
        cluster.edge(3).remove_edge(EdgeId(old)).await.unwrap();
        cluster.stop([old]).await;
        cluster.settle().await;
    }
    cluster.run([2]).await;
    until("it is back", || cluster.edge(2).status().current).await;
}

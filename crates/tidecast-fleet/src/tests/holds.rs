//! A fleet that may have lost confirmed changes is held, and no other is.

use std::fs;
use std::time::Duration;

use tidecast_trust::{EdgeConfig, Roster};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::receipt::Receipt;

use super::cluster::{Cluster, edge_spec, name, until};
use super::contradictions::until_waiting_for;
use crate::log::command::Command;
use crate::log::contents::Write;
use crate::log::types::DiskId;
use crate::protocol::Change;
use crate::tasks::changes::submit;
use crate::{Edit, Error, HoldReason, Rejection};

const MINUTE: i64 = 60;
const DAY: i64 = 24 * 60 * MINUTE;

/// Starts every edge, and returns the hold that the first catalogue of each shows.
async fn hold_after_start(cluster: &mut Cluster) -> Option<HoldReason> {
    cluster.run(cluster.all()).await;
    for edge in cluster.all() {
        let mut catalogue = cluster.edge(edge).catalogue();
        let is_held = catalogue.wait_for(|now| !now.epochs.is_empty()).await.unwrap().held;
        assert_eq!(is_held, cluster.edge(edge).hold().await.unwrap().is_some());
    }
    cluster.settle().await;
    cluster.edge(0).status().hold
}

#[tokio::test]
async fn a_short_outage_heals_and_a_long_one_of_a_majority_waits_for_the_operator() {
    let mut cluster = Cluster::start(5).await;
    let outages: [(&[u16], _, _); 3] = [
        (&[0, 1, 2, 3, 4], 10 * MINUTE, None),
        (&[0, 1], DAY, None),
        (&[2, 3, 4], DAY, Some(HoldReason::LongOutage)),
    ];
    for (edges, seconds, hold) in outages {
        cluster.publish(0).await.unwrap();
        cluster.kill(0..5).await;
        cluster.set_clocks(edges, seconds);
        assert_eq!(hold_after_start(&mut cluster).await, hold, "{edges:?}");
    }
    cluster.edit(3, Edit::Resume).await.unwrap();
    cluster.settle().await;
    cluster.kill(0..5).await;
    assert_eq!(hold_after_start(&mut cluster).await, None);
}

#[tokio::test]
async fn a_fleet_that_is_rolled_back_uses_no_key_sequence_number_again() {
    let mut cluster = Cluster::start(3).await;
    let (backup, mut highest) = (cluster.back_up(), 0);
    for seconds_later in [0, 30, 60] {
        cluster.kill(0..3).await;
        cluster.restore(&[0, 1, 2], &backup);
        cluster.set_clocks(&[0, 1, 2], seconds_later);
        cluster.run(0..3).await;
        cluster.settle().await;
        assert!(cluster.edge(0).status().epoch.unwrap() > highest);
        highest = cluster.catalogue(0).epochs.last().unwrap().sequence;
    }
}

#[tokio::test]
async fn an_old_log_stays_old_through_a_restart_in_which_it_does_not_catch_up() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(0..3).await;
    cluster.set_clocks(&[0, 1, 2], DAY);
    for edge in 0..3 {
        cluster.run([edge]).await;
        cluster.stop([edge]).await;
    }
    assert_eq!(hold_after_start(&mut cluster).await, Some(HoldReason::LongOutage));
}

#[tokio::test]
async fn two_lost_disks_beside_a_stale_one_hold_the_fleet_even_if_that_one_ran_throughout() {
    async fn lose(stale_edge_runs: bool) {
        let mut cluster = Cluster::start(3).await;
        cluster.isolate(&[2]);
        cluster.settle_among(&[0, 1]).await;
        cluster.revoke(0, &["thief"]).await.unwrap();
        let stopped = if stale_edge_runs { 0..2 } else { 0..3 };
        cluster.kill(stopped.clone()).await;
        cluster.wipe(&[0, 1]);
        cluster.heal();
        cluster.run(stopped).await;
        cluster.settle().await;
        (0..3).for_each(|e| assert_eq!(cluster.edge(e).status().hold, Some(HoldReason::LostDisks)));
    }
    tokio::join!(lose(false), lose(true));
}

#[tokio::test]
async fn a_leader_that_was_cut_off_judges_the_disks_that_come_back() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let others = cluster.all_but(&[leader]);
    cluster.isolate(&[leader]);
    cluster.settle_among(&others).await;
    cluster.revoke(others[0], &["thief"]).await.unwrap();
    cluster.kill(others.clone()).await;
    cluster.wipe(&others);
    cluster.heal();
    cluster.run(others).await;
    cluster.settle().await;
    (0..3).for_each(|e| assert_eq!(cluster.edge(e).status().hold, Some(HoldReason::LostDisks)));
}

/// As when machines are rolled back with their memory. No edge restarts, so none draws a fence.
#[tokio::test]
async fn it_does_so_even_if_its_term_goes_on() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let others = Vec::from_iter(cluster.all_but(&[leader]).into_iter().map(|e| cluster.edge(e)));
    others.iter().for_each(|edge| edge.node.raft.runtime_config().elect(false));
    cluster.isolate(&[leader]);
    until("it has lost them", || cluster.edge(leader).status().reachable.is_empty()).await;
    until("their reads have ended", || others.iter().all(|edge| !edge.status().current)).await;
    others.iter().for_each(|edge| assert!(edge.node.freshness.doubt_after(Duration::MAX)));
    cluster.heal();
    until("they are back", || others.iter().all(|edge| edge.status().current)).await;
    assert!(others.iter().all(|edge| edge.status().hold == Some(HoldReason::LongOutage)));
}

#[tokio::test]
async fn a_lost_mark_holds_the_fleet_and_an_older_order_to_resume_does_not_end_that() {
    let cluster = Cluster::start(1).await;
    let edge = cluster.edge(0);
    edge.mark(vec![1]).await.unwrap();
    edge.hold_unless_marked(vec![1]).await.unwrap();
    assert_eq!(edge.status().hold, None);
    let seen = edge.seen().await.unwrap();
    edge.hold_unless_marked(vec![1, 2]).await.unwrap();
    let resumed = edge.edit(seen, Edit::Resume).await;
    assert!(matches!(resumed, Err(Error::Rejected(Rejection::Overtaken(_)))));
    assert_eq!(edge.status().hold, Some(HoldReason::LostChanges));
}

/// A fleet of three that made a change after its backup, and is stopped with its disks rolled back.
async fn rolled_back() -> (Cluster, Receipt) {
    let mut cluster = Cluster::start(3).await;
    let backup = cluster.back_up();
    cluster.edge(0).mark(vec![7]).await.unwrap();
    until("every witness file", || cluster.configs.values().all(|c| c.witness_file.exists())).await;
    let receipt = cluster.catalogue(0).receipt.unwrap();
    cluster.kill(0..3).await;
    cluster.restore(&[0, 1, 2], &backup);
    (cluster, receipt)
}

#[tokio::test]
async fn a_fresh_rollback_of_every_disk_is_held_before_any_edge_serves() {
    let (mut cluster, _) = rolled_back().await;
    assert_eq!(hold_after_start(&mut cluster).await, Some(HoldReason::LostChanges));
}

#[tokio::test]
async fn so_is_one_of_whole_machines() {
    async fn roll_back(reboots: bool, max_outage: Option<Duration>) {
        let (mut cluster, _) = rolled_back().await;
        cluster.configs.values().for_each(|config| fs::remove_file(&config.witness_file).unwrap());
        cluster.reboot(if reboots { &[0, 1, 2] } else { &[] });
        max_outage.into_iter().for_each(|limit| cluster.set_max_outage(limit));
        assert_eq!(hold_after_start(&mut cluster).await, Some(HoldReason::LongOutage));
    }
    let day = Some(Duration::from_secs(DAY as u64));
    tokio::join!(roll_back(true, None), roll_back(false, None), roll_back(false, day));
}

#[tokio::test]
async fn a_power_cut_of_a_minority_needs_no_operator() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(0..3).await;
    cluster.reboot(&[1]);
    assert_eq!(hold_after_start(&mut cluster).await, None);
}

/// Has a stand-in for these edges' hardware clocks gain ten minutes.
fn jump_clocks(cluster: &Cluster, edges: &[u16]) {
    let clocks = Vec::from_iter(edges.iter().map(|edge| {
        let (clock, gains) = std::sync::mpsc::sync_channel::<f64>(0);
        let read = move || Some(gains.recv().ok()? + tidecast_net::now().0.as_secs_f64());
        crate::pause_watch::start(&cluster.edge(*edge).node, vec![Box::new(read)]).unwrap();
        clock
    }));
    // A reading is taken once the one before has been acted on.
    for gain in [0.0, 600.0, 600.0] {
        clocks.iter().for_each(|clock| clock.send(gain).unwrap());
    }
}

#[tokio::test]
async fn machines_whose_clocks_all_jump_may_have_been_rolled_back_with_their_memory() {
    let cluster = Cluster::start(3).await;
    jump_clocks(&cluster, &[0, 1, 2]);
    until("the hold", || cluster.edge(0).status().hold == Some(HoldReason::LongOutage)).await;
}

#[tokio::test]
async fn one_clock_that_jumps_holds_no_fleet_even_with_an_edge_down() {
    // With no relays, which would stop with this thread and so end the sessions.
    let mut cluster = Cluster::prepare(3);
    cluster.run(0..3).await;
    let leader = cluster.settle().await;
    cluster.stop(cluster.all_but(&[leader]).pop()).await;
    for edge in cluster.up() {
        jump_clocks(&cluster, &[edge]);
        until("it vouches again", || cluster.edge(edge).node.freshness.vouches()).await;
        cluster.settle().await;
        assert_eq!(cluster.edge(edge).hold().await.unwrap(), None);
    }
}

#[tokio::test]
async fn one_clock_that_jumps_in_a_brief_stall_holds_no_fleet() {
    async fn stall(of_leader: bool) {
        let mut cluster = Cluster::prepare(3);
        cluster.run(0..3).await;
        let leader = cluster.settle().await;
        let [follower, down] = cluster.all_but(&[leader])[..] else { unreachable!() };
        cluster.stop([down]).await;
        let (stalled, other) = if of_leader { (leader, follower) } else { (follower, leader) };
        let pause = cluster.pause(stalled).await;
        until("it is missed", || cluster.edge(other).status().reachable.is_empty()).await;
        jump_clocks(&cluster, &[stalled]);
        drop(pause);
        until("it vouches again", || cluster.edge(stalled).node.freshness.vouches()).await;
        assert_eq!(cluster.edge(other).hold().await.unwrap(), None);
    }
    tokio::join!(stall(false), stall(true));
}

#[tokio::test]
async fn a_fleet_that_starts_again_from_empty_disks_repeats_no_epoch_number() {
    let mut cluster = Cluster::start(1).await;
    let highest = cluster.catalogue(0).epochs.last().unwrap().sequence;
    cluster.stop([0]).await;
    cluster.wipe(&[0]);
    cluster.set_clocks(&[0], 10);
    cluster.run([0]).await;
    cluster.settle().await;
    assert!(cluster.edge(0).status().epoch.unwrap() > highest);
}

#[tokio::test]
async fn only_a_true_receipt_for_a_lost_change_holds_a_fleet_and_only_once() {
    let (mut cluster, lost) = rolled_back().await;
    cluster.configs.values().for_each(|config| fs::remove_file(&config.witness_file).unwrap());
    cluster.reboot(&[0, 1, 2]);
    cluster.set_max_outage(Duration::from_secs(900));
    assert_eq!(hold_after_start(&mut cluster).await, None);
    let edge = cluster.edge(1);
    let hold_after = async |receipt| {
        let change = Change::Command(Command::HoldForReceipt(receipt).encode());
        submit(&edge.node, change).await.unwrap();
        edge.hold().await.unwrap()
    };
    edge.mark(vec![8]).await.unwrap();
    let kept = cluster.catalogue(1).receipt.unwrap();
    let mut forged = kept;
    forged.mark = lost.mark;
    assert_eq!((hold_after(kept).await, hold_after(forged).await), (None, None));

    edge.check_receipt(lost);
    until("the hold", || edge.status().hold == Some(HoldReason::LostChanges)).await;
    cluster.edit(1, Edit::Resume).await.unwrap();
    assert_eq!(hold_after(lost).await, None);
}

#[tokio::test]
async fn a_receipt_that_is_shown_before_the_operator_comes_outlasts_a_restart() {
    let (mut cluster, lost) = rolled_back().await;
    cluster.configs.values().for_each(|config| fs::remove_file(&config.witness_file).unwrap());
    cluster.run_unattended(0..3).await;
    until_waiting_for(&cluster, 1, "the fleet's own folder").await;
    cluster.edge(1).check_receipt(lost);
    until("it is kept", || cluster.configs[&1].witness_file.exists()).await;
    cluster.kill(0..3).await;
    cluster.run_unattended(0..3).await;
    cluster.call_as_owner();
    until("the hold", || cluster.edge(0).status().hold == Some(HoldReason::LostChanges)).await;
}

#[tokio::test]
async fn a_power_cut_within_max_outage_needs_no_command() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(0..3).await;
    cluster.reboot(&[0, 1, 2]);
    cluster.set_max_outage(Duration::from_secs(900));
    cluster.run_unattended(0..3).await;
    assert_eq!(cluster.edge(cluster.settle().await).hold().await.unwrap(), None);
}

/// A fleet that has grown from one edge to three. The first is stopped, with its first config, and a disk
/// that is as old or is empty.
async fn with_founder_put_back(has_old_disk: bool) -> Cluster {
    let mut cluster = Cluster::start(1).await;
    let backup = cluster.back_up();
    cluster.publish(0).await.unwrap();
    for edge in [1, 2] {
        let (id, spec) = (EdgeId(edge), edge_spec());
        cluster.dir.put_edge(id, &spec).unwrap();
        cluster.edge(0).add_edge(spec.peer(id)).await.unwrap();
        cluster.configs.insert(edge, EdgeConfig::load(cluster.dir.edge_config_path(id)).unwrap());
        cluster.run([edge]).await;
        cluster.settle().await;
    }
    cluster.stop([0]).await;
    match has_old_disk {
        true => cluster.restore(&[0], &backup),
        false => cluster.wipe(&[0]),
    }
    cluster
}

#[tokio::test]
async fn an_old_disk_with_a_config_as_old_does_not_go_on_alone() {
    let mut cluster = with_founder_put_back(true).await;
    let pauses = [cluster.pause(1).await, cluster.pause(2).await];
    cluster.run_unattended([0]).await;
    until_waiting_for(&cluster, 0, "the fleet's own folder").await;
    assert_eq!(cluster.edge(0).status().hold, Some(HoldReason::LongOutage));
    cluster.edge(0).hear_owner(cluster.dir.roster());
    until_waiting_for(&cluster, 0, "continue-without 1 2").await;
    drop(pauses);
    cluster.settle().await;
    assert_eq!(cluster.edge(0).status().hold, None);
}

#[tokio::test]
async fn a_reinstalled_founder_that_is_cut_off_founds_nothing_and_joins_when_it_can() {
    let mut cluster = with_founder_put_back(false).await;
    let pauses = [cluster.pause(1).await, cluster.pause(2).await];
    cluster.run([0]).await;
    cluster.assert_held_back(&[0]).await;
    until_waiting_for(&cluster, 0, "the fleet's own folder").await;
    drop(pauses);
    cluster.settle().await;
}

#[tokio::test]
async fn empty_disks_whose_witness_files_know_better_show_as_held_before_they_found() {
    let mut cluster = Cluster::start(1).await;
    cluster.edge(0).mark(vec![7]).await.unwrap();
    until("it is witnessed", || cluster.edge(0).node.witness_file.read().is_some()).await;
    cluster.stop([0]).await;
    cluster.wipe(&[0]);
    cluster.run_unattended([0]).await;
    until("the hold", || cluster.edge(0).status().hold == Some(HoldReason::LostChanges)).await;
}

#[tokio::test]
async fn a_mark_that_was_given_up_holds_no_fleet_again_though_the_log_has_no_other() {
    let mut cluster = Cluster::start(1).await;
    cluster.edge(0).mark(vec![7]).await.unwrap();
    let file = cluster.edge(0).node.witness_file.clone();
    until("it is witnessed", || file.read().is_some()).await;
    cluster.stop([0]).await;
    cluster.wipe(&[0]);
    assert_eq!(hold_after_start(&mut cluster).await, Some(HoldReason::LostChanges));
    cluster.edit(0, Edit::Resume).await.unwrap();
    until("it is given up", || file.read().is_none()).await;
}

#[tokio::test]
async fn a_call_from_a_removed_edge_that_has_since_stopped_does_not_block_founding() {
    let mut cluster = Cluster::prepare(2);
    cluster.run([0]).await;
    let called_by = Write::Fleet(DiskId(7));
    cluster.edge(0).node.store.write(called_by).await.unwrap();
    cluster.run([1]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_wiped_founder_that_starts_a_second_fleet_stands_down_when_the_first_calls() {
    let mut cluster = with_founder_put_back(false).await;
    let pauses = [cluster.pause(1).await, cluster.pause(2).await];
    cluster.run([0]).await;
    // The operator's folder is as old as the config.
    let edges = cluster.configs[&0].peers.clone();
    cluster.edge(0).hear_owner(Roster { edges, former: Vec::new(), next_edge_id: EdgeId(1) });
    until("it has founded a fleet", || cluster.edge(0).status().epoch.is_some()).await;
    cluster.revoke(0, &["thief"]).await.unwrap();
    cluster.edge(0).mark(vec![7]).await.unwrap();
    drop(pauses);
    until_waiting_for(&cluster, 0, "founded a second fleet").await;
    assert_eq!(cluster.edge(1).hold().await.unwrap(), Some(HoldReason::LostChanges));
    assert!(cluster.catalogue(1).revoked.contains(&name("thief")));
    assert_eq!(cluster.edge(0).status().epoch, None);

    cluster.stop([0]).await;
    fs::remove_file(cluster.log_file(0)).unwrap();
    cluster.configs.insert(0, EdgeConfig::load(cluster.dir.edge_config_path(EdgeId(0))).unwrap());
    cluster.run([0]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn an_edge_whose_disk_hangs_does_not_put_off_a_hold_for_ever() {
    let mut cluster = Cluster::start(3).await;
    let [sick, rebooted] = cluster.all_but(&[cluster.settle().await])[..] else { unreachable!() };
    // Raft answers nothing while it waits for a vote to be synced, and the edge still answers pings.
    cluster.edge(sick).node.raft.shutdown().await.unwrap();
    cluster.kill([rebooted]).await;
    cluster.reboot(&[rebooted]);
    cluster.run([rebooted]).await;
    cluster.call_as_owner();
    until_waiting_for(&cluster, rebooted, "continue-without").await;
    cluster.edge(rebooted).continue_without(vec![EdgeId(sick)]).await.unwrap();
    until("it is held", || cluster.edge(rebooted).status().hold.is_some()).await;
}

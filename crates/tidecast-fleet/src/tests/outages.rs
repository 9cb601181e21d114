//! Edges that die, freeze or are cut off, with their disks intact.

use std::time::Duration;

use futures_util::future::join_all;
use openraft::EntryPayload;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::ids::EdgeId;
use tokio::time::sleep;

use super::cluster::{Cluster, name, until};
use super::contradictions::until_waiting_for;
use crate::Error;
use crate::log::command::Command;
use crate::log::contents::Write;
use crate::log::disk;
use crate::log::types::Entry;
use crate::tasks::revocations;

/// Checks that the edges' clocks agree, and returns how far they are ahead of the boot clock.
fn clock_offset(cluster: &Cluster, edges: &[u16]) -> f64 {
    let now = tidecast_net::now();
    let offset = |edge: u16| {
        cluster.edge(edge).fleet_time(now).unwrap().0.as_secs_f64() - now.0.as_secs_f64()
    };
    assert!(
        edges.iter().all(|edge| (offset(*edge) - offset(edges[0])).abs() < 0.1),
        "the clocks disagree"
    );
    offset(edges[0])
}

#[tokio::test]
async fn time_and_the_log_outlast_leaders_that_die_and_freeze() {
    let mut cluster = Cluster::start(5).await;
    let offset = clock_offset(&cluster, &cluster.all());
    let dead = cluster.settle().await;
    cluster.publish(dead).await.unwrap();
    cluster.kill([dead]).await;
    let frozen = cluster.settle().await;
    cluster.publish(frozen).await.unwrap();

    let pause = cluster.pause(frozen).await;
    let leader = cluster.settle_among(&cluster.all_but(&[dead, frozen])).await;
    cluster.publish(leader).await.unwrap();
    drop(pause);
    cluster.run([dead]).await;
    assert_eq!(cluster.settle().await, leader, "edges that come back cause no election");
    assert!((clock_offset(&cluster, &cluster.all()) - offset).abs() < 0.1, "fleet time jumped");
}

#[tokio::test]
async fn a_leader_that_is_cut_off_either_way_is_replaced() {
    let mut cluster = Cluster::start(3).await;
    for deaf in [true, false] {
        let leader = cluster.settle().await;
        let others = cluster.all_but(&[leader]);
        if deaf {
            cluster.cut(&others, &[leader])
        } else {
            cluster.cut(&[leader], &others)
        }
        let successor = cluster.settle_among(&others).await;
        cluster.publish(successor).await.unwrap();
        assert_eq!(cluster.edge(leader).status().leader, None);
        cluster.heal();
    }
    cluster.settle().await;
}

/// The edge that was cut off first campaigns as soon as the other is free to vote.
#[tokio::test]
async fn a_leader_that_loses_its_followers_in_turn_stands_down_before_it_is_replaced() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let others = cluster.all_but(&[leader]);
    let leads = |edge: u16| cluster.edge(edge).status().leader == Some(EdgeId(edge));
    cluster.cut(&[leader], &others[..1]);
    sleep(Duration::from_millis(400)).await;
    cluster.cut(&[leader], &others);
    until("another edge leads", || others.iter().copied().any(leads)).await;
    assert!(!leads(leader), "two edges say that they lead");
}

#[tokio::test]
async fn an_edge_that_only_the_leader_cant_reach_deposes_no_one() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let term = cluster.edge(leader).status().term;
    cluster.cut(&[leader], &cluster.all_but(&[leader])[..1]);
    sleep(Duration::from_secs(3)).await;
    cluster.publish(leader).await.unwrap();
    cluster.heal();
    assert_eq!(cluster.settle().await, leader);
    assert_eq!(cluster.edge(leader).status().term, term);
}

#[tokio::test]
async fn with_no_quorum_leases_end_and_a_revocation_precedes_the_next_epoch() {
    let mut cluster = Cluster::start(3).await;
    let follower = cluster.all_but(&[cluster.settle().await])[0];
    cluster.cut(&cluster.all(), &cluster.all());
    let cut = tidecast_net::now();
    let refused = cluster.revoke(follower, &["thief"]).await;
    assert!(matches!(refused, Err(Error::NoQuorum)));
    assert!(matches!(cluster.publish(follower).await, Err(Error::NoQuorum)));
    let last = cluster
        .all()
        .iter()
        .map(|edge| cluster.catalogue(*edge).epochs.last().unwrap().sequence)
        .max()
        .unwrap();
    for edge in cluster.all() {
        let limit = cluster.edge(edge).fleet_time(cut + EPOCH_LEAD + EPOCH_LENGTH).unwrap();
        assert_eq!(cluster.catalogue(edge).epoch_at(limit), None);
    }
    until("every lease has ended", || {
        cluster.all().iter().all(|edge| cluster.edge(*edge).status().epoch.is_none())
    })
    .await;

    cluster.heal();
    let mut catalogue = cluster.edge(follower).catalogue();
    let first_with_new_key =
        catalogue.wait_for(|now| now.epochs.last().unwrap().sequence > last).await.unwrap().clone();
    assert!(first_with_new_key.revoked.contains(&name("thief")));
    cluster.settle().await;
}

#[tokio::test]
async fn a_revocation_that_waits_through_an_election_precedes_the_epoch_that_does_too() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let edge = cluster.all_but(&[leader])[0];
    let last = || cluster.catalogue(edge).epochs.last().unwrap().clone();
    let is_nearly_due = || {
        let due_in =
            last().end - EPOCH_LEAD - cluster.edge(edge).fleet_time(tidecast_net::now()).unwrap();
        (Duration::from_millis(300)..Duration::from_millis(700)).contains(&due_in)
    };
    until("an epoch is nearly due", is_nearly_due).await;
    let _frozen = cluster.pause(leader).await;
    let known = cluster.catalogue(leader).epochs.last().unwrap().sequence;
    let mut catalogue = cluster.edge(edge).catalogue();
    let first_with_new_key = async {
        catalogue.wait_for(|now| now.epochs.last().unwrap().sequence > known).await.unwrap().clone()
    };
    let (catalogue, _) = tokio::join!(first_with_new_key, cluster.revoke(edge, &["thief"]));
    assert!(catalogue.revoked.contains(&name("thief")));
}

#[tokio::test]
async fn a_leader_can_wait_for_the_revocations_of_an_edge_that_is_late_back() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let late = cluster.all_but(&[leader])[0];
    cluster.isolate(&[late]);
    assert!(matches!(cluster.revoke(late, &["thief"]).await, Err(Error::NoQuorum)));
    let leader = cluster.settle_among(&cluster.all_but(&[late])).await;
    cluster.heal();
    revocations::none_queued(&cluster.edge(leader).node, true).await;
    assert!(cluster.catalogue(leader).revoked.contains(&name("thief")));
}

#[tokio::test]
async fn retries_add_nothing_to_the_log() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let revocations = || {
        let entries = cluster.edge(leader).node.store.contents().entries.clone();
        let revokes = |entry: &Entry| matches!(&entry.payload, EntryPayload::Normal(command) if matches!(command.decode(), Ok(Command::Stamped(_))));
        entries.into_values().filter(revokes).count()
    };
    let seen = cluster.edge(leader).seen().await.unwrap();
    // Heartbeats are still answered, but no entry is synced.
    let full = cluster.all().into_iter().map(|edge| cluster.edge(edge).node.store.stall());
    let full = join_all(full).await;
    for edge in cluster.all() {
        let refused = cluster.edge(edge).revoke(seen, vec![name("thief")], None).await;
        assert!(matches!(refused, Err(Error::NoQuorum)));
    }
    drop(full);
    cluster.settle().await;
    cluster.edge(leader).revoke(seen, vec![name("thief"); 2], None).await.unwrap();
    assert_eq!(revocations(), 1);
}

#[tokio::test]
async fn a_leader_whose_disk_hangs_says_so_and_the_fleet_goes_on() {
    let mut cluster = Cluster::start(3).await;
    let sick = cluster.settle().await;
    let others = cluster.all_but(&[sick]);
    let hanging = cluster.edge(sick).node.store.stall().await;
    until("it says so", || cluster.edge(sick).status().log_fault.is_some()).await;
    // The others' disks confirm each change, until the leader's queue of writes is full.
    cluster.publish(others[0]).await.unwrap();
    for _ in 0..disk::QUEUE {
        let store = cluster.edge(sick).node.store.clone();
        tokio::spawn(async move { store.write(Write::Append(Vec::new())).await });
    }
    cluster.settle_among(&others).await;
    cluster.publish(others[0]).await.unwrap();

    drop(hanging);
    cluster.settle().await;
    until("the fault is over", || cluster.edge(sick).status().log_fault.is_none()).await;
}

#[tokio::test]
async fn a_whole_restart_skips_every_committed_epoch() {
    let mut cluster = Cluster::start(3).await;
    let revocation = cluster.revoke(2, &["thief"]).await.unwrap();
    assert!(cluster.edge(2).await_lockout(revocation).await.unwrap() > 1);
    cluster.publish(1).await.unwrap();
    let last = cluster.catalogue(1).epochs.last().unwrap().clone();
    // The files as they were while the edges ran, with no clean close.
    let at_power_cut = cluster.back_up();
    cluster.kill(0..3).await;
    cluster.restore(&[0, 1, 2], &at_power_cut);
    cluster.run(0..3).await;
    cluster.settle().await;
    clock_offset(&cluster, &cluster.all());
    for edge in 0..3 {
        assert!(cluster.edge(edge).fleet_time(tidecast_net::now()).unwrap() >= last.end);
        assert!(cluster.edge(edge).status().epoch > Some(last.sequence));
        assert!(cluster.catalogue(edge).revoked.contains(&name("thief")));
    }
}

#[tokio::test]
async fn a_leader_that_has_just_restarted_takes_the_time_from_the_others() {
    let mut cluster = Cluster::start(2).await;
    let offset = clock_offset(&cluster, &[0, 1]);
    let leader = cluster.settle().await;
    let survivor = cluster.all_but(&[leader])[0];
    cluster.edge(survivor).node.raft.runtime_config().elect(false);
    cluster.kill([leader]).await;
    cluster.run([leader]).await;
    assert_eq!(cluster.settle().await, leader);
    assert!((clock_offset(&cluster, &[0, 1]) - offset).abs() < 0.1, "fleet time jumped");
}

#[tokio::test]
async fn a_whole_restart_does_not_need_every_edge() {
    async fn restart(edges: u16, absent: u16, by_itself: bool) {
        let mut cluster = Cluster::prepare(edges);
        cluster.run(0..edges).await;
        cluster.settle().await;
        cluster.publish(0).await.unwrap();
        cluster.stop(0..edges).await;
        cluster.run(absent..edges).await;
        if !by_itself {
            for edge in absent..edges {
                until_waiting_for(&cluster, edge, "continue-without").await;
            }
            cluster.edge(absent).continue_without((0..absent).map(EdgeId).collect()).await.unwrap();
        }
        let leader = cluster.settle().await;
        assert_eq!(
            cluster.edge(leader).status().voters,
            (0..edges).map(EdgeId).collect::<Vec<_>>()
        );
        cluster.run(0..absent).await;
        cluster.settle().await;
    }
    tokio::join!(
        restart(24, 4, true),
        restart(3, 1, false),
        restart(4, 1, true),
        restart(5, 2, false),
        restart(1, 0, true)
    );
}

#[tokio::test]
async fn edges_restart_one_at_a_time_with_no_lease_lost() {
    let mut cluster = Cluster::start(3).await;
    let offset = clock_offset(&cluster, &cluster.all());
    for edge in cluster.all() {
        cluster.stop([edge]).await;
        cluster.publish((edge + 1) % 3).await.unwrap();
        assert!(cluster.up().iter().all(|edge| cluster.edge(*edge).status().epoch.is_some()));
        cluster.run([edge]).await;
        cluster.settle().await;
    }
    assert!((clock_offset(&cluster, &cluster.all()) - offset).abs() < 0.1, "fleet time jumped");
}

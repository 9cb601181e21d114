//! Wall clocks that are wrong, and boot clocks that miss a pause.

use std::time::{Duration, SystemTime};

use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, until};
use super::contradictions::until_waiting_for;

const TWO_DAYS: i64 = 2 * 24 * 3600;

async fn with_edge_0_ahead_by(seconds: i64) -> Cluster {
    let mut cluster = Cluster::prepare(3);
    cluster.set_clocks(&[0], seconds);
    cluster.run(0..3).await;
    cluster.settle().await;
    cluster
}

fn all_know_the_time(cluster: &Cluster) -> bool {
    let (now, margin) = (SystemTime::now(), Duration::from_secs(5));
    let is_now = |time| (now - margin..now + margin).contains(&time);
    let right =
        |edge| <[_; 2]>::from(cluster.edge(edge).wall_clock().into_inner()).into_iter().all(is_now);
    cluster.up().into_iter().all(right)
}

async fn restart_without_edge_2(cluster: &mut Cluster, edges: &[u16]) {
    cluster.stop(edges.to_vec()).await;
    cluster.run(edges.to_vec()).await;
    for edge in edges {
        until_waiting_for(cluster, *edge, "continue-without").await;
    }
    cluster.edge(0).continue_without(vec![EdgeId(2)]).await.unwrap();
    cluster.settle().await;
}

#[tokio::test]
async fn a_wrong_wall_clock_never_counts_even_with_an_edge_down() {
    async fn wrong_by(seconds: i64, way: &str) {
        let mut cluster = with_edge_0_ahead_by(seconds).await;
        until("the wrong clock is outvoted", || all_know_the_time(&cluster)).await;
        assert!(cluster.edge(0).status().clock_fault.unwrap().contains(way));
        cluster.stop([2]).await;
        // It has now never heard the third clock.
        restart_without_edge_2(&mut cluster, &[0]).await;
        assert!(all_know_the_time(&cluster));
        assert_eq!(cluster.edge(1).status().clock_fault, None);

        // Now neither has, and each allows for both clocks.
        restart_without_edge_2(&mut cluster, &[0, 1]).await;
        for edge in [0, 1] {
            let (earliest, latest) = cluster.edge(edge).wall_clock().into_inner();
            let doubt = latest.duration_since(earliest).unwrap().as_secs();
            assert!(doubt.abs_diff(seconds.unsigned_abs()) < 5, "{doubt}");
        }
    }
    tokio::join!(wrong_by(TWO_DAYS, "ahead"), wrong_by(-TWO_DAYS, "behind"));
}

#[tokio::test]
async fn a_wall_clock_that_is_behind_stays_outvoted_by_an_edge_that_has_gone() {
    let mut cluster = with_edge_0_ahead_by(-TWO_DAYS).await;
    until("the wrong clock is outvoted", || all_know_the_time(&cluster)).await;
    assert!(cluster.edge(0).status().clock_fault.unwrap().contains("behind"));
    cluster.stop([2]).await;
    let hour = Duration::from_secs(3600);
    for edge in [0, 1] {
        let later = cluster.edge(edge).node.mesh.clocks.wall.median(tidecast_net::now() + hour);
        assert!(later > SystemTime::now() - hour, "edge {edge} has forgotten the third clock");
    }
}

#[tokio::test]
async fn an_edge_whose_clock_missed_a_pause_drops_its_lease_when_it_hears_another() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let paused = cluster.all_but(&[leader])[0];
    // With no leader in reach, no quorum read can set it right.
    cluster.cut(&[paused], &[leader]);
    cluster.cut(&[leader], &[paused]);
    let edge = cluster.edge(paused);
    until("the leader is missed", || edge.status().reachable.len() == 1).await;
    edge.node.clock.lose(Duration::from_secs(12));
    until("it knows no time", || edge.fleet_time(tidecast_net::now()).is_none()).await;
    assert_eq!(edge.status().epoch, None);
    cluster.heal();
    cluster.settle().await;
}

#[tokio::test]
async fn an_edge_that_wakes_cut_off_drops_its_lease_when_its_hardware_clock_has_jumped() {
    let cluster = Cluster::start(3).await;
    let paused = cluster.all_but(&[cluster.settle().await])[0];
    let (edge, others) = (cluster.edge(paused), cluster.all_but(&[paused]));
    let (pauses, next_pause) = std::sync::mpsc::sync_channel(0);
    let hardware = move || {
        next_pause.recv().ok().map(|gained: f64| gained + tidecast_net::now().0.as_secs_f64())
    };
    crate::pause_watch::start(&edge.node.clock, vec![Box::new(hardware)]).unwrap();
    cluster.cut(&[paused], &others);
    cluster.cut(&others, &[paused]);
    until("it hears no one", || edge.status().reachable.is_empty()).await;
    (0..3).for_each(|_| pauses.send(0.0).unwrap());
    assert!(edge.fleet_time(tidecast_net::now()).is_some());
    (0..2).for_each(|_| pauses.send(12.0).unwrap());
    assert_eq!((edge.fleet_time(tidecast_net::now()), edge.status().epoch), (None, None));
    cluster.heal();
    cluster.settle().await;
}

#[tokio::test]
async fn a_leader_whose_clock_missed_a_pause_takes_the_time_from_the_others() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let now = tidecast_net::now();
    let minute = Duration::from_secs(60);
    let before = cluster.edge(leader).fleet_time(now + minute).unwrap();
    cluster.edge(leader).node.clock.lose(Duration::from_secs(12));
    let is_right = |edge| {
        let read = cluster.edge(edge).fleet_time(now + minute);
        read.is_some_and(|read| read.0.abs_diff(before.0) < Duration::from_secs(1))
    };
    until("every clock is as it was", || (0..3).all(is_right)).await;
}

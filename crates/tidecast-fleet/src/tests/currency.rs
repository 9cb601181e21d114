//! No edge answers from a catalogue that lacks a change whose command has returned.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tokio::time::sleep;

use super::cluster::{Cluster, name, title_of, until};
use crate::log::command::Command;
use crate::protocol::Change;
use crate::tasks::changes::submit;
use crate::{Edit, Error};

fn is_current(cluster: &Cluster, edge: u16) -> bool {
    cluster.edge(edge).is_current(tidecast_net::now())
}

/// Waits until every edge is current, and returns the leader and the others.
async fn all_current(cluster: &Cluster) -> (u16, Vec<u16>) {
    let leader = cluster.settle().await;
    until("every edge is current", || cluster.all().iter().all(|edge| is_current(cluster, *edge)))
        .await;
    (leader, cluster.all_but(&[leader]))
}

#[tokio::test]
async fn an_edge_that_misses_a_withdrawal_is_no_longer_current_when_that_returns() {
    let mut cluster = Cluster::start(3).await;
    for from_everyone in [true, false] {
        let leader = cluster.settle().await;
        let (title, missing) =
            (cluster.publish(leader).await.unwrap(), cluster.all_but(&[leader])[0]);
        let is_current = |edge| cluster.edge(edge).is_current(tidecast_net::now());
        until("every edge is current", || (0..3).all(is_current)).await;
        match from_everyone {
            true => cluster.isolate(&[missing]),
            false => cluster.cut(&[leader], &[missing]),
        }
        cluster.edit(leader, Edit::Withdraw(title.clone())).await.unwrap();
        assert!(!cluster.catalogue(missing).titles[&title].withdrawn && !is_current(missing));
        cluster.heal();
    }
}

#[tokio::test]
async fn nor_is_one_that_misses_a_publish() {
    let cluster = Cluster::start(3).await;
    let (leader, others) = all_current(&cluster).await;
    cluster.isolate(&others[..1]);
    cluster.edit(leader, Edit::Publish(name("new"), title_of(1))).await.unwrap();
    assert!(cluster.catalogue(others[0]).titles.is_empty() && !is_current(&cluster, others[0]));
}

#[tokio::test]
async fn a_change_that_is_said_to_be_everywhere_shows_everywhere() {
    let cluster = Cluster::start(3).await;
    let (leader, others) = all_current(&cluster).await;
    let mut times = 0;
    for mark in 0..50 {
        let change = Change::Command(Command::Mark(vec![mark]).encode());
        if submit(&cluster.edge(leader).node, change).await.unwrap().is_everywhere {
            let has_it =
                |edge: &u16| cluster.edge(*edge).node.applied.state.borrow().has_mark(mark);
            assert!(others.iter().all(has_it));
            times += 1;
        }
    }
    assert!(times > 0);
}

#[tokio::test]
async fn a_follower_of_a_deposed_leader_is_not_current_and_answers_no_read() {
    let mut cluster = Cluster::start(5).await;
    let (leader, others) = all_current(&cluster).await;
    let title = cluster.publish(leader).await.unwrap();
    cluster.isolate(&[leader, others[0]]);
    let successor = cluster.settle_among(&others[1..]).await;
    cluster.edit(successor, Edit::Withdraw(title)).await.unwrap();
    assert!(!is_current(&cluster, leader) && !is_current(&cluster, others[0]));
    assert!(matches!(cluster.edge(others[0]).catch_up().await, Err(Error::NoQuorum)));
}

#[tokio::test]
async fn heartbeats_that_waited_through_a_pause_make_no_edge_current() {
    let mut cluster = Cluster::start(3).await;
    let (leader, others) = all_current(&cluster).await;
    let title = cluster.publish(leader).await.unwrap();
    let pause = cluster.pause(others[0]).await;
    sleep(Duration::from_millis(200)).await;
    cluster.isolate(&others[..1]);
    cluster.edit(leader, Edit::Withdraw(title)).await.unwrap();
    drop(pause);
    for _ in 0..100 {
        assert!(!is_current(&cluster, others[0]));
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn an_edge_that_was_just_removed_is_waited_for_too() {
    let mut cluster = Cluster::start(3).await;
    let (leader, others) = all_current(&cluster).await;
    let title = cluster.publish(leader).await.unwrap();
    cluster.edge(leader).remove_edge(EdgeId(others[0])).await.unwrap();
    cluster.edit(leader, Edit::Withdraw(title)).await.unwrap();
    assert!(!is_current(&cluster, others[0]));
}

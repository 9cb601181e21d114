//! A majority whose edges all reach each other gets a leader.

use std::time::Duration;

use tokio::time::sleep;

use super::cluster::{Cluster, until};
use super::relay::{DIALLED, LARGE};

#[tokio::test]
async fn a_leader_that_keeps_one_follower_lets_it_vote() {
    let mut cluster = Cluster::start(4).await;
    let leader = cluster.settle().await;
    let others = cluster.all_but(&[leader]);
    cluster.cut(&[leader], &others[1..]);
    cluster.cut(&others[1..], &[leader]);
    let successor = cluster.settle_among(&others).await;
    cluster.publish(successor).await.unwrap();
}

#[tokio::test]
async fn a_leader_that_can_call_but_not_be_called_gives_way() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let others = cluster.all_but(&[leader]);
    cluster.cut(&others, &[leader + DIALLED]);
    let successor = cluster.settle_among(&others).await;
    cluster.publish(successor).await.unwrap();
}

#[tokio::test]
async fn a_leader_whose_large_packets_are_lost_gives_way() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let others = cluster.all_but(&[leader]);
    cluster.cut(&[leader], &[others[0] + LARGE, others[1] + LARGE]);
    cluster.edge(leader).mark(Vec::from_iter(1000..1500)).await.unwrap_err();
    let successor = cluster.settle_among(&others).await;
    cluster.publish(successor).await.unwrap();
}

#[tokio::test]
async fn a_leader_stays_while_all_disks_stall() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.edge(cluster.settle().await);
    for edge in 0..3 {
        *cluster.edge(edge).node.store.delay.lock().unwrap() = Duration::from_secs(12);
    }
    leader.mark(vec![7]).await.unwrap_err();
    for _ in 0..60 {
        sleep(Duration::from_millis(100)).await;
        assert!(!leader.node.store.elections.is_silent());
    }
}

#[tokio::test]
async fn slow_disks_elect_a_leader() {
    async fn elect(edges: u16, slow: usize, millis: u64) {
        let mut cluster = Cluster::start(edges).await;
        let leader = cluster.settle().await;
        let others = cluster.all_but(&[leader]);
        let (staying, going) = others.split_at(usize::from(edges / 2 + 1));
        for edge in &staying[..slow] {
            *cluster.edge(*edge).node.store.delay.lock().unwrap() = Duration::from_millis(millis);
        }
        cluster.kill([&[leader], going].concat()).await;
        cluster.settle().await;
    }
    tokio::join!(elect(3, 1, 600), elect(3, 2, 300), elect(3, 2, 1000), elect(5, 1, 1000));
}

#[tokio::test]
async fn a_candidate_wastes_no_vote_that_a_slow_disk_has_synced() {
    async fn elect() {
        let mut cluster = Cluster::start(3).await;
        let leader = cluster.settle().await;
        let [slow, sound] = cluster.all_but(&[leader])[..] else { unreachable!() };
        let node = cluster.edge(slow).node.clone();
        // The slow edge is not to campaign, so it must not have the longer log.
        let last = |edge| cluster.edge(edge).node.store.last_log_id();
        until("the logs are level", || last(sound) == last(leader)).await;
        node.raft.runtime_config().elect(false);
        let term = cluster.edge(sound).status().term;
        *node.store.delay.lock().unwrap() = Duration::from_secs(2);
        cluster.kill([leader]).await;
        until("it leads", || cluster.edge(sound).node.raft.is_leader()).await;
        assert_eq!(cluster.edge(sound).status().term, term + 1);
    }
    tokio::join!(elect(), elect(), elect());
}

//! A majority whose edges all reach each other gets a leader.

use std::time::Duration;

use super::cluster::Cluster;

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

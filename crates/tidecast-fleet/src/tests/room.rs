//! Edits for which some edge has no room.

use futures_util::future::join_all;
use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, name, until};
use crate::{Edit, Error, MemoryLimit, Rejection, Stamp};

async fn takes_list(cluster: &Cluster, through: u16, prefix: &str) -> bool {
    takes(cluster, through, prefix, 12_000).await
}

/// Returns whether the fleet revoked so many consoles. It asks again through elections.
async fn takes(cluster: &Cluster, through: u16, prefix: &str, count: usize) -> bool {
    let list = Edit::Revoke((0..count).map(|nth| name(&format!("{prefix}{nth}"))).collect());
    let stamp = Stamp::new(Default::default());
    loop {
        match cluster.edge(through).edit(stamp, list.clone()).await {
            Ok(_) => return true,
            Err(Error::NoQuorum) => {}
            Err(Error::Rejected(Rejection::InWords(why))) if why.contains("edge 2's") => {
                return false;
            }
            Err(other) => panic!("{other}"),
        }
    }
}

#[tokio::test]
async fn of_lists_that_race_only_those_that_fit_are_taken_even_while_the_small_edge_is_down() {
    let mut cluster = Cluster::prepare(3);
    cluster.limited.insert(2, MemoryLimit::least());
    cluster.run(0..3).await;
    let knows = |edge| cluster.edge(edge).committed().limits.get(&EdgeId(2)).is_some();
    until("the limit is noted", || (0..3).all(knows)).await;
    let taken =
        join_all([(0, "a"), (1, "b"), (2, "c")].map(|(edge, it)| takes_list(&cluster, edge, it)));
    assert_eq!(taken.await.into_iter().filter(|it| *it).count(), 1);

    cluster.stop(0..3).await;
    cluster.run(0..2).await;
    cluster.settle().await;
    assert!(!takes_list(&cluster, 0, "d").await);
}

/// A fleet that revoked so many lists before edge 2 was restarted in the least memory.
async fn limited_after(lists: usize) -> Cluster {
    let mut cluster = Cluster::prepare(3);
    cluster.run(0..3).await;
    cluster.settle().await;
    cluster.stop([2]).await;
    for list in 0..lists {
        assert!(takes_list(&cluster, 0, &format!("{list}-")).await);
    }
    cluster.limited.insert(2, MemoryLimit::least());
    cluster.run([2]).await;
    cluster
}

#[tokio::test]
async fn an_edge_runs_with_more_bans_than_a_list_may_bring_and_single_ones_still_pass() {
    let cluster = limited_after(4).await;
    let knows = |edge| cluster.edge(edge).committed().limits.get(&EdgeId(2)).is_some();
    until("the limit is noted", || (0..3).all(knows)).await;
    assert!(!takes_list(&cluster, 0, "list").await);
    assert!(takes(&cluster, 0, "cheat", 1).await);
    let has_all = || cluster.edge(2).committed().catalogue.revoked.len() == 48_001;
    until("the small edge has every ban", has_all).await;
}

#[tokio::test]
async fn an_edge_that_could_not_start_under_its_limit_blocks_no_list() {
    let cluster = limited_after(7).await;
    until("the small edge stops", || cluster.edge(2).node.view.borrow().is_outgrown).await;
    assert!(takes_list(&cluster, 0, "list").await);
}

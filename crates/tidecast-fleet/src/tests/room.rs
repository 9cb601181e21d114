//! Edits for which some edge has no room.

use futures_util::future::join_all;
use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, name, until};
use crate::{Edit, Error, Rejection, SpareMemory, Stamp};

/// Returns whether the fleet took a list of 12,000. It asks again through elections.
async fn takes_list(cluster: &Cluster, through: u16, prefix: &str) -> bool {
    let list = Edit::Revoke((0..12_000).map(|nth| name(&format!("{prefix}{nth}"))).collect());
    let stamp = Stamp::new(Default::default());
    loop {
        match cluster.edge(through).edit(stamp, list.clone()).await {
            Ok(_) => return true,
            Err(Error::NoQuorum) => {}
            Err(Error::Rejected(Rejection::NoRoom(why))) if why.contains("edge 2's") => {
                return false;
            }
            Err(other) => panic!("{other}"),
        }
    }
}

#[tokio::test]
async fn of_lists_that_race_only_those_that_fit_are_taken_even_while_the_small_edge_is_down() {
    let mut cluster = Cluster::prepare(3);
    cluster.limited.insert(2, SpareMemory(0));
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

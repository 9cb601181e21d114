//! An edit that reaches the log late, as from an edge that was paused, undoes no newer one.

use std::sync::Arc;

use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::{PublicKey, TokenKey};

use super::cluster::{Cluster, name, title_of};
use crate::raft_config::SNAPSHOT_EVERY;
use crate::{Edit, Error, Rejection, Revocation};

fn key(number: u8) -> TokenKey {
    PublicKey::EdDSA(vec![number; 32]).into()
}

fn map(cluster: &Cluster, backbone_bps: u64) -> Edit {
    let provider =
        Provider { backbone_bps, narrowest_link_bps: backbone_bps, ..cluster.dir.provider() };
    Edit::SetNetwork(Arc::new(NetworkMap::simplest(&provider).unwrap()))
}

/// Pairs of an older edit and a newer one, to be played in this order.
fn reversals(cluster: &Cluster) -> Vec<(Edit, Edit)> {
    let (title, console) = (|| name("patch"), || name("player"));
    let publish = |release_at| Edit::Publish(title(), Title { release_at, ..title_of(1) });
    let unrevoke = |undone| Edit::Unrevoke(vec![Revocation { console: console(), undone }]);
    let remove = |number| Edit::RemoveTokenKey(key(number).id());
    vec![
        (publish(Some(1)), publish(Some(9))),
        (Edit::Reschedule(title(), 1), Edit::Reschedule(title(), 9)),
        (Edit::Reserve(title(), ObjectId([1; 32]), Some(20)), Edit::Reschedule(title(), 9)),
        (publish(None), Edit::Withdraw(title())),
        (Edit::Withdraw(title()), publish(None)),
        (Edit::AddTokenKeys(vec![key(1), key(2)]), remove(2)),
        (remove(2), Edit::AddTokenKeys(vec![key(2)])),
        (map(cluster, 1 << 33), map(cluster, 1 << 32)),
        (Edit::Revoke(vec![console()]), unrevoke(0)),
        (unrevoke(1), Edit::Revoke(vec![console()])),
    ]
}

#[tokio::test]
async fn no_kind_of_edit_undoes_a_newer_one() {
    let mut cluster = Cluster::start(1).await;
    let mut late = Vec::new();
    // In the first round, each older edit is also made in time, as when its command tries another edge.
    // In the second it is not, so most of the newer ones change nothing.
    for is_made_in_time in [true, false] {
        for (older, newer) in reversals(&cluster) {
            let (edge, seen) = (cluster.edge(0), cluster.edge(0).seen().await.unwrap());
            for _ in 0..2 * usize::from(is_made_in_time) {
                edge.edit(seen, older.clone()).await.unwrap();
            }
            cluster.edit(0, newer).await.unwrap();
            late.push((seen, older));
            assert_changes_nothing(&cluster, &late[late.len() - 1..]).await;
        }
    }
    for _ in 0..SNAPSHOT_EVERY {
        cluster.publish(0).await.unwrap();
    }
    cluster.stop([0]).await;
    cluster.run([0]).await;
    cluster.settle().await;
    assert!(cluster.edge(0).node.store.contents().snapshot.is_some());
    assert_changes_nothing(&cluster, &late).await;
}

async fn assert_changes_nothing(cluster: &Cluster, edits: &[(crate::Place, Edit)]) {
    let view = || {
        let now = cluster.catalogue(0);
        (now.titles.clone(), now.revoked.clone(), now.token_keys.clone(), now.network.clone())
    };
    for (seen, edit) in edits {
        let (before, outcome) = (view(), cluster.edge(0).edit(*seen, edit.clone()).await);
        assert!(matches!(outcome, Ok(()) | Err(Error::Rejected(Rejection::Overtaken(_)))));
        assert_eq!(view(), before, "after {edit:?}");
    }
}

#[tokio::test]
async fn a_newer_edit_that_changes_nothing_still_defeats_an_older_one() {
    let cluster = Cluster::start(1).await;
    cluster.edit(0, Edit::Publish(name("patch"), title_of(1))).await.unwrap();
    cluster.edit(0, Edit::Withdraw(name("patch"))).await.unwrap();
    cluster.revoke(0, &["thief"]).await.unwrap();
    let (edge, seen) = (cluster.edge(0), cluster.edge(0).seen().await.unwrap());
    cluster.edit(0, Edit::Withdraw(name("patch"))).await.unwrap();
    cluster.revoke(0, &["thief"]).await.unwrap();
    let undo = Edit::Unrevoke(edge.revocations(None, 1).await.unwrap());
    for older in [Edit::Publish(name("patch"), title_of(1)), undo] {
        assert!(matches!(
            edge.edit(seen, older).await,
            Err(Error::Rejected(Rejection::Overtaken(_)))
        ));
    }
    edge.edit(seen, Edit::Publish(name("another"), title_of(2))).await.unwrap();
}

#[tokio::test]
async fn a_revocation_whose_caller_seems_to_wait_still_does_not_cancel_an_undo() {
    let cluster = Cluster::start(3).await;
    let seen = cluster.edge(0).seen().await.unwrap();
    cluster.edge(0).revoke(seen, vec![name("typo")], None).await.unwrap();
    let listed = cluster.edge(0).revocations(None, 1).await.unwrap();
    cluster.edit(0, Edit::Unrevoke(listed)).await.unwrap();
    let late = cluster.edge(2).revoke(seen, vec![name("typo"), name("thief")], None).await;
    assert!(matches!(late, Err(Error::Rejected(Rejection::Overtaken(_)))));
    assert!(cluster.catalogue(2).revoked.into_iter().eq([&name("thief")]));
}

//! An edit that reaches the log late, as from an edge that was paused, undoes no newer one.

use std::sync::Arc;

use tidecast_wire::catalogue::{Plan, Provider, Title};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::{PublicKey, TokenKey};

use super::cluster::{Cluster, name, title_of, until};
use crate::{Edit, Error, Rejection, Stamp, Standing};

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
    let unrevoke = || Edit::Unrevoke(vec![console()]);
    let remove = |number| Edit::RemoveTokenKey(key(number).id());
    vec![
        (publish(Some(1)), publish(Some(9))),
        (Edit::Reschedule(title(), 1), Edit::Reschedule(title(), 9)),
        (publish(None), Edit::Withdraw(title())),
        (Edit::Withdraw(title()), publish(None)),
        (Edit::AddTokenKeys(vec![key(1), key(2)]), remove(2)),
        (remove(2), Edit::AddTokenKeys(vec![key(2)])),
        (map(cluster, 1 << 33), map(cluster, 1 << 32)),
        (Edit::Revoke(vec![console()]), unrevoke()),
        (unrevoke(), Edit::Revoke(vec![console()])),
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
                edge.edit(Stamp::new(seen), older.clone()).await.unwrap();
            }
            cluster.edit(0, newer).await.unwrap();
            late.push((seen, older));
            assert_changes_nothing(&cluster, &late[late.len() - 1..]).await;
        }
    }
    cluster.stop([0]).await;
    cluster.run([0]).await;
    cluster.settle().await;
    assert_changes_nothing(&cluster, &late).await;
}

async fn assert_changes_nothing(cluster: &Cluster, edits: &[(crate::Place, Edit)]) {
    let view = || {
        let now = cluster.catalogue(0);
        (now.titles.clone(), now.revoked.clone(), now.token_keys.clone(), now.network.clone())
    };
    for (seen, edit) in edits {
        let (before, outcome) =
            (view(), cluster.edge(0).edit(Stamp::new(*seen), edit.clone()).await);
        assert!(matches!(outcome, Ok(_) | Err(Error::Rejected(Rejection::Overtaken(_)))));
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
            edge.edit(Stamp::new(seen), older).await,
            Err(Error::Rejected(Rejection::Overtaken(_)))
        ));
    }
    edge.edit(Stamp::new(seen), Edit::Publish(name("another"), title_of(2))).await.unwrap();
}

#[tokio::test]
async fn a_revocation_whose_caller_seems_to_wait_still_does_not_cancel_an_undo() {
    let cluster = Cluster::start(3).await;
    let seen = cluster.edge(0).seen().await.unwrap();
    cluster.revoke(0, &["typo"]).await.unwrap();
    let listed = cluster.edge(0).revocations(None, 1).await.unwrap();
    cluster.edit(0, Edit::Unrevoke(listed)).await.unwrap();
    let late = cluster
        .edge(2)
        .edit(Stamp::new(seen), Edit::Revoke(vec![name("typo"), name("thief")]))
        .await;
    assert!(matches!(late, Err(Error::Rejected(Rejection::Overtaken(_)))));
    assert_eq!(cluster.catalogue(2).revoked.len(), 0, "a refused edit has no effect");
}

#[tokio::test]
async fn a_late_copy_of_a_refused_edit_is_refused_too_and_a_refusal_overtakes_nothing() {
    let cluster = Cluster::start(1).await;
    let publish = Edit::Publish(name("patch"), Title { release_at: Some(9), ..title_of(1) });
    cluster.edit(0, publish.clone()).await.unwrap();
    cluster.edit(0, Edit::Withdraw(name("patch"))).await.unwrap();
    let (edge, seen) = (cluster.edge(0), cluster.edge(0).seen().await.unwrap());
    let stamp = Stamp::new(seen);
    for _ in 0..2 {
        let refusal = edge.edit(stamp, Edit::Reschedule(name("patch"), 1)).await;
        assert!(matches!(refusal, Err(Error::Rejected(Rejection::Withdrawn(_)))));
        assert_eq!(cluster.catalogue(0).titles[&name("patch")].release_at, Some(9));
        edge.edit(Stamp::new(seen), publish.clone()).await.unwrap();
    }
}

#[tokio::test]
async fn no_title_is_listed_on_the_groups_of_another() {
    let cluster = Cluster::start(1).await;
    let plan = Plan::for_lines(&title_of(1).layout, 1 << 20..=1 << 24, None);
    let title = |object| Title {
        plan: plan.clone(),
        first_group: "232.1.0.0".parse().ok(),
        ..title_of(object)
    };
    let publish = |text, object| cluster.edit(0, Edit::Publish(name(text), title(object)));
    publish("a", 1).await.unwrap();
    assert!(matches!(publish("b", 2).await, Err(Error::Rejected(Rejection::GroupsTaken(_)))));
    cluster.edit(0, Edit::Withdraw(name("a"))).await.unwrap();
    publish("b", 2).await.unwrap();
    assert!(matches!(publish("a", 1).await, Err(Error::Rejected(Rejection::GroupsTaken(_)))));
}

#[tokio::test]
async fn while_the_archive_is_away_only_what_takes_access_away_has_effect() {
    let cluster = Cluster::start(1).await;
    let publish =
        |text, object| Edit::Publish(name(text), Title { release_at: Some(5), ..title_of(object) });
    for edit in [
        publish("sooner", 1),
        publish("later", 2),
        publish("gone", 3),
        Edit::AddTokenKeys(vec![key(1), key(2)]),
    ] {
        cluster.edit(0, edit).await.unwrap();
    }
    let (edge, away) = (cluster.edge(0), cluster.archive().with_extension("away"));
    std::fs::rename(cluster.archive(), &away).unwrap();
    for (edit, standing) in [
        (Edit::Reschedule(name("sooner"), 1), Standing::Waiting),
        (Edit::Reschedule(name("later"), 9), Standing::InForce),
        (Edit::Withdraw(name("gone")), Standing::InForce),
        (publish("new", 4), Standing::Waiting),
        (Edit::AddTokenKeys(vec![key(3)]), Standing::Waiting),
        (Edit::RemoveTokenKey(key(1).id()), Standing::InForce),
    ] {
        let stamp = Stamp::new(edge.seen().await.unwrap());
        assert_eq!(edge.edit(stamp, edit).await.unwrap().standing, standing);
    }
    let view = || {
        let catalogue = cluster.catalogue(0);
        let listed = catalogue.titles.iter().filter(|(_, title)| !title.withdrawn);
        let times = listed.map(|(name, title)| format!("{name} {}", title.release_at.unwrap()));
        (Vec::from_iter(times).join(", "), catalogue.token_keys.as_ref().unwrap().len())
    };
    assert_eq!(view(), ("later 9, sooner 5".into(), 1));
    assert_eq!(edge.outlook().wanted().count(), 4, "no bytes may be freed yet");
    std::fs::rename(&away, cluster.archive()).unwrap();
    until("the grants take effect", || edge.outlook().wanted().count() == 3).await;
    assert_eq!(view(), ("later 9, new 5, sooner 1".into(), 2));
}

//! Logs and peers of other builds.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use redb::{Database, TableDefinition};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::{EdgeId, ObjectId};

use super::cluster::{Cluster, name, until};
use crate::leader::commit;
use crate::log::command::EncodedCommand;
use crate::protocol::Change;
use crate::tasks::changes::submit;
use crate::transport::quic::{Dialer, Kind, bind};
use crate::{Error, Rejection, codec};

/// Writes the rows that a one-edge fleet of the first release left, but for those named in `without`.
fn write_version_1(file: &Path, without: &str) {
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    let transaction = Database::create(file).unwrap().begin_write().unwrap();
    for row in include_str!("version_1_records.txt").lines() {
        let (key, value) = row.split_once(' ').unwrap();
        let value = hex::decode(value).unwrap();
        if let Ok(index) = key.parse::<u64>() {
            let entries = TableDefinition::<u64, &[u8]>::new("entries");
            transaction.open_table(entries).unwrap().insert(index, &*value).unwrap();
        } else if key != without {
            let facts = TableDefinition::<&str, &[u8]>::new("facts");
            transaction.open_table(facts).unwrap().insert(key, &*value).unwrap();
        }
    }
    transaction.commit().unwrap();
}

async fn upgraded(without: &str) -> Catalogue {
    let mut cluster = Cluster::prepare(1);
    write_version_1(&cluster.log_file(0), without);
    // The second start reads what the first one wrote.
    cluster.run([0]).await;
    cluster.settle().await;
    cluster.stop([0]).await;
    cluster.run([0]).await;
    cluster.settle().await;
    Catalogue::clone(&cluster.catalogue(0))
}

#[tokio::test]
async fn a_version_1_log_gives_the_same_catalogue_with_or_without_its_snapshot() {
    let (from_snapshot, from_entries) = tokio::join!(upgraded(""), upgraded("snapshot"));
    assert_eq!(from_snapshot.titles, from_entries.titles);
    assert_eq!(from_snapshot.revoked, from_entries.revoked);
    let titles: Vec<_> = (from_snapshot.titles.iter())
        .map(|(name, t)| (name.as_str(), t.number, t.layout.object(), t.release_at, t.withdrawn))
        .collect();
    // "in snapshot" and "in log" were each published again with another time, which had no effect.
    let expected = [
        ("brought back", 1, ObjectId([2; 32]), Some(4000), false),
        ("in log", 2, ObjectId([3; 32]), Some(3000), false),
        ("in snapshot", 0, ObjectId([1; 32]), Some(1000), false),
        ("withdrawn", 3, ObjectId([4; 32]), None, true),
    ];
    assert_eq!(titles, expected);
    assert!(from_snapshot.titles.values().all(|title| !title.plan.layers.is_empty()));
    // "marked" was stored with a byte order mark before it.
    assert_eq!(from_snapshot.revoked, ["cheat", "marked", "thief"].map(name).into_iter().collect());
    assert!(from_snapshot.epochs.last().unwrap().sequence > 1, "key numbers must not start again");
}

fn command_of_a_later_build() -> EncodedCommand {
    EncodedCommand(codec::encode(&BTreeMap::from([("Rename", "patch")])).into())
}

#[tokio::test]
async fn a_command_that_an_edge_cant_read_is_refused() {
    let cluster = Cluster::start(2).await;
    let leader = cluster.settle().await;
    let change = Change::Command(command_of_a_later_build());
    let outcome = submit(&cluster.edge(1 - leader).node, change).await;
    assert_eq!(outcome, Err(Rejection::NeedsUpgrade(vec![EdgeId(0), EdgeId(1)])));
    cluster.settle().await;
}

#[tokio::test]
async fn an_edge_stops_at_a_committed_command_that_it_cant_read() {
    let mut cluster = Cluster::start(1).await;
    commit(&cluster.edge(0).node, command_of_a_later_build()).await.unwrap_err();
    for _ in 0..2 {
        until("it asks for an upgrade", || {
            cluster.edge(0).status().waiting_for.is_some_and(|why| why.contains("upgrade"))
        })
        .await;
        cluster.stop([0]).await;
        cluster.run([0]).await;
    }
    assert!(!cluster.log_file(0).with_extension("damaged").exists());
}

#[tokio::test]
async fn a_peer_of_another_major_version_is_named_as_that() {
    let cluster = Cluster::prepare(2);
    let (mut tls, _) = cluster.configs[&1].peer_tls().unwrap();
    tls.alpn_protocols = vec![b"tidecast-fleet/1".to_vec()];
    let crypto = quinn::crypto::rustls::QuicServerConfig::try_from(tls).unwrap();
    let address = cluster.configs[&1].peer_listen;
    let server = quinn::ServerConfig::with_crypto(std::sync::Arc::new(crypto));
    let old = bind(address, Some(server)).unwrap();
    tokio::spawn(async move {
        while let Some(incoming) = old.accept().await {
            incoming.await.ok();
        }
    });
    let dialer = Dialer {
        endpoint: bind(cluster.configs[&0].peer_listen, None).unwrap(),
        config: Kind::Control.client(cluster.configs[&0].peer_tls().unwrap().1),
        edge: EdgeId(1),
        address,
    };
    assert!(matches!(dialer.dial().await, Err(Error::Version(EdgeId(1)))));
}

#[test]
fn the_report_of_an_edge_of_0_3_can_be_read() {
    use crate::codec;
    use crate::log::types::{DiskId, Membership, NodeId};

    /// Without the fields that may be missing.
    #[derive(serde::Serialize)]
    struct Report {
        id: NodeId,
        remembers: bool,
        vouches: bool,
        membership: Membership,
    }
    let id = NodeId { edge: tidecast_wire::ids::EdgeId(0), disk: DiskId(1) };
    let old = Report { id, remembers: true, vouches: true, membership: Membership::default() };
    codec::decode::<crate::recovery::survey::Report>(&codec::encode(&old)).unwrap();
}

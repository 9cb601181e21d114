//! Edges that come back with an old, empty or damaged disk.

use std::fs;
use std::os::unix::fs::FileExt;

use redb::{Database, ReadableTable, TableDefinition};
use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, name, until};
use crate::log::contents::Write;
use crate::raft_config::SNAPSHOT_EVERY;
use crate::{Error, Fleet};

#[tokio::test]
async fn a_leader_comes_back_with_an_empty_disk_and_then_with_its_old_one() {
    let mut cluster = Cluster::start(3).await;
    let backup = cluster.back_up();
    let edge = cluster.settle().await;
    let first_id = cluster.edge(edge).node.id;
    cluster.publish(edge).await.unwrap();
    cluster.kill([edge]).await;
    cluster.wipe(&[edge]);
    cluster.run([edge]).await;
    cluster.settle().await;
    assert_ne!(cluster.edge(edge).node.id, first_id);
    cluster.publish(edge).await.unwrap();

    cluster.kill([edge]).await;
    cluster.restore(&[edge], &backup);
    cluster.run([edge]).await;
    let leader = cluster.settle().await;
    assert_eq!(cluster.edge(leader).node.membership().nodes().count(), 3);
    cluster.kill(cluster.all_but(&[edge]).pop()).await;
    cluster.settle().await;
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_edge_dont_make_a_majority() {
    let mut cluster = Cluster::start(3).await;
    let backup = cluster.back_up();
    let holder = cluster.settle().await;
    let [old, lagging] = cluster.all_but(&[holder])[..] else { panic!("there are three edges") };
    cluster.publish(holder).await.unwrap();
    cluster.settle().await;
    cluster.isolate(&[lagging]);
    cluster.publish(holder).await.unwrap();

    cluster.kill([holder, old]).await;
    cluster.heal();
    cluster.restore(&[old], &backup);
    cluster.run([old]).await;
    cluster.assert_held_back(&[old]).await;
    assert!(cluster.edge(old).status().waiting_for.unwrap().contains(&format!("edge {holder}")));
    cluster.run([holder]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn an_old_disk_does_not_follow_the_leader_that_it_deposed() {
    let mut cluster = Cluster::start(3).await;
    let backup = cluster.back_up();
    let deposed = cluster.settle().await;
    cluster.publish(deposed).await.unwrap();
    cluster.isolate(&[deposed]);
    let successor = cluster.settle_among(&cluster.all_but(&[deposed])).await;
    let old = cluster.all_but(&[deposed, successor])[0];
    cluster.publish(successor).await.unwrap();

    cluster.kill([old]).await;
    cluster.restore(&[old], &backup);
    cluster.isolate(&[successor]);
    cluster.heal_between(deposed, old);
    cluster.run([old]).await;
    assert!(matches!(cluster.publish(deposed).await, Err(Error::NoQuorum)));
    assert!(!cluster.edge(old).status().caught_up);
    cluster.heal();
    cluster.settle().await;
}

#[tokio::test]
async fn a_whole_restart_survives_any_minority_of_lost_disks() {
    async fn restart(edges: u16, old: &[u16], empty: &[u16]) {
        let mut cluster = Cluster::prepare(edges);
        cluster.run(0..edges).await;
        cluster.settle().await;
        let backup = cluster.back_up();
        // A bare majority holds the title, and all of it but one edge then loses its disk.
        let majority = edges / 2 + 1;
        cluster.stop(majority..edges).await;
        cluster.publish(0).await.unwrap();
        cluster.stop(0..majority).await;
        cluster.restore(old, &backup);
        cluster.wipe(empty);
        cluster.run(0..edges).await;
        cluster.settle().await;
    }
    tokio::join!(
        restart(3, &[0], &[]),
        restart(3, &[], &[0]),
        restart(5, &[1], &[0]),
        restart(9, &[0, 1], &[2, 4])
    );
}

#[tokio::test]
async fn an_old_disk_that_looks_level_waits_for_an_edge_that_is_slow_to_boot() {
    let mut cluster = Cluster::start(3).await;
    let backup = cluster.back_up();
    cluster.kill([2]).await;
    cluster.publish(0).await.unwrap();
    cluster.kill([0, 1]).await;
    cluster.restore(&[1], &backup);
    cluster.run([1, 2]).await;
    cluster.assert_held_back(&[1, 2]).await;
    cluster.run([0]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_fleet_that_loses_half_its_disks_carries_on_once_every_edge_answers() {
    async fn lose(edges: u16, lost: &[u16]) {
        let mut cluster = Cluster::start(edges).await;
        cluster.publish(0).await.unwrap();
        cluster.kill(lost.to_vec()).await;
        cluster.wipe(lost);
        cluster.run(lost.to_vec()).await;
        cluster.settle().await;
        cluster.publish(0).await.unwrap();
    }
    tokio::join!(lose(2, &[0]), lose(2, &[1]), lose(4, &[0, 1]), lose(3, &[0, 2]));
}

#[tokio::test]
async fn empty_disks_that_are_cut_off_found_no_second_fleet() {
    let mut cluster = Cluster::start(5).await;
    cluster.publish(0).await.unwrap();
    cluster.kill([0, 1]).await;
    cluster.wipe(&[0, 1]);
    cluster.isolate(&[0, 1]);
    cluster.run([0, 1]).await;
    cluster.assert_held_back(&[0, 1]).await;
    assert_eq!(cluster.edge(0).node.store.last_log_id(), None);
    cluster.heal();
    cluster.settle().await;
}

#[tokio::test]
async fn an_edge_that_is_behind_the_compacted_log_gets_a_snapshot() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let behind = cluster.all_but(&[leader])[0];
    cluster.stop([behind]).await;
    for _ in 0..SNAPSHOT_EVERY {
        cluster.publish(leader).await.unwrap();
    }
    until("the log is compacted", || {
        cluster.edge(leader).node.store.contents().entries.len() < 100
    })
    .await;
    cluster.run([behind]).await;
    cluster.settle().await;
    assert!(cluster.edge(behind).node.store.contents().snapshot.is_some());
    cluster.kill(0..3).await;
    cluster.run(0..3).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_damaged_file_is_set_aside_and_refilled() {
    let mut cluster = Cluster::start(3).await;
    let title = cluster.publish(0).await.unwrap();
    let cut_short = |bytes: &mut Vec<u8>| bytes.truncate(5000);
    let rot = |bytes: &mut Vec<u8>| {
        let name = title.as_str().as_bytes();
        let places: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(name)).collect();
        places.into_iter().for_each(|at| bytes[at] ^= 1);
    };
    type Damage<'a> = &'a dyn Fn(&mut Vec<u8>);
    let damages: [Damage<'_>; 3] = [&rot, &cut_short, &|bytes| bytes.fill(0x55)];
    for (edge, damage) in (0..3).zip(damages) {
        cluster.stop([edge]).await;
        let mut bytes = fs::read(cluster.log_file(edge)).unwrap();
        damage(&mut bytes);
        fs::write(cluster.log_file(edge), bytes).unwrap();
        cluster.run([edge]).await;
        cluster.settle().await;
        assert!(cluster.log_file(edge).with_extension("damaged").exists());
    }
}

#[tokio::test]
async fn a_file_that_is_damaged_while_its_edge_runs_is_written_again() {
    type Damage = fn(&mut [u8]);
    let rot: Damage = |bytes| {
        let places = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"console-7-"));
        Vec::from_iter(places).into_iter().for_each(|at| bytes[at] ^= 2);
    };
    for damage in [rot, |bytes| bytes[4096..].fill(0)] {
        let mut cluster = Cluster::start(1).await;
        // More than redb keeps in memory.
        let consoles = Vec::from_iter((0..50_000).map(|n| format!("console-{n}-{n:030}")));
        cluster.revoke(0, &Vec::from_iter(consoles.iter().map(String::as_str))).await.unwrap();
        let (node, revoked) = (cluster.edge(0).node.clone(), cluster.catalogue(0).revoked.clone());
        let idle = node.store.stall().await;
        let mut bytes = fs::read(cluster.log_file(0)).unwrap();
        damage(&mut bytes);
        let file = fs::OpenOptions::new().write(true).open(cluster.log_file(0)).unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        drop(idle);
        // It removes nothing, but reads every entry.
        node.store.write(Write::Truncate(u64::MAX)).await.unwrap();
        drop(node);

        cluster.stop([0]).await;
        cluster.run([0]).await;
        cluster.settle().await;
        assert!(cluster.catalogue(0).revoked == revoked);
        assert_eq!(cluster.edge(0).status().hold, None);
    }
}

#[tokio::test]
async fn a_value_that_has_changed_under_a_good_page_checksum_is_not_believed() {
    let mut cluster = Cluster::start(3).await;
    cluster.revoke(0, &["thief"]).await.unwrap();
    cluster.settle().await;
    cluster.stop([2]).await;
    let transaction = Database::open(cluster.log_file(2)).unwrap().begin_write().unwrap();
    let mut entries =
        transaction.open_table(TableDefinition::<u64, &[u8]>::new("entries")).unwrap();
    let rows =
        entries.iter().unwrap().flatten().map(|(key, row)| (key.value(), row.value().to_vec()));
    for (index, mut row) in Vec::from_iter(rows) {
        if let Some(at) = row.windows(5).position(|bytes| bytes == b"thief") {
            row[at] = b'c';
            entries.insert(index, &*row).unwrap();
        }
    }
    drop(entries);
    transaction.commit().unwrap();
    cluster.run([2]).await;
    cluster.settle().await;
    assert!(cluster.catalogue(2).revoked.contains(&name("thief")));
}

#[tokio::test]
async fn half_of_an_even_fleet_takes_in_an_empty_disk_with_the_rest_absent() {
    let mut cluster = Cluster::start(4).await;
    cluster.publish(0).await.unwrap();
    cluster.kill([2, 3]).await;
    cluster.wipe(&[2]);
    cluster.run([2]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn another_edges_disk_is_refused() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop([0, 1]).await;
    fs::copy(cluster.log_file(0), cluster.log_file(1)).unwrap();
    let error = Fleet::start(&cluster.configs[&1]).await.err().unwrap();
    assert!(error.to_string().ends_with(&format!("it belongs to edge {}", EdgeId(0))), "{error}");
}

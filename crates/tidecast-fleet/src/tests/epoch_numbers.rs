//! Epoch numbers through restores under wrong clocks.

use super::clocks::{TWO_DAYS, booted};
use super::cluster::{Cluster, until};
use crate::log::witness_file::WitnessFile;

fn last_epoch(cluster: &Cluster) -> u64 {
    cluster.catalogue(0).epochs.last().unwrap().sequence
}

/// Starts a fleet of one with its clock so far ahead, and gives the epoch that it then uses.
async fn start_ahead_by(cluster: &mut Cluster, seconds: i64) -> u64 {
    cluster.set_clocks(&[0], seconds);
    cluster.run([0]).await;
    cluster.settle().await;
    cluster.edge(0).status().epoch.unwrap()
}

fn witnessed_epoch(cluster: &Cluster) -> std::path::PathBuf {
    cluster.configs[&0].witness_file.with_added_extension("epoch")
}

async fn stop_once_witnessed(cluster: &mut Cluster) -> u64 {
    let (used, file) = (last_epoch(cluster), &cluster.edge(0).node.witness_file);
    until("it is witnessed", || file.read_epoch() >= Some(used)).await;
    cluster.stop([0]).await;
    used
}

#[tokio::test]
async fn a_restore_repeats_no_epoch_number_that_is_ahead_of_the_clock() {
    async fn restore(ahead_at_backup: i64, has_witness: bool) {
        let mut cluster = Cluster::prepare(1);
        start_ahead_by(&mut cluster, ahead_at_backup).await;
        let backup = cluster.back_up();
        cluster.stop([0]).await;
        start_ahead_by(&mut cluster, 2 * TWO_DAYS).await;
        let used = stop_once_witnessed(&mut cluster).await;
        cluster.restore(&[0], &backup);
        if !has_witness {
            std::fs::remove_file(witnessed_epoch(&cluster)).unwrap();
        }
        assert!(start_ahead_by(&mut cluster, 0).await > used);
    }
    tokio::join!(restore(TWO_DAYS, true), restore(TWO_DAYS, false), restore(0, true));
}

#[test]
fn a_witnessed_epoch_that_has_rotted_is_ignored() {
    let cluster = Cluster::prepare(1);
    let (file, path) = (WitnessFile::of(&cluster.configs[&0]), witnessed_epoch(&cluster));
    file.write_epoch(0x1000).unwrap();
    assert_eq!(file.read_epoch(), Some(0x1000));
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replace("1000\n", "3000\n")).unwrap();
    assert_eq!(file.read_epoch(), None);
}

/// A known issue: nothing that is left says that those numbers were used.
#[tokio::test]
async fn a_rollback_of_whole_machines_to_before_a_fast_clock_still_repeats_its_epoch_numbers() {
    let mut cluster = Cluster::prepare(1);
    start_ahead_by(&mut cluster, -TWO_DAYS).await;
    let backup = cluster.back_up();
    cluster.stop([0]).await;
    let used = start_ahead_by(&mut cluster, TWO_DAYS).await;
    stop_once_witnessed(&mut cluster).await;
    cluster.restore(&[0], &backup);
    std::fs::remove_file(witnessed_epoch(&cluster)).unwrap();
    // It counts up from there, and so comes to them.
    assert!(start_ahead_by(&mut cluster, 0).await < used, "the issue is fixed");
}

#[tokio::test]
async fn a_clock_that_is_centuries_ahead_leaves_epoch_numbers_that_consoles_take() {
    let mut cluster = Cluster::prepare(1);
    cluster.set_clocks(&[0], 100 * 365 * TWO_DAYS);
    let first = booted(&cluster, 0).since_origin(tidecast_net::now()).as_secs();
    let in_a_century = 100 * 365 * 8640;
    assert!(u32::try_from(first + in_a_century).is_ok());
}

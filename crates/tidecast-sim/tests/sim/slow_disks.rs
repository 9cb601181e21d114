//! A console whose disk is too slow for two writes, with every byte and nonce checked.

use std::time::Duration;

use tidecast_fabric::{Change, DriveKind, ScaledDrive};
use tidecast_sim::bench::table::{Row, Table};
use tidecast_sim::{Fault, Outcome, Scenario, Trouble, run};
use tidecast_wire::catalogue::Provider;

const SCALE: u64 = 10;
const LENGTH: u64 = 150_000_000;

/// A hard disk on 300 Mbit/s, and a title of 1.5 GB, at a tenth of their size.
fn hard_disk(faults: &[(u64, u64, Trouble)]) -> Scenario {
    let bps = |mbit: u64| mbit * 1_000_000 / SCALE;
    let provider = Provider {
        slowest_line_bps: bps(25),
        fastest_line_bps: bps(1000),
        backbone_bps: bps(10_000),
        narrowest_link_bps: bps(10_000),
    };
    let fault = |(at, lasts, trouble)| Fault {
        at: Duration::from_secs(at),
        lasts: Duration::from_secs(lasts),
        trouble,
    };
    let (faults, scale) = (faults.iter().cloned().map(fault).collect(), SCALE as f64);
    let mut scenario =
        Scenario { provider, length: LENGTH, scale, faults, ..Scenario::steady(3, 1) };
    let customer = &mut scenario.customers[0];
    (customer.arrives, customer.rate_bps) = (Duration::from_secs(5), bps(300));
    customer.drive = Some(ScaledDrive { spec: DriveKind::HardDisk.typical(), scale, folder: None });
    scenario
}

fn with_relay(scenario: Scenario) -> Scenario {
    Scenario { relay_bps: Some(scenario.provider.backbone_bps), ..scenario }
}

/// Returns how many titles the disk wrote, too. Edges may send next to none of it.
fn play(scenario: &Scenario) -> (Outcome, f64) {
    let outcome = run(scenario, false).unwrap();
    assert!(outcome.blocks_sent[0] < LENGTH / 500, "{:?}", outcome.blocks_sent);
    let written = outcome.drives[0].written as f64 / (SCALE * LENGTH) as f64;
    (outcome, written)
}

#[test]
fn a_sweep_is_written_about_once_through_a_failover() {
    let (_, written) = play(&hard_disk(&[(25, 10, Trouble::KillSender)]));
    assert!(written < 1.3, "{written}");
}

#[test]
fn what_a_sweep_brought_during_a_cut_or_a_restart_comes_by_channel_later() {
    play(&hard_disk(&[(20, 1, Trouble::Line(0, Change::Cut)), (35, 8, Trouble::KillConsole(0))]));
}

#[test]
fn a_relay_sends_it_everything_and_nothing_is_decoded() {
    let (outcome, written) = play(&with_relay(hard_disk(&[])));
    assert!(written < 1.15 && outcome.lines[0].unicast_bytes > LENGTH, "{written}");
    assert!(outcome.drives[0].read < SCALE * LENGTH * 11 / 10, "{:?}", outcome.drives);
}

#[test]
fn it_goes_back_to_channels_and_not_to_an_edge_when_its_relay_dies() {
    let (outcome, _) = play(&with_relay(hard_disk(&[(25, 100, Trouble::KillRelay)])));
    let relayed = outcome.lines[0].unicast_bytes;
    assert!((LENGTH / 5..LENGTH * 3 / 5).contains(&relayed), "{relayed}");
}

#[test]
fn a_fast_disk_leaves_the_relay_alone() {
    let mut scenario = with_relay(hard_disk(&[]));
    scenario.customers[0].drive.iter_mut().for_each(|it| it.spec = DriveKind::Sata.typical());
    assert!(play(&scenario).0.lines[0].unicast_bytes < LENGTH / 100);
}

/// One figure of the table, for a case on one seed.
fn figure(case: &str, seed: u64, name: &str) -> f64 {
    let row = Row { name: "test/row".into(), case: case.parse().unwrap(), seeds: 1 };
    let summary = Table::play(&[row], seed, 1).rows.remove(0);
    assert_eq!(summary.breaches, [""; 0]);
    summary.figures[name]
}

#[test]
fn a_folder_of_packs_ends_about_as_soon_as_a_file_and_loose_files_end_later() {
    let case = |folder| format!("calm+line=300+disk=hard-disk+gb=4+scale=40{folder}");
    let [file, packs, loose] = ["", "+folder=packs", "+folder=loose-files"]
        .map(|folder| figure(&case(folder), 1, "last_wait_s"));
    assert!(packs < 1.15 * file && loose > 1.15 * file, "{packs} and {loose} against {file}");
}

/// Only the true scale shows this. The seed's drive is the slowest eMMC, and its first dwell leaves a generation short.
#[test]
fn one_generation_that_is_written_does_not_make_the_decodes_after_it_late() {
    let written = figure("calm+line=300+disk=emmc+gb=1.1+scale=1", 2, "written");
    assert!(written < 1.06, "{written}");
}

/// The seed's drive writes 80 MB/s, and so needs 1.55.
#[test]
fn a_hard_disk_prepares_a_little_and_then_keeps_up_with_the_pace_of_its_line() {
    let stretch = figure("calm+line=300+disk=hard-disk+gb=1.2+scale=1", 2, "p99");
    assert!(stretch < 1.75, "{stretch}");
}

/// A known issue. Sweeps get a link's room before parts do, so this drive has to decode at the end.
#[test]
#[should_panic(expected = "SATA took")]
fn sweeps_leave_a_fast_lines_sata_drive_its_parts() {
    let stretch = figure("consoles=12+link=2400+disk=mixed+gb=6+scale=200", 0, "sata_p99");
    assert!(stretch <= 1.35, "SATA took {stretch}");
}

/// A known issue, for which `scenarios/extra/sweeps.toml` misses the same bound. This drive allows 1.8.
#[test]
#[should_panic(expected = "eMMC took")]
fn the_slowest_emmc_takes_a_short_title_nearly_as_fast_as_it_can() {
    let stretch = figure("calm+line=300+disk=emmc+gb=1.1+scale=1", 2, "p99");
    assert!(stretch <= 1.9, "eMMC took {stretch}");
}

/// A known issue. The seed's drive writes 80 MB/s, and so allows 1.75.
#[test]
#[should_panic(expected = "the hard disk took")]
fn the_slowest_hard_disk_on_a_faster_line_is_nearly_as_fast_as_it_can_be() {
    let stretch = figure("calm+line=400+disk=hard-disk+gb=1.1+scale=1", 2, "p99");
    assert!(stretch <= 1.9, "the hard disk took {stretch}");
}

//! Crowds that are mostly fed summaries, sites, and titles that are mostly zeros.

use tidecast_report::record::{ConsoleRecord, Outcome, Revocation, SummaryRecords};
use tidecast_report::scenario::{EdgeChoice, Target};
use tidecast_report::{
    ConsoleKind, ConsoleMonitor, ObjectBytes, Population, Record, Report, Scenario, Seeded,
};

use crate::run::*;

/// The report of a clean run in which ten consoles are whole, after `plant` has changed the rest.
fn summarised(plant: impl FnOnce(&mut [ConsoleRecord])) -> Report {
    report("whole = 10", |record| {
        let mut rest = record.consoles.split_off(10);
        plant(&mut rest);
        record.summary_consoles =
            SummaryRecords::pack(rest, &Population::new(&scenario("whole = 10")));
    })
}

#[test]
fn a_report_keeps_the_kinds_apart_and_compares_twins() {
    let (mixed, whole) = (summarised(|_| {}), report("", |_| {}));
    let (kinds, twins) = (&mixed.figures.kinds, &mixed.figures.calibration);
    assert_eq!((kinds.whole.complete, kinds.summary.complete), (10, 90));
    assert_eq!((kinds.whole.stretch.max, kinds.summary.stretch.max), (1.1, 2.0));
    assert!(twins.pairs == 10 && (twins.bias - 0.1).abs() < 0.001 && twins.gap.max < 0.101);
    assert!((mixed.figures.unicast_share / whole.figures.unicast_share - 1.0).abs() < 0.004);
    assert!(mixed.to_string().contains("unproved") && !whole.to_string().contains("unproved"));
}

#[test]
fn twins_that_never_finished_do_not_count_as_agreeing() {
    let stopped = report("whole = 10", |record| {
        record.consoles.iter_mut().for_each(|console| console.outcome = Outcome::Unfinished);
    });
    assert!(stopped.figures.calibration.worst_crowd > 1.0);
}

#[test]
fn the_breakdown_leaves_out_those_that_kept_no_account() {
    let told = summarised(|rest| rest[80].time_spent = [("parity".to_owned(), 4.0)].into());
    assert!(told.figures.breakdown.slowest.causes["parity"] > 0.1);
}

#[test]
fn rounding_a_record_hides_no_breach() {
    let silent = summarised(|rest| rest[7].observations = blocks_at(&[1.0, 11.002, 12.0]));
    assert_caught(&silent, "promises.longest_silence_s");
    let revocation =
        Revocation { locked_out_from: Some(4), opened: [(4, 1)].into(), ..Revocation::default() };
    let leaked = summarised(|rest| rest[7].revocation = Some(revocation));
    assert_caught(&leaked, "promises.opened_after_lockout");
    assert_eq!(summarised(|rest| rest[7].outcome = Outcome::Unfinished).exit_code(), 3);
}

#[test]
fn a_summary_console_takes_under_20_bytes_of_a_record() {
    let text = BASE.replace("1MB", "48GB").replace("consoles = 100", "consoles = 50000\nwhole = 0");
    let scenario = Scenario::parse(&text.replace("over = \"0s\"", "over = \"6m\""), &[]).unwrap();
    let (population, dice) = (Population::new(&scenario), Seeded::new(1, "test", ""));
    let records = (0..).zip(&population.consoles).map(|(number, console)| {
        let draw = |field: u64, most: u64| dice.word(16 * u64::from(number) + field) % most;
        let after = |field, most_ms| console.arrives + s(draw(field, most_ms) as f64 / 1e3);
        let mut monitor = ConsoleMonitor::new(console.arrives);
        monitor.verified(after(0, 900));
        ConsoleRecord {
            console: number,
            end: after(1, 1_200_000),
            outcome: Outcome::Complete,
            delivered_bytes: console.lacks,
            multicast_bytes: draw(2, 50_000_000_000),
            unicast_bytes: draw(3, 10_000_000),
            upstream_packets: draw(4, 2000),
            membership_changes: draw(5, 100),
            connections: vec![(after(6, 300).as_secs_f32(), draw(7, 24) as u16)],
            observations: monitor.observations(after(8, 2000)),
            ..ConsoleRecord::default()
        }
    });
    let summary_consoles = SummaryRecords::pack(records.collect(), &population);
    let record = Record { summary_consoles, ..Record::new(&scenario, false, 0, 1) };
    let folder = tempfile::tempdir().unwrap();
    record.save(folder.path()).unwrap();
    assert_eq!(Record::load(folder.path()).unwrap(), record);
    let bytes = folder.path().join(Record::FILE_NAME).metadata().unwrap().len();
    assert!(bytes < 20 * 50_000, "{bytes}");
}

#[test]
fn each_whole_console_has_a_twin_and_only_slow_lines_start_part_way() {
    let text = BASE.replace("1MB", "48GB").replace("max = \"400kbit\"", "max = \"1Gbit\"");
    let scenario = Scenario::parse(&format!("{text}whole = 7\ntime_left = '10m'"), &[]).unwrap();
    let consoles = Population::new(&scenario).consoles;
    for (whole, twin) in consoles[..7].iter().zip(&consoles[7..]) {
        assert_eq!((whole.kind, twin.kind), (ConsoleKind::Whole, ConsoleKind::Summary));
        assert_eq!((whole.line_bps, whole.under), (twin.line_bps, twin.under));
    }
    for console in consoles {
        let in_time = (console.line_bps * 600 / 8).min(48_000_000_000);
        assert!((in_time..in_time + 1_010_000_000).contains(&console.lacks), "{console:?}");
    }
}

#[test]
fn a_title_that_is_partly_filled_has_its_seeded_bytes_there_and_zeros_elsewhere() {
    let [full, part] = [1.0, 0.25].map(|it| ObjectBytes::seeded(1, "patch", 48 << 30).filled(it));
    let (mut seeded, mut piece) = (0, [0; 64]);
    // Each piece lies across the border of two generations.
    for offset in (1..=900).map(|generation| generation * (48 << 20) - 32) {
        part.fill(offset, &mut piece).unwrap();
        for (at, half) in [offset, offset + 32].into_iter().zip(piece.chunks(32)) {
            let is_seeded = full.differing(at, half).unwrap() == 0;
            assert!(is_seeded || half == [0; 32]);
            seeded += u32::from(is_seeded);
        }
    }
    assert_eq!(seeded, 450);
}

const SITES: &str = "[[site]]\nname = 'a'\nedges = 1\ndelay = '2ms'\n\
                     [[site]]\nname = 'b'\nedges = 1\ndelay = '5ms'\n";

#[test]
fn sites_set_the_delays_between_edges_and_an_event_can_hit_one() {
    let scenario = scenario(&format!("{SITES}{}", event("at='1s'; do='kill'; site='b'")));
    assert_eq!([0, 1].map(|to| scenario.delay_between(0, to)), [s(0.0), s(0.007)]);
    assert_eq!(scenario.events[0].target, Target::Edge(EdgeChoice::Listed(vec![1])));
}

const NODE: &str = "[[link]]\nname = 'node'\nparent = 'metro'\ncount = 100000\nrate = '9Mbit'\nsummarised = true\n";

#[test]
fn a_few_whole_consoles_drops_void_a_run_however_many_packets_it_had() {
    for (drops, exit_code) in [(8, 0), (9, 2)] {
        let dropped = report("whole = 10", |record| {
            record.consoles[3].unplanned_drops = drops;
            let (rest, population) =
                (record.consoles.split_off(10), Population::new(&scenario("whole = 10")));
            record.summary_consoles = SummaryRecords::pack(rest, &population);
        });
        assert_eq!(
            (dropped.exit_code(), dropped.figures.fabric.consoles_with_drops),
            (exit_code, 1)
        );
        assert_eq!(dropped.rows[3].unplanned_drops, drops);
    }
}

#[test]
fn what_the_lab_can_not_play_is_refused() {
    let pause = format!("whole = 1\n{}", event("at='1s'; do='pause'; crowd='homes'"));
    for (more, cause) in [
        ("whole = 101", "more than `consoles`"),
        ("whole = 1\nrival = 'bbr'", "summary consoles take only"),
        (
            "whole = 1\nwifi = { rate = '9Mbit', basic_rate = '1Mbit' }",
            "summary consoles take only",
        ),
        (
            &format!(
                "{NODE}{}",
                BASE[BASE.find("[[crowd]]").unwrap()..]
                    .replace("homes", "b")
                    .replace("metro", "node")
            ),
            "`whole` must be 0",
        ),
        (&format!("{NODE}lower_effort = true"), "has no `lower_effort`"),
        (
            &format!("{NODE}[[link]]\nname = 'x'\nparent = 'node'\nrate = '1Mbit'"),
            "can't be a summarised link",
        ),
        (
            &format!("{NODE}[[relay]]\nunder = 'node.3'\nrate = '1Mbit'"),
            "can't be under a summarised link",
        ),
        (
            &format!("{NODE}{}", event("at='1s'; do='forge'; link='node'; share=0.1")),
            "can't hit a summarised link",
        ),
        ("time_left = '0s'", "must be above 0"),
        (&pause, "can't hit summary consoles"),
        (&SITES.replacen("edges = 1", "edges = 2", 1), "they have 3 edges, and the fleet 2"),
        (&event("at='1s'; do='kill'; site='b'"), "there is no site"),
        (&event("at='1s'; do='confine'; edge=0; cores=0"), "`cores` is 1 at least"),
    ] {
        let error = Scenario::parse(&format!("{BASE}{more}"), &[]).expect_err(cause).to_string();
        assert!(error.contains(cause), "{error}");
    }
}

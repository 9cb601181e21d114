//! What is left out of a console's silence and wait, and what its stretch allows for.

use proptest::prelude::*;
use tidecast_report::ConsoleMonitor;
use tidecast_report::record::{EventRecord, Outcome};
use tidecast_report::report::Row;

use crate::run::*;

/// The silences of consoles 0 and 1, which both had no block from 1 s to 21 s.
fn silences(events: &[&str], as_played: &[EventRecord]) -> [f64; 2] {
    let report = report(&events.iter().map(|keys| event(keys)).collect::<String>(), |run| {
        run.consoles[0].observations = blocks_at(&[1.0, 21.0]);
        run.consoles[1].observations = blocks_at(&[1.0, 21.0]);
        run.events = as_played.to_vec();
    });
    assert_eq!(report.rows[0].longest_wait_s, report.rows[0].longest_silence_s);
    [report.rows[0].longest_silence_s, report.rows[1].longest_silence_s]
}

#[test]
fn time_is_left_out_only_while_paused_dead_or_cut_off_from_unicast() {
    let excused = ["pause", "kill", "cut", "block-unicast"].map(|action| (action, 8.0));
    for (action, left) in
        excused.into_iter().chain([("block-multicast", 20.0), ("stall-reader", 20.0)])
    {
        let event = format!("at='3s'; do='{action}'; crowd='homes'; for='12s'");
        assert_eq!(
            silences(&[&event], &[played(0, 3.0, 15.0, &[], &[0])]),
            [left, 20.0],
            "{action}"
        );
    }
}

#[test]
fn a_cut_link_excuses_only_the_consoles_below_it() {
    let cut = [played(0, 3.0, 15.0, &[], &[])];
    assert_eq!(silences(&["at='3s'; do='cut'; link='metro.1'"], &cut), [20.0, 8.0]);
    assert_eq!(silences(&["at='3s'; do='cut'; link='backbone'"], &cut), [8.0, 8.0]);
}

#[test]
fn overlapping_excuses_count_once() {
    let events = ["at='0s'; do='cut'; link='metro'", "at='4s'; do='pause'; crowd='homes'"];
    let both = [played(0, 0.0, 6.0, &[], &[]), played(1, 4.0, 9.0, &[], &[0])];
    assert_eq!(silences(&events, &both), [12.0, 15.0]);
}

#[test]
fn edges_excuse_only_while_all_are_dead_or_paused() {
    let both = [played(0, 2.0, 12.0, &[0], &[]), played(1, 7.0, 20.0, &[1], &[])];
    let kill = "at='2s'; do='kill'; edge=0";
    assert_eq!(silences(&[kill, "at='7s'; do='pause'; edge=1"], &both), [15.0; 2]);
    assert_eq!(silences(&[kill, "at='7s'; do='isolate'; edge=1"], &both), [20.0; 2]);
}

fn refused_at_2s(retry_after: Option<f64>) -> Row {
    let mut monitor = ConsoleMonitor::new(s(0.0));
    monitor.refused(s(2.0), retry_after.map(s));
    let mut report = report("", |run| {
        run.consoles[0].observations = monitor.observations(s(35.0));
        run.consoles[0].outcome = Outcome::Unfinished;
    });
    report.rows.swap_remove(0)
}

#[test]
fn a_named_retry_time_is_left_out_of_silence_but_not_of_wait() {
    let row = refused_at_2s(Some(30.0));
    assert_eq!((row.longest_silence_s, row.longest_wait_s), (3.0, 35.0));
    assert_eq!((row.outcome, row.refusals), (Outcome::Refused, 1));
    assert_eq!(refused_at_2s(None).longest_silence_s, 33.0);
}

#[test]
fn stretch_allows_for_the_latest_rate_event_in_force() {
    let rate = |factor| event(&format!("at='5s'; do='rate'; crowd='homes'; factor={factor}"));
    let report = report(&(rate(0.5) + &rate(0.25)), |run| {
        run.events = vec![played(0, 5.0, 25.0, &[], &[99]), played(1, 9.0, 13.0, &[], &[99])];
    });
    // 5 s at full rate, 4 at half, 4 at a quarter and 12 at half do 14 s of its 20.
    assert_eq!((report.rows[99].ideal_s, report.rows[99].stretch), (31.0, Some(40.0 / 31.0)));
    assert_eq!(report.rows[98].ideal_s, 20.0);
}

proptest! {
    #![proptest_config(crate::properties(300))]

    /// Against keeping every gap: never less, and exact whenever it could decide the promise.
    #[test]
    fn a_witness_in_bounded_space_never_hides_a_silence(
        gaps in prop::collection::vec((0..16_000u32, any::<bool>()), 1..200),
    ) {
        let (mut monitor, mut now_ms) = (ConsoleMonitor::new(s(0.0)), 0);
        let (mut excused, mut exact) = (Vec::new(), 0.0);
        for &(length_ms, is_excused) in &gaps {
            let start = f64::from(now_ms) / 1e3;
            now_ms += length_ms;
            monitor.verified(std::time::Duration::from_millis(now_ms.into()));
            match is_excused {
                true if length_ms > 0 => excused.push(start),
                _ => exact = f64::max(exact, f64::from(length_ms) / 1e3),
            }
        }
        let observations = monitor.observations(std::time::Duration::from_millis(now_ms.into()));
        let whole_gap = |gap: std::ops::Range<f64>| {
            if excused.contains(&gap.start) { gap.end - gap.start } else { 0.0 }
        };
        let reported = observations.longest_silence(whole_gap);
        prop_assert!(reported >= exact);
        if exact >= 5.0 && gaps.iter().filter(|(length, _)| *length >= 5000).count() <= 64 {
            prop_assert_eq!(reported, exact);
        }
        prop_assert!(postcard::to_stdvec(&monitor).unwrap().len() < 1000);
    }
}

//! A download is counted once, whenever its edge dies or pauses.

use std::time::Duration;

use tidecast_sender::census::Crowd;
use tidecast_sender::census::stays::{Marks, REMEMBERED};
use tidecast_sender::stats::News;
use tidecast_wire::message::{Measurements, Reported, Request};
use tidecast_wire::time::FleetTime;

use crate::fleet::Fleet;
use crate::test_shard::Told;
use crate::title_name;

/// What the console gets in each second.
const STEP: u64 = 8 << 14;

/// Three edges whose counts are copied.
fn fleet() -> Fleet {
    let mut fleet = Fleet::new(3, 3);
    (0..3).for_each(|edge| _ = fleet.edge(edge).stats.take_news());
    fleet
}

/// Returns the time in the edge's offer.
fn come(fleet: &mut Fleet, edge: usize, earlier: Option<Reported>) -> FleetTime {
    let shard = &mut fleet.shards[edge];
    assert_eq!(shard.hello(0, "mover"), Told::Offer);
    earlier.into_iter().for_each(|earlier| _ = shard.say(0, Request::Moved(earlier)));
    shard.transcript.offer.as_ref().unwrap().now
}

fn moved(offered: FleetTime, acknowledged: u64) -> Reported {
    let unicast_bytes = acknowledged * STEP;
    Reported { unicast_bytes, offered: Some(offered), was_first: true, ..Reported::default() }
}

/// The eighth is its last.
fn report(fleet: &mut Fleet, edge: usize, nth: u64) {
    let (elapsed_ms, missing_blocks) = (1000 * nth, 64 - 8 * nth as u32);
    let report = Measurements {
        elapsed_ms,
        missing_blocks,
        unicast_bytes: nth * STEP,
        ..Default::default()
    };
    fleet.shards[edge].say(0, Request::Report(report));
}

/// Has an edge hear what a witness that has these copies would answer.
fn answer(fleet: &mut Fleet, edge: usize, copies: &[&News]) {
    let (edge, mut marks) = (fleet.edge(edge), Marks::default());
    copies.iter().for_each(|copy| marks.note(edge.now, &copy.marks));
    edge.stats.hear_marks(marks.of(&edge.stats.questions(edge.now, true)));
}

fn crowd(fleet: &mut Fleet, edge: usize) -> Crowd {
    fleet.edge(edge).stats.census.title(&title_name(0)).unwrap_or_default()
}

fn bytes_in(copy: &News) -> u64 {
    copy.crowds.values().map(|crowd| crowd.delivered_bytes.total()).sum()
}

#[test]
fn a_report_whose_acknowledgement_dies_with_its_edge_is_counted_once() {
    for (copied, acknowledged) in (0..=3).flat_map(|copied| (0..=3).map(move |it| (copied, it))) {
        let mut fleet = fleet();
        let offered = come(&mut fleet, 0, None);
        for nth in 1..=copied {
            fleet.run(1000);
            report(&mut fleet, 0, nth);
        }
        let copy = fleet.edge(0).stats.take_news();
        come(&mut fleet, 1, Some(moved(offered, acknowledged)));
        report(&mut fleet, 1, 4);
        for _ in 0..2 {
            answer(&mut fleet, 1, &[&copy]);
            let counted = bytes_in(&copy) + crowd(&mut fleet, 1).delivered_bytes.total();
            assert_eq!(counted, 4 * STEP, "{copied} were copied, and {acknowledged} acknowledged");
        }
    }
}

#[test]
fn what_a_paused_edge_counts_as_it_wakes_is_taken_back_before_prometheus_sees_it() {
    let mut fleet = fleet();
    let offered = come(&mut fleet, 0, None);
    report(&mut fleet, 0, 1);
    let before = fleet.edge(0).stats.take_news();
    come(&mut fleet, 1, Some(moved(offered, 1)));
    report(&mut fleet, 1, 4);
    answer(&mut fleet, 1, &[&before]);
    report(&mut fleet, 0, 2);
    let after = fleet.edge(0).stats.take_news();
    // The witness's older answer may come last.
    [&after, &before].into_iter().for_each(|copy| answer(&mut fleet, 1, &[copy]));
    assert_eq!([bytes_in(&after), crowd(&mut fleet, 1).delivered_bytes.total()], [2 * STEP; 2]);

    let edge = fleet.edge(1);
    let settled =
        || edge.stats.census.settled_title(&title_name(0)).unwrap().delivered_bytes.total();
    assert_eq!(settled(), 0);
    assert_eq!(edge.stats.questions(edge.now + REMEMBERED, true), []);
    assert_eq!(settled(), 2 * STEP);
}

#[test]
fn an_edge_that_never_heard_of_a_consoles_past_does_not_have_it_counted_again() {
    let mut fleet = fleet();
    // It dies before it reads that the console has come from another.
    let offered = come(&mut fleet, 0, None);
    let copy = fleet.edge(0).stats.take_news();
    come(&mut fleet, 1, Some(Reported { was_first: false, ..moved(offered, 3) }));
    report(&mut fleet, 1, 4);
    answer(&mut fleet, 1, &[&copy]);
    assert_eq!(crowd(&mut fleet, 1).delivered_bytes.total(), STEP);
}

#[test]
fn a_console_is_told_that_it_is_counted_only_once_a_copy_has_it() {
    let mut fleet = fleet();
    come(&mut fleet, 0, None);
    let stats = fleet.edge(0).stats.clone();
    let too_early = stats.take_news();
    report(&mut fleet, 0, 8);
    stats.note_kept(too_early.number);
    fleet.run(500);
    assert_eq!(fleet.shards[0].transcript.counted, [0; 0]);
    stats.note_kept(stats.take_news().number);
    fleet.run(10);
    assert_eq!(fleet.shards[0].transcript.counted, [0]);
}

#[test]
fn a_completion_that_a_dead_edge_had_copied_is_not_counted_again() {
    for next in [1, 2] {
        let mut fleet = fleet();
        let offered = come(&mut fleet, 0, None);
        report(&mut fleet, 0, 8);
        let (copy, witness) = (fleet.edge(0).stats.take_news(), fleet.edge(1));
        witness.stats.note_completions(witness.now, &copy.completions);
        assert_eq!(Vec::from_iter(copy.outcomes.completed.values()), [&1]);
        fleet.stopped.insert(0);
        come(&mut fleet, next, Some(Reported { completions: 1, ..moved(offered, 8) }));
        report(&mut fleet, next, 8);
        fleet.run(2000);
        assert!(fleet.edge(next).stats.outcomes().titles.is_empty());
        assert_eq!(crowd(&mut fleet, next).seconds_taken.count(), 0);
    }
}

/// A known issue. Its old edge can't tell it from a console whose line is down for a while.
#[test]
#[should_panic(expected = "it is downloading twice")]
fn a_console_that_has_left_its_edge_without_a_word_is_shown_as_one_download() {
    let mut fleet = fleet();
    let offered = come(&mut fleet, 0, None);
    come(&mut fleet, 1, Some(moved(offered, 0)));
    report(&mut fleet, 1, 1);
    fleet.run(2000);
    let title = fleet.shards[0].title().id();
    let downloads = (0..3).map(|edge| fleet.edge(edge).stats.downloads(title)).sum::<u64>();
    assert_eq!(downloads, 1, "it is downloading twice");
}

/// A known issue. The other edges have the totals, and no marks.
#[test]
#[should_panic(expected = "its bytes are counted twice")]
fn a_report_is_counted_once_though_its_edge_and_the_witness_die_together() {
    let mut fleet = fleet();
    let offered = come(&mut fleet, 0, None);
    report(&mut fleet, 0, 1);
    let copy = fleet.edge(0).stats.take_news();
    come(&mut fleet, 1, Some(moved(offered, 0)));
    report(&mut fleet, 1, 2);
    answer(&mut fleet, 1, &[]);
    let counted = bytes_in(&copy) + crowd(&mut fleet, 1).delivered_bytes.total();
    assert_eq!(counted, 2 * STEP, "its bytes are counted twice");
}

/// A known issue. Its disk has the completion, and nothing that names it.
#[test]
#[should_panic(expected = "it has finished twice")]
fn a_download_is_counted_once_though_its_edge_dies_while_it_is_cut_off() {
    let mut fleet = fleet();
    fleet.reaches = |from, to| (from == 0) == (to == 0);
    let offered = come(&mut fleet, 0, None);
    report(&mut fleet, 0, 8);
    let disk = fleet.edge(0).stats.save_outcomes(Duration::ZERO);
    fleet.stopped.insert(0);
    come(&mut fleet, 1, Some(Reported { completions: 1, ..moved(offered, 8) }));
    report(&mut fleet, 1, 8);
    fleet.run(2000);

    fleet.shards[0] = Fleet::new(3, 3).shards.remove(0);
    let now = fleet.edge(0).now;
    fleet.edge(0).stats.restore_outcomes(disk, Duration::ZERO, now);
    (fleet.reaches, fleet.stopped) = (|_, _| true, [].into());
    fleet.run(10_000);
    let finished = |edge| fleet.edge(edge).stats.outcomes().titles.values().sum::<u64>();
    let finished = (0..3).map(finished).sum::<u64>();
    assert!(finished > 0);
    assert_eq!(finished, 1, "it has finished twice");
}

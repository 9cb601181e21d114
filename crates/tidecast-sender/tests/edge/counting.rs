//! A download is counted once, whenever its edge dies or pauses.

use std::time::Duration;

use tidecast_sender::finished::{Batch, FinishedSet, Sums};
use tidecast_sender::links::DownloadId;
use tidecast_wire::message::{Measurements, Reported, Request};
use twox_hash::XxHash3_64;

use crate::fleet::Fleet;
use crate::test_shard::Told;
use crate::title_name;

/// What the console gets in each second.
const STEP: u64 = 8 << 14;
/// The report that says that it has finished.
const LAST: u64 = 8;

/// Three edges whose finished downloads are copied.
fn fleet() -> Fleet {
    let mut fleet = Fleet::new(3, 3);
    level(&mut fleet);
    fleet
}

fn come(fleet: &mut Fleet, edge: usize, earlier: Option<Reported>) {
    come_as(fleet, edge, "mover");
    earlier.into_iter().for_each(|earlier| _ = fleet.shards[edge].say(0, Request::Moved(earlier)));
}

fn come_as(fleet: &mut Fleet, edge: usize, console: &str) {
    let shard = &mut fleet.shards[edge];
    shard.session_tables[0].disconnect(0);
    shard.transcript.told.clear();
    assert_eq!(shard.hello(0, console), Told::Offer);
}

/// What a console says that has sent so many reports.
fn moved(sent: u64) -> Option<Reported> {
    let completions = (sent == LAST).into();
    Some(Reported {
        unicast_bytes: sent * STEP,
        completions,
        is_latest: true,
        ..Reported::default()
    })
}

/// What one of 0.6 says, of whose reports so many were acknowledged.
fn moved_as_of_old(acknowledged: u64) -> Option<Reported> {
    moved(acknowledged).map(|reported| Reported { is_latest: false, ..reported })
}

fn nth_report(nth: u64) -> Measurements {
    let (elapsed_ms, missing_blocks) = (1000 * nth, 64 - 8 * nth as u32);
    Measurements { elapsed_ms, missing_blocks, unicast_bytes: nth * STEP, ..Default::default() }
}

fn report(fleet: &mut Fleet, edge: usize, nth: u64) {
    fleet.shards[edge].say(0, Request::Report(nth_report(nth)));
}

fn take(fleet: &mut Fleet, edge: usize) -> Batch {
    let edge = fleet.edge(edge);
    edge.stats.take_batch(edge.now)
}

/// Gives another edge the new records of one, and says so to that.
fn copy(fleet: &mut Fleet, from: usize, to: usize) {
    let Batch { number, records } = take(fleet, from);
    let offer = fleet.edge(from).stats.finished().offer(records);
    fleet.edge(to).stats.finished().answer(offer);
    let from = fleet.edge(from);
    from.stats.note_kept(from.now, number);
}

/// Has each edge ask each other one, and returns what they then agree on.
fn level(fleet: &mut Fleet) -> Sums {
    let all = [0, 1, 2].map(|edge| fleet.edge(edge).stats.clone());
    (0..3).for_each(|edge| _ = take(fleet, edge));
    all[0].finished().advance(Duration::from_secs(3));
    for (asker, other) in [(1, 0), (2, 0), (0, 1), (0, 2), (1, 0), (2, 0)] {
        let question = all[asker].finished().question();
        let answer = all[other].finished().answer(question);
        all[asker].finished().merge(answer);
    }
    let [sums, others @ ..] = all.map(|stats| stats.finished().sums().into_owned());
    assert_eq!(others, [sums.clone(), sums.clone()]);
    sums
}

/// The sum of the edges' counters of bytes.
fn counted_bytes(fleet: &mut Fleet) -> u64 {
    let crowds = (0..3).filter_map(|edge| fleet.edge(edge).stats.census.title(&title_name(0)));
    crowds.map(|crowd| crowd.delivered_bytes.total()).sum()
}

/// The sum of their counters of downloads, once no doubt is left.
fn credited(fleet: &mut Fleet) -> u64 {
    let credited = |edge| {
        let edge = fleet.edge(edge);
        edge.stats.take_batch(edge.now + Duration::from_secs(31));
        edge.stats.settled_outcomes().titles.values().sum::<u64>()
    };
    (0..3).map(credited).sum()
}

#[test]
fn a_report_whose_acknowledgement_dies_with_its_edge_is_counted_once() {
    for (read, acknowledged) in (0..=3).flat_map(|read| (0..=3).map(move |it| (read, it))) {
        for earlier in [moved(3), moved_as_of_old(acknowledged)] {
            let mut fleet = fleet();
            come(&mut fleet, 0, None);
            for nth in 1..=read {
                fleet.run(1000);
                report(&mut fleet, 0, nth);
            }
            come(&mut fleet, 1, earlier);
            report(&mut fleet, 1, 4);
            let case = format!("{read} were read, and it says {earlier:?}");
            assert!(counted_bytes(&mut fleet) <= 4 * STEP, "{case}");
            report(&mut fleet, 1, LAST);
            assert_eq!(
                level(&mut fleet).titles[&title_name(0)].bytes.total(),
                LAST * STEP,
                "{case}"
            );
        }
    }
}

#[test]
fn what_a_paused_edge_counts_as_it_wakes_is_not_counted_by_the_next() {
    let mut fleet = fleet();
    come(&mut fleet, 0, None);
    report(&mut fleet, 0, 1);
    come(&mut fleet, 1, moved(2));
    report(&mut fleet, 1, 4);
    report(&mut fleet, 0, 2);
    assert_eq!(counted_bytes(&mut fleet), 4 * STEP);
}

#[test]
fn an_edge_that_never_heard_of_a_consoles_past_does_not_have_it_counted_again() {
    let mut fleet = fleet();
    // It dies before it reads that the console has come from another.
    come(&mut fleet, 0, None);
    come(&mut fleet, 1, moved(3));
    report(&mut fleet, 1, 4);
    assert_eq!(counted_bytes(&mut fleet), STEP);
}

#[test]
fn a_console_is_told_that_it_is_counted_only_once_a_copy_has_it() {
    let mut fleet = fleet();
    come(&mut fleet, 0, None);
    let too_early = take(&mut fleet, 0);
    report(&mut fleet, 0, LAST);
    let edge = fleet.edge(0);
    edge.stats.note_kept(edge.now, too_early.number);
    fleet.run(500);
    assert_eq!(fleet.shards[0].transcript.counted, [0; 0]);
    copy(&mut fleet, 0, 1);
    fleet.run(10);
    assert_eq!(fleet.shards[0].transcript.counted, [0]);
}

#[test]
fn a_completion_that_a_dead_edge_had_copied_is_not_counted_again() {
    for next in [0, 1, 2] {
        let mut fleet = fleet();
        come(&mut fleet, 0, None);
        report(&mut fleet, 0, LAST);
        copy(&mut fleet, 0, 1);
        come(&mut fleet, next, moved(LAST));
        report(&mut fleet, next, LAST);
        copy(&mut fleet, next, (next + 1) % 3);
        let sums = level(&mut fleet);
        assert_eq!(Vec::from_iter(sums.links.into_values()), [1]);
        assert_eq!(sums.titles[&title_name(0)].seconds_taken.sum, LAST);
        assert_eq!(credited(&mut fleet), 1);
    }
}

#[test]
fn a_repeat_of_a_report_that_was_lost_counts_in_the_metrics_too() {
    let mut fleet = fleet();
    come(&mut fleet, 1, moved(LAST));
    report(&mut fleet, 1, LAST);
    copy(&mut fleet, 1, 2);
    assert_eq!((level(&mut fleet).downloads, credited(&mut fleet)), (1, 1));
}

/// A known issue. Its old edge can't tell it from a console whose line is down for a while.
#[test]
#[should_panic(expected = "it is downloading twice")]
fn a_console_that_has_left_its_edge_without_a_word_is_shown_as_one_download() {
    let mut fleet = fleet();
    come(&mut fleet, 0, None);
    come(&mut fleet, 1, moved(0));
    report(&mut fleet, 1, 1);
    fleet.run(2000);
    let title = fleet.shards[0].title().id();
    let downloads = (0..3).map(|edge| fleet.edge(edge).stats.downloads(title)).sum::<u64>();
    assert_eq!(downloads, 1, "it is downloading twice");
}

#[test]
fn a_report_is_counted_once_though_two_edges_die_together() {
    let mut fleet = fleet();
    come(&mut fleet, 0, None);
    report(&mut fleet, 0, 1);
    fleet.stopped.extend([0, 2]);
    come(&mut fleet, 1, moved(1));
    report(&mut fleet, 1, 2);
    assert_eq!(counted_bytes(&mut fleet), 2 * STEP, "its bytes are counted twice");
}

#[test]
fn a_download_is_counted_once_though_its_edge_dies_while_it_is_cut_off() {
    for seconds_down in [0, 50, 70, 90, 1000] {
        let mut fleet = fleet();
        come(&mut fleet, 0, None);
        report(&mut fleet, 0, LAST);
        take(&mut fleet, 0);
        let disk = fleet.edge(0).stats.finished().take_unsaved().unwrap();
        fleet.edge(1).stats.finished().advance(Duration::from_secs(3));
        come(&mut fleet, 1, moved(LAST));
        report(&mut fleet, 1, LAST);
        copy(&mut fleet, 1, 2);
        (1..3).for_each(|it| {
            fleet.edge(it).stats.finished().advance(Duration::from_secs(seconds_down))
        });

        *fleet.edge(0).stats.finished() = FinishedSet::default();
        fleet.edge(0).stats.finished().merge(disk);
        assert_eq!(level(&mut fleet).downloads, 1, "after {seconds_down} s");
    }
}

/// Makes the try of the last report that follows so many, at an edge that knows of one of 0.6.
fn try_beside_old(fleet: &mut Fleet, edge: usize, completions: u8) {
    let stats = &fleet.edge(edge).stats.clone();
    stats.set_has_old_edges(fleet.edge(edge).now, true);
    come(fleet, edge, moved_as_of_old(LAST).map(|it| Reported { completions, ..it }));
    report(fleet, edge, LAST);
}

/// What is counted as 0.6 does it, and what is in the set.
fn counts_beside_old(fleet: &mut Fleet) -> (u64, u64) {
    fleet.run(3000);
    let own = (0..3).flat_map(|edge| fleet.edge(edge).stats.outcomes().titles.into_values());
    (own.sum(), level(fleet).downloads)
}

#[test]
fn a_repeat_does_not_count_if_an_edge_of_0_6_has_counted_the_report() {
    // What 0.6 calls the first try of that report.
    let number = fleet().shards[0].title().id().number().on_the_wire();
    let download = XxHash3_64::oneshot_with_seed(number.into(), b"mover");
    let hash = XxHash3_64::oneshot_with_seed(
        download,
        [1000 * LAST, 0].map(u64::to_le_bytes).as_flattened(),
    );
    let report_of_old: DownloadId = minicbor::decode(&minicbor::to_vec([hash]).unwrap()).unwrap();
    for (holder, tries) in [None, Some(1), Some(2)].into_iter().flat_map(|it| [(it, 1), (it, 4)]) {
        let mut fleet = fleet();
        if let Some(holder) = holder.map(|it| fleet.edge(it)) {
            holder.stats.note_old_completions(holder.now, &[report_of_old]);
        }
        try_beside_old(&mut fleet, 1, tries);
        assert_eq!(counts_beside_old(&mut fleet), (holder.is_none().into(), 0), "{holder:?}");
    }
}

#[test]
fn beside_an_edge_of_0_6_a_report_counts_once_whichever_of_its_tries_arrive() {
    let arrivals: [&[_]; 5] = [
        &[(0, 0), (1, 2)],
        &[(0, 0), (0, 3), (1, 5), (0, 9)],
        &[(0, 2), (1, 4), (2, 7)],
        &[(0, 3), (0, 1)],
        &[(1, 4), (0, 2)],
    ];
    for tries in arrivals {
        let mut fleet = fleet();
        tries.iter().for_each(|&(edge, nth)| try_beside_old(&mut fleet, edge, nth));
        assert_eq!(counts_beside_old(&mut fleet), (1, 0), "{tries:?}");
    }
}

#[test]
fn a_console_that_makes_the_same_report_as_another_does_not_void_it() {
    let mut fleet = fleet();
    for console in ["liar", "player"] {
        come_as(&mut fleet, 0, console);
        report(&mut fleet, 0, LAST);
    }
    assert_eq!(level(&mut fleet).downloads, 2);
}

#[test]
fn two_downloads_of_one_console_count_though_their_reports_are_alike() {
    let mut fleet = fleet();
    for edge in [0, 0, 1] {
        come(&mut fleet, edge, None);
        report(&mut fleet, edge, LAST);
        copy(&mut fleet, edge, 1 - edge);
    }
    come(&mut fleet, 2, moved(LAST));
    report(&mut fleet, 2, LAST);
    assert_eq!((level(&mut fleet).downloads, credited(&mut fleet)), (3, 3));
}

#[test]
fn a_report_that_its_own_repeat_has_overtaken_is_no_other_download() {
    let mut fleet = fleet();
    come(&mut fleet, 0, None);
    come(&mut fleet, 1, moved(LAST));
    report(&mut fleet, 1, LAST);
    copy(&mut fleet, 1, 0);
    report(&mut fleet, 0, LAST);
    assert_eq!(level(&mut fleet).downloads, 1);
}

#[test]
fn one_console_counts_for_no_more_than_its_lines_could_carry() {
    let mut fleet = fleet();
    let length = fleet.shards[0].title().layout.length();
    let boast = |nth: u64| Measurements { unicast_bytes: nth << 50, ..nth_report(1) };
    come_as(&mut fleet, 0, "liar");
    (1..20).for_each(|nth| _ = fleet.shards[0].say(0, Request::Report(boast(nth))));
    assert_eq!(counted_bytes(&mut fleet), 2 * length);

    for nth in 0..1500 {
        come_as(&mut fleet, 0, "liar");
        fleet.shards[0]
            .say(0, Request::Report(Measurements { missing_blocks: 0, ..boast(nth + 1) }));
    }
    let before = level(&mut fleet);
    assert!((1..=1000).contains(&before.downloads), "{}", before.downloads);
    assert_eq!(before.titles[&title_name(0)].bytes.total(), 2 * length * before.downloads);
    come_as(&mut fleet, 0, "player");
    report(&mut fleet, 0, LAST);
    assert_eq!(level(&mut fleet).downloads, before.downloads + 1);
}

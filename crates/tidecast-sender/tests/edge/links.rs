//! Several edges that share out a map's links.

use std::sync::Arc;

use tidecast_sender::SessionId;
use tidecast_sender::census::{ByRoute, Crowd, Histogram};
use tidecast_sender::links::{LinkStatus, Outcomes};
use tidecast_wire::crowding::PathReport;
use tidecast_wire::message::{Measurements, Request};
use tidecast_wire::network_map::{Description, Link, NetworkMap};

use crate::fleet::Fleet;
use crate::test_shard::{Told, console_address};
use crate::{Edge, LAYERS, LINE_BPS, room_for};

/// Consoles 0 to 3 are in the west, and 4 to 7 in the east.
const WEST: SessionId = 0;
const EAST: SessionId = 4;

/// Three edges, whose map gives the west this rate and the east plenty.
fn fleet(west_bps: u64) -> Fleet {
    let mut fleet = Fleet::new(3, 3);
    set_map(&mut fleet, west_bps);
    fleet
}

fn set_map(fleet: &mut Fleet, west_bps: u64) {
    (0..3).for_each(|edge| fleet.edge(edge).catalogue.network = Some(map(west_bps)));
    fleet.run(1000);
}

pub fn map(west_bps: u64) -> Arc<NetworkMap> {
    let link = |name: &str, rate_bps, first: Option<SessionId>| Link {
        name: name.parse().unwrap(),
        parent: first.map(|_| 0),
        rate_bps,
        prefixes: Vec::from_iter(
            first.map(|at| format!("{}/30", console_address(at).ip()).parse().unwrap()),
        ),
        multicast: true,
        lower_effort: false,
    };
    let links = vec![
        link("backbone", 200 * LINE_BPS, None),
        link("west", west_bps, Some(WEST)),
        link("east", 100 * LINE_BPS, Some(EAST)),
    ];
    let (slowest_line_bps, fastest_line_bps) = (LINE_BPS, 16 * LINE_BPS);
    let map = NetworkMap::try_from(Description { slowest_line_bps, fastest_line_bps, links });
    Arc::new(map.unwrap())
}

/// Puts a console on the edge that its number picks, and has it fetch for ever.
fn fetch(fleet: &mut Fleet, console: SessionId) {
    let shard = &mut fleet.shards[console % 3];
    shard.transcript.told.clear();
    assert_eq!(shard.hello(console, &console.to_string()), Told::Offer);
    shard.say(console, Request::Fetch(vec![0; 500]));
}

/// Has each edge count its finished downloads, as it does once another has them.
fn keep_finished(fleet: &mut Fleet) {
    for edge in fleet.shards.iter().map(|shard| &shard.edge) {
        edge.stats.note_kept(edge.now, edge.stats.take_batch(edge.now).number);
    }
}

fn status(fleet: &mut Fleet) -> Vec<LinkStatus> {
    let stats = fleet.shards.iter().map(|shard| &shard.edge.stats);
    LinkStatus::merge(stats.map(|stats| {
        let outcomes = Outcomes { completed: stats.credited().links, ..stats.outcomes() };
        stats.link_statuses(&outcomes)
    }))
}

fn status_of(fleet: &mut Fleet, name: &str) -> LinkStatus {
    status(fleet).into_iter().find(|link| link.name.as_str() == name).unwrap()
}

/// The unicast that the edges send in the next second, in lines.
fn lines_sent(fleet: &mut Fleet) -> f64 {
    let sent =
        |fleet: &mut Fleet| (0..3).map(|e| fleet.edge(e).stats.unicast_bytes.get()).sum::<u64>();
    let before = sent(fleet);
    fleet.run(1000);
    8.0 * (sent(fleet) - before) as f64 / LINE_BPS as f64
}

#[test]
fn edges_together_fill_a_narrow_link_and_leave_its_neighbour_alone() {
    let mut fleet = fleet(LINE_BPS);
    (WEST..WEST + 3).for_each(|console| fetch(&mut fleet, console));
    fleet.run(500);
    let west = lines_sent(&mut fleet);
    assert!((0.85..1.0).contains(&west), "{west}");

    (EAST..EAST + 3).for_each(|console| fetch(&mut fleet, console));
    let east = lines_sent(&mut fleet) - west;
    assert!((2.7..3.0).contains(&east), "{east}");
}

#[test]
fn a_new_map_takes_effect_on_downloads_in_progress() {
    let mut fleet = fleet(100 * LINE_BPS);
    (WEST..WEST + 3).for_each(|console| fetch(&mut fleet, console));
    assert!(lines_sent(&mut fleet) > 2.7);
    set_map(&mut fleet, LINE_BPS);
    assert!(lines_sent(&mut fleet) < 1.0);
}

#[test]
fn a_channel_is_closed_only_below_the_link_that_it_would_overfill() {
    let mut fleet = fleet(LINE_BPS / 20);
    for (console, answer) in [(WEST, Told::JoinRefused), (EAST, Told::Key(1))] {
        fleet.shards[0].hello(console, &console.to_string());
        assert_eq!(fleet.shards[0].say(console, Request::Join(0))[0], answer);
    }
}

#[test]
fn members_are_told_within_a_second_when_their_link_closes_layers_and_opens_them_again() {
    let mut fleet = fleet(LINE_BPS);
    fleet.shards[0].enrol(WEST);
    let open_layers = [LINE_BPS / 4, LINE_BPS].map(|west_bps| {
        set_map(&mut fleet, west_bps);
        fleet.shards[0].transcript.statuses[&WEST].open_layers.clone()
    });
    assert_eq!(open_layers, [[2], [3]]);
}

/// Two titles, and a link in the west that carries all three layers of one and one of the other.
fn fleet_of_two_titles() -> Fleet {
    let mut fleet = Fleet::of((0..3).map(|me| Edge::numbered(me, 3, 2, room_for(16))), 0);
    set_map(&mut fleet, 13 * LINE_BPS / 20);
    fleet
}

fn join(fleet: &mut Fleet, title: usize, console: SessionId) {
    let shard = &mut fleet.shards[console % 3];
    shard.transcript.told.clear();
    assert_eq!(shard.hello_for(title, console, &console.to_string()), Told::Offer);
    shard.say(console, Request::Join(0));
}

/// Has these consoles, which know their lines, report for a second. Returns how many layers the first may join.
fn open_after_a_second(fleet: &mut Fleet, consoles: &[SessionId]) -> usize {
    let path = PathReport { has_found_line: true, ..PathReport::default() };
    let (missing_blocks, layers, line_bps) = (64, 3, LINE_BPS);
    let report = Measurements { missing_blocks, layers, line_bps, path, ..Default::default() };
    for console in consoles {
        fleet.shards[console % 3].say(*console, Request::Report(report));
    }
    fleet.run(1000);
    let news = fleet.shards[consoles[0] % 3].transcript.statuses.get(&consoles[0]);
    news.map_or(LAYERS.len(), |status| status.open(0).iter().count())
}

#[test]
fn the_layers_of_a_dead_edges_consoles_count_until_those_have_had_time_to_move() {
    let mut fleet = fleet_of_two_titles();
    (0..2).for_each(|title| join(&mut fleet, title, WEST + title));
    let shared = [(); 3].map(|()| open_after_a_second(&mut fleet, &[WEST, WEST + 1]));
    assert_eq!(shared[2], 2);

    fleet.stopped.insert(1);
    let open = [(); 11].map(|()| open_after_a_second(&mut fleet, &[WEST]));
    assert!(open[..8] == [2; 8] && open[10] == 3, "{open:?}");
}

#[test]
fn a_newcomer_is_not_taken_for_far_faster_than_its_neighbours() {
    let (mut fleet, neighbours) = (fleet_of_two_titles(), [WEST, WEST + 1, WEST + 2]);
    neighbours.iter().for_each(|console| join(&mut fleet, 0, *console));
    assert_eq!([(); 3].map(|()| open_after_a_second(&mut fleet, &neighbours))[2], 3);

    join(&mut fleet, 1, WEST + 3);
    let open = [(); 3].map(|()| open_after_a_second(&mut fleet, &neighbours));
    assert!(open.iter().all(|layers| *layers >= 2), "{open:?}");
}

/// Four consoles in each region report for 6 s. Channels bring those in the west little.
#[test]
fn homes_that_get_most_by_unicast_or_are_slowed_are_counted_and_their_link_ranks_worst() {
    let mut fleet = fleet(100 * LINE_BPS);
    (0..8).for_each(|console| fetch(&mut fleet, console));
    for second in 1..=6 {
        for console in 0..8 {
            let measurements = Measurements {
                elapsed_ms: 1000 * second,
                missing_blocks: 1,
                channel_packets: if console < EAST { 10 } else { 100 } * second,
                unicast_bytes: if console < 3 { 100_000 * second } else { 0 },
                line_bps: LINE_BPS / 2,
                channel_bps: if console < EAST { LINE_BPS / 20 } else { LINE_BPS / 2 },
                layers: 3,
                ..Measurements::default()
            };
            fleet.shards[console % 3].say(console, Request::Report(measurements));
        }
        fleet.run(1000);
    }
    let counts = |link: LinkStatus| (link.receiving_multicast, link.missing_multicast, link.slowed);
    assert_eq!(status(&mut fleet)[0].name.as_str(), "west");
    let counts = ["west", "east"].map(|name| counts(status_of(&mut fleet, name)));
    assert_eq!(counts, [(1, 3, 1), (4, 0, 0)]);
}

#[test]
fn downloads_are_counted_on_their_links_as_they_end() {
    let mut fleet = fleet(100 * LINE_BPS);
    for (console, missing_blocks) in [(WEST, 0), (WEST + 1, 0), (EAST, 1)] {
        fetch(&mut fleet, console);
        let shard = &mut fleet.shards[console % 3];
        let report = Measurements { missing_blocks, unicast_bytes: 1, ..Default::default() };
        shard.say(console, Request::Report(report));
        shard.session_tables[console % 2].disconnect(console);
    }
    keep_finished(&mut fleet);
    fleet.run(4000);
    set_map(&mut fleet, LINE_BPS);
    let ended = ["west", "east", "backbone"].map(|name| status_of(&mut fleet, name));
    assert_eq!(ended.map(|link| (link.completed, link.failed)), [(2, 0), (0, 1), (2, 1)]);
}

#[test]
fn a_builds_index_counts_on_no_link_once_it_is_fetched_but_does_if_that_fails() {
    let mut fleet = fleet(100 * LINE_BPS);
    for edge in 0..3 {
        let titles = &mut fleet.edge(edge).catalogue.titles;
        let (index, title) = titles.first_key_value().unwrap();
        let (part, mut title) =
            (index.part(title.layout.object()).unwrap(), title.as_ref().clone());
        title.number = 1.into();
        titles.insert(part, title.into());
    }
    for (console, missing_blocks) in [(WEST, 0), (WEST + 1, 1)] {
        fetch(&mut fleet, console);
        let shard = &mut fleet.shards[console % 3];
        let report = Measurements { missing_blocks, unicast_bytes: 1, ..Default::default() };
        shard.say(console, Request::Report(report));
        shard.session_tables[console % 2].disconnect(console);
    }
    keep_finished(&mut fleet);
    fleet.run(4000);
    let west = status_of(&mut fleet, "west");
    assert_eq!((west.completed, west.failed), (0, 1));
}

/// Each console gets 4 of the 64 blocks a second in the west, and 8 in the east.
#[test]
fn reports_add_up_to_each_links_crowd_and_the_titles_and_leave_with_their_consoles() {
    let mut fleet = fleet(100 * LINE_BPS);
    let report = |fleet: &mut Fleet, console: usize, second: u64| {
        let blocks = second * if console < EAST { 4 } else { 8 };
        let measurements = Measurements {
            elapsed_ms: 1000 * second,
            missing_blocks: 64 - blocks as u32,
            unicast_bytes: blocks << 14,
            ..Measurements::default()
        };
        fleet.shards[console % 3].say(console, Request::Report(measurements));
    };
    let title = |fleet: &mut Fleet| {
        let (mut all, name) = (Crowd::default(), crate::title_name(0));
        (0..3).for_each(|edge| all.add(&fleet.edge(edge).stats.census.title(&name).unwrap()));
        all
    };
    (0..8).for_each(|console| fetch(&mut fleet, console));
    fleet.run(2000);
    (0..8).for_each(|console| report(&mut fleet, console, 2));
    let crowds = ["west", "east", "backbone"].map(|name| status_of(&mut fleet, name).crowd);
    let in_blocks = |it: Crowd| (it.missing_bytes >> 14, it.delivered_bps.edge >> 17, it.silent);
    assert_eq!(crowds.map(in_blocks), [(224, 16, 4), (192, 32, 4), (416, 48, 8)]);
    assert_eq!(title(&mut fleet).seconds_left.buckets, [(6, 4), (14, 4)].into());
    let until = [0, 492, 792].map(|completed| title(&mut fleet).seconds_until(0.99, completed, 8));
    assert_eq!(until, [14, 6, 0].map(Some));

    for second in [4, 6, 8] {
        fleet.run(1000);
        set_map(&mut fleet, second * LINE_BPS);
        (0..8).for_each(|console| report(&mut fleet, console, second));
    }
    (0..8).for_each(|console| {
        fleet.shards[console % 3].session_tables[console % 2].disconnect(console)
    });
    keep_finished(&mut fleet);
    let left = Crowd {
        seconds_taken: Histogram { buckets: [(8, 4)].into(), sum: 32 },
        delivered_bytes: ByRoute { edge: (4 * (32 + 64)) << 14, ..ByRoute::default() },
        ..Crowd::default()
    };
    let mut of_title = title(&mut fleet);
    for edge in 0..3 {
        let finished = fleet.edge(edge).stats.finished().sums().titles.clone();
        finished.values().for_each(|it| of_title.seconds_taken.add(&it.seconds_taken));
    }
    assert_eq!([&of_title, &status_of(&mut fleet, "backbone").crowd], [&left; 2]);
}

/// The failures in the west, as an operator would see them every 100 ms for 5 s.
fn failures(fleet: &mut Fleet) -> Vec<u64> {
    let mut seen = Vec::from_iter((0..50).map(|_| {
        fleet.run(100);
        status(fleet).iter().find(|link| link.name.as_str() == "west").map_or(0, |it| it.failed)
    }));
    seen.dedup();
    seen
}

#[test]
fn a_download_counts_as_failed_only_while_no_edge_has_taken_it_on() {
    let mut fleet = fleet(100 * LINE_BPS);
    let come = |fleet: &mut Fleet, edge: usize| {
        fleet.shards[edge].transcript.told.clear();
        assert_eq!(fleet.shards[edge].hello(WEST, "mover"), Told::Offer);
        fleet.run(100);
    };
    let leave =
        |fleet: &mut Fleet, edge: usize| fleet.shards[edge].session_tables[0].disconnect(WEST);
    come(&mut fleet, 0);
    come(&mut fleet, 1);
    come(&mut fleet, 2);
    leave(&mut fleet, 1);
    assert_eq!(failures(&mut fleet), [0], "it has moved");

    leave(&mut fleet, 2);
    assert_eq!(failures(&mut fleet), [0, 1], "its first edge has yet to notice that it left");
    leave(&mut fleet, 0);
    come(&mut fleet, 1);
    assert_eq!(failures(&mut fleet).last(), Some(&0), "it has come back");
    assert!((0..3).all(|edge| fleet.edge(edge).stats.settled_outcomes().failed.is_empty()));
}

#[test]
fn a_console_that_leaves_because_it_needs_nothing_has_not_failed() {
    let mut fleet = fleet(100 * LINE_BPS);
    assert_eq!(fleet.shards[0].hello(WEST, "gateway"), Told::Offer);
    let last = Measurements { missing_blocks: 1, is_idle: true, ..Measurements::default() };
    fleet.shards[0].say(WEST, Request::Report(last));
    fleet.shards[0].session_tables[0].disconnect(WEST);
    assert_eq!(failures(&mut fleet), [0]);
}

#[test]
fn a_crowd_that_has_gone_silent_is_not_shown_as_receiving() {
    let mut fleet = fleet(100 * LINE_BPS);
    (0..40).for_each(|it| _ = fleet.shards[0].hello(2 * it, &format!("home-{it}")));
    fleet.run(2000);
    let report = Measurements {
        elapsed_ms: 2000,
        missing_blocks: 9,
        unicast_bytes: 1 << 14,
        ..Measurements::default()
    };
    (0..40).for_each(|it| _ = fleet.shards[0].say(2 * it, Request::Report(report)));
    let crowd =
        |fleet: &mut Fleet| fleet.edge(0).stats.census.title(&crate::title_name(0)).unwrap();
    assert!(crowd(&mut fleet).delivered_bps.total() > 0);
    // The harness gives signs of life for this many.
    fleet.shards[0].consoles = 0;
    fleet.run(14_000);
    assert!(crowd(&mut fleet).missing_bytes > 0, "the edge waits out an outage");
    assert_eq!(crowd(&mut fleet).delivered_bps.total(), 0);
}

#[test]
fn a_new_map_does_not_give_each_edge_the_whole_of_a_full_link() {
    let mut fleet = fleet(2 * LINE_BPS);
    for console in WEST..WEST + 3 {
        fetch(&mut fleet, console);
        fleet.shards[console].say(console, Request::Allow(16 * LINE_BPS));
    }
    fleet.run(3000);
    (0..3).for_each(|edge| fleet.edge(edge).catalogue.network = Some(map(2 * LINE_BPS - 1)));
    let lines = [(); 3].map(|()| lines_sent(&mut fleet));
    assert!(lines.iter().all(|lines| (1.0..2.3).contains(lines)), "{lines:?}");
}

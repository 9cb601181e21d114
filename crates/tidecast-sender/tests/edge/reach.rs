//! An edge whose packets leave it and reach no console.

use std::ops::Range;
use std::time::Duration;

use tidecast_sender::faults::Fault;
use tidecast_wire::frame::{Ack, Frame};
use tidecast_wire::message::{Measurements, Message, Request};
use tidecast_wire::network_map::{Description, Link, NetworkMap};

use crate::fleet::Fleet;
use crate::test_shard::console_address;
use crate::{Edge, LINE_BPS, room_for};

/// A fleet whose first edge has so many members of its one channel, and that channel's sender.
fn fleet(edges: u16, consoles: usize) -> (Fleet, usize) {
    let mut fleet = Fleet::new(edges, edges);
    for console in 0..consoles {
        fleet.shards[0].enrol(console);
        fleet.shards[0].report(console, 3);
    }
    fleet.shards[0].confirms_keys = true;
    fleet.run(500);
    let sender = fleet.senders()[0][0];
    (fleet, sender)
}

/// Has the consoles report every 2 s, and returns the channel's sender at each report. A console
/// acknowledges a packet if it `hears` that sender.
fn run(
    fleet: &mut Fleet,
    consoles: Range<usize>,
    seconds: usize,
    hears: impl Fn(usize, usize) -> bool,
) -> Vec<usize> {
    let round = |_| {
        let sender = *fleet.senders()[0].last().unwrap();
        for console in consoles.clone() {
            testify(fleet, 0, console, hears(console, sender));
        }
        fleet.run(2000);
        sender
    };
    (0..seconds / 2).map(round).collect()
}

fn testify(fleet: &mut Fleet, edge: usize, console: usize, hears: bool) {
    let shard = &mut fleet.shards[edge];
    let report =
        Measurements { missing_blocks: 1, layers: 3, silent: !hears, ..Default::default() };
    shard.say(console, Request::Report(report));
    if hears {
        let channel = shard.transcript.channel.unwrap();
        let ack = Ack { channel, delay: Duration::ZERO, ranges: vec![0..=0] };
        shard.send(console, Message::Draft(Frame::Ack(ack)));
    }
}

fn faulty(fleet: &Fleet) -> Vec<usize> {
    let is_faulty = |edge: &usize| fleet.shards[*edge].edge.stats.faults.has(Fault::NotReaching);
    (0..fleet.shards.len()).filter(is_faulty).collect()
}

#[test]
fn a_sender_that_no_console_hears_loses_its_channel_for_good_and_three_raise_its_fault() {
    for (edges, consoles) in [(2, 1), (2, 3), (3, 1), (5, 3)] {
        let (mut fleet, mute) = fleet(edges, consoles);
        let senders = run(&mut fleet, 0..consoles, 120, |_, sender| sender != mute);
        assert!(!senders[2..].contains(&mute), "{senders:?}");
        assert_eq!(faulty(&fleet), Vec::from_iter((consoles >= 3).then_some(mute)));
    }
}

#[test]
fn homes_with_no_multicast_move_nothing_while_one_console_hears() {
    let (mut fleet, sender) = fleet(3, 5);
    assert_eq!(run(&mut fleet, 0..5, 40, |console, _| console == 0), [sender; 20]);
    assert_eq!(faulty(&fleet), [0; 0]);
}

#[test]
fn a_channel_that_nobody_can_hear_tries_each_edge_once_and_blames_none() {
    let (mut fleet, _) = fleet(3, 5);
    let mut senders = run(&mut fleet, 0..5, 24, |_, _| false);
    senders.dedup();
    senders.sort();
    assert_eq!(senders, [0, 1, 2]);
    run(&mut fleet, 0..5, 10, |_, _| true);
    assert_eq!(faulty(&fleet), [0; 0]);
}

/// Whether a sender is blamed if 30 consoles below one link miss it, and are spread over so many edges.
/// One of them may be `lucky` and hear it.
fn is_blamed_for_a_link(edges: usize, lucky: Option<usize>) -> bool {
    const ELSEWHERE: usize = 32;
    let mut fleet = Fleet::of((0..3).map(|me| Edge::numbered(me, 3, 1, room_for(64))), 0);
    let link = |name: &str, parent, prefixes| Link {
        name: name.parse().unwrap(),
        parent,
        rate_bps: 200 * LINE_BPS,
        prefixes,
        multicast: true,
        lower_effort: false,
    };
    let north = format!("{}/27", console_address(0).ip()).parse().unwrap();
    let links = vec![link("backbone", None, vec![]), link("north", Some(0), vec![north])];
    let (slowest_line_bps, fastest_line_bps) = (LINE_BPS, 16 * LINE_BPS);
    let map =
        NetworkMap::try_from(Description { slowest_line_bps, fastest_line_bps, links }).unwrap();
    (0..3).for_each(|edge| fleet.edge(edge).catalogue.network = Some(map.clone().into()));
    fleet.run(1000);
    let consoles = || (0..30).chain([ELSEWHERE]);
    for console in consoles() {
        let shard = &mut fleet.shards[console % edges];
        shard.enrol(console);
        shard.report(console, 3);
        shard.confirms_keys = true;
    }
    for _ in 0..30 {
        fleet.run(2000);
        let hears = |console| console == ELSEWHERE || Some(console) == lucky;
        consoles().for_each(|it| testify(&mut fleet, it % edges, it, hears(it)));
    }
    faulty(&fleet) == fleet.senders()[0]
}

#[test]
fn a_links_only_sender_is_blamed_whichever_edges_its_consoles_are_on() {
    assert!(is_blamed_for_a_link(1, None));
    assert!(is_blamed_for_a_link(3, None), "no edge reads as faulty");
}

#[test]
fn one_console_below_the_link_that_hears_its_sender_clears_it_from_any_edge() {
    assert!(!is_blamed_for_a_link(3, Some(7)));
}

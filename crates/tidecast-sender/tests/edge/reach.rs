//! An edge whose packets leave it and reach no console.

use std::ops::Range;
use std::time::Duration;

use tidecast_sender::faults::Fault;
use tidecast_wire::frame::{Ack, Frame};
use tidecast_wire::message::{Measurements, Message, Request};

use crate::fleet::Fleet;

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
        let shard = &mut fleet.shards[0];
        for console in consoles.clone() {
            let silent = !hears(console, sender);
            let report =
                Measurements { missing_blocks: 1, layers: 3, silent, ..Default::default() };
            shard.say(console, Request::Report(report));
            if !silent {
                let channel = shard.transcript.channel.unwrap();
                let ack = Ack { channel, delay: Duration::ZERO, ranges: vec![0..=0] };
                shard.send(console, Message::Draft(Frame::Ack(ack)));
            }
        }
        fleet.run(2000);
        sender
    };
    (0..seconds / 2).map(round).collect()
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

//! Which edge of a fleet sends each channel, through failures and changes of membership.

use std::time::Duration;

use tidecast_sender::faults::Fault;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Measurements, Request};
use tidecast_wire::refusal::Refusal;

use crate::fleet::{CHANNELS, Fleet, edge_at};
use crate::test_shard::{TestShard, Told};
use crate::{Edge, room_for};

const SEAMLESS: Duration = Duration::from_millis(40);

fn assert_one_sender_each(fleet: &Fleet) {
    assert!(fleet.senders().iter().all(|senders| senders.len() == 1), "{:?}", fleet.senders());
}

/// Gives this edge a member of each title's channel.
fn enrol(fleet: &mut Fleet, edge: usize) {
    let shard = &mut fleet.shards[edge];
    shard.confirms_keys = true;
    for title in 0..CHANNELS {
        assert_eq!(shard.hello_for(title, title, &title.to_string()), Told::Offer);
        shard.say(title, Request::Join(0));
    }
}

/// The edges that this edge's member of each channel is joined for.
fn joined(fleet: &Fleet, edge: usize) -> Vec<Vec<usize>> {
    let lists = fleet.shards[edge].transcript.sources.values();
    lists.map(|list| list.iter().take(2).copied().map(edge_at).collect()).collect()
}

/// How many copies of each channel this edge's members get.
fn copies(fleet: &Fleet, edge: usize) -> Vec<usize> {
    let channels = fleet.senders().into_iter().zip(joined(fleet, edge));
    channels
        .map(|(senders, joined)| senders.iter().filter(|s| joined.contains(s)).count())
        .collect()
}

fn refusal(fleet: &Fleet, edge: usize) -> Option<Refusal> {
    fleet.shards[edge].transcript.told.iter().find_map(|(_, told)| match told {
        Told::Refused(reason) => Some(*reason),
        _ => None,
    })
}

#[test]
fn a_member_follows_its_channels_while_every_first_edge_is_replaced() {
    let mut fleet = Fleet::busy(6, 3);
    fleet.set_members(0..4);
    fleet.run(1000);
    enrol(&mut fleet, 3);
    for first in 1..=3 {
        fleet.set_members(first - 1..first + 3);
        fleet.run(1000);
        fleet.set_members(first..first + 3);
        fleet.run(1000);
        assert_eq!(copies(&fleet, 3), [1; CHANNELS]);
    }
    assert!(fleet.senders().concat().iter().all(|edge| *edge >= 3));
    assert!(fleet.longest_gap() <= SEAMLESS, "{:?}", fleet.longest_gaps);
}

#[test]
fn an_added_edge_gets_its_share_of_running_channels_without_a_member_missing_any() {
    let mut fleet = Fleet::busy(4, 3);
    enrol(&mut fleet, 0);
    let before = fleet.senders();
    fleet.set_members(0..4);
    for _ in 0..2000 {
        fleet.run(10);
        assert!(!copies(&fleet, 0).contains(&0));
    }
    assert_one_sender_each(&fleet);
    assert!(fleet.channels_of(3) > 0);
    assert!(fleet.senders().iter().zip(before).all(|(now, before)| *now == before || *now == [3]));
    assert!(fleet.longest_gap() <= SEAMLESS, "{:?}", fleet.longest_gaps);
}

#[test]
fn a_member_reaches_a_third_edge_within_a_second_when_sender_and_standby_die_together() {
    let mut fleet = Fleet::busy(5, 5);
    enrol(&mut fleet, 0);
    let pair = joined(&fleet, 0).into_iter().find(|pair| !pair.contains(&0)).unwrap();
    fleet.stopped.extend(pair);
    fleet.run(100);
    assert!(copies(&fleet, 0).contains(&0));
    fleet.run(650);
    assert_eq!(copies(&fleet, 0), [1; CHANNELS]);
}

#[test]
fn a_new_standby_is_told_with_the_next_key_and_no_sooner() {
    let mut fleet = Fleet::busy(5, 5);
    enrol(&mut fleet, 0);
    fleet.run(5000);
    let before = joined(&fleet, 0);
    let channel = before.iter().position(|pair| pair[1] != 0).unwrap();
    fleet.stopped.insert(before[channel][1]);
    fleet.run(4000);
    assert_eq!(joined(&fleet, 0)[channel], before[channel]);
    fleet.run(5000);
    assert_eq!(joined(&fleet, 0)[channel][0], before[channel][0]);
    assert_ne!(joined(&fleet, 0)[channel][1], before[channel][1]);
}

#[test]
fn channels_and_members_stay_put_while_every_heartbeat_is_lost() {
    let mut fleet = Fleet::busy(5, 5);
    enrol(&mut fleet, 0);
    let before = fleet.senders();
    for reaches in [|_, _| false, |_, _| true] {
        fleet.reaches = reaches;
        for _ in 0..120 {
            fleet.run(100);
            assert_eq!(fleet.senders(), before);
            assert_eq!(copies(&fleet, 0), [1; CHANNELS]);
        }
    }
    assert_eq!(refusal(&fleet, 0), None);
}

#[test]
fn edges_that_lose_their_majority_together_keep_their_channels() {
    let mut fleet = Fleet::busy(5, 5);
    let had = [0, 1].map(|edge| fleet.channels_of(edge));
    assert!(had.iter().all(|channels| *channels > 0));
    fleet.stopped.extend([2, 3, 4]);
    for _ in 0..30 {
        fleet.run(100);
        assert_eq!([0, 1].map(|edge| fleet.channels_of(edge)), had);
    }
}

#[test]
fn an_isolated_edge_sends_until_its_keys_end_and_no_member_gets_two_copies() {
    let mut fleet = Fleet::busy(5, 5);
    [0, 1].into_iter().for_each(|edge| enrol(&mut fleet, edge));
    let had = fleet.channels_of(0);
    assert!(had > 0);
    fleet.edge(0).catalogue.epochs.truncate(1);
    fleet.reaches = |from, to| from != 0 && to != 0;
    fleet.run(2500);
    assert_eq!(fleet.channels_of(0), had);
    assert_eq!([copies(&fleet, 0), copies(&fleet, 1)], [[1; CHANNELS]; 2]);
    assert_eq!(refusal(&fleet, 0), None);
    // Its member is sent away in time to get the next key elsewhere.
    fleet.run(4500);
    assert_eq!(refusal(&fleet, 0), Some(Refusal::NoQuorum));
    fleet.run(2100);
    assert_eq!(fleet.channels_of(0), 0);
}

#[test]
fn an_edge_that_hears_a_majority_that_cannot_hear_it_sends_its_members_there() {
    let mut fleet = Fleet::busy(3, 3);
    enrol(&mut fleet, 0);
    fleet.reaches = |from, _| from != 0;
    fleet.run(3000);
    assert_eq!((fleet.channels_of(0), refusal(&fleet, 0)), (0, Some(Refusal::NoQuorum)));
    assert_one_sender_each(&fleet);
}

#[test]
fn one_broken_link_between_two_edges_moves_no_channel() {
    let mut fleet = Fleet::busy(5, 5);
    enrol(&mut fleet, 0);
    let before = fleet.senders();
    fleet.reaches = |from, to| from + to != 1;
    fleet.run(3000);
    assert_eq!(fleet.senders(), before);
    assert_eq!(copies(&fleet, 0), [1; CHANNELS]);
}

#[test]
fn an_edge_whose_sends_fail_gives_up_its_channels_and_says_why_but_keeps_its_consoles() {
    let mut fleet = Fleet::busy(3, 3);
    enrol(&mut fleet, 0);
    let stats = fleet.edge(0).stats.clone();
    let sent = stats.multicast_bytes.get();
    fleet.edge(0).output.refuses = true;
    fleet.run(1000);
    assert_eq!(stats.channels_sending.get(), 0);
    assert_eq!(copies(&fleet, 0), [1; CHANNELS]);
    assert!(fleet.longest_gap() < Duration::from_millis(600), "{:?}", fleet.longest_gaps);
    assert!(stats.faults.causes()["sends_failing"].contains("no route"));
    assert_eq!(stats.multicast_bytes.get(), sent);
    assert_eq!(refusal(&fleet, 0), None);
}

#[test]
fn an_edge_that_keeps_failing_is_tried_ever_more_rarely_and_one_that_recovers_sends_again() {
    let mut fleet = Fleet::busy(3, 3);
    let (had, stats) = (fleet.channels_of(0), fleet.edge(0).stats.clone());
    fleet.edge(0).output.refuses = true;
    let mut tried = Vec::new();
    for second in 0..100 {
        let failures = stats.channel_send_failures.get();
        fleet.run(1000);
        tried.extend((stats.channel_send_failures.get() > failures).then_some(second));
    }
    tried.dedup_by(|later, earlier| *later == *earlier + 1);
    // It is held for 15 s and then for 30 s, and each time is a standby for 15 s more.
    assert_eq!(tried, [0, 30, 76]);
    fleet.edge(0).output.refuses = false;
    fleet.run(55_000);
    assert_eq!(fleet.channels_of(0), had);
    assert!(!stats.faults.has(Fault::SendsFailing));
}

fn stutter(fleet: &mut Fleet, edges: &[usize], times: usize) {
    for _ in 0..times {
        fleet.stopped.extend(edges);
        fleet.run(300);
        fleet.stopped.clear();
        fleet.run(200);
    }
}

#[test]
fn one_stall_moves_nothing_but_stuttering_moves_channels_and_newcomers() {
    let mut fleet = Fleet::busy(5, 5);
    enrol(&mut fleet, 0);
    let before = fleet.senders();
    stutter(&mut fleet, &[0], 1);
    assert_eq!(fleet.senders(), before);
    assert!(fleet.edge(0).stats.faults.causes().is_empty());
    stutter(&mut fleet, &[0], 7);
    assert_eq!((fleet.channels_of(0), refusal(&fleet, 0)), (0, None), "its members stay");
    assert!(fleet.edge(0).stats.faults.has(Fault::Stuttering));
    fleet.shards[0].transcript.told.clear();
    assert_eq!(fleet.shards[0].hello(99, "newcomer"), Told::Refused(Refusal::Draining));
    assert_eq!(fleet.edge(0).stats.invitations.get(), 0);
    let far_to_go = Measurements { missing_blocks: 9999, line_bps: 100_000, ..Default::default() };
    fleet.shards[0].say(0, Request::Report(far_to_go));
    fleet.longest_gaps.fill(Duration::ZERO);
    stutter(&mut fleet, &[0], 70);
    assert!(fleet.edge(0).stats.invitations.get() > 0, "if it lasts, they are asked to move");
    assert!(fleet.longest_gap() <= SEAMLESS, "{:?}", fleet.longest_gaps);
}

#[test]
fn when_every_edge_stutters_no_channel_or_console_moves() {
    let mut fleet = Fleet::busy(5, 5);
    enrol(&mut fleet, 0);
    let before = fleet.senders();
    stutter(&mut fleet, &[0, 1, 2, 3, 4], 20);
    assert!(fleet.edge(0).stats.faults.has(Fault::Stuttering));
    assert_eq!((fleet.senders(), refusal(&fleet, 0)), (before, None));
}

#[test]
fn two_sites_that_stutter_and_cannot_reach_each_other_soon_send_each_channel_once() {
    for starved in [&[0][..], &[1], &[0, 1]] {
        // The third only votes.
        let mut fleet = Fleet::busy(3, 2);
        (0..3).for_each(|edge| fleet.edge(edge).catalogue.voters = [0, 1, 2].map(EdgeId).into());
        fleet.run(1000);
        fleet.reaches = |from, to| from + to != 1;
        let mut doubled = 0;
        for step in 0..100 {
            stutter(&mut fleet, if step < 20 { starved } else { &[] }, 1);
            doubled += usize::from(fleet.senders().iter().any(|senders| senders.len() > 1));
        }
        assert!(doubled <= 2, "{starved:?}: sent twice for {doubled} half seconds");
        assert!(fleet.longest_gap() < Duration::from_secs(1), "{:?}", fleet.longest_gaps);
        assert_one_sender_each(&fleet);
    }
}

#[test]
fn an_edge_that_cannot_read_its_rows_gives_up_its_channels() {
    let mut fleet = Fleet::busy(3, 3);
    fleet.edge(0).store.hang();
    fleet.run(1000);
    assert!(fleet.longest_gap() < Duration::from_millis(600), "{:?}", fleet.longest_gaps);
    assert_eq!(fleet.edge(0).stats.channels_sending.get(), 0);
    assert!(fleet.edge(0).stats.faults.has(Fault::BlocksLate));
    // Its slowest layer had a row in hand, and went on to the last.
    fleet.run(50);
    assert_one_sender_each(&fleet);
}

#[test]
fn an_edge_with_a_slow_disk_gives_up_channels_and_consoles() {
    let mut fleet = Fleet::busy(3, 3);
    enrol(&mut fleet, 0);
    fleet.edge(0).stats.faults.set(Fault::DiskSlow, Some("slow".into()));
    fleet.run(1000);
    assert_eq!((fleet.channels_of(0), refusal(&fleet, 0)), (0, Some(Refusal::Draining)));
    assert!(fleet.longest_gap() <= SEAMLESS, "{:?}", fleet.longest_gaps);
}

#[test]
fn an_edge_gives_up_its_channels_when_one_of_its_transmitters_hangs() {
    let mut fleet = Fleet::busy(3, 3);
    let _never_run = fleet.edge(0).channel_sender.add_transmitter();
    fleet.run(600);
    assert_eq!(fleet.channels_of(0), 0);
    assert_one_sender_each(&fleet);
}

#[test]
fn an_edge_that_has_just_started_takes_no_console_before_it_can_name_senders() {
    // With one of three absent, the others wait a moment for it before they rank the candidates.
    let mut shards = [0, 1].map(|me| TestShard::of(Edge::numbered(me, 3, CHANNELS, room_for(8))));
    let is_admitted = |session: &usize| {
        for (from, to) in [(0, 1), (1, 0)] {
            shards[from].tick();
            for beat in std::mem::take(&mut shards[from].edge.heartbeats) {
                let edge = &mut shards[to].edge;
                edge.channel_sender.hear(edge.now, EdgeId(from as u16), &beat);
            }
        }
        shards[0].hello(*session, "a") == Told::Offer
    };
    let session = (0..100).find(is_admitted).unwrap();
    assert_eq!(shards[0].say(session, Request::Join(0)), [Told::Key(1), Told::Key(2)]);
}

#[test]
fn a_member_knows_every_successor_when_one_minority_returns_and_another_dies() {
    for first in (0..15).step_by(3) {
        let edges = |range: std::ops::Range<usize>| range.map(move |nth| (first + nth) % 15);
        let (mut fleet, own) = (Fleet::busy(15, 15), (first + 7) % 15);
        fleet.stopped.extend(edges(0..7));
        fleet.run(2000);
        enrol(&mut fleet, own);
        let known = fleet.shards[own].transcript.sources.clone();
        assert_eq!(known.len(), CHANNELS);
        fleet.stopped.clear();
        fleet.run(3000);
        fleet.stopped.extend(edges(8..15));
        fleet.run(750);
        assert_one_sender_each(&fleet);
        for (senders, sources) in fleet.senders().iter().zip(known.values()) {
            let sources: Vec<_> = sources.iter().copied().map(edge_at).collect();
            assert!(sources.contains(&senders[0]), "{senders:?} is not in {sources:?}");
        }
    }
}

//! The model against its settings, on a virtual clock.

use std::net::Ipv4Addr;
use std::time::Duration;

use crate::frame::Join;

use super::gateway::Gateway;
use super::group_stats::GroupStats;
use super::line::{Addressee, Downlink, Uplink};
use super::link_tree::{Demand, LinkTree, SHARE_INTERVAL};
use super::{Calendar, MILLISECOND, Moment, Nanos, SECOND};
use crate::address::Flow;
use crate::change::{Changes, Conditions};
use crate::{Change, ChangeId, Line, LineKind, Link, Series, Topology};

/// 1,000 bytes on the wire, which take a millisecond at `RATE`.
const PAYLOAD: usize = 972;
const RATE: u64 = 8_000_000;
const MS: Nanos = MILLISECOND;
const GROUP: Addressee = Addressee::Group(Ipv4Addr::new(232, 0, 0, 0));
const DEVICE: Addressee = Addressee::Device { device: 0, flow: 0 };

fn topology(kind: LineKind) -> Topology {
    let lines = vec![Line { link: 0, kind: 0, rate_bps: RATE }; 2];
    Topology {
        seed: 1,
        edges: 1,
        links: vec![Link::new(None, RATE)],
        line_kinds: vec![kind],
        lines,
        ..Topology::default()
    }
}

fn downlink(kind: LineKind) -> Downlink {
    Downlink::new(&topology(kind), 0)
}

/// Offers `count` multicast packets, `gap` apart, and returns when each arrives.
fn offer(line: &mut Downlink, count: u64, gap: Nanos) -> Vec<Option<Nanos>> {
    (0..count)
        .map(|index| line.carry(Moment::on_time(SECOND + index * gap), PAYLOAD, GROUP, || ()))
        .collect()
}

fn delivered(arrivals: &[Option<Nanos>]) -> usize {
    arrivals.iter().flatten().count()
}

#[test]
fn a_burst_fills_the_queue_and_the_rest_is_dropped() {
    let mut line = downlink(LineKind::default());
    let arrivals = offer(&mut line, 100, 0);
    let expected = (1..=100).map(|nth| (nth <= 51).then_some(SECOND + (nth + 5) * MS));
    assert_eq!(arrivals, Vec::from_iter(expected), "one on the wire and 50 ms behind it");
    assert_eq!((line.counters().multicast_bytes, line.counters().queue_drops), (51_000, 49));
}

#[test]
fn a_slow_line_still_queues_sixteen_packets() {
    let mut uplink = Uplink::new(&topology(LineKind::default()), 0);
    let arrivals: Vec<_> = (0..30).filter_map(|_| uplink.carry(0, PAYLOAD)).collect();
    assert_eq!(arrivals.len(), 16);
    assert_eq!(arrivals[15].at, (16 * 10 + 5) * MS, "the uplink has a tenth of the rate");
}

#[test]
fn unicast_and_multicast_share_the_rate() {
    let mut line = downlink(LineKind::default());
    for index in 0..30_000 {
        line.carry(
            Moment::on_time(index * MS / 3),
            PAYLOAD,
            [GROUP, DEVICE][index as usize % 2],
            || (),
        );
    }
    let counters = line.counters();
    assert_eq!((counters.multicast_bytes + counters.unicast_bytes) / 100_000, 100);
    assert!(counters.multicast_bytes.min(counters.unicast_bytes) > 4_000_000);
    assert_eq!(counters.peak_bps, RATE);
}

#[test]
fn loss_has_its_share_and_its_mean_run() {
    for (loss, burst) in [(0.01, 1.0), (0.01, 3.0), (0.02, 20.0)] {
        let arrivals =
            offer(&mut downlink(LineKind { loss, burst, ..LineKind::default() }), 2_000_000, MS);
        let lost = (arrivals.len() - delivered(&arrivals)) as f64;
        let runs = arrivals.windows(2).filter(|pair| pair[0].is_some() && pair[1].is_none()).count()
            as f64;
        assert!((lost / 2e6 / loss - 1.0).abs() < 0.1, "lost {lost} at {loss}");
        assert!((lost / runs / burst - 1.0).abs() < 0.1, "{lost} lost in {runs} runs at {burst}");
    }
}

#[test]
fn losses_follow_the_seed_and_differ_between_lines() {
    let losses = |seed, line| {
        let topology = Topology { seed, ..topology(LineKind { loss: 0.1, ..LineKind::default() }) };
        offer(&mut Downlink::new(&topology, line), 1000, MS)
    };
    assert_eq!(losses(1, 0), losses(1, 0));
    assert_ne!(losses(1, 0), losses(1, 1));
    assert_ne!(losses(1, 0), losses(2, 0));
}

#[test]
fn a_share_of_packets_is_held_back_ten_milliseconds() {
    let arrivals =
        offer(&mut downlink(LineKind { reorder: 0.1, ..LineKind::default() }), 10_000, MS);
    let delays: Vec<_> =
        (0..).zip(arrivals).map(|(index, at)| at.unwrap() - SECOND - index * MS).collect();
    assert!(delays.iter().all(|&delay| delay == 6 * MS || delay == 16 * MS));
    assert!((900..1100).contains(&delays.iter().filter(|&&delay| delay == 16 * MS).count()));
}

#[test]
fn the_multicast_rate_limits_only_multicast() {
    let mut line =
        downlink(LineKind { multicast_rate_bps: Some(RATE / 10), ..LineKind::default() });
    for index in 0..10_000 {
        line.carry(
            Moment::on_time(index * MS),
            PAYLOAD,
            [GROUP, DEVICE][index as usize % 2],
            || (),
        );
    }
    assert!((1_000_000..1_020_000).contains(&line.counters().multicast_bytes));
    assert_eq!(line.counters().unicast_bytes, 5_000_000);
}

#[test]
fn packets_that_a_host_held_up_are_delayed_and_not_dropped() {
    // Two edges each fill 45% of the line, behind a fast backbone. One's packets are read 300 ms late, all at once.
    let topology =
        Topology { links: vec![Link::new(None, 100 * RATE)], ..topology(LineKind::default()) };
    let (mut link_tree, mut line) =
        (LinkTree::new(&topology, 0, 1, Calendar::default()), Downlink::new(&topology, 0));
    let mut stamps: Vec<_> = (0..9000).map(|index| (index * MS * 10 / 9, index % 2 == 0)).collect();
    stamps.sort_by_key(
        |&(at, late)| if late && (SECOND..1300 * MS).contains(&at) { 1300 * MS } else { at },
    );
    let route = link_tree.route([0].into_iter());
    for (at, _) in stamps {
        link_tree.down(&route, (0, Moment::on_time(at)), PAYLOAD, true, |_, moment| {
            _ = line.carry(moment, PAYLOAD, GROUP, || ())
        });
    }
    assert_eq!(line.counters().multicast_bytes, 9_000_000);
    let burst =
        (0..100).filter_map(|_| line.carry(Moment::on_time(11 * SECOND), PAYLOAD, GROUP, || ()));
    assert_eq!(burst.count(), 51, "the queue is back to its own size");
}

#[test]
fn the_latest_change_in_force_applies() {
    let (mut changes, normal) = (Changes::default(), Conditions::normal(0.0, 1.0));
    let passed = |changes: &Changes| {
        let mut line = downlink(LineKind::default());
        line.set(&changes.applied_to(normal));
        delivered(&offer(&mut line, 10_000, MS)) / 100
    };
    changes.add(ChangeId(0), Change::Rate { factor: 0.5 });
    changes.add(ChangeId(1), Change::Rate { factor: 0.25 });
    changes.add(ChangeId(2), Change::BlockUnicast);
    assert_eq!(passed(&changes), 25);
    assert!(changes.remove(ChangeId(1)));
    assert_eq!(passed(&changes), 50);
    let stoppers = [Change::Cut, Change::BlockMulticast, Change::Loss { loss: 1.0, burst: None }];
    for change in stoppers.into_iter().chain([Change::Rate { factor: 0.0 }]) {
        changes.add(ChangeId(3), change);
        assert_eq!(passed(&changes), 0, "{change:?}");
        changes.remove(ChangeId(3));
    }
}

#[test]
fn a_packet_crosses_each_link_of_the_pruned_tree_once() {
    let link = |parent| Link { delay: Duration::from_millis(2), ..Link::new(parent, RATE) };
    let links = vec![link(None), link(Some(0)), link(Some(0)), link(Some(1)), link(Some(1))];
    let mut link_tree = LinkTree::new(
        &Topology { links, ..topology(LineKind::default()) },
        0,
        1,
        Calendar::default(),
    );
    let (route, mut reached) = (link_tree.route([4, 1, 3, 3].into_iter()), Vec::new());
    link_tree.down(&route, (0, Moment::on_time(0)), PAYLOAD, true, |link, moment| {
        reached.push((link, moment.at / MS))
    });
    assert_eq!(reached, [(1, 6), (3, 9), (4, 9)]);
    let bytes: Vec<_> = link_tree.counters().iter().map(|link| link.multicast.total()).collect();
    assert_eq!(bytes, [1000, 1000, 0, 1000, 1000]);
}

/// Offers each shard its packets a second for 10 s, and returns what the link carried in each second, and dropped.
fn run_shards(offered: impl Fn(usize, Nanos) -> u64) -> (Series, u64) {
    let topology =
        Topology { links: vec![Link::new(None, 10 * RATE)], ..topology(LineKind::default()) };
    let mut shards: Vec<_> =
        (0..4).map(|shard| LinkTree::new(&topology, shard, 4, Calendar::default())).collect();
    for start in (0..10 * SECOND).step_by(SHARE_INTERVAL as usize) {
        for (index, shard) in shards.iter_mut().enumerate() {
            let (route, count) =
                (shard.route([0].into_iter()), offered(index, start) * SHARE_INTERVAL / SECOND);
            for at in (0..count).map(|nth| start + nth * SHARE_INTERVAL / count) {
                shard.down(&route, (0, Moment::on_time(at)), PAYLOAD, false, |_, _| {});
            }
        }
        let demands: Vec<Demand> =
            shards.iter_mut().map(|shard| shard.take_demand(SHARE_INTERVAL)).collect();
        for (index, shard) in shards.iter_mut().enumerate() {
            shard.share_out(&demands[index], demands[..index].iter().chain(&demands[index + 1..]));
        }
    }
    let (mut carried, mut dropped) = (Series::default(), 0);
    for link in shards.iter().flat_map(LinkTree::counters) {
        carried.merge(&link.unicast);
        dropped += link.queue_drops;
    }
    (carried, dropped)
}

#[test]
fn shards_of_a_full_link_add_up_to_its_rate() {
    let (carried, _) = run_shards(|shard, _| [20_000, 6000, 1000, 100][shard]);
    assert!(
        carried.values[1..10].iter().all(|bytes| (9_900_000..10_100_000).contains(bytes)),
        "{carried:?}"
    );
}

#[test]
fn shards_of_a_link_with_room_drop_nothing_when_the_load_moves() {
    let (carried, dropped) =
        run_shards(|shard, at| if (at / (3 * SECOND)) as usize == shard { 4000 } else { 200 });
    assert_eq!((carried.total(), dropped), (46_000_000, 0));
}

#[test]
fn a_burst_at_an_idle_shard_of_a_full_link_does_not_book_it_for_long() {
    let mut idle = LinkTree::new(&topology(LineKind::default()), 0, 24, Calendar::default());
    idle.share_out(&vec![[0; 2]], [vec![[RATE; 2]]].iter());
    let (route, mut booked) = (idle.route([0].into_iter()), Vec::new());
    for _ in 0..100 {
        idle.down(&route, (0, Moment::on_time(0)), PAYLOAD, false, |_, left| booked.push(left.at));
    }
    assert_eq!(booked.len(), 1, "{booked:?}");
}

fn join(serial: u32, group: u8) -> Join {
    Join {
        serial,
        group: Ipv4Addr::new(232, 0, 0, group),
        sources: vec![[198, 18, 0, 1].into(), [198, 18, 0, 2].into()],
    }
}

/// The groups on the line at `now`, and whether the console wants each.
fn groups_at(gateway: &mut Gateway, kind: &LineKind, now: Nanos) -> Vec<(u8, bool)> {
    gateway.advance(kind, now);
    let mut groups: Vec<_> =
        gateway.flows().iter().map(|it| (it.flow.group.octets()[3], it.wanted)).collect();
    groups.dedup();
    groups
}

#[test]
fn joins_wait_their_delay_and_a_left_group_keeps_its_place() {
    let kind =
        LineKind { max_groups: 2, leave_delay: Duration::from_secs(2), ..LineKind::default() };
    let (mut gateway, mut timers) = (Gateway::new(1, 0), Vec::new());
    gateway.report(&kind, vec![join(0, 1), join(1, 2), join(2, 3)], 0, |due| timers.push(due));
    assert_eq!(timers, [20 * MS; 3]);
    assert_eq!(groups_at(&mut gateway, &kind, 19 * MS), []);
    assert_eq!(
        groups_at(&mut gateway, &kind, 20 * MS),
        [(1, true), (2, true)],
        "the third fails silently"
    );

    gateway.report(&kind, vec![join(1, 2), join(3, 4)], SECOND, drop);
    assert_eq!(groups_at(&mut gateway, &kind, 2 * SECOND), [(1, false), (2, true)]);
    assert_eq!(
        groups_at(&mut gateway, &kind, 3 * SECOND),
        [(2, true)],
        "a join that failed stays failed"
    );
    gateway.report(&kind, vec![join(1, 2), join(4, 4)], 3 * SECOND, drop);
    assert_eq!(groups_at(&mut gateway, &kind, 4 * SECOND), [(2, true), (4, true)]);
}

#[test]
fn a_line_without_multicast_ignores_joins() {
    let (mut gateway, kind) =
        (Gateway::new(1, 0), LineKind { multicast: false, ..LineKind::default() });
    gateway.report(&kind, vec![join(0, 1)], 0, drop);
    assert_eq!(groups_at(&mut gateway, &kind, SECOND), []);
}

#[test]
fn a_pause_counts_only_while_a_watched_member_waits() {
    let flow = Flow { group: [232, 0, 0, 1].into(), source: [198, 18, 0, 1].into() };
    let mut group_stats = GroupStats::new(1);
    let longest =
        |group_stats: &GroupStats| group_stats.counters()[&flow.group].longest_pause.as_secs();
    group_stats.change(flow.group, 1, 1, 0);
    [10, 11, 13].into_iter().for_each(|second| group_stats.packet(flow, second * SECOND));
    assert_eq!(longest(&group_stats), 2);
    group_stats.change(flow.group, 0, -1, 14 * SECOND);
    group_stats.change(flow.group, 1, 1, 50 * SECOND);
    group_stats.packet(flow, 51 * SECOND);
    assert_eq!(longest(&group_stats), 2);
    group_stats.change(flow.group, -1, -1, 55 * SECOND);
    assert_eq!(longest(&group_stats), 4, "a member that gave up had been kept waiting");
}

#[test]
fn a_series_keeps_its_total_and_a_bounded_length() {
    let mut series = Series::default();
    [1005, 1003, 1005].into_iter().for_each(|second| series.add(second, 1));
    assert_eq!((series.first_second, &series.values[..]), (1003, &[1, 0, 2][..]));
    (2000..1_000_000).for_each(|second| series.add(second, 1));
    series.add(5, 1);
    assert_eq!(series.total(), 998_004);
    assert!(series.values.len() < 200_000);
}

//! The fluid downlink against the one that carries packets, and with tallies that are late.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use tidecast_net::Waker;

use super::arrived::time;
use super::downlink::{Carried, FluidDownlink};
use super::feeds::Feeds;
use super::*;
use crate::address::Flow;
use crate::model::line::Downlink;
use crate::model::{MILLISECOND, Moment, Nanos, SECOND};
use crate::{
    Activity, Addressee, Change, ChangeId, Fabric, Health, Line, Neighbours, SharedLinks, Topology,
    Wifi,
};

const PAYLOAD: usize = 1222;
/// A line of 50 Mbit/s carries this many such packets in a slice.
const FULL: u32 = 100;
const SLICES: u64 = 200;

/// Multicast and unicast packets that arrived, and the seconds that the last multicast took.
type Outcome = [f64; 3];

fn news(flow: Flow, tallies: Vec<(u32, Tally)>) -> FlowTallies {
    FlowTallies {
        flow,
        payload: PAYLOAD as u16,
        witness: vec![0; PAYLOAD].into(),
        stamp: 0,
        tallies,
    }
}

fn as_packets(topology: &Topology, multicast: u32, unicast: u32) -> Outcome {
    let (mut line, mut outcome) = (Downlink::new(topology, 0), [0.0; 3]);
    let times = |each: u32| (0..SLICES * u64::from(each)).map(move |n| n * SLICE / u64::from(each));
    let mut sent = Vec::from_iter(times(multicast).map(|at| (at, true)));
    sent.extend(times(unicast).map(|at| (at, false)));
    sent.sort_unstable();
    for (at, is_multicast) in sent.into_iter().map(|(at, kind)| (SECOND + at, kind)) {
        let to = match is_multicast {
            true => Addressee::Group(Ipv4Addr::new(232, 0, 0, 1)),
            false => Addressee::Device { device: 0, flow: 0 },
        };
        if let Some(arrives) = line.carry(Moment::on_time(at), PAYLOAD, to, || ()) {
            outcome[usize::from(!is_multicast)] += 1.0;
            outcome[2] = (arrives - at) as f64 / SECOND as f64;
        }
    }
    outcome
}

fn as_fluid(topology: &Topology, multicast: u32, unicast: u32) -> Outcome {
    let (mut line, mut feeds) = (FluidDownlink::new(topology, 0, SECOND), Feeds::default());
    let flow = Flow { group: Ipv4Addr::new(232, 0, 0, 1), source: Ipv4Addr::LOCALHOST };
    line.flows.push(Carried::new(feeds.subscribe(flow, 0, &mut Vec::new()), true));
    let tally = |slice| (0, Tally { slice, arrived: multicast, lost: 0, delay: 0 });
    let tallies = (SECOND / SLICE..).take(SLICES as usize).map(tally).collect();
    let news = news(flow, tallies);
    let report = TallyReport { flows: vec![news], open_slice: None };
    feeds.take_report(0, &report, 0, &mut Health::default());
    let mut outcome = [0.0; 3];
    for number in 0..SLICES * u64::from(unicast) {
        let at = SECOND + number * SLICE / u64::from(unicast);
        line.advance(at, &feeds.all, None);
        outcome[1] += f64::from(line.carry(at, PAYLOAD, true).is_some());
    }
    line.advance(6 * SECOND, &feeds.all, None);
    let mut by_group = 0.0;
    line.summarise(6 * SECOND, &feeds.all, &mut |arrived| match arrived {
        Arrived::Slice { count, delay, .. } => {
            outcome = [outcome[0] + f64::from(count.received), outcome[1], delay]
        }
        Arrived::Group(_, count) => by_group += f64::from(count.received),
        _ => {}
    });
    assert!((by_group - outcome[0]).abs() <= 1.0);
    outcome
}

#[test]
fn a_fluid_line_carries_and_delays_what_one_of_packets_does() {
    let plain = LineKind::default();
    let bucket = Some(Duration::from_millis(100));
    for kind in [
        LineKind { loss: 0.05, burst: 3.0, ..plain.clone() },
        LineKind { bucket, ..plain.clone() },
        LineKind { bucket, buffer: Duration::ZERO, ..plain.clone() },
        plain,
    ] {
        assert!(kind.can_be_summarised());
        let topology =
            Topology { line_kinds: vec![kind.clone()], ..Topology::simple(1, 50_000_000) };
        for (multicast, unicast) in [(FULL / 2, 7), (FULL + 1, 0), (2 * FULL, 0), (FULL - 3, 29)] {
            let [packets, fluid] =
                [as_packets, as_fluid].map(|it| it(&topology, multicast, unicast));
            let case =
                format!("{packets:?} and {fluid:?} of {multicast} and {unicast} on {kind:?}");
            assert!(
                ((fluid[0] + fluid[1]) / (packets[0] + packets[1]) - 1.0).abs() < 0.015,
                "{case}"
            );
            assert!((fluid[2] - packets[2]).abs() < 0.002, "{case}");
        }
    }
}

#[test]
fn unicast_that_overfills_a_line_costs_both_itself_and_multicast() {
    let [multicast, unicast, _] = as_fluid(&Topology::simple(1, 50_000_000), FULL, FULL / 4);
    let sent = SLICES as f64 * f64::from(FULL);
    for share in [multicast / sent, 4.0 * unicast / sent] {
        assert!((0.75..0.87).contains(&share), "{multicast} and {unicast}");
    }
}

/// What a line tells in 4 s of a channel that is sent in the 2 s from slice 100: the packets that
/// came, and the longest that it was behind. The reports of these slices all come at their end.
fn told(late: Range<u64>) -> (u32, Duration) {
    let fabric = Fabric::on_one_host(Topology::simple(1, 50_000_000), ([127, 0, 0, 1], 0).into());
    let (mailbox, switch) = (Mailbox::default(), Waker::new().unwrap());
    let mut lines = SummaryLines::new(fabric.into(), vec![0], mailbox.clone(), switch);
    let flow = Flow { group: Ipv4Addr::new(232, 0, 0, 1), source: Ipv4Addr::LOCALHOST };
    lines.attach(0, time(0));
    lines.set_sources(0, time(0), flow.group.into(), Some(&[flow.source.into()]));
    let (mut unsent, mut packets, mut behind) = (Vec::new(), 0, Duration::ZERO);
    for slice in 50..250 {
        let (now, next) = (time(slice * SLICE), slice + 1);
        if (100..200).contains(&next) {
            let tallies = vec![(0, Tally { slice: next, arrived: FULL / 2, lost: 0, delay: 0 })];
            let news = news(flow, tallies);
            let report =
                TallyReport { flows: vec![news], open_slice: (next < 199).then_some(next + 1) };
            unsent.push(ToLines::Tallies(0, report.into()));
        }
        if !late.contains(&slice) {
            mailbox.lock().to_lines.append(&mut unsent);
        }
        lines.exchange(now, |_, _| {});
        lines.receive(0, now, |arrived| match arrived {
            Arrived::Slice { count, .. } => packets += count.received,
            Arrived::UnknownFrom(from) => behind = behind.max(now - from),
            _ => {}
        });
    }
    (packets, behind)
}

#[test]
fn a_line_waits_for_tallies_that_are_late_and_not_for_a_channel_that_has_stopped() {
    assert_eq!(told(0..0), (100 * FULL / 2, Duration::ZERO));
    assert_eq!(told(120..182), (100 * FULL / 2, Duration::from_millis(1200)));
}

#[test]
fn a_line_that_waits_for_tallies_carries_no_more_unicast_than_its_rate() {
    let topology = Topology::simple(1, 50_000_000);
    let mut line = FluidDownlink::new(&topology, 0, SECOND);
    let offered = 5 * u64::from(FULL);
    let times = (0..SLICES * offered).map(|number| SECOND + number * SLICE / offered);
    let carried = times.filter_map(|at| line.carry(at, PAYLOAD, false)).count() as f64;
    let as_packets = as_packets(&topology, 0, 5 * FULL)[1];
    assert!((carried / as_packets - 1.0).abs() < 0.015, "{carried} for {as_packets}");
}

#[test]
fn a_fluid_line_carries_no_more_than_its_wifi() {
    for (air_bps, fading, share) in
        [(100_000_000, 0.3, 1.0), (25_000_000, 0.0, 0.5), (25_000_000, 0.4, 0.4)]
    {
        let kind =
            LineKind { wifi: Some(Wifi { fading, ..Wifi::new(air_bps) }), ..LineKind::default() };
        assert!(kind.can_be_summarised());
        let topology = Topology { line_kinds: vec![kind], ..Topology::simple(1, 50_000_000) };
        let carried = as_fluid(&topology, FULL, 0)[0] / (SLICES as f64 * f64::from(FULL));
        assert!((carried - share).abs() < 0.02 + fading / 10.0, "{carried} at {air_bps}");
    }
}

/// The share of its channel that a line gets in a minute, and its packets' mean delay in seconds.
type Fared = [f64; 2];
const MINUTE: Range<u64> = 500..3500;

/// Three lines are below the link, and take two channels of `FULL` packets a slice between them.
fn below_a_fluid(link: &Link, change: Option<Change>) -> Fared {
    let mut topology = Topology::simple(1, 100_000_000);
    topology.links.push(link.clone());
    topology.lines = vec![Line { link: 1, ..topology.lines[0] }; 3];
    topology.summarised.push(0..3);
    topology.summarised_links = 1;
    let fabric = Fabric::on_one_host(topology, ([127, 0, 0, 1], 0).into());
    let (mailbox, switch) = (Mailbox::default(), Waker::new().unwrap());
    let mut lines = SummaryLines::new(fabric.into(), vec![0, 1, 2], mailbox.clone(), switch);
    let flows =
        [0, 1].map(|it| Flow { group: Ipv4Addr::new(232, 0, 0, it), source: Ipv4Addr::LOCALHOST });
    for (line, flow) in [0, 0, 1].map(|it| flows[it]).into_iter().enumerate() {
        lines.attach(line, time(0));
        lines.set_sources(line, time(0), flow.group.into(), Some(&[flow.source.into()]));
    }
    mailbox.lock().to_lines.extend(change.map(|it| ToLines::ChangeLinks(vec![1], ChangeId(0), it)));
    let mut sums = [0.0; 2];
    for slice in 0..MINUTE.end {
        let tally = (0, Tally { slice: slice + 1, arrived: FULL, lost: 0, delay: 0 });
        let report =
            TallyReport { flows: flows.map(|it| news(it, vec![tally])).into(), open_slice: None };
        mailbox.lock().to_lines.push(ToLines::Tallies(0, report.into()));
        lines.exchange(time(slice * SLICE), |_, _| {});
        for line in 0..3 {
            lines.receive(line, time(slice * SLICE), |arrived| {
                if let (0, true, Arrived::Slice { count, delay, .. }) =
                    (line, MINUTE.contains(&slice), arrived)
                {
                    sums = [
                        sums[0] + f64::from(count.received),
                        sums[1] + f64::from(count.received) * delay,
                    ];
                }
            });
        }
    }
    [sums[0] / (MINUTE.count() as f64 * f64::from(FULL)), sums[1] / sums[0] - 0.001]
}

/// The packets are sent in bursts this far apart.
fn below_packets(link: &Link, change: Option<Change>, bursts: Nanos) -> Fared {
    let mut links = SharedLinks::new(1, &[Link::new(None, 10_000_000_000), link.clone()]);
    links.change(1, 0, change);
    let (route, each, mut sums) = (links.route([1].into_iter()), 2 * u64::from(FULL), [0.0; 2]);
    for number in 0..MINUTE.end * each {
        let sent = time((number * SLICE / each).next_multiple_of(bursts));
        links.down(&route, sent, PAYLOAD, true, |_, at| {
            if MINUTE.contains(&(number / each)) {
                sums = [sums[0] + 1.0, sums[1] + (at - sent).as_secs_f64()];
            }
        });
    }
    [sums[0] / (MINUTE.count() as f64 * each as f64), sums[1] / sums[0]]
}

#[test]
fn a_summarised_link_loses_and_delays_what_one_of_packets_does() {
    let plain = |rate_bps| Link { delay: Duration::from_millis(3), ..Link::new(Some(0), rate_bps) };
    let crowded = |rate_bps, count, activity| Link {
        neighbours: vec![Neighbours {
            count,
            line_bps: 100_000_000,
            control: Rival::Cubic,
            activity,
        }],
        ..plain(rate_bps)
    };
    for (link, change) in [
        (plain(120_000_000), None),
        (plain(80_000_000), None),
        (plain(120_000_000), Some(Change::Rate { factor: 0.5 })),
        (plain(120_000_000), Some(Change::Loss { loss: 0.02, burst: None })),
        (crowded(400_000_000, 2, Activity::Endless), None),
        (crowded(200_000_000, 4, Activity::Endless), None),
        (crowded(120_000_000, 10, Activity::Endless), None),
    ] {
        // Beside TCP, what a channel loses depends much on its bursts, which a fluid does not have.
        let [even, bunched] = [1, 2 * MILLISECOND].map(|it| below_packets(&link, change, it));
        let fluid = below_a_fluid(&link, change);
        let case = format!("{fluid:?} for {even:?} and {bunched:?} on {link:?} with {change:?}");
        assert!((bunched[0] - 0.002..even[0] + 0.002).contains(&fluid[0]), "{case}");
        assert!((fluid[1] - even[1]).abs() < 0.001 + even[1] / 20.0, "{case}");
    }
}

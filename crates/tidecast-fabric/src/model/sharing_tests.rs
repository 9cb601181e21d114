//! How a download shares a home's line, its air and a link with others.

use std::net::Ipv4Addr;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::{
    Activity, Addressee, Change, Household, LineKind, Link, LinkCounters, Neighbours, Queuing,
    Rival, SharedLinks, TcpDownload, Wifi,
};

const MBIT: u64 = 1_000_000;
/// 10,000 bits on the wire.
const PAYLOAD: usize = 1222;
const SECONDS: u64 = 40;
const UNICAST: Addressee = Addressee::Device { device: 0, flow: 0 };

/// A packet is its flow, and when it was sent.
type Packet = (usize, Time);
type Home = Household<Packet>;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn group(nth: u8) -> Addressee {
    Addressee::Group(Ipv4Addr::new(232, 0, 0, nth))
}

fn home(mbit: u64, kind: LineKind) -> Home {
    Household::new(1, mbit * MBIT, &kind)
}

/// Offers even flows of so many Mbit/s, and gives the Mbit/s that arrived of each, and its mean delay in milliseconds.
fn offer<const N: usize>(
    mbit: [u64; N],
    mut send: impl FnMut(Packet) -> Vec<(Time, Packet)>,
) -> [(f64, f64); N] {
    let times = |flow: usize| {
        let gap = Duration::from_secs(1) / (100 * mbit[flow] as u32);
        // Multiples of the golden ratio keep the flows out of step.
        (0..100 * mbit[flow] * SECONDS).map(move |nth| {
            (gap.mul_f64(nth as f64 + (nth as f64 * 0.618_034 + flow as f64 / 3.0).fract()), flow)
        })
    };
    let mut packets = Vec::from_iter((0..N).flat_map(times));
    packets.sort_unstable();
    let mut sums = [(0.0, 0.0); N];
    for (sent, flow) in packets {
        for (at, (flow, Time(sent))) in send((flow, Time(sent))) {
            sums[flow] = (sums[flow].0 + 1.0, sums[flow].1 + (at.0 - sent).as_secs_f64());
        }
    }
    sums.map(|(count, delay)| (count / 100.0 / SECONDS as f64, 1e3 * delay / count))
}

fn load<const N: usize>(home: &mut Home, flows: [(Addressee, u64); N]) -> [(f64, f64); N] {
    offer(flows.map(|flow| flow.1), |packet @ (flow, sent)| {
        let at_once = home.down_to(sent, PAYLOAD, flows[flow].0, || packet).map(|at| (at, packet));
        at_once.into_iter().chain(std::iter::from_fn(|| home.poll(sent))).collect()
    })
}

#[track_caller]
fn assert_near(value: f64, expected: f64, margin: f64) {
    assert!((value - expected).abs() <= margin, "{value} is not near {expected}");
}

fn wifi(wifi: Wifi) -> Home {
    home(1000, LineKind { wifi: Some(wifi), delay: Duration::ZERO, ..LineKind::default() })
}

fn basic_rate() -> Wifi {
    Wifi { basic_rate_bps: Some(6 * MBIT), ..Wifi::new(48 * MBIT) }
}

#[test]
fn multicast_at_the_basic_rate_displaces_eight_times_as_much_unicast() {
    let fair = Wifi { fair: true, ..basic_rate() };
    let [multicast, unicast] = load(&mut wifi(fair), [(group(0), 2), (UNICAST, 60)]);
    assert_near(multicast.0, 2.0, 0.01);
    assert_near(unicast.0, 48.0 - 8.0 * 2.0, 0.3);
    let [multicast, unicast] = load(&mut wifi(fair), [(group(0), 20), (UNICAST, 60)]);
    assert_near(multicast.0, 3.0, 0.1);
    assert_near(unicast.0, 24.0, 0.3);
}

#[test]
fn converted_multicast_costs_the_air_what_unicast_does_and_is_neither_held_nor_lost() {
    let converting = Wifi { dtim: Some(ms(300)), multicast_loss: 0.5, ..Wifi::new(48 * MBIT) };
    let [multicast, unicast] = load(&mut wifi(converting), [(group(0), 30), (UNICAST, 15)]);
    assert_near(multicast.0 + unicast.0, 45.0, 0.001);
    assert!(multicast.1 < 1.0, "{multicast:?}");
}

#[test]
fn held_multicast_waits_for_a_beacon_which_takes_only_so_much() {
    let holding = Wifi { dtim: Some(ms(200)), basic_rate_bps: Some(24 * MBIT), ..basic_rate() };
    let [multicast, unicast] = load(&mut wifi(holding), [(group(0), 1), (UNICAST, 1)]);
    assert_near(multicast.1, 104.0, 3.0);
    assert!(unicast.1 < 1.0, "{unicast:?}");
    let lossy = Wifi { multicast_loss: 0.25, ..holding };
    assert_near(load(&mut wifi(lossy), [(group(0), 20)])[0].0, 0.75 * 128.0 * 5.0 / 100.0, 0.1);
}

#[test]
fn fading_air_carries_its_mean_rate() {
    let fading = Wifi { fading: 0.6, ..Wifi::new(50 * MBIT) };
    let [(mbit, _)] = load(&mut wifi(fading), [(UNICAST, 60)]);
    assert_near(mbit, fading.mean_rate_bps() / 1e6, 3.0);
}

#[test]
fn a_fair_queue_delays_and_drops_only_the_largest_flow_and_codel_shortens_its_wait() {
    let flows = |queuing| {
        let kind = LineKind { queuing, buffer: ms(400), ..LineKind::default() };
        load(&mut home(50, kind), [(group(0), 28), (group(1), 16), (UNICAST, 8)])
    };
    assert!(flows(Queuing::Fifo).iter().all(|flow| flow.1 > 300.0));
    let [fair, with_codel] = [Queuing::Fq, Queuing::FqCodel].map(flows);
    for [large, middling, small] in [fair, with_codel] {
        assert_near(large.0, 26.0, 0.6);
        assert_near(middling.0 + small.0, 24.0, 0.001);
        assert!(middling.1.max(small.1) < 6.0, "{middling:?} {small:?}");
    }
    assert!(fair[0].1 > 600.0 && with_codel[0].1 < 100.0, "{fair:?} {with_codel:?}");
}

#[test]
fn a_game_lags_beside_cubic_unless_the_queue_has_codel() {
    let beside_cubic = |queuing| {
        let (rival, game_bps) = (Some(Rival::Cubic), Some(100_000));
        let kind = LineKind { queuing, buffer: ms(300), rival, game_bps, ..LineKind::default() };
        let mut home = home(20, kind);
        load(&mut home, [(UNICAST, 1)]);
        assert!(home.counters().rival_share > 0.85, "{:?}", home.counters());
        home.counters().game.unwrap()
    };
    let [plain, codel, fair] = [Queuing::Fifo, Queuing::Codel, Queuing::FqCodel].map(beside_cubic);
    assert!(plain.median_lag > ms(200) && plain.late_share > 0.9, "{plain:?}");
    assert!(codel.p99_lag < ms(15) && codel.p99_lag > ms(3), "{codel:?}");
    // It waits only for one packet of each other flow.
    assert_eq!((fair.worst_lag, fair.loss), (ms(1), 0.0));
}

#[test]
fn a_video_keeps_its_quality_while_there_is_room_then_lowers_it_and_at_last_stalls() {
    let beside = |mbit| {
        let mut home = home(50, LineKind { video_bps: Some(15 * MBIT), ..LineKind::default() });
        load(&mut home, [(group(0), mbit)]);
        home.counters().video.unwrap()
    };
    let [room, tight, none] = [20, 42, 75].map(beside);
    assert_eq!((room.quality, room.stalled, tight.stalled), (1.0, ms(0), ms(0)));
    assert!((0.3..0.8).contains(&tight.quality) && tight.slowest_segment > ms(4000), "{tight:?}");
    assert!(none.stalled > ms(10_000) && none.loss > 0.1, "{none:?}");
}

#[test]
fn a_group_stays_until_the_last_console_of_the_home_has_left_it() {
    let (mut home, group) = (home(50, LineKind::default()), Ipv4Addr::new(232, 0, 0, 1));
    let source = Ipv4Addr::LOCALHOST;
    (0..2).for_each(|console| home.join(Time(ms(0)), console, group, vec![source]));
    let flows = [0, 1].map(|console| {
        home.leave(Time(ms(1000 + 1000 * console as u64)), console, |_| true);
        home.advance(Time(ms(1500 + 1000 * console as u64)));
        home.flows().count()
    });
    assert_eq!(flows, [1, 0]);
}

#[test]
fn what_comes_for_a_stopped_console_is_counted() {
    let mut home = Household::new(1, 50 * MBIT, &LineKind::default());
    home.down(Time(ms(0)), PAYLOAD, true);
    home.change(0, Some(Change::Unwatched));
    home.down(Time(ms(1)), PAYLOAD, true);
    assert_eq!(home.counters().unheard_bytes, 1250);
}

fn crowded(control: Rival, activity: Activity) -> Link {
    let neighbours = vec![Neighbours { count: 4, line_bps: 10 * MBIT, control, activity }];
    Link { neighbours, ..Link::new(None, 50 * MBIT) }
}

/// The Mbit/s of an even multicast flow that crosses the link, and of the neighbours.
fn shares(link: Link, mbit: u64) -> (f64, f64) {
    let mut links = SharedLinks::new(1, &[link]);
    let route = links.route([0].into_iter());
    let [(own, _)] = offer([mbit], |packet @ (_, sent)| {
        let mut arrives = Vec::new();
        links.down(&route, sent, PAYLOAD, true, |_, at| arrives.push((at, packet)));
        arrives
    });
    let LinkCounters { neighbour_bytes, neighbour_time, .. } = links.counters()[0];
    (own, neighbour_bytes as f64 * 8e-6 / neighbour_time.as_secs_f64())
}

#[test]
fn neighbours_give_way_to_multicast_unless_it_is_in_the_lower_class() {
    for control in [Rival::Cubic, Rival::Bbr] {
        let link = crowded(control, Activity::Endless);
        let (_, alone) = shares(link.clone(), 1);
        assert_near(alone, 39.0, 1.5);
        let (own, theirs) = shares(link.clone(), 30);
        assert!(own > 27.0 && (own + theirs - 50.0).abs() < 1.0, "{control:?}: {own} {theirs}");
        let (own, theirs) = shares(Link { lower_effort: true, ..link }, 30);
        assert_near(theirs, alone, 0.1);
        assert_near(own, 50.0 - alone, 0.7);
    }
}

#[test]
fn beside_as_many_downloads_by_tcp_neighbours_keep_about_half_until_those_end() {
    let link = crowded(Rival::Cubic, Activity::Endless);
    let kept = |bytes, changes: &[_]| {
        let downloads = [TcpDownload { at: ms(7000), line_bps: 10 * MBIT, bytes }; 4];
        SharedLinks::neighbours_beside_tcp((1, 0, &link), &downloads, changes, ms(80_000)) as f64
            / 1e7
    };
    assert_near(kept(1 << 40, &[]), 25.0, 4.0);
    assert_near(kept(1 << 20, &[]), 39.5, 1.0);
    let narrowed = [(ms(0)..ms(47_000), Change::Rate { factor: 0.4 })];
    assert_near(kept(1, &narrowed), (20.0 + 40.0) / 2.0, 1.0);
}

#[test]
fn neighbours_who_rest_or_watch_videos_take_only_what_they_need() {
    let spells = Activity::Spells { on: ms(1000), off: ms(3000) };
    assert_near(shares(crowded(Rival::Cubic, spells), 1).1, 9.0, 4.0);
    let video = Activity::Video { best_bps: 5 * MBIT };
    assert_near(shares(crowded(Rival::Bbr, video), 1).1, 4.0 * 5.0 * 1500.0 / 1448.0, 0.7);
}

//! What real lines and gateways do, through the model that the simulation uses.

use std::net::Ipv4Addr;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::throttle::Throttle;
use super::{MILLISECOND, SECOND};
use crate::{Change, ChangeId, Household, LineKind};

/// 1,000 bytes on the wire, which take a millisecond at `RATE`.
const PAYLOAD: usize = 972;
const RATE: u64 = 8_000_000;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn home(kind: LineKind) -> Household {
    Household::new(1, RATE, &LineKind { delay: Duration::ZERO, ..kind })
}

/// When each of `count` packets, sent `gap` apart, arrives.
fn offer(home: &mut Household, count: u32, gap: Duration) -> Vec<Option<Duration>> {
    (0..count).map(|nth| home.down(Time(gap * nth), PAYLOAD, true).map(|at| at.0)).collect()
}

fn shaped(buffer: Duration) -> Household {
    home(LineKind { bucket: Some(ms(20)), buffer, ..LineKind::default() })
}

#[test]
fn a_bucket_passes_a_burst_at_wire_speed_and_queues_the_rest() {
    let arrivals = Vec::from_iter(offer(&mut shaped(ms(30)), 100, ms(0)).into_iter().flatten());
    assert_eq!(arrivals.len(), 20 + 31);
    assert_eq!(arrivals[19].as_micros(), 64, "20 packets at 2.5 Gbit/s");
    assert_eq!([arrivals[20], arrivals[50]].map(|at| at.as_millis()), [1, 31]);
}

#[test]
fn a_policer_drops_the_excess_and_delays_nothing() {
    let (mut home, gap) = (shaped(ms(0)), Duration::from_micros(800));
    let arrivals = offer(&mut home, 10_000, gap);
    assert_eq!(arrivals.iter().flatten().count(), 8018, "the rate and one bucket");
    assert!(
        (0..).zip(arrivals).all(|(nth, at)| at.is_none_or(|at| (at - gap * nth).as_micros() < 4))
    );
    assert_eq!(home.counters().queue_delay, ms(0));
}

#[test]
fn queue_delay_is_the_mean_wait_over_time() {
    let mut home = shaped(ms(250));
    offer(&mut home, 120, ms(0));
    home.down(Time(ms(1000)), PAYLOAD, true);
    assert_eq!(home.counters().queue_delay, ms(5), "50 ms on average, for a tenth of the time");
}

#[test]
fn a_batch_has_one_arrival_time() {
    let mut home = home(LineKind { batch: ms(4), ..LineKind::default() });
    let mut arrivals = Vec::from_iter(offer(&mut home, 400, ms(1)).into_iter().flatten());
    assert!((1..).zip(&arrivals).all(|(nth, at)| (ms(nth)..ms(nth + 4)).contains(at)));
    arrivals.dedup();
    assert!(arrivals.windows(2).all(|pair| pair[1] - pair[0] == ms(4)));
}

#[test]
fn jitter_is_bounded_and_keeps_order_both_ways() {
    let mut home =
        Household::new(1, 100 * RATE, &LineKind { jitter: ms(3), ..LineKind::default() });
    let down = offer(&mut home, 1000, ms(1));
    let up = (0..1000).map(|nth| home.up(Time(ms(nth)), 100).map(|at| at.0)).collect();
    for arrivals in [down, up] {
        assert!(arrivals.is_sorted());
        let delays = (0..).zip(arrivals).map(|(nth, at)| (at.unwrap() - ms(nth)).as_micros() / 100);
        assert_eq!(
            (delays.clone().min(), delays.max().map(|most| most.min(79))),
            (Some(50), Some(79))
        );
    }
}

#[test]
fn spells_have_their_share_and_length_and_hit_both_ways() {
    let kind = LineKind { loss: 0.1, burst_time: Some(ms(60)), ..LineKind::default() };
    let mut home = Household::new(1, 10_000 * RATE, &kind);
    let lost =
        |nth| [home.down(Time(ms(nth)), 0, true).is_none(), home.up(Time(ms(nth)), 0).is_none()];
    let lost: Vec<_> = (0..1_000_000).map(lost).collect();
    let bad = lost.iter().filter(|[down, _]| *down).count();
    let spells = lost.windows(2).filter(|pair| !pair[0][0] && pair[1][0]).count();
    assert!(
        (90_000..110_000).contains(&bad) && (55..66).contains(&(bad / spells)),
        "{bad} in {spells}"
    );
    assert!(lost.iter().filter(|[down, up]| down != up).count() < 5);
}

#[test]
fn packets_over_the_mtu_vanish_both_ways() {
    let (mut home, now) = (home(LineKind { mtu: 1400, ..LineKind::default() }), Time(ms(0)));
    let fates = [1372, 1373]
        .map(|size| (home.down(now, size, true).is_some(), home.up(now, size).is_some()));
    assert_eq!(fates, [(true, true), (false, false)]);
}

fn group(nth: u8) -> Ipv4Addr {
    Ipv4Addr::new(232, 0, 0, nth)
}

fn source(nth: u8) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 0, nth)
}

/// For sources 1 to 3 of a group, whether it comes down the line and is wanted.
fn carried(home: &mut Household, at: u64, nth: u8) -> [Option<bool>; 3] {
    home.advance(Time(ms(at)));
    [1, 2, 3].map(|from| home.carries(source(from), group(nth)))
}

#[test]
fn a_group_and_each_source_take_an_entry_in_the_order_given() {
    let mut home = home(LineKind { max_entries: Some(6), ..LineKind::default() });
    (1..=3).for_each(|nth| home.join(Time(ms(0)), 0, group(nth), [3, 1, 2].map(source).to_vec()));
    assert_eq!(carried(&mut home, 20, 1), [Some(true); 3]);
    assert_eq!(carried(&mut home, 20, 2), [None, None, Some(true)]);
    assert_eq!(carried(&mut home, 20, 3), [None; 3]);
}

#[test]
fn a_change_of_sources_disturbs_only_those_that_change() {
    let mut home = home(LineKind { leave_delay: ms(2000), ..LineKind::default() });
    home.join(Time(ms(0)), 0, group(1), vec![source(1), source(2)]);
    home.advance(Time(ms(20)));
    home.join(Time(ms(1000)), 0, group(1), vec![source(2), source(3)]);
    assert_eq!(carried(&mut home, 1019, 1), [Some(false), Some(true), None]);
    assert_eq!(carried(&mut home, 2999, 1), [Some(false), Some(true), Some(true)]);
    assert_eq!(carried(&mut home, 3000, 1), [None, Some(true), Some(true)]);
    assert_eq!(home.counters().membership_changes, 2);
}

#[test]
fn lost_joins_and_leaves_are_repeated_and_then_repaired() {
    let kind = LineKind { igmp_loss: 0.5, ..LineKind::default() };
    let mut changed = [[0; 3]; 2];
    for seed in 0..2000 {
        let mut home = Household::new(seed, RATE, &kind);
        home.join(Time(ms(0)), 0, group(1), vec![source(1)]);
        for (count, at) in changed[0].iter_mut().zip([20, 1020, 125_020]) {
            *count += u32::from(carried(&mut home, at, 1)[0].is_some());
        }
        home.leave(Time(ms(200_000)), 0, |_| true);
        for (count, at) in changed[1].iter_mut().zip([20, 1020, 125_020]) {
            *count += u32::from(carried(&mut home, 200_000 + at, 1)[0].is_none());
        }
    }
    for [first, repeat, query] in changed {
        assert!(
            first.abs_diff(1000) < 70 && repeat.abs_diff(1500) < 70 && query == 2000,
            "{changed:?}"
        );
    }
}

#[test]
fn a_throttled_port_takes_its_rate_until_that_is_undone() {
    let mut port = Throttle::default();
    let taken = |port: &mut Throttle, from| {
        (0..10_000).filter(|nth| port.admits(from + nth * MILLISECOND)).count()
    };
    port.changes.add(ChangeId(0), Change::Throttle { packets_per_second: 100.0 });
    assert_eq!(taken(&mut port, 0), 1002);
    port.changes.add(ChangeId(1), Change::Throttle { packets_per_second: 0.0 });
    assert_eq!(taken(&mut port, 10 * SECOND), 0);
    [0, 1].into_iter().for_each(|id| assert!(port.changes.remove(ChangeId(id))));
    assert_eq!(taken(&mut port, 20 * SECOND), 10_000);
}

#[test]
fn an_unheard_home_keeps_what_it_left_and_gets_nothing_new_until_it_is_heard_again() {
    let [source, old, new] = [[198, 18, 0, 1], [232, 0, 0, 1], [232, 0, 0, 2]].map(Ipv4Addr::from);
    let mut home = home(LineKind::default());
    home.join(Time(ms(0)), 0, old, vec![source]);
    home.advance(Time(ms(100)));
    home.set_unheard(Time(ms(100)), true);
    home.leave(Time(ms(200)), 0, |_| true);
    home.join(Time(ms(200)), 0, new, vec![source]);
    home.advance(Time(ms(9000)));
    assert_eq!(Vec::from_iter(home.flows()), [(source, old)]);
    home.set_unheard(Time(ms(9000)), false);
    home.advance(Time(ms(9100)));
    assert_eq!(Vec::from_iter(home.flows()), [(source, new)]);
}

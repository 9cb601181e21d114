//! The controller in a closed loop, with a model of the line, the edge and an ideal planner.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::train::tests::{Line, WIRE};
use super::*;

const BITS: f64 = 11_000.0;
const TICK: f64 = 1e-4;
const ROUND_TRIP: f64 = 0.02;
const SHAPER: Line = Line { bucket: 80.0, queue: 80.0, ..WIRE };

#[derive(Clone)]
struct Home {
    line: Line,
    leave_delay: f64,
    loss: f64,
    /// Whether the edge sends trains.
    probes: bool,
    /// When a download with additive increase and multiplicative decrease shares the line.
    rival: Range<f64>,
    /// When the line has half its rate.
    halved: Range<f64>,
    /// When the planner changes every channel for another.
    switch_at: f64,
}

const HOME: Home = Home {
    line: SHAPER,
    leave_delay: 0.01,
    loss: 0.0,
    probes: true,
    rival: 0.0..0.0,
    halved: 0.0..0.0,
    switch_at: f64::MAX,
};

/// One second. Rates are shares of the line's full rate.
#[derive(Clone, Copy, Debug, Default)]
struct Second {
    received: f64,
    dropped: f64,
    probed: f64,
    rival: f64,
    longest_queue: f64,
}

enum Packet {
    Channel(Arrival),
    Probe(ProbePacket),
}

/// Plays a home for `length` seconds.
fn play(home: Home, length: usize) -> (Vec<Second>, RateController) {
    let lines = Lines {
        slowest_bps: 10e6,
        fastest_bps: 200e6,
        least_channel_bps: 1e6,
        packet_bits: BITS,
        object_bits: 2e9,
    };
    let (mut rate, mut line, mut rng) =
        (RateController::new(lines, 0), home.line, SmallRng::seed_from_u64(1));
    let mut seconds = vec![Second::default(); length];
    let mut coming = VecDeque::<(f64, Packet)>::new();
    let mut train: Option<(Probe, f64, u32)> = None;
    // The one joined channel: its number, rate, next packet and packets lost. Then what was left.
    let (mut channel, mut joined, mut next, mut unseen) = (0, 0.0, 0.0, 0);
    let (mut leaving, mut left_at, mut next_stray) = (0.0_f64, -9.0, 0.0_f64);
    let (mut window, mut next_rival, mut halved_at) = (10.0_f64, 0.0_f64, 0.0);
    let share = WIRE.rate.recip();

    for tick in 0..(length as f64 / TICK) as usize {
        let now = tick as f64 * TICK;
        let (time, second) = (Time(Duration::from_secs_f64(now)), &mut seconds[now as usize]);
        line.rate = WIRE.rate * if home.halved.contains(&now) { 0.5 } else { 1.0 };
        let queue = (line.full_at - line.bucket / line.rate - now).max(0.0);
        second.longest_queue = second.longest_queue.max(queue);

        while let Some((at, packet)) = coming.pop_front_if(|(at, _)| *at <= now) {
            match packet {
                Packet::Channel(arrival) => rate.on_channel_packet(Arrival { at, ..arrival }),
                Packet::Probe(packet) => {
                    assert!(rate.on_probe_packet(Time(Duration::from_secs_f64(at)), &packet))
                }
            }
        }
        let is_leaving = |delay: Duration| now - left_at < delay.as_secs_f64();
        let leaving_bps = if is_leaving(SLOW_LEAVE) { leaving } else { 0.0 };
        let last_leave = Time(Duration::from_secs_f64(left_at.max(0.0)));
        rate.update(
            time,
            Load { joined_bps: joined, flowing_bps: joined, leaving_bps, last_leave },
        );
        let wanted = if (home.switch_at..home.switch_at + TICK).contains(&now) {
            0.0
        } else {
            rate.channels_bps()
        };
        if wanted < joined || (wanted > joined && !is_leaving(rate.leave_delay())) {
            if wanted < joined {
                (leaving, left_at) = (joined - wanted, now);
            }
            (channel, joined, next) = (channel + 1, wanted, now);
        }
        if let Some(probe) = rate.poll_probe() {
            train = Some((
                Probe { packets: if home.probes { probe.packets } else { 1 }, ..probe },
                now + ROUND_TRIP,
                0,
            ));
        }

        while joined > 0.0 && next <= now {
            (next, unseen) = (next + BITS / joined, unseen + 1);
            match line.carry(now).filter(|_| !rng.random_bool(home.loss)) {
                Some(at) => {
                    let sent = std::mem::take(&mut unseen);
                    coming.push_back((
                        at,
                        Packet::Channel(Arrival { channel, at, spacing: BITS / joined, sent }),
                    ));
                    second.received += share;
                }
                None => second.dropped += share,
            }
        }
        while now - left_at < home.leave_delay && next_stray <= now {
            next_stray = next_stray.max(now - TICK) + BITS / leaving;
            line.carry(now);
        }
        while let Some((probe, began, index)) = &mut train
            && *index < probe.packets
            && now
                >= *began
                    + f64::from(index.saturating_sub(probe.head)) * BITS / probe.rate_bps as f64
        {
            let (is_last, sent_micros) =
                (*index + 1 == probe.packets, ((now - *began).max(0.0) * 1e6) as u32);
            let packet = ProbePacket { token: probe.token, index: *index, is_last, sent_micros };
            *index += 1;
            if let Some(at) = line.carry(now).filter(|_| !rng.random_bool(home.loss)) {
                coming.push_back((at, Packet::Probe(packet)));
                second.probed += share;
            }
        }
        while home.rival.contains(&now) && next_rival <= now {
            next_rival = next_rival.max(now - TICK) + (ROUND_TRIP + queue) / window;
            if line.carry(now).is_some() {
                (window, second.rival) = (window + window.recip(), second.rival + share);
            } else if now - halved_at > ROUND_TRIP + queue {
                (window, halved_at) = ((window / 2.0).max(2.0), now);
            }
        }
    }
    (seconds, rate)
}

fn mean(seconds: &[Second], figure: fn(&Second) -> f64) -> f64 {
    seconds.iter().map(figure).sum::<f64>() / seconds.len() as f64
}

#[test]
fn it_fills_any_line_of_its_own_without_overfilling_it() {
    let policer = Line { queue: 0.0, ..SHAPER };
    let lines = [
        WIRE,
        SHAPER,
        policer,
        Line { bucket: 400.0, ..policer },
        Line { bucket: 400.0, queue: 1000.0, ..WIRE },
        Line { batch: 0.004, ..SHAPER },
    ];
    for (index, line) in lines.into_iter().enumerate() {
        let (seconds, _) = play(Home { line, ..HOME }, 20);
        let received = mean(&seconds, |second| second.received);
        assert!(received > 0.95, "line {index} was {received} full");
        assert!(mean(&seconds, |second| second.dropped) < 0.003, "line {index}: {seconds:?}");
        assert!(mean(&seconds, |second| second.probed) < 0.02, "line {index}: {seconds:?}");
        assert!(
            mean(&seconds[5..], |second| second.longest_queue) < 0.015,
            "line {index}: {seconds:?}"
        );
    }
}

#[test]
fn it_learns_how_long_leaves_take_without_losing_a_channels_packet() {
    for line in [WIRE, SHAPER, Line { bucket: 400.0, ..SHAPER }, Line { queue: 0.0, ..SHAPER }] {
        for (leave_delay, learnt) in [(0.01, FAST_LEAVE), (2.0, SLOW_LEAVE)] {
            let (seconds, rate) = play(Home { line, leave_delay, switch_at: 5.0, ..HOME }, 10);
            assert_eq!(rate.leave_delay(), learnt);
            assert!(mean(&seconds[1..], |second| second.dropped) < 0.001, "{seconds:?}");
        }
    }
}

#[test]
fn it_shares_the_line_with_another_download_and_then_takes_it_back() {
    for (queue, from) in [(80.0, 0.0), (80.0, 5.0), (1000.0, 0.0), (1000.0, 5.0)] {
        let (seconds, _) =
            play(Home { line: Line { queue, ..SHAPER }, rival: from..40.0, ..HOME }, 70);
        let (own, rival) = (
            mean(&seconds[20..40], |second| second.received),
            mean(&seconds[20..40], |second| second.rival),
        );
        assert!(own > 0.45 && rival > 0.38, "queue {queue} from {from}: {own} and {rival}");
        assert!(
            mean(&seconds[65..], |second| second.received) > 0.95,
            "queue {queue}: {seconds:?}"
        );
    }
}

#[test]
fn it_follows_a_line_that_slows_and_recovers() {
    let (seconds, _) = play(Home { halved: 5.0..20.0, leave_delay: 2.0, ..HOME }, 90);
    assert!(mean(&seconds[10..20], |second| second.received) > 0.44, "{:?}", &seconds[..20]);
    assert!(mean(&seconds[10..20], |second| second.dropped) < 0.04, "{:?}", &seconds[..20]);
    assert!(mean(&seconds[60..], |second| second.received) > 0.95);
}

#[test]
fn loss_that_is_not_congestion_does_not_starve_it() {
    for loss in [0.05, 0.2, 0.33] {
        let (seconds, _) = play(Home { loss, ..HOME }, 30);
        let received = mean(&seconds[10..], |second| second.received);
        assert!(received > 0.9 * (1.0 - loss), "{received} at a loss of {loss}");
    }
}

#[test]
fn it_finds_the_line_with_no_probes() {
    let (seconds, _) = play(Home { probes: false, ..HOME }, 20);
    assert!(mean(&seconds[8..], |second| second.received) > 0.93, "{seconds:?}");
}

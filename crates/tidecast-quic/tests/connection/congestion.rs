//! An edge that always has more to send, on the fabric's model of a home line.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_fabric::{Change, Household, LineKind, Rival};
use tidecast_wire::message::{Notice, Request, ToConsole};
use tidecast_wire::time::Time;

use crate::{End, Flight, dialled};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How often an edge's shard and a busy console wake.
const EDGE_TICK: Duration = ms(2);
const TICKS_PER_CONSOLE_WAKE: u32 = 4;

struct Transfer {
    now: Time,
    ticks: u32,
    ticks_per_wake: u32,
    ticks_per_send: u32,
    rate_bps: u64,
    line: Household,
    console: End,
    edge: End,
    down: VecDeque<(Time, Vec<u8>)>,
    up: VecDeque<(Time, Vec<u8>)>,
    /// Packets that the edge has sent.
    sent: usize,
    /// How much later than the others the next packet comes down.
    lateness: Box<dyn FnMut() -> Duration>,
}

impl Transfer {
    fn new(seed: u64, mbit: u64, kind: &LineKind) -> Self {
        let ((mut console, tls), now) = (dialled(), Time::default());
        let (mut edge, rate_bps) = (End::edge(tls), mbit * 1_000_000);
        // The handshake is not under test, so it takes the line's delay and loses nothing.
        edge.take::<Request>(now + kind.delay, console.send(now)).unwrap();
        console.take::<Notice>(now + 2 * kind.delay, edge.send(now + kind.delay)).unwrap();
        let last = console.send(now + 2 * kind.delay);
        let now = now + 3 * kind.delay;
        edge.take::<Request>(now, last).unwrap();
        let (line, (down, up)) = (Household::new(seed, rate_bps, kind), Default::default());
        Self {
            now,
            ticks: 0,
            ticks_per_wake: TICKS_PER_CONSOLE_WAKE,
            ticks_per_send: 1,
            rate_bps,
            line,
            console,
            edge,
            down,
            up,
            sent: 0,
            lateness: Box::new(Duration::default),
        }
    }

    /// Runs for `span`, and returns the share of the line that symbols took meanwhile.
    fn run(&mut self, span: Duration) -> f64 {
        let (end, before) = (self.now + span, self.console.block_bytes);
        while self.now < end {
            (self.now, self.ticks) = (self.now + EDGE_TICK, self.ticks + 1);
            if self.ticks.is_multiple_of(self.ticks_per_send) {
                self.step_edge();
            }
            if self.ticks.is_multiple_of(self.ticks_per_wake) {
                self.step_console();
            }
        }
        let bits = 8 * (self.console.block_bytes - before);
        bits as f64 / span.as_secs_f64() / self.rate_bps as f64
    }

    fn step_edge(&mut self) {
        while let Some((at, datagram)) = self.up.pop_front_if(|(at, _)| *at <= self.now) {
            self.edge.take::<Request>(at, Flight(vec![datagram])).unwrap();
        }
        let connection = self.edge.connection.as_mut().unwrap();
        while connection.has_room() {
            connection.send_data(&ToConsole::Block { block: 0, offset: 0, bytes: &[0; 2600] });
        }
        for datagram in self.edge.send(self.now).0 {
            self.sent += 1;
            if let Some(at) = self.line.down(self.now, datagram.len(), false) {
                let at = at + (self.lateness)();
                self.down.insert(self.down.partition_point(|it| it.0 <= at), (at, datagram));
            }
        }
    }

    fn step_console(&mut self) {
        while let Some((at, datagram)) = self.down.pop_front_if(|(at, _)| *at <= self.now) {
            self.console.take::<Notice>(at, Flight(vec![datagram])).unwrap();
        }
        for datagram in self.console.send(self.now).0 {
            self.up.extend(self.line.up(self.now, datagram.len()).map(|at| (at, datagram)));
        }
    }
}

fn line() -> LineKind {
    LineKind { delay: ms(10), ..LineKind::default() }
}

#[test]
fn a_line_is_filled_whether_its_losses_come_singly_or_in_bursts() {
    for (mbit, loss, burst) in [(20, 0.01, 1.0), (20, 0.08, 1.0), (3, 0.08, 4.0), (3, 0.05, 20.0)] {
        for seed in 0..3 {
            let share =
                Transfer::new(seed, mbit, &LineKind { loss, burst, ..line() }).run(ms(20_000));
            println!("{share} of {mbit} Mbit/s at {loss} in bursts of {burst}");
            assert!(share > 0.75 * (1.0 - loss), "{share} at {loss} in bursts of {burst}");
        }
    }
}

#[test]
fn a_long_run_fills_a_shaped_line_on_few_acknowledgements() {
    let mut acknowledgements = 0;
    let lines = [(10, 20), (10, 100), (50, 250)];
    for ((bucket, buffer), mbit, delay) in lines.into_iter().flat_map(|l| [(l, 6, 2), (l, 16, 15)])
    {
        let (bucket, buffer, delay) = (Some(ms(bucket)), ms(buffer), ms(delay));
        let kind = LineKind { bucket, buffer, delay, batch: ms(4), loss: 0.0005, ..line() };
        let mut transfer = Transfer::new(0, mbit, &kind);
        let (share, line) = (transfer.run(ms(40_000)), transfer.line.counters());
        let figures = format!(
            "{share:.3} of {mbit} Mbit/s, {bucket:?} and {buffer:?}: {} packets up, {} dropped, {:?}",
            line.upstream_packets, line.queue_drops, line.queue_delay
        );
        println!("{figures}");
        assert!(share > 0.92, "{figures}");
        acknowledgements += line.upstream_packets;
    }
    // One every 25 ms would be 1,600 a line.
    assert!(acknowledgements < 6 * 600, "{acknowledgements}");
}

#[test]
fn a_shaped_line_next_to_its_edge_is_not_flooded() {
    let mut worst = (1.0_f64, 0.0_f64);
    for (mbit, bucket, micros) in
        [(20, 26, 0), (20, 26, 500), (3, 20, 0), (3, 170, 0), (100, 5, 100), (100, 50, 1000)]
    {
        let (bucket, delay) = (Some(ms(bucket)), Duration::from_micros(micros));
        let kind = LineKind { bucket, buffer: ms(20), delay, ..line() };
        let mut transfer = Transfer { ticks_per_wake: 1, ..Transfer::new(0, mbit, &kind) };
        let share = transfer.run(ms(10_000));
        let dropped = transfer.line.counters().queue_drops as f64 / transfer.sent as f64;
        println!("{share:.3} of {mbit} Mbit/s, {bucket:?} at {delay:?}, {dropped:.3} dropped");
        worst = (worst.0.min(share), worst.1.max(dropped));
    }
    assert!(worst.0 > 0.9 && worst.1 < 0.1, "{worst:?}");
}

#[test]
fn an_edge_that_runs_only_every_6_ms_fills_a_line_that_loses_a_little() {
    let kind = LineKind { loss: 0.0005, jitter: ms(3), delay: ms(20), ..line() };
    let mut transfer = Transfer { ticks_per_send: 3, ..Transfer::new(0, 60, &kind) };
    let share = transfer.run(ms(10_000));
    assert!(share > 0.8, "{share}");
}

#[test]
fn a_deep_queue_stays_short() {
    for bucket in [None, Some(ms(20))] {
        let mut transfer = Transfer::new(0, 20, &LineKind { buffer: ms(250), bucket, ..line() });
        let (share, queue) = (transfer.run(ms(25_000)), transfer.line.counters().queue_delay);
        println!("{share}, with a queue of {queue:?}");
        assert!(share > 0.9 && queue < ms(25), "{share}, with a queue of {queue:?}");
    }
}

#[test]
fn a_fast_line_is_full_within_half_a_second() {
    let mut transfer = Transfer::new(0, 300, &line());
    transfer.run(ms(500));
    let share = transfer.run(ms(200));
    assert!(share > 0.9, "{share}");
}

#[test]
fn the_rate_follows_a_line_that_slows_and_recovers() {
    let mut transfer = Transfer::new(0, 40, &LineKind { buffer: ms(250), ..line() });
    transfer.run(ms(3000));
    transfer.line.change(0, Some(Change::Rate { factor: 0.1 }));
    transfer.run(ms(8000));
    assert!(transfer.down.back().is_some_and(|(at, _)| *at - transfer.now < ms(60)));
    transfer.line.change(0, None);
    transfer.run(ms(1500));
    let share = transfer.run(ms(1000));
    assert!(share > 0.85, "{share}");
}

#[test]
fn a_tcp_download_is_neither_starved_nor_starves_it() {
    for rival in [Rival::Reno, Rival::Cubic, Rival::Bbr] {
        for buffer in [ms(20), ms(250)] {
            let mut transfer =
                Transfer::new(0, 20, &LineKind { rival: Some(rival), buffer, ..line() });
            let shares = [transfer.run(ms(60_000)), transfer.line.counters().rival_share];
            println!("{shares:?} beside {rival:?}, {buffer:?}");
            assert!(
                shares.iter().all(|share| *share > 0.2),
                "{shares:?} beside {rival:?}, {buffer:?}"
            );
        }
    }
}

#[test]
fn an_outage_costs_few_packets_and_little_time_after_it() {
    let mut transfer = Transfer::new(0, 5, &line());
    transfer.run(ms(3000));
    transfer.line.change(0, Some(Change::Cut));
    let before = transfer.sent;
    transfer.run(ms(8000));
    assert!(transfer.sent - before <= 200, "{} packets", transfer.sent - before);
    transfer.line.change(0, None);
    transfer.run(ms(500));
    let share = transfer.run(ms(1000));
    assert!(share > 0.8, "{share}");
}

#[test]
fn a_line_that_was_slow_for_some_seconds_is_soon_refilled() {
    let share = |tenths: u64| {
        let mut transfer = Transfer::new(0, 40, &LineKind { buffer: ms(250), ..line() });
        transfer.run(ms(3000));
        transfer.line.change(0, Some(Change::Rate { factor: 0.1 }));
        transfer.run(ms(100 * tenths));
        transfer.line.change(0, None);
        transfer.run(ms(1500));
        transfer.run(ms(1000))
    };
    let shares = Vec::from_iter((60..120).step_by(5).map(share));
    assert!(shares.iter().all(|it| *it > 0.85), "{shares:?}");
}

#[test]
fn a_line_that_reorders_is_filled() {
    let orders = [(0.0, 0), (0.001, 10), (0.01, 30), (0.1, 10), (0.2, 3), (0.2, 10), (0.5, 5)];
    let mut worst: f64 = 1.0;
    for (mbit, delay, loss) in
        [(10, 10, 0.0), (100, 10, 0.0), (100, 2, 0.0), (100, 10, 0.01), (500, 5, 0.0)]
    {
        let shares = orders.map(|(late_share, by)| {
            let mut transfer =
                Transfer::new(0, mbit, &LineKind { delay: ms(delay), loss, ..line() });
            let mut rng = SmallRng::seed_from_u64(1);
            transfer.lateness = Box::new(move || ms(by) * rng.random_bool(late_share).into());
            transfer.run(ms(4000));
            transfer.run(ms(2000))
        });
        println!("{mbit} Mbit/s, {delay} ms, loss of {loss}: {shares:.2?}");
        worst = shares.into_iter().fold(worst, f64::min);
    }
    assert!(worst > 0.85, "{worst}");
}

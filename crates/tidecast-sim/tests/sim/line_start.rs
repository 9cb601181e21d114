//! The first 20 s of a download on a steady line, which `own_line.rs` leaves out.

use std::time::Duration;

use tidecast_fabric::LineKind;
use tidecast_receiver::LineMemory;
use tidecast_sim::{Fault, Mode, Scenario, Trouble, run};

const LINE_BPS: u64 = 20_000_000;
const PACKET_BITS: u64 = 8 * 1333;
const SECONDS: u64 = 20;

/// What channels brought and what the line dropped, as shares of its full rate.
fn received_and_dropped(line: LineKind) -> (f64, f64) {
    start(line, None).0
}

/// The same for a console that has this `memory`, and what it remembers afterwards.
fn start(line: LineKind, memory: Option<LineMemory>) -> ((f64, f64), Option<LineMemory>) {
    // The download begins at second 1.
    let mode = Mode::Measured { until: Duration::from_secs(1 + SECONDS) };
    let mut scenario = Scenario { length: 1 << 29, mode, ..Scenario::steady(1, 1) };
    scenario.provider.slowest_line_bps = 4_000_000;
    scenario.provider.fastest_line_bps = 50_000_000;
    (scenario.customers[0].rate_bps, scenario.customers[0].line) = (LINE_BPS, line);
    scenario.customers[0].memory = memory;
    let outcome = run(&scenario, false).unwrap();
    let bytes: u64 = outcome.intake[0].iter().map(|second| second.channel_bytes).sum();
    let share = |bits: u64| bits as f64 / (LINE_BPS * SECONDS) as f64;
    ((share(8 * bytes), share(PACKET_BITS * outcome.lines[0].queue_drops)), outcome.memories[0])
}

fn shaper(times: [u64; 3]) -> LineKind {
    let [bucket, buffer, batch] = times.map(Duration::from_millis);
    LineKind { bucket: Some(bucket), buffer, batch, ..LineKind::default() }
}

#[test]
fn the_start_of_a_later_download_does_not_overfill_a_steady_line() {
    let shaped = [[40, 40, 0], [200, 500, 0], [40, 40, 4], [40, 0, 0], [200, 0, 0]].map(shaper);
    let all = [LineKind::default()].into_iter().chain(shaped).map(|line| {
        let (_, memory) = start(line.clone(), None);
        assert!(
            (0.97..1.01).contains(&(memory.unwrap().rate_bps as f64 / LINE_BPS as f64)),
            "{memory:?}"
        );
        start(line, memory).0
    });
    let all = Vec::from_iter(all);
    assert!(all[..5].iter().all(|it| it.0 > 0.95 && it.1 < 0.003), "{all:?}");
    // So deep a bucket hides a first small step.
    assert!(all[5].0 > 0.95 && all[5].1 < 0.01, "{all:?}");
}

/// A known issue: with no memory of the line, the start overshoots. It fails in another way if that gets worse.
#[test]
#[should_panic(expected = "the start overfilled")]
fn the_start_of_a_download_does_not_overfill_a_steady_line() {
    let queues =
        [LineKind::default(), shaper([40, 40, 0]), shaper([200, 500, 0]), shaper([40, 40, 4])];
    let queues = queues.map(received_and_dropped);
    assert!(queues.iter().all(|it| it.0 > 0.95 && it.1 < 0.03), "{queues:?}");
    let policers = [shaper([40, 0, 0]), shaper([200, 0, 0])].map(received_and_dropped);
    assert!(policers.iter().all(|it| it.0 > 0.85 && it.1 < 0.11), "{policers:?}");
    let all = [&queues[..], &policers].concat();
    assert!(all.iter().all(|it| it.0 > 0.95 && it.1 < 0.003), "the start overfilled: {all:?}");
}

/// What a line of 24 Mbit/s with slow leaves carries, in copies of the title, if its edge is `late` so often at first.
fn copies_from_a_late_edge(seed: u64, late: Duration) -> f64 {
    let mut scenario = Scenario { seed, length: 48 << 20, ..Scenario::steady(1, 1) };
    scenario.provider.slowest_line_bps = 10_000_000;
    scenario.provider.fastest_line_bps = 200_000_000;
    let [bucket, buffer, leave_delay] = [20, 20, 2000].map(Duration::from_millis);
    let line = LineKind { bucket: Some(bucket), buffer, leave_delay, ..LineKind::default() };
    (scenario.customers[0].rate_bps, scenario.customers[0].line) = (24_000_000, line);
    let stall = |nth: u64| Fault {
        at: Duration::from_millis(1000 + 5 * seed + 80 * nth),
        lasts: late,
        trouble: Trouble::FreezeEdges(vec![0]),
    };
    scenario.faults.extend((0..20).map(stall).filter(|_| !late.is_zero()));
    let outcome = run(&scenario, false).unwrap();
    outcome.lines[0].multicast_bytes as f64 / scenario.length as f64
}

/// A known issue. The console takes a sender's stall for its line's own queue or loss.
#[test]
#[should_panic(expected = "misjudged")]
fn a_late_edge_does_not_make_a_console_misjudge_its_line() {
    assert!(copies_from_a_late_edge(5, Duration::ZERO) < 1.25);
    for seed in (5..16).chain(0..5) {
        let copies = copies_from_a_late_edge(seed, Duration::from_millis(30));
        assert!(copies < 1.25, "seed {seed} misjudged its line, which carried {copies} copies");
    }
}

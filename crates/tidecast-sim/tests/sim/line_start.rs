//! The first 20 s of a download on a steady line, which `own_line.rs` leaves out.

use std::time::Duration;

use tidecast_fabric::LineKind;
use tidecast_sim::{Mode, Scenario, run};

const LINE_BPS: u64 = 20_000_000;
const PACKET_BITS: u64 = 8 * 1333;
const SECONDS: u64 = 20;

/// What channels brought and what the line dropped, as shares of its full rate.
fn received_and_dropped(line: LineKind) -> (f64, f64) {
    // The download begins at second 1.
    let mode = Mode::Measured { until: Duration::from_secs(1 + SECONDS) };
    let mut scenario = Scenario { length: 1 << 29, mode, ..Scenario::steady(1, 1) };
    scenario.provider.slowest_line_bps = 4_000_000;
    scenario.provider.fastest_line_bps = 50_000_000;
    (scenario.customers[0].rate_bps, scenario.customers[0].line) = (LINE_BPS, line);
    let outcome = run(&scenario, false).unwrap();
    let bytes: u64 = outcome.intake[0].iter().map(|second| second.channel_bytes).sum();
    let share = |bits: u64| bits as f64 / (LINE_BPS * SECONDS) as f64;
    (share(8 * bytes), share(PACKET_BITS * outcome.lines[0].queue_drops))
}

/// A known issue: the start overshoots. It fails in another way if that gets worse.
#[test]
#[should_panic(expected = "the start overfilled")]
fn the_start_of_a_download_does_not_overfill_a_steady_line() {
    let shaper = |times: [u64; 3]| {
        let [bucket, buffer, batch] = times.map(Duration::from_millis);
        LineKind { bucket: Some(bucket), buffer, batch, ..LineKind::default() }
    };
    let queues =
        [LineKind::default(), shaper([40, 40, 0]), shaper([200, 500, 0]), shaper([40, 40, 4])];
    let queues = queues.map(received_and_dropped);
    assert!(queues.iter().all(|it| it.0 > 0.95 && it.1 < 0.03), "{queues:?}");
    let policers = [shaper([40, 0, 0]), shaper([200, 0, 0])].map(received_and_dropped);
    assert!(policers.iter().all(|it| it.0 > 0.85 && it.1 < 0.11), "{policers:?}");
    let all = [&queues[..], &policers].concat();
    assert!(all.iter().all(|it| it.0 > 0.95 && it.1 < 0.003), "the start overfilled: {all:?}");
}

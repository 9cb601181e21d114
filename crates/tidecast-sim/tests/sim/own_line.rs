//! One console on a line of its own: how full it keeps that, and what it drops.

use std::ops::Range;
use std::time::Duration;

use tidecast_fabric::{Change, LineKind};
use tidecast_sim::{Fault, Firewall, Mode, Outcome, Scenario, Trouble, run};

const LINE_BPS: f64 = 20e6;
const PACKET_BITS: f64 = 8.0 * 1333.0;

fn shaper(bucket_ms: u64, queue_ms: u64) -> LineKind {
    let [bucket, buffer] = [bucket_ms, queue_ms].map(Duration::from_millis);
    LineKind { bucket: Some(bucket), buffer, ..LineKind::default() }
}

/// Plays the first `seconds` of a download that begins at second 1.
fn play(line: &LineKind, faults: &[Fault], seconds: usize) -> Outcome {
    let mode = Mode::Measured { until: Duration::from_secs(seconds as u64) };
    let mut scenario = Scenario {
        length: 1 << if seconds > 200 { 31 } else { 29 },
        faults: faults.to_vec(),
        mode,
        ..Scenario::steady(1, 1)
    };
    (scenario.provider.slowest_line_bps, scenario.provider.fastest_line_bps) =
        (4_000_000, 50_000_000);
    (scenario.customers[0].rate_bps, scenario.customers[0].line) = (LINE_BPS as u64, line.clone());
    run(&scenario, false).unwrap()
}

/// What channels brought in these seconds and what the line dropped, as shares of its full rate.
fn received_and_dropped(line: &LineKind, faults: &[Fault], seconds: Range<usize>) -> (f64, f64) {
    let [before, after] = [seconds.start, seconds.end].map(|until| play(line, faults, until));
    let bits = LINE_BPS * seconds.len() as f64;
    let bytes: u64 = after.intake[0][seconds].iter().map(|second| second.channel_bytes).sum();
    let drops = after.lines[0].queue_drops - before.lines[0].queue_drops;
    (8.0 * bytes as f64 / bits, drops as f64 * PACKET_BITS / bits)
}

#[test]
fn any_line_is_filled_and_not_overfilled() {
    let batched = LineKind { batch: Duration::from_millis(4), ..shaper(40, 40) };
    let lines = [
        LineKind::default(),
        shaper(40, 40),
        shaper(40, 0),
        shaper(200, 0),
        shaper(200, 500),
        batched,
    ];
    for line in lines {
        let (received, dropped) = received_and_dropped(&line, &[], 10..70);
        assert!(received > 0.95 && dropped < 0.003, "{received} and {dropped} on {line:?}");
        let queue = play(&line, &[], 60).lines[0].queue_delay;
        assert!(queue < Duration::from_millis(15), "{queue:?} on {line:?}");
    }
}

/// Joins and leaves a minute in this span of a download.
fn changes(line: &LineKind, faults: &[Fault], seconds: Range<usize>) -> f64 {
    let [before, after] = [seconds.start, seconds.end]
        .map(|until| play(line, faults, until).lines[0].membership_changes);
    60.0 * (after - before) as f64 / seconds.len() as f64
}

#[test]
fn a_calm_line_changes_groups_at_most_twice_a_minute_once_it_is_known() {
    let changes = changes(&shaper(40, 100), &[], 120..600);
    assert!(changes > 0.0 && changes <= 2.0, "{changes}");
}

#[test]
fn a_line_that_keeps_changing_changes_groups_less_than_once_a_second() {
    let step = |nth: u32| Fault {
        at: Duration::from_secs(5) * nth,
        lasts: Duration::from_secs(5),
        trouble: Trouble::Line(0, Change::Rate { factor: [0.8, 0.45, 0.6][nth as usize % 3] }),
    };
    let changes = changes(&shaper(40, 100), &Vec::from_iter((1..40).map(step)), 40..200);
    assert!(changes <= 60.0, "{changes}");
}

#[test]
fn a_line_that_slows_and_recovers_is_followed_through_slow_leaves() {
    let line = LineKind { leave_delay: Duration::from_secs(2), ..shaper(40, 40) };
    let (at, lasts) = (Duration::from_secs(6), Duration::from_secs(15));
    let halved = [Fault { at, lasts, trouble: Trouble::Line(0, Change::Rate { factor: 0.5 }) }];
    let (received, dropped) = received_and_dropped(&line, &halved, 11..21);
    assert!(received > 0.47 && dropped < 0.01, "{received} and {dropped}");
    let (received, _) = received_and_dropped(&line, &halved, 36..120);
    assert!(received > 0.95, "{received}");
}

#[test]
fn loss_that_is_not_congestion_does_not_starve_a_console() {
    for loss in [0.05, 0.2, 0.33] {
        let outcome = play(&LineKind { loss, ..shaper(40, 40) }, &[], 31);
        let bytes: u64 = outcome.intake[0][11..31].iter().map(|second| second.needed_bytes).sum();
        // Headers take 6% of the line.
        let received = 8.0 * 1.06 * bytes as f64 / (20.0 * LINE_BPS);
        assert!(received > 0.9 * (1.0 - loss), "{received} at a loss of {loss}");
    }
}

#[test]
fn layers_that_bring_nothing_are_given_up_and_leave_a_slow_line_to_unicast() {
    // Channel packets cross the line and die in the home, as they do at a firewall.
    let trouble = Trouble::BlockUdp(0, Firewall::Channels);
    let faults = vec![Fault { at: Duration::ZERO, lasts: Duration::from_secs(30), trouble }];
    let mode = Mode::Measured { until: Duration::from_secs(30) };
    let mut scenario = Scenario { length: 1 << 29, faults, mode, ..Scenario::steady(1, 1) };
    (scenario.provider.slowest_line_bps, scenario.provider.fastest_line_bps) =
        (25_000_000, 50_000_000);
    scenario.customers[0].rate_bps = 10_000_000;
    let intake = &run(&scenario, false).unwrap().intake[0];
    let kept_bits: u64 =
        intake.iter().skip(15).take(10).map(|second| 8 * second.needed_bytes).sum();
    assert!(kept_bits > 80_000_000, "{kept_bits}");
}

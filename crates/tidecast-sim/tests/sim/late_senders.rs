//! A sender that stops for a moment says nothing of a home, so wired homes keep to multicast.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_fabric::LineKind;
use tidecast_sim::{Fault, Mode, Scenario, Trouble, run};

const HOMES: u64 = 8;
const LINE_BPS: u64 = 16_000_000;

/// The share of its title that each home took by multicast, as the only edge stopped a few times at their start.
fn shares_by_multicast(seed: u64) -> Vec<f64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mode = Mode::Measured { until: Duration::from_secs(60) };
    let mut scenario = Scenario { seed, length: 24_000_000, mode, ..Scenario::steady(1, HOMES) };
    scenario.provider.backbone_bps = 10_000_000_000;
    scenario.provider.slowest_line_bps = LINE_BPS;
    scenario.provider.fastest_line_bps = 4 * LINE_BPS;
    let leave_delay = Duration::from_secs(if seed % 4 == 3 { 2 } else { 0 });
    let line = LineKind { leave_delay, ..LineKind::default() };
    for (nth, home) in (0..).zip(&mut scenario.customers) {
        home.arrives = Duration::from_millis(1000 + 40 * nth);
        (home.rate_bps, home.line) = (LINE_BPS, line.clone());
    }
    let mut at = Duration::from_millis(rng.random_range(1100..1500));
    for _ in 0..rng.random_range(1..=3) {
        let lasts = Duration::from_millis(rng.random_range(200..1400));
        scenario.faults.push(Fault { at, lasts, trouble: Trouble::FreezeEdges(vec![0]) });
        at += lasts + Duration::from_millis(rng.random_range(30..300));
    }
    let lines = run(&scenario, false).unwrap().own_lines;
    lines.iter().map(|it| it.multicast_bytes as f64 / scenario.length as f64).collect()
}

#[test]
fn an_edge_that_stops_as_wired_homes_start_sends_none_of_them_to_unicast() {
    let left = |seed| {
        let shares = shares_by_multicast(seed);
        shares.iter().any(|share| *share < 0.5).then(|| format!("seed {seed}: {shares:.2?}"))
    };
    assert_eq!(Vec::from_iter((0..16).filter_map(left)), [""; 0]);
}

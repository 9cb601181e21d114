//! What three homes' lines carry for one title: a token bucket far below the fastest line on sale, leaves that take
//! 2 s, and a rate that changes. The commands' tests have the same homes on the kernel.

use std::time::Duration;

use tidecast_fabric::{Change, LineKind};
use tidecast_sim::{Fault, Outcome, Scenario, Trouble, run};
use tidecast_wire::catalogue::Provider;

const OBJECT: u64 = 48 << 20;
const LINE_BPS: u64 = 24_000_000;
const SEEDS: u64 = 6;

fn release(seed: u64, has_dip: bool) -> Outcome {
    let provider = Provider {
        slowest_line_bps: 10_000_000,
        fastest_line_bps: 200_000_000,
        backbone_bps: 10_000_000_000,
        narrowest_link_bps: 10_000_000_000,
    };
    let mut scenario = Scenario { seed, length: OBJECT, provider, ..Scenario::steady(1, 3) };
    let quarter = Duration::from_secs_f64(8.0 * OBJECT as f64 / 4.0 / LINE_BPS as f64);
    for (home, customer) in scenario.customers.iter_mut().enumerate() {
        customer.rate_bps = LINE_BPS;
        customer.arrives = Duration::from_millis(8000 + (7 + 13 * seed) * home as u64 % 150);
        customer.line = LineKind {
            bucket: Some(Duration::from_millis(20)),
            buffer: Duration::from_millis(20),
            leave_delay: Duration::from_secs(2),
            ..LineKind::default()
        };
        // The line has a third of its rate while the second quarter of the object comes.
        let trouble = Trouble::Line(home, Change::Rate { factor: 1.0 / 3.0 });
        let at = customer.arrives + quarter + Duration::from_millis(300);
        scenario.faults.extend(has_dip.then_some(Fault { at, lasts: 3 * quarter, trouble }));
    }
    run(&scenario, false).unwrap()
}

fn assert_within(has_dip: bool, most_unicast: f64, most_copies: f64) {
    for seed in 0..SEEDS {
        let lines = release(seed, has_dip).own_lines;
        let unicast: u64 = lines.iter().map(|line| line.unicast_bytes).sum();
        let unicast = unicast as f64 / (3 * OBJECT) as f64;
        assert!(unicast < most_unicast, "seed {seed}: {unicast} of the bytes went by unicast");
        for line in lines {
            let carried = (line.multicast_bytes + line.unicast_bytes) as f64 / OBJECT as f64;
            assert!((1.0..most_copies).contains(&carried), "seed {seed}: {carried} copies");
        }
    }
}

#[test]
fn shaped_lines_with_slow_leaves_carry_little_but_the_title() {
    assert_within(false, 0.05, 1.25);
}

#[test]
fn lines_that_slow_and_recover_together_carry_little_but_the_title() {
    assert_within(true, 0.01, 1.3);
}

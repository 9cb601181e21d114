//! A console beside another download in the same home.

use std::time::Duration;

use tidecast_fabric::{LineKind, Rival};
use tidecast_sim::{Scenario, run};

#[test]
fn cubic_keeps_its_share_of_a_line_with_a_short_queue() {
    for seed in 0..8 {
        let mut scenario = Scenario { seed, length: 48 << 20, ..Scenario::steady(3, 1) };
        let provider = &mut scenario.provider;
        (provider.slowest_line_bps, provider.fastest_line_bps) = (8_000_000, 24_000_000);
        (provider.backbone_bps, provider.narrowest_link_bps) = (1_000_000_000, 1_000_000_000);
        let customer = &mut scenario.customers[0];
        customer.rate_bps = 10_000_000 + 2_000_000 * seed;
        customer.arrives = Duration::from_secs(8);
        customer.line = LineKind {
            delay: Duration::from_millis(10),
            bucket: Some(Duration::from_millis(20)),
            buffer: Duration::from_millis(20),
            rival: Some(Rival::Cubic),
            ..LineKind::default()
        };
        let share = run(&scenario, false).unwrap().lines[0].rival_share;
        assert!(share > 0.35, "seed {seed}: {share}");
    }
}

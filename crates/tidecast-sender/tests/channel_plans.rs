//! A title's block size and layers suit its provider's network.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidecast_sender::plan::{block_log2, derive, multicast_budget_bps};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_plan_fits_the_widest_path_and_serves_the_slowest_line(
        length_log2 in 0.0..=38.0_f64,
        slowest_log10 in 5.5..9.0_f64,
        spread in 1.0..100.0_f64,
        link_in_lines in 0.1..30.0_f64,
    ) {
        let (length, slowest) = (length_log2.exp2() as u64, 10_f64.powf(slowest_log10));
        let provider = Provider {
            slowest_line_bps: slowest as u64,
            fastest_line_bps: (slowest * spread) as u64,
            backbone_bps: u64::MAX,
            narrowest_link_bps: (slowest * spread * link_in_lines) as u64,
        };
        let layout = Layout::new(ObjectId([0; 32]), length, block_log2(length, &provider)).unwrap();
        let plan = derive(&layout, &provider, None);
        prop_assert_eq!(plan.check(&layout), Ok(()));
        let usable = multicast_budget_bps(&provider).min(provider.fastest_line_bps);
        let ordinary = plan.prefix_bps(&layout, plan.ordinary_layers());
        prop_assert!((usable * 3 / 4..=usable).contains(&ordinary), "{plan:?}");
        prop_assert!(plan.rate_bps(&layout, 0) < provider.slowest_line_bps / 16);
    }
}

//! Channel plans stay within their limits.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidecast_sender::plan::{derive, multicast_budget_bps};
use tidecast_wire::catalogue::{MAX_CHANNELS, Provider, Stripe};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::{Layout, MAX_OBJECT_BYTES};

const MBIT: u64 = 1_000_000;

fn provider(slowest: u64, fastest: u64, link: u64) -> Provider {
    Provider {
        slowest_line_bps: slowest,
        fastest_line_bps: fastest,
        backbone_bps: link,
        narrowest_link_bps: link,
    }
}

fn open_rate(stripes: &[Stripe], tier: u8) -> u64 {
    stripes.iter().filter(|stripe| stripe.tier <= tier).map(|stripe| stripe.rate_bps).sum()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_plan_is_within_its_limits_and_serves_the_slowest_line(
        length_log2 in 0.0..38.0_f64,
        slowest_log10 in 4.0..9.0_f64,
        spread in 1.0..100.0_f64,
        link_in_lines in 0.1..30.0_f64,
        limit in proptest::option::of(1..300_u32),
    ) {
        let length = length_log2.exp2() as u64;
        let slowest = 10_f64.powf(slowest_log10);
        let provider = provider(slowest as u64, (slowest * spread) as u64, (slowest * spread * link_in_lines) as u64);
        let plan = derive(length, &provider, limit);
        let layout = Layout::new(ObjectId([0; 32]), length, plan.block_log2).unwrap();

        prop_assert!(plan.stripes.len() <= MAX_CHANNELS.min(limit.unwrap_or(u32::MAX) as usize));
        let total = open_rate(&plan.stripes, u8::MAX);
        prop_assert!(total <= multicast_budget_bps(&provider));
        prop_assert!(total as f64 <= 11.7 * provider.fastest_line_bps as f64);
        prop_assert!(plan.stripes.iter().all(|stripe| stripe.blocks > 0 && stripe.rate_bps > 0));

        let mut base: Vec<_> = plan.stripes.iter().filter(|stripe| stripe.tier == 0).collect();
        base.sort_by_key(|stripe| stripe.first_block);
        let mut covered = 0;
        for stripe in base {
            prop_assert_eq!(stripe.first_block, covered);
            prop_assert!(stripe.rate_bps < provider.slowest_line_bps);
            covered += stripe.blocks;
        }
        prop_assert_eq!(covered, layout.blocks());
    }
}

#[test]
fn one_channel_nearly_fills_the_slowest_line() {
    let plan = derive(16 << 20, &provider(600_000, 900_000, 500 * MBIT), Some(1));
    assert_eq!(plan.stripes, [Stripe { first_block: 0, blocks: 256, rate_bps: 579_000, tier: 0 }]);
}

#[test]
fn absurd_networks_still_give_a_plan() {
    for provider in [provider(0, 0, 0), provider(9, 1, 5), provider(1, u64::MAX, u64::MAX)] {
        for length in [0, 1, MAX_OBJECT_BYTES, u64::MAX] {
            assert!(!derive(length, &provider, Some(0)).stripes.is_empty());
            assert!(!derive(length, &provider, None).stripes.is_empty());
        }
    }
}

#[test]
fn three_lines_of_tiers_bring_every_segment_round_within_the_fastest_download() {
    let stripes = derive(64 << 20, &provider(8 * MBIT, 24 * MBIT, 900 * MBIT), None).stripes;
    let lap = |stripe: &Stripe| f64::from(stripe.blocks) / stripe.rate_bps as f64;
    let blocks = stripes.iter().map(|stripe| stripe.range().end).max().unwrap();
    let download = f64::from(blocks) / (0.965 * 24e6);
    let is_brisk = |segment: &Stripe, tier| {
        stripes.iter().any(|s| s.range() == segment.range() && s.tier <= tier && lap(s) <= download)
    };
    let within = (0..).take_while(|tier| open_rate(&stripes, *tier) <= 3 * 24 * MBIT).last();
    assert!(!stripes.iter().all(|segment| is_brisk(segment, 0)));
    assert!(stripes.iter().all(|segment| is_brisk(segment, within.unwrap())));
}

#[test]
fn a_narrow_network_gets_a_brisk_channel_for_every_segment_within_three_lines() {
    for (slowest, fastest, link) in [(6, 20, 60), (25, 1000, 3000), (4, 24, 110)] {
        let provider = provider(slowest * MBIT, fastest * MBIT, link * MBIT);
        let stripes = derive((fastest * 8) << 20, &provider, None).stripes;
        let object = stripes.iter().map(|stripe| stripe.range().end).max().unwrap();
        let lap = |stripe: &Stripe| f64::from(stripe.blocks) / stripe.rate_bps as f64;
        let download = f64::from(object) / provider.fastest_line_bps as f64;
        let is_brisk = |segment: &Stripe| {
            stripes.iter().any(|s| s.range() == segment.range() && lap(s) <= 0.8 * download)
        };
        assert!(stripes.iter().all(is_brisk), "{stripes:?}");
        assert!(open_rate(&stripes, u8::MAX) <= 3 * provider.fastest_line_bps);
    }
}

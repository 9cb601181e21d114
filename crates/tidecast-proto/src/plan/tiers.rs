//! Which channels close when the titles together want more than the links have.

use super::multicast_budget_bps;
use crate::catalogue::{Provider, Stripe};

/// Each tier raises a title's open rate by about this factor.
const TIER_GROWTH: f64 = 1.25;

/// Sorts channels by worth and sets their tiers. Tier 0 is each cell's slowest channel.
pub(super) fn ranked(stripes: Vec<Stripe>) -> Vec<Stripe> {
    // Seconds that a channel takes off its cell's lap, for each bit a second that it costs.
    let worth = |stripe: &Stripe| {
        let same_cell = stripes.iter().filter(|other| other.range() == stripe.range());
        let slower =
            same_cell.map(|other| other.rate_bps).filter(|&rate| rate < stripe.rate_bps).max();
        let lap = |rate: u64| f64::from(stripe.blocks) / rate as f64;
        slower.map_or(f64::INFINITY, |slower| {
            (lap(slower) - lap(stripe.rate_bps)) / stripe.rate_bps as f64
        })
    };
    let mut ranked: Vec<_> = stripes.iter().map(|stripe| (worth(stripe), *stripe)).collect();
    ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (mut tier, mut open, mut tier_ends) = (0_u8, 0.0, 0.0);
    for (worth, stripe) in &mut ranked {
        if worth.is_finite() && open >= tier_ends {
            tier = tier.saturating_add(1);
            tier_ends = open * TIER_GROWTH;
        }
        open += stripe.rate_bps as f64;
        stripe.tier = tier;
    }
    ranked.into_iter().map(|(_, stripe)| stripe).collect()
}

/// The highest open tier of each title, given its channels and its takers across the fleet.
///
/// A title costs the rate of its open channels, or its takers' lines if that is less. The costs
/// stay within [`multicast_budget_bps`], unless the tiers 0, which never close, exceed it alone.
pub fn open_tiers(titles: &[(&[Stripe], u32)], provider: &Provider) -> Vec<u8> {
    let cost = |title: usize, tier: u8| {
        let (stripes, takers) = titles[title];
        let open = stripes.iter().filter(|stripe| stripe.tier <= tier);
        let rate = open.fold(0_u64, |sum, stripe| sum.saturating_add(stripe.rate_bps));
        rate.min(rounded_up(takers).saturating_mul(provider.fastest_line_bps))
    };
    // Returns fall off quickly, so a title's fair rate goes with the square root of its crowd.
    let mut steps = Vec::new();
    for (title, &(stripes, takers)) in titles.iter().enumerate() {
        let top = stripes.iter().map(|stripe| stripe.tier).max().unwrap_or(0);
        let crowd = (rounded_up(takers).max(1) as f64).sqrt();
        steps.extend((1..=top).map(|tier| (cost(title, tier) as f64 / crowd, title, tier)));
    }
    steps.sort_by(|a, b| a.0.total_cmp(&b.0));

    let mut tiers = vec![0; titles.len()];
    let mut spare = (0..titles.len())
        .fold(multicast_budget_bps(provider), |spare, title| spare.saturating_sub(cost(title, 0)));
    for (_, title, tier) in steps {
        if let Some(left) = spare.checked_sub(cost(title, tier) - cost(title, tiers[title])) {
            (spare, tiers[title]) = (left, tier);
        }
    }
    tiers
}

/// Crowds count in powers of two, so that tiers hold still while takers come and go.
fn rounded_up(takers: u32) -> u64 {
    if takers == 0 { 0 } else { u64::from(takers).next_power_of_two() }
}

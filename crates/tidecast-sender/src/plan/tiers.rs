//! Which channels close when the titles together want more than the links have.

use super::{Limits, multicast_budget_bps};
use tidecast_wire::catalogue::{Provider, Stripe};

/// Each tier raises a title's open rate by about this factor.
const TIER_GROWTH: f64 = 1.25;
/// Tier 1 does the most for a title's slowest downloads, so its claim counts this many times.
const TIER_1_CLAIM: f64 = 4.0;
/// The worth of the channels of tier 1, which open together or not at all.
const BRISK: f64 = f64::MAX;

/// Sorts channels by worth and sets their tiers. Tier 0 is each cell's slowest channel. Tier 1
/// adds one for each cell whose slowest would outlast the fastest line's whole download.
pub(super) fn ranked(stripes: Vec<Stripe>, limits: &Limits) -> Vec<Stripe> {
    let object = stripes.iter().map(|stripe| stripe.range().end).max().unwrap_or(1);
    // Seconds that a channel takes off its cell's lap, for each bit a second that it costs.
    let worth = |stripe: &Stripe| {
        let same_cell = stripes.iter().filter(|other| other.range() == stripe.range());
        let mut rates: Vec<_> = same_cell.map(|other| other.rate_bps as f64).collect();
        rates.sort_by(f64::total_cmp);
        let (rate, blocks) = (stripe.rate_bps as f64, f64::from(stripe.blocks));
        match rates.iter().rfind(|&&slower| slower < rate) {
            None => f64::INFINITY,
            Some(_) if rate == brisk_rate(&rates, blocks / f64::from(object), limits) => BRISK,
            Some(slower) => (blocks / slower - blocks / rate) / rate,
        }
    };
    let mut ranked: Vec<_> = stripes.iter().map(|stripe| (worth(stripe), *stripe)).collect();
    ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (mut tier, mut open, mut tier_ends) = (0_u8, 0.0, 0.0);
    for (worth, stripe) in &mut ranked {
        if *worth == BRISK {
            tier = 1;
        } else if worth.is_finite() && open >= tier_ends {
            tier = tier.saturating_add(1);
            tier_ends = open * TIER_GROWTH;
        }
        open += stripe.rate_bps as f64;
        stripe.tier = tier;
    }
    ranked.into_iter().map(|(_, stripe)| stripe).collect()
}

/// The slowest of a cell's rising `rates` that comes round within the fastest line's download,
/// as far as the slowest line allows. The cell is this `share` of the object.
fn brisk_rate(rates: &[f64], share: f64, limits: &Limits) -> f64 {
    let fitting = &rates[..rates.partition_point(|&rate| rate <= limits.slowest).max(1)];
    let brisk = fitting.partition_point(|&rate| rate < limits.fastest * share);
    fitting[brisk.min(fitting.len() - 1)]
}

/// The highest open tier of each title, given its channels and its receivers across the fleet.
///
/// A title costs the rate of its open channels, or its receivers' lines if that is less. The costs
/// stay within [`multicast_budget_bps`], unless the tiers 0, which never close, exceed it alone.
pub fn open_tiers(titles: &[(&[Stripe], u32)], provider: &Provider) -> Vec<u8> {
    let cost = |title: usize, tier: u8| {
        let (stripes, receivers) = titles[title];
        let open = stripes.iter().filter(|stripe| stripe.tier <= tier);
        let rate = open.fold(0_u64, |sum, stripe| sum.saturating_add(stripe.rate_bps));
        rate.min(rounded_up(receivers).saturating_mul(provider.fastest_line_bps))
    };
    // Returns fall off quickly, so a title's fair rate goes with the square root of its crowd.
    let mut steps = Vec::new();
    for (title, &(stripes, receivers)) in titles.iter().enumerate() {
        let top = stripes.iter().map(|stripe| stripe.tier).max().unwrap_or(0);
        let crowd = (rounded_up(receivers).max(1) as f64).sqrt();
        let claim = |tier| if tier == 1 { crowd * TIER_1_CLAIM } else { crowd };
        steps.extend((1..=top).map(|tier| (cost(title, tier) as f64 / claim(tier), title, tier)));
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

/// Crowds count in powers of two, so that tiers hold still while receivers come and go.
fn rounded_up(receivers: u32) -> u64 {
    if receivers == 0 { 0 } else { u64::from(receivers).next_power_of_two() }
}

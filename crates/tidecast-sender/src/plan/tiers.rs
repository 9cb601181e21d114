//! The order in which a link opens a title's channels.

use super::Limits;
use tidecast_wire::catalogue::Stripe;

/// Each tier raises a title's open rate by about this factor.
const TIER_GROWTH: f64 = 1.25;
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

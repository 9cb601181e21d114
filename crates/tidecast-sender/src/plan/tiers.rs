//! The order in which a link opens a title's channels.
//!
//! A console that wants a closed channel takes the next slower open one of the same segment. So the
//! channel to open next is the one that makes up most speed, for most of the object, at least cost.

use tidecast_wire::catalogue::Stripe;

/// Each tier raises a title's open rate by this factor at least.
const TIER_GROWTH: f64 = 1.08;

/// Sorts channels by worth and sets their tiers. Tier 0 is each segment's slowest channel.
pub(super) fn ranked(mut stripes: Vec<Stripe>) -> Vec<Stripe> {
    stripes.sort_by_key(|stripe| (stripe.first_block, stripe.rate_bps));
    let is_slowest = |at: usize| at == 0 || stripes[at - 1].range() != stripes[at].range();
    let mut open: Vec<_> = (0..stripes.len()).map(is_slowest).collect();
    let slowest = stripes.iter().zip(&open).filter(|(_, open)| **open);
    let mut ranked: Vec<_> = slowest.map(|(stripe, _)| Stripe { tier: 0, ..*stripe }).collect();

    let mut open_bps: f64 = ranked.iter().map(|stripe| stripe.rate_bps as f64).sum();
    let (mut tier, mut tier_ends_bps) = (0_u8, 0.0);
    while let Some(next) = worthiest(&stripes, &open) {
        if open_bps >= tier_ends_bps {
            (tier, tier_ends_bps) = (tier.saturating_add(1), open_bps * TIER_GROWTH);
        }
        open[next] = true;
        open_bps += stripes[next].rate_bps as f64;
        ranked.push(Stripe { tier, ..stripes[next] });
    }
    ranked
}

/// The closed channel to open next. Channels are sorted by segment, slowest first.
fn worthiest(stripes: &[Stripe], open: &[bool]) -> Option<usize> {
    let worth = |at: usize| {
        let slower =
            open[..at].iter().rposition(|open| *open).expect("a segment's slowest is open");
        let stands_in_for = open[at..].iter().take_while(|open| !**open).count() as f64;
        let rate = stripes[at].rate_bps as f64;
        let speed_up = (rate / stripes[slower].rate_bps as f64).ln();
        // A fast channel has members for less of the time, so it costs less than its rate.
        f64::from(stripes[at].blocks) * stands_in_for * speed_up / rate.sqrt()
    };
    let closed = (0..stripes.len()).filter(|at| !open[*at]);
    closed.map(|at| (at, worth(at))).max_by(|a, b| a.1.total_cmp(&b.1)).map(|(at, _)| at)
}

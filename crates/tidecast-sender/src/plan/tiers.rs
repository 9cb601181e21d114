//! The order in which a link opens a title's channels.
//!
//! No console can finish before the slowest segment has come round, so each segment first gets one
//! *brisk* channel. From there on, a console that wants a closed channel takes the next slower open
//! one of the same segment. So the channel to open next is the one that makes up most speed, for
//! most of the object, at least cost.

use tidecast_wire::catalogue::Stripe;

/// Each tier raises a title's open rate by this factor at least.
const TIER_GROWTH: f64 = 1.08;
/// The brisk channels together, in fastest lines.
pub(super) const BRISK_LINES: f64 = 2.1;

/// The rates of the brisk channels of segments of these sizes, which add up to `total_bps`.
pub(super) fn brisk_rates(sizes: &[u32], total_bps: f64) -> impl Iterator<Item = f64> {
    // Of all rates with this sum, those that go with the root of the size hold groups for least time.
    let weights = sizes.iter().map(|blocks| f64::from(*blocks).sqrt());
    let sum: f64 = weights.clone().sum();
    weights.map(move |weight| total_bps * weight / sum)
}

/// Sorts channels by worth and sets their tiers. Tier 0 is each segment's slowest channel, and the
/// brisk ones add up to about `brisk_bps`.
pub(super) fn ranked(mut stripes: Vec<Stripe>, brisk_bps: f64) -> Vec<Stripe> {
    stripes.sort_by_key(|stripe| (stripe.first_block, stripe.rate_bps));
    let is_slowest = |at: usize| at == 0 || stripes[at - 1].range() != stripes[at].range();
    let mut open: Vec<_> = (0..stripes.len()).map(is_slowest).collect();
    let slowest = stripes.iter().zip(&open).filter(|(_, open)| **open);
    let mut ranked: Vec<_> = slowest.map(|(stripe, _)| Stripe { tier: 0, ..*stripe }).collect();

    let mut open_bps: f64 = ranked.iter().map(|stripe| stripe.rate_bps as f64).sum();
    let (mut tier, mut tier_ends_bps) = (0_u8, 0.0);
    let mut brisk = brisk_channels(&stripes, brisk_bps).into_iter();
    while let Some(next) = brisk.next().or_else(|| worthiest(&stripes, &open)) {
        if open_bps >= tier_ends_bps {
            (tier, tier_ends_bps) = (tier.saturating_add(1), open_bps * TIER_GROWTH);
        }
        open[next] = true;
        open_bps += stripes[next].rate_bps as f64;
        ranked.push(Stripe { tier, ..stripes[next] });
    }
    ranked
}

/// Each segment's channel that is nearest to its brisk rate, unless that is its slowest. The segment
/// whose slowest channel takes longest to come round is first.
fn brisk_channels(stripes: &[Stripe], brisk_bps: f64) -> Vec<usize> {
    let segments = || stripes.chunk_by(|a, b| a.range() == b.range());
    let sizes: Vec<_> = segments().map(|segment| segment[0].blocks).collect();
    let (mut brisk, mut first) = (Vec::new(), 0);
    for (segment, wanted_bps) in segments().zip(brisk_rates(&sizes, brisk_bps)) {
        let off = |at: &usize| (segment[*at].rate_bps as f64 / wanted_bps).ln().abs();
        let nearest = (0..segment.len()).min_by(|a, b| off(a).total_cmp(&off(b)));
        let lap = f64::from(segment[0].blocks) / segment[0].rate_bps as f64;
        brisk.extend(nearest.filter(|at| *at > 0).map(|at| (lap, first + at)));
        first += segment.len();
    }
    brisk.sort_by(|a, b| b.0.total_cmp(&a.0));
    brisk.into_iter().map(|(_, at)| at).collect()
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

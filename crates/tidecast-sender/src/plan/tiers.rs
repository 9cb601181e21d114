//! The sets of a title's channels that a link can open, from the cheapest to all of them.
//!
//! A console takes each segment once, so a narrow link is best spent on one channel for each, as fast
//! as it can afford. Slower channels of the same segment would only take room from that one. The
//! lower tiers therefore replace channels with faster ones, and only the upper tiers add to them.

use tidecast_wire::catalogue::Stripe;
use tidecast_wire::ids::ChannelIndex;

use crate::links::ChannelSet;

/// Each tier takes at least this many times the rate of the one below.
const TIER_GROWTH: f64 = 1.06;
/// A segment's rate goes with this power of its size. Of all rates with the same sum, those at a
/// half hold a gateway's groups for the least time.
const SIZE_POWER: f64 = 0.5;
/// A channel that takes more than this share of the slowest line leaves it no room for others. Its
/// segment then also gets one that is so many times slower.
const SLOW_LINES: (f64, f64) = (0.6, 4.0);

/// A segment's channels, slowest first.
pub(crate) type Segment = Vec<(ChannelIndex, Stripe)>;

/// The channels of each tier. Every tier covers the object. Tier 0 is each segment's slowest channel.
pub fn tiers(stripes: &[Stripe], slowest_line_bps: u64) -> Vec<ChannelSet> {
    let segments = segments(stripes);
    let Some(largest) = segments.iter().max_by_key(|segment| segment[0].1.blocks) else {
        return vec![ChannelSet::default()];
    };
    let top = largest[largest.len() - 1].1;
    let lean = |share: f64| -> ChannelSet {
        let channels = segments.iter().flat_map(|segment| {
            let size = f64::from(segment[0].1.blocks) / f64::from(top.blocks);
            let rate = top.rate_bps as f64 * share * size.powf(SIZE_POWER);
            near(segment, rate, slowest_line_bps as f64)
        });
        channels.collect()
    };
    let slowest = segments.iter().map(|segment| segment[0].0).collect();
    let replacing = (0..256).rev().map(|step| lean(1.25 * 0.97_f64.powi(step)));
    let adding = std::iter::successors(Some(lean(1.25)), |open| {
        Some(open.union([worthiest(&segments, *open)?].into_iter().collect()))
    });

    let rate = |open: ChannelSet| -> f64 {
        open.iter().map(|channel| stripes[usize::from(channel)].rate_bps as f64).sum()
    };
    let mut tiers = vec![slowest];
    for open in replacing.chain(adding) {
        let below = tiers[tiers.len() - 1];
        let is_all = open.iter().count() == stripes.len();
        if rate(open) >= rate(below) * TIER_GROWTH || (is_all && open != below) {
            tiers.push(open);
        }
    }
    tiers
}

/// The title's channels, by the run of blocks that they loop over.
pub(crate) fn segments(stripes: &[Stripe]) -> Vec<Segment> {
    let mut channels: Vec<_> = (0..).zip(stripes.iter().copied()).collect();
    channels.sort_by_key(|(_, stripe)| (stripe.first_block, stripe.blocks, stripe.rate_bps));
    channels.chunk_by(|a, b| a.1.range() == b.1.range()).map(Vec::from).collect()
}

/// The segment's channel that is nearest to this rate, and those that slower lines need.
fn near(segment: &Segment, mut rate: f64, slowest_line: f64) -> Vec<ChannelIndex> {
    let mut channels = Vec::new();
    loop {
        let distance = |stripe: &Stripe| (stripe.rate_bps as f64 / rate).ln().abs();
        let nearest = segment.iter().min_by(|a, b| distance(&a.1).total_cmp(&distance(&b.1)));
        let (channel, stripe) = nearest.expect("a segment has a channel");
        channels.push(*channel);
        let is_slowest = stripe.rate_bps == segment[0].1.rate_bps;
        if is_slowest || stripe.rate_bps as f64 <= slowest_line * SLOW_LINES.0 {
            return channels;
        }
        rate /= SLOW_LINES.1;
    }
}

/// The closed channel that makes up most speed, for most of the object, at least cost. A console
/// that wants a closed channel takes the nearest open one of the same segment.
fn worthiest(segments: &[Segment], open: ChannelSet) -> Option<ChannelIndex> {
    let candidates = segments.iter().flat_map(|segment| {
        let closed = segment.iter().filter(|(channel, _)| !open.contains(*channel));
        closed.map(|(channel, stripe)| {
            let rate = stripe.rate_bps as f64;
            let others = segment.iter().filter(|(other, _)| open.contains(*other));
            let distances = others.map(|(_, other)| (rate / other.rate_bps as f64).ln().abs());
            let gap = distances.fold(f64::INFINITY, f64::min);
            (*channel, f64::from(stripe.blocks) * gap / rate)
        })
    });
    candidates.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(channel, _)| channel)
}

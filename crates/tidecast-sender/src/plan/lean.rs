//! The plan for a network whose links have room for only a few of the fastest lines.
//!
//! A console takes each segment once, and can't finish before the slowest has come round. So a narrow
//! link is best spent on one brisk channel for each segment, and on few slower ones.

use std::ops::RangeInclusive;

use tidecast_wire::catalogue::Stripe;

use super::shape::{BYTES_PER_JOIN, FEWEST_SEGMENTS, segment_sizes};
use super::{BLOCK_SECONDS, Limits, NARROW_LINES, Plan, tiers};

/// The room, in fastest lines, in which this plan does better than a [`super::Shape`].
const ROOM: RangeInclusive<f64> = 1.6..=NARROW_LINES;
/// The brisk channels together, in fastest lines. More would gain little, and what is left of the
/// link lets consoles catch up by unicast.
const BRISK_LINES: f64 = 2.1;
/// With more segments the channels are too slow for a gateway that has four groups.
const SEGMENTS: u64 = 12;
const TAPER: f64 = 10.0;
/// Each of a segment's slower channels has this share of the rate of the one above.
const STEP: f64 = 0.3;

/// The plan, if the limits call for it and allow it.
pub(super) fn plan(limits: &Limits) -> Option<Plan> {
    let block_log2 = limits.block_log2();
    let blocks = limits.blocks(block_log2);
    let segments = SEGMENTS.min(limits.length / BYTES_PER_JOIN).max(FEWEST_SEGMENTS as u64);
    if !ROOM.contains(&(limits.total / limits.fastest)) || segments > u64::from(blocks / 4) {
        return None;
    }
    let sizes = segment_sizes(blocks, segments as usize, TAPER)?;
    let slowest_channel = f64::from(8 << block_log2) / BLOCK_SECONDS;
    let brisk = std::iter::successors(Some(BRISK_LINES), |lines| Some(lines * 0.99));
    let stripes = brisk
        .take_while(|lines| *lines > 1.0)
        .map(|lines| stripes(&sizes, lines * limits.fastest, slowest_channel, limits))
        .find(|stripes| limits.allow(stripes))?;
    Some(Plan { block_log2, stripes: tiers::ranked(stripes) })
}

/// The channels of segments of these sizes, whose brisk ones add up to `brisk_bps`.
fn stripes(sizes: &[u32], brisk_bps: f64, slowest_channel: f64, limits: &Limits) -> Vec<Stripe> {
    // Of all rates with this sum, those that go with the root of the size hold groups for least time.
    let weight = |blocks: u32| f64::from(blocks).sqrt();
    let weights: f64 = sizes.iter().copied().map(weight).sum();
    let floor = slowest_channel.min(limits.slowest);
    // Each step down serves lines that are as much slower. There is always one, for tier 0.
    let steps = (limits.slowest / limits.fastest).log(STEP).round().max(1.0) as i32;
    let mut stripes = Vec::new();
    let mut first_block = 0;
    for &blocks in sizes {
        for step in 0..=steps {
            let rate = brisk_bps * weight(blocks) / weights * STEP.powi(step);
            let rate = if step == steps { rate.min(limits.slowest) } else { rate }.max(floor);
            stripes.push(Stripe { first_block, blocks, rate_bps: rate as u64, tier: 0 });
            if rate <= (floor * 1.5).min(limits.slowest) {
                break;
            }
        }
        first_block += blocks;
    }
    stripes
}

//! Segments of shrinking size, each with its own ladder of rates.
//!
//! Every channel's lap time is a whole power of one step times every other's, so channels that are
//! joined together can end together. The step is as small as the title's total rate allows. Then some
//! lap is nearly as long as any line's whole download, which takes about two rounds of channels.
//! That matters where each round costs a gateway's 2 s leave.

use std::ops::RangeInclusive;

use super::{BLOCK_SECONDS, FASTEST_LINES, Limits, Plan, tiers};
use tidecast_wire::catalogue::Stripe;

/// The slowest line over the slowest channel that is worth having.
const MOST_LANES: f64 = 12.0;
/// A join costs some 300 bytes of unicast, which is 0.03% of this.
pub(super) const BYTES_PER_JOIN: u64 = 1 << 20;
/// With fewer, whole-object carousels do better.
pub(super) const FEWEST_SEGMENTS: usize = 8;
/// The steps that are tried. Closer laps gain nothing, and wider ones leave too little to choose from.
const STEPS: RangeInclusive<f64> = 1.05..=4.0;
/// A segment's fastest channel goes with this power of its size, as small segments come round soon anyway.
const TILT: f64 = 0.1;

/// The proportions of a plan.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The block size as a power of two.
    pub block_log2: u8,
    /// How many segments.
    pub segments: usize,
    /// The first segment's size over the last one's.
    pub taper: f64,
    /// The fastest channel, as a share of the fastest line.
    pub top: f64,
}

impl Shape {
    /// The best shape, then ones with fewer segments or slower channels for when that is past a limit.
    ///
    /// The numbers did best in `plan_model`, over networks of every size. The journal has the search.
    pub(super) fn candidates(limits: &Limits) -> impl Iterator<Item = Self> {
        let block_log2 = limits.block_log2();
        let blocks = u64::from(limits.blocks(block_log2));
        let room = limits.total / limits.fastest / FASTEST_LINES;
        // Each round of channels costs a slow gateway 2 s, which a short download can't spare. In a
        // long one it matters more that a gap, left by a pause, comes round soon.
        let seconds = 8.0 * limits.length as f64 / limits.fastest;
        let segments = (2.2 * seconds.sqrt()).clamp(12.0, 26.0) * (0.6 + 0.4 * room);
        let segments = (segments.round() as u64)
            .min(limits.length / BYTES_PER_JOIN)
            .max(FEWEST_SEGMENTS as u64)
            .min(blocks / 4);
        // Small segments cost as much rate as large ones, so the taper is what spare rate buys.
        let taper = (40.0 * room).clamp(6.0, (blocks as f64 / 8.0).max(6.0));
        let tops =
            std::iter::successors(Some(0.42 * room.powf(0.3)), |top| Some(top * 0.9)).take(12);
        tops.flat_map(move |top| {
            (FEWEST_SEGMENTS..=segments as usize).rev().map(move |segments| Self {
                block_log2,
                segments,
                taper,
                top,
            })
        })
    }

    /// The plan of this shape with the closest laps, if any is within the limits.
    pub fn plan(&self, limits: &Limits) -> Option<Plan> {
        let sizes = segment_sizes(limits.blocks(self.block_log2), self.segments, self.taper)?;
        let steps = std::iter::successors(Some(*STEPS.start()), |step| Some(step.powf(1.03)));
        let stripes = steps
            .take_while(|step| STEPS.contains(step))
            .map(|step| self.stripes(&sizes, step, limits))
            .find(|stripes| limits.allow(stripes))?;
        Some(Plan { block_log2: self.block_log2, stripes: tiers::ranked(stripes) })
    }

    fn slowest_channel(&self) -> f64 {
        f64::from(8 << self.block_log2) / BLOCK_SECONDS
    }

    /// The channels of segments of these sizes, whose laps are powers of `step` apart.
    fn stripes(&self, sizes: &[u32], step: f64, limits: &Limits) -> Vec<Stripe> {
        let object: u32 = sizes.iter().sum();
        let top = limits.fastest * self.top;
        let mut stripes = Vec::new();
        let mut first_block = 0;
        for &blocks in sizes {
            // Any slower, and one lap would outlast the slowest line's whole download.
            let useful =
                limits.slowest * (f64::from(blocks) / f64::from(object)).max(1.0 / MOST_LANES);
            let floor = useful.max(self.slowest_channel()).min(limits.slowest);
            let share = f64::from(blocks) / f64::from(sizes[0]);
            let most = (top * share.powf(TILT)).max(floor * step).min(limits.fastest);
            let mut rate = top * share * step.powf((1e-9 + (most / top / share).log(step)).floor());
            loop {
                stripes.push(Stripe { first_block, blocks, rate_bps: rate as u64, tier: 0 });
                if rate / step < floor && rate <= limits.slowest {
                    break;
                }
                rate = (rate / step).max(floor);
            }
            first_block += blocks;
        }
        stripes
    }
}

/// Blocks in each segment, largest first. The first is `taper` times the last.
pub(super) fn segment_sizes(blocks: u32, segments: usize, taper: f64) -> Option<Vec<u32>> {
    if segments < 2 || segments > blocks as usize || taper < 1.0 {
        return None;
    }
    let weight = |segment: usize| taper.powf(-(segment as f64) / (segments - 1) as f64);
    let mut sizes = vec![0; segments];
    let mut left = blocks;
    for segment in (0..segments).rev() {
        let share = weight(segment) / (0..=segment).map(weight).sum::<f64>();
        sizes[segment] = ((f64::from(left) * share).round() as u32).max(1);
        left -= sizes[segment];
    }
    Some(sizes)
}

//! The channels that a title has besides the first. The journal's entries on parts and sweeps have the reasons.

use std::ops::RangeInclusive;

use super::Plan;
use crate::code::{Coding, Generation};
use crate::layout::Layout;
use crate::sweep::generation_bits;

/// A smaller title, or one whose fastest line is slower, has one channel. Most disks decode it in a small share of its download.
const SEVERAL_FROM: (u64, u64) = (1_000_000_000, 150_000_000);
/// The percentage of the generations at which each part ends. A disk has nothing to decode during
/// the first part, and the line is idle while the last is decoded, so those are small.
const PART_ENDS: [Generation; 5] = [20, 48, 72, 90, 100];
/// The same, where groups are short.
const FEW_PART_ENDS: [Generation; 2] = [85, 100];
/// A generation that a console has missed comes again after a lap divided by this.
const SWEEPS: usize = 4;
/// Layers of this rate bring a whole generation in a sweep's dwell. Slow eMMC can just write that much.
pub const SWEEP_BPS: u64 = 225_000_000;

impl Plan {
    /// The plan for consoles on lines of these rates, with at most `most_groups` layers in all.
    pub fn for_lines(
        layout: &Layout,
        lines_bps: RangeInclusive<u64>,
        most_groups: Option<u32>,
    ) -> Self {
        let mut plan = Self::of_one_channel(layout, lines_bps.clone(), most_groups);
        if layout.length() <= SEVERAL_FROM.0 || *lines_bps.end() <= SEVERAL_FROM.1 {
            return plan;
        }
        let most = most_groups.map_or(usize::MAX, |most| most as usize / plan.layers.len());
        if most > PART_ENDS.len() {
            plan.add_parts(&PART_ENDS);
            plan.add_sweeps(layout, SWEEPS.min(most - plan.channels.len()), SWEEP_BPS);
        } else if most > FEW_PART_ENDS.len() {
            plan.add_parts(&FEW_PART_ENDS);
        }
        plan
    }

    /// Adds parts that end at these percentages of the generations.
    pub(super) fn add_parts(&mut self, ends: &[Generation]) {
        let (all, mut start) = (self.channels[0].end, 0);
        for end in ends.iter().map(|percent| all * percent / 100) {
            self.channels.push(std::mem::replace(&mut start, end)..end);
        }
    }

    /// Adds sweeps in whose dwell layers of `rate_bps` bring a generation. They come after any parts.
    pub fn add_sweeps(&mut self, layout: &Layout, count: usize, rate_bps: u64) {
        let dwell_ms = (1000 * generation_bits(layout)).div_ceil(rate_bps);
        self.dwell_ms = (count > 0).then_some(dwell_ms as u32);
        self.channels.extend(std::iter::repeat_n(0..Coding::new(layout).generations(), count));
    }
}

//! The channels that a title has besides the first. The journal's entries on parts and sweeps have the reasons.

use std::ops::RangeInclusive;

use super::{Plan, ShortDwell};
use crate::code::{Coding, Generation};
use crate::ids::LayerIndex;
use crate::layout::{Layout, SHORT_TITLE_BYTES};
use crate::sweep::generation_bits;

/// A title whose fastest line is no faster has one channel, as a short title has.
const SLOW_LINE_BPS: u64 = 150_000_000;
/// The percentage of the generations at which each part ends. A disk has nothing to decode during
/// the first part, and the line is idle while the last is decoded, so those are small.
const PART_ENDS: [Generation; 5] = [20, 48, 72, 90, 100];
/// The same, where groups are short.
const FEW_PART_ENDS: [Generation; 2] = [85, 100];
/// A slow hard disk can just write this much.
const FAST: u64 = 480_000_000;
/// The usual eMMC can just write this much, and a line of 300 Mbit/s can just carry it.
const USUAL: u64 = 290_000_000;
/// Slow eMMC can just write this much.
const SLOW: u64 = 210_000_000;
/// The pace of each sweep, which is the rate of layers that bring a whole generation in its dwell. A generation
/// that a console has missed comes again after a lap, divided by the number of sweeps of that pace.
pub const SWEEP_BPS: [u64; 10] = [USUAL, SLOW, FAST, USUAL, SLOW, USUAL, FAST, USUAL, SLOW, USUAL];
/// With fewer generations, a console's memory already gathers as much of each as a short dwell would bring.
const SHORT_DWELL_FROM: Generation = 150;
/// A line of 300 Mbit/s brings 700 kB in this time, which a hard disk takes about as long to write as to seek.
const SHORT_DWELL_MILLIS: u16 = 20;
/// No slow disk takes more. Faster layers fill every generation evenly, so that a dip costs fast lines less.
const SHORT_DWELL_BPS: u64 = 520_000_000;

impl Plan {
    /// The plan for consoles on lines of these rates, with at most `most_groups` layers in all.
    pub fn for_lines(
        layout: &Layout,
        lines_bps: RangeInclusive<u64>,
        most_groups: Option<u32>,
    ) -> Self {
        let mut plan = Self::of_one_channel(layout, lines_bps.clone(), most_groups);
        if layout.length() <= SHORT_TITLE_BYTES || *lines_bps.end() <= SLOW_LINE_BPS {
            return plan;
        }
        if layout.has_long_runs() && plan.channels[0].end >= SHORT_DWELL_FROM {
            let is_slow = |layers: &LayerIndex| plan.prefix_bps(layout, *layers) <= SHORT_DWELL_BPS;
            let layers = (1..=plan.ordinary_layers()).take_while(is_slow).last();
            plan.short_dwell =
                layers.map(|layers| ShortDwell { millis: SHORT_DWELL_MILLIS, layers });
        }
        let most = most_groups.map_or(usize::MAX, |most| most as usize / plan.layers.len());
        if most > PART_ENDS.len() {
            plan.add_parts(&PART_ENDS);
            plan.add_sweeps(layout, SWEEP_BPS.into_iter().take(most - plan.channels.len()));
        } else if most > FEW_PART_ENDS.len() {
            plan.add_parts(&FEW_PART_ENDS);
        }
        plan
    }

    /// Whether a console can write the first channel's rows in long runs: they come so, or its memory gathers them.
    pub fn gathers_rows_in_runs(&self) -> bool {
        self.short_dwell.is_some()
            || self.channels.first().is_some_and(|it| it.end < SHORT_DWELL_FROM)
    }

    /// Adds parts that end at these percentages of the generations.
    pub(super) fn add_parts(&mut self, ends: &[Generation]) {
        let (all, mut start) = (self.channels[0].end, 0);
        for end in ends.iter().map(|percent| all * percent / 100) {
            self.channels.push(std::mem::replace(&mut start, end)..end);
        }
    }

    /// Adds a sweep for each of these paces. They come after any parts.
    pub fn add_sweeps(&mut self, layout: &Layout, paces_bps: impl IntoIterator<Item = u64>) {
        let dwell_ms = |bps| (1000 * generation_bits(layout)).div_ceil(bps) as u32;
        let dwells = Vec::from_iter(paces_bps.into_iter().map(dwell_ms));
        self.channels.extend(dwells.iter().map(|_| 0..Coding::new(layout).generations()));
        self.dwell_ms = Some(dwells).filter(|it| !it.is_empty());
    }
}

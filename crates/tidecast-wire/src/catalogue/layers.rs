//! The layers that suit a range of lines. The journal's entry on layers has the reasons.

use std::ops::RangeInclusive;

use super::plan::MAX_PACKETS;
use super::{EPOCH_LENGTH, MAX_LAYERS, Plan};
use crate::code::Coding;
use crate::layout::Layout;

/// The equal layers that make up most of the fastest line. The doubling layers add up to one more.
pub(super) const TRUNKS: usize = 3;
/// The smallest layer is about this share of the slowest line, which is what a console may leave unused.
const FINEST_SHARE: f64 = 1.0 / 64.0;
/// The fewest packets in an epoch that are worth a layer.
const FEWEST_PACKETS: f64 = 2.0;
/// The share of a line that layers aim at when they are too few to adjust finely.
pub(super) const LINE_SHARE: f64 = 0.965;

impl Plan {
    /// One channel for lines of these rates, with at most `most_groups` layers.
    pub(super) fn of_one_channel(
        layout: &Layout,
        lines_bps: RangeInclusive<u64>,
        most_groups: Option<u32>,
    ) -> Self {
        if layout.length() == 0 {
            return Self::default();
        }
        let packets =
            |bps: u64| bps as f64 * EPOCH_LENGTH.as_secs_f64() / layout.packet_bits() as f64;
        let fastest = packets(*lines_bps.end()).max(FEWEST_PACKETS);
        let slowest = packets(*lines_bps.start()).clamp(FEWEST_PACKETS, fastest);
        let most_groups = most_groups.map_or(usize::MAX, |most| most.max(1) as usize);

        let mut rates = nested(slowest, fastest);
        if most_groups < rates.len() - 1 {
            rates = few(slowest * LINE_SHARE, fastest * LINE_SHARE, most_groups);
        }
        let whole = |rate: f64| (rate as u32).clamp(1, MAX_PACKETS);
        let layers: Vec<_> = rates.into_iter().take(most_groups).map(whole).collect();

        let generations = Coding::new(layout).generations();
        Self {
            layers,
            channels: std::iter::once(0..generations).collect(),
            dwell_ms: None,
            short_dwell: None,
        }
    }
}

/// Doubling layers and trunks, which add up to the fastest line, and then a spare of two trunks.
fn nested(slowest: f64, fastest: f64) -> Vec<f64> {
    let shares = (TRUNKS + 1) as f64;
    let finest = (slowest * FINEST_SHARE).max(FEWEST_PACKETS * 1.5);
    let most_halvings = (MAX_LAYERS - TRUNKS - 1) as f64;
    let halvings = (fastest / shares / finest).log2().round().clamp(0.0, most_halvings) as i32;
    let trunk = (fastest / (shares - 0.5_f64.powi(halvings))).floor().max(1.0);
    let doubling = (1..=halvings).rev().map(|halving| trunk * 0.5_f64.powi(halving));
    doubling.chain([trunk; TRUNKS]).chain([2.0 * trunk]).collect()
}

/// So many layers, some of which add up to the slowest line, and whose sums leave the least gaps
/// from there to the fastest.
fn few(slowest: f64, fastest: f64, count: usize) -> Vec<f64> {
    let series = |first: f64, ratio: f64| (0..count as i32).map(move |n| first * ratio.powi(n));
    let steps_in_slowest = (series(slowest / fastest, 2.0).sum::<f64>() + 1e-9).floor();
    if steps_in_slowest >= 1.0 {
        return series(slowest / steps_in_slowest, 2.0).collect();
    }
    // Doubling falls short. The gap below a layer is about `ratio - 1`, and so is that above them all.
    let mut ratio = 2.0;
    while series(slowest, ratio).sum::<f64>() * (ratio - 1.0) < fastest {
        ratio *= 1.01;
    }
    series(slowest, ratio).collect()
}

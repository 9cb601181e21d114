//! The sets of a title's layers that a link may open, and what each is worth to each line.
//!
//! The first layers alone double a title's rate at each step. *Gaps* below the highest layer give
//! three steps in between, at the cost of the consoles whose lines need the layers that are left out.

use tidecast_wire::catalogue::LayerIndex;
use tidecast_wire::layer_set::LayerSet;

use super::claims::{bucket, rate};
use super::division::TitleCost;

/// So many of the largest layers that are smaller than the highest may be left out.
const GAPS: usize = 2;

pub(super) struct Rung {
    pub layers: LayerSet,
    pub rate_bps: f64,
    /// The bucket of the slowest line that can take them all.
    top: u8,
    /// The logarithm of what a line takes of them, from that bucket down.
    log_rates: Box<[f32]>,
}

impl Rung {
    pub fn log_rate_on(&self, line: u8) -> f64 {
        self.log_rates
            .get(usize::from(self.top.saturating_sub(line)))
            .map_or(0.0, |it| (*it).into())
    }
}

/// Every set of so many of the first layers that a link may open.
pub(super) fn ladder(cost: &TitleCost, layers: LayerIndex) -> Vec<Rung> {
    let rung = |layers: LayerSet| {
        let (rate_bps, bottom) = (cost.rate(layers), bucket(cost.layer_bps(0)));
        let top = bucket(rate_bps).saturating_add(1);
        let log_rate = |line| cost.rate(cost.taken(layers, rate(line))).max(1.0).ln() as f32;
        Rung { layers, rate_bps, top, log_rates: (bottom..=top).rev().map(log_rate).collect() }
    };
    (1..=layers).flat_map(|height| with_gaps(cost, height)).map(rung).collect()
}

fn with_gaps(cost: &TitleCost, height: LayerIndex) -> Vec<LayerSet> {
    let smaller =
        (1..height).rev().filter(|it| cost.layer_bps(*it) < 0.9 * cost.layer_bps(height - 1));
    let mut sets = vec![LayerSet::first(height)];
    for layer in smaller.take(GAPS) {
        sets.extend(sets.clone().iter().map(|set| set.without(LayerSet::NONE.with(layer))));
    }
    sets
}

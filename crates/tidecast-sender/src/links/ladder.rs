//! The sets of a title's layers that a link may open, and what each is worth to each line.
//!
//! The first layers alone double a title's rate at each step. *Gaps* below the highest layer give
//! seven steps in between, at the cost of the consoles whose lines need the layers that are left out.

use tidecast_wire::layer_set::LayerSet;

pub(super) struct Rung {
    pub layers: LayerSet,
    pub rate_bps: f64,
    /// The bucket of the slowest line that can take them all.
    pub top: u8,
    /// The logarithm of what a line takes of them, from that bucket down.
    pub log_rates: Box<[f32]>,
}

impl Rung {
    pub fn log_rate_on(&self, line: u8) -> f64 {
        self.log_rates
            .get(usize::from(self.top.saturating_sub(line)))
            .map_or(0.0, |it| (*it).into())
    }
}

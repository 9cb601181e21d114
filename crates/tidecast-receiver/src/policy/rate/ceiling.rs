//! How many of a channel's layers a shared link can carry.

use tidecast_wire::time::Time;

use super::gauge::Congestion;
use crate::policy::layers::LayerSet;
use crate::tuning::LOSS;

#[derive(Clone, Copy, Debug)]
pub(super) struct Ceiling {
    /// How many of the first layers the link carried after it last overflowed, and when that was.
    pub layers: u8,
    pub set: Time,
    /// The share that got through when the console itself went above, if it has.
    pub carried: Option<f64>,
}

impl Ceiling {
    pub fn is_below(&self, layers: LayerSet) -> bool {
        layers.height() > self.layers
    }

    /// Whether these layers met the same congestion as before. It then says nothing of the console's line.
    pub fn explains(&self, layers: LayerSet, congestion: Congestion) -> bool {
        let is_alike = |before: f64| (congestion.carried - before).abs() < 2.0 * LOSS;
        self.is_below(layers) && self.carried.is_some_and(is_alike)
    }
}

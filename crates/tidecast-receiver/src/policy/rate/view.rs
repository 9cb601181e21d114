//! What each state of the rate controller is shown at a turn.

use std::time::Duration;

use super::beliefs::Beliefs;
use super::gauge::Gauge;
use crate::path::Window;
use crate::policy::layers::{LayerSet, Menu};

pub(super) struct View<'a> {
    pub menu: &'a Menu,
    pub beliefs: &'a Beliefs,
    pub gauge: Gauge,
    /// The layers that the console holds, and how long ago it chose them or entered this state.
    pub layers: LayerSet,
    pub age: Duration,
    /// Whether they have all brought a packet, or have had ample time to.
    pub is_settled: bool,
    /// The samples since those layers all came on the line.
    pub window: Window<'a>,
    /// Those of them since the layers that it left went off the line.
    pub clear: Window<'a>,
    /// All the bytes that have come by unicast.
    pub unicast_bytes: u64,
}

impl View<'_> {
    pub fn rate_bps(&self) -> f64 {
        self.gauge.rate_bps
    }
}

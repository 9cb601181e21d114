//! What the rate controller and its states are shown at a turn.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::beliefs::Beliefs;
use super::gauge::Gauge;
use crate::path::{Gateway, Monitor, Window};
use crate::policy::layers::{LayerSet, Menu};

/// What the controller is told at each turn.
pub(crate) struct Conditions<'a> {
    pub now: Time,
    pub menu: Menu,
    pub monitor: &'a mut Monitor,
    pub gateway: &'a mut Gateway,
    /// Since when the layers that it last chose have been on the line, if they are.
    pub settled: Option<Time>,
    /// How long none of them has brought a packet.
    pub silence: Duration,
    /// The bytes that have come by unicast, and whether its links have room for more.
    pub unicast_bytes: u64,
    pub spare_unicast: bool,
}

/// What it makes of that, for its state to read.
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
    /// Seconds of queue that the very last packet met.
    pub last_queue: f64,
    /// All the bytes that have come by unicast.
    pub unicast_bytes: u64,
}

impl View<'_> {
    pub fn rate_bps(&self) -> f64 {
        self.gauge.rate_bps
    }
}

//! The time and the log, as an edge's state machines are given them.

use tidecast_wire::catalogue::{Catalogue, Epoch};
use tidecast_wire::time::{FleetTime, Time};

/// What an edge knows at one moment.
#[derive(Clone, Copy)]
pub struct Moment<'a> {
    /// Its own clock.
    pub now: Time,
    /// The fleet's, if it is anchored.
    pub fleet_now: Option<FleetTime>,
    /// Its copy of the log. Keys and revocations must come from the same copy.
    pub catalogue: &'a Catalogue,
}

impl<'a> Moment<'a> {
    /// The fleet's time and the epoch in use, unless the edge's lease has run out.
    pub(crate) fn lease(&self) -> Option<(FleetTime, &'a Epoch)> {
        let now = self.fleet_now?;
        Some((now, self.catalogue.epoch_at(now)?))
    }
}

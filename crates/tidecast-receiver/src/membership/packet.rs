//! A channel packet that has yet to prove true, and how late it is.

use std::time::Duration;

use tidecast_wire::ids::LayerIndex;
use tidecast_wire::tesla::{DISCLOSURE_LAG, INTERVAL, Tag};
use tidecast_wire::time::Time;

/// How far the path's delay may have dipped, unseen, as a packet passed.
pub(super) const MARGIN: Duration = Duration::from_millis(25);
/// A run has at least this many packets, since an overfull line may let few of the edge's through.
pub(super) const RUN_PACKETS: usize = 4;

/// A packet that some holder of the channel's key has sealed.
#[derive(Clone, Copy)]
pub(super) struct Packet {
    pub arrived: Time,
    pub layer: LayerIndex,
    pub number: u64,
    pub interval: u64,
    /// When it was due, from the start of epoch 0 if no epoch had a gap before it.
    pub due: Duration,
    pub tag: Tag,
}

pub(super) enum Verdict {
    True,
    Forged,
    /// Nothing can show any more whether it is true.
    TooLate,
}

impl Packet {
    /// How many seconds after it was due it arrived, by clocks that differ.
    pub fn lateness(&self) -> f64 {
        self.arrived.0.as_secs_f64() - self.due.as_secs_f64()
    }

    /// Whether it was sent before its key was public, on a path with this delay.
    pub fn beat_its_key(&self, delay: f64) -> bool {
        let public = INTERVAL.as_secs_f64() * (self.interval + DISCLOSURE_LAG) as f64;
        self.arrived.0.as_secs_f64() - delay + MARGIN.as_secs_f64() < public
    }
}

//! The figures of a title's consoles, or of a link's.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::histogram::Histogram;

/// Some consoles, as their latest reports have them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Crowd {
    /// How many wait for a release.
    pub waiting: u64,
    /// How many heard no channel at their last reports, though channels were open to them.
    pub silent: u64,
    /// What those that are downloading have yet to receive.
    pub missing_bytes: u64,
    /// The rate at which they receive it.
    pub delivered_bps: ByRoute,
    /// Each one's rate.
    pub rates_bps: Histogram,
    /// The time that each one needs at that rate.
    pub seconds_left: Histogram,
    /// The time that each finished download took.
    pub seconds_taken: Histogram,
    /// What all have received, finished or not.
    pub delivered_bytes: ByRoute,
}

/// A figure for each way by which bytes reach a console.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(default)]
pub struct ByRoute {
    /// Multicast.
    #[n(0)]
    pub channel: u64,
    /// A repeater's copy of the channels.
    #[n(1)]
    pub repeater: u64,
    /// Unicast from a relay.
    #[n(2)]
    pub relay: u64,
    /// Unicast from an edge.
    #[n(3)]
    pub edge: u64,
}

/// A console's bytes from channels and by unicast.
pub(crate) type Bytes = (u64, u64);

/// The ways by which a report's bytes came.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Routes {
    pub is_repeated: bool,
    pub is_relayed: bool,
}

impl Routes {
    pub fn of(self, (channels, unicast): Bytes) -> ByRoute {
        let repeater = if self.is_repeated { channels } else { 0 };
        let relay = if self.is_relayed { unicast } else { 0 };
        ByRoute { channel: channels - repeater, repeater, relay, edge: unicast - relay }
    }
}

impl Crowd {
    /// Adds other consoles.
    pub fn add(&mut self, other: &Self) {
        self.waiting += other.waiting;
        self.silent += other.silent;
        self.missing_bytes = self.missing_bytes.saturating_add(other.missing_bytes);
        self.delivered_bps.combine(other.delivered_bps, u64::saturating_add);
        self.rates_bps.add(&other.rates_bps);
        self.seconds_left.add(&other.seconds_left);
        self.seconds_taken.add(&other.seconds_taken);
        self.delivered_bytes.combine(other.delivered_bytes, u64::saturating_add);
    }

    /// What remains true of it once its consoles have gone to other edges.
    pub fn past(self) -> Self {
        let Self { seconds_taken, delivered_bytes, .. } = self;
        Self { seconds_taken, delivered_bytes, ..Self::default() }
    }

    /// The seconds until a `share` of the downloads have finished, of those that are `completed` or
    /// `downloading`. It is unknown before any has reported, and while too many get nothing.
    pub fn seconds_until(&self, share: f64, completed: u64, downloading: u64) -> Option<u64> {
        let needed = (share * (completed + downloading) as f64).ceil() - completed as f64;
        if needed <= 0.0 {
            return (completed > 0).then_some(0);
        }
        self.seconds_left.quantile(needed / downloading as f64).filter(|it| *it < Histogram::MAX)
    }
}

impl ByRoute {
    /// Each figure, with its route's name.
    pub fn named(self) -> [(&'static str, u64); 4] {
        let Self { channel, repeater, relay, edge } = self;
        [("channel", channel), ("repeater", repeater), ("relay", relay), ("edge", edge)]
    }

    /// Their sum.
    pub fn total(self) -> u64 {
        self.named().into_iter().fold(0, |sum, (_, figure)| sum.saturating_add(figure))
    }

    /// The part that edges know of only from reports, since they count their own unicast as they send it.
    pub fn reported(self) -> u64 {
        Self { edge: 0, ..self }.total()
    }

    pub(crate) fn combine(&mut self, other: Self, by: impl Fn(u64, u64) -> u64) {
        *self = Self {
            channel: by(self.channel, other.channel),
            repeater: by(self.repeater, other.repeater),
            relay: by(self.relay, other.relay),
            edge: by(self.edge, other.edge),
        };
    }
}

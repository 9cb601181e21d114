//! What the consoles below a link ask of it. Edges add these up, and so agree without a leader.

use minicbor::{Decode, Encode};
use tidecast_wire::catalogue::{LayerIndex, MAX_CHANNELS};
use tidecast_wire::crowding::is_default;
use tidecast_wire::reception::Obstacle;

/// One edge's consoles below one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct LinkUsage {
    /// How many.
    #[n(0)]
    pub consoles: u32,
    /// How many have lately got most of their bytes from channels.
    #[n(1)]
    pub receiving: u32,
    /// How many got most by unicast, though channels were open to them.
    #[n(2)]
    pub unreached: u32,
    /// How many of those receiving were on under half of the best rate that they had seen.
    #[n(3)]
    pub slowed: u32,
    /// How many have fetches waiting.
    #[n(4)]
    pub fetching: u32,
    /// How many of those get nothing from channels.
    #[n(5)]
    pub relying: u32,
    /// The rate at which their fetches could be taken.
    #[n(6)]
    pub demand_bps: u64,
    /// The rate at which they have been sent unicast lately.
    #[n(7)]
    pub unicast_bps: u64,
    /// How many acknowledge little of what they are sent, or have just tripped their circuit breakers.
    #[n(8)]
    pub deaf: u32,
    /// The rate at which relays, and the map's repeaters above the link, have been sending to them.
    #[cbor(n(9), default)]
    pub relay_bps: u64,
    /// A bit for each home or link directly below that has deaf consoles, picked by a hash of its name.
    #[cbor(n(10), default)]
    pub deaf_branches: u64,
    /// How many get their channels through a repeater.
    #[cbor(n(11), default, skip_if = "is_default")]
    pub repeated: u32,
    /// How many of the unreached blame each kind of obstacle.
    #[cbor(n(12), default, skip_if = "is_default")]
    pub obstacles: [u32; Obstacle::ALL.len()],
    // Version 0.6 sends fields 13 and 14.
    /// A bit for each of its witnesses.
    #[cbor(n(15), default, skip_if = "is_default")]
    pub witness_branches: u64,
    /// The part of `relay_bps` that crosses the link, as it comes from above it.
    #[cbor(n(16), default, skip_if = "is_default")]
    pub copies_bps: u64,
    /// The rate at which the map's repeaters below the link have been sending to them.
    #[cbor(n(17), default, skip_if = "is_default")]
    pub repeated_below_bps: u64,
}

/// One edge's consoles of one title below one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct TitleUsage {
    /// How many use channels, or would.
    #[n(0)]
    pub crowd: u32,
    /// The most layers that one of them would use.
    #[n(1)]
    pub wanted: LayerIndex,
    /// For each channel, the most layers that one of its members may be on.
    #[n(2)]
    pub flowing: [LayerIndex; MAX_CHANNELS],
    /// The sum of the members' lines, which is the most that they can make the link carry.
    #[n(3)]
    pub lines_bps: u64,
    /// How many get most of their bytes from an edge or a relay.
    #[cbor(n(4), default, skip_if = "is_default")]
    pub by_unicast: u32,
}

impl LinkUsage {
    /// The part of its demand that is of consoles which get nothing from channels.
    pub(super) fn relying_bps(&self) -> u64 {
        (self.demand_bps as f64 * f64::from(self.relying) / f64::from(self.fetching.max(1))) as u64
    }

    /// What a link at rest must be divided anew for, if it changes.
    pub(super) fn gist(&self) -> impl PartialEq + use<> {
        (self.consoles, self.fetching, self.relying, self.demand_bps.checked_ilog2(), self.deaf)
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.combine(other, u32::saturating_add, u64::saturating_add);
    }

    pub(super) fn remove(&mut self, part: &Self) {
        self.combine(part, u32::saturating_sub, u64::saturating_sub);
    }

    fn combine(&mut self, other: &Self, counts: fn(u32, u32) -> u32, rates: fn(u64, u64) -> u64) {
        *self = Self {
            consoles: counts(self.consoles, other.consoles),
            receiving: counts(self.receiving, other.receiving),
            unreached: counts(self.unreached, other.unreached),
            slowed: counts(self.slowed, other.slowed),
            fetching: counts(self.fetching, other.fetching),
            relying: counts(self.relying, other.relying),
            deaf: counts(self.deaf, other.deaf),
            demand_bps: rates(self.demand_bps, other.demand_bps),
            unicast_bps: rates(self.unicast_bps, other.unicast_bps),
            relay_bps: rates(self.relay_bps, other.relay_bps),
            copies_bps: rates(self.copies_bps, other.copies_bps),
            repeated_below_bps: rates(self.repeated_below_bps, other.repeated_below_bps),
            deaf_branches: self.deaf_branches | other.deaf_branches,
            repeated: counts(self.repeated, other.repeated),
            witness_branches: self.witness_branches | other.witness_branches,
            obstacles: std::array::from_fn(|at| counts(self.obstacles[at], other.obstacles[at])),
        };
    }
}

impl TitleUsage {
    /// What a link at rest must be divided anew for, if it changes.
    pub(super) fn gist(&self) -> impl PartialEq + use<> {
        (self.wanted, self.flowing, self.by_unicast)
    }

    /// Adds other consoles' usage.
    pub fn add(&mut self, other: &Self) {
        self.crowd = self.crowd.saturating_add(other.crowd);
        self.by_unicast = self.by_unicast.saturating_add(other.by_unicast);
        self.wanted = self.wanted.max(other.wanted);
        self.flowing = std::array::from_fn(|at| self.flowing[at].max(other.flowing[at]));
        self.lines_bps = self.lines_bps.saturating_add(other.lines_bps);
    }
}

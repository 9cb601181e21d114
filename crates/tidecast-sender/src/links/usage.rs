//! What the consoles below a link ask of it. Edges add these up, and so agree without a leader.

use minicbor::{Decode, Encode};
use tidecast_wire::companion::Protection;
use tidecast_wire::network_map::LinkIndex;

use super::channel_set::ChannelSet;
use super::samples::Samples;

/// A console is a newcomer for one part in this many of the time that its line needs for the title.
pub(super) const NEWCOMER_PARTS: u32 = 8;

/// Some consoles, and their lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Crowd {
    /// How many.
    #[n(0)]
    pub consoles: u32,
    /// The sum of their lines' rates.
    #[n(1)]
    pub lines_bps: u64,
}

/// One edge's consoles below one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct LinkUsage {
    /// How many.
    #[n(0)]
    pub consoles: u32,
    /// How many of them got channel packets between their last two reports.
    #[n(1)]
    pub receiving: u32,
    /// How many of them got none, though channels were open to them.
    #[n(2)]
    pub unreached: u32,
    /// Those that need unicast whatever channels this link opens.
    #[n(3)]
    pub unicast_only: Crowd,
    /// The rate at which those with fetches waiting could take them.
    #[n(4)]
    pub unicast_demand_bps: u64,
    /// The rate at which they have been sent unicast lately.
    #[n(5)]
    pub unicast_bps: u64,
    /// What they have measured since the edge last spoke of the link.
    #[n(6)]
    pub samples: Samples,
    /// What the edge takes the link to carry, if that is less than the map says.
    #[n(7)]
    pub estimate_bps: Option<u64>,
    /// The child link that all of them are below, if there is one.
    #[n(8)]
    pub only_child: Option<LinkIndex>,
    /// For each strength of companion, the sum of the lines of those that take it.
    #[n(9)]
    pub protected_bps: [u64; Protection::ALL.len()],
    /// The part of `unicast_bps` that no fetch was booked for: handshakes, trains, keys,
    /// acknowledgements and retransmissions.
    #[cbor(n(10), default)]
    pub overhead_bps: u64,
}

/// One edge's consoles of one title below one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct TitleUsage {
    /// Those that could use its channels.
    #[n(0)]
    pub crowd: Crowd,
    /// The channels that have members among them, and so cross the link.
    #[n(1)]
    pub flowing: ChannelSet,
    /// How many of the crowd have lately arrived.
    #[cbor(n(2), default)]
    pub newcomers: u32,
}

impl Crowd {
    pub(super) fn add(&mut self, other: Self) {
        self.consoles = self.consoles.saturating_add(other.consoles);
        self.lines_bps = self.lines_bps.saturating_add(other.lines_bps);
    }

    pub(super) fn remove(&mut self, part: Self) {
        self.consoles -= part.consoles;
        self.lines_bps -= part.lines_bps;
    }

    /// What the crowd takes by unicast, if no console gets more than `level_bps`.
    pub(super) fn unicast_bps(self, level_bps: f64) -> f64 {
        (self.lines_bps as f64).min(f64::from(self.consoles) * level_bps)
    }
}

impl LinkUsage {
    /// Adds another edge's consoles, but not their samples, which count once as they arrive.
    pub(super) fn add(&mut self, other: &Self) {
        if self.consoles == 0 {
            self.only_child = other.only_child;
        } else if other.consoles > 0 && self.only_child != other.only_child {
            self.only_child = None;
        }
        self.consoles = self.consoles.saturating_add(other.consoles);
        self.receiving = self.receiving.saturating_add(other.receiving);
        self.unreached = self.unreached.saturating_add(other.unreached);
        self.unicast_only.add(other.unicast_only);
        self.unicast_demand_bps = self.unicast_demand_bps.saturating_add(other.unicast_demand_bps);
        self.unicast_bps = self.unicast_bps.saturating_add(other.unicast_bps);
        self.overhead_bps = self.overhead_bps.saturating_add(other.overhead_bps);
        self.estimate_bps = self.estimate_bps.into_iter().chain(other.estimate_bps).min();
        for (sum, bps) in self.protected_bps.iter_mut().zip(other.protected_bps) {
            *sum = sum.saturating_add(bps);
        }
    }

    /// The most that companions add to channels of this rate.
    pub(super) fn companions_bps(&self, channels_bps: f64) -> f64 {
        let strengths = Protection::ALL.iter().zip(self.protected_bps);
        strengths.map(|(protection, bps)| protection.share() * channels_bps.min(bps as f64)).sum()
    }
}

impl TitleUsage {
    pub(super) fn add(&mut self, other: &Self) {
        self.crowd.add(other.crowd);
        self.flowing = self.flowing.union(other.flowing);
        self.newcomers = self.newcomers.saturating_add(other.newcomers);
    }

    /// The crowd that arrivals at the present rate would build up, or the present one if that is larger.
    ///
    /// A channel that is joined now flows for a whole lap. If tiers were opened for the first few of a
    /// large crowd, their channels would keep out the ones that fit it, and then have to be shed.
    pub(super) fn expected_crowd(&self) -> Crowd {
        let Crowd { consoles, lines_bps } = self.crowd;
        let built_up = self.newcomers.saturating_mul(NEWCOMER_PARTS);
        let expected = built_up.max(consoles);
        let mean_line_bps = lines_bps / u64::from(consoles.max(1));
        Crowd { consoles: expected, lines_bps: mean_line_bps.saturating_mul(expected.into()) }
    }
}

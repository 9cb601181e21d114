//! Counts of the multicast that crossed the shared links.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::address::Flow;
use crate::model::{MILLISECOND, Nanos};

/// Packets are tallied by slices of time this long.
pub(crate) const SLICE: Nanos = 20 * MILLISECOND;
/// Tallied multicast is given this much more delay, so that a slice is known before it begins.
pub(crate) const TALLY_ALLOWANCE: Nanos = 3 * SLICE;

/// What a host of edges passes on, once in each slice for as long as it sends channels.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TallyReport {
    pub flows: Vec<FlowTallies>,
    /// The first slice to which that host may yet add, or `None` if it has no channel to send.
    /// Lines wait there, so that they don't take a host that is late for a channel that has stopped.
    pub open_slice: Option<u64>,
}

/// What one flow lately brought to the lines under some links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FlowTallies {
    pub flow: Flow,
    /// The length of its packets.
    pub payload: u16,
    /// One of them, or nothing.
    pub witness: Bytes,
    /// When the edge handed the first over.
    pub stamp: Nanos,
    /// Each with its link. Tallies of the same slice add up.
    pub tallies: Vec<(u32, Tally)>,
}

impl FlowTallies {
    /// At least its encoded length.
    pub fn size(&self) -> usize {
        self.witness.len() + 32 + 24 * self.tallies.len()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Its start, in units of [`SLICE`].
    pub slice: u64,
    pub arrived: u32,
    /// Those that the links lost since the last one that arrived before them.
    pub lost: u32,
    /// The least time that one took from its edge.
    pub delay: Nanos,
}

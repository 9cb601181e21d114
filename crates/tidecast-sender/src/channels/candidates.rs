//! The edges that could send a title's channels now, ranked for each channel.
//!
//! The ranking is rendezvous hashing over today's edges. Every edge works out the same one, a
//! dead edge's channels scatter over all the others, and an added edge displaces only its share.
//! A [large](super::dealing) title has one ranking for all its channels, in which the hash only breaks ties.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::sync::OnceLock;

use super::dealing::{Fit, is_large};
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::{ChannelIndex, EdgeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Candidate {
    pub edge: EdgeId,
    pub source: IpAddr,
    /// An impaired edge ranks after all that are not.
    pub impaired: bool,
    /// Among the rest, so does one that is [unheard](crate::reach).
    pub unheard: bool,
    pub fit: Fit,
}

pub(super) struct Candidates {
    title: u32,
    is_large: bool,
    pub all: Vec<Candidate>,
    /// The fleet's other edges, which may soon be candidates again.
    pub absent: Vec<Candidate>,
    /// Filled on demand, as most titles are idle when an edge fails.
    rankings: Vec<OnceLock<Vec<Candidate>>>,
}

impl Candidates {
    pub fn new(title: &Title, all: Vec<Candidate>, absent: Vec<Candidate>) -> Self {
        let rankings = vec![OnceLock::new(); title.plan.channels.len()];
        Self { title: title.number.on_the_wire(), is_large: is_large(title), all, absent, rankings }
    }

    /// A channel's candidates, first choice first.
    pub fn ranked(&self, channel: ChannelIndex) -> &[Candidate] {
        self.rankings[usize::from(channel)].get_or_init(|| self.rank(channel, self.all.clone()))
    }

    /// The ranking that a channel would have if every edge were back.
    pub fn ranked_with_absent(&self, channel: ChannelIndex) -> Vec<Candidate> {
        self.rank(channel, [&self.all[..], &self.absent].concat())
    }

    fn rank(&self, channel: ChannelIndex, mut edges: Vec<Candidate>) -> Vec<Candidate> {
        let channel = if self.is_large { 0 } else { channel };
        let weight = |edge| Reverse(weight(self.title, channel, edge));
        edges.sort_by_key(|c| (c.impaired, c.unheard, c.fit, weight(c.edge)));
        edges
    }
}

/// The finalizer of SplitMix64. Edges of different builds must agree on it, so it is spelt out.
fn weight(title: u32, channel: ChannelIndex, edge: EdgeId) -> u64 {
    let key = u64::from(title) << 32 | u64::from(channel) << 16 | u64::from(edge.0);
    let mixed = key.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

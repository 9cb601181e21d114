//! Which channels a title gets, from its size and what the operator knows of the network.
//!
//! The object is cut into segments that shrink geometrically, and each segment loops on a few channels
//! of different rates. A console takes every segment once, at a rate of its choosing, so it gets no
//! duplicates. Large segments go first and small ones square off the end. No two segments have the same
//! rates, so a few channels add up to almost any line.

mod lean;
mod shape;
mod tiers;

pub use shape::Shape;

use tidecast_wire::catalogue::{MAX_CHANNELS, Provider, Stripe};
use tidecast_wire::layout::{BLOCK_LOG2, MAX_BLOCKS};

/// The share of its line that a console can be counted on to fill.
const LINE_SHARE: f64 = 0.965;
/// One title's channels together, in fastest lines. Parity for lossy lines brings it to about 12.
const FASTEST_LINES: f64 = 11.2;
/// A link is narrow for a title if it has room for fewer than this many of the fastest line.
pub(crate) const NARROW_LINES: f64 = 4.5;
/// The share of a link that one title's channels may take. The rest is for repair.
const LINK_SHARE: f64 = 0.93;
/// The longest that a block may take on any channel, in seconds.
const BLOCK_SECONDS: f64 = 2.0;

/// A title's block size and channels.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The block size as a power of two.
    pub block_log2: u8,
    /// One for each channel.
    pub stripes: Vec<Stripe>,
}

/// The most that a title's channels may add up to.
pub fn multicast_budget_bps(provider: &Provider) -> u64 {
    (provider.narrowest_link_bps.min(provider.backbone_bps) as f64 * LINK_SHARE) as u64
}

/// The plan for an object of `length` bytes, with at most `channel_limit` channels (one at least).
pub fn derive(length: u64, provider: &Provider, channel_limit: Option<u32>) -> Plan {
    let limits = Limits::new(length, provider, channel_limit);
    lean::plan(&limits)
        .or_else(|| Shape::candidates(&limits).find_map(|shape| shape.plan(&limits)))
        .unwrap_or_else(|| limits.ladder())
}

/// What every plan for an object has to stay within. Rates are in bits a second.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    length: u64,
    /// What the slowest line can take.
    slowest: f64,
    /// What the fastest line can take.
    fastest: f64,
    /// All channels together.
    total: f64,
    channels: usize,
}

impl Limits {
    /// The limits that [`derive()`] works within.
    pub fn new(length: u64, provider: &Provider, channel_limit: Option<u32>) -> Self {
        let fastest_line = provider.fastest_line_bps.max(provider.slowest_line_bps) as f64;
        let total =
            (fastest_line * FASTEST_LINES).min(multicast_budget_bps(provider) as f64).max(1.0);
        let usable = |line: f64| (line * LINE_SHARE).clamp(1.0, total);
        Self {
            length: length.max(1),
            slowest: usable(provider.slowest_line_bps as f64),
            fastest: usable(fastest_line),
            total,
            channels: channel_limit
                .map_or(MAX_CHANNELS, |limit| (limit as usize).clamp(1, MAX_CHANNELS)),
        }
    }

    /// One carousel of the whole object for each of a geometric series of line speeds.
    /// It is the best use of very few channels.
    pub fn ladder(&self) -> Plan {
        /// Closer rungs than this gain less than a console's doubt about its own line.
        const CLOSEST: f64 = 1.01;
        let spread = self.fastest / self.slowest;
        let rates = |rungs: usize| {
            (0..rungs).map(move |rung| self.slowest * spread.powf(rung as f64 / rungs as f64))
        };
        let most = self.channels.min(spread.log(CLOSEST) as usize);
        let rungs =
            (1..=most).rev().find(|&rungs| rates(rungs).sum::<f64>() <= self.total).unwrap_or(1);
        // A lone channel has no other to cover the wait for its first whole block.
        let block_log2 = self.block_log2_for(self.slowest / 2.0);
        let blocks = self.blocks(block_log2);
        let stripe = |rate: f64| Stripe { first_block: 0, blocks, rate_bps: rate as u64, tier: 0 };
        Plan { block_log2, stripes: tiers::ranked(rates(rungs).map(stripe).collect()) }
    }

    fn allow(&self, stripes: &[Stripe]) -> bool {
        let total: f64 = stripes.iter().map(|stripe| stripe.rate_bps as f64).sum();
        stripes.len() <= self.channels && total <= self.total
    }

    /// The block size that leaves the slowest line room for several channels.
    pub fn block_log2(&self) -> u8 {
        self.block_log2_for(self.slowest / 6.0)
    }

    /// The largest block that a channel of this rate sends in time.
    fn block_log2_for(&self, rate: f64) -> u8 {
        /// With fewer, the blocks that a change of channels breaks are too large a share of the object.
        const ENOUGH_BLOCKS: u64 = 512;
        /// Under this size, one symbol of parity is too large a share of a block.
        const SMALL_BLOCK: u64 = 64 << 10;
        /// With fewer, one block by unicast is too large a share of the object.
        const FEWEST_BLOCKS: u64 = 128;
        let by_count =
            (self.length / ENOUGH_BLOCKS).max(SMALL_BLOCK).min(self.length / FEWEST_BLOCKS);
        let largest = ((rate * BLOCK_SECONDS / 8.0) as u64).min(by_count);
        let smallest = self.length.div_ceil(MAX_BLOCKS).next_power_of_two();
        (largest.max(smallest).ilog2() as u8).clamp(*BLOCK_LOG2.start(), *BLOCK_LOG2.end())
    }

    fn blocks(&self, block_log2: u8) -> u32 {
        u32::try_from(self.length.div_ceil(1 << block_log2)).unwrap_or(u32::MAX)
    }
}

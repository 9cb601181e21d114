//! A title's block size and channels, from its length and what the operator knows of the network.

use tidecast_wire::catalogue::{Plan, Provider};
use tidecast_wire::layout::{BLOCK_LOG2, Layout, MAX_BLOCKS};

/// The share of a link that one title's channels may take. The rest is for keys and other unicast.
const LINK_SHARE: f64 = 0.93;
/// The slowest line takes at least this many blocks a second, so that its progress shows.
const BLOCKS_A_SECOND: u64 = 3;
/// With fewer blocks, one that is fetched by unicast is too large a share of the object.
const FEWEST_BLOCKS: u64 = 512;

/// The most that a title's channels may add up to.
pub fn multicast_budget_bps(provider: &Provider) -> u64 {
    (provider.narrowest_link_bps.min(provider.backbone_bps) as f64 * LINK_SHARE) as u64
}

/// The block size for an object of `length` bytes, as a power of two.
pub fn block_log2(length: u64, provider: &Provider) -> u8 {
    let largest = (provider.slowest_line_bps / 8 / BLOCKS_A_SECOND).min(length / FEWEST_BLOCKS);
    let smallest = length.div_ceil(MAX_BLOCKS).next_power_of_two();
    (largest.max(smallest).ilog2() as u8).clamp(*BLOCK_LOG2.start(), *BLOCK_LOG2.end())
}

/// The plan for an object, with at most `most_groups` layers in all. `layout` has the title's MTU.
pub fn derive(layout: &Layout, provider: &Provider, most_groups: Option<u32>) -> Plan {
    let usable = |line_bps: u64| line_bps.min(multicast_budget_bps(provider));
    let lines_bps = usable(provider.slowest_line_bps)..=usable(provider.fastest_line_bps);
    Plan::for_lines(layout, lines_bps, most_groups)
}

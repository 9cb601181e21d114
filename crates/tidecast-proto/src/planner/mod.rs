//! Which channels a console joins, and when.
//!
//! Each decision packs the line with the channels that are worth most now, then times the joins
//! so that a new channel starts to flow just as an old one stops.

mod last_blocks;
mod needs;
mod outlook;
mod packing;
mod switching;

use std::ops::Range;
use std::time::Duration;

use self::last_blocks::LastBlocks;
use self::needs::Need;
use self::outlook::Outlook;
use self::switching::Switching;
use crate::block_set::BlockSet;
use crate::catalogue::Stripe;
use crate::ids::{BlockIndex, ChannelIndex};
use crate::layout::Layout;
use crate::time::Time;

/// Bounds on [`Decision::review_in`], in seconds.
const REVIEW: Range<f64> = 0.004..2.0;

/// One console's planner for one title.
#[derive(Debug)]
pub struct Planner {
    layout: Layout,
    channels: Vec<Channel>,
    /// The distinct stripes.
    cells: Vec<Range<BlockIndex>>,
    /// One for each cell.
    needs: Vec<Need>,
    chosen: Vec<usize>,
    switching: Switching,
    last_blocks: LastBlocks,
}

/// What a console knows when it has to decide.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The console's clock.
    pub now: Time,
    /// Blocks that are not proven, and not left to repair or unicast.
    pub needed: &'a BlockSet,
    /// Needed blocks that are partly held since a join, and the share held.
    pub held: &'a [(BlockIndex, f32)],
    /// One for each stripe.
    pub channels: &'a [ChannelView],
    /// What channels may take of the line.
    pub budget_bps: u64,
    /// How many groups the gateway allows.
    pub max_groups: usize,
    /// Parity symbols sent with each block.
    pub parity: u8,
    /// From asking for a key to holding it.
    pub grant_delay: Duration,
    /// From a join to its first packet.
    pub join_delay: Duration,
    /// How long a left channel loads the line and holds its group, while delivering nothing.
    pub leave_delay: Duration,
}

/// What a console knows of one channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChannelView {
    /// Blocks into the stripe, now: exact if joined, else an estimate.
    pub position: f64,
    /// Whether it may be joined.
    pub open: bool,
    /// Whether the console is on it.
    pub joined: bool,
    /// Whether the console holds its key.
    pub granted: bool,
}

/// What to do now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    /// Be joined to exactly these. One not yet granted is asked for, and joined on its grant.
    ///
    /// Where joins are slower than leaves, a channel is listed that much before the one it
    /// replaces is dropped. What flows stays within the budget, though the listed rates may not.
    pub join: Vec<ChannelIndex>,
    /// Ask for the keys of these.
    pub soon: Vec<ChannelIndex>,
    /// Blocks worth fetching by unicast now. They are no longer `needed` while they are on order.
    pub unicast: Vec<BlockIndex>,
    /// When to decide again at the latest.
    pub review_in: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Channel {
    cell: usize,
    blocks: f64,
    rate: f64,
}

impl Planner {
    /// A planner for a title with these channels.
    pub fn new(layout: &Layout, stripes: &[Stripe]) -> Self {
        let mut cells = Vec::new();
        let channel = |stripe: &Stripe| {
            let within = |block: BlockIndex| block.min(layout.blocks());
            let range = within(stripe.first_block)
                ..within(stripe.first_block.saturating_add(stripe.blocks));
            let cell = cells.iter().position(|cell| *cell == range).unwrap_or_else(|| {
                cells.push(range.clone());
                cells.len() - 1
            });
            Channel { cell, blocks: range.len() as f64, rate: stripe.rate_bps.max(1) as f64 }
        };
        let channels = stripes.iter().map(channel).collect();
        Self {
            layout: *layout,
            channels,
            needs: vec![Need::default(); cells.len()],
            cells,
            chosen: Vec::new(),
            switching: Switching::default(),
            last_blocks: LastBlocks::new(layout),
        }
    }

    /// Call it at `review_in`, when a joined channel's stripe has no needed block left, and when
    /// the budget, the groups, a grant or an open flag changes.
    pub fn decide(&mut self, situation: &Situation<'_>) -> Decision {
        for (need, cell) in self.needs.iter_mut().zip(&self.cells) {
            need.update(cell.clone(), situation.needed, situation.held);
        }
        let slot_packets = self.layout.source_symbols(0) + usize::from(situation.parity);
        let slot_bits = slot_packets as f64 * self.layout.packet_bits() as f64;
        let outlook = Outlook::new(situation, &self.channels, &self.needs, slot_bits);

        self.chosen = outlook.choose(&self.chosen);
        let switch = self.switching.toward(&self.chosen, &outlook);
        let unicast = self.last_blocks.order(&self.cells, &switch.join, &outlook);
        let review =
            if unicast.is_empty() { switch.review } else { switch.review.min(LastBlocks::ROUND) };
        let indices = |channels: Vec<usize>| {
            channels.into_iter().map(|channel| channel as ChannelIndex).collect()
        };
        Decision {
            join: indices(switch.join),
            soon: indices(switch.soon),
            unicast,
            review_in: Duration::from_secs_f64(REVIEW.end.min(review).max(REVIEW.start)),
        }
    }
}

//! Keeps reads under way for the blocks that a channel will send next.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use crate::{Blocks, Read};
use tidecast_wire::catalogue::Stripe;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::packet::ReadyBlock;

/// A read may take this long without holding the channel up.
const LEAD: Duration = Duration::from_millis(50);
const MOST_AHEAD: usize = 32;

pub(super) struct ReadAhead {
    layout: Layout,
    stripe: Stripe,
    depth: usize,
    /// Consecutive blocks of the stripe's loop.
    reads: VecDeque<(BlockIndex, Read<ReadyBlock>)>,
}

impl ReadAhead {
    pub fn new(layout: Layout, stripe: Stripe) -> Self {
        let block_time = time_to_send(8 * layout.block_size() as u64, stripe.rate_bps);
        let depth = (LEAD.div_duration_f32(block_time).ceil() as usize).clamp(1, MOST_AHEAD);
        Self { layout, stripe, depth, reads: VecDeque::new() }
    }

    /// Takes a block, or `None` if its stored copy is bad. Asking again reads it again.
    pub fn take(
        &mut self,
        index: BlockIndex,
        parity: u8,
        blocks: &mut dyn Blocks,
    ) -> Poll<Option<ReadyBlock>> {
        if self.reads.front().is_none_or(|(first, _)| *first != index) {
            self.reads.push_front((index, blocks.read_block(&self.layout, index, parity)));
        }
        if self.reads.get(1).is_some_and(|(second, _)| *second != self.after(index)) {
            self.reads.truncate(1);
        }
        while self.reads.len() <= self.depth {
            let next = self.after(self.reads[self.reads.len() - 1].0);
            self.reads.push_back((next, blocks.read_block(&self.layout, next, parity)));
        }
        let outcome = self.reads[0].1.poll().map(Option::<&_>::cloned);
        if outcome.is_ready() {
            self.reads.pop_front();
        }
        outcome
    }

    fn after(&self, index: BlockIndex) -> BlockIndex {
        if index + 1 < self.stripe.range().end { index + 1 } else { self.stripe.first_block }
    }
}

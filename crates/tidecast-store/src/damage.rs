//! The blocks of one copy that are known to be bad, in the order in which to mend them. The same
//! serves for its precoded generations.

use std::ops::Range;
use std::sync::Mutex;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::BlockIndex;
use tokio::sync::Notify;

use crate::lock;

#[derive(Debug)]
pub(crate) struct Damage {
    blocks: Mutex<Blocks>,
    /// Wakes the healer.
    pub to_heal: Notify,
}

#[derive(Debug)]
struct Blocks {
    bad: BlockSet,
    /// Bad blocks that a reader has asked for since they were last tried.
    wanted: BlockSet,
    /// Where the round of the others has got to, so that one lost block can't starve the rest.
    cursor: BlockIndex,
}

impl Damage {
    pub fn new(blocks: BlockIndex) -> Self {
        let blocks =
            Blocks { bad: BlockSet::empty(blocks), wanted: BlockSet::empty(blocks), cursor: 0 };
        Self { blocks: Mutex::new(blocks), to_heal: Notify::new() }
    }

    /// A reader is waiting for this block. Returns whether it was thought to be good.
    pub fn found_by_reader(&self, block: BlockIndex) -> bool {
        let mut blocks = lock(&self.blocks);
        blocks.wanted.insert(block);
        self.to_heal.notify_one();
        blocks.bad.insert(block)
    }

    pub fn found_by_scrub(&self, block: BlockIndex) {
        lock(&self.blocks).bad.insert(block);
        self.to_heal.notify_one();
    }

    /// Moves the round of the blocks that no reader wants.
    pub fn start_from(&self, block: BlockIndex) {
        lock(&self.blocks).cursor = block;
    }

    /// Says whether the block had been known to be bad.
    pub fn mended(&self, block: BlockIndex) -> bool {
        let mut blocks = lock(&self.blocks);
        blocks.wanted.remove(block);
        blocks.bad.remove(block)
    }

    pub fn contains(&self, block: BlockIndex) -> bool {
        lock(&self.blocks).bad.contains(block)
    }

    /// The first `limit` runs of bad blocks.
    pub fn runs(&self, limit: usize) -> Vec<Range<BlockIndex>> {
        lock(&self.blocks).bad.ranges().take(limit).collect()
    }

    pub fn count(&self) -> u64 {
        lock(&self.blocks).bad.len().into()
    }

    /// Up to `limit` blocks to try: those that readers want, or else the next of the others.
    pub fn next(&self, limit: usize) -> Vec<BlockIndex> {
        let mut blocks = lock(&self.blocks);
        let mut batch: Vec<_> = blocks.wanted.iter().take(limit).collect();
        for &block in &batch {
            blocks.wanted.remove(block);
        }
        let (start, end) = (blocks.cursor, blocks.bad.capacity());
        for mut span in [start..end, 0..start] {
            while batch.len() < limit
                && let Some(block) = blocks.bad.next_in(span.clone())
            {
                (span.start, blocks.cursor) = (block + 1, block + 1);
                if !batch.contains(&block) {
                    batch.push(block);
                }
            }
        }
        batch
    }
}

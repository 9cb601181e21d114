//! The blocks of one response whose title has no room in the store. They come by unicast, and go once
//! they are sent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use tidecast_console::{BlockSet, Layout, ProvenBlock, Sink, SinkError};

use crate::lock;

/// How far ahead of its client such a response has bytes fetched.
pub(crate) const WINDOW: u64 = 1 << 20;

/// Clones have the same blocks.
#[derive(Clone)]
pub(crate) struct Memory {
    layout: Layout,
    held: Arc<Mutex<Held>>,
}

struct Held {
    /// By offset.
    blocks: BTreeMap<u64, Vec<u8>>,
    /// A download brings each block only once.
    brought: BlockSet,
}

impl Memory {
    pub fn new(layout: Layout) -> Self {
        let held = Held { blocks: BTreeMap::new(), brought: BlockSet::empty(layout.blocks()) };
        Self { layout, held: Arc::new(held.into()) }
    }

    pub fn proven_until(&self, offset: u64) -> u64 {
        lock(&self.held).proven_until(offset)
    }

    /// As much of the start of `range` as it has.
    pub fn read(&self, range: Range<u64>) -> Vec<u8> {
        let (mut read, length) = (Vec::new(), (range.end - range.start) as usize);
        for bytes in lock(&self.held).run_from(range.start) {
            read.extend(&bytes[..bytes.len().min(length - read.len())]);
        }
        read
    }

    /// Drops the blocks outside `range`. Returns `false` if the first block that `range` lacks was
    /// dropped earlier, so that it takes a new download.
    pub fn narrow_to(&self, range: &Range<u64>) -> bool {
        let mut held = lock(&self.held);
        let gap = held.proven_until(range.start);
        held.blocks.retain(|at, bytes| *at < range.end && at + bytes.len() as u64 > range.start);
        gap >= range.end || !held.brought.contains((gap >> self.layout.block_log2()) as u32)
    }
}

impl Held {
    fn proven_until(&self, offset: u64) -> u64 {
        self.run_from(offset).fold(offset, |end, bytes| end + bytes.len() as u64)
    }

    /// The bytes from `offset` up to the first block that it lacks.
    fn run_from(&self, mut offset: u64) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let (start, block) = self.blocks.range(..=offset).next_back()?;
            let bytes = block.get((offset - start) as usize..).filter(|it| !it.is_empty())?;
            offset += bytes.len() as u64;
            Some(bytes)
        })
    }
}

impl Sink for Memory {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let mut held = lock(&self.held);
        held.blocks.insert(offset, block.data().to_vec());
        held.brought.insert(block.index());
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}

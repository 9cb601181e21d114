//! Reading an object while it downloads.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidecast_wire::ids::BlockIndex;

use crate::{BlockSet, Layout};

/// Reads the proven parts of a [`FileSink`](crate::FileSink)'s object. Clones share one view.
#[derive(Clone, Default)]
pub struct ProvenReader(Arc<Mutex<Option<Held>>>);

struct Held {
    layout: Layout,
    file: Arc<File>,
    blocks: BlockSet,
}

impl Held {
    fn bytes_of(&self, blocks: Range<BlockIndex>) -> Range<u64> {
        self.layout.block_range(blocks.start).start..self.layout.block_range(blocks.end - 1).end
    }

    /// How much of `wanted` is proven, counting from its start.
    fn proven_prefix(&self, wanted: Range<u64>) -> u64 {
        let end = wanted.end.min(self.layout.length());
        if wanted.start >= end {
            return 0;
        }
        let block_at = |offset: u64| (offset >> self.layout.block_log2()) as BlockIndex;
        let gap = self.blocks.next_absent_in(block_at(wanted.start)..block_at(end - 1) + 1);
        gap.map_or(end, |gap| self.layout.block_range(gap).start).saturating_sub(wanted.start)
    }
}

impl ProvenReader {
    /// The object, once it is known. Until an edge has answered, it is the one being resumed.
    pub fn layout(&self) -> Option<Layout> {
        self.lock().as_ref().map(|held| held.layout)
    }

    /// The offsets that can be read now, in rising order.
    pub fn proven_ranges(&self) -> Vec<Range<u64>> {
        let held = self.lock();
        held.iter().flat_map(|held| held.blocks.ranges().map(|run| held.bytes_of(run))).collect()
    }

    /// How many bytes can be read now.
    pub fn proven_bytes(&self) -> u64 {
        self.proven_ranges().iter().map(|range| range.end - range.start).sum()
    }

    /// Fills `buffer` from `offset` up to the first byte that is not proven, and returns how many
    /// bytes that was. It never waits for the download: 0 means not yet, or past the end.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = offset..offset.saturating_add(buffer.len() as u64);
        let found =
            self.lock().as_ref().map(|held| (held.file.clone(), held.proven_prefix(wanted)));
        let Some((file, length)) = found else { return Ok(0) };
        // Outside the lock, so that a slow read never holds the download up.
        file.read_exact_at(&mut buffer[..length as usize], offset)?;
        Ok(length as usize)
    }

    pub(super) fn reset(&self, layout: Layout, file: Arc<File>, blocks: BlockSet) {
        *self.lock() = Some(Held { layout, file, blocks });
    }

    pub(super) fn insert(&self, block: BlockIndex) {
        if let Some(held) = &mut *self.lock() {
            held.blocks.insert(block);
        }
    }

    pub(super) fn blocks(&self) -> BlockSet {
        self.lock().as_ref().map(|held| held.blocks.clone()).unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, Option<Held>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

//! Reads blocks from the store, and keeps those that were proven lately.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lru::LruCache;
use tidecast_store::{Store, StoredObject};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::CopyId;

use crate::fingerprints::{Fingerprints, PART_BYTES, hash};

/// The blocks that have been read and proven lately. Clones share them.
#[derive(Clone)]
pub struct BlockCache {
    store: Store,
    fingerprints: Fingerprints,
    /// Never locked during a read.
    recent: Arc<Mutex<Recent>>,
}

struct Recent {
    blocks: LruCache<(CopyId, BlockIndex), Arc<ProvenBlock>>,
    bytes: usize,
    limit: usize,
}

impl BlockCache {
    /// A block cache of about `limit` bytes.
    pub fn new(store: Store, fingerprints: Fingerprints, limit: usize) -> Self {
        let recent = Recent { blocks: LruCache::unbounded(), bytes: 0, limit };
        Self { store, fingerprints, recent: Arc::new(recent.into()) }
    }

    /// The store's copy of an object, if it is whole.
    pub fn object(&self, id: &CopyId) -> Option<Arc<StoredObject>> {
        self.store.object(&id.stored())
    }

    /// A block that is in memory.
    pub fn cached(&self, id: &CopyId, index: BlockIndex) -> Option<Arc<ProvenBlock>> {
        self.recent().blocks.get(&(*id, index)).cloned()
    }

    /// A proven block, or `None` while the stored one is bad or missing. It may wait for the disk.
    pub fn block(&self, id: &CopyId, index: BlockIndex) -> Option<Arc<ProvenBlock>> {
        if let Some(block) = self.cached(id, index) {
            return Some(block);
        }
        let buffer = self.recent().make_room();
        // The store logs a bad block and heals it.
        let block = self.store.copy(&id.stored())?.read(index, buffer).ok()?;
        let block = Arc::new(block.in_layout(id.layout));
        self.fingerprints.of(&id.layout).learn(&block);
        let mut recent = self.recent();
        if recent.blocks.put((*id, index), block.clone()).is_none() {
            recent.bytes += block.bytes().len();
        }
        Some(block)
    }

    /// A piece of a block and its proof, in `buffer`, if the block was proven before and the kernel
    /// has it in its page cache. It never waits for the disk.
    pub fn cached_piece<'a>(
        &self,
        id: &CopyId,
        (index, piece): (BlockIndex, Range<usize>),
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let prints = self.fingerprints.of(&id.layout);
        let hashes = prints
            .of_block(index)?
            .get(piece.start / PART_BYTES..piece.end.div_ceil(PART_BYTES))?;
        let start = piece.start / PART_BYTES * PART_BYTES;
        let length =
            (hashes.len() * PART_BYTES).min(id.layout.proven_len(index).checked_sub(start)?);
        buffer.resize(length.max(buffer.len()), 0);
        let parts = &mut buffer[..length];
        self.store.copy(&id.stored())?.read_cached(index, start, parts).ok()?;
        // After a mismatch the caller reads the whole block, which is how the store learns of it.
        let is_sound = parts.chunks(PART_BYTES).map(hash).eq(hashes.iter().copied());
        parts.get(piece.start - start..piece.end - start).filter(|_| is_sound)
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Recent {
    /// Makes room for another block, and returns a buffer for it if one came free.
    fn make_room(&mut self) -> Vec<u8> {
        let mut buffer = Vec::new();
        while self.bytes > self.limit
            && let Some((_, oldest)) = self.blocks.pop_lru()
        {
            self.bytes -= oldest.bytes().len();
            buffer = Arc::into_inner(oldest).map_or(buffer, ProvenBlock::into_buffer);
        }
        buffer
    }
}

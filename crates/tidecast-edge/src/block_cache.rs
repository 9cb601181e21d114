//! Reads blocks from the store, and keeps those that were proven lately.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lru::LruCache;
use tidecast_store::{Store, Wait};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::prefetch::prefetch;
use tidecast_wire::proof::ProvenBlock;

use crate::fingerprints::{Fingerprints, hash};

/// The blocks that have been read and proven lately. Clones share them.
#[derive(Clone)]
pub struct BlockCache {
    store: Store,
    fingerprints: Fingerprints,
    /// Never locked during a read.
    recent: Arc<Mutex<Recent>>,
}

struct Recent {
    blocks: LruCache<(Layout, BlockIndex), Arc<ProvenBlock>>,
    bytes: usize,
    limit: usize,
}

impl BlockCache {
    /// A block cache of about `limit` bytes.
    pub fn new(store: Store, fingerprints: Fingerprints, limit: usize) -> Self {
        let recent = Recent { blocks: LruCache::unbounded(), bytes: 0, limit };
        Self { store, fingerprints, recent: Arc::new(recent.into()) }
    }

    /// Whether the store has the whole object.
    pub fn holds(&self, layout: &Layout) -> bool {
        self.store.object(&layout.stored()).is_some()
    }

    /// A block that is in memory.
    pub fn cached(&self, layout: &Layout, index: BlockIndex) -> Option<Arc<ProvenBlock>> {
        self.recent().blocks.get(&(*layout, index)).cloned()
    }

    /// A proven block, or `None` while the stored copy is bad. It may wait for the disk.
    pub fn block(&self, layout: &Layout, index: BlockIndex) -> Option<Arc<ProvenBlock>> {
        if let Some(block) = self.cached(layout, index) {
            return Some(block);
        }
        let buffer = self.recent().make_room();
        // The store logs a bad block and heals it.
        let block = self.store.object(&layout.stored())?.read(index, buffer).ok()?;
        let block = Arc::new(block.with_mtu(layout.mtu()));
        let mut recent = self.recent();
        if recent.blocks.put((*layout, index), block.clone()).is_none() {
            recent.bytes += block.coded().len();
        }
        Some(block)
    }

    /// These source symbols of a block, end to end. It may wait for the disk.
    pub fn symbols(&self, layout: &Layout, index: BlockIndex, symbols: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = vec![0; symbols.len() * layout.symbol_size()];
        if self.read_proven_before(layout, (index, symbols), &mut bytes, Wait::ForDisk).is_some() {
            return Some(bytes);
        }
        // After a mismatch, this is how the store learns of the damage.
        let block = self.block(layout, index)?;
        self.fingerprints.of(layout).learn(&block);
        Some(block.copy_of(symbols))
    }

    /// The same symbols in `buffer`, if their block was proven before and the kernel has them in
    /// its page cache. It never waits for the disk.
    pub fn cached_symbols<'a>(
        &self,
        layout: &Layout,
        (index, symbols): (BlockIndex, &[u8]),
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let length = symbols.len() * layout.symbol_size();
        buffer.resize(length.max(buffer.len()), 0);
        self.read_proven_before(layout, (index, symbols), &mut buffer[..length], Wait::Never)?;
        Some(&buffer[..length])
    }

    /// Reads symbols without the rest of their block, and checks each against its hash.
    fn read_proven_before(
        &self,
        layout: &Layout,
        (index, symbols): (BlockIndex, &[u8]),
        out: &mut [u8],
        wait: Wait,
    ) -> Option<()> {
        let (prints, size) = (self.fingerprints.of(layout), layout.symbol_size());
        let (hashes, object) = (prints.of_block(index)?, self.store.object(&layout.stored())?);
        prefetch(hashes.get(usize::from(*symbols.first()?))?);
        let mut rest = &mut *out;
        for run in symbols.chunk_by(|a, b| a.checked_add(1) == Some(*b)) {
            let place = rest.split_off_mut(..run.len() * size)?;
            object.read_unchecked(index, usize::from(run[0]) * size, place, wait).ok()?;
        }
        let mut pairs = symbols.iter().zip(out.chunks_exact(size));
        pairs.all(|(&at, symbol)| hashes.get(usize::from(at)) == Some(&hash(symbol))).then_some(())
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
            self.bytes -= oldest.coded().len();
            buffer = Arc::into_inner(oldest).map_or(buffer, ProvenBlock::into_buffer);
        }
        buffer
    }
}

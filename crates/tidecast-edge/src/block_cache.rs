//! Reads blocks from the store, and keeps those that were proven lately.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lru::LruCache;
use tidecast_store::Store;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;

use crate::fingerprints::{Fingerprints, Prints};

/// Past this many symbols, one read of their whole block is cheaper.
const MOST_READ_SINGLY: usize = 32;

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
        let prints = self.fingerprints.of(layout, index);
        if let Some(prints) = &prints
            && symbols.len() <= MOST_READ_SINGLY
            && let Some(bytes) = self.read_singly(layout, index, symbols, prints)
        {
            return Some(bytes);
        }
        // After a mismatch, this is how the store learns of the damage.
        let block = self.block(layout, index)?;
        if prints.is_none() {
            self.fingerprints.take_from(&block);
        }
        Some(block.copy_of(symbols))
    }

    /// Reads symbols without the rest of their block, and checks each against its hash.
    fn read_singly(
        &self,
        layout: &Layout,
        index: BlockIndex,
        symbols: &[u8],
        prints: &Prints,
    ) -> Option<Vec<u8>> {
        let object = self.store.object(&layout.stored())?;
        let mut bytes = vec![0; symbols.len() * layout.symbol_size()];
        let mut places = symbols.iter().zip(bytes.chunks_exact_mut(layout.symbol_size()));
        let sound = places.all(|(&symbol, place)| {
            object.read_unchecked(index, symbol, place).is_ok() && prints.matches(symbol, place)
        });
        sound.then_some(bytes)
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

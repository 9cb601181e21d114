//! One thread's cache of proven blocks.

use std::sync::Arc;

use lru::LruCache;
use tidecast_sender::Blocks;
use tidecast_store::Store;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;

use crate::fingerprints::{Fingerprints, Prints};

/// Past this many symbols, one read of their whole block is cheaper.
const MOST_READ_SINGLY: usize = 32;

/// The blocks that a thread has read and proven lately.
pub struct BlockCache {
    store: Store,
    fingerprints: Fingerprints,
    blocks: LruCache<(Layout, BlockIndex), Arc<ProvenBlock>>,
    bytes: usize,
    limit: usize,
}

impl BlockCache {
    /// A block cache of about `limit` bytes.
    pub fn new(store: Store, fingerprints: Fingerprints, limit: usize) -> Self {
        Self { store, fingerprints, blocks: LruCache::unbounded(), bytes: 0, limit }
    }

    /// Reads symbols without the rest of their block, and checks each against its hash.
    fn read_singly(
        &self,
        layout: &Layout,
        index: BlockIndex,
        symbols: &[u8],
        prints: &Prints,
    ) -> Option<Vec<u8>> {
        let object = self.store.object(layout)?;
        let mut bytes = vec![0; symbols.len() * layout.symbol_size()];
        let mut places = symbols.iter().zip(bytes.chunks_exact_mut(layout.symbol_size()));
        let sound = places.all(|(&symbol, place)| {
            object.read_unchecked(index, symbol, place).is_ok() && prints.matches(symbol, place)
        });
        sound.then_some(bytes)
    }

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

impl Blocks for BlockCache {
    fn holds(&mut self, layout: &Layout) -> bool {
        self.store.object(layout).is_some()
    }

    fn block(&mut self, layout: &Layout, index: BlockIndex) -> Option<Arc<ProvenBlock>> {
        if let Some(block) = self.blocks.get(&(*layout, index)) {
            return Some(block.clone());
        }
        // The store logs a bad block and heals it.
        let block = Arc::new(self.store.object(layout)?.read(index, self.make_room()).ok()?);
        self.bytes += block.coded().len();
        self.blocks.put((*layout, index), block.clone());
        Some(block)
    }

    fn symbols(&mut self, layout: &Layout, index: BlockIndex, symbols: &[u8]) -> Option<Vec<u8>> {
        let prints = self.fingerprints.of(layout, index);
        if let Some(prints) = &prints
            && symbols.len() <= MOST_READ_SINGLY
            && !self.blocks.contains(&(*layout, index))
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
}

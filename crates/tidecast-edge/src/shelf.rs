//! One thread's cache of proven blocks.

use std::sync::Arc;

use lru::LruCache;
use tidecast_proto::edge::Blocks;
use tidecast_proto::ids::BlockIndex;
use tidecast_proto::layout::Layout;
use tidecast_proto::proof::ProvenBlock;
use tidecast_store::Store;

/// The blocks that a thread has read and proven lately.
pub struct Shelf {
    store: Store,
    blocks: LruCache<(Layout, BlockIndex), Arc<ProvenBlock>>,
    bytes: usize,
    limit: usize,
}

impl Shelf {
    /// A shelf of about `limit` bytes.
    pub fn new(store: Store, limit: usize) -> Self {
        Self { store, blocks: LruCache::unbounded(), bytes: 0, limit }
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

impl Blocks for Shelf {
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
}

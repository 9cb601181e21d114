//! What an edge remembers of the blocks that it has proven for repair.
//!
//! With a short hash of each symbol, one symbol can be read from disk and checked alone. These
//! catch rot since the proof. They are never enough for a channel, and a console still proves
//! every block for itself.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lru::LruCache;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use xxhash_rust::xxh3::xxh3_64;

/// At most 50 MB, for what 12 Gbit/s of channels pass in over 5 s.
const MAX_BLOCKS: usize = 32 << 10;

/// The hashes of lately proven blocks. Clones share them.
#[derive(Clone)]
pub struct Fingerprints(Arc<Mutex<Known>>);

type Known = LruCache<(Layout, BlockIndex), Prints>;

/// The hash of each of one block's source symbols.
#[derive(Clone)]
pub(crate) struct Prints(Arc<[u64]>);

impl Default for Fingerprints {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(LruCache::unbounded())))
    }
}

impl Fingerprints {
    pub(crate) fn of(&self, layout: &Layout, block: BlockIndex) -> Option<Prints> {
        self.known().get(&(*layout, block)).cloned()
    }

    pub(crate) fn take_from(&self, block: &ProvenBlock) {
        let symbols = block.coded().chunks_exact(block.layout().symbol_size());
        let prints = Prints(symbols.map(xxh3_64).collect());
        let mut known = self.known();
        known.put((*block.layout(), block.index()), prints);
        if known.len() > MAX_BLOCKS {
            known.pop_lru();
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Prints {
    pub fn matches(&self, symbol: u8, bytes: &[u8]) -> bool {
        self.0.get(usize::from(symbol)) == Some(&xxh3_64(bytes))
    }
}

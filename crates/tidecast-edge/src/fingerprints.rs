//! What an edge remembers of the blocks that it has proven for unicast.
//!
//! With a short hash of each part of a block, a piece can be read from disk and checked alone, so a
//! console holds no block in memory. These hashes catch rot since the proof, and a console still
//! proves every block for itself. They take a thousandth of the blocks' size.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use twox_hash::XxHash3_64;

/// Bytes of a block and its proof that each hash covers.
pub(crate) const PART_BYTES: usize = 4096;
/// An object that has had no unicast for this long loses its hashes when another needs some.
const IDLE: Duration = Duration::from_secs(600);

/// The hashes of each object that is being served, and when they were last used. Clones share them.
#[derive(Clone, Default)]
pub struct Fingerprints(Arc<Mutex<HashMap<Layout, (Prints, Instant)>>>);

/// The hash of each part of one object's proven blocks.
#[derive(Clone)]
pub(crate) struct Prints(Arc<[OnceLock<Box<[u32]>>]>);

impl Fingerprints {
    pub(crate) fn of(&self, layout: &Layout) -> Prints {
        let mut objects = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        if let Some((prints, used)) = objects.get_mut(layout) {
            *used = now;
            return prints.clone();
        }
        objects.retain(|_, (_, used)| now - *used < IDLE);
        let prints = Prints((0..layout.blocks()).map(|_| OnceLock::new()).collect());
        objects.insert(*layout, (prints.clone(), now));
        prints
    }
}

impl Prints {
    pub fn learn(&self, block: &ProvenBlock) {
        let parts = block.bytes().chunks(PART_BYTES);
        self.0[block.index() as usize].get_or_init(|| parts.map(hash).collect());
    }

    /// The hash of each of a block's parts, if it has been proven.
    pub fn of_block(&self, block: BlockIndex) -> Option<&[u32]> {
        self.0.get(block as usize)?.get().map(|hashes| &hashes[..])
    }
}

pub(crate) fn hash(part: &[u8]) -> u32 {
    XxHash3_64::oneshot(part) as u32
}

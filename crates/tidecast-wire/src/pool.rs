//! Memory in chunks, which a console's waiting rows and its decoder take from one another.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::pages::{self, HUGE_PAGE, Pages};

/// The bytes in a chunk. Each buffer wastes half of one, and a write has a segment for each.
pub const CHUNK: usize = 16 << 10;

/// It grows as it is asked to, and its users keep it within bounds. Clones share the memory.
#[derive(Clone, Default)]
pub struct Pool(Arc<Mutex<Chunks>>);

#[derive(Default)]
struct Chunks {
    free: Vec<pages::Chunk>,
    used: usize,
}

/// [`CHUNK`] bytes that start on a page, and go back to their pool when this is dropped.
pub struct Chunk {
    bytes: Option<pages::Chunk>,
    pool: Pool,
}

impl Pool {
    /// A chunk, which may have any bytes in it.
    pub fn take(&self) -> Chunk {
        let mut chunks = self.chunks();
        if chunks.free.is_empty() {
            chunks.free.extend(Pages::new(HUGE_PAGE).into_chunks(CHUNK).rev());
        }
        chunks.used += 1;
        Chunk { bytes: chunks.free.pop(), pool: self.clone() }
    }

    /// The bytes of the chunks that are taken.
    pub fn used(&self) -> usize {
        self.chunks().used * CHUNK
    }

    /// The bytes that it has from the system.
    pub fn size(&self) -> usize {
        let chunks = self.chunks();
        (chunks.used + chunks.free.len()) * CHUNK
    }

    /// Gives all its memory back to the system, unless a chunk is taken.
    pub fn release_if_unused(&self) {
        let mut chunks = self.chunks();
        if chunks.used == 0 {
            chunks.free = Vec::new();
        }
    }

    fn chunks(&self) -> MutexGuard<'_, Chunks> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deref for Chunk {
    type Target = [u8; CHUNK];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        self.bytes.as_deref().and_then(<[u8]>::as_array).expect("it has them until it is dropped")
    }
}

impl DerefMut for Chunk {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        let bytes = self.bytes.as_deref_mut();
        bytes.and_then(<[u8]>::as_mut_array).expect("it has them until it is dropped")
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let mut chunks = self.pool.chunks();
        chunks.used -= 1;
        chunks.free.extend(self.bytes.take());
    }
}

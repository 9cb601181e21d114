//! How much memory rows may gather in, and when they are written and synced.
//!
//! A channel deals rows over hundreds of generations, and each write goes to one generation's region. So
//! memory sets the size of the writes: about twice the memory, over the number of generations.

use std::time::Duration;

use tidecast_wire::code::{MAX_ROWS, ROW_BYTES};
use tidecast_wire::pool::CHUNK;

use crate::Generation;
use crate::disk_speed::SLOW_DISK;

/// The bytes of the largest generation.
const GENERATION: usize = MAX_ROWS as usize * ROW_BYTES;
/// What the decoder takes for it, with its surplus and the padding of its symbols.
pub const DECODER: usize = GENERATION + (4 << 20);
/// What 112 MiB leave for rows and the decoder together, beside a gigabit line's packets.
const FAST_MEMORY: usize = DECODER + (16 << 20);
/// A slow disk's line holds fewer packets in memory. This has room for a generation to arrive whole,
/// while the last is decoded and its memory comes back.
const SLOW_MEMORY: usize = DECODER + (24 << 20);
/// Rows that no decode is about to use are kept to this, since a power cut would cost them.
const SLOW_ROWS: usize = GENERATION + (8 << 20);
/// A fast disk's decodes come in runs, so rows leave the decoder its memory for this long after each begins.
pub const DECODE_RUN: Duration = Duration::from_secs(1);
/// A larger write gains a fast disk nothing, and costs a slow one less than half of its time in seeks.
const LARGE_WRITE: usize = 1 << 20;
/// Only a sweep brings so many bytes of one generation in a row.
const SWEPT_RUN: usize = 2 << 20;
/// Rows are written after this long, where that is cheap, so that a power cut costs only seconds.
const PATIENCE: Duration = Duration::from_secs(3);

/// The rules for one disk.
#[doc(hidden)]
#[derive(Clone, Copy, Default)]
pub struct WritePolicy {
    pub is_slow: bool,
    pub extra_memory: usize,
}

impl WritePolicy {
    /// A disk whose rate is not known counts as fast.
    pub fn new(write_rate: Option<u64>, extra_memory: usize) -> Self {
        Self { is_slow: write_rate.is_some_and(|rate| rate < SLOW_DISK), extra_memory }
    }

    /// The memory of all buffers together, while the decoder has or is about to take so many
    /// bytes, or with `None` while nothing has been decoded lately.
    pub fn memory(&self, generations: usize, decoder: Option<usize>) -> usize {
        let shared = match decoder {
            _ if !self.is_slow => FAST_MEMORY,
            Some(_) => SLOW_MEMORY,
            None => SLOW_ROWS,
        };
        // During decodes, rows usually come for one part.
        let filling = if decoder.is_some() { generations / 2 } else { generations };
        let left = shared.saturating_add(self.extra_memory).saturating_sub(decoder.unwrap_or(0));
        left.max(2 * CHUNK * filling)
    }

    /// Whether rows stay in memory while there is room, so that a decode may find them there.
    pub fn holds_rows(&self) -> bool {
        self.is_slow || self.extra_memory > 0
    }

    /// Whether a buffer is written at once, though there is memory to spare.
    pub fn is_full(&self, bytes: usize) -> bool {
        !self.holds_rows() && bytes >= LARGE_WRITE
    }

    /// Whether a buffer is written for its age.
    pub fn is_overdue(&self, bytes: usize, age: Duration) -> bool {
        self.extra_memory == 0 && age >= PATIENCE && (!self.is_slow || bytes >= LARGE_WRITE)
    }

    /// Whether the disk is to begin on a write at once. A large one gains nothing by merging in the page cache, and
    /// would make the next sync so long that it holds up a decode, or the download.
    pub fn is_hurried(&self, bytes: usize) -> bool {
        self.is_slow && bytes >= LARGE_WRITE
    }

    /// So many bytes that are written and not synced hold the download up. They are 2% of its title.
    pub fn most_unsynced(&self, generations: usize) -> u64 {
        if self.is_slow { (LARGE_WRITE * generations) as u64 } else { u64::MAX }
    }

    /// Whether to sync so many bytes in so many regions. Until then, the page cache merges a slow disk's writes.
    pub fn is_worth_syncing(&self, bytes: u64, regions: usize) -> bool {
        !self.is_slow || bytes >= (LARGE_WRITE * regions) as u64
    }
}

/// The rows of one generation that have come last, with none of another among them.
#[doc(hidden)]
#[derive(Clone, Copy, Default)]
pub struct Run {
    generation: Generation,
    bytes: usize,
}

impl Run {
    /// Adds a row, and returns whether its generation's buffer now counts as new. Otherwise earlier rows would make
    /// the generation that a sweep is bringing overdue, and the first to be written when memory is short.
    pub fn renews(&mut self, generation: Generation, bytes: usize) -> bool {
        let before = if self.generation == generation { self.bytes } else { 0 };
        *self = Self { generation, bytes: (before + bytes) % SWEPT_RUN };
        before + bytes >= SWEPT_RUN
    }
}

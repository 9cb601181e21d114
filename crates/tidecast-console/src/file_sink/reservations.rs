//! Has the file system set room aside a run of blocks at a time, just ahead of the writes.
//!
//! Otherwise it accounts for each page by itself, which is a third of a write's cost, and the
//! channels' blocks end up interleaved on the disk.

use std::collections::HashSet;
use std::fs::File;

use rustix::fs::{FallocateFlags, fallocate};

/// The size of a run. Each channel has one that is partly written.
const RUN_BYTES: u64 = 8 << 20;

/// The runs that have been asked for.
#[derive(Default)]
pub struct Reservations(HashSet<u64>);

impl Reservations {
    /// Reserves the run that has `offset`, in a file of `length` bytes.
    pub fn reserve(&mut self, file: &File, offset: u64, length: u64) {
        let start = offset - offset % RUN_BYTES;
        if self.0.insert(start) {
            // The write that follows reports whatever matters, such as a full disk.
            let _ =
                fallocate(file, FallocateFlags::KEEP_SIZE, start, RUN_BYTES.min(length - start));
        }
    }
}

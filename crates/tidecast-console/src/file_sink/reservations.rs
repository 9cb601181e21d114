//! Has the file system set room aside a run of blocks at a time, just ahead of the writes.
//!
//! Otherwise it accounts for each page by itself, which is a third of a write's cost, and the
//! channels' blocks end up interleaved on the disk.

use std::collections::HashSet;
use std::fs::File;

use rustix::fs::{FallocateFlags, fallocate};

const LONGEST_RUN: u64 = 8 << 20;
/// Each channel has a run that is partly written. With this many in a file, they are a small part
/// of it, and the room that it takes on disk still shows how far the download has come.
const FEWEST_RUNS: u64 = 256;
/// A shorter run is hardly more than one write.
const SHORTEST_RUN: u64 = 512 << 10;

/// The runs that have been asked for.
#[derive(Default)]
pub struct Reservations(HashSet<u64>);

impl Reservations {
    /// Reserves the run that has `offset`, in a file of `length` bytes.
    pub fn reserve(&mut self, file: &File, offset: u64, length: u64) {
        let run = (length / FEWEST_RUNS).next_power_of_two().min(LONGEST_RUN);
        let start = offset - offset % run;
        if run >= SHORTEST_RUN && self.0.insert(start) {
            // The write that follows reports whatever matters, such as a full disk.
            let _ = fallocate(file, FallocateFlags::KEEP_SIZE, start, run.min(length - start));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn sixteen_channels_reserve_a_small_part_of_any_file() {
        for length in [40 << 20, 129 << 20, 1 << 30] {
            let (file, mut reservations) = (tempfile::tempfile().unwrap(), Reservations::default());
            (0..16).for_each(|part| reservations.reserve(&file, length / 16 * part, length));
            assert!(file.metadata().unwrap().blocks() * 512 <= length / 8, "of {length}");
        }
    }
}

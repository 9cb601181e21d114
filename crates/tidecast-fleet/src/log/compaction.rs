//! Leaving a snapshot unwritten while the disk has no room for it.
//!
//! All edges make a snapshot at the same entry, and their disks are equally full. If each waited for room,
//! the fleet would stop. The file keeps its entries instead, which say the same.

use std::path::Path;

use super::contents::Write;
use super::types::LogId;

/// A smaller snapshot frees about as much as it takes.
const SMALL: usize = 1 << 20;
/// The room that a snapshot must leave for entries.
const SPARE: u64 = 8 << 20;

/// The free bytes on a file's disk.
pub fn room_beside(file: &Path) -> u64 {
    rustix::fs::statvfs(file).map_or(u64::MAX, |disk| disk.f_bavail * disk.f_frsize)
}

/// redb gives a value a page whose size is a power of two.
pub fn snapshot_fits(bytes: usize, room: impl FnOnce() -> u64) -> bool {
    bytes <= SMALL || room() >= bytes.next_power_of_two() as u64 + SPARE
}

/// The last of a disk is kept for small entries, such as key epochs and the withdrawal that frees room.
pub fn entry_fits(bytes: usize, room: impl FnOnce() -> u64) -> bool {
    bytes <= SMALL / 16 || room() >= bytes as u64 + 2 * SPARE
}

#[derive(Default)]
pub struct Compaction {
    /// Whether the file lacks the latest snapshot.
    is_behind: bool,
    /// How far the entries are to be removed once it has one.
    purge: Option<LogId>,
}

impl Compaction {
    /// What to write in place of `write`, on a disk with so much `room`.
    pub fn fit(&mut self, write: Write, room: impl FnOnce() -> u64) -> Vec<Write> {
        match &write {
            Write::OwnSnapshot(bytes) if !snapshot_fits(bytes.len(), room) => {
                tracing::warn!(
                    bytes = bytes.len(),
                    "the disk has no room to compact the fleet log"
                );
                self.is_behind = true;
                Vec::new()
            }
            Write::OwnSnapshot(_) | Write::Snapshot(_) => {
                self.is_behind = false;
                [write].into_iter().chain(self.purge.take().map(Write::Purge)).collect()
            }
            Write::Purge(id) if self.is_behind => {
                self.purge = Some(*id);
                Vec::new()
            }
            _ => vec![write],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::types::{NOBODY, Vote};

    #[test]
    fn the_last_of_a_disk_takes_only_small_entries() {
        assert!(entry_fits(1000, || 0) && entry_fits(600_000, || 32 << 20));
        assert!(!entry_fits(600_000, || 16 << 20));
    }

    #[test]
    fn entries_stay_in_the_file_until_it_has_a_snapshot_of_them() {
        let (mut compaction, large) = (Compaction::default(), bytes::Bytes::from(vec![0; 3 << 20]));
        let purge = || Write::Purge(LogId::new(Vote::new(1, NOBODY).leader_id, 9));
        let mut fit = |write, room: u64| compaction.fit(write, || room << 20);
        for (next, room) in
            [(Write::OwnSnapshot(large.clone()), 12), (Write::Snapshot(large.clone()), 0)]
        {
            assert!(fit(Write::OwnSnapshot(large.clone()), 11).is_empty());
            assert!(fit(purge(), 99).is_empty());
            assert!(matches!(fit(Write::Truncate(3), 0)[..], [Write::Truncate(3)]));
            assert!(matches!(fit(next, room)[..], [_, Write::Purge(_)]));
            assert!(matches!(fit(purge(), 0)[..], [Write::Purge(_)]));
        }
    }
}

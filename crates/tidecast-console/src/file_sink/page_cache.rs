//! Keeps a file that is too large for the page cache out of it.
//!
//! Such a file would push out all that the game has cached, and still be read back from the disk.
//! Pages that are let go at once are also used again at once, which costs far less than fresh ones.

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use rustix::fs::{Advice, OFlags, fadvise};

use crate::work_file::WorkFile;

/// One read of the disk. It is a multiple of every block size.
const RUN: usize = 4 << 20;
/// What direct I/O asks of a buffer's address.
const ALIGNMENT: usize = 4096;

/// Whether a file would take more than half of the memory that programs leave.
pub fn is_too_large(length: u64) -> bool {
    let available = || {
        let figures = fs::read_to_string("/proc/meminfo").ok()?;
        let kib = figures.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
        Some(kib.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    };
    available().is_some_and(|bytes| length > bytes / 2)
}

/// Lets go of the pages that are synced.
pub fn release(file: &File) {
    let _only_advice = fadvise(file, 0, None, Advice::DontNeed);
}

/// Has the disk begin on what was written, so that the next sync finds less to wait for.
#[allow(unsafe_code, reason = "no library wraps this call")]
pub fn start_writing(file: &File) {
    // SAFETY: it takes integers, and touches no memory.
    let _only_advice =
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Reads a file's blocks in rising order, past the page cache.
pub struct DirectReader {
    file: File,
    buffer: Vec<u8>,
    /// The offset of the last run that was tried, and how much of it was read.
    run: Option<(u64, usize)>,
}

impl DirectReader {
    /// `None` if the file system can't do that.
    pub fn open(work_file: &WorkFile) -> Option<Self> {
        let flags = OFlags::DIRECT | OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let mut options = File::options();
        let file =
            options.read(true).custom_flags(flags.bits() as i32).open(work_file.path()).ok()?;
        let identity = |file: &File| file.metadata().ok().map(|found| (found.dev(), found.ino()));
        let is_same = identity(&file)? == identity(work_file.file())?;
        is_same.then(|| Self { file, buffer: vec![0; RUN + ALIGNMENT], run: None })
    }

    /// `None` if the block could not be read in this way.
    pub fn read(&mut self, block: &Range<u64>) -> Option<&[u8]> {
        let padding = self.buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        let buffer = &mut self.buffer[padding..][..RUN];
        let start = block.start - block.start % RUN as u64;
        let loaded = self.run.filter(|(offset, _)| *offset == start);
        let (_, length) = *self.run.insert(
            loaded.unwrap_or_else(|| (start, self.file.read_at(buffer, start).unwrap_or(0))),
        );
        buffer[..length].get((block.start - start) as usize..(block.end - start) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_small_file_is_too_large_and_a_vast_one_is() {
        assert_eq!([1 << 20, 1 << 50].map(is_too_large), [false, true]);
    }

    #[test]
    fn direct_reads_see_every_block_of_this_file_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let file = WorkFile::lock(folder.path().join("partial")).unwrap();
        let bytes: Vec<u8> = (0..2 * RUN as u32 + 1001).map(|at| (at % 251) as u8).collect();
        file.file().write_all_at(&bytes, 0).unwrap();
        let mut reader = DirectReader::open(&file).expect("TMPDIR allows direct I/O");
        let mut end = 0;
        for block in bytes.chunks(1 << 18) {
            end += block.len() as u64;
            assert!(reader.read(&(end - block.len() as u64..end)) == Some(block), "up to {end}");
        }
        assert_eq!(reader.read(&(end - 1..end + 1)), None);

        fs::remove_file(file.path()).unwrap();
        fs::write(file.path(), bytes).unwrap();
        assert!(DirectReader::open(&file).is_none());
    }
}

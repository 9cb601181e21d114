//! Keeps a file that is too large for the page cache out of it.
//!
//! Such a file would push out all that the game has cached, and still be read back from the disk.
//! Pages that are let go at once are also used again at once, which costs far less than fresh ones.

use std::fs::{self, File};
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;

use rustix::fs::{Advice, fadvise, fstatfs};

/// What direct I/O asks of addresses, offsets and lengths.
pub const PAGE: usize = 4096;

/// Whether a file would take more than half of the memory that programs leave.
pub fn is_too_large(length: u64) -> bool {
    let available = || {
        let figures = fs::read_to_string("/proc/meminfo").ok()?;
        let kib = figures.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
        Some(kib.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    };
    available().is_some_and(|bytes| length > bytes / 2)
}

/// Whether writes to a file of this length gain by passing the cache: it is large, and on a local disk.
pub fn suits_direct_writes(file: &File, length: u64) -> bool {
    const ON_DISK: [libc::c_long; 4] = [
        libc::EXT4_SUPER_MAGIC,
        libc::XFS_SUPER_MAGIC,
        libc::BTRFS_SUPER_MAGIC,
        libc::F2FS_SUPER_MAGIC,
    ];
    length >= 32 << 20 && fstatfs(file).is_ok_and(|system| ON_DISK.contains(&system.f_type))
}

/// Lets go of the pages that are synced.
pub fn release(file: &File) {
    let _only_advice = fadvise(file, 0, None, Advice::DontNeed);
}

/// Has the disk begin to read these bytes into the cache.
pub fn start_reading(file: &File, range: Range<u64>) {
    // Linux cuts each call down to the disk's read-ahead, which is this much by default.
    const MOST: u64 = 128 << 10;
    for offset in range.clone().step_by(MOST as usize) {
        let len = NonZero::new(MOST.min(range.end - offset));
        let _only_advice = fadvise(file, offset, len, Advice::WillNeed);
    }
}

/// Has the disk begin on what was written, so that the next sync finds less to wait for.
#[allow(unsafe_code, reason = "no library wraps this call")]
pub fn start_writing(file: &File) {
    // SAFETY: it takes integers, and touches no memory.
    let _only_advice =
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_small_file_is_too_large_and_a_vast_one_is() {
        assert_eq!([1 << 20, 1 << 50].map(is_too_large), [false, true]);
    }
}

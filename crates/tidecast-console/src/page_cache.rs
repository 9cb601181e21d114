//! Keeps a file that is too large for the page cache out of it.
//!
//! Such a file would push out all that the game has cached, and still be read back from the disk.
//! Pages that are let go at once are also used again at once, which costs far less than fresh ones.

use std::fs::{self, File};
use std::io;
use std::num::NonZero;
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
    length >= 32 << 20 && is_on_local_disk(file)
}

/// Whether its file system is one of Linux's own for disks.
pub fn is_on_local_disk(file: &File) -> bool {
    const ON_DISK: [libc::c_long; 4] = [
        libc::EXT4_SUPER_MAGIC,
        libc::XFS_SUPER_MAGIC,
        libc::BTRFS_SUPER_MAGIC,
        libc::F2FS_SUPER_MAGIC,
    ];
    fstatfs(file).is_ok_and(|system| ON_DISK.contains(&system.f_type))
}

/// Lets go of the pages that are synced.
pub fn release(file: &File) {
    let _only_advice = fadvise(file, 0, None, Advice::DontNeed);
}

/// Takes whole pages out of the cache. Those stay that a program has mapped, or that have no disk under them.
pub fn evict(file: &File, offset: u64, length: usize) -> io::Result<()> {
    let mut before = usize::MAX;
    loop {
        let _only_advice = fadvise(file, offset, NonZero::new(length as u64), Advice::DontNeed);
        let left = cached_pages(file, offset, length);
        if left == 0 || left >= before {
            return Ok(());
        }
        // A journal holds on to pages until it has written them.
        match file.sync_data() {
            Err(error) if error.kind() != io::ErrorKind::InvalidInput => return Err(error),
            _ => before = left,
        }
    }
}

/// Whether it has at least half of a file of this length. It also says so of one that this user may not write.
pub fn holds_most(file: &File, length: u64) -> bool {
    const STEP: u64 = 64 << 20;
    let cached = |offset| cached_pages(file, offset, STEP.min(length - offset) as usize) as u64;
    2 * (0..length).step_by(STEP as usize).map(cached).sum::<u64>() >= length.div_ceil(PAGE as u64)
}

/// It is 0 for a file that can't be mapped, and all for one that this user may not write.
#[allow(unsafe_code, reason = "no library wraps this call")]
fn cached_pages(file: &File, offset: u64, length: usize) -> usize {
    let mut pages = vec![0; length.div_ceil(PAGE)];
    let (anywhere, file) = (std::ptr::null_mut(), file.as_raw_fd());
    // SAFETY: the mapping is new and is never touched, and `pages` has a byte for each of its pages.
    unsafe {
        let map =
            libc::mmap(anywhere, length, libc::PROT_NONE, libc::MAP_PRIVATE, file, offset as _);
        if map != libc::MAP_FAILED {
            libc::mincore(map, length, pages.as_mut_ptr());
            libc::munmap(map, length);
        }
    }
    pages.iter().filter(|page| *page & 1 == 1).count()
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

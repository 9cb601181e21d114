//! Measures how fast a disk writes.
//!
//! A download's own writes can't show that until the disk is overrun, since caches take them at once.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Instant;

use tidecast_receiver::DiskSpeed;
use tidecast_wire::pages::Pages;

/// Below this many bytes a second are hard disks and eMMC, on which a scattered write costs milliseconds.
pub const SLOW_DISK: u64 = 150_000_000;
/// The size of the write that is timed. A slow disk takes 0.1 to 0.2 s over it.
pub const PROBE: usize = 8 << 20;
/// For a shorter download, that time is not worth spending.
pub const WORTH_PROBING: u64 = 256 << 20;
/// Flash that writes slowly still reads about this many bytes a second. A timed read would only show the drive's cache.
const LEAST_READ_RATE: u64 = 90_000_000;

/// What follows from the rate at which a disk writes.
pub fn speed_of(write_rate: u64) -> DiskSpeed {
    let read_rate = write_rate.max(LEAST_READ_RATE);
    DiskSpeed { write_rate, read_rate, is_slow: write_rate < SLOW_DISK }
}

/// The bytes a second of a synced write to the disk under `folder`, if it takes direct I/O.
pub fn write_rate(folder: &Path) -> Option<u64> {
    let flags = libc::O_TMPFILE | libc::O_DIRECT;
    let file = File::options().write(true).custom_flags(flags).open(folder).ok()?;
    let mut bytes = Pages::new(PROBE);
    // Some disks compress.
    rand::fill(&mut bytes[..]);
    let probe = |offset| {
        let began = Instant::now();
        file.write_all_at(&bytes, offset).and_then(|()| file.sync_data()).ok()?;
        Some((PROBE as f64 / began.elapsed().as_secs_f64()) as u64)
    };
    match probe(0)? {
        // It may only have been asleep, or busy.
        slow @ ..SLOW_DISK => probe(PROBE as u64).max(Some(slow)),
        fast => Some(fast),
    }
}

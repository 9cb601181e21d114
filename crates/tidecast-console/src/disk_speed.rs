//! Measures how fast a disk writes.
//!
//! A download's own writes can't show that until the disk is overrun, since caches take them at once.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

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

/// Says when to time a slow disk again, as it may only have been busy the first time.
#[derive(Default)]
pub struct Doubt {
    quick_decodes: u32,
}

impl Doubt {
    /// Notes a decode. One that is too quick for a slow disk proves nothing, since a cache or
    /// another disk may have taken its blocks. So the answer is yes ever more seldom.
    pub fn is_raised_by(&mut self, bytes: u64, took: Duration) -> bool {
        let is_quick = bytes as f64 > took.as_secs_f64() * SLOW_DISK as f64;
        self.quick_decodes += u32::from(is_quick);
        is_quick && self.quick_decodes.is_power_of_two()
    }
}

/// The bytes a second of a synced write to the disk under `folder`, if it takes direct I/O.
pub fn write_rate(folder: &Path) -> Option<u64> {
    let flags = libc::O_TMPFILE | libc::O_DIRECT;
    let file = File::options().write(true).custom_flags(flags).open(folder).ok()?;
    let mut bytes = Pages::new(PROBE);
    // Some disks compress.
    rand::fill(&mut bytes[..]);
    let probe = || {
        let began = Instant::now();
        file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()).ok()?;
        Some((PROBE as f64 / began.elapsed().as_secs_f64()) as u64)
    };
    match probe()? {
        // It may only have been asleep, or busy. In the same place, the sync needs none of a journal's seeks either.
        slow @ ..SLOW_DISK => probe().max(Some(slow)),
        fast => Some(fast),
    }
}

#[test]
fn only_quick_decodes_have_a_disk_timed_again_and_ever_more_seldom() {
    let timings = |millis| {
        let (mut doubt, took) = (Doubt::default(), Duration::from_millis(millis));
        Vec::from_iter((1..20).filter(|_| doubt.is_raised_by(50_000_000, took)))
    };
    assert_eq!([timings(100), timings(500)], [vec![1, 2, 4, 8, 16], vec![]]);
}

//! How much room an update takes.

use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::manifest::{Entry, PIECE};

/// The unit in which file systems give out room.
pub const DISK_BLOCK: u64 = 4096;
/// Besides its growth, an update takes one part in this many of the build before it frees old bytes.
const ALLOWANCE_SHARE: u64 = 20;
/// It frees at least one part in this many at a time.
const BATCH_SHARE: u64 = 64;

/// Fails if there is no room for so many bytes. The figure is then for the whole update, which adds
/// `growth` to make a build of `size`.
pub fn check_download_fits(
    disk: &mut dyn Disk,
    bytes: u64,
    (growth, size): (u64, u64),
) -> Result<()> {
    let free = disk.room()?.free;
    let all = bytes.max(growth).saturating_add(margin(size));
    if bytes <= free { Ok(()) } else { Err(Error::DiskFull { needed: all - free }) }
}

/// The room that an update to a build of this size takes besides its downloads and its growth.
pub fn margin(size: u64) -> u64 {
    allowance(size) + 2 * batch(size).max(PIECE) + 4 * PIECE
}

/// How many bytes may be in two places at once.
pub fn batch(size: u64) -> u64 {
    (size / BATCH_SHARE).max(PIECE / 4)
}

/// The bytes of those of a file's pieces whose numbers count.
pub fn bytes_of(file: Entry, counts: impl Fn(usize) -> bool) -> u64 {
    file.pieces().filter(|piece| counts(piece.number)).map(|piece| piece.len as u64).sum()
}

pub fn allowance(size: u64) -> u64 {
    (size / ALLOWANCE_SHARE).max(PIECE)
}

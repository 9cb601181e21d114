//! A file with one number, which is replaced in place so that a full disk does not stop that.
//!
//! The number is followed by its complement, so a torn or damaged file counts as missing.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub fn read(path: &Path) -> Option<u64> {
    let both = u128::from_be_bytes(fs::read(path).ok()?.try_into().ok()?);
    Some((both >> 64) as u64).filter(|number| !number == both as u64)
}

/// It is not synced.
pub fn write(path: &Path, number: u64) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at([number, !number].map(u64::to_be_bytes).as_flattened(), 0)
}

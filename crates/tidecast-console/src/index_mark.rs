//! Tells a build's index from a title that is a file.
//!
//! A build's name stands for its index, which only lists other titles. Whoever downloads that name over a
//! file means the build, and would lose the file.

use std::io::{self, ErrorKind};

pub use tidecast_wire::product::INDEX_MAGIC as MAGIC;

/// An index is padded to a multiple of this prime, so that nearly every other title can be told
/// from one by its length, before any byte is fetched.
pub const LENGTH_UNIT: u64 = 1021;
/// The longest index.
pub const MAX_BYTES: u64 = 16 * LENGTH_UNIT;

/// Whether a title of this length could be an index.
pub fn may_be(length: u64) -> bool {
    (1..=MAX_BYTES).contains(&length) && length.is_multiple_of(LENGTH_UNIT)
}

/// Fails if a title that has this length and start is an index, and the file that it would replace has bytes.
pub fn check_may_replace(length: u64, start: &[u8], replaced_length: u64) -> io::Result<()> {
    if may_be(length) && start.starts_with(MAGIC) && replaced_length > 0 {
        let why = "the title is a build, which is installed in a folder and can't replace a file";
        return Err(io::Error::new(ErrorKind::InvalidInput, why));
    }
    Ok(())
}

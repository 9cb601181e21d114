//! A title, as C sees it.

use std::mem::offset_of;

use tidecast_wire::layout::Layout;

use crate::arguments::Growable;

/// What a name stands for.
#[repr(C)]
pub struct Title {
    /// `sizeof(tidecast_title)`.
    pub size: usize,
    /// Its length in bytes.
    pub length: u64,
    /// The bytes in each block but the last, which may be shorter.
    pub block_length: u32,
    /// How many blocks it has.
    pub blocks: u32,
    /// Its BLAKE3 hash.
    pub hash: [u8; 32],
}

// SAFETY: integers that fill whole words.
unsafe impl Growable for Title {
    const FIRST_SIZE: usize = offset_of!(Self, hash) + 32;
}

impl From<&Layout> for Title {
    fn from(layout: &Layout) -> Self {
        Self {
            size: size_of::<Self>(),
            length: layout.length(),
            block_length: layout.block_size() as u32,
            blocks: layout.blocks(),
            hash: layout.object().0,
        }
    }
}

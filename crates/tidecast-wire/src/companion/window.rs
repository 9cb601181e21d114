//! How a window's symbols are dealt into codewords.

use std::ops::Range;

use super::Protection;
use crate::ids::BlockIndex;
use crate::layout::Layout;

/// The most source symbols in a codeword. That leaves 56 of the field's 256 elements for parity.
const LONGEST_CODEWORD: u32 = 200;

/// A run of blocks that is coded as one.
///
/// Its source symbols, and then its parity symbols, are dealt in turn to the codewords. A run of
/// losses therefore costs every codeword about the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub(super) layout: Layout,
    pub(super) protection: Protection,
    pub(super) first_block: BlockIndex,
    pub(super) block_count: u32,
}

impl Window {
    /// The blocks in it.
    pub fn blocks(&self) -> Range<BlockIndex> {
        self.first_block..self.first_block + self.block_count
    }

    /// How many source symbols it has.
    pub fn symbols(&self) -> u32 {
        let last = self.blocks().end - 1;
        self.place(last, 0) + self.layout.source_symbols(last) as u32
    }

    /// How many parity symbols it has.
    pub fn parity_symbols(&self) -> u32 {
        ((self.symbols() * self.protection.percent() + 50) / 100).max(1)
    }

    /// Bytes in all its parity symbols.
    pub fn parity_bytes(&self) -> usize {
        self.parity_symbols() as usize * self.layout.symbol_size()
    }

    /// How many of the window's source symbols come before this one.
    pub fn place(&self, block: BlockIndex, symbol: u8) -> u32 {
        (block - self.first_block) * self.layout.source_symbols(0) as u32 + u32::from(symbol)
    }

    pub(super) fn codewords(&self) -> u32 {
        self.symbols().div_ceil(LONGEST_CODEWORD)
    }
}

/// The codeword that the symbol at `place` is dealt to, and its column or row there.
pub(super) fn deal(place: u32, codewords: u32) -> (usize, u8) {
    ((place % codewords) as usize, (place / codewords) as u8)
}

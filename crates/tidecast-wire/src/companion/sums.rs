//! A window's parity, added up block by block, so that no block need be kept or read twice.

use super::window::{Window, deal};
use crate::block_set::BlockSet;
use crate::erasure;
use crate::ids::BlockIndex;
use crate::proof::ProvenBlock;

/// What some of a window's blocks contribute to each of its parity symbols. Only proven blocks go
/// in, and each only once, so with all of them in it is the window's one true parity.
pub struct ParitySums {
    window: Window,
    sums: Vec<u8>,
    /// Counted from the window's first block.
    added: BlockSet,
}

impl ParitySums {
    /// The sums of no blocks.
    pub fn new(window: Window) -> Self {
        let sums = vec![0; window.parity_bytes()];
        Self { window, sums, added: BlockSet::empty(window.block_count) }
    }

    /// The window.
    pub fn window(&self) -> &Window {
        &self.window
    }

    /// Adds a block, unless it is in already or belongs to another window.
    pub fn add(&mut self, block: &ProvenBlock) {
        if *block.layout() == self.window.layout && self.window.blocks().contains(&block.index()) {
            self.add_unproven(block.index(), block.coded());
        }
    }

    /// The blocks that are not in yet, in rising order.
    pub fn absent(&self) -> impl Iterator<Item = BlockIndex> + '_ {
        let next = |from| self.added.next_absent_in(from..self.window.block_count);
        std::iter::successors(next(0), move |last| next(last + 1))
            .map(|offset| self.window.first_block + offset)
    }

    /// Whether every block is in.
    pub fn is_complete(&self) -> bool {
        self.added.is_full()
    }

    pub(super) fn sum(&self, index: u32) -> &[u8] {
        let size = self.window.layout.symbol_size();
        &self.sums[index as usize * size..][..size]
    }

    pub(super) fn add_unproven(&mut self, block: BlockIndex, coded: &[u8]) {
        if !self.added.insert(block - self.window.first_block) {
            return;
        }
        let (size, codewords) = (self.window.layout.symbol_size(), self.window.codewords());
        let (first, symbols) = (self.window.place(block, 0), (coded.len() / size) as u32);
        // Each of the block's first symbols begins its run in one codeword.
        for start in 0..symbols.min(codewords) {
            let (codeword, first_column) = deal(first + start, codewords);
            let sources = coded.chunks_exact(size).skip(start as usize).step_by(codewords as usize);
            let sums = self.sums.chunks_exact_mut(size).skip(codeword).step_by(codewords as usize);
            for (sum, row) in sums.zip(0..) {
                erasure::add_to_parity(sum, row, sources.clone().zip(first_column..=u8::MAX));
            }
        }
    }
}

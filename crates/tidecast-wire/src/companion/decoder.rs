//! Rebuilds a window's lost symbols from its companion's parity.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::sums::ParitySums;
use super::window::{Window, deal};
use crate::assembler::Assembler;
use crate::erasure;
use crate::ids::BlockIndex;
use crate::proof::ProvenBlock;

/// What a console knows of one window. Its unproven blocks stay in the [`Assembler`].
pub struct WindowDecoder {
    sums: ParitySums,
    /// `None` where two versions came, one of which is forged.
    parity: BTreeMap<u32, Option<Box<[u8]>>>,
}

/// A source symbol worked out from parity. It is as unproven as the packets behind it.
pub struct Rebuilt {
    /// Its block.
    pub block: BlockIndex,
    /// Its number in the block.
    pub symbol: u8,
    /// Its bytes.
    pub bytes: Vec<u8>,
}

/// What has come of one codeword, outside the proven blocks.
#[derive(Clone, Default)]
struct Codeword<'a> {
    /// Symbols with their columns.
    held: Vec<(&'a [u8], u8)>,
    /// Blocks and symbol numbers with their columns.
    lost: Vec<((BlockIndex, u8), u8)>,
    /// Parity symbols with their places in the window.
    parity: Vec<(&'a [u8], u32)>,
}

impl WindowDecoder {
    /// Knows nothing yet. It can't make up for a block that was proven before.
    pub fn new(window: Window) -> Self {
        Self { sums: ParitySums::new(window), parity: BTreeMap::new() }
    }

    /// The window.
    pub fn window(&self) -> &Window {
        self.sums.window()
    }

    /// Takes in a block that has just been proven, by whatever means.
    pub fn add_block(&mut self, block: &ProvenBlock) {
        self.sums.add(block);
    }

    /// The window's blocks that are not proven, in rising order.
    pub fn unproven(&self) -> impl Iterator<Item = BlockIndex> + '_ {
        self.sums.absent()
    }

    /// Takes in a symbol that [`super::Companion::read`] gave, and says whether it is the first
    /// with its index.
    pub fn add_parity(&mut self, index: u32, bytes: &[u8]) -> bool {
        match self.parity.entry(index) {
            Entry::Vacant(place) => place.insert(Some(bytes.into())).is_some(),
            Entry::Occupied(mut held) => {
                held.get_mut().take_if(|held| **held != *bytes);
                false
            }
        }
    }

    /// The lost symbols of each codeword that has parity enough, by block and number.
    pub fn rebuild(&self, assembler: &Assembler) -> Vec<Rebuilt> {
        let (size, codewords) = (self.window().layout.symbol_size(), self.window().codewords());
        let mut rebuilt = Vec::new();
        for Codeword { held, lost, mut parity } in self.codewords(assembler) {
            if lost.is_empty() || parity.len() < lost.len() {
                continue;
            }
            parity.truncate(lost.len());
            let rows: Vec<u8> = parity.iter().map(|&(_, index)| deal(index, codewords).1).collect();
            let mut remainders = Vec::with_capacity(rows.len() * size);
            for (&(bytes, index), &row) in parity.iter().zip(&rows) {
                let start = remainders.len();
                remainders.extend(bytes.iter().zip(self.sums.sum(index)).map(|(a, b)| a ^ b));
                erasure::add_to_parity(&mut remainders[start..], row, held.iter().copied());
            }
            let columns: Vec<u8> = lost.iter().map(|&(_, column)| column).collect();
            let solver = erasure::Solver::new(&rows, &columns);
            rebuilt.extend(lost.into_iter().map(|((block, symbol), column)| {
                let mut bytes = vec![0; size];
                solver.solve(column, &remainders, &mut bytes);
                Rebuilt { block, symbol, bytes }
            }));
        }
        rebuilt.sort_unstable_by_key(|rebuilt| (rebuilt.block, rebuilt.symbol));
        rebuilt
    }

    /// As few source symbols as would let every codeword be rebuilt, by block and number.
    pub fn shortfall(&self, assembler: &Assembler) -> Vec<(BlockIndex, u8)> {
        let codewords = self.codewords(assembler).into_iter();
        let beyond_parity = |codeword: Codeword<'_>| {
            codeword.lost.into_iter().skip(codeword.parity.len()).map(|(symbol, _)| symbol)
        };
        let mut symbols: Vec<_> = codewords.flat_map(beyond_parity).collect();
        symbols.sort_unstable();
        symbols
    }

    fn codewords<'a>(&'a self, assembler: &'a Assembler) -> Vec<Codeword<'a>> {
        let (window, count) = (self.window(), self.window().codewords());
        let mut codewords = vec![Codeword::default(); count as usize];
        for block in self.unproven() {
            for symbol in 0..window.layout.source_symbols(block) as u8 {
                let (codeword, column) = deal(window.place(block, symbol), count);
                match assembler.source_symbol(block, symbol) {
                    Some(bytes) => codewords[codeword].held.push((bytes, column)),
                    None => codewords[codeword].lost.push(((block, symbol), column)),
                }
            }
        }
        for (&index, bytes) in &self.parity {
            codewords[deal(index, count).0].parity.extend(bytes.as_deref().map(|b| (b, index)));
        }
        codewords
    }
}

//! What is held of one unproven block, and when it is worth trying to prove.

use std::mem;

use super::symbol_buffer::SymbolBuffer;
use super::{Added, Origin};
use crate::erasure::Decoder;
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::numbering::USABLE_SYMBOLS;
use crate::packet::Symbol;
use crate::prefetch::prefetch_next_symbol;
use crate::proof::ProvenBlock;

/// Parity that is kept beyond what the block lacks, in case a contest erases more.
const SPARE_PARITY: usize = 4;
/// A proof hashes the whole block, so a forger must not be able to cause one with every packet.
const MAX_FAILED_PROOFS: u8 = 6;
const MAX_GUESSES: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Empty,
    /// A channel brought two versions. It counts as lost until the edge settles it.
    Contested,
    Held(Origin),
}

/// What one symbol did to a block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Ignored,
    Filled,
    Contested,
    /// It agreed with a symbol that is trusted less.
    Confirmed,
    /// It replaced a symbol that is trusted less.
    Corrected,
}

/// Decoding writes only to source symbols that are not held, so a failed proof loses nothing.
pub struct Partial {
    layout: Layout,
    block: BlockIndex,
    sources: usize,
    sources_held: usize,
    slots: [Slot; USABLE_SYMBOLS],
    coded: Vec<u8>,
    parity: SymbolBuffer,
    /// The second version of each contested source symbol. The first stays in `coded`.
    rivals: SymbolBuffer,
    /// A proof failed, and no forgery has come to light since.
    spoiled: bool,
    failed_proofs: u8,
    guesses: u8,
}

impl Partial {
    /// Holds nothing, whatever is in `buffer`.
    pub fn new(layout: Layout, block: BlockIndex, mut buffer: Vec<u8>) -> Self {
        buffer.reserve_exact(layout.coded_len(block).saturating_sub(buffer.len()));
        buffer.resize(layout.coded_len(block), 0);
        Self {
            layout,
            block,
            sources: layout.source_symbols(block),
            sources_held: 0,
            slots: [Slot::Empty; USABLE_SYMBOLS],
            coded: buffer,
            parity: SymbolBuffer::default(),
            rivals: SymbolBuffer::default(),
            spoiled: false,
            failed_proofs: 0,
            guesses: 0,
        }
    }

    /// Takes in a symbol with a usable number and the right size. A rebuilt one is a source. Once proven, the block is spent.
    pub fn add(
        &mut self,
        number: u8,
        symbol: Symbol<'_>,
        origin: Origin,
        decoder: &mut Decoder,
    ) -> Added {
        let effect = self.take_in(number, symbol, origin);
        if effect == Effect::Ignored {
            return Added::Duplicate;
        }
        if self.is_worth_guessing(number)
            && let Some(proven) = self.guess(decoder)
        {
            return Added::Proven(proven);
        }
        if self.is_worth_proving(number, effect) {
            return self.prove(decoder, false).map_or_else(|| self.spoil(), Added::Proven);
        }
        if effect == Effect::Contested { Added::Contested } else { Added::Stored }
    }

    /// How many symbols are held, source and parity.
    pub fn held(&self) -> usize {
        self.sources_held + self.parity.len()
    }

    pub fn source_symbol(&self, number: u8) -> Option<&[u8]> {
        let (at, size) = (usize::from(number), self.layout.symbol_size());
        let held = self.is_source(number) && matches!(self.slots[at], Slot::Held(_));
        held.then(|| &self.coded[at * size..][..size])
    }

    pub fn is_spoiled(&self) -> bool {
        self.spoiled
    }

    pub fn has_edge_symbols(&self) -> bool {
        self.slots.contains(&Slot::Held(Origin::Edge))
    }

    /// How many more symbols it takes.
    pub fn shortfall(&self) -> usize {
        if self.spoiled { self.missing().count() } else { self.sources.saturating_sub(self.held()) }
    }

    /// The source symbols that are not held, and those in doubt. A failed proof is first blamed on
    /// any parity that it used, since doing without that costs only a few symbols.
    pub fn missing(&self) -> impl Iterator<Item = u8> + '_ {
        let doubted =
            self.spoiled && (self.sources_held == self.sources || self.has_edge_symbols());
        (0..self.sources as u8).filter(move |&number| match self.slots[usize::from(number)] {
            Slot::Held(origin) => doubted && origin != Origin::Edge,
            Slot::Empty | Slot::Contested => true,
        })
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.coded
    }

    fn take_in(&mut self, number: u8, symbol: Symbol<'_>, origin: Origin) -> Effect {
        match (self.slots[usize::from(number)], origin) {
            (Slot::Held(Origin::Edge), _) | (Slot::Contested, Origin::Channel) => Effect::Ignored,
            (Slot::Held(_), Origin::Rebuilt) => Effect::Ignored,
            (Slot::Empty | Slot::Contested, _) => self.fill(number, symbol, origin),
            (Slot::Held(Origin::Channel), Origin::Channel) => self.compare(number, symbol),
            (Slot::Held(_), _) => {
                self.slots[usize::from(number)] = Slot::Held(origin);
                let held = self.held_mut(number);
                if symbol.matches(held) {
                    return Effect::Confirmed;
                }
                symbol.copy_to(held);
                Effect::Corrected
            }
        }
    }

    fn fill(&mut self, number: u8, symbol: Symbol<'_>, origin: Origin) -> Effect {
        if self.is_source(number) {
            self.sources_held += 1;
            self.rivals.remove(number);
            symbol.copy_to(self.held_mut(number));
            prefetch_next_symbol(&self.coded, symbol.size(), number);
        } else if self.held() < self.sources + SPARE_PARITY {
            symbol.copy_to(self.parity.push(number, symbol.size()));
        } else {
            return Effect::Ignored;
        }
        self.slots[usize::from(number)] = Slot::Held(origin);
        Effect::Filled
    }

    fn compare(&mut self, number: u8, symbol: Symbol<'_>) -> Effect {
        if symbol.matches(self.held_mut(number)) {
            return Effect::Ignored;
        }
        self.slots[usize::from(number)] = Slot::Contested;
        self.spoiled &= self.failed_proofs >= MAX_FAILED_PROOFS;
        if self.is_source(number) {
            self.sources_held -= 1;
            symbol.copy_to(self.rivals.push(number, symbol.size()));
        } else {
            self.parity.remove(number);
        }
        Effect::Contested
    }

    /// As soon as a guess could work, and again at the end of the block's turn on the channel.
    fn is_worth_guessing(&self, number: u8) -> bool {
        self.rivals.len() > 0
            && self.held() + self.rivals.len() >= self.sources
            && self.guesses < MAX_GUESSES
            && (self.guesses == 0 || usize::from(number) + 1 >= self.sources)
    }

    /// A forger tends to be always ahead of the sender or always behind, so this tries all the
    /// first versions and then all the second. That spends no parity.
    fn guess(&mut self, decoder: &mut Decoder) -> Option<ProvenBlock> {
        self.guesses += 1;
        (0..2).find_map(|_| {
            self.prove(decoder, true).or_else(|| {
                for (number, rival) in self.rivals.iter_mut() {
                    let size = rival.len();
                    rival.swap_with_slice(&mut self.coded[usize::from(number) * size..][..size]);
                }
                None
            })
        })
    }

    fn is_worth_proving(&self, number: u8, effect: Effect) -> bool {
        if self.held() < self.sources {
            return false;
        }
        let needs_parity_no_more =
            effect == Effect::Filled && self.is_source(number) && self.sources_held == self.sources;
        !self.spoiled
            || (effect != Effect::Confirmed && self.failed_proofs < MAX_FAILED_PROOFS)
            || needs_parity_no_more
            || self.missing().next().is_none()
    }

    fn prove(&mut self, decoder: &mut Decoder, with_contested: bool) -> Option<ProvenBlock> {
        if self.sources_held < self.sources {
            let is_lost = |&number: &u8| match self.slots[usize::from(number)] {
                Slot::Empty => true,
                Slot::Contested => !with_contested,
                Slot::Held(_) => false,
            };
            let lost: Vec<u8> = (0..self.sources as u8).filter(is_lost).collect();
            // The newest parity goes first, so that each try after a failure is a different one.
            let parity = self.parity.iter_mut().map(|(number, bytes)| (number, &*bytes));
            decoder.rebuild(&mut self.coded, self.layout.symbol_size(), &lost, parity);
        }
        let proven = ProvenBlock::prove(&self.layout, self.block, mem::take(&mut self.coded));
        proven.map_err(|(_, coded)| self.coded = coded).ok()
    }

    fn spoil(&mut self) -> Added {
        self.failed_proofs = self.failed_proofs.saturating_add(1);
        // One forgery anywhere in a window can be behind a rebuilt symbol, and must not cost a block.
        let held = self.sources_held;
        for slot in self.slots.iter_mut().filter(|slot| **slot == Slot::Held(Origin::Rebuilt)) {
            *slot = Slot::Empty;
            self.sources_held -= 1;
        }
        self.spoiled |= self.sources_held == held;
        if self.missing().next().is_none() {
            // The edge itself sent a wrong symbol. With nothing left to doubt, start over.
            *self = Self::new(self.layout, self.block, mem::take(&mut self.coded));
        }
        Added::Spoiled
    }

    fn is_source(&self, number: u8) -> bool {
        usize::from(number) < self.sources
    }

    fn held_mut(&mut self, number: u8) -> &mut [u8] {
        let size = self.layout.symbol_size();
        if self.is_source(number) {
            &mut self.coded[usize::from(number) * size..][..size]
        } else {
            self.parity.get_mut(number).expect("the symbol is held")
        }
    }
}

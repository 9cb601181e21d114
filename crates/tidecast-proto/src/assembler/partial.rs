//! What is held of one unproven block.

use super::Origin;
use crate::erasure::Decoder;
use crate::numbering::USABLE_SYMBOLS;
use crate::packet::Symbol;

/// Parity that is kept beyond what the block lacks, in case a contest erases more.
const SPARE_PARITY: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Empty,
    /// The channel brought two versions. Only the edge can settle it.
    Contested,
    Held(Origin),
}

/// What one symbol did to a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Ignored,
    /// It filled a gap, or the edge confirmed what a channel had brought.
    Stored,
    /// It disagreed with a channel's symbol, and both are gone.
    Contested,
    /// It came from the edge and replaced a channel's symbol that differed.
    Corrected,
}

/// Decoding writes only to source symbols that are not held, so a failed proof loses nothing.
pub struct Partial {
    pub coded: Vec<u8>,
    /// A proof failed, and no symbol has been found out since.
    pub suspect: bool,
    symbol_size: usize,
    sources: usize,
    sources_held: usize,
    slots: [Slot; USABLE_SYMBOLS],
    parity_numbers: Vec<u8>,
    parity: Vec<u8>,
}

impl Partial {
    /// Holds nothing, whatever is in `coded`.
    pub fn new(coded: Vec<u8>, symbol_size: usize) -> Self {
        Self {
            sources: coded.len() / symbol_size,
            coded,
            suspect: false,
            symbol_size,
            sources_held: 0,
            slots: [Slot::Empty; USABLE_SYMBOLS],
            parity_numbers: Vec::new(),
            parity: Vec::new(),
        }
    }

    /// Takes in a symbol with a usable number and the right size.
    pub fn add(&mut self, number: u8, symbol: Symbol<'_>, origin: Origin) -> Effect {
        match (self.slots[usize::from(number)], origin) {
            (Slot::Held(Origin::Edge), _) | (Slot::Contested, Origin::Channel) => Effect::Ignored,
            (Slot::Empty | Slot::Contested, _) => self.store(number, symbol, origin),
            (Slot::Held(Origin::Channel), Origin::Channel) => {
                if symbol.matches(self.bytes_mut(number)) {
                    return Effect::Ignored;
                }
                self.erase(number);
                Effect::Contested
            }
            (Slot::Held(Origin::Channel), Origin::Edge) => {
                self.slots[usize::from(number)] = Slot::Held(Origin::Edge);
                let held = self.bytes_mut(number);
                if symbol.matches(held) {
                    return Effect::Stored;
                }
                symbol.copy_to(held);
                Effect::Corrected
            }
        }
    }

    /// How many symbols are held, source and parity.
    pub fn held(&self) -> usize {
        self.sources_held + self.parity_numbers.len()
    }

    /// Whether there are symbols enough to decode.
    pub fn is_decodable(&self) -> bool {
        self.held() >= self.sources
    }

    /// Whether any symbol is from the edge.
    pub fn has_edge_symbols(&self) -> bool {
        self.slots.contains(&Slot::Held(Origin::Edge))
    }

    /// How many more symbols it takes.
    pub fn shortfall(&self) -> usize {
        if self.suspect { self.missing().count() } else { self.sources.saturating_sub(self.held()) }
    }

    /// The source symbols that are not held, and those in doubt.
    pub fn missing(&self) -> impl Iterator<Item = u8> + '_ {
        self.sources_where(|slot| match slot {
            Slot::Held(origin) => self.suspect && origin == Origin::Channel,
            Slot::Empty | Slot::Contested => true,
        })
    }

    /// Fills the gaps in `coded` from parity.
    pub fn decode(&mut self, decoder: &mut Decoder) {
        if self.sources_held < self.sources {
            let lost: Vec<u8> = self.sources_where(|slot| !matches!(slot, Slot::Held(_))).collect();
            let numbers = self.parity_numbers.iter().copied();
            let parity = numbers.zip(self.parity.chunks_exact(self.symbol_size));
            decoder.rebuild(&mut self.coded, self.symbol_size, &lost, parity);
        }
    }

    /// Whether a number is of a source symbol.
    pub fn is_source(&self, number: u8) -> bool {
        usize::from(number) < self.sources
    }

    fn sources_where(&self, test: impl Fn(Slot) -> bool) -> impl Iterator<Item = u8> {
        (0..self.sources as u8).filter(move |&number| test(self.slots[usize::from(number)]))
    }

    fn store(&mut self, number: u8, symbol: Symbol<'_>, origin: Origin) -> Effect {
        if self.is_source(number) {
            self.sources_held += 1;
        } else if self.held() < self.sources + SPARE_PARITY {
            self.parity_numbers.push(number);
            self.parity.resize(self.parity.len() + self.symbol_size, 0);
        } else {
            return Effect::Ignored;
        }
        self.slots[usize::from(number)] = Slot::Held(origin);
        symbol.copy_to(self.bytes_mut(number));
        Effect::Stored
    }

    fn erase(&mut self, number: u8) {
        self.slots[usize::from(number)] = Slot::Contested;
        if self.is_source(number) {
            self.sources_held -= 1;
        } else {
            let place = self.parity_place(number);
            self.parity_numbers.remove(place);
            self.parity.drain(place * self.symbol_size..(place + 1) * self.symbol_size);
        }
    }

    fn bytes_mut(&mut self, number: u8) -> &mut [u8] {
        if self.is_source(number) {
            &mut self.coded[usize::from(number) * self.symbol_size..][..self.symbol_size]
        } else {
            let place = self.parity_place(number);
            &mut self.parity[place * self.symbol_size..][..self.symbol_size]
        }
    }

    fn parity_place(&self, number: u8) -> usize {
        self.parity_numbers.iter().position(|&held| held == number).expect("the symbol is held")
    }
}

//! Which symbol of which block a packet number stands for.
//!
//! `number = (lap * blocks in the stripe + block in the stripe) * 256 + symbol`, and each key epoch
//! owns a fixed run of laps.

use std::ops::{Range, RangeInclusive};

use crate::catalogue::{EPOCH_LENGTH, Stripe};
use crate::ids::BlockIndex;
use crate::layout::{Layout, SYMBOLS_PER_SLOT};

/// Symbol numbers below this are source or parity. The rest of a slot is kept for packet hashes.
pub const USABLE_SYMBOLS: usize = 240;

/// The most packet numbers that one epoch owns. Two keys of one phase then lie within 2^31 of each
/// other, so a four-byte number tells them apart.
pub const MAX_EPOCH_NUMBERS: u64 = 1 << 30;

/// An epoch starts part way through its first lap, and one more lap is kept spare.
const EXTRA_LAPS: u64 = 2;

const SLOT: u64 = SYMBOLS_PER_SLOT as u64;

/// One channel's packet numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numbering {
    first_block: BlockIndex,
    blocks: u32,
    laps_per_epoch: u64,
}

impl Numbering {
    /// The numbering of a stripe, which must lie within the object.
    ///
    /// Up to 3.9 Gbit/s an epoch has laps enough for [`EPOCH_LENGTH`]. A faster stripe may run out,
    /// and then waits for the next epoch.
    pub fn new(layout: &Layout, stripe: &Stripe) -> Self {
        let blocks = stripe.blocks.max(1);
        let last_block = stripe.first_block.saturating_add(blocks - 1).min(layout.blocks() - 1);
        let packets_per_lap = u64::from(blocks - 1) * layout.source_symbols(0) as u64
            + layout.source_symbols(last_block) as u64;
        let bits_per_epoch = stripe.rate_bps.saturating_mul(EPOCH_LENGTH.as_secs());
        let wanted = bits_per_epoch.div_ceil(packets_per_lap * layout.packet_bits()) + EXTRA_LAPS;
        let most = MAX_EPOCH_NUMBERS / (u64::from(blocks) * SLOT);
        Self { first_block: stripe.first_block, blocks, laps_per_epoch: wanted.min(most).max(1) }
    }

    /// The slot that a packet is in. A slot is the numbers of one block on one lap.
    pub fn slot(number: u64) -> u64 {
        number / SLOT
    }

    /// The symbol that a packet carries.
    pub fn symbol(number: u64) -> u8 {
        (number % SLOT) as u8
    }

    /// The number of a symbol in a slot.
    pub fn in_slot(slot: u64, symbol: u8) -> u64 {
        slot * SLOT + u64::from(symbol)
    }

    /// All the numbers of a slot.
    pub fn slot_numbers(slot: u64) -> RangeInclusive<u64> {
        Self::in_slot(slot, 0)..=Self::in_slot(slot, u8::MAX)
    }

    /// How many whole slots' worth of numbers a range has.
    pub fn slots_in(numbers: &RangeInclusive<u64>) -> u64 {
        (numbers.end() - numbers.start() + 1) / SLOT
    }

    /// The block that a slot carries.
    pub fn block_in(&self, slot: u64) -> BlockIndex {
        self.first_block.saturating_add((slot % u64::from(self.blocks)) as u32)
    }

    /// The block and symbol that a packet carries.
    pub fn locate(&self, number: u64) -> (BlockIndex, u8) {
        (self.block_in(Self::slot(number)), Self::symbol(number))
    }

    /// The number of a symbol in a lap. `block` counts from the object's start, and is in the stripe.
    pub fn number(&self, lap: u64, block: BlockIndex, symbol: u8) -> u64 {
        let in_stripe = block.wrapping_sub(self.first_block);
        assert!(in_stripe < self.blocks, "block {block} is not in the stripe");
        let in_lap = Self::in_slot(in_stripe.into(), symbol);
        lap.saturating_mul(self.numbers_per_lap()).saturating_add(in_lap)
    }

    /// The lap that a packet is in.
    pub fn lap(&self, number: u64) -> u64 {
        number / self.numbers_per_lap()
    }

    /// How many laps each key epoch owns.
    pub fn laps_per_epoch(&self) -> u64 {
        self.laps_per_epoch
    }

    /// The first lap of an epoch.
    pub fn first_lap(&self, sequence: u64) -> u64 {
        sequence.saturating_mul(self.laps_per_epoch)
    }

    /// The first number of an epoch: its key's From Packet Number.
    pub fn first_number(&self, sequence: u64) -> u64 {
        self.first_lap(sequence).saturating_mul(self.numbers_per_lap())
    }

    /// All the numbers of an epoch.
    pub fn numbers(&self, sequence: u64) -> Range<u64> {
        self.first_number(sequence)..self.first_number(sequence.saturating_add(1))
    }

    /// The epoch that owns a number.
    pub fn sequence(&self, number: u64) -> u64 {
        self.lap(number) / self.laps_per_epoch
    }

    fn numbers_per_lap(&self) -> u64 {
        u64::from(self.blocks) * SLOT
    }
}

//! How an object is cut into blocks, and a block into symbols.
//!
//! A block is a subtree of the object's BLAKE3 tree. What is coded and sent is the block's bytes,
//! then its proof, then zeros up to a whole number of symbols.

use std::ops::{Range, RangeInclusive};

use minicbor::{Decode, Decoder, Encode, decode};
use serde::{Deserialize, Serialize};

use crate::ids::{BlockIndex, ObjectId};

/// The largest object.
pub const MAX_OBJECT_BYTES: u64 = 1 << 38;
/// The most blocks in an object, which keeps a key epoch's packet numbers within four bytes.
pub const MAX_BLOCKS: u64 = 1 << 20;
/// Block sizes, as powers of two: 16 to 256 KiB.
pub const BLOCK_LOG2: RangeInclusive<u8> = 14..=18;
/// Source and parity symbols that a block can have in all.
pub const SYMBOLS_PER_SLOT: usize = 256;
/// Bytes of a channel packet around its symbol: short header, frame headers and AEAD tag.
pub const PACKET_OVERHEAD: usize = 45;
/// Bytes of IPv4 and UDP header, which rates include.
pub const IP_UDP_OVERHEAD: usize = 28;
/// The largest UDP payload that fits an MTU of 1500 over IPv6.
pub const MAX_UDP_PAYLOAD: usize = 1452;

/// An object's identity, length and block size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode)]
#[cbor(map)]
#[serde(try_from = "(ObjectId, u64, u8)", into = "(ObjectId, u64, u8)")]
pub struct Layout {
    #[n(0)]
    object: ObjectId,
    #[n(1)]
    length: u64,
    #[n(2)]
    block_log2: u8,
    #[cbor(skip)]
    symbol_size: u16,
}

/// Why an object can't be laid out.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// It has no bytes.
    #[error("the object is empty")]
    Empty,
    /// It has too many.
    #[error("the object has {0} bytes, and the limit is {MAX_OBJECT_BYTES}")]
    TooLarge(u64),
    /// The block size is out of range, or too small for an object this large.
    #[error("blocks of 2^{0} bytes don't suit this object")]
    BlockSize(u8),
}

impl Layout {
    /// Checks the limits and works out the symbol size.
    pub fn new(object: ObjectId, length: u64, block_log2: u8) -> Result<Self, LayoutError> {
        if length == 0 {
            return Err(LayoutError::Empty);
        }
        if length > MAX_OBJECT_BYTES {
            return Err(LayoutError::TooLarge(length));
        }
        if !BLOCK_LOG2.contains(&block_log2) || length.div_ceil(1 << block_log2) > MAX_BLOCKS {
            return Err(LayoutError::BlockSize(block_log2));
        }
        let mut layout = Self { object, length, block_log2, symbol_size: 0 };
        // The fewest symbols that fit the MTU, then the smallest size that needs no more.
        let coded = layout.block_size() + layout.proof_len();
        let symbols = coded.div_ceil(MAX_UDP_PAYLOAD - PACKET_OVERHEAD);
        layout.symbol_size = coded.div_ceil(symbols) as u16;
        Ok(layout)
    }

    /// The object's hash.
    pub fn object(&self) -> ObjectId {
        self.object
    }

    /// The object's length in bytes.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The block size as a power of two.
    pub fn block_log2(&self) -> u8 {
        self.block_log2
    }

    /// Bytes in every block but the last.
    pub fn block_size(&self) -> usize {
        1 << self.block_log2
    }

    /// How many blocks the object has.
    pub fn blocks(&self) -> BlockIndex {
        self.length.div_ceil(1 << self.block_log2) as BlockIndex
    }

    /// The offsets that a block covers.
    pub fn block_range(&self, block: BlockIndex) -> Range<u64> {
        let start = u64::from(block) << self.block_log2;
        start..self.length.min(start + (1 << self.block_log2))
    }

    /// Bytes of the object in a block.
    pub fn block_len(&self, block: BlockIndex) -> usize {
        let range = self.block_range(block);
        (range.end - range.start) as usize
    }

    /// Bytes in a proof: a hash for each level above the blocks, zeros where there is no sibling.
    pub fn proof_len(&self) -> usize {
        32 * self.blocks().next_power_of_two().ilog2() as usize
    }

    /// Bytes in a symbol.
    pub fn symbol_size(&self) -> usize {
        self.symbol_size.into()
    }

    /// How many symbols, source or parity, it takes to rebuild a block.
    pub fn source_symbols(&self, block: BlockIndex) -> usize {
        (self.block_len(block) + self.proof_len()).div_ceil(self.symbol_size())
    }

    /// Bytes in a block's source symbols.
    pub fn coded_len(&self, block: BlockIndex) -> usize {
        self.source_symbols(block) * self.symbol_size()
    }

    /// The UDP payload of every channel packet of this object.
    pub fn packet_len(&self) -> usize {
        self.symbol_size() + PACKET_OVERHEAD
    }

    /// What one channel packet takes of a line's rate.
    pub fn packet_bits(&self) -> u64 {
        8 * (self.packet_len() + IP_UDP_OVERHEAD) as u64
    }
}

impl TryFrom<(ObjectId, u64, u8)> for Layout {
    type Error = LayoutError;

    fn try_from((object, length, block_log2): (ObjectId, u64, u8)) -> Result<Self, LayoutError> {
        Self::new(object, length, block_log2)
    }
}

impl From<Layout> for (ObjectId, u64, u8) {
    fn from(layout: Layout) -> Self {
        (layout.object, layout.length, layout.block_log2)
    }
}

impl<C> Decode<'_, C> for Layout {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        #[derive(Decode)]
        #[cbor(map)]
        struct Unchecked(#[n(0)] ObjectId, #[n(1)] u64, #[n(2)] u8);

        let Unchecked(object, length, block_log2) = decoder.decode()?;
        Self::new(object, length, block_log2).map_err(decode::Error::custom)
    }
}

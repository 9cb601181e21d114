//! How an object is cut into blocks, and a row into symbols.
//!
//! A block is a subtree of the object's BLAKE3 tree, and is what unicast carries. Channels carry the
//! rows of the [erasure code](crate::code), one symbol in each packet.

use std::ops::{Range, RangeInclusive};

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

use crate::code::ROW_BYTES;
use crate::ids::{BlockIndex, ObjectId};
use crate::mtu::{Mtu, MtuError};
use crate::tesla::ChainKey;

/// The largest object.
pub const MAX_OBJECT_BYTES: u64 = 1 << 38;
/// The most blocks in an object.
pub const MAX_BLOCKS: u64 = 1 << 20;
/// Block sizes, as powers of two: 16 to 256 KiB.
pub const BLOCK_LOG2: RangeInclusive<u8> = 14..=18;
/// Bytes of a channel packet around its symbol: short header, frame header and both tags.
pub const PACKET_OVERHEAD: usize = 44;
/// Bytes that a row's symbols hold between them: the row, then a disclosed key.
const SENT_ROW_BYTES: usize = ROW_BYTES + size_of::<ChainKey>();
/// Bytes of IPv4 and UDP header, which rates include.
pub const IP_UDP_OVERHEAD: usize = 28;
/// The largest UDP payload that fits an MTU of 1500 over IPv6.
pub const MAX_UDP_PAYLOAD: usize = 1452;

/// An object's identity and length, and the sizes of its blocks and symbols.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "LayoutFields", into = "LayoutFields")]
pub struct Layout {
    object: ObjectId,
    length: u64,
    block_log2: u8,
    mtu: Mtu,
    columns: u8,
    symbol_size: u16,
}

/// Why an object can't be laid out.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// It has no bytes, and another hash than that of none.
    #[error("the object is empty, but its hash is not that of no bytes")]
    Empty,
    /// It has too many.
    #[error("the object has {0} bytes, and the limit is {MAX_OBJECT_BYTES}")]
    TooLarge(u64),
    /// The block size is out of range, or too small for an object this large.
    #[error("blocks of 2^{0} bytes don't suit this object")]
    BlockSize(u8),
    /// The MTU is out of range.
    #[error(transparent)]
    Mtu(#[from] MtuError),
}

impl Layout {
    /// Checks the limits and works out the symbol size for the default MTU.
    pub fn new(object: ObjectId, length: u64, block_log2: u8) -> Result<Self, LayoutError> {
        // An empty object has no block to prove, so its hash is checked here.
        if length == 0 && object != ObjectId::of_nothing() {
            return Err(LayoutError::Empty);
        }
        if length > MAX_OBJECT_BYTES {
            return Err(LayoutError::TooLarge(length));
        }
        if !BLOCK_LOG2.contains(&block_log2) || length.div_ceil(1 << block_log2) > MAX_BLOCKS {
            return Err(LayoutError::BlockSize(block_log2));
        }
        let mtu = Mtu::DEFAULT;
        Ok(Self { object, length, block_log2, mtu, columns: 0, symbol_size: 0 }.with_mtu(mtu))
    }

    /// The same blocks, in symbols for another MTU.
    pub fn with_mtu(self, mtu: Mtu) -> Self {
        // The fewest symbols that fit the MTU, then the smallest size that needs no more.
        let columns = SENT_ROW_BYTES.div_ceil(mtu.udp_payload() - PACKET_OVERHEAD);
        let symbol_size = SENT_ROW_BYTES.div_ceil(columns) as u16;
        Self { mtu, columns: columns as u8, symbol_size, ..self }
    }

    /// The layout by which edges' stores and consoles' sinks know the object. What is on disk does
    /// not depend on the MTU, so this is the same for all of them.
    pub fn stored(self) -> Self {
        self.with_mtu(Mtu::DEFAULT)
    }

    /// The MTU that its packets fit.
    pub fn mtu(&self) -> Mtu {
        self.mtu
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

    /// How many symbols a row is cut into.
    pub fn columns(&self) -> usize {
        self.columns.into()
    }

    /// Bytes in a block and its proof.
    pub fn proven_len(&self, block: BlockIndex) -> usize {
        self.block_len(block) + self.proof_len()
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

/// An object, and how it is cut into blocks and symbols.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
struct LayoutFields {
    /// The object's BLAKE3 hash.
    #[n(0)]
    object: ObjectId,
    /// Its length in bytes.
    #[n(1)]
    length: u64,
    /// The block size as a power of two.
    #[n(2)]
    block_log2: u8,
    /// The MTU that its packets fit.
    #[n(3)]
    mtu: u16,
}

impl TryFrom<LayoutFields> for Layout {
    type Error = LayoutError;

    fn try_from(
        LayoutFields { object, length, block_log2, mtu }: LayoutFields,
    ) -> Result<Self, LayoutError> {
        Ok(Self::new(object, length, block_log2)?.with_mtu(i64::from(mtu).try_into()?))
    }
}

impl From<Layout> for LayoutFields {
    fn from(Layout { object, length, block_log2, mtu, .. }: Layout) -> Self {
        Self { object, length, block_log2, mtu: mtu.bytes() }
    }
}

impl<C> Encode<C> for Layout {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        LayoutFields::from(*self).encode(encoder, context)
    }
}

impl<C> Decode<'_, C> for Layout {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        decoder.decode::<LayoutFields>()?.try_into().map_err(decode::Error::custom)
    }
}

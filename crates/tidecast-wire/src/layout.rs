//! How an object is cut into blocks, and a row into symbols.
//!
//! A block is a subtree of the object's BLAKE3 tree, and is what unicast carries. Channels carry the
//! rows of the [erasure code](crate::code), one symbol in each packet.

use std::ops::{Range, RangeInclusive};

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

use crate::code::{Coding, MAX_RUN_SPANS, ROW_BYTES};
use crate::ids::{BlockIndex, ObjectId};
use crate::mtu::{Mtu, MtuError};
use crate::tesla::ChainKey;

/// The largest object.
pub const MAX_OBJECT_BYTES: u64 = 1 << 38;
/// A title of up to this length has one channel. Most disks decode it in a small share of its download.
pub(crate) const SHORT_TITLE_BYTES: u64 = 1_000_000_000;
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

/// An object's identity and length, the sizes of its blocks and symbols, and the length of its runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "LayoutFields", into = "LayoutFields")]
pub struct Layout {
    object: ObjectId,
    length: u64,
    block_log2: u8,
    mtu: Mtu,
    columns: u8,
    symbol_size: u16,
    run_spans: u8,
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
    /// Its runs are empty, or longer than any generation.
    #[error("a run has 1 to {MAX_RUN_SPANS} spans, and these have {0}")]
    RunSpans(u8),
    /// The MTU is out of range.
    #[error(transparent)]
    Mtu(#[from] MtuError),
}

impl Layout {
    /// Checks the limits and works out the symbol size for the default MTU. Its runs have one span.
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
        let (columns, symbol_size, run_spans) = (0, 0, 1);
        Ok(Self { object, length, block_log2, mtu, columns, symbol_size, run_spans }.with_mtu(mtu))
    }

    /// The same blocks, in symbols for another MTU.
    pub fn with_mtu(self, mtu: Mtu) -> Self {
        // The fewest symbols that fit the MTU, then the smallest size that needs no more.
        let columns = SENT_ROW_BYTES.div_ceil(mtu.udp_payload() - PACKET_OVERHEAD);
        let symbol_size = SENT_ROW_BYTES.div_ceil(columns) as u16;
        Self { mtu, columns: columns as u8, symbol_size, ..self }
    }

    /// The same blocks, dealt to the generations in runs of so many spans.
    pub fn with_run_spans(self, run_spans: u8) -> Result<Self, LayoutError> {
        if !(1..=MAX_RUN_SPANS).contains(&run_spans) {
            return Err(LayoutError::RunSpans(run_spans));
        }
        Ok(Self { run_spans, ..self })
    }

    /// The same blocks, with each generation in one run, as a new build's parts have them.
    ///
    /// An object of one generation is in one run anyway. It keeps runs of one span, which version 0.6 can follow.
    pub fn in_long_runs(self) -> Self {
        let coding = Coding::new(&self);
        let spans = if coding.generations() > 1 { coding.spans_of(0).len() } else { 1 };
        Self { run_spans: spans as u8, ..self }
    }

    /// The same blocks in the runs of a new title that is a single file.
    ///
    /// A short one has one channel, which gives every generation an equal share. What a console has
    /// of it already, as from an old version, then saves time only if runs of one span spread that evenly.
    pub fn in_runs_of_a_file(self) -> Self {
        if self.length > SHORT_TITLE_BYTES {
            self.in_long_runs()
        } else {
            Self { run_spans: 1, ..self }
        }
    }

    /// The layout by which edges' stores and consoles' sinks know the object. Its blocks depend on
    /// neither the MTU nor the runs, so this is the same for all of them.
    pub fn stored(self) -> Self {
        Self { run_spans: 1, ..self.with_mtu(Mtu::DEFAULT) }
    }

    /// The layout by which its coded rows are known. They depend on the runs, but not on the MTU.
    pub fn coded(self) -> Self {
        self.with_mtu(Mtu::DEFAULT)
    }

    /// How many consecutive spans each generation is dealt in its turn. Before version 0.7 it was always 1.
    pub fn run_spans(&self) -> u8 {
        self.run_spans
    }

    /// Whether it has runs that version 0.6 would take for single spans.
    pub fn has_long_runs(&self) -> bool {
        self.run_spans > 1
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
    /// The spans in each run, unless that is 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(4)]
    run_spans: Option<u8>,
}

impl TryFrom<LayoutFields> for Layout {
    type Error = LayoutError;

    fn try_from(
        LayoutFields { object, length, block_log2, mtu, run_spans }: LayoutFields,
    ) -> Result<Self, LayoutError> {
        let layout = Self::new(object, length, block_log2)?.with_mtu(i64::from(mtu).try_into()?);
        layout.with_run_spans(run_spans.unwrap_or(1))
    }
}

impl From<Layout> for LayoutFields {
    fn from(layout: Layout) -> Self {
        let Layout { object, length, block_log2, mtu, run_spans, .. } = layout;
        let run_spans = layout.has_long_runs().then_some(run_spans);
        Self { object, length, block_log2, mtu: mtu.bytes(), run_spans }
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

//! The bytes of a scratch file: a header, a tally for each generation, the object's hash list, then a
//! region for each generation.
//!
//! A region holds its generation's rows end to end, each behind a row header. Every header and tally
//! ends in a checksum, so damage to one affects no other. Integers are big-endian.
//!
//! | Part | Fields |
//! |---|---|
//! | Header | [`MAGIC`], which ends in the version; the object's hash; the spans in a run, less one (1); its length (7) |
//! | Tally | the region's bytes that it covers (4), and those that are old (4); a bit for each changed span (24); the symbol size (2); symbols in each column (4 each) |
//! | Row header | [`MARKER`]; the row's id (8); its symbol size (2), columns (2) and length (2) |

use std::ops::Range;

use tidecast_wire::code::{Coding, FIRST_CODED_ROW, ROW_BYTES};
use twox_hash::XxHash3_64;

use super::SymbolCounts;
use crate::{Generation, Layout, ObjectId, ReceivedRow};

pub const MAGIC: &[u8; 16] = b"tidecast-rows-1\n";
/// Lets a reader find the next row after a damaged one.
const MARKER: &[u8; 4] = b"\xf1row";
const CHECKSUM_LEN: usize = 8;
pub const HEADER_LEN: usize = MAGIC.len() + 32 + 8 + CHECKSUM_LEN;
pub const TALLY_LEN: usize =
    8 + size_of::<SpanBits>() + 2 + size_of::<SymbolCounts>() + CHECKSUM_LEN;
const ROW_HEADER_LEN: usize = MARKER.len() + 14 + CHECKSUM_LEN;
/// The most that one row takes in a region.
pub const MAX_STORED_ROW: usize = ROW_HEADER_LEN + ROW_BYTES;
/// Regions start at multiples of this.
const ALIGNMENT: u64 = 1 << 20;

/// Where an object's parts are in the file. It follows from the object's length and runs alone.
#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Format {
    length: u64,
    run_spans: u8,
    pub hash_list: u64,
    first_region: u64,
    region_len: u64,
    generations: Generation,
}

/// A bit for each span of a generation, the first span's being the lowest of the first byte.
pub type SpanBits = [u8; 24];

/// What the start of a region holds.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Tally {
    pub bytes: u32,
    pub symbols: SymbolCounts,
    /// The region's first bytes, whose rows are of a version in which the `changed` spans differ.
    pub old_bytes: u32,
    pub changed: SpanBits,
}

impl Tally {
    pub fn count<Bytes>(&mut self, row: &ReceivedRow<Bytes>) {
        if row.id >= FIRST_CODED_ROW {
            for (column, symbols) in self.symbols.iter_mut().enumerate() {
                *symbols += u32::from(row.columns >> column & 1);
            }
        }
    }
}

/// What a file's rows are of.
#[derive(Clone, Copy, PartialEq)]
pub struct Header {
    pub object: ObjectId,
    pub length: u64,
    run_spans: u8,
}

impl Header {
    pub fn of(layout: &Layout) -> Self {
        Self { object: layout.object(), length: layout.length(), run_spans: layout.run_spans() }
    }

    /// An undamaged one.
    pub fn read(bytes: &[u8; HEADER_LEN]) -> Option<Self> {
        let (object, shape) = opened(0, bytes)?.strip_prefix(MAGIC)?.split_first_chunk()?;
        let length = u64::from_be_bytes(shape.try_into().ok()?) & u64::MAX >> 8;
        Some(Self { object: ObjectId(*object), length, run_spans: shape[0].checked_add(1)? })
    }

    /// Version 0.6 takes one with long runs for that of another object.
    pub fn bytes(&self) -> Vec<u8> {
        let shape = u64::from(self.run_spans - 1) << 56 | self.length;
        sealed(0, [&MAGIC[..], &self.object.0, &shape.to_be_bytes()].concat())
    }

    /// Whether both objects have the same offsets in each generation.
    pub fn is_dealt_like(&self, other: &Self) -> bool {
        (self.length, self.run_spans) == (other.length, other.run_spans)
    }
}

impl Format {
    pub fn new(layout: &Layout) -> Self {
        let coding = Coding::new(layout);
        let most_rows = (0..coding.generations()).map(|generation| coding.rows(generation)).max();
        let rows_len = u64::from(most_rows.unwrap_or(0)) * MAX_STORED_ROW as u64;
        let hash_list = Self::tally_offset(coding.generations());
        Self {
            length: layout.length(),
            run_spans: layout.run_spans(),
            hash_list,
            first_region: (hash_list + 32 * u64::from(coding.spans())).next_multiple_of(ALIGNMENT),
            // The slack is for rows that rot, and takes no room until it is used.
            region_len: (rows_len + rows_len / 2 + ALIGNMENT).next_multiple_of(ALIGNMENT),
            generations: coding.generations(),
        }
    }

    /// The length that the file can reach.
    pub fn file_len(&self) -> u64 {
        self.region(self.generations).start
    }

    pub fn tally_offset(generation: Generation) -> u64 {
        HEADER_LEN as u64 + u64::from(generation) * TALLY_LEN as u64
    }

    pub fn region(&self, generation: Generation) -> Range<u64> {
        let start = self.first_region + u64::from(generation) * self.region_len;
        start..start + self.region_len
    }

    pub fn tally(&self, generation: Generation, symbol_size: u16, tally: &Tally) -> Vec<u8> {
        let mut bytes = [
            &tally.bytes.to_be_bytes()[..],
            &tally.old_bytes.to_be_bytes(),
            &tally.changed,
            &symbol_size.to_be_bytes(),
        ]
        .concat();
        bytes.extend(tally.symbols.iter().flat_map(|count| count.to_be_bytes()));
        sealed(self.seed(generation), bytes)
    }

    /// An undamaged tally. One of another symbol size covers nothing.
    pub fn read_tally(
        &self,
        generation: Generation,
        symbol_size: u16,
        bytes: &[u8],
    ) -> Option<Tally> {
        let (covered, rest) = opened(self.seed(generation), bytes)?.split_first_chunk()?;
        let (old_bytes, rest) = rest.split_first_chunk()?;
        let (&changed, rest) = rest.split_first_chunk()?;
        let old = Tally { old_bytes: u32::from_be_bytes(*old_bytes), changed, ..Tally::default() };
        let Some(counts) = rest.strip_prefix(&symbol_size.to_be_bytes()) else { return Some(old) };
        let symbols =
            std::array::from_fn(|column| u32::from_be_bytes(counts.as_chunks().0[column]));
        Some(Tally { bytes: u32::from_be_bytes(*covered), symbols, ..old })
    }

    pub fn row_header(&self, row: &ReceivedRow) -> [u8; ROW_HEADER_LEN] {
        let mut header = [0; ROW_HEADER_LEN];
        let (fields, checksum) = header.split_at_mut(ROW_HEADER_LEN - CHECKSUM_LEN);
        fields[..4].copy_from_slice(MARKER);
        fields[4..12].copy_from_slice(&row.id.to_be_bytes());
        fields[12..14].copy_from_slice(&row.symbol_size.to_be_bytes());
        fields[14..16].copy_from_slice(&row.columns.to_be_bytes());
        fields[16..].copy_from_slice(&(row.bytes.len() as u16).to_be_bytes());
        checksum.copy_from_slice(&self.row_checksum(row.generation, fields, &row.bytes));
        header
    }

    /// The undamaged row of this generation that `bytes` start with, and how many bytes it takes.
    pub fn read_row<'a>(
        &self,
        generation: Generation,
        bytes: &'a [u8],
    ) -> Option<(ReceivedRow<&'a [u8]>, usize)> {
        let (fields, rest) = bytes.split_first_chunk::<{ ROW_HEADER_LEN - CHECKSUM_LEN }>()?;
        let (id, sizes) = fields.strip_prefix(MARKER)?.split_first_chunk()?;
        let [symbol_size, columns, length] =
            std::array::from_fn(|at| u16::from_be_bytes(sizes.as_chunks().0[at]));
        let (checksum, rest) = rest.split_first_chunk()?;
        let (id, bytes) = (u64::from_be_bytes(*id), rest.get(..length.into())?);
        let row = ReceivedRow { generation, id, symbol_size, columns, bytes };
        (self.row_checksum(generation, fields, bytes) == *checksum)
            .then_some((row, ROW_HEADER_LEN + bytes.len()))
    }

    fn row_checksum(&self, generation: Generation, fields: &[u8], symbols: &[u8]) -> [u8; 8] {
        let seed = XxHash3_64::oneshot_with_seed(self.seed(generation), fields);
        (XxHash3_64::oneshot(symbols) ^ seed).to_be_bytes()
    }

    /// Makes bytes that were written for another place count as damaged.
    fn seed(&self, generation: Generation) -> u64 {
        self.length << 24 | u64::from(self.run_spans - 1) << 16 | u64::from(generation)
    }
}

/// How far into `bytes` the next row could start, if none starts at 0.
pub fn next_marker(bytes: &[u8]) -> usize {
    1 + memchr::memmem::find(&bytes[1..], MARKER).unwrap_or(bytes.len() - 1)
}

fn sealed(seed: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(XxHash3_64::oneshot_with_seed(seed, &bytes).to_be_bytes());
    bytes
}

fn opened(seed: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (fields, checksum) = bytes.split_last_chunk()?;
    (XxHash3_64::oneshot_with_seed(seed, fields).to_be_bytes() == *checksum).then_some(fields)
}

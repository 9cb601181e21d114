//! A set of an object's blocks.

use std::iter;
use std::ops::Range;

use crate::ids::BlockIndex;
use crate::varint::WireError;

/// A set of block indexes below a fixed capacity, at one bit each.
///
/// Blocks at or past the capacity are neither present nor absent: no method ever returns one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockSet {
    /// Bits past the capacity are always zero.
    words: Vec<u64>,
    capacity: u32,
    len: u32,
}

impl BlockSet {
    /// None of `capacity` blocks.
    pub fn empty(capacity: u32) -> Self {
        Self { words: vec![0; capacity.div_ceil(64) as usize], capacity, len: 0 }
    }

    /// All of `capacity` blocks.
    pub fn full(capacity: u32) -> Self {
        Self::empty(capacity).complement()
    }

    /// Adds a block, and says whether that changed the set.
    pub fn insert(&mut self, block: BlockIndex) -> bool {
        let changes = block < self.capacity && !self.contains(block);
        if changes {
            self.flip(block);
            self.len += 1;
        }
        changes
    }

    /// Takes a block out, and says whether that changed the set.
    pub fn remove(&mut self, block: BlockIndex) -> bool {
        let changes = self.contains(block);
        if changes {
            self.flip(block);
            self.len -= 1;
        }
        changes
    }

    /// Whether the block is in the set.
    pub fn contains(&self, block: BlockIndex) -> bool {
        self.words.get(block as usize / 64).is_some_and(|word| word >> (block % 64) & 1 == 1)
    }

    /// How many blocks are in the set.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// How many blocks the object has.
    pub fn capacity(&self) -> u32 {
        self.capacity
    }

    /// Whether no block is in the set.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether every block is in the set.
    pub fn is_full(&self) -> bool {
        self.len == self.capacity
    }

    /// How many blocks of `range` are in the set.
    pub fn count_in(&self, range: Range<BlockIndex>) -> u32 {
        self.words_in(range, 0).map(|(_, word)| word.count_ones()).sum()
    }

    /// The first block of `range` that is in the set.
    pub fn next_in(&self, range: Range<BlockIndex>) -> Option<BlockIndex> {
        first_bit(self.words_in(range, 0))
    }

    /// The first block of `range` that is not in the set.
    pub fn next_absent_in(&self, range: Range<BlockIndex>) -> Option<BlockIndex> {
        first_bit(self.words_in(range, u64::MAX))
    }

    /// The blocks, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = BlockIndex> + '_ {
        self.ranges().flatten()
    }

    /// The unbroken runs of blocks, in rising order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<BlockIndex>> + '_ {
        let mut end = 0;
        iter::from_fn(move || {
            let start = self.next_in(end..self.capacity)?;
            end = self.next_absent_in(start..self.capacity).unwrap_or(self.capacity);
            Some(start..end)
        })
    }

    /// The blocks that are not in the set.
    pub fn complement(&self) -> Self {
        let words = self.words_in(0..self.capacity, u64::MAX).map(|(_, word)| word).collect();
        Self { words, capacity: self.capacity, len: self.capacity - self.len }
    }

    /// A bitmap of `capacity / 8` bytes, rounded up. Block 0 is the first byte's lowest bit.
    pub fn to_bytes(&self) -> Vec<u8> {
        let bytes = self.words.iter().flat_map(|word| word.to_le_bytes());
        bytes.take(self.capacity.div_ceil(8) as usize).collect()
    }

    /// Reads what [`Self::to_bytes`] wrote for a set of this capacity.
    pub fn from_bytes(capacity: u32, bytes: &[u8]) -> Result<Self, WireError> {
        if bytes.len() != capacity.div_ceil(8) as usize {
            return Err(WireError::Invalid("the bitmap's length doesn't match the block count"));
        }
        let word = |chunk: &[u8]| chunk.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        let words: Vec<u64> = bytes.chunks(8).map(word).collect();
        let len = words.iter().map(|word| word.count_ones()).sum();
        let set = Self { words, capacity, len };
        if set.count_in(0..capacity) != len {
            return Err(WireError::Invalid("the bitmap names a block past the last"));
        }
        Ok(set)
    }

    fn flip(&mut self, block: BlockIndex) {
        self.words[block as usize / 64] ^= 1 << (block % 64);
    }

    /// Each word that meets `range`, XORed with `invert` and cut to the range, after its first block.
    fn words_in(&self, range: Range<u32>, invert: u64) -> impl Iterator<Item = (u32, u64)> + '_ {
        let end = range.end.min(self.capacity);
        let start = range.start.min(end);
        (start / 64..end.div_ceil(64)).map(move |index| {
            let base = index * 64;
            let from_start = u64::MAX << start.saturating_sub(base);
            let before_end = u64::MAX >> (64 - (end - base).min(64));
            (base, (self.words[index as usize] ^ invert) & from_start & before_end)
        })
    }
}

fn first_bit(mut words: impl Iterator<Item = (u32, u64)>) -> Option<BlockIndex> {
    words.find(|&(_, word)| word != 0).map(|(base, word)| base + word.trailing_zeros())
}

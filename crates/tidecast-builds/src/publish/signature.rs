//! A summary of the old build, in which to look up where new bytes came from.
//!
//! *Chunks*, which are cut by their content, find bytes that are the same. *Landmarks*, which are
//! samples of 32 bytes, find blocks that are only alike. A larger build has sparser ones of each,
//! so that the summary takes about 400 MB at most.

use std::ops::Range;
use std::sync::Mutex;

use fastcdc::v2020::FastCDC;
use rayon::prelude::*;
use twox_hash::XxHash3_64;

use super::contents::Contents;
use super::tally::{Report, Tally, Task};
use crate::error::Result;

/// How much of the old build one thread summarises at a time.
const SEGMENT: u64 = 4 << 20;
/// A landmark is 40 bits of hash and then this many of its block's number.
const BLOCK_BITS: u32 = 24;
const BLOCK_MASK: u64 = (1 << BLOCK_BITS) - 1;

pub struct Signature {
    pub scale: Scale,
    /// Each chunk's hash and offset, sorted.
    chunks: Vec<(u64, u64)>,
    /// Sorted.
    landmarks: Vec<u64>,
}

#[derive(Clone, Copy)]
pub struct Scale {
    /// The average length of a chunk.
    chunk: usize,
    /// The average distance between landmarks.
    spacing: u64,
    /// The unit in which a context is chosen.
    pub block: u64,
}

impl Signature {
    /// With this one, new bytes are compared only with those in the same place.
    pub fn empty(old: &Contents) -> Self {
        Self { scale: Scale::of(old.size()), chunks: Vec::new(), landmarks: Vec::new() }
    }

    pub fn of(old: &Contents, report: Report) -> Result<Self> {
        let (size, scale) = (old.size(), Scale::of(old.size()));
        let all = Mutex::new(Self::empty(old));
        let tally = Tally::new(report, Task::Indexing, size);
        (0..size.div_ceil(SEGMENT)).into_par_iter().try_for_each(|segment| {
            let start = segment * SEGMENT;
            let mut bytes = vec![0; SEGMENT.min(size - start) as usize];
            old.reader().read(start, &mut bytes)?;
            let some = Self::of_segment(old, scale, start, &bytes);
            tally.add(bytes.len() as u64);
            let mut all = all.lock().expect("no thread panics with it");
            all.chunks.extend(some.chunks);
            all.landmarks.extend(some.landmarks);
            Result::Ok(())
        })?;
        let mut all = all.into_inner().expect("no thread panics with it");
        all.chunks.par_sort_unstable();
        all.landmarks.par_sort_unstable();
        Ok(all)
    }

    fn of_segment(old: &Contents, scale: Scale, start: u64, bytes: &[u8]) -> Self {
        let (mut chunks, mut landmarks, mut at) = (Vec::new(), Vec::new(), start);
        let end = start + bytes.len() as u64;
        while at < end {
            let file = old.manifest.file_at(at);
            let file_end = end.min(file.start + file.kind.size());
            let part = &bytes[(at - start) as usize..(file_end - start) as usize];
            let summary = |cut: Range<usize>| {
                (XxHash3_64::oneshot(&part[cut.clone()]), at + cut.start as u64)
            };
            chunks.extend(scale.chunks(part).map(summary));
            at = file_end;
        }
        scale.landmarks(bytes, |key, at| landmarks.push(key | ((start + at) / scale.block)));
        landmarks.sort_unstable();
        landmarks.dedup_by_key(|landmark| *landmark >> BLOCK_BITS);
        Self { scale, chunks, landmarks }
    }

    /// The offset of an old chunk with the same hash, as close to `near` as there is one.
    pub fn find_chunk(&self, chunk: &[u8], near: u64) -> Option<u64> {
        let hash = XxHash3_64::oneshot(chunk);
        let same = neighbours(&self.chunks, (hash, near)).iter().filter(|it| it.0 == hash);
        same.map(|it| it.1).min_by_key(|offset| offset.abs_diff(near))
    }

    /// The number of an old block with this landmark, as close to the offset `near` as there is one.
    pub fn find_block(&self, key: u64, near: u64) -> Option<u64> {
        let near = (near / self.scale.block).min(BLOCK_MASK);
        let close = neighbours(&self.landmarks, key | near).iter();
        let same = close.filter(|landmark| *landmark & !BLOCK_MASK == key);
        same.map(|landmark| landmark & BLOCK_MASK).min_by_key(|block| block.abs_diff(near))
    }
}

impl Scale {
    fn of(size: u64) -> Self {
        let unit = |most_log2: u32, least: u64| {
            size.div_ceil(1 << most_log2).next_power_of_two().max(least)
        };
        Self {
            chunk: unit(23, 8 << 10) as usize,
            spacing: unit(25, 256),
            block: unit(BLOCK_BITS, 4 << 10),
        }
    }

    pub fn chunks(self, bytes: &[u8]) -> impl Iterator<Item = Range<usize>> {
        FastCDC::new(bytes, self.chunk / 4, self.chunk, self.chunk * 4)
            .map(|chunk| chunk.offset..chunk.offset + chunk.length)
    }

    /// Gives `each` the key and the offset of every landmark.
    pub fn landmarks(self, bytes: &[u8], mut each: impl FnMut(u64, u64)) {
        let (mut hash, mut next, rare) = (0u64, 0, u64::MAX / self.spacing);
        for (at, byte) in bytes.iter().enumerate() {
            // A gear hash. Shifting by two makes it forget a byte after 32 more.
            hash = (hash << 2).wrapping_add(GEARS[usize::from(*byte)]);
            if hash < rare && at >= next {
                each(mix(hash) & !BLOCK_MASK, at as u64);
                next = at + 32;
            }
        }
    }
}

/// The items on either side of where `key` would be.
fn neighbours<T: Ord>(sorted: &[T], key: T) -> &[T] {
    let at = sorted.partition_point(|item| *item < key);
    &sorted[at.saturating_sub(1)..sorted.len().min(at + 1)]
}

static GEARS: [u64; 256] = {
    let (mut gears, mut byte) = ([0; 256], 0);
    while byte < 256 {
        gears[byte] = mix(byte as u64 + 1);
        byte += 1;
    }
    gears
};

/// Spreads each bit of `value` over the result.
const fn mix(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let once = value.wrapping_mul(GOLDEN_RATIO);
    (once ^ (once >> 32)).wrapping_mul(GOLDEN_RATIO)
}

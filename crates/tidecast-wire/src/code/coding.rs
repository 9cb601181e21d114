//! How an object is cut into spans, and its spans are dealt into generations.

use std::ops::Range;

use super::{Generation, MAX_ROWS, ROW_BYTES};
use crate::ids::BlockIndex;
use crate::layout::Layout;

/// Objects over this length have large spans, which keeps their hash lists short.
const LARGE_OBJECT: u64 = 1 << 30;
const SMALL_SPAN_LOG2: u8 = 18;
const LARGE_SPAN_LOG2: u8 = 20;
/// The spans of the largest generation that has small ones.
pub const MAX_RUN_SPANS: u8 = ((MAX_ROWS as usize * ROW_BYTES) >> SMALL_SPAN_LOG2) as u8;
/// How many generations past the least are tried, to find a count that leaves them nearly equal.
const EXTRA_GENERATIONS: u32 = 8;
/// The surplus at which about one column in 200 fails to decode.
const SURPLUS: u32 = 8;
/// A generation has one more for each so many rows, since a failure costs a block by unicast and a second decode.
const ROWS_PER_SURPLUS: u32 = 600;
/// The rows that the choice of a count charges for each generation, besides its source rows.
const GENERATION_COST: u32 = 8;

/// An object's spans and generations, which follow from its length and the length of its runs.
///
/// A span is an aligned piece of the object, and a subtree of its hash. Each generation has an equal
/// share of the spans, and the first few have one more. They are dealt in rounds, in which each
/// generation takes a *run* of consecutive spans, or in the last round what is left of its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coding {
    length: u64,
    block_log2: u8,
    span_log2: u8,
    generations: Generation,
    run_spans: u32,
}

impl Coding {
    /// The coding of an object. An empty one has no spans or generations.
    pub fn new(layout: &Layout) -> Self {
        let length = layout.length();
        let span_log2 = if length > LARGE_OBJECT { LARGE_SPAN_LOG2 } else { SMALL_SPAN_LOG2 };
        // The count is that for runs of one span, so that it is the same for every length of run.
        let block_log2 = layout.block_log2();
        let none = Self { length, block_log2, span_log2, generations: 0, run_spans: 1 };
        if length == 0 {
            return none;
        }
        // A channel gives every generation an equal share, so each costs as much as the largest.
        let cost = |coding: &Self| coding.generations * (coding.rows(0) + GENERATION_COST);
        let least = none.spans().div_ceil(MAX_ROWS / none.rows_per_span());
        let counts = least..=none.spans().min(least + EXTRA_GENERATIONS);
        let best = counts.map(|generations| Self { generations, ..none }).min_by_key(cost);
        Self { run_spans: layout.run_spans().into(), ..best.unwrap_or(none) }
    }

    /// How many generations the object has.
    pub fn generations(&self) -> Generation {
        self.generations
    }

    /// How many source rows a generation has. No generation has more than the first.
    pub fn rows(&self, generation: Generation) -> u32 {
        let mut spans = self.spans_of(generation);
        let Some(last) = spans.next_back() else { return 0 };
        spans.len() as u32 * self.rows_per_span() + rows_for(self.span_range(last))
    }

    /// How many precoded rows a generation has.
    pub fn precoded_rows(&self, generation: Generation) -> u32 {
        super::equations::precoded_rows(self.rows(generation) as usize) as u32
    }

    /// How many symbols past [`Self::rows`] a column needs for a decode to work nearly always.
    pub fn surplus(&self, generation: Generation) -> u32 {
        // Each symbol halves the chance of failure. A generation of one row needs none.
        let rows = self.rows(generation);
        SURPLUS.min(4 * rows.saturating_sub(1)) + rows / ROWS_PER_SURPLUS
    }

    /// The generation that a block is in.
    pub fn generation_of(&self, block: BlockIndex) -> Generation {
        self.place_of(self.span_of(block)).0
    }

    /// A generation's blocks, in rising order.
    pub fn blocks(&self, generation: Generation) -> impl Iterator<Item = BlockIndex> + use<> {
        let coding = *self;
        self.spans_of(generation).flat_map(move |span| coding.blocks_in(span))
    }

    /// How many source rows a block has. The object's last row is filled up with zeros.
    pub fn rows_in(&self, block: BlockIndex) -> u32 {
        let start = u64::from(block) << self.block_log2;
        rows_for(start..self.length.min(start + (1 << self.block_log2)))
    }

    /// The ids of a block's source rows in its generation.
    pub fn rows_of(&self, block: BlockIndex) -> Range<u32> {
        let within = (u64::from(block) << self.block_log2) % (1 << self.span_log2);
        let first = self.place_of(self.span_of(block)).1 * self.rows_per_span();
        let first = first + rows_for(0..within);
        first..first + self.rows_in(block)
    }

    /// How many spans the object has.
    pub fn spans(&self) -> u32 {
        self.length.div_ceil(1 << self.span_log2) as u32
    }

    /// The span that a block is in.
    pub fn span_of(&self, block: BlockIndex) -> u32 {
        block >> self.span_height()
    }

    /// A generation's spans, in rising order.
    pub fn spans_of(
        &self,
        generation: Generation,
    ) -> impl DoubleEndedIterator<Item = u32> + ExactSizeIterator + use<> {
        let (coding, (share, larger)) = (*self, self.shares());
        let count = share + u32::from(generation < larger);
        let count = if generation < self.generations { count } else { 0 };
        (0..count).map(move |nth| coding.span_at(generation, nth))
    }

    /// The offsets of a generation, as the fewest ranges, in rising order.
    pub fn runs(&self, generation: Generation) -> Vec<Range<u64>> {
        let spans = Vec::from_iter(self.spans_of(generation).map(|span| self.span_range(span)));
        let runs = spans.chunk_by(|one, next| one.end == next.start);
        runs.map(|run| run[0].start..run[run.len() - 1].end).collect()
    }

    /// The span at `place` in the order that takes one span of each generation in turn.
    pub fn span_in_turn(&self, place: u32) -> u32 {
        self.span_at(place % self.generations, place / self.generations)
    }

    /// Whether each generation is one run, which begins where the one before ends.
    pub fn is_consecutive(&self) -> bool {
        self.generations <= 1 || self.spans_of(0).len() as u32 <= self.run_spans
    }

    /// The offsets that a span covers.
    pub fn span_range(&self, span: u32) -> Range<u64> {
        let start = u64::from(span) << self.span_log2;
        start..self.length.min(start + (1 << self.span_log2))
    }

    /// How many bytes a span has. No span has more than the first.
    pub fn span_len(&self, span: u32) -> usize {
        let Range { start, end } = self.span_range(span);
        end.saturating_sub(start) as usize
    }

    /// A span's blocks.
    pub fn blocks_in(&self, span: u32) -> Range<BlockIndex> {
        let end = self.span_range(span).end.div_ceil(1 << self.block_log2);
        span << self.span_height()..end as BlockIndex
    }

    /// How many levels above the blocks the spans are, in the object's tree.
    pub fn span_height(&self) -> u32 {
        (self.span_log2 - self.block_log2).into()
    }

    /// The spans that every generation has, and how many generations have one more.
    fn shares(&self) -> (u32, Generation) {
        let generations = self.generations.max(1);
        (self.spans() / generations, self.spans() % generations)
    }

    /// The span that is `nth` in a generation.
    fn span_at(&self, generation: Generation, nth: u32) -> u32 {
        let (share, larger) = self.shares();
        let dealt = nth - nth % self.run_spans;
        let left = share - dealt;
        let in_round = match left < self.run_spans {
            true => generation * left + generation.min(larger),
            false => generation * self.run_spans,
        };
        dealt * self.generations + in_round + nth % self.run_spans
    }

    /// A span's generation, and how many spans come before it there.
    fn place_of(&self, span: u32) -> (Generation, u32) {
        let (share, larger) = self.shares();
        let rounds = (span / (self.run_spans * self.generations)).min(share / self.run_spans);
        let dealt = rounds * self.run_spans;
        let (left, in_round) = (share - dealt, span - dealt * self.generations);
        let (first, run, in_runs) = if left >= self.run_spans {
            (0, self.run_spans, in_round)
        } else if in_round < larger * (left + 1) {
            (0, left + 1, in_round)
        } else {
            (larger, left, in_round - larger * (left + 1))
        };
        (first + in_runs / run, dealt + in_runs % run)
    }

    fn rows_per_span(&self) -> u32 {
        rows_for(0..1 << self.span_log2)
    }
}

fn rows_for(bytes: Range<u64>) -> u32 {
    bytes.end.saturating_sub(bytes.start).div_ceil(ROW_BYTES as u64) as u32
}

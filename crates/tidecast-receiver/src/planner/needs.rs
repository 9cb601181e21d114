//! What a console lacks, as spans of blocks that a channel can bring in one go.

use std::ops::Range;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::BlockIndex;

/// A segment's scattered needs are merged into this many spans, which bounds the work of a decision.
const MAX_SPANS: usize = 4;

/// Needed blocks of one segment. Positions are in blocks from the segment's start, and wrap round.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub segment: usize,
    /// Blocks in the segment.
    pub lap: f64,
    pub start: f64,
    pub length: f64,
    /// The share already held of its last block.
    pub last_held: f64,
    /// Whether so little of the segment is held that a newly joined channel had best bring it all.
    pub nearly_whole: bool,
}

/// The part of a span that a channel brings next, in blocks from the channel's position.
#[derive(Clone, Copy, Debug)]
pub(super) struct Run {
    pub wait: f64,
    pub length: f64,
    /// How much of the span the channel is already past.
    pub missed: f64,
}

impl Span {
    /// How much of it is still to come.
    pub fn blocks(&self) -> f64 {
        self.length - self.last_held
    }

    /// Its blocks, in a segment that starts at `first_block`.
    pub fn indices(
        &self,
        first_block: BlockIndex,
    ) -> impl DoubleEndedIterator<Item = BlockIndex> + use<> {
        let lap = self.lap as u32;
        (self.start as u32..(self.start + self.length) as u32)
            .map(move |offset| first_block + offset % lap)
    }

    /// The run that a channel would bring if it were joined at `position`.
    pub fn run_on_joining(&self, position: f64) -> Run {
        if self.nearly_whole {
            Run { wait: 0.0, length: self.lap, missed: 0.0 }
        } else {
            self.run_from(position)
        }
    }

    /// The run that a joined channel at `position` is in, or else its next.
    pub fn run_from(&self, position: f64) -> Run {
        if self.length == self.lap {
            return Run { wait: 0.0, length: self.blocks(), missed: 0.0 };
        }
        let laps = (position - self.start) / self.lap;
        // This is the planner's innermost step, and on plain x86-64 `floor` is a call.
        let part = laps - laps as i64 as f64;
        let into = if part < 0.0 { part + 1.0 } else { part } * self.lap;
        if into >= self.length {
            return Run { wait: self.lap - into, length: self.blocks(), missed: 0.0 };
        }
        if self.nearly_whole && into >= 1.0 {
            // The few blocks held are from some earlier stay, and no reason to stop.
            return self.run_on_joining(position);
        }
        let left = self.length - into;
        // Past where it should have ended, a few symbols were lost and the end is imminent.
        let length = (left - self.last_held).max(left.min(0.02));
        Run { wait: 0.0, length, missed: into }
    }
}

/// The spans of one segment. Gaps of up to `bridge` blocks are quicker to sit through than to skip.
pub(super) fn spans(
    segment: usize,
    blocks: Range<BlockIndex>,
    needed: &BlockSet,
    held: &[(BlockIndex, f32)],
    bridge: u32,
) -> Vec<Span> {
    let lap = blocks.end - blocks.start;
    let mut ranges = Vec::new();
    let mut from = blocks.start;
    while let Some(start) = needed.next_in(from..blocks.end) {
        from = needed.next_absent_in(start..blocks.end).unwrap_or(blocks.end);
        ranges.push(start - blocks.start..from - blocks.start);
    }
    // The gap before each range, round the lap. The widest always stays: a lap ends there.
    let before = |at: usize| (at + ranges.len() - 1) % ranges.len();
    let mut gaps: Vec<_> = (0..ranges.len())
        .map(|at| ((ranges[at].start + lap - ranges[before(at)].end) % lap, at))
        .collect();
    gaps.sort_unstable_by(|a, b| b.cmp(a));
    gaps.truncate(gaps.iter().take_while(|gap| gap.0 > bridge).count().clamp(1, MAX_SPANS));
    gaps.sort_unstable_by_key(|gap| gap.1);

    let span = |at: usize| {
        let (start, end) =
            (ranges[gaps[at].1].start, ranges[before(gaps[(at + 1) % gaps.len()].1)].end);
        let length = if end > start { end - start } else { end + lap - start };
        let is_last = |block: BlockIndex| {
            block == blocks.start + end - 1 || (length == lap && blocks.contains(&block))
        };
        let last_held = held
            .iter()
            .filter(|held| is_last(held.0))
            .map(|held| f64::from(held.1))
            .fold(0.0, f64::max);
        Span {
            segment,
            lap: lap.into(),
            start: start.into(),
            length: length.into(),
            last_held: last_held.min(0.99),
            nearly_whole: lap - length <= bridge.min(lap / 8),
        }
    };
    (0..gaps.len()).map(span).collect()
}

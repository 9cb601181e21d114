//! What a console lacks of each cell, and when a channel will next send some of it.

use std::ops::Range;

use crate::block_set::BlockSet;
use crate::ids::BlockIndex;

/// Scattered needs are merged into this many spans, which bounds the work of a decision.
const MAX_SPANS: usize = 6;

/// What is needed of one cell. Positions are in blocks from the cell's start.
#[derive(Clone, Debug, Default)]
pub(super) struct Need {
    /// Blocks in the cell.
    lap: f64,
    /// Needed blocks, less the shares of them that are held.
    pub blocks: f64,
    /// In order. The last may run past the end of the cell, and so round to its start.
    spans: Vec<Span>,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    start: f64,
    end: f64,
    /// Needed blocks in it: fewer than its length once spans were merged.
    needed: f64,
    /// The share already held of its last block.
    last_held: f64,
}

/// A stretch of a channel that brings needed blocks, measured in blocks from a position.
#[derive(Clone, Copy, Debug)]
pub(super) struct Run {
    pub wait: f64,
    pub length: f64,
    /// The share of it that is needed.
    pub density: f64,
}

impl Need {
    /// Reads the cell's needs afresh.
    pub fn update(
        &mut self,
        cell: Range<BlockIndex>,
        needed: &BlockSet,
        held: &[(BlockIndex, f32)],
    ) {
        self.lap = cell.len() as f64;
        self.spans.clear();
        let share =
            |block| held.iter().find(|held| held.0 == block).map_or(0.0, |held| f64::from(held.1));
        let mut from = cell.start;
        while let Some(start) = needed.next_in(from..cell.end) {
            from = needed.next_absent_in(start..cell.end).unwrap_or(cell.end);
            let (start, end) = (f64::from(start - cell.start), f64::from(from - cell.start));
            self.spans.push(Span { start, end, needed: end - start, last_held: share(from - 1) });
            if self.spans.len() > MAX_SPANS {
                self.merge_closest();
            }
        }
        let partly = held.iter().filter(|held| cell.contains(&held.0) && needed.contains(held.0));
        let partly: f64 = partly.map(|held| f64::from(held.1).min(0.99)).sum();
        self.blocks = self.spans.iter().map(|span| span.needed).sum::<f64>() - partly;
        if let [first, .., last] = &mut self.spans[..]
            && first.start == 0.0
            && last.end == self.lap
        {
            *last = Span {
                start: last.start,
                end: self.lap + first.end,
                needed: last.needed + first.needed,
                ..*first
            };
            self.spans.remove(0);
        }
    }

    fn merge_closest(&mut self) {
        let gap = |&at: &usize| (self.spans[at].start - self.spans[at - 1].end) as u32;
        if let Some(at) = (1..self.spans.len()).min_by_key(gap) {
            let (later, earlier) = (self.spans.remove(at), self.spans[at - 1]);
            self.spans[at - 1] =
                Span { start: earlier.start, needed: earlier.needed + later.needed, ..later };
        }
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Whether every block is needed, so that any moment is as good as another to start.
    pub fn is_whole(&self) -> bool {
        matches!(self.spans[..], [span] if span.end - span.start == self.lap)
    }

    /// The run that a channel at `position` is in, or else its next.
    pub fn run_from(&self, position: f64) -> Option<Run> {
        if self.is_whole() {
            let density = self.spans[0].needed / self.lap;
            return Some(Run { wait: 0.0, length: self.blocks / density, density });
        }
        self.spans
            .iter()
            .map(|span| self.run_of(span, position))
            .min_by(|a, b| a.wait.total_cmp(&b.wait))
    }

    fn run_of(&self, span: &Span, position: f64) -> Run {
        let length = span.end - span.start;
        let density = span.needed / length;
        let into = (position - span.start).rem_euclid(self.lap);
        if into >= length {
            return Run { wait: self.lap - into, length: length - span.last_held, density };
        }
        let left = length - into;
        // Within the last block, the held share grows as the channel goes on.
        let length =
            if left > 1.0 { left - span.last_held } else { left.min(1.0 - span.last_held) };
        Run { wait: 0.0, length, density }
    }

    /// How far a channel at `position` goes before the next span starts.
    pub fn next_start(&self, position: f64) -> f64 {
        self.spans
            .iter()
            .map(|span| (span.start - position).rem_euclid(self.lap))
            .fold(f64::INFINITY, f64::min)
    }
}

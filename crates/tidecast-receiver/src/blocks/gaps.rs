//! Fetches the small gaps that an outage leaves.
//!
//! A stall of 0.2 s leaves a gap in every segment under way. Each would need its own timed join a lap
//! later, which breaks up the schedule for next to no bytes.

use std::collections::VecDeque;
use std::ops::Range;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::BlockIndex;

/// A gap is small if it is under one block of the object in this many.
const SMALL: u32 = 1000;
/// Small gaps may take one block in this many in all.
const ALLOWANCE: u32 = 100;

pub(super) struct Gaps {
    small: u32,
    allowance: u32,
    /// Blocks missed and not yet made up. A console that misses none spends nothing here.
    missed: u32,
    /// Blocks taken from the planner that wait to be ordered.
    pub taken: VecDeque<BlockIndex>,
}

impl Gaps {
    /// For a download that starts with these blocks. One that resumes has had an outage.
    pub fn new(have: &BlockSet) -> Self {
        let allowance = have.capacity() / ALLOWANCE;
        let missed = if have.is_empty() { 0 } else { allowance };
        Self { small: have.capacity() / SMALL, allowance, missed, taken: VecDeque::new() }
    }

    pub fn note_missed(&mut self, blocks: u32) {
        self.missed = self.missed.saturating_add(blocks).min(self.allowance);
    }

    /// Takes the small runs out of `needed`, but for those that channels are about to bring.
    pub fn take(
        &mut self,
        needed: &mut BlockSet,
        coming: impl FnOnce(&BlockSet) -> Vec<Range<BlockIndex>>,
    ) {
        if self.missed == 0 || self.small == 0 {
            return;
        }
        let coming = coming(needed);
        let apart =
            |gap: &Range<_>| coming.iter().all(|run| run.end < gap.start || gap.end < run.start);
        let gaps = needed.ranges().filter(|gap| gap.len() as u32 <= self.small && apart(gap));
        for gap in gaps.collect::<Vec<_>>() {
            let Some(left) = self.missed.checked_sub(gap.len() as u32) else { continue };
            (self.missed, self.allowance) = (left, self.allowance - gap.len() as u32);
            self.taken.extend(gap.filter(|block| needed.remove(*block)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_gaps_that_no_channel_is_bringing_are_taken_and_only_after_an_outage() {
        let mut needed = BlockSet::empty(10_000);
        for block in (100..105).chain(200..205).chain(300..320) {
            needed.insert(block);
        }
        let mut gaps = Gaps::new(&BlockSet::empty(10_000));
        let coming = |_: &BlockSet| vec![0..0, 200..205];
        gaps.take(&mut needed, coming);
        assert!(gaps.taken.is_empty());
        gaps.note_missed(30);
        gaps.take(&mut needed, coming);
        assert_eq!(gaps.taken, [100, 101, 102, 103, 104]);
        assert_eq!(needed.len(), 25);
    }
}

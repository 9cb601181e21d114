//! A queue of one channel's symbols.
//!
//! A fast line's symbols wait for longer than the processor's cache keeps them. So they lie end to end in
//! huge pages, where the processor loads them ahead by itself.

use std::collections::VecDeque;
use std::ops::Range;

use tidecast_wire::pages::{HUGE_PAGE, Pages};

use tidecast_wire::processor::*;
const CACHE_LINE: usize = 64;
/// Until it holds a huge page's worth, a queue grows by this much at a time.
const SMALL_SEGMENT: usize = 64 << 10;

#[derive(Default)]
pub(super) struct SymbolQueue {
    lengths: VecDeque<u16>,
    /// Each with the part of it that has symbols, which is never empty.
    segments: VecDeque<(Pages, Range<usize>)>,
    spare: Vec<Pages>,
}

impl SymbolQueue {
    pub fn push(&mut self, symbol: &[u8]) {
        let room = room_for(symbol.len());
        if self.segments.back().is_none_or(|(bytes, used)| used.end + room > bytes.len()) {
            let size =
                if self.lengths.len() * room < HUGE_PAGE { SMALL_SEGMENT } else { HUGE_PAGE };
            self.spare.retain(|spare| spare.len() >= size);
            self.segments.push_back((self.spare.pop().unwrap_or_else(|| Pages::new(size)), 0..0));
        }
        let (bytes, used) = self.segments.back_mut().expect("it has just made sure of one");
        match knob(0) { 1 => nt(&mut bytes[used.end..][..room], symbol), k => { if k > 0 { bytes.get(used.end + k..used.end + k + room).map(prefetch); } bytes[used.end..][..symbol.len()].copy_from_slice(symbol) } }
        used.end += room;
        self.lengths.push_back(symbol.len() as u16);
    }

    pub fn front(&self) -> &[u8] {
        let first = self.segments.front().zip(self.lengths.front());
        first.map_or(&[], |((bytes, used), len)| &bytes[used.start..][..usize::from(*len)])
    }

    pub fn pop(&mut self) {
        let Some(len) = self.lengths.pop_front() else { return };
        self.segments[0].1.start += room_for(len.into());
        if knob(1) > 0 { let (b, u) = &self.segments[0]; b.get(u.start + knob(1)..u.start + knob(1) + usize::from(len)).map(prefetch); }
        let emptied = self.segments.pop_front_if(|(_, used)| used.start == used.end);
        self.spare.extend(emptied.map(|(bytes, _)| bytes));
    }
}

fn room_for(len: usize) -> usize {
    len.max(1).next_multiple_of(CACHE_LINE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn symbols_come_out_as_they_went_in_while_the_queue_grows_and_empties() {
        let symbol = |nth: usize| nth.to_be_bytes().repeat(nth % 180);
        let (mut queue, mut held) = (SymbolQueue::default(), 0..0);
        for (pushes, pops) in [(50, 50), (9000, 4000), (9000, 14_000), (300, 300)] {
            (held.end..held.end + pushes).for_each(|nth| queue.push(&symbol(nth)));
            held.end += pushes;
            for nth in held.by_ref().take(pops) {
                assert_eq!(queue.front(), symbol(nth));
                queue.pop();
            }
        }
        assert!(queue.front().is_empty() && queue.segments.is_empty());
    }
}

//! A queue of one channel's symbols.
//!
//! A fast line's symbols wait for longer than the processor's cache keeps them. So the memory at both ends of the
//! queue is loaded a few symbols ahead, while the processor decrypts and checks others.

use std::collections::VecDeque;

use tidecast_wire::pages::{Chunk, HUGE_PAGE, Pages};
use tidecast_wire::processor::{CACHE_LINE, prefetch};

const SEGMENT: usize = 64 << 10;
/// Memory is loaded into cache this many bytes before its turn.
const AHEAD: usize = 8 << 10;

#[derive(Default)]
pub(super) struct SymbolQueue {
    lengths: VecDeque<u16>,
    /// Each with the bytes of it that are used.
    segments: VecDeque<(Chunk, usize)>,
    /// Where the first symbol is in the first segment.
    start: usize,
    /// The last is the next to be used.
    spare: Vec<Chunk>,
}

impl SymbolQueue {
    pub fn push(&mut self, symbol: &[u8]) {
        let room = room_for(symbol.len());
        if self.segments.back().is_none_or(|(_, used)| used + room > SEGMENT) {
            self.add_segment();
        }
        let (segment, used) = self.segments.back_mut().expect("it has just made sure of one");
        load([Some(segment), self.spare.last()], *used + AHEAD, room);
        segment[*used..][..symbol.len()].copy_from_slice(symbol);
        *used += room;
        self.lengths.push_back(symbol.len() as u16);
    }

    pub fn front(&self) -> &[u8] {
        let front = self.segments.front().zip(self.lengths.front());
        front.map_or(&[], |((segment, _), len)| &segment[self.start..][..usize::from(*len)])
    }

    pub fn pop(&mut self) {
        let room = self.lengths.pop_front().map_or(0, |len| room_for(len.into()));
        load([0, 1].map(|at| self.segments.get(at).map(|it| &it.0)), self.start + AHEAD, room);
        self.start += room;
        if let Some((emptied, _)) = self.segments.pop_front_if(|(_, used)| *used == self.start) {
            self.spare.push(emptied);
            self.start = 0;
        }
    }

    fn add_segment(&mut self) {
        if self.spare.is_empty() {
            let size = if self.segments.len() * SEGMENT < HUGE_PAGE { SEGMENT } else { HUGE_PAGE };
            self.spare.extend(Pages::new(size).into_chunks(SEGMENT).rev());
        }
        self.segments.extend(self.spare.pop().map(|segment| (segment, 0)));
    }
}

/// Starts to load so many bytes, from an offset that counts from the first of two segments.
fn load([first, second]: [Option<&Chunk>; 2], offset: usize, length: usize) {
    let end = offset + length;
    first.inspect(|it| prefetch(&it[offset.min(SEGMENT)..end.min(SEGMENT)]));
    second.inspect(|it| prefetch(&it[offset.saturating_sub(SEGMENT)..end.saturating_sub(SEGMENT)]));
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

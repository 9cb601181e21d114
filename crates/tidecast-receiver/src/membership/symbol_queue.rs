//! A queue of one channel's symbols.
//!
//! A fast line's symbols wait for longer than the processor's cache keeps them, and a short copy to
//! memory that is out of the cache stalls it. So they gather in one small buffer, which is streamed out when full.

use std::collections::VecDeque;

use tidecast_wire::pages::{Chunk, HUGE_PAGE, Pages};
use tidecast_wire::processor::{CACHE_LINE, prefetch, streaming};

const SEGMENT: usize = 64 << 10;
/// Symbols are loaded back into cache this many bytes before their turn.
const AHEAD: usize = 8 << 10;

#[derive(Default)]
pub(super) struct SymbolQueue {
    lengths: VecDeque<u16>,
    /// Each with the bytes of it that are used.
    segments: VecDeque<(Chunk, usize)>,
    latest: Vec<u8>,
    /// Where the first symbol is, in the first segment or else among the latest.
    start: usize,
    spare: Vec<Chunk>,
}

impl SymbolQueue {
    pub fn push(&mut self, symbol: &[u8]) {
        if self.latest.len() + room_for(symbol.len()) > SEGMENT {
            self.stream_out();
        }
        let end = self.latest.len() + room_for(symbol.len());
        self.latest.extend_from_slice(symbol);
        self.latest.resize(end, 0);
        self.lengths.push_back(symbol.len() as u16);
    }

    pub fn front(&self) -> &[u8] {
        let bytes = self.segments.front().map_or(&self.latest[..], |(bytes, _)| bytes);
        &bytes[self.start..][..self.lengths.front().map_or(0, |len| usize::from(*len))]
    }

    pub fn pop(&mut self) {
        let room = self.lengths.pop_front().map_or(0, |len| room_for(len.into()));
        self.load(self.start + AHEAD, room);
        self.start += room;
        if let Some((emptied, _)) = self.segments.pop_front_if(|(_, used)| *used == self.start) {
            self.spare.push(emptied);
            self.start = 0;
        } else if self.lengths.is_empty() {
            self.latest.clear();
            self.start = 0;
        }
    }

    /// Starts to load so many bytes, from an offset that counts from the first segment.
    fn load(&self, offset: usize, length: usize) {
        if let Some((segment, _)) = self.segments.get(offset / SEGMENT) {
            prefetch(&segment[offset % SEGMENT..SEGMENT.min(offset % SEGMENT + length)]);
        }
    }

    fn stream_out(&mut self) {
        if self.spare.is_empty() {
            let size = if self.segments.len() * SEGMENT < HUGE_PAGE { SEGMENT } else { HUGE_PAGE };
            self.spare.extend(Pages::new(size).into_chunks(SEGMENT));
        }
        let mut segment = self.spare.pop().expect("it has just made sure of one");
        streaming(|streamer| streamer.copy(&mut segment, &self.latest));
        self.segments.push_back((segment, self.latest.len()));
        self.latest.clear();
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

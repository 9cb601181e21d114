//! Says when a generation that a sweep has brought is to be decoded.
//!
//! Its rows stay in memory only until the next generation needs the room. A late decode would read them
//! from the disk, and so make the next one late too. It therefore waits until no other is about to arrive.

use std::collections::VecDeque;

use tidecast_wire::code::{Generation, MAX_ROWS};
use tidecast_wire::time::Time;

/// The rows that a slow disk's application keeps in memory.
pub const ROWS_IN_MEMORY: u32 = MAX_ROWS + MAX_ROWS / 2;
/// The weight of one decode in the mean of their times.
const WEIGHT: f64 = 0.05;

#[derive(Default)]
pub(crate) struct Decodes {
    /// Those that are still in memory, and how few rows will be needed in all when they no longer are.
    fresh: VecDeque<(Generation, u64)>,
    late: VecDeque<Generation>,
    /// When the decode of a fresh one began, and the seconds that those have lately taken.
    began: Option<Time>,
    pub mean_seconds: f64,
}

impl Decodes {
    pub fn len(&self) -> usize {
        self.fresh.len() + self.late.len()
    }

    /// Holds a generation, of which so many `rows` are in memory.
    pub fn hold(&mut self, generation: Generation, rows: u32, needed_rows: u64) {
        let room = ROWS_IN_MEMORY.saturating_sub(rows);
        self.fresh.push_back((generation, needed_rows.saturating_sub(room.into())));
    }

    /// The generation for a decoder that is idle.
    pub fn next(&mut self, now: Time, needed_rows: u64) -> Option<Generation> {
        if let Some(began) = self.began.take() {
            self.mean_seconds += WEIGHT * ((now - began).as_secs_f64() - self.mean_seconds);
        }
        while let Some((late, _)) = self.fresh.pop_front_if(|(_, until)| needed_rows < *until) {
            self.late.push_back(late);
        }
        let (generation, _) = self.fresh.pop_front()?;
        self.began = Some(now);
        Some(generation)
    }

    /// Any generation, for when no fresh one is expected.
    pub fn release(&mut self) -> Option<Generation> {
        self.began = None;
        self.fresh.pop_front().map(|(generation, _)| generation).or_else(|| self.late.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generation_that_has_left_memory_waits_for_the_end_of_the_sweep() {
        let mut decodes = Decodes::default();
        decodes.hold(7, MAX_ROWS, 90_000);
        assert_eq!(decodes.next(Time::default(), 88_000), None);
        decodes.hold(8, MAX_ROWS, 87_000);
        assert_eq!(decodes.next(Time::default(), 86_900), Some(8));
        assert_eq!([decodes.release(), decodes.release()], [Some(7), None]);
    }
}

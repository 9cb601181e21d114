//! Says when a generation that a sweep has brought is to be decoded.
//!
//! Its rows stay in memory only until the next generation needs the room. A late decode would read them
//! from the disk, and so make the next one late too. It therefore waits until the console leaves the sweep.

use std::collections::VecDeque;

use tidecast_wire::code::{Generation, MAX_ROWS};

/// The rows that a slow disk's application keeps in memory.
pub const ROWS_IN_MEMORY: u32 = MAX_ROWS + MAX_ROWS / 8;

#[derive(Default)]
pub(crate) struct Decodes {
    /// Those that are still in memory, and how few rows will be needed in all when they no longer are.
    fresh: VecDeque<(Generation, u64)>,
    late: Vec<Generation>,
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
    pub fn next(&mut self, needed_rows: u64) -> Option<Generation> {
        while let Some((late, _)) = self.fresh.pop_front_if(|(_, until)| needed_rows < *until) {
            self.late.push(late);
        }
        self.fresh.pop_front().map(|(generation, _)| generation)
    }

    pub fn release(&mut self) -> impl Iterator<Item = Generation> {
        self.fresh.drain(..).map(|(generation, _)| generation).chain(self.late.drain(..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generation_that_has_left_memory_waits_for_the_end_of_the_sweep() {
        let mut decodes = Decodes::default();
        decodes.hold(7, MAX_ROWS, 90_000);
        assert_eq!(decodes.next(89_000), None);
        decodes.hold(8, MAX_ROWS, 87_000);
        assert_eq!(decodes.next(86_900), Some(8));
        assert!(decodes.release().eq([7]));
    }
}

//! A queue of symbols of one size, each with a label.
//!
//! Symbols wait for longer than the processor's cache keeps them, so they lie end to end in runs.

use std::collections::VecDeque;

use tidecast_wire::processor::prefetch;

/// Symbols in a run.
const RUN: usize = 16;

pub(super) struct SymbolQueue<Label> {
    labels: VecDeque<Label>,
    runs: VecDeque<Vec<u8>>,
    /// How many symbols of the first run have been taken.
    taken: usize,
    symbol_size: usize,
    spare: Vec<Vec<u8>>,
}

impl<Label> Default for SymbolQueue<Label> {
    fn default() -> Self {
        let (labels, runs, taken, symbol_size, spare) = Default::default();
        Self { labels, runs, taken, symbol_size, spare }
    }
}

impl<Label> SymbolQueue<Label> {
    pub fn len(&self) -> usize {
        self.labels.len()
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.labels.iter()
    }

    pub fn push(&mut self, label: Label, symbol: &[u8]) {
        if (self.taken + self.len()).is_multiple_of(RUN) {
            let fresh = || Vec::with_capacity(RUN * symbol.len());
            self.runs.push_back(self.spare.pop().unwrap_or_else(fresh));
        }
        self.runs.back_mut().expect("a run has room").extend_from_slice(symbol);
        self.symbol_size = symbol.len();
        self.labels.push_back(label);
    }

    pub fn front(&self) -> Option<(&Label, &[u8])> {
        let label = self.labels.front()?;
        self.symbol(self.taken + 1).into_iter().for_each(prefetch);
        Some((label, self.symbol(self.taken)?))
    }

    pub fn pop(&mut self) {
        self.taken += usize::from(self.labels.pop_front().is_some());
        if let Some(mut run) = self.runs.pop_front_if(|_| self.taken == RUN) {
            run.clear();
            self.spare.push(run);
            self.taken = 0;
        }
    }

    fn symbol(&self, at: usize) -> Option<&[u8]> {
        self.runs.get(at / RUN)?.get(at % RUN * self.symbol_size..)?.get(..self.symbol_size)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_gives_what_a_plain_queue_does() {
        let (mut queue, mut plain) = (SymbolQueue::default(), VecDeque::new());
        let mut random = StdRng::seed_from_u64(1);
        for step in 0..5000_u32 {
            if random.random_bool(if step % 400 < 200 { 0.7 } else { 0.3 }) {
                queue.push(step, &step.to_le_bytes());
                plain.push_back((step, step.to_le_bytes()));
            } else {
                queue.pop();
                plain.pop_front();
            }
            assert_eq!(queue.front(), plain.front().map(|(label, bytes)| (label, &bytes[..])));
            assert_eq!(queue.len(), plain.len());
        }
    }
}

//! The parts of some bytes that are worth a closer look.

use std::ops::Range;

/// Where the stretches of one kind of text lie, in order.
#[derive(Default)]
pub(super) struct Stretches(pub Vec<Range<usize>>);

impl Stretches {
    /// Adds a part of `all` that comes after the others, with a margin on each side.
    pub fn add(&mut self, part: Range<usize>, margin: usize, all: &[u8]) {
        let new = part.start.saturating_sub(margin)..all.len().min(part.end + margin);
        match self.0.last_mut() {
            Some(last) if last.end >= new.start => last.end = new.end,
            _ => self.0.push(new),
        }
    }
}

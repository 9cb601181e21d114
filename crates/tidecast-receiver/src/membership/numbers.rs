//! Which of a layer's packet numbers have been seen.

use std::collections::VecDeque;
use std::ops::Range;

/// A packet that comes out of order fills one of the latest gaps, or counts as a copy.
const GAPS: usize = 32;

#[derive(Default)]
pub(super) struct Numbers {
    pub highest: Option<u64>,
    gaps: VecDeque<Range<u64>>,
}

impl Numbers {
    /// How far a number moves the highest on, or `None` if it has been seen before.
    pub fn note(&mut self, number: u64) -> Option<u64> {
        let next = self.highest.map_or(number, |highest| highest.saturating_add(1));
        if number >= next {
            self.highest = Some(number);
            self.keep(next..number);
            return Some(number - next + 1);
        }
        let gap = self.gaps.remove(self.gaps.iter().rposition(|gap| gap.contains(&number))?)?;
        self.keep(gap.start..number);
        self.keep(number + 1..gap.end);
        Some(0)
    }

    fn keep(&mut self, gap: Range<u64>) {
        if !gap.is_empty() {
            if self.gaps.len() == GAPS {
                self.gaps.pop_front();
            }
            self.gaps.push_back(gap);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_counts_once_in_whatever_order_it_comes() {
        let mut numbers = Numbers::default();
        let notes = [10, 14, 12, 12, 14, 11, 13, 9, 15].map(|number| numbers.note(number));
        assert_eq!(notes, [Some(1), Some(4), Some(0), None, None, Some(0), Some(0), None, Some(1)]);
    }
}

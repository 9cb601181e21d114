//! Tells whether a cache is likely to come back for an object's next slice.
//!
//! It asks for that only once its client has taken the last, and has no connection open meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidecast_console::Name;

/// How long the next slice is awaited after adjoining ones. nginx waits as long for a client that takes nothing.
const AFTER_SEVERAL: Duration = Duration::from_secs(60);
/// One alone may be any short range, so it holds up another title's request for less than that may wait.
const AFTER_ONE: Duration = Duration::from_secs(5);
const MAX_RUNS: usize = 1024;

/// The runs of adjoining slices that were served lately, oldest first.
pub(crate) struct Slices {
    length: u64,
    runs: Vec<Run>,
}

struct Run {
    name: Name,
    bytes: Range<u64>,
    served: Instant,
    patience: Duration,
}

impl Slices {
    pub fn new(length: u64) -> Self {
        Self { length, runs: Vec::new() }
    }

    /// Notes that the response to a slice has ended.
    pub fn note(&mut self, now: Instant, name: Name, slice: &Range<u64>) {
        self.runs.retain(|run| now - run.served < AFTER_SEVERAL);
        // Each of two clients at one place keeps a run of its own.
        let before = self.runs.extract_if(.., |run| run.bytes.end == slice.start).next();
        let after = self.runs.extract_if(.., |run| run.bytes.start == slice.end).next();
        let bytes = before.map_or(slice.start, |run| run.bytes.start)
            ..after.map_or(slice.end, |run| run.bytes.end);
        let patience = if bytes == *slice { AFTER_ONE } else { AFTER_SEVERAL };
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS - 1));
        self.runs.push(Run { name, bytes, served: now, patience });
    }

    pub fn forget(&mut self, name: &Name) {
        self.runs.retain(|run| run.name != *name);
    }

    pub fn is_next_awaited(&self, now: Instant) -> bool {
        self.runs.iter().any(|run| run.bytes.end < self.length && now - run.served < run.patience)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds for which another is awaited after these slices, of five.
    fn awaited_for(served: &[u64]) -> usize {
        let (mut slices, now) = (Slices::new(5), Instant::now());
        served.iter().for_each(|at| slices.note(now, "a".parse().unwrap(), &(*at..at + 1)));
        (0..999).filter(|second| slices.is_next_awaited(now + Duration::from_secs(*second))).count()
    }

    #[test]
    fn a_client_is_awaited_for_a_minute_unless_it_has_had_the_last_slice() {
        for unfinished in [&[0, 1][..], &[0, 1, 4], &[0, 1, 2, 3, 4, 0, 1], &[0, 0, 1, 1, 2, 3, 4]]
        {
            assert_eq!(awaited_for(unfinished), 60, "{unfinished:?}");
        }
        for finished in [&[2, 3, 4][..], &[1, 0, 2, 4, 3], &[3, 3, 4, 4]] {
            assert_eq!(awaited_for(finished), 0, "{finished:?}");
        }
    }

    #[test]
    fn a_cache_that_pauses_after_its_first_slice_or_for_a_minute_is_still_not_awaited() {
        assert_eq!([awaited_for(&[0]), awaited_for(&[0, 1, 2])], [5, 60]);
    }
}

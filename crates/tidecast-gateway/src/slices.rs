//! Tells whether a cache is likely to come back for an object's next slice.
//!
//! It asks for that only once its client has taken the last, and has no connection open meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidecast_console::Name;

/// The least and the most that a slice has.
pub(crate) const SLICE_BYTES: (u64, u64) = (4 << 10, 2 << 20);
/// How long the next slice is awaited after adjoining ones. nginx waits as long for a client that takes nothing.
const AFTER_SEVERAL: Duration = Duration::from_secs(60);
/// One alone may be any short range, so it holds up another title's request for less than that may wait.
const AFTER_ONE: Duration = Duration::from_secs(5);
const MAX_RUNS: usize = 1024;

/// The runs of adjoining slices that were served lately, oldest first.
pub(crate) struct Slices {
    length: u64,
    runs: Vec<Run>,
    /// When the last slice short of the end was served. Its run may have met another client's finished one.
    last: Option<Instant>,
}

struct Run {
    name: Name,
    bytes: Range<u64>,
    served: Instant,
    patience: Duration,
}

impl Slices {
    pub fn new(length: u64) -> Self {
        Self { length, runs: Vec::new(), last: None }
    }

    /// Notes that a response has ended. One that is no slice may still be the last piece of a run.
    pub fn note(&mut self, now: Instant, name: Name, range: &Range<u64>) {
        self.runs.retain(|run| now - run.served < AFTER_SEVERAL);
        // Each of two clients at one place keeps a run of its own.
        let before = self.runs.extract_if(.., |run| run.bytes.end == range.start).next();
        let after = self.runs.extract_if(.., |run| run.bytes.start == range.end).next();
        let bytes = before.map_or(range.start, |run| run.bytes.start)
            ..after.map_or(range.end, |run| run.bytes.end);
        let patience = match () {
            () if !is_slice(range, self.length) => Duration::ZERO,
            () if bytes == *range => AFTER_ONE,
            () => AFTER_SEVERAL,
        };
        if !patience.is_zero() && range.end < self.length {
            self.last = Some(now);
        }
        if self.runs.len() == MAX_RUNS {
            let soonest = self.runs.iter().map(|run| run.served + run.patience).min();
            self.runs.retain(|run| Some(run.served + run.patience) != soonest);
        }
        self.runs.push(Run { name, bytes, served: now, patience });
    }

    pub fn forget(&mut self, name: &Name) {
        self.runs.retain(|run| run.name != *name);
        self.last.take_if(|_| self.runs.is_empty());
    }

    pub fn is_next_awaited(&self, now: Instant) -> bool {
        self.last.is_some_and(|at| now - at < AFTER_ONE)
            || self
                .runs
                .iter()
                .any(|run| run.bytes.end < self.length && now - run.served < run.patience)
    }
}

/// Whether a cache may have asked for this range of an object. Its last slice can be of any size.
pub(crate) fn is_slice(range: &Range<u64>, length: u64) -> bool {
    let bytes = range.end - range.start;
    bytes < length && bytes <= SLICE_BYTES.1 && (bytes >= SLICE_BYTES.0 || range.end == length)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds for which another is awaited after these slices, of five.
    fn awaited_for(served: &[u64]) -> usize {
        let (mut slices, now) = (Slices::new(5 << 20), Instant::now());
        served
            .iter()
            .for_each(|at| slices.note(now, "a".parse().unwrap(), &(at << 20..(at + 1) << 20)));
        (0..999).filter(|second| slices.is_next_awaited(now + Duration::from_secs(*second))).count()
    }

    #[test]
    fn a_client_is_awaited_for_a_minute_unless_it_has_had_the_last_slice() {
        for unfinished in [&[0, 1][..], &[0, 1, 4], &[0, 1, 2, 3, 4, 0, 1], &[0, 0, 1, 1, 2, 3, 4]]
        {
            assert_eq!(awaited_for(unfinished), 60, "{unfinished:?}");
        }
        for finished in [&[2, 3, 4][..], &[1, 0, 2, 4, 3], &[3, 3, 4, 4]] {
            assert_eq!(awaited_for(finished), 5, "{finished:?}");
        }
    }

    #[test]
    fn a_last_piece_that_is_too_large_for_a_slice_ends_the_wait_too() {
        let (mut slices, now) = (Slices::new(9 << 20), Instant::now());
        let awaited = [0..1 << 20, 1 << 20..2 << 20, 2 << 20..9 << 20].map(|range| {
            slices.note(now, "a".parse().unwrap(), &range);
            slices.is_next_awaited(now + AFTER_ONE)
        });
        assert_eq!(awaited, [false, true, false]);
    }

    #[test]
    fn no_slice_of_a_refused_name_is_awaited() {
        let (mut slices, now) = (Slices::new(9 << 20), Instant::now());
        slices.note(now, "a".parse().unwrap(), &(0..1 << 20));
        let awaited = ["b", "a"].map(|name| {
            slices.forget(&name.parse().unwrap());
            slices.is_next_awaited(now)
        });
        assert_eq!(awaited, [true, false]);
    }

    #[test]
    fn a_run_that_a_refused_name_has_joined_is_still_forgotten() {
        let (mut slices, now) = (Slices::new(9 << 20), Instant::now());
        for (at, name) in (0..).zip(["a", "a", "b"]) {
            slices.note(now, name.parse().unwrap(), &(at << 20..(at + 1) << 20));
        }
        assert!(slices.is_next_awaited(now));
        slices.forget(&"b".parse().unwrap());
        assert!(!slices.is_next_awaited(now));
    }

    #[test]
    fn no_number_of_other_reads_pushes_a_run_out() {
        let (mut slices, now) = (Slices::new(9 << 20), Instant::now());
        let others = std::iter::repeat_n(5..9, 2 * MAX_RUNS);
        for range in [0..1 << 20, 1 << 20..2 << 20].into_iter().chain(others) {
            slices.note(now, "a".parse().unwrap(), &range);
        }
        assert!(slices.is_next_awaited(now + AFTER_ONE));
    }

    #[test]
    fn a_cache_that_pauses_after_its_first_slice_or_for_a_minute_is_still_not_awaited() {
        assert_eq!([awaited_for(&[0]), awaited_for(&[0, 1, 2])], [5, 60]);
    }
}

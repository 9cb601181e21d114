//! What an edge's counts need from whoever copies them to the other edges. With no such caller, all are final at once.

use tidecast_wire::time::Time;

use super::{News, Stats};
use crate::base::lock::lock;
use crate::census::ByRoute;
use crate::census::stays::{Arrival, Mark, StayId};
use crate::links::DownloadId;

impl Stats {
    /// Takes a copy. From the first call on, no console is told that it is counted until a copy with it is kept.
    pub fn take_news(&self) -> News {
        let mut counter = self.outcome_counter();
        let (completions, links) = std::mem::take(&mut counter.uncopied);
        self.copies_taken.add(1);
        let (number, outcomes) = (self.copies_taken.get(), counter.total_with(&links));
        drop(counter);
        let (crowds, marks) = self.census.take_news();
        News { number, outcomes, crowds, marks, completions }
    }

    /// Says that another edge has that copy, or that there is none to have it.
    pub fn note_kept(&self, number: u64) {
        self.copy_kept.set(number);
    }

    /// Takes in the completions in another edge's copy, so that this one can say that they are counted.
    pub fn note_completions(&self, now: Time, completions: &[DownloadId]) {
        let mut counter = self.outcome_counter();
        completions.iter().for_each(|report| counter.begin(now, *report));
    }

    /// The stays whose marks it should ask every edge for. With `all`, it includes those that are not due.
    pub fn questions(&self, now: Time, all: bool) -> Vec<StayId> {
        let mut arrivals = lock(&self.arrivals);
        arrivals.settle_old(now).for_each(|bytes| self.settle(bytes));
        arrivals.questions(now, all)
    }

    /// Takes in an answer to that.
    pub fn hear_marks(&self, marks: impl IntoIterator<Item = (StayId, Mark)>) {
        let mut arrivals = lock(&self.arrivals);
        for [old, new] in marks.into_iter().filter_map(|(stay, mark)| arrivals.hear(stay, mark)) {
            self.provisional_delivered_bytes.add(new.reported().wrapping_sub(old.reported()));
        }
    }

    pub(crate) fn is_copied(&self) -> bool {
        self.copies_taken.get() > 0
    }

    /// The first copy that is sure to have all that has been counted so far.
    pub(crate) fn next_copy(&self) -> u64 {
        self.copies_taken.get() + u64::from(self.is_copied())
    }

    pub(crate) fn is_kept(&self, copy: u64) -> bool {
        self.copy_kept.get() >= copy
    }

    pub(crate) fn note_arrival(&self, earlier: StayId, arrival: Arrival) {
        self.provisional_delivered_bytes.add(arrival.gap.bytes().reported());
        lock(&self.arrivals).add(earlier, arrival).into_iter().for_each(|it| self.settle(it));
    }

    fn settle(&self, bytes: ByRoute) {
        self.delivered_bytes.add(bytes.reported());
        self.provisional_delivered_bytes.add(bytes.reported().wrapping_neg());
    }
}

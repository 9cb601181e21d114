//! The figures that an edge keeps for one title or link, of which some may yet be taken back.

use std::sync::{Arc, Mutex};

use super::crowd::{ByRoute, Crowd};
use super::mark::{Mark, StayId};
use crate::base::lock::lock;

/// The binary digits of a title's buckets and a link's: 16 to each doubling, and 2. Links are many.
pub(super) const DIGITS: [u32; 2] = [5, 2];

#[derive(Debug, Default)]
pub(super) struct Tally {
    /// Its bytes and times only rise.
    pub settled: Crowd,
    /// The bytes and times that another edge may have counted too.
    pub provisional: Crowd,
    /// How far a title's bytes go for each stay that has had news. They share a lock, so that a copy has both or neither.
    pub marks: Vec<(StayId, Mark)>,
}

/// A console's title's tally, and its link's.
pub(super) type Tallies = [Arc<Mutex<Tally>>; 2];

/// Bytes or a download's time that count for as long as this lives, and for good once it is settled.
#[derive(Debug)]
pub(crate) struct Provisional {
    tallies: Tallies,
    bytes: ByRoute,
    seconds: Option<u64>,
}

impl Tally {
    pub fn total(&self) -> Crowd {
        let mut total = self.settled.clone();
        total.add(&self.provisional);
        total
    }
}

impl Provisional {
    /// It does `more` to the title's tally under the same lock.
    pub(super) fn new(
        tallies: &Tallies,
        (bytes, seconds): (ByRoute, Option<u64>),
        more: impl FnOnce(&mut Tally),
    ) -> Self {
        let (new, mut more) = (Self { tallies: tallies.clone(), bytes, seconds }, Some(more));
        new.change(|tally, digits| {
            new.add_to(&mut tally.provisional, digits);
            more.take().into_iter().for_each(|more| more(tally));
        });
        new
    }

    pub fn bytes(&self) -> ByRoute {
        self.bytes
    }

    pub(super) fn set_bytes(&mut self, bytes: ByRoute) {
        self.change(|Tally { provisional, .. }, _| {
            provisional.delivered_bytes.combine(self.bytes, u64::wrapping_sub);
            provisional.delivered_bytes.combine(bytes, u64::wrapping_add);
        });
        self.bytes = bytes;
    }

    pub fn settle(mut self) {
        self.change(|tally, digits| {
            self.take_from(&mut tally.provisional, digits);
            self.add_to(&mut tally.settled, digits);
        });
        (self.bytes, self.seconds) = Default::default();
    }

    fn change(&self, mut change: impl FnMut(&mut Tally, u32)) {
        self.tallies
            .iter()
            .zip(DIGITS)
            .for_each(|(tally, digits)| change(&mut lock(tally), digits));
    }

    fn add_to(&self, crowd: &mut Crowd, digits: u32) {
        crowd.delivered_bytes.combine(self.bytes, u64::wrapping_add);
        self.seconds.into_iter().for_each(|seconds| crowd.seconds_taken.insert(seconds, digits));
    }

    fn take_from(&self, crowd: &mut Crowd, digits: u32) {
        crowd.delivered_bytes.combine(self.bytes, u64::wrapping_sub);
        self.seconds.into_iter().for_each(|seconds| crowd.seconds_taken.remove(seconds, digits));
    }
}

impl Drop for Provisional {
    fn drop(&mut self) {
        self.change(|tally, digits| self.take_from(&mut tally.provisional, digits));
    }
}

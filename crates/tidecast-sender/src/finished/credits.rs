//! Picks the downloads that count in this edge's own metrics.
//!
//! Prometheus adds up the edges' counters, which can't fall. So an edge takes credit for a download only when no other
//! can. A first report that is copied in time counts at once. Any other counts later, if it has stayed the only one.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::intake::KEPT_WITHIN;
use super::record::Record;
use super::set::FinishedSet;
use super::sums::Sums;

/// How long it takes at most for another edge's record of the same download to come.
const DOUBT: Duration = Duration::from_secs(30);

/// This edge's share of the finished downloads, since it started.
#[derive(Debug, Default)]
pub(crate) struct Credits {
    pub sums: Sums,
    /// Its records that no other edge has, each with its number and when it was taken.
    uncopied: VecDeque<(u64, Time, Record)>,
    /// Those that are in doubt, and until when.
    doubted: VecDeque<(Time, Record)>,
}

impl Credits {
    /// Notes new records, which make `made` in all.
    pub fn note_taken(&mut self, now: Time, records: &[Record], made: u64) {
        self.uncopied.extend(records.iter().map(|record| (made, now, record.clone())));
    }

    /// Notes that another edge has the first `made` records, and returns those that now count.
    pub fn note_kept(&mut self, now: Time, made: u64) -> Vec<Record> {
        let mut credited = Vec::new();
        while let Some((_, taken, record)) = self.uncopied.pop_front_if(|it| it.0 <= made) {
            match record.repeats == 0 && now - taken < KEPT_WITHIN {
                true => credited.push(record),
                false => self.doubted.push_back((now + DOUBT, record)),
            }
        }
        credited.iter().for_each(|record| self.sums.add(record));
        credited
    }

    /// Ends the doubts that are due, and returns the records that now count.
    pub fn review(&mut self, now: Time, set: &FinishedSet) -> Vec<Record> {
        // Their consoles have long gone to other edges.
        while self.uncopied.pop_front_if(|(_, taken, _)| now - *taken >= DOUBT).is_some() {}
        let due = std::iter::from_fn(|| self.doubted.pop_front_if(|(until, _)| now >= *until));
        let credited = Vec::from_iter(due.map(|it| it.1).filter(|record| set.has_only(record)));
        credited.iter().for_each(|record| self.sums.add(record));
        credited
    }
}

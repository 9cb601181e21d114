//! Passes an edge's finished downloads from its shards to its set, and to whoever copies that to the other edges.

use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;

use tidecast_wire::time::Time;

use super::Stats;
use crate::base::lock::lock;
use crate::finished::{Batch, FinishedSet, Intake, Record, Sums};
use crate::links::DownloadId;

impl Stats {
    /// The whole fleet's finished downloads, as far as this edge has heard.
    pub fn finished(&self) -> MutexGuard<'_, FinishedSet> {
        lock(&self.finished)
    }

    /// Adds the new records to the set. From the first call on, no console is told that it is counted until its
    /// batch is kept.
    pub fn take_batch(&self, now: Time) -> Batch {
        let (mut records, number) = self.intake().take();
        let mut set = self.finished();
        set.insert_new(&mut records);
        let mut credits = lock(&self.credits);
        credits.note_taken(now, &records, number);
        self.count_times(&credits.review(now, &set));
        Batch { number, records }
    }

    /// Says that another edge has the batches up to this one, or that there is none to have them.
    pub fn note_kept(&self, now: Time, number: u64) {
        let credited = lock(&self.credits).note_kept(now, number);
        self.count_times(&credited);
        self.intake().note_kept(number);
    }

    /// The downloads that have finished since this edge started, and that count in no other's metrics.
    pub fn credited(&self) -> Sums {
        lock(&self.credits).sums.clone()
    }

    /// Says whether any edge may run 0.6, which counts its finished downloads outside the set.
    pub fn set_has_old_edges(&self, has_any: bool) {
        self.has_old_edges.store(has_any, Relaxed);
    }

    /// Takes in the reports that an edge of 0.6 has counted, so that this one can answer for it.
    pub fn note_old_completions(&self, now: Time, reports: &[DownloadId]) {
        let mut counter = self.outcome_counter();
        reports.iter().for_each(|report| counter.begin(now, *report));
    }

    /// Counts the download of which `report` is the last. Edges of 0.6 know it by that, and by its `previous` try.
    pub(crate) fn count_finished(
        &self,
        now: Time,
        record: Record,
        (report, previous): (DownloadId, Option<DownloadId>),
    ) {
        let record = match self.has_old_edges.load(Relaxed) {
            true => self.outcome_counter().check_with_old_edges(now, record, report, previous),
            false => Some(record),
        };
        record.into_iter().for_each(|record| self.intake().push(record));
    }

    pub(crate) fn intake(&self) -> MutexGuard<'_, Intake> {
        lock(&self.intake)
    }

    fn count_times(&self, credited: &[Record]) {
        for record in credited {
            record.place.links.first().into_iter().for_each(|link| {
                self.census.count_time(link, record.seconds_taken.into());
            });
        }
    }
}

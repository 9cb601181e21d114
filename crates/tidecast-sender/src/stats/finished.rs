//! Passes an edge's finished downloads from its shards to its set, and to whoever copies that to the other edges.

use std::sync::MutexGuard;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::Stats;
use crate::base::lock::lock;
use crate::finished::{Batch, Ended, FinishedSet, Intake, Record, Sums};
use crate::links::{Completion, DownloadId};

/// How long after the last edge of 0.6 has gone a repeat can still follow a report that was counted outside the set.
const OLD_REPEATS: Duration = Duration::from_secs(15);

/// So many downloads can wait for a log whose disk hangs.
const MOST_UNLOGGED: usize = 100_000;

impl Stats {
    /// The downloads that have finished here since the last call. None are kept before the first.
    pub fn take_ended(&self) -> Vec<Ended> {
        lock(&self.ended).replace(Vec::new()).unwrap_or_default()
    }

    pub(crate) fn note_ended(&self, download: Ended) {
        if let Some(ended) = lock(&self.ended).as_mut().filter(|it| it.len() < MOST_UNLOGGED) {
            ended.push(download);
        }
    }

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

    /// Says whether any edge may run 0.6. Such a one keeps a copy of this edge's totals, and none of its set. So until
    /// the last has gone, finished downloads count in those totals.
    pub fn set_has_old_edges(&self, now: Time, has_any: bool) {
        let mut old_edges = lock(&self.old_edges);
        *old_edges =
            if has_any { Some((now, true)) } else { old_edges.map(|(last, _)| (last, false)) };
    }

    /// Says whether some edge does not answer. It may have counted a report that is repeated here.
    pub fn set_lacks_an_edge(&self, lacks_any: bool) {
        self.outcome_counter().lacks_an_edge = lacks_any;
    }

    /// Takes in the reports that an edge of 0.6 has counted, so that this one can answer for it.
    pub fn note_old_completions(&self, now: Time, reports: &[DownloadId]) {
        let mut counter = self.outcome_counter();
        reports.iter().for_each(|report| counter.begin(now, *report));
    }

    /// Counts the download of which `report` is the last.
    pub(crate) fn count_finished(&self, now: Time, record: Record, report: Completion) {
        let may_be_outside = lock(&self.old_edges)
            .is_some_and(|(last, has_any)| has_any || now - last < OLD_REPEATS);
        let record = match may_be_outside {
            true => self.outcome_counter().check_with_old_edges(now, record, report),
            false => Some(record),
        };
        record.into_iter().for_each(|record| self.count_checked(record));
    }

    /// Counts a download that no edge has counted outside the set.
    pub(crate) fn count_checked(&self, record: Record) {
        let has_old_edges = lock(&self.old_edges).is_some_and(|(_, has_any)| has_any);
        if !has_old_edges {
            return self.intake().push(record);
        }
        self.outcome_counter().count_finished(&record.place);
        self.census.count_time_of_title(&record.place.title, record.seconds_taken.into());
        lock(&self.credits).sums.add(&record);
        self.count_times(&[record]);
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

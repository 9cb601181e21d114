//! Counts a download's bytes, and counts and logs how it ended at this edge.

use tidecast_wire::message::Reported;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::Session;
use crate::base::tuning::PATIENCE;
use crate::census::stays::{Arrival, Bytes, FirstReport, Routes};
use crate::channels::shared::SharedState;
use crate::links::{DownloadId, Reception};
use crate::sessions::progress::MOST_COPIES;
use crate::stats::Stats;

impl Session {
    pub fn is_complete(&self) -> bool {
        self.progress.is_complete()
    }

    /// Stops believing the last report of a console from which not even an acknowledgement comes.
    pub fn note_last_heard(&mut self, now: Time, last_heard: impl FnOnce() -> Time) {
        if self.contact.is_overdue(now, last_heard) {
            self.progress.reception = Reception::Unknown;
            self.counted.iter_mut().for_each(|counted| counted.stall());
        }
    }

    /// Counts the new bytes of its latest report, which may be its first after a move.
    pub(super) fn count_bytes(
        &self,
        now: Time,
        (bytes, routes): (Bytes, Routes),
        before_move: Option<Reported>,
        stats: &Stats,
    ) {
        let (title, bytes) = (self.grants.title(), routes.of(bytes));
        let totals = self.progress.mark(&title.layout);
        if let Some((counted, earlier)) = self.counted.as_ref().zip(before_move)
            && let Some(offered) = earlier.offered.filter(|_| stats.is_copied())
        {
            let most_bytes = MOST_COPIES * title.layout.length();
            let first =
                FirstReport { totals, routes, most_bytes, follows_first_stay: earlier.was_first };
            let gap = counted.add_provisionally(bytes, totals);
            let stay = DownloadId::new(&self.identity.console, title.id()).of_stay(offered);
            stats.note_arrival(
                stay,
                Arrival { gap, first, mark: None, came: now, next_question: now },
            );
        } else {
            stats.delivered_bytes.add(bytes.reported());
            self.counted.iter().for_each(|counted| counted.add(bytes, totals));
        }
    }

    pub(super) fn count_outcome(&mut self, shared: &SharedState) {
        let (map, link) = (&self.attachment.table().map, self.attachment.link());
        let title = self.grants.title().id();
        shared.stats.end_download(title);
        let mut counter = shared.stats.outcome_counter();
        let id = DownloadId::new(&self.identity.console, title);
        if self.progress.is_complete() {
            let (measured, came) = self.progress.latest();
            let tries = self.progress.earlier.map_or(0, |earlier| earlier.completions);
            let report = |tries| id.of_completion(measured.elapsed_ms, tries);
            let reports = (report(tries), tries.checked_sub(1).map(report));
            let took = self.counted.as_mut().map(|counted| counted.complete(measured.elapsed_ms));
            counter.complete(came, reports, (&self.identity.name, took), (map, link));
            if shared.stats.is_copied() {
                counter.uncopied.0.push(reports.0);
                counter.uncopied.1.extend(map.path(link).map(|it| map.link(it).name.clone()));
            }
        } else if !self.progress.latest().0.is_idle && !self.identity.only_looks {
            counter.leave((id, self.identity.name.clone()), self.began, map.clone(), link);
        }
    }

    pub(super) fn log_outcome(&self, refusal: Option<Refusal>) {
        let ((measured, reported), completed) =
            (self.progress.latest(), self.progress.is_complete());
        let outcome = match refusal {
            _ if completed => "completed",
            Some(_) => "refused",
            // It has moved, and its download goes on.
            None if self.invited.is_some_and(|at| reported - at < PATIENCE) => return,
            None => "disconnected",
        };
        let symbol_size = self.grants.title().layout.symbol_size() as u64;
        tracing::info!(
            outcome,
            reason = refusal.filter(|_| !completed).map(|reason| reason.to_string()),
            console = self.identity.console.as_str(),
            address = %self.address,
            title = self.identity.name.as_str(),
            link = self.attachment.link_name().as_str(),
            seconds = measured.elapsed_ms as f64 / 1000.0,
            multicast_bytes = measured.channel_packets.saturating_mul(symbol_size),
            unicast_bytes = measured.unicast_bytes,
            "a download ended"
        );
    }
}

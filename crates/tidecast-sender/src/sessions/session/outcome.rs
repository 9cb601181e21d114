//! Counts a download's bytes, and counts and logs how it ended at this edge.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::Session;
use crate::base::tuning::PATIENCE;
use crate::census::{Bytes, Routes};
use crate::channels::shared::SharedState;
use crate::finished::{Ended, FinishedId, Place, Ration, Record};
use crate::links::{Completion, DownloadId, Reception};
use crate::stats::Stats;

/// A download takes in somewhat more than its title, and no console is believed beyond so many times that.
const MOST_COPIES: u64 = 2;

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

    /// Counts the new bytes of its latest report, as far as a line could have brought them.
    pub(super) fn count_bytes(&mut self, now: Time, bytes: Bytes, routes: Routes, stats: &Stats) {
        let line_bps = self.attachment.table().map.description().fastest_line_bps;
        let carried = (line_bps as f64 / 8.0 * (now - self.began).as_secs_f64()) as u64;
        let most = carried.saturating_add(MOST_COPIES * self.grants.title().layout.length());
        let Some(counted) = &mut self.counted else { return };
        let room = most.saturating_sub(counted.added_bytes());
        let by_channels = bytes.0.min(room);
        let bytes = (by_channels, bytes.1.min(room - by_channels));
        stats.delivered_bytes.add(routes.of(bytes).reported());
        counted.add(bytes, routes);
    }

    pub(super) fn count_outcome(&mut self, shared: &SharedState) {
        let (map, link) = (&self.attachment.table().map, self.attachment.link());
        let title = self.grants.title().id();
        shared.stats.end_download(title);
        let id = DownloadId::new(&self.identity.console, title);
        if self.progress.latest().0.is_repair {
            // Its download has been counted as finished, however this ends.
        } else if self.progress.is_complete() {
            if !self.is_listing {
                self.count_finished(id, &shared.stats);
            }
            if self.is_visit() {
                shared.stats.outcome_counter().finish_by_pass(self.progress.latest().1, id);
            }
        } else if !self.progress.latest().0.is_idle && !self.identity.only_looks && !self.is_visit()
        {
            let download = (id, self.identity.name.clone());
            shared.stats.outcome_counter().leave(download, self.began, map.clone(), link);
        }
    }

    fn count_finished(&self, id: DownloadId, stats: &Stats) {
        let ((measured, came), record) = (self.progress.latest(), self.record());
        let ration = Ration {
            console: &self.identity.console,
            title_bytes: self.grants.title().layout.length(),
            fastest_line_bps: self.attachment.table().map.description().fastest_line_bps,
        };
        // A run that finds every block on its disk only checks a download that has been counted.
        let is_allowed = record.bytes.total() > 0 && stats.intake().allows(came, &record, ration);
        if is_allowed {
            stats.note_ended(Ended::new(&record, &measured, ration));
            let took = Duration::from_millis(measured.elapsed_ms);
            stats.brief_loads().note(came, &record, took, ration.fastest_line_bps);
            let (elapsed_ms, tries) = (measured.elapsed_ms, record.repeats);
            stats.count_finished(came, record, Completion { download: id, elapsed_ms, tries });
        }
    }

    fn record(&self) -> Record {
        let (measured, layout) = (self.progress.latest().0, &self.grants.title().layout);
        let (map, link) = (&self.attachment.table().map, self.attachment.link());
        let links = map.path(link).map(|link| map.link(link).name.clone()).collect();
        let most = MOST_COPIES * layout.length();
        let by_channels =
            measured.channel_packets.saturating_mul(layout.symbol_size() as u64).min(most);
        let bytes = (by_channels, measured.unicast_bytes.min(most - by_channels));
        Record {
            id: FinishedId::new(&self.identity.console, &self.identity.name, &measured),
            repeats: self.progress.earlier.map_or(0, |earlier| earlier.completions),
            second: 0,
            place: Arc::new(Place { title: self.identity.name.clone(), links }),
            seconds_taken: measured.elapsed_ms.div_ceil(1000).try_into().unwrap_or(u32::MAX),
            bytes: self.counted.as_ref().map(|it| it.by_route(bytes)).unwrap_or_default(),
        }
    }

    pub(super) fn log_outcome(&self, refusal: Option<Refusal>) {
        let ((measured, reported), completed) =
            (self.progress.latest(), self.progress.is_complete());
        let outcome = match refusal {
            _ if completed => "completed",
            Some(_) => "refused",
            // A holder is as likely to have gone on elsewhere.
            None if self.is_visit() => return,
            // It has moved, and its download goes on.
            None if self.invited.is_some_and(|(at, _)| reported - at < PATIENCE) => return,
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

//! Waits for a title that is not released. Silence counts from the time that the edge last named.

use tidecast_wire::message::{Message, Release, Request, WAITING_REPORTS};
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::event::Event;
use crate::outbox::Command;
use crate::release::ReleaseWait;

impl DownloadState {
    /// Whether it has been told to wait for its title, and has not been offered that since.
    pub fn awaits_release(&self) -> bool {
        self.is_put_off
    }

    /// Whether its edge has named a time that is still to come. No other edge's word replaces that.
    pub(super) fn is_told_to_wait(&self, now: Time) -> bool {
        self.release_wait.is_some() && now < self.counted_from
    }

    pub(super) fn wait_for(&mut self, now: Time, release: Option<Release>) {
        let wait = self.release_wait.insert(ReleaseWait::new(now, release, &mut self.reporter.rng));
        let reason = wait.reason();
        self.is_put_off = true;
        if let Some(Release { at, left }) = release {
            self.outbox.event(Event::Release { at, left });
        }
        let span = release.map_or(WAITING_REPORTS, |release| release.left);
        self.outbox.event(Event::Refused { reason: Some(reason), retry_after: Some(span) });
        self.stall.wait(now, span);
        self.counted_from = now + span;
        self.outbox.commands.push_back(Command::Admitted);
    }

    pub(super) fn check_on_edge(&mut self, now: Time) {
        if let Some(wait) = &mut self.release_wait
            && wait.is_check_due(now)
        {
            let check = Request::ReportInterval(WAITING_REPORTS);
            self.outbox.commands.push_back(Command::Send(Message::Own(check)));
        }
    }

    /// What is left of the named time no longer holds, and the edge has had no chance to send a block.
    pub(super) fn end_release_wait(&mut self, now: Time) {
        if self.release_wait.take().is_some() {
            self.counted_from = self.counted_from.min(now);
            self.stall.waiting_since = self.stall.waiting_since.min(now);
            self.connection = self.connection.map(|_| (now, false));
        }
    }
}

//! Passes [summaries](crate::summary) to the transfer.

use std::ops::Range;

use tidecast_wire::time::Time;

use super::DownloadState;
use crate::summary::{Light, Summary};

impl DownloadState {
    pub(crate) fn hear_summary(&mut self, summary: &mut Summary) {
        let Some(transfer) = &mut self.transfer else { return };
        transfer.membership.read_delay.unread_from = summary.unknown_from;
        if let Some(last) = summary.slices.last() {
            // A console that got the packets would have read the earlier ones long ago.
            self.batch_began = Some(last.during.start);
            let counted = transfer.hear_summary(summary, &mut self.outbox);
            self.dropped_packets += u64::from(counted.is_none());
        }
    }

    /// `None` while it is on no channel.
    pub(crate) fn next_summary(&mut self, now: Time) -> Option<Time> {
        let due = self.transfer.as_mut()?.next_summary(now)?;
        Some(self.outbox.flush_at.filter(|at| *at > now).map_or(due, |at| at.min(due)))
    }

    pub(crate) fn lighten(&mut self, light: Light) {
        self.transfer.as_mut().expect("it has been resumed").lighten(light);
    }

    pub(crate) fn hear_pulse(&mut self, now: Time, pulse: &mut Summary) -> Option<Range<Time>> {
        // Its long sleeps are no pauses, so they excuse no wait.
        self.last_run = now;
        self.transfer.as_mut()?.hear_pulse(now, pulse, &mut self.outbox)
    }

    /// `None` while it has no supply, or has finished.
    pub(crate) fn next_light_turn(&self, now: Time) -> Option<Time> {
        let transfer = self.transfer.as_ref().filter(|_| !self.finished)?;
        let flush = self.outbox.flush_at.filter(|at| *at > now);
        let others = flush.into_iter().chain(self.reporter.deadline(now, transfer));
        Some(others.fold(transfer.next_scripted_turn()?, Time::min))
    }
}

//! Waits, with its connection kept, for an edge that has no majority.

use std::time::Duration;

use tidecast_wire::time::{FleetTime, Time};

use super::DownloadState;
use crate::outbox::Command;

impl DownloadState {
    /// Whether its edge can't serve it for now, so that any other would be better.
    pub(crate) fn is_suspended(&self) -> bool {
        self.outbox.is_suspended
    }

    pub(super) fn suspend(&mut self, now: Time) {
        self.outbox.is_suspended = true;
        // The refusals that follow take the place of the time that it was told to wait.
        self.end_release_wait(now);
    }

    /// The edge has answered nothing that it was asked since just before the suspension.
    pub(super) fn resume_session(&mut self, now: Time, fleet_now: FleetTime) {
        (self.outbox.is_suspended, self.congested_at) = (false, now);
        self.stall.refused(now, Duration::ZERO);
        self.token.forget_pending();
        self.outbox.commands.push_back(Command::Admitted);
        if let Some(transfer) = self.transfer.as_mut().filter(|_| self.outbox.connected) {
            transfer.membership.keyring.anchor(now, fleet_now);
            transfer.membership.reconnected(now, &mut self.outbox);
            transfer.fetches.sources.ask_again();
            transfer.hurry();
            self.reporter.start(now);
        }
    }
}

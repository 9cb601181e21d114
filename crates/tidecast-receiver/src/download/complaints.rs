//! Tells the edge that no block comes, in time for its answer to keep promise 3.

use std::time::Duration;

use tidecast_wire::message::{Message, Request};
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::outbox::Command;

/// In a tunnel an answer can't overtake the pieces of a block, or TCP's repairs of them. On a slow line
/// it may take this much longer than by UDP, so the console counts that time as waited already.
const TUNNEL_DELAY: Duration = Duration::from_millis(2500);

impl DownloadState {
    /// Takes in whether it reaches its edge over HTTPS.
    pub fn note_tunnel(&mut self, is_tunnelled: bool) {
        self.is_tunnelled = is_tunnelled;
    }

    /// Chases the edge for a late block, or a new edge for its offer and keys, and returns when it may have to again.
    pub(super) fn complain(&mut self, now: Time) -> Option<Time> {
        let (since, offered) = self.connection.filter(|_| self.release_wait.is_none())?;
        let waited =
            self.waited(now) + if self.is_tunnelled { TUNNEL_DELAY } else { Duration::ZERO };
        let is_new = (!offered || self.is_moving()) && !self.is_suspended();
        let stall = &mut self.stall;
        if stall.complain(now, waited) || (is_new && stall.insist(now, since, waited)) {
            self.outbox.commands.push_back(Command::Send(Message::Own(Request::Stalled(waited))));
        }
        (is_new || self.is_pressed(now)).then(|| now + self.stall.pace(now, waited))
    }
}

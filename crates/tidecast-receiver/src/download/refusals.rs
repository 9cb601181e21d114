//! What a download does when an edge refuses it.

use std::time::Duration;

use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::{DownloadState, WORTH_TELLING};
use crate::event::Event;
use crate::outbox::{Command, Failure};

impl DownloadState {
    pub(super) fn refused(&mut self, now: Time, reason: Refusal, retry_after: Duration) {
        // The answer to a complaint can come after the answer to the hello that the complaint overtook.
        if reason == Refusal::Busy && self.is_told_to_wait(now) {
            return;
        }
        // The time that this refusal names replaces the release's, and must outlast the connection.
        if !reason.keeps_connection() {
            self.end_release_wait(now);
        }
        let renewal = self.token.refused(now, reason, self.transfer.is_some());
        let named = renewal.or((!reason.is_final()).then_some(retry_after));
        // An edge sends some refusals unasked, and they are no news to a console that is getting blocks.
        let unasked = matches!(reason, Refusal::Unheard | Refusal::Congested);
        if !unasked || self.is_breaker_open() || now - self.last_news() >= WORTH_TELLING {
            self.outbox.event(Event::Refused { reason: Some(reason), retry_after: named });
            self.stall.refused(now, named.unwrap_or(retry_after));
        }
        match reason {
            Refusal::Congested => {
                (self.congested_at, self.stall.untold_hold) = (now, Some(now + retry_after));
                if let Some(transfer) = &mut self.transfer {
                    transfer.breaker.blame_link();
                    transfer.links.held_until = now + retry_after;
                }
                self.outbox.commands.push_back(Command::HoldOff(retry_after));
            }
            Refusal::Unheard => self.outbox.commands.push_back(Command::Answer),
            _ if reason.keeps_connection() => {}
            Refusal::NoQuorum if self.is_suspended() => {}
            Refusal::NoQuorum | Refusal::Draining => {
                self.hang_up(retry_after);
                self.outbox.commands.push_back(Command::AskFirst);
            }
            _ if renewal.is_some() => self.hang_up(Duration::ZERO),
            _ if reason.is_final() => self.fail(Failure::Refused(reason)),
            Refusal::Overloaded => {
                self.hang_up(retry_after);
                self.outbox.commands.push_back(Command::Queue);
            }
            _ => self.hang_up(retry_after),
        }
    }

    pub(crate) fn hang_up(&mut self, retry_after: Duration) {
        self.disconnected();
        self.outbox.commands.push_back(Command::HangUp(retry_after));
    }
}

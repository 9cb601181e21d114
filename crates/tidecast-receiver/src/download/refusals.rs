//! What a download does when an edge refuses it.

use std::time::Duration;

use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::{DownloadState, WORTH_TELLING};
use crate::event::Event;
use crate::outbox::{Command, Failure};
use crate::stall::STALL;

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
                    match transfer.links.edge_lacks_cpu {
                        true => transfer.breaker.hear_edge(false),
                        false => transfer.breaker.blame_link(),
                    }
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

    /// An edge has said, without a handshake, that it would refuse the console, and to ask again after `rest`.
    /// With no rest, the console is asking another at once.
    pub(crate) fn turned_away(&mut self, now: Time, reason: Refusal, rest: Option<Duration>) {
        let is_full = reason.is_for_want_of_room();
        let last_block = self.transfer.as_ref().map_or(self.started, |t| t.last_progress);
        // The slow probes that follow a rest take most of the time that a silence may last.
        let is_news = match is_full {
            true => rest.is_some() || now - last_block >= 2 * WORTH_TELLING,
            false => !self.has_data(now),
        };
        let (reason, rest) = (Some(reason), rest.unwrap_or_default());
        if is_news && now + rest >= self.stall.waiting_since && !self.is_told_to_wait(now) {
            self.outbox.event(Event::Refused { reason, retry_after: Some(rest) });
            self.stall.wait(now, rest);
        }
    }

    /// An edge had no time for a handshake.
    pub(crate) fn handshake_refused(&mut self, now: Time) {
        if !self.is_told_to_wait(now) {
            self.outbox.event(Event::Refused { reason: None, retry_after: None });
            self.stall.wait(now, Duration::ZERO);
        }
    }

    /// Whether its last hold was for want of CPU, and neither a channel nor a relay makes up for that edge.
    pub(crate) fn is_starved_by_its_edge(&self, now: Time) -> bool {
        let has_other_source = self.is_served_by_channels(now) || self.is_relayed(now);
        let needs_edge = self.is_fetching_blocks() || self.waited(now) >= STALL;
        let lacks_cpu = self.transfer.as_ref().is_some_and(|it| it.links.edge_lacks_cpu);
        lacks_cpu && !self.finished && needs_edge && !has_other_source
    }

    pub(crate) fn hang_up(&mut self, retry_after: Duration) {
        self.disconnected();
        self.outbox.commands.push_back(Command::HangUp(retry_after));
    }
}

//! What a server needs from the program that runs it, and how its sessions reach both that and
//! their connections.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::message::{ToConsole, ToEdge};
use tidecast_wire::processor::prefetch;
use tidecast_wire::time::{Time, TimeOfDay};
use tidecast_wire::token::Claims;

use super::connection_table::ConnectionTable;
use crate::sessions::{Connections, SessionId};

/// The program that runs a [`super::Server`].
pub trait Host {
    /// The claims of a token that one of the catalogue's keys signed. The server judges their times.
    fn verify(&self, token: &str, catalogue: &Catalogue) -> Option<Claims>;
    /// Seconds since 1970, for tokens and release times. It is asked often, so it must be cheap.
    fn wall_clock(&self) -> u64;

    /// How many seconds later than [`Self::wall_clock`] the time may be, when the fleet's clocks disagree.
    fn clock_doubt(&self) -> u64 {
        0
    }
    /// Whether the catalogue is known to be recent. If not, the edge admits nobody and sends no unicast.
    fn is_current(&self) -> bool {
        true
    }
    /// The second, by [`Self::wall_clock`], before which the catalogue is known to have every change. A release or
    /// a move that was due after it may have been called off, so it waits.
    fn complete_until(&self) -> u64 {
        u64::MAX
    }
    /// Whether the edge's own certificate has expired.
    fn has_expired(&self) -> bool {
        false
    }
    /// Is shown each step of every session, in order, and can change none of them.
    fn observe(&mut self, _session_id: SessionId, _activity: Activity<'_>) {}
    /// Is shown the encoded messages with which a key pass is answered.
    fn observe_answer(&mut self, _to: SocketAddr, _messages: &[u8]) {}
}

/// One step of a session.
pub enum Activity<'a> {
    /// A handshake began with a console at this address.
    Opened(SocketAddr),
    /// This message is about to be acted on.
    Received(&'a ToEdge<'a>),
    /// This message was queued for the console.
    Sent(&'a ToConsole<'a>),
    /// The connection was forgotten, and its ID may be used again.
    Closed,
}

pub(super) struct Hosted<'a> {
    pub table: &'a mut ConnectionTable,
    pub host: &'a mut dyn Host,
    /// Bytes of control messages that have not been counted yet.
    pub control_bytes: &'a mut usize,
}

impl Connections for Hosted<'_> {
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        if let Some(entry) = self.table.mark_unsent(session_id) {
            self.host.observe(session_id, Activity::Sent(message));
            *self.control_bytes += entry.connection.send(message);
        }
    }

    fn prefetch(&mut self, session_id: SessionId) {
        self.table.get_mut(session_id).into_iter().for_each(|entry| prefetch(&*entry));
    }

    fn has_room(&mut self, session_id: SessionId) -> bool {
        self.table.mark_unsent(session_id).is_some_and(|entry| entry.connection.has_room())
    }

    fn expect_delay(&mut self, session_id: SessionId, delay: Duration) {
        if let Some(entry) = self.table.get_mut(session_id) {
            entry.connection.expect_delay(delay);
        }
    }

    fn expect_data(&mut self, session_id: SessionId, bytes: usize) {
        if let Some(entry) = self.table.get_mut(session_id) {
            entry.connection.expect_data(bytes);
        }
    }

    fn send_data(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        if let Some(entry) = self.table.mark_unsent(session_id) {
            self.host.observe(session_id, Activity::Sent(message));
            entry.connection.send_data(message);
        }
    }

    fn sent_bits(&mut self, session_id: SessionId) -> u64 {
        self.table.get_mut(session_id).map_or(0, |entry| entry.connection.sent_bits())
    }

    fn acknowledged_bits(&mut self, session_id: SessionId) -> u64 {
        self.table.get_mut(session_id).map_or(0, |entry| entry.connection.acknowledged_bits())
    }

    fn expect_silence(&mut self, session_id: SessionId, until: Time) {
        if let Some(entry) = self.table.get_mut(session_id) {
            entry.connection.expect_silence(until);
        }
    }

    fn is_deaf(&self, session_id: SessionId, now: Time) -> bool {
        self.table.summary(session_id).is_some_and(|summary| summary.deafness.contains(&now))
    }

    fn drop_data(&mut self, session_id: SessionId) {
        if let Some(entry) = self.table.mark_unsent(session_id) {
            entry.connection.drop_data();
        }
    }

    fn last_heard(&mut self, session_id: SessionId) -> Time {
        self.table.get_mut(session_id).map_or(Time::default(), |entry| entry.heard)
    }

    fn address(&self, session_id: SessionId) -> Option<SocketAddr> {
        self.table.summary(session_id).map(|summary| summary.address)
    }

    fn close(&mut self, session_id: SessionId) {
        if let Some(entry) = self.table.mark_unread(session_id) {
            entry.closing = true;
            self.host.observe(session_id, Activity::Closed);
        }
    }

    fn verify(&self, token: &str, catalogue: &Catalogue) -> Option<Claims> {
        self.host.verify(token, catalogue)
    }

    fn time_of_day(&self) -> TimeOfDay {
        let earliest = self.host.wall_clock();
        TimeOfDay { earliest, latest: earliest + self.host.clock_doubt() }
    }

    fn is_current(&self) -> bool {
        self.host.is_current()
    }

    fn complete_until(&self) -> u64 {
        self.host.complete_until()
    }
}

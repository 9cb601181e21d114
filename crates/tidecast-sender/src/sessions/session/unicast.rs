//! Serves a console's fetches, one turn at a time.

use tidecast_wire::message::PROMPT_REPORTS;
use tidecast_wire::time::Time;

use super::Session;
use crate::base::blocks::Blocks;
use crate::base::tuning::{BACKLOG_BITS, RECHECK};
use crate::channels::shared::SharedState;
use crate::sessions::connections::{Connections, SessionId, Tell};
use crate::sessions::fetches::wire_bits;

impl Session {
    /// Forgets its fetches, if any data has been sent since the last call. The caller must then
    /// drop that data, which tells the console to ask again.
    pub fn drop_fetches(&mut self) -> bool {
        let has_sent = std::mem::take(&mut self.turn.has_sent);
        if has_sent {
            self.fetches.cancel();
            self.fetches.cancel_hashes();
            self.turn.owed_bits = 0;
        }
        has_sent
    }

    /// Whether much of its data is still unacknowledged, when its connection has acknowledged so much.
    pub fn has_backlog(&self, acknowledged_bits: u64) -> bool {
        self.turn.acknowledged_bits + self.turn.owed_bits > acknowledged_bits + BACKLOG_BITS
    }

    /// When its own rate allows its next turn of unicast, if it has fetches waiting.
    pub fn due(&self) -> Option<Time> {
        (!self.fetches.is_empty()).then(|| self.fetches.due())
    }

    /// Whether it should go elsewhere if this edge can send no unicast. A member's channel keeps it
    /// from complaining, however long its wanted blocks wait.
    pub fn needs_unicast(&self, now: Time) -> bool {
        let has_waited = !self.fetches.is_empty() && now - self.turn.since > PROMPT_REPORTS;
        has_waited || !self.grants.is_member()
    }

    pub fn is_mid_block(&self) -> bool {
        self.fetches.is_mid_block()
    }

    /// Books a turn of unicast, and takes it if it has come. Returns when to call again at the soonest.
    pub fn serve(
        &mut self,
        (now, session_id): (Time, SessionId),
        shared: &SharedState,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        // The longer that a stream has been full or a read has taken, the longer it is likely to.
        let later = now + ((now - self.turn.since) / 4).clamp(*RECHECK.start(), *RECHECK.end());
        if now < self.contact.jammed_until {
            return self.contact.jammed_until;
        }
        let delivered_bits = self.turn.take_delivered(connections.acknowledged_bits(session_id));
        self.attachment.note_delivered(delivered_bits);
        if self.fetches.is_empty() || !connections.has_room(session_id) {
            return later;
        }
        if self.turn.bytes == 0 {
            self.book(now, shared, connections.sent_bits(session_id));
        }
        let turn = self.attachment.turn(now, &shared.port);
        if turn > now {
            self.turn.since = turn;
            return turn;
        }
        connections.expect_data(session_id, self.turn.bytes);
        let send: Tell<'_> = &mut |data| connections.send_data(session_id, &data);
        let served = self.fetches.serve(now, self.turn.bytes, blocks, send);
        let bytes = served.hash_bytes + served.block_bytes;
        self.turn.has_sent |= bytes > 0;
        self.turn.owed_bits += wire_bits(bytes);
        shared.stats.unicast_bytes.add(bytes as u64);
        if !self.identity.is_relay() {
            shared.stats.delivered_bytes.add(bytes as u64);
        }
        if self.grants.is_member() {
            shared.stats.unicast_repair_bytes.add(served.block_bytes as u64);
        }
        if self.fetches.is_empty() {
            self.attachment.update(now, self.needs(now));
        }
        self.turn.bytes = if served.is_waiting { self.turn.bytes.saturating_sub(bytes) } else { 0 };
        if served.is_waiting && bytes == 0 {
            return later;
        }
        self.turn.since = now;
        now
    }

    fn book(&mut self, now: Time, shared: &SharedState, sent_bits: u64) {
        self.turn.bytes = self.fetches.quantum(self.attachment.fair_rate_bps());
        let bits = self.turn.paid.book(self.turn.bytes, sent_bits);
        self.attachment.book(now, &shared.port, self.fetches.class(), bits);
    }
}

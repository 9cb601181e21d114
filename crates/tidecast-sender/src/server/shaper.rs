//! Holds back a connection's packets until its links have room, if one of them is tight or the
//! console is holding off. Keys, statuses and retransmissions wait in no other queue, and a crowd
//! can be owed them all at once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use tidecast_quic::Transmit;
use tidecast_wire::time::Time;

use crate::SessionId;

/// A connection has one transmit here at most, so connections take equal turns.
#[derive(Default)]
pub(super) struct Shaper {
    waiting: BTreeMap<SessionId, (Time, Transmit, Vec<u8>)>,
    /// Entries whose time is not their connection's are stale.
    turns: BinaryHeap<Reverse<(Time, SessionId)>>,
}

impl Shaper {
    pub fn is_holding(&self, session_id: SessionId) -> bool {
        self.waiting.contains_key(&session_id)
    }

    pub fn push(&mut self, session_id: SessionId, turn: Time, transmit: Transmit, bytes: &[u8]) {
        self.waiting.insert(session_id, (turn, transmit, bytes.to_vec()));
        self.turns.push(Reverse((turn, session_id)));
    }

    pub fn remove(&mut self, session_id: SessionId) {
        self.waiting.remove(&session_id);
    }

    pub fn due(&self) -> Option<Time> {
        self.turns.peek().map(|next| next.0.0)
    }

    /// Puts the next datagrams whose turn has come in `buffer`.
    pub fn pop(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<(SessionId, Transmit)> {
        while self.due()? <= now {
            let Reverse((turn, session_id)) = self.turns.pop()?;
            if self.waiting.get(&session_id).is_some_and(|waiting| waiting.0 == turn) {
                let (_, transmit, bytes) = self.waiting.remove(&session_id)?;
                buffer.clear();
                buffer.extend(bytes);
                return Some((session_id, transmit));
            }
        }
        None
    }
}

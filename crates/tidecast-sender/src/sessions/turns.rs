//! The order in which a session table's consoles get their turns of unicast.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidecast_wire::time::Time;

use super::connections::SessionId;

#[derive(Default)]
pub(super) struct Turns {
    /// Entries that `due` disowns are stale.
    order: BinaryHeap<Reverse<(Time, SessionId)>>,
    /// By session ID.
    due: Vec<Option<Time>>,
}

impl Turns {
    /// Gives a console a turn, unless it has an earlier one.
    pub fn push(&mut self, session_id: SessionId, turn: Time) {
        if self.due.len() <= session_id {
            self.due.resize(session_id + 1, None);
        }
        if self.due[session_id].is_none_or(|queued| turn < queued) {
            self.due[session_id] = Some(turn);
            self.order.push(Reverse((turn, session_id)));
        }
    }

    pub fn next(&self) -> Option<Time> {
        self.order.peek().map(|next| next.0.0)
    }

    /// The next console whose turn has come.
    pub fn pop(&mut self, now: Time) -> Option<SessionId> {
        while self.next()? <= now {
            let Reverse((turn, session_id)) = self.order.pop()?;
            if self.due[session_id].take_if(|due| *due == turn).is_some() {
                return Some(session_id);
            }
        }
        None
    }
}

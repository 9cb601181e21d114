//! The order in which a session table's consoles get their turns of unicast.
//!
//! It matters only while more are due than the thread has time for. One that is in the middle of a
//! block then goes first. Otherwise a whole crowd would each hold a block in memory, and get it in
//! pieces so small that the thread never caught up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidecast_wire::time::Time;

use super::connections::SessionId;

#[derive(Default)]
pub(super) struct Turns {
    /// Those in the middle of a block, and the rest. Entries that `due` disowns are stale.
    orders: [BinaryHeap<Reverse<(Time, SessionId)>>; 2],
    /// By session ID.
    due: Vec<Option<Time>>,
}

impl Turns {
    /// Gives a console a turn, unless it has an earlier one.
    pub fn push(&mut self, session_id: SessionId, turn: Time, is_mid_block: bool) {
        if self.due.len() <= session_id {
            self.due.resize(session_id + 1, None);
        }
        if self.due[session_id].is_none_or(|queued| turn < queued) {
            self.due[session_id] = Some(turn);
            self.orders[usize::from(!is_mid_block)].push(Reverse((turn, session_id)));
        }
    }

    pub fn next(&self) -> Option<Time> {
        self.orders.iter().filter_map(|order| Some(order.peek()?.0.0)).min()
    }

    /// The next console whose turn has come.
    pub fn pop(&mut self, now: Time) -> Option<SessionId> {
        for order in &mut self.orders {
            while let Some(&Reverse((turn, session_id))) = order.peek().filter(|it| it.0.0 <= now) {
                order.pop();
                if self.due[session_id].take_if(|due| *due == turn).is_some() {
                    return Some(session_id);
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn of_those_that_are_due_one_in_the_middle_of_a_block_goes_first() {
        let (mut turns, at) = (Turns::default(), |second| Time(Duration::from_secs(second)));
        for (id, due, is_mid_block) in [(0, 2, false), (1, 1, false), (2, 3, true), (3, 9, true)] {
            turns.push(id, at(due), is_mid_block);
        }
        assert_eq!(turns.next(), Some(at(1)));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| turns.pop(at(5)))), [2, 1, 0]);
        assert_eq!(turns.next(), Some(at(9)));
    }
}

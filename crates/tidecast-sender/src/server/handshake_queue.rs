//! Newcomers' first datagrams, which wait for whatever time a shard's consoles leave.
//!
//! Nothing is spent on one until its turn. A shard begins a few handshakes between two reads of its
//! socket, so members never wait behind more than those, and no core idles while a newcomer waits.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::time::Time;

/// Handshakes that begin in a turn that has emptied the socket. Their later packets fill most of one read.
const AT_ONCE: usize = 8;
/// The same while datagrams are unread, so that a flood of those can't shut all newcomers out.
const WITH_BACKLOG: usize = 1;
/// None waits longer. Its console would repeat it, and try another edge.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// More than a core gets through in that time.
const CAPACITY: usize = 4096;
/// A crowd that it has no time for comes back no slower than this, which takes under 1% of a core.
/// It would otherwise be resting when there is time again.
const LONGEST_GAP: Duration = Duration::from_millis(1);
/// The pace is a mean over about this many handshakes.
const PACE_MEMORY: u32 = 256;

/// When a datagram arrived, its source and its bytes.
pub(super) type Queued = (Time, SocketAddr, Vec<u8>);

#[derive(Default)]
pub(super) struct HandshakeQueue {
    /// Whether the shard's consoles have just left it no time.
    pub is_paused: bool,
    waiting: VecDeque<Queued>,
    /// How many have begun in this turn.
    begun: usize,
    /// The usual time between two that have waited, and when the last had its turn.
    pace: (Duration, Time),
}

impl HandshakeQueue {
    /// Whether any is waiting that the next turn would take.
    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && !self.is_paused
    }

    /// Whether a datagram that has just been read need not wait. If so, it is counted.
    pub fn lets_pass(&mut self, has_backlog: bool) -> bool {
        self.waiting.is_empty() && self.begin(has_backlog)
    }

    /// Returns false if it would wait too long.
    pub fn push(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let has_room = self.waiting.len() < CAPACITY && self.wait() < LONGEST_WAIT * 3 / 4;
        self.waiting.extend(has_room.then(|| (arrived, from, datagram.to_vec())));
        has_room
    }

    /// One that has waited too long after all.
    pub fn pop_stale(&mut self, now: Time) -> Option<Queued> {
        self.waiting.pop_front_if(|(arrived, ..)| now - *arrived > LONGEST_WAIT)
    }

    /// The next that this turn has time for. `None` ends the turn.
    pub fn pop(&mut self, now: Time, has_backlog: bool) -> Option<Queued> {
        if self.waiting.is_empty() || !self.begin(has_backlog) {
            self.begun = 0;
            return None;
        }
        let (next, (pace, last)) = (self.waiting.pop_front()?, self.pace);
        self.pace = ((pace * (PACE_MEMORY - 1) + (now - last.max(next.0))) / PACE_MEMORY, now);
        Some(next)
    }

    /// Whether too many are waiting for a console to join them. One that has data leaves most of the queue to those
    /// with none.
    pub fn is_full(&self, has_data: bool) -> bool {
        self.wait() > if has_data { LONGEST_WAIT / 10 } else { LONGEST_WAIT / 2 }
    }

    /// The time between the turns of consoles that it has no time for. They come back twice as fast as they are let
    /// in, since many will have found another edge.
    pub fn gap(&self) -> Duration {
        if self.pace.0.is_zero() { LONGEST_GAP } else { LONGEST_GAP.min(self.pace.0 / 2) }
    }

    fn wait(&self) -> Duration {
        self.pace.0 * self.waiting.len() as u32
    }

    fn begin(&mut self, has_backlog: bool) -> bool {
        let most = if has_backlog { WITH_BACKLOG } else { AT_ONCE };
        let has_time = !self.is_paused && self.begun < most;
        self.begun += usize::from(has_time);
        has_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 100 newcomers come in each of 1,000 turns. Returns how many begin, and how many go stale,
    /// in the last 400. By then it has learnt its pace.
    fn flood(turn: Duration, has_backlog: bool) -> (usize, usize) {
        let (mut queue, mut begun, mut stale) = (HandshakeQueue::default(), 0, 0);
        for nth in 0..1000 {
            let now = Time(turn * nth);
            if nth == 600 {
                (begun, stale) = (0, 0);
            }
            for _ in 0..100 {
                match queue.lets_pass(has_backlog) {
                    true => begun += 1,
                    false => _ = queue.push(now, ([127, 0, 0, 1], 1).into(), &[]),
                }
            }
            stale += std::iter::from_fn(|| queue.pop_stale(now)).count();
            begun += std::iter::from_fn(|| queue.pop(now, has_backlog)).count();
        }
        assert!(queue.is_full(false));
        (begun, stale)
    }

    #[test]
    fn a_flood_gets_the_spare_time_of_every_turn_and_only_those_wait_who_will_be_served() {
        for millis in [2, 40] {
            let turn = Duration::from_millis(millis);
            assert_eq!([false, true].map(|it| flood(turn, it)), [(3200, 0), (400, 0)]);
        }
    }
}

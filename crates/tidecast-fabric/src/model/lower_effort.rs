//! A link's lower-effort class (RFC 8622), which gets the wire only while the ordinary queue is empty.
//!
//! It drains as a fluid, and a packet's wait is a forecast, as in [`super::fair_queue`].

use super::Nanos;
use super::fair_queue::RecentShare;
use super::queue::Queue;

/// No wait is forecast from less of the wire than this, since the class may get it all at any moment.
const LEAST_SHARE: f64 = 0.05;
const MIN_PACKETS: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct LowerEffort {
    /// The time that the wire needs for what is queued.
    backlog: Nanos,
    clock: Nanos,
    /// How long the ordinary queue had had the wire by then.
    taken: Nanos,
    share: RecentShare,
    last_departure: Nanos,
}

impl LowerEffort {
    /// Returns when the packet has left, or `None` if the class holds as much as the ordinary queue can.
    pub fn offer(&mut self, at: Nanos, bytes: u64, ordinary: &Queue) -> Option<Nanos> {
        let now = at.max(self.clock).max(ordinary.clock());
        let taken = ordinary.busy_time_until(now);
        let passed = now - std::mem::replace(&mut self.clock, now);
        let idle =
            passed.saturating_sub(taken.saturating_sub(std::mem::replace(&mut self.taken, taken)));
        // Time in which it had nothing to send says little about its share.
        if self.backlog > idle {
            self.share.note(idle as f64, passed as f64, self.backlog as f64);
        }
        self.backlog = self.backlog.saturating_sub(idle);
        let cost = ordinary.time_for(bytes);
        if self.backlog > ordinary.buffer().max(MIN_PACKETS * cost) + (now - at) {
            return None;
        }
        let forecast = (self.backlog as f64 / self.share.get().max(LEAST_SHARE)) as Nanos;
        let starts = now + forecast.max(ordinary.wait(now) + self.backlog);
        self.backlog += cost;
        self.last_departure = self.last_departure.max(starts) + cost;
        Some(self.last_departure)
    }
}

//! A link's lower-effort class (RFC 8622), which gets the wire only while the ordinary queue is empty.
//!
//! It drains as a fluid, which makes its length, its rate and its drops exact. A packet crosses the links as it is
//! offered, so its wait is a forecast: the class's length over the share of the wire that the class has lately had.

use super::queue::Queue;
use super::{MILLISECOND, Nanos};

/// No wait is forecast from less of the wire than this, since the class may get it all at any moment.
const LEAST_SHARE: f64 = 0.05;
const MIN_PACKETS: u64 = 16;
/// The share is a mean over as long as the queue lasts, and this long at least.
const MIN_MEMORY: f64 = (10 * MILLISECOND) as f64;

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

/// The part of the wire's time that a queue has lately been given.
#[derive(Debug, Default)]
struct RecentShare {
    given: f64,
    passed: f64,
}

impl RecentShare {
    /// `backlog` is the time that the whole wire would need for the queue.
    fn note(&mut self, given: f64, passed: f64, backlog: f64) {
        let memory = MIN_MEMORY.max(backlog);
        let kept = memory / (memory + passed);
        (self.given, self.passed) = (self.given * kept + given, self.passed * kept + passed);
    }

    fn get(&self) -> f64 {
        if self.passed > 0.0 { self.given / self.passed } else { 1.0 }
    }
}

//! The rate while the controller coasts between two probes.
//!
//! The bandwidth is the highest of its samples, and so a little more than the path carries. Frequent
//! probes drain the queue that this builds. Without them, the rate must follow the queue itself.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::rounds::Ack;

/// The path is full if its queue is this long, beyond the time for two packets unless it loses some.
const QUEUE: Duration = Duration::from_millis(8);
const TWO_PACKETS: f64 = 3000.0;
/// What the rate is multiplied by in a round when it is full, and when it is not.
const GAINS: (f64, f64) = (0.98, 1.01);
/// It gives up no more than this much, since the queue may be another flow's.
const LEAST_SHARE: f64 = 0.92;

#[derive(Clone)]
pub(super) struct Coast {
    pub until: Time,
    /// Bytes a second: now, and at the start.
    pub rate: f64,
    first_rate: f64,
}

impl Coast {
    pub fn new(until: Time, rate: f64) -> Self {
        Self { until, rate, first_rate: rate }
    }

    pub fn end_round(&mut self, ack: &Ack, queue: Duration) {
        let slack = if ack.round.lost > 0 { 0.0 } else { TWO_PACKETS };
        let is_full = queue.saturating_sub(QUEUE).as_secs_f64() * self.rate > slack;
        let gain = if is_full { GAINS.0 } else { GAINS.1 };
        self.rate = (gain * self.rate).max(LEAST_SHARE * self.first_rate);
    }
}

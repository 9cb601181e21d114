//! Whether what an edge sends is getting through to a console.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

/// A console is *deaf* once it has acknowledged nothing for this long, or for this long after it
/// was seen to lose over two thirds of its data.
const DEAF_AFTER: Duration = Duration::from_millis(1500);
/// Losses count for about this long, and from this many bytes.
const LOSS_MEMORY: Duration = Duration::from_secs(1);
const LEAST_LOST: f32 = 4000.0;
const NEVER: Time = Time(Duration::MAX);

#[derive(Default)]
pub(crate) struct Hearing {
    /// When the first packet went that no acknowledgement has followed.
    unanswered: Option<Time>,
    /// The bytes that have lately been acknowledged and lost, as of a time.
    recent: (f32, f32, Time),
    lossy_until: Time,
}

impl Hearing {
    /// Notes a packet that must be acknowledged.
    pub fn on_sent(&mut self, now: Time) {
        self.unanswered.get_or_insert(now);
    }

    pub fn on_ack(&mut self, now: Time, acked_bytes: u64, lost_bytes: u64) {
        let (acked, lost, then) = self.recent;
        let kept = (-(now - then).div_duration_f32(LOSS_MEMORY)).exp();
        let (acked, lost) = (acked * kept + acked_bytes as f32, lost * kept + lost_bytes as f32);
        (self.unanswered, self.recent) = (None, (acked, lost, now));
        if lost > LEAST_LOST.max(2.0 * acked) {
            self.lossy_until = now + DEAF_AFTER;
        }
    }

    /// When the console is deaf, if nothing more comes from it. It may sit on an acknowledgement
    /// for `allowance`.
    pub fn deafness(&self, now: Time, allowance: Duration) -> Range<Time> {
        match self.unanswered {
            _ if now < self.lossy_until && self.unanswered.is_none() => now..self.lossy_until,
            Some(_) if now < self.lossy_until => now..NEVER,
            Some(since) => since + DEAF_AFTER + allowance..NEVER,
            None => NEVER..NEVER,
        }
    }
}

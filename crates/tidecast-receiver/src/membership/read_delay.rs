//! How far the packets that the console has read may lag behind its line.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::time::Time;

/// Packets may be handed over in batches, this long after they came off the line.
const DELAY: RangeInclusive<Duration> = Duration::from_millis(60)..=Duration::from_millis(500);

pub(crate) struct ReadDelay {
    /// When the latest packet to be handed over came off the line.
    pub latest: Time,
    /// How late packets have been handed over lately, with a margin.
    pub delay: Duration,
    /// The time from which packets are known to be unread, if the caller has said so.
    pub unread_from: Option<Time>,
}

impl ReadDelay {
    pub fn new() -> Self {
        Self { latest: Time::default(), delay: *DELAY.end() / 2, unread_from: None }
    }

    /// Notes that a batch was handed over `late` after its first packet came off the line.
    pub fn note_batch(&mut self, late: Duration) {
        let late = late.min(*DELAY.end());
        let late = (late + late / 4 + *DELAY.start() / 2).max(self.delay.mul_f32(0.97));
        self.delay = late.clamp(*DELAY.start(), *DELAY.end());
    }

    /// The time up to which every packet has been seen.
    pub fn heard_until(&self, now: Time) -> Time {
        self.latest.max((now - self.delay).min(self.unread_from.unwrap_or(now)))
    }
}

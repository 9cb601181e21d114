//! How far the packets that the console has read may lag behind its line.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::blocks::ChannelReceiver;
use tidecast_wire::time::Time;

/// Packets may be handed over in batches, this long after they came off the line.
const DELAY: RangeInclusive<Duration> = Duration::from_millis(60)..=Duration::from_millis(500);
/// A socket may have overflowed once a batch is this late, and the line has brought these bits meanwhile.
const OVERRUN: (Duration, f64) = (Duration::from_millis(200), 1.6e6);
/// What it dropped is in a console's reports for this long.
const OVERRUN_SHOWS: Duration = Duration::from_secs(2);

pub(crate) struct ReadDelay {
    /// When the latest packet to be handed over came off the line.
    pub latest: Time,
    /// How late packets have been handed over lately, with a margin.
    pub delay: Duration,
    /// When packets were last handed over so late that the socket may have dropped some.
    overrun_at: Option<Time>,
}

impl ReadDelay {
    pub fn new() -> Self {
        Self { latest: Time::default(), delay: *DELAY.end(), overrun_at: None }
    }

    /// Notes that a batch was handed over `late` after its first packet came off the line.
    pub fn note_batch(&mut self, late: Duration, line_bps: f64) {
        if late > OVERRUN.0 && late.as_secs_f64() * line_bps > OVERRUN.1 {
            self.overrun_at = Some(self.latest + late);
        }
        let late = (late + late / 4 + *DELAY.start() / 2).max(self.delay.mul_f32(0.97));
        self.delay = late.clamp(*DELAY.start(), *DELAY.end());
    }

    /// Whether packets that were lost lately may have been lost in the console itself.
    pub fn is_overrun(&self, now: Time) -> bool {
        self.overrun_at.is_some_and(|at| now - at < OVERRUN_SHOWS)
    }

    /// The time up to which every packet has been seen.
    pub fn heard_until(&self, now: Time) -> Time {
        self.latest.max(now - self.delay)
    }

    /// A channel's position at its last packet, and how long it has run unseen by `until`.
    pub fn last_seen(&self, receiver: &ChannelReceiver, until: Time) -> Option<(f64, Duration)> {
        let (position, at) = receiver.position()?;
        // While other packets came and none of its own, it was standing still.
        let unseen_from = at.max(self.latest - receiver.packet_interval() * 3);
        Some((position, (until - unseen_from).min(self.delay)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_very_late_batch_puts_loss_down_to_the_console_and_not_for_long() {
        let at = |millis| Time(Duration::from_millis(millis));
        let mut delay = ReadDelay { latest: at(1000), ..ReadDelay::new() };
        delay.note_batch(Duration::from_millis(50), 1e9);
        delay.note_batch(Duration::from_millis(400), 5e5);
        assert!(!delay.is_overrun(at(1100)));
        delay.note_batch(Duration::from_millis(400), 1e7);
        assert!(delay.is_overrun(at(1500)) && !delay.is_overrun(at(4000)));
    }
}

//! Notices a queue that is not on the console's own line.
//!
//! A line that is overfilled queues too, but is then full. Random loss, a cut and Wi-Fi's cap on
//! multicast make no queue. So a long round trip on a line with room shows a crowded shared link.

use std::time::Duration;

use super::line::Line;
use crate::time::Time;

/// A round trip this far above the least shows a queue.
const QUEUE: Duration = Duration::from_millis(15);
/// A line that carries this share of its rate may be queueing itself.
const FULL: f64 = 0.92;
/// The line's own loss is taken to rise by no more than this in a window.
const OWN_LOSS_STEP: f64 = 0.02;
/// Past this share lost, the path is bad for a while, whatever the cause.
const HEAVY_LOSS: f64 = 0.2;
const FEWEST_MISSED: u64 = 8;
const BAD_FOR: Duration = Duration::from_secs(10);
const WINDOW: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(super) struct Crowding {
    /// The least round trip to any edge, since a new connection may never have seen it.
    least: Option<Duration>,
    /// The last two round trips. One alone may be long because an acknowledgement was lost.
    latest: [Duration; 2],
    /// When the window began, and the line's last arrival and its bits then.
    from: (Time, Time, u64),
    bad_until: Time,
    /// Whether the latest round trip was short, and came after the path went bad.
    cleared: bool,
    missed: u64,
    heard: u64,
    /// The share that the line loses with no queue.
    own_loss: f64,
    /// The percentage that channels lost beyond that in the last window, if the line had room.
    loss: Option<u8>,
}

impl Crowding {
    pub fn note_round_trip(&mut self, latest: Duration, least: Duration) {
        self.least = Some(self.least.map_or(least, |before| before.min(least)));
        if latest != self.latest[1] {
            self.latest = [self.latest[1], latest];
            self.cleared = !self.is_long(latest);
        }
    }

    /// Notes a channel's packet, and those before it that never came.
    pub fn note_packet(&mut self, missed: u64) {
        self.missed += missed;
        self.heard += 1;
    }

    pub fn review(&mut self, now: Time, line: &Line, line_bps: f64) {
        let (began, arrival, bits) = self.from;
        let loss = self.missed as f64 / (self.missed + self.heard).max(1) as f64;
        if loss > HEAVY_LOSS && self.missed >= FEWEST_MISSED {
            self.cleared &= now < self.bad_until;
            self.bad_until = now + BAD_FOR;
        }
        if now - began < WINDOW {
            return;
        }
        // Packets are handed over in batches, so the window is timed by their arrivals.
        let span = (line.last_arrival - arrival).max(WINDOW / 2).as_secs_f64();
        let rate = line_bps.min(line.lately().into()) * (1.0 - self.own_loss);
        let full = (line.bits - bits) as f64 > FULL * span * rate;
        if !self.is_long(self.latest[1]) {
            self.own_loss += ((loss - self.own_loss) / 3.0).min(OWN_LOSS_STEP);
        }
        if full {
            // Round trips so far may have met the line's own queue.
            (self.latest[0], self.cleared) = (Duration::ZERO, true);
        }
        self.loss = (!full).then_some((100.0 * (loss - self.own_loss)) as u8);
        (self.from, self.missed, self.heard) = ((now, line.last_arrival, line.bits), 0, 0);
    }

    /// The percentage that channels lose, if a shared link is queueing.
    pub fn verdict(&self) -> Option<u8> {
        self.loss.filter(|_| self.latest.iter().all(|round_trip| self.is_long(*round_trip)))
    }

    /// Whether the path explains a slow answer, so that another edge would do no better.
    pub fn is_path_bad(&self, now: Time) -> bool {
        now < self.bad_until || self.verdict().is_some()
    }

    /// Whether channels lose heavily, and no short round trip has yet cleared the shared links.
    /// A crowd that turned to unicast then would leave its edges with seconds of packets to resend.
    pub fn may_be_swamped(&self, now: Time) -> bool {
        now + BAD_FOR < self.bad_until + 2 * WINDOW && !self.cleared
    }

    fn is_long(&self, round_trip: Duration) -> bool {
        self.least.is_some_and(|least| round_trip > least + QUEUE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A 12 Mbit/s line gets `packets` in a second, of the 1,000 that would fill it.
    fn verdict(packets: u32, round_trip_ms: u64) -> Option<u8> {
        let (mut crowding, mut line) = (Crowding::default(), Line::new());
        for packet in 1..=packets {
            line.note(Time(Duration::from_secs(1) * packet / packets), 1472);
            crowding.note_packet((packet % 4 == 0).into());
        }
        for millis in [80, round_trip_ms] {
            crowding.note_round_trip(Duration::from_millis(millis), Duration::from_millis(20));
        }
        crowding.review(Time(Duration::from_secs(1)), &line, 12e6);
        crowding.verdict()
    }

    #[test]
    fn only_a_queue_on_a_line_with_room_is_blamed_on_a_shared_link() {
        assert_eq!(verdict(60, 70), Some(20));
        assert_eq!(verdict(60, 22), None);
        assert_eq!(verdict(1000, 70), None);
    }
}

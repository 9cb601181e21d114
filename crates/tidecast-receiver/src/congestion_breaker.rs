//! Takes a console off all its channels when next to nothing gets through (RFC 8084).
//!
//! A shared link carries every channel that any console is on. If it has all but failed, consoles
//! that each keep one slow channel still swamp it, and their edge can't be heard. So they give all
//! their channels back. Joining again takes the edge's grant, so no channel returns before the edge
//! can be heard, and then only those that the fleet has room for.

use std::time::Duration;

use tidecast_wire::time::Time;

const WINDOW: Duration = Duration::from_secs(1);
/// A window is bad if it proves no block, and channels deliver under this share of their rate.
const LEAST_DELIVERED: f64 = 0.5;
/// One is not enough, as a change of sender or a slow join can spoil it.
const BAD_WINDOWS: u8 = 2;

#[derive(Default)]
pub(super) struct CongestionBreaker {
    window: Window,
    bad_windows: u8,
    last_review: Time,
}

#[derive(Default)]
struct Window {
    began: Time,
    due_bits: f64,
    delivered_bits: f64,
}

impl CongestionBreaker {
    pub fn note_packet(&mut self, bits: u64) {
        self.window.delivered_bits += bits as f64;
    }

    /// Returns whether to leave every channel. A block was last proven, by any means, at `last_proven`.
    pub fn trips(&mut self, now: Time, joined_bps: f64, last_proven: Time) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_review, now);
        self.window.due_bits += joined_bps * elapsed.as_secs_f64();
        if now - self.window.began < WINDOW {
            return false;
        }
        let Window { began, due_bits, delivered_bits } =
            std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let is_bad = last_proven < began && delivered_bits < due_bits * LEAST_DELIVERED;
        self.bad_windows = if is_bad { self.bad_windows.saturating_add(1) } else { 0 };
        self.bad_windows >= BAD_WINDOWS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When it first trips, on a channel of 100 packets a second of which `arrives` picks those that
    /// do. Blocks are proven until `proven_until_ms`.
    fn first_trip_ms(proven_until_ms: u64, arrives: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut breaker, at) =
            (CongestionBreaker::default(), |millis| Time(Duration::from_millis(millis)));
        (0..20_000).step_by(10).find(|millis| {
            breaker.note_packet(arrives(*millis).into());
            breaker.trips(at(*millis), 100.0, at(proven_until_ms.min(*millis)))
        })
    }

    #[test]
    fn it_trips_on_a_trickle_that_brings_no_block() {
        let trickle = |millis| millis % 100 == 0;
        assert_eq!(first_trip_ms(4500, trickle), Some(7000));
        assert_eq!(first_trip_ms(u64::MAX, trickle), None);
    }

    #[test]
    fn neither_lighter_loss_nor_a_short_outage_trips_it() {
        assert_eq!(first_trip_ms(0, |millis| millis % 30 != 0), None);
        assert_eq!(first_trip_ms(0, |millis| !(2500..3500).contains(&millis)), None);
    }
}

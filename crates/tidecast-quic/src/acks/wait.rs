//! How long an edge waits for an acknowledgement that it has let the console hold.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::bounds::{DATA_BYTES, LONGEST_GAP, STRIDE};
use crate::config::MAX_ACK_DELAY;

/// A bare acknowledgement is no longer than this.
const ACK_BYTES: usize = 72;

#[derive(Default)]
pub(crate) struct AckWait {
    last_sent: Time,
    /// The first and the last of the latest packets of data with no long gap between them.
    run: (Time, Time),
    /// Until when the console's acknowledgements may be a stride apart.
    coasting_until: Time,
}

impl AckWait {
    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        if bytes >= DATA_BYTES {
            self.run = (if now - self.run.1 > 2 * LONGEST_GAP { now } else { self.run.0 }, now);
        }
        if bytes > ACK_BYTES {
            self.last_sent = now;
        }
    }

    /// Returns whether to tell the console that the controller coasts for `time`. Small fetches come
    /// in short runs, which would only have the acknowledgement of their last packet put off.
    pub fn coast(&mut self, now: Time, time: Duration, round_trip: Duration) -> bool {
        let is_steady = self.run.1 - self.run.0 > time;
        if is_steady {
            self.coasting_until = now + time + round_trip;
        }
        is_steady
    }

    /// When to run a timer of QUIC's. One that is past the usual time for an acknowledgement is a
    /// probe's, and allows for the console's wait for more data.
    pub fn timer(&self, at: Time, round_trip: Duration) -> Time {
        let due = self.last_sent + round_trip + MAX_ACK_DELAY;
        if self.last_sent < self.coasting_until && at > due {
            at.max(due + LONGEST_GAP)
        } else {
            at
        }
    }

    /// How much longer than usual the next acknowledgement may take after the last.
    pub fn allowance(&self, now: Time) -> Duration {
        if now < self.coasting_until + LONGEST_GAP { STRIDE } else { Duration::ZERO }
    }
}

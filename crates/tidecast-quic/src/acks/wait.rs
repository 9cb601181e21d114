//! When an edge lets an acknowledgement wait, and how it keeps that time from QUIC.
//!
//! QUIC would take the wait for a loss, and then for a long round trip. So each connection has a
//! clock of its own, which stops when the acknowledgement would have been due. It goes on at the
//! next packet either way. If the console's shows that something was lost, QUIC repeats it as usual.

use std::mem;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::{DATA_BYTES, LONGEST_GAP, LONGEST_HOLD, STRIDE};
use crate::config::MAX_ACK_DELAY;

/// The most bytes whose acknowledgement may wait. The edge holds them in memory meanwhile.
const MOST_BYTES: u64 = 24 << 10;
/// A packet that comes within this much more than the least round trip may have crossed the edge's
/// last. A console repeats a request no sooner, since it allows for `MAX_ACK_DELAY`.
const CROSSING: Duration = Duration::from_millis(20);
/// A bare acknowledgement is no longer than this.
const ACK_BYTES: usize = 72;

#[derive(Default)]
pub(crate) struct AckWait {
    /// Whether the console has said that it can wait for what is lost to be noticed.
    pub is_allowed: bool,
    /// Whether a request has been read, and not yet acknowledged. Control messages then share a
    /// packet with that acknowledgement, so the console notices at once if they are lost.
    pub is_answering: bool,
    /// Bytes of control messages and of data that have been queued since the last flight ended.
    queued: (usize, usize),
    /// Bytes of those flights that are not acknowledged, and whether any lacked `AckLater`.
    in_flight: u64,
    is_pressing: bool,
    /// Whether the last flight ended in `AckLater`, and whether any of it has gone.
    is_waiting: bool,
    has_gone: bool,
    last_sent: Time,
    /// When, by the connection's clock, the first packet went whose acknowledgement is waiting.
    first_waiting: Option<Time>,
    /// When that clock stops, and how far it is behind from earlier stops.
    stops_at: Option<Time>,
    behind: Duration,
    /// The first and the last of the latest packets of data with no long gap between them.
    run: (Time, Time),
    /// Until when the console's acknowledgements may be a stride apart.
    coasting_until: Time,
}

impl AckWait {
    pub fn queue_control(&mut self, bytes: usize) {
        self.queued.0 += bytes;
        self.is_pressing |= !self.is_answering;
    }

    pub fn queue_data(&mut self, bytes: usize) {
        self.queued.1 += bytes;
    }

    /// Something is queued that must be acknowledged promptly.
    pub fn press(&mut self) {
        self.is_pressing = true;
    }

    /// Ends a flight, and returns whether to put `AckLater` on the control stream, and on the data stream.
    pub fn end_flight(&mut self, now: Time, room: impl FnOnce() -> u64) -> (bool, bool) {
        let (control, data) = mem::take(&mut self.queued);
        self.is_answering = false;
        if control + data > 0 {
            self.in_flight += (control + data) as u64;
            self.is_pressing |= !self.is_allowed || self.in_flight > room().min(MOST_BYTES);
            (self.is_waiting, self.has_gone) = (true, false);
        }
        if self.is_pressing || self.stops_at.is_some_and(|stop| now >= stop + LONGEST_HOLD) {
            self.end_wait(now);
        }
        (self.is_waiting && control > 0, self.is_waiting && data > 0)
    }

    pub fn on_sent(&mut self, now: Time, bytes: usize, round_trip: Duration) {
        if bytes >= DATA_BYTES {
            self.run = (if now - self.run.1 > 2 * LONGEST_GAP { now } else { self.run.0 }, now);
        }
        if !mem::replace(&mut self.has_gone, true) || bytes > ACK_BYTES {
            self.restart_clock(now);
            self.last_sent = now;
            if self.is_waiting {
                self.first_waiting.get_or_insert(now - self.behind);
                self.stops_at = Some(now + round_trip + MAX_ACK_DELAY);
            }
        }
    }

    /// Notes a packet before QUIC sees it.
    pub fn on_arrival(&mut self, arrived: Time, least_round_trip: impl FnOnce() -> Duration) {
        if self.stops_at.is_some() && arrived - self.last_sent > least_round_trip() + CROSSING {
            self.end_wait(arrived);
        }
    }

    /// Notes what an acknowledgement has left in flight.
    pub fn on_ack(&mut self, now: Time, in_flight: u64) {
        (self.in_flight, self.first_waiting) = (in_flight, None);
        if in_flight == 0 && self.has_gone && self.queued == (0, 0) {
            self.is_pressing = false;
            self.end_wait(now);
        }
    }

    /// Returns whether to tell the console that the controller coasts for `time`. Repair comes in
    /// short runs, which would only have the acknowledgement of their last packet put off.
    pub fn coast(&mut self, now: Time, time: Duration, round_trip: Duration) -> bool {
        let is_steady = self.run.1 - self.run.0 > time;
        if is_steady {
            self.coasting_until = now + time + round_trip;
        }
        is_steady
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// What the connection's clock reads.
    pub fn clock(&self, now: Time) -> Time {
        self.stops_at.map_or(now, |stop| stop.min(now)) - self.behind
    }

    /// When that clock will read `time`.
    pub fn real_time(&self, time: Time) -> Time {
        let at = time + self.behind;
        self.stops_at.filter(|stop| at > *stop).map_or(at, |stop| at.max(stop + LONGEST_HOLD))
    }

    /// When to run a timer of QUIC's. One that is past the usual time for an acknowledgement is a
    /// probe's, and allows for the console's wait for more data.
    pub fn timer(&self, time: Time, round_trip: Duration) -> Time {
        let (at, due) = (self.real_time(time), self.last_sent + round_trip + MAX_ACK_DELAY);
        if self.last_sent < self.coasting_until && at > due {
            at.max(due + LONGEST_GAP)
        } else {
            at
        }
    }

    /// How much longer than usual the next acknowledgement may take after the last.
    pub fn allowance(&self, now: Time) -> Duration {
        let waited = self.first_waiting.map(|first| self.last_sent - self.behind - first);
        let stride = (now < self.coasting_until + LONGEST_GAP).then_some(STRIDE);
        stride.max(waited).unwrap_or_default()
    }

    fn end_wait(&mut self, now: Time) {
        self.restart_clock(now);
        self.is_waiting = false;
    }

    fn restart_clock(&mut self, now: Time) {
        self.behind += self.stops_at.take().map_or(Duration::ZERO, |stop| now - stop);
    }
}

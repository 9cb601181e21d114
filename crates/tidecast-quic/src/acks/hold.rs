//! How long a console holds an acknowledgement.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::{DATA_BYTES, LONGEST_GAP, LONGEST_HOLD, STRIDE};
use crate::config::MAX_ACK_DELAY;

#[derive(Default)]
pub(crate) struct AckHold {
    coasting_until: Time,
    /// When the last packet of data came, the usual time between two, and how long to wait for the next.
    last_data: Time,
    gap: Duration,
    data_until: Time,
    last_sent: Time,
    last_heard: Time,
    /// Whether the last packet ended in `AckLater`.
    is_waived: bool,
    /// Frames sent that the edge must acknowledge, and whether it has yet to.
    requests: u64,
    is_owed: bool,
}

impl AckHold {
    /// `in_flight` is what the packet left unacknowledged, if it acknowledged anything.
    pub fn on_packet(&mut self, arrived: Time, bytes: usize, in_flight: Option<u64>) {
        (self.last_heard, self.is_waived) = (arrived, false);
        self.is_owed &= in_flight != Some(0);
        if bytes < DATA_BYTES {
            return;
        }
        self.gap = (7 * self.gap + (arrived - self.last_data).min(LONGEST_GAP)) / 8;
        self.last_data = arrived;
        // It acknowledges just as a packet comes, so the edge still measures true round trips.
        self.data_until = arrived;
        if arrived < self.coasting_until.min(self.last_sent + STRIDE) {
            self.data_until += (3 * self.gap).clamp(MAX_ACK_DELAY, LONGEST_GAP);
        }
    }

    pub fn on_coasting(&mut self, time: Duration) {
        self.coasting_until = self.last_heard + time;
    }

    /// Notes whether everything that was just read ended in `AckLater`.
    pub fn on_read(&mut self, is_waived: bool) {
        self.is_waived = is_waived;
    }

    pub fn on_sent(&mut self, now: Time, requests: u64) {
        self.last_sent = now;
        self.is_owed |= std::mem::replace(&mut self.requests, requests) < requests;
    }

    /// No timer runs before this. QUIC shows only its earliest, so the hold is short while another
    /// may have to repeat a request.
    pub fn until(&self) -> Time {
        if self.is_waived && !self.is_owed {
            self.last_heard + LONGEST_HOLD
        } else {
            self.data_until
        }
    }
}

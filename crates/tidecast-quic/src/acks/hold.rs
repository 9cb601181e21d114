//! How long a console holds an acknowledgement.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::bounds::{DATA_BYTES, LONGEST_GAP, STRIDE};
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
}

impl AckHold {
    pub fn on_packet(&mut self, arrived: Time, bytes: usize) {
        self.last_heard = arrived;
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

    pub fn on_sent(&mut self, now: Time) {
        self.last_sent = now;
    }

    /// No timer runs before this.
    pub fn until(&self) -> Time {
        self.data_until
    }
}

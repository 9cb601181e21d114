//! Does for a [summary](crate::summary) what `Monitor::note` does for a packet.

use super::{Monitor, is_full};
use crate::path::window::Sample;
use crate::summary::Slice;

impl Monitor {
    pub fn note_slices(&mut self, slices: &[Slice]) {
        for &Slice { ref during, delay: lateness, received, lost, train_speed } in slices {
            let at = during.start;
            self.note_delay(at, lateness);
            (self.last_arrival, self.told_train_speed) = (during.end, train_speed);
            let open = self.open.get_or_insert(Sample::new(at, lateness));
            if lateness < open.lateness {
                (open.at, open.lateness) = (at, lateness);
            }
            open.sent = open.sent.saturating_add(received).saturating_add(lost);
            open.received += received;
            if let Some(sample) = self.open.take_if(|open| is_full(open, during.end)) {
                self.close(sample);
            }
        }
        self.expire();
    }
}

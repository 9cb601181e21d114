//! When each key epoch starts and ends, by the console's own clock.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::packet::Opener;
use tidecast_wire::time::{FleetTime, Time};

/// Each sample is trusted a little less than the next, since the two clocks drift apart.
const DRIFT: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Keyring {
    /// One moment on both clocks.
    anchor: (Time, FleetTime),
    epochs: BTreeMap<u64, (Time, Time)>,
}

impl Keyring {
    /// Sets the fleet's clock from a new connection. It may have jumped in an outage.
    pub fn anchor(&mut self, now: Time, fleet_now: FleetTime) {
        self.anchor = (now, fleet_now);
    }

    /// A message can only be late, so the reading that puts the fleet furthest on is the best.
    pub fn refine(&mut self, now: Time, fleet_then: FleetTime) {
        self.anchor = (now, fleet_then.max(self.fleet_time(now) - DRIFT));
    }

    pub fn fleet_time(&self, now: Time) -> FleetTime {
        self.anchor.1 + (now - self.anchor.0)
    }

    /// Returns when the epoch starts.
    pub fn note_epoch(&mut self, sequence: u64, start: FleetTime, end: FleetTime) -> Time {
        let (local, fleet) = self.anchor;
        let to_local = |time: FleetTime| local + (time - fleet) - (fleet - time);
        // A fleet restored from backups counts again from an earlier number.
        let start_here = to_local(start);
        self.epochs.retain(|known, (began, _)| *known < sequence || *began > start_here);
        self.epochs.insert(sequence, (to_local(start), to_local(end)));
        if self.epochs.len() > Opener::MAX_KEYS {
            self.epochs.pop_first();
        }
        start_here
    }

    /// An epoch's start and end.
    pub fn span(&self, sequence: u64) -> Option<(Time, Time)> {
        self.epochs.get(&sequence).copied()
    }

    /// The oldest epoch that had not ended by `then`.
    pub fn oldest_in_use(&self, then: Time) -> Option<u64> {
        self.epochs.iter().find(|(_, (_, end))| *end > then).map(|(sequence, _)| *sequence)
    }
}

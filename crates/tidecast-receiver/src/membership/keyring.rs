//! When each key epoch starts and ends, by the console's own clock.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::packet::Opener;
use tidecast_wire::time::{FleetTime, Time};

/// Each sample is trusted a little less than the next, since the two clocks drift apart.
const DRIFT: Duration = Duration::from_millis(1);

/// One key epoch.
#[derive(Clone, Copy)]
pub(crate) struct Epoch {
    /// Its packets are due from this time on the fleet's clock.
    pub start: FleetTime,
    pub starts: Time,
    pub ends: Time,
}

#[derive(Default)]
pub(crate) struct Keyring {
    /// One moment on both clocks.
    anchor: (Time, FleetTime),
    epochs: BTreeMap<u64, Epoch>,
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

    /// Takes in a reading that is at most this old. It moves the clock only if that has jumped in an outage.
    pub fn bound(&mut self, now: Time, fleet_then: FleetTime, age: Duration) {
        self.anchor = (now, self.fleet_time(now).clamp(fleet_then, fleet_then + age));
    }

    fn fleet_time(&self, now: Time) -> FleetTime {
        self.anchor.1 + (now - self.anchor.0)
    }

    pub fn note_epoch(&mut self, sequence: u64, start: FleetTime, end: FleetTime) {
        let (local, fleet) = self.anchor;
        let to_local = |time: FleetTime| local + (time - fleet) - (fleet - time);
        let epoch = Epoch { start, starts: to_local(start), ends: to_local(end) };
        // A fleet restored from backups counts again from an earlier number.
        self.epochs.retain(|known, later| *known < sequence || later.starts > epoch.starts);
        self.epochs.insert(sequence, epoch);
        if self.epochs.len() > Opener::MAX_KEYS {
            self.epochs.pop_first();
        }
    }

    /// The milliseconds of epochs since epoch 0 began, by which sweeps go.
    pub fn elapsed(&self, now: Time) -> Option<u128> {
        let (sequence, epoch) = self.epochs.iter().rfind(|(_, epoch)| epoch.starts <= now)?;
        Some(u128::from(*sequence) * EPOCH_LENGTH.as_millis() + (now - epoch.starts).as_millis())
    }

    pub fn epoch(&self, sequence: u64) -> Option<Epoch> {
        self.epochs.get(&sequence).copied()
    }
}

//! The time of day, for tokens and release times: the median of the edges' wall clocks.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How long a reading of this edge's own wall clock is carried forward by the boot clock.
const OWN_READING_LASTS: Duration = Duration::from_millis(200);
/// How long a silent edge's last reading counts.
const PEER_READING_LASTS: Duration = Duration::from_secs(60);

pub struct WallClock {
    config: EdgeConfig,
    /// Each edge's last reading since 1970, and when it was taken.
    readings: Mutex<BTreeMap<EdgeId, (Duration, Time)>>,
}

impl WallClock {
    pub fn new(config: EdgeConfig) -> Self {
        Self { config, readings: Mutex::default() }
    }

    /// This edge's own wall clock, since 1970.
    pub fn own(&self, now: Time) -> Duration {
        let last = self.readings.lock().unwrap().get(&self.config.id).copied();
        if let Some((wall, taken)) = last.filter(|(_, taken)| now - *taken < OWN_READING_LASTS) {
            return wall + (now - taken);
        }
        let wall = self.config.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.hear(self.config.id, wall, now);
        wall
    }

    pub fn hear(&self, edge: EdgeId, wall: Duration, now: Time) {
        self.readings.lock().unwrap().insert(edge, (wall, now));
    }

    pub fn median(&self, now: Time) -> SystemTime {
        let own = self.own(now);
        let mut walls: Vec<_> = (self.readings.lock().unwrap().values())
            .filter(|(_, taken)| now - *taken < PEER_READING_LASTS)
            .map(|(wall, taken)| *wall + (now - *taken))
            .collect();
        walls.sort_unstable();
        // Of an even number, anything between the middle two is a median.
        UNIX_EPOCH + own.clamp(walls[(walls.len() - 1) / 2], walls[walls.len() / 2])
    }
}

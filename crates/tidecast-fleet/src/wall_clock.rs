//! The time of day, for tokens and release times: the median of the edges' wall clocks.
//!
//! Of two middle values the earlier counts, because a clock that is ahead breaks an embargo and refuses
//! good tokens, and one that is behind only delays. An edge that has gone silent still counts, with its
//! last reading carried forward, so that it can settle a dispute between two that are left.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How long a reading of this edge's own wall clock is carried forward by the boot clock.
const OWN_READING_LASTS: Duration = Duration::from_millis(200);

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

    /// Forgets the other edges, but for those to keep.
    pub fn retain(&self, keep: impl Fn(EdgeId) -> bool) {
        self.readings.lock().unwrap().retain(|edge, _| *edge == self.config.id || keep(*edge));
    }

    pub fn has_heard_another(&self) -> bool {
        self.readings.lock().unwrap().keys().any(|edge| *edge != self.config.id)
    }

    pub fn median(&self, now: Time) -> SystemTime {
        self.own(now);
        let mut walls: Vec<_> = (self.readings.lock().unwrap().values())
            .map(|(wall, taken)| *wall + (now - *taken))
            .collect();
        walls.sort_unstable();
        UNIX_EPOCH + walls[(walls.len() - 1) / 2]
    }

    /// How far this edge's own clock is ahead of the median, in whole seconds.
    pub fn seconds_ahead(&self, now: Time) -> i64 {
        let median = self.median(now).duration_since(UNIX_EPOCH).unwrap_or_default();
        (self.own(now).as_secs_f64() - median.as_secs_f64()) as i64
    }
}

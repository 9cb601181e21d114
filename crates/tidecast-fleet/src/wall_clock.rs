//! The time of day, for tokens and release times: the median of the edges' wall clocks.
//!
//! An edge that has gone silent still counts, with its last reading carried forward, so that it can settle
//! a dispute between two that are left. An edge that restarts has lost that reading, and takes the median
//! of one that has not. If no edge can settle it, the time is known only to lie between the middle clocks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How long a reading of this edge's own wall clock is carried forward by the boot clock.
const OWN_READING_LASTS: Duration = Duration::from_millis(200);
/// Two clocks that are closer than this agree.
const AGREEMENT: Duration = Duration::from_secs(1);

pub struct WallClock {
    config: EdgeConfig,
    /// Each edge's last reading, and when it was taken.
    readings: Mutex<BTreeMap<EdgeId, (WallReading, Time)>>,
}

/// What an edge says of the time of day, since 1970.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WallReading {
    pub own: Duration,
    /// The median, if the edge has heard three clocks or more and they settle it.
    pub settled: Option<Duration>,
}

impl WallClock {
    pub fn new(config: EdgeConfig) -> Self {
        Self { config, readings: Mutex::default() }
    }

    pub fn reading(&self, now: Time) -> WallReading {
        let (own, clocks) = (self.own(now), self.sorted(now, |reading| Some(reading.own)));
        let (earlier, later) = middle(&clocks);
        let is_settled = clocks.len() > 2 && later - earlier < AGREEMENT;
        WallReading { own, settled: is_settled.then_some(earlier) }
    }

    pub fn hear(&self, edge: EdgeId, reading: WallReading, now: Time) {
        self.readings.lock().unwrap().insert(edge, (reading, now));
    }

    /// Forgets the other edges, but for those to keep.
    pub fn retain(&self, keep: impl Fn(EdgeId) -> bool) {
        self.readings.lock().unwrap().retain(|edge, _| *edge == self.config.id || keep(*edge));
    }

    pub fn has_heard_another(&self) -> bool {
        self.readings.lock().unwrap().keys().any(|edge| *edge != self.config.id)
    }

    /// The earliest and the latest that the time can be. They differ only if nothing settles a dispute.
    pub fn bounds(&self, now: Time) -> RangeInclusive<SystemTime> {
        self.own(now);
        let (mut earlier, mut later) = middle(&self.sorted(now, |reading| Some(reading.own)));
        if later - earlier >= AGREEMENT
            && let settled @ [_, ..] = &self.sorted(now, |reading| reading.settled)[..]
        {
            (earlier, later) = middle(settled);
        }
        UNIX_EPOCH + earlier..=UNIX_EPOCH + later
    }

    /// The earlier bound.
    pub fn median(&self, now: Time) -> SystemTime {
        *self.bounds(now).start()
    }

    /// How far this edge's own clock is ahead of the median, in whole seconds.
    pub fn seconds_ahead(&self, now: Time) -> i64 {
        let median = self.median(now).duration_since(UNIX_EPOCH).unwrap_or_default();
        (self.own(now).as_secs_f64() - median.as_secs_f64()) as i64
    }

    fn own(&self, now: Time) -> Duration {
        let last = self.readings.lock().unwrap().get(&self.config.id).copied();
        if let Some((last, taken)) = last.filter(|(_, taken)| now - *taken < OWN_READING_LASTS) {
            return last.own + (now - taken);
        }
        let own = self.config.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.hear(self.config.id, WallReading { own, settled: None }, now);
        own
    }

    /// One part of each edge's reading, carried forward to `now`.
    fn sorted(&self, now: Time, part: fn(&WallReading) -> Option<Duration>) -> Vec<Duration> {
        let mut times: Vec<_> = (self.readings.lock().unwrap().values())
            .filter_map(|(reading, taken)| Some(part(reading)? + (now - *taken)))
            .collect();
        times.sort_unstable();
        times
    }
}

fn middle(sorted: &[Duration]) -> (Duration, Duration) {
    (sorted[(sorted.len() - 1) / 2], sorted[sorted.len() / 2])
}

//! The time of day, for tokens and release times: the median of the edges' wall clocks.
//!
//! Each edge remembers the last time that was settled, and carries it forward until its machine restarts.
//! An edge that has gone silent counts for the median of those memories, whatever its own clock said, and that
//! also decides between two middle clocks that disagree. An edge's own memory is not enough, since a pause or
//! a slew moves it along with the wall clock. If the memories disagree too, or there are none,
//! the time is known only to lie between the middle clocks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How long a reading of this edge's own wall clock is carried forward by the boot clock.
const OWN_READING_LASTS: Duration = Duration::from_millis(200);
/// Two clocks that are closer than this agree.
const AGREEMENT: Duration = Duration::from_secs(1);
/// A memory is left alone while it is this close to the settled time, so that a slowing clock can't drag it along.
const SLACK: Duration = Duration::from_millis(250);
/// An edge is heard several times in this long, unless it is down or cut off.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// The start of 2026. A late origin keeps the numbers that count from it small.
const ORIGIN: Duration = Duration::from_secs(1_767_225_600);

pub struct WallClock {
    config: EdgeConfig,
    /// Each edge's last reading, and when it was taken.
    readings: Mutex<BTreeMap<EdgeId, (WallReading, Time)>>,
    booted: BootTime,
}

/// When this machine's boot clock read zero, by the last time that was settled. The boot witness keeps it.
pub type BootTime = Arc<Mutex<Option<Duration>>>;

/// What an edge says of the time of day, since 1970.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WallReading {
    pub own: Duration,
    /// The last time that its fleet's clocks settled, carried forward.
    pub settled: Option<Duration>,
}

impl WallClock {
    pub fn new(config: EdgeConfig, booted: BootTime) -> Self {
        Self { config, readings: Mutex::default(), booted }
    }

    pub fn reading(&self, now: Time) -> WallReading {
        self.bounds(now);
        WallReading { own: self.own(now), settled: self.settled(now) }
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
        let settled = self.settled(now);
        // One lock for all of it, so that both bounds come from the same readings.
        let readings = self.readings.lock().unwrap();
        let aged = || readings.values().map(|(reading, taken)| (reading, now - *taken));
        let heard = aged().filter(|(_, age)| *age <= SILENT_AFTER);
        let memories = sorted(heard.filter_map(|(it, age)| Some(it.settled? + age)).chain(settled));
        let remembered = (!memories.is_empty()).then(|| middle(&memories));
        let clocks = <[_; 2]>::from(remembered.unzip()).map(|memory| {
            sorted(
                aged()
                    .map(|(it, age)| memory.filter(|_| age > SILENT_AFTER).unwrap_or(it.own + age)),
            )
        });
        let (mut earlier, mut later) = (middle(&clocks[0]).0, middle(&clocks[1]).1);
        if let Some((first, second)) = remembered.filter(|_| later - earlier >= AGREEMENT) {
            (earlier, later) = (first.clamp(earlier, later), second.clamp(earlier, later));
        }
        // One clock alone settles nothing, or a wrong one would outvote the next that it hears.
        if clocks[0].len() > 1 && later - earlier < AGREEMENT {
            let settled =
                settled.unwrap_or(earlier).clamp(earlier.saturating_sub(SLACK), later + SLACK);
            *self.booted.lock().unwrap() = settled.checked_sub(now.0);
        }
        UNIX_EPOCH + earlier..=UNIX_EPOCH + later
    }

    /// The earlier bound.
    pub fn median(&self, now: Time) -> SystemTime {
        *self.bounds(now).start()
    }

    /// The time by which certificates expire. An edge that hears no other goes by no later time than its own clock.
    /// Otherwise a wrong memory would for ever shut out the edges that could correct it.
    pub fn for_certificates(&self, now: Time) -> SystemTime {
        let is_heard = |(edge, (_, at)): (&EdgeId, &(_, Time))| {
            *edge != self.config.id && now - *at <= SILENT_AFTER
        };
        let hears_another = self.readings.lock().unwrap().iter().any(is_heard);
        let median = self.median(now);
        if hears_another { median } else { median.min(UNIX_EPOCH + self.own(now)) }
    }

    /// The later bound since 2026, for numbers that must not recur after a rollback. It has a limit, so that a clock
    /// which is centuries ahead does not use them up.
    pub fn since_origin(&self, now: Time) -> Duration {
        let elapsed =
            self.bounds(now).end().duration_since(UNIX_EPOCH + ORIGIN).unwrap_or_default();
        elapsed.min(Duration::from_secs(u32::MAX.into()))
    }

    /// How far this edge's own clock is ahead of the further bound, in whole seconds.
    pub fn seconds_ahead(&self, now: Time) -> i64 {
        let [most, least] = <[_; 2]>::from(self.bounds(now).into_inner()).map(|bound| {
            let bound = bound.duration_since(UNIX_EPOCH).unwrap_or_default();
            (self.own(now).as_secs_f64() - bound.as_secs_f64()) as i64
        });
        if most >= -least { most } else { least }
    }

    fn settled(&self, now: Time) -> Option<Duration> {
        self.booted.lock().unwrap().map(|booted| booted + now.0)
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
}

fn sorted(times: impl Iterator<Item = Duration>) -> Vec<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times
}

fn middle(sorted: &[Duration]) -> (Duration, Duration) {
    (sorted[(sorted.len() - 1) / 2], sorted[sorted.len() / 2])
}

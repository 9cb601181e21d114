//! The time of day, for tokens, certificates and release times.
//!
//! The time is no earlier than a majority of the edges' wall clocks have reached, and no later than a majority
//! have yet to pass. An edge that is silent bears out neither bound, even if it has never been heard. With no majority
//! in reach, it takes every clock that is. Each decision takes the safe bound.
//!
//! Each edge also remembers the last time that was settled, and carries it forward by its boot clock. That shows a
//! step of its wall clock, but not a pause or a slew, which move both. So a memory can only speak against its
//! own machine's clock, and never against another's.
//!
//! An edge is current only if it hears as many clocks as make a quorum, or hears another and one of them remembers a
//! settled time. After a reboot, the last settled time still holds up the earlier bound.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::history::roster::{Members, majority};
use crate::number_file;

/// How long a reading of this edge's own wall clock is carried forward by the boot clock.
const OWN_READING_LASTS: Duration = Duration::from_millis(200);
/// Two clocks that are closer than this agree.
const AGREEMENT: Duration = Duration::from_secs(1);
/// An edge is heard several times in this long, unless it is down or cut off.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// The file in `data_dir` that carries the memory to the next process. It names the machine's boot, and lasts no longer.
pub const MEMORY_FILE: &str = "settled-time";
/// The file that holds the last time that was settled, in seconds, through a reboot.
pub const REACHED_FILE: &str = "reached-time";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub struct WallClock {
    config: EdgeConfig,
    /// Each edge's last reading, and when it was taken.
    readings: Mutex<BTreeMap<EdgeId, (WallReading, Time)>>,
    /// When this machine's boot clock read zero, by the last time that was settled.
    booted: Mutex<Option<Duration>>,
    /// What its file says of that.
    saved: Mutex<Option<Duration>>,
    /// How many clocks are most of the edges', and how many are most of the voters'.
    majorities: Mutex<(usize, usize)>,
    /// The last time that was settled, so that a clock which is reset undoes no earlier release.
    reached: Mutex<Duration>,
}

/// What an edge says of the time of day, since 1970.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WallReading {
    pub own: Duration,
    /// The last time that its fleet's clocks settled, carried forward.
    pub settled: Option<Duration>,
}

impl WallReading {
    fn after(self, age: Duration) -> Self {
        Self { own: self.own + age, settled: self.settled.map(|time| time + age) }
    }

    fn remembered(&self) -> Duration {
        self.settled.unwrap_or(self.own)
    }

    /// The one of `clocks` that its memory bears out, or else its own.
    fn vote(&self, clocks: &[Duration]) -> Duration {
        let error = |clock: &Duration| clock.abs_diff(self.remembered());
        let nearest = clocks.iter().copied().min_by_key(error);
        // A short pause does not make up for a long step.
        nearest
            .filter(|clock| error(clock) < AGREEMENT.max(error(&self.own) / 10))
            .unwrap_or(self.own)
    }
}

impl WallClock {
    pub fn new(config: EdgeConfig) -> Self {
        let read = || {
            let text = fs::read_to_string(config.data_dir.join(MEMORY_FILE)).ok()?;
            let millis = text.strip_suffix(&fs::read_to_string(BOOT_ID).ok()?)?.trim().parse();
            millis.ok().map(Duration::from_millis)
        };
        let saved = read();
        let reached = number_file::read(&config.data_dir.join(REACHED_FILE)).unwrap_or(0);
        Self {
            config,
            readings: Mutex::default(),
            booted: saved.into(),
            saved: saved.into(),
            majorities: Mutex::default(),
            reached: Duration::from_secs(reached).into(),
        }
    }

    pub fn count(&self, members: &Members) {
        let voters = members.voters.sets().map(|set| set.len()).max().unwrap_or(0);
        *self.majorities.lock().unwrap() = (majority(members.settled().count()), majority(voters));
    }

    /// An edge that can't write the file only lacks that bound after a restart.
    pub fn save_reached(&self, now: Time) {
        if let Some(time) = self.agreed(now).filter(|_| self.is_borne_out(now)) {
            number_file::write(&self.config.data_dir.join(REACHED_FILE), time.as_secs()).ok();
            *self.reached.lock().unwrap() = Duration::from_secs(time.as_secs());
        }
    }

    /// The time since 1970, unless the bounds are apart.
    pub fn agreed(&self, now: Time) -> Option<Duration> {
        let (earliest, latest) = self.bounds(now).into_inner();
        earliest.duration_since(UNIX_EPOCH).ok().filter(|_| latest < earliest + AGREEMENT)
    }

    pub fn has_unsaved_memory(&self) -> bool {
        let [booted, saved] =
            [&self.booted, &self.saved].map(|it| it.lock().unwrap().unwrap_or_default());
        booted.abs_diff(saved) > AGREEMENT / 10
    }

    /// An edge that can't write the file only lacks the memory after a restart.
    pub fn save_memory(&self) {
        let booted = *self.booted.lock().unwrap();
        let text = booted.zip(fs::read_to_string(BOOT_ID).ok());
        let text = text.map(|(booted, boot)| format!("{} {boot}", booted.as_millis()));
        if fs::write(self.config.data_dir.join(MEMORY_FILE), text.unwrap_or_default()).is_ok() {
            *self.saved.lock().unwrap() = booted;
        }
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

    pub fn hears_another(&self, now: Time) -> bool {
        self.heard(now, SILENT_AFTER).len() > 1
    }

    /// Whether the bounds rest on the clocks of as many edges as make a quorum, or on a memory of those.
    pub fn is_borne_out(&self, now: Time) -> bool {
        let (heard, (_, quorum)) =
            (self.heard(now, SILENT_AFTER), *self.majorities.lock().unwrap());
        heard.len() > 1 && (heard.len() >= quorum || heard.iter().any(|it| it.settled.is_some()))
    }

    /// The earliest and the latest that the time can be.
    pub fn bounds(&self, now: Time) -> RangeInclusive<SystemTime> {
        let (earliest, latest) = self.by_clocks(now);
        UNIX_EPOCH + self.held_up(earliest, latest)..=UNIX_EPOCH + latest
    }

    /// The earliest that the time since 1970 can have been a short while ago.
    pub fn earliest_at(&self, then: Time, now: Time) -> Duration {
        let (earliest, latest) = self.by_clocks(now);
        self.held_up(earliest.saturating_sub(now - then), latest.saturating_sub(now - then))
    }

    /// The earlier bound, which the last settled time holds up.
    fn held_up(&self, earliest: Duration, latest: Duration) -> Duration {
        earliest.max(latest.min(*self.reached.lock().unwrap()))
    }

    fn by_clocks(&self, now: Time) -> (Duration, Duration) {
        let (heard, all) = (self.heard(now, SILENT_AFTER), self.heard(now, Duration::MAX));
        let (own, (most_edges, quorum)) = (heard[0], *self.majorities.lock().unwrap());
        match heard.len() {
            _ if all.len() == 1 => (own.own, own.own),
            // It admits no console now, but must not shut out the edges that it will need.
            1 => borne_out(all.iter().map(WallReading::remembered), majority(all.len())),
            few if few < quorum => borne_out(heard.iter().map(WallReading::remembered), few),
            _ => {
                let needed = most_edges.max(majority(all.len()));
                let (earliest, latest) = by_majority(&heard, needed);
                // Its own clock if that will do, so that one which slows can't drag the memory along.
                let time = if own.own.abs_diff(earliest) < AGREEMENT { own.own } else { earliest };
                *self.booted.lock().unwrap() =
                    time.checked_sub(now.0).filter(|_| latest - earliest < AGREEMENT);
                (earliest, latest)
            }
        }
    }

    /// The time by which certificates expire. An edge that hears no other goes by no later time than its own clock.
    /// Otherwise a wrong memory would for ever shut out the edges that could correct it.
    pub fn for_certificates(&self, now: Time) -> SystemTime {
        let earliest = *self.bounds(now).start();
        if self.hears_another(now) { earliest } else { earliest.min(UNIX_EPOCH + self.own(now)) }
    }

    /// How far this edge's own clock is ahead of the further bound, in whole seconds.
    pub fn seconds_ahead(&self, now: Time) -> i64 {
        let [most, least] = <[_; 2]>::from(self.bounds(now).into_inner()).map(|bound| {
            let bound = bound.duration_since(UNIX_EPOCH).unwrap_or_default();
            (self.own(now).as_secs_f64() - bound.as_secs_f64()) as i64
        });
        if most >= -least { most } else { least }
    }

    /// This edge's reading, and then those of the others that were heard within a span.
    fn heard(&self, now: Time, span: Duration) -> Vec<WallReading> {
        let own = WallReading { own: self.own(now), settled: self.settled(now) };
        let readings = self.readings.lock().unwrap();
        let others =
            readings.iter().filter(|(id, it)| **id != self.config.id && now - it.1 <= span);
        [own].into_iter().chain(others.map(|(_, (it, taken))| it.after(now - *taken))).collect()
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

/// The bounds that so many of the clocks bear out. If those are apart, the edges' votes may narrow them.
fn by_majority(heard: &[WallReading], needed: usize) -> (Duration, Duration) {
    let clocks = Vec::from_iter(heard.iter().map(|reading| reading.own));
    let (earliest, latest) = borne_out(clocks.iter().copied(), needed);
    if latest - earliest < AGREEMENT {
        return (earliest, latest);
    }
    let (first, second) = borne_out(heard.iter().map(|reading| reading.vote(&clocks)), needed);
    (first.clamp(earliest, latest), second.clamp(earliest, latest))
}

/// The latest of some times that so many of them have reached, and the earliest that so many have yet to pass.
fn borne_out(times: impl Iterator<Item = Duration>, needed: usize) -> (Duration, Duration) {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    let needed = needed.clamp(majority(times.len()), times.len());
    (times[times.len() - needed], times[needed - 1])
}

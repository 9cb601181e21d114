//! Whether an edge can vouch that its log was not rolled back while it was down.
//!
//! No file on a disk can show that, since a snapshot puts every sign back too. The [`BootWitness`] can, until the
//! machine restarts. After that a rollback looks just like a power cut, so the edge vouches only if its
//! operator has chosen, by setting `max_outage`, to go by the time since the last write.

use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;

use super::boot_witness::{BootWitness, Stamp, Testimony};
use crate::wall_clock::BootTime;

/// Without `max_outage`, a witness counts for this long. A snapshot with memory would bring back an older one.
const WITNESS_LASTS: Duration = Duration::from_secs(15 * 60);

/// What a log records of its last write. Older formats lack one or both.
#[derive(Clone, Copy, Default)]
pub struct LastWrite {
    /// Since 1970. It stands still while the edge does not vouch, or a second restart would clear an old log.
    pub time: Option<Duration>,
    pub stamp: Option<Stamp>,
}

pub struct Freshness {
    clock: Box<dyn Fn() -> Duration + Send + Sync>,
    max_outage: Option<Duration>,
    witness: BootWitness,
    pub booted: BootTime,
    /// Held while the witness is written, so that it can't outlast a doubt.
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    vouches: bool,
    witness_fails: bool,
}

impl Freshness {
    /// It goes by the edge's own wall clock, so a clock that is always wrong by as much does no harm.
    pub fn of(config: &EdgeConfig) -> Self {
        let (witness, config) = (BootWitness::of(config), config.clone());
        let max_outage = config.max_outage.map(|span| span.0);
        let clock = move || config.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self::new(clock, max_outage, witness)
    }

    pub fn new(
        clock: impl Fn() -> Duration + Send + Sync + 'static,
        max_outage: Option<Duration>,
        witness: BootWitness,
    ) -> Self {
        let (booted, standing) = Default::default();
        Self { clock: Box::new(clock), max_outage, witness, booted, standing }
    }

    /// Judges the log that the edge starts with, unless it is new. Returns what its first write must record.
    pub fn judge(&self, found: Option<LastWrite>) -> LastWrite {
        let (LastWrite { time, stamp }, testimony) =
            (found.unwrap_or_default(), self.witness.read());
        let stamp = match (stamp, testimony) {
            (Some(stamp), Some(Testimony::Synced(synced, booted))) if stamp.includes(synced) => {
                *self.booted.lock().unwrap() = booted;
                Some(stamp)
            }
            _ => None,
        };
        let limit = self.max_outage.unwrap_or(WITNESS_LASTS);
        let doubt = match () {
            () if found.is_none() => None,
            () if stamp.is_none() && testimony.is_some() => {
                Some("is not the one that it last vouched for")
            }
            () if stamp.is_none() && self.max_outage.is_none() => {
                Some("was not last written by this version since the machine started")
            }
            () if time.is_none() => Some("does not say when it was last written"),
            () if time.is_some_and(|time| (self.clock)().abs_diff(time) >= limit) => {
                Some("has not been written for longer than `max_outage`")
            }
            () => None,
        };
        match doubt {
            Some(why) => tracing::warn!("this edge's log {why}, so it may be out of date"),
            None => _ = self.vouch(),
        }
        let stamp = stamp.or_else(|| Some(Stamp { series: rand::random(), writes: 0 }));
        self.after(LastWrite { time, stamp })
    }

    /// What the write after `last` must record.
    pub fn after(&self, last: LastWrite) -> LastWrite {
        LastWrite {
            time: self.vouches().then(&self.clock).or(last.time),
            stamp: last.stamp.map(|stamp| Stamp { writes: stamp.writes + 1, ..stamp }),
        }
    }

    /// Tells the witness of a write. That must come before the write is acknowledged.
    pub fn note_synced(&self, write: &LastWrite) {
        let mut standing = self.standing.lock().unwrap();
        let stamp = write.stamp.filter(|_| standing.vouches);
        let synced = |stamp| Testimony::Synced(stamp, *self.booted.lock().unwrap());
        self.testify(&mut standing, stamp.map_or(Testimony::Doubted, synced));
    }

    /// For a log that has caught up with the fleet. Returns whether that is news.
    pub fn vouch(&self) -> bool {
        !std::mem::replace(&mut self.standing.lock().unwrap().vouches, true)
    }

    pub fn vouches(&self) -> bool {
        self.standing.lock().unwrap().vouches
    }

    /// Whether it vouches, and not perhaps by time alone.
    pub fn is_sure(&self) -> bool {
        self.vouches() && self.max_outage.is_none()
    }

    /// For a machine whose clocks show that it was away for `gap`. It may have been rolled back with its
    /// memory, which is an outage that no process saw. Returns whether the edge stops vouching.
    pub fn doubt_after(&self, gap: Duration) -> bool {
        let mut standing = self.standing.lock().unwrap();
        let doubts = self.max_outage.is_none_or(|limit| gap >= limit);
        if doubts {
            standing.vouches = false;
            self.testify(&mut standing, Testimony::Doubted);
        }
        doubts
    }

    fn testify(&self, standing: &mut Standing, testimony: Testimony) {
        let outcome = self.witness.write(testimony);
        if !std::mem::replace(&mut standing.witness_fails, outcome.is_err())
            && let Err(error) = outcome
        {
            tracing::warn!(%error, "can't write the boot witness, so a restart of this edge will count as a power cut");
        }
    }
}

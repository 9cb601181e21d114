//! Whether an edge can vouch that its log was not rolled back while it was down.
//!
//! No file can show that, since a snapshot of a disk puts every sign back too. Only time can bound it: the
//! log records when it was last written, and a rollback can't have lost more than has happened since.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use tidecast_trust::EdgeConfig;

/// Longer than a server takes to come back from a power cut, and shorter than the age of most backups.
const DEFAULT_MAX_OUTAGE: Duration = Duration::from_secs(15 * 60);

pub struct Freshness {
    clock: Box<dyn Fn() -> Duration + Send + Sync>,
    max_outage: Duration,
    vouches: AtomicBool,
}

impl Freshness {
    /// It goes by the edge's own wall clock, so a clock that is always wrong by as much does no harm.
    pub fn of(config: &EdgeConfig) -> Self {
        let (max_outage, config) = (config.max_outage.map(|span| span.0), config.clone());
        let clock = move || config.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self::new(clock, max_outage.unwrap_or(DEFAULT_MAX_OUTAGE))
    }

    pub fn new(clock: impl Fn() -> Duration + Send + Sync + 'static, max_outage: Duration) -> Self {
        Self { clock: Box::new(clock), max_outage, vouches: AtomicBool::new(false) }
    }

    /// Judges a log that was last written so long after 1970.
    pub fn judge(&self, written: Duration) {
        let age = (self.clock)().abs_diff(written);
        if age < self.max_outage {
            self.vouch();
        } else {
            tracing::warn!(
                age_s = age.as_secs(),
                "this edge has been down for longer than `max_outage`, so its log may be out of date"
            );
        }
    }

    /// For a log that is new, or has caught up with the fleet. Returns whether that is news.
    pub fn vouch(&self) -> bool {
        !self.vouches.swap(true, Relaxed)
    }

    pub fn vouches(&self) -> bool {
        self.vouches.load(Relaxed)
    }

    /// The time to record with a write. An old log keeps its old time, or a second restart would clear it.
    pub fn time_of_write(&self) -> Option<Duration> {
        self.vouches().then(&self.clock)
    }
}

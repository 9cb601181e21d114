//! Keeps the queue in a tunnel short, since refusals and keys can't overtake it.
//!
//! TCP hides its losses, and hands over all that waited for a repair at once. The model takes that
//! for a fast path that acknowledges in batches, and would keep over 10 s of a slow line in flight.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::bbr::INITIAL_WINDOW;

/// No more is in flight than was acknowledged in about this long, besides a first window.
const SPAN: Duration = Duration::from_secs(1);

/// The bytes that were acknowledged lately, as of a time.
#[derive(Clone, Default)]
pub(super) struct TunnelLimit(f64, Time);

impl TunnelLimit {
    pub fn count(&mut self, now: Time, bytes: u64) {
        *self = Self(self.recent(now) + bytes as f64, now);
    }

    pub fn window(&self, now: Time) -> u64 {
        INITIAL_WINDOW + self.recent(now) as u64
    }

    fn recent(&self, now: Time) -> f64 {
        self.0 * (-(now - self.1).div_duration_f64(SPAN)).exp()
    }
}

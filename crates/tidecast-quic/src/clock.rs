//! Converts between the caller's [`Time`] and the `Instant` that quinn wants.

use std::sync::LazyLock;
use std::time::Instant;

use tidecast_wire::time::Time;

/// Stands for time zero. Reading the clock is the only way to make an `Instant`, but only
/// differences are ever used, so the reading has no effect.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn instant(time: Time) -> Instant {
    *ORIGIN + time.0
}

pub(crate) fn time(instant: Instant) -> Time {
    Time(instant - *ORIGIN)
}

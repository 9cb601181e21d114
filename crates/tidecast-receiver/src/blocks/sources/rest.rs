//! For how long a console stays away from a relay that has failed it.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use tidecast_wire::relay::NamedRelay;
use tidecast_wire::time::Time;

use super::RelayFault;

/// A relay that has failed rests about the first time, doubled for each failure in a row, up to about
/// the second. One that is slow or wrong rests that long at once, since only using it shows whether
/// it still is. But a console at its edge loads the backbone, so that returns early to a slow one.
const REST: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(32));
/// On a very slow line a try costs seconds and seldom works, so there is only one in about this long.
const SLOW_LINES_REST: Duration = Duration::from_secs(50);

pub(super) struct Rest {
    pub address: SocketAddr,
    since: Time,
    /// From 0.5 to 1.5, so that a crowd does not come back together.
    pub spread: f32,
    pub fault: RelayFault,
    /// Failures in a row, since it last served well or answered a probe.
    failures: u32,
    /// When it is next asked whether it is back, unless its answer would change nothing.
    pub next_probe: Option<Time>,
    /// When the rest ends, if it has answered.
    pub early_end: Option<Time>,
    /// Whether an answer has ended an earlier rest. A relay whose disk hangs answers every probe.
    has_answered: bool,
}

impl Rest {
    /// `last` is the relay's last rest, if it has not served well since.
    pub fn new(
        now: Time,
        relay: &NamedRelay,
        fault: RelayFault,
        last: Option<&Self>,
        rng: &mut impl Rng,
    ) -> Self {
        let has_answered = last.is_some_and(|it| it.has_answered || it.early_end.is_some());
        Self {
            address: relay.address,
            since: now,
            spread: rng.random_range(0.5..1.5),
            fault,
            failures: 1 + last.filter(|it| it.early_end.is_none()).map_or(0, |it| it.failures),
            next_probe: (fault == RelayFault::Silent && !has_answered).then_some(now),
            early_end: None,
            has_answered,
        }
    }

    pub fn end(&self, is_at_edge: bool) -> Time {
        let is_short = match self.fault {
            RelayFault::Silent | RelayFault::Unavailable => true,
            RelayFault::Slow => is_at_edge,
            RelayFault::Lied => false,
        };
        let short = REST.1.min(REST.0 * (1 << self.failures.saturating_sub(1).min(8)));
        let end = self.since + if is_short { short } else { REST.1 }.mul_f32(self.spread);
        self.early_end.unwrap_or(end)
    }

    pub fn end_on_slow_line(&self) -> Time {
        self.since + SLOW_LINES_REST + REST.0.mul_f32(self.spread)
    }
}

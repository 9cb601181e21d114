//! Holds a connection to its controller's rate. quinn's own pacer only spreads a window over a
//! round trip, and takes no rate.

use std::time::Duration;

use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::time::Time;

/// Datagrams in one batched send, which must stay under 64 KiB.
pub(crate) const MAX_BATCH: usize = 44;
/// A batch may run this far ahead of the rate.
const AHEAD: Duration = Duration::from_millis(1);
/// Time lost to a late thread is made up to this much.
const CATCH_UP: Duration = Duration::from_millis(5);
/// However low the rate, a batch holds up a key or an acknowledgement no longer than this.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Pacing {
    pacer: Pacer,
    /// How much more is made up, for a thread that is known to run late.
    pub delay: Duration,
}

impl Pacing {
    /// How many datagrams of `mtu` bytes may go now, or else when some may.
    pub fn batch(&self, now: Time, rate_bps: u64, mtu: u16) -> Result<usize, Time> {
        if self.pacer.free_at() > now {
            return Err(self.pacer.free_at());
        }
        let credit = (now - self.pacer.free_at()).min(CATCH_UP + self.delay) + AHEAD;
        let bytes = credit.as_secs_f64() * rate_bps as f64 / 8.0;
        Ok((bytes as usize / usize::from(mtu)).clamp(2, MAX_BATCH))
    }

    pub fn on_sent(&mut self, now: Time, rate_bps: u64, bytes: usize) {
        let cost = time_to_send(8 * bytes as u64, rate_bps);
        self.pacer.spend(now, cost.min(LONGEST_PAUSE), CATCH_UP + self.delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 1 Mbit/s that is sent by a thread that runs once in so many milliseconds.
    fn share_sent(gap: usize) -> f64 {
        let (mut pacing, mut bytes) = (Pacing::default(), 0);
        pacing.delay = Duration::from_millis(gap as u64);
        for now in (1000..11_000).step_by(gap).map(|it| Time(Duration::from_millis(it))) {
            while let Ok(datagrams) = pacing.batch(now, 1_000_000, 1200) {
                pacing.on_sent(now, 1_000_000, 1200 * datagrams);
                bytes += 1200 * datagrams;
            }
        }
        8.0 * bytes as f64 / 10e6
    }

    #[test]
    fn a_thread_that_runs_every_70_ms_keeps_its_rate() {
        let shares = [2, 70].map(share_sent);
        assert!(shares.iter().all(|share| (0.98..1.02).contains(share)), "{shares:?}");
    }
}

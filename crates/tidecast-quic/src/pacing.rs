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
pub(crate) struct Pacing(Pacer);

impl Pacing {
    /// How many datagrams of `mtu` bytes may go now, or else when some may.
    pub fn batch(&self, now: Time, rate_bps: u64, mtu: u16) -> Result<usize, Time> {
        if self.0.free_at() > now {
            return Err(self.0.free_at());
        }
        let credit = (now - self.0.free_at()).min(CATCH_UP) + AHEAD;
        let bytes = credit.as_secs_f64() * rate_bps as f64 / 8.0;
        Ok((bytes as usize / usize::from(mtu)).clamp(2, MAX_BATCH))
    }

    pub fn on_sent(&mut self, now: Time, rate_bps: u64, bytes: usize) {
        let cost = time_to_send(8 * bytes as u64, rate_bps);
        self.0.spend(now, cost.min(LONGEST_PAUSE), CATCH_UP);
    }
}

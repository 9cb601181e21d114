//! Tells a member that lags from an edge that is not hearing its members.
//!
//! A member that does not confirm a key has usually gone. When many don't, their confirmations are
//! more likely being lost on the way, and taking them off their channels would only add to the load.

use std::mem;
use std::time::Duration;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::time::Time;

/// Lagging is widespread when more than one member in this many does it, and two at least.
const FEW: usize = 10;
/// How long after that members are still excused, as their confirmations catch up.
const EXCUSE: Duration = EPOCH_LENGTH.saturating_mul(2);

/// Counts members, and those that are late with a confirmation, in each sweep of a session table.
#[derive(Default)]
pub(super) struct Laggards {
    members: usize,
    late: usize,
    excused_until: Time,
}

impl Laggards {
    pub fn count(&mut self, late: bool) {
        self.members += 1;
        self.late += usize::from(late);
    }

    pub fn end_sweep(&mut self, now: Time) {
        if mem::take(&mut self.late) > (mem::take(&mut self.members) / FEW).max(1) {
            self.excuse(now);
        }
    }

    /// Members are late through no fault of their own, as when they have been told to hold off.
    pub fn excuse(&mut self, now: Time) {
        self.excused_until = now + EXCUSE;
    }

    pub fn are_excused(&self, now: Time) -> bool {
        now < self.excused_until
    }
}

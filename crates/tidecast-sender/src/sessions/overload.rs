//! What follows from a shard's having been full for a while.

use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::base::tuning::{DEAFNESS_DOUBTED, LASTING_OVERLOAD, SENDING_AWAY, SWEEP};

#[derive(Default)]
pub(super) struct Overload {
    since: Option<Time>,
    doubts_deafness_until: Time,
    invitations: Pacer,
}

impl Overload {
    pub fn note(&mut self, now: Time, is_full: bool) {
        self.since = is_full.then(|| self.since.unwrap_or(now));
        if is_full {
            self.doubts_deafness_until = now + DEAFNESS_DOUBTED;
        }
    }

    /// Whether a missing acknowledgement may be one that the shard did not read, and so says nothing of a link.
    pub fn doubts_deafness(&self, now: Time) -> bool {
        now < self.doubts_deafness_until
    }

    pub fn has_lasted(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since >= LASTING_OVERLOAD)
    }

    /// Whether one more of so many consoles may be invited to another edge. If so, that is counted.
    pub fn afford_invitation(&mut self, now: Time, consoles: usize) -> bool {
        self.invitations.try_spend(now, SENDING_AWAY / consoles as u32, SWEEP)
    }
}

//! A limit on the packets that an edge's port takes, as a full network card or host would set.

use super::{MILLISECOND, Nanos, SECOND};
use crate::change::{Changes, Conditions};

/// How far ahead of its rate the port may get, as a receive ring lets it.
const SLACK: Nanos = 20 * MILLISECOND;

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub changes: Changes,
    busy_until: Nanos,
}

impl Throttle {
    pub fn admits(&mut self, at: Nanos) -> bool {
        let Some(rate) =
            self.changes.applied_to(Conditions::normal(0.0, 1.0)).max_packets_per_second
        else {
            self.busy_until = 0;
            return true;
        };
        let admits = rate > 0.0 && self.busy_until <= at + SLACK;
        if admits {
            self.busy_until =
                self.busy_until.max(at).saturating_add((SECOND as f64 / rate) as Nanos);
        }
        admits
    }
}

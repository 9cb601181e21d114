//! The network model. It has no sockets and reads no clock: packets come with times, and leave with later ones.

pub(crate) mod air;
mod codel;
pub(crate) mod drive;
pub(crate) mod egress;
mod fair_queue;
pub(crate) mod gateway;
pub(crate) mod group_stats;
#[cfg(test)]
mod home_tests;
pub(crate) mod household;
pub(crate) mod line;
mod link;
pub(crate) mod link_tree;
mod loss;
mod lower_effort;
pub(crate) mod neighbourhood;
mod pipe;
mod queue;
pub(crate) mod shared_links;
#[cfg(test)]
mod sharing_tests;
mod spells;
#[cfg(test)]
mod tests;
pub(crate) mod throttle;
pub(crate) mod timers;
mod traffic;
mod way_home;

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds, of this host's `CLOCK_BOOTTIME` or as a span. The hot path can't afford `Duration`'s arithmetic.
pub(crate) type Nanos = u64;

pub(crate) const MILLISECOND: Nanos = 1_000_000;
pub(crate) const SECOND: Nanos = 1000 * MILLISECOND;

pub(crate) fn nanos(span: Duration) -> Nanos {
    span.as_nanos() as Nanos
}

/// What a UDP payload takes on a link, with its IPv4 and UDP headers.
pub(crate) fn ip_bytes(payload: usize) -> u64 {
    payload as u64 + 28
}

/// When a packet reaches some point of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub at: Nanos,
    /// How much of its delay so far was the host's doing and not the model's.
    pub held_up: Nanos,
}

impl Moment {
    pub fn on_time(at: Nanos) -> Self {
        Self { at, held_up: 0 }
    }
}

/// What becomes of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Arrives(Nanos),
    /// A queue had no room for it, or it did not cross the air.
    Dropped,
    Lost,
}

/// Turns this host's times into seconds of Unix time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Calendar {
    pub boot: Nanos,
}

impl Calendar {
    pub fn second(self, at: Nanos) -> u64 {
        (self.boot + at) / SECOND
    }
}

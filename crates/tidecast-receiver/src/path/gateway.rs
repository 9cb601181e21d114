//! What a console has learnt of its home gateway, which tells it nothing.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::LineMemory;
use crate::tuning::{DOUBT, GROUPS, SILENCE, SLOW_LEAVE};

/// A join's message is repeated within a second (RFC 3376, section 8.11), so it may take three
/// tries to tell a very small gateway from a lossy one.
const SMALL_GATEWAY_TRIES: u32 = 3;

/// A join that takes longer has been lost and repeated.
const SLOWEST_JOIN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Gateway {
    /// Whether leaves take effect at once, if that has shown.
    pub leaves_fast: Option<bool>,
    /// Whether the sender has just paused or a link is full. The relief that follows is like a leave's.
    pub is_masked: bool,
    /// How long the last three joins took, the latest first, and when that one was made.
    join_delays: [Duration; 3],
    timed_join: Option<Time>,
    /// The most groups that have delivered at once.
    proven_groups: usize,
    /// The groups that it seems to have room for, and when that is doubted.
    limit: (usize, Time),
    failures: u32,
}

impl Gateway {
    pub fn recall(&mut self, now: Time, memory: &LineMemory) {
        self.leaves_fast = memory.leaves_fast;
        self.join_delays = [Duration::from_millis(memory.join_ms.into()).min(SLOWEST_JOIN); 3];
        if let Some(groups) = memory.groups {
            self.limit = (usize::from(groups).clamp(GROUPS.1, GROUPS.0), now + 4 * DOUBT);
        }
    }

    /// Adds what it has learnt to a `memory` of the line.
    pub fn remember(&self, memory: LineMemory) -> LineMemory {
        let is_limited = self.is_small() && self.proven_groups <= self.limit.0;
        LineMemory {
            leaves_fast: self.leaves_fast,
            join_ms: self.join_delay().as_millis() as u16,
            groups: is_limited.then_some(self.limit.0 as u8),
            ..memory
        }
    }

    pub fn max_groups(&self, now: Time) -> usize {
        if now < self.limit.1 { self.limit.0 } else { GROUPS.0 }
    }

    /// Whether it has ever refused a group.
    pub fn is_small(&self) -> bool {
        self.limit.0 > 0
    }

    /// How long a group goes on loading the line after a leave. The mistake of waiting is the cheaper.
    pub fn leave_delay(&self) -> Duration {
        if self.leaves_fast == Some(true) { self.lag() } else { SLOW_LEAVE.max(self.lag()) }
    }

    /// How long it takes to act on any message, if that is far longer than a round trip.
    pub fn lag(&self) -> Duration {
        Some(self.join_delay()).filter(|it| *it > SILENCE).unwrap_or_default()
    }

    /// A leave seemed fast or slow. Congestion may end or begin by chance just after one, so a single leave only casts doubt on the opposite.
    pub fn left(&mut self, was_fast: bool) {
        if !(was_fast && self.is_masked) {
            self.leaves_fast = Some(was_fast).filter(|_| self.leaves_fast != Some(!was_fast));
        }
    }

    /// Whether a join that was made after this time has brought packets.
    pub fn has_joined_since(&self, time: Time) -> bool {
        self.timed_join > Some(time)
    }

    /// How long a join may bring nothing.
    pub fn patience(&self) -> Duration {
        SILENCE.max(self.join_delays[0].max(self.join_delay()) * 2)
    }

    /// The usual one. A lost message is repeated, and a group that was still coming needs none.
    fn join_delay(&self) -> Duration {
        let mut delays = self.join_delays;
        *delays.select_nth_unstable(1).1
    }

    /// The join that was `made` then took `delay`, and so `delivering` groups now deliver.
    pub fn join_worked(&mut self, (delay, made): (Duration, Time), delivering: usize) {
        let ([latest, before, _], delay) = (self.join_delays, delay.min(SLOWEST_JOIN));
        match self.timed_join {
            None => self.join_delays = [delay, delay, before],
            Some(timed) if made > timed => self.join_delays = [delay, latest, before],
            Some(_) => {}
        }
        self.timed_join = self.timed_join.max(Some(made));
        if delivering > self.proven_groups {
            (self.proven_groups, self.failures) = (delivering, 0);
        }
    }

    /// A join that would have made `groups` groups brought nothing, while others delivered.
    pub fn join_failed(&mut self, now: Time, groups: usize, followed_a_leave: bool) {
        if groups <= self.proven_groups {
            // The group that was left must have kept its place.
            self.leaves_fast = self.leaves_fast.filter(|_| !followed_a_leave);
            return;
        }
        self.failures += 1;
        let least = if self.failures < SMALL_GATEWAY_TRIES { GROUPS.1 } else { 1 };
        self.limit = (self.proven_groups.max(least), now + DOUBT * (1 << self.failures.min(6)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_join_past_what_has_worked_lowers_the_limit_and_not_for_ever() {
        let (mut gateway, now) = (Gateway::default(), Time::default());
        gateway.join_worked((Duration::from_millis(20), now), 5);
        gateway.join_failed(now, 5, false);
        assert_eq!(gateway.max_groups(now), GROUPS.0);
        gateway.join_failed(now, 6, false);
        assert_eq!(gateway.max_groups(now), 5);
        assert_eq!(gateway.max_groups(now + DOUBT * 2), GROUPS.0);
    }

    #[test]
    fn one_lost_join_does_not_make_a_gateway_tiny_but_three_do() {
        let (mut gateway, now) = (Gateway::default(), Time::default());
        gateway.join_worked((Duration::from_millis(20), now), 2);
        let limits = [(); 3].map(|()| {
            gateway.join_failed(now, 3, false);
            gateway.max_groups(now)
        });
        assert_eq!(limits, [4, 4, 2]);
    }
}

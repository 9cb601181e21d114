//! What a console has learnt of its home gateway, which tells it nothing.

use std::time::Duration;

use crate::time::Time;

/// Groups to try until a join fails. Gateways allow 4 to 25.
const USUAL_GROUPS: usize = 16;
const FEWEST_GROUPS: usize = 4;
/// A join that has brought nothing for this long has failed. It outlasts a failover.
pub(super) const JOIN_SILENCE: Duration = Duration::from_millis(700);
/// A gateway that has been slower is given twice as long as it last took, up to this.
const SLOWEST_JOIN: Duration = Duration::from_secs(3);
const DOUBT: Duration = Duration::from_millis(150);
/// One more group is tried this long after a join failed, and twice as late each time.
const RETRY_GROUPS: Duration = Duration::from_secs(20);
const FAST_LEAVE: Duration = Duration::from_millis(20);
/// Plain IGMP's leave, with a margin.
const SLOW_LEAVE: Duration = Duration::from_millis(2100);
/// Trouble this soon after a sign of a slow leave is part of that sign.
const SAME_SIGN: Duration = Duration::from_secs(1);
/// Two signs of a slow leave within this long are believed, and for as long again.
const EVIDENCE_LASTS: Duration = Duration::from_secs(90);

pub(super) struct Gateway {
    pub max_groups: usize,
    pub join_delay: Duration,
    /// How long the last join took. A probe counts, since it is all that a slow gateway lets through.
    pub last_join: Duration,
    /// The most groups that have delivered at once.
    proven_groups: usize,
    retry_groups_at: Option<Time>,
    failures: u32,
    last_leave: Option<Time>,
    /// The last two signs of a slow leave.
    slow_leaves: [Option<Time>; 2],
}

impl Gateway {
    pub fn new() -> Self {
        Self {
            max_groups: USUAL_GROUPS,
            join_delay: Duration::from_millis(30),
            last_join: Duration::ZERO,
            proven_groups: 0,
            retry_groups_at: None,
            failures: 0,
            last_leave: None,
            slow_leaves: [None; 2],
        }
    }

    pub fn leave_delay(&self, now: Time) -> Duration {
        match self.slow_leaves {
            [Some(first), Some(second)] if (second - first).max(now - second) < EVIDENCE_LASTS => {
                SLOW_LEAVE
            }
            // With so few groups, every join fails until a slow leave is allowed for.
            [_, Some(sign)] if self.max_groups <= FEWEST_GROUPS && now - sign < EVIDENCE_LASTS => {
                SLOW_LEAVE
            }
            _ => FAST_LEAVE,
        }
    }

    pub fn left(&mut self, now: Time) {
        self.last_leave = Some(now);
    }

    /// A join's first packet came after `delay`, which makes `delivering` groups.
    pub fn join_worked(&mut self, delay: Duration, delivering: usize) {
        self.proven_groups = self.proven_groups.max(delivering);
        self.max_groups = self.max_groups.max(self.proven_groups.min(USUAL_GROUPS));
        // A channel that had to be started makes a join seem slow, so rises count for less.
        let weight = if delay < self.join_delay { 0.5 } else { 0.2 };
        let delay = delay.min(self.join_delay * 3 + FAST_LEAVE);
        self.join_delay = self.join_delay.mul_f32(1.0 - weight) + delay.mul_f32(weight);
    }

    /// How long to wait for a join that made `groups` groups. One that may be past the limit gets
    /// little benefit of the doubt, as the line has a hole in it meanwhile.
    pub fn patience(&self, groups: usize) -> Duration {
        let doubtful = groups > self.proven_groups && self.proven_groups >= FEWEST_GROUPS;
        let usual =
            if doubtful { JOIN_SILENCE.min(self.join_delay * 2 + DOUBT) } else { JOIN_SILENCE };
        usual.max(SLOWEST_JOIN.min(self.last_join * 2))
    }

    /// A join at `joined`, which made `groups` groups, brought nothing while others work.
    /// Returns whether the gateway's limit explains it.
    pub fn join_failed(&mut self, now: Time, joined: Time, groups: usize) -> bool {
        if groups <= self.proven_groups.max(FEWEST_GROUPS) {
            // It has had this many, so a group that was left still holds the place, or the
            // channel itself is at fault.
            self.note_sign(joined, SAME_SIGN);
            return false;
        }
        if groups <= self.max_groups {
            self.failures += 1;
            self.max_groups = groups - 1;
            self.retry_groups_at = Some(now + RETRY_GROUPS * (1 << self.failures.min(6)));
        }
        true
    }

    /// Whether groups that were left could have held all its places at `when`.
    pub fn may_be_full(&self, when: Time) -> bool {
        self.max_groups < USUAL_GROUPS && self.left_shortly_before(when)
    }

    /// Takes trouble at `when` for a slow leave, if one could explain it. Trouble that goes on has
    /// another cause.
    pub fn blame_slow_leave(&mut self, when: Time) -> bool {
        self.note_sign(when, SLOW_LEAVE + self.leave_delay(when))
    }

    /// Counts trouble after a leave as a new sign, if it comes `apart` from the last.
    fn note_sign(&mut self, when: Time, apart: Duration) -> bool {
        if !self.left_shortly_before(when) {
            return false;
        }
        let since_sign = self.slow_leaves[1].map_or(Duration::MAX, |last| when - last);
        let is_new = since_sign > apart;
        if is_new {
            self.slow_leaves = [self.slow_leaves[1], Some(when)];
        }
        is_new || since_sign < SAME_SIGN
    }

    pub fn review(&mut self, now: Time) {
        // Where leaves are slow, the switches that a trial sets off cost more than a group gains.
        if self.retry_groups_at.is_some_and(|at| now >= at) && self.leave_delay(now) == FAST_LEAVE {
            self.max_groups += 1;
            self.retry_groups_at = (self.max_groups < USUAL_GROUPS).then(|| now + RETRY_GROUPS);
        }
    }

    fn left_shortly_before(&self, when: Time) -> bool {
        self.last_leave.is_some_and(|left| when - left < SLOW_LEAVE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    /// A gateway that refused the join past `groups`, and then one that followed a leave.
    fn after_one_sign(groups: usize) -> Gateway {
        let mut gateway = Gateway::new();
        gateway.join_worked(FAST_LEAVE, groups);
        gateway.join_failed(at(300), at(0), groups + 1);
        gateway.left(at(5000));
        gateway.join_failed(at(5700), at(5000), groups);
        gateway
    }

    #[test]
    fn one_sign_of_a_slow_leave_is_enough_only_with_the_fewest_groups() {
        assert_eq!(after_one_sign(4).leave_delay(at(5700)), SLOW_LEAVE);
        assert_eq!(after_one_sign(8).leave_delay(at(5700)), FAST_LEAVE);
    }

    #[test]
    fn the_very_next_join_that_fails_after_a_leave_is_a_second_sign() {
        let mut gateway = after_one_sign(8);
        gateway.left(at(6050));
        gateway.join_failed(at(6800), at(6100), 8);
        assert_eq!(gateway.leave_delay(at(6800)), SLOW_LEAVE);
    }

    #[test]
    fn trouble_that_goes_on_is_not_blamed_on_a_slow_leave() {
        let mut gateway = after_one_sign(4);
        assert!(gateway.blame_slow_leave(at(5900)));
        gateway.left(at(7000));
        assert!(!gateway.blame_slow_leave(at(7500)));
    }
}

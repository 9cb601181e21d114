//! What a console has learnt of its home gateway, which tells it nothing.

use std::time::Duration;

use tidecast_wire::time::Time;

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
/// A leave that overflows the line has shown by then, even on a slow line.
const OVERFLOW_SHOWS: Duration = Duration::from_millis(1700);
/// Joins that fail this close together are one sign of a slow leave.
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
    /// The last two joins that failed just after a leave.
    failed_joins: [Option<Time>; 2],
    /// When the line overflowed just after a leave.
    overflowed: Option<Time>,
    /// When an overflow last had another cause.
    acquitted: Option<Time>,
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
            failed_joins: [None; 2],
            overflowed: None,
            acquitted: None,
        }
    }

    pub fn leave_delay(&self, now: Time) -> Duration {
        match self.failed_joins {
            _ if self.overflowed.is_some_and(|at| now - at < EVIDENCE_LASTS) => SLOW_LEAVE,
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
            let is_new = self.failed_joins[1].is_none_or(|last| joined - last > SAME_SIGN);
            if is_new && self.left_shortly_before(joined) {
                self.failed_joins = [self.failed_joins[1], Some(joined)];
            }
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

    /// Takes an overflow of the line for a slow leave that was not allowed for, if it came right
    /// after one, and returns when that is over.
    pub fn blame_slow_leave(&mut self, now: Time) -> Option<Time> {
        let left = self.last_leave.filter(|left| now - *left < OVERFLOW_SHOWS)?;
        let acquitted = self.acquitted.is_some_and(|at| now - at < SLOW_LEAVE * 2);
        if acquitted || self.overflowed.is_some_and(|at| now - at < EVIDENCE_LASTS) {
            return None;
        }
        self.overflowed = Some(now);
        Some(left + SLOW_LEAVE)
    }

    /// Takes back the blame for an overflow that has turned out to have another cause.
    pub fn acquit(&mut self, now: Time) {
        self.overflowed.take_if(|at| now - *at < SLOW_LEAVE * 2);
        self.acquitted = Some(now);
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
    fn an_overflow_just_after_a_leave_is_blamed_on_it_unless_it_goes_on() {
        let mut gateway = Gateway::new();
        gateway.left(at(5000));
        assert_eq!(gateway.blame_slow_leave(at(5500)), Some(at(7100)));
        assert_eq!(gateway.leave_delay(at(5500)), SLOW_LEAVE);
        gateway.left(at(7500));
        assert_eq!(gateway.blame_slow_leave(at(7900)), None);
        gateway.acquit(at(7900));
        assert_eq!(gateway.leave_delay(at(7900)), FAST_LEAVE);
    }
}

//! What a console has learnt of how its home gateway takes joins, as it tells it nothing.

use std::time::Duration;

use tidecast_wire::time::Time;

/// Groups to try until a join fails. Most gateways allow 4 to 25.
const USUAL_GROUPS: usize = 16;
/// Once this many groups have delivered, a join that brings nothing is soon taken for one too many.
const MANY_GROUPS: usize = 4;
/// A join that has brought nothing for this long has failed. It outlasts a failover.
pub(super) const JOIN_SILENCE: Duration = Duration::from_millis(700);
/// A gateway that has been slower is given twice as long as it last took, up to this.
const SLOWEST_JOIN: Duration = Duration::from_secs(3);
const DOUBT: Duration = Duration::from_millis(150);
/// A dead sender fails a join too, so what a failure showed is put to the test again. That is
/// twice this long after the first, and twice as late each time.
const RETRY_GROUPS: Duration = Duration::from_secs(20);

pub(super) struct Gateway {
    pub max_groups: usize,
    pub join_delay: Duration,
    /// How long the last join took. One made while multicast was down counts too, since it is all
    /// that a slow gateway lets through.
    pub last_join: Duration,
    /// Whether a group that was left has been seen to keep its place. Its packets may have stopped
    /// all the same, as a channel with no members is not sent.
    pub keeps_groups: bool,
    /// How often that has been seen, and when it is next doubted.
    kept_groups: (u32, Time),
    /// The most groups that have delivered at once.
    proven_groups: usize,
    retry_groups_at: Option<Time>,
    failures: u32,
}

impl Gateway {
    pub fn new() -> Self {
        Self {
            max_groups: USUAL_GROUPS,
            join_delay: Duration::from_millis(30),
            last_join: Duration::ZERO,
            keeps_groups: false,
            kept_groups: Default::default(),
            proven_groups: 0,
            retry_groups_at: None,
            failures: 0,
        }
    }

    /// A join's first packet came after `delay`, which makes `delivering` groups.
    pub fn join_worked(&mut self, delay: Duration, delivering: usize) {
        self.proven_groups = self.proven_groups.max(delivering);
        self.max_groups = self.max_groups.max(self.proven_groups.min(USUAL_GROUPS));
        // A channel that had to be started makes a join seem slow, so rises count for less.
        let weight = if delay < self.join_delay { 0.5 } else { 0.2 };
        let delay = delay.min(self.join_delay * 3 + Duration::from_millis(20));
        self.join_delay = self.join_delay.mul_f32(1.0 - weight) + delay.mul_f32(weight);
    }

    /// How long to wait for a join that made `groups` groups. One that may be past the limit gets
    /// little benefit of the doubt, as the line has a hole in it meanwhile.
    pub fn patience(&self, groups: usize) -> Duration {
        let doubtful = groups > self.proven_groups && self.proven_groups >= MANY_GROUPS;
        let usual =
            if doubtful { JOIN_SILENCE.min(self.join_delay * 2 + DOUBT) } else { JOIN_SILENCE };
        usual.max(SLOWEST_JOIN.min(self.last_join * 2))
    }

    /// A join that made `groups` groups brought nothing while others work. Returns whether the
    /// gateway's limit explains it.
    pub fn join_failed(&mut self, now: Time, groups: usize) -> bool {
        let is_past_limit = groups > self.proven_groups;
        if is_past_limit && groups <= self.max_groups {
            self.failures += 1;
            self.max_groups = groups - 1;
            self.retry_groups_at = Some(now + retry_gap(self.failures));
        }
        is_past_limit
    }

    /// A join that made `groups` groups brought nothing, just after a leave that was taken to have
    /// freed a place. Returns whether that explains it.
    pub fn join_failed_after_leave(&mut self, now: Time, groups: usize) -> bool {
        let had_room = groups <= self.proven_groups;
        if had_room && !self.keeps_groups {
            let times = self.kept_groups.0 + 1;
            (self.keeps_groups, self.kept_groups) = (true, (times, now + retry_gap(times)));
        }
        had_room
    }

    /// No channel delivers, which explains failed joins better than the gateway's leaves do.
    pub fn multicast_is_down(&mut self) {
        (self.keeps_groups, self.kept_groups) = Default::default();
    }

    pub fn review(&mut self, now: Time) {
        self.keeps_groups &= now < self.kept_groups.1;
        if self.retry_groups_at.is_some_and(|at| now >= at) {
            self.max_groups += 1;
            self.retry_groups_at = (self.max_groups < USUAL_GROUPS).then(|| now + RETRY_GROUPS);
        }
    }
}

fn retry_gap(failures: u32) -> Duration {
    RETRY_GROUPS * (1 << failures.min(6))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_join_past_what_has_worked_lowers_the_limit_and_not_for_ever() {
        let (mut gateway, now) = (Gateway::new(), Time::default());
        gateway.join_worked(Duration::from_millis(20), 2);
        assert!(!gateway.join_failed(now, 2));
        assert_eq!(gateway.max_groups, USUAL_GROUPS);
        assert!(gateway.join_failed(now, 3) && gateway.join_failed(now, 4));
        assert_eq!(gateway.max_groups, 2);
        gateway.review(now + RETRY_GROUPS * 2);
        assert_eq!(gateway.max_groups, 3);
    }

    #[test]
    fn groups_are_taken_to_keep_their_places_for_ever_longer_but_not_past_an_outage() {
        let (mut gateway, at) = (Gateway::new(), |seconds| Time(Duration::from_secs(seconds)));
        gateway.join_worked(Duration::from_millis(20), 4);
        for (failed, doubted) in [(0, 40), (50, 130)] {
            assert!(gateway.join_failed_after_leave(at(failed), 4));
            gateway.review(at(doubted - 1));
            assert!(gateway.keeps_groups);
            gateway.review(at(doubted));
            assert!(!gateway.keeps_groups);
        }
        gateway.join_failed_after_leave(at(140), 4);
        gateway.multicast_is_down();
        assert!(!gateway.keeps_groups);
    }
}

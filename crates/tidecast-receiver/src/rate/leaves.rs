//! Finds out how long the gateway goes on forwarding a channel that was left.
//!
//! The host drops those packets, so they can only be seen by the room that they take.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::controller::State;
use super::monitor::Sample;
use super::parameters::P;
use super::{Load, RateController, seconds};

/// A leave that a gateway acts on at once, and plain IGMP's (RFC 3376, section 8.14).
pub(super) const FAST_LEAVE: Duration = Duration::from_millis(20);
pub(crate) const SLOW_LEAVE: Duration = Duration::from_millis(2050);
/// A leave that is lost is sent again within this long (RFC 3376, section 8.11).
const REPEATED_LEAVE: Duration = Duration::from_secs(1);
/// Until the first leave, the planner reckons with one between the two. A schedule that is made for
/// slow leaves costs a fast gateway more than this one costs a slow gateway.
const UNKNOWN_LEAVE: Duration = Duration::from_millis(450);

/// A line that loses this share just after a leave has overflowed.
const OVERFLOW: f64 = 0.04;

/// What is known of the gateway's leaves. They are taken for slow until they are shown to be fast.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Leaves {
    /// No test has been made of a leave after this time.
    Untested(Time),
    Fast,
    Slow,
}

impl RateController {
    /// How long a channel that was left may keep another off the line.
    pub fn leave_delay(&self) -> Duration {
        // Beside another download there is no testing, but the line has room for a while.
        let has_room_for_both = 2.0 * self.total_bps() < self.controller.available
            || (self.controller.state == State::Shared && self.leaves != Leaves::Slow);
        if self.leaves == Leaves::Fast || has_room_for_both { FAST_LEAVE } else { SLOW_LEAVE }
    }

    /// The leave delay to make a schedule for.
    pub fn expected_leave_delay(&self) -> Duration {
        self.planned_leave_delay
    }

    /// Brings that up to date, and returns whether it has changed. A schedule for slow leaves drops
    /// channels, so the first leave's test is given as long as no join is due.
    pub(super) fn review_leave_delay(&mut self, now: Time) -> bool {
        if self.load.last_leave > Time::default() {
            self.first_leave.get_or_insert(self.load.last_leave);
        }
        let is_unknown = self.leaves != Leaves::Slow
            && self.first_leave.is_none_or(|first| now - first < UNKNOWN_LEAVE * 2 / 3);
        let delay = self.leave_delay().min(if is_unknown { UNKNOWN_LEAVE } else { SLOW_LEAVE });
        std::mem::replace(&mut self.planned_leave_delay, delay) != delay
    }

    /// When to test the last leave, if it has not been tested and the line is the console's own.
    pub(super) fn leave_test_due(&self) -> Option<Time> {
        let Load { leaving_bps, last_leave, .. } = self.load;
        let is_new = matches!(self.leaves, Leaves::Untested(after) if after < last_leave);
        let is_clear = self.monitor.queue() < self.controller.standing_queue();
        let is_due = is_new && is_clear && leaving_bps > 0.0 && self.leave_delay() == SLOW_LEAVE;
        is_due.then(|| last_leave + 2 * FAST_LEAVE)
    }

    /// Starts a train that fits on the line only if the last leave has taken effect.
    pub(super) fn test_leave(&mut self, now: Time) {
        let Load { joined_bps, leaving_bps, last_leave, .. } = self.load;
        self.leaves = Leaves::Untested(last_leave);
        self.prober.test_room(
            seconds(now),
            self.controller.likely_bps(),
            (joined_bps / (1.0 - self.forgery.share()), leaving_bps),
            (last_leave + SLOW_LEAVE * 3 / 4 - now).as_secs_f64(),
        );
    }

    /// Takes in the edge's word on whether one of the console's links is tight.
    pub fn set_link_tight(&mut self, tight: bool) {
        self.shared_link.tight = tight;
    }

    /// A tight link has no room for a crowd's tests, so there the next leave is the test, once.
    pub(super) fn guess_leaves(&mut self) {
        let was_asked = matches!(self.leaves, Leaves::Untested(after) if after > Time::default());
        if was_asked && self.shared_link.tight && !self.shared_link.has_guessed_leaves {
            (self.leaves, self.shared_link.has_guessed_leaves) = (Leaves::Fast, true);
        }
    }

    /// Waits congestion out if a leave that was slow or lost can explain it, and returns whether one can.
    pub(super) fn blame_leave(&mut self, sample: &Sample) -> bool {
        // On a slow line a sample may end after the leave has taken effect.
        let (leaving_bps, last_leave) = (sample.leaving_bps, self.load.last_leave);
        let growth = sample.gradient.max(sample.last_queue / SLOW_LEAVE.as_secs_f64());
        let unused_bps = (self.controller.available - sample.offered_bps).max(0.0);
        let excess_bps = unused_bps + sample.offered_bps * (sample.loss + growth);
        let mut over = last_leave + SLOW_LEAVE;
        let is_to_blame = if self.leave_delay() == SLOW_LEAVE {
            over += REPEATED_LEAVE;
            self.controller.state == State::Steady
                && sample.loss < P.most_own_loss
                && sample.since < seconds(over)
        } else if self.is_shared() {
            sample.loss > sample.usual_loss + 3.0 * P.tolerated_loss
                && leaving_bps > self.total_bps() / 2.0
        } else {
            self.leaves == Leaves::Fast && (leaving_bps / 8.0..leaving_bps).contains(&excess_bps)
        };
        // A tight link makes queues of its own, and has no room to test the gateway again.
        let is_convincing = !self.shared_link.tight || sample.loss > OVERFLOW;
        if is_to_blame && is_convincing && self.leave_delay() == FAST_LEAVE {
            self.leaves =
                if self.is_shared() { Leaves::Slow } else { Leaves::Untested(last_leave) };
        }
        if is_to_blame {
            self.controller.settle(seconds(over));
        }
        is_to_blame
    }
}

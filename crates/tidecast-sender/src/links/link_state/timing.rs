//! When a link is next reviewed.
//!
//! A division goes by the layers that consoles want and hold, and by their demand for unicast. A change
//! in those *stirs* the link. One that is not stirred and has no trouble *rests*: it is reviewed only
//! now and then, to take in the small changes, such as its consoles' claims.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::{LinkState, Part};
use crate::base::tuning::IDLE_REVIEW;

impl LinkState {
    /// Whether it is filling, or is over half full.
    pub fn is_busy(&self) -> bool {
        let consoles_then = self.reviewed.1;
        self.own.consoles > consoles_then + consoles_then / 4
            || self.own.deaf > 0
            || self.is_recovering()
            || self.outlook.is_crowded
            || self.own.demand_bps > self.queue.rate_bps()
            || self.multicast_bps.saturating_add(self.total.demand_bps) > self.supply.rate_bps / 2
    }

    /// Whether its division may change with time alone.
    fn is_restless(&self) -> bool {
        self.own.deaf > 0
            || self.jam.holds_for(true)
            || self.is_recovering()
            || self.outlook.beat.is_some()
            || self.own.unicast_bps > 0
            || self.presumed_edges.is_some()
    }

    pub(super) fn review_interval(&self) -> Duration {
        let shortest = if self.is_busy() { self.pace.review } else { IDLE_REVIEW };
        if self.is_restless() {
            shortest
        } else if !self.is_stirred {
            shortest.max(self.pace.rest)
        } else if self.supply.is_access {
            shortest.max(self.pace.stirred.min(self.pace.rest))
        } else {
            shortest
        }
    }

    /// When it next needs a look, unless it is stirred first. Words that can wait are `gap` apart.
    pub fn next_look(&self, now: Time, gap: Duration) -> Time {
        let review = self.reviewed.0 + self.review_interval();
        if self.has_new_samples() {
            now
        } else if self.owes_word() {
            review.min(self.word_due(gap))
        } else {
            review
        }
    }
}

impl Part {
    /// Whether a console stirs a link by changing from `before` to this.
    pub fn stirs(&self, before: &Self) -> bool {
        let gist =
            |it: &Self| (it.link.gist(), it.title.gist(), it.member.held, it.witness, it.branch);
        gist(self) != gist(before)
    }
}

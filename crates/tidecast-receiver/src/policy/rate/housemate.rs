//! Holding the layers that an earlier console of the same home holds.
//!
//! The line carries each layer once, so those are free. Two consoles that each set their own rate
//! would take one another for rivals, and settle on different layers at half the speed.
//!
//! The earlier console *leads*, and deals with congestion for both. Its own Wi-Fi or cap may hold it
//! back, so the follower tries for more now and then. The follower's Wi-Fi may be the slower, so it
//! stops following if it goes on losing packets for longer than the leader would.

use tidecast_wire::time::Time;

use super::RateController;
use super::beliefs::{Beliefs, Doubt};
use super::state::State;
use super::view::Conditions;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

/// A console that probes a repeater holds so many of the lowest layers.
const PROBED: u8 = 2;
/// A leader that takes this share of what the console could by itself is worth following.
const NEAR: f64 = 0.75;
/// A leader has ended any overload of the line within so many seconds.
const OVERLOAD: u32 = 6;

#[derive(Default)]
pub(super) struct Housemate {
    /// Since when it has followed.
    since: Option<Time>,
    /// When it next tries for more than the leader takes.
    trial: Doubt,
    /// Until when it does not follow, after it has failed to keep up.
    shunned: Doubt,
}

impl RateController {
    pub fn follows_housemate(&self) -> bool {
        self.housemate.since.is_some()
    }

    /// Returns whether a housemate has decided this turn's layers.
    pub(super) fn follow_housemate(&mut self, conditions: &Conditions<'_>) -> bool {
        let (now, theirs) = (self.now, conditions.housemates & self.menu.open());
        let Some(layers) = self.worth_following(theirs) else {
            self.housemate.since = None;
            return false;
        };
        let since = *self.housemate.since.get_or_insert(now);
        let rate_bps = self.menu.rate(layers);
        // A trial would mislead a leader that has yet to find its rate.
        let is_moving = layers != self.layers && self.housemate.trial.is_untested();
        if since == now || is_moving && now - since < DOUBT {
            let wait = if self.is_far_below_any_line(rate_bps) { SILENCE } else { ROUND };
            self.housemate.trial.at = self.housemate.trial.at.max(now + wait);
        }
        (self.beliefs.available_bps, self.beliefs.line_bps) = (rate_bps, rate_bps);
        self.beliefs.line_seen = now;
        if (self.state, self.layers) != (State::Steady, layers) {
            self.enter(State::Steady, layers);
        }

        let (gauge, samples) = (self.gauge(), conditions.monitor.since(since));
        let was_lossy = |ago| {
            let second = samples.before(now - STEADY_SPAN * ago).last(STEADY_SPAN / 2);
            second.is_some_and(|it| gauge.is_lossy(&it, 1.0 - FULL))
        };
        // A queue that stood when it began shows only once it has fallen.
        let has_met_limit = || {
            gauge.congestion(&samples, gauge.span(3), HEAVY_LOSS / 2.0).is_some()
                || samples.covers(STEADY_SPAN) && gauge.queued(&samples) > 1.0 - MOSTLY
        };
        if (0..OVERLOAD).all(was_lossy) {
            self.housemate.shunned.put_off(now, 2 * DOUBT);
            (self.housemate.since, self.beliefs.line_bps) = (None, 0.0);
        } else if self.housemate.trial.is_untested() && has_met_limit() {
            // The leader has filled what they share, which is all that a trial could show.
            self.housemate.trial.put_off(now, 2 * DOUBT);
        } else if now >= self.housemate.trial.at {
            self.try_for_more();
        }
        true
    }

    /// The layers to hold beside a housemate that has `theirs`, unless it does better by itself.
    fn worth_following(&self, theirs: LayerSet) -> Option<LayerSet> {
        let is_new = self.line_bps().is_none() && self.housemate.trial.is_untested();
        let is_near = || {
            !self.state.is_rising() && self.menu.rate(theirs) >= NEAR * self.beliefs.available_bps
        };
        let may_follow = theirs.height() > PROBED
            && !self.takes_unicast()
            && self.now >= self.housemate.shunned.at
            && (self.follows_housemate() || is_new || is_near());
        let layers = may_follow.then(|| match self.menu.allows(theirs) {
            true => theirs,
            false => self.menu.only(theirs).settle(self.menu.limit_bps, self.layers & theirs),
        });
        layers.filter(|it| !it.is_empty() && self.menu.allows(*it))
    }

    fn is_far_below_any_line(&self, rate_bps: f64) -> bool {
        rate_bps < self.slowest_line_bps / 3.0
    }

    fn try_for_more(&mut self) {
        self.housemate.trial.put_off(self.now, 2 * DOUBT);
        self.housemate.since = None;
        if self.is_far_below_any_line(self.rate()) {
            self.beliefs = Beliefs { available_bps: self.slowest_line_bps, ..Beliefs::default() };
            self.restart(self.least_layers());
        } else {
            self.probe();
        }
    }
}

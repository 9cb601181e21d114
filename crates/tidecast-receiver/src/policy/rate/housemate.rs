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
use super::doubt::Doubt;
use super::estimator::Estimator;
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
    /// The most that it has held since it last met congestion.
    calm_bps: f64,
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
        self.beliefs.set_line(now, rate_bps);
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
        let is_calm = samples.last(gauge.span(3)).is_some_and(|it| gauge.is_calm(&it));
        self.housemate.calm_bps = if is_calm { self.housemate.calm_bps.max(rate_bps) } else { 0.0 };
        // The line gave the leader no reason to take so much less, and it is not just waiting for a leave.
        let has_slowed = rate_bps < NEAR * self.housemate.calm_bps && now - self.changed > ROUND;
        if (0..OVERLOAD).all(was_lossy) {
            self.housemate.shunned.put_off(now, 2 * DOUBT);
            (self.housemate.since, self.beliefs) = (None, Estimator::new(now, rate_bps));
        } else if self.housemate.trial.is_untested() && has_met_limit() {
            // The leader has filled what they share, which is all that a trial could show.
            self.housemate.trial.put_off(now, 2 * DOUBT);
        } else if has_slowed || now >= self.housemate.trial.at && !was_lossy(0) {
            self.try_for_more();
        }
        true
    }

    /// The layers to hold beside a housemate that has `theirs`, unless it does better by itself.
    fn worth_following(&self, theirs: LayerSet) -> Option<LayerSet> {
        let is_unmeasured = self.line_bps().is_none() || self.beliefs.is_recalled;
        let is_new = is_unmeasured && self.housemate.trial.is_untested();
        let is_near = || {
            !self.state.is_rising() && self.menu.rate(theirs) >= NEAR * self.beliefs.available_bps
        };
        let may_begin = || theirs.height() > PROBED && (is_new || is_near());
        let may_follow = !theirs.is_empty()
            && !self.takes_unicast()
            && self.now >= self.housemate.shunned.at
            && (self.follows_housemate() || may_begin());
        let layers = may_follow.then(|| match self.menu.allows(theirs) {
            true => theirs,
            false => self.menu.only(theirs).settle(self.menu.limit_bps, self.layers & theirs),
        });
        // Under a cap, a few of those layers may fit it too badly.
        let least_bps = FULL * self.menu.rate(theirs).min(self.menu.limit_bps);
        layers.filter(|it| self.menu.rate(*it) > least_bps && self.menu.allows(*it))
    }

    fn is_far_below_any_line(&self, rate_bps: f64) -> bool {
        rate_bps < self.slowest_line_bps / 3.0
    }

    fn try_for_more(&mut self) {
        self.housemate.trial.put_off(self.now, 2 * DOUBT);
        (self.housemate.since, self.housemate.calm_bps) = (None, 0.0);
        if self.is_far_below_any_line(self.rate()) {
            self.beliefs = Estimator::new(self.now, self.slowest_line_bps);
            self.restart(self.least_layers());
        } else {
            self.beliefs.met_limit(self.now, false);
            self.probe();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::path::{Arrival, Gateway, Monitor};
    use crate::policy::layers::Menu;

    const PACKET_BITS: f64 = 1e4;
    const TURN: Duration = Duration::from_millis(20);

    /// The Mbit/s held after each second, on a path that carries so many, beside a leader that holds 48
    /// until it is capped at 16.
    fn follow(path_mbit: f64, capped_at: u32, seconds: u32) -> Vec<f64> {
        let menu = Menu::new(&[1e6, 2e6, 4e6, 8e6, 16e6, 32e6, 64e6, 128e6, 256e6], 8);
        let (mut now, mut monitor) = (Time(100 * STEADY_SPAN), Monitor::default());
        let mut rate = RateController::new(now, 25e6, PACKET_BITS);
        let mut gateway = Gateway::default();
        let mut turn = |second| {
            let sent = (rate.rate() * TURN.as_secs_f64() / PACKET_BITS) as u32;
            let came = sent.min((1e6 * path_mbit * TURN.as_secs_f64() / PACKET_BITS) as u32);
            for nth in 0..came {
                let advance = (sent * (nth + 1) / came - sent * nth / came).into();
                monitor.note(Arrival { at: now + TURN * nth / came, lateness: 0.0, advance });
            }
            now += TURN;
            rate.decide(Conditions {
                now,
                menu,
                link: Default::default(),
                housemates: LayerSet::NONE.with(4).with(if second < capped_at { 5 } else { 4 }),
                monitor: &mut monitor,
                gateway: &mut gateway,
                settled: Some(Time::default()),
                missing_bytes: 1 << 32,
                silence: Duration::ZERO,
                unicast_bytes: 0,
                spare_unicast: false,
                are_groups_stuck: false,
            });
            rate.rate() / 1e6
        };
        (0..seconds).map(|second| (0..50).fold(0.0, |_, _| turn(second))).collect()
    }

    #[test]
    fn a_follower_keeps_to_a_leader_that_fills_the_line() {
        let held = follow(50.0, 120, 120);
        assert!(held.iter().filter(|it| **it == 48.0).count() > 110, "{held:?}");
    }

    #[test]
    fn a_follower_outgrows_a_slow_leader() {
        let held = follow(300.0, 30, 30);
        assert!(held[9..].iter().all(|it| *it > 250.0), "{held:?}");
    }

    #[test]
    fn a_follower_fills_a_line_of_which_its_leader_takes_half() {
        let held = follow(96.0, 40, 40);
        assert!(held.iter().sum::<f64>() > 0.85 * 96.0 * 40.0, "{held:?}");
    }

    #[test]
    fn a_follower_soon_gets_its_rate_back_when_its_leader_is_capped() {
        let held = follow(50.0, 10, 30);
        assert!(held[17..].iter().all(|it| *it > 45.0), "{held:?}");
    }

    #[test]
    fn a_follower_whose_own_path_is_slower_seldom_overfills_it() {
        let held = follow(20.0, 300, 300);
        assert!(held[9..30].iter().all(|it| (15.0..24.0).contains(it)), "{held:?}");
        assert!(held.iter().filter(|it| **it > 30.0).count() < 30, "{held:?}");
    }
}

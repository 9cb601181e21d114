//! Keeping a short queue on a line that has just slowed, to notice at once when it recovers.
//!
//! A line with no queue looks the same however much room it has, and a gateway can bear a probe only
//! every few seconds. So the console takes a little more and a little less than the line in turn. The
//! queue then drifts between two marks, and vanishes as soon as the line has more.

use std::time::Duration;

use super::RateController;
use super::state::State;
use super::view::View;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Follow {
    /// What was available when it began.
    first_bps: f64,
    /// Whether it means to take more than the line.
    is_filling: bool,
}

impl RateController {
    pub(super) fn may_follow(&self) -> bool {
        let beliefs = &self.beliefs;
        beliefs.available_bps < FULL * beliefs.line_bps
            && self.menu.leave_delay == 0.0
            && self.probing.can_pay(self.now)
            && beliefs.ceiling.is_none()
            && self.probing.unmoved_for(self.now, beliefs).as_secs_f64() < knob("recent", 30.0)
            && !off("follow")
    }

    pub(super) fn follow(&mut self) {
        let layers = self.layers;
        self.enter(State::Follow(Follow { first_bps: self.beliefs.available_bps, is_filling: false }), layers);
        self.probing.pause(self.now, &self.menu, &self.beliefs, layers);
    }

    pub(super) fn review_follow(&mut self, follow: Follow, view: &View<'_>) {
        let (gauge, rate, queue) = (view.gauge, self.rate(), view.monitor.queue());
        let [gone, low, high] = [0.4, knob("low", 1.3), knob("high", 4.5)].map(|it| it * gauge.threshold());
        if view.window.len() < 2 && view.age < STEADY_SPAN {
            return;
        }
        if queue < gone {
            return self.probe();
        }
        // Until then, the queue has packets of the layers that it held before.
        let flushed = self.changed + Duration::from_secs_f64(queue) + 2 * SAMPLE.0;
        let latest = view.window.since(flushed.max(self.now - STEADY_SPAN));
        let mut carried_bps = self.beliefs.available_bps / (1.0 - MARGIN);
        let is_lossy = gauge.is_lossy(&latest, LOSS / 4.0);
        if latest.covers(STEADY_SPAN / 3) {
            carried_bps = rate * (1.0 - latest.growth()) * if is_lossy { 1.0 - gauge.loss(&latest) } else { 1.0 };
            // The line has slowed again, or another download is taking up what the console leaves.
            if carried_bps < FULL * follow.first_bps {
                return self.enter(State::Steady, self.layers);
            }
            // Jitter can hide that the queue has gone.
            if follow.is_filling && queue < gauge.threshold() && latest.growth() < MARGIN / 2.0 {
                return self.probe();
            }
        } else if view.age > ROUND {
            return self.settle(self.layers);
        }
        // A leap in the queue is a fall of the line, which takes a while to measure.
        if latest.last(2 * SAMPLE.0).is_some_and(|it| it.growth() > PROBE_STEP.1) && queue > high {
            return self.enter(State::Steady, self.layers);
        }
        let growth = rate / carried_bps - 1.0;
        let soon = queue + growth * 3.0 * SAMPLE.0.as_secs_f64();
        // Another download would not have let the queue fall for so long.
        if soon < low && self.now - self.beliefs.cuts.1 > RETRY {
            self.beliefs.cuts.0 = 0;
        }
        let direction = match growth > 0.0 {
            true if soon > high || is_lossy && queue > 2.0 * low && latest.covers(STEADY_SPAN / 3) => -1.0,
            false if soon < low && self.may_follow() => 1.0,
            false if soon < low => return self.settle(self.layers),
            _ => return,
        };
        let [near_bps, far_bps] = [knob("near", 0.003), 0.08].map(|it| carried_bps * (1.0 + direction * it));
        self.beliefs.available_bps = carried_bps * (1.0 - MARGIN);
        match self.menu.just_past(self.layers, near_bps, far_bps) {
            Some(layers) => self.enter(State::Follow(Follow { is_filling: direction > 0.0, ..follow }), layers),
            None => self.hold(State::Steady, self.beliefs.available_bps),
        }
    }
}

//! Keeping a short queue on a line that has just slowed, to notice at once when it recovers.
//!
//! A line with no queue looks the same however much room it has, and a gateway can bear a probe only
//! every few seconds. So the console takes a little more and a little less than the line in turn. The
//! queue then drifts between two marks, and vanishes as soon as the line has more.

use std::time::Duration;

use super::RateController;
use super::climb::Climb;
use super::state::State;
use super::view::View;
use crate::policy::layers::LayerSet;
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
        // Its short queue would keep a weak download weak, and be lost among a link's.
        if self.link.is_crowded || self.beliefs.rival.may_be_back(self.now) {
            return false;
        }
        let beliefs = &self.beliefs;
        !self.may_ride()
            && beliefs.available_bps < FULL * beliefs.line_bps
            && !beliefs.is_recalled
            && self.menu.leave_delay == 0.0
            && self.probing.can_pay(self.now)
            && self.probing.unmoved_for(self.now, beliefs) < FOLLOWED
    }

    /// Layers that drain so many seconds of `queue` slowly enough for the end of it to be kept.
    pub(super) fn layers_to_follow(&self, queue: f64) -> Option<LayerSet> {
        let excess = queue - FOLLOW_MARKS[2] * QUEUE.0;
        let share = (excess / 1.5).clamp(LEAST_STEP / 2.0, DRAIN_SHARE.1);
        let near_bps = (1.0 - share) * self.beliefs.available_bps;
        (queue > 0.0 && self.may_follow())
            .then(|| self.menu.just_past(self.layers, near_bps, FULL * near_bps))?
    }

    pub(super) fn follow(&mut self) {
        let follow = Follow { first_bps: self.beliefs.available_bps, is_filling: false };
        self.enter(State::Follow(follow), self.layers);
        self.probing.pause(self.now, &self.menu, &self.beliefs);
    }

    /// The line has more again, and most likely all that it had.
    fn leap(&mut self) {
        let available_bps = self.beliefs.available_bps.max(self.rate());
        let step = (self.beliefs.line_bps / available_bps - 1.0).clamp(PROBE_STEP.1, DOUBLING);
        match Climb::begin(&self.menu, self.layers, step, available_bps) {
            Some((climb, layers)) => self.take_step(climb, layers),
            None => self.settle(self.layers),
        }
    }

    pub(super) fn review_follow(&mut self, follow: Follow, view: &View<'_>) {
        let (gauge, rate, queue) = (view.gauge, self.rate(), view.monitor.queue());
        let [gone, low, high] = FOLLOW_MARKS.map(|it| it * gauge.threshold());
        if view.window.len() < 2 && view.age < STEADY_SPAN {
            return;
        }
        if queue < gone {
            return self.leap();
        }
        // Until then, the queue has packets of the layers that it held before.
        let flushed = self.changed + Duration::from_secs_f64(queue) + 2 * SAMPLE.0;
        let latest = view.window.since(flushed.max(self.now - STEADY_SPAN));
        let mut carried_bps = self.beliefs.available_bps / (1.0 - MARGIN);
        let is_lossy = gauge.is_lossy(&latest, LOSS / 4.0);
        if latest.covers(STEADY_SPAN / 3) {
            carried_bps = rate
                * (1.0 - latest.growth())
                * if is_lossy { 1.0 - gauge.loss(&latest) } else { 1.0 };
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
        if soon < low && self.now - self.beliefs.cut_at > RETRY {
            self.beliefs.forget_cuts();
        }
        let direction = match growth > 0.0 {
            true if soon > high
                || is_lossy && queue > 2.0 * low && latest.covers(STEADY_SPAN / 3) =>
            {
                -1.0
            }
            false if soon < low && self.may_follow() => 1.0,
            false if soon < low => return self.settle(self.layers),
            _ => return,
        };
        let [near_bps, far_bps] = FOLLOW_OFFSET.map(|it| carried_bps * (1.0 + direction * it));
        self.beliefs.allow(carried_bps * (1.0 - MARGIN));
        match self.menu.just_past(self.layers, near_bps, far_bps) {
            Some(layers) => {
                self.enter(State::Follow(Follow { is_filling: direction > 0.0, ..follow }), layers)
            }
            None => self.hold(State::Steady, self.beliefs.available_bps),
        }
    }
}

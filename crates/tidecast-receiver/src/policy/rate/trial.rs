//! Finding out for the edges whether a link has more room than they think.
//!
//! A console that holds all the open layers adds closed ones, a step at a time, until a queue shows.
//! It then leaves them and reports what got through. If the queue was its own line's, the link has
//! more room still, so a trial can only err on the low side.

use std::time::Duration;

use tidecast_wire::crowding::Trial;
use tidecast_wire::time::Time;

use super::RateController;
use super::state::State;
use super::view::Conditions;
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::*;

/// Each step aims to add the second share, and adds the first at least.
const STEP: (f64, f64) = (0.06, 0.35);

/// A step is carried once it has been calm for the first time, and a queue is measured over the second.
const SPAN: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(120));
/// So short a look at a full link reads a little high.
const DISCOUNT: f64 = 0.97;

#[derive(Clone, Default)]
pub(super) struct Trials {
    stage: Option<Stage>,
    last: Option<Tried>,
    /// Whether the queue of its last trial went at once.
    clears_fast: Option<bool>,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It held `origin` before the first step.
    Rising { origin: LayerSet },
    /// It has left the closed layers, and waits for the queue to go.
    Clearing { layers: LayerSet, was_plain: bool },
}

/// A trial that is over.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Tried {
    pub at: Time,
    /// What it showed of the links, if anything.
    pub trial: Option<Trial>,
    /// Whether the edge should hear at once: it brought more than the open layers, or is still on the link.
    pub is_news: bool,
}

impl RateController {
    pub fn last_trial(&self) -> Option<Tried> {
        self.link.trials.last
    }

    /// What it holds, and what its last trial has yet to take off the links.
    pub fn layers_on_links(&self) -> LayerSet {
        match self.link.trials.stage {
            Some(Stage::Rising { origin }) => origin,
            Some(Stage::Clearing { layers, .. }) => self.layers | layers,
            _ => self.layers,
        }
    }

    /// Returns whether a trial is under way.
    pub(super) fn try_link(&mut self, conditions: &mut Conditions<'_>, is_calm: bool) -> bool {
        let stage = self.link.trials.stage.filter(|_| self.state == State::Steady);
        self.link.trials.stage = match stage {
            Some(Stage::Rising { origin }) => self.review_trial(origin, conditions),
            Some(Stage::Clearing { was_plain, .. }) => {
                stage.filter(|_| !self.has_cleared(was_plain, conditions))
            }
            None if is_calm && conditions.link.is_trial_due && self.wants_more() => {
                self.step_up(self.layers, conditions.link.on_trial)
            }
            None => None,
        };
        stage.or(self.link.trials.stage).is_some()
    }

    pub fn may_clear_slowly(&self) -> bool {
        !self.link.trials.clears_fast.unwrap_or(self.menu.leave_delay == 0.0)
    }

    fn wants_more(&self) -> bool {
        // Layers above a gap may be too large for its line, so it goes by what it holds.
        self.state == State::Steady
            && (!self.has_found_line() || FULL * self.beliefs.available_bps > self.rate())
    }

    fn step_up(&mut self, origin: LayerSet, menu: Option<Menu>) -> Option<Stage> {
        let rate = self.rate();
        let layers = menu?.raise(self.layers, (1.0 + STEP.0) * rate, (1.0 + STEP.1) * rate)?;
        self.enter(State::Steady, layers);
        Some(Stage::Rising { origin })
    }

    fn review_trial(&mut self, origin: LayerSet, conditions: &Conditions<'_>) -> Option<Stage> {
        let window =
            conditions.monitor.since(conditions.settled.unwrap_or(self.now).max(self.changed));

        if self.menu.allows(self.layers) || self.now - self.changed > ROUND {
            self.hold(State::Steady, self.beliefs.available_bps);
            return None;
        }
        let is_queued = window.queue() > self.gauge().threshold();
        if !window.covers(if is_queued { SPAN.1 } else { SPAN.0 }) {
            return Some(Stage::Rising { origin });
        }
        let carried = self.share_carried(&window);
        let is_full = is_queued || carried < FULL;
        if !is_full && let Some(stage) = self.step_up(origin, conditions.link.on_trial) {
            return Some(stage);
        }
        let (layers, carried_bps) = (self.layers, carried * self.rate());
        let has_gained = !is_full || carried_bps > (1.0 + 2.0 * STEP.0) * self.menu.rate(origin);
        let met_link = is_full && carried_bps < FULL * self.beliefs.available_bps;
        let trial = match has_gained {
            true => Some(Trial::Gained {
                layers,
                carried: if is_full { (1e3 * DISCOUNT * carried) as u16 } else { 1000 },
                met_link,
            }),
            false => met_link.then_some(Trial::NoRoom),
        };
        tracing::debug!(?trial, carried, "tried a link");
        let is_news = has_gained || self.may_clear_slowly();
        self.link.trials.last = Some(Tried { at: self.now, trial, is_news });
        self.enter(State::Steady, origin);
        is_full.then_some(Stage::Clearing { layers, was_plain: carried < FULL })
    }

    fn has_cleared(&mut self, was_plain: bool, conditions: &mut Conditions<'_>) -> bool {
        let (age, window) = (self.now - self.changed, conditions.monitor.since(self.changed));
        let is_clear = window.last(3 * SAMPLE.0).is_some_and(|it| self.gauge().is_calm(&it));
        if !is_clear && age < ROUND {
            // Witnesses are about to report this queue, and the edges must know its cause.
            if age > SILENCE / 3 && window.growth() > -LOSS && window.len() > 2 {
                self.link.trials.last.iter_mut().for_each(|it| it.is_news = true);
            }
            return false;
        }

        self.link.trials.clears_fast = Some(age < SLOW_LEAVE / 2);
        // A link may clear for reasons of its own, so a trial never shows that leaves are fast.
        let is_slow = is_clear && was_plain && age > SLOW_LEAVE.mul_f64(FULL);
        self.learn_leaves(conditions.gateway, is_slow.then_some(false));
        self.enter(State::Steady, self.layers);
        true
    }
}

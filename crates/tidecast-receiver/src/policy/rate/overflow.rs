//! Relieving a shared link that carries less than its channels.
//!
//! The link carries each layer once, so it is relieved only when every console below it has left
//! the highest. They all see the same share get through. Each starts from all the open layers, and
//! in each round keeps that share of them, so all reach the same ceiling and slow ones lose nothing.

use std::time::Duration;

use super::RateController;
use super::ceiling::Ceiling;
use super::state::State;
use super::view::View;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Overflow {
    /// The rate that the console would take but for the link.
    pub wanted_bps: f64,
    /// The share that got through before it gave up most of that, if it has.
    left_at: Option<f64>,
    /// How long the rounds so far have taken.
    lasted: Duration,
}

enum Outcome {
    Ended,
    /// A round is over, and this share still gets through.
    Lasts(f64),
    /// The line loses this much more at any rate.
    Loss(f64),
    Rival,
}

impl Overflow {
    pub fn new(wanted_bps: f64) -> Self {
        Self { wanted_bps, left_at: None, lasted: Duration::ZERO }
    }

    /// The next round, which the console spends at `rate_bps`, after one in which this share got through.
    fn next(self, rate_bps: f64, carried: f64) -> Self {
        let left_at = (rate_bps < (1.0 - MOSTLY) * self.wanted_bps).then_some(carried);
        Self { left_at, lasted: self.lasted + ROUND, ..self }
    }

    fn review(&self, view: &View<'_>) -> Option<Outcome> {
        let View { gauge, window, .. } = view;
        if window.last(STEADY_SPAN).is_some_and(|latest| gauge.is_calm(&latest)) {
            return Some(Outcome::Ended);
        }
        let latest = window.last(STEADY_SPAN / 2).filter(|_| view.age >= ROUND)?;
        let reading = gauge.read(&latest);
        if gauge.is_overflowing(&latest) {
            let is_no_better = self.left_at.is_some_and(|then| reading.carried < then + 1.0 - FULL);
            // BBR keeps a short queue overflowing too, but only a little.
            let is_mild = reading.loss < HEAVY_LOSS / 2.0;
            return Some(match reading.queue > 0.0 {
                // Layers that have been closed bring nothing, and lose nothing.
                false if is_no_better && reading.loss < LOSS => Outcome::Ended,
                false if is_no_better => Outcome::Loss(reading.loss),
                true if is_mild && self.lasted + ROUND > BASE_MEMORY => Outcome::Rival,
                _ => Outcome::Lasts(reading.carried),
            });
        }
        let latest = window.last(SLOW_LEAVE)?;
        if gauge.queued(&latest) < 1.0 - MOSTLY {
            return Some(Outcome::Ended);
        }
        // Faster consoles may still be filling the link, or it may be draining. Another download's queue stays.
        let wait = match () {
            () if latest.is_pinned() => BASE_MEMORY,
            () if window.last(STEADY_SPAN)?.growth() < -MARGIN => 2 * ROUND,
            () => ROUND + STEADY_SPAN,
        };
        // A console that gets all of its line has no rival, and the queue is what it has left there itself.
        let is_alone = gauge.read(&latest).carried_bps > (1.0 - LOSS) * view.beliefs.line_bps
            && view.beliefs.alone_bps == 0.0;
        (view.age >= wait).then_some(if is_alone { Outcome::Ended } else { Outcome::Rival })
    }
}

impl RateController {
    /// Begins to relieve a link that carries this share, where the console would hold `wanted`.
    pub(super) fn overflow(&mut self, wanted: LayerSet, carried: f64) {
        (self.beliefs.ceiling, self.beliefs.cuts.0) = (None, 0);
        self.lower_ceiling(Overflow::new(self.menu.rate(wanted)), carried);
    }

    /// Keeps to the layers that a link has room for, if it carries this share of those below the last ceiling.
    pub(super) fn lower_ceiling(&mut self, overflow: Overflow, carried: f64) {
        let last = self.beliefs.ceiling;
        let layers =
            last.map_or(self.menu, |it| self.menu.first(it.layers)).layers_in_share(carried);
        self.beliefs.ceiling =
            Some(Ceiling { layers, set: self.now, carried: last.and_then(|it| it.carried) });
        let held = self.menu.first(layers).settle(overflow.wanted_bps, self.layers);
        self.beliefs.available_bps = self.menu.rate(held);
        self.enter(State::Overflow(overflow.next(self.beliefs.available_bps, carried)), held);
    }

    pub(super) fn review_overflow(&mut self, overflow: Overflow, view: &View<'_>) {
        match overflow.review(view) {
            Some(Outcome::Lasts(carried)) if !self.has_no_less() => {
                self.lower_ceiling(overflow, carried)
            }
            Some(Outcome::Ended | Outcome::Lasts(_)) => self.settle(self.layers),
            Some(Outcome::Loss(loss)) => self.accept_loss(loss, overflow.wanted_bps),
            Some(Outcome::Rival) => self.share(),
            None => {}
        }
    }
}

//! Relieving a shared link that carries less than its channels.
//!
//! The link carries each layer once, so it is relieved only when every console below it has left
//! the highest. They all see the same share get through. Each starts from all the open layers, and
//! in each round keeps that share of them, so all reach the same ceiling and slow ones lose nothing.

use super::view::View;
use crate::tuning::{HEAVY_LOSS, LOSS, MARGIN, MILD_ROUNDS, ROUND, STEADY_SPAN};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Overflow {
    /// The rate that the console would take but for the link.
    pub wanted_bps: f64,
    /// The share that got through before it gave up most of that, if it has.
    left_at: Option<f64>,
    rounds: u32,
}

pub(super) enum Outcome {
    Ended,
    /// A round is over, and this share still gets through.
    Lasts(f64),
    /// The line loses this much more at any rate.
    Loss(f64),
    Rival,
}

impl Overflow {
    pub fn new(wanted_bps: f64) -> Self {
        Self { wanted_bps, left_at: None, rounds: 0 }
    }

    /// The next round, which the console spends at `rate_bps`, after one in which this share got through.
    pub fn next(self, rate_bps: f64, carried: f64) -> Self {
        let left_at = (rate_bps < 0.4 * self.wanted_bps).then_some(carried);
        Self { left_at, rounds: self.rounds + 1, ..self }
    }

    pub fn review(&self, view: &View<'_>) -> Option<Outcome> {
        let View { gauge, window, .. } = view;
        if window.last(gauge.span(6)).is_some_and(|latest| gauge.is_calm(&latest)) {
            return Some(Outcome::Ended);
        }
        let latest = window.last(STEADY_SPAN / 2).filter(|_| view.age >= ROUND)?;
        let reading = gauge.read(&latest);
        if gauge.is_overflowing(&latest) {
            let is_no_better = self.left_at.is_some_and(|then| reading.carried < then + 5.0 * LOSS);
            // BBR keeps a short queue overflowing too, but only a little.
            let is_mild = reading.loss < HEAVY_LOSS / 2.0;
            return Some(match reading.queue > 0.0 {
                false if is_no_better => Outcome::Loss(reading.loss),
                true if is_mild && self.rounds >= MILD_ROUNDS => Outcome::Rival,
                _ => Outcome::Lasts(reading.carried),
            });
        }
        let latest = window.last(ROUND.mul_f64(0.8))?;
        if gauge.queued(&latest) <= 0.3 {
            return Some(Outcome::Ended);
        }
        // Faster consoles may still be filling the link, or it may be draining. Another download's queue stays.
        let wait = match () {
            () if latest.is_pinned() => MILD_ROUNDS * ROUND,
            () if window.last(STEADY_SPAN)?.growth() < -MARGIN => 2 * ROUND,
            () => ROUND + STEADY_SPAN,
        };
        (view.age >= wait).then_some(Outcome::Rival)
    }
}

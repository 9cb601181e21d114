//! Rising, at the start and in each later probe.
//!
//! A climb only adds layers, since a leave may be slow. Its steps grow until one is not carried.
//! The line is then full, so its throughput is a measurement of it, however large the step was.

use std::time::Duration;

use super::gauge::Congestion;
use super::view::View;
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::{DOUBLING, FULL, HEAVY_LOSS, LEAST_STEP, LOSS, RETRY, STEADY_SPAN, STEP_GAIN};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Climb {
    /// What the console held before the first step, and before this one.
    pub origin: LayerSet,
    pub previous: LayerSet,
    /// What was available before the first step.
    pub origin_bps: f64,
    /// The share that this step aimed to add.
    pub step: f64,
}

pub(super) enum Outcome {
    Carried,
    Full(Congestion),
}

impl Climb {
    /// A climb from next to nothing.
    pub const START: Self =
        Self { origin: LayerSet::NONE, origin_bps: 0.0, previous: LayerSet::NONE, step: DOUBLING };

    /// A climb from `held`, and the layers of its first step, which brings over `origin_bps`.
    pub fn begin(
        menu: &Menu,
        held: LayerSet,
        step: f64,
        origin_bps: f64,
    ) -> Option<(Self, LayerSet)> {
        let aim_bps = menu.rate(held) * (1.0 + step);
        let layers = menu.raise(held, origin_bps * (1.0 + LEAST_STEP), aim_bps)?;
        Some((Self { origin: held, origin_bps, previous: held, step }, layers))
    }

    /// The next step after one that was carried, unless there is no more to take.
    pub fn next(self, menu: &Menu, held: LayerSet) -> Option<(Self, LayerSet)> {
        let step = (self.step * STEP_GAIN).min(DOUBLING);
        let (_, layers) = Self::begin(menu, held, step, menu.rate(held))?;
        Some((Self { previous: held, step, ..self }, layers))
    }

    /// Whether the line has no more than when this began. Far less may be a neighbour's probe, and
    /// will show again if it lasts.
    pub fn gained_nothing(&self, congestion: Congestion) -> bool {
        let change = congestion.carried_bps / self.origin_bps - 1.0;
        // Only a queue measures closely enough to show a small fall.
        let is_less = congestion.queue > 0.0 && (FULL - 1.0..-LEAST_STEP / 2.0).contains(&change);
        change < LEAST_STEP && !is_less
    }

    pub fn review(&self, view: &View<'_>) -> Option<Outcome> {
        let View { gauge, window, .. } = view;
        let added = view.rate_bps() / view.menu.rate(self.previous).max(1.0) - 1.0;
        // A large step that is not carried loses far more than the line does by itself.
        let least_loss = (added * HEAVY_LOSS / 2.0).clamp(LOSS, HEAVY_LOSS / 2.0);
        let span = gauge.span(5);
        // Under heavy loss a new layer may never be heard.
        let congestion = gauge.congestion(window, span, least_loss);
        if let Some(congestion) = congestion.filter(|it| view.is_settled || it.loss > HEAVY_LOSS) {
            return Some(Outcome::Full(congestion));
        }
        // A step is carried once it would have emptied the bucket, and made a queue that shows clearly.
        let slack = 1.2 * view.beliefs.bucket + 3.0 * gauge.threshold();
        let hold = Duration::from_secs_f64(slack / added.max(LEAST_STEP));
        // Near the top of its layers a large step may add little, and is not worth waiting on.
        let hold = hold.min(if self.step < DOUBLING / 4.0 { RETRY } else { STEADY_SPAN });
        let is_suspect = window.queue() > gauge.threshold()
            || view.last_queue > 2.0 * gauge.threshold()
            || gauge.is_lossy(&window.last(span).unwrap_or(*window), least_loss);
        let is_carried =
            window.length().is_some_and(|length| length >= hold) && !is_suspect && view.is_settled;
        is_carried.then_some(Outcome::Carried)
    }
}

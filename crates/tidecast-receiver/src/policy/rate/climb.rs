//! Rising, at the start and in each later probe.
//!
//! A climb only adds layers, since a leave may be slow. Its steps grow until one is not carried.
//! The line is then full, so its throughput is a measurement of it, however large the step was.

use std::time::Duration;

use super::RateController;
use super::drain::{Cause, Drain};
use super::gauge::Congestion;
use super::state::State;
use super::view::View;
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::*;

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

impl Climb {
    /// A climb from next to nothing.
    pub fn start() -> Self {
        Self { origin: LayerSet::NONE, origin_bps: 0.0, previous: LayerSet::NONE, step: DOUBLING }
    }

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

    /// What to hold in place of `held` once there is more to choose from, if this step fell far short of its aim.
    pub fn widen(&self, menu: &Menu, held: LayerSet) -> Option<LayerSet> {
        let from_bps = menu.rate(self.previous);
        let aim_bps = from_bps * (1.0 + self.step);
        let is_short = menu.rate(held) < from_bps * (1.0 + self.step / STEP_GAIN);
        menu.raise(held, menu.rate(held), aim_bps)
            .filter(|it| is_short && menu.rate(*it) <= aim_bps)
    }

    /// Whether the line has no more than when this began. Far less may be a neighbour's probe, and
    /// will show again if it lasts.
    pub fn gained_nothing(&self, congestion: Congestion) -> bool {
        let change = congestion.carried_bps / self.origin_bps - 1.0;
        // Only a queue measures closely enough to show a small fall.
        let is_less = congestion.queue > 0.0 && (FULL - 1.0..-LEAST_STEP / 2.0).contains(&change);
        change < LEAST_STEP && !is_less
    }
}

impl RateController {
    pub(super) fn review_climb(&mut self, climb: Climb, view: &View<'_>) {
        let View { gauge, window, .. } = view;
        let added = view.rate_bps() / view.menu.rate(climb.previous).max(1.0) - 1.0;
        // A large step that is not carried loses far more than the line does by itself.
        let least_loss = (added * HEAVY_LOSS / 2.0).clamp(LOSS, HEAVY_LOSS / 2.0);
        let span = gauge.span(5);
        // Under heavy loss a new layer may never be heard.
        let congestion = gauge.congestion(window, span, least_loss).filter(|it| {
            // Wi-Fi loses packets in spells, of which a few in a row would pass for a policer.
            let has_spells =
                view.samples.before(self.changed_before.max(self.rising_since)).whole_loss()
                    > LOSS / 4.0;
            it.queue > 0.0
                || !has_spells
                || gauge.congestion(window, STEADY_SPAN, least_loss).is_some()
        });
        if let Some(congestion) = congestion.filter(|it| view.is_settled || it.loss > HEAVY_LOSS) {
            return self.end_climb(climb, congestion, view);
        }
        // A step is carried once it would have emptied the bucket, and made a queue that shows clearly.
        let slack = view.beliefs.bucket / FULL + 3.0 * gauge.threshold();
        let hold = Duration::from_secs_f64(slack / added.max(LEAST_STEP));
        // Near the top of its layers a large step may add little, and is not worth waiting on.
        let hold = hold.min(if climb.step < DOUBLING / 4.0 { RETRY } else { STEADY_SPAN });
        let is_suspect = window.queue() > gauge.threshold()
            || view.monitor.last_queue > 2.0 * gauge.threshold()
            || gauge.is_lossy(&window.last(span).unwrap_or(*window), least_loss);
        if window.length().is_some_and(|length| length >= hold) && !is_suspect && view.is_settled {
            self.go_on(climb);
        }
    }

    /// Takes the next step, after one that was carried.
    fn go_on(&mut self, climb: Climb) {
        let ceiling = self.beliefs.ceiling.filter(|ceiling| !ceiling.is_below(self.layers));
        let menu = ceiling.map_or(self.menu, |ceiling| self.menu.first(ceiling.layers));
        let (next, rate) = (climb.next(&menu, self.layers), self.rate());
        // A deep bucket may yet be hiding the line's limit.
        let hold = if ceiling.is_some() { STEADY_SPAN } else { 2 * STEADY_SPAN };
        if next.is_none() && self.now - self.changed < hold {
            return;
        }
        let beliefs = &mut self.beliefs;
        (beliefs.available_bps, beliefs.is_policed, beliefs.ceiling) = (rate, false, ceiling);
        match next {
            Some((climb, layers)) => self.enter(State::Climb(climb), layers),
            None => {
                beliefs.carried(self.now, rate);
                self.settle(menu.settle(rate * (1.0 + LEAST_STEP), self.layers));
            }
        }
    }

    fn end_climb(&mut self, climb: Climb, congestion: Congestion, view: &View<'_>) {
        if self.line_bps().is_none() {
            // The step before may have been too much already.
            let was_over = self.menu.rate(climb.previous) > congestion.carried_bps;
            let loaded = if was_over { self.changed_before } else { self.changed };
            let before = view.samples.before(loaded);
            if let Some(search) = self.first_search(congestion, &before) {
                return self.push(search, view);
            }
        }
        // If the line has slowed meanwhile, what came before that was no bucket's.
        if congestion.carried_bps > FULL * climb.origin_bps {
            self.measure_bucket(congestion, view);
        }
        // What the line is known to carry can be no link's share.
        let is_link = self.beliefs.ceiling.is_some_and(|it| it.explains(self.layers, congestion))
            && (congestion.carried_bps / self.beliefs.line_bps - 1.0).abs() > LEAST_STEP;
        let (layers, available_bps) = match climb.gained_nothing(congestion) {
            true => (climb.origin, climb.origin_bps),
            false if is_link => (climb.previous, self.menu.rate(climb.previous)),
            false => return self.cut(congestion, Cause::Rise, climb.previous),
        };
        self.beliefs.available_bps = available_bps;
        self.drain(Drain::new(congestion, Cause::Rise, layers, layers));
    }

    /// Learns the depth of the line's token bucket from a rise that has met congestion.
    pub(super) fn measure_bucket(&mut self, end: Congestion, view: &View<'_>) {
        self.beliefs.measure_bucket(end, &view.samples.since(self.rising_since), self.packet_bits);
    }
}

//! Rising, at the start and in each later probe.
//!
//! A climb only adds layers, since a leave may be slow. Its steps grow until one is not carried.
//! The line is then full, so its throughput is a measurement of it, however large the step was.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::RateController;
use super::drain::{Cause, Drain};
use super::estimator::Limit;
use super::gauge::Congestion;
use super::state::State;
use super::view::View;
use crate::path::Gateway;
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

/// When each step of the latest rise began, and its rate.
#[derive(Default)]
pub(super) struct Rise(Vec<(Time, f64)>);

impl Rise {
    pub fn add_step(&mut self, now: Time, rate_bps: f64) {
        if self.0.last().is_none_or(|(_, last_bps)| rate_bps > *last_bps) {
            self.0.push((now, rate_bps));
        }
    }

    pub fn began(&self) -> Time {
        self.passed(0.0)
    }

    /// When it first took more than this, or else when its last step began.
    pub fn passed(&self, rate_bps: f64) -> Time {
        let step = self.0.iter().find(|(_, bps)| *bps > rate_bps).or(self.0.last());
        step.map(|(at, _)| *at).unwrap_or_default()
    }
}

impl Climb {
    /// A climb from next to nothing.
    pub fn start() -> Self {
        Self { origin: LayerSet::NONE, origin_bps: 0.0, previous: LayerSet::NONE, step: DOUBLING }
    }

    /// Whether this step is meant to pass the line's limit only just.
    pub fn is_gentle(&self) -> bool {
        (LEAST_STEP / 2.0..=LEAST_STEP).contains(&self.step)
    }

    /// A climb from `held`, and the layers of its first step, which brings over `origin_bps`.
    pub fn begin(
        menu: &Menu,
        held: LayerSet,
        step: f64,
        origin_bps: f64,
    ) -> Option<(Self, LayerSet)> {
        let aim_bps = menu.rate(held) * (1.0 + step);
        let raise = |least: f64| menu.raise(held, origin_bps * (1.0 + least), aim_bps);
        // Where a large step is cheap, a small one would only take longer to judge.
        let is_cheap = menu.leave_delay == 0.0 && step >= PROBE_STEP.1;
        let layers = is_cheap
            .then(|| raise(step.min(GENTLE_STEP) / 2.0))
            .flatten()
            .filter(|it| menu.rate(*it) < origin_bps * (1.0 + 3.0 * step))
            // Where a link leaves a gap in the layers, only a step across it gains much.
            .or_else(|| raise(GENTLE_STEP / 2.0).filter(|_| step >= DOUBLING && menu.has_gaps()))
            .or_else(|| raise(LEAST_STEP))?;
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
        // Only a queue that grew slowly measures closely enough to show a small fall.
        let is_less = congestion.queue > 0.0
            && congestion.carried > FULL * FULL
            && (FULL - 1.0..-LEAST_STEP / 2.0).contains(&change);
        change < LEAST_STEP && !is_less
    }
}

impl RateController {
    pub(super) fn review_climb(&mut self, climb: Climb, view: &View<'_>, gateway: &mut Gateway) {
        let View { gauge, window, .. } = view;
        let added = view.rate_bps() / view.menu.rate(climb.previous).max(1.0) - 1.0;
        // A large step that is not carried loses far more than the line does by itself.
        let least_loss = (added * HEAVY_LOSS / 2.0).clamp(LOSS, HEAVY_LOSS / 2.0);
        let span = gauge.span(5);
        // Wi-Fi loses packets in spells, of which a few in a row would pass for a policer.
        let has_spells = |it: &Congestion| {
            view.samples.before(self.rise.passed(it.carried_bps)).whole_loss() > LOSS / 4.0
        };
        // A moment's loss may also be a neighbour's doing, if it leaves less than the last step brought.
        let is_clear = |it: &Congestion| {
            it.loss < LOSS || it.carried_bps > view.menu.rate(climb.previous) && !has_spells(it)
        };
        if let Some(congestion) = view.overfill().filter(is_clear) {
            return self.end_climb(climb, congestion, view, gateway);
        }
        // Under heavy loss a new layer may never be heard.
        let congestion = gauge.congestion(window, span, least_loss).filter(|it| {
            it.queue > 0.0
                || !has_spells(it)
                || gauge.congestion(window, STEADY_SPAN, least_loss).is_some()
        });
        if let Some(congestion) = congestion.filter(|it| view.is_settled || it.loss > HEAVY_LOSS) {
            return self.end_climb(climb, congestion, view, gateway);
        }
        // The fastest lines can't be overfilled, so a queue that TCP keeps full shows only as light loss.
        if self.line_bps().is_none()
            && !self.link.is_crowded
            && let Some(long) = window.last(3 * STEADY_SPAN / 2)
            && gauge.is_lossy(&long, LOSS / 2.0)
        {
            return self.end_climb(climb, gauge.read(&long), view, gateway);
        }
        let is_suspect = window.queue() > gauge.threshold()
            || view.monitor.last_queue > 2.0 * gauge.threshold()
            || view
                .monitor
                .backlog()
                .is_some_and(|it| it.length > SAMPLE.0 / 4 && it.queue() > gauge.threshold())
            || gauge.is_lossy(&window.last(span).unwrap_or(*window), least_loss);
        // What is put down to a link hides the first of the line's own queue.
        let is_veiled = view.samples.last(span).is_some_and(|it| it.is_veiled());
        let least_hold = if is_veiled { span } else { Duration::ZERO };
        let hold = self.time_to_judge(climb, added).max(least_hold);
        // It need not wait for samples if the latest packets show no trouble at all.
        let is_clean = view.monitor.last_loss < LOSS && view.samples.len() > 0;
        let is_held = window.length().is_some_and(|length| length >= hold)
            || is_clean && view.heard >= hold.max(SAMPLE.0).max(gauge.packet_time() * 3 * SAMPLE.1);
        if is_held && !is_suspect && view.is_settled {
            self.go_on(climb, window.link_loss());
        }
    }

    /// A step that `added` this share is carried once it would have emptied the bucket, and made a queue that shows clearly.
    fn time_to_judge(&self, climb: Climb, added: f64) -> Duration {
        let slack = self.beliefs.bucket / FULL + 3.0 * self.gauge().threshold();
        // A line is likeliest to have its best rate, and to be overfilled by only what is past that.
        let past_best = self.rate() / self.beliefs.line_bps.max(1.0) - 1.0;
        let least = if self.menu.leave_delay > 0.0 { LEAST_STEP } else { PROBE_STEP.1 };
        let added = if past_best > 0.0 { added.min(past_best.max(least)) } else { added };
        let hold = Duration::from_secs_f64(
            slack * (1.0 + self.beliefs.others_bps / self.rate().max(1.0)) / added.max(LEAST_STEP),
        );
        // Near the top of its layers a large step may add little, and is not worth waiting on.
        let hold = hold.min(if climb.step < DOUBLING / 4.0 { RETRY } else { STEADY_SPAN });
        if self.line_bps().is_some() && self.menu.leave_delay == 0.0 {
            return hold;
        }
        // A step too many costs most then, but only a long download can afford to wait out a deep bucket.
        let seconds_left = 8.0 * self.missing_bytes as f64 / self.menu.most_bps().max(1.0);
        hold.max(Duration::from_secs_f64((STEP_SHARE * seconds_left).min(DEEPEST_BUCKET / 2.0)))
    }

    /// Takes a step to these `layers`, or a smaller one where they are far past the line's best.
    /// That may take a swap of layers.
    pub(super) fn take_step(&mut self, mut climb: Climb, mut layers: LayerSet) {
        let best_bps = (1.0 + PROBE_STEP.1) * self.beliefs.line_bps;
        if self.menu.leave_delay > 0.0
            && self.rate() < (1.0 - PROBE_STEP.0) * self.beliefs.line_bps
            && self.menu.rate(layers) > best_bps
        {
            let least_bps = (1.0 + LEAST_STEP) * self.rate().max(climb.origin_bps);
            layers = self.menu.raise(self.layers, least_bps, best_bps).unwrap_or(layers);
        }
        // The line is likely to have no more than that, and a leap past it would last as long as its leave.
        let passed = self.rate()..self.menu.rate(layers);
        if self.menu.leave_delay > 0.0 && passed.contains(&(FULL * self.beliefs.line_bps)) {
            climb.step = PROBE_STEP.1 / STEP_GAIN;
        }
        let gentler = match self.menu.leave_delay == 0.0 {
            true => self.quick_swap(climb, layers),
            false => self.slow_swap(climb, layers),
        };
        self.probing.has_probed |= climb.origin_bps > 0.0;
        self.enter(State::Climb(climb), gentler.unwrap_or(layers));
    }

    fn quick_swap(&self, climb: Climb, layers: LayerSet) -> Option<LayerSet> {
        let from_bps = self.rate().max(climb.origin_bps).max(self.beliefs.line_bps);
        let [least_bps, most_bps] = [(climb.step / 2.0).min(GENTLE_STEP / 2.0), GENTLE_STEP]
            .map(|step| (1.0 + step) * from_bps);
        let is_harsh =
            self.menu.rate(layers) > most_bps && self.rate() < 2.0 * self.beliefs.line_bps;
        is_harsh.then(|| self.menu.just_past(self.layers, least_bps, most_bps))?
    }

    /// Small layers make way for a larger one, which is joined once they have gone. A step that fails
    /// then overfills the line so little that its slow leave gives a game no lag.
    fn slow_swap(&self, climb: Climb, layers: LayerSet) -> Option<LayerSet> {
        let from_bps = self.rate().max(climb.origin_bps);
        let [least_bps, most_bps] = [1.0, 2.0].map(|steps| (1.0 + steps * LEAST_STEP) * from_bps);
        let is_harsh = climb.is_gentle() && self.menu.rate(layers) > most_bps;
        let is_cheap = |it: &LayerSet| self.menu.waste(self.layers, *it) < SWAP_WASTE;
        is_harsh.then(|| self.menu.just_past(self.layers, least_bps, most_bps))?.filter(is_cheap)
    }

    /// Takes the next step, after one that was carried.
    fn go_on(&mut self, climb: Climb, link_loss: f64) {
        let (next, rate) = (climb.next(&self.menu, self.layers), self.rate());
        let next = next.filter(|(_, layers)| self.may_leap_to(*layers));
        // A deep bucket may yet be hiding the line's limit, unless it is a link that ends the climb.
        let hold = if self.link.is_short { SILENCE } else { 2 * STEADY_SPAN };
        if next.is_none() && self.now - self.changed < hold {
            return;
        }
        // What a link drops never loads the line.
        self.beliefs.step_carried(rate * (1.0 - link_loss));
        match next {
            Some((climb, layers)) => self.take_step(climb, layers),
            None => {
                self.beliefs.carried(self.now, self.beliefs.available_bps);
                let rate_bps = rate.min(self.beliefs.available_bps) * (1.0 + LEAST_STEP);
                self.settle(self.menu.settle(rate_bps, self.layers));
            }
        }
    }

    fn end_climb(
        &mut self,
        climb: Climb,
        congestion: Congestion,
        view: &View<'_>,
        gateway: &mut Gateway,
    ) {
        if self.is_held_back() && congestion.carried > 1.0 - PROBE_STEP.0 {
            return self.enter(State::Steady, self.layers);
        }
        // A slight overload can wait for word of a link, which would spoil a measurement.
        let may_be_link = view.is_crowded && self.beliefs.limit != Limit::Confirmed;
        if may_be_link && congestion.carried > 1.0 - PROBE_STEP.1 && view.heard < WORD_DELAY {
            return;
        }
        // Far less gets through after a swap if the layers that it left are still on the line.
        let has_swapped =
            self.menu.rate(climb.previous.without(self.layers)) > PROBE_STEP.1 * self.rate();
        if has_swapped
            && congestion.carried_bps
                < FULL
                    * self
                        .menu
                        .rate(climb.previous)
                        .min(self.beliefs.line_bps.max(climb.origin_bps))
        {
            gateway.leaves_fast = None;
            self.learn_leaves(gateway, Some(false));
        }
        self.note_fade(congestion);
        if self.line_bps().is_none() {
            let before = view.samples.before(self.rise.passed(congestion.carried_bps));
            if let Some(search) = self.first_search(congestion, &before) {
                return self.begin_search(search, view);
            }
        }
        // If the line has slowed meanwhile, what came before that was no bucket's.
        if congestion.carried_bps > FULL * climb.origin_bps {
            self.measure_bucket(congestion, view);
        }
        let fitted_bps = climb.origin_bps.max(self.menu.rate(climb.previous));
        let congestion = self.beliefs.allow_for_others(congestion, fitted_bps);
        // A step to a remembered line has no origin that the line is known to carry.
        let has_origin = self.menu.rate(climb.origin) > LEAST_SHARE * climb.origin_bps
            && !self.beliefs.is_recalled;
        if !has_origin || !climb.gained_nothing(congestion) {
            let drain = self.plan_cut(congestion, Cause::Rise, climb.previous);
            return self.undo_rise(drain, view);
        }
        self.beliefs.allow(climb.origin_bps);
        self.undo_rise(Drain::new(congestion, Cause::Rise, climb.origin, climb.origin), view);
    }

    /// Learns the depth of the line's token bucket from a rise that has met congestion.
    pub(super) fn measure_bucket(&mut self, end: Congestion, view: &View<'_>) {
        let rise = view.samples.since(self.rise.began());
        self.beliefs.measure_bucket(end, &rise, self.packet_bits);
    }
}

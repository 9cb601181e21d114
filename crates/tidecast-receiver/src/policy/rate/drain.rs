//! Taking less than the bottleneck carried, which empties its queue and tests the congestion's cause.
//!
//! A drain gives up only a few percent, so a queue that stays may be a slow leave's or another flow's.
//! Until leaves have been timed, it therefore begins with a *retreat*. That gives up so much that the
//! queue falls as soon as the leave takes effect.

use std::time::Duration;

use super::RateController;
use super::climb::Climb;
use super::gauge::Congestion;
use super::state::State;
use super::view::View;
use crate::path::{Gateway, Window};
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Drain {
    pub congestion: Congestion,
    pub cause: Cause,
    /// What the console held before the congestion or its own rise, and what it will if this ends it.
    pub before: LayerSet,
    pub then: LayerSet,
    /// Whether the congestion was the first to measure the line.
    is_first: bool,
    /// Whether a prompt cure shows that leaves are fast. It may instead be an earlier leave's doing.
    times_leaves: bool,
    /// While it retreats, the most seconds of queue so far.
    retreat_peak: Option<f64>,
    /// Whether a retreat has just shown that they are, and emptied most of the queue.
    has_retreated: bool,
    /// The most that has come while the queue fell.
    fastest_bps: f64,
    /// How long the cut took to bring any relief.
    relief: Option<Duration>,
}

/// What brought the congestion on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cause {
    /// The console's own.
    Rise,
    Other,
}

#[derive(Clone, Copy)]
enum Outcome {
    Cured,
    /// Less gets through than before the cut, so the line has slowed again.
    Worse(Congestion),
    /// The delay is the path's own, since no queue stays so still when its load changes.
    Delay(f64),
    /// The line loses this much more at any rate.
    Loss(f64),
    /// The queue stays, as when another download has taken up what the console left.
    Queued(Congestion),
    /// Steady flows keep the bottleneck overflowing.
    Overflowing(Congestion),
}

impl Drain {
    pub fn new(congestion: Congestion, cause: Cause, before: LayerSet, then: LayerSet) -> Self {
        Self {
            congestion,
            cause,
            before,
            then,
            is_first: false,
            times_leaves: false,
            retreat_peak: None,
            has_retreated: false,
            fastest_bps: 0.0,
            relief: None,
        }
    }

    /// Whether the queue began to fall at once.
    fn works_promptly(&self) -> bool {
        self.relief.is_some_and(|relief| self.congestion.is_prompt(relief))
    }

    /// The layers to hold meanwhile.
    fn layers(&self, menu: &Menu, held: LayerSet, available_bps: f64) -> LayerSet {
        if self.congestion.queue == 0.0 || self.has_retreated && self.congestion.queue <= QUEUE.0 {
            return self.then;
        }
        // All that it gives up is wasted for as long as leaves take, unless a rise has it leave layers anyway.
        let is_moving = self.cause == Cause::Rise && self.before != self.then;
        let leave = if is_moving { 0.0 } else { menu.leave_delay };
        let share = self.congestion.queue / (STEADY_SPAN.as_secs_f64() + leave);
        let share = share.clamp(DRAIN_SHARE.0, DRAIN_SHARE.1);
        let excess_bps = menu.rate(self.then) - available_bps * (1.0 - share);
        let eased = if excess_bps > 0.0 { menu.ease(self.then, excess_bps) } else { self.then };
        // To swap a large layer for smaller ones and back would waste seconds, so the margin must do.
        let is_swap = menu.waste(held, eased) > menu.waste(held, self.then) + 1.0;
        if is_swap && menu.waste(eased, self.then) > 1.0 { self.then } else { eased }
    }

    /// Whether leaves are fast, if this cure shows. Congestion that it did not cause may have ended by itself.
    fn shows_fast_leaves(&self) -> Option<bool> {
        let is_shown =
            self.cause != Cause::Other && self.congestion.carried < FULL && !self.has_retreated;
        self.relief
            .map(|_| self.works_promptly())
            .filter(|is_fast| is_shown && (self.times_leaves || !is_fast))
    }

    fn review(&mut self, view: &View<'_>) -> Option<Outcome> {
        let (View { gauge, window, age, .. }, Congestion { queue, loss, .. }) =
            (view, self.congestion);
        let span = if queue > 0.0 { SAMPLE.0 * 3 } else { gauge.time_to_lose(loss) };
        // A monitor that has started afresh takes a full queue for none.
        self.times_leaves &= view.samples.len() > window.len();
        let latest = window.last(span)?;
        if queue > 0.0 && !self.has_retreated {
            self.fastest_bps = self.fastest_bps.max(latest.throughput() * gauge.packet_bits);
        }
        let has_less_loss = queue > 0.0 || gauge.loss(&latest) < loss / 2.0;
        if has_less_loss && gauge.queued(&latest) == 0.0 {
            self.relief.get_or_insert(age.saturating_sub(latest.length()?));
            return Some(Outcome::Cured);
        }
        let span = span.max(STEADY_SPAN / 3);
        let latest = window.last(span)?;
        // A longer look can see the slow fall that the margin alone brings.
        let falls = |end: Window<'_>| {
            let least = MARGIN / 2.0 / end.length().unwrap_or_default().as_secs_f64().min(1.0);
            end.growth() < -least && !gauge.is_lossy(&end, LOSS)
        };
        let is_draining =
            queue > 0.0 && (falls(latest) || window.last(2 * STEADY_SPAN).is_some_and(falls));
        if is_draining {
            self.relief.get_or_insert(age.saturating_sub(latest.length()?));
        } else if gauge.is_overflowing(&latest) {
            // What seemed relief was chance.
            self.relief = None;
        }
        // Once it has undone its own rise it allows for slow leaves, unless most of the overload has gone.
        let (still, overload) = (gauge.read(&latest), 1.0 - self.congestion.carried);
        let has_eased = queue > 0.0
            && overload > PROBE_STEP.0
            && 1.0 - still.carried < overload / 2.0
            && !gauge.is_overflowing(&latest)
            || self.has_retreated;
        let is_undone = self.cause == Cause::Rise && !has_eased;
        let leave = if is_undone { SLOW_LEAVE.as_secs_f64() } else { view.menu.leave_delay };
        let wait =
            Duration::from_secs_f64(leave * ROUND.div_duration_f64(SLOW_LEAVE) + queue.min(1.0))
                + STEADY_SPAN / 2;
        if *age < wait || is_draining {
            return None;
        }
        let (least, most) = latest.queue_range();
        Some(if still.carried < FULL * self.congestion.carried {
            Outcome::Worse(still)
        } else if gauge.is_overflowing(&latest) {
            Outcome::Overflowing(still)
        } else if gauge.queued(&latest) < 1.0 - MOSTLY {
            Outcome::Loss(gauge.loss(window))
        } else if most.max(queue) - least.min(queue) < gauge.threshold() / 2.0 {
            // A link that overflows may drop only its higher layers.
            match self.cause {
                // TCP with only a few packets in flight keeps a queue full, and loses little.
                Cause::Other if view.menu.leave_delay == 0.0 && loss > LOSS / 8.0 => {
                    Outcome::Overflowing(self.congestion)
                }
                _ if loss <= LOSS => Outcome::Delay(least),
                Cause::Other => Outcome::Overflowing(self.congestion),
                _ => Outcome::Overflowing(Congestion { queue: most, ..still }),
            }
        } else if *age < wait + STEADY_SPAN && latest.growth() < LOSS {
            return None;
        } else {
            Outcome::Queued(Congestion { queue: latest.queue().max(gauge.threshold()), ..still })
        })
    }
}

impl RateController {
    /// Takes just under what was carried. The console held `before` until the congestion, or its own rise.
    pub(super) fn cut(&mut self, congestion: Congestion, cause: Cause, before: LayerSet) {
        let drain = self.plan_cut(congestion, cause, before);
        self.drain(drain);
    }

    pub(super) fn plan_cut(
        &mut self,
        congestion: Congestion,
        cause: Cause,
        before: LayerSet,
    ) -> Drain {
        let is_first = self.beliefs.cut_to(self.now, congestion);
        Drain { is_first, ..Drain::new(congestion, cause, before, self.fit()) }
    }

    fn drain(&mut self, drain: Drain) {
        let usual = || drain.layers(&self.menu, self.layers, self.beliefs.available_bps);
        let layers = self.layers_to_follow(drain.congestion.queue).unwrap_or_else(usual);
        self.enter(State::Drain(drain), layers);
    }

    /// Ends the congestion that its own rise has made.
    pub(super) fn undo_rise(&mut self, mut drain: Drain, view: &View<'_>) {
        drain.times_leaves = self.last_leave.is_none_or(|at| self.now - at > SLOW_LEAVE);
        if !(view.may_retreat && drain.times_leaves && drain.congestion.queue > 0.0) {
            return self.drain(drain);
        }
        let rate_bps = (1.0 - DRAIN_SHARE.1) * self.beliefs.available_bps;
        let layers = self.menu.fit(rate_bps, self.layers, LEAST_SHARE);
        self.enter(State::Drain(Drain { retreat_peak: Some(0.0), ..drain }), layers);
    }

    pub(super) fn review_drain(
        &mut self,
        mut drain: Drain,
        view: &View<'_>,
        gateway: &mut Gateway,
    ) -> Option<f64> {
        if let Some(peak) = drain.retreat_peak.take() {
            self.review_retreat(drain, peak.max(view.monitor.queue()), view, gateway);
            return None;
        }
        if let Some(line_bps) = view.shared_line_bps().filter(|_| drain.cause == Cause::Other) {
            self.beliefs.found_whole_line(line_bps, self.beliefs.is_alone_rough);
            self.share();
            return None;
        }
        let outcome = drain.review(view);
        match outcome {
            Some(Outcome::Cured) => self.cured(drain, view, gateway),
            Some(Outcome::Delay(_)) => self.accept_loss(0.0, drain),
            // Only the loss at half of the line can show whether another download causes it.
            Some(Outcome::Loss(loss))
                if view.is_policed() && drain.cause == Cause::Other && loss < HEAVY_LOSS / 2.0 =>
            {
                self.share_policer(view.rate_bps() * (1.0 - loss))
            }
            Some(Outcome::Loss(loss)) => self.accept_loss(loss, drain),
            // The layers that it left may still be on the line.
            Some(Outcome::Worse(_))
                if drain.cause == Cause::Rise && gateway.leaves_fast == Some(true) =>
            {
                gateway.leaves_fast = None
            }
            Some(Outcome::Worse(still)) => self.cut_again(still, drain),
            Some(Outcome::Queued(still)) => self.still_congested(still, false, drain, gateway),
            Some(Outcome::Overflowing(still)) => self.still_congested(still, true, drain, gateway),
            None if drain.works_promptly() && self.may_follow() => self.follow(),
            None => self.state = State::Drain(drain),
        }
        if let Some(Outcome::Delay(seconds)) = outcome { Some(seconds) } else { None }
    }

    fn review_retreat(
        &mut self,
        mut drain: Drain,
        peak: f64,
        view: &View<'_>,
        gateway: &mut Gateway,
    ) {
        let (threshold, queue) = (view.gauge.threshold(), view.monitor.last_queue);
        if peak - queue > (peak / 2.0).clamp(threshold, 4.0 * threshold) {
            let is_shown = drain.congestion.carried < 1.0 - PROBE_STEP.0;
            self.learn_leaves(gateway, is_shown.then_some(true));
            self.clear_at = self.now;
            (drain.congestion.queue, drain.has_retreated) = ((queue / 2.0).max(QUEUE.0), true);
            self.drain(drain);
        } else if view.age.as_secs_f64() > SILENCE.as_secs_f64() / 3.0 + peak.min(DEEPEST_BUCKET) {
            // A queue that has not overflowed yet will go on growing.
            let growth = if view.monitor.last_loss < LOSS { 2.0 } else { 1.0 };
            drain.congestion.queue = drain.congestion.queue.max(peak * growth);
            self.drain(drain);
        } else {
            self.state = State::Drain(Drain { retreat_peak: Some(peak), ..drain });
        }
    }

    fn cured(&mut self, drain: Drain, view: &View<'_>, gateway: &mut Gateway) {
        let is_own = drain.cause == Cause::Rise;
        self.learn_leaves(gateway, drain.shows_fast_leaves());
        if is_own || drain.is_first {
            self.beliefs.met_limit(self.now, self.link.is_crowded);
        }
        // A loss that it did not cause may have been the sender's stall.
        let has_queue = self.gauge().queued(&view.samples) >= LOSS || drain.congestion.queue > 0.0;
        let is_shown = is_own && !view.samples.since(self.changed - STEADY_SPAN).is_veiled();
        self.beliefs.cured(self.now, (is_shown || self.beliefs.is_policed) && !has_queue);
        // A shared link that a rise overflows can leave less than the line carried two steps
        // before. That has measured nothing, so it climbs again.
        let is_short =
            is_own && self.beliefs.line_bps < self.menu.rate(drain.before) / DOUBLING * FULL;
        // Nor has one that met a line which another console had filled, and has now left.
        let has_room = drain.is_first && FULL * drain.fastest_bps > drain.congestion.carried_bps;
        let climb = Climb::begin(&self.menu, self.layers, DOUBLING / 4.0, self.rate());
        match climb.filter(|_| is_short || has_room) {
            Some((climb, layers)) => self.enter(State::Climb(climb), layers),
            None if self.begin_ride() => {}
            None => self.settle(drain.then),
        }
    }

    /// The congestion does not depend on the rate, so the console goes back to what it had.
    fn accept_loss(&mut self, loss: f64, drain: Drain) {
        self.beliefs.accept_loss(self.now, loss);
        self.probing.next = self.now;
        self.hold(State::Steady, self.menu.rate(drain.before).max(self.beliefs.available_bps));
    }

    /// A rise has been undone by now, so what is left is no longer its doing.
    fn cut_again(&mut self, still: Congestion, drain: Drain) {
        let before = if drain.cause == Cause::Rise { self.layers } else { drain.before };
        self.cut(still, Cause::Other, before);
    }

    fn still_congested(
        &mut self,
        mut still: Congestion,
        is_overflowing: bool,
        drain: Drain,
        gateway: &Gateway,
    ) {
        let (is_own, has_queue) = (drain.cause == Cause::Rise, still.queue > 0.0);
        let leaves_fast = gateway.leaves_fast == Some(true);
        let has_given_way = self.rate() < (1.0 - DRAIN_SHARE.0 / 2.0) * self.beliefs.available_bps;
        let is_mild = still.loss < HEAVY_LOSS / 2.0;
        let crowds_out = (1.0 - HEAVY_LOSS..1.0 - LOSS).contains(&still.carried);
        let is_no_better = still.carried < drain.congestion.carried + (1.0 - FULL) / 2.0;
        if has_queue && self.beliefs.own_loss > 2.0 * LOSS {
            // What seemed the line's own loss may be this queue's overflow.
            still.carried_bps *= 1.0 - self.beliefs.disown_loss();
            self.cut(still, Cause::Other, drain.before);
        } else if is_own && leaves_fast && has_queue && crowds_out {
            // A rise crowds out steady flows, and so counts some of what they take as the console's.
            self.beliefs.measure_others(drain.congestion, still);
            self.cut(self.beliefs.less_others(still), Cause::Other, self.layers);
            if drain.is_first {
                self.beliefs.set_line(self.now, self.beliefs.available_bps);
            }
        } else if !is_overflowing && (is_own || self.beliefs.cuts < CUTS) {
            // The first measurement may have been a little high, or a small flow may have begun.
            self.beliefs.count_cuts(self.now, CUTS);
            self.cut(still, Cause::Other, self.layers);
        } else if !is_overflowing && !has_given_way && self.beliefs.cuts == CUTS {
            // It could spare no layer, so the queue has yet to be put to the test.
            self.beliefs.count_cuts(self.now, CUTS + 1);
            still.carried_bps *= 1.0 - DRAIN_SHARE.0;
            self.cut(still, Cause::Other, self.layers);
        } else if !is_overflowing {
            self.share();
        } else if is_own {
            self.cut_again(still, drain);
        } else if !has_queue && is_no_better {
            self.accept_loss(still.loss, drain);
        } else if has_queue && is_mild && (leaves_fast || self.beliefs.cuts >= CUTS) {
            // Beside a flow that gives no way, TCP overflows the queue too, but only a little.
            self.share();
        } else {
            self.beliefs.count_cuts(self.now, self.beliefs.cuts + 1);
            self.cut_again(still, drain);
        }
    }
}

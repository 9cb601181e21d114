//! Taking less than the bottleneck carried, which empties its queue and tests the congestion's cause.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::RateController;
use super::ceiling::Ceiling;
use super::climb::Climb;
use super::gauge::Congestion;
use super::overflow::Overflow;
use super::state::State;
use super::view::{Conditions, View};
use crate::path::Window;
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
    pub times_leaves: bool,
    /// Whether a retreat has just shown that they are, and emptied most of the queue.
    pub has_retreated: bool,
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

pub(super) enum Outcome {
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
            has_retreated: false,
            fastest_bps: 0.0,
            relief: None,
        }
    }

    /// Whether the queue began to fall at once.
    pub fn works_promptly(&self) -> bool {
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

    /// Whether the console has kept a higher layer than it had before its own rise.
    fn has_raised(&self) -> bool {
        self.cause != Cause::Other && self.then.height() > self.before.height()
    }

    /// Whether leaves are fast, if this cure shows. Congestion that it did not cause may have ended by itself.
    fn shows_fast_leaves(&self) -> Option<bool> {
        let is_shown =
            self.cause != Cause::Other && self.congestion.carried < FULL && !self.has_retreated;
        self.relief
            .map(|_| self.works_promptly())
            .filter(|is_fast| is_shown && (self.times_leaves || !is_fast))
    }

    pub fn review(&mut self, view: &View<'_>) -> Option<Outcome> {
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
        let is_undone = self.cause != Cause::Other && !self.has_raised() && !has_eased;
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
        self.beliefs.available_bps = congestion.carried_bps * (1.0 - MARGIN);
        let is_first = self.line_bps().is_none();
        if is_first {
            self.beliefs.line_doubted_until = self.now + BASE_MEMORY;
            self.beliefs.carried(self.now, self.beliefs.available_bps);
        }
        Drain { is_first, ..Drain::new(congestion, cause, before, self.fit()) }
    }

    pub(super) fn drain(&mut self, drain: Drain) {
        let usual = || drain.layers(&self.menu, self.layers, self.beliefs.available_bps);
        let layers = self.layers_to_follow(drain.congestion.queue).unwrap_or_else(usual);
        self.enter(State::Drain(drain), layers);
    }

    pub(super) fn drained(
        &mut self,
        drain: Drain,
        outcome: Outcome,
        conditions: &mut Conditions<'_>,
    ) {
        let (now, is_own) = (self.now, drain.cause == Cause::Rise);
        let restored_bps = self.menu.rate(drain.before).max(self.beliefs.available_bps);
        let (is_first, leaves_fast) =
            (drain.is_first, conditions.gateway.leaves_fast == Some(true));
        match outcome {
            Outcome::Cured => {
                self.learn_leaves(conditions.gateway, drain.shows_fast_leaves());
                // Only now is it known that the line, and not a link, carried that much.
                self.beliefs.carried(now, self.beliefs.available_bps);
                let queued = self.gauge().queued(&conditions.monitor.since(Time::default()));
                // A loss that it did not cause may have been the sender's stall.
                self.beliefs.is_policed = is_own && queued < LOSS && drain.congestion.queue == 0.0;
                // A shared link that a rise overflows can leave less than the line carried two steps
                // before. That has measured nothing, so it climbs again.
                let is_short = is_own
                    && self.beliefs.line_bps < self.menu.rate(drain.before) / DOUBLING * FULL;
                // Nor has one that met a line which another console had filled, and has now left.
                let has_room = is_first && FULL * drain.fastest_bps > drain.congestion.carried_bps;
                match Climb::begin(&self.menu, self.layers, DOUBLING / 4.0, self.rate())
                    .filter(|_| is_short || has_room)
                {
                    Some((climb, layers)) => self.enter(State::Climb(climb), layers),
                    None => self.settle(drain.then),
                }
            }
            Outcome::Delay(seconds) => {
                conditions.monitor.raise_base(seconds);
                self.accept_loss(0.0, restored_bps);
            }
            Outcome::Loss(loss) => self.accept_loss(loss, restored_bps),
            // What seemed the line's own loss may be this queue's overflow.
            Outcome::Queued(mut still) | Outcome::Overflowing(mut still)
                if still.queue > 0.0 && self.beliefs.own_loss > 2.0 * LOSS =>
            {
                still.carried_bps *= 1.0 - std::mem::take(&mut self.beliefs.own_loss);
                self.cut(still, Cause::Other, drain.before);
            }
            // A rise crowds out steady flows, and so counts some of what they take as the console's.
            Outcome::Queued(still) | Outcome::Overflowing(still)
                if is_own
                    && leaves_fast
                    && still.queue > 0.0
                    && (1.0 - HEAVY_LOSS..1.0 - LOSS).contains(&still.carried) =>
            {
                self.beliefs.measure_others(drain.congestion, still);
                self.cut(self.beliefs.less_others(still), Cause::Other, self.layers);
                if is_first {
                    self.beliefs.line_bps = self.beliefs.available_bps;
                }
            }
            // Beside a flow that gives no way, TCP overflows the queue too, but only a little.
            Outcome::Overflowing(still)
                if !is_own && still.queue > 0.0 && still.loss < HEAVY_LOSS / 2.0 && leaves_fast =>
            {
                self.share()
            }
            // The first measurement may have been a little high, or a small flow may have begun.
            Outcome::Queued(still) if is_own || self.beliefs.cuts.0 < CUTS => {
                self.beliefs.cuts = (CUTS, now);
                self.cut(still, Cause::Other, self.layers);
            }
            Outcome::Queued(_) => self.share(),
            // Its own rise took the link's one layer too many.
            Outcome::Overflowing(_) if drain.has_raised() => {
                let carried = Some(drain.congestion.carried);
                self.beliefs.ceiling =
                    Some(Ceiling { layers: drain.then.height(), set: now, carried });
                self.lower_ceiling(Overflow::new(self.menu.rate(drain.then)), 1.0);
            }
            // The layers that it left may still be on the line.
            Outcome::Worse(_) if is_own && leaves_fast => {
                conditions.gateway.leaves_fast = None;
            }
            // Its rise has been undone, so this is new.
            Outcome::Overflowing(still) | Outcome::Worse(still) if is_own => {
                self.cut(still, Cause::Other, self.layers)
            }
            Outcome::Worse(still) => self.cut(still, Cause::Other, drain.before),
            // Its neighbours have cut too, so the later share may be of far fewer than all the layers.
            Outcome::Overflowing(still) => {
                self.overflow(drain.before, still.carried.min(drain.congestion.carried))
            }
        }
    }
}

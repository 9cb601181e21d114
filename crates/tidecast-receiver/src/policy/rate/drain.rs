//! Taking less than the bottleneck carried, which empties its queue and tests the congestion's cause.

use std::time::Duration;

use super::gauge::{Congestion, Gauge};
use super::view::View;
use crate::path::Window;
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::{
    DRAIN_SHARE, DRAIN_TIME, FAST_LEAVE, FULL, LOSS, MARGIN, SAMPLE, SLOW_LEAVE, STEADY_SPAN,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Drain {
    pub congestion: Congestion,
    pub cause: Cause,
    /// What the console held before the congestion or its own rise, and what it will if this ends it.
    pub before: LayerSet,
    pub then: LayerSet,
    /// How long the cut took to bring any relief.
    relief: Option<Duration>,
}

/// What brought the congestion on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cause {
    /// The console's first rise, or a later one.
    Start,
    Rise,
    Other,
}

pub(super) enum Outcome {
    Cured,
    /// Another download had filled the queue beforehand: the delay fell below the path's least, or a deep cut left a queue.
    Uncovered,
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
        Self { congestion, cause, before, then, relief: None }
    }

    /// The layers to hold meanwhile.
    pub fn layers(&self, menu: &Menu, gauge: Gauge, available_bps: f64) -> LayerSet {
        let queue = self.congestion.queue;
        let share = match self.cause {
            Cause::Start if gauge.may_hide_queue(self.congestion) => DRAIN_SHARE.1,
            _ if queue == 0.0 => return self.then,
            Cause::Start => queue / DRAIN_TIME,
            // All that it gives up is wasted for as long as leaves take.
            _ => queue / (DRAIN_TIME + menu.leave_delay),
        };
        let share = share.clamp(DRAIN_SHARE.0, DRAIN_SHARE.1);
        let excess_bps = menu.rate(self.then) - available_bps * (1.0 - share);
        if excess_bps > 0.0 { menu.ease(self.then, excess_bps) } else { self.then }
    }

    /// Whether the console has kept a higher layer than it had before its own rise.
    pub fn has_raised(&self) -> bool {
        self.cause != Cause::Other && self.then.height() > self.before.height()
    }

    /// Whether leaves are fast, if this cure shows. Congestion that it did not cause may have ended by itself.
    pub fn shows_fast_leaves(&self) -> Option<bool> {
        let is_shown = self.cause != Cause::Other && self.congestion.carried < 1.0 - LOSS;
        let quickest = FAST_LEAVE + Duration::from_secs_f64(self.congestion.queue.min(0.5));
        self.relief.filter(|_| is_shown).map(|relief| relief < quickest)
    }

    pub fn review(&mut self, view: &View<'_>) -> Option<Outcome> {
        let (View { gauge, window, age, .. }, Congestion { queue, loss, .. }) =
            (view, self.congestion);
        // It takes about 50 lost packets to tell that the loss has halved.
        let span = match queue > 0.0 {
            true => SAMPLE.0 * 3,
            false => gauge.packet_time().mul_f64(50.0 / loss.max(LOSS)).min(2 * STEADY_SPAN),
        };
        let latest = window.last(span)?;
        if view.beliefs.first_base.is_some_and(|(base, _)| window.base() < base - gauge.threshold())
        {
            return Some(Outcome::Uncovered);
        }
        // A hidden queue must be given time to show. The layers that it has left may be taking all the loss.
        let is_hidden = self.cause == Cause::Start && gauge.may_hide_queue(self.congestion);
        if is_hidden && *age < SLOW_LEAVE + STEADY_SPAN {
            return None;
        }
        let is_refilled =
            |end: Window<'_>| gauge.queued(&end) > 0.0 && gauge.read(&end).carried > FULL;
        if is_hidden && window.last(STEADY_SPAN / 2).is_some_and(is_refilled) {
            return Some(Outcome::Uncovered);
        }
        let has_less_loss = queue > 0.0 || gauge.loss(&latest) < loss / 2.0;
        if has_less_loss && gauge.queued(&latest) == 0.0 {
            self.relief.get_or_insert(age.saturating_sub(latest.length()?));
            return Some(Outcome::Cured);
        }
        let span = span.max(STEADY_SPAN / 3);
        let latest = window.last(span)?;
        let is_draining =
            queue > 0.0 && latest.growth() < -2.0 * MARGIN && !gauge.is_lossy(&latest, LOSS);
        if is_draining {
            self.relief.get_or_insert(age.saturating_sub(latest.length()?));
        }
        // Once it has undone its own rise it allows for slow leaves, in case it was wrong about those.
        let is_undone = self.cause != Cause::Other && !self.has_raised();
        let leave = if is_undone { SLOW_LEAVE.as_secs_f64() } else { view.menu.leave_delay };
        let wait = Duration::from_secs_f64(1.4 * leave + queue.min(1.0)) + STEADY_SPAN / 2;
        if *age < wait || (is_draining && *age < 3 * (wait + STEADY_SPAN)) {
            return None;
        }
        let (least, most) = latest.queue_range();
        let still = gauge.read(&latest);
        Some(if still.carried < FULL * self.congestion.carried {
            Outcome::Worse(still)
        } else if gauge.is_overflowing(&latest) {
            Outcome::Overflowing(still)
        } else if gauge.queued(&latest) < 0.3 {
            Outcome::Loss(gauge.loss(window))
        } else if most.max(queue) - least.min(queue) < gauge.threshold() / 2.0 {
            // A link that overflows may drop only its higher layers.
            match self.cause {
                _ if loss <= LOSS => Outcome::Delay(least),
                Cause::Other => Outcome::Overflowing(self.congestion),
                _ => Outcome::Overflowing(Congestion { queue: most, ..still }),
            }
        } else if *age < wait + STEADY_SPAN {
            return None;
        } else {
            Outcome::Queued(Congestion { queue: latest.queue().max(gauge.threshold()), ..still })
        })
    }
}

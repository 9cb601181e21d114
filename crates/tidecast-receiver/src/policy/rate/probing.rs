//! When a console next tries a higher rate, and by how much.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::beliefs::Beliefs;
use super::climb::Climb;
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::*;

#[derive(Default)]
pub(super) struct Probing {
    pub next: Time,
    /// When the available rate last moved far, and to what.
    moved: (Time, f64),
    /// How long the rate before that lasted.
    lasted: Duration,
    /// When the joins and leaves so far will have had their share of time.
    paid: Time,
}

impl Probing {
    /// Counts joins and leaves. Probes wait while those come faster than a gateway should have to bear.
    pub fn count(&mut self, now: Time, changes: u32) {
        let paid = self.paid.max(now - DOUBT * knob("credit", 3.0) as u32) + CHANGE_GAP * changes;
        self.paid = paid.min(now + 2 * DOUBT);
    }

    pub fn refund(&mut self, changes: u32) {
        self.paid = self.paid - CHANGE_GAP * changes;
    }

    /// Whether there have been few enough lately for a few more.
    pub fn can_pay(&self, now: Time) -> bool {
        self.paid < now + PROBE_PAUSE.0 / 2
    }

    /// How long what is available has stayed about the same.
    pub fn unmoved_for(&self, now: Time, beliefs: &Beliefs) -> Duration {
        let has_moved = (self.moved.1 / beliefs.available_bps - 1.0).abs() > PROBE_STEP.0;
        if has_moved { Duration::ZERO } else { now - self.moved.0 }
    }

    /// The share that a join or leave must gain. A rate is likely to last about as long as the last one did.
    pub fn change_cost(&self, now: Time, beliefs: &Beliefs) -> f64 {
        let lasts = (now - self.moved.0).max(self.lasted).max(ROUND).as_secs_f64();
        match beliefs.has_slowed() {
            true if off("price") => CHANGE_COST.1,
            true => (CHANGE_PRICE / lasts).max(CHANGE_COST.1),
            false => CHANGE_COST.0,
        }
    }

    /// The first step of a probe from `held`, unless there is no more to take. It goes above a
    /// ceiling only when nothing is left below.
    pub fn first_step(menu: &Menu, beliefs: &Beliefs, held: LayerSet) -> Option<(Climb, LayerSet)> {
        // A step that fails is wasted for as long as its leave takes.
        let is_cheap = beliefs.has_slowed() && menu.leave_delay == 0.0;
        let step = if is_cheap && beliefs.available_bps < FULL * FULL * beliefs.line_bps { knob("big", 0.5) } else if is_cheap { PROBE_STEP.1 } else if menu.leave_delay > 0.0 && !beliefs.has_slowed() && !off("tiny") { LEAST_STEP } else { PROBE_STEP.0 };
        let origin_bps = beliefs.available_bps.max(menu.rate(held));
        let begin = |menu: Menu| Climb::begin(&menu, held, step, origin_bps);
        beliefs.ceiling.and_then(|it| begin(menu.first(it.layers))).or_else(|| begin(*menu))
    }

    /// Sets the time of the next probe. It waits for as long as nothing has changed, but a line that has
    /// slowed will probably recover, and so will a link.
    pub fn pause(&mut self, now: Time, menu: &Menu, beliefs: &Beliefs, held: LayerSet) {
        if self.unmoved_for(now, beliefs).is_zero() {
            self.lasted = now - self.moved.0;
            self.moved = (now, beliefs.available_bps);
        }
        let more = Self::first_step(menu, beliefs, held).map_or(held, |(_, more)| more);
        let is_above_ceiling = more.height() > held.height() && beliefs.ceiling.is_some();
        let (later, latest) = PROBE_PAUSE;
        let soon = later / 2;
        let (least, most) = match beliefs.has_slowed() {
            _ if is_above_ceiling => (soon, later),
            // A probe that fails is wasted for as long as its leave takes.
            true if menu.leave_delay > 0.0 => (soon, later),
            true => (STEADY_SPAN, soon),
            false if menu.leave_delay > 0.0 || beliefs.is_policed => (2 * DOUBT, latest),
            false => (later, latest),
        };
        self.next = self.paid.min(now + later).max(now + (now - self.moved.0).clamp(least, most));
    }
}

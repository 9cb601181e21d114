//! When a console next tries a higher rate, and by how much.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::climb::Climb;
use super::estimator::{Beliefs, Limit};
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::*;

#[derive(Default)]
pub(super) struct Probing {
    pub next: Time,
    /// Whether one of the console's links has lately been full.
    pub is_crowded: bool,
    /// Whether one has, or has closed some layers.
    pub is_link_short: bool,
    pub has_probed: bool,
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
        let paid = self.paid.max(now - CHANGE_CREDIT.0) + CHANGE_GAP * changes;
        self.paid = paid.min(now + CHANGE_CREDIT.1);
    }

    /// Takes back the count of these, as they gain far more than a probe does.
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
            true => (CHANGE_PRICE / lasts).max(CHANGE_COST.1),
            false => CHANGE_COST.0,
        }
    }

    /// The share that the first step of a probe aims to add.
    pub fn first_share(&self, menu: &Menu, beliefs: &Beliefs) -> f64 {
        // A step that fails fills the queue for as long as its leave takes.
        match (beliefs.has_slowed(), menu.leave_delay == 0.0) {
            // A link's queue would stop a small step just as the line does.
            _ if beliefs.limit == Limit::Met && self.is_crowded => PROBE_LEAP,
            (true, true) if beliefs.available_bps < FULL * FULL * beliefs.line_bps => PROBE_LEAP,
            (true, true) => PROBE_STEP.1,
            (true, false) if beliefs.available_bps < LEAST_SHARE * beliefs.line_bps => PROBE_LEAP,
            (true, false) if beliefs.available_bps < FULL * FULL * beliefs.line_bps => PROBE_STEP.1,
            (false, _) if beliefs.limit == Limit::Unmet => DOUBLING,
            // A policer drops less in all if the overload is plain at once.
            (false, true) if beliefs.is_policed => PROBE_STEP.1,
            (true, false) | (false, true) => PROBE_STEP.0,
            (false, false) if beliefs.is_policed => PROBE_STEP.0,
            (false, false) => LEAST_STEP,
        }
    }

    /// The first step of a probe from `held`, unless there is no more to take.
    pub fn first_step(
        &self,
        menu: &Menu,
        beliefs: &Beliefs,
        held: LayerSet,
    ) -> Option<(Climb, LayerSet)> {
        let origin_bps = beliefs.available_bps.max(menu.rate(held));
        Climb::begin(menu, held, self.first_share(menu, beliefs), origin_bps)
    }

    /// Sets the time of the next probe. It waits for as long as nothing has changed, but a line that has
    /// slowed will probably recover.
    pub fn pause(&mut self, now: Time, menu: &Menu, beliefs: &Beliefs) {
        if self.unmoved_for(now, beliefs).is_zero() {
            self.lasted = now - self.moved.0;
            self.moved = (now, beliefs.available_bps);
        }
        let (later, latest) = PROBE_PAUSE;
        let soon = later / 2;
        let (least, most) = match beliefs.has_slowed() {
            // A probe that fails is wasted for as long as its leave takes.
            true if menu.leave_delay > 0.0 => (soon, later),
            true => (STEADY_SPAN, soon),
            false if beliefs.limit < Limit::Confirmed && self.is_link_short => (ROUND, soon),
            // The first measurement of a line is the roughest.
            false if menu.leave_delay > 0.0 && !self.has_probed => (later, later),
            false if menu.leave_delay > 0.0 || beliefs.is_policed => (2 * DOUBT, latest),
            false => (later, latest),
        };
        // Joins and leaves are a small price for a line that is mostly idle.
        let is_deep = beliefs.available_bps < LEAST_SHARE * beliefs.line_bps;
        let paid = self.paid.min(now + if is_deep { ROUND } else { later });
        self.next = paid.max(now + (now - self.moved.0).clamp(least, most));
    }
}

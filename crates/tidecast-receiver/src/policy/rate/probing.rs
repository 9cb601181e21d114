//! When a console next tries a higher rate, and by how much.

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
    /// When the joins and leaves so far will have had their share of time.
    paid: Time,
}

impl Probing {
    /// Counts joins and leaves. Probes wait while those come faster than a gateway should have to bear.
    pub fn count(&mut self, now: Time, changes: u32) {
        let paid = self.paid.max(now - 2 * DOUBT) + CHANGE_GAP * changes;
        self.paid = paid.min(now + PROBE_PAUSE.0);
    }

    /// The first step of a probe from `held`, unless there is no more to take. It goes above a
    /// ceiling only when nothing is left below.
    pub fn first_step(menu: &Menu, beliefs: &Beliefs, held: LayerSet) -> Option<(Climb, LayerSet)> {
        // A step that fails is wasted for as long as its leave takes.
        let is_cheap = beliefs.has_slowed() && menu.leave_delay == 0.0;
        let step = if is_cheap { PROBE_STEP.1 } else { PROBE_STEP.0 };
        let origin_bps = beliefs.available_bps.max(menu.rate(held));
        let begin = |menu: Menu| Climb::begin(&menu, held, step, origin_bps);
        beliefs.ceiling.and_then(|it| begin(menu.first(it.layers))).or_else(|| begin(*menu))
    }

    /// Sets the time of the next probe. It waits for as long as nothing has changed, but a line that has
    /// slowed will probably recover, and so will a link.
    pub fn pause(&mut self, now: Time, menu: &Menu, beliefs: &Beliefs, held: LayerSet) {
        if (self.moved.1 / beliefs.available_bps - 1.0).abs() > PROBE_STEP.0 {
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
        self.next = self.paid.max(now + (now - self.moved.0).clamp(least, most));
    }
}

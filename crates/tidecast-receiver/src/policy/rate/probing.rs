//! When a console next tries a higher rate, and by how much.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::beliefs::Beliefs;
use super::climb::Climb;
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::{
    DOUBLING, DRAIN_SHARE, PROBE_BUDGET, PROBE_PAUSE, PROBE_STEP, SLOWED, SLOWED_PAUSE,
};

#[derive(Default)]
pub(super) struct Probing {
    pub next: Time,
    /// When the available rate last moved far, and to what.
    moved: (Time, f64),
}

impl Probing {
    /// The first step of a probe from `held`, unless there is no more to take. It goes above a
    /// ceiling only when nothing is left below.
    pub fn first_step(menu: &Menu, beliefs: &Beliefs, held: LayerSet) -> Option<(Climb, LayerSet)> {
        // A step that fails is wasted for as long as its leave takes.
        let step = match beliefs.has_slowed() {
            true if 4.0 * beliefs.available_bps < beliefs.line_bps => DOUBLING / 2.0,
            true if menu.leave_delay == 0.0 => PROBE_STEP.1,
            _ => PROBE_STEP.0,
        };
        let origin_bps = beliefs.available_bps.max(menu.rate(held));
        let begin = |menu: Menu| Climb::begin(&menu, held, step, origin_bps);
        beliefs.ceiling.and_then(|it| begin(menu.first(it.layers))).or_else(|| begin(*menu))
    }

    /// Sets the time of the next probe. They are rarer the longer that nothing has changed, and the
    /// more that one wastes if it fails, but a line that has slowed will probably recover.
    pub fn pause(&mut self, now: Time, menu: &Menu, beliefs: &Beliefs, held: LayerSet) {
        if (self.moved.1 / beliefs.available_bps - 1.0).abs() > SLOWED {
            self.moved = (now, beliefs.available_bps);
        }
        let more = Self::first_step(menu, beliefs, held).map_or(held, |(_, more)| more);
        let eased = menu.ease(held, DRAIN_SHARE.0 * menu.rate(held));
        let leaves = [(held, more), (more, held), (held, eased)];
        let waste: f64 = leaves.iter().map(|(from, to)| menu.waste(*from, *to)).sum();
        let is_higher = more.height() > held.height();
        let (least, most) = match beliefs.has_slowed() {
            true if waste > 0.0 || (is_higher && beliefs.ceiling.is_some()) => {
                (SLOWED_PAUSE.1, 2.0 * SLOWED_PAUSE.1)
            }
            true => SLOWED_PAUSE,
            false => {
                // A policer drops the whole excess, from whoever's packets come.
                let waste = waste + if beliefs.is_policed { PROBE_STEP.0 } else { 0.0 };
                let least = (waste / PROBE_BUDGET).clamp(PROBE_PAUSE.0, 2.0 * PROBE_PAUSE.1);
                (least, least.max(PROBE_PAUSE.1))
            }
        };
        let pause = ((now - self.moved.0).as_secs_f64() / 2.0).clamp(least, most);
        self.next = now + Duration::from_secs_f64(pause);
    }
}

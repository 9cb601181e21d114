//! Stepping far back from a first rise, to learn at once whether leaves are fast.
//!
//! A drain gives up only a few percent, so a queue that stays may be a slow leave's or another flow's.
//! A retreat gives up so much that the queue falls as soon as the leave takes effect.

use tidecast_wire::time::Time;

use super::RateController;
use super::drain::Drain;
use super::state::State;
use super::view::View;
use crate::path::Gateway;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Retreat {
    /// What comes next.
    pub drain: Drain,
    /// The most seconds of queue so far.
    peak: f64,
    /// Since when it has been well below that, and how long it was then.
    relief: Option<(Time, f64)>,
}

impl RateController {
    pub(super) fn retreat(&mut self, drain: Drain) {
        let rate_bps = (1.0 - DRAIN_SHARE.1) * self.beliefs.available_bps;
        let layers = self.menu.fit(rate_bps, self.layers, LEAST_SHARE);
        self.enter(State::Retreat(Retreat { drain, peak: 0.0, relief: None }), layers);
    }

    pub(super) fn review_retreat(
        &mut self,
        retreat: Retreat,
        view: &View<'_>,
        gateway: &mut Gateway,
    ) {
        let (mut drain, threshold) = (retreat.drain, view.gauge.threshold());
        let (peak, queue) = (retreat.peak.max(view.monitor.queue()), view.monitor.last_queue);
        let has_fallen = peak - queue > (peak / 2.0).clamp(threshold, 4.0 * threshold);
        let heard = view.monitor.last_arrival();
        let relief = has_fallen.then(|| retreat.relief.unwrap_or((heard, queue)));
        // The relief that a stall of the sender brings is soon over.
        let lasts = |(since, then): (Time, f64)| {
            off("lasts") || heard - since >= 2 * SAMPLE.0 && queue < threshold.max(then - threshold)
        };
        // A console that is short of CPU reads its packets late.
        let age = (heard - self.changed).max(view.age.saturating_sub(SILENCE));
        let patience = if has_fallen { SILENCE } else { SILENCE / 3 };
        if relief.is_some_and(lasts) {
            let is_shown = drain.congestion.carried < 1.0 - PROBE_STEP.0;
            self.learn_leaves(gateway, is_shown.then_some(true));
            (drain.congestion.queue, drain.has_retreated) = ((queue / 2.0).max(QUEUE.0), true);
            self.drain(drain);
        } else if age.as_secs_f64() > patience.as_secs_f64() + peak.min(DEEPEST_BUCKET) {
            // A queue that has not overflowed yet will go on growing.
            let has_room = view.monitor.last_loss < LOSS;
            drain.congestion.queue =
                drain.congestion.queue.max(peak * if has_room { 2.0 } else { 1.0 });
            self.drain(drain);
        } else {
            self.state = State::Retreat(Retreat { drain, peak, relief });
        }
    }
}

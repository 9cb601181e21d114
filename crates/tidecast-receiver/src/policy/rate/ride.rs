//! Holding one rate on a line that fades.
//!
//! Such a line has changed again before a cut or a probe has ended, and cuts alone would leave the
//! console at the line's worst. So it holds a rate a little under the usual one, and the line's queue
//! evens the fades out. A queue that does not go by itself is another download's, or a lasting fall.

use super::RateController;
use super::gauge::Congestion;
use super::state::State;
use super::view::View;
use crate::tuning::*;

impl RateController {
    /// Takes in a measurement of the line.
    pub(super) fn note_fade(&mut self, congestion: Congestion) {
        if self.gauge().is_long(congestion) && !self.may_be_link() {
            let has_fallen = !self.state.is_rising();
            self.beliefs.fading_mut().measure(self.now, congestion.carried_bps, has_fallen);
        }
    }

    /// What a link leaves one title moves as often as a line that fades, and far further.
    fn may_be_link(&self) -> bool {
        self.link.is_full || self.link.is_short
    }

    pub(super) fn may_ride(&self) -> bool {
        self.beliefs.fading.is_likely(self.now) && !self.may_be_link()
    }

    /// Begins to ride the line if that seems to fade, and returns whether it has.
    pub(super) fn begin_ride(&mut self) -> bool {
        let is_due = self.may_ride();
        if is_due {
            let rate_bps = self.beliefs.fading.usual_bps;
            self.beliefs.allow(rate_bps);
            self.enter(State::Ride, self.menu.fit(rate_bps, self.layers, CHANGE_COST.1));
        }
        is_due
    }

    pub(super) fn review_ride(&mut self, view: &View<'_>) {
        let (View { gauge, clear, .. }, now) = (view, self.now);
        let is_deep = |it: &Congestion| it.carried < 1.0 - HEAVY_LOSS;
        let has_stood = clear.last(LONGEST_FADE).is_some_and(|it| gauge.queued(&it) == 1.0);
        let span = clear.last(RIDE_SPAN);
        let is_lossy = span.is_some_and(|it| gauge.is_lossy(&it, 1.0 - FULL));
        let is_falling = clear.last(STEADY_SPAN / 3).is_some_and(|it| it.growth() < -LOSS);
        let is_lasting = |it: &Congestion| is_deep(it) || is_lossy || has_stood && !is_falling;
        if let Some(congestion) = view.congestion(2 * SILENCE, LOSS).filter(is_lasting) {
            self.beliefs.fading_mut().note_span(now, FULL * FULL, false);
            self.note_fade(congestion);
            return self.give_way(congestion, view);
        }
        let Some(span) = span.filter(|_| !has_stood) else { return };
        // Another download's queue grows slowly, however fast it falls.
        let (least, most) = span.growth_range(STEADY_SPAN / 3);
        let has_faded = least < -FADE_GROWTH && most > FADE_GROWTH;
        let queued = gauge.queued(&span);
        self.beliefs.fading_mut().note_span(now, queued, has_faded);
        self.beliefs.stayed_calm(now, self.rate(), 1.0);
        if queued < 1.0 - FULL || self.is_held_back() || !self.begin_ride() {
            self.probing.next = now;
            self.enter(State::Steady, self.layers);
        }
    }
}

//! Taking the whole line while the download that shares it has paused.
//!
//! A video fetches a segment every few seconds, and leaves the line idle in between. A queue that has
//! gone may also be a TCP download's that has only backed off. That one is back at once, and the
//! console then waits longer before it next believes in a pause.
//!
//! Behind a policer no queue shows a pause, so the console tries the whole line every few seconds.
//! A short queue passes for a policer, but a trace of it shows for as long as the other download runs.

use std::time::Duration;

use super::RateController;
use super::gauge::chance;
use super::state::State;
use super::view::View;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

impl RateController {
    /// Begins a lull if the line has been calm for long enough, and returns whether it has.
    pub(super) fn begin_lull(&mut self, view: &View<'_>) -> bool {
        let View { gauge, clear, .. } = view;
        let is_calm = clear.last(self.lull_patience()).is_some_and(|it| gauge.is_calm(&it));
        // After a slow leave, the other download would wait seconds for its share.
        let is_cheap = self.menu.leave_delay == 0.0 && self.probing.can_pay(self.now);
        // A try costs the other download seconds of its share, and is needless while its queue shows.
        let shows = clear.last(ROUND).is_some_and(|it| gauge.faintly_queued(&it) > LEAST_SHARE);
        let is_due = match view.is_policed() {
            true => !shows && view.age > RETRY * (1 << self.beliefs.false_lulls.min(2)),
            false => is_calm && is_cheap && view.monitor.last_queue <= gauge.threshold(),
        };
        if !is_due {
            return false;
        }
        let layers = self.lull_layers();
        let gains = FULL * self.menu.rate(layers) > self.rate();
        if gains {
            let changes = self.layers.changes_to(layers);
            self.enter(State::Lull, layers);
            self.probing.refund(changes);
        }
        gains
    }

    pub(super) fn lull_layers(&self) -> LayerSet {
        self.menu.fit(self.beliefs.alone_bps, self.layers, LULL_CHANGE_COST.0)
    }

    fn lull_patience(&self) -> Duration {
        LULL.0 * (1 << self.beliefs.false_lulls.min(8))
    }

    /// After this long the other download has ended, or was never there.
    fn longest_lull(&self) -> Duration {
        match () {
            () if self.beliefs.unshared_bps > 0.0 => STEADY_SPAN,
            () if self.rate() < FULL * self.beliefs.line_bps => ROUND,
            () => DOUBT / 2,
        }
    }

    pub(super) fn review_lull(&mut self, view: &View<'_>) {
        if view.is_policed() {
            return self.review_policed_lull(view);
        }
        let View { gauge, window, age, .. } = view;
        let is_queued = view.monitor.backlog().is_some_and(|it| it.length >= 2 * SAMPLE.0);
        let is_lossy = gauge.congestion(window, 2 * LULL.0, 2.0 * LOSS).is_some();
        if is_queued || is_lossy {
            // A token bucket hides the other download's return for a while.
            let was_true = *age > LULL.1 + Duration::from_secs_f64(view.beliefs.bucket);
            let beliefs = &mut self.beliefs;
            // A download that a search has found may be too weak by now to come back at once.
            let has_paused = was_true && (beliefs.is_rival_seen || beliefs.search.is_untested());
            beliefs.false_lulls = if has_paused { 0 } else { beliefs.false_lulls + 1 };
            if !was_true {
                return self.hold(State::Share, self.beliefs.available_bps);
            }
            let was_busy = std::mem::take(&mut beliefs.is_rival_seen);
            beliefs.false_returns = if was_busy { 0 } else { beliefs.false_returns + 1 };
            // The queue is the console's own, on a line that has a little less than it had.
            if beliefs.false_returns >= CUTS {
                (beliefs.false_returns, beliefs.cuts) = (0, (1, self.now));
                beliefs.available_bps = view.rate_bps();
                return self.settle(self.layers);
            }
            // The line has just carried its rate, which is all that a search could find.
            if was_busy {
                beliefs.search.at = beliefs.search.at.max(self.now + DOUBT);
            }
            let most_bps = MOSTLY * beliefs.alone_bps;
            self.enter(State::Share, self.menu.fit(most_bps, self.layers, LULL_CHANGE_COST.1));
        } else if *age > self.longest_lull() {
            self.end_sharing();
        }
    }

    /// The other download is still there if the whole line loses more than half of it did.
    fn review_policed_lull(&mut self, view: &View<'_>) {
        let shared = view.samples.before(self.changed).last(ROUND);
        let tried = view.samples.since(self.changed);
        let (shared_loss, loss) = (shared.map_or(0.0, |it| it.whole_loss()), tried.whole_loss());
        // BBR ignores loss, and so causes much of it at any rate.
        let most = (1.5 * shared_loss + LOSS / 4.0).min(view.gauge.own_loss + HEAVY_LOSS / 3.0);
        if loss > most + chance(loss, &tried) {
            self.beliefs.false_lulls += 1;
            self.hold(State::Share, self.beliefs.available_bps);
        } else if view.is_settled && view.heard > 2 * STEADY_SPAN {
            self.end_sharing();
        }
    }

    fn end_sharing(&mut self) {
        (self.beliefs.cuts.0, self.beliefs.unshared_bps) = (0, 0.0);
        self.probing.next = self.now;
        self.hold(State::Steady, self.beliefs.alone_bps);
    }
}

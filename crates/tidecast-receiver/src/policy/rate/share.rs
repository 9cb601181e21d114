//! Keeping a fair share of the line beside another download.

use super::RateController;
use super::climb::Climb;
use super::drain::Cause;
use super::state::State;
use super::view::View;
use crate::path::Gateway;
use crate::tuning::*;

impl RateController {
    pub(super) fn share(&mut self) {
        let (fair_bps, search) = (FAIR_SHARE * self.beliefs.alone_bps, &mut self.beliefs.search);
        // A search would make things worse if this proves to be a link, and is seldom urgent.
        search.at = if fair_bps > 0.0 { search.at.max(self.now + DOUBT) } else { self.now };
        self.beliefs.ceiling = None;
        self.beliefs.available_bps = if fair_bps > 0.0 { fair_bps } else { self.rate() };
        // A join would wait out the leaves of a search, which could then not be timed.
        let kept = self.menu.within(self.layers, MOSTLY * self.beliefs.alone_bps);
        let keeps = matches!(self.state, State::Search(_))
            && self.menu.leave_delay > 0.0
            && self.menu.rate(kept) > FULL * FULL * fair_bps;
        self.enter(State::Share, if keeps { kept } else { self.fit() });
    }

    /// Returns any seconds of what seemed the other's queue that are the path's own delay.
    pub(super) fn review_share(&mut self, view: &View<'_>, gateway: &mut Gateway) -> Option<f64> {
        let View { gauge, beliefs, clear, .. } = view;
        // What a search has just left would still overfill the line, if leaves were slow.
        let doubt = if beliefs.is_alone_rough { FAIR_SHARE } else { FULL * FULL };
        let would_overfill = doubt * self.menu.rate(self.on_line(self.now)) > beliefs.alone_bps;
        let is_carried = view
            .window
            .last(STEADY_SPAN / 3)
            .is_some_and(|it| gauge.read(&it).carried > 1.0 - LOSS);
        if would_overfill && is_carried && beliefs.alone_bps > 0.0 && view.age < STEADY_SPAN {
            self.learn_leaves(gateway, Some(true));
        }
        // No other download takes so much, so the line has slowed.
        let overload = gauge
            .congestion(clear, 2 * SILENCE, HEAVY_LOSS)
            .filter(|it| it.queue > 0.0 && it.carried < FAIR_SHARE);
        if let Some(congestion) = overload {
            self.beliefs.cuts.0 = 0;
            self.cut(congestion, Cause::Other, self.layers);
            return None;
        }
        // By now, half of the line has had the time to empty the console's own queue.
        let queue = view.monitor.queue();
        if view.age > LULL.1
            && queue > gauge.threshold()
            && view.window.last(3 * SAMPLE.0).is_some_and(|it| it.growth() > -PROBE_STEP.1)
        {
            self.beliefs.see_rival();
        }
        if self.begin_lull(view) {
            return None;
        }
        if self.now >= beliefs.search.at {
            let last = gauge.read(&view.window.last(STEADY_SPAN / 2)?);
            self.search_again(last, view);
            return None;
        }
        // BBR lets its queue empty every 10 s, so a long look tells it from a queue that is never seen or never falls.
        let (latest, long) = (clear.last(ROUND)?, clear.last(BASE_MEMORY - STEADY_SPAN));
        let (reading, is_lossy) = (gauge.read(&latest), gauge.is_lossy(&latest, LOSS));
        let looked = |is_brief| if is_brief { Some(latest) } else { long };
        let standing = long.filter(|it| it.loss() < LOSS / 2.0).map(|it| it.queue_range().0);
        // Its share is of what gets through. A download that causes much loss also ignores it, and so
        // kept part of the line while a search measured that.
        let carried = reading.carried.powi(if beliefs.is_alone_rough { 4 } else { 1 });
        let fair_bps = FAIR_SHARE * beliefs.alone_bps / carried.max(MOSTLY);
        let has_rival = view.has_rival(reading);
        // The clocks' drift may have hidden part of its queue again. Unlike jitter, the rest shows often.
        let is_idle = looked(!is_lossy).is_some_and(|it| {
            let jitter = if has_rival { 0.0 } else { 1.0 - FULL };
            gauge.queued(&it) == 0.0 && gauge.faintly_queued(&it) <= jitter
        });
        let is_overflowing =
            looked(reading.carried < HEAVY_LOSS).is_some_and(|it| gauge.is_overflowing(&it));
        let is_far = |bps: f64| (bps / beliefs.available_bps - 1.0).abs() > 1.0 - FULL;
        if is_idle && !view.is_policed() {
            self.beliefs.cuts = (0, self.now);
            match Climb::begin(&self.menu, self.layers, DOUBLING / 2.0, self.rate()) {
                Some((climb, layers)) => self.take_step(climb, layers),
                None => self.settle(self.layers),
            }
        } else if is_overflowing && !has_rival {
            self.overflow(self.layers, reading.carried);
        } else if standing.is_some_and(|seconds| seconds > gauge.threshold() / 2.0) {
            return standing;
        } else if is_far(fair_bps)
            || view.age > ROUND && is_far(self.rate()) && self.fit() != self.layers
        {
            self.hold(State::Share, fair_bps);
        }
        None
    }
}

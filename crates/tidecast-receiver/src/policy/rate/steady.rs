//! Taking what is available, and watching for that to change.

use super::RateController;
use super::drain::Cause;
use super::estimator::Limit;
use super::gauge::Congestion;
use super::state::State;
use super::view::View;
use crate::path::Window;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

impl RateController {
    pub(super) fn review_steady(&mut self, view: &View<'_>, spare_unicast: bool) {
        let (View { gauge, clear, .. }, now) = (view, self.now);
        let Some(latest) = clear.last(gauge.span(3)) else { return };
        // The line is full meanwhile, and a failover or a neighbour's probe is over sooner.
        let congestion = view.congestion(2 * SILENCE, LOSS).or_else(|| {
            // A deep fall would trip the breaker in that time, which only a collapse should.
            let is_deep = |it: &Congestion| (HEAVY_LOSS / 4.0..1.0 - MOSTLY).contains(&it.carried);
            view.congestion(SILENCE, HEAVY_LOSS).filter(is_deep)
        });
        let is_calm = congestion.is_none() && gauge.is_calm(&latest);
        if (is_calm || self.has_no_less())
            && self.test_for_cap(gauge.read(&latest), self.layers, spare_unicast)
        {
            return;
        }
        // A policer loses nothing under its rate, unless another download keeps trying for more.
        // The console's own probe, or its test by unicast, is over within a round.
        let keeps_losing =
            |it: Window<'_>| it.halves().iter().all(|it| gauge.is_lossy(it, LOSS / 4.0));
        let lossy = clear
            .last(if view.is_crowded { ROUND } else { STEADY_SPAN })
            .filter(|it| keeps_losing(*it));
        let reading =
            lossy.filter(|_| view.is_policed() && view.age > ROUND).map(|it| gauge.read(&it));
        if let Some(reading) = reading.filter(|it| it.loss < LOSS) {
            return self.share_policer(reading.carried_bps);
        }
        if !is_calm {
            return congestion.into_iter().for_each(|it| self.congested(it, view));
        }
        self.beliefs.doubt_loss(now);
        let long = clear.last(RETRY / 2).filter(|long| gauge.queued(long) == 0.0);
        if let Some(long) = long.filter(|_| now - self.beliefs.cut_at > RETRY) {
            self.beliefs.stayed_calm(now, self.rate(), long.whole_loss());
        }
        if now >= self.probing.next {
            self.probe();
        }
    }

    pub(super) fn probe(&mut self) {
        let step = self.probing.first_step(&self.menu, &self.beliefs, self.layers);
        match step.filter(|(_, layers)| self.may_leap_to(*layers)) {
            Some((climb, layers)) => self.take_step(climb, layers),
            None if self.state == State::Steady => {
                self.probing.pause(self.now, &self.menu, &self.beliefs)
            }
            None => self.settle(self.layers),
        }
    }

    /// A leap that fails wastes half of the line during a slow leave. The last seconds can't repay
    /// that, and a limit that it has lately confirmed is no reason for it.
    pub(super) fn may_leap_to(&self, layers: LayerSet) -> bool {
        let Self { beliefs, menu, .. } = self;
        let is_leap = menu.rate(layers) > (1.0 + GENTLE_STEP) * beliefs.line_bps.max(self.rate());
        let is_ending = 8.0 * (self.missing_bytes as f64) < DOUBT.as_secs_f64() * self.rate();
        let is_at_limit = (self.rate() / beliefs.line_bps - 1.0).abs() < PROBE_STEP.0;
        let is_sure = beliefs.limit == Limit::Confirmed
            && !beliefs.is_recalled
            && self.knows_line()
            && self.probing.unmoved_for(self.now, beliefs) < 4 * DOUBT;
        let is_costly = menu.leave_delay > 0.0 && self.has_found_line();
        !(is_leap && is_costly && is_at_limit && (is_ending || is_sure))
    }

    fn congested(&mut self, congestion: Congestion, view: &View<'_>) {
        self.note_fade(congestion);
        if !self.begin_ride() {
            self.give_way(congestion, view);
        }
    }

    pub(super) fn give_way(&mut self, congestion: Congestion, view: &View<'_>) {
        let (now, beliefs) = (self.now, view.beliefs);
        // BBR's queue may have hidden from the first climb. It shows within 10 s, at first crowds
        // nothing out, and comes back after a cut.
        let is_doubted = beliefs.rival.search.is_untested() && now < beliefs.rival.may_hide_until;
        if is_doubted && beliefs.cuts > 0 && view.gauge.is_long(congestion) {
            return self.search_again(congestion, view);
        }
        if congestion.carried < 1.0 - LOSS / 2.0 {
            self.beliefs.rival_mut().may_hide_until = now;
        }
        // So sudden a fall is the line's own, unless the cut fails.
        let is_sudden = congestion.carried < 1.0 - PROBE_STEP.1;
        self.beliefs.count_cuts(now, if is_sudden { 1 } else { beliefs.cuts + 1 });
        self.beliefs.rival_mut().drop_presumption();
        // A line that has never been calm at this rate was measured a little high.
        if beliefs.alone_bps == 0.0 && beliefs.cuts == 0 && !is_sudden && !view.is_crowded {
            self.beliefs.set_line(now, congestion.carried_bps);
        } else if self.is_newcomer(congestion, view) {
            // If the line has slowed after all, a lull follows at once, at its new rate.
            let whole_bps = (1.0 - MARGIN) * congestion.carried_bps;
            self.beliefs.found_whole_line(whole_bps, beliefs.is_alone_rough);
            if self.beliefs.rival_mut().seems_to_begin(now, beliefs.available_bps) {
                self.beliefs.see_rival();
            }
            return self.share();
        }
        // Cuts converge beside a small steady flow, and another download takes up each one.
        let is_losing = beliefs.cuts >= CUTS
            && beliefs.available_bps < FULL * beliefs.uncut_bps.min(beliefs.line_bps);
        let is_held_back = self.is_held_back();
        // Below a crowded link each test by cutting takes many seconds.
        let is_likely = beliefs.rival.may_be_back(now) || view.is_crowded && beliefs.cuts > 0;
        let is_back = is_likely && congestion.carried > 1.0 - PROBE_STEP.0;
        match (congestion.queue > 0.0 || view.is_policed())
            && !is_sudden
            && (is_losing || is_held_back || is_back)
        {
            true if congestion.queue == 0.0 => self.share_policer(congestion.carried_bps),
            true => self.share(),
            false => self.cut(congestion, Cause::Other, self.layers),
        }
    }

    /// Whether links or a cap leave so much of the line free that only something else could fill it.
    pub(super) fn is_held_back(&self) -> bool {
        self.rate() < FULL * self.beliefs.available_bps.min(self.beliefs.alone_bps)
    }

    /// A queue that was soon long, though little is crowded out, is probably another download's.
    fn is_newcomer(&self, congestion: Congestion, view: &View<'_>) -> bool {
        let View { beliefs, gauge, .. } = view;
        let early = view.clear.before(view.monitor.last_arrival() - 3 * SILENCE / 2);
        let had_whole_line = self.rate().min(beliefs.available_bps)
            > (1.0 - PROBE_STEP.0) * beliefs.line_bps
            && beliefs.available_bps > (1.0 - LEAST_STEP) * beliefs.line_bps;
        let was_soon_long = congestion.queue.min(early.queue()) > 3.0 * gauge.threshold();
        had_whole_line
            && was_soon_long
            && beliefs.cuts == 0
            && self.menu.leave_delay == 0.0
            && congestion.carried > 1.0 - PROBE_STEP.1
    }
}

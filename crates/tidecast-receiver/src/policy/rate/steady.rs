//! Taking what is available, and watching for that to change.

use super::RateController;
use super::drain::Cause;
use super::gauge::Congestion;
use super::probing::Probing;
use super::view::View;
use crate::path::Window;
use crate::tuning::*;

impl RateController {
    pub(super) fn review_steady(&mut self, view: &View<'_>, spare_unicast: bool) {
        let (View { gauge, clear, .. }, now) = (view, self.now);
        let Some(latest) = clear.last(gauge.span(3)) else { return };
        // The line is full meanwhile, and a failover or a neighbour's probe is over sooner.
        let congestion = gauge.congestion(clear, 2 * SILENCE, LOSS).or_else(|| {
            // A deep fall would trip the breaker in that time, which only a collapse should.
            let is_deep = |it: &Congestion| (HEAVY_LOSS / 4.0..1.0 - MOSTLY).contains(&it.carried);
            gauge.congestion(clear, SILENCE, HEAVY_LOSS).filter(is_deep)
        });
        let is_calm = congestion.is_none() && gauge.is_calm(&latest);
        if (is_calm || self.has_no_less())
            && self.test_for_cap(gauge.read(&latest), self.layers, spare_unicast)
        {
            return;
        }
        // A policer loses nothing under its rate, unless another download keeps trying for more.
        let keeps_losing =
            |it: Window<'_>| it.halves().iter().all(|it| gauge.is_lossy(it, LOSS / 4.0));
        if now < self.beliefs.rival_suspected_until
            && view.is_policed()
            && clear.last(STEADY_SPAN).is_some_and(keeps_losing)
        {
            self.beliefs.rival_suspected_until = now;
            self.beliefs.alone_bps = self.beliefs.available_bps.max(self.beliefs.line_bps);
            return self.share();
        }
        if !is_calm {
            return congestion.into_iter().for_each(|it| self.congested(it, view));
        }
        let beliefs = &mut self.beliefs;
        beliefs.expire(now);
        let is_long = clear.last(RETRY / 2).is_some_and(|long| gauge.queued(&long) == 0.0);
        if is_long && now - beliefs.cuts.1 > RETRY {
            beliefs.carried(now, beliefs.available_bps);
            (beliefs.cuts.0, beliefs.alone_bps) = (0, beliefs.available_bps);
            beliefs.false_lulls = 0;
            (beliefs.search.at, beliefs.is_alone_rough) = (now + 2 * DOUBT, false);
        }
        if now >= self.probing.next {
            self.probe();
        }
    }

    pub(super) fn probe(&mut self) {
        // A leap that fails wastes half of the line during a slow leave, which the last seconds can't repay.
        let is_ending = 8.0 * (self.missing_bytes as f64) < DOUBT.as_secs_f64() * self.rate();
        let is_costly = self.menu.leave_delay > 0.0 && self.line_bps().is_some() && is_ending;
        let most_bps =
            if is_costly { (1.0 + GENTLE_STEP) * self.beliefs.line_bps } else { f64::MAX };
        match Probing::first_step(&self.menu, &self.beliefs, self.layers)
            .filter(|(_, layers)| self.menu.rate(*layers) < most_bps)
        {
            Some((climb, layers)) => self.take_step(climb, layers),
            None => self.settle(self.layers),
        }
    }

    fn congested(&mut self, congestion: Congestion, view: &View<'_>) {
        // BBR's queue may have hidden from the first climb. It shows within 10 s, at first crowds
        // nothing out, and comes back after a cut.
        let is_doubted =
            self.beliefs.search.is_untested() && self.now < self.beliefs.line_doubted_until;
        if is_doubted && self.beliefs.cuts.0 > 0 && view.gauge.is_long(congestion) {
            return self.search_again(congestion, view);
        }
        if congestion.carried < 1.0 - LOSS / 2.0 {
            self.beliefs.line_doubted_until = self.now;
        }
        // Cuts converge beside a small steady flow, and another download takes up each one.
        self.beliefs.cuts = (self.beliefs.cuts.0 + 1, self.now);
        let is_losing =
            self.beliefs.cuts.0 > CUTS && self.beliefs.available_bps < FULL * self.beliefs.line_bps;
        // A queue that was soon long, though little is crowded out, is probably another download's.
        // If the line has slowed after all, a lull follows at once, at its new rate.
        let early = view.clear.before(view.monitor.last_arrival() - 3 * SILENCE / 2);
        let is_newcomer = self.beliefs.available_bps > (1.0 - LEAST_STEP) * self.beliefs.line_bps
            && self.beliefs.cuts.0 == 1
            && self.menu.leave_delay == 0.0
            && congestion.carried > 1.0 - PROBE_STEP.1
            && congestion.queue.min(early.queue()) > 3.0 * view.gauge.threshold();
        self.beliefs.unshared_bps = if is_newcomer { self.beliefs.available_bps } else { 0.0 };
        if is_newcomer {
            self.beliefs.alone_bps = (1.0 - MARGIN) * congestion.carried_bps;
            // A video comes back within seconds, and may be gone again before it can be seen.
            if self.now - std::mem::replace(&mut self.beliefs.newcomer_at, self.now) < DOUBT / 2 {
                self.beliefs.see_rival();
            }
            return self.share();
        }
        match is_losing && congestion.queue > 0.0 && congestion.loss < HEAVY_LOSS / 2.0 {
            true => self.share(),
            false => self.cut(congestion, Cause::Other, self.layers),
        }
    }
}

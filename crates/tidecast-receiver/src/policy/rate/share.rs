//! Keeping a fair share of the line beside another download, and the whole line while that pauses.
//!
//! A video fetches a segment every few seconds, and leaves the line idle in between. A queue that has
//! gone may also be a TCP download's that has only backed off. That one is back at once, and the
//! console then waits longer before it next believes in a pause.
//!
//! Behind a policer no queue shows a pause, so the console tries the whole line every few seconds.
//! A short queue passes for a policer, but a trace of it shows for as long as the other download runs.

use std::time::Duration;

use super::RateController;
use super::climb::Climb;
use super::drain::Cause;
use super::gauge::chance;
use super::state::State;
use super::view::View;
use crate::path::{Gateway, Window};
use crate::policy::layers::LayerSet;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Share {
    /// A download starts on part of a remembered line. If that meets no trouble, nothing else fills the line.
    Opening,
    Half,
    /// The other download has paused.
    Lull,
}

impl RateController {
    pub(super) fn share(&mut self) {
        self.beliefs.share(self.now, self.rate());
        let fair_bps = self.beliefs.available_bps;
        // A join would wait out the leaves of a search, which could then not be timed.
        let kept = self.menu.within(self.layers, MOSTLY * self.beliefs.alone_bps);
        let keeps = self.state.is_rising()
            && self.menu.leave_delay > 0.0
            && self.menu.rate(kept) > FULL * FULL * fair_bps;
        self.enter(
            State::Share(Share::Half),
            if keeps { kept } else { self.share_layers(Share::Half) },
        );
    }

    /// Shares a policed line that has just carried this much. If the loss was the console's own doing,
    /// the first try of the whole line has none.
    pub(super) fn share_policer(&mut self, carried_bps: f64) {
        let whole_bps = (1.0 - DRAIN_SHARE.0) * carried_bps;
        self.beliefs.found_whole_line(whole_bps, self.beliefs.is_alone_rough);
        self.share();
    }

    fn keep_half(&mut self) {
        self.enter(State::Share(Share::Half), self.share_layers(Share::Half));
    }

    pub(super) fn share_layers(&self, share: Share) -> LayerSet {
        let whole_bps = self.beliefs.alone_bps;
        match share {
            // The whole line is then only joins away.
            Share::Opening => {
                self.menu.part_of(self.menu.settle(whole_bps, LayerSet::NONE), OPENING * whole_bps)
            }
            // Where links leave gaps in the layers, a little more than half may fit far better.
            Share::Half => match self.fit() {
                layers if self.menu.rate(layers) > FULL * self.beliefs.available_bps => layers,
                _ => self
                    .menu
                    .settle(self.beliefs.available_bps.max(MOSTLY * whole_bps), self.layers),
            },
            Share::Lull => self.menu.fit(whole_bps, self.layers, LULL_CHANGE_COST.0),
        }
    }

    /// Returns any seconds of what seemed the other's queue that are the path's own delay.
    pub(super) fn review_share(
        &mut self,
        share: Share,
        view: &View<'_>,
        gateway: &mut Gateway,
    ) -> Option<f64> {
        match share {
            Share::Opening => self.review_opening(view),
            Share::Half if view.is_settled => return self.review_half(view, gateway),
            Share::Half => {}
            // It could not see the other download return.
            Share::Lull if self.link.is_full && self.beliefs.rival.has_left_trace => {
                self.keep_half()
            }
            Share::Lull if view.is_policed() => self.review_policed_lull(view),
            Share::Lull => {
                self.review_lull(view);
                if self.state == State::Share(Share::Half) {
                    self.beliefs.fading_mut().note_failed_lull(self.now);
                }
            }
        }
        None
    }

    fn review_opening(&mut self, view: &View<'_>) {
        let View { gauge, beliefs, window, .. } = view;
        let filling = Duration::from_secs_f64(beliefs.bucket * beliefs.alone_bps / self.rate());
        let Some(seen) = window.last(3 * SAMPLE.0 + filling.min(SILENCE)) else { return };
        let has_queue = |it: &Window<'_>| it.queue_range().1 > gauge.threshold();
        if has_queue(window) || gauge.is_lossy(&seen, LOSS) {
            self.beliefs.rival_mut().seems_to_begin(self.now, beliefs.alone_bps);
            return self.share();
        }
        self.rise_to_line();
    }

    fn review_half(&mut self, view: &View<'_>, gateway: &mut Gateway) -> Option<f64> {
        let View { gauge, clear, .. } = view;
        self.time_leaves_of_search(view, gateway);
        // No other download takes so much, so the line has slowed.
        let overload = view
            .congestion(2 * SILENCE, HEAVY_LOSS)
            .filter(|it| it.queue > 0.0 && it.carried < FAIR_SHARE);
        if let Some(congestion) = overload {
            self.beliefs.forget_cuts();
            self.cut(congestion, Cause::Other, self.layers);
            return None;
        }
        // Even half of a remembered line may be too much. One cut shows whether it is.
        let is_untested = self.beliefs.is_recalled && self.beliefs.cuts == 0;
        let overflow =
            clear.last(2 * SILENCE).filter(|it| gauge.is_overflowing(it) && !view.is_crowded);
        if let Some(latest) = overflow.filter(|_| is_untested) {
            self.beliefs.count_cuts(self.now, CUTS + 1);
            self.cut(gauge.read(&latest), Cause::Other, self.layers);
            return None;
        }
        // By now, half of the line has had the time to empty the console's own queue.
        let is_standing =
            view.window.last(3 * SAMPLE.0).is_some_and(|it| it.growth() > -PROBE_STEP.1);
        let queue = if view.age > LULL.1 && is_standing { view.monitor.queue() } else { 0.0 };
        if queue > gauge.threshold() {
            self.beliefs.see_rival();
            self.beliefs.fading_mut().exclude(self.now);
        } else if queue > gauge.threshold() / 2.0 {
            self.beliefs.rival_mut().has_left_trace = true;
        }
        if self.begin_lull(view) {
            return None;
        }
        // A search takes more layers than a short link has.
        let can_search = !self.link.is_full && self.menu.most_bps() > self.beliefs.alone_bps;
        if self.beliefs.rival.is_search_due(self.now) && (can_search || !view.is_crowded) {
            self.search_again(gauge.read(&view.window.last(STEADY_SPAN / 2)?), view);
            return None;
        }
        self.review_rival(view)
    }

    /// What a search has just left would still overfill the line, if leaves were slow.
    fn time_leaves_of_search(&mut self, view: &View<'_>, gateway: &mut Gateway) {
        let View { gauge, beliefs, window, age, .. } = view;
        let doubt = if beliefs.is_alone_rough { FAIR_SHARE } else { FULL * FULL };
        let would_overfill = doubt * self.menu.rate(self.on_line(self.now)) > beliefs.alone_bps;
        let is_carried =
            window.last(STEADY_SPAN / 3).is_some_and(|it| gauge.read(&it).carried > 1.0 - LOSS);
        if would_overfill && is_carried && beliefs.alone_bps > 0.0 && *age < STEADY_SPAN {
            self.learn_leaves(gateway, Some(true));
        }
    }

    /// Looks whether there still is another download, and at what it leaves.
    fn review_rival(&mut self, view: &View<'_>) -> Option<f64> {
        let View { gauge, beliefs, clear, .. } = view;
        if self.is_rival_gone(view) {
            self.beliefs.forget_cuts();
            self.rise_to_line();
            return None;
        }
        // BBR lets its queue empty every 10 s, so a long look tells it from a queue that is never seen or never falls.
        let (latest, long) = (clear.last(ROUND)?, clear.last(BASE_MEMORY - STEADY_SPAN));
        let reading = gauge.read(&latest);
        let looked = |is_brief| if is_brief { Some(latest) } else { long };
        let standing = long.filter(|it| it.loss() < LOSS / 2.0).map(|it| it.queue_range().0);
        // Its share is of what gets through. A download that causes much loss also ignores it, and so
        // kept part of the line while a search measured that.
        let carried = reading.carried.powi(if beliefs.is_alone_rough { 4 } else { 1 });
        let fair_bps = FAIR_SHARE * beliefs.alone_bps / carried.max(MOSTLY);
        let has_rival = view.has_rival(reading);
        let is_overflowing =
            looked(reading.carried < FULL * FULL).is_some_and(|it| gauge.is_overflowing(&it));
        let is_far = |bps: f64| (bps / beliefs.available_bps - 1.0).abs() > 1.0 - FULL;
        let fits_badly = view.age > ROUND
            && is_far(self.rate())
            && self.share_layers(Share::Half) != self.layers;
        if is_overflowing && !has_rival {
            self.beliefs.forget_cuts();
            self.cut(reading, Cause::Other, self.layers);
        } else if standing.is_some_and(|seconds| seconds > gauge.threshold() / 2.0) {
            return standing;
        } else if is_far(fair_bps) || fits_badly {
            self.beliefs.allow(fair_bps);
            self.keep_half();
        }
        None
    }

    fn is_rival_gone(&self, view: &View<'_>) -> bool {
        let View { gauge, beliefs, rested, .. } = view;
        let Some(latest) = rested.last(ROUND).filter(|_| !view.is_policed()) else { return false };
        let may_be_veiled = latest.is_veiled() && beliefs.rival.has_left_trace;
        let is_plain = !may_be_veiled && !gauge.is_lossy(&latest, LOSS);
        let looked = if is_plain { Some(latest) } else { rested.last(BASE_MEMORY - STEADY_SPAN) };
        // The clocks' drift may have hidden part of its queue again. Unlike jitter, the rest shows often.
        let Some(faint) = looked.map(|it| gauge.faintly_queued(&it)) else { return false };
        faint == 0.0 || faint <= 1.0 - FULL && !view.has_rival(gauge.read(&latest))
    }

    /// Takes in one step all that the line has with nothing else on it, and climbs on from there.
    pub(super) fn rise_to_line(&mut self) {
        let (held, whole_bps) = (self.layers, self.beliefs.alone_bps.max(self.rate()));
        self.beliefs.rival_mut().drop_presumption();
        self.beliefs.allow(whole_bps);
        let step = self.probing.first_share(&self.menu, &self.beliefs) / STEP_GAIN;
        let origin_bps = self.rate().max(OPENING * whole_bps);
        let climb = Climb { origin: held, previous: held, origin_bps, step };
        self.enter(State::Climb(climb), self.fit());
    }

    /// Begins a lull if the line has been calm for long enough, and returns whether it has.
    fn begin_lull(&mut self, view: &View<'_>) -> bool {
        let (View { gauge, clear, .. }, rival) = (view, self.beliefs.rival);
        // On a line that fades, a lull would soon meet a queue with no other download.
        if self.may_ride() {
            if !view.window.last(SILENCE).is_some_and(|it| gauge.is_calm(&it)) {
                return false;
            }
            self.beliefs.fading_mut().doubt(self.now);
            self.beliefs.forget_cuts();
            return self.begin_ride();
        }
        let is_clear = |it: &Window<'_>| !(it.is_veiled() && rival.has_left_trace);
        let calm = view.rested.last(rival.patience(LULL.0, 8)).filter(|it| gauge.is_calm(it));
        let is_calm = calm.is_some_and(|it| is_clear(&it)) && clear.covers(LULL.0);
        // After a slow leave, the other download would wait seconds for its share.
        let is_cheap = self.menu.leave_delay == 0.0 && self.probing.can_pay(self.now);
        // A try costs the other download seconds of its share, and is needless while its queue shows.
        let shows = clear.last(ROUND).is_some_and(|it| gauge.faintly_queued(&it) > LEAST_SHARE);
        let is_due = match view.is_policed() {
            // Below a crowded link, the tries that failed may have met that link's loss.
            true => !shows && view.age > rival.patience(RETRY, if view.is_crowded { 1 } else { 2 }),
            false => is_calm && is_cheap && view.monitor.last_queue <= gauge.threshold(),
        };
        let layers = is_due.then(|| self.share_layers(Share::Lull));
        let Some(layers) = layers.filter(|it| FULL * self.menu.rate(*it) > self.rate()) else {
            return false;
        };
        let changes = self.layers.changes_to(layers);
        self.enter(State::Share(Share::Lull), layers);
        self.probing.refund(changes);
        true
    }

    fn review_lull(&mut self, view: &View<'_>) {
        let View { gauge, beliefs, window, age, .. } = view;
        let is_queued = view.monitor.backlog().is_some_and(|it| it.length >= 2 * SAMPLE.0);
        let is_lossy = gauge.congestion(window, 2 * LULL.0, 2.0 * LOSS).is_some();
        // After this long the other download has ended, or was never there.
        let longest = match () {
            () if beliefs.rival.is_only_presumed() => STEADY_SPAN,
            () if self.rate() < FULL * beliefs.line_bps => ROUND,
            () => DOUBT / 2,
        };
        if !is_queued && !is_lossy {
            if *age > longest {
                self.end_sharing();
            }
        } else if beliefs.rival.may_be_the_line() && *age <= SILENCE + LULL.0 {
            // Another download soon gives way, and a line that has slowed does not.
            let Some(latest) = window.last(gauge.span(5)).filter(|_| *age > LULL.1) else { return };
            match Some(gauge.read(&latest)).filter(|it| it.carried < 1.0 - HEAVY_LOSS) {
                Some(congestion) => {
                    self.beliefs.count_cuts(self.now, CUTS);
                    self.cut(congestion, Cause::Other, self.layers)
                }
                None => {
                    self.beliefs.rival_mut().has_left_trace = true;
                    self.beliefs.rival_mut().had_not_paused();
                    self.keep_half();
                }
            }
        // A token bucket hides the other download's return for a while.
        } else if *age <= LULL.1 + Duration::from_secs_f64(beliefs.bucket) {
            self.beliefs.rival_mut().had_not_paused();
            self.keep_half();
        } else if self.beliefs.rival_mut().has_returned(self.now) {
            let most_bps = MOSTLY * beliefs.alone_bps;
            let layers = self.menu.fit(most_bps, self.layers, LULL_CHANGE_COST.1);
            self.enter(State::Share(Share::Half), layers);
        } else {
            // The queue is the console's own, on a line that has a little less than it had.
            self.beliefs.count_cuts(self.now, 1);
            self.beliefs.allow((1.0 - DRAIN_SHARE.0) * self.rate());
            self.settle(self.fit());
        }
    }

    /// The other download is still there if the whole line loses more than it did alone, or than half of it did.
    fn review_policed_lull(&mut self, view: &View<'_>) {
        let shared = view
            .samples
            .before(self.changed)
            .last(ROUND)
            .filter(|_| !view.beliefs.was_lossless(self.now));
        let tried = view.samples.since(self.changed);
        let (shared_loss, loss) = (shared.map_or(0.0, |it| it.whole_loss()), tried.whole_loss());
        // BBR ignores loss, and so causes much of it at any rate.
        let most = (1.5 * shared_loss + LOSS / 4.0).min(view.gauge.own_loss + HEAVY_LOSS / 3.0);
        if loss > most + chance(loss, &tried) {
            self.beliefs.rival_mut().had_not_paused();
            self.keep_half();
        } else if view.is_settled && view.heard > 2 * STEADY_SPAN {
            let own_loss = shared_loss.min(loss) - view.gauge.own_loss;
            if own_loss > LOSS / 8.0 {
                self.beliefs.accept_loss(self.now, own_loss);
            }
            self.end_sharing();
        }
    }

    fn end_sharing(&mut self) {
        self.beliefs.forget_cuts();
        self.beliefs.rival_mut().drop_presumption();
        self.probing.next = self.now;
        self.hold(State::Steady, self.beliefs.alone_bps);
    }
}

//! What a console holds while unicast has to bring some or all of its title.
//!
//! A home may pass less multicast than its line carries. Such a cap looks like the line's own limit.
//! A little unicast tells them apart, since on a full line it can come only at the channels' cost.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::RateController;
use super::doubt::Doubt;
use super::gauge::Congestion;
use super::share::Share;
use super::state::State;
use super::view::{Conditions, View};
use crate::policy::layers::LayerSet;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fallback {
    /// No multicast arrives. The console stays on a little, to notice when some does.
    Silent,
    Capped(Capped),
    /// Routers ignore its joins and leaves, so it keeps the layers that come anyway.
    Stuck,
}

/// When to test for a cap next, and the same if only a trickle comes, which must not wait as long.
#[derive(Default)]
pub(super) struct CapTests {
    cap: Doubt,
    trickle: Doubt,
    /// When one packet may next end a silence.
    resumption: Doubt,
}

impl CapTests {
    /// An earlier download has found no cap, or it would have left no memory.
    pub fn trust_memory(&mut self, now: Time) {
        self.cap.put_off(now, 8 * DOUBT);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Capped {
    pub stage: Stage,
    /// The layers that pass the cap, and what they brought with no unicast beside them.
    pub within: LayerSet,
    within_bps: f64,
    /// What they and unicast last brought together.
    pub total_bps: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stage {
    /// It adds a little unicast, to see whether the line has room.
    Test,
    /// Unicast fills the line.
    Fill,
    /// It tries more layers too.
    Retry,
}

impl Capped {
    /// How much unicast is to come beside the layers, while that is a test.
    pub fn test_bps(&self) -> Option<f64> {
        (self.stage == Stage::Test).then_some(CAP_TEST * self.within_bps)
    }
}

impl RateController {
    /// Unicast takes over once a silence has outlasted a failover, and sooner if no packet has ever come.
    pub(super) fn watch_for_silence(&mut self, conditions: &Conditions<'_>) {
        let has_measured = self.line_bps().is_some() && self.state != State::Share(Share::Opening);
        let outage = match () {
            // A full link is a reason for a silence, and unicast would only fill it further.
            () if conditions.link.is_full => RETRY,
            () if has_measured => SILENCE + STEADY_SPAN,
            () => (SILENCE + STEADY_SPAN) / 2,
        };
        let join_delay = conditions.gateway.lag();
        let is_silent = conditions.silence > outage + join_delay + self.gauge().packet_time() * 8;
        let is_heard = self.now - conditions.monitor.last_arrival() < SILENCE / 2;
        let is_stuck = self.state == State::Fallback(Fallback::Stuck);
        if is_silent && (is_stuck || !self.leaves_line_to_unicast()) {
            self.enter(State::Fallback(Fallback::Silent), self.least_layers());
        } else if is_stuck && !conditions.are_groups_stuck {
            self.probing.next = self.now;
            self.enter(State::Steady, self.fit());
        } else if !is_stuck && conditions.are_groups_stuck && is_heard {
            // If one more layer comes, routers understand the old version after all.
            let more = self.menu.raise(self.layers, self.rate(), 0.0);
            let layers =
                more.filter(|it| self.layers.without(*it).is_empty()).unwrap_or(self.layers);
            self.enter(State::Fallback(Fallback::Stuck), layers);
        }
    }

    pub(super) fn review_silence(&mut self, view: &View<'_>, silence: Duration, lag: Duration) {
        if silence >= SILENCE {
            if view.age.min(silence) >= UNHEARD + lag && self.layers != self.lowest_layer() {
                self.enter(self.state, self.lowest_layer());
            }
            return;
        }
        // The lowest layer would take seconds to show more than that the channel is back.
        if self.knows_line()
            && view.monitor.last_arrival() > self.changed
            && self.now >= self.cap_tests.resumption.at
        {
            self.cap_tests.resumption.put_off(self.now, RETRY);
            let was_sharing = self.beliefs.rival.may_be_back(self.changed);
            self.beliefs.forget_trouble(self.now, self.beliefs.line_bps);
            self.probing.next = self.now + STEADY_SPAN;
            return if was_sharing { self.share() } else { self.enter(State::Steady, self.fit()) };
        }
        match view.window.last(SAMPLE.0).map(|latest| view.gauge.read(&latest)) {
            // Unicast goes on until the layers that it has joined come too.
            Some(_) if !view.is_settled && !lag.is_zero() => {}
            Some(it) if it.loss < 2.0 * HEAVY_LOSS => {
                // Where each step takes seconds, the first goes as far as unicast has shown that it may.
                let shown_bps = self.unicast_bits() / view.age.as_secs_f64().max(1.0);
                let leap = self.menu.raise(self.layers, self.rate(), shown_bps);
                self.restart(leap.filter(|_| !lag.is_zero()).unwrap_or(self.least_layers()))
            }
            // A trickle is no reason to stop unicast.
            Some(it) if it.queue == 0.0 => {
                self.beliefs.allow(it.carried_bps);
                self.beliefs.set_policed(true);
                self.test_for_cap(it, self.fit(), true);
            }
            _ => {}
        }
    }

    /// Just enough to notice when multicast comes back.
    pub(super) fn lowest_layer(&self) -> LayerSet {
        self.menu.raise(LayerSet::NONE, 0.0, 0.0).unwrap_or_default()
    }

    /// Starts on unicast if this `reading` may be a cap that the layers `within` pass, and returns whether it has.
    pub(super) fn test_for_cap(
        &mut self,
        reading: Congestion,
        within: LayerSet,
        spare_unicast: bool,
    ) -> bool {
        if self.may_be_starved_class() {
            return false;
        }
        let (beliefs, most_bps) = (*self.beliefs, self.menu.most_bps());
        let within_bps = reading.carried_bps * (1.0 - beliefs.own_loss);
        // No line on sale is this slow, unless the application or the edge holds the console back.
        let is_starved = |bps: f64| bps < (1.0 - CAP_TEST) * self.slowest_line_bps.min(most_bps);
        // Near the top of the layers, a limit with no queue is more likely the sender's.
        let is_low =
            is_starved(within_bps) || (self.rate() < most_bps / 2.0 && !beliefs.has_slowed());
        // With no layer left to give up, only unicast can show whose limit a trickle is.
        let is_suspected =
            beliefs.is_policed && is_low || self.has_no_less() && is_starved(within_bps);
        let was_never_better = self.line_bps().is_some_and(is_starved);
        let test = if is_starved(within_bps) { self.cap_tests.trickle } else { self.cap_tests.cap };
        if self.now < test.at || !(was_never_better || is_suspected && spare_unicast) {
            return false;
        }
        let (stage, pause) =
            if is_starved(within_bps) { (Stage::Fill, DOUBT) } else { (Stage::Test, 8 * DOUBT) };
        let is_first = self.cap_tests.cap.is_untested();
        self.cap_tests.cap.put_off(self.now, pause);
        self.cap_tests.trickle.put_off(self.now, DOUBT);
        // A moment's loss or queue can fail a test, so it takes two to believe in a line slower than any on sale.
        if stage == Stage::Test && within_bps < FULL * self.slowest_line_bps && is_first {
            self.cap_tests.cap.at = self.now + RETRY;
        }
        let capped = Capped { stage, within, within_bps, total_bps: 0.0 };
        self.enter_stage(capped, stage, within);
        true
    }

    /// A lower-effort class that neighbours starve is a cap on multicast too, but unicast would pass it at
    /// their cost. Unlike a home's policer it has a queue, and the edge may know that its link is crowded.
    fn may_be_starved_class(&self) -> bool {
        self.link.is_lower_effort && (self.link.is_crowded || !self.beliefs.is_policed)
    }

    pub(super) fn review_cap(&mut self, mut capped: Capped, view: &View<'_>) {
        if self.may_be_starved_class() {
            return self.settle(capped.within);
        }
        let (View { gauge, window, age, .. }, rate) = (view, self.rate());
        let unicast_bits = self.unicast_bits();
        let Capped { within, within_bps, .. } = capped;
        // Under a low cap, half a second has so few packets that two more would pass for a gain.
        let retry_span = (gauge.packet_time() * 6 * SAMPLE.1).max(STEADY_SPAN / 2);
        match capped.stage {
            Stage::Test => {
                // Enough to empty the bucket, and then to cause loss that shows.
                let seconds = view.beliefs.bucket + 10.0 * gauge.threshold();
                let limit = Duration::from_secs_f64(2.0 * seconds / CAP_TEST) + STEADY_SPAN / 2;
                if *age > limit || window.last(gauge.span(3)).is_some_and(|it| !gauge.is_calm(&it))
                {
                    self.settle(within);
                } else if unicast_bits >= seconds * rate && window.covers(gauge.span(6)) {
                    self.enter_stage(capped, Stage::Fill, within);
                }
            }
            Stage::Fill => {
                let Some(latest) = window.last(STEADY_SPAN).filter(|_| *age >= RETRY) else {
                    return;
                };
                let channel_bps = gauge.read(&latest).carried_bps * (1.0 - gauge.own_loss);
                capped.total_bps = channel_bps + unicast_bits / age.as_secs_f64();
                // If the layers alone now bring more, it was not a cap that held them back.
                let more_bps = (1.0 + CAP_TEST / 2.0) * within_bps;
                let has_room = channel_bps < more_bps && capped.total_bps > more_bps;
                // The cap's own buffer would hide a small step for long.
                let raise = |gain| view.menu.raise(within, rate * gain, rate * (1.0 + DOUBLING));
                let is_lossy = latest.loss() > HEAVY_LOSS / 2.0;
                match raise(2.0 * FULL).or_else(|| raise(1.0 + CAP_TEST)) {
                    Some(more) if has_room => self.enter_stage(capped, Stage::Retry, more),
                    None if has_room && is_lossy => self.enter_stage(capped, Stage::Fill, within),
                    // No line on sale is this slow, so there is nothing to wait for.
                    _ if channel_bps >= more_bps && rate < self.slowest_line_bps / 2.0 => {
                        self.leave_cap()
                    }
                    _ => self.settle(within),
                }
            }
            Stage::Retry if window.covers(2 * retry_span) => {
                let latest = window.last(retry_span).unwrap_or(*window);
                let gained = gauge.read(&latest).carried_bps - within_bps;
                if gained < CAP_TEST * (rate - view.menu.rate(within)) {
                    return self.enter_stage(capped, Stage::Fill, within);
                }
                self.leave_cap();
            }
            Stage::Retry => {}
        }
    }

    /// What has come by unicast in this stage.
    fn unicast_bits(&self) -> f64 {
        8.0 * (self.unicast_bytes - self.unicast_before) as f64
    }

    fn leave_cap(&mut self) {
        self.beliefs.forget_trouble(self.now, self.rate());
        self.cap_tests = CapTests::default();
        self.restart(self.layers);
    }

    fn enter_stage(&mut self, capped: Capped, stage: Stage, layers: LayerSet) {
        let capped = Capped { stage, ..capped };
        self.enter(State::Fallback(Fallback::Capped(capped)), layers);
    }
}

//! Decides which layers a console holds.
//!
//! The model is one bottleneck. While that is congested it carries exactly what is available, so
//! congestion is a measurement, and the console takes just under what was carried. If that does not
//! end the congestion, something else is filling the bottleneck. A lost packet costs only its own
//! time, so loss matters only as a sign of congestion.
//!
//! Each state reads the samples and names an outcome, and this file has the transitions. Every state
//! but `Steady` ends by a timer or is tested again, and `Steady` keeps probing.

mod beliefs;
mod capped;
mod ceiling;
mod climb;
mod drain;
mod gauge;
mod overflow;
mod probing;
mod search;
mod share;
mod state;
mod steady;
mod view;

use tidecast_wire::time::Time;

use self::beliefs::Beliefs;
use self::capped::{Capped, Stage};
use self::ceiling::Ceiling;
use self::climb::Climb;
use self::drain::{Cause, Drain};
use self::gauge::{Congestion, Gauge};
use self::overflow::Overflow;
use self::probing::Probing;
use self::search::Search;
use self::state::State;
pub(crate) use self::view::Conditions;
use self::view::View;
use super::layers::{LayerSet, Menu};
use crate::path::{Monitor, Window};
use crate::tuning::*;

pub(crate) struct RateController {
    state: State,
    layers: LayerSet,
    /// When the state or the layers last changed, the time before, and when the latest rise began.
    changed: Time,
    changed_before: Time,
    rising_since: Time,
    /// When the layers that it has left will be off the line.
    clear_at: Time,
    beliefs: Beliefs,
    probing: Probing,
    /// What it was told at this turn.
    now: Time,
    menu: Menu,
    unicast_bytes: u64,
    slowest_line_bps: f64,
    packet_bits: f64,
}

impl RateController {
    pub fn new(now: Time, slowest_line_bps: f64, packet_bits: f64) -> Self {
        Self {
            state: State::Climb(Climb::START),
            layers: LayerSet::NONE,
            changed: now,
            changed_before: now,
            rising_since: now,
            clear_at: now,
            beliefs: Beliefs {
                available_bps: slowest_line_bps,
                cuts: (0, now),
                ..Beliefs::default()
            },
            probing: Probing::default(),
            now,
            menu: Menu::default(),
            unicast_bytes: 0,
            slowest_line_bps,
            packet_bits,
        }
    }

    /// Skips the first climb, as another title has just measured the line.
    pub fn start_from(&mut self, now: Time, line_bps: f64) {
        self.beliefs.carried(now, line_bps);
        (self.state, self.menu) = (State::Steady, Menu::default());
    }

    pub fn layers(&self) -> LayerSet {
        self.layers
    }

    pub fn available_bps(&self) -> f64 {
        self.beliefs.available_bps
    }

    /// The most that channels have lately brought, once it has looked.
    pub fn line_bps(&self) -> Option<f64> {
        Some(self.beliefs.line_bps).filter(|bps| *bps > 0.0)
    }

    pub fn is_steady(&self) -> bool {
        self.state == State::Steady
    }

    pub fn is_silent(&self) -> bool {
        matches!(self.state, State::Silent { .. })
    }

    /// Whether the line is to be over full anyway, so that a join need not wait for a slow leave.
    pub fn may_overfill(&self) -> bool {
        !self.state.is_at_rest()
    }

    /// How much unicast is to come beside the layers, if any.
    pub fn unicast_bps(&self) -> Option<f64> {
        match self.state {
            State::Capped(capped) => Some(capped.unicast_bps()),
            State::Silent { is_jammed: true } if self.now - self.changed < 2 * DOUBT => None,
            State::Silent { .. } => Some(f64::MAX),
            _ => None,
        }
    }

    /// The most that it may take before it next has reason to say so.
    pub fn reach_bps(&self) -> f64 {
        match self.state {
            State::Climb(Climb { step: DOUBLING.., .. }) | State::Search(_) => f64::MAX,
            State::Silent { .. } => self.slowest_line_bps,
            _ => 1.3 * self.beliefs.line_bps.max(self.rate()),
        }
    }

    /// The layers to hold now.
    pub fn decide(&mut self, mut conditions: Conditions<'_>) -> LayerSet {
        let Conditions { now, menu, silence, unicast_bytes, .. } = conditions;
        (self.now, self.unicast_bytes) = (now, unicast_bytes);
        if self.menu != menu {
            self.refit(menu);
        }
        let outage = if self.line_bps().is_some() { OUTAGE } else { OUTAGE / 2 };
        let is_silent = silence > outage + self.gauge().packet_time() * 8;
        if is_silent
            && !matches!(
                self.state,
                State::Silent { .. }
                    | State::Capped(Capped { stage: Stage::Fill | Stage::Retry, .. })
            )
        {
            let is_jammed = conditions.monitor.last_queue > JAM + self.gauge().threshold();
            if is_jammed {
                self.beliefs.available_bps = 0.0;
            }
            self.enter(State::Silent { is_jammed }, self.least_layers());
        }
        self.review(&mut conditions);
        self.layers
    }

    fn review(&mut self, conditions: &mut Conditions<'_>) {
        let (now, last_queue) = (self.now, conditions.monitor.last_queue);
        let samples = conditions.monitor.since(Time::default());
        self.beliefs.limit_own_loss(&samples);
        self.beliefs.limit_first_base(&samples);
        let since = match self.state {
            State::Drain(_) | State::Overflow(_) => self.changed,
            _ => conditions.settled.unwrap_or_default().max(self.changed),
        };
        let view = View {
            menu: &self.menu,
            beliefs: &self.beliefs,
            gauge: self.gauge(),
            layers: self.layers,
            age: now - self.changed,
            // A join that keeps failing must not keep it from seeing congestion.
            is_settled: conditions.settled.is_some() || now - self.changed > 2 * SLOW_LEAVE,
            window: samples.since(since),
            clear: samples.since(since.max(self.clear_at)),
            last_queue,
            unicast_bytes: self.unicast_bytes,
        };
        // Whatever it was doing must wait, or no key or refusal will get through.
        if let Some(jam) = view.gauge.jam(&samples.since(self.changed))
            && !matches!(self.state, State::Capped(_) | State::Silent { .. })
            && !self.has_no_less()
        {
            return self.cut(jam, Cause::Other, LayerSet::NONE);
        }
        match self.state {
            State::Steady | State::Share | State::Capped(_) if !view.is_settled => {}
            State::Climb(climb) => match climb.review(&view) {
                Some(climb::Outcome::Carried) => self.go_on(climb),
                Some(climb::Outcome::Full(congestion)) => {
                    // The step before may have been too much already.
                    let was_over = self.menu.rate(climb.previous) > congestion.carried_bps;
                    let before =
                        samples.before(if was_over { self.changed_before } else { self.changed });
                    let is_first = self.line_bps().is_none();
                    match is_first
                        && Search::is_needed(&view, congestion, &before, self.slowest_line_bps)
                    {
                        true => {
                            self.searched(Search::first(congestion, &before).rise(&view), &samples)
                        }
                        false => self.end_climb(climb, congestion, &samples),
                    }
                }
                None => {}
            },
            State::Search(search) => {
                search.review(&view).into_iter().for_each(|it| self.searched(it, &samples));
            }
            State::Steady => match steady::review(&view) {
                Some(steady::Outcome::Congested(congestion)) => self.congested(congestion),
                Some(steady::Outcome::Calm { is_long }) => {
                    self.calm(is_long, conditions.spare_unicast)
                }
                None => {}
            },
            State::Drain(mut drain) => {
                let outcome = drain.review(&view);
                self.state = State::Drain(drain);
                outcome.into_iter().for_each(|it| self.drained(drain, it, conditions));
            }
            State::Share => match share::review(&view, now) {
                Some(share::Outcome::Search(search)) => self.searched(search.rise(&view), &samples),
                Some(outcome) => self.shared(outcome, conditions.monitor),
                None => {}
            },
            State::Overflow(overflow) => {
                overflow.review(&view).into_iter().for_each(|it| self.overflowed(overflow, it));
            }
            State::Capped(capped) => {
                capped.review(&view).into_iter().for_each(|it| self.capped(capped, it))
            }
            State::Silent { .. } if conditions.silence >= SILENCE => {}
            State::Silent { is_jammed } => {
                match view.window.last(SAMPLE.0).map(|latest| view.gauge.read(&latest)) {
                    Some(it) if it.loss < 2.0 * HEAVY_LOSS => {
                        self.enter(State::Climb(Climb::START), self.layers)
                    }
                    // A trickle is no reason to stop unicast.
                    Some(it) if !is_jammed => self.cap(Stage::Fill, self.layers, it.carried_bps),
                    _ => {}
                }
            }
        }
    }

    fn congested(&mut self, congestion: Congestion) {
        // Cuts converge beside a small steady flow, and another download takes up each one.
        self.beliefs.cuts = (self.beliefs.cuts.0 + 1, self.now);
        let is_losing = self.beliefs.cuts.0 > CUTS && self.beliefs.has_slowed();
        match is_losing && congestion.queue > 0.0 && congestion.loss < 2.0 * LOSS {
            true => self.share(),
            // All of it got through, so the queue is left over from something that has passed.
            false if congestion.carried > 1.0 - MARGIN && self.beliefs.cuts.0 == 1 => {
                self.drain(Drain::new(congestion, Cause::Other, self.layers, self.layers));
            }
            false => self.cut(congestion, Cause::Other, self.layers),
        }
    }

    fn calm(&mut self, is_long: bool, spare_unicast: bool) {
        let (now, rate, beliefs) = (self.now, self.rate(), &mut self.beliefs);
        beliefs.expire(now);
        if is_long && now - beliefs.cuts.1 > ALONE_AFTER {
            beliefs.carried(now, beliefs.available_bps);
            (beliefs.cuts.0, beliefs.alone_bps) = (0, beliefs.available_bps);
            (beliefs.search.at, beliefs.first_base) = (now + 2 * DOUBT, None);
        }
        let is_starved = rate * (1.0 - beliefs.own_loss) < self.slowest_line_bps / 2.0;
        let may_be_capped = Capped::is_suspected(beliefs, rate / self.menu.most_bps(), is_starved);
        if may_be_capped && spare_unicast && now >= beliefs.cap_test.at {
            beliefs.cap_test.put_off(now, if is_starved { DOUBT } else { 8 * DOUBT });
            let rate = rate * (1.0 - beliefs.own_loss);
            self.cap(if is_starved { Stage::Fill } else { Stage::Test }, self.layers, rate);
        } else if now >= self.probing.next {
            match Probing::first_step(&self.menu, beliefs, self.layers) {
                Some((climb, layers)) => self.enter(State::Climb(climb), layers),
                None => self.settle(self.layers),
            }
        }
    }

    /// Takes the next step of a climb, after one that was carried.
    fn go_on(&mut self, climb: Climb) {
        let ceiling = self.beliefs.ceiling.filter(|ceiling| !ceiling.is_below(self.layers));
        let menu = ceiling.map_or(self.menu, |ceiling| self.menu.first(ceiling.layers));
        let (next, rate) = (climb.next(&menu, self.layers), self.rate());
        // A deep bucket may yet be hiding the line's limit.
        if next.is_none() && self.now - self.changed < STEADY_SPAN {
            return;
        }
        let beliefs = &mut self.beliefs;
        (beliefs.available_bps, beliefs.is_policed, beliefs.ceiling) = (rate, false, ceiling);
        match next {
            Some((climb, layers)) => self.enter(State::Climb(climb), layers),
            None => {
                beliefs.carried(self.now, rate);
                self.settle(menu.settle(rate * (1.0 + LEAST_STEP), self.layers));
            }
        }
    }

    fn end_climb(&mut self, climb: Climb, mut congestion: Congestion, samples: &Window<'_>) {
        let cause = self.end_rise(congestion, samples);
        let is_link = self.beliefs.ceiling.is_some_and(|it| it.explains(self.layers, congestion));
        let (layers, available_bps) = match climb.gained_nothing(congestion) {
            true => (climb.origin, climb.origin_bps),
            false if is_link => (climb.previous, self.menu.rate(climb.previous)),
            false => return self.cut(congestion, cause, climb.previous),
        };
        // The step goes on filling the queue until its leave takes effect.
        if congestion.queue > 0.0 {
            congestion.queue += self.menu.waste(self.layers, layers).min(0.1);
        }
        self.beliefs.available_bps = available_bps;
        self.drain(Drain::new(congestion, cause, layers, layers));
    }

    fn searched(&mut self, outcome: search::Outcome, samples: &Window<'_>) {
        let Search { mut last, has_rival, line_bps, prior_loss } = match outcome {
            search::Outcome::Rise(search, layers) => {
                return self.enter(State::Search(search), layers);
            }
            search::Outcome::Measured(search) => search,
        };
        let (now, cause) = (self.now, self.end_rise(last, samples));
        self.beliefs.alone_bps = line_bps;
        self.beliefs.search.put_off(now, 2 * DOUBT);
        if has_rival {
            self.beliefs.carried(now, line_bps);
            self.share();
        } else if last.carried_bps < 0.7 * self.slowest_line_bps {
            // That is less than any line on sale carries, so probably not the line's limit.
            self.beliefs.carried(now, self.slowest_line_bps);
            self.beliefs.available_bps = FULL * last.carried_bps;
            self.cap(Stage::Fill, self.fit(), last.carried_bps);
        } else {
            if prior_loss > 2.0 * LOSS && !self.gauge().may_hide_queue(last) {
                // It lost that much before the line was full, and no other download was the cause.
                self.beliefs.accept_loss(now + 3 * DOUBT, prior_loss);
                last.carried_bps /= 1.0 - prior_loss;
            }
            self.cut(last, cause, LayerSet::NONE);
        }
    }

    /// Learns from a rise that has met congestion, and names it as the cause.
    fn end_rise(&mut self, congestion: Congestion, samples: &Window<'_>) -> Cause {
        self.beliefs.measure_bucket(
            congestion,
            &samples.since(self.rising_since),
            self.packet_bits,
        );
        if self.line_bps().is_some() {
            return Cause::Rise;
        }
        let may_hide = self.gauge().may_hide_queue(congestion);
        self.beliefs.first_base = may_hide.then(|| (samples.base(), self.now));
        Cause::Start
    }

    /// Takes just under what was carried. The console held `before` until the congestion, or its own rise.
    fn cut(&mut self, congestion: Congestion, cause: Cause, before: LayerSet) {
        // With no less to take, and multicast that has never brought much more, it may be a cap.
        let is_low = self.beliefs.line_bps < self.slowest_line_bps.max(2.0 * self.rate());
        if is_low
            && congestion.carried < FULL
            && self.has_no_less()
            && self.now >= self.beliefs.cap_test.at
        {
            self.beliefs.cap_test.put_off(self.now, DOUBT);
            return self.cap(Stage::Fill, self.layers, congestion.carried_bps);
        }
        self.beliefs.carried(self.now, congestion.carried_bps * (1.0 - MARGIN));
        self.drain(Drain::new(congestion, cause, before, self.fit()));
    }

    fn drain(&mut self, drain: Drain) {
        let layers = drain.layers(&self.menu, self.gauge(), self.beliefs.available_bps);
        self.enter(State::Drain(drain), layers);
    }

    fn drained(&mut self, drain: Drain, outcome: drain::Outcome, conditions: &mut Conditions<'_>) {
        use drain::Outcome::*;
        let (now, is_own) = (self.now, drain.cause != Cause::Other);
        let restored_bps = self.menu.rate(drain.before).max(self.beliefs.available_bps);
        match outcome {
            Cured => {
                let gateway = &mut conditions.gateway;
                gateway.leaves_fast = drain.shows_fast_leaves().or(gateway.leaves_fast);
                self.menu.leave_delay = gateway.leave_delay().as_secs_f64();
                let queued = self.gauge().queued(&conditions.monitor.since(Time::default()));
                // A loss that it did not cause may have been the sender's stall.
                self.beliefs.is_policed = is_own && queued < LOSS && drain.congestion.queue == 0.0;
                self.settle(drain.then);
            }
            Uncovered => {
                self.beliefs.alone_bps = self.beliefs.line_bps;
                self.share();
                // If the first drain missed that download, it had not given way, and the line has more.
                self.beliefs.search.at = if is_own { now + DOUBT } else { now };
            }
            Delay(seconds) => {
                conditions.monitor.raise_base(seconds);
                self.accept_loss(0.0, restored_bps);
            }
            Loss(loss) => self.accept_loss(loss, restored_bps),
            // The first measurement may have been a little high.
            Queued(still) if self.beliefs.cuts.0 < CUTS && self.beliefs.alone_bps > 0.0 => {
                self.beliefs.cuts = (CUTS, now);
                self.cut(still, Cause::Other, self.layers);
            }
            Queued(_) => self.share(),
            // Its own rise took the link's one layer too many.
            Overflowing(still)
                if drain.has_raised() && (still.carried < FULL || drain.cause == Cause::Rise) =>
            {
                let carried = Some(drain.congestion.carried);
                self.beliefs.ceiling =
                    Some(Ceiling { layers: drain.then.height(), set: now, carried });
                self.lower_ceiling(Overflow::new(self.menu.rate(drain.then)), 1.0);
            }
            // Its rise has been undone, so this is new.
            Overflowing(still) | Worse(still) if is_own => {
                self.cut(still, Cause::Other, self.layers)
            }
            Worse(still) => self.cut(still, Cause::Other, drain.before),
            Overflowing(still) => self.overflow(drain.before, still.carried),
        }
    }

    fn share(&mut self) {
        let (fair_bps, search) = (FAIR_SHARE * self.beliefs.alone_bps, &mut self.beliefs.search);
        // A search would make things worse if this proves to be a link, and is seldom urgent.
        search.at = if fair_bps > 0.0 { search.at.max(self.now + DOUBT) } else { self.now };
        self.beliefs.first_base = None;
        self.hold(State::Share, if fair_bps > 0.0 { fair_bps } else { self.rate() });
    }

    fn shared(&mut self, outcome: share::Outcome, monitor: &mut Monitor) {
        let now = self.now;
        match outcome {
            share::Outcome::Alone => {
                self.beliefs.cuts = (0, now);
                match Climb::begin(&self.menu, self.layers, DOUBLING / 2.0, self.rate()) {
                    Some((climb, layers)) => self.enter(State::Climb(climb), layers),
                    None => self.settle(self.layers),
                }
            }
            share::Outcome::Delay(seconds) => monitor.raise_base(seconds),
            share::Outcome::Overflow(carried) => self.overflow(self.layers, carried),
            share::Outcome::Rate(bps) => self.hold(self.state, bps),
            share::Outcome::Search(_) => {}
        }
    }

    fn overflow(&mut self, wanted: LayerSet, carried: f64) {
        (self.beliefs.ceiling, self.beliefs.cuts.0) = (None, 0);
        self.lower_ceiling(Overflow::new(self.menu.rate(wanted)), carried);
    }

    /// Keeps to the layers that a link has room for, if it carries this share of those below the last ceiling.
    fn lower_ceiling(&mut self, overflow: Overflow, carried: f64) {
        let last = self.beliefs.ceiling;
        let layers =
            last.map_or(self.menu, |it| self.menu.first(it.layers)).layers_in_share(carried);
        self.beliefs.ceiling =
            Some(Ceiling { layers, set: self.now, carried: last.and_then(|it| it.carried) });
        let held = self.menu.first(layers).settle(overflow.wanted_bps, self.layers);
        self.beliefs.available_bps = self.menu.rate(held);
        self.enter(State::Overflow(overflow.next(self.beliefs.available_bps, carried)), held);
    }

    fn overflowed(&mut self, overflow: Overflow, outcome: overflow::Outcome) {
        match outcome {
            overflow::Outcome::Ended => self.settle(self.layers),
            overflow::Outcome::Lasts(_) if self.has_no_less() => self.settle(self.layers),
            overflow::Outcome::Lasts(carried) => self.lower_ceiling(overflow, carried),
            overflow::Outcome::Loss(loss) => self.accept_loss(loss, overflow.wanted_bps),
            overflow::Outcome::Rival => {
                self.beliefs.ceiling = None;
                self.share();
            }
        }
    }

    fn cap(&mut self, stage: Stage, within: LayerSet, within_bps: f64) {
        let unicast_bytes = self.unicast_bytes;
        self.enter(State::Capped(Capped { stage, within, within_bps, unicast_bytes }), within);
    }

    fn capped(&mut self, capped: Capped, outcome: capped::Outcome) {
        match outcome {
            capped::Outcome::Next(stage, layers) => {
                let unicast_bytes = self.unicast_bytes;
                self.enter(State::Capped(Capped { stage, unicast_bytes, ..capped }), layers);
            }
            capped::Outcome::NoCap => self.settle(capped.within),
            capped::Outcome::Lifted => {
                self.beliefs = Beliefs { available_bps: self.rate(), ..Beliefs::default() };
                self.enter(State::Climb(Climb::START), self.layers);
            }
        }
    }

    /// The congestion does not depend on the rate, so the console goes back to `rate_bps`.
    fn accept_loss(&mut self, loss: f64, rate_bps: f64) {
        self.beliefs.accept_loss(self.now, loss);
        (self.probing.next, self.beliefs.ceiling) = (self.now, None);
        self.hold(State::Steady, rate_bps);
    }

    fn hold(&mut self, state: State, available_bps: f64) {
        self.beliefs.available_bps = available_bps;
        self.enter(state, self.fit());
    }

    /// The layers for what is available. A line that has slowed will soon change again, so a close fit is worth less.
    fn fit(&self) -> LayerSet {
        let cost = if self.beliefs.has_slowed() { CHANGE_COST.1 } else { CHANGE_COST.0 };
        self.menu.fit(self.beliefs.available_bps, self.layers, cost)
    }

    /// Comes to rest on `layers`, or on more if a change of menu has left them short of what is available.
    fn settle(&mut self, layers: LayerSet) {
        let rate_bps = self.beliefs.available_bps.max(self.menu.rate(layers));
        let layers = self.menu.fit(rate_bps, layers, CHANGE_COST.1);
        self.enter(State::Steady, layers);
        self.probing.pause(self.now, &self.menu, &self.beliefs, layers);
    }

    /// Follows a change in what it may choose from.
    fn refit(&mut self, menu: Menu) {
        if menu.most_bps() > std::mem::replace(&mut self.menu, menu).most_bps() {
            self.probing.next = self.now;
        }
        let fit = |set| if menu.allows(set) { set } else { menu.settle(menu.rate(set), set) };
        self.state.refit(fit);
        let layers = match self.state {
            State::Silent { .. } => self.least_layers(),
            state if state.is_at_rest() => self.fit(),
            _ if self.layers.is_empty() => self.least_layers(),
            // A probe that the application has cut short says nothing of the line.
            State::Climb(climb) if climb.origin_bps > 0.0 && self.rate() > menu.limit_bps => {
                return self.settle(climb.origin);
            }
            State::Drain(_) => return self.layers = fit(self.layers),
            _ => fit(self.layers),
        };
        if layers != self.layers {
            self.enter(self.state, layers);
        }
    }

    fn enter(&mut self, state: State, layers: LayerSet) {
        let now = self.now;
        if self.menu.waste(self.layers, layers) > 0.0 {
            self.clear_at = now + SLOW_LEAVE;
        }
        if !self.state.is_rising() {
            self.rising_since = now;
        }
        self.changed_before = std::mem::replace(&mut self.changed, now);
        (self.state, self.layers) = (state, layers);
        let Beliefs { available_bps, line_bps, own_loss, .. } = self.beliefs;
        let [rate, available, line] = [self.rate(), available_bps, line_bps].map(|bps| bps / 1e6);
        let now = now.0.as_secs_f64();
        tracing::debug!(
            "{now:.2} s: {rate:.2} of {available:.2} of {line:.2} Mbit/s, loss {own_loss:.3}, {state:.3?}"
        );
    }

    /// Layers that any line carries, and no more than it has lately had.
    fn least_layers(&self) -> LayerSet {
        self.menu.start(self.slowest_line_bps.min(self.beliefs.available_bps))
    }

    fn has_no_less(&self) -> bool {
        self.rate() <= self.menu.rate(self.menu.settle(0.0, LayerSet::NONE))
    }

    fn rate(&self) -> f64 {
        self.menu.rate(self.layers)
    }

    fn gauge(&self) -> Gauge {
        Gauge {
            rate_bps: self.rate(),
            packet_bits: self.packet_bits,
            own_loss: self.beliefs.own_loss,
        }
    }
}

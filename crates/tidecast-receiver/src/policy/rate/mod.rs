//! Decides which layers a console holds.
//!
//! The model is one bottleneck. While that is congested it carries exactly what is available, so
//! congestion is a measurement, and the console takes just under what was carried. If that does not
//! end the congestion, something else is filling the bottleneck. A lost packet costs only its own
//! time, so loss matters only as a sign of congestion.
//!
//! Each state's file says what it reads from the samples, and where it goes next. Every state but
//! `Steady` ends by a timer or is tested again, and `Steady` keeps probing.

mod beliefs;
mod capped;
mod ceiling;
mod climb;
mod drain;
mod follow;
mod gauge;
mod hidden_line;
mod housemate;
mod link;
mod lull;
mod overflow;
mod pause;
mod probing;
mod retreat;
mod search;
mod share;
mod state;
mod steady;
#[cfg(test)]
mod tests;
mod view;

use tidecast_wire::time::Time;

use self::beliefs::Beliefs;
use self::capped::{Capped, Stage};
use self::climb::{Climb, Rise};
use self::drain::{Cause, Drain, Outcome};
use self::gauge::Gauge;
use self::hidden_line::Line;
use self::housemate::Housemate;
use self::link::LinkMemory;
pub(crate) use self::link::LinkWord;
use self::probing::Probing;
use self::search::Search;
use self::state::State;
pub(crate) use self::view::Conditions;
use self::view::View;
use super::layers::{LayerSet, Menu};
use crate::path::Gateway;
use crate::tuning::*;

pub(crate) struct RateController {
    state: State,
    layers: LayerSet,
    /// When the state or the layers last changed, and the time before.
    changed: Time,
    changed_before: Time,
    rise: Rise,
    /// The layers that it has lately left, and when they will be off the line.
    leaving: LayerSet,
    clear_at: Time,
    /// When it last left more than a little, however fast it takes leaves to be.
    last_leave: Option<Time>,
    beliefs: Beliefs,
    probing: Probing,
    /// What its line carried before a link jammed, until it has measured that again.
    former_line_bps: f64,
    link: LinkMemory,
    housemate: Housemate,
    /// What it was told at this turn.
    now: Time,
    menu: Menu,
    unicast_bytes: u64,
    missing_bytes: u64,
    slowest_line_bps: f64,
    packet_bits: f64,
}

impl RateController {
    pub fn new(now: Time, slowest_line_bps: f64, packet_bits: f64) -> Self {
        Self {
            state: State::Climb(Climb::start()),
            layers: LayerSet::NONE,
            changed: now,
            changed_before: now,
            rise: Rise::default(),
            leaving: LayerSet::NONE,
            clear_at: now,
            last_leave: None,
            beliefs: Beliefs {
                available_bps: slowest_line_bps,
                cuts: (0, now),
                ..Beliefs::default()
            },
            probing: Probing::default(),
            former_line_bps: 0.0,
            link: LinkMemory::default(),
            housemate: Housemate::default(),
            now,
            menu: Menu::default(),
            unicast_bytes: 0,
            missing_bytes: 0,
            slowest_line_bps,
            packet_bits,
        }
    }

    /// Forgets what it has come to believe on a jammed link. It need not search again for a line that it knew before.
    pub fn forget(&mut self, now: Time) {
        let former_line_bps = self.former_line_bps.max(self.beliefs.line_bps);
        let known_bps = self.link.line.found_bps;
        *self = Self { former_line_bps, ..Self::new(now, self.slowest_line_bps, self.packet_bits) };
        if known_bps >= FULL * self.slowest_line_bps {
            (self.link.line.found_bps, self.link.line.known) = (known_bps, Line::Found);
            self.start_from(now, known_bps);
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

    /// The most that its line has lately brought, once it has looked.
    pub fn line_bps(&self) -> Option<f64> {
        let with_unicast =
            if let State::Capped(capped) = self.state { capped.total_bps } else { 0.0 };
        Some(self.beliefs.line_bps.max(with_unicast)).filter(|bps| *bps > 0.0)
    }

    /// The share of its layers that its line at its best has room for, beside those that it has left.
    pub fn room_beside_leaves(&self, now: Time) -> f64 {
        let load_bps = self.menu.rate(self.on_line(now));
        if load_bps > 0.0 {
            (self.beliefs.line_bps.max(self.rate()) / load_bps).min(1.0)
        } else {
            1.0
        }
    }

    /// What a rise has just found that the line carries for all its flows, or 0.
    pub fn measured_bps(&self) -> f64 {
        match self.state {
            State::Retreat(_) | State::Drain(Drain { cause: Cause::Rise, .. }) => {
                self.beliefs.available_bps.min(self.beliefs.line_bps)
            }
            State::Pause(pause) => pause.search.train_bps.unwrap_or_default(),
            State::Share => self.beliefs.alone_bps,
            _ => 0.0,
        }
    }

    /// What it believes that layers could bring, with any share that it leaves to another download.
    pub fn capacity_bps(&self) -> f64 {
        let Beliefs { available_bps, line_bps, own_loss, .. } = self.beliefs;
        let bps = match self.state {
            State::Silent => 0.0,
            State::Search(_) | State::Pause(_) | State::Share | State::Lull => line_bps,
            _ => available_bps.min(line_bps),
        };
        bps * (1.0 - own_loss)
    }

    pub fn is_steady(&self) -> bool {
        self.state == State::Steady
    }

    pub fn is_rising(&self) -> bool {
        self.state.is_rising()
    }

    pub fn is_silent(&self) -> bool {
        self.state == State::Silent
    }

    /// Whether the line is to be over full anyway, so that a join need not wait for a slow leave.
    pub fn may_overfill(&self) -> bool {
        !self.state.is_at_rest() || self.has_line_to_spare() || self.follows_housemate()
    }

    /// Whether unicast is to come beside the layers.
    pub fn takes_unicast(&self) -> bool {
        matches!(self.state, State::Capped(_) | State::Silent)
    }

    /// How much that is to be, while it is only a test of the line.
    pub fn test_bps(&self) -> Option<f64> {
        if let State::Capped(capped) = self.state { capped.test_bps() } else { None }
    }

    /// Whether it is to be as much as the line carries.
    pub fn leaves_line_to_unicast(&self) -> bool {
        self.takes_unicast() && self.test_bps().is_none()
    }

    /// The most that it may take before it next has reason to say so.
    pub fn reach_bps(&self) -> f64 {
        match self.state {
            State::Climb(Climb { step: DOUBLING.., .. }) | State::Search(_) => f64::MAX,
            State::Silent => self.slowest_line_bps,
            _ if self.has_line_to_spare() && !self.has_found_line() => f64::MAX,
            _ => (1.0 + 2.0 * PROBE_STEP.1) * self.beliefs.line_bps.max(self.rate()),
        }
    }

    /// The layers to hold now.
    pub fn decide(&mut self, mut conditions: Conditions<'_>) -> LayerSet {
        let Conditions { now, menu, silence, unicast_bytes, .. } = conditions;
        (self.now, self.unicast_bytes) = (now, unicast_bytes);
        self.missing_bytes = conditions.missing_bytes;
        if self.menu != menu {
            self.refit(menu);
        }
        // Unicast takes over once a silence has outlasted a failover, and sooner if no packet has ever come.
        let outage = (SILENCE + STEADY_SPAN) / if self.line_bps().is_some() { 1 } else { 2 };
        // A full link is a reason for a silence, and unicast would only fill it further.
        let outage = if conditions.link.is_full { RETRY } else { outage };
        let is_silent = silence > outage + self.gauge().packet_time() * 8;
        if is_silent
            && !matches!(
                self.state,
                State::Silent | State::Capped(Capped { stage: Stage::Fill | Stage::Retry, .. })
            )
        {
            self.enter(State::Silent, self.least_layers());
        }
        if !self.follow_housemate(&conditions) && !self.follow_link(&mut conditions) {
            self.review(&mut conditions);
        }
        self.layers
    }

    fn review(&mut self, conditions: &mut Conditions<'_>) {
        let now = self.now;
        self.beliefs.limit_own_loss(&conditions.monitor.since(Time::default()), self.gauge());
        let since = match self.state {
            State::Drain(_) | State::Overflow(_) | State::Pause(_) => self.changed,
            _ => conditions.settled.unwrap_or_default().max(self.changed),
        };
        if self.state.is_rising() {
            conditions.monitor.forget_backlog_before(conditions.settled.map_or(now, |_| since));
        }
        let samples = conditions.monitor.since(Time::default());
        let view = View {
            menu: self.menu,
            beliefs: self.beliefs,
            gauge: self.gauge(),
            age: now - self.changed,
            // A join that keeps failing must not keep it from seeing congestion.
            is_settled: conditions.settled.is_some() || now - self.changed > 2 * SLOW_LEAVE,
            may_retreat: conditions.gateway.leaves_fast.is_none() && !conditions.gateway.is_small(),
            heard: conditions.monitor.last_arrival() - since,
            samples,
            window: samples.since(since),
            clear: samples.since(since.max(self.clear_at)),
            monitor: conditions.monitor,
        };
        match self.state {
            State::Steady | State::Share | State::Capped(_) if !view.is_settled => {}
            State::Drain(Drain { cause: Cause::Other, .. }) | State::Overflow(_)
                if let Some(line_bps) = view.shared_line_bps() =>
            {
                self.beliefs.alone_bps = line_bps;
                self.share();
            }
            State::Climb(climb) => self.review_climb(climb, &view, conditions.gateway),
            State::Search(search) => self.review_search(search, &view),
            State::Pause(pause) => self.review_pause(pause, &view, conditions.gateway),
            State::Steady => self.review_steady(&view, conditions.spare_unicast),
            State::Drain(mut drain) => match drain.review(&view) {
                Some(outcome) if matches!(outcome, Outcome::Cured) || !self.link.is_suspected => {
                    self.drained(drain, outcome, conditions)
                }
                None if drain.works_promptly() && self.may_follow() => self.follow(),
                _ => self.state = State::Drain(drain),
            },
            State::Retreat(retreat) => self.review_retreat(retreat, &view, conditions.gateway),
            State::Follow(follow) => self.review_follow(follow, &view),
            State::Share => {
                let path_delay = self.review_share(&view, conditions.gateway);
                // A witness that took a crowded link's queue for its path would call that link calm.
                if !self.link.is_crowded {
                    conditions.monitor.raise_base(path_delay.unwrap_or_default());
                }
            }
            State::Lull => self.review_lull(&view),
            State::Overflow(overflow) => self.review_overflow(overflow, &view),
            State::Capped(capped) => self.review_cap(capped, &view),
            State::Silent if conditions.silence >= SILENCE => {
                if view.age >= UNHEARD && self.layers != self.lowest_layer() {
                    self.enter(State::Silent, self.lowest_layer());
                }
            }
            State::Silent => {
                match view.window.last(SAMPLE.0).map(|latest| view.gauge.read(&latest)) {
                    Some(it) if it.loss < 2.0 * HEAVY_LOSS => self.restart(self.least_layers()),
                    // A trickle is no reason to stop unicast.
                    Some(it) if it.queue == 0.0 => {
                        (self.beliefs.available_bps, self.beliefs.is_policed) =
                            (it.carried_bps, true);
                        self.test_for_cap(it, self.fit(), true);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Climbs from these layers, as at the start.
    fn restart(&mut self, layers: LayerSet) {
        (self.beliefs.own_loss, self.beliefs.ceiling) = (0.0, None);
        self.enter(State::Climb(Climb::start()), layers);
    }

    /// Takes in how fast a leave has just proved to be.
    fn learn_leaves(&mut self, gateway: &mut Gateway, is_fast: Option<bool>) {
        is_fast.into_iter().for_each(|is_fast| gateway.left(is_fast));
        self.menu.leave_delay = gateway.leave_delay().as_secs_f64();
        if is_fast == Some(true) {
            self.clear_at = self.clear_at.min(self.now);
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
        let cost = self.probing.change_cost(self.now, &self.beliefs);
        self.menu.fit(self.beliefs.available_bps, self.layers, cost)
    }

    /// Comes to rest on `layers`, or on more if a change of menu has left them short of what is available.
    fn settle(&mut self, layers: LayerSet) {
        let rate_bps = self.beliefs.available_bps.max(self.menu.rate(layers));
        let layers = self.menu.fit(
            rate_bps,
            layers,
            self.probing.change_cost(self.now, &self.beliefs).max(CHANGE_COST.1),
        );
        self.enter(State::Steady, layers);
        self.probing.pause(self.now, &self.menu, &self.beliefs, layers);
        // Its neighbours climb at the same time after a jam, and may have filled the link for a moment.
        if self.line_bps().is_some_and(|it| it < FULL * std::mem::take(&mut self.former_line_bps)) {
            self.probing.next = self.probing.next.min(self.now + ROUND);
        }
        // No line on sale is this slow, so it was measured in trouble, and this is not its best.
        if self.beliefs.line_bps < FULL * self.slowest_line_bps {
            self.probing.next = self.probing.next.min(self.now + PROBE_PAUSE.0);
        }
    }

    /// Follows a change in what it may choose from.
    fn refit(&mut self, menu: Menu) {
        let has_grown = menu.most_bps() > std::mem::replace(&mut self.menu, menu).most_bps();
        if has_grown {
            self.probing.next = self.now;
        }
        let fit = |set| if menu.allows(set) { set } else { menu.settle(menu.rate(set), set) };
        self.state.refit(fit);
        let layers = match self.state {
            State::Silent if self.layers == self.lowest_layer() => self.layers,
            State::Silent => self.least_layers(),
            State::Lull => self.lull_layers(),
            State::Follow(_) if !menu.allows(self.layers) => return self.settle(fit(self.layers)),
            state if state.is_at_rest() => self.fit(),
            _ if self.layers.is_empty() => self.least_layers(),
            // A limit held it below what any line carries, where each step takes seconds to judge.
            State::Climb(Climb { origin_bps: 0.0, .. })
                if has_grown
                    && 2.0 * self.rate() < menu.rate(menu.start(self.slowest_line_bps)) =>
            {
                return self.restart(menu.start(self.slowest_line_bps));
            }
            // A probe that the application has cut short says nothing of the line.
            State::Climb(climb) if climb.origin_bps > 0.0 && self.rate() > menu.limit_bps => {
                return self.settle(climb.origin);
            }
            // Nor does the queue that a first rise leaves behind, when its layers are taken away.
            State::Climb(_) | State::Search(Search { start: Some(_), .. })
                if menu.most_bps() < FULL * self.beliefs.available_bps.min(self.rate()) =>
            {
                return self.settle(fit(self.layers));
            }
            State::Climb(climb) if has_grown && menu.allows(self.layers) => {
                climb.widen(&menu, self.layers).unwrap_or(self.layers)
            }
            State::Drain(_) | State::Retreat(_) => return self.layers = fit(self.layers),
            _ => fit(self.layers),
        };
        if layers != self.layers {
            self.enter(self.state, layers);
        }
    }

    fn enter(&mut self, state: State, layers: LayerSet) {
        let now = self.now;
        if self.menu.waste(self.layers, layers) > 0.0 {
            (self.leaving, self.clear_at) = (self.on_line(now).without(layers), now + SLOW_LEAVE);
        }
        if self.menu.rate(self.layers.without(layers)) > PROBE_STEP.1 * self.rate() {
            self.last_leave = Some(now);
        }
        self.probing.count(now, self.layers.changes_to(layers));
        if !self.state.is_rising() {
            self.rise = Rise::default();
        }
        self.rise.add_step(now, self.menu.rate(layers));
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

    /// Just enough to notice when multicast comes back.
    fn lowest_layer(&self) -> LayerSet {
        self.menu.raise(LayerSet::NONE, 0.0, 0.0).unwrap_or_default()
    }

    fn has_no_less(&self) -> bool {
        self.rate() <= self.menu.rate(self.menu.settle(0.0, LayerSet::NONE))
    }

    /// The layers that load the line: those that it holds, and those whose leaves are under way.
    fn on_line(&self, now: Time) -> LayerSet {
        if now < self.clear_at { self.layers | self.leaving } else { self.layers }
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

//! Decides which layers a console holds.
//!
//! The model is one bottleneck, the console's own line. While that is congested it carries exactly
//! what is available, so congestion is a measurement, and the console takes just under what was
//! carried. If that does not end the congestion, something else is filling the line. A lost packet
//! costs only its own time, so loss matters only as a sign of congestion.
//!
//! Shared links are left to the edges. The samples come without the links' part, and what the
//! console has concluded before word of that came is taken back.
//!
//! Each state's file says what it reads from the samples, and where it goes next. These always hold:
//!
//! - It holds only layers that its menu allows, and some if that has any.
//! - At rest it takes no more than its beliefs allow, unless no layer is small enough.
//! - Every state but `Steady` ends by a timer or is tested again, and `Steady` keeps probing.

mod climb;
mod doubt;
mod drain;
mod estimator;
mod fallback;
mod follow;
mod gauge;
mod housemate;
mod probing;
mod ride;
mod search;
mod share;
mod state;
mod steady;
#[cfg(test)]
mod tests;
mod view;

use std::time::Duration;

use tidecast_wire::time::Time;

use self::climb::{Climb, Rise};
use self::drain::{Cause, Drain};
use self::estimator::{Beliefs, Estimator, Limit};
use self::fallback::{CapTests, Fallback};
use self::gauge::Gauge;
use self::housemate::Housemate;
use self::probing::Probing;
use self::search::Search;
use self::share::Share;
use self::state::State;
use self::view::View;
pub(crate) use self::view::{Conditions, LinkWord};
use super::layers::{LayerSet, Menu};
use crate::path::{Gateway, LineMemory};
use crate::tuning::*;

pub(crate) struct RateController {
    state: State,
    layers: LayerSet,
    /// When the state or the layers last changed.
    changed: Time,
    /// When it last changed them for a reason other than its menu.
    decided: Time,
    rise: Rise,
    /// The layers that it has lately left, and when they will be off the line.
    leaving: LayerSet,
    clear_at: Time,
    /// When it last left more than a little, however fast it takes leaves to be.
    last_leave: Option<Time>,
    beliefs: Estimator,
    probing: Probing,
    cap_tests: CapTests,
    housemate: Housemate,
    /// What it was told at this turn.
    now: Time,
    menu: Menu,
    link: LinkWord,
    unicast_bytes: u64,
    /// That count when the state or the layers last changed.
    unicast_before: u64,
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
            decided: now,
            rise: Rise::default(),
            leaving: LayerSet::NONE,
            clear_at: now,
            last_leave: None,
            beliefs: Estimator::new(now, slowest_line_bps),
            probing: Probing::default(),
            cap_tests: CapTests::default(),
            housemate: Housemate::default(),
            now,
            menu: Menu::default(),
            link: LinkWord::default(),
            unicast_bytes: 0,
            unicast_before: 0,
            missing_bytes: 0,
            slowest_line_bps,
            packet_bits,
        }
    }

    /// Skips the first climb, as an earlier download has measured the line.
    pub fn recall(&mut self, now: Time, memory: &LineMemory) {
        if memory.lacks_multicast {
            (self.state, self.menu) = (State::Fallback(Fallback::Silent), Menu::default());
        // No line on sale is slower than this, so less was measured in trouble.
        } else if memory.rate_bps as f64 >= FULL * self.slowest_line_bps {
            self.beliefs.recall(now, memory);
            self.cap_tests.trust_memory(now);
            (self.state, self.menu) = (State::Share(Share::Opening), Menu::default());
        }
    }

    /// What a later download should start from, if this one has anything to tell it.
    pub fn memory(&self) -> Option<LineMemory> {
        let is_capped = matches!(self.state, State::Fallback(Fallback::Capped(_)));
        let is_measured = self.line_bps().is_some() && !is_capped && !self.follows_housemate();
        is_measured.then(|| self.beliefs.memory())
    }

    /// Skips the first climb, as another title has just measured the line.
    pub fn start_from(&mut self, now: Time, line_bps: f64) {
        self.beliefs.carried(now, line_bps);
        self.beliefs.met_limit(now, false);
        (self.state, self.menu) = (State::Steady, Menu::default());
    }

    /// Forgets what it has come to believe on a jammed link, but not a line that it knew before.
    pub fn forget(&mut self, now: Time) {
        let (fresh, knows_line) =
            (Self::new(now, self.slowest_line_bps, self.packet_bits), self.knows_line());
        let mut beliefs = std::mem::replace(self, fresh).beliefs;
        if knows_line {
            beliefs.forget_trouble(now, beliefs.line_bps);
            (self.state, self.beliefs) = (State::Steady, beliefs);
        }
    }

    pub fn layers(&self) -> LayerSet {
        self.layers
    }

    pub fn available_bps(&self) -> f64 {
        self.beliefs.available_bps
    }

    /// The most that its line has lately brought, once it has looked.
    pub fn line_bps(&self) -> Option<f64> {
        let with_unicast = match self.state {
            State::Fallback(Fallback::Capped(capped)) => capped.total_bps,
            _ => 0.0,
        };
        Some(self.beliefs.line_bps.max(with_unicast)).filter(|bps| *bps > 0.0)
    }

    /// Whether it knows of a rate that its line can't carry.
    pub fn has_found_line(&self) -> bool {
        self.beliefs.limit != Limit::Unmet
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
            State::Drain(Drain { cause: Cause::Rise, .. }) => {
                self.beliefs.available_bps.min(self.beliefs.line_bps)
            }
            State::Search(Search { pause: Some(_), train_bps: Some(bps), .. }) => bps,
            State::Share(Share::Half) => self.beliefs.alone_bps,
            _ => 0.0,
        }
    }

    /// What it believes that layers could bring, with any share that it leaves to another download.
    pub fn capacity_bps(&self) -> f64 {
        let Beliefs { available_bps, line_bps, own_loss, .. } = *self.beliefs;
        let bps = match self.state {
            State::Fallback(Fallback::Silent) => 0.0,
            State::Search(_) | State::Share(_) => line_bps,
            _ => available_bps.min(line_bps),
        };
        bps * (1.0 - own_loss)
    }

    pub fn is_steady(&self) -> bool {
        self.state == State::Steady
    }

    /// Whether it leaves part of its line to another download.
    pub fn is_sharing(&self) -> bool {
        self.beliefs.rival.is_sharing
    }

    /// Whether it means to hold its layers for long.
    #[cfg(feature = "summaries")]
    pub fn is_at_rest(&self) -> bool {
        self.state.is_at_rest()
    }

    pub fn is_rising(&self) -> bool {
        self.state.is_rising()
    }

    pub fn is_silent(&self) -> bool {
        self.state == State::Fallback(Fallback::Silent)
    }

    /// Whether a join need not wait for a slow leave, as the line has room for both or is to be over full anyway.
    pub fn may_overfill(&self) -> bool {
        let is_leaving = self.on_line(self.now) != self.layers;
        let has_room = self.menu.rate(self.on_line(self.now)) < self.beliefs.available_bps;
        // A step that goes no further than the line is believed to would be misjudged beside the leave.
        let is_within_line = self.state.is_rising()
            && self.knows_line()
            && self.rate() <= self.beliefs.available_bps;
        self.state.is_overfilling() && !is_within_line
            || is_leaving && has_room
            || self.follows_housemate()
    }

    /// Whether unicast is to come beside the layers.
    pub fn takes_unicast(&self) -> bool {
        let has_whole_line =
            self.rate() > FULL * FULL * self.beliefs.line_bps && self.has_found_line();
        matches!(self.state, State::Fallback(_)) && !(self.is_stuck() && has_whole_line)
    }

    /// Whether its layers would go on coming if it left them.
    pub fn is_stuck(&self) -> bool {
        self.state == State::Fallback(Fallback::Stuck)
    }

    /// How much that is to be, while it is only a test of the line.
    pub fn test_bps(&self) -> Option<f64> {
        match self.state {
            State::Fallback(Fallback::Capped(capped)) => capped.test_bps(),
            _ => None,
        }
    }

    /// Whether it is to be as much as the line carries.
    pub fn leaves_line_to_unicast(&self) -> bool {
        self.takes_unicast() && self.test_bps().is_none()
    }

    /// The most that it may take before it next has reason to say so.
    pub fn reach_bps(&self) -> f64 {
        match self.state {
            State::Climb(Climb { step: DOUBLING.., .. }) | State::Search(_) => f64::MAX,
            State::Fallback(Fallback::Silent) => self.slowest_line_bps,
            _ if self.link.is_short && !self.has_found_line() => f64::MAX,
            _ => (1.0 + 2.0 * PROBE_STEP.1) * self.beliefs.line_bps.max(self.rate()),
        }
    }

    /// The layers to hold now.
    pub fn decide(&mut self, mut conditions: Conditions<'_>) -> LayerSet {
        let Conditions { now, menu, link, unicast_bytes, missing_bytes, .. } = conditions;
        if link.is_crowded && !self.link.is_crowded {
            self.beliefs.doubt_findings();
        }
        (self.now, self.link, self.probing.is_crowded) = (now, link, link.is_crowded);
        self.probing.is_link_short = link.is_crowded || link.is_short;
        (self.unicast_bytes, self.missing_bytes) = (unicast_bytes, missing_bytes);
        if self.menu != menu {
            self.refit(menu);
        }
        link.troubled_since.into_iter().for_each(|began| self.take_back(began));
        self.watch_for_silence(&conditions);
        if self.is_stuck() || !self.follow_housemate(&conditions) {
            self.review(&mut conditions);
        }
        // With no layer it would get no samples, and stay as it is for ever.
        if self.layers.is_empty() && self.menu.has_any() {
            self.enter(self.state, self.least_layers());
        }
        debug_assert!(self.menu.allows(self.layers) || self.layers.is_empty(), "{:?}", self.state);
        self.layers
    }

    fn review(&mut self, conditions: &mut Conditions<'_>) {
        let now = self.now;
        self.beliefs.limit_own_loss(&conditions.monitor.since(Time::default()), self.gauge());
        let since = match self.state.is_yielding() {
            true => self.changed,
            false => conditions.settled.unwrap_or_default().max(self.changed),
        };
        if self.state.is_rising() {
            conditions.monitor.forget_backlog_before(conditions.settled.map_or(now, |_| since));
        }
        let (samples, gateway) =
            (conditions.monitor.since(Time::default()), &mut *conditions.gateway);
        let view = View {
            menu: self.menu,
            beliefs: *self.beliefs,
            gauge: self.gauge(),
            is_crowded: self.link.is_crowded,
            age: now - self.changed,
            // A join that keeps failing must not keep it from seeing congestion.
            is_settled: conditions.settled.is_some()
                || now - self.changed > 2 * SLOW_LEAVE + gateway.lag(),
            may_retreat: gateway.leaves_fast.is_none() && !gateway.is_small(),
            heard: conditions.monitor.last_arrival() - since,
            samples,
            window: samples.since(since),
            clear: samples.since(since.max(self.clear_at)),
            rested: samples.since(self.decided),
            monitor: conditions.monitor,
        };
        let mut path_delay = None;
        match self.state {
            State::Steady | State::Ride | State::Fallback(Fallback::Capped(_))
                if !view.is_settled => {}
            State::Fallback(Fallback::Stuck) => {}
            State::Climb(climb) => self.review_climb(climb, &view, gateway),
            State::Search(search) => self.review_search(search, &view, gateway),
            State::Drain(drain) => path_delay = self.review_drain(drain, &view, gateway),
            State::Steady => self.review_steady(&view, conditions.spare_unicast),
            State::Ride => self.review_ride(&view),
            State::Follow(follow) => self.review_follow(follow, &view),
            State::Share(share) => path_delay = self.review_share(share, &view, gateway),
            State::Fallback(Fallback::Capped(capped)) => self.review_cap(capped, &view),
            State::Fallback(Fallback::Silent) => {
                self.review_silence(&view, conditions.silence, gateway.lag())
            }
        }
        path_delay.into_iter().for_each(|seconds| conditions.monitor.raise_base(seconds));
    }

    /// Goes back to where it was when a link's trouble `began`, if that has misled it since.
    fn take_back(&mut self, began: Time) {
        if matches!(self.state, State::Fallback(_)) || self.follows_housemate() {
            return;
        }
        let was_misled = self.beliefs.take_back(began);
        if !was_misled && !matches!(self.state, State::Search(_) | State::Drain(_)) {
            return;
        }
        match self.beliefs.rival.is_sharing {
            true => self.share(),
            false if self.line_bps().is_none() => self.restart(self.fit()),
            false => self.hold(State::Steady, self.beliefs.available_bps),
        }
        if self.beliefs.limit != Limit::Confirmed {
            self.probing.next = self.now;
        }
    }

    /// Climbs from these layers, as at the start.
    fn restart(&mut self, layers: LayerSet) {
        self.beliefs.disown_loss();
        self.beliefs.allow(
            self.beliefs.available_bps.min(self.slowest_line_bps.max(self.menu.rate(layers))),
        );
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

    fn hold(&mut self, state: State, available_bps: f64) {
        self.beliefs.allow(available_bps);
        self.enter(state, self.fit());
    }

    /// The layers for what is available. A line that has slowed will soon change again, so a close fit is worth less.
    fn fit(&self) -> LayerSet {
        let cost = self.probing.change_cost(self.now, &self.beliefs);
        self.menu.fit(self.beliefs.available_bps, self.layers, cost)
    }

    /// Comes to rest on `layers`, or on more if a change of menu has left them short of what is available.
    fn settle(&mut self, layers: LayerSet) {
        let now = self.now;
        let rate_bps = self.beliefs.available_bps.max(self.menu.rate(layers));
        let cost = self.probing.change_cost(now, &self.beliefs).max(CHANGE_COST.1);
        self.enter(State::Steady, self.menu.fit(rate_bps, layers, cost));
        self.probing.pause(now, &self.menu, &self.beliefs);
        if !self.knows_line() {
            self.probing.next = self.probing.next.min(now + PROBE_PAUSE.0);
        }
    }

    /// Follows a change in what it may choose from.
    fn refit(&mut self, menu: Menu) {
        let has_grown = menu.most_bps() > std::mem::replace(&mut self.menu, menu).most_bps();
        // More to choose from is no reason to think that a line which it knows has more.
        if has_grown && (self.beliefs.limit == Limit::Unmet || self.beliefs.has_slowed()) {
            self.probing.next = self.now;
        }
        let fit = |set| if menu.allows(set) { set } else { menu.settle(menu.rate(set), set) };
        self.state.refit(fit);
        let start = || menu.start(self.slowest_line_bps);
        let layers = match self.state {
            State::Fallback(Fallback::Silent) if self.layers == self.lowest_layer() => self.layers,
            State::Fallback(Fallback::Silent) => self.least_layers(),
            State::Share(Share::Opening) if self.is_brief() => return self.rise_to_line(),
            State::Share(share) => self.share_layers(share),
            State::Steady | State::Ride => self.fit(),
            State::Follow(_) if !menu.allows(self.layers) => return self.settle(fit(self.layers)),
            _ if self.layers.is_empty() => self.least_layers(),
            // A limit held it below what any line carries, where each step takes seconds to judge.
            State::Climb(Climb { origin_bps: 0.0, .. })
                if has_grown && 2.0 * self.rate() < menu.rate(start()) =>
            {
                return self.restart(start());
            }
            // A probe that the application has cut short says nothing of the line.
            State::Climb(climb) if climb.origin_bps > 0.0 && self.rate() > menu.limit_bps => {
                return self.settle(climb.origin);
            }
            // Nor does the queue that a first rise leaves behind, when its layers are taken away.
            State::Climb(_) | State::Search(Search { start: Some(_), pause: None, .. })
                if menu.most_bps() < FULL * self.beliefs.available_bps.min(self.rate()) =>
            {
                return self.settle(fit(self.layers));
            }
            // What the line is believed to carry needs no steps.
            State::Climb(_)
                if self.line_bps().is_some() && self.menu.rate(self.fit()) > self.rate() =>
            {
                self.fit()
            }
            State::Climb(climb) if has_grown && menu.allows(self.layers) => {
                climb.widen(&menu, self.layers).unwrap_or(self.layers)
            }
            State::Drain(_) => return self.layers = fit(self.layers),
            _ => fit(self.layers),
        };
        if layers != self.layers {
            let decided = self.decided;
            self.enter(self.state, layers);
            self.decided = decided;
        }
    }

    /// Whether the download would be over before another on the line could have gained from its share.
    fn is_brief(&self) -> bool {
        8.0 * self.missing_bytes as f64 <= SLOW_LEAVE.as_secs_f64() * self.beliefs.alone_bps
    }

    fn enter(&mut self, state: State, layers: LayerSet) {
        let now = self.now;
        if self.menu.waste(self.layers, layers) > 0.0 {
            (self.leaving, self.clear_at) = (
                self.on_line(now).without(layers),
                now + Duration::from_secs_f64(self.menu.leave_delay),
            );
        }
        if self.menu.rate(self.layers.without(layers)) > PROBE_STEP.1 * self.rate() {
            self.last_leave = Some(now);
        }
        self.probing.count(now, self.layers.changes_to(layers));
        if !self.state.is_rising() {
            self.rise = Rise::default();
        }
        self.rise.add_step(now, self.menu.rate(layers));
        // The last of a download by unicast may stay in the line's queue for a moment.
        let ends_unicast = self.leaves_line_to_unicast() && !matches!(state, State::Fallback(_));
        self.changed = if ends_unicast { now + SILENCE / 2 } else { now };
        self.decided = self.changed;
        (self.state, self.layers, self.unicast_before) = (state, layers, self.unicast_bytes);
        if !matches!(state, State::Search(_)) {
            let is_sharing = matches!(state, State::Share(Share::Half | Share::Lull));
            self.beliefs.rival_mut().set_sharing(now, is_sharing);
        }
        self.beliefs.record(now);
        let Beliefs { available_bps, line_bps, own_loss, limit, .. } = *self.beliefs;
        let [rate, available, line] = [self.rate(), available_bps, line_bps].map(|bps| bps / 1e6);
        let now = now.0.as_secs_f64();
        tracing::debug!(
            "{now:.2} s: {rate:.2} of {available:.2} of {line:.2} Mbit/s, {limit:?}, loss {own_loss:.3}, {state:.3?}"
        );
    }

    /// Layers that any line carries, and no more than it has lately had.
    fn least_layers(&self) -> LayerSet {
        self.menu.start(self.slowest_line_bps.min(self.beliefs.available_bps))
    }

    /// A rate that is less than any line on sale has was measured in trouble, and is not the line's best.
    fn knows_line(&self) -> bool {
        self.beliefs.line_bps >= FULL * self.slowest_line_bps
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

//! Decides which layers a console holds.
//!
//! The model is one bottleneck. While that is congested it carries exactly what is available, so
//! congestion is a measurement, and the console takes just under what was carried. If that does not
//! end the congestion, something else is filling the bottleneck, and the console keeps a fair share.
//! A lost packet costs only its own time, so loss matters only as a sign of congestion.
//!
//! Every state but `Steady` ends by a timer or is tested again, and `Steady` keeps probing.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::layers::{LayerSet, Menu};
use crate::path::{Gateway, Monitor, Window};
use crate::tuning::*;

/// What the controller is told at each turn.
pub(crate) struct Conditions<'a> {
    pub now: Time,
    pub menu: Menu,
    pub monitor: &'a mut Monitor,
    pub gateway: &'a mut Gateway,
    /// Since when the layers that it last chose have been on the line, if they are.
    pub settled: Option<Time>,
    /// How long none of them has brought a packet.
    pub silence: Duration,
    /// Counts the [common tests](COMMON_TEST) by the fleet's clock.
    pub common_test: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// It multiplies its rate until the line is full.
    Startup,
    /// It takes what is available.
    Steady,
    /// It tries more.
    Probe(Probe),
    /// It takes less than was carried, until the congestion ends.
    Drain(Drain),
    /// It has met another download before it knew its line, and pushes until it gains no more.
    Search { carried_bps: f64 },
    /// Something else keeps the bottleneck full.
    Shared { common_test: u64 },
    /// No multicast arrives. It stays on a little, to notice when some does.
    Silent,
    /// Less multicast arrives than any line carries. It leaves, and tries again at this time.
    Capped { retry_at: Time },
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Probe {
    /// What it held before the first step, and before this one.
    origin: LayerSet,
    previous: LayerSet,
    step: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Drain {
    congestion: Congestion,
    /// What it took when it met that, and what it will take if this ends it.
    taken_bps: f64,
    then: LayerSet,
    /// What was carried before a probe, if one was the cause.
    safe: Option<LayerSet>,
    is_halved: bool,
    /// Whether the cut took effect sooner than a slow leave would.
    eased_early: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Congestion {
    /// The share of the console's layers that got through.
    carried: f64,
    /// Seconds of queue, or 0 if it showed only as loss.
    queue: f64,
    loss: f64,
}

pub(crate) struct RateController {
    state: State,
    layers: LayerSet,
    /// When the state or the layers last changed.
    changed: Time,
    menu: Menu,
    slowest_line_bps: f64,
    packet_bits: f64,
    /// What it takes to be available, and when that last moved far, and to what.
    available_bps: f64,
    moved: (Time, f64),
    /// The most that has been carried, and whether that was with the line to itself.
    line_bps: f64,
    knows_line: bool,
    /// What the line loses at any rate, when that is doubted, and how long after the next test.
    own_loss: f64,
    doubt_loss: (Time, Duration),
    /// Seconds of the line that its token bucket holds.
    bucket: f64,
    /// Since when there have been signs of congestion.
    suspected: Option<Time>,
    /// Cuts in a row that ended congestion only for a moment.
    relapses: u32,
    next_probe: Time,
}

impl RateController {
    pub fn new(now: Time, slowest_line_bps: f64, packet_bits: f64) -> Self {
        Self {
            state: State::Startup,
            layers: LayerSet::default(),
            changed: now,
            menu: Menu::default(),
            slowest_line_bps,
            packet_bits,
            available_bps: slowest_line_bps,
            moved: (now, 0.0),
            line_bps: 0.0,
            knows_line: false,
            own_loss: 0.0,
            doubt_loss: (now, DOUBT),
            bucket: 0.0,
            suspected: None,
            relapses: 0,
            next_probe: now,
        }
    }

    /// Skips startup, as another title has just measured the line.
    pub fn start_from(&mut self, now: Time, line_bps: f64) {
        (self.available_bps, self.line_bps, self.state) = (line_bps, line_bps, State::Steady);
        (self.menu, self.next_probe) = (Menu::default(), now + PROBE_PAUSE.0);
    }

    pub fn layers(&self) -> LayerSet {
        self.layers
    }

    pub fn available_bps(&self) -> f64 {
        self.available_bps
    }

    /// The most that its line has carried, once it has looked.
    pub fn line_bps(&self) -> Option<f64> {
        (self.line_bps > 0.0).then_some(self.line_bps)
    }

    pub fn is_steady(&self) -> bool {
        self.state == State::Steady
    }

    /// Whether the line is to be over full anyway, so that a join need not wait for a slow leave.
    pub fn may_overfill(&self) -> bool {
        matches!(self.state, State::Startup | State::Search { .. } | State::Drain(_))
    }

    /// Whether multicast is no use for now.
    pub fn has_given_up(&self) -> bool {
        matches!(self.state, State::Silent | State::Capped { .. })
    }

    /// The most that it may take before it next has reason to say so.
    pub fn reach_bps(&self) -> f64 {
        match self.state {
            State::Startup | State::Search { .. } => f64::MAX,
            State::Silent | State::Capped { .. } => self.slowest_line_bps,
            _ => 1.3 * self.line_bps.max(self.rate()),
        }
    }

    /// The layers to hold now.
    pub fn decide(&mut self, mut conditions: Conditions<'_>) -> LayerSet {
        let Conditions { now, menu, settled, silence, .. } = conditions;
        if std::mem::replace(&mut self.menu, menu) != menu {
            self.refit(now);
        }
        let is_listening = !self.layers.is_empty() && !self.has_given_up();
        let outage = if self.line_bps > 0.0 { OUTAGE } else { OUTAGE / 2 };
        if is_listening && silence > outage + self.packet_time() * 8 {
            self.enter(now, State::Silent, self.least_layers());
        }
        // A join that keeps failing must not keep it from seeing congestion.
        let overdue = Some(self.changed + 2 * SLOW_LEAVE).filter(|at| now > *at);
        let since = settled.map(|settled| settled.max(self.changed)).or(overdue);
        match (self.state, since) {
            (State::Drain(drain), _) => self.drain(drain, &mut conditions),
            (State::Capped { retry_at }, _) => self.capped(retry_at, since, &mut conditions),
            (_, None) => {}
            (State::Startup, Some(since)) => self.startup(now, since, conditions.monitor),
            (State::Steady, Some(since)) => self.steady(since, &mut conditions),
            (State::Probe(probe), Some(since)) => self.probe(probe, since, &mut conditions),
            (State::Search { carried_bps }, Some(since)) => {
                self.search(carried_bps, since, &mut conditions);
            }
            (State::Shared { common_test }, Some(since)) => {
                self.shared(common_test, since, &mut conditions);
            }
            (State::Silent, Some(since)) => {
                if silence < SILENCE && conditions.monitor.since(since).len() > 0 {
                    self.restart(now);
                }
            }
        }
        self.layers
    }

    fn startup(&mut self, now: Time, since: Time, monitor: &mut Monitor) {
        if let Some(congestion) = self.congestion(monitor, since, self.span(6)) {
            self.measure_bucket(now, congestion, monitor);
            return self.cut(now, congestion, None);
        }
        let window = monitor.since(since);
        if self.suspected.is_some() || window.len() < 2 {
            return;
        }
        let rate = self.rate();
        // What an earlier startup or probe found is the likeliest answer.
        let known = Some(self.line_bps * (1.0 - MARGIN)).filter(|known| rate < 0.9 * known);
        let layers = self.menu.add(known.unwrap_or(f64::MAX).min(rate * STARTUP_GAIN), self.layers);
        self.available_bps = self.menu.rate(layers).max(rate);
        if self.available_bps > rate && (known.is_some() || self.line_bps == 0.0) {
            self.enter(now, State::Startup, layers);
        } else {
            self.available_bps = rate;
            self.next_probe = now;
            self.enter(now, State::Steady, self.layers);
        }
    }

    fn steady(&mut self, since: Time, conditions: &mut Conditions<'_>) {
        let now = conditions.now;
        if self.own_loss > 1.5 * LOSS && now >= self.doubt_loss.0 {
            self.own_loss = 0.0;
        }
        if let Some(congestion) = self.congestion(conditions.monitor, since, PATIENCE) {
            self.relapses += 1;
            return match self.relapses > 2 && congestion.queue > 0.0 {
                true => self.share(congestion.carried, conditions),
                false => self.cut(now, congestion, None),
            };
        }
        let window = conditions.monitor.since(since);
        if self.suspected.is_some() || self.is_queued(window.queue()) {
            return;
        }
        if let Some(calm) = window.last(2 * PATIENCE) {
            self.line_bps = self.line_bps.max(self.rate());
            self.own_loss = self.own_loss.min(calm.loss() + chance(self.own_loss, &calm));
            self.knows_line |= now - since > 4 * PATIENCE;
            self.relapses = 0;
        }
        if now >= self.next_probe && window.len() >= 2 {
            let is_cheap = self.has_slowed() && self.menu.leave_delay == 0.0;
            self.step_up(
                now,
                self.layers,
                if is_cheap { PROBE_STEP.1 + self.bucket / 2.0 } else { PROBE_STEP.0 },
            );
        }
    }

    /// Tries `step` more than it holds, or the least more that its layers allow.
    fn step_up(&mut self, now: Time, origin: LayerSet, step: f64) {
        let rate = self.rate();
        let most = if self.has_slowed() { self.line_bps * (1.0 - MARGIN) } else { f64::MAX };
        let steps = (0..5).map(|doublings| step * f64::from(1 << doublings));
        let sets = steps.map(|it| self.menu.step_up(most.min(rate * (1.0 + it)), self.layers));
        let mut sets = sets.chain([self.menu.settle(most.min(2.0 * rate), self.layers)]);
        match sets.find(|layers| self.menu.rate(*layers) > rate * (1.0 + 2.0 * MARGIN)) {
            Some(layers) => {
                let probe = Probe { origin, previous: self.layers, step };
                self.enter(now, State::Probe(probe), layers);
            }
            None => self.settle(now, self.layers, 0.0),
        }
    }

    fn probe(&mut self, probe: Probe, since: Time, conditions: &mut Conditions<'_>) {
        let (now, rate) = (conditions.now, self.rate());
        let origin_bps = self.menu.rate(probe.origin);
        if let Some(congestion) = self.congestion(conditions.monitor, since, self.span(3)) {
            self.measure_bucket(now, congestion, conditions.monitor);
            let wasted = (rate - origin_bps) / rate * self.menu.leave_delay;
            if rate * congestion.carried > origin_bps * (1.0 + 3.0 * MARGIN) {
                return self.cut(now, congestion, Some(probe.previous));
            }
            self.available_bps = origin_bps;
            self.settle(now, probe.origin, wasted);
            if congestion.queue + wasted > TOLERATED_QUEUE {
                self.begin_drain(now, congestion, (rate, probe.origin), None);
            }
            return;
        }
        // A step is carried once it would have emptied the bucket, and made a queue twice over.
        let slack = 1.2 * self.bucket + 3.0 * self.queue_threshold();
        let hold = Duration::from_secs_f64(slack / (rate / origin_bps - 1.0).max(3.0 * MARGIN));
        if self.suspected.is_none() && conditions.monitor.since(since).covers(hold) {
            let has_recovered = self.has_slowed_to(origin_bps) && !self.has_slowed();
            self.available_bps = rate;
            match has_recovered {
                true => self.settle(now, self.layers, 0.0),
                false => self.step_up(now, probe.origin, (probe.step * PROBE_GAIN).min(1.0)),
            }
        }
    }

    /// Takes what was carried for what is available, and drains the queue.
    fn cut(&mut self, now: Time, congestion: Congestion, safe: Option<LayerSet>) {
        let rate = self.rate();
        let available = rate * congestion.carried * (1.0 - MARGIN);

        self.available_bps = available;
        self.line_bps = self.line_bps.max(available);
        let then = self.menu.settle(available, self.layers);
        self.pause_probes(now, 0.0);
        self.begin_drain(now, congestion, (rate, then), safe);
    }

    fn begin_drain(
        &mut self,
        now: Time,
        congestion: Congestion,
        (taken_bps, then): (f64, LayerSet),
        safe: Option<LayerSet>,
    ) {
        let share = (congestion.queue / (DRAIN_TIME + self.menu.leave_delay))
            .clamp(DRAIN_SHARE.0, DRAIN_SHARE.1);
        let excess = self.menu.rate(then) - self.available_bps * (1.0 - share);
        let needs_easing = congestion.queue > 0.0 && excess > 0.0;
        let layers = if needs_easing { self.menu.ease(then, excess) } else { then };
        let drain =
            Drain { congestion, taken_bps, then, safe, is_halved: false, eased_early: false };
        self.enter(now, State::Drain(drain), layers);
    }

    fn drain(&mut self, mut drain: Drain, conditions: &mut Conditions<'_>) {
        let (now, Congestion { carried, queue, loss }) = (conditions.now, drain.congestion);
        let (window, elapsed) = (conditions.monitor.since(self.changed), now - self.changed);
        // It takes about 16 lost packets to tell that the loss has halved.
        let excess_loss = loss - self.own_loss;
        let span = match queue > 0.0 {
            true => SAMPLE.0 * 3,
            false => self.packet_time().mul_f64(16.0 / excess_loss.max(0.01)).min(PATIENCE),
        };
        let Some(latest) = window.last(span) else { return };
        let has_less_loss =
            queue > 0.0 || latest.loss() - self.own_loss < (excess_loss / 2.0).max(LOSS);
        let is_early = elapsed < SLOW_LEAVE.mul_f64(0.7);
        if has_less_loss && latest.queued(self.queue_threshold()) == 0.0 {
            if is_early || carried < 1.0 - LOSS {
                conditions.gateway.leaves_fast = Some(is_early || drain.eased_early);
            }
            return self.end_drain(now, drain);
        }
        let Some(latest) = window.last(PATIENCE / 2) else { return };
        let now_carried = self.carried(&latest);
        drain.eased_early |= is_early && 1.0 - now_carried < (1.0 - carried) / 3.0;
        self.state = State::Drain(drain);
        let is_draining = latest.growth() < -2.0 * MARGIN && has_less_loss;
        let leave = Duration::from_secs_f64(self.menu.leave_delay + queue);
        let wait = if drain.safe.is_some() { leave } else { leave.max(SLOW_LEAVE) } + PATIENCE / 2;
        if elapsed < wait || (is_draining && elapsed < 3 * wait) {
            return;
        }
        let is_queued = latest.queued(self.queue_threshold()) > 0.3;
        if let Some(safe) = drain.safe.filter(|safe| self.menu.rate(*safe) < self.rate()) {
            // On a shared link, only giving up the whole of a step frees anything.
            self.available_bps = self.menu.rate(safe);
            self.enter(now, State::Drain(Drain { then: safe, safe: None, ..drain }), safe);
        } else if is_queued && now_carried > 1.0 - 2.0 * LOSS && self.relapses == 0 {
            // The first measurement may have been a little high.
            self.relapses += 1;
            let congestion = Congestion { carried: now_carried, queue: latest.queue(), loss };
            self.cut(now, congestion, None);
        } else if is_queued {
            self.share(now_carried, conditions);
        } else if latest.loss() > HEAVY_LOSS / 2.0 && !drain.is_halved {
            self.halve(now, drain);
        } else {
            // The loss does not depend on the rate.
            self.own_loss = window.loss().min(0.9);
            self.doubt_loss = (now + self.doubt_loss.1, (self.doubt_loss.1 * 2).min(PROBE_PAUSE.1));
            self.available_bps = drain.taken_bps;
            self.next_probe = now;
            self.enter(now, State::Steady, self.menu.settle(drain.taken_bps, self.layers));
        }
    }

    /// Gives up enough to leave its highest layer, which a shared link then stops carrying.
    fn halve(&mut self, now: Time, drain: Drain) {
        let then = self.menu.settle(self.rate() / 2.0, self.layers);
        self.available_bps = self.menu.rate(then);
        self.enter(now, State::Drain(Drain { then, is_halved: true, ..drain }), then);
    }

    fn end_drain(&mut self, now: Time, drain: Drain) {
        if drain.congestion.queue == 0.0 && self.available_bps < 0.75 * self.slowest_line_bps {
            return self.enter(now, State::Capped { retry_at: now + RETRY }, LayerSet::default());
        }
        if drain.is_halved {
            self.next_probe = now;
        }
        self.enter(now, State::Steady, drain.then);
    }

    /// Accepts that something else is filling the bottleneck.
    fn share(&mut self, carried: f64, conditions: &Conditions<'_>) {
        let (now, carried_bps) = (conditions.now, self.rate() * carried);
        self.relapses = 0;
        if !self.knows_line {
            let layers = self.menu.step_up(2.0 * self.rate(), self.layers);
            return self.enter(now, State::Search { carried_bps }, layers);
        }
        self.available_bps = (FAIR_SHARE * self.line_bps).min(carried_bps);
        let layers = self.menu.settle(self.available_bps, self.layers);
        self.enter(now, State::Shared { common_test: conditions.common_test }, layers);
    }

    fn search(&mut self, before_bps: f64, since: Time, conditions: &mut Conditions<'_>) {
        let now = conditions.now;
        let Some(window) = conditions.monitor.since(since).last(PATIENCE / 2) else { return };
        let (rate, carried) = (self.rate(), self.carried(&window));
        let carried_bps = rate * carried;
        self.line_bps = self.line_bps.max(carried_bps);
        let layers = self.menu.step_up(rate * (1.0 + carried * carried), self.layers);
        if self.menu.rate(layers) > rate && (carried > 0.9 || carried_bps > 1.15 * before_bps) {
            self.enter(now, State::Search { carried_bps }, layers);
        } else {
            self.knows_line = true;
            self.share(carried, conditions);
        }
    }

    fn shared(&mut self, last_test: u64, since: Time, conditions: &mut Conditions<'_>) {
        let (now, common_test) = (conditions.now, conditions.common_test);
        conditions.monitor.accept_standing_delay();
        let leave = Duration::from_secs_f64(self.menu.leave_delay);
        let window = conditions.monitor.since(since + leave);
        let Some(window) = window.last(PATIENCE) else { return };
        let (rate, carried) = (self.rate(), self.carried(&window));
        let (loss, is_lossy) = (window.loss() - self.own_loss, self.is_lossy(&window));
        let fair_bps = FAIR_SHARE * self.line_bps;
        self.state = State::Shared { common_test };
        if !is_lossy && window.queued(self.queue_threshold()) == 0.0 {
            self.next_probe = now;
            return self.enter(now, State::Steady, self.layers);
        } else if is_lossy && common_test != last_test {
            let congestion = Congestion { carried, queue: window.queue(), loss: window.loss() };
            let (taken_bps, then, safe) = (rate, self.layers, None);
            let drain =
                Drain { congestion, taken_bps, then, safe, is_halved: false, eased_early: false };
            return self.halve(now, drain);
        } else if loss > HEAVY_LOSS {
            self.available_bps = rate * carried;
        } else if loss < HEAVY_LOSS / 2.0 && self.available_bps < fair_bps {
            self.available_bps = fair_bps.min(self.available_bps * 1.3);
        } else {
            return;
        }
        self.enter(now, self.state, self.menu.settle(self.available_bps, self.layers));
    }

    /// Unicast is filling the line, so only loss says whether multicast is still capped.
    fn capped(&mut self, retry_at: Time, since: Option<Time>, conditions: &mut Conditions<'_>) {
        let now = conditions.now;
        if self.layers.is_empty() {
            if now >= retry_at {
                self.enter(now, self.state, self.least_layers());
            }
            return;
        }
        let window = since.and_then(|since| conditions.monitor.since(since).last(PATIENCE));
        if window.is_some_and(|window| window.loss() < HEAVY_LOSS / 2.0) {
            self.restart(now);
        } else if window.is_some() || now - self.changed > RETRY {
            self.enter(now, State::Capped { retry_at: now + 2 * RETRY }, LayerSet::default());
        }
    }

    /// The congestion that has lasted for `span` since its first sign, if any has.
    fn congestion(
        &mut self,
        monitor: &mut Monitor,
        since: Time,
        span: Duration,
    ) -> Option<Congestion> {
        let window = monitor.since(since);
        let is_lossy = || window.last(span).is_some_and(|latest| self.is_lossy(&latest));
        if self.suspected.is_none() && (self.is_queued(window.queue()) || is_lossy()) {
            self.suspected = window.latest();
        }
        let window = monitor.since(self.suspected?);
        let (is_queued, queue) = (window.queued(self.queue_threshold()) > 0.6, window.queue());
        if !window.covers(span) {
            return None;
        }
        self.suspected = None;
        let is_draining = queue < TOLERATED_QUEUE && window.growth() < -MARGIN / 2.0;
        ((is_queued && !is_draining) || self.is_lossy(&window)).then(|| Congestion {
            carried: self.carried(&window),
            queue: if is_queued { queue.max(self.queue_threshold()) } else { 0.0 },
            loss: window.loss(),
        })
    }

    fn measure_bucket(&mut self, now: Time, congestion: Congestion, monitor: &mut Monitor) {
        let throughput =
            self.rate() * congestion.carried * (1.0 - self.own_loss) / self.packet_bits;
        let burst = monitor.since(now - 3 * PATIENCE).burst(throughput);
        self.bucket = self.bucket.max(burst).min(DEEPEST_BUCKET);
    }

    fn settle(&mut self, now: Time, layers: LayerSet, wasted: f64) {
        self.enter(now, State::Steady, layers);
        self.pause_probes(now, wasted);
    }

    /// Probes are rarer the longer that nothing has changed, but a line that has slowed will
    /// probably recover. `wasted` is the seconds of the line that the last one cost.
    fn pause_probes(&mut self, now: Time, wasted: f64) {
        if (self.moved.1 / self.available_bps - 1.0).abs() > 2.0 * PROBE_STEP.0 {
            self.moved = (now, self.available_bps);
        }
        let age = (now - self.moved.0).as_secs_f64();
        let pause = if self.has_slowed_to(self.available_bps) { 0.6 * age.sqrt() } else { age };
        let pause = Duration::from_secs_f64(pause.max(wasted / PROBE_BUDGET));
        self.next_probe = now + pause.clamp(PROBE_PAUSE.0, PROBE_PAUSE.1);
    }

    fn restart(&mut self, now: Time) {
        self.available_bps = self.slowest_line_bps;
        self.enter(now, State::Startup, self.least_layers());
    }

    /// Follows a change in what it may choose from.
    fn refit(&mut self, now: Time) {
        match self.state {
            State::Capped { .. } => {}
            State::Silent => self.enter(now, State::Silent, self.least_layers()),
            State::Startup if self.layers.is_empty() => self.restart(now),
            State::Drain(drain) => {
                let then = self.menu.settle(self.available_bps, drain.then);
                self.layers = self.menu.settle(self.rate(), self.layers);
                self.state = State::Drain(Drain { then, safe: None, ..drain });
            }
            state => {
                let layers = self.menu.settle(self.available_bps, self.layers);
                if let State::Probe(_) = state {
                    self.settle(now, layers, 0.0);
                } else if layers != self.layers {
                    self.enter(now, state, layers);
                }
            }
        }
    }

    fn enter(&mut self, now: Time, state: State, layers: LayerSet) {
        (self.state, self.layers, self.changed, self.suspected) = (state, layers, now, None);
        let [rate, available, line] =
            [self.rate(), self.available_bps, self.line_bps].map(|bps| bps / 1e6);
        let (now, loss) = (now.0.as_secs_f64(), self.own_loss);
        tracing::debug!(
            "{now:.2} s: {rate:.2} of {available:.2} of {line:.2} Mbit/s, loss {loss:.3}, {state:.3?}"
        );
    }

    /// A layer that any line carries.
    fn least_layers(&self) -> LayerSet {
        self.menu.add(self.slowest_line_bps, LayerSet::default())
    }

    fn rate(&self) -> f64 {
        self.menu.rate(self.layers)
    }

    fn has_slowed(&self) -> bool {
        self.has_slowed_to(self.rate())
    }

    fn has_slowed_to(&self, rate_bps: f64) -> bool {
        rate_bps < self.line_bps * (1.0 - 2.0 * PROBE_STEP.0)
    }

    fn packet_time(&self) -> Duration {
        Duration::from_secs_f64(self.packet_bits / self.rate().max(self.packet_bits))
    }

    /// So many samples' time, or more if that has too few packets to measure a rate by.
    fn span(&self, samples: u32) -> Duration {
        (self.packet_time() * 300).clamp(SAMPLE.0 * samples, PATIENCE / 2)
    }

    /// What the bottleneck carried, as a share of the console's layers.
    fn carried(&self, window: &Window<'_>) -> f64 {
        let carried_bps = window.throughput() * self.packet_bits / (1.0 - self.own_loss);
        (carried_bps / self.rate().max(1.0)).clamp(0.01, 1.0)
    }

    fn queue_threshold(&self) -> f64 {
        QUEUE.0.max(QUEUE.1 * self.packet_time().as_secs_f64())
    }

    fn is_queued(&self, queue: f64) -> bool {
        queue > self.queue_threshold()
    }

    fn is_lossy(&self, window: &Window<'_>) -> bool {
        // Startup does not know the line's own loss yet, and overshoots by far more than that.
        let least = if self.state == State::Startup { HEAVY_LOSS / 2.0 } else { LOSS };
        let loss = window.loss();
        loss - self.own_loss > least + chance(loss, window)
    }
}

/// Two standard deviations of the loss that a window shows.
fn chance(loss: f64, window: &Window<'_>) -> f64 {
    2.0 * (loss * (1.0 - loss) / window.packets().max(1.0)).sqrt()
}

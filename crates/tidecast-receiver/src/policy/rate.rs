//! Decides which layers a console holds.
//!
//! The model is one bottleneck. While that is congested it carries exactly what is available, so
//! congestion is a measurement, and the console takes just under what was carried. If that does not
//! end the congestion, something else is filling the bottleneck, and the console keeps a fair share.
//! A lost packet costs only its own time, so loss matters only as a sign of congestion.
//!
//! Every state but `Steady` ends by a timer or is tested again, and `Steady` keeps probing.

use std::time::Duration;

use tidecast_wire::time::{FleetTime, Time};

use super::beliefs::Beliefs;
use super::gauge::{Congestion, Gauge, chance};
use super::layers::{LayerSet, Menu};
use crate::path::{Gateway, Monitor};
use crate::tuning::*;

/// What the controller is told at each turn.
pub(crate) struct Conditions<'a> {
    pub now: Time,
    pub fleet_time: FleetTime,
    pub menu: Menu,
    pub monitor: &'a mut Monitor,
    pub gateway: &'a mut Gateway,
    /// Since when the layers that it last chose have been on the line, if they are.
    pub settled: Option<Time>,
    /// How long none of them has brought a packet.
    pub silence: Duration,
    /// The bytes that have come by unicast, and whether its links have room for more.
    pub unicast_bytes: u64,
    pub spare_unicast: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// It multiplies its rate until the line is full.
    Startup,
    /// It takes what is available.
    Steady,
    /// It tries `step` more. It held `origin` before the first step, and `previous` before this one.
    Probe { origin: LayerSet, previous: LayerSet, step: f64 },
    /// It takes less than was carried, until the congestion ends.
    Drain(Drain),
    /// Channels have overflowed the bottleneck since `onset`, whatever it took. It leaves its highest
    /// layer once faster consoles have had time to leave theirs.
    Defer { onset: Time, has_left: bool },
    /// It may have met another download before it knew its line, and pushes until it gains no more.
    /// `last` is what its last step showed.
    Search { last: Congestion, then_share: bool },
    /// Something else keeps the bottleneck full.
    Shared,
    /// It adds some unicast until so many bytes have come, to see whether the line has room for it.
    CapTest { until_bytes: u64 },
    /// Less multicast arrives than the line carries. It holds `within`, and now and then tries more.
    /// So many bytes had come by unicast when it last did.
    Capped { within: LayerSet, bytes: u64 },
    /// No multicast arrives. It stays on a little, to notice when some does. If the last packets
    /// met a long queue, the path is jammed, and unicast would only jam it further.
    Silent { is_jammed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Drain {
    congestion: Congestion,
    /// What it held when it met that, and what it will hold if this ends it.
    before: LayerSet,
    then: LayerSet,
    /// What to hold if it does not, and whether that congestion was its own doing.
    fallback: (LayerSet, bool),
    /// Whether the cut took effect sooner than a slow leave would.
    eased_early: bool,
}

pub(crate) struct RateController {
    state: State,
    layers: LayerSet,
    /// When the state or the layers last changed.
    changed: Time,
    /// When the layers that it has left will be off the line.
    clear_at: Time,
    clock: (Time, FleetTime),
    menu: Menu,
    slowest_line_bps: f64,
    packet_bits: f64,
    beliefs: Beliefs,
    /// Since when there have been signs of congestion.
    suspected: Option<Time>,
    /// Cuts since the line was last calm.
    cuts: u32,
}

impl RateController {
    pub fn new(now: Time, slowest_line_bps: f64, packet_bits: f64) -> Self {
        let mut beliefs = Beliefs::default();
        beliefs.available_bps = slowest_line_bps;
        Self {
            state: State::Startup,
            layers: LayerSet::default(),
            changed: now,
            clear_at: now,
            clock: (now, FleetTime::default()),
            menu: Menu::default(),
            slowest_line_bps,
            packet_bits,
            beliefs,
            suspected: None,
            cuts: 0,
        }
    }

    /// Skips startup, as another title has just measured the line.
    pub fn start_from(&mut self, now: Time, line_bps: f64) {
        (self.beliefs.available_bps, self.beliefs.line_bps) = (line_bps, line_bps);
        (self.state, self.menu) = (State::Steady, Menu::default());
        self.beliefs.next_probe = now + PROBE_PAUSE.0;
    }

    pub fn layers(&self) -> LayerSet {
        self.layers
    }

    pub fn available_bps(&self) -> f64 {
        self.beliefs.available_bps
    }

    /// The most that its line has carried, once it has looked.
    pub fn line_bps(&self) -> Option<f64> {
        Some(self.beliefs.line_bps).filter(|bps| *bps > 0.0)
    }

    pub fn is_steady(&self) -> bool {
        self.state == State::Steady
    }

    /// Whether the line is to be over full anyway, so that a join need not wait for a slow leave.
    pub fn may_overfill(&self) -> bool {
        !matches!(self.state, State::Steady | State::Probe { .. } | State::Shared)
    }

    /// How much unicast is to come beside the layers, if any.
    pub fn unicast_bps(&self) -> Option<f64> {
        match self.state {
            State::CapTest { .. } => Some(CAP_TEST * self.rate()),
            State::Silent { is_jammed: true } if self.clock.0 - self.changed < 2 * DOUBT => None,
            State::Capped { .. } | State::Silent { .. } => Some(f64::MAX),
            _ => None,
        }
    }

    /// The most that it may take before it next has reason to say so.
    pub fn reach_bps(&self) -> f64 {
        match self.state {
            State::Startup | State::Search { .. } => f64::MAX,
            State::Silent { .. } => self.slowest_line_bps,
            _ => 1.3 * self.beliefs.line_bps.max(self.rate()),
        }
    }

    /// The layers to hold now.
    pub fn decide(&mut self, mut conditions: Conditions<'_>) -> LayerSet {
        let Conditions { now, fleet_time, menu, settled, silence, .. } = conditions;
        let elapsed = (now - std::mem::replace(&mut self.clock, (now, fleet_time)).0).min(SILENCE);
        if std::mem::replace(&mut self.menu, menu) != menu {
            self.refit();
        }
        let outage = if self.line_bps().is_some() { OUTAGE } else { OUTAGE / 2 };
        let is_silent = silence > outage + self.gauge().packet_time() * 8;
        if is_silent && !matches!(self.state, State::Silent { .. }) {
            let is_jammed =
                conditions.monitor.last_queue > 2.0 * TOLERATED_QUEUE.0 + self.gauge().threshold();
            if is_jammed {
                self.beliefs.available_bps = 0.0;
            }
            self.enter(State::Silent { is_jammed }, self.least_layers());
        }
        if self.beliefs.own_loss > 0.0
            && let Some(latest) = conditions.monitor.since(Time::default()).last(STEADY_SPAN)
        {
            let own_loss = &mut self.beliefs.own_loss;
            *own_loss = own_loss.min(latest.loss() + 2.0 * chance(*own_loss, &latest));
        }
        // A join that keeps failing must not keep it from seeing congestion.
        let overdue = Some(self.changed + 2 * SLOW_LEAVE).filter(|at| now > *at);
        let since = settled.map(|settled| settled.max(self.changed)).or(overdue);
        let conditions = &mut conditions;
        match (self.state, since) {
            (State::Drain(drain), _) => self.drain(drain, conditions),
            (_, None) => {}
            (State::Startup, Some(since)) => self.startup(since, conditions.monitor),
            (State::Steady, Some(since)) => {
                self.steady(since.max(self.clear_at), elapsed, conditions)
            }
            (State::Defer { onset, has_left }, Some(since)) => {
                self.defer(onset, has_left, since, conditions)
            }
            (State::Probe { origin, previous, step }, Some(since)) => {
                self.probe((origin, previous), step, since, conditions.monitor);
            }
            (State::Search { last, then_share }, Some(since)) => {
                self.search(last, then_share, since, conditions.monitor);
            }
            (State::Shared, Some(since)) => self.shared(since, conditions.monitor),
            (State::CapTest { until_bytes }, _) => self.test_cap(until_bytes, conditions),
            (State::Capped { within, bytes }, Some(since)) => {
                self.capped(within, bytes, since, conditions)
            }
            (State::Silent { .. }, Some(since)) => {
                if silence < SILENCE && conditions.monitor.since(since).len() > 0 {
                    self.restart();
                }
            }
        }
        self.layers
    }

    fn startup(&mut self, since: Time, monitor: &mut Monitor) {
        let congestion = self.congestion(monitor, since, self.gauge().span(6));
        // Any line carries the slowest on sale, so a first startup need not wait until it is near that.
        let is_safe = self.line_bps().is_none() && 2.0 * self.rate() <= self.slowest_line_bps;
        if self.suspected.is_some() || (monitor.since(since).len() < 2 && !is_safe) {
            return;
        }
        // After an outage, what it had before is the likeliest answer.
        let most_bps = self.line_bps().unwrap_or(f64::MAX);
        let layers = self.menu.add(most_bps.min(self.rate() * STARTUP_GAIN), self.layers);
        let can_rise = self.menu.rate(layers) > self.rate();
        match congestion {
            // Another download makes a queue at any rate, and gives way.
            Some(last) if last.carried > FULL && can_rise => {
                return self.enter(State::Search { last, then_share: false }, layers);
            }
            Some(congestion) => return self.cut(congestion, None),
            None => {}
        }
        self.beliefs.available_bps = self.menu.rate(layers).max(self.rate());
        if can_rise {
            self.enter(State::Startup, layers);
        } else {
            self.beliefs.next_probe = self.clock.0;
            self.enter(State::Steady, self.layers);
        }
    }

    fn steady(&mut self, since: Time, elapsed: Duration, conditions: &mut Conditions<'_>) {
        let now = self.clock.0;
        self.beliefs.doubt_loss(now);
        // Where leaves are slow, a cut that is no cure costs too much to try.
        let patience = if self.menu.leave_delay > 0.0 && self.menu.rank(self.layers) > 0 {
            PATIENCE + SLOW_LEAVE
        } else {
            PATIENCE
        };
        if let Some(congestion) = self.congestion(conditions.monitor, since, patience) {
            self.cuts += 1;
            // Cuts converge beside a small steady flow, and another download takes up each one.
            let is_losing = self.cuts > 2 && self.beliefs.has_slowed_to(congestion.carried_bps);
            return match is_losing && congestion.queue > 0.0 && congestion.loss < LOSS {
                true => self.share(congestion),
                false => self.cut(congestion, None),
            };
        }
        let window = conditions.monitor.since(since);
        if self.suspected.is_some() || window.len() < 2 {
            return;
        }
        let (rate, gauge, is_starved) = (self.rate(), self.gauge(), self.is_starved());
        let beliefs = &mut self.beliefs;
        if window.last(2 * STEADY_SPAN).is_some_and(|latest| gauge.is_calm(&latest)) {
            beliefs.calm += elapsed.as_secs_f64();
            beliefs.line_bps = beliefs.line_bps.max(rate);

            self.cuts = 0;
        }
        let may_be_capped = beliefs.is_policed || beliefs.own_loss > HEAVY_LOSS;
        if may_be_capped && is_starved {
            self.enter(
                State::Capped { within: self.layers, bytes: conditions.unicast_bytes },
                self.layers,
            );
        } else if conditions.spare_unicast && may_be_capped && now >= beliefs.cap_test.at {
            beliefs.cap_test.put_off(now, PROBE_PAUSE.1);
            self.enter(
                State::CapTest { until_bytes: conditions.unicast_bytes + self.test_bytes() as u64 },
                self.layers,
            );
        } else if now >= beliefs.next_probe && window.queue() <= gauge.threshold() {
            let step = match beliefs.has_slowed_to(rate) {
                true if is_starved => return self.climb(),
                true if self.menu.leave_delay == 0.0 => PROBE_STEP.1 + beliefs.bucket / 2.0,
                _ => PROBE_STEP.0,
            };
            self.step_up(self.layers, step);
        }
    }

    /// Rises as at the start, which leaves no layer, and so waits for no leave.
    fn climb(&mut self) {
        self.enter(State::Startup, self.menu.add(self.rate() * STARTUP_GAIN, self.layers));
    }

    /// Whether it gets far less than any line on sale carries.
    fn is_starved(&self) -> bool {
        self.rate() * (1.0 - self.beliefs.own_loss) < 0.5 * self.slowest_line_bps
    }

    /// Tries `step` more than it holds, or the least more that its layers allow.
    fn step_up(&mut self, origin: LayerSet, step: f64) {
        let (rate, menu, held) = (self.rate(), &self.menu, self.layers);
        let most = if self.beliefs.has_slowed_to(rate) { self.beliefs.line_bps } else { f64::MAX };
        let steps = (0..6).map(|doublings| step * f64::from(1 << doublings));
        let sets = steps.map(|step| menu.step_up(most.min(rate * (1.0 + step)), held));
        let sets = sets.filter(|layers| menu.rate(*layers) > rate * (1.0 + step / 2.0));
        let mut sets = sets.chain([menu.settle(most.min(rate * (1.0 + step.max(0.3))), held)]);
        match sets.find(|layers| menu.rate(*layers) > rate * (1.0 + 2.0 * MARGIN)) {
            Some(layers) => self.enter(State::Probe { origin, previous: held, step }, layers),
            None => self.settle(held, 0.0),
        }
    }

    fn probe(
        &mut self,
        (origin, previous): (LayerSet, LayerSet),
        step: f64,
        since: Time,
        monitor: &mut Monitor,
    ) {
        let (rate, origin_bps, tried) = (self.rate(), self.menu.rate(origin), self.layers);
        if let Some(congestion) = self.congestion(monitor, since, self.gauge().span(3)) {
            if congestion.carried_bps > origin_bps * (1.0 + 3.0 * MARGIN) {
                return self.cut(congestion, Some(previous));
            }
            let wasted = self.menu.waste(tried, origin);
            self.beliefs.is_policed = congestion.queue == 0.0 && self.has_no_queue(monitor);
            self.beliefs.available_bps = origin_bps;
            self.settle(
                origin,
                if previous == origin {
                    wasted
                } else {
                    2.0 * PROBE_STEP.0 * self.menu.leave_delay
                },
            );
            if congestion.queue > 0.0 && congestion.queue + wasted > self.gauge().tolerated_queue {
                self.begin_drain(congestion, (origin, origin), (origin, false));
            }
            return;
        }
        // A step is carried once it would have emptied the bucket, and made a queue thrice over.
        let slack = 1.2 * self.beliefs.bucket + 3.0 * self.gauge().threshold();
        let hold = Duration::from_secs_f64(
            slack / (rate / origin_bps - 1.0 - 2.0 * MARGIN).max(2.0 * MARGIN),
        );
        if self.suspected.is_none() && monitor.since(since).covers(hold.min(RETRY)) {
            (self.beliefs.available_bps, self.beliefs.is_policed, self.cuts) = (rate, false, 0);
            let is_back = rate > (1.0 - PROBE_STEP.0) * self.beliefs.line_bps;
            match self.beliefs.has_slowed_to(origin_bps) && is_back && self.menu.leave_delay > 0.0 {
                true => self.settle(self.layers, 0.0),
                false if step > 0.1 && STARTUP_GAIN * rate < self.beliefs.line_bps => self.climb(),
                false if self.beliefs.has_slowed_to(origin_bps) && is_back => {
                    self.step_up(self.layers, PROBE_STEP.0)
                }
                false => self.step_up(origin, (step * PROBE_GAIN).min(1.0)),
            }
        }
    }

    /// Takes what was carried for what is available, and drains the queue. `previous` is what was
    /// carried before a probe, if one was the cause.
    fn cut(&mut self, congestion: Congestion, previous: Option<LayerSet>) {
        let available_bps = congestion.carried_bps * (1.0 - MARGIN);
        self.beliefs.available_bps = available_bps;
        // A line that carries less than any on sale has slowed, and will probably recover.
        self.beliefs.line_bps =
            self.beliefs.line_bps.max(available_bps).max(FULL * self.slowest_line_bps);
        let (before, then) = (self.layers, self.menu.settle(available_bps, self.layers));
        self.beliefs.pause_probes(
            self.clock,
            2.0 * PROBE_STEP.0 * self.menu.leave_delay,
            self.menu.rank(then),
        );
        let is_cause =
            previous.is_some() || matches!(self.state, State::Startup | State::Search { .. });
        let fallback = match previous {
            Some(previous) => previous,
            None if is_cause || congestion.carried < DIRE => then,
            None => before,
        };
        self.begin_drain(congestion, (before, then), (fallback, is_cause));
    }

    fn begin_drain(
        &mut self,
        congestion: Congestion,
        (before, then): (LayerSet, LayerSet),
        fallback: (LayerSet, bool),
    ) {
        // Startup's overshoot fills the whole queue, and nothing is known yet of leaves.
        let time =
            DRAIN_TIME + if self.state == State::Startup { 0.0 } else { self.menu.leave_delay };
        // A queue that has been full since before the first packet passes for the path's own delay.
        let is_first = !std::mem::replace(&mut self.beliefs.has_drained, true)
            && congestion.queue < TOLERATED_QUEUE.0;
        let share = if is_first {
            DRAIN_SHARE.1
        } else {
            (congestion.queue / time).clamp(DRAIN_SHARE.0, DRAIN_SHARE.1)
        };
        let excess = self.menu.rate(then) - self.beliefs.available_bps * (1.0 - share);
        let needs_easing = (is_first || congestion.queue > 0.0) && excess > 0.0;
        let layers = if needs_easing { self.menu.ease(then, excess) } else { then };
        let drain = Drain { congestion, before, then, fallback, eased_early: false };
        self.enter(State::Drain(drain), layers);
    }

    fn drain(&mut self, mut drain: Drain, conditions: &mut Conditions<'_>) {
        let (Congestion { carried, queue, loss, .. }, gauge) = (drain.congestion, self.gauge());
        let (window, elapsed) =
            (conditions.monitor.since(self.changed), self.clock.0 - self.changed);
        // It takes about 50 lost packets to tell that the loss has halved.
        let span = match queue > 0.0 {
            true => SAMPLE.0 * 3,
            false => gauge.packet_time().mul_f64(50.0 / loss.max(LOSS)).min(2 * STEADY_SPAN),
        };
        let Some(latest) = window.last(span) else { return };
        let has_less_loss = queue > 0.0 || gauge.loss(&latest) < loss / 2.0;
        let is_early = elapsed < SLOW_LEAVE.mul_f64(0.7) + span / 2;
        if has_less_loss && gauge.queued(&latest) == 0.0 {
            // Congestion that it did not cause may have ended by itself.
            if carried < 1.0 - LOSS && drain.fallback.1 {
                conditions.gateway.leaves_fast = Some(is_early || drain.eased_early);
            }
            let is_tested = drain.fallback.1 || self.is_starved();
            self.beliefs.is_policed =
                is_tested && queue == 0.0 && self.has_no_queue(conditions.monitor);
            return self.enter(State::Steady, drain.then);
        }
        let Some(latest) = window.last(STEADY_SPAN / 3) else { return };
        let is_draining = latest.growth() < -2.0 * MARGIN && !gauge.is_lossy(&latest, LOSS);
        drain.eased_early |= is_early && is_draining;
        self.state = State::Drain(drain);
        let wait = Duration::from_secs_f64(1.15 * self.menu.leave_delay + queue.min(1.0))
            + STEADY_SPAN / 2;
        if elapsed < wait || (is_draining && elapsed < 3 * (wait + STEADY_SPAN)) {
            return;
        }
        let (still, is_queued) = (gauge.read(&latest), gauge.queued(&latest) > 0.3);
        let (fallback, is_cause) = drain.fallback;
        let settled =
            window.last((elapsed - wait).min(2 * STEADY_SPAN) + STEADY_SPAN / 3).unwrap_or(window);
        if gauge.is_overflowing(&settled) {
            // A step that raised a link's highest layer must be given up whole.
            let is_same = self.menu.rank(fallback) == self.menu.rank(drain.before);
            let layers = if is_cause && is_same { self.menu.below(fallback) } else { fallback };
            self.give_way(self.changed - PATIENCE, false, layers);
        } else if elapsed < SLOW_LEAVE + STEADY_SPAN {
            // Its leaves may be slower than it thinks.
        } else if let Some((least, most)) = window.last(2 * STEADY_SPAN).map(|it| it.queue_range())
            && is_queued
            && most - least < gauge.threshold()
            && most < 2.0 * gauge.threshold()
        {
            // No queue stays so still when its load changes.
            conditions.monitor.raise_base(least);
            self.enter(State::Steady, drain.then);
        } else if is_queued && still.carried > 1.0 - LOSS && self.cuts == 0 {
            // The first measurement may have been a little high.
            self.cuts += 1;
            self.cut(Congestion { queue: latest.queue().max(queue), ..still }, None);
        } else if is_queued {
            self.share(still);
        } else {
            self.accept_loss(
                gauge.loss(&window),
                if queue > 0.0 { drain.then } else { drain.before },
            );
        }
    }

    fn defer(&mut self, onset: Time, has_left: bool, since: Time, conditions: &mut Conditions<'_>) {
        let Conditions { monitor, gateway, .. } = conditions;
        let (now, gauge, window) = (self.clock.0, self.gauge(), monitor.since(since));
        if window.last(gauge.span(6)).is_some_and(|latest| gauge.is_calm(&latest)) {
            if has_left && now - self.changed > SLOW_LEAVE {
                gateway.leaves_fast = None;
            }
            return self.enter(State::Steady, self.layers);
        }
        // Its leaves may be slower than it thinks.
        let since =
            if has_left { since.max(self.changed + SLOW_LEAVE - STEADY_SPAN / 2) } else { since };
        let Some(latest) = monitor.since(since.max(self.clear_at)).last(STEADY_SPAN) else {
            return;
        };
        let (reading, below) = (gauge.read(&latest), self.menu.below(self.layers));
        let deference = match self.menu.rank(self.layers) {
            _ if reading.carried < DIRE => Duration::ZERO,
            0 => Duration::ZERO,
            rank => DEFERENCE.0 + DEFERENCE.1 * (rank - 1).min(3),
        };
        if !gauge.is_overflowing(&latest) {
            match gauge
                .congestion(&latest, LOSS)
                .filter(|it| it.queue > 0.0 && latest.growth() > -LOSS)
            {
                Some(congestion) => self.share(congestion),
                None => self.enter(State::Steady, self.layers),
            }
        } else if reading.queue == 0.0 && (has_left || below == self.layers) {
            self.accept_loss(reading.loss, self.layers);
        } else if now - onset >= deference && below != self.layers {
            let is_dire = reading.carried < DIRE && reading.carried_bps < self.menu.rate(below);
            self.give_way(
                onset,
                true,
                if is_dire { self.menu.settle(reading.carried_bps, below) } else { below },
            );
        }
    }

    fn give_way(&mut self, onset: Time, has_left: bool, layers: LayerSet) {
        (self.beliefs.available_bps, self.beliefs.is_policed) = (self.menu.rate(layers), false);
        let wasted = self.menu.waste(self.layers, layers);
        self.beliefs.pause_probes(self.clock, wasted, self.menu.rank(layers));
        self.enter(State::Defer { onset, has_left }, layers);
    }

    /// The loss does not depend on the rate.
    fn accept_loss(&mut self, loss: f64, layers: LayerSet) {
        self.beliefs.accept_loss(self.clock.0, self.beliefs.own_loss + loss);
        self.beliefs.available_bps = self.menu.rate(layers);
        self.beliefs.next_probe = self.clock.0;
        self.enter(State::Steady, self.menu.settle(self.beliefs.available_bps, layers));
    }

    /// Accepts that something else is filling the bottleneck.
    fn share(&mut self, last: Congestion) {
        let Congestion { carried_bps, carried, loss, .. } = last;
        if self.beliefs.calm < if loss > LOSS { KNOWN_AFTER.0 } else { KNOWN_AFTER.1 } {
            let layers = self.menu.step_up(2.0 * self.rate(), self.layers);
            return self.enter(State::Search { last, then_share: true }, layers);
        }
        let fair_bps = FAIR_SHARE * self.beliefs.line_bps;
        let is_heavy = carried < 1.0 - HEAVY_LOSS;
        self.beliefs.available_bps = fair_bps.min(if is_heavy { carried_bps } else { self.rate() });
        let layers = self.menu.settle(self.beliefs.available_bps, self.layers);
        self.enter(State::Shared, layers);
    }

    fn search(&mut self, last: Congestion, then_share: bool, since: Time, monitor: &mut Monitor) {
        // The other download takes a round trip or two to give way.
        let queue = Duration::from_secs_f64(monitor.queue().clamp(0.0, 0.5));
        let Some(window) = monitor.since(since + queue).last(STEADY_SPAN / 2) else { return };
        let (rate, reading) = (self.rate(), self.gauge().read(&window));
        let layers = self.menu.step_up(2.0 * rate, self.layers);
        let gain = reading.carried_bps / last.carried_bps;
        // A line that was full can give more only at another download's cost.
        let then_share = then_share || (reading.carried < FULL && gain > 1.0 + PROBE_STEP.1);
        let is_measured = reading.carried < FULL && (last.carried < FULL || !then_share);
        if self.menu.rate(layers) > rate && !is_measured {
            return self.enter(State::Search { last: reading, then_share }, layers);
        }
        self.beliefs.calm = f64::MAX;
        if !then_share {
            return self.cut(reading, None);
        }
        self.beliefs.line_bps = self.beliefs.line_bps.max(reading.capacity_bps(&last));
        self.share(Congestion { carried: 1.0, ..reading });
    }

    fn shared(&mut self, since: Time, monitor: &mut Monitor) {
        let (now, gauge) = (self.clock.0, self.gauge());
        monitor.accept_standing_delay();
        let long = monitor.since(since.max(self.clear_at)).last(3 * STEADY_SPAN);
        if long.is_some_and(|long| gauge.is_overflowing(&long)) {
            return self.give_way(now - 3 * STEADY_SPAN, false, self.layers);
        }
        let Some(window) = monitor.since(since.max(self.clear_at)).last(STEADY_SPAN) else {
            return;
        };
        let (reading, fair_bps) = (gauge.read(&window), FAIR_SHARE * self.beliefs.line_bps);
        let available_bps = self.beliefs.available_bps;

        if gauge.is_calm(&window) {
            // One more sign of congestion brings it back.
            self.cuts = 2;
            self.beliefs.next_probe = now;
            return self.enter(State::Steady, self.layers);
        }
        // Its share is of what gets through.
        self.beliefs.available_bps = match reading.loss {
            _ if gauge.is_overflowing(&window) => available_bps,
            loss if loss > HEAVY_LOSS => reading.carried_bps / (1.0 - HEAVY_LOSS / 2.0),
            loss if loss > HEAVY_LOSS * 0.75 => available_bps,
            loss => (fair_bps / (1.0 - loss.max(0.0))).min(available_bps * 1.3),
        };
        if (self.beliefs.available_bps / available_bps - 1.0).abs() > PROBE_STEP.1 {
            self.enter(self.state, self.menu.settle(self.beliefs.available_bps, self.layers));
        } else {
            self.beliefs.available_bps = available_bps;
        }
    }

    fn test_cap(&mut self, until_bytes: u64, conditions: &mut Conditions<'_>) {
        let (gauge, window) = (self.gauge(), conditions.monitor.since(self.changed));
        let is_full = window.last(gauge.span(3)).is_some_and(|latest| !gauge.is_calm(&latest));
        let test_time = Duration::from_secs_f64(self.test_bytes() * 8.0 / (CAP_TEST * self.rate()));
        if is_full || self.clock.0 - self.changed > test_time * 2 + STEADY_SPAN / 2 {
            self.enter(State::Steady, self.layers);
        } else if conditions.unicast_bytes >= until_bytes && window.covers(gauge.span(6)) {
            self.enter(
                State::Capped { within: self.layers, bytes: conditions.unicast_bytes },
                self.layers,
            );
        }
    }

    fn has_no_queue(&self, monitor: &mut Monitor) -> bool {
        self.gauge().queued(&monitor.since(Time::default())) < 0.02
    }

    /// Enough to empty the bucket, and then to cause loss that shows.
    fn test_bytes(&self) -> f64 {
        self.rate() / 8.0 * (self.beliefs.bucket + 10.0 * self.gauge().threshold())
    }

    /// Unicast is filling the line, so only loss says anything of multicast.
    fn capped(
        &mut self,
        within: LayerSet,
        bytes: u64,
        since: Time,
        conditions: &mut Conditions<'_>,
    ) {
        let Some(window) = conditions.monitor.since(since).last(STEADY_SPAN) else { return };
        let (loss, elapsed) = (self.gauge().loss(&window), self.clock.0 - self.changed);
        let is_clear = loss + self.beliefs.own_loss < HEAVY_LOSS / 2.0;
        let more = self.menu.settle((2.0 * self.rate()).max(self.slowest_line_bps), within);
        let unicast_bps = 8.0 * (conditions.unicast_bytes - bytes) as f64 / elapsed.as_secs_f64();
        let again = State::Capped { within, bytes: conditions.unicast_bytes };
        if self.layers != within && !is_clear {
            self.enter(again, within);
        } else if self.layers == within && elapsed < 2 * RETRY && loss < HEAVY_LOSS {
            // It is too soon to try.
        } else if self.layers != within || (more == within && is_clear) {
            // The cap has gone, or has risen.
            (self.beliefs.is_policed, self.beliefs.cap_test) = Default::default();
            (self.beliefs.line_bps, self.beliefs.own_loss) = (0.0, 0.0);
            self.enter(State::Startup, self.layers);
        } else if loss >= HEAVY_LOSS
            || unicast_bps < CAP_TEST * self.rate() * (1.0 - self.beliefs.own_loss)
        {
            // It is the line that is full, or a link.
            (self.beliefs.is_policed, self.beliefs.next_probe) = (false, self.clock.0);
            self.enter(State::Steady, within);
        } else {
            self.enter(again, more);
        }
    }

    /// The congestion that has lasted for `span` since its first sign, if any has.
    fn congestion(
        &mut self,
        monitor: &mut Monitor,
        since: Time,
        span: Duration,
    ) -> Option<Congestion> {
        let (gauge, window) = (self.gauge(), monitor.since(since));
        // Startup does not know the line's own loss yet, and overshoots by far more than that.
        let least_loss = if self.state == State::Startup { HEAVY_LOSS / 2.0 } else { LOSS };
        let is_lossy =
            || gauge.is_lossy(&window.last(span.min(STEADY_SPAN)).unwrap_or(window), least_loss);
        if self.suspected.is_none() && (window.queue() > gauge.threshold() || is_lossy()) {
            self.suspected = window.latest();
        }
        let window = monitor.since(self.suspected?);
        // It is judged by its end, and is forgotten as soon as that is calm.
        let latest = window.last(span.min(STEADY_SPAN))?;
        let congestion = gauge.congestion(&latest, least_loss);
        let is_dire = congestion.is_some_and(|it| it.carried < DIRE);
        if congestion.is_some() && !is_dire && !window.covers(span) {
            return None;
        }
        self.suspected = None;
        congestion.inspect(|congestion| self.measure_bucket(*congestion, monitor))
    }

    /// The first congestion follows a time in which the bucket filled.
    fn measure_bucket(&mut self, congestion: Congestion, monitor: &mut Monitor) {
        if self.line_bps().is_some() {
            return;
        }
        let throughput = congestion.carried_bps * (1.0 - self.beliefs.own_loss) / self.packet_bits;
        let burst = monitor.since(Time::default()).burst(throughput);
        self.beliefs.bucket = burst.min(DEEPEST_BUCKET);
    }

    fn settle(&mut self, layers: LayerSet, wasted: f64) {
        self.enter(State::Steady, layers);
        self.beliefs.pause_probes(self.clock, wasted, self.menu.rank(layers));
    }

    fn restart(&mut self) {
        self.beliefs.is_policed = false;
        self.enter(State::Startup, self.least_layers());
    }

    /// Follows a change in what it may choose from.
    fn refit(&mut self) {
        let layers = self.menu.settle(self.beliefs.available_bps, self.layers);
        match self.state {
            State::Silent { .. } => self.enter(self.state, self.least_layers()),
            State::Startup if self.layers.is_empty() => self.restart(),
            State::Capped { bytes, .. } => {
                self.enter(State::Capped { within: layers, bytes }, layers)
            }
            State::Probe { .. } => self.settle(layers, 0.0),
            State::Drain(drain) => {
                let then = self.menu.settle(self.beliefs.available_bps, drain.then);
                self.layers = self.menu.settle(self.rate(), self.layers);
                self.state =
                    State::Drain(Drain { then, fallback: (then, drain.fallback.1), ..drain });
            }
            state if layers != self.layers => self.enter(state, layers),
            _ => {}
        }
    }

    fn enter(&mut self, state: State, layers: LayerSet) {
        if self.menu.waste(self.layers, layers) > 0.0 {
            self.clear_at = self.clock.0 + Duration::from_secs_f64(self.menu.leave_delay);
        }
        (self.state, self.layers, self.changed, self.suspected) =
            (state, layers, self.clock.0, None);
        let Beliefs { available_bps, line_bps, own_loss, .. } = self.beliefs;
        let [rate, available, line] = [self.rate(), available_bps, line_bps].map(|bps| bps / 1e6);
        let now = self.clock.0.0.as_secs_f64();
        tracing::debug!(
            "{now:.2} s: {rate:.2} of {available:.2} of {line:.2} Mbit/s, loss {own_loss:.3}, {state:.3?}"
        );
    }

    /// A layer that any line carries, and no more than it has lately had.
    fn least_layers(&self) -> LayerSet {
        self.menu.add(self.slowest_line_bps.min(self.beliefs.available_bps), LayerSet::default())
    }

    fn rate(&self) -> f64 {
        self.menu.rate(self.layers)
    }

    fn gauge(&self) -> Gauge {
        Gauge {
            rate_bps: self.rate(),
            packet_bits: self.packet_bits,
            own_loss: self.beliefs.own_loss,
            tolerated_queue: TOLERATED_QUEUE.0 + TOLERATED_QUEUE.1 * self.menu.leave_delay,
        }
    }
}

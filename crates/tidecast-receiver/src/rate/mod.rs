//! How fast a console may receive.
//!
//! [`prober`] measures the line's capacity with short trains of unicast packets, and [`monitor`]
//! watches channel packets for a queue or loss. [`controller`] turns both into one rate, which this
//! file divides between channels and unicast. [`parameters`] has every number that they depend on.

mod controller;
mod forgery;
mod monitor;
mod parameters;
mod prober;
mod search;
mod shared_link;
mod train;

use std::time::Duration;

use tidecast_wire::probe::{MOST_LINES, Probe, ProbePacket};
use tidecast_wire::time::Time;

use self::controller::{Congestion, Controller, State};
use self::forgery::ForgeryShare;
pub(crate) use self::monitor::Arrival;
use self::monitor::{PathMonitor, Sample};
use self::parameters::P;
use self::prober::{Outcome, Prober};
use self::search::LineLoad;
use self::shared_link::SharedLink;

/// A leave that a gateway acts on at once, and plain IGMP's (RFC 3376, section 8.14).
const FAST_LEAVE: Duration = Duration::from_millis(20);
pub(crate) const SLOW_LEAVE: Duration = Duration::from_millis(2050);
/// A leave that is lost is sent again within this long (RFC 3376, section 8.11).
const REPEATED_LEAVE: Duration = Duration::from_secs(1);
/// Until the first leave, the planner reckons with one between the two. A schedule that is made for
/// slow leaves costs a fast gateway more than this one costs a slow gateway.
const UNKNOWN_LEAVE: Duration = Duration::from_millis(450);
/// On a shared line, a queue that has been confirmed is believed for this many seconds.
const CHECKS_APART: f64 = 8.0;
/// Repair is averaged over about this many seconds, and may take this share of the rate.
const REPAIR_MEMORY: f64 = 10.0;
/// On a slow line it is averaged over this many packets, as a few losses say little of the next.
const REPAIR_PACKETS: f64 = 4000.0;
const MOST_REPAIR: f64 = 0.25;

/// What a console knows before it has measured anything.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lines {
    pub slowest_bps: f64,
    pub fastest_bps: f64,
    /// The title's slowest channel.
    pub least_channel_bps: f64,
    pub packet_bits: f64,
    /// What is left to download.
    pub object_bits: f64,
}

impl Lines {
    /// The most packets a second at which an edge sends a train.
    fn burst_rate(&self) -> f64 {
        MOST_LINES as f64 * self.fastest_bps / self.packet_bits
    }
}

/// What is on its way down the line.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    /// The joined channels, and those of them that have begun to arrive.
    pub joined_bps: f64,
    pub flowing_bps: f64,
    /// Channels that were left too lately to be sure that they have stopped, and the last leave.
    pub leaving_bps: f64,
    pub last_leave: Time,
}

/// What is known of the gateway's leaves. They are taken for slow until they are shown to be fast.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Leaves {
    /// No test has been made of a leave after this time.
    Untested(Time),
    Fast,
    Slow,
}

pub(crate) struct RateController {
    controller: Controller,
    monitor: PathMonitor,
    prober: Prober,
    forgery: ForgeryShare,
    shared_link: SharedLink,
    leaves: Leaves,
    load: Load,
    /// The application's limit on channels and unicast together.
    pub cap_bps: Option<u64>,
    /// What the planner was last given.
    channels_bps: f64,
    planned_leave_delay: Duration,
    repair_bps: f64,
    /// A sample and what it showed, while a probe checks the queue.
    suspect: Option<(Sample, Option<Congestion>)>,
    last_check: f64,
    /// Whether the queue may be full with no delay to show it, as at the start and after a cut.
    may_hide_queue: bool,
    has_shared: bool,
    backing_off_until: f64,
    /// What may be spent on measuring the capacity again.
    probe_credit_bits: f64,
    packet_bits: f64,
    /// Unicast bits that have come since this time.
    unicast: (f64, f64),
    /// The bits that its own unicast had left in the line's queue at this time.
    backlog: (f64, f64),
    /// The share that channels lost in the last sample.
    pub loss: f64,
}

impl RateController {
    /// `token` marks its probes, and must be hard to guess.
    pub fn new(lines: Lines, token: u64) -> Self {
        Self {
            controller: Controller::new(lines),
            monitor: PathMonitor::default(),
            prober: Prober::new(lines, token),
            shared_link: SharedLink::default(),
            forgery: ForgeryShare::default(),
            leaves: Leaves::Untested(Time::default()),
            load: Load::default(),
            cap_bps: None,
            channels_bps: 0.0,
            planned_leave_delay: SLOW_LEAVE,
            repair_bps: 0.0,
            suspect: None,
            last_check: 0.0,
            may_hide_queue: true,
            has_shared: false,
            backing_off_until: 0.0,
            probe_credit_bits: 0.0,
            packet_bits: lines.packet_bits,
            unicast: (0.0, 0.0),
            backlog: (0.0, 0.0),
            loss: 0.0,
        }
    }

    /// Whether it has a rate to plan with.
    pub fn is_ready(&self) -> bool {
        self.controller.state != State::Startup
    }

    /// The line's rate, as far as it is known.
    pub fn line_bps(&self) -> f64 {
        self.controller.capacity
    }

    /// What channels and unicast may take together.
    pub fn total_bps(&self) -> f64 {
        self.capped(self.controller.rate_bps())
    }

    /// What channels may take.
    pub fn channels_bps(&self) -> f64 {
        self.channels_bps
    }

    /// What unicast may take, while channels take `taken_bps`.
    pub fn unicast_bps(&self, taken_bps: f64) -> f64 {
        let total = if self.is_multicast_capped() {
            self.capped(self.line_bps())
        } else {
            self.total_bps()
        };
        (total - taken_bps / (1.0 - self.forgery.share())).max(self.total_bps() * self.reserve())
    }

    /// Whether its rate is a fair share beside another download, and so no hard limit.
    pub fn is_shared(&self) -> bool {
        self.controller.state == State::Shared
    }

    /// Whether loss at this time may not be the line's: the console has just had to take less, or
    /// forgeries make packets seem lost.
    pub fn is_loss_explained(&self, now: Time) -> bool {
        seconds(now) < self.backing_off_until || self.forgery.share() > 0.0
    }

    /// Whether channels are held back by something that unicast is not.
    pub fn is_multicast_capped(&self) -> bool {
        self.controller.is_multicast_capped()
    }

    /// How long a channel that was left may keep another off the line.
    pub fn leave_delay(&self) -> Duration {
        // Beside another download there is no testing, but the line has room for a while.
        let has_room_for_both = 2.0 * self.total_bps() < self.controller.available
            || (self.controller.state == State::Shared && self.leaves != Leaves::Slow);
        if self.leaves == Leaves::Fast || has_room_for_both { FAST_LEAVE } else { SLOW_LEAVE }
    }

    /// The leave delay to make a schedule for.
    pub fn expected_leave_delay(&self) -> Duration {
        let has_left = self.load.last_leave > Time::default();
        if has_left { self.leave_delay() } else { self.leave_delay().min(UNKNOWN_LEAVE) }
    }

    /// The standing queue lately.
    pub fn queue(&self) -> Duration {
        Duration::from_secs_f64(if self.load.flowing_bps > 0.0 {
            self.monitor.queue()
        } else {
            0.0
        })
    }

    /// How often it has met congestion.
    pub fn backoffs(&self) -> u32 {
        self.shared_link.backoffs
    }

    /// Takes in the edge's word on whether it is relieving one of the console's links.
    pub fn set_link_congested(&mut self, now: Time, congested: bool) {
        if std::mem::replace(&mut self.shared_link.congested, congested) && !congested {
            // What was measured meanwhile may have been the link.
            self.probe_credit_bits += self.prober.cost_bits();
        }
        self.restore(seconds(now));
    }

    /// Takes in a channel's packet.
    pub fn on_channel_packet(&mut self, arrival: Arrival) {
        self.probe_credit_bits += self.packet_bits * P.reprobe_share;
        let leaving_bps =
            if self.leave_delay() == FAST_LEAVE { 0.0 } else { self.load.leaving_bps };
        let offered_bps = (self.load.flowing_bps + leaving_bps) / (1.0 - self.forgery.share());
        let Some(sample) = self.monitor.on_packet(arrival, offered_bps) else { return };
        self.loss = sample.loss;
        // A train disturbs what it measures.
        if self.controller.is_settled(&sample) && !self.prober.is_busy() {
            // Repair comes in bursts, which on a slow line stand in the queue until the margin drains them.
            let own = self.backlog_bits(arrival.at) / self.line_bps();
            let queue = (sample.queue - own).max(0.0);
            self.on_sample(arrival.at, Sample { queue, ..sample });
        }
    }

    /// Notes whether a packet on a joined channel was one that its sender's pace has no place for.
    pub fn on_surplus(&mut self, is_surplus: bool) {
        self.forgery.note(is_surplus);
    }

    /// Takes in a packet of the connection.
    pub fn on_unicast(&mut self, arrived: Time, bits: f64) {
        self.monitor.on_unicast(bits);
        self.prober.on_unicast(seconds(arrived), bits);
        let backlog = self.backlog_bits(seconds(arrived)) + bits;
        self.backlog = (backlog.min(P.queue_packets * self.packet_bits), seconds(arrived));
        let (elapsed, sum) = (seconds(arrived) - self.unicast.1, self.unicast.0 + bits);
        self.unicast.0 = sum;
        // A second outlasts any bucket, so the line has about this rate at least.
        if elapsed > 1.0 {
            let least = sum / elapsed * (1.0 - P.same_rate);
            self.controller.capacity = self.controller.capacity.max(least);
            self.unicast = (0.0, seconds(arrived));
        }
    }

    /// Takes in a probe's packet, and returns whether it was expected.
    pub fn on_probe_packet(&mut self, arrived: Time, packet: &ProbePacket) -> bool {
        self.prober.on_packet(seconds(arrived), packet)
    }

    /// Notes the repair that was ordered in the last `elapsed`.
    pub fn on_repair(&mut self, bits: u64, elapsed: Duration) {
        let elapsed = elapsed.as_secs_f64().max(P.interval);
        // One burst of loss is mended within the margin, and should not cost a change of channels.
        let bps =
            (bits as f64 / elapsed).min(self.repair_bps * 2.0 + self.total_bps() * 4.0 * P.margin);
        let memory = REPAIR_MEMORY.max(REPAIR_PACKETS * self.packet_bits / self.total_bps());
        self.repair_bps += (bps - self.repair_bps) * (elapsed / memory).min(0.5);
    }

    /// The probe to ask the edge for, if there is one.
    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.prober.poll_request()
    }

    /// Passes over what channels show for now, as unicast has the line and does its own control.
    pub fn stand_by(&mut self, now: Time) {
        self.controller.settle(seconds(now));
    }

    /// Does what is due, and returns whether the planner has to decide again.
    pub fn update(&mut self, now: Time, load: Load) -> bool {
        let (leave_delay, at) = (self.planned_leave_delay, seconds(now));
        self.load = load;
        if load.joined_bps == 0.0 {
            self.controller.on_idle(at, seconds(load.last_leave));
        }
        self.restore(at);
        if let Some(outcome) = self.prober.poll_outcome(at) {
            self.on_outcome(at, outcome);
        }
        if self.prober.is_busy() {
            // One train at a time.
        } else if !self.is_ready() {
            self.prober.measure_capacity(at, LineLoad::Empty);
        } else if self.leave_test_due().is_some_and(|due| now >= due) {
            self.leaves = Leaves::Untested(load.last_leave);
            let within = (load.last_leave + SLOW_LEAVE * 3 / 4 - now).as_secs_f64();
            self.prober.test_room(
                at,
                self.controller.capacity.min(self.controller.available / (1.0 - P.same_rate)),
                (load.joined_bps / (1.0 - self.forgery.share()), load.leaving_bps),
                within,
            );
        } else if self.controller.state == State::Shared && self.controller.is_increase_due(at) {
            // Another download gives way to a slow increase, but not within one short train.
            let rest_bps = self.line_bps() - load.joined_bps - load.leaving_bps;
            let taken_bps = self.line_bps() - rest_bps;
            self.prober.test_room(at, self.line_bps(), (taken_bps, rest_bps), P.drain_time);
            if !self.prober.is_busy() {
                self.controller.on_room(at, false);
            }
        } else if self.probe_credit_bits > self.prober.cost_bits()
            && matches!(self.controller.state, State::Steady | State::Shared)
        {
            self.probe_credit_bits = 0.0;
            if self.leaves == Leaves::Slow && !self.is_shared() {
                self.leaves = Leaves::Untested(load.last_leave);
            }
            let load =
                if self.is_shared() { LineLoad::Full(self.line_bps()) } else { LineLoad::Channels };
            self.prober.measure_capacity(at, load);
        }
        // A fair share is no hard limit, so there repair comes on top.
        let reserve =
            if self.controller.state == State::Shared { P.margin } else { self.reserve() };
        // A new rate costs a change of channels, so small ones are passed over.
        let bps = if self.is_ready() {
            self.total_bps() * (1.0 - reserve) * (1.0 - self.forgery.share())
        } else {
            0.0
        };
        let bps = if load.joined_bps > 0.0 { self.keeping_a_channel(bps) } else { bps };
        let moved = (bps - self.channels_bps).abs() > self.channels_bps * 1.5 * P.margin;
        if moved {
            self.channels_bps = bps;
        }
        self.planned_leave_delay = self.expected_leave_delay();
        moved || self.planned_leave_delay != leave_delay
    }

    /// When [`Self::update`] must not be late.
    pub fn deadline(&self) -> Option<Time> {
        let probe = self.prober.deadline().map(|at| Time(Duration::from_secs_f64(at)));
        probe.or(self.leave_test_due())
    }

    /// Passes a sample on, once a probe has ruled out what it could only seem to show.
    fn on_sample(&mut self, now: f64, sample: Sample) {
        let cause = self.controller.judge(&sample);
        // Channels that may have stopped already prove nothing about an increase.
        let is_unsure = self.leave_delay() == SLOW_LEAVE
            && sample.since < seconds(self.load.last_leave + SLOW_LEAVE);
        if cause.is_none() && is_unsure && matches!(self.controller.state, State::Increase { .. }) {
            return;
        }
        if self.shared_link.congested {
            return self.conclude(now, &sample, cause);
        }
        let is_shared = self.controller.state == State::Shared;
        if cause.is_some() && self.is_leave_to_blame(&sample) {
            self.leaves =
                if is_shared { Leaves::Slow } else { Leaves::Untested(self.load.last_leave) };
            return self.controller.settle(seconds(self.load.last_leave + SLOW_LEAVE));
        }
        let repeated = seconds(self.load.last_leave + SLOW_LEAVE + REPEATED_LEAVE);
        let may_be_lost_leave = self.controller.state == State::Steady
            && self.leave_delay() == SLOW_LEAVE
            && sample.loss < P.most_own_loss
            && sample.since < repeated;
        if cause.is_some() && may_be_lost_leave {
            return self.controller.settle(repeated);
        }
        // A sender that has fallen behind looks like a queue, and so does lost parity, which can't
        // be counted.
        let may_be_false = cause == Some(Congestion::Queue);
        // A slow line's queue may hold too few packets to tell.
        let room_bits = self.controller.standing_queue().min(2.0 * P.queue_delay) * self.line_bps();
        let may_be_full = !is_shared
            && room_bits > 4.0 * self.packet_bits
            && !self.controller.policed
            && !self.is_multicast_capped()
            && match cause {
                None => self.may_hide_queue && sample.has_loss,
                Some(cause) => cause == Congestion::Loss,
            };
        if may_be_full || (may_be_false && (!is_shared || now - self.last_check > CHECKS_APART)) {
            (self.suspect, self.last_check) = (Some((sample, cause)), now);
            self.prober.check_queue(now, if may_be_full { room_bits } else { 0.0 });
        } else {
            self.conclude(now, &sample, cause);
        }
    }

    fn on_outcome(&mut self, now: f64, outcome: Outcome) {
        tracing::debug!(?outcome, "probed");
        self.controller.settle(now);
        match (outcome, self.suspect.take()) {
            (Outcome::Room(free), _) if self.controller.state == State::Shared => {
                self.controller.on_room(now, free);
            }
            (Outcome::Unanswered, None) if self.controller.state == State::Shared => {
                self.controller.on_room(now, false);
            }
            (Outcome::Room(free), _) => {
                self.leaves = if free { Leaves::Fast } else { Leaves::Slow }
            }
            (Outcome::Queue { is_full: true, .. }, Some((sample, _))) => {
                // A queue that has come into view meanwhile is for the next samples to measure.
                if self.monitor.queue() < 2.0 * self.controller.standing_queue() {
                    self.conclude(now, &sample, Some(Congestion::FullQueue));
                }
            }
            (Outcome::Queue { delay, .. }, Some((sample, _)))
                if self.monitor.limit_queue(delay) =>
            {
                let sample = Sample { queue: delay, last_queue: delay, gradient: 0.0, ..sample };
                if self.controller.judge(&sample) == Some(Congestion::Loss) {
                    self.on_sample(now, sample);
                }
            }
            // Loss that takes whole trains and acknowledgements too is no cap on multicast.
            (Outcome::Unanswered, Some((sample, Some(Congestion::Loss)))) => {
                self.conclude(now, &sample, Some(Congestion::Queue));
            }
            (_, Some((sample, cause))) => {
                self.may_hide_queue = false;
                self.conclude(now, &sample, cause);
            }
            (Outcome::Capacity(found), None) => self.controller.on_capacity(now, Some(found)),
            (_, None) => self.controller.on_capacity(now, None),
        }
    }

    fn conclude(&mut self, now: f64, sample: &Sample, cause: Option<Congestion>) {
        let Some(cause) = cause else { return self.controller.on_calm(now, sample) };
        let (before, before_bps) = (self.controller.clone(), self.controller.capacity);
        // An increase that fails has found the line's own limit.
        let may_be_link = !matches!(before.state, State::Increase { .. });
        self.shared_link.backoffs += u32::from(may_be_link && before.state != State::Shared);
        let is_heavy = sample.loss > 2.0 * P.tolerated_loss;
        if may_be_link && self.shared_link.congested && !is_heavy {
            return;
        }
        if self.controller.on_congestion(now, sample, cause) {
            if may_be_link {
                self.shared_link.on_backoff(now, before, is_heavy);
            }
            tracing::debug!(?cause, ?sample, state = ?self.controller.state, bps = self.total_bps(), "congested");
            let leave_delay = if self.leaves == Leaves::Fast { FAST_LEAVE } else { SLOW_LEAVE };
            self.backing_off_until = now + leave_delay.as_secs_f64() + sample.last_queue;
            self.controller.settle(self.backing_off_until);
            self.may_hide_queue = true;
            if self.is_shared() && !std::mem::replace(&mut self.has_shared, true) {
                // The other download has spoiled what was measured before it was noticed.
                self.probe_credit_bits += self.prober.cost_bits();
                self.leaves = Leaves::Untested(Time::default());
            } else if self.controller.capacity < before_bps * (1.0 - 2.0 * P.same_rate) {
                // What stopped the channels may let unicast through.
                self.probe_credit_bits += self.prober.cost_bits();
            }
        }
    }

    fn backlog_bits(&self, now: f64) -> f64 {
        let spare_bps = (self.controller.available - self.load.flowing_bps).max(0.0);
        (self.backlog.0 - spare_bps * (now - self.backlog.1).max(0.0)).max(0.0)
    }

    fn restore(&mut self, now: f64) {
        if let Some(before) = self.shared_link.take_restored(now) {
            self.controller = before;
            self.controller.settle(now + P.drain_time / 2.0);
        }
    }

    /// Whether congestion is what a slow or lost leave would cause, where none was allowed for.
    fn is_leave_to_blame(&self, sample: &Sample) -> bool {
        let leaving_bps = self.load.leaving_bps;
        let excess_bps = sample.offered_bps * (sample.loss + sample.gradient);
        self.leave_delay() == FAST_LEAVE
            && match self.controller.state {
                State::Shared => {
                    sample.loss > 3.0 * P.tolerated_loss && leaving_bps > self.total_bps() / 2.0
                }
                _ => {
                    self.leaves == Leaves::Fast
                        && (leaving_bps / 8.0..leaving_bps).contains(&excess_bps)
                }
            }
    }

    /// When to test the last leave, if it has not been tested and the line is the console's own.
    fn leave_test_due(&self) -> Option<Time> {
        let Load { leaving_bps, last_leave, .. } = self.load;
        let is_new = matches!(self.leaves, Leaves::Untested(after) if after < last_leave);
        let is_clear = self.monitor.queue() < self.controller.standing_queue();
        let is_due = is_new && is_clear && leaving_bps > 0.0 && self.leave_delay() == SLOW_LEAVE;
        is_due.then(|| last_leave + 2 * FAST_LEAVE)
    }

    /// Rounds a slight cut up to the slowest channel, since leaving that would only move the same
    /// bytes to unicast. Congestion that lasts is soon taken for another download, and ends this.
    fn keeping_a_channel(&self, bps: f64) -> f64 {
        let least = self.controller.least_bps();
        let is_slight = self.controller.is_near_miss(bps) && self.loss < P.tolerated_loss;
        if is_slight && !self.is_shared() { self.capped(least).max(bps) } else { bps }
    }

    /// The share of the rate that channels leave for repair.
    fn reserve(&self) -> f64 {
        (1.2 * self.repair_bps / self.total_bps()).clamp(P.margin / 2.0, MOST_REPAIR)
    }

    fn capped(&self, bps: f64) -> f64 {
        bps.min(self.cap_bps.map_or(f64::MAX, |cap| cap.max(1) as f64))
    }
}

fn seconds(time: Time) -> f64 {
    time.0.as_secs_f64()
}

#[cfg(test)]
mod tests;

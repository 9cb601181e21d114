//! How fast a console may receive.
//!
//! [`prober`] measures the line's capacity with short trains of unicast packets, and [`monitor`]
//! watches channel packets for a queue or loss. [`evidence`] checks one against the other, and
//! [`controller`] turns both into one rate, which this
//! file divides between channels and unicast. [`parameters`] has every number that they depend on.

mod controller;
mod evidence;
mod forgery;
mod leaves;
mod memory;
mod monitor;
mod parameters;
mod prober;
mod recovery;
mod repair;
mod search;
mod shared_link;
mod train;

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::probe::{MOST_LINES, Probe, ProbePacket};
use tidecast_wire::time::Time;

use self::controller::Congestion;
use self::controller::{Controller, State};
use self::forgery::ForgeryShare;
pub(crate) use self::leaves::SLOW_LEAVE;
use self::leaves::{FAST_LEAVE, Leaves};
pub(crate) use self::monitor::Arrival;
use self::monitor::{PathMonitor, Sample};
use self::parameters::P;
use self::prober::Prober;
use self::recovery::Recovery;
use self::repair::{MOST_REPAIR, RepairLoad};
use self::search::LineLoad;
use self::shared_link::SharedLink;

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

/// Why channel packets are lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LossCause {
    #[default]
    Line,
    /// The console is taking too much, or has only just begun to take less.
    Overload,
    /// Forged packets make true ones seem lost.
    Forgery,
    OtherDownload,
}

pub(crate) struct RateController {
    controller: Controller,
    monitor: PathMonitor,
    prober: Prober,
    forgery: ForgeryShare,
    shared_link: SharedLink,
    leaves: Leaves,
    recovery: Option<Recovery>,
    load: Load,
    /// The application's limit on channels and unicast together.
    pub cap_bps: Option<u64>,
    /// What channels leave free for wanted ranges, and how much of that other titles take.
    pub room_bps: f64,
    pub lent_bps: f64,
    /// What the planner was last given.
    channels_bps: f64,
    planned_leave_delay: Duration,
    first_leave: Option<Time>,
    repair: RepairLoad,
    /// A sample and what it showed, while a probe checks the queue.
    suspect: Option<(Sample, Option<Congestion>)>,
    /// When a short queue last grew, and its delay then.
    queue_peak: Option<(f64, f64)>,
    last_check: f64,
    /// Seconds between looks for a hidden queue, while loss is steady.
    checks_apart: f64,
    /// Whether the last sample showed congestion, even if a leave was blamed for it.
    was_congested: bool,
    /// Whether the queue may be full with no delay to show it, as at the start and after a cut.
    may_hide_queue: bool,
    has_shared: bool,
    backing_off_until: f64,
    /// What may be spent on measuring the capacity again.
    probe_credit_bits: f64,
    packet_bits: f64,
    /// Unicast bits that have come since this time.
    unicast: (f64, f64),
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
            recovery: None,
            load: Load::default(),
            cap_bps: None,
            room_bps: 0.0,
            lent_bps: 0.0,
            channels_bps: 0.0,
            planned_leave_delay: SLOW_LEAVE,
            first_leave: None,
            repair: RepairLoad::default(),
            suspect: None,
            queue_peak: None,
            last_check: 0.0,
            checks_apart: 4.0 * P.interval,
            was_congested: false,
            may_hide_queue: true,
            has_shared: false,
            backing_off_until: 0.0,
            probe_credit_bits: 0.0,
            packet_bits: lines.packet_bits,
            unicast: (0.0, 0.0),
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
        // A fair share is no hard limit, so there repair need not wait for room.
        let least = if self.is_shared() { MOST_REPAIR } else { self.reserve() };
        let spare = total - self.lent_bps - taken_bps / (1.0 - self.forgery.share());
        spare.max(self.total_bps() * least)
    }

    /// How long its channels and trains would go on loading the line if it stopped now.
    pub fn clears_in(&self) -> Duration {
        let has_channels = self.load.joined_bps + self.load.leaving_bps > 0.0;
        let train = Duration::from_secs_f64(2.0 * P.interval);
        if has_channels { self.leave_delay() } else { train * u32::from(self.prober.is_busy()) }
    }

    /// Whether its rate is a fair share beside another download, and so no hard limit.
    pub fn is_shared(&self) -> bool {
        self.controller.state == State::Shared
    }

    /// What loss at this time is likely to come of.
    pub fn loss_cause(&self, now: Time) -> LossCause {
        let is_overflowing = self.loss > P.tolerated_loss
            && self.monitor.queue() > 2.0 * self.controller.standing_queue();
        match () {
            () if seconds(now) < self.backing_off_until => LossCause::Overload,
            () if self.forgery.share() > 0.0 => LossCause::Forgery,
            () if self.is_shared() => LossCause::OtherDownload,
            () if is_overflowing && !self.is_multicast_capped() => LossCause::Overload,
            () => LossCause::Line,
        }
    }

    /// Whether channels are held back by something that unicast is not.
    pub fn is_multicast_capped(&self) -> bool {
        self.controller.is_multicast_capped()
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
        self.monitor.on_leaving(self.load.leaving_bps);
        let Some(sample) = self.monitor.on_packet(arrival, offered_bps) else { return };
        self.loss = sample.loss;
        // A train disturbs what it measures.
        if self.controller.is_settled(&sample) && !self.prober.is_busy() {
            let own = self.repair.backlog_bits(arrival.at, self.spare_bps()) / self.line_bps();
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
        let most_bits = P.queue_packets * self.packet_bits;
        self.repair.on_arrival(seconds(arrived), bits, self.spare_bps(), most_bits);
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
        let is_expected = self.prober.on_packet(seconds(arrived), packet);
        if is_expected && self.suspect.is_none() {
            let most_bits = 4.0 * self.controller.standing_queue() * self.line_bps();
            self.repair.on_arrival(seconds(arrived), self.packet_bits, self.spare_bps(), most_bits);
        }
        is_expected
    }

    /// Notes the repair that was ordered in the last `elapsed`.
    pub fn on_repair(&mut self, bits: u64, elapsed: Duration) {
        self.repair.on_order(bits as f64, elapsed, self.total_bps(), self.packet_bits);
    }

    /// The probe to ask the edge for, if there is one.
    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.prober.poll_request()
    }

    /// Passes over what channels show for now, as unicast has the line and does its own control.
    pub fn stand_by(&mut self, now: Time) {
        self.controller.settle(seconds(now));
    }

    /// Takes in what the planner has just joined and left, so that a leave's test is not late.
    pub fn note_plan(&mut self, load: Load) {
        self.load = load;
    }

    /// Does what is due, and returns whether the planner has to decide again.
    pub fn update(&mut self, now: Time, load: Load) -> bool {
        let at = seconds(now);
        self.load = load;
        if load.joined_bps == 0.0 {
            self.controller.on_idle(at, seconds(load.last_leave));
        }
        self.restore(at);
        if let Some(outcome) = self.prober.poll_outcome(at, self.taken_bps()) {
            self.on_outcome(at, outcome);
        }
        if self.prober.is_busy() {
            // One train at a time.
        } else if !self.is_ready() {
            self.prober.measure_capacity(at, LineLoad::Empty);
        } else if self.leave_test_due().is_some_and(|due| now >= due) {
            self.test_leave(now);
        } else if self.test_recovery(at) {
            // It has begun a train.
        } else if self.probe_credit_bits > self.prober.cost_bits()
            && self.controller.may_measure(at)
        {
            self.probe_credit_bits = 0.0;
            if self.leaves == Leaves::Slow && !self.is_shared() {
                self.leaves = Leaves::Untested(load.last_leave);
            }
            let load = if self.is_shared() { LineLoad::Full } else { LineLoad::Channels };
            self.prober.measure_capacity(at, load);
        }
        // A fair share is no hard limit, so there repair comes on top.
        let reserve = if self.is_shared() { P.margin } else { self.reserve() };
        // A new rate costs a change of channels, so small ones are passed over.
        let bps = if self.is_ready() {
            (self.total_bps() - self.room_bps) * (1.0 - reserve) * (1.0 - self.forgery.share())
        } else {
            0.0
        };
        let bps = if load.joined_bps > 0.0 { self.keeping_a_channel(bps) } else { bps };
        let moved = (bps - self.channels_bps).abs() > self.channels_bps * 1.5 * P.margin;
        if moved {
            self.channels_bps = bps;
        }
        self.review_leave_delay(now) || moved
    }

    /// When [`Self::update`] must not be late.
    pub fn deadline(&self) -> Option<Time> {
        let probe = self.prober.deadline().map(|at| Time(Duration::from_secs_f64(at)));
        probe.or(self.leave_test_due())
    }

    fn restore(&mut self, now: f64) {
        if let Some(before) = self.shared_link.take_restored(now) {
            self.controller = before;
            self.controller.settle(now + P.drain_time / 2.0);
        }
    }

    /// Rounds a slight cut up to the slowest channel, since leaving that would only move the same
    /// bytes to unicast. Congestion that lasts is soon taken for another download, and ends this.
    fn keeping_a_channel(&self, bps: f64) -> f64 {
        let least = self.controller.least_bps();
        let is_slight = self.controller.is_near_miss(bps) && self.loss < P.tolerated_loss;
        if is_slight && !self.is_shared() { self.capped(least).max(bps) } else { bps }
    }

    /// What channels take of the line, without those that may still be leaving and with them.
    fn taken_bps(&self) -> RangeInclusive<f64> {
        let joined_bps = self.load.joined_bps / (1.0 - self.forgery.share());
        let leaving_bps = if self.leaves == Leaves::Fast { 0.0 } else { self.load.leaving_bps };
        joined_bps..=joined_bps + leaving_bps
    }

    fn spare_bps(&self) -> f64 {
        (self.controller.available - self.load.flowing_bps).max(0.0)
    }

    fn reserve(&self) -> f64 {
        self.repair.share(self.total_bps())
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

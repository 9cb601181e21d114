//! A line's downlink as a fluid: multicast flows through its queue, and unicast packets join it one by one.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::arrived::{Arrived, PacketCount, time};
use super::feeds::Feed;
use super::link::{FluidLink, Passage};
use super::tally::SLICE;
use crate::change::Conditions;
use crate::model::air::fade;
use crate::model::line::normal_conditions;
use crate::model::{Nanos, SECOND, ip_bytes, nanos};
use crate::{LineCounters, Topology, Wifi};

/// On a plain wire that is busier than this, most packets of a sender's bursts come back to back.
const TRAIN_LOAD: f64 = 0.5;

/// Spans are in nanoseconds of the line's time.
pub(super) struct FluidDownlink {
    /// What its gateway carries.
    pub flows: Vec<Carried>,
    pub counters: LineCounters,
    conditions: Conditions,
    delay: Nanos,
    line: Bottleneck,
    /// Its access point, and when the rate of that next changes.
    air: Option<Box<(Wifi, Nanos)>>,
    /// The line, or the air while that is slower.
    bottleneck: Bottleneck,
    started: Nanos,
    clock: Nanos,
    /// What is in the queue. It is below zero while a bucket has tokens.
    backlog: f64,
    /// When the line would be through with its unicast, if it carried nothing else.
    unicast_ends: f64,
    /// The share of multicast that last found the queue full.
    overflow: f64,
    /// The integral of the wait in the queue.
    waiting: f64,
    loss: BurstLoss,
    open: OpenSlice,
    /// Slices that have gone into the line, until they have come out.
    pub slices: Slices,
}

#[derive(Clone, Copy)]
struct Bottleneck {
    rate_bps: f64,
    buffer: f64,
    bucket: f64,
}

/// Each with its delay and its trains' speed.
pub(super) type Slices = VecDeque<(PacketCount, f64, Option<f64>)>;

pub(super) struct Carried {
    pub feed: usize,
    /// If not, the console has left, and the flow only loads the line.
    pub is_wanted: bool,
    /// Until it has, the packets that links lost were none of this console's.
    has_begun: bool,
    /// Whether any of it has come off the line.
    is_heard: bool,
    packets: Packets,
    /// What the present step offers.
    offered: f64,
}

/// Packets that have yet to be told of. Their fractions are kept for the next time.
#[derive(Default)]
struct Packets {
    during: Option<(Nanos, Nanos)>,
    received: f64,
    lost: f64,
}

#[derive(Default)]
struct OpenSlice {
    packets: Packets,
    delay: Option<f64>,
    train_speed: Option<f64>,
}

/// Runs of packets that arrive and runs that are lost, of exponential lengths.
struct BurstLoss {
    random: SmallRng,
    is_losing: bool,
    left: f64,
}

impl Carried {
    pub fn new(feed: usize, is_wanted: bool) -> Self {
        Self {
            feed,
            is_wanted,
            has_begun: false,
            is_heard: false,
            packets: Packets::default(),
            offered: 0.0,
        }
    }
}

impl FluidDownlink {
    pub fn new(topology: &Topology, index: u32, now: Nanos) -> Self {
        let (line, kind) = topology.line(index);
        let bucket = kind.bucket.map_or(0, nanos) as f64;
        let random = SmallRng::seed_from_u64(topology.seed.rotate_left(32) ^ u64::from(index));
        let line = Bottleneck {
            rate_bps: line.rate_bps as f64,
            buffer: nanos(kind.buffer) as f64,
            bucket,
        };
        Self {
            flows: Vec::new(),
            counters: LineCounters { line: index, ..LineCounters::default() },
            conditions: normal_conditions(kind),
            delay: nanos(kind.delay),
            line,
            air: kind.wifi.map(|wifi| (wifi, 0).into()),
            bottleneck: line,
            started: now,
            clock: now,
            backlog: -bucket,
            unicast_ends: 0.0,
            overflow: 0.0,
            waiting: 0.0,
            loss: BurstLoss { random, is_losing: true, left: 0.0 },
            open: OpenSlice::default(),
            slices: VecDeque::new(),
        }
    }

    pub fn set(&mut self, conditions: Conditions) {
        (self.conditions, self.loss.is_losing, self.loss.left) = (conditions, true, 0.0);
        self.bottleneck = self.line_as_it_is();
        self.air.iter_mut().for_each(|air| air.1 = 0);
    }

    pub fn passes_multicast(&self) -> bool {
        self.conditions.passes_multicast
    }

    /// Takes in the multicast that has reached the line by `until`, through any summarised `link`.
    pub fn advance(&mut self, until: Nanos, feeds: &[Feed], link: Option<&FluidLink>) {
        if until <= self.clock {
            return;
        }
        // Half of the flows are a standby's, which sends nothing.
        let is_idle = |flow: &Carried| feeds[flow.feed].last_slice < self.clock / SLICE;
        self.flows.sort_by_key(is_idle);
        let active = self.flows.partition_point(|flow| !is_idle(flow));
        while self.clock < until {
            let slice_ends = (self.clock / SLICE + 1) * SLICE;
            let link = link.filter(|_| active > 0);
            let passage = link.map_or(Passage::FREE, |link| link.passage(self.clock / SLICE));
            self.follow_air();
            self.step(
                if active == 0 { until } else { until.min(slice_ends) },
                active,
                (feeds, passage),
            );
            if self.clock >= slice_ends
                && let Some(count) = self.open.packets.take()
            {
                let delay = self.open.delay.take().unwrap_or_default() / SECOND as f64;
                self.slices.push_back((count, delay, self.open.train_speed));
            }
        }
    }

    /// Returns how long a unicast packet takes to the console from `at`, if it gets there. A queue
    /// that is not up to date does not drain, so the packet then waits only behind other unicast.
    pub fn carry(&mut self, at: Nanos, payload: usize, is_up_to_date: bool) -> Option<Nanos> {
        let own_queue = (self.unicast_ends - at as f64).max(-self.bottleneck.bucket);
        let is_full = self.backlog.max(own_queue) > self.bottleneck.buffer
            || self.loss.random.random_bool(self.overflow);
        if !self.conditions.passes_unicast || is_full {
            return None;
        }
        let work = ip_bytes(payload) as f64 * self.nanos_per_byte();
        self.unicast_ends = at as f64 + own_queue + work;
        if is_up_to_date {
            self.backlog += work;
        }
        if self.loss.of(1.0, &self.conditions) > self.loss.random.random() {
            return None;
        }
        self.counters.unicast_bytes += ip_bytes(payload);
        Some(self.backlog.max(own_queue + work).max(0.0) as Nanos + self.delay)
    }

    /// Tells of the multicast that has come off the line by `now`. The groups' counts also have
    /// what is still in its queue.
    pub fn summarise(&mut self, now: Nanos, feeds: &[Feed], each: &mut impl FnMut(Arrived<'_>)) {
        let arrived = self.slices.partition_point(|(count, ..)| count.during.end <= time(now));
        if arrived == 0 {
            return;
        }
        for (count, delay, train_speed) in self.slices.drain(..arrived) {
            each(Arrived::Slice { count, delay, train_speed });
        }
        for flow in self.flows.iter_mut().filter(|flow| flow.is_wanted) {
            flow.is_heard |= flow.packets.during.is_some_and(|(first, _)| first <= now);
            if flow.is_heard
                && let Some(mut count) = flow.packets.take()
            {
                count.during = count.during.start.min(time(now))..count.during.end.min(time(now));
                each(Arrived::Group(feeds[flow.feed].flow.group, count));
            }
        }
        let wanted = self.flows.iter().filter(|flow| flow.is_wanted).map(|flow| &feeds[flow.feed]);
        if let Some(feed) = wanted.max_by_key(|feed| feed.witnessed) {
            each(Arrived::Witness(&feed.witness));
        }
    }

    pub fn counters(&self) -> LineCounters {
        let mean_wait = self.waiting / (self.clock - self.started).max(1) as f64;
        LineCounters { queue_delay: Duration::from_nanos(mean_wait as u64), ..self.counters }
    }

    /// Moves the clock to `until`, in the same slice, over which the first `active` flows come evenly.
    fn step(&mut self, until: Nanos, active: usize, (feeds, passage): (&[Feed], Passage)) {
        let Bottleneck { buffer, bucket, .. } = self.bottleneck;
        let (from, span) = (self.clock, (until - self.clock) as f64);
        let part = span / SLICE as f64;
        let (mut packets, mut bytes, mut link_delay) = (0.0, 0.0, Nanos::MAX);
        for flow in &mut self.flows[..active] {
            let feed = &feeds[flow.feed];
            flow.offered = 0.0;
            let Some(tally) = feed.tally(from / SLICE) else { continue };
            flow.offered = f64::from(tally.arrived) * part * f64::from(passage.share);
            let lost = (f64::from(tally.arrived) + f64::from(tally.lost)) * part - flow.offered;
            if flow.has_begun && flow.is_wanted {
                flow.packets.lost += lost;
                self.open.packets.lost += lost;
            }
            flow.has_begun |= until.is_multiple_of(SLICE);
            packets += flow.offered;
            bytes += flow.offered * feed.packet_bytes;
            link_delay = link_delay.min(tally.delay.saturating_add(passage.delay));
        }

        let passes = f64::from(self.conditions.passes_multicast);
        let (work, wait_before) = (passes * bytes * self.nanos_per_byte(), self.backlog.max(0.0));
        let backlog = (self.backlog + work - span).max(-bucket);
        let dropped = (backlog - buffer).clamp(0.0, work);
        (self.clock, self.backlog) = (until, (backlog - work).max(backlog.min(buffer)));
        self.overflow = if dropped > 0.0 { dropped / work } else { 0.0 };
        let wait = self.backlog.max(0.0);
        self.waiting += span * (wait_before + wait) / 2.0;
        if packets == 0.0 {
            return;
        }

        let on_wire = passes * packets * (1.0 - self.overflow);
        let share = (on_wire - self.loss.of(on_wire, &self.conditions)) / packets;
        self.counters.multicast_bytes += (share * bytes) as u64;
        let during = (from + wait_before as Nanos + self.delay, until + wait as Nanos + self.delay);
        let mut wanted = 0.0;
        for flow in self.flows[..active].iter_mut().filter(|flow| flow.is_wanted) {
            flow.packets.add(during, flow.offered, share);
            wanted += flow.offered;
        }
        self.open.packets.add(during, wanted, share);
        if wanted * share > 0.0 {
            let delay = link_delay as f64 + self.delay as f64 + wait_before.min(wait);
            self.open.delay = Some(self.open.delay.map_or(delay, |least| least.min(delay)));
            let is_train = wait > 0.0 || (bucket == 0.0 && work > TRAIN_LOAD * span);
            self.open.train_speed = is_train.then(|| SECOND as f64 * packets / work);
        }
    }

    fn follow_air(&mut self) {
        let line = self.line_as_it_is();
        let Some((wifi, changes)) = self.air.as_deref_mut().filter(|air| air.1 <= self.clock)
        else {
            return;
        };
        let rate_bps;
        (rate_bps, *changes) = fade(wifi, self.clock, &mut self.loss.random);
        let buffer = nanos(wifi.buffer) as f64 * wifi.rate_bps as f64 / rate_bps;
        let air = Bottleneck { rate_bps, buffer, bucket: 0.0 };
        self.bottleneck = if rate_bps < line.rate_bps { air } else { line };
    }

    fn line_as_it_is(&self) -> Bottleneck {
        Bottleneck { rate_bps: self.line.rate_bps * self.conditions.rate_factor, ..self.line }
    }

    fn nanos_per_byte(&self) -> f64 {
        8.0 * SECOND as f64 / self.bottleneck.rate_bps
    }
}

impl Packets {
    /// Adds `offered` packets, of which this `share` arrived.
    #[inline]
    fn add(&mut self, (from, until): (Nanos, Nanos), offered: f64, share: f64) {
        if offered * share > 0.0 {
            self.during = Some((self.during.map_or(from, |(first, _)| first), until));
        }
        self.received += offered * share;
        self.lost += offered * (1.0 - share);
    }

    fn take(&mut self) -> Option<PacketCount> {
        let (received, lost) = ((self.received + 0.5) as u32, (self.lost + 0.5) as u32);
        let (from, until) = self.during.take_if(|_| received > 0)?;
        self.received -= f64::from(received);
        self.lost -= f64::from(lost);
        Some(PacketCount { during: time(from)..time(until), received, lost })
    }
}

impl BurstLoss {
    /// How many of the next `packets` are lost.
    fn of(&mut self, mut packets: f64, &Conditions { loss, burst, .. }: &Conditions) -> f64 {
        if loss <= 0.0 || loss >= 1.0 {
            return loss * packets;
        }
        let mut lost = 0.0;
        while self.left < packets {
            lost += if self.is_losing { self.left } else { 0.0 };
            (packets, self.is_losing) = (packets - self.left, !self.is_losing);
            let mean_lost = burst.max(1.0 / (1.0 - loss));
            let mean = if self.is_losing { mean_lost } else { mean_lost * (1.0 - loss) / loss };
            self.left = -mean * (1.0 - self.random.random::<f64>()).ln();
        }
        self.left -= packets;
        lost + if self.is_losing { packets } else { 0.0 }
    }
}

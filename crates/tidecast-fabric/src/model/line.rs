//! The two directions of a console's line.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::loss::Stream;
use super::pipe::Pipe;
use super::queue::Queue;
use super::rival::Download;
use super::{Moment, Nanos, SECOND, ip_bytes, nanos};
use crate::change::Conditions;
use crate::topology::DEFAULT_BUFFER;
use crate::{LineCounters, LineKind, Rival, Topology};

const UPLINK_SHARE: f64 = 0.1;
/// How long a rival has been running when the console starts.
pub(super) const RIVAL_LEAD: Nanos = 5 * SECOND;

pub(crate) fn normal_conditions(kind: &LineKind) -> Conditions {
    Conditions {
        burst_time: kind.burst_time.map(nanos),
        ..Conditions::normal(kind.loss, kind.burst)
    }
}

fn pipe(topology: &Topology, line: u32, queue: Queue, stream: Stream) -> Pipe {
    let spells_seed = Stream::Spells(line).generator(topology.seed).random();
    Pipe::of_line(topology.line(line).1, queue, stream.generator(topology.seed), spells_seed)
}

#[derive(Debug)]
pub(crate) struct Downlink {
    pipe: Pipe,
    rate_bps: f64,
    /// Multicast must fit through this as well, but is not delayed by it.
    multicast_limit: Option<Box<Queue>>,
    counters: LineCounters,
    second_ends: Nanos,
    bytes_this_second: u64,
    buffer: Nanos,
    batches: Batches,
    rival: Option<Box<RivalFlow>>,
    /// The totals when the console attached, if it is attached.
    attached: Option<Totals>,
    /// What they grew by while earlier consoles were attached.
    measured: Totals,
}

/// The instants at which packets are handed to the home. Each line has its own phase.
#[derive(Clone, Copy, Debug)]
struct Batches {
    interval: Nanos,
    phase: Nanos,
}

#[derive(Debug)]
struct RivalFlow {
    control: Rival,
    delay: Nanos,
    packet_bytes: u64,
    random: SmallRng,
    download: Option<Download>,
    /// The time at the line's rate of all that it has been delivered.
    line_time: Nanos,
}

#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    time: Nanos,
    waiting: f64,
    rival_time: Nanos,
}

impl RivalFlow {
    fn start(&mut self, at: Nanos) {
        let random = SmallRng::from_rng(&mut self.random);
        self.download = Some(Download::new(self.control, self.delay, at, random));
    }
}

impl Batches {
    #[inline]
    fn next(self, at: Nanos) -> Nanos {
        if self.interval == 0 {
            at
        } else {
            (at + self.phase).next_multiple_of(self.interval) - self.phase
        }
    }
}

impl Downlink {
    pub fn new(topology: &Topology, index: u32) -> Self {
        let (line, kind) = topology.line(index);
        let multicast_limit = kind.multicast_rate_bps.map(|rate_bps| {
            let mut limit = Box::<Queue>::default();
            limit.resize(rate_bps as f64, nanos(DEFAULT_BUFFER));
            limit
        });
        let mut random = Stream::Rival(index).generator(topology.seed);
        let queue = Queue::of_line(kind.bucket.map(nanos), nanos(kind.buffer));
        let interval = nanos(kind.batch);
        let mut downlink = Self {
            pipe: pipe(topology, index, queue, Stream::LineDown(index)),
            buffer: nanos(kind.buffer),
            batches: Batches { interval, phase: random.random_range(0..=interval) },
            rival: kind.rival.map(|control| {
                Box::new(RivalFlow {
                    control,
                    delay: nanos(kind.delay),
                    packet_bytes: kind.mtu.min(1500).into(),
                    random,
                    download: None,
                    line_time: 0,
                })
            }),
            attached: None,
            measured: Totals::default(),
            rate_bps: line.rate_bps as f64,
            multicast_limit,
            counters: LineCounters { line: index, ..LineCounters::default() },
            second_ends: 0,
            bytes_this_second: 0,
        };
        downlink.set(&normal_conditions(kind));
        downlink
    }

    pub fn set(&mut self, conditions: &Conditions) {
        self.pipe.set(conditions, self.rate_bps, self.buffer);
    }

    /// A console starts. A rival that has not been run lately starts afresh, as long before as it should.
    pub fn attach(&mut self, now: Nanos) {
        self.detach(now);
        let began = now.saturating_sub(RIVAL_LEAD).max(self.pipe.queue.clock());
        if let Some(rival) = &mut self.rival
            && rival.download.as_ref().is_none_or(|download| download.clock() + RIVAL_LEAD < now)
        {
            rival.start(began);
        }
        self.run_rival(now);
        self.attached = Some(self.totals(now));
    }

    /// Starts the rival afresh, or ends it.
    pub fn set_rival(&mut self, now: Nanos, running: bool) {
        self.run_rival(now);
        match &mut self.rival {
            Some(rival) if running => rival.start(now),
            Some(rival) => rival.download = None,
            None => {}
        }
    }

    /// The console has gone.
    pub fn detach(&mut self, now: Nanos) {
        if self.attached.is_some() {
            self.run_rival(now);
            self.measured = self.measured_until(now);
            self.attached = None;
        }
    }

    /// Brings the rival up to `now`. Call it before the conditions change.
    #[inline]
    pub fn run_rival(&mut self, now: Nanos) {
        let Some(rival) = &mut self.rival else { return };
        let Some(download) = &mut rival.download else { return };
        // The counters are the console's.
        let (queue_drops, lost) = (self.pipe.queue_drops, self.pipe.lost);
        download.run(now, |sent| {
            let arrives =
                self.pipe.send(Moment::on_time(sent), rival.packet_bytes, false)?.arrives?;
            rival.line_time += self.pipe.queue.time_for(rival.packet_bytes);
            Some(self.batches.next(arrives.at))
        });
        (self.pipe.queue_drops, self.pipe.lost) = (queue_drops, lost);
    }

    fn totals(&self, now: Nanos) -> Totals {
        let rival_time = self.rival.as_ref().map_or(0, |rival| rival.line_time);
        Totals { time: now, waiting: self.pipe.queue.waiting_until(now), rival_time }
    }

    fn measured_until(&self, now: Nanos) -> Totals {
        let Some(start) = self.attached else { return self.measured };
        let end = self.totals(now.max(start.time));
        Totals {
            time: self.measured.time + end.time - start.time,
            waiting: self.measured.waiting + end.waiting - start.waiting,
            rival_time: self.measured.rival_time + end.rival_time - start.rival_time,
        }
    }

    /// Returns when the packet reaches the console, if it does.
    #[inline]
    pub fn carry(&mut self, moment: Moment, payload: usize, multicast: bool) -> Option<Nanos> {
        self.run_rival(moment.at);
        let bytes = ip_bytes(payload);
        if multicast
            && self
                .multicast_limit
                .as_mut()
                .is_some_and(|limit| limit.offer(moment, bytes).is_none())
        {
            self.counters.queue_drops += 1;
            return None;
        }
        let arrives = self.batches.next(self.pipe.send(moment, bytes, multicast)?.arrives?.at);
        *if multicast {
            &mut self.counters.multicast_bytes
        } else {
            &mut self.counters.unicast_bytes
        } += bytes;
        if arrives >= self.second_ends {
            self.second_ends = (arrives / SECOND + 1) * SECOND;
            self.bytes_this_second = 0;
        }
        self.bytes_this_second += bytes;
        self.counters.peak_bps = self.counters.peak_bps.max(self.bytes_this_second * 8);
        Some(arrives)
    }

    pub fn counters(&self) -> LineCounters {
        let queue_drops = self.counters.queue_drops + self.pipe.queue_drops;
        let measured = self.measured_until(self.pipe.queue.clock());
        let time = measured.time.max(1) as f64;
        LineCounters {
            queue_drops,
            lost: self.pipe.lost,
            queue_delay: Duration::from_nanos((measured.waiting / time) as u64),
            rival_share: (measured.rival_time as f64 / time).min(1.0),
            ..self.counters
        }
    }
}

#[derive(Debug)]
pub(crate) struct Uplink {
    pipe: Pipe,
    rate_bps: f64,
    bytes: u64,
    packets: u64,
}

impl Uplink {
    pub fn new(topology: &Topology, index: u32) -> Self {
        let (line, kind) = topology.line(index);
        let pipe = pipe(topology, index, Queue::default(), Stream::LineUp(index));
        let mut uplink =
            Self { pipe, rate_bps: line.rate_bps as f64 * UPLINK_SHARE, bytes: 0, packets: 0 };
        uplink.set(&normal_conditions(kind));
        uplink
    }

    pub fn set(&mut self, conditions: &Conditions) {
        self.pipe.set(conditions, self.rate_bps, nanos(DEFAULT_BUFFER));
    }

    /// Returns when the packet reaches the link above, if it does.
    pub fn carry(&mut self, sent: Nanos, payload: usize) -> Option<Moment> {
        self.packets += 1;
        let arrives = self.pipe.send(Moment::on_time(sent), ip_bytes(payload), false)?.arrives?;
        self.bytes += ip_bytes(payload);
        Some(arrives)
    }

    pub fn add_to(&self, counters: &mut LineCounters) {
        counters.upstream_bytes += self.bytes;
        counters.upstream_packets += self.packets;
        counters.queue_drops += self.pipe.queue_drops;
        counters.lost += self.pipe.lost;
    }
}

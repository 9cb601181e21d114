//! The two directions of a console's line.

use std::net::Ipv4Addr;
use std::time::Duration;

use rand::Rng;

use super::loss::Stream;
use super::pipe::Pipe;
use super::queue::Queue;
use super::traffic::{Bulk, Game, LEAD, Server, Source, Traffic, Video};
use super::way_home::{Packet, WayHome};
use super::{Moment, Nanos, SECOND, ip_bytes, nanos};
use crate::change::Conditions;
use crate::topology::DEFAULT_BUFFER;
use crate::{LineCounters, LineKind, Rival, Topology};

const UPLINK_SHARE: f64 = 0.1;
/// The flows and devices of the rest of the home are numbered from here.
const OTHERS: u64 = 1 << 40;

/// Where a packet is going, which decides the queues that it waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Addressee {
    /// A multicast group.
    Group(Ipv4Addr),
    /// One device of the home.
    Device {
        /// Any number that tells it from the others.
        device: u32,
        /// The same for the connection, among all of the home's.
        flow: u32,
    },
}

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
    way: WayHome,
    /// The rest of the home. Any rival download comes first.
    others: Option<Box<Traffic>>,
    /// The time at the line's rate of all that the rival has been delivered.
    rival_time: Nanos,
    is_watched: bool,
    /// The totals when the console attached, if it is attached.
    attached: Option<Totals>,
    /// What they grew by while earlier consoles were attached.
    measured: Totals,
}

#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    time: Nanos,
    waiting: f64,
    rival_time: Nanos,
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
        let batch_phase = random.random_range(0..=nanos(kind.batch));
        let (delay, packet_bytes) = (nanos(kind.delay), kind.mtu.min(1500).into());
        let server = |control, random| Server { control, delay, packet_bytes, random };
        let generator = |stream: fn(u32) -> Stream| stream(index).generator(topology.seed);
        let others = [
            kind.rival.map(|control| Bulk::endless(server(control, random))),
            kind.video_bps
                .map(|bps| Video::source(server(Rival::Cubic, generator(Stream::Video)), bps)),
            kind.game_bps.map(|bps| Game::source(bps, delay, generator(Stream::Game))),
        ];
        let others = Vec::from_iter(others.into_iter().flatten());
        let mut downlink = Self {
            pipe: pipe(topology, index, queue, Stream::LineDown(index)),
            buffer: nanos(kind.buffer),
            way: WayHome::new(kind, batch_phase, generator(Stream::Air)),
            others: (!others.is_empty()).then(|| Traffic::new(others).into()),
            rival_time: 0,
            is_watched: true,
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
        self.way.resize(self.rate_bps * conditions.rate_factor, self.buffer);
        self.is_watched = conditions.watched;
    }

    /// A console starts. Other traffic that has not been run lately starts afresh, as long before as it should.
    pub fn attach(&mut self, now: Nanos) {
        self.detach(now);
        let began = now.saturating_sub(LEAD).max(self.way.clock(&self.pipe));
        let last_run = self.others.as_ref().and_then(|others| others.clock());
        if last_run.is_none_or(|at| at + LEAD < now) {
            self.others.iter_mut().for_each(|others| others.start(began));
        }
        self.run_others(now);
        if last_run.is_none() {
            self.others.iter_mut().for_each(|others| others.begin_measuring(now));
        }
        self.attached = Some(self.totals(now));
    }

    /// Starts the rival afresh, or ends it.
    pub fn set_rival(&mut self, now: Nanos, running: bool) {
        self.run_others(now);
        let Some(others) = &mut self.others else { return };
        others.alter(|source| {
            if let Source::Bulk(rival) = source {
                rival.switch(now, running);
            }
        });
    }

    /// The console has gone.
    pub fn detach(&mut self, now: Nanos) {
        if self.attached.is_some() {
            self.run_others(now);
            self.measured = self.measured_until(now);
            self.attached = None;
        }
    }

    /// Brings the rest of the home up to `now`. Call it before the conditions change.
    #[inline]
    pub fn run_others(&mut self, now: Nanos) {
        let Some(others) = &mut self.others else { return };
        let has_rival = matches!(others.sources(), [Source::Bulk(_), ..]);
        self.pipe.uncounted(|pipe| {
            others.run(now, |source, sent, bytes| {
                let number = OTHERS + source as u64;
                let packet = Packet { bytes, multicast: false, flow: number, device: number };
                let arrives = self.way.send(pipe, Moment::on_time(sent), packet)?;
                if has_rival && source == 0 {
                    self.rival_time += pipe.queue.time_for(bytes);
                }
                Some(arrives)
            })
        });
    }

    fn totals(&self, now: Nanos) -> Totals {
        Totals {
            time: now,
            waiting: self.pipe.queue.waiting_until(now),
            rival_time: self.rival_time,
        }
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
    pub fn carry(&mut self, moment: Moment, payload: usize, to: Addressee) -> Option<Nanos> {
        self.run_others(moment.at);
        let (multicast, flow, device) = match to {
            Addressee::Group(group) => (true, 1 << 32 | u64::from(group.to_bits()), 0),
            Addressee::Device { device, flow } => (false, flow.into(), device.into()),
        };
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
        let arrives =
            self.way.send(&mut self.pipe, moment, Packet { bytes, multicast, flow, device })?;
        if multicast && !self.is_watched {
            self.counters.unheard_bytes += bytes;
        }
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
        let now = self.way.clock(&self.pipe);
        let (measured, mut counters) = (self.measured_until(now), self.counters);
        for source in self.others.iter().flat_map(|others| others.sources()) {
            match source {
                Source::Bulk(_) => {}
                Source::Video(video) => counters.video = Some(video.counters(now)),
                Source::Game(game) => counters.game = Some(game.counters()),
            }
        }
        let time = measured.time.max(1) as f64;
        LineCounters {
            queue_drops,
            lost: self.pipe.lost,
            queue_delay: Duration::from_nanos((measured.waiting / time) as u64),
            rival_share: (measured.rival_time as f64 / time).min(1.0),
            ..counters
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

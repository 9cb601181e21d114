//! The two directions of a console's line.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use rand::Rng;

use super::loss::Stream;
use super::pipe::Pipe;
use super::queue::Queue;
use super::traffic::{Bulk, Game, LEAD, Sending, Server, Source, Traffic, Video};
use super::way_home::{Header, WayHome};
use super::{Fate, Moment, Nanos, SECOND, ip_bytes, nanos};
use crate::change::Conditions;
use crate::topology::DEFAULT_BUFFER;
use crate::{LineCounters, LineKind, Rival, Topology};

const UPLINK_SHARE: f64 = 0.1;
/// The flow and device of a rival download. Those of a video and a game follow.
const RIVAL: u64 = 1 << 40;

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
pub(crate) struct Downlink<T = ()> {
    rate_bps: f64,
    /// Multicast must fit through this as well, but is not delayed by it.
    multicast_limit: Option<Box<Queue>>,
    counters: LineCounters,
    second_ends: Nanos,
    bytes_this_second: u64,
    buffer: Nanos,
    way: WayHome<Owner<T>>,
    /// How many of the caller's packets it holds.
    held: usize,
    /// Packets that were held, and when they arrive.
    released: VecDeque<(Nanos, T)>,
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

#[derive(Debug)]
enum Owner<T> {
    Caller(T),
    Other(usize, Sending),
}

impl<T> Downlink<T> {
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
        let pipe = pipe(topology, index, queue, Stream::LineDown(index));
        let mut downlink = Self {
            held: 0,
            released: VecDeque::new(),
            buffer: nanos(kind.buffer),
            way: WayHome::new(kind, pipe, batch_phase, generator(Stream::Air)),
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
        self.way.set(conditions, self.rate_bps, self.buffer);
        self.is_watched = conditions.watched;
    }

    /// A console starts. Other traffic that has not been run lately starts afresh, as long before as it should.
    pub fn attach(&mut self, now: Nanos) {
        self.detach(now);
        let began = now.saturating_sub(LEAD).max(self.way.clock());
        let last_run = self.others.as_ref().and_then(|others| others.clock());
        if last_run.is_none_or(|at| at + LEAD < now) {
            self.others.iter_mut().for_each(|others| others.start(began));
        }
        self.advance(now);
        if last_run.is_none() {
            self.others.iter_mut().for_each(|others| others.begin_measuring(now));
        }
        self.attached = Some(self.totals(now));
    }

    /// Starts the rival afresh, or ends it.
    pub fn set_rival(&mut self, now: Nanos, running: bool) {
        self.advance(now);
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
            self.advance(now);
            self.measured = self.measured_until(now);
            self.attached = None;
        }
    }

    /// Brings held packets and the rest of the home up to `now`. Call it before the conditions change.
    #[inline]
    pub fn advance(&mut self, now: Nanos) {
        loop {
            let until = self.others.as_ref().map_or(now, |others| others.next_due().min(now));
            if self.way.next_due().is_some_and(|due| due <= until) {
                self.step();
            } else {
                self.run_others(until);
                if until == now {
                    return;
                }
            }
        }
    }

    /// The next held packet that is on its way by `now`, and when it arrives.
    pub fn poll(&mut self, now: Nanos) -> Option<(Nanos, T)> {
        if self.released.is_empty() && self.held > 0 {
            self.advance(now);
        }
        self.released.pop_front()
    }

    /// When [`Self::poll`] may next have a packet.
    pub fn next_due(&self) -> Option<Nanos> {
        self.released.front().map(|_| 0).or(self.way.next_due().filter(|_| self.held > 0))
    }

    fn step(&mut self) {
        match (self.way.step(), &mut self.others) {
            (Some(((header, Owner::Caller(packet)), fate)), _) => {
                self.held -= 1;
                let arrives = self.count(header, fate);
                self.released.extend(arrives.map(|arrives| (arrives, packet)));
            }
            (Some(((header, Owner::Other(source, sending)), fate)), Some(others)) => {
                others.settle(source, sending, fate);
                self.rival_time += rival_time(&self.way.pipe, header, fate);
            }
            _ => {}
        }
    }

    fn run_others(&mut self, until: Nanos) {
        let Some(others) = &mut self.others else { return };
        let has_rival = matches!(others.sources(), [Source::Bulk(_), ..]);
        others.run(until, |source, sending| {
            let number = RIVAL + u64::from(!has_rival) + source as u64;
            let header =
                Header { bytes: sending.bytes, multicast: false, flow: number, device: number };
            let fate = self
                .way
                .send(Moment::on_time(sending.at), header, || Owner::Other(source, sending))?;
            self.rival_time += rival_time(&self.way.pipe, header, fate);
            Some(fate)
        });
    }

    fn totals(&self, now: Nanos) -> Totals {
        Totals {
            time: now,
            waiting: self.way.pipe.queue.waiting_until(now),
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

    /// Returns when the packet reaches the console, unless it is lost or held. Held ones come out of [`Self::poll`].
    #[inline]
    pub fn carry(
        &mut self,
        moment: Moment,
        payload: usize,
        to: Addressee,
        packet: impl FnOnce() -> T,
    ) -> Option<Nanos> {
        self.advance(moment.at);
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
        let header = Header { bytes, multicast, flow, device };
        let fate = self.way.send(moment, header, || Owner::Caller(packet()));
        self.held += usize::from(fate.is_none());
        self.count(header, fate?)
    }

    /// Counts one of the caller's packets, and returns when it arrives.
    #[inline]
    fn count(&mut self, Header { bytes, multicast, .. }: Header, fate: Fate) -> Option<Nanos> {
        let Fate::Arrives(arrives) = fate else {
            self.counters.queue_drops += u64::from(fate == Fate::Dropped);
            self.counters.lost += u64::from(fate == Fate::Lost);
            return None;
        };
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
        let now = self.way.clock();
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
            queue_delay: Duration::from_nanos((measured.waiting / time) as u64),
            rival_share: (measured.rival_time as f64 / time).min(1.0),
            ..counters
        }
    }
}

/// The line's time that a packet took, if it was the rival's and has arrived.
fn rival_time(pipe: &Pipe, header: Header, fate: Fate) -> Nanos {
    let counts = header.flow == RIVAL && matches!(fate, Fate::Arrives(_));
    if counts { pipe.queue.time_for(header.bytes) } else { 0 }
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

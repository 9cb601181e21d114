//! The two directions of a console's line.

use super::loss::Stream;
use super::pipe::Pipe;
use super::queue::Queue;
use super::{Moment, Nanos, SECOND, ip_bytes, nanos};
use crate::change::Conditions;
use crate::topology::DEFAULT_BUFFER;
use crate::{LineCounters, LineKind, Topology};

const UPLINK_SHARE: f64 = 0.1;

pub(crate) fn normal_conditions(kind: &LineKind) -> Conditions {
    Conditions::normal(kind.loss, kind.burst)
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
}

impl Downlink {
    pub fn new(topology: &Topology, index: u32) -> Self {
        let (line, kind) = topology.line(index);
        let multicast_limit = kind.multicast_rate_bps.map(|rate_bps| {
            let mut limit = Box::<Queue>::default();
            limit.resize(rate_bps as f64, nanos(DEFAULT_BUFFER));
            limit
        });
        let mut downlink = Self {
            pipe: Pipe::new(
                nanos(kind.delay),
                kind.reorder,
                Stream::LineDown(index).generator(topology.seed),
            ),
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
        self.pipe.set(conditions, self.rate_bps, nanos(DEFAULT_BUFFER));
    }

    /// Returns when the packet reaches the console, if it does.
    #[inline]
    pub fn carry(&mut self, moment: Moment, payload: usize, multicast: bool) -> Option<Nanos> {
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
        let arrives = self.pipe.send(moment, bytes, multicast)?.arrives?.at;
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
        LineCounters { queue_drops, lost: self.pipe.lost, ..self.counters }
    }
}

#[derive(Debug)]
pub(crate) struct Uplink {
    pipe: Pipe,
    rate_bps: f64,
    bytes: u64,
}

impl Uplink {
    pub fn new(topology: &Topology, index: u32) -> Self {
        let (line, kind) = topology.line(index);
        let pipe = Pipe::new(
            nanos(kind.delay),
            kind.reorder,
            Stream::LineUp(index).generator(topology.seed),
        );
        let mut uplink = Self { pipe, rate_bps: line.rate_bps as f64 * UPLINK_SHARE, bytes: 0 };
        uplink.set(&normal_conditions(kind));
        uplink
    }

    pub fn set(&mut self, conditions: &Conditions) {
        self.pipe.set(conditions, self.rate_bps, nanos(DEFAULT_BUFFER));
    }

    /// Returns when the packet reaches the link above, if it does.
    pub fn carry(&mut self, sent: Nanos, payload: usize) -> Option<Moment> {
        let arrives = self.pipe.send(Moment::on_time(sent), ip_bytes(payload), false)?.arrives?;
        self.bytes += ip_bytes(payload);
        Some(arrives)
    }

    pub fn add_to(&self, counters: &mut LineCounters) {
        counters.upstream_bytes += self.bytes;
        counters.queue_drops += self.pipe.queue_drops;
        counters.lost += self.pipe.lost;
    }
}

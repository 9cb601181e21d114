//! The way down a line to the devices of a home: the line's queue, Wi-Fi, loss, delay and batching.
//!
//! Through one plain queue, a packet's fate is known as it is offered. Fair queues and Wi-Fi hold it until its turn comes.

use std::collections::VecDeque;

use rand::rngs::SmallRng;

use super::air::Air;
use super::fair_queue::{FairQueue, Waiting};
use super::pipe::Pipe;
use super::{Fate, Moment, Nanos, nanos};
use crate::change::Conditions;
use crate::{LineKind, Queuing};

/// A packet, as far as a home's equipment looks at it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub bytes: u64,
    pub multicast: bool,
    pub flow: u64,
    pub device: u64,
}

#[derive(Debug)]
pub(super) struct WayHome<P> {
    pub pipe: Pipe,
    holding: Option<Box<Holding<P>>>,
    skew: Nanos,
    /// Packets are handed to the home this far apart. Each line has its own phase.
    batch: Nanos,
    batch_phase: Nanos,
}

#[derive(Debug)]
struct Holding<P> {
    /// It takes the place of the pipe's own queue.
    line: Option<FairQueue<(Header, P)>>,
    /// Packets that are past the line's queue, and when each leaves it.
    passed: VecDeque<(Nanos, (Header, P))>,
    air: Option<Air<P>>,
    /// Those whose fates are known, until their owner hears of that.
    settled: VecDeque<((Header, P), Fate)>,
    clock: Nanos,
}

impl<P> WayHome<P> {
    pub fn new(kind: &LineKind, pipe: Pipe, batch_phase: Nanos, random: SmallRng) -> Self {
        let is_fair = matches!(kind.queuing, Queuing::Fq | Queuing::FqCodel);
        let has_codel = matches!(kind.queuing, Queuing::Codel | Queuing::FqCodel);
        let line = (is_fair || has_codel).then(|| FairQueue::new(is_fair, has_codel));
        let (air, (passed, settled, clock)) =
            (kind.wifi.map(|it| Air::new(it, random)), Default::default());
        let holds = line.is_some() || air.is_some();
        let holding = holds.then(|| Holding { line, passed, air, settled, clock }.into());
        Self { pipe, holding, skew: nanos(kind.skew), batch: nanos(kind.batch), batch_phase }
    }

    pub fn set(&mut self, conditions: &Conditions, rate_bps: f64, buffer: Nanos) {
        self.pipe.set(conditions, rate_bps, buffer);
        if let Some(line) = self.holding.as_mut().and_then(|holding| holding.line.as_mut()) {
            line.resize(rate_bps * conditions.rate_factor, buffer);
        }
    }

    /// The time of the latest packet.
    pub fn clock(&self) -> Nanos {
        self.holding.as_ref().map_or(self.pipe.queue.clock(), |holding| holding.clock)
    }

    /// Returns the packet's fate, unless it is held.
    #[inline]
    pub fn send(
        &mut self,
        moment: Moment,
        header: Header,
        packet: impl FnOnce() -> P,
    ) -> Option<Fate> {
        let Header { bytes, multicast, flow, .. } = header;
        if !self.pipe.admits(bytes, multicast) {
            return Some(Fate::Lost);
        }
        let Some(holding) = &mut self.holding else {
            let left = self.pipe.queue.offer(moment, bytes);
            return Some(self.cross(header, left.map(|left| left.at)));
        };
        holding.clock = holding.clock.max(moment.at);
        if let Some(line) = &mut holding.line {
            let (packet, cost) = ((header, packet()), self.pipe.queue.time_for(bytes));
            let dropped = |packet| holding.settled.push_back((packet, Fate::Dropped));
            line.push(flow, Waiting { packet, came: moment.at, bytes, cost }, dropped);
        } else if let Some(left) = self.pipe.queue.offer(moment, bytes) {
            holding.passed.push_back((left.at, (header, packet())));
        } else {
            return Some(Fate::Dropped);
        }
        None
    }

    /// When [`Self::step`] is next to be called.
    #[inline]
    pub fn next_due(&self) -> Option<Nanos> {
        self.holding.as_ref()?.dues().into_iter().flatten().min()
    }

    /// Moves the next held packet on, and returns it if that settles its fate.
    pub fn step(&mut self) -> Option<((Header, P), Fate)> {
        let due = Some(self.next_due()?);
        let holding = self.holding.as_mut()?;
        let [settled, air, passed, _] = holding.dues();
        let (packet, left) = if due == settled {
            return holding.settled.pop_front();
        } else if due == air {
            holding.air.as_mut()?.serve()?
        } else if due == passed {
            let (left, packet) = holding.passed.pop_front()?;
            if let Some(air) = &mut holding.air {
                air.push(left, packet, |packet| holding.settled.push_back((packet, Fate::Dropped)));
                return None;
            }
            (packet, Some(left))
        } else {
            let (packet, left) = holding.line.as_mut()?.serve()?;
            if let Some(left) = left {
                holding.passed.push_back((left, packet));
                return None;
            }
            (packet, None)
        };
        let fate = self.cross(packet.0, left);
        Some((packet, fate))
    }

    /// The fate of a packet that has `left` its last queue, or was dropped from it.
    #[inline]
    fn cross(&mut self, header: Header, left: Option<Nanos>) -> Fate {
        let Some(left) = left else { return Fate::Dropped };
        let Some(at) = self.pipe.cross(left) else { return Fate::Lost };
        let at = at + if header.multicast && header.flow % 2 == 1 { self.skew } else { 0 };
        Fate::Arrives(match self.batch {
            0 => at,
            batch => (at + self.batch_phase).next_multiple_of(batch) - self.batch_phase,
        })
    }
}

impl<P> Holding<P> {
    /// When each stage next has work, from the last to the first.
    fn dues(&self) -> [Option<Nanos>; 4] {
        [
            self.settled.front().map(|_| 0),
            self.air.as_ref().and_then(Air::next_due),
            self.passed.front().map(|(left, _)| *left),
            self.line.as_ref().and_then(FairQueue::next_due),
        ]
    }
}

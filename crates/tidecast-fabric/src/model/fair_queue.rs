//! Queues that get equal time on one wire, or in one home's air.
//!
//! Unlike a plain queue, this holds its packets, since later ones decide when each leaves and whether it is dropped.

use std::collections::VecDeque;

use super::Nanos;
use super::codel::Codel;

/// The queues hold this much at least.
const MIN_ROOM: u64 = 16 * 1500;

#[derive(Debug)]
pub(super) struct FairQueue<P> {
    /// If not, there is one queue, which drops what finds it full.
    is_fair: bool,
    has_codel: bool,
    room: u64,
    bytes: u64,
    flows: Vec<Flow<P>>,
    free_at: Nanos,
    /// The time that the flow now on the wire had been given before. A flow that starts is taken to have had as much.
    round: Nanos,
}

#[derive(Debug)]
struct Flow<P> {
    key: u64,
    waiting: VecDeque<Waiting<P>>,
    bytes: u64,
    given: Nanos,
    codel: Codel,
}

#[derive(Debug)]
pub(super) struct Waiting<P> {
    pub packet: P,
    pub came: Nanos,
    pub bytes: u64,
    /// How long it takes the wire for.
    pub cost: Nanos,
}

impl<P> FairQueue<P> {
    pub fn new(is_fair: bool, has_codel: bool) -> Self {
        Self {
            is_fair,
            has_codel,
            room: MIN_ROOM,
            bytes: 0,
            flows: Vec::new(),
            free_at: 0,
            round: 0,
        }
    }

    /// All queues together hold what this rate carries in `buffer`.
    pub fn resize(&mut self, rate_bps: f64, buffer: Nanos) {
        self.room = MIN_ROOM.max((rate_bps * buffer as f64 / 8e9) as u64);
    }

    /// Takes a packet, once all that was due before it came has been served.
    pub fn push(&mut self, key: u64, waiting: Waiting<P>, mut dropped: impl FnMut(P)) {
        if !self.is_fair && self.bytes + waiting.bytes > self.room {
            return dropped(waiting.packet);
        }
        let (key, now) = (if self.is_fair { key } else { 0 }, waiting.came);
        let place = self.flows.iter().position(|flow| flow.key == key).unwrap_or_else(|| {
            self.flows.retain(|flow| flow.bytes > 0 || flow.codel.remembers(now));
            let (waiting, bytes, given, codel) = Default::default();
            self.flows.push(Flow { key, waiting, bytes, given, codel });
            self.flows.len() - 1
        });
        let flow = &mut self.flows[place];
        (flow.given, flow.bytes) = (flow.given.max(self.round), flow.bytes + waiting.bytes);
        (self.free_at, self.bytes) = (self.free_at.max(now), self.bytes + waiting.bytes);
        flow.waiting.push_back(waiting);
        // The longest queue makes room, and from its head (RFC 8290, section 4.1).
        while self.bytes > self.room
            && let Some(oldest) =
                self.flows.iter_mut().max_by_key(|it| it.bytes).and_then(Flow::pop)
        {
            self.bytes -= oldest.bytes;
            dropped(oldest.packet);
        }
    }

    pub fn next_due(&self) -> Option<Nanos> {
        (self.bytes > 0).then_some(self.free_at)
    }

    /// The packet whose turn it is, and when it has left, unless CoDel drops it.
    pub fn serve(&mut self) -> Option<(P, Option<Nanos>)> {
        let flow = self.flows.iter_mut().filter(|it| it.bytes > 0).min_by_key(|it| it.given)?;
        let Waiting { packet, came, bytes, cost } = flow.pop()?;
        self.bytes -= bytes;
        if self.has_codel && flow.codel.drops(self.free_at, self.free_at - came, flow.bytes) {
            return Some((packet, None));
        }
        (self.round, flow.given, self.free_at) =
            (flow.given, flow.given + cost, self.free_at + cost);
        Some((packet, Some(self.free_at)))
    }
}

impl<P> Flow<P> {
    fn pop(&mut self) -> Option<Waiting<P>> {
        self.waiting.pop_front().inspect(|oldest| self.bytes -= oldest.bytes)
    }
}

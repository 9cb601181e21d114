//! One direction of a link or line: a queue, a lossy wire and a delay.

use rand::Rng;
use rand::rngs::SmallRng;

use super::loss::{Chance, Loss};
use super::queue::{MIN_RATE_BPS, Queue};
use super::spells::Spells;
use super::{MILLISECOND, Moment, Nanos, nanos};
use crate::LineKind;
use crate::change::Conditions;

const REORDER_DELAY: Nanos = 10 * MILLISECOND;

#[derive(Debug)]
pub(super) struct Pipe {
    pub queue: Queue,
    loss: Loss,
    spells: Option<Box<Spells>>,
    spells_seed: u64,
    mtu: u64,
    jitter: Nanos,
    /// When the last packet arrived, which jitter may not put the next one ahead of.
    last_arrival: Nanos,
    reorder: Chance,
    random: SmallRng,
    delay: Nanos,
    passes_multicast: bool,
    passes_unicast: bool,
    pub queue_drops: u64,
    pub lost: u64,
}

/// A packet that got onto the wire.
pub(super) struct Sent {
    pub left: Nanos,
    /// When it comes off the far end, unless it is lost.
    pub arrives: Option<Moment>,
}

impl Pipe {
    /// It passes nothing until it is [`set`](Self::set).
    pub fn new(delay: Nanos, random: SmallRng) -> Self {
        Self {
            queue: Queue::default(),
            loss: Loss::default(),
            spells: None,
            spells_seed: 0,
            mtu: u64::MAX,
            jitter: 0,
            last_arrival: 0,
            reorder: Chance::default(),
            random,
            delay,
            passes_multicast: false,
            passes_unicast: false,
            queue_drops: 0,
            lost: 0,
        }
    }

    /// One direction of a line. Both directions must have the same `spells_seed`.
    pub fn of_line(kind: &LineKind, queue: Queue, random: SmallRng, spells_seed: u64) -> Self {
        Self {
            queue,
            spells_seed,
            mtu: kind.mtu.into(),
            jitter: nanos(kind.jitter),
            reorder: Chance::new(kind.reorder),
            ..Self::new(nanos(kind.delay), random)
        }
    }

    /// Makes this one of `shards` pipes that stand for one.
    pub fn sharded(mut self, shards: usize) -> Self {
        self.queue.shard(shards);
        self
    }

    /// `rate_bps` is before the conditions' factor.
    pub fn set(&mut self, conditions: &Conditions, rate_bps: f64, buffer: Nanos) {
        let rate_bps = rate_bps * conditions.rate_factor;
        self.queue.resize(rate_bps, buffer);
        self.loss.set(conditions.loss, conditions.burst);
        self.spells = conditions
            .burst_time
            .map(|length| Box::new(Spells::new(self.spells_seed, conditions.loss, length)));
        let stopped = conditions.rate_factor < 1.0 && rate_bps < MIN_RATE_BPS;
        self.passes_multicast = conditions.passes_multicast && !stopped;
        self.passes_unicast = conditions.passes_unicast && !stopped;
    }

    pub fn passes(&self, multicast: bool) -> bool {
        if multicast { self.passes_multicast } else { self.passes_unicast }
    }

    #[inline]
    pub fn admits(&self, bytes: u64, multicast: bool) -> bool {
        self.passes(multicast) && bytes <= self.mtu
    }

    #[inline]
    pub fn send(&mut self, moment: Moment, bytes: u64, multicast: bool) -> Option<Sent> {
        self.send_through(bytes, multicast, |queue| queue.offer(moment, bytes))
    }

    /// Carries other people's packets, whose drops and losses the counters leave out.
    pub fn uncounted<T>(&mut self, carry: impl FnOnce(&mut Self) -> T) -> T {
        let counted = (self.queue_drops, self.lost);
        let result = carry(self);
        (self.queue_drops, self.lost) = counted;
        result
    }

    /// Sends a packet that queues in a way of its own. `queuing` says when it leaves, unless it is dropped.
    #[inline]
    pub fn send_through(
        &mut self,
        bytes: u64,
        multicast: bool,
        queuing: impl FnOnce(&mut Queue) -> Option<Moment>,
    ) -> Option<Sent> {
        if !self.admits(bytes, multicast) {
            self.lost += 1;
            return None;
        }
        let Some(left) = queuing(&mut self.queue) else {
            self.queue_drops += 1;
            return None;
        };
        let arrives = self.cross(left.at).map(|at| Moment { at, ..left });
        self.lost += u64::from(arrives.is_none());
        Some(Sent { left: left.at, arrives })
    }

    /// When a packet that has `left` the queue comes off the far end, unless it is lost.
    #[inline]
    pub fn cross(&mut self, left: Nanos) -> Option<Nanos> {
        let is_lost = match &mut self.spells {
            Some(spells) => spells.covers(left),
            None => self.loss.loses(&mut self.random),
        };
        if is_lost {
            return None;
        }
        let mut at = left + self.delay;
        if self.jitter > 0 {
            at = self.last_arrival.max(at + self.random.random_range(0..=self.jitter));
            self.last_arrival = at;
        }
        if self.reorder.happens(&mut self.random) {
            at += REORDER_DELAY;
        }
        Some(at)
    }
}

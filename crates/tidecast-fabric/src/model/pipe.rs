//! One direction of a link or line: a queue, a lossy wire and a delay.

use rand::rngs::SmallRng;

use super::loss::{Chance, Loss};
use super::queue::{MIN_RATE_BPS, Queue};
use super::{MILLISECOND, Moment, Nanos};
use crate::change::Conditions;

const REORDER_DELAY: Nanos = 10 * MILLISECOND;

#[derive(Debug)]
pub(super) struct Pipe {
    queue: Queue,
    loss: Loss,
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
    pub fn new(delay: Nanos, reorder: f64, random: SmallRng) -> Self {
        Self {
            queue: Queue::default(),
            loss: Loss::default(),
            reorder: Chance::new(reorder),
            random,
            delay,
            passes_multicast: false,
            passes_unicast: false,
            queue_drops: 0,
            lost: 0,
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
        let stopped = conditions.rate_factor < 1.0 && rate_bps < MIN_RATE_BPS;
        self.passes_multicast = conditions.passes_multicast && !stopped;
        self.passes_unicast = conditions.passes_unicast && !stopped;
    }

    pub fn passes(&self, multicast: bool) -> bool {
        if multicast { self.passes_multicast } else { self.passes_unicast }
    }

    #[inline]
    pub fn send(&mut self, moment: Moment, bytes: u64, multicast: bool) -> Option<Sent> {
        if !self.passes(multicast) {
            self.lost += 1;
            return None;
        }
        let Some(left) = self.queue.offer(moment, bytes) else {
            self.queue_drops += 1;
            return None;
        };
        if self.loss.loses(&mut self.random) {
            self.lost += 1;
            return Some(Sent { left: left.at, arrives: None });
        }
        let delay =
            self.delay + if self.reorder.happens(&mut self.random) { REORDER_DELAY } else { 0 };
        Some(Sent { left: left.at, arrives: Some(Moment { at: left.at + delay, ..left }) })
    }
}

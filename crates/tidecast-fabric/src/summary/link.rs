//! A summarised link: one that has only summarised lines below it, and is a fluid on their thread.
//!
//! The edges' hosts stop at the link above, so they do no more work for 100,000 of these than for one.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::feeds::{Feed, SLICES_KEPT};
use super::neighbours::FluidNeighbours;
use super::tally::SLICE;
use crate::change::{Changes, Conditions};
use crate::model::{Nanos, SECOND, ip_bytes, nanos};
use crate::{Change, ChangeId, Topology};

/// What went down a summarised link, apart from its neighbours' traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkTotals {
    /// In whole IP packets.
    pub multicast_bytes: u64,
    /// The same.
    pub unicast_bytes: u64,
    /// Packets that found its queue full.
    pub queue_drops: u64,
    /// Its busiest second.
    pub peak_bps: u64,
}

/// What a link does to the packets of one slice.
#[derive(Clone, Copy, Debug)]
pub(super) struct Passage {
    /// The share that it delivers.
    pub share: f32,
    pub delay: Nanos,
}

impl Passage {
    pub const FREE: Self = Self { share: 1.0, delay: 0 };
}

pub(super) struct FluidLink {
    rate_bps: f64,
    delay: Nanos,
    buffer: Nanos,
    normal: Conditions,
    changes: Changes,
    conditions: Conditions,
    /// The feeds that it carries, each with how many lines need it.
    flows: Vec<(usize, u32)>,
    neighbours: FluidNeighbours,
    /// The first slice that has not gone through it.
    next_slice: u64,
    /// How long a packet would wait in its queue, in nanoseconds.
    backlog: f64,
    /// The share of packets that last found the queue full.
    overflow: f64,
    /// Unicast since the last slice.
    unicast_bytes: u64,
    /// By slice, while it has flows.
    passages: Vec<Passage>,
    random: SmallRng,
    totals: LinkTotals,
    /// The present second, and its bytes so far.
    second: (u64, u64),
}

impl FluidLink {
    pub fn new(topology: &Topology, index: u32) -> Self {
        let link = &topology.links[index as usize];
        let mut random = SmallRng::seed_from_u64(!topology.seed.rotate_left(32) ^ u64::from(index));
        let normal = Conditions::normal(link.loss, 1.0);
        Self {
            rate_bps: link.rate_bps as f64,
            delay: nanos(link.delay),
            buffer: nanos(link.buffer),
            normal,
            changes: Changes::default(),
            conditions: normal,
            flows: Vec::new(),
            neighbours: FluidNeighbours::new(&link.neighbours, &mut random),
            next_slice: 0,
            backlog: 0.0,
            overflow: 0.0,
            unicast_bytes: 0,
            passages: Vec::new(),
            random,
            totals: LinkTotals::default(),
            second: (0, 0),
        }
    }

    pub fn apply(&mut self, id: ChangeId, change: Change) {
        self.changes.add(id, change);
        self.conditions = self.changes.applied_to(self.normal);
    }

    pub fn undo(&mut self, id: ChangeId) {
        self.changes.remove(id);
        self.conditions = self.changes.applied_to(self.normal);
    }

    /// One more line needs this feed, from the next slice on.
    pub fn add_flow(&mut self, feed: usize) {
        self.passages.resize(SLICES_KEPT, Passage { delay: self.delay, ..Passage::FREE });
        match self.flows.iter_mut().find(|(known, _)| *known == feed) {
            Some((_, lines)) => *lines += 1,
            None => self.flows.push((feed, 1)),
        }
    }

    pub fn remove_flow(&mut self, feed: usize) {
        self.flows.retain_mut(|(known, lines)| {
            *lines -= u32::from(*known == feed);
            *lines > 0
        });
    }

    /// Takes in every slice that begins before `until`.
    pub fn advance(&mut self, until: Nanos, feeds: &[Feed]) {
        let end = until.div_ceil(SLICE);
        self.next_slice = self.next_slice.max(end.saturating_sub(SLICES_KEPT as u64));
        while self.next_slice < end {
            self.step(feeds);
            let is_idle = self.passages.is_empty() && self.neighbours.is_empty();
            self.next_slice =
                if is_idle && self.backlog == 0.0 { end } else { self.next_slice + 1 };
        }
    }

    /// It has had a flow, and has lately taken this slice in.
    pub fn passage(&self, slice: u64) -> Passage {
        self.passages[slice as usize % SLICES_KEPT]
    }

    /// How long a unicast packet takes down the link, if it gets through.
    pub fn down(&mut self, payload: usize) -> Option<Nanos> {
        let delay = self.cross()?;
        self.unicast_bytes += ip_bytes(payload);
        if self.random.random_bool(self.overflow) {
            self.totals.queue_drops += 1;
            return None;
        }
        self.totals.unicast_bytes += ip_bytes(payload);
        Some(delay + self.backlog as Nanos)
    }

    /// The same for one that meets no queue, as on the way up.
    pub fn cross(&mut self) -> Option<Nanos> {
        let is_lost = self.random.random_bool(self.conditions.loss);
        (self.conditions.passes_unicast && !is_lost).then_some(self.delay)
    }

    pub fn totals(&self) -> LinkTotals {
        self.totals
    }

    fn step(&mut self, feeds: &[Feed]) {
        let Conditions { passes_multicast, passes_unicast, rate_factor, loss, .. } =
            self.conditions;
        let (slice, mut packets, mut multicast) = (self.next_slice, 0.0, 0.0);
        for feed in self.flows.iter().map(|&(feed, _)| &feeds[feed]).filter(|_| passes_multicast) {
            let arrived = feed.tally(slice).map_or(0.0, |tally| f64::from(tally.arrived));
            packets += arrived;
            multicast += arrived * feed.packet_bytes;
        }
        let own = multicast + std::mem::take(&mut self.unicast_bytes) as f64;
        let lost = if passes_unicast { self.overflow + loss } else { 1.0 };
        let others = self.neighbours.step(slice * SLICE, self.backlog, lost, &mut self.random);
        let nanos_per_byte = 8.0 * SECOND as f64 / (self.rate_bps * rate_factor).max(1.0);
        let work = (own + others) * nanos_per_byte;
        let (before, backlog) = (self.backlog, (self.backlog + work - SLICE as f64).max(0.0));
        self.backlog = backlog.min(self.buffer as f64);
        self.overflow = if work > 0.0 { ((backlog - self.backlog) / work).min(1.0) } else { 0.0 };

        let queued = 1.0 - self.overflow;
        if let Some(passage) = self.passages.get_mut(slice as usize % SLICES_KEPT) {
            passage.share = (f64::from(passes_multicast) * queued * (1.0 - loss)) as f32;
            passage.delay = self.delay + before.min(self.backlog) as Nanos;
        }
        self.totals.multicast_bytes += (multicast * queued) as u64;
        self.totals.queue_drops += (packets * self.overflow).round() as u64;
        let second = slice * SLICE / SECOND;
        let earlier = if self.second.0 == second { self.second.1 } else { 0 };
        self.second = (second, earlier + (own * queued) as u64);
        self.totals.peak_bps = self.totals.peak_bps.max(8 * self.second.1);
    }
}

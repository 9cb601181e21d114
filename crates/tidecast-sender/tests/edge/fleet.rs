//! Several edges that hear each other's heartbeats, and when each sent which title's channel.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use tidecast_sender::heartbeat::{self, Item};
use tidecast_wire::ids::EdgeId;

use crate::test_shard::TestShard;
use crate::{Edge, LAYERS, TICK, address, room_for};

/// The titles of a busy fleet, each of which has one channel.
pub const CHANNELS: usize = 16;
/// An edge outside the fleet, whose heartbeats say which channels have members.
const AUDIENCE: EdgeId = EdgeId(99);

pub struct Fleet {
    pub shards: Vec<TestShard>,
    /// Edges whose processes don't run.
    pub stopped: BTreeSet<usize>,
    /// Whether a heartbeat gets from one edge to another.
    pub reaches: fn(usize, usize) -> bool,
    /// Each wanted channel's longest time without a packet from any edge.
    pub longest_gaps: Vec<Duration>,
    /// The titles and channels that are wanted, beside the first channel of each of those.
    pub also_wanted: Vec<(u32, u16)>,
    gaps: Vec<Duration>,
}

impl Fleet {
    /// `machines` edges with one idle title. The first `members` are in the fleet, and have been for
    /// a second.
    pub fn new(machines: u16, members: u16) -> Self {
        Self::of((0..machines).map(|me| Edge::numbered(me, members, 1, room_for(8))), 0)
    }

    /// The same with [`CHANNELS`] titles, all of which are wanted.
    pub fn busy(machines: u16, members: u16) -> Self {
        let edge = |me| Edge::numbered(me, members, CHANNELS, room_for(2 * CHANNELS as u64));
        Self::of((0..machines).map(edge), CHANNELS)
    }

    /// These edges, after a second in which so many of their first titles were wanted.
    pub fn of(edges: impl IntoIterator<Item = Edge>, wanted: usize) -> Self {
        let mut fleet = Self {
            shards: edges.into_iter().map(TestShard::of).collect(),
            stopped: BTreeSet::new(),
            reaches: |_, _| true,
            longest_gaps: vec![Duration::ZERO; wanted],
            also_wanted: Vec::new(),
            gaps: vec![Duration::ZERO; wanted],
        };
        fleet.run(1000);
        fleet.longest_gaps.fill(Duration::ZERO);
        fleet
    }

    pub fn edge(&mut self, index: usize) -> &mut Edge {
        &mut self.shards[index].edge
    }

    pub fn set_members(&mut self, members: impl Iterator<Item = u16>) {
        let edges: Vec<_> = members.map(|edge| (EdgeId(edge), address(edge))).collect();
        for shard in &mut self.shards {
            shard.edge.catalogue.edges = edges.iter().copied().collect();
        }
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis / TICK.as_millis() as u64).for_each(|_| self.tick());
    }

    /// The edges that have sent each title's channel in the last 50 ms.
    pub fn senders(&self) -> Vec<Vec<usize>> {
        let sends = |title: usize, edge: &Edge| {
            edge.output.last_sent.get(&title).is_some_and(|at| edge.now - *at < TICK * 5)
        };
        let edges = || self.shards.iter().map(|shard| &shard.edge).enumerate();
        let of = |title| edges().filter(|(_, e)| sends(title, e)).map(|(i, _)| i).collect();
        (0..self.shards[0].edge.catalogue.titles.len()).map(of).collect()
    }

    pub fn channels_of(&self, edge: usize) -> usize {
        self.senders().iter().filter(|senders| senders.contains(&edge)).count()
    }

    pub fn longest_gap(&self) -> Duration {
        self.longest_gaps.iter().copied().max().unwrap()
    }

    fn tick(&mut self) {
        let members =
            |(title, channel)| Item::Members { title, channel, layers: LAYERS.len() as u8 };
        let wanted = (0..self.gaps.len() as u32).map(|title| (title, 0));
        let wanted = wanted.chain(self.also_wanted.iter().copied());
        let demand = heartbeat::encode(&Vec::from_iter(wanted.map(members)));
        for from in 0..self.shards.len() {
            if self.stopped.contains(&from) {
                self.edge(from).now += TICK;
                continue;
            }
            let mut others = (0..self.shards.len()).filter(|other| *other != from).peekable();
            if others.peek().is_none() || others.any(|other| (self.reaches)(other, from)) {
                let edge = self.edge(from);
                demand.iter().for_each(|beat| edge.channel_sender.hear(edge.now, AUDIENCE, beat));
            }
            self.shards[from].tick();
            for beat in std::mem::take(&mut self.edge(from).heartbeats) {
                for to in 0..self.shards.len() {
                    if to != from && !self.stopped.contains(&to) && (self.reaches)(from, to) {
                        let edge = self.edge(to);
                        edge.channel_sender.hear(edge.now, EdgeId(from as u16), &beat);
                    }
                }
            }
        }
        for (title, gap) in self.gaps.iter_mut().enumerate() {
            let sent = |shard: &TestShard| {
                shard.edge.output.last_sent.get(&title) == Some(&shard.edge.now)
            };
            *gap = if self.shards.iter().any(sent) { Duration::ZERO } else { *gap + TICK };
            self.longest_gaps[title] = self.longest_gaps[title].max(*gap);
        }
    }
}

/// The edge whose address this is.
pub fn edge_at(source: IpAddr) -> usize {
    (0..).find(|edge| address(*edge).ip() == source).unwrap().into()
}

//! Several edges that hear each other's heartbeats.

use tidecast_wire::ids::EdgeId;

use crate::test_shard::TestShard;
use crate::{Edge, TICK, room_for};

pub struct Fleet {
    pub shards: Vec<TestShard>,
}

impl Fleet {
    /// `machines` edges, of which the first `members` are in the fleet, and have been for a second.
    pub fn new(machines: u16, members: u16) -> Self {
        let shard = |me| TestShard::of(Edge::numbered(me, members, room_for(8)));
        let mut fleet = Self { shards: (0..machines).map(shard).collect() };
        fleet.run(1000);
        fleet
    }

    pub fn edge(&mut self, index: usize) -> &mut Edge {
        &mut self.shards[index].edge
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis / TICK.as_millis() as u64).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        for from in 0..self.shards.len() {
            self.shards[from].tick();
            for beat in std::mem::take(&mut self.edge(from).heartbeats) {
                for to in (0..self.shards.len()).filter(|to| *to != from) {
                    let edge = self.edge(to);
                    edge.channel_sender.hear(edge.now, EdgeId(from as u16), &beat);
                }
            }
        }
    }
}

//! Which of a channel's layers some member may be using, anywhere in the fleet.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::catalogue::{EPOCH_LENGTH, KEY_LEAD, MAX_LAYERS};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How long a silent edge's members still count. A member whose channel flows is in no hurry to find
/// another edge, so this lasts as long as the keys that it may hold.
const KEYS_LAST: Duration = KEY_LEAD.saturating_add(EPOCH_LENGTH);
/// How long a fallen sender's layers are kept up for members that this edge has never heard of.
const ORPHAN_GRACE: Duration = Duration::from_secs(8);
/// How long a layer runs on after its last member has left.
const LINGER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Audience {
    /// How many layers each edge's members may use, and when it last said so.
    edges: BTreeMap<EdgeId, (u8, Time)>,
    /// For each layer. No layer's time is before that of a higher one.
    wanted_until: [Time; MAX_LAYERS],
}

impl Audience {
    pub fn note_members(&mut self, now: Time, edge: EdgeId, layers: u8) {
        match layers {
            0 => self.edges.remove(&edge),
            _ => self.edges.insert(edge, (layers, now)),
        };
    }

    /// Notes that one of an edge's members has lost its connection.
    pub fn note_abandoned(&mut self, now: Time, edge: EdgeId) {
        if let Some(&(layers, _)) = self.edges.get(&edge) {
            // A member that only lost its connection still has a key.
            self.want(layers, now + EPOCH_LENGTH);
        }
    }

    /// Notes that the sender of so many layers has fallen. Its members may all be on edges that
    /// fell with it, before this one heard of them.
    pub fn note_orphaned(&mut self, now: Time, layers: u8) {
        self.want(layers, now + ORPHAN_GRACE);
    }

    /// Takes what each edge last said as still true, for an edge that hears too little to tell.
    pub fn hold(&mut self, now: Time) {
        self.edges.values_mut().for_each(|(_, heard)| *heard = now);
    }

    /// Forgets the edges that have long been silent, and renews what the others want.
    pub fn review(&mut self, now: Time) {
        self.edges.retain(|_, (_, heard)| now - *heard < KEYS_LAST);
        let most = self.edges.values().map(|(layers, _)| *layers).max();
        self.want(most.unwrap_or(0), now + LINGER);
    }

    /// How many of the channel's first layers should be sent.
    pub fn layers(&self, now: Time) -> u8 {
        self.wanted_until.partition_point(|until| now < *until) as u8
    }

    fn want(&mut self, layers: u8, until: Time) {
        for wanted_until in self.wanted_until.iter_mut().take(layers.into()) {
            *wanted_until = until.max(*wanted_until);
        }
    }
}

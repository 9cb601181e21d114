//! How a link fares, for an operator to see.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;
use tidecast_wire::reception::Obstacle;

use crate::census::Crowd;

/// A link with this many consoles, all missing multicast, ranks as half as bad as a large one.
const FEW_CONSOLES: f64 = 2.0;

/// One link. All but the last three fields count the consoles of every edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// Its name in the map.
    pub name: Name,
    /// Its rate in the map.
    pub rate_bps: u64,
    /// What it can carry now, if the edges have found that to be less.
    #[serde(default)]
    pub room_bps: Option<u64>,
    /// Consoles below it.
    pub consoles: u32,
    /// Those that have lately got most of their bytes from channels.
    pub receiving_multicast: u32,
    /// Those that got most by unicast, though channels were open to them.
    pub missing_multicast: u32,
    /// How many of those blame each obstacle.
    #[serde(default)]
    pub missing_because: BTreeMap<Obstacle, u32>,
    /// Consoles that get their channels through a repeater.
    #[serde(default)]
    pub repeated: u32,
    /// Those on channels at under half of the best rate that they have seen, with more open.
    #[serde(default)]
    pub slowed: u32,
    /// The rate of the channels that have members below it.
    pub multicast_bps: u64,
    /// The rate of the unicast sent down it.
    pub unicast_bps: u64,
    /// The rate at which relays and the map's repeaters send to the consoles below it.
    #[serde(default)]
    pub relay_bps: u64,
    /// The part of that which crosses it, from relays and repeaters above it.
    #[serde(default)]
    pub copies_bps: u64,
    /// Downloads that finished on this edge.
    pub completed: u64,
    /// Downloads that left this edge unfinished, and have not come to any edge since.
    pub failed: u64,
    /// This edge's consoles below it.
    #[serde(default)]
    pub crowd: Crowd,
}

impl LinkStatus {
    /// Joins several edges' lists into one for the fleet, worst first.
    pub fn merge(lists: impl IntoIterator<Item = Vec<Self>>) -> Vec<Self> {
        let mut all: Vec<_> = lists.into_iter().flatten().collect();
        all.sort_by(|a, b| a.name.cmp(&b.name).then(b.consoles.cmp(&a.consoles)));
        all.dedup_by(|other, kept| {
            let same = other.name == kept.name;
            if same {
                // Only the edge at which a brief download ended knows of its load.
                kept.multicast_bps = kept.multicast_bps.max(other.multicast_bps);
                kept.completed += other.completed;
                kept.failed += other.failed;
                kept.crowd.add(&other.crowd);
            }
            same
        });
        Self::sort_worst_first(&mut all);
        all
    }

    /// The rate of all that crosses it.
    pub fn load_bps(&self) -> u64 {
        self.multicast_bps.saturating_add(self.unicast_bps).saturating_add(self.copies_bps)
    }

    /// The share of its room that is in use.
    pub fn fill(&self) -> f64 {
        self.load_bps() as f64 / self.room_bps.unwrap_or(self.rate_bps).max(1) as f64
    }

    /// The consoles that miss multicast, or those that have just ceased to hear it, if they are more.
    pub fn without_multicast(&self) -> u64 {
        self.crowd.silent.min(self.consoles.into()).max(self.missing_multicast.into())
    }

    /// A link with no consoles below it.
    pub fn idle(name: Name, rate_bps: u64, completed: u64, failed: u64) -> Self {
        Self {
            name,
            rate_bps,
            room_bps: None,
            consoles: 0,
            receiving_multicast: 0,
            missing_multicast: 0,
            missing_because: BTreeMap::new(),
            repeated: 0,
            slowed: 0,
            multicast_bps: 0,
            unicast_bps: 0,
            relay_bps: 0,
            copies_bps: 0,
            completed,
            failed,
            crowd: Crowd::default(),
        }
    }

    /// Links with the same trouble, to the nearest percent, go fullest first.
    pub(super) fn sort_worst_first(statuses: &mut [Self]) {
        let key = |status: &Self| (100.0 * status.trouble()).round() + status.fill().min(1.0) / 2.0;
        statuses.sort_by(|a, b| key(b).total_cmp(&key(a)));
    }

    /// The share of its consoles that miss multicast or are slowed.
    fn trouble(&self) -> f64 {
        let troubled = self.without_multicast() as f64 + f64::from(self.slowed);
        troubled / (f64::from(self.consoles) + FEW_CONSOLES)
    }
}

//! How a link fares, for an operator to see.

use std::sync::{Arc, Mutex, Weak};

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;

use super::table::LinkTable;
use crate::shared::lock;

/// A link with this many consoles, all missing multicast, ranks as half as bad as a large one.
const FEW_CONSOLES: f64 = 2.0;

/// Leads to the links of the map that an edge is using.
#[derive(Debug, Default)]
pub struct LiveLinks(Mutex<Weak<LinkTable>>);

impl LiveLinks {
    /// Every link that has had consoles on this edge, worst first.
    pub fn statuses(&self) -> Vec<LinkStatus> {
        let table = lock(&self.0).upgrade();
        table.map(|table| table.statuses()).unwrap_or_default()
    }

    pub(super) fn set(&self, table: &Arc<LinkTable>) {
        *lock(&self.0) = Arc::downgrade(table);
    }
}

/// One link. All but the last two fields count the consoles of every edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// Its name in the map.
    pub name: Name,
    /// Its rate in the map.
    pub rate_bps: u64,
    /// What it is taken to carry now.
    pub estimate_bps: u64,
    /// Consoles below it.
    pub consoles: u32,
    /// Those that got channel packets between their last two reports.
    pub receiving_multicast: u32,
    /// Those that got only unicast, though channels were open to them.
    pub missing_multicast: u32,
    /// The rate of the channels that have members below it.
    pub multicast_bps: u64,
    /// The rate of the unicast sent down it.
    pub unicast_bps: u64,
    /// The share of packets that consoles below it lose, in their homes too.
    pub loss: f32,
    /// Downloads that finished on this edge since the map was set.
    pub completed: u64,
    /// Downloads that left this edge unfinished.
    pub failed: u64,
}

impl LinkStatus {
    /// Joins several edges' lists into one for the fleet, worst first.
    pub fn merge(lists: impl IntoIterator<Item = Vec<Self>>) -> Vec<Self> {
        let mut all: Vec<_> = lists.into_iter().flatten().collect();
        all.sort_by(|a, b| a.name.cmp(&b.name).then(b.consoles.cmp(&a.consoles)));
        all.dedup_by(|other, kept| {
            let same = other.name == kept.name;
            if same {
                kept.completed += other.completed;
                kept.failed += other.failed;
            }
            same
        });
        Self::sort_worst_first(&mut all);
        all
    }

    /// The share of its estimated capacity that is in use.
    pub fn fill(&self) -> f64 {
        (self.multicast_bps as f64 + self.unicast_bps as f64) / self.estimate_bps.max(1) as f64
    }

    /// A link with no consoles below it.
    pub fn idle(name: Name, rate_bps: u64, completed: u64, failed: u64) -> Self {
        Self {
            name,
            rate_bps,
            estimate_bps: rate_bps,
            consoles: 0,
            receiving_multicast: 0,
            missing_multicast: 0,
            multicast_bps: 0,
            unicast_bps: 0,
            loss: 0.0,
            completed,
            failed,
        }
    }

    /// Links with the same trouble, to the nearest percent, go fullest first.
    pub(super) fn sort_worst_first(statuses: &mut [Self]) {
        let key = |status: &Self| (100.0 * status.trouble()).round() + status.fill().min(1.0) / 2.0;
        statuses.sort_by(|a, b| key(b).total_cmp(&key(a)));
    }

    /// The largest of its shares of consoles missing multicast, of packets lost and of rate lacking.
    fn trouble(&self) -> f64 {
        let missing = f64::from(self.missing_multicast) / (f64::from(self.consoles) + FEW_CONSOLES);
        let lacking = 1.0 - self.estimate_bps as f64 / self.rate_bps.max(1) as f64;
        missing.max(lacking).max(self.loss.into())
    }
}

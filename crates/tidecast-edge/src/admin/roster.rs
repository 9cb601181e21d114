//! The fleet's edges as the fleet names them. A folder's list may be older.

use std::collections::BTreeSet;

use tidecast_fleet::Members;
use tidecast_trust::FleetDir;

/// What an edge says of the fleet's members.
#[derive(Clone, Debug, Default)]
pub(super) struct Roster {
    pub members: Members,
    /// Whether a quorum bears it out. Otherwise it may be older than the folder.
    pub is_current: bool,
}

impl Roster {
    /// Has `fleet` list these edges, in memory. Returns whether that changed it.
    pub fn apply_to(&self, fleet: &mut FleetDir) -> bool {
        let Members { edges, removed, .. } = &self.members;
        let news =
            edges.values().filter(|it| self.is_current || it.peer.id >= fleet.next_edge_id());
        let news = Vec::from_iter(news.map(|edge| (edge.peer, edge.serves)));
        // An edge that is being removed counts until it has lost its vote.
        let gone =
            BTreeSet::from_iter(removed.iter().copied().filter(|id| !edges.contains_key(id)));
        fleet.follow_edges(&news, &gone)
    }
}

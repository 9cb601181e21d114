//! What the operator's folder knows of the fleet's edges, which their own disks and configs may not.

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;

use super::FleetDir;
use crate::files::read_toml;
use crate::{EdgeConfig, Peer};

/// The edges that a fleet has, and has had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Its edges.
    pub edges: Vec<Peer>,
    /// Those that have left, and whose folders are still here. One may be started again with a backup.
    pub former: Vec<Peer>,
    /// Every lower ID has been in the fleet.
    pub next_edge_id: EdgeId,
}

impl Roster {
    /// Whether an edge is known to have left. One that was added after the folder was copied has not.
    pub fn has_left(&self, edge: EdgeId) -> bool {
        edge < self.next_edge_id && self.edges.iter().all(|peer| peer.id != edge)
    }
}

impl FleetDir {
    /// The edges that this folder has, and has had.
    pub fn roster(&self) -> Roster {
        let (edges, next_edge_id) = (self.edges().to_vec(), self.next_edge_id());
        let roster = Roster { edges, former: Vec::new(), next_edge_id };
        let as_it_was = |id| {
            let config: EdgeConfig = read_toml(self.edge_config_path(id)).ok()?;
            config.peers.into_iter().find(|peer| peer.id == id)
        };
        let left = (0..next_edge_id.0).map(EdgeId).filter(|id| roster.has_left(*id));
        Roster { former: left.filter_map(as_it_was).collect(), ..roster }
    }
}

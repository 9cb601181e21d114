//! One edge's view of the fleet, for the operator.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{EdgeId, Name};

use crate::error::StrandedTitle;
use crate::format::Format;
use crate::history::entry::ArchiveId;
use crate::history::lists::RestOfList;

/// One edge's view of the fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetStatus {
    /// The edge whose view this is.
    pub edge: EdgeId,
    /// The start of the hash of its history's first entry, in hex.
    pub fleet_id: Option<String>,
    /// The edge that leads, if this one hears it, or is it and hears a quorum.
    pub leader: Option<EdgeId>,
    /// The entry that started its group, if it is in one. It rises with each cold start.
    pub group: Option<u64>,
    /// Rises with each election in that group.
    pub term: u64,
    /// The edges that vote.
    pub voters: Vec<EdgeId>,
    /// Each set of voters of which the fleet needs most, now or once its changes are confirmed.
    #[serde(default)]
    pub voter_sets: BTreeSet<BTreeSet<EdgeId>>,
    /// The voters that are being removed.
    #[serde(default)]
    pub leaving: BTreeSet<EdgeId>,
    /// Whether this edge has its seat in the group. A voter that has restarted has none until it has caught up.
    pub votes: bool,
    /// Whether it has caught up, is sure of the time, and has its seat or is due none.
    pub is_settled: bool,
    /// Whether it only votes, so that no console is sent to it.
    pub only_votes: bool,
    /// Edges that were added, and have yet to be seen with the history.
    pub joining: Vec<EdgeId>,
    /// Every edge of the fleet, and its site.
    #[serde(default)]
    pub sites: Vec<(EdgeId, Option<Name>)>,
    /// The sites whose loss would stop the fleet.
    pub vital_sites: Vec<Name>,
    /// The other edges that answer this one.
    pub reachable: Vec<EdgeId>,
    /// Whether this edge has caught up with a leader of its group.
    pub caught_up: bool,
    /// Whether a quorum has borne its catalogue out in the last two seconds.
    pub current: bool,
    /// What keeps it from being current, in words.
    pub waiting_for: Option<String>,
    /// The key epoch in use. With none, this edge has no lease.
    pub epoch: Option<u64>,
    /// The last entry of the history that it has.
    pub applied: u64,
    /// The format of that history.
    #[serde(default)]
    pub format: Format,
    /// The edges that keep the history from the newest format that this one reads, as they are older or down.
    #[serde(default)]
    pub edges_to_upgrade: Vec<EdgeId>,
    /// The last entry that it knows to be in the archive and in most voters' copies.
    pub confirmed: u64,
    /// Whether its copy counts toward seeding an archive. One that was only filled from other copies may lack
    /// changes that the edge had synced before it lost its disk.
    pub vouches: bool,
    /// The long lists of consoles of which its history has only some parts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unfinished_lists: Vec<RestOfList>,
    /// The titles that were brought back from a lost history, and could not return.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stranded_titles: Vec<StrandedTitle>,
    /// The latest archive that it has heard of.
    pub archive: ArchiveId,
    /// Whether its history is known to be that archive's. A seeding may have put another there.
    #[serde(skip)]
    pub matches_archive: bool,
    /// Why it can't use the archive, while that lasts.
    pub archive_fault: Option<String>,
    /// Why it can't write its copy of the history, while that lasts. No ban rests on that copy meanwhile.
    pub log_fault: Option<String>,
    /// How its wall clock differs from the fleet's, if by much. It goes by the fleet's.
    pub clock_fault: Option<String>,
}

//! What the application can ask of a node, and what it gets back.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::FleetTime;

use crate::archive::Relocation;
use crate::format::Format;
use crate::history::command::Command;
use crate::history::entry::{ArchiveId, Place, Stamp};

/// How long a call waits for a leader or the archive. It outlasts an election, and leaves time to ask another edge.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// What the application can ask of a node.
#[derive(Clone, Debug)]
pub enum Call {
    /// Makes an edit.
    Edit(Stamp, Box<Command>),
    /// Ends once the catalogue shows every change that was in force before the call.
    CatchUp,
    /// Ends once the history has reached this format, and fails if that must wait for the operator.
    Require(Format),
    /// Ends once the edge has synced that it must use no archive below this one.
    LeaveArchive(ArchiveId, Option<Relocation>),
    /// Has an edge with no leader keep the bans in the committed entries that follow a place, for its next group.
    Offer(Place, Vec<Bytes>),
    /// Starts a group without these voters, which the operator has turned off.
    ContinueWithout(BTreeSet<EdgeId>),
}

/// An edit's outcome. Other calls have none.
pub type Answer = Option<Outcome>;

/// What has become of an edit that the fleet took.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// How safe it is.
    pub standing: Standing,
    /// Where it fell.
    pub position: Position,
}

/// How far an edit has got. Most voters have synced it in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It grants access, so it has no effect until the archive has it.
    Waiting,
    /// It has taken effect and outlasts a power cut, but the archive lacks it.
    InForce,
    /// The archive has it too, so it outlasts the loss of every edge's disk.
    Confirmed,
}

/// Where a change fell in the history, and among the epochs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// Its entry.
    pub slot: u64,
    /// Every epoch with this number or a higher one is committed after it.
    pub next_epoch: u64,
    /// When the epoch before that one starts.
    pub last_epoch_start: FleetTime,
    /// How much longer a clone of the fleet may serve without it, if it is a ban. Its command waits for that.
    #[serde(default)]
    pub clones_stop_in: Duration,
}

//! What a replica remembers.

use std::collections::{BTreeSet, VecDeque};

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::error::FeedError;
use super::held::Held;
use super::label::Label;
use super::peers::Peers;
use super::standing::Failure;
use super::turn::{Confirmed, Update};
use super::version::{Numbering, Term, Version};

/// One edge's part in keeping the feed.
#[derive(Clone)]
pub struct Replica {
    pub(super) id: EdgeId,
    pub(super) held: Held,
    pub(super) vouches: bool,
    /// It vouches once it holds this version, which a leader had after this edge started.
    pub(super) vouches_from: Option<Version>,
    pub(super) served: Version,
    pub(super) stored: Summary,
    pub(super) storing: Option<Summary>,
    pub(super) stores_from: Time,
    pub(super) failure: Option<Failure>,
    pub(super) peers: Peers,
    pub(super) fetch: Option<Fetch>,
    /// Numbers fetches and reads.
    pub(super) count: u64,
    pub(super) numbering: Option<Numbering>,
    pub(super) tenure: Option<Tenure>,
}

/// All by which one [`Kept`] differs from another.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Summary {
    pub version: Version,
    pub confirmed: Version,
    pub vouches: bool,
}

#[derive(Clone)]
pub(super) struct Fetch {
    pub number: u64,
    pub edge: EdgeId,
    /// The version that the edge said it had.
    pub version: Version,
    /// What the delivery will build on.
    pub from: Held,
    pub leader: Option<(EdgeId, Term)>,
}

/// An edge's time as the leader of one term.
#[derive(Clone)]
pub(super) struct Tenure {
    pub term: Term,
    /// Only the answers to later questions than this count.
    pub since: u64,
    pub queue: VecDeque<Queued>,
    pub stage: Stage,
}

#[derive(Clone)]
pub(super) struct Queued {
    pub call: u64,
    pub update: Update,
    pub at: Time,
}

#[derive(Clone)]
pub(super) enum Stage {
    /// It asks the others, from this time on.
    Asking(Time),
    /// It waits for the quorum read with this number, which shows that all it has heard of is from earlier terms.
    Checking(u64, Survey),
    Fetching(Survey),
    Open(Box<Open>),
}

/// What most voters have said.
#[derive(Clone)]
pub(super) struct Survey {
    pub latest: Version,
    pub label: Label,
    pub holder: EdgeId,
    /// Whether most voters have stored that version.
    pub is_stored: bool,
    pub witnesses: BTreeSet<EdgeId>,
    pub is_vouched_for: bool,
    pub unheard: BTreeSet<EdgeId>,
}

/// The state of a leader that has the latest feed.
#[derive(Clone, Default)]
pub(super) struct Open {
    /// The last feed that most voters are known to have stored.
    pub confirmed: Option<Held>,
    /// See [`Lead::doubters`](super::Lead::doubters).
    pub doubters: Vec<EdgeId>,
    /// The version that it holds, until that is confirmed.
    pub proposal: Option<Proposal>,
    pub stragglers: Vec<Straggling>,
    /// A copy that has been fetched to fill the gap.
    pub copy: Option<(EdgeId, Held)>,
}

#[derive(Clone)]
pub(super) struct Proposal {
    pub made_at: Time,
    /// The questions that were asked before it.
    pub since: u64,
    /// The quorum read that will confirm it.
    pub read: Option<u64>,
    pub purpose: Purpose,
}

#[derive(Clone)]
pub(super) enum Purpose {
    /// It only has a later version or another label, and any update may replace it.
    Upkeep,
    /// It is a command's update. If that fails, the leader goes back to the feed before it.
    Update { call: u64, before: Option<Box<Held>> },
    /// It takes a failed update back, whose command is told once that is done.
    Undo { call: u64, error: FeedError },
}

/// A command whose update is confirmed, and which waits a moment for the other edges.
#[derive(Clone)]
pub(super) struct Straggling {
    pub call: u64,
    pub since: u64,
    pub until: Time,
    pub outcome: Confirmed,
}

//! What a member of a group holds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::history::entry::{Incarnation, Place};
use crate::node::agreed::{Agreed, Proposal};
use crate::node::message::{Canvass, Holds, Progress, ReadReply};

#[derive(Clone)]
pub struct Member {
    pub group: Place,
    pub incarnation: Incarnation,
    pub entered: Time,
    pub term: u64,
    pub voted_for: Option<Incarnation>,
    pub accepted: Proposal,
    pub applied: Arc<Agreed>,
    /// A proposal and a committed value that wait for the chain to reach them.
    pub offered: Option<Proposal>,
    pub announced: Option<Arc<Agreed>>,
    /// The edge that has the entries for them.
    pub source: Option<EdgeId>,
    pub following: Option<Following>,
    pub progress: Progress,
    /// How far the archive reached when it first heard a leader.
    pub first_stored: Option<u64>,
    pub campaign: Option<Campaign>,
    pub campaign_at: Time,
    /// Whether it has put its campaign off for another's since it last heard a leader.
    pub has_given_way: bool,
    pub reads: Reads,
}

impl Member {
    pub fn note(
        &mut self,
        source: EdgeId,
        proposal: Option<Proposal>,
        committed: Option<Arc<Agreed>>,
    ) {
        self.source = Some(source);
        self.offered =
            self.offered.take().into_iter().chain(proposal).max_by_key(|it| it.agreed.version);
        self.announced =
            self.announced.take().into_iter().chain(committed).max_by_key(|it| it.version);
    }
}

/// The last heartbeat of this term's leader.
#[derive(Clone, Copy)]
pub struct Following {
    pub leader: EdgeId,
    pub round: u64,
    pub heard: Time,
    /// What the leader has been told since.
    pub told: Option<Holds>,
}

#[derive(Clone)]
pub struct Campaign {
    pub canvass: Canvass,
    pub votes: BTreeMap<EdgeId, Incarnation>,
}

#[derive(Clone, Default)]
pub struct Reads {
    pub due: Time,
    /// The term whose leader was last asked.
    pub term: u64,
    /// How much longer than `QUICK` a first round trip may be. It grows until the network can meet it.
    pub tolerance: Duration,
    pub unapplied: VecDeque<ReadReply>,
    /// When this edge asked for the last read that it has applied.
    pub current_at: Option<Time>,
    pub has_caught_up: bool,
}

impl Reads {
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }
}

//! What the feed borrows from the group.

use std::sync::Arc;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::version::Term;
use crate::fleet::Fleet;
use crate::format::Format;
use crate::history::roster::Members;
use crate::history::state::State;
use crate::status::FleetStatus;

/// The slot of a fleet's first `Start`, which follows its genesis.
const FIRST_GROUP: u64 = 2;

/// What a replica knows of its edge and its fleet when it takes an input.
#[derive(Clone, Debug)]
pub struct View {
    /// The boot clock.
    pub now: Time,
    /// Whether the history has reached the format from which edges take a feed.
    pub allows_feed: bool,
    /// If so, the leader that the edge hears or is, and its term.
    pub leader: Option<(EdgeId, Term)>,
    /// The edges, by every committed change.
    pub members: Arc<Members>,
    /// The rule to break, so that the simulation can show that its checks notice.
    pub broken: Option<Rule>,
}

/// A rule that the feed's promises rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A version outranks those of earlier terms, seen or not.
    OrderByTerm,
    /// An update goes beneath those whose commands began later.
    OrderByCommand,
    /// A disk that may have lost something is no witness.
    Vouch,
}

impl View {
    /// That of an edge with this status, which has committed this state.
    pub fn of(status: &FleetStatus, state: &State, now: Time) -> Self {
        let allows_feed = state.format >= Format::V0_7;
        let is_first = state.group.slot == FIRST_GROUP && status.term == 1;
        let term = Term { group: state.start.first_epoch, number: status.term, is_first };
        let leader =
            status.leader.filter(|_| allows_feed && status.group == Some(state.group.slot));
        let (leader, members) = (leader.map(|edge| (edge, term)), state.members.clone());
        Self { now, allows_feed, leader, members, broken: None }
    }
}

impl Fleet {
    /// What this edge's replica of the feed goes by.
    pub fn feed_view(&self) -> View {
        let view = self.node.view.borrow();
        View::of(&view.status, &view.committed, tidecast_net::now())
    }
}

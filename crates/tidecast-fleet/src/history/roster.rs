//! The fleet's edges, and which of them vote.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidecast_trust::Peer;
use tidecast_wire::ids::{EdgeId, Name};

/// The most edges that vote. With nine, any four can be down.
pub const MAX_VOTERS: usize = 9;

/// The fewest of so many edges that are more than half.
pub fn majority(edges: usize) -> usize {
    edges / 2 + 1
}

/// An edge, as the history records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    /// Its ID and addresses.
    pub peer: Peer,
    /// The place whose edges may all fail together.
    pub site: Option<Name>,
    /// Whether consoles are sent to it. If not, it only votes.
    pub serves: bool,
}

impl From<Peer> for Edge {
    fn from(peer: Peer) -> Self {
        Self { peer, site: None, serves: true }
    }
}

/// The edges that vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    /// Those that vote from now on.
    pub new: BTreeSet<EdgeId>,
    /// While the voters change, those that voted before. A quorum then needs most of each set.
    pub old: Option<BTreeSet<EdgeId>>,
}

impl Voters {
    pub(crate) fn of(new: BTreeSet<EdgeId>) -> Self {
        Self { new, old: None }
    }

    /// Whether the edges that `counts` picks are a quorum.
    pub fn is_quorum(&self, counts: impl Fn(EdgeId) -> bool) -> bool {
        self.sets().all(|set| set.iter().filter(|it| counts(**it)).count() >= majority(set.len()))
    }

    /// Whether an edge is in either set.
    pub fn contains(&self, edge: EdgeId) -> bool {
        self.sets().any(|set| set.contains(&edge))
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = &BTreeSet<EdgeId>> {
        self.old.iter().chain([&self.new])
    }
}

/// The edges that a fleet has and has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The present ones. One that was removed stays here until it has lost its vote.
    pub edges: BTreeMap<EdgeId, Edge>,
    /// Those that were added, and have yet to be seen with the history.
    pub joining: BTreeSet<EdgeId>,
    /// Those that were taken out. Their certificates may still be valid, so they are refused by ID.
    pub removed: BTreeSet<EdgeId>,
    /// Those that vote.
    pub voters: Voters,
}

impl Members {
    /// A new fleet's members, with the votes spread evenly over the sites.
    pub fn first(edges: impl IntoIterator<Item = Edge>) -> Self {
        let edges = edges.into_iter().map(|edge| (edge.peer.id, edge)).collect();
        let mut members = Self { edges, ..Self::default() };
        while let Some(better) = members.better_voters(|_| true, |_| false) {
            members.voters = Voters::of(better);
        }
        members
    }

    /// Whether an edge is a member, or was one.
    pub fn knows(&self, edge: EdgeId) -> bool {
        self.edges.contains_key(&edge) || self.removed.contains(&edge)
    }

    /// The named sites that have so many votes that the loss of one would stop the fleet.
    pub fn vital_sites(&self) -> BTreeSet<&Name> {
        let sites = self.edges.values().filter_map(|edge| edge.site.as_ref());
        sites.filter(|site| !self.voters.is_quorum(|edge| self.site(edge) != Some(site))).collect()
    }

    /// The edges that have joined and have not been removed.
    pub(crate) fn settled(&self) -> impl Iterator<Item = &Edge> {
        let is_settled = |id| !self.joining.contains(id) && !self.removed.contains(id);
        self.edges.values().filter(move |edge| is_settled(&edge.peer.id))
    }

    /// The voters that go on when some edges are given up. If none is left but removed ones, other edges get the votes.
    pub(crate) fn voters_without(&self, given_up: &BTreeSet<EdgeId>) -> BTreeSet<EdgeId> {
        let stays = |edge: &EdgeId| !given_up.contains(edge);
        let left = BTreeSet::from_iter(self.voters.sets().flatten().copied().filter(stays));
        match left.is_subset(&self.removed) {
            true => self.settled().map(|it| it.peer.id).filter(stays).take(MAX_VOTERS).collect(),
            false => left,
        }
    }

    /// The voters after one edge has gained a vote, lost one or passed one on, if that improves them.
    ///
    /// A vote goes to an edge that `is_up`, in the site that has the fewest. It comes from an edge that was removed or
    /// `is_dead`, or else from a site that has two more. A dead voter that nobody can replace keeps its vote.
    pub(crate) fn better_voters(
        &self,
        is_up: impl Fn(EdgeId) -> bool,
        is_dead: impl Fn(EdgeId) -> bool,
    ) -> Option<BTreeSet<EdgeId>> {
        let voters = &self.voters.new;
        let votes_beside =
            |edge: &EdgeId| voters.iter().filter(|it| self.site(**it) == self.site(*edge)).count();
        let others = self.settled().map(|edge| edge.peer.id).filter(|id| !voters.contains(id));
        let gains = others.filter(|edge| is_up(*edge)).min_by_key(votes_beside);
        // One that is down goes first, since the voters that are left may need the vote of one that is up.
        let removed = voters.intersection(&self.removed).copied().min_by_key(|it| is_up(*it));
        let loses = match removed {
            Some(removed) => Some(removed),
            None if voters.len() < MAX_VOTERS => gains.map(|_| None)?,
            None => {
                let fewest = votes_beside(&gains?);
                let most = voters.iter().copied().max_by_key(votes_beside);
                let dead = voters.iter().copied().find(|it| is_dead(*it));
                Some(dead.or(most.filter(|most| votes_beside(most) > fewest + 1))?)
            }
        };
        Some(voters.iter().copied().filter(|voter| Some(*voter) != loses).chain(gains).collect())
    }

    fn site(&self, edge: EdgeId) -> Option<&Name> {
        self.edges.get(&edge)?.site.as_ref()
    }
}

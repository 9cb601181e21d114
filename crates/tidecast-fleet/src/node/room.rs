//! Whether the edges have room for an edit. Only the leader judges that, so edits that race can't pass together.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::state::Node;
use crate::archive::ArchiveError;
use crate::error::{Rejection, edge_list};
use crate::history::chain::BadEntry;
use crate::history::memory::{SMALL_EDIT, SpareMemory, footprint};
use crate::history::seal::Flaw;
use crate::history::state::State;
use crate::limits::MAX_REVOKED;

/// A larger one must leave room on a disk for so many more like it, or else so many bytes.
const LEFT_ON_DISK: (u64, u64) = (64, 8 << 20);
/// An edge that has been silent for less may only be busy or restarting, so its room still counts.
const GONE_AFTER: Duration = Duration::from_secs(30);

/// The bytes that an edit adds to the next entry, and those that the entry has so far.
#[derive(Clone, Copy)]
pub(super) struct Growth {
    pub edit: u64,
    pub earlier: u64,
}

impl Node {
    /// Whether the fleet's history needs more memory than this edge has, so that it must stop.
    pub(crate) fn is_outgrown(&self, now: Time) -> bool {
        let lacks_room = |bad: &BadEntry| bad.flaw == Flaw::NoRoom;
        // Until it is current, a later entry may yet let consoles back in.
        let is_final = self.timing().is_current(now)
            || self.room.memory.is_some_and(|memory| self.chain.footprint() > memory.budget());
        let revoked = self.chain.state().catalogue.revoked.len();
        is_final && self.most_borne.is_some_and(|most| revoked > most)
            || self.unreadable.as_ref().is_some_and(lacks_room)
            || matches!(&self.archive.fault, Some((_, ArchiveError::Entry(bad))) if lacks_room(bad))
    }

    /// The limits that the history should note, so that a later leader knows those of edges that are restarting.
    pub(super) fn new_limits(&self, now: Time) -> Vec<(EdgeId, Option<SpareMemory>)> {
        let state = self.chain.state();
        let changed = |edge: &EdgeId| {
            let memory = self.memory_of(*edge, now).filter(|it| it.max_revoked() < MAX_REVOKED);
            (memory != state.limits.get(edge).copied()).then_some((*edge, memory))
        };
        state.members.edges.keys().filter_map(changed).collect()
    }

    /// A limit counts from when its edge has run under it until that edge is gone, so a dead edge blocks nothing.
    fn memory_of(&self, edge: EdgeId, now: Time) -> Option<SpareMemory> {
        let leader = self.leader.as_ref().filter(|it| it.silence(edge, now) < GONE_AFTER)?;
        match leader.ack(edge).filter(|ack| !ack.room.is_starting) {
            Some(ack) => ack.room.memory,
            None => self.chain.state().limits.get(&edge).copied(),
        }
    }

    pub(super) fn check_room(
        &self,
        (before, after): (&State, &State),
        growth: Growth,
        now: Time,
    ) -> Result<(), Rejection> {
        let mut edges = after.members.edges.keys();
        let lack = edges.find_map(|edge| self.lack_of_memory(*edge, (before, after), growth, now));
        lack.or_else(|| self.lack_of_disk(growth, now)).map(Rejection::InWords).map_or(Ok(()), Err)
    }

    /// Each edge holds the whole history, so any one's lack refuses an edit.
    fn lack_of_memory(
        &self,
        edge: EdgeId,
        (before, after): (&State, &State),
        growth: Growth,
        now: Time,
    ) -> Option<String> {
        let (memory, is_large) = (self.memory_of(edge, now)?, growth.edit > SMALL_EDIT);
        let crowd = self.leader.as_ref()?.ack(edge).map_or(0, |ack| ack.room.crowd.min(memory.0));
        let bytes = self.chain.bytes() + growth.earlier;
        let most_footprint = footprint(bytes, before.consoles()).max(memory.budget() - crowd);
        let (were, are) = (before.catalogue.revoked.len(), after.catalogue.revoked.len());
        let most = if is_large { memory.max_revoked() } else { memory.most_borne() };
        let lack = if are > were.max(most) && (is_large || were <= most) {
            format!("room for {most} revoked consoles, and these would pass that")
        } else if is_large && footprint(bytes + growth.edit, after.consoles()) > most_footprint {
            let beside = if crowd > 0 { " while it has so many consoles" } else { "" };
            format!("no room in the fleet's history for so large a change{beside}")
        } else {
            return None;
        };
        Some(format!(
            "the limit on edge {edge}'s memory leaves {lack}. Raise the limit, and restart that edge"
        ))
    }

    /// A minority of full disks stops nothing, like any other fault.
    fn lack_of_disk(&self, Growth { edit, earlier }: Growth, now: Time) -> Option<String> {
        let leader = self.leader.as_ref().filter(|_| edit > SMALL_EDIT)?;
        let members = &self.chain.state().members;
        let needed = earlier + edit + (edit * LEFT_ON_DISK.0).min(LEFT_ON_DISK.1);
        let has_room = |edge: EdgeId| {
            if leader.silence(edge, now) >= GONE_AFTER {
                return None;
            }
            let Some(ack) = leader.ack(edge) else { return Some(true) };
            let unsynced: u64 = self.chain.after(ack.holds.synced).map(|it| it.len() as u64).sum();
            Some(ack.room.disk.is_none_or(|room| room >= unsynced + needed))
        };
        let is_full =
            |edge: &EdgeId| members.voters.contains(*edge) && has_room(*edge) == Some(false);
        let full = Vec::from_iter(members.edges.keys().copied().filter(is_full));
        let is_spared =
            full.is_empty() || members.voters.is_quorum(|it| has_room(it) == Some(true));
        (!is_spared).then(|| {
            format!(
                "too little disk is left on {} for so large a change. Withdraw a title, or free other room there",
                edge_list(&full)
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::cluster::Cluster;

    /// A copy of a leader that has heard all three of its edges.
    async fn leader() -> Node {
        let cluster = Cluster::start(3).await;
        let hears_all = |node: &Node| {
            node.leader.as_ref().is_some_and(|it| (0..3).all(|edge| it.ack(EdgeId(edge)).is_some()))
        };
        loop {
            let node =
                cluster.edge(cluster.settle().await).node.inspect(Node::clone).await.unwrap();
            if hears_all(&node) {
                return node;
            }
        }
    }

    #[tokio::test]
    async fn a_large_edit_must_fit_beside_the_crowd_of_each_edge_that_runs() {
        let (mut node, now, edge) = (leader().await, tidecast_net::now(), EdgeId(2));
        let cases =
            [(0, 0, false), (80, 0, false), (80, 29, false), (80, 30, false), (80, 0, true)];
        let refusals = cases.map(|(crowd, silence, is_starting)| {
            let follower = node.leader.as_mut().unwrap().followers.get_mut(&edge).unwrap();
            follower.heard = Some(now);
            let room = &mut follower.ack.as_mut().unwrap().room;
            (room.memory, room.crowd) = (Some(SpareMemory(100 << 20)), crowd << 20);
            room.is_starting = is_starting;
            let (state, growth) = (node.chain.state(), Growth { edit: 1 << 20, earlier: 50 << 20 });
            let later = now + Duration::from_secs(silence);
            node.lack_of_memory(edge, (state, state), growth, later).is_some()
        });
        assert_eq!(refusals, [false, true, true, false, false]);
    }

    #[tokio::test]
    async fn a_large_edit_is_refused_only_while_most_voters_lack_the_disk_for_it() {
        let mut node = leader().await;
        let now = tidecast_net::now();
        let refusals = [(1, 1 << 20), (2, 1 << 20), (2, 20_000), (3, 100)].map(|(full, edit)| {
            for (edge, follower) in &mut node.leader.as_mut().unwrap().followers {
                follower.heard = Some(now);
                follower.ack.as_mut().unwrap().room.disk = (edge.0 < full).then_some(4 << 20);
            }
            node.lack_of_disk(Growth { edit, earlier: 0 }, now).is_some()
        });
        assert_eq!(refusals, [false, true, false, false]);

        let beside_a_silent_voter = [5, 30].map(|seconds| {
            let later = now + Duration::from_secs(seconds);
            for (edge, follower) in &mut node.leader.as_mut().unwrap().followers {
                follower.heard = Some(if edge.0 == 2 { now } else { later });
                follower.ack.as_mut().unwrap().room.disk = (edge.0 == 0).then_some(0);
            }
            node.lack_of_disk(Growth { edit: 1 << 20, earlier: 0 }, later).is_some()
        });
        assert_eq!(beside_a_silent_voter, [false, true]);
    }
}

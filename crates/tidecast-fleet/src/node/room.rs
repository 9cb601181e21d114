//! Whether the edges have room for an edit. Only the leader judges that, so edits that race can't pass together.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::state::Node;
use crate::archive::ArchiveError;
use crate::error::{Rejection, edge_list};
use crate::history::chain::BadEntry;
use crate::history::memory::{SpareMemory, footprint};
use crate::history::seal::Flaw;
use crate::history::state::State;
use crate::limits::MAX_REVOKED;

/// No edit of up to this many bytes is refused for its size, so that the operator can always make room.
const SMALL_EDIT: u64 = 2048;
/// A larger one must leave room on a disk for so many more like it, or else so many bytes.
const LEFT_ON_DISK: (u64, u64) = (64, 8 << 20);
/// A voter that has been silent for less may only be busy, so its disk still counts.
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
        let Some(memory) = self.room.memory else { return false };
        let lacks_room = |bad: &BadEntry| bad.flaw == Flaw::NoRoom;
        // Until it is current, a later entry may yet let consoles back in.
        let state = self.chain.state();
        let is_final = self.timing().is_current(now)
            || footprint(self.chain.bytes(), state.consoles()) > memory.budget();
        is_final && state.catalogue.revoked.len() > memory.max_revoked()
            || self.unreadable.as_ref().is_some_and(lacks_room)
            || matches!(&self.archive.fault, Some((_, ArchiveError::Entry(bad))) if lacks_room(bad))
    }

    /// The limits that the history should note, so that later leaders know those of edges that are down.
    pub(super) fn new_limits(&self) -> Vec<(EdgeId, Option<SpareMemory>)> {
        let state = self.chain.state();
        let changed = |edge: &EdgeId| {
            let memory = self.leader.as_ref()?.ack(*edge)?.room.memory;
            let memory = memory.filter(|it| it.max_revoked() < MAX_REVOKED);
            (memory != state.limits.get(edge).copied()).then_some((*edge, memory))
        };
        state.members.edges.keys().filter_map(changed).collect()
    }

    pub(super) fn check_room(
        &self,
        (before, after): (&State, &State),
        growth: Growth,
        now: Time,
    ) -> Result<(), Rejection> {
        let lack = self.lack_of_memory(before, after, growth);
        lack.or_else(|| self.lack_of_disk(growth, now)).map(Rejection::NoRoom).map_or(Ok(()), Err)
    }

    /// Each edge holds the whole history, so the smallest decides.
    fn lack_of_memory(&self, before: &State, after: &State, growth: Growth) -> Option<String> {
        let leader = self.leader.as_ref()?;
        let limit = |edge: &EdgeId| {
            let noted = after.limits.get(edge).copied();
            Some((leader.ack(*edge).map_or(noted, |ack| ack.room.memory)?, *edge))
        };
        let (memory, edge) = after.members.edges.keys().filter_map(limit).min()?;
        let (most, bytes) = (memory.max_revoked(), self.chain.bytes() + growth.earlier);
        let most_footprint = footprint(bytes, before.consoles()).max(memory.budget());
        let lack = if after.catalogue.revoked.len() > before.catalogue.revoked.len().max(most) {
            format!("room for {most} revoked consoles, and these would pass that")
        } else if growth.edit > SMALL_EDIT
            && footprint(bytes + growth.edit, after.consoles()) > most_footprint
        {
            "no room in the fleet's history for so large a change".to_owned()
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

    #[tokio::test]
    async fn a_large_edit_is_refused_only_while_most_voters_lack_the_disk_for_it() {
        let cluster = Cluster::start(3).await;
        let hears_all = |node: &Node| {
            node.leader.as_ref().is_some_and(|it| (0..3).all(|edge| it.ack(EdgeId(edge)).is_some()))
        };
        let mut node = loop {
            let node =
                cluster.edge(cluster.settle().await).node.inspect(Node::clone).await.unwrap();
            if hears_all(&node) {
                break node;
            }
        };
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

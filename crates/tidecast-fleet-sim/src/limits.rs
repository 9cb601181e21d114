//! Keeping harm to both the archive and the disks within the stated limits: one of them must keep each change.

use tidecast_fleet::node::Node;
use tidecast_fleet::{Chain, Place};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::cluster::Cluster;
use crate::faults::{Episode, Fault};

#[derive(Default)]
pub struct Limits {
    /// The archive's last entry before each harm. An answer that was on its way may still confirm it.
    once_archived: Vec<Place>,
    /// Whether the present voters must stay in reach until the archive is whole again.
    needs_reach: bool,
    /// Whether the last harm left a change with fewer than most voters, and not in the archive.
    pub rests_on_a_minority: bool,
}

impl Limits {
    /// Whether a fault would leave every confirmed entry in the archive, in the copies of most voters, or in one that is in reach.
    pub fn allow(
        &mut self,
        fault: Fault,
        victims: &[usize],
        confirmed: Place,
        episodes: &[Episode],
        cluster: &Cluster,
    ) -> bool {
        self.needs_reach = self.needs_reach && !cluster.archived().contains(confirmed);
        if self.needs_reach && !leaves_edges_in_reach(fault) {
            return false;
        }
        if !fault.harms_disks() && !fault.harms_archive() {
            return true;
        }
        let archived = cluster.archived();
        self.once_archived.extend(fault.harms_archive().then(|| archived.head()));
        self.once_archived.retain(|entry| entry.slot > confirmed.slot);
        let has_all = |chain: &Chain| {
            self.once_archived.iter().chain([&confirmed]).all(|it| chain.contains(*it))
        };
        if fault.harms_disks() && has_all(&archived) && archived.head().slot > 0 {
            return true;
        }
        let spared = (0..cluster.machines.len()).filter(|index| {
            // What a failed write left behind is cut off when it is tried again.
            let process = cluster.machines[*index].process.as_ref();
            process.is_none_or(|it| it.node.status(Time::default()).log_fault.is_none())
                && !(fault.harms_disks() && victims.contains(index))
        });
        let keeps = |node: &Node| has_all(node.chain()) && node.status(Time::default()).vouches;
        let keepers = Vec::from_iter(
            spared.map(|it| (it, cluster.node_from_disk(it))).filter(|it| keeps(&it.1)),
        );
        let is_keeper =
            |edge: EdgeId| keepers.iter().any(|(it, _)| cluster.machines[*it].edge == edge);
        let is_quorum = |node: &Node| node.chain().state().members.voters.is_quorum(is_keeper);
        let are_most = keepers.iter().all(|(_, node)| is_quorum(node));
        // Fewer will do for a start, but not for seeding, so the other copies must count.
        let vouches = |index| cluster.node_from_disk(index).status(Time::default()).vouches;
        let will_do = matches!(fault, Fault::OldArchive | Fault::OldDisks)
            && (0..cluster.machines.len()).all(vouches);
        if keepers.is_empty() || !(are_most || will_do) {
            return false;
        }
        // Former voters would start from an old archive, unless an edge that has the entries answers them.
        let nodes = (0..cluster.machines.len()).map(|index| cluster.node_from_disk(index));
        let former = nodes
            .filter(|node| node.chain().head().slot > 0)
            .map(|node| node.chain().state().members.voters.clone())
            .filter(|voters| voters.is_quorum(|edge| !is_keeper(edge)));
        let former = Vec::from_iter(former);
        let answers = |(index, _): &(usize, Node)| cluster.machines[*index].running().is_some();
        let needs_reach = !former.is_empty() || !are_most;
        let is_allowed = !needs_reach
            || keepers.iter().all(answers)
                && episodes.iter().map(|it| it.fault).chain([fault]).all(leaves_edges_in_reach);
        self.needs_reach |= is_allowed && needs_reach;
        if is_allowed {
            self.rests_on_a_minority = !are_most;
        }
        is_allowed
    }
}

fn leaves_edges_in_reach(fault: Fault) -> bool {
    use Fault::*;
    matches!(fault, OldArchive | OldDisks | EmptyDisks | DamagedDisks | AddEdge)
}

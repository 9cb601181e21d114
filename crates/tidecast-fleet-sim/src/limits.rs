//! Keeping harm to both the archive and the disks within the stated limits: one of them must keep each change.

use tidecast_fleet::node::Node;
use tidecast_fleet::{Chain, Place};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::cluster::Cluster;
use crate::faults::Fault;

#[derive(Default)]
pub struct Limits {
    /// The archive's last entry before each harm. An answer that was on its way may still confirm it.
    once_archived: Vec<Place>,
}

impl Limits {
    /// Whether a fault would leave every confirmed entry in the archive, or in the copies of most voters.
    pub fn allow(
        &mut self,
        fault: Fault,
        victims: &[usize],
        confirmed: Place,
        cluster: &Cluster,
    ) -> bool {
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
        // Edges that don't know that they have lost their votes would start from an old archive,
        // as soon as a later fault put the present voters out of their reach.
        let follows_former_voters = |index: usize| {
            let node = cluster.node_from_disk(index);
            node.chain().head().slot > 0
                && node.chain().state().members.voters.is_quorum(|edge| !is_keeper(edge))
        };
        !keepers.is_empty()
            && !(0..cluster.machines.len()).any(follows_former_voters)
            && keepers
                .iter()
                .all(|(_, node)| node.chain().state().members.voters.is_quorum(is_keeper))
    }
}

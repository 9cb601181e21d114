//! Keeping harm to both the archive and the disks within the stated limits: one of them must keep each change.

use tidecast_fleet::node::Node;
use tidecast_fleet::{Chain, Place};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::cluster::Cluster;
use crate::faults::{Backup, Episode, Fault};

#[derive(Default)]
pub struct Limits {
    /// The archive's last entry before each harm. An answer that was on its way may still confirm it.
    once_archived: Vec<Place>,
    /// A machine that has every change, and must stay in reach until the archive is whole again.
    witness: Option<usize>,
    /// A change that the last harm left with fewer than most voters, and not in the archive.
    exposed: Option<Place>,
}

impl Limits {
    /// Whether that change is still in no quorum's copies, so that seeding takes `--give-up-later-changes`.
    pub fn rests_on_a_minority(&self, cluster: &Cluster) -> bool {
        let Some(change) = self.exposed else { return false };
        let keepers = || cluster.running().filter(|it| cluster.node(*it).chain().contains(change));
        let counts = |edge| {
            keepers().any(|it| cluster.machines[it].edge == edge && cluster.status(it).vouches)
        };
        !keepers().all(|it| cluster.node(it).chain().state().members.voters.is_quorum(counts))
    }

    /// Whether a fault would leave every confirmed entry in the archive, in the copies of most voters, or in one that is in reach.
    pub fn allow(
        &mut self,
        (fault, victims): (Fault, &[usize]),
        backups: &[Backup],
        confirmed: Place,
        episodes: &[Episode],
        cluster: &Cluster,
    ) -> bool {
        if self.witness.take_if(|_| cluster.archived().contains(confirmed)).is_some() {
            self.exposed = None;
        }
        if self.witness.is_some() && may_hide_any_edge(fault) {
            return false;
        }
        if !fault.harms_disks() && !fault.harms_archive() {
            let stops = matches!(
                fault,
                Fault::Crash
                    | Fault::ArchivesSiteDown
                    | Fault::Upgrade
                    | Fault::Downgrade
                    | Fault::Pause
                    | Fault::Suspend
                    | Fault::StoppedClocks
            );
            return self.witness.is_none_or(|it| !(stops && victims.contains(&it)));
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
        let copies =
            (0..cluster.machines.len()).map(|it| cluster.node_from_disk(it).chain().clone());
        let backup = Backup::next(backups, cluster);
        let former = copies
            .chain(Backup::histories_after(backup, (fault, victims), cluster))
            .filter(|chain| chain.head().slot > 0)
            .map(|chain| chain.state().members.voters.clone())
            .filter(|voters| voters.is_quorum(|edge| !is_keeper(edge)));
        let former = Vec::from_iter(former);
        let answers = |(index, _): &(usize, Node)| cluster.machines[*index].running().is_some();
        let needs_reach = !former.is_empty() || !are_most;
        let witness = keepers.iter().find(|it| answers(it)).map(|it| it.0);
        let may_be_hidden =
            episodes.iter().map(|it| it.fault).chain([fault]).any(may_hide_any_edge);
        if needs_reach && (witness.is_none() || may_be_hidden) {
            return false;
        }
        self.witness = witness.filter(|_| needs_reach);
        self.exposed = (!are_most).then_some(confirmed);
        true
    }
}

fn may_hide_any_edge(fault: Fault) -> bool {
    use Fault::*;
    matches!(fault, Partition | OneWayCut | Shatter | BadNetwork | PowerCut)
}

//! Runs that begin as a fleet of the last release, whose edges are upgraded and put back among the other faults.

use std::collections::BTreeSet;

use tidecast_fleet::Format;
use tidecast_wire::ids::EdgeId;

use crate::checks::Breach;
use crate::cluster::Cluster;

/// The format of the last release.
pub const OLD: Format = Format::V0_6;

#[derive(Default)]
pub struct Upgrade {
    /// The edges that have run no other build than the old one.
    untouched: BTreeSet<EdgeId>,
}

impl Upgrade {
    /// Gives every machine the old build.
    pub fn begin(cluster: &mut Cluster) -> Self {
        cluster.machines.iter_mut().for_each(|machine| machine.reads = OLD);
        Self { untouched: cluster.machines.iter().map(|machine| machine.edge).collect() }
    }

    pub fn look(&mut self, cluster: &Cluster) -> Result<(), Breach> {
        for index in cluster.running().filter(|it| cluster.node(*it).chain().reads() > OLD) {
            self.untouched.remove(&cluster.machines[index].edge);
        }
        for node in cluster.running().map(|index| cluster.node(index)) {
            let state = node.chain().state();
            let stranded = self.untouched.iter().find(|it| state.members.edges.contains_key(it));
            if let Some(edge) = stranded.filter(|_| state.format > OLD) {
                return Err(Breach::EarlyFormat(*edge));
            }
        }
        Ok(())
    }
}

/// Restarts with the new build each of the fleet's machines that does not run it.
pub fn finish(cluster: &mut Cluster) {
    for index in 0..cluster.machines.len() {
        let machine = &mut cluster.machines[index];
        let running = machine.process.as_ref().map(|process| process.node.chain().reads());
        machine.reads = Format::NEWEST;
        if machine.fleet == 0 && running != Some(Format::NEWEST) {
            cluster.stop(index);
            cluster.start(index);
        }
    }
}

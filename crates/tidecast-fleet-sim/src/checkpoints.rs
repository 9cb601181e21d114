//! Checkpoints that are stored at any time, harmed and mixed up. None may change what a disk gives.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::checks::{Breach, Checks};
use crate::cluster::Cluster;

/// The chance in each tick that something happens to one machine's checkpoint.
const RATE: f64 = 0.03;

pub struct Checkpoints {
    rng: SmallRng,
    /// Every one so far, of whichever history.
    stored: Vec<Bytes>,
    /// How many disks have been read from their checkpoints on.
    pub used: u64,
}

impl Checkpoints {
    pub fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed.rotate_left(32)), stored: Vec::new(), used: 0 }
    }

    pub fn step(&mut self, cluster: &mut Cluster, checks: &Checks) -> Result<(), Breach> {
        if !self.rng.random_bool(RATE) {
            return Ok(());
        }
        let index = self.rng.random_range(0..cluster.machines.len());
        match self.rng.random_range(0..10) {
            0 => {
                let mut bytes = cluster.machines[index].disk.checkpoint.to_vec();
                let at = self.rng.random_range(0..=bytes.len());
                bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1);
                cluster.machines[index].disk.checkpoint = bytes.into();
            }
            1 => {
                let other = self.stored.choose(&mut self.rng).cloned();
                cluster.machines[index].disk.checkpoint = other.unwrap_or_default();
            }
            2..=3 => return self.check(index, cluster, checks),
            _ if cluster.store_checkpoint(index) => {
                self.stored.push(cluster.machines[index].disk.checkpoint.clone());
            }
            _ => {}
        }
        Ok(())
    }

    /// Starts one node from a machine's disk, and another from the same without its checkpoint.
    pub fn check(
        &mut self,
        index: usize,
        cluster: &Cluster,
        checks: &Checks,
    ) -> Result<(), Breach> {
        let (edge, mut disk) = (cluster.machines[index].edge, cluster.machines[index].disk.clone());
        let resumed = cluster.node_with(edge, disk.clone());
        if resumed.chain().checkpointed() == 0 {
            return Ok(());
        }
        disk.checkpoint.clear();
        let replayed = cluster.node_with(edge, disk);
        let live = cluster.machines[index].running().map(|node| node.chain().state());
        let live = live.filter(|state| state.head == replayed.chain().head());
        let last = resumed.chain().place(resumed.chain().checkpointed());
        let is_same = last.is_some_and(|entry| checks.is_confirmed(entry))
            && resumed.chain().state() == replayed.chain().state()
            && live.is_none_or(|state| state == replayed.chain().state())
            && resumed.status(cluster.now).vouches == replayed.status(cluster.now).vouches;
        self.used += 1;
        is_same.then_some(()).ok_or(Breach::FalseCheckpoint(index))
    }
}

//! Which cores an edge's process may run on.
//!
//! A confined edge that shared its cores with the crowd would get far less than those cores. So the lab sets them
//! aside for the whole run, and keeps itself and all else that it starts on the rest.

use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidecast_report::Scenario;
use tidecast_report::scenario::{Action, EdgeChoice, Event, Target};

/// On fewer cores than this, the crowd and the fabric would fall behind, which is worse than sharing.
const LEAST_FOR_THE_REST: usize = 2;

/// This host's cores, divided between its confined edges and all else.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Cores {
    for_confined: Vec<usize>,
    for_the_rest: Vec<usize>,
}

impl Cores {
    /// Moves the lab off the cores to which a scenario may confine these edges. Call it before any child starts.
    pub fn set_aside(scenario: &Scenario, edges: &[u16]) -> io::Result<Self> {
        let own = sched_getaffinity(None)?;
        let own = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| own.is_set(core)));
        let wanted = scenario.events.iter().filter_map(|event| cores_for(event, edges)).max();
        let cores = Self::divide(&own, wanted.unwrap_or(0));
        if cores.for_the_rest != own {
            keep_on(getpid(), &cores.for_the_rest)?;
        }
        Ok(cores)
    }

    /// Whether the host has too few for confined edges to have their own.
    pub fn are_shared(&self) -> bool {
        self.for_confined.iter().any(|core| self.for_the_rest.contains(core))
    }

    /// Confines a process to so many cores, or puts it back with the rest.
    pub(super) fn confine(&self, process: Pid, cores: Option<usize>) -> io::Result<()> {
        let first = |count: usize| &self.for_confined[..count.min(self.for_confined.len())];
        keep_on(process, cores.map_or(&self.for_the_rest[..], first))
    }

    fn divide(own: &[usize], wanted: usize) -> Self {
        let (first, others) = own.split_at(wanted.min(own.len()));
        let rest = if others.len() >= LEAST_FOR_THE_REST { others } else { own };
        Self { for_confined: first.into(), for_the_rest: rest.into() }
    }
}

/// The cores to which an event confines edges, if it may hit any of these.
fn cores_for(event: &Event, edges: &[u16]) -> Option<usize> {
    let Action::Confine { cores } = event.action else { return None };
    let may_hit = |edge| match &event.target {
        Target::Edge(EdgeChoice::Listed(listed)) => listed.contains(edge),
        _ => true,
    };
    edges.iter().any(may_hit).then_some(cores.into())
}

fn keep_on(process: Pid, cores: &[usize]) -> io::Result<()> {
    let mut allowed = CpuSet::new();
    cores.iter().for_each(|&core| allowed.set(core));
    for thread in fs::read_dir(format!("/proc/{}/task", process.as_raw_pid()))? {
        let id = thread?.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        match sched_setaffinity(Some(id.ok_or(io::ErrorKind::InvalidData)?), &allowed) {
            // The thread has just ended.
            Err(Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn confined_edges_have_their_own_cores_if_that_leaves_two() {
        let apart = Cores::divide(&[4, 5, 8, 9], 2);
        assert_eq!(apart, Cores { for_confined: vec![4, 5], for_the_rest: vec![8, 9] });
        let shared = Cores::divide(&[4, 5], 1);
        assert_eq!(shared, Cores { for_confined: vec![4], for_the_rest: vec![4, 5] });
        let others = [Cores::divide(&[4], 0), Cores::divide(&[4, 5, 6], 9)];
        assert_eq!([&apart, &shared].map(Cores::are_shared), [false, true]);
        assert_eq!(others.each_ref().map(Cores::are_shared), [false, true]);
    }
}

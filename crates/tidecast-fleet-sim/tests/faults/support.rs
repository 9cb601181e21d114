use std::time::Duration;

pub use tidecast_fleet::node::{Call, Input, Rule};
pub use tidecast_fleet::{Edge, Edit, Error, Rejection, Standing};
use tidecast_fleet::{Genesis, Members};
pub use tidecast_fleet_sim::{Access, Cluster, Disk, edge};
pub use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How many seconds an edge that has just started listens before it founds a group.
pub const LISTENS: f64 = 2.5;

pub fn s(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub fn revoke(console: &str) -> Edit {
    Edit::Revoke(vec![console.parse().unwrap()])
}

pub fn unrevoke(console: &str) -> Edit {
    Edit::Unrevoke(vec![console.parse().unwrap()])
}

pub fn publish(title: &str) -> Edit {
    Access::Listing(title.parse().unwrap()).grant()
}

pub fn withdraw(title: &str) -> Edit {
    Edit::Withdraw(title.parse().unwrap())
}

/// A fleet that serves.
pub fn fleet(edges: usize) -> Cluster {
    fleet_of(1, (0..edges).map(edge))
}

pub fn fleet_of(seed: u64, edges: impl Iterator<Item = Edge>) -> Cluster {
    let genesis = Genesis { members: Members::first(edges), ..Genesis::default() };
    let mut fleet = Cluster::new(seed, genesis, Time(s(1000.0)));
    fleet.start_all();
    fleet.settle();
    fleet
}

pub trait Script {
    /// Every running edge must serve within 10 s.
    fn settle(&mut self);
    fn confirm(&mut self, edit: Edit);
    fn is_revoked(&self, index: usize, console: &str) -> bool;
    /// The fleet must settle with the console revoked on every edge that serves.
    fn keeps_out(&mut self, console: &str);
    /// The leader, and then the other machines.
    fn roles<const N: usize>(&self) -> [usize; N];
    fn isolate(&mut self, some: &[usize]);
    fn restart_with(&mut self, index: usize, disk: Disk);
    fn restart(&mut self, index: usize);
    /// Lets time pass, in all of which a condition must hold.
    fn holds_for(&mut self, seconds: f64, holds: impl Fn(&Self) -> bool);
    fn epoch(&self, index: usize) -> u64;
}

impl Script for Cluster {
    #[track_caller]
    fn settle(&mut self) {
        let is_settled = self.run_until(s(10.0), Self::is_settled);
        assert!(is_settled, "{:#?}", Vec::from_iter(self.running().map(|it| self.status(it))));
    }

    #[track_caller]
    fn confirm(&mut self, edit: Edit) {
        assert!(self.run_until(s(10.0), |it| it.leader().is_some_and(|leader| it.serves(leader))));
        assert_eq!(self.edit(self.leader().unwrap(), edit).unwrap().standing, Standing::Confirmed);
    }

    fn is_revoked(&self, index: usize, console: &str) -> bool {
        self.node(index).catalogue().revoked.contains(&console.parse().unwrap())
    }

    #[track_caller]
    fn keeps_out(&mut self, console: &str) {
        self.holds_for(10.0, |fleet| {
            fleet.running().all(|it| !fleet.serves(it) || fleet.is_revoked(it, console))
        });
        assert!(
            self.is_settled(),
            "{:#?}",
            Vec::from_iter(self.running().map(|it| self.status(it)))
        );
    }

    fn roles<const N: usize>(&self) -> [usize; N] {
        let mut all = std::array::from_fn(|index| index);
        all.sort_by_key(|index| Some(*index) != self.leader());
        all
    }

    fn isolate(&mut self, some: &[usize]) {
        let others = Vec::from_iter((0..self.machines.len()).filter(|it| !some.contains(it)));
        self.network.cut(some, &others);
    }

    fn restart_with(&mut self, index: usize, disk: Disk) {
        self.stop(index);
        self.machines[index].disk = disk;
        self.start(index);
    }

    fn restart(&mut self, index: usize) {
        self.stop(index);
        self.start(index);
    }

    #[track_caller]
    fn holds_for(&mut self, seconds: f64, holds: impl Fn(&Self) -> bool) {
        let began = self.now;
        assert!(
            !self.run_until(s(seconds), |it| !holds(it)),
            "it failed after {:?}",
            self.now - began
        );
    }

    fn epoch(&self, index: usize) -> u64 {
        self.machines[index].lease(self.now).unwrap().sequence
    }
}

//! The feed of addresses through single faults. Each command puts its homes on a link that is named by its number.

use tidecast_fleet::feed::{FeedError, Rule};
use tidecast_fleet_sim::{Breach, Feeds};

use crate::support::*;

/// A fleet whose feed has six homes on link 0.
struct Fed {
    fleet: Cluster,
    feeds: Feeds,
}

impl Fed {
    fn new(edges: usize) -> Self {
        let mut fed = Self { fleet: fleet(edges), feeds: Feeds::steady() };
        fed.update(None);
        fed
    }

    #[track_caller]
    fn wait(&mut self, seconds: f64, holds: impl Fn(&Feeds, &Cluster) -> bool) {
        assert!(self.feeds.run_until(&mut self.fleet, s(seconds), holds).unwrap());
    }

    fn pass(&mut self, seconds: f64) {
        self.feeds.run_until(&mut self.fleet, s(seconds), |_, _| false).unwrap();
    }

    /// Moves a home, or with none sends a whole feed. Returns the link, once that is confirmed.
    #[track_caller]
    fn update(&mut self, home: Option<usize>) -> usize {
        let before = self.feeds.confirmed();
        let link = self.feeds.begin_update(home.map(|it| vec![it]), &self.fleet);
        self.wait(15.0, |feeds, _| feeds.confirmed() > before);
        link
    }

    /// Begins a whole feed, and returns the leader once that alone has stored it.
    fn strand_whole_feed(&mut self) -> usize {
        let (leader, link) =
            (self.fleet.leader().unwrap(), self.feeds.begin_update(None, &self.fleet));
        self.wait(5.0, |_, fleet| Feeds::stored(fleet, leader)[0] == Some(link));
        assert!(
            self.fleet
                .running()
                .all(|it| it == leader || Feeds::stored(&self.fleet, it)[0] != Some(link))
        );
        leader
    }

    fn find(&mut self) -> Result<[usize; 6], FeedError> {
        Ok(self.feeds.find(&mut self.fleet).unwrap()?.map(|link| link.expect("a home is lost")))
    }

    /// Every running edge must come to serve by these links, and a read must give them.
    #[track_caller]
    fn ends_with(&mut self, links: [usize; 6]) {
        self.pass(12.0);
        assert_eq!(self.find(), Ok(links));
        for index in self.fleet.running() {
            assert_eq!(Feeds::served(&self.fleet, index), Some(links.map(Some)), "machine {index}");
        }
    }

    /// Only machines 0 and 1 get a change. Then the power fails, and 0 and 2 start, with this disk in 0.
    fn lose_a_disk(&mut self, disk: Disk) -> usize {
        self.fleet.stop(2);
        let link = self.update(Some(0));
        self.pass(1.0);
        self.fleet.stop_all();
        self.fleet.machines[0].disk = disk;
        [0, 2].into_iter().for_each(|it| self.fleet.start(it));
        link
    }
}

#[test]
fn a_whole_feed_that_only_a_dead_leader_has_undoes_no_later_change() {
    for has_power_cut in [false, true] {
        let mut fed = Fed::new(3);
        let leader = fed.strand_whole_feed();
        fed.feeds.kill_commands();
        if has_power_cut {
            (0..3).for_each(|it| fed.fleet.restart(it));
        }
        fed.fleet.stop(leader);
        let moved = fed.update(Some(0));
        fed.fleet.start(leader);
        fed.ends_with([moved, 0, 0, 0, 0, 0]);
    }
}

#[test]
fn a_whole_feed_that_is_sent_again_goes_beneath_all_that_began_later() {
    for home in [None, Some(3)] {
        let mut fed = Fed::new(3);
        let leader = fed.strand_whole_feed();
        fed.fleet.pause(leader);
        let later = fed.update(home);
        assert!(!fed.feeds.is_idle(), "the first command has yet to try again");
        fed.wait(20.0, |feeds, _| feeds.confirmed() == 3);
        fed.fleet.resume(leader);
        fed.ends_with(if home.is_some() { [1, 1, 1, later, 1, 1] } else { [later; 6] });
    }
}

#[test]
fn a_leader_that_wakes_with_a_change_in_hand_undoes_nothing() {
    let mut fed = Fed::new(3);
    let leader = fed.fleet.leader().unwrap();
    fed.feeds.begin_update(Some(vec![0]), &fed.fleet);
    fed.wait(5.0, |feeds, _| feeds.has_sent_all());
    fed.fleet.pause(leader);
    fed.wait(20.0, |feeds, _| feeds.is_idle());
    let latest = fed.update(Some(0));
    fed.fleet.resume(leader);
    fed.ends_with([latest, 0, 0, 0, 0, 0]);
}

#[test]
fn changes_go_on_after_a_lost_disk_and_an_absent_edge_brings_back_what_only_it_has() {
    let mut fed = Fed::new(3);
    let first = fed.lose_a_disk(Disk::default());
    let second = fed.update(Some(1));
    assert_eq!(fed.find(), Err(FeedError::InDoubt(vec![EdgeId(1)])));
    [0, 2].into_iter().for_each(|it| fed.fleet.restart(it));
    let third = fed.update(Some(2));
    fed.fleet.start(1);
    fed.ends_with([first, second, third, 0, 0, 0]);
}

#[test]
fn a_fleet_that_trusted_an_empty_disk_would_answer_wrongly() {
    let mut fed = Fed::new(3);
    fed.feeds.broken = Some(Rule::Vouch);
    fed.lose_a_disk(Disk::default());
    assert!(matches!(fed.feeds.find(&mut fed.fleet), Err(Breach::LostFeed(_))));
}

#[test]
fn an_absent_edge_also_brings_back_a_change_after_a_disk_has_gone_back_unseen() {
    let mut fed = Fed::new(3);
    fed.pass(1.0);
    let first = fed.lose_a_disk(fed.fleet.machines[0].disk.clone());
    let second = fed.update(Some(1));
    fed.fleet.start(1);
    fed.ends_with([first, second, 0, 0, 0, 0]);
}

#[test]
fn a_change_that_needs_the_returning_edge_makes_way_for_its_copy() {
    let mut fed = Fed::new(3);
    let first = fed.lose_a_disk(Disk::default());
    let second = fed.update(Some(1));
    let follower = 2 - fed.fleet.leader().unwrap();
    fed.fleet.machines[follower].disk_delay = s(3600.0);
    let third = fed.feeds.begin_update(Some(vec![2]), &fed.fleet);
    fed.pass(2.0);
    fed.fleet.start(1);
    fed.fleet.stop(follower);
    fed.wait(30.0, |feeds, _| feeds.confirmed() == 4);
    fed.ends_with([first, second, third, 0, 0, 0]);
}

#[test]
fn a_whole_feed_ends_the_doubt_and_outranks_the_absent_edge() {
    let mut fed = Fed::new(3);
    fed.lose_a_disk(Disk::default());
    let whole = fed.update(None);
    assert_eq!(fed.find(), Ok([whole; 6]));
    fed.fleet.start(1);
    fed.ends_with([whole; 6]);
}

#[test]
fn one_disk_of_five_is_enough_to_keep_every_change() {
    let mut fed = Fed::new(5);
    let first = fed.update(Some(0));
    fed.fleet.stop_all();
    (0..4).for_each(|it| fed.fleet.restart_with(it, Disk::default()));
    let second = fed.update(Some(1));
    fed.fleet.start(4);
    fed.ends_with([first, second, 0, 0, 0, 0]);
}

#[test]
fn a_leaders_hanging_disk_stops_no_change() {
    let mut fed = Fed::new(3);
    let leader = fed.fleet.leader().unwrap();
    fed.fleet.machines[leader].disk_delay = s(3600.0);
    let [first, second] = [0, 1].map(|home| fed.update(Some(home)));
    assert_eq!(fed.fleet.leader(), Some(leader));
    fed.ends_with([first, second, 0, 0, 0, 0]);
}

#[test]
fn a_leader_whose_removal_waits_for_the_archive_takes_changes() {
    let mut fed = Fed::new(3);
    let [leader, other, _] = fed.fleet.roles();
    fed.fleet.set_archive_up(false);
    fed.fleet.edit(other, revoke("somebody")).unwrap();
    fed.fleet.edit(other, Edit::RemoveEdge(EdgeId(leader as u16))).unwrap();
    let moved = fed.update(Some(0));
    assert_eq!(fed.fleet.leader(), Some(leader));
    fed.ends_with([moved, 0, 0, 0, 0, 0]);
}

#[test]
fn a_feed_that_most_disks_refuse_is_neither_served_nor_read() {
    let mut fed = Fed::new(3);
    let [_, others @ ..] = fed.fleet.roles::<3>();
    others.iter().for_each(|it| fed.fleet.machines[*it].disk_fails = true);
    fed.feeds.begin_update(None, &fed.fleet);
    fed.pass(3.0);
    fed.feeds.kill_commands();
    assert_eq!(fed.feeds.confirmed(), 1);
    fed.ends_with([0; 6]);
}

#[test]
fn a_new_fleet_reads_its_feed_before_every_edge_has_started() {
    let members = tidecast_fleet::Members::first((0..3).map(edge));
    let genesis = tidecast_fleet::Genesis { members, ..Default::default() };
    let mut fed =
        Fed { fleet: Cluster::new(1, genesis, Default::default()), feeds: Feeds::steady() };
    [0, 1].into_iter().for_each(|it| fed.fleet.start(it));
    assert_eq!(fed.feeds.find(&mut fed.fleet), Ok(Ok([None; 6])));
}

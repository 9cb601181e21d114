//! A ban that lost its slot returns, unless a command that began after it has undone it.

use tidecast_fleet::{HELD, Stamp};
use tidecast_wire::catalogue::{Branch, Title};
use tidecast_wire::ids::{Name, ObjectId};

use crate::support::*;

/// A fleet of three, whose wall clocks agree, and whose clones are the machines 3 to 5. Only those reach the archive.
fn cloned() -> Cluster {
    let mut fleet = fleet(3);
    fleet.wall_clock = Some(s(1_800_000_000.0));
    fleet.run_for(s(30.0));
    fleet.clone_fleet();
    (0..3).for_each(|index| fleet.machines[index].reaches_archive = false);
    fleet
}

fn ban(fleet: &mut Cluster) {
    assert_eq!(fleet.edit(0, revoke("thief")).unwrap().standing, Standing::InForce);
}

fn grant(fleet: &mut Cluster, index: usize, stamp: Stamp) {
    let outcome = fleet.call(index, Call::Edit(stamp, unrevoke("thief").into()));
    assert_eq!(outcome.unwrap().unwrap().standing, Standing::Confirmed);
}

/// Stops the clones, and gives the fleet its archive back.
fn reunite(fleet: &mut Cluster) {
    (3..6).for_each(|index| fleet.stop(index));
    fleet.set_archive_up(true);
    fleet.run_for(s(10.0));
    fleet.settle();
}

#[test]
fn a_grant_that_began_before_a_ban_and_landed_at_a_clone_does_not_undo_it() {
    let mut fleet = cloned();
    let stamp = fleet.stamp(3);
    ban(&mut fleet);
    grant(&mut fleet, 3, stamp);
    reunite(&mut fleet);
    fleet.keeps_out("thief");
}

#[test]
fn a_grant_that_a_clone_made_before_a_ban_does_not_undo_it() {
    let mut fleet = cloned();
    fleet.edit(3, revoke("other")).unwrap();
    let stamp = fleet.stamp(3);
    grant(&mut fleet, 3, stamp);
    ban(&mut fleet);
    reunite(&mut fleet);
    fleet.keeps_out("thief");
}

#[test]
fn a_grant_that_began_after_a_ban_undoes_it_though_its_fleet_was_idle_in_between() {
    let mut fleet = cloned();
    ban(&mut fleet);
    let stamp = fleet.stamp(3);
    grant(&mut fleet, 3, stamp);
    reunite(&mut fleet);
    assert!(!fleet.is_revoked(0, "thief"));
}

/// This takes no clone. The grant's call lay at a paused edge while the fleet lost the ban.
#[test]
fn a_grant_that_began_before_a_ban_and_landed_after_its_loss_does_not_undo_it() {
    let mut fleet = fleet(3);
    fleet.run_for(s(30.0));
    let (stamp, disks) = (fleet.stamp(1), [1, 2].map(|index| fleet.machines[index].disk.clone()));
    fleet.set_archive_up(false);
    ban(&mut fleet);
    fleet.stop_all();
    fleet.set_archive_up(true);
    (1..).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
    fleet.settle();
    grant(&mut fleet, 1, stamp);
    fleet.start(0);
    fleet.run_for(s(5.0));
    fleet.keeps_out("thief");
}

/// A fleet whose branch `live` has no move yet, and whose build is held.
fn with_a_held_build() -> Cluster {
    let mut fleet = fleet(3);
    let build: Name = "build".parse().unwrap();
    for name in [build.part(ObjectId([2; 32])).unwrap(), build] {
        let Edit::Publish(_, title) = publish("build") else { unreachable!() };
        fleet.confirm(Edit::Publish(name, Title { release_at: Some(HELD), ..title }));
    }
    fleet.confirm(call_off());
    fleet
}

fn launch() -> Edit {
    Access::EarlyMove("build".parse().unwrap()).grant()
}

fn call_off() -> Edit {
    let (name, branch) = ("live".parse().unwrap(), Some(Branch::default()));
    Edit::SetBranch { name, branch, now: 0, releases: Vec::new() }
}

/// The fleet loses a launch and these later edits. They return once the launch's command has asked again.
/// Returns whether the move is then coming, and whether its build has the move's time.
fn launch_again_after_losing(later: &[Edit]) -> (bool, bool) {
    let mut fleet = with_a_held_build();
    fleet.run_for(s(30.0));
    let disks = [1, 2].map(|index| fleet.machines[index].disk.clone());
    let call = Call::Edit(fleet.stamp(0), launch().into());
    fleet.set_archive_up(false);
    fleet.call(0, call.clone()).unwrap();
    later.iter().for_each(|edit| _ = fleet.edit(0, edit.clone()).unwrap());
    fleet.stop_all();
    fleet.set_archive_up(true);
    fleet.isolate(&[0]);
    (1..).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
    fleet.settle();
    fleet.start(0);
    assert!(fleet.run_until(s(5.0), |fleet| fleet.node(0).has_orphans()));
    assert_eq!(fleet.call(1, call).unwrap().unwrap().standing, Standing::Confirmed);
    fleet.network.cuts.clear();
    assert!(fleet.run_until(s(10.0), |fleet| !fleet.node(0).has_orphans()));
    let catalogue = &fleet.node(0).chain().state().catalogue;
    let [live, build]: [Name; 2] = ["live", "build"].map(|name| name.parse().unwrap());
    (catalogue.branches[&live].next.is_some(), catalogue.titles[&build].release_at < Some(HELD))
}

#[test]
fn a_lost_move_does_not_call_off_its_own_repeat() {
    assert_eq!(launch_again_after_losing(&[]), (true, true));
}

#[test]
fn a_move_that_was_called_off_stays_so_though_its_command_asks_again() {
    assert_eq!(launch_again_after_losing(&[call_off()]), (false, false));
}

//! A ban that lost its slot returns, unless a command that began after it has undone it.

use tidecast_fleet::Stamp;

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

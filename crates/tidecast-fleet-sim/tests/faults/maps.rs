//! Changes of the network map, with the archive down and across forks.

use tidecast_fleet::{Genesis, Members};
use tidecast_fleet_sim::MapFile;
use tidecast_wire::time::Time;

use crate::support::*;

fn fleet_with_a_map() -> (Cluster, MapFile) {
    let (members, file) = (Members::first((0..3).map(edge)), MapFile::default());
    let genesis = Genesis { members, network: Some(file.map()), ..Genesis::default() };
    let mut fleet = Cluster::new(1, genesis, Time(s(1000.0)));
    fleet.wall_clock = Some(s(1_800_000_000.0));
    fleet.start_all();
    fleet.settle();
    (fleet, file)
}

fn edit_for(fleet: &Cluster, file: &mut MapFile, access: Access, is_open: bool) -> Edit {
    let edit = fleet.node(0).chain().state().map_edit(file.with(&access, is_open));
    assert!(matches!(edit, Edit::ChangeNetwork(_)));
    edit
}

fn set(fleet: &mut Cluster, file: &mut MapFile, access: Access, is_open: bool) -> Standing {
    fleet.edit(0, edit_for(fleet, file, access, is_open)).unwrap().standing
}

/// Whether every edge serves by each of the two relays, and by the full rate.
#[track_caller]
fn open(fleet: &Cluster) -> [bool; 3] {
    let on = |index| {
        let catalogue = fleet.node(index).catalogue();
        [Access::Relay(0), Access::Relay(1), Access::FullRate].map(|it| it.is_open(catalogue))
    };
    assert!(fleet.running().all(|index| on(index) == on(0)));
    on(0)
}

#[test]
fn a_lower_rate_and_its_undoing_act_while_the_archive_is_down_and_a_higher_one_waits() {
    let (mut fleet, mut file) = fleet_with_a_map();
    fleet.set_archive_up(false);
    assert_eq!(set(&mut fleet, &mut file, Access::FullRate, false), Standing::Waiting);
    assert_eq!(open(&fleet), [true, true, false]);
    set(&mut fleet, &mut file, Access::Relay(0), false);
    fleet.restart(1);
    fleet.settle();
    assert_eq!(open(&fleet), [false, true, false]);
    set(&mut fleet, &mut file, Access::FullRate, true);
    set(&mut fleet, &mut file, Access::Relay(0), true);
    assert_eq!(open(&fleet), [false, true, true]);

    fleet.set_archive_up(true);
    fleet.run_for(s(3.0));
    assert_eq!(set(&mut fleet, &mut file, Access::FullRate, false), Standing::Confirmed);
    fleet.set_archive_up(false);
    set(&mut fleet, &mut file, Access::FullRate, true);
    assert_eq!(open(&fleet), [true, true, false]);
}

#[test]
fn a_change_of_another_map_is_refused_unless_it_leads_to_the_present_one() {
    let (mut fleet, mut file) = fleet_with_a_map();
    let other = edit_for(&fleet, &mut file.clone(), Access::Relay(1), false);
    let same = edit_for(&fleet, &mut file.clone(), Access::Relay(0), false);
    set(&mut fleet, &mut file, Access::Relay(0), false);
    assert!(matches!(fleet.edit(0, other), Err(Error::Rejected(Rejection::Overtaken(_)))));
    fleet.confirm(same);
    assert_eq!(open(&fleet), [false, true, true]);
}

#[test]
fn a_dropped_relay_stays_dropped_after_a_fork_though_an_older_command_has_set_the_map_there() {
    let (mut fleet, mut file) = fleet_with_a_map();
    let late = (fleet.stamp(0), edit_for(&fleet, &mut file.clone(), Access::FullRate, false));
    let disks = [0, 1].map(|index| fleet.machines[index].disk.clone());
    fleet.run_for(s(1.0));
    fleet.set_archive_up(false);
    set(&mut fleet, &mut file, Access::Relay(0), false);
    fleet.stop_all();
    fleet.set_archive_up(true);
    (0..).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
    fleet.settle();
    fleet.call(0, Call::Edit(late.0, late.1.into())).unwrap();
    assert_eq!(open(&fleet), [true, true, false]);
    fleet.start(2);
    fleet.run_for(s(10.0));
    assert_eq!(open(&fleet), [false, true, false]);
}

#[test]
fn a_dropped_relay_stays_dropped_after_a_restore_unless_a_later_map_has_added_it() {
    for adds_it_again in [false, true] {
        let (mut fleet, mut file) = fleet_with_a_map();
        let disks = [0, 1].map(|index| fleet.machines[index].disk.clone());
        fleet.run_for(s(1.0));
        fleet.set_archive_up(false);
        set(&mut fleet, &mut file.clone(), Access::Relay(0), false);
        fleet.stop_all();
        fleet.set_archive_up(true);
        (0..).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
        fleet.settle();
        set(&mut fleet, &mut file, Access::FullRate, false);
        if adds_it_again {
            set(&mut fleet, &mut file, Access::Relay(0), false);
            set(&mut fleet, &mut file, Access::Relay(0), true);
        }
        fleet.start(2);
        fleet.run_for(s(10.0));
        assert_eq!(open(&fleet), [adds_it_again, true, false]);
    }
}

#[test]
fn a_checkpoint_has_no_entry_that_waits_and_hides_no_damage() {
    let (mut fleet, mut file) = fleet_with_a_map();
    set(&mut fleet, &mut file, Access::Relay(0), false);
    let confirmed = fleet.node(1).confirmed().head.slot;
    fleet.set_archive_up(false);
    set(&mut fleet, &mut file, Access::Relay(0), true);
    assert!(fleet.store_checkpoint(1));
    fleet.restart(1);
    let chain = fleet.node(1).chain();
    assert_eq!((chain.checkpointed(), chain.state()), (confirmed, fleet.node(0).chain().state()));
    fleet.settle();
    assert_eq!(open(&fleet), [false, true, true]);

    fleet.machines[1].disk.history[20] ^= 1;
    fleet.restart(1);
    assert_eq!((fleet.node(1).chain().head().slot, fleet.status(1).vouches), (0, false));
}

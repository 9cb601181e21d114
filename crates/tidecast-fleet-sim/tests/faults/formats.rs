//! Fleets whose edges run different builds.

use tidecast_fleet::{Format, Genesis, Members, OldFormat};
use tidecast_wire::catalogue::Title;
use tidecast_wire::network_map::{Description, Link, NetworkMap, OUTAGE_WAITS, Policy};
use tidecast_wire::studio::Studio;
use tidecast_wire::time::Time;

use crate::support::*;

/// A fleet that version 0.6 has founded, and runs.
fn old_fleet(edges: usize) -> Cluster {
    let members = Members::first((0..edges).map(edge));
    let genesis = Genesis { members, format: Format::V0_6, ..Genesis::default() };
    let mut fleet = Cluster::new(1, genesis, Time(s(1000.0)));
    fleet.machines.iter_mut().for_each(|machine| machine.reads = Format::V0_6);
    fleet.start_all();
    fleet.settle();
    fleet
}

#[track_caller]
fn upgrade(fleet: &mut Cluster, edges: impl IntoIterator<Item = usize>) {
    for index in edges {
        fleet.machines[index].reads = Format::V0_7;
        fleet.restart(index);
        fleet.settle();
    }
}

fn is_in(fleet: &Cluster, format: Format) -> bool {
    fleet.running().all(|index| fleet.status(index).format == format)
}

#[track_caller]
fn rises(fleet: &mut Cluster) {
    assert!(fleet.run_until(s(10.0), |fleet| is_in(fleet, Format::V0_7)));
    fleet.settle();
}

/// The edges that are named in the refusal of a command that needs the new format.
#[track_caller]
fn named(fleet: &mut Cluster, asked: usize) -> Vec<u16> {
    match fleet.call(asked, Call::Require(Format::V0_7)) {
        Err(Error::OldFormat(OldFormat { edges, .. })) => edges.iter().map(|it| it.0).collect(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_new_fleet_begins_in_the_newest_format() {
    let mut fleet = fleet(3);
    assert_eq!(fleet.node(0).chain().first_state().unwrap().format, Format::NEWEST);
    fleet.call(0, Call::Require(Format::NEWEST)).unwrap();
}

#[test]
fn the_format_rises_with_the_last_edge_even_if_that_has_no_vote() {
    let mut fleet = old_fleet(11);
    let last = (0..11).find(|it| !fleet.status(0).voters.contains(&EdgeId(*it as u16))).unwrap();
    upgrade(&mut fleet, (0..11).filter(|index| *index != last));
    fleet.confirm(revoke("thief"));
    fleet.holds_for(30.0, |fleet| is_in(fleet, Format::V0_6) && fleet.serves(last));
    assert_eq!(named(&mut fleet, 0), [last as u16]);
    upgrade(&mut fleet, [last]);
    rises(&mut fleet);
    fleet.call(last, Call::Require(Format::V0_7)).unwrap();
    fleet.keeps_out("thief");
}

#[test]
fn an_edge_under_an_old_leader_names_just_the_old_edges() {
    let mut fleet = old_fleet(5);
    let [leader, old, first, second, third] = fleet.roles();
    upgrade(&mut fleet, [first, second, third]);
    assert_eq!(fleet.leader(), Some(leader));
    let mut expected = [leader as u16, old as u16];
    expected.sort_unstable();
    assert_eq!(named(&mut fleet, first), expected);
}

#[test]
fn a_dead_edge_holds_the_format_back_until_it_is_removed() {
    let mut fleet = old_fleet(3);
    upgrade(&mut fleet, [2]);
    fleet.stop(2);
    for index in [0, 1] {
        fleet.machines[index].reads = Format::V0_7;
        fleet.restart(index);
    }
    fleet.settle();
    fleet.holds_for(30.0, |fleet| is_in(fleet, Format::V0_6));
    assert_eq!(named(&mut fleet, 0), [2]);
    fleet.confirm(Edit::RemoveEdge(EdgeId(2)));
    rises(&mut fleet);
}

#[test]
fn an_edge_that_was_put_back_or_has_yet_to_join_holds_the_format_back() {
    let mut fleet = old_fleet(3);
    upgrade(&mut fleet, [0]);
    fleet.machines[0].reads = Format::V0_6;
    fleet.restart(0);
    fleet.settle();
    upgrade(&mut fleet, [1, 2]);
    assert_eq!(named(&mut fleet, 1), [0]);
    let new = fleet.add_machine();
    fleet.confirm(Edit::AddEdge(edge(new)));
    upgrade(&mut fleet, [0]);
    assert_eq!(named(&mut fleet, 1), [new as u16]);
    fleet.start(new);
    rises(&mut fleet);
}

#[test]
fn the_format_waits_for_the_archive() {
    let mut fleet = old_fleet(3);
    fleet.set_archive_up(false);
    upgrade(&mut fleet, 0..3);
    assert!(named(&mut fleet, 0).is_empty());
    fleet.set_archive_up(true);
    rises(&mut fleet);
}

#[test]
fn an_old_build_that_meets_a_raised_history_serves_nobody_and_says_why() {
    let mut fleet = old_fleet(3);
    let disk = fleet.machines[2].disk.clone();
    upgrade(&mut fleet, 0..3);
    rises(&mut fleet);
    fleet.machines[2].reads = Format::V0_6;
    fleet.restart_with(2, disk);
    fleet.confirm(revoke("thief"));
    fleet.holds_for(30.0, |fleet| !fleet.serves(2) && fleet.serves(0) && fleet.serves(1));
    assert!(fleet.status(2).waiting_for.unwrap().contains("needs a later build"));
    upgrade(&mut fleet, [2]);
    fleet.keeps_out("thief");
}

#[test]
fn a_fleet_that_is_restored_from_before_its_upgrade_rises_again_with_its_later_ban() {
    let mut fleet = old_fleet(3);
    let disks = Vec::from_iter(fleet.machines.iter().map(|machine| machine.disk.clone()));
    upgrade(&mut fleet, 0..3);
    rises(&mut fleet);
    fleet.confirm(revoke("thief"));
    (0..3).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
    fleet.keeps_out("thief");
    assert!(is_in(&fleet, Format::V0_7));
}

/// To them the archive only seems to be damaged, and a group outlasts that.
#[test]
fn images_from_before_an_upgrade_stop_at_the_entry_that_they_cannot_read() {
    let mut fleet = old_fleet(3);
    let images = [0, 1, 2].map(|index| fleet.image(index));
    upgrade(&mut fleet, 0..3);
    rises(&mut fleet);
    fleet.confirm(revoke("thief"));
    (0..3).for_each(|index| fleet.restore(index, &images[index], false));
    fleet.run_for(s(3.0));
    fleet.holds_for(30.0, |fleet| (0..3).all(|index| !fleet.serves(index)));
}

/// A publish with a field that version 0.6 does not know.
fn studios_publish() -> Edit {
    let Edit::Publish(name, title) = publish("acme-game") else { unreachable!() };
    Edit::Publish(name, Title { studio: Some(Studio::without_id("acme").into()), ..title })
}

fn lists_it(fleet: &Cluster, index: usize) -> bool {
    let titles = &fleet.node(index).chain().state().catalogue.titles;
    titles.values().any(|title| title.studio.is_some())
}

#[test]
fn an_edit_that_needs_the_new_format_never_reaches_an_old_leader() {
    let mut fleet = old_fleet(3);
    let [leader, first, second] = fleet.roles();
    upgrade(&mut fleet, [first, second]);
    fleet.run_for(s(30.0));
    let head = fleet.node(leader).chain().head();
    let refusal = fleet.edit(first, studios_publish()).unwrap_err().to_string();
    assert!(refusal.contains(&format!("Upgrade and start edge {leader},")), "{refusal}");
    fleet.holds_for(5.0, |fleet| fleet.node(leader).chain().head() == head);
    upgrade(&mut fleet, [leader]);
    fleet.confirm(studios_publish());
    assert!(lists_it(&fleet, leader));
}

#[test]
fn a_lost_edit_of_the_new_format_returns_once_a_restored_fleet_has_risen_again() {
    let mut fleet = old_fleet(3);
    let disks = [1, 2].map(|index| fleet.machines[index].disk.clone());
    let archive = fleet.store.contents().objects.clone();
    upgrade(&mut fleet, 0..3);
    rises(&mut fleet);
    fleet.confirm(studios_publish());
    fleet.confirm(revoke("thief"));
    fleet.stop_all();
    fleet.store.contents().objects = archive;
    fleet.machines[2].reads = Format::V0_6;
    (1..).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
    fleet.settle();
    fleet.start(0);
    fleet.run_for(s(15.0));
    assert!(is_in(&fleet, Format::V0_6) && fleet.is_revoked(2, "thief") && !lists_it(&fleet, 0));
    upgrade(&mut fleet, [2]);
    assert!(fleet.run_until(s(10.0), |fleet| lists_it(fleet, 2)));
}

#[test]
fn a_lost_publish_that_waits_for_the_format_is_not_overtaken_by_its_own_withdrawal() {
    let mut fleet = old_fleet(3);
    let disks = [1, 2].map(|index| fleet.machines[index].disk.clone());
    let archive = fleet.store.contents().objects.clone();
    upgrade(&mut fleet, 0..3);
    rises(&mut fleet);
    fleet.confirm(studios_publish());
    fleet.confirm(withdraw("acme-game"));
    fleet.stop_all();
    fleet.store.contents().objects = archive;
    fleet.machines[2].reads = Format::V0_6;
    (1..).zip(disks).for_each(|(index, disk)| fleet.restart_with(index, disk));
    fleet.settle();
    fleet.start(0);
    fleet.run_for(s(15.0));
    // What waits must not keep the edge's copy from counting.
    fleet.machines[1].disk_fails = true;
    fleet.confirm(revoke("thief"));
    fleet.machines[1].disk_fails = false;
    upgrade(&mut fleet, [2]);
    assert!(fleet.run_until(s(10.0), |fleet| lists_it(fleet, 2)));
    assert!(fleet.node(2).chain().state().catalogue.titles.values().all(|title| title.withdrawn));
}

fn map_of(links: u32) -> Edit {
    let link = |index: u32| Link {
        name: index.to_string().parse().unwrap(),
        parent: (index > 0).then_some(0),
        rate_bps: 1,
        prefixes: Vec::new(),
        multicast: true,
        lower_effort: false,
    };
    let links = (0..links).map(link).collect();
    let description = Description { slowest_line_bps: 1, fastest_line_bps: 1, links };
    Edit::SetNetwork(NetworkMap::try_from(description).unwrap().into())
}

#[test]
fn a_map_that_version_0_6_could_not_hold_waits_for_the_last_edge() {
    let mut fleet = old_fleet(3);
    upgrade(&mut fleet, [0, 1]);
    fleet.confirm(map_of(16_384));
    assert!(matches!(fleet.edit(0, map_of(16_385)), Err(Error::OldFormat(_))));
    upgrade(&mut fleet, [2]);
    fleet.confirm(map_of(16_385));
}

#[test]
fn a_map_with_a_policy_waits_for_the_last_edge() {
    let Edit::SetNetwork(map) = map_of(2) else { unreachable!() };
    let policy = Policy { outage_wait: Some(*OUTAGE_WAITS.end()), ..Policy::default() };
    let edit = Edit::SetNetwork(NetworkMap::clone(&map).with_policy(policy).unwrap().into());
    let mut fleet = old_fleet(3);
    upgrade(&mut fleet, [0, 1]);
    assert!(matches!(fleet.edit(0, edit.clone()), Err(Error::OldFormat(_))));
    upgrade(&mut fleet, [2]);
    fleet.confirm(edit);
}

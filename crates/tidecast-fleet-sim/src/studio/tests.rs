//! Rollbacks and removals at a leader which has had no answer from the archive.

use std::time::Duration;

use tidecast_fleet::node::Call;
use tidecast_fleet::{Genesis, HELD, Members};
use tidecast_wire::time::Time;

use super::model::Wish;
use super::titles::{command, first_names, given, model_of};
use crate::access::first_titles;
use crate::cluster::{Cluster, edge};

const PATIENCE: Duration = Duration::from_secs(30);

fn settled_fleet(edges: usize) -> Cluster {
    let (members, titles) = (Members::first((0..edges).map(edge)), first_titles(first_names()));
    let genesis = Genesis { members, titles, ..Genesis::default() };
    let mut fleet = Cluster::new(1, genesis, Time(Duration::from_secs(1000)));
    fleet.start_all();
    assert!(fleet.run_until(PATIENCE, Cluster::is_settled));
    fleet
}

/// Returns the slot of its entry.
fn ask(fleet: &mut Cluster, wish: Wish) -> u64 {
    let (wish, stamp) = (command(wish, fleet.now.0.as_secs()), fleet.stamp(0));
    fleet.call(0, Call::Edit(stamp, wish.into())).unwrap().unwrap().position.slot
}

fn move_to(fleet: &mut Cluster, build: usize) -> u64 {
    ask(fleet, Wish::Move { branch: 0, build, at: 0 })
}

/// Whether the build is held again in the end.
fn is_taken_back(between: impl Fn(&mut Cluster)) -> bool {
    let mut fleet = settled_fleet(1);
    move_to(&mut fleet, 0);
    fleet.set_archive_up(false);
    move_to(&mut fleet, 1);
    between(&mut fleet);
    let rollback = move_to(&mut fleet, 0);
    fleet.set_archive_up(true);
    assert!(fleet.run_until(PATIENCE, |it| it.status(0).confirmed >= rollback));
    assert_eq!(model_of(fleet.node(0).confirmed()).branches[0].builds, [0]);
    is_held(&fleet, 0)
}

fn is_held(fleet: &Cluster, index: usize) -> bool {
    model_of(fleet.node(index).confirmed()).builds[1].release_at == HELD
}

fn launch_at(fleet: &mut Cluster, index: usize) {
    fleet.machines[index].reaches_archive = true;
    assert!(fleet.run_until(PATIENCE, |it| !is_held(it, index)));
}

#[test]
fn a_rollback_takes_a_launch_back_only_until_that_is_confirmed() {
    assert!(is_taken_back(|_| {}));
    assert!(!is_taken_back(|fleet| launch_at(fleet, 0)));
}

/// The first edge gets the same inputs as with no clone, and then it must take the launch back.
#[test]
#[should_panic(expected = "a build that was out is held again")]
fn no_command_puts_off_a_release_that_a_clone_has_confirmed() {
    let launch_at_a_clone = |fleet: &mut Cluster| {
        fleet.clone_fleet();
        launch_at(fleet, 1);
        fleet.stop(1);
    };
    assert!(!is_taken_back(launch_at_a_clone), "a build that was out is held again");
}

#[test]
fn every_edge_stays_on_a_build_until_it_can_go_back_and_stops_at_a_removal() {
    let mut fleet = settled_fleet(3);
    let all_give = |fleet: &mut Cluster, build: Option<&str>| {
        fleet.run_for(Duration::from_secs(1));
        for index in fleet.running() {
            let given = given(fleet.node(index).catalogue(), 0, fleet.now.0.as_secs());
            assert_eq!(given.as_ref().map(|it| it.as_str()), build, "at edge {index}");
        }
    };
    move_to(&mut fleet, 0);
    move_to(&mut fleet, 1);
    ask(&mut fleet, Wish::Withdraw { build: 0 });
    fleet.set_archive_up(false);
    ask(&mut fleet, Wish::Publish { build: 0, hold: false });
    move_to(&mut fleet, 0);
    all_give(&mut fleet, Some("game-1"));
    ask(&mut fleet, Wish::Remove { branch: 0 });
    all_give(&mut fleet, None);
}

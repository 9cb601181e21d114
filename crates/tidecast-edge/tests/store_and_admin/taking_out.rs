use std::sync::Barrier;
use std::thread;
use tidecast_wire::studio::CopyId;

use tidecast_edge::admin::{Client, Error, Health, Step};

use crate::harness::{TestFleet, eventually, id, random};

#[track_caller]
fn assert_needed(fleet: &TestFleet, edge: usize, step: Step, because: &str) {
    let outcome = fleet.client.if_spare(id(edge), step, || ());
    let is_right =
        matches!(&outcome, Err(Error::EdgeNeeded { cause, .. }) if cause.contains(because));
    assert!(is_right, "{outcome:?}");
}

#[test]
fn an_edge_that_the_majority_needs_is_not_taken_out() {
    let mut fleet = TestFleet::start(3);
    assert!(fleet.full_status().ready);
    fleet.stop(2);
    let status = fleet.full_status();
    assert!(status.can_serve && !status.ready);
    assert_eq!(status.waiting_for, ["an edge to spare, so stop no other: edge 2 does not answer"]);
    assert_needed(&fleet, 0, Step::Stop, "edge 2 does not answer");
    assert_needed(&fleet, 0, Step::Remove, "edge 2 does not answer");
    fleet.client.if_spare(id(2), Step::Remove, || ()).unwrap();
    fleet.stop(1);
    assert_needed(&fleet, 2, Step::Remove, "fewer than a majority");
}

#[test]
fn a_fleet_that_could_lose_another_edge_is_ready() {
    let mut fleet = TestFleet::start(5);
    fleet.stop(4);
    eventually("it is ready without one of five", || fleet.full_status().ready);
    fleet.stop(3);
    assert!(!fleet.full_status().ready);
}

#[test]
fn nothing_is_ready_or_spare_while_a_new_disk_lacks_a_title() {
    let mut fleet = TestFleet::start(3);
    let layout = fleet.publish_to_all("patch", &random(1_000_000, 30));
    fleet.stop(2);
    let blocker = fleet.block_copy(2);
    fleet.restart(2);
    eventually("it says why it lacks the title", || {
        fleet
            .report(2)
            .is_some_and(|r| r.health == Health::Filling && r.faults.contains_key("not_storing"))
    });
    let status = fleet.full_status();
    assert!(status.can_serve && !status.ready);
    assert_eq!(status.waiting_for, ["edge 2 to fetch its titles"]);
    assert_needed(&fleet, 0, Step::Stop, "copy of \"patch\"");
    assert_needed(&fleet, 0, Step::Remove, "copy of \"patch\"");
    fleet.client.if_spare(id(2), Step::Stop, || ()).unwrap();

    std::fs::remove_file(blocker).unwrap();
    eventually("it is well", || fleet.report(2).is_some_and(|r| r.health == Health::Serving));
    assert!(
        fleet.edge(2).store.object(&CopyId::common(layout)).is_some() && fleet.full_status().ready
    );
    fleet.client.if_spare(id(0), Step::Stop, || ()).unwrap();
}

#[test]
fn an_edge_that_is_down_with_the_last_copy_is_not_removed() {
    let mut fleet = TestFleet::start(3);
    fleet.publish_to_all("patch", &random(100_000, 31));
    for edge in [1, 2] {
        fleet.stop(edge);
        fleet.block_copy(edge);
        fleet.restart(edge);
        eventually("it is back", || {
            fleet.report(edge).is_some_and(|r| r.health == Health::Filling)
        });
    }
    fleet.stop(0);
    assert!(!fleet.full_status().ready);
    assert_needed(&fleet, 0, Step::Remove, "copy of \"patch\"");
}

#[test]
fn of_three_operators_who_drain_at_once_one_succeeds() {
    let (fleet, start) = (TestFleet::start(3), Barrier::new(3));
    let drain = |edge| {
        let client = Client::new(&fleet.folder).unwrap();
        start.wait();
        client.if_spare(id(edge), Step::Stop, || client.drain(id(edge)).unwrap())
    };
    let outcomes = thread::scope(|scope| {
        [0, 1, 2].map(|edge| scope.spawn(move || drain(edge))).map(|one| one.join().unwrap())
    });
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1, "{outcomes:?}");
    let mut refusals = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
    assert!(refusals.all(|refusal| refusal.to_string().contains("draining")), "{outcomes:?}");
}

#[test]
fn a_step_whose_locks_have_lapsed_checks_the_fleet_again() {
    let mut fleet = TestFleet::start(3);
    let client = Client::new(&fleet.folder).unwrap();
    let steps = || {
        // Any majority's locks include one of these.
        fleet.stop(1);
        fleet.restart(1);
        eventually("it is back", || fleet.report(1).is_some_and(|r| r.health == Health::Serving));
        fleet.stop(2);
        [client.remove_edge(id(0)), client.drain(id(0))]
    };
    for outcome in client.if_spare(id(0), Step::Stop, steps).unwrap() {
        assert!(matches!(outcome, Err(Error::EdgeNeeded { .. })), "{outcome:?}");
    }
}

#[test]
fn copies_that_cant_be_read_do_not_count_though_no_console_has_tried_them() {
    let fleet = TestFleet::start(3);
    fleet.publish_to_all("patch", &random(1_000_000, 32));
    fleet.client.if_spare(id(0), Step::Stop, || ()).unwrap();
    fleet.make_unreadable(1);
    assert_needed(&fleet, 0, Step::Stop, "copy of \"patch\"");
}

#[test]
fn a_title_whose_publish_waits_for_the_archive_is_counted_and_filled() {
    let mut fleet = TestFleet::start(3);
    let archive = fleet.scratch.path().join("fleet.archive");
    std::fs::rename(&archive, archive.with_extension("away")).unwrap();
    assert!(matches!(fleet.publish("patch", &random(100_000, 33)), Err(Error::Waiting)));
    let has_it = |fleet: &TestFleet, edge| fleet.edge(edge).store.status().whole_objects == 1;
    eventually("every edge has it", || (0..3).all(|edge| has_it(&fleet, edge)));
    fleet.stop(2);
    let blocker = fleet.block_copy(2);
    fleet.restart(2);
    eventually("it is back", || fleet.report(2).is_some_and(|r| r.health == Health::Filling));
    assert_needed(&fleet, 0, Step::Stop, "copy of \"patch\"");
    std::fs::remove_file(blocker).unwrap();
    eventually("it has the title again", || has_it(&fleet, 2));
}

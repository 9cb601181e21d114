//! Leaders that die, freeze or are partly cut off.

use crate::support::*;

#[test]
fn the_others_keep_serving_and_keep_the_time_when_the_leader_fails() {
    let failures: [fn(&mut Cluster, [usize; 3]); 5] = [
        |fleet, [leader, ..]| fleet.stop(leader),
        |fleet, [leader, ..]| fleet.pause(leader),
        |fleet, [leader, ..]| fleet.restart(leader),
        |fleet, [leader, ..]| fleet.isolate(&[leader]),
        |fleet, [leader, others @ ..]| fleet.network.cut_one_way(&[leader], &others),
    ];
    for (seed, fail) in (0..100).zip(failures.iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.confirm(revoke("thief"));
        let roles @ [_, one, other] = fleet.roles();
        let offset = |it: &Cluster| it.now.0 - it.node(one).timing().fleet_time(it.now).unwrap().0;
        let before = offset(&fleet);
        fail(&mut fleet, roles);
        fleet.holds_for(30.0, |fleet| fleet.serves(one) && fleet.serves(other));
        assert!(offset(&fleet).abs_diff(before) < s(0.01) && fleet.is_revoked(one, "thief"));
    }
}

#[test]
fn a_leader_that_is_heard_but_of_no_use_gives_way() {
    let failures: [fn(&mut Cluster, [usize; 5]); 3] = [
        |fleet, [leader, others @ ..]| fleet.network.cut_one_way(&others, &[leader]),
        |fleet, [leader, ..]| fleet.machines[leader].loses_large_messages = true,
        // It keeps one follower, whose vote the others need.
        |fleet, [leader, _, dead, others @ ..]| {
            fleet.stop(dead);
            fleet.network.cut(&[leader], &others);
        },
    ];
    for fail in failures {
        let mut fleet = fleet(5);
        let roles @ [leader, .., last] = fleet.roles::<5>();
        fleet.set_archive_up(false);
        fail(&mut fleet, roles);
        fleet.holds_for(60.0, |fleet| fleet.machines[last].lease(fleet.now).is_some());
        assert!(fleet.leader().is_some_and(|new| new != leader) && fleet.serves(last));
    }
}

#[test]
fn an_edge_that_only_the_leader_cant_reach_deposes_no_one() {
    let mut fleet = fleet(3);
    let [leader, cut, _] = fleet.roles();
    fleet.network.cut(&[leader], &[cut]);
    fleet.holds_for(60.0, |fleet| fleet.serves(leader) && fleet.status(leader).term == 1);
    fleet.network.cuts.clear();
    fleet.settle();
    assert_eq!((fleet.leader(), fleet.status(leader).term), (Some(leader), 1));
}

#[test]
fn a_leader_that_loses_its_followers_in_turn_stands_down_before_it_is_replaced() {
    for seed in 0..50 {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        let [leader, others @ ..] = fleet.roles::<3>();
        let leads = |fleet: &Cluster, it: usize| fleet.status(it).leader == Some(EdgeId(it as u16));
        fleet.network.cut_one_way(&[leader], &others[..1]);
        fleet.run_for(s(0.4));
        fleet.network.cut_one_way(&[leader], &others);
        assert!(fleet.run_until(s(5.0), |fleet| others.iter().any(|it| leads(fleet, *it))));
        assert!(!leads(&fleet, leader), "two edges say that they lead, in seed {seed}");
    }
}

#[test]
fn the_only_edge_that_reaches_a_quorum_is_elected_though_it_is_behind() {
    let mut fleet = fleet(9);
    fleet.isolate(&[8]);
    (0..3).for_each(|_| fleet.confirm(revoke("thief")));
    fleet.set_archive_up(false);
    fleet.network.cut(&Vec::from_iter(0..8), &Vec::from_iter(0..8));
    fleet.run_for(s(3.0));
    fleet.network.cuts.retain(|(from, to)| *from != 8 && *to != 8);
    fleet.keeps_out("thief");
}

#[test]
fn a_leader_that_stops_hands_over_at_once() {
    let mut fleet = fleet(3);
    let [leader, ..] = fleet.roles::<3>();
    fleet.deliver(leader, s(0.0), Input::Stopping);
    fleet.run_for(s(0.05));
    assert!(fleet.leader().is_some_and(|heir| heir != leader));
}

#[test]
fn a_follower_of_a_deposed_leader_is_not_current_and_answers_no_read() {
    let mut fleet = fleet(5);
    let [leader, follower, other, ..] = fleet.roles::<5>();
    fleet.isolate(&[leader, follower]);
    let read = fleet.begin(follower, Call::CatchUp);
    fleet.edit(other, revoke("thief")).unwrap();
    assert!(!fleet.serves(leader) && !fleet.serves(follower));
    assert!(matches!(fleet.wait(read), Err(Error::NoQuorum)));
    assert!(fleet.run_until(s(25.0), |fleet| fleet.machines[follower].lease(fleet.now).is_none()));
}

#[test]
fn heartbeats_that_waited_through_a_pause_make_no_edge_current() {
    let mut fleet = fleet(3);
    let [_, paused, _] = fleet.roles();
    fleet.begin(paused, Call::CatchUp);
    fleet.run_for(s(0.00005));
    fleet.pause(paused);
    fleet.run_for(s(1.0));
    fleet.isolate(&[paused]);
    fleet.confirm(revoke("thief"));
    fleet.resume(paused);
    fleet.holds_for(5.0, |fleet| !fleet.machines[paused].is_current(fleet.now));
}

#[test]
fn a_fleet_forms_and_elects_across_round_trips_of_300_ms() {
    let mut fleet = fleet(5);
    fleet.stop_all();
    fleet.machines.iter_mut().for_each(|machine| machine.distance = s(0.075));
    fleet.start_all();
    fleet.settle();
    fleet.stop(fleet.leader().unwrap());
    fleet.confirm(revoke("thief"));
}

#[test]
fn a_founder_serves_as_soon_as_its_followers() {
    for seed in 0..20 {
        let mut fleet = fleet_of(seed, (0..5).map(edge));
        (0..5).for_each(|index| fleet.restart(index));
        assert!(fleet.run_until(s(LISTENS + 0.5), |it| (0..5).any(|index| it.serves(index))));
        assert!(fleet.run_until(s(0.1), |it| it.serves(it.leader().unwrap())), "seed {seed}");
    }
}

#[test]
fn an_edge_that_reaches_every_voter_but_the_leader_goes_on_serving() {
    let mut fleet = fleet(5);
    let [leader, cut, ..] = fleet.roles::<5>();
    fleet.network.cut(&[leader], &[cut]);
    fleet.run_for(s(10.0));
    fleet.holds_for(10.0, |it| it.serves(cut));
}

#[test]
fn so_does_one_whose_path_fails_one_way_and_through_its_restart_and_the_loss_of_another() {
    for (seed, way) in (0..30).zip((0..3).cycle()) {
        let mut fleet = fleet_of(seed, (0..5).map(edge));
        let [leader, cut, other, ..] = fleet.roles::<5>();
        let links = [(leader, cut), (cut, leader)].into_iter().enumerate();
        fleet.network.cuts.extend(links.filter(|it| it.0 != way).map(|it| it.1));
        fleet.run_for(s(3.0));
        fleet.holds_for(5.0, |it| it.serves(cut));
        fleet.stop(other);
        fleet.holds_for(5.0, |it| it.serves(cut));
        fleet.restart_with(cut, Disk::default());
        fleet.settle();
        assert_eq!(fleet.edit(cut, revoke("thief")).unwrap().standing, Standing::Confirmed);
        fleet.network.cuts.clear();
        fleet.holds_for(5.0, |it| it.serves(cut) && it.status(leader).term == 1);
    }
}

//! The archive is lost with some edges, and then one more restarts.

use crate::support::*;

/// The last `lost` edges have been down with the archive for a few seconds.
fn without_a_site(edges: usize, lost: usize, broken: Option<Rule>) -> Cluster {
    let mut fleet = fleet(edges);
    fleet.broken = broken;
    fleet.confirm(revoke("thief"));
    fleet.set_archive_up(false);
    (edges - lost..edges).for_each(|index| fleet.stop(index));
    fleet.run_for(s(5.0));
    fleet
}

fn all_serve(fleet: &Cluster) -> bool {
    fleet.running().all(|index| fleet.serves(index))
}

#[test]
fn each_of_the_rest_can_restart_in_turn_even_with_an_empty_disk() {
    for (edges, lost) in [(4, 1), (6, 2), (8, 3)] {
        let mut fleet = without_a_site(edges, lost, None);
        for index in 0..edges - lost {
            fleet.restart_with(index, Disk::default());
            fleet.keeps_out("thief");
        }
        assert_eq!(fleet.edit(0, revoke("cheat")).unwrap().standing, Standing::InForce);
    }
}

#[test]
fn a_group_that_keeps_every_seat_waits_for_the_archive() {
    let mut fleet = without_a_site(6, 2, Some(Rule::UnseatOne));
    fleet.restart(0);
    assert!(!fleet.run_until(s(30.0), all_serve));
}

#[test]
fn a_followers_quick_restart_stops_no_other_edge() {
    let mut fleet = without_a_site(6, 2, None);
    let [_, follower, others @ ..] = fleet.roles::<4>();
    fleet.stop(follower);
    fleet.holds_for(0.7, all_serve);
    fleet.start(follower);
    fleet.holds_for(20.0, |fleet| others.iter().all(|index| fleet.serves(*index)));
    assert!(all_serve(&fleet));
}

#[test]
fn half_of_the_voters_serve_nobody_until_one_more_is_back() {
    let mut fleet = without_a_site(6, 2, None);
    fleet.stop(0);
    fleet.run_for(s(2.5));
    fleet.holds_for(60.0, |fleet| {
        fleet.leader().is_none() && fleet.running().all(|index| !fleet.serves(index))
    });
    fleet.start(0);
    assert!(fleet.run_until(s(3.0), all_serve));
}

#[test]
fn the_half_that_is_left_can_be_told_to_go_on_once_the_archive_is_back() {
    let mut fleet = without_a_site(4, 1, None);
    fleet.stop(2);
    fleet.set_archive_up(true);
    fleet.run_for(s(15.0));
    let call = fleet.continue_without(0, [2, 3].map(EdgeId).into());
    fleet.continue_without(1, [2, 3].map(EdgeId).into());
    fleet.wait(call).unwrap();
    fleet.keeps_out("thief");
}

/// The lost site has only been cut off. The edge that restarts comes up on its side, and later returns with an old disk.
#[test]
fn no_ban_that_the_other_side_confirms_meanwhile_is_lost() {
    for (edges, lost) in [(3, 1), (4, 1), (5, 2), (6, 2)] {
        let (mut fleet, far) = (fleet(edges), Vec::from_iter(edges - lost..edges));
        fleet.isolate(&far);
        (0..edges - lost).for_each(|index| fleet.machines[index].reaches_archive = false);
        fleet.run_for(s(5.0));
        let disk = fleet.machines[0].disk.clone();
        fleet.network.cuts.clear();
        fleet.isolate(&[&far[..], &[0]].concat());
        fleet.machines[0].reaches_archive = true;
        fleet.restart(0);
        fleet.run_for(s(20.0));
        let is_confirmed = fleet.edit(0, revoke("thief")).is_ok();
        // That is why an odd number of voters must wait for the archive.
        assert_eq!(is_confirmed, edges % 2 == 1);
        fleet.network.cuts.clear();
        fleet.isolate(&far);
        fleet.machines[0].reaches_archive = false;
        fleet.restart_with(0, disk);
        assert_eq!(fleet.run_until(s(30.0), |fleet| fleet.serves(1)), !is_confirmed);
    }
}

#[test]
fn every_voter_has_a_seat_again_once_the_archive_is_back() {
    let mut fleet = without_a_site(6, 2, None);
    fleet.set_archive_up(true);
    fleet.run_for(s(2.0));
    fleet.confirm(Edit::RemoveEdge(EdgeId(5)));
    assert!(fleet.run_until(s(10.0), |fleet| fleet.status(0).voters.len() == 5));
}

#[test]
fn a_voter_that_was_only_cut_off_can_vote_though_its_seat_returned_before_it_did() {
    let mut fleet = fleet(4);
    let [leader, away, ..] = fleet.roles::<4>();
    fleet.isolate(&[away]);
    fleet.set_archive_up(false);
    fleet.run_for(s(5.0));
    fleet.set_archive_up(true);
    fleet.run_for(s(3.0));
    fleet.set_archive_up(false);
    fleet.stop(leader);
    fleet.network.cuts.clear();
    fleet.run_for(s(2.5));
    assert!(fleet.run_until(s(5.0), all_serve));
}

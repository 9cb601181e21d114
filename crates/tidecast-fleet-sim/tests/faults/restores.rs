//! Edges that go back to a backup together with their archive.

use crate::support::*;

/// A backup of every machine and the archive, as the function that restores it.
fn back_up(fleet: &Cluster) -> impl Fn(&mut Cluster, &[usize]) + use<> {
    let (machines, archive) = (fleet.machines.clone(), fleet.store.contents().clone());
    move |fleet, restored| {
        restored.iter().for_each(|index| fleet.stop(*index));
        fleet.run_for(s(1.0));
        *fleet.store.contents() = archive.clone();
        restored.iter().for_each(|it| fleet.restart_with(*it, machines[*it].disk.clone()));
    }
}

fn is_listed(fleet: &Cluster, title: &str) -> bool {
    let titles = &fleet.node(0).catalogue().titles;
    titles.get(&title.parse().unwrap()).is_some_and(|it| !it.withdrawn)
}

/// Seeds the archive of three edges from a disk. Only the last edge keeps its own history.
fn seed_from(fleet: &mut Cluster, disk: &Disk) {
    fleet.set_archive_up(false);
    fleet.isolate(&[2]);
    (0..2).for_each(|index| fleet.restart_with(index, disk.clone()));
    assert!(fleet.seed_archive(&[0, 1], None));
    fleet.machines.iter_mut().for_each(|machine| machine.store = fleet.store.clone());
    fleet.set_archive_up(true);
    fleet.network.cuts.clear();
    fleet.run_for(s(15.0));
    fleet.settle();
}

#[test]
fn a_founder_takes_the_later_history_from_a_removed_edge_that_has_read_it() {
    let mut fleet = fleet(3);
    fleet.confirm(Edit::RemoveEdge(EdgeId(2)));
    fleet.run_for(s(5.0));
    let restore = back_up(&fleet);
    fleet.confirm(revoke("thief"));
    fleet.run_for(s(3.0));
    restore(&mut fleet, &[0, 1]);
    fleet.keeps_out("thief");
    assert!(!fleet.serves(2));
}

/// Three edges of seven go back with the archive, to when they were most of five. With no later edge in reach, they
/// have just what they would after a power cut at that backup.
#[test]
fn former_voters_that_are_restored_with_the_archive_need_one_later_edge_in_reach() {
    for later in [None, Some(2), Some(6)] {
        let mut fleet = fleet(5);
        let restore = back_up(&fleet);
        for _ in 0..2 {
            let new = fleet.add_machine();
            fleet.confirm(Edit::AddEdge(edge(new)));
            fleet.start(new);
            fleet.settle();
        }
        fleet.confirm(revoke("thief"));
        fleet.run_for(s(1.0));
        fleet.stop_all();
        fleet.machines[..5].iter_mut().for_each(|it| it.configured = Some(5));
        restore(&mut fleet, &[0, 1, 3]);
        if let Some(later) = later {
            fleet.start(later);
            fleet.keeps_out("thief");
        } else {
            fleet.settle();
            fleet.start_all();
            assert!(fleet.run_until(s(5.0), |it| it.is_revoked(0, "thief")));
        }
    }
}

#[test]
fn a_removed_edge_that_began_a_history_of_its_own_stops_no_start() {
    let mut fleet = fleet(1);
    let restore = back_up(&fleet);
    let new = fleet.add_machine();
    fleet.confirm(Edit::AddEdge(edge(new)));
    fleet.start(new);
    fleet.settle();
    fleet.edit(new, Edit::RemoveEdge(EdgeId(0))).unwrap();
    fleet.run_for(s(5.0));
    let go_on = back_up(&fleet);
    fleet.stop(new);
    restore(&mut fleet, &[0]);
    (0..20).for_each(|_| fleet.confirm(revoke("other")));
    go_on(&mut fleet, &[0, new]);
    assert!(fleet.run_until(s(10.0), |it| it.serves(new)) && !fleet.is_revoked(new, "other"));
}

#[test]
fn seeding_from_the_older_of_two_histories_keeps_a_title_that_the_newer_published_again() {
    // With no time of day, nothing shows that the publish came after the withdrawal.
    for wall_clock in [Some(s(1.8e9)), None] {
        let mut fleet = fleet(3);
        fleet.wall_clock = wall_clock;
        let restore = back_up(&fleet);
        (0..3).for_each(|index| fleet.restart(index));
        [publish("patch"), withdraw("patch")].into_iter().for_each(|edit| fleet.confirm(edit));
        let older = fleet.machines[0].disk.clone();
        restore(&mut fleet, &[0, 1, 2]);
        fleet.confirm(publish("patch"));
        seed_from(&mut fleet, &older);
        assert_eq!(is_listed(&fleet, "patch"), wall_clock.is_some());
    }
}

#[test]
fn a_publish_undoes_no_later_withdrawal_though_its_history_has_a_yet_later_group() {
    for wall_clock in [Some(s(1.8e9)), None] {
        let mut fleet = fleet(3);
        fleet.wall_clock = Some(s(1.8e9));
        let restore = back_up(&fleet);
        (0..3).for_each(|index| fleet.restart(index));
        fleet.confirm(publish("patch"));
        let go_on = back_up(&fleet);
        fleet.wall_clock = wall_clock;
        restore(&mut fleet, &[0, 1, 2]);
        [publish("patch"), withdraw("patch")].into_iter().for_each(|edit| fleet.confirm(edit));
        let with_withdrawal = fleet.machines[0].disk.clone();
        fleet.wall_clock = Some(s(1.8e9));
        go_on(&mut fleet, &[0, 1, 2]);
        fleet.settle();
        seed_from(&mut fleet, &with_withdrawal);
        assert!(!is_listed(&fleet, "patch"));
    }
}

#[test]
fn an_older_grant_undoes_no_ban_though_its_history_has_higher_numbers() {
    // A start with no time of day leaps over many epoch numbers after a seeding.
    for wall_clock in [Some(s(1.8e9)), None] {
        let mut fleet = fleet(3);
        fleet.wall_clock = Some(s(1.8e9));
        (0..3).for_each(|index| fleet.restart(index));
        fleet.settle();
        let restore = back_up(&fleet);
        assert!(fleet.seed_archive(&[0, 1, 2], None));
        fleet.machines.iter_mut().for_each(|machine| machine.store = fleet.store.clone());
        fleet.wall_clock = wall_clock;
        (0..3).for_each(|index| fleet.restart(index));
        [revoke("thief"), unrevoke("thief")].into_iter().for_each(|edit| fleet.confirm(edit));
        let older = fleet.machines[0].disk.clone();
        fleet.wall_clock = Some(s(1.8e9));
        restore(&mut fleet, &[0, 1, 2]);
        fleet.confirm(revoke("thief"));
        seed_from(&mut fleet, &older);
        fleet.keeps_out("thief");
    }
}

#[test]
fn an_edge_whose_number_has_gone_to_another_machine_brings_back_its_bans() {
    let mut fleet = fleet(3);
    let (restore, new) = (back_up(&fleet), fleet.add_machine());
    fleet.confirm(Edit::AddEdge(edge(new)));
    fleet.start(new);
    fleet.settle();
    fleet.confirm(revoke("thief"));
    fleet.run_for(s(1.0));
    fleet.stop(new);
    restore(&mut fleet, &[0, 1, 2]);
    let mut other = edge(new + 1);
    other.peer.id = EdgeId(new as u16);
    fleet.confirm(Edit::AddEdge(other));
    // What is sent to that number goes to the other machine.
    fleet.network.cut_one_way(&[0, 1, 2], &[new]);
    fleet.start(new);
    assert!(fleet.run_until(s(5.0), |it| it.is_revoked(0, "thief")));
}

#[test]
fn no_edge_serves_a_title_once_its_withdrawal_at_a_clone_has_returned() {
    let is_served = |seed, broken| {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.broken = broken;
        fleet.confirm(publish("patch"));
        fleet.run_for(s(0.05) * seed as u32);
        fleet.clone_fleet();
        let outcome = fleet.edit(3, withdraw("patch")).unwrap();
        assert_eq!(outcome.standing, Standing::Confirmed);
        fleet.run_for(outcome.position.clones_stop_in);
        fleet.run_until(s(5.0), |it| it.serves(0) && is_listed(it, "patch"))
    };
    assert_eq!((0..20).find(|seed| is_served(*seed, None)), None);
    assert!(is_served(0, Some(Rule::OutlastClones)));
}

#[test]
fn voters_that_were_only_paused_when_the_rest_went_on_serve_nobody_as_they_wake() {
    let serves = |seed, broken| {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.broken = broken;
        fleet.set_archive_up(seed % 2 == 0);
        fleet.run_for(s(30.0));
        let [leader, other, left] = fleet.roles();
        [leader, other].into_iter().for_each(|index| fleet.pause(index));
        fleet.set_archive_up(true);
        fleet.isolate(&[left]);
        fleet.run_for(s(3.0));
        let call = fleet.continue_without(left, [leader, other].map(|it| EdgeId(it as u16)).into());
        fleet.wait(call).unwrap();
        fleet.confirm(revoke("thief"));
        fleet.archive_latency = s(0.5);
        [leader, other].into_iter().for_each(|index| fleet.resume(index));
        fleet.run_until(s(10.0), |it| {
            it.running().any(|index| {
                it.machines[index].is_current(it.now) && !it.is_revoked(index, "thief")
            })
        })
    };
    assert_eq!((0..20).find(|seed| serves(*seed, None)), None);
    assert!((0..20).any(|seed| serves(seed, Some(Rule::RecheckAfterStall))));
}

#[test]
fn only_a_change_that_takes_something_away_waits_for_clones() {
    let mut fleet = fleet(3);
    let title = || "patch".parse().unwrap();
    for (edit, waits) in [
        (publish("patch"), false),
        (Edit::Reschedule(title(), 5000), true),
        (Edit::Reschedule(title(), 4000), false),
        (Edit::Withdraw(title()), true),
        (Edit::Withdraw(title()), false),
        (revoke("thief"), true),
        (unrevoke("thief"), false),
    ] {
        let wait = fleet.edit(1, edit.clone()).unwrap().position.clones_stop_in;
        assert!(
            if waits { (s(2.9)..=s(3.0)).contains(&wait) } else { wait.is_zero() },
            "{edit:?}: {wait:?}"
        );
        fleet.run_for(s(3.0));
    }
}

/// Whether a ban that only two voters of three have outlasts their loss.
fn outlasts_most_voters(is_from_same_folder: bool) -> bool {
    let mut fleet = fleet(3);
    fleet.stop(2);
    fleet.set_archive_up(false);
    assert_eq!(fleet.edit(0, revoke("thief")).unwrap().standing, Standing::InForce);
    if is_from_same_folder {
        fleet.keep_in_folder(0);
    }
    fleet.stop_all();
    fleet.run_for(s(1.0));
    fleet.set_archive_up(true);
    fleet.start(2);
    let call = fleet.continue_without(2, [0, 1].map(EdgeId).into());
    fleet.wait(call).unwrap();
    fleet.is_revoked(2, "thief")
}

#[test]
fn the_folder_gives_a_ban_that_is_not_confirmed_to_the_edges_that_go_on() {
    assert!(outlasts_most_voters(true));
}

#[test]
fn the_folder_gives_them_no_grant_and_no_change_of_members() {
    let mut fleet = fleet(3);
    fleet.confirm(revoke("thief"));
    fleet.stop(2);
    fleet.set_archive_up(false);
    for edit in [unrevoke("thief"), Edit::RemoveEdge(EdgeId(2)), revoke("other")] {
        fleet.edit(0, edit).unwrap();
    }
    fleet.keep_in_folder(0);
    fleet.edit(0, revoke("thief")).unwrap();
    fleet.stop_all();
    fleet.run_for(s(1.0));
    fleet.set_archive_up(true);
    fleet.start(2);
    let call = fleet.continue_without(2, [0, 1].map(EdgeId).into());
    fleet.wait(call).unwrap();
    assert!(fleet.is_revoked(2, "thief") && fleet.is_revoked(2, "other"));
}

#[test]
fn an_offered_ban_outlasts_an_earlier_grant_that_the_edge_fetches_after_the_offer() {
    for restarts in [false, true] {
        let mut fleet = fleet(5);
        fleet.stop(3);
        fleet.set_archive_up(false);
        fleet.edit(0, unrevoke("thief")).unwrap();
        fleet.run_for(s(1.0));
        fleet.stop(4);
        fleet.edit(0, revoke("thief")).unwrap();
        fleet.keep_in_folder(0);
        fleet.stop_all();
        fleet.run_for(s(1.0));
        fleet.set_archive_up(true);
        fleet.start(3);
        let lost = || [0, 1, 2].map(EdgeId).into();
        let mut call = fleet.continue_without(3, lost());
        fleet.run_for(s(3.0));
        if restarts {
            fleet.restart(3);
            call = fleet.continue_without(3, lost());
            fleet.run_for(s(1.0));
        }
        fleet.start(4);
        fleet.wait(call).unwrap();
        fleet.keeps_out("thief");
    }
}

#[test]
fn an_offer_keeps_no_timed_publish_from_returning_and_keeps_its_postponement() {
    let mut fleet = fleet(3);
    fleet.stop(2);
    fleet.set_archive_up(false);
    let Edit::Publish(name, mut title) = publish("patch") else { unreachable!() };
    title.release_at = Some(4000);
    fleet.edit(0, Edit::Publish(name.clone(), title)).unwrap();
    fleet.run_for(s(1.0));
    let without_postponement = fleet.machines[0].disk.clone();
    fleet.edit(0, Edit::Reschedule(name.clone(), 5000)).unwrap();
    fleet.keep_in_folder(0);
    fleet.stop_all();
    fleet.run_for(s(1.0));
    fleet.set_archive_up(true);
    fleet.start(2);
    let call = fleet.continue_without(2, [0, 1].map(EdgeId).into());
    fleet.wait(call).unwrap();
    fleet.restart_with(0, without_postponement);
    fleet.run_for(s(10.0));
    let returned = fleet.node(2).catalogue().titles.get(&name);
    assert_eq!(returned.map(|it| it.release_at), Some(Some(5000)));
}

#[test]
fn an_edge_that_missed_a_move_and_rejoins_at_once_follows_the_mark() {
    for seed in 0..10 {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        let [leader, other, absent] = fleet.roles();
        fleet.pause(absent);
        assert!(fleet.move_archive(&[leader, other]));
        fleet.resume(absent);
        fleet.run_for(s(5.0));
        fleet.stop(other);
        fleet.confirm(revoke("thief"));
    }
}

#[test]
fn an_edge_that_missed_a_move_back_home_asks_the_abandoned_place_no_more() {
    let mut fleet = fleet(3);
    let home = fleet.store.clone();
    assert!(fleet.seed_archive(&[0, 1, 2], None));
    let abandoned = fleet.store.clone();
    fleet.stop(2);
    assert!(fleet.seed_archive(&[0, 1], None));
    *home.contents() = fleet.store.contents().clone();
    for index in [0, 1] {
        let archive = fleet.status(index).archive;
        fleet.call(index, Call::LeaveArchive(archive, None)).unwrap();
    }
    fleet.store = home;
    fleet.start(2);
    fleet.settle();
    fleet.stop(0);
    let read = abandoned.contents().bytes_read;
    fleet.run_for(s(5.0));
    fleet.confirm(revoke("thief"));
    assert_eq!(abandoned.contents().bytes_read, read);
}

#[test]
fn an_edge_that_missed_a_seeding_in_the_new_place_asks_the_old_one_no_more() {
    let mut fleet = fleet(3);
    assert!(fleet.seed_archive(&[0, 1, 2], None));
    let old = fleet.store.clone();
    fleet.machines.iter_mut().for_each(|machine| machine.store = old.clone());
    assert!(fleet.seed_archive(&[0, 1, 2], None));
    let new = fleet.store.clone();
    fleet.stop(2);
    assert!(fleet.seed_archive(&[0, 1], None));
    *new.contents() = fleet.store.contents().clone();
    (0..2).for_each(|index| fleet.machines[index].store = new.clone());
    fleet.store = new;
    fleet.start(2);
    fleet.settle();
    fleet.stop(0);
    fleet.confirm(revoke("thief"));
    let asked = old.contents().round_trips;
    fleet.confirm(revoke("later"));
    assert_eq!(old.contents().round_trips, asked);
}

#[test]
fn an_edge_that_missed_a_second_move_still_finds_its_way_from_the_first() {
    let mut fleet = fleet(3);
    assert!(fleet.seed_archive(&[0, 1, 2], None));
    fleet.stop(2);
    assert!(fleet.move_archive(&[0, 1]));
    fleet.start(2);
    fleet.run_for(s(5.0));
    fleet.stop(0);
    fleet.run_for(s(5.0));
    fleet.confirm(revoke("thief"));
}

/// A known issue. No edge that runs, no archive and no folder at hand has the ban.
#[test]
#[should_panic(expected = "the ban has lapsed")]
fn a_ban_from_another_folder_outlasts_the_edges_that_had_it() {
    assert!(outlasts_most_voters(false), "the ban has lapsed");
}

/// A known issue.
#[test]
#[should_panic(expected = "it failed after")]
fn a_fleet_goes_on_serving_beside_its_clones() {
    let mut fleet = fleet(3);
    fleet.clone_fleet();
    fleet.run_for(s(60.0));
    fleet.holds_for(60.0, |it| it.serves(0));
}

#[test]
fn a_start_waits_for_only_four_calls_in_a_row_once_it_has_listened() {
    for seed in 0..10 {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.archive_latency = s(2.0);
        (0..3).for_each(|index| fleet.restart(index));
        assert!(fleet.run_until(s(LISTENS + 4.0 * 2.0 + 0.5), Cluster::is_settled), "seed {seed}");
    }
}

/// A known issue. A real call to NFS 100 ms away takes about 2 s.
#[test]
#[should_panic(expected = "the start takes too long")]
fn a_fleet_serves_10_s_after_a_power_cut_with_calls_as_slow_as_distant_nfs() {
    let mut fleet = fleet(3);
    fleet.archive_latency = s(2.0);
    (0..3).for_each(|index| fleet.restart(index));
    assert!(fleet.run_until(s(10.0), Cluster::is_settled), "the start takes too long");
}

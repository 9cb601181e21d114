//! Power cuts, and disks that come back old, empty or damaged.

use crate::support::*;

#[test]
fn a_power_cut_needs_no_command_and_only_most_voters() {
    for (edges, back) in [(1, 1), (2, 2), (3, 2), (3, 3), (9, 5), (24, 5), (24, 24)] {
        let mut fleet = fleet(edges);
        fleet.confirm(revoke("thief"));
        let last = fleet.node(0).catalogue().epochs.last().unwrap().clone();
        fleet.stop_all();
        (0..back).for_each(|index| fleet.start(index));
        fleet.keeps_out("thief");
        let first = &fleet.node(0).catalogue().epochs[0];
        assert!(first.sequence > last.sequence && first.start >= last.end);
    }
}

#[test]
fn a_ban_that_is_only_in_force_outlasts_a_power_cut_and_any_one_voter() {
    for absent in 0..3 {
        let mut fleet = fleet(3);
        fleet.set_archive_up(false);
        fleet.machines[0].disk_fails = true;
        assert_eq!(fleet.edit(1, revoke("thief")).unwrap().standing, Standing::InForce);
        fleet.stop_all();
        fleet.machines[0].disk_fails = false;
        fleet.start_all();
        fleet.stop(absent);
        fleet.holds_for(20.0, |fleet| fleet.running().all(|it| !fleet.serves(it)));
        fleet.set_archive_up(true);
        fleet.keeps_out("thief");
    }
}

/// Each of three edges runs on, restarts, or comes back with an old, an empty or a damaged disk.
#[test]
fn no_harm_to_any_disks_loses_a_confirmed_change_or_repeats_an_epoch() {
    for (case, one_lagged) in (0..125usize).flat_map(|case| [(case, false), (case, true)]) {
        let mut fleet = fleet_of(case as u64, (0..3).map(edge));
        let old = fleet.machines.clone();
        if one_lagged {
            fleet.isolate(&[2]);
        }
        fleet.confirm(revoke("thief"));
        let epoch = fleet.machines[0].lease(fleet.now).unwrap().clone();
        for (index, old) in old.into_iter().enumerate() {
            let mut damaged = fleet.machines[index].disk.clone();
            *damaged.history.iter_mut().nth_back(20).unwrap() ^= 1;
            match case / 5usize.pow(index as u32) % 5 {
                0 => {}
                1 => fleet.restart(index),
                2 => fleet.restart_with(index, old.disk),
                3 => fleet.restart_with(index, Disk::default()),
                _ => fleet.restart_with(index, damaged),
            }
        }
        fleet.network.cuts.clear();
        fleet.keeps_out("thief");
        let mut epochs = fleet.node(0).catalogue().epochs.iter();
        assert!(epochs.all(|it| it.sequence > epoch.sequence || *it == epoch), "case {case}");
        fleet.confirm(revoke("other"));
        assert!(fleet.machines.iter().all(|it| it.disk.history == fleet.machines[0].disk.history));
    }
}

#[test]
fn an_old_disk_and_a_lagging_edge_go_on_without_the_only_copy_of_a_change() {
    let mut fleet = fleet(3);
    let old = fleet.machines[1].disk.clone();
    fleet.isolate(&[2]);
    fleet.confirm(revoke("thief"));
    fleet.stop(0);
    fleet.restart_with(1, old);
    fleet.network.cuts.clear();
    fleet.keeps_out("thief");
    fleet.start(0);
    fleet.keeps_out("thief");
}

#[test]
fn an_edge_that_is_given_anothers_disk_gets_no_second_vote() {
    let mut fleet = fleet(5);
    fleet.confirm(revoke("thief"));
    fleet.isolate(&[0, 1]);
    fleet.restart_with(1, fleet.machines[2].disk.clone());
    fleet.holds_for(20.0, |fleet| !fleet.serves(1));
    fleet.network.cuts.clear();
    fleet.keeps_out("thief");
}

#[test]
fn empty_disks_that_are_cut_off_found_no_second_fleet() {
    for wiped in [&[0][..], &[0, 1]] {
        let mut fleet = fleet(3);
        fleet.confirm(revoke("thief"));
        fleet.isolate(wiped);
        wiped.iter().for_each(|index| fleet.restart_with(*index, Disk::default()));
        fleet.run_for(s(3.0));
        fleet.holds_for(20.0, |it| !it.serves(0) || it.is_revoked(0, "thief") && !it.serves(2));
        fleet.network.cuts.clear();
        fleet.keeps_out("thief");
    }
}

#[test]
fn an_edge_that_was_left_out_of_a_cold_start_never_takes_over() {
    for restarts in [&[][..], &[0], &[0, 1], &[0, 1, 2]] {
        let mut fleet = fleet(3);
        fleet.pause(0);
        (1..3).for_each(|index| fleet.restart_with(index, Disk::default()));
        fleet.confirm(revoke("thief"));
        fleet.resume(0);
        restarts.iter().for_each(|index| fleet.restart(*index));
        fleet.keeps_out("thief");
    }
}

#[test]
fn a_losing_tail_gives_its_bans_again_but_for_those_undone_since() {
    let mut fleet = fleet(3);
    fleet.confirm(revoke("old"));
    (1..3).for_each(|index| fleet.machines[index].disk_fails = true);
    for edit in [revoke("thief"), revoke("pardoned"), unrevoke("old")] {
        assert!(matches!(fleet.edit(0, edit), Err(Error::NoQuorum)));
    }
    fleet.stop_all();
    for index in 1..3 {
        let length = fleet.machines[index].disk.history.len();
        fleet.machines[index].disk.history.truncate(length / 2);
        fleet.machines[index].disk_fails = false;
        fleet.start(index);
    }
    fleet.confirm(unrevoke("pardoned"));
    assert!(!fleet.is_revoked(1, "thief"));
    // It learns of its loss while it is cut off, and then restarts.
    fleet.isolate(&[0]);
    fleet.start(0);
    fleet.run_for(s(2.0));
    fleet.restart(0);
    fleet.network.cuts.clear();
    fleet.keeps_out("old");
    assert!((0..3).all(|it| fleet.is_revoked(it, "thief") && !fleet.is_revoked(it, "pardoned")));
}

#[test]
fn a_leader_whose_disk_hangs_says_so_and_the_fleet_goes_on() {
    let mut fleet = fleet(3);
    let [leader, other, _] = fleet.roles();
    fleet.machines[leader].disk_delay = s(600.0);
    fleet.confirm(revoke("thief"));
    fleet.keeps_out("thief");
    assert!(fleet.status(leader).log_fault.is_some() && fleet.status(other).log_fault.is_none());
}

#[test]
fn keys_and_elections_need_no_disk() {
    let mut fleet = fleet(3);
    let [leader, ..] = fleet.roles::<3>();
    fleet.machines.iter_mut().for_each(|machine| machine.disk_delay = s(600.0));
    assert!(matches!(fleet.edit(leader, revoke("thief")), Err(Error::NoQuorum)));
    fleet.holds_for(60.0, |fleet| fleet.is_settled() && fleet.leader() == Some(leader));
    fleet.stop(leader);
    fleet.holds_for(60.0, |fleet| fleet.running().all(|it| fleet.serves(it)));
}

#[test]
fn an_empty_disk_gets_a_history_of_many_pages_from_its_peers() {
    let mut fleet = fleet(3);
    for batch in 0..4 {
        let consoles = (0..8000).map(|n| format!("{batch}{n:0100}").parse().unwrap());
        fleet.confirm(Edit::Revoke(consoles.collect()));
    }
    fleet.set_archive_up(false);
    fleet.restart_with(2, Disk::default());
    fleet.settle();
    assert_eq!(fleet.node(2).catalogue().revoked.len(), 32_000);
}

#[test]
fn voters_that_return_bring_back_the_publishes_that_nothing_has_overtaken() {
    for order in [[3, 4], [4, 3]] {
        let mut fleet = fleet(5);
        fleet.confirm(publish("back"));
        let (old, archive) = (fleet.machines.clone(), fleet.store.contents().clone());
        fleet.confirm(withdraw("back"));
        ["back", "new", "pulled", "overtaken", "unwanted"]
            .iter()
            .for_each(|it| fleet.confirm(publish(it)));
        fleet.run_for(s(1.0));
        fleet.stop(3);
        fleet.confirm(withdraw("pulled"));
        fleet.stop_all();
        fleet.run_for(s(1.0));
        *fleet.store.contents() = archive;
        (0..3).for_each(|index| fleet.restart_with(index, old[index].disk.clone()));
        fleet.confirm(publish("overtaken"));
        fleet.confirm(withdraw("overtaken"));
        fleet.edit(0, withdraw("unwanted")).unwrap_err();
        for index in order {
            fleet.start(index);
            fleet.run_for(s(10.0));
        }
        let titles = fleet.node(0).catalogue().titles.iter();
        let listed = titles.filter(|(_, it)| !it.withdrawn).map(|(name, _)| name.as_str());
        assert_eq!(Vec::from_iter(listed), ["back", "new"]);
    }
}

#[test]
fn epoch_numbers_rise_through_a_restore_of_the_edges_with_their_archive() {
    let mut fleet = fleet(3);
    fleet.wall_clock = Some(s(1.8e9));
    let (old, archive) = (fleet.machines.clone(), fleet.store.contents().clone());
    for is_restored in [false, false, true, false, true] {
        fleet.run_for(s(40.0));
        let last = fleet.node(0).catalogue().epochs.last().unwrap().sequence;
        fleet.stop_all();
        if is_restored {
            *fleet.store.contents() = archive.clone();
            (0..3).for_each(|index| fleet.machines[index].disk = old[index].disk.clone());
        }
        fleet.start_all();
        fleet.settle();
        assert!(fleet.epoch(0) > last);
    }
}

#[test]
fn no_epoch_number_is_used_again_when_every_clock_goes_back() {
    for seconds in (0..120).map(f64::from) {
        let mut fleet = fleet(1);
        fleet.wall_clock = Some(s(1.8e9));
        fleet.restart(0);
        fleet.run_for(s(100.0));
        let last = fleet.node(0).catalogue().epochs.last().unwrap().sequence;
        fleet.wall_clock = Some(s(1.8e9 - seconds));
        fleet.restart(0);
        fleet.settle();
        assert!(fleet.epoch(0) > last, "{seconds}");
    }
}

#[test]
fn nor_when_the_clock_overtakes_the_first_number_of_a_group_that_began_ahead_of_it() {
    let mut fleet = fleet(1);
    for wall_clock in [Some(s(1.8e9)), None] {
        fleet.wall_clock = wall_clock;
        fleet.restart(0);
        fleet.settle();
    }
    fleet.set_archive_up(false);
    fleet.run_for(s(520.0));
    let last = fleet.epoch(0);
    fleet.wall_clock = Some(s(1.8e9));
    fleet.restart(0);
    fleet.run_for(s(1.0));
    fleet.set_archive_up(true);
    fleet.settle();
    assert!(fleet.epoch(0) > last);
}

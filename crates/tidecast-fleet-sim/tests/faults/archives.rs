//! Archives that are down, rolled back, damaged, lost or replaced.

use std::ops::Range;
use std::sync::Arc;

use tidecast_fleet_sim::MemoryStore;

use crate::support::*;

fn entries(fleet: &Cluster) -> usize {
    fleet.store.contents().objects.keys().filter(|key| key.starts_with("log/")).count()
}

fn wipe_all(fleet: &mut Cluster) {
    (0..fleet.machines.len()).for_each(|index| fleet.restart_with(index, Disk::default()));
}

fn use_new_store(fleet: &mut Cluster) {
    fleet.machines.iter_mut().for_each(|machine| machine.store = fleet.store.clone());
}

#[test]
fn keys_and_rolling_restarts_go_on_for_hours_with_the_archive_down() {
    let mut fleet = fleet(3);
    fleet.run_for(s(30.0));
    fleet.set_archive_up(false);
    // Longer than the first reservation lasts. The second is 64 times as long.
    for index in [0, 1, 2, 0] {
        fleet.run_for(s(3000.0));
        fleet.restart_with(index, Disk::default());
        fleet.holds_for(10.0, |fleet| (0..3).all(|it| it == index || fleet.serves(it)));
        assert!(fleet.is_settled());
    }
    assert!(fleet.epoch(0) > 1200 && fleet.status(1).archive_fault.is_some());
}

#[test]
fn a_grant_waits_for_the_archive_and_does_not_undo_a_later_ban() {
    let mut fleet = fleet(3);
    fleet.confirm(Edit::Revoke(["thief", "pardoned"].map(|it| it.parse().unwrap()).into()));
    fleet.set_archive_up(false);
    for console in ["thief", "pardoned"] {
        assert_eq!(fleet.edit(1, unrevoke(console)).unwrap().standing, Standing::Waiting);
        fleet.keeps_out(console);
    }
    assert_eq!(fleet.edit(2, revoke("thief")).unwrap().standing, Standing::InForce);
    fleet.set_archive_up(true);
    fleet.keeps_out("thief");
    assert!((0..3).all(|index| !fleet.is_revoked(index, "pardoned")));
}

#[test]
fn an_archive_that_is_rolled_back_is_filled_again() {
    for power_fails in [false, true] {
        let mut fleet = fleet(3);
        fleet.run_for(s(30.0));
        let old = fleet.store.contents().clone();
        fleet.confirm(revoke("thief"));
        *fleet.store.contents() = old;
        if power_fails {
            fleet.stop_all();
            fleet.start_all();
        }
        fleet.keeps_out("thief");
        wipe_all(&mut fleet);
        fleet.keeps_out("thief");
    }
}

#[test]
fn a_listing_in_parts_that_skips_entries_stops_no_start() {
    let mut fleet = fleet(1);
    (0..950).for_each(|nth| fleet.confirm(revoke(&format!("thief-{nth}"))));
    let [usual, others @ ..] = [0..0, 1..500, 100..900].map(|skipped| {
        fleet.store.contents().skipped_by_parts = skipped;
        fleet.stop_all();
        let before = fleet.store.contents().round_trips;
        fleet.start_all();
        fleet.keeps_out("thief-150");
        fleet.store.contents().round_trips - before
    });
    assert!(
        others.iter().all(|it| *it < usual + 10),
        "{others:?} round trips, and {usual} with no gap"
    );
}

#[test]
fn a_lost_archive_gets_no_write_until_it_is_seeded() {
    let mut fleet = fleet(3);
    fleet.store.contents().objects.clear();
    assert_eq!(fleet.edit(0, revoke("thief")).unwrap().standing, Standing::InForce);
    fleet.holds_for(30.0, |fleet| fleet.store.contents().objects.is_empty());
    assert!(!fleet.seed_archive(&[0], None) && fleet.seed_archive(&[1, 2], None));
    use_new_store(&mut fleet);
    fleet.holds_for(5.0, Cluster::is_settled);
    fleet.confirm(revoke("other"));
    wipe_all(&mut fleet);
    fleet.keeps_out("thief");
}

#[test]
fn a_bad_entry_is_named_and_nothing_is_written() {
    let name = "log/00000000000000000003";
    for (is_missing, is_running) in [(false, false), (true, false), (false, true)] {
        let mut fleet = fleet(3);
        (0..40).for_each(|_| fleet.confirm(revoke("thief")));
        fleet.run_for(s(30.0));
        fleet.store.contents().objects.insert(name.into(), vec![7; 100].into());
        fleet.store.contents().objects.retain(|key, _| !is_missing || key != name);
        let before = entries(&fleet);
        if !is_running {
            wipe_all(&mut fleet);
        }
        fleet.holds_for(200.0, |fleet| fleet.serves(0) == is_running && entries(fleet) == before);
        assert!(fleet.status(0).archive_fault.unwrap().contains(name));
    }
}

#[test]
fn voters_with_a_copy_of_the_archive_each_never_serve() {
    let mut fleet = fleet(3);
    fleet.stop_all();
    for machine in &mut fleet.machines {
        machine.store = Arc::<MemoryStore>::default();
        *machine.store.contents() = fleet.store.contents().clone();
    }
    fleet.start_all();
    fleet.holds_for(300.0, |fleet| (0..3).all(|index| !fleet.serves(index)));
    assert!(fleet.status(0).applied < 70, "the founders must back off: {:?}", fleet.status(0));
    let names_it =
        |it: &Cluster| (0..3).any(|n| it.status(n).waiting_for.unwrap().contains("only a copy"));
    assert!(fleet.run_until(s(5.0), names_it));
}

#[test]
fn an_archive_that_was_replaced_confirms_nothing() {
    let loses_a_change = |broken| {
        let mut fleet = fleet(3);
        fleet.broken = broken;
        let [leader, one, other] = fleet.roles();
        assert!(fleet.seed_archive(&[one, other], None));
        let standing = fleet.edit(leader, revoke("thief")).unwrap().standing;
        use_new_store(&mut fleet);
        wipe_all(&mut fleet);
        fleet.broken = None;
        fleet.settle();
        standing == Standing::Confirmed && !fleet.is_revoked(0, "thief")
    };
    assert!(!loses_a_change(None) && loses_a_change(Some(Rule::RefuseOldArchive)));
}

/// A `Start` that lost its slot lands there after all, once the archive has been rolled back.
#[test]
fn edges_stop_at_a_conflicting_start_until_the_archive_is_seeded() {
    let loses_a_change = |broken| {
        let mut fleet = fleet(3);
        fleet.broken = broken;
        fleet.confirm(revoke("pardoned"));
        let (before, disks) = (fleet.store.contents().clone(), fleet.machines.clone());
        wipe_all(&mut fleet);
        fleet.settle();
        let with_other_start = std::mem::replace(&mut *fleet.store.contents(), before);
        (0..3).for_each(|index| fleet.restart_with(index, disks[index].disk.clone()));
        fleet.confirm(unrevoke("pardoned"));
        *fleet.store.contents() = with_other_start;
        fleet.run_for(s(20.0));
        if !fleet.serves(0) {
            assert!(fleet.status(0).waiting_for.unwrap().contains("entry 4 "));
            assert!(fleet.seed_archive(&[0, 1], None));
            use_new_store(&mut fleet);
            fleet.settle();
        }
        fleet.is_revoked(0, "pardoned")
    };
    assert!(!loses_a_change(None) && loses_a_change(Some(Rule::StopAtConflict)));
}

#[test]
fn a_leader_with_a_copy_of_the_archive_confirms_nothing_there_and_gives_way() {
    let loses_a_change = |broken| {
        let mut fleet = fleet(3);
        fleet.broken = broken;
        fleet.run_for(s(30.0));
        fleet.machines[0].store = Arc::<MemoryStore>::default();
        *fleet.machines[0].store.contents() = fleet.store.contents().clone();
        let mut tries = (0..3).map(|_| fleet.edit(1, revoke("thief")).unwrap().standing);
        assert!(tries.any(|standing| standing == Standing::Confirmed));
        wipe_all(&mut fleet);
        fleet.stop(0);
        fleet.settle();
        !fleet.is_revoked(1, "thief")
    };
    assert!(!loses_a_change(None) && loses_a_change(Some(Rule::VotersVerify)));
}

#[test]
fn a_leader_that_alone_cant_reach_the_archive_gives_way() {
    let mut fleet = fleet(3);
    fleet.confirm(revoke("pardoned"));
    fleet.machines[0].reaches_archive = false;
    assert_eq!(fleet.edit(0, unrevoke("pardoned")).unwrap().standing, Standing::Waiting);
    fleet.holds_for(5.0, |fleet| (0..3).all(|index| fleet.serves(index)));
    assert!(!fleet.is_revoked(0, "pardoned"));
}

#[test]
fn an_archive_of_zeros_ends_no_group_even_under_a_new_leader() {
    let mut fleet = fleet(3);
    fleet.run_for(s(30.0));
    fleet.store.contents().objects.values_mut().for_each(|it| *it = vec![0; it.len()].into());
    fleet.restart(0);
    fleet.holds_for(60.0, |fleet| fleet.serves(1) && fleet.serves(2));
}

#[test]
fn a_slow_archive_only_slows_a_cold_start() {
    for (seed, latency) in (0..30).zip([0.6, 2.0, 6.0].into_iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.archive_latency = s(latency);
        wipe_all(&mut fleet);
        assert!(fleet.run_until(s(3.0 + 7.0 * latency), Cluster::is_settled), "seed {seed}");
        assert_eq!(fleet.status(0).group, Some(3));
    }
}

/// A real edge first spends two round trips on connecting, which makes the promised 10 s.
#[test]
fn a_fleet_serves_8_s_after_a_power_cut_with_its_archive_1_s_away() {
    for (seed, (edges, back)) in (0..40).zip([(3, 3), (3, 2), (9, 5), (12, 12)].into_iter().cycle())
    {
        let mut fleet = fleet_of(seed, (0..edges).map(edge));
        (0..seed).for_each(|_| fleet.confirm(revoke("thief")));
        fleet.archive_latency = s(1.0);
        fleet.stop_all();
        fleet.run_for(s(1.0));
        (0..back).for_each(|index| fleet.start(index));
        assert!(fleet.run_until(s(8.0), Cluster::is_settled), "seed {seed}");
    }
}

#[test]
fn a_fleet_serves_10_s_after_a_power_cut_however_many_bans_its_archive_has_missed() {
    let mut fleet = fleet(3);
    fleet.set_archive_up(false);
    (0..200).for_each(|number| _ = fleet.edit(0, revoke(&format!("thief-{number}"))).unwrap());
    fleet.stop_all();
    fleet.archive_latency = s(0.06);
    fleet.set_archive_up(true);
    let began = fleet.now;
    fleet.start_all();
    assert!(fleet.run_until(s(60.0), Cluster::is_settled) && fleet.is_revoked(0, "thief-199"));
    assert!(fleet.now - began <= s(10.0), "the start took {:?}", fleet.now - began);
}

/// Puts the bans `thief-N` in force, each in an entry of its own.
fn ban_each(fleet: &mut Cluster, numbers: Range<usize>) {
    numbers.for_each(|number| _ = fleet.edit(0, revoke(&format!("thief-{number}"))).unwrap());
}

/// The pause keeps a last request of the leader's from writing the backlog.
fn stop_before_archive_returns(fleet: &mut Cluster) {
    fleet.stop_all();
    fleet.run_for(s(1.0));
    fleet.set_archive_up(true);
}

#[test]
fn long_backlogs_delay_no_start_and_outlast_every_disk_and_a_move() {
    let mut fleet = fleet(3);
    fleet.archive_latency = s(0.3);
    for numbers in [0..1000, 1000..1050] {
        fleet.set_archive_up(false);
        ban_each(&mut fleet, numbers);
        stop_before_archive_returns(&mut fleet);
        fleet.start_all();
        fleet.settle();
    }
    fleet.run_for(s(30.0));
    let objects = entries(&fleet);
    fleet.holds_for(300.0, |it| it.status(0).archive_fault.is_none() && entries(it) == objects);
    for moves in [false, true] {
        assert!(!moves || fleet.seed_archive(&[0, 1, 2], None));
        use_new_store(&mut fleet);
        wipe_all(&mut fleet);
        assert!(fleet.run_until(s(30.0), Cluster::is_settled));
        assert!((0..3).all(|index| fleet.node(index).catalogue().revoked.len() == 1050));
    }
}

#[test]
fn an_image_from_the_middle_of_a_batch_confirms_nothing_in_its_slots() {
    for start_follows in [false, true] {
        let mut fleet = fleet(3);
        fleet.set_archive_up(false);
        ban_each(&mut fleet, 0..10);
        let images = [0, 1, 2].map(|index| fleet.image(index));
        ban_each(&mut fleet, 10..20);
        stop_before_archive_returns(&mut fleet);
        let before = entries(&fleet);
        fleet.start_all();
        assert!(fleet.run_until(s(10.0), |it| entries(it) > before));
        assert_eq!(entries(&fleet), before + 2);
        if !start_follows {
            // As if the founder had died between its two writes.
            fleet.store.contents().objects.pop_last();
        }

        fleet.set_archive_up(false);
        (0..3).for_each(|index| fleet.restore(index, &images[index], false));
        assert_eq!(fleet.edit(0, revoke("other")).unwrap().standing, Standing::InForce);
        fleet.set_archive_up(true);
        fleet.run_for(s(20.0));
        wipe_all(&mut fleet);
        fleet.keeps_out("thief-19");
        fleet.keeps_out("other");
    }
}

#[test]
fn a_put_from_before_a_rollback_that_lands_within_a_batch_is_ignored() {
    for (late, start_follows) in [(1, true), (5, true), (19, true), (19, false)] {
        let mut fleet = fleet(3);
        let disks = Vec::from_iter(fleet.machines.iter().map(|it| it.disk.clone()));
        let count = entries(&fleet);
        let before = fleet.store.contents().objects.clone();
        (0..=late).for_each(|_| fleet.confirm(revoke("other")));
        let mut objects = std::mem::replace(&mut fleet.store.contents().objects, before);
        let put = objects.pop_last().unwrap();
        (0..3).for_each(|index| fleet.restart_with(index, disks[index].clone()));
        fleet.settle();

        // The new `Start` is rolled back too, so the batch has it and 19 bans.
        fleet.set_archive_up(false);
        fleet.store.contents().objects.pop_last();
        ban_each(&mut fleet, 0..19);
        stop_before_archive_returns(&mut fleet);
        fleet.start_all();
        assert!(fleet.run_until(s(10.0), |it| entries(it) == count + 2));
        if !start_follows {
            fleet.store.contents().objects.pop_last();
        }
        assert!(fleet.store.contents().objects.insert(put.0, put.1).is_none());
        wipe_all(&mut fleet);
        fleet.keeps_out("thief-18");
        fleet.holds_for(120.0, |it| it.status(0).archive_fault.is_none() && it.serves(0));
        (0..3).for_each(|index| fleet.restart(index));
        fleet.keeps_out("thief-18");
    }
}

#[test]
fn a_damaged_batch_is_named_and_is_filled_again_once_it_is_deleted() {
    let mut fleet = fleet(3);
    fleet.set_archive_up(false);
    let name = format!("log/{:020}", entries(&fleet) + 1);
    ban_each(&mut fleet, 0..20);
    stop_before_archive_returns(&mut fleet);
    fleet.start_all();
    fleet.settle();
    fleet.store.contents().objects.get_mut(&name).unwrap().truncate(1000);
    let names_it = |it: &Cluster| it.status(0).archive_fault.is_some_and(|it| it.contains(&name));
    assert!(fleet.run_until(s(30.0), names_it));
    fleet.store.contents().objects.remove(&name);
    fleet.run_for(s(10.0));
    wipe_all(&mut fleet);
    fleet.keeps_out("thief-19");
}

#[test]
fn a_damaged_batch_that_is_old_stops_no_start_and_is_still_named() {
    let mut fleet = fleet(3);
    fleet.set_archive_up(false);
    let name = format!("log/{:020}", entries(&fleet) + 1);
    ban_each(&mut fleet, 0..20);
    stop_before_archive_returns(&mut fleet);
    fleet.start_all();
    (0..40).for_each(|_| fleet.confirm(revoke("other")));
    fleet.stop_all();
    fleet.store.contents().objects.get_mut(&name).unwrap().truncate(1000);
    fleet.start_all();
    fleet.keeps_out("thief-19");
    let names_it = |it: &Cluster| it.status(0).archive_fault.is_some_and(|it| it.contains(&name));
    assert!(fleet.run_until(s(300.0), names_it) && fleet.is_settled());
}

#[test]
fn an_empty_disk_that_is_filled_from_a_stale_copy_does_not_count_toward_seeding() {
    let mut fleet = fleet(3);
    fleet.stop(2);
    fleet.confirm(revoke("thief"));
    fleet.stop_all();
    fleet.store.contents().objects.clear();
    fleet.restart_with(1, Disk::default());
    fleet.start(2);
    fleet.run_for(s(5.0));
    assert!(fleet.status(1).applied > 0 && !fleet.seed_archive(&[1, 2], None));
    fleet.start(0);
    assert!(fleet.seed_archive(&[0, 1, 2], None));
    use_new_store(&mut fleet);
    fleet.keeps_out("thief");
}

#[test]
fn a_damaged_copy_that_is_filled_from_a_stale_one_does_not_count_after_a_restart() {
    let mut fleet = fleet(3);
    fleet.stop(2);
    fleet.confirm(revoke("thief"));
    fleet.stop_all();
    fleet.store.contents().objects.clear();
    fleet.machines[1].disk.history[10] ^= 1;
    for _ in 0..2 {
        (1..3).for_each(|index| fleet.restart(index));
        fleet.run_for(s(5.0));
    }
    assert!(fleet.status(1).applied > 0 && !fleet.seed_archive(&[1, 2], None));
}

/// The group waits for stragglers, so the new edge has the chain and is not yet current when the archive is lost.
#[test]
fn a_new_edge_gets_no_vote_until_its_copy_counts_toward_seeding() {
    let mut fleet = fleet(1);
    let new = fleet.add_machine();
    fleet.confirm(Edit::AddEdge(edge(new)));
    fleet.restart(0);
    assert!(fleet.run_until(s(5.0), |it| it.leader().is_some()));
    fleet.machines[new].reaches_archive = false;
    fleet.start(new);
    fleet.run_for(s(1.5));
    assert!(fleet.node(0).confirmed().members.joining.is_empty() && !fleet.serves(0));
    fleet.store.contents().objects.clear();
    fleet.set_archive_up(true);
    fleet.run_for(s(5.0));
    assert!(fleet.seed_archive(&[0, new], None));
    use_new_store(&mut fleet);
    assert!(fleet.run_until(s(10.0), |it| it.is_settled() && it.status(new).votes));
}

#[test]
fn a_new_edge_whose_disk_fails_serves_and_gets_no_vote() {
    let mut fleet = fleet(1);
    let new = fleet.add_machine();
    fleet.machines[new].disk_fails = true;
    fleet.start(new);
    fleet.confirm(Edit::AddEdge(edge(new)));
    fleet.holds_for(10.0, |it| it.status(0).voters == [EdgeId(0)]);
    assert!(fleet.serves(new));
}

#[test]
fn a_copy_that_ends_early_counts_toward_seeding_only_if_a_write_was_torn() {
    let counts = |harm: fn(&mut Vec<u8>, usize)| {
        let mut fleet = fleet(3);
        fleet.stop(2);
        let entry = fleet.machines[1].disk.history.len();
        fleet.confirm(revoke("thief"));
        fleet.stop_all();
        fleet.store.contents().objects.clear();
        harm(&mut fleet.machines[1].disk.history, entry);
        (1..3).for_each(|index| fleet.start(index));
        fleet.seed_archive(&[1, 2], None)
    };
    assert!(!counts(|history, entry| history[entry + 1] ^= 1));
    assert!(!counts(|history, entry| history.truncate(entry)));
    assert!(counts(|history, _| history.extend([0, 0, 0, 9, 1])));
}

#[test]
fn a_full_archive_ends_no_group_that_could_go_on() {
    let mut fleet = fleet(3);
    fleet.machines.iter_mut().for_each(|machine| machine.writes_archive = false);
    fleet.run_for(s(4.0));
    fleet.isolate(&[2]);
    fleet.restart(1);
    fleet.run_for(s(8.0));
    fleet.network.cuts.clear();
    fleet.settle();
}

#[test]
fn an_edge_that_can_only_read_the_archive_keeps_no_group_from_starting() {
    for (restarted, stopped) in [(2..4, 4..5), (0..3, 3..5)] {
        let mut fleet = fleet(5);
        fleet.run_for(s(4.0));
        fleet.machines[0].writes_archive = false;
        stopped.for_each(|index| fleet.stop(index));
        restarted.for_each(|index| fleet.restart(index));
        fleet.settle();
    }
}

#[test]
fn the_lead_passes_straight_to_an_edge_that_can_write_the_archive() {
    for (edges, writer, down) in [(9, 1, 9), (3, 1, 2)] {
        let mut fleet = fleet(edges);
        fleet.confirm(revoke("pardoned"));
        (0..edges).for_each(|index| fleet.machines[index].writes_archive = index == writer);
        (down..edges).for_each(|index| fleet.stop(index));
        fleet.edit(0, unrevoke("pardoned")).unwrap();
        assert!(fleet.run_until(s(6.0), |it| !it.is_revoked(0, "pardoned")));
    }
}

#[test]
fn seeding_from_the_older_of_two_histories_undoes_no_ban_of_the_newer() {
    let mut fleet = fleet(3);
    fleet.wall_clock = Some(s(1.8e9));
    let (old, archive) = (fleet.machines.clone(), fleet.store.contents().clone());
    wipe_all(&mut fleet);
    [revoke("thief"), unrevoke("thief")].into_iter().for_each(|edit| fleet.confirm(edit));
    let older = fleet.machines[0].disk.clone();
    fleet.stop_all();
    fleet.run_for(s(1.0));
    *fleet.store.contents() = archive;
    (0..3).for_each(|index| fleet.restart_with(index, old[index].disk.clone()));
    fleet.confirm(revoke("thief"));
    fleet.set_archive_up(false);
    fleet.isolate(&[2]);
    (0..2).for_each(|index| fleet.restart_with(index, older.clone()));
    assert!(fleet.seed_archive(&[0, 1], None));
    use_new_store(&mut fleet);
    fleet.set_archive_up(true);
    fleet.network.cuts.clear();
    assert!(fleet.run_until(s(15.0), |it| it.is_settled() && it.is_revoked(0, "thief")));
}

#[test]
fn a_damaged_id_and_a_strangers_object_beside_it_stop_no_start() {
    let mut fleet = fleet(3);
    for name in ["ids/0000000000-00000000", "ids/ids"] {
        fleet.store.contents().objects.insert(name.into(), "rot".into());
    }
    wipe_all(&mut fleet);
    fleet.settle();
}

#[test]
fn a_start_after_a_long_list_reads_little_of_it_again() {
    let mut fleet = fleet(3);
    for part in 0..30 {
        let consoles = (0..400).map(|n| format!("{part}-{n:0100}").parse().unwrap());
        fleet.confirm(Edit::Revoke(consoles.collect()));
    }
    fleet.stop_all();
    fleet.store.contents().bytes_read = 0;
    fleet.start_all();
    fleet.settle();
    assert!(fleet.store.contents().bytes_read < fleet.machines[0].disk.history.len() / 2);
}

#[test]
fn the_first_changes_of_a_backlog_are_confirmed_before_the_last_is_written() {
    let mut fleet = fleet(3);
    fleet.confirm(revoke("pardoned"));
    fleet.set_archive_up(false);
    fleet.edit(0, unrevoke("pardoned")).unwrap();
    ban_each(&mut fleet, 0..200);
    fleet.archive_latency = s(0.3);
    fleet.set_archive_up(true);
    assert!(fleet.run_until(s(15.0), |it| !it.is_revoked(0, "pardoned")));
}

#[test]
fn two_of_three_voters_can_move_to_a_new_archive_one_at_a_time() {
    let mut fleet = fleet(3);
    fleet.stop(2);
    assert!(fleet.move_archive(&[0, 1]));
    fleet.machines[0].store = fleet.store.clone();
    fleet.restart(0);
    assert!(fleet.run_until(s(10.0), |it| it.serves(0)), "the fleet waits for the second restart");
}

/// With the old place lost, no mark leads the other voter to the new one.
#[test]
fn two_of_three_voters_can_leave_a_lost_archive_one_at_a_time() {
    let mut fleet = fleet(3);
    fleet.stop(2);
    assert!(fleet.seed_archive(&[0, 1], None));
    fleet.machines[0].store = fleet.store.clone();
    fleet.restart(0);
    assert!(fleet.run_until(s(10.0), |it| it.serves(0)), "the fleet waits for the second restart");
}

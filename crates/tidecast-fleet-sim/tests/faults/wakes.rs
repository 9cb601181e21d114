//! Machines that wake from a pause, in which a clone has gone on or the other edges have lost the time.

use std::collections::BTreeMap;

use crate::support::*;

#[test]
fn paused_clones_send_under_no_old_key_as_they_wake() {
    let sends = |seed, broken| {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.broken = broken;
        fleet.run_for(s(6.0));
        let last = fleet.epoch(0) + 2;
        fleet.clone_fleet();
        (3..6).for_each(|index| fleet.pause(index));
        (0..3).for_each(|index| fleet.restart(index));
        fleet.confirm(revoke("thief"));
        fleet.run_for(s(12.0));
        fleet.archive_latency = s(0.5);
        (3..6).for_each(|index| fleet.resume(index));
        fleet.run_until(s(10.0), |it| {
            it.machines[3..].iter().filter_map(|m| m.lease(it.now)).any(|it| it.sequence <= last)
        })
    };
    assert_eq!((0..20).find(|seed| sends(*seed, None)), None);
    assert!(sends(0, Some(Rule::RecheckAfterStall)));
}

/// Both copies hold the grant, so the archive shows no conflict. The leader may wake well before its quorum.
fn wake_after_a_clones_grant(archive_latency: f64) {
    for (seed, later) in (0..20).zip([0.0, 4.0].into_iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..2).map(edge));
        fleet.confirm(revoke("friend"));
        fleet.run_for(s(6.0));
        let [leader, other] = fleet.roles();
        fleet.set_archive_up(false);
        assert_eq!(fleet.edit(leader, unrevoke("friend")).unwrap().standing, Standing::Waiting);
        fleet.set_archive_up(true);
        fleet.clone_fleet();
        (0..2).for_each(|index| fleet.pause(index));
        assert!(fleet.run_until(s(3.0), |it| !it.is_revoked(2, "friend")));
        (2..4).for_each(|index| fleet.stop(index));
        fleet.run_for(s(3.0));
        fleet.archive_latency = s(archive_latency);
        fleet.resume(leader);
        fleet.run_for(s(later));
        fleet.resume(other);
        fleet.holds_for(10.0, |it| {
            it.running().all(|index| !it.serves(index) || !it.is_revoked(index, "friend"))
        });
        assert!(fleet.is_settled());
    }
}

#[test]
fn edges_that_wake_serve_with_a_grant_that_their_clones_have_confirmed() {
    wake_after_a_clones_grant(0.05);
}

/// A known issue. Consoles wait only 3 s for the archive.
#[test]
#[should_panic(expected = "it failed after")]
fn edges_that_wake_serve_with_their_clones_grant_though_the_archive_is_slow() {
    wake_after_a_clones_grant(0.3);
}

/// The edge that saw the era begin has lost its count. The third first hears of the era as the leader wakes.
#[test]
fn an_edge_that_missed_the_start_of_an_era_does_not_bear_out_a_leader_whose_clocks_stopped() {
    for (seed, restarts) in (0..20).zip([true, false].into_iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.run_for(s(3.0));
        let [leader, witness, late] = fleet.roles();
        let time = |it: &Cluster, index: usize| {
            it.node(index).timing().fleet_time(it.machines[index].clock(it.now))
        };
        if restarts {
            fleet.stop(late)
        } else {
            fleet.pause(late)
        }
        let jump = || Input::ClockJumped(s(3.0));
        [leader, witness].into_iter().for_each(|index| fleet.deliver(index, s(0.0), jump()));
        fleet.run_for(s(0.1));
        assert!(fleet.run_until(s(2.0), |it| time(it, leader).is_some()));
        let (began, before) = (fleet.now, time(&fleet, leader).unwrap());
        fleet.pause(leader);
        fleet.run_for(s(4.0));
        fleet.deliver(witness, s(0.0), jump());
        fleet.run_for(s(1.0));
        if restarts {
            fleet.start(late)
        } else {
            fleet.resume(late)
        }
        fleet.resume_with_stopped_clock(leader, false);
        fleet.run_for(s(2.0));
        fleet.holds_for(10.0, |it| {
            let mut times = it.running().filter_map(|index| time(it, index));
            times.all(|time| time + s(0.5) > before + (it.now - began))
        });
        assert!(fleet.is_settled());
    }
}

/// After a gap an epoch begins at once, whether the edges were paused, lost the time, or were cut apart.
fn return_with_clones(archive_latency: f64) {
    for (seed, outage) in (0..400).zip([0, 1, 0, 2].into_iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.run_for(s(30.0));
        fleet.clone_fleet();
        let all = Vec::from_iter(0..6);
        match outage {
            2 => fleet.network.cut(&all, &all),
            _ => all.iter().for_each(|index| fleet.pause(*index)),
        }
        fleet.run_for(s(if outage == 1 { 9.0 } else { 40.0 }));
        fleet.network.cuts.clear();
        fleet.archive_latency = s(archive_latency);
        match outage {
            1 => all.iter().for_each(|index| fleet.resume_with_stopped_clock(*index, true)),
            _ => all.iter().for_each(|index| fleet.resume(*index)),
        }
        let mut used = BTreeMap::new();
        let repeats = fleet.run_until(s(3.0), |fleet| {
            let mut leases = fleet.machines.iter().filter_map(|it| it.lease(fleet.now));
            leases.any(|epoch| used.entry(epoch.sequence).or_insert(epoch.clone()) != epoch)
        });
        assert!(!repeats, "an epoch number has two secrets in seed {seed}");
    }
}

#[test]
fn clones_that_return_together_from_a_long_outage_share_no_epoch_number() {
    return_with_clones(0.0);
}

/// A known issue. An epoch waits only 1 s for its mark.
#[test]
#[should_panic(expected = "an epoch number has two secrets")]
fn clones_that_return_together_share_no_epoch_number_though_the_archive_is_slow() {
    return_with_clones(2.0);
}

#[test]
fn an_epoch_that_follows_a_gap_waits_only_a_second_for_an_archive_that_hangs() {
    let mut fleet = fleet(3);
    fleet.archive_latency = s(600.0);
    fleet.run_for(s(3.0));
    let before = fleet.epoch(0);
    (0..3).for_each(|index| fleet.deliver(index, s(0.0), Input::ClockJumped(s(3.0))));
    fleet.run_for(s(1.6));
    assert!(fleet.is_settled() && fleet.epoch(0) > before);
}

#[test]
fn a_lockout_waits_until_an_epoch_that_was_withheld_is_in_use() {
    let mut fleet = fleet(3);
    fleet.run_for(s(3.0));
    let position = fleet.edit(0, revoke("thief")).unwrap().position;
    fleet.archive_latency = s(600.0);
    fleet.network.cut(&[0, 1, 2], &[0, 1, 2]);
    fleet.run_for(s(30.0));
    fleet.network.cuts.clear();
    let has_locked_out = |it: &Cluster| it.node(0).timing().has_locked_out(position, it.now);
    assert!(fleet.run_until(s(5.0), |it| it.machines[0].is_current(it.now)));
    fleet.run_for(s(0.6));
    assert!(!fleet.serves(0) && !has_locked_out(&fleet));
    assert!(fleet.run_until(s(1.0), has_locked_out) && fleet.serves(0));
}

/// The heartbeats that lay in its socket come from a leader that has been turned off since.
#[test]
fn an_edge_that_has_just_heard_a_leader_still_takes_the_folders_ban() {
    let mut fleet = fleet(3);
    fleet.run_for(s(3.0));
    let [leader, other, left] = fleet.roles();
    fleet.pause(left);
    fleet.run_for(s(0.5));
    fleet.isolate(&[left]);
    [leader, other].into_iter().for_each(|it| fleet.machines[it].reaches_archive = false);
    assert_eq!(fleet.edit(leader, revoke("thief")).unwrap().standing, Standing::InForce);
    fleet.keep_in_folder(leader);
    [leader, other].into_iter().for_each(|index| fleet.stop(index));
    fleet.resume(left);
    fleet.run_for(s(0.05));
    let call = fleet.continue_without(left, [leader, other].map(|it| EdgeId(it as u16)).into());
    fleet.wait(call).unwrap();
    assert!(fleet.is_revoked(left, "thief"));
}

/// Each leader dies before it has looked at the archive, and the second has renewed the others' reads by then.
#[test]
fn images_whose_leaders_die_in_turn_stop_within_3_s() {
    for seed in 0..40 {
        let mut fleet = fleet_of(seed, (0..5).map(edge));
        fleet.run_for(s(3.0) + s(0.025) * seed as u32);
        let (first, images) =
            (fleet.leader().unwrap(), Vec::from_iter((0..5).map(|index| fleet.image(index))));
        fleet.confirm(revoke("thief"));
        fleet.run_for(s(20.0));
        fleet.archive_latency = s(0.1);
        (0..5).for_each(|index| fleet.restore(index, &images[index], false));
        let restored = fleet.now;
        fleet.run_for(s(0.4));
        fleet.stop(first);
        if fleet.run_until(s(1.5), |it| it.leader().is_some()) {
            let second = fleet.leader().unwrap();
            fleet.run_for(s(0.05));
            fleet.stop(second);
        }
        fleet.run_for(restored + s(3.0) - fleet.now);
        fleet.holds_for(5.0, |it| {
            it.running().all(|index| !it.serves(index) || it.is_revoked(index, "thief"))
        });
    }
}

/// Messages that were on their way bring the images up to date with all but the time.
#[test]
fn images_that_get_the_groups_later_epochs_do_not_use_them_by_their_old_time() {
    for seed in 0..40 {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.machines.iter_mut().for_each(|it| it.distance = s(0.015));
        fleet.run_for(s(7.0));
        let images = Vec::from_iter((0..3).map(|index| fleet.image(index)));
        let first = fleet.leader().unwrap();
        fleet.pause(first);
        fleet.run_for(s(2.0));
        fleet.resume(first);
        fleet.confirm(revoke("thief"));
        fleet.run_for(s(24.0));
        let (leader, epoch) = (fleet.leader().unwrap(), fleet.epoch(0));
        let call = Call::Edit(fleet.stamp(leader), revoke("other").into());
        fleet.begin(leader, call);
        fleet.run_for(s(0.005) * seed as u32);
        (0..3).for_each(|index| fleet.restore(index, &images[index], false));
        fleet.run_for(s(3.0));
        fleet.holds_for(40.0, |it| {
            it.machines.iter().filter_map(|m| m.lease(it.now)).all(|it| it.sequence > epoch)
        });
    }
}

/// The leader proposes the epoch as it wakes, and that is committed only after the next election.
#[test]
fn an_epoch_that_is_committed_late_still_waits_for_its_mark() {
    for seed in 0..80 {
        let mut fleet = fleet_of(seed, (0..2).map(edge));
        fleet.run_for(s(30.0));
        let [leader, other] = fleet.roles();
        fleet.clone_fleet();
        fleet.run_for(s(0.013) * seed as u32);
        fleet.pause(leader);
        fleet.run_for(s(32.0));
        fleet.network.cut(&[leader], &[other]);
        fleet.resume(leader);
        fleet.run_for(s(1.5));
        fleet.network.cuts.clear();
        let repeats = fleet.run_until(s(3.0), |fleet| {
            let [one, clone] = [0, 2].map(|index| fleet.machines[index].lease(fleet.now));
            one.zip(clone).is_some_and(|(one, it)| one.sequence == it.sequence && one != it)
        });
        assert!(!repeats, "seed {seed}");
    }
}

/// The leader makes an epoch in good time, but is paused until it has begun, and the clone marks that number.
fn pause_before_a_mark(is_committed: bool) {
    for seed in 0..10 {
        let mut fleet = fleet_of(seed, (0..2).map(edge));
        fleet.run_for(s(30.0));
        let [leader, other] = fleet.roles();
        let last = |it: &Cluster, index| it.node(index).catalogue().epochs.last().unwrap().sequence;
        let next = last(&fleet, leader) + 2;
        assert!(fleet.run_until(s(11.0), |it| last(it, leader) == next - 1));
        fleet.run_for(s(9.0));
        fleet.clone_fleet();
        fleet.machines[leader].reaches_archive = false;
        fleet.run_for(s(0.8));
        if !is_committed {
            fleet.network.cut(&[leader], &[other]);
        }
        fleet.run_for(s(0.5));
        assert_eq!(last(&fleet, leader) == next, is_committed);
        fleet.pause(leader);
        fleet.run_for(s(16.0));
        assert_eq!(fleet.epoch(2), next);
        fleet.network.cuts.clear();
        (fleet.machines[leader].reaches_archive, fleet.archive_latency) = (true, s(0.03));
        fleet.resume(leader);
        fleet.holds_for(5.0, |it| {
            it.machines[..2].iter().filter_map(|m| m.lease(it.now)).all(|it| it.sequence != next)
        });
    }
}

#[test]
fn an_epoch_that_was_proposed_before_a_pause_waits_for_its_mark() {
    pause_before_a_mark(false);
}

#[test]
fn an_epoch_that_was_committed_before_a_pause_waits_for_its_mark() {
    pause_before_a_mark(true);
}

#[test]
fn keys_come_as_early_and_epochs_begin_on_time_while_the_archive_hangs() {
    let mut fleet = fleet(3);
    fleet.run_for(s(3.0));
    fleet.archive_latency = s(600.0);
    fleet.holds_for(45.0, |it| {
        it.running().all(|index| {
            let (node, now) = (it.node(index), it.machines[index].clock(it.now));
            let keys_end = node.catalogue().epochs.last().unwrap().end;
            it.serves(index) && node.timing().fleet_time(now).unwrap() + s(14.4) < keys_end
        })
    });
}

/// A known issue. Both copies have the entry, so the archive shows no conflict.
#[test]
#[should_panic(expected = "it refuses the console")]
fn edges_with_slow_disks_serve_with_a_grant_that_their_clones_have_confirmed() {
    let mut fleet = fleet(3);
    fleet.confirm(revoke("friend"));
    fleet.run_for(s(7.0));
    fleet.machines.iter_mut().for_each(|it| it.disk_delay = s(5.0));
    let call = Call::Edit(fleet.stamp(0), unrevoke("friend").into());
    fleet.begin(0, call);
    fleet.run_for(s(0.1));
    fleet.clone_fleet();
    assert!(fleet.run_until(s(1.0), |it| !it.is_revoked(3, "friend")));
    fleet.run_for(s(3.0));
    assert!(!fleet.serves(0) || !fleet.is_revoked(0, "friend"), "it refuses the console");
}

/// The images' datagrams bear out their old time, and only the ban's entry shows that it is past.
#[test]
fn images_that_meet_after_a_cut_begin_no_epoch_from_before_a_ban() {
    for seed in 0..20 {
        let mut fleet = fleet_of(seed, (0..2).map(edge));
        fleet.run_for(s(23.0));
        let (unused, images) = (fleet.epoch(0) + 1, [0, 1].map(|index| fleet.image(index)));
        fleet.isolate(&[0]);
        fleet.run_for(s(30.0));
        fleet.network.cuts.clear();
        fleet.run_for(s(5.0));
        fleet.confirm(revoke("thief"));
        let ban = fleet.node(0).chain().head().slot;
        fleet.run_for(s(20.0));
        fleet.isolate(&[0]);
        (0..2).for_each(|index| fleet.restore(index, &images[index], false));
        fleet.run_for(s(9.0));
        assert!((0..2).all(|index| fleet.machines[index].lease(fleet.now).is_none()));
        assert!((0..2).all(|index| fleet.node(index).chain().head().slot >= ban));
        fleet.network.cuts.clear();
        let begins = fleet.run_until(s(5.0), |it| {
            it.machines.iter().filter_map(|m| m.lease(it.now)).any(|it| it.sequence == unused)
        });
        assert!(!begins, "an image begins an epoch from before the ban");
    }
}

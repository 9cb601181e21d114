//! Machines whose clocks stand still or jump, and machines that are rolled back with their memory.

use tidecast_wire::time::FleetTime;

use crate::support::*;

fn agree(fleet: &Cluster, one: usize, other: usize) -> bool {
    let time = |it: usize| fleet.node(it).timing().fleet_time(fleet.machines[it].clock(fleet.now));
    time(one).zip(time(other)).is_some_and(|(one, other)| one.0.abs_diff(other.0) < s(0.01))
}

#[test]
fn an_edge_that_wakes_with_stopped_clocks_soon_drops_its_old_key() {
    for (is_cut_off, is_shown, limit) in
        [(true, false, 2.0), (true, true, 0.1), (false, false, 0.5)]
    {
        for role in 0..2 {
            let mut fleet = fleet(3);
            let paused = fleet.roles::<3>()[role];
            let old = fleet.epoch(paused);
            fleet.pause(paused);
            fleet.run_for(s(0.4));
            if is_cut_off {
                fleet.isolate(&[paused]);
            }
            fleet.run_for(s(60.0));
            fleet.resume_with_stopped_clock(paused, is_shown);
            assert_eq!(fleet.epoch(paused), old);
            fleet.run_for(s(limit));
            fleet.holds_for(30.0, |it| {
                it.machines[paused].lease(it.now).is_none_or(|it| it.sequence > old)
            });
            fleet.network.cuts.clear();
            fleet.settle();
            assert!((0..3).all(|other| agree(&fleet, paused, other)));
        }
    }
}

#[test]
fn a_leader_whose_clock_missed_a_pause_takes_the_time_from_the_others() {
    let mut fleet = fleet(3);
    fleet.run_for(s(2.0));
    let [leader, other, _] = fleet.roles();
    let (epoch, before) =
        (fleet.epoch(other), fleet.node(other).timing().fleet_time(fleet.now).unwrap());
    fleet.pause(leader);
    fleet.run_for(s(0.7));
    fleet.resume_with_stopped_clock(leader, false);
    fleet.run_for(s(5.0));
    let passed = fleet.node(other).timing().fleet_time(fleet.now).unwrap() - before;
    assert!(passed.abs_diff(s(5.7)) < s(0.01) && agree(&fleet, leader, other));
    assert_eq!((fleet.leader(), fleet.epoch(leader)), (Some(leader), epoch));
}

#[test]
fn a_leader_that_gets_no_answer_about_the_time_starts_no_new_era() {
    let mut fleet = fleet(3);
    fleet.run_for(s(2.0));
    let [leader, others @ ..] = fleet.roles::<3>();
    let epoch = fleet.epoch(leader);
    fleet.network.cut_one_way(&others, &[leader]);
    fleet.deliver(leader, s(0.0), Input::ClockJumped(s(3.0)));
    fleet.run_for(s(0.9));
    fleet.network.cuts.clear();
    fleet.settle();
    assert_eq!(fleet.epoch(leader), epoch);
}

#[test]
fn edges_that_restart_take_no_time_from_one_that_was_paused() {
    for (role, restarts, pause) in (0..8).map(|n| (n % 2, 1 + n / 2 % 2, [5.0, 60.0][n / 4])) {
        let mut fleet = fleet(3);
        let paused = fleet.roles::<3>()[role];
        let others = [1, 2].map(|step| (paused + step) % 3);
        let time = |it: &Cluster| it.node(others[0]).timing().fleet_time(it.now);
        let (began, before) = (fleet.now, time(&fleet).unwrap());
        fleet.pause(paused);
        fleet.run_for(s(pause));
        others[..restarts].iter().for_each(|index| fleet.restart(*index));
        fleet.resume_with_stopped_clock(paused, false);
        fleet.holds_for(10.0, |it| {
            time(it).is_none_or(|time| time + s(1.0) > before + (it.now - began))
        });
        assert!(fleet.is_settled());
    }
}

#[test]
fn one_clock_that_jumps_needs_no_command_even_with_an_edge_down() {
    for (jump, role, one_is_down) in (0..8).map(|n| ([3.0, 3600.0][n % 2], n / 2 % 2, n >= 4)) {
        let mut fleet = fleet(3);
        fleet.confirm(revoke("thief"));
        fleet.run_for(s(2.0));
        let roles = fleet.roles::<3>();
        fleet.deliver(roles[role], s(0.0), Input::ClockJumped(s(jump)));
        match one_is_down {
            true => fleet.stop(roles[2]),
            false => fleet.holds_for(10.0, |fleet| fleet.serves(roles[2])),
        }
        fleet.keeps_out("thief");
    }
}

#[test]
fn machines_that_are_rolled_back_with_their_memory_repeat_no_epoch_and_regain_their_bans() {
    for (is_shown, has_changed) in [(true, true), (false, true), (false, false)] {
        let mut fleet = fleet(3);
        fleet.run_for(s(30.0));
        let images = Vec::from_iter((0..3).map(|index| fleet.image(index)));
        if has_changed {
            fleet.confirm(revoke("thief"));
        }
        fleet.run_for(s(100.0));
        let last = fleet.epoch(0);
        (0..3).for_each(|index| fleet.restore(index, &images[index], is_shown));
        // With no change, only the mark of the next epoch shows it.
        fleet.run_for(s(if has_changed { 1.5 } else { 10.5 }));
        fleet.settle();
        assert!(fleet.epoch(0) > last + 2 && fleet.is_revoked(0, "thief") == has_changed);
    }
}

#[test]
fn one_voter_that_is_rolled_back_unnoticed_gives_up_its_seat() {
    let mut fleet = fleet(3);
    let [_, voter, _] = fleet.roles();
    let image = fleet.image(voter);
    fleet.confirm(revoke("thief"));
    fleet.restore(voter, &image, false);
    assert!(fleet.status(voter).votes && fleet.run_until(s(0.5), |it| !it.status(voter).votes));
    fleet.keeps_out("thief");
}

#[test]
fn only_the_check_of_its_time_stops_an_edge_that_wakes_cut_off() {
    let sends_on = |broken| {
        let mut fleet = fleet(3);
        fleet.broken = broken;
        fleet.isolate(&[1]);
        fleet.machines[1].reaches_archive = false;
        fleet.pause(1);
        fleet.run_for(s(60.0));
        fleet.resume_with_stopped_clock(1, false);
        fleet.run_for(s(2.0));
        fleet.machines[1].lease(fleet.now).is_some()
    };
    assert!(!sends_on(None) && sends_on(Some(Rule::CheckTime)));
}

#[test]
fn only_the_marks_keep_idle_clones_from_sharing_epoch_numbers() {
    let repeats = |broken| {
        let mut fleet = fleet(3);
        fleet.broken = broken;
        fleet.run_for(s(30.0));
        fleet.clone_fleet();
        fleet.run_until(s(60.0), |fleet| {
            let [one, clone] = [0, 3].map(|index| fleet.machines[index].lease(fleet.now));
            one.zip(clone)
                .is_some_and(|(one, clone)| one.sequence == clone.sequence && one != clone)
        })
    };
    assert!(!repeats(None) && repeats(Some(Rule::MarkEpochs)));
}

#[test]
fn a_fleet_that_is_cloned_at_any_moment_of_its_start_repeats_no_epoch_number() {
    for millis in (0..900).step_by(10) {
        let mut fleet = fleet(3);
        (0..3).for_each(|index| fleet.restart(index));
        fleet.run_for(s(0.001) * millis);
        fleet.clone_fleet();
        let mut used = std::collections::BTreeMap::new();
        let repeats = fleet.run_until(s(3.0), |fleet| {
            let mut leases = fleet.machines.iter().filter_map(|it| it.lease(fleet.now));
            leases.any(|epoch| used.entry(epoch.sequence).or_insert(epoch.clone()) != epoch)
        });
        assert!(!repeats, "after {millis} ms");
    }
}

#[test]
fn a_displaced_clone_stops_even_if_its_chain_runs_past_the_archive() {
    let mut fleet = fleet(3);
    fleet.run_for(s(26.0));
    fleet.clone_fleet();
    (3..6).for_each(|index| fleet.machines[index].disk_delay = s(600.0));
    for _ in 0..5 {
        let call = Call::Edit(fleet.stamp(3), revoke("other").into());
        fleet.begin(3, call);
        fleet.run_for(s(0.06));
    }
    fleet.edit(0, revoke("thief")).unwrap();
    fleet.run_for(s(1.5));
    assert!(!fleet.serves(3));
}

/// The edge has lost its time, and gets the wrong one from a leader that has yet to notice its own pause.
#[test]
fn a_time_that_was_read_as_the_leader_woke_lasts_under_2_s_and_is_not_passed_on() {
    for seed in 0..40 {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        fleet.run_for(s(3.0));
        let time = |it: &Cluster| it.node(1).timing().fleet_time(it.now);
        let (began, before) = (fleet.now, time(&fleet).unwrap());
        [0, 2].into_iter().for_each(|index| fleet.pause(index));
        fleet.deliver(1, s(0.0), Input::ClockJumped(s(3.0)));
        fleet.run_for(s(5.0));
        [0, 2].into_iter().for_each(|index| fleet.resume_with_stopped_clock(index, true));
        fleet.run_for(s(0.11));
        fleet.stop(0);
        if seed % 2 == 0 {
            fleet.stop(2);
        }
        fleet.run_for(s(1.89));
        fleet.holds_for(10.0, |it| {
            time(it).is_none_or(|now| now - before + s(0.1) > it.now - began)
        });
    }
}

#[test]
fn an_edge_that_starts_as_the_others_are_rolled_back_admits_nobody() {
    let is_misled = |seed: &u64, broken| {
        let mut fleet = fleet_of(*seed, (0..3).map(edge));
        fleet.broken = broken;
        let [leader, follower, late] = fleet.roles();
        fleet.stop(late);
        fleet.run_for(s(3.0 + 0.013 * *seed as f64));
        let images = [leader, follower].map(|index| (index, fleet.image(index)));
        fleet.confirm(revoke("thief"));
        fleet.run_for(s(20.0));
        for (index, image) in images {
            fleet.restore(index, &image, false);
            fleet.deliver(index, s(0.1), Input::ClockJumped(s(20.0)));
        }
        fleet.set_archive_up(false);
        fleet.start(late);
        fleet.run_until(s(3.0), |it| it.machines[late].is_current(it.now))
    };
    assert_eq!((0..40).find(|seed| is_misled(seed, None)), None);
    assert!((0..40).filter(|seed| is_misled(seed, Some(Rule::ReadTwice))).count() > 5);
}

#[test]
fn a_clone_that_is_displaced_while_its_start_waits_for_a_disk_never_serves() {
    let mut fleet = fleet(1);
    fleet.clone_fleet();
    (0..2).for_each(|index| fleet.stop(index));
    fleet.machines[1].disk_delay = s(3.5);
    fleet.machines[0].reaches_archive = false;
    fleet.start_all();
    fleet.run_for(s(LISTENS + 0.3));
    fleet.set_archive_up(true);
    assert!(fleet.run_until(s(1.0), |it| it.serves(0)));
    fleet.edit(0, revoke("thief")).unwrap();
    assert!(!fleet.run_until(s(4.0), |it| it.serves(1) && it.status(1).group < it.status(0).group));
}

/// The time that an edge has, whether it trusts that or not.
fn kept(fleet: &Cluster, index: usize) -> Option<FleetTime> {
    let clock = fleet.machines[index].clock(fleet.now);
    fleet.node(index).timing().at_least(clock).map(|(_, time)| time)
}

/// A check that no edge goes by a time which has fallen behind since now.
fn keeps_up(fleet: &Cluster) -> impl Fn(&Cluster) -> bool + use<> {
    let time = |it: &Cluster, index: usize| {
        it.node(index).timing().fleet_time(it.machines[index].clock(it.now))
    };
    let (began, before) = (fleet.now, fleet.running().find_map(|it| kept(fleet, it)).unwrap());
    move |it| {
        let mut times = it.running().filter_map(|index| time(it, index));
        times.all(|time| time + s(0.5) > before + (it.now - began))
    }
}

/// Whichever of the two is elected, the stale one is the only edge with a time.
#[test]
fn a_clock_that_stopped_unnoticed_is_not_taken_up_by_edges_that_lose_the_time_later() {
    let mut leaders = [0; 2];
    for seed in 0..20 {
        let mut fleet = fleet_of(seed, (0..3).map(edge));
        // No epoch falls due meanwhile, so neither edge is behind the other.
        fleet.run_for(s(6.0));
        let ([gone, other, stale], keeps_up) = (fleet.roles(), keeps_up(&fleet));
        fleet.isolate(&[stale]);
        fleet.pause(stale);
        fleet.run_for(s(3.0));
        fleet.resume_with_stopped_clock(stale, false);
        fleet.run_for(s(2.0));
        fleet.stop(gone);
        fleet.deliver(other, s(0.0), Input::ClockJumped(s(3.0)));
        fleet.run_for(s(1.0));
        fleet.network.cuts.clear();
        fleet.holds_for(10.0, keeps_up);
        assert!(fleet.is_settled());
        leaders[usize::from(fleet.leader() == Some(stale))] += 1;
    }
    assert!(leaders[0] > 0 && leaders[1] > 0, "{leaders:?}");
}

#[test]
fn a_leader_takes_no_time_from_answers_that_lay_in_its_socket() {
    for millis in (200..600).step_by(10) {
        let mut fleet = fleet(3);
        fleet.machines.iter_mut().for_each(|it| it.distance = s(0.015));
        fleet.run_for(s(3.0));
        let ([leader, others @ ..], keeps_up) = (fleet.roles::<3>(), keeps_up(&fleet));
        fleet.deliver(leader, s(0.0), Input::ClockJumped(s(3.0)));
        fleet.run_for(s(0.001) * millis);
        fleet.pause(leader);
        fleet.run_for(s(0.05));
        fleet.network.cut(&[0, 1, 2], &[0, 1, 2]);
        // So no later answer corrects it.
        others.into_iter().for_each(|it| fleet.deliver(it, s(1.0), Input::ClockJumped(s(3.0))));
        fleet.run_for(s(4.0));
        fleet.network.cuts.clear();
        fleet.resume(leader);
        fleet.holds_for(5.0, keeps_up);
        assert!(fleet.is_settled());
    }
}

/// With three edges, the two with no time are not even misled. With five they are, by three that wake together.
#[test]
fn edges_that_read_one_wrong_time_do_not_bear_each_other_out() {
    let mut misled = 0;
    for (seed, edges) in (0..40).zip([3, 5].into_iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..edges).map(edge));
        fleet.run_for(s(3.0));
        let (mut all, keeps_up) = (Vec::from_iter(0..edges), keeps_up(&fleet));
        all.sort_by_key(|index| Some(*index) != fleet.leader());
        let (late, early) = all.split_at(edges - 2);
        all.iter().for_each(|index| fleet.pause(*index));
        fleet.run_for(s(5.0));
        early.iter().for_each(|index| fleet.resume_with_stopped_clock(*index, true));
        fleet.run_for(s(0.5));
        // Up to two die before they have looked at their other clocks, and a third has none that shows it.
        late.iter().for_each(|index| fleet.resume_with_stopped_clock(*index, false));
        fleet.run_for(s(0.1));
        late.iter().take(2).for_each(|index| fleet.stop(*index));
        misled += usize::from(early.iter().all(|it| kept(&fleet, *it).is_some()));
        fleet.holds_for(0.1, |it| {
            early.iter().all(|index| it.machines[*index].lease(it.now).is_none())
        });
        fleet.run_for(s(1.8));
        fleet.holds_for(10.0, keeps_up);
        assert!(fleet.is_settled());
    }
    assert!(misled > 0);
}

#[test]
fn an_edge_that_wakes_from_a_longer_pause_does_not_bear_out_one_that_missed_its_own() {
    for millis in (0..300).step_by(50) {
        let mut fleet = fleet(3);
        fleet.run_for(s(3.0));
        let [leader, stale, suspended] = fleet.roles();
        fleet.isolate(&[leader]);
        [stale, suspended].into_iter().for_each(|index| fleet.pause(index));
        fleet.run_for(s(30.0));
        fleet.resume_with_stopped_clock(stale, false);
        fleet.run_for(s(5.0) + s(0.001) * millis);
        fleet.network.cut_one_way(&[stale], &[suspended]);
        fleet.resume_with_stopped_clock(suspended, true);
        fleet.holds_for(3.0, |it| it.machines[stale].lease(it.now).is_none());
    }
}

#[test]
fn a_leader_whose_clocks_alone_hide_a_pause_of_the_whole_fleet_passes_no_time_on() {
    for (seed, edges) in (0..30).zip([2, 3, 5].into_iter().cycle()) {
        let mut fleet = fleet_of(seed, (0..edges).map(edge));
        fleet.run_for(s(3.0) + s(0.01) * seed as u32);
        let (leader, keeps_up) = (fleet.leader(), keeps_up(&fleet));
        (0..edges).for_each(|index| fleet.pause(index));
        fleet.run_for(s(8.0));
        (0..edges).for_each(|it| fleet.resume_with_stopped_clock(it, Some(it) != leader));
        fleet.run_for(s(2.0));
        fleet.holds_for(10.0, keeps_up);
        assert!(fleet.is_settled());
    }
}

#[test]
fn a_leader_whose_clocks_stop_as_it_begins_an_era_passes_no_time_on() {
    for seed in 0..20 {
        let mut fleet = fleet_of(seed, (0..2).map(edge));
        fleet.run_for(s(3.0) + s(0.01) * seed as u32);
        let [leader, _] = fleet.roles();
        (0..2).for_each(|index| fleet.deliver(index, s(0.0), Input::ClockJumped(s(3.0))));
        fleet.run_for(s(0.1));
        assert!(fleet.run_until(s(1.0), |it| kept(it, leader).is_some()));
        let keeps_up = keeps_up(&fleet);
        fleet.pause(leader);
        fleet.run_for(s(8.0));
        fleet.resume_with_stopped_clock(leader, false);
        fleet.run_for(s(2.0));
        fleet.holds_for(10.0, keeps_up);
        assert!(fleet.is_settled());
    }
}

#[test]
fn one_follower_that_loses_the_time_while_the_other_is_slow_starts_no_era() {
    let mut fleet = fleet(3);
    fleet.run_for(s(2.0));
    let [leader, jumped, slow] = fleet.roles();
    fleet.pause(slow);
    fleet.deliver(jumped, s(0.0), Input::ClockJumped(s(3.0)));
    fleet.run_for(s(0.8));
    fleet.resume(slow);
    fleet.holds_for(5.0, |it| it.serves(leader) && it.epoch(leader) == 1);
}

#[test]
fn a_step_of_the_wall_clocks_ends_no_group_while_the_archive_is_down() {
    for edges in [1, 3] {
        let mut fleet = fleet(edges);
        fleet.set_archive_up(false);
        fleet.run_for(s(5.0));
        (0..edges).for_each(|index| fleet.deliver(index, s(0.0), Input::ClockSet(s(15.0))));
        fleet.run_for(s(1.0));
        fleet.settle();
    }
}

#[test]
fn an_edge_that_is_cut_off_from_the_leader_alone_has_a_ban_when_its_command_returns() {
    let mut fleet = fleet(3);
    let [leader, cut, _] = fleet.roles();
    fleet.network.cut(&[leader], &[cut]);
    fleet.confirm(revoke("thief"));
    assert!(fleet.is_revoked(cut, "thief"));
}

#[test]
fn it_loses_its_lease_if_no_edge_passes_its_messages_on() {
    let mut fleet = fleet(3);
    fleet.broken = Some(Rule::PassOn);
    let [leader, cut, _] = fleet.roles();
    fleet.network.cut(&[leader], &[cut]);
    fleet.confirm(revoke("thief"));
    fleet.run_for(s(2.0));
    fleet.holds_for(20.0, |it| it.machines[cut].lease(it.now).is_none());
}

/// A known issue. Until its last read runs out, it gets the same inputs as an edge that was only cut off.
#[test]
#[should_panic(expected = "it serves a revoked console")]
fn an_edge_that_wakes_with_every_clock_stopped_serves_no_revoked_console() {
    let mut fleet = fleet(3);
    let [_, paused, _] = fleet.roles();
    fleet.pause(paused);
    fleet.isolate(&[paused]);
    fleet.confirm(revoke("thief"));
    fleet.run_for(s(60.0));
    fleet.resume_with_stopped_clock(paused, false);
    assert!(
        !fleet.serves(paused) || fleet.is_revoked(paused, "thief"),
        "it serves a revoked console"
    );
}

//! Commands that are repeated, late or made at edges that are cut off.

use crate::support::*;

#[test]
fn an_edge_that_misses_a_change_has_stopped_when_the_command_returns() {
    for (edit, was_removed) in [(revoke("a"), false), (revoke("a"), true), (unrevoke("a"), false)] {
        let mut fleet = fleet(4);
        let [leader, missing, other, _] = fleet.roles();
        fleet.isolate(&[missing]);
        if was_removed {
            let (stamp, removal) = (fleet.stamp(leader), Edit::RemoveEdge(EdgeId(missing as u16)));
            fleet.begin(leader, Call::Edit(stamp, removal.into()));
            fleet.run_for(s(0.5));
        }
        assert!(fleet.serves(missing));
        fleet.edit(other, edit).unwrap();
        assert!(!fleet.machines[missing].is_current(fleet.now));
    }
}

#[test]
fn a_change_that_reaches_every_edge_returns_at_once() {
    let mut fleet = fleet(12);
    let began = fleet.now;
    fleet.edit(11, revoke("thief")).unwrap();
    assert!(fleet.now - began < s(0.3) && (0..12).all(|index| fleet.is_revoked(index, "thief")));
}

#[test]
fn retries_add_nothing_and_a_late_one_undoes_nothing() {
    for (first, second) in [(revoke("a"), unrevoke("a")), (unrevoke("a"), revoke("a"))] {
        let mut fleet = fleet(3);
        let stamp = fleet.stamp(0);
        let call = Call::Edit(stamp, first.into());
        let copies = Vec::from_iter((0..30).map(|n| fleet.begin(n % 3, call.clone())));
        copies.into_iter().for_each(|copy| _ = fleet.wait(copy).unwrap());
        assert_eq!(fleet.status(0).applied, stamp.seen.slot + 1);
        fleet.confirm(second.clone());
        fleet.call(1, call).unwrap();
        assert_eq!(fleet.is_revoked(1, "a"), second.is_ban());
    }
}

#[test]
fn a_command_from_before_a_cold_start_lifts_no_later_ban() {
    let mut fleet = fleet(3);
    (0..20).for_each(|_| fleet.confirm(revoke("thief")));
    let late = Call::Edit(fleet.stamp(0), unrevoke("thief").into());
    (0..3).for_each(|index| fleet.restart(index));
    fleet.confirm(revoke("thief"));
    assert!(matches!(fleet.call(0, late), Err(Error::Rejected(Rejection::Overtaken(_)))));
}

#[test]
fn nor_does_one_from_a_history_that_was_lost() {
    let mut fleet = fleet(3);
    fleet.confirm(revoke("thief"));
    let mut stamp = fleet.stamp(0);
    stamp.seen.hash[0] ^= 1;
    let answer = fleet.call(0, Call::Edit(stamp, unrevoke("thief").into()));
    assert!(matches!(answer, Err(Error::Rejected(Rejection::Overtaken(_)))));
}

#[test]
fn a_revocation_from_an_edge_that_missed_an_undo_is_refused_for_good_and_its_repeat_holds() {
    let mut fleet = fleet(3);
    let [_, stale, _] = fleet.roles();
    fleet.confirm(revoke("thief"));
    fleet.isolate(&[stale]);
    fleet.machines[stale].reaches_archive = false;
    fleet.confirm(unrevoke("thief"));
    let late = Call::Edit(fleet.stamp(stale), revoke("thief").into());
    fleet.network.cuts.clear();
    let answer = fleet.call(stale, late.clone());
    assert!(matches!(answer, Err(Error::Rejected(_))), "{answer:?}");
    assert!(!fleet.is_revoked(stale, "thief"));
    fleet.edit(stale, revoke("thief")).unwrap();
    assert!(matches!(fleet.call(stale, late), Err(Error::Rejected(_))));
    fleet.keeps_out("thief");
}

#[test]
fn a_revocation_that_waits_for_a_leader_precedes_the_epoch_that_does_too() {
    for outage in [0.0, 40.0] {
        let mut fleet = fleet(3);
        let [leader, one, other] = fleet.roles();
        let last = |fleet: &Cluster| fleet.node(one).catalogue().epochs.last().unwrap().sequence;
        let next = last(&fleet) + 2;
        fleet.run_until(s(10.0), |fleet| last(fleet) + 1 == next);
        fleet.run_for(s(9.7));
        fleet.pause(leader);
        fleet.network.cut(&[one], &[other]);
        fleet.run_for(s(outage));
        assert_eq!(fleet.machines[one].lease(fleet.now).is_some(), outage == 0.0);
        fleet.network.cuts.clear();
        let calls =
            [one, other].map(|it| (it, Call::Edit(fleet.stamp(it), revoke("thief").into())));
        for call in calls.map(|(index, call)| fleet.begin(index, call)) {
            assert_eq!(fleet.wait(call).unwrap().unwrap().position.next_epoch, next);
        }
    }
}

#[test]
fn a_lockout_is_reported_once_the_last_epoch_that_the_console_can_know_is_in_use() {
    let mut fleet = fleet(3);
    let position = fleet.edit(1, revoke("thief")).unwrap().position;
    assert!(fleet.epoch(1) + 1 < position.next_epoch);
    assert!(fleet.run_until(s(15.0), |it| it.node(1).timing().has_locked_out(position, it.now)));
    assert!((0..3).all(|index| fleet.epoch(index) + 1 == position.next_epoch));
}

#[test]
fn an_edge_that_a_cold_start_left_behind_has_stopped_when_the_first_ban_returns() {
    let admits_thief = |broken| {
        let mut fleet = fleet(3);
        fleet.broken = broken;
        // The founder has done its listening by the time that the group ends.
        fleet.isolate(&[0]);
        fleet.restart(0);
        fleet.run_for(s(LISTENS + 3.0));
        fleet.network.cuts.clear();
        fleet.isolate(&[2]);
        fleet.machines[2].reaches_archive = false;
        fleet.restart(1);
        assert!(fleet.run_until(s(10.0), |it| it.serves(0)));
        fleet.confirm(revoke("thief"));
        fleet.machines[2].is_current(fleet.now)
    };
    assert!(!admits_thief(None) && admits_thief(Some(Rule::WaitForStragglers)));
}

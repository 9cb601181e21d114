use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::history::command::Intent;
use crate::history::fixture::{
    Fleet, NOW, SOON, TOMORROW, map, moving, name, relays_prefixes, removing,
};

const BUILDS: [&str; 4] = ["old", "a", "b", "c"];
const BRANCHES: [&str; 2] = ["live", "beta"];

#[test]
fn a_branch_that_was_removed_gives_nothing_while_the_archive_has_only_its_move() {
    let mut fleet = Fleet::new();
    fleet.is_archive_down = true;
    fleet.set("demo", "old", 0);
    fleet.edit(removing("demo", NOW));
    fleet.confirm_first();
    assert_eq!(View::of(&fleet.shown(), "demo", NOW), View::default());
}

#[test]
fn a_rollback_to_a_build_that_is_not_served_waits_for_it_and_gives_no_other() {
    for ban in [Edit::Withdraw(name("old")), Edit::Reschedule(name("old"), TOMORROW)] {
        let mut fleet = Fleet::new();
        for build in ["bad", "private"] {
            fleet.publish(build, &[1], None);
        }
        fleet.set("live", "bad", 0);
        fleet.edit(ban);
        fleet.is_archive_down = true;
        fleet.set("live", "private", 0);
        fleet.publish("old", &[1], None);
        fleet.set("live", "old", 0);
        assert_eq!(fleet.live(NOW), "bad");
        fleet.confirm_first();
        assert_eq!(fleet.live(NOW), "bad");
    }
}

#[test]
fn a_rollback_that_was_set_for_later_is_made_on_time() {
    let mut fleet = Fleet::new();
    fleet.publish("bad", &[1], None);
    fleet.set("live", "bad", 0);
    fleet.is_archive_down = true;
    fleet.set("live", "old", SOON);
    assert_eq!([fleet.live(NOW), fleet.live(SOON)], ["bad", "old"]);
}

#[test]
fn a_move_to_a_build_that_a_timed_rollback_has_left_is_no_rollback() {
    let mut fleet = Fleet::new();
    fleet.publish("bad", &[1], None);
    fleet.set("live", "bad", 0);
    fleet.set("live", "old", SOON);
    (fleet.is_archive_down, fleet.now) = (true, SOON);
    fleet.set("live", "bad", 0);
    assert_eq!(fleet.live(SOON), "old");
    assert!(!fleet.committed.has_rolled_back_since(&name("live"), 0, SOON));
}

#[test]
fn a_rollback_is_no_longer_the_last_move_once_a_later_one_has_come() {
    let mut fleet = Fleet::new();
    fleet.publish("bad", &[1], None);
    fleet.publish("new", &[1], Some(HELD));
    fleet.set("live", "bad", 0);
    fleet.is_archive_down = true;
    fleet.set("live", "old", 0);
    fleet.set("live", "new", SOON);
    let is_last = |fleet: &Fleet, now| fleet.committed.has_rolled_back_since(&name("live"), 0, now);
    assert_eq!([NOW, SOON].map(|now| is_last(&fleet, now)), [true, false]);
    fleet.now = SOON;
    fleet.set("live", "bad", TOMORROW);
    assert!(!is_last(&fleet, SOON));
}

#[test]
fn a_rollback_leaves_a_release_that_no_move_made() {
    for (first, later) in [(NOW, None), (HELD, Some(NOW))] {
        let mut fleet = Fleet::new();
        fleet.is_archive_down = true;
        fleet.publish("new", &[1], Some(first));
        later.into_iter().for_each(|at| fleet.edit(Edit::Reschedule(name("new"), at)));
        fleet.set("live", "new", 0);
        fleet.set("live", "old", 0);
        fleet.confirm();
        assert_eq!(fleet.out("new", NOW), 2);
    }
}

#[test]
fn a_relay_may_hold_only_what_both_maps_allow() {
    let mut fleet = Fleet::new();
    fleet.edit(map(&[None, Some("a"), Some("ab"), Some("a"), None]));
    fleet.is_archive_down = true;
    fleet.edit(map(&[Some("a"), None, Some("a"), Some("b")]));
    fleet.edit(map(&[None; 6]));
    assert_eq!(relays_prefixes(&fleet.shown()), [Some("a"), Some("a"), Some("ab")]);
}

/// What a player with a token for one branch finds.
#[derive(Clone, Debug, Default, PartialEq)]
struct View {
    names: Option<Name>,
    /// The same, if that build is out.
    gives: Option<Name>,
    covers: BTreeSet<Name>,
}

impl View {
    fn of(catalogue: &Catalogue, branch: &str, now: u64) -> Self {
        let branch = name(branch);
        let is_covered =
            |it: &Name| catalogue.check_covered(std::slice::from_ref(&branch), it, now).is_ok();
        let names = catalogue.through_branch(&branch, now).filter(is_covered);
        let gives = names.clone().filter(|it| is_out(catalogue, it, now));
        Self { names, gives, covers: BUILDS.into_iter().map(name).filter(is_covered).collect() }
    }
}

fn is_out(catalogue: &Catalogue, build: &Name, now: u64) -> bool {
    catalogue.titles.get(build).is_some_and(|it| !it.withdrawn && it.release_at <= Some(now))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Publish(&'static str, Option<u64>),
    Withdraw(&'static str),
    Reschedule(&'static str, u64),
    Move(&'static str, &'static str, u64),
    Remove(&'static str),
    Wait,
    ConfirmOne,
    ConfirmAll,
}

impl Step {
    fn draw(rng: &mut impl Rng, now: u64) -> Self {
        let build = BUILDS[rng.random_range(0..BUILDS.len())];
        let branch = BRANCHES[usize::from(rng.random_bool(0.25))];
        let at = now + rng.random_range(0..8u64).saturating_sub(4);
        match rng.random_range(0..30) {
            0..=4 => Self::Publish(build, [None, Some(at), Some(HELD)][rng.random_range(0..3)]),
            5..=6 => Self::Withdraw(build),
            7..=8 => Self::Reschedule(build, at),
            9..=18 => Self::Move(branch, build, at),
            19 => Self::Remove(branch),
            20..=23 => Self::Wait,
            24..=28 => Self::ConfirmOne,
            _ => Self::ConfirmAll,
        }
    }

    /// The leader refuses some, such as a move to a withdrawn build.
    fn take(self, fleet: &mut Fleet) {
        let edit = match self {
            Self::Publish(build, at) => return fleet.publish(build, &[1], at),
            Self::Withdraw(build) => Edit::Withdraw(name(build)),
            Self::Reschedule(build, at) => Edit::Reschedule(name(build), at),
            Self::Move(branch, build, at) => moving(branch, build, at, fleet.now),
            Self::Remove(branch) => removing(branch, fleet.now),
            Self::Wait => return fleet.now += 1,
            Self::ConfirmOne => return fleet.confirm_first(),
            Self::ConfirmAll => return fleet.confirm(),
        };
        _ = fleet.ask(edit, Intent::default());
    }
}

/// The rule that a step has broken, if any. `before` is what the branch's players found until then, and
/// `ever` has every build that they could have had.
fn breach(
    fleet: &Fleet,
    branch: &str,
    step: Step,
    (before, ever): (&View, &BTreeSet<Name>),
) -> Option<&'static str> {
    let (shown, now) = (fleet.shown(), fleet.now);
    let served = View::of(&shown, branch, now);
    let views = Vec::from_iter(fleet.states().map(|it| View::of(&it.catalogue, branch, now)));
    let stored = Vec::from_iter(fleet.states().map(|it| it.catalogue.branches.get(&name(branch))));
    let (archived, committed) = (views.first()?, views.last()?);
    let is_out_in_all = |it: &Name| fleet.states().all(|state| is_out(&state.catalogue, it, now));

    // A move that was put off or called off is not made, even if it is a rollback, or the branch then gives nothing.
    let moves = Vec::from_iter(stored.iter().map(|it| (*it)?.next.as_ref()));
    let is_called_off = moves.windows(2).any(|it| it[0].is_some() && it[0] != it[1]);
    let is_archived = |it: &Name| {
        archived.covers.contains(it)
            || is_called_off && stored[0].is_some_and(|old| old.ever_has(it))
    };
    let may_gain =
        |it: &Name| is_archived(it) && (committed.covers.contains(it) || ever.contains(it));
    let can_go = |it: &Name| served.covers.contains(it) && is_out(&shown, it, now);
    let is_kept = |it: &Name| {
        is_out_in_all(it)
            && views.iter().all(|view| view.covers.contains(it) && view.gives.is_some())
    };
    let has_stopped = before.gives.is_some() && served.gives.is_none();
    let first = &fleet.states().next()?.catalogue;
    let is_banned = served.names.as_ref().is_some_and(|it| is_out(first, it, now));
    let was_had = |it: &Name| before.covers.contains(it) && is_out_in_all(it);
    let breaches = [
        (
            "a build is out exactly if it is in every state",
            BUILDS.map(name).iter().any(|it| is_out(&shown, it, now) != is_out_in_all(it)),
        ),
        (
            "players get no new build unless both states allow it",
            !served.covers.difference(&before.covers).all(may_gain),
        ),
        (
            "a branch goes back as soon as it can",
            served.names != committed.names && committed.names.as_ref().is_some_and(can_go),
        ),
        ("a removed branch has nothing", stored.last()?.is_none() && served != View::default()),
        ("no move stops a branch", has_stopped && matches!(step, Step::Move(..))),
        (
            "a branch gives a build if the archived one is never taken away",
            served.gives.is_none()
                && !is_called_off
                && archived.gives.as_ref().is_some_and(is_kept),
        ),
        (
            "no confirmation stops a branch whose players had the archived build, but for a ban",
            has_stopped
                && step == Step::ConfirmOne
                && !is_banned
                && !is_called_off
                && archived.gives.as_ref().is_some_and(was_had),
        ),
        (
            "with no backlog, the committed state is served",
            views.len() == 1 && served != *committed,
        ),
    ];
    breaches.into_iter().find(|(_, is_broken)| *is_broken).map(|it| it.0)
}

#[test]
fn every_part_of_every_backlog_is_served_as_openly_as_is_safe() {
    let mut start = Fleet::new();
    start.publish("a", &[1], None);
    start.publish("b", &[1], Some(HELD));
    for seed in 0..2000 {
        let (mut rng, mut fleet) = (StdRng::seed_from_u64(seed), start.clone());
        let (mut steps, mut ever) = (Vec::new(), BRANCHES.map(|_| BTreeSet::new()));
        // The builds that were rescheduled to a time that had come.
        let mut released = BTreeSet::new();
        for _ in 0..40 {
            let step = Step::draw(&mut rng, fleet.now);
            let before = BRANCHES.map(|it| View::of(&fleet.shown(), it, fleet.now));
            fleet.is_archive_down = true;
            step.take(&mut fleet);
            steps.push(step);
            for ((branch, before), ever) in BRANCHES.into_iter().zip(&before).zip(&mut ever) {
                ever.extend(before.covers.iter().cloned());
                let breach = breach(&fleet, branch, step, (before, ever));
                assert_eq!(breach, None, "seed {seed}, {branch}: {steps:?}");
            }
            let is_released = |it: &str| is_out(&fleet.committed.catalogue, &name(it), fleet.now);
            match step {
                Step::Reschedule(build, _) if is_released(build) => _ = released.insert(build),
                Step::Publish(build, _) | Step::Reschedule(build, _) | Step::Withdraw(build) => {
                    _ = released.remove(build)
                }
                _ => {}
            }
            let held = released.iter().find(|it| !is_released(it));
            assert_eq!(held, None, "seed {seed}: a move has held a build: {steps:?}");
        }
    }
}

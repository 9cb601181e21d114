//! What returns of the changes to a branch that lost their slots. A move forward does not, but a rollback or a removal does.
//!
//! A reinstated change can only call a move off, and every version must apply it alike. So the leader adds an ordinary
//! edit for the builds that the branch is to lose.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use tidecast_wire::catalogue::{Branch, Catalogue, Move};
use tidecast_wire::ids::Name;

use super::chain::Chain;
use super::edit::Edit;
use super::entry::Place;
use super::guard::Subject;
use super::state::State;

/// Follows the branches through the edits that lost their slots, to find the rollbacks that outrank the winner's moves.
pub(super) struct LostMoves<'a> {
    loser: &'a Chain,
    winner: &'a Chain,
    fork: Place,
    /// It takes a replay, and is seldom needed.
    at_fork: OnceCell<State>,
    /// The branches that have been edited so far, unless that removed them.
    edited: BTreeMap<Name, Option<Branch>>,
}

impl<'a> LostMoves<'a> {
    pub fn new(loser: &'a Chain, winner: &'a Chain, fork: Place) -> Self {
        Self { loser, winner, fork, at_fork: OnceCell::new(), edited: BTreeMap::new() }
    }

    /// Takes in the next edit. If it took the branch's build away after the winner last moved that branch, this returns
    /// the entry of that move. A move forward overrules none, since it lacks the winner's builds only by chance.
    pub fn note(
        &mut self,
        name: &Name,
        new: &Option<Branch>,
        now: u64,
        made_at: Option<u64>,
    ) -> Option<Place> {
        let old = self.edited.insert(name.clone(), new.clone());
        let slot = self.winner.state().guard.last(&Subject::Branch(name.clone())).grant;
        (slot > self.fork.slot).then_some(())?;
        let (place, (_, appendix)) = self.winner.opened(slot..=slot).next()?;
        (appendix.made_at? < made_at?).then_some(())?;
        let Some(new) = new else { return Some(place) };
        let old = old.unwrap_or_else(|| {
            let at_fork = self.at_fork.get_or_init(|| self.loser.state_at(self.fork.slot));
            at_fork.catalogue.branches.get(name).cloned()
        })?;
        (!new.has(old.current(now)?, u64::MAX)).then_some(place)
    }
}

impl State {
    /// What this history's branch is to bring to the `winner`, which drops any build that it lacks. If that need
    /// not mean that the build was taken back, it is the winner's own, with its coming move no sooner than here.
    /// So it is if the winner has moved it since the slot `overruled`.
    pub(super) fn branch_for(
        &self,
        (winner, overruled): (&Self, u64),
        name: &Name,
        (was_removed, now): (bool, u64),
    ) -> Option<Branch> {
        let own = self.catalogue.branches.get(name);
        let Some(theirs) = winner.catalogue.branches.get(name) else { return own.cloned() };
        let has_moved_there = winner.guard.last(&Subject::Branch(name.clone())).grant > overruled;
        // A branch forgets its oldest builds.
        let has_outgrown = |own: &Branch| {
            let has = |build: &Name| own.has(build, u64::MAX);
            !was_removed
                && !theirs.builds(now).next().is_some_and(has)
                && theirs.builds(now).skip_while(|it| !has(it)).all(has)
        };
        match has_moved_there || own.is_some_and(has_outgrown) {
            true => Some(held_back(theirs, own, now)),
            false => own.cloned(),
        }
    }

    /// The edit that takes from a branch the builds that the `lost` one lacks, if there are any.
    pub(super) fn rollback(&self, name: &Name, lost: Option<&Branch>, now: u64) -> Option<Edit> {
        let old = held_back(self.catalogue.branches.get(name)?, lost, now).settled(now);
        let branch = match lost {
            Some(lost) => {
                Some(rolled_back(&self.catalogue, (&old, lost), now).filter(|it| *it != old)?)
            }
            None => None,
        };
        Some(Edit::SetBranch { name: name.clone(), branch, now, releases: Vec::new() })
    }
}

/// A branch whose coming move is no sooner than in the `lost` one. It stands if that has made it and gone on.
pub(super) fn held_back(branch: &Branch, lost: Option<&Branch>, now: u64) -> Branch {
    let was_made = |next: &Move| {
        !branch.has(&next.build, now) && lost.is_some_and(|it| it.has(&next.build, now))
    };
    let mut held = branch.clone();
    if !branch.coming(now).is_some_and(was_made) {
        held.move_no_sooner_than(lost, now);
    }
    held
}

/// As in an outage, a branch stays where it is if players can't have the build that it would go back to.
fn rolled_back(catalogue: &Catalogue, (old, lost): (&Branch, &Branch), now: u64) -> Option<Branch> {
    let is_out = |build: &Name, at| {
        catalogue.titles.get(build).is_some_and(|it| !it.withdrawn && it.release_at <= Some(at))
    };
    let mut builds = Vec::from_iter(old.builds(now).filter(|it| lost.has(it, now)).cloned());
    let named = builds.iter().position(|it| Some(it) == lost.current(now));
    builds.truncate(named.map_or(usize::MAX, |it| it + 1));
    let timed =
        lost.coming(now).filter(|it| builds.contains(&it.build) && is_out(&it.build, it.at));
    let next = old.coming(now).or(timed).cloned();
    builds
        .last()
        .is_none_or(|it| is_out(it, now) || Some(it) == old.current(now))
        .then(|| Branch::new(builds, next))
}

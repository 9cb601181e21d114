//! What an edge serves while entries wait for the archive, which may take any first part of them.
//!
//! It starts from the confirmed state, and each waiting edit takes away what it can. So a branch comes to have a
//! build only if the confirmed state and every later one have it there. It keeps one that a later state lacks only
//! if it had that one when the edit was decided, and only until it can give the build that the edit names.
//!
//! The entry's appendix lists the builds that a branch had when its edit was decided. So every edge agrees, and a
//! move that was taken back before it was confirmed is never made.

use std::ops::RangeInclusive;

use tidecast_wire::catalogue::{Branch, Catalogue, HELD, Move};
use tidecast_wire::ids::Name;

use super::chain::Chain;
use super::edit::Edit;
use super::entry::{Body, InForce, Verdict};
use super::state::State;

pub(crate) fn in_force<'a>(
    verdicts: impl Iterator<Item = &'a Verdict>,
    served: &Catalogue,
) -> InForce {
    let of = |verdict: &Verdict| {
        let Verdict::Made(Edit::SetBranch { name, branch: Some(new), now, .. }) = verdict else {
            return None;
        };
        let old = served.branches.get(name)?;
        let is_dropped = |it: &Name| !new.has(it, *now) || !new.has(it, HELD);
        old.builds(*now)
            .any(is_dropped)
            .then(|| (name.clone(), old.builds(*now).cloned().collect()))
    };
    verdicts.filter_map(of).collect()
}

impl Chain {
    /// Takes from `served` what the entries in these slots take away.
    pub(crate) fn anticipate(
        &self,
        slots: RangeInclusive<u64>,
        confirmed: &Catalogue,
        served: &mut State,
    ) {
        for (_, (body, appendix)) in self.opened(slots) {
            if let Body::Verdicts(verdicts) = body {
                verdicts
                    .iter()
                    .for_each(|(_, it)| served.anticipate(it, &appendix.in_force, confirmed));
            }
        }
    }
}

impl State {
    pub(super) fn anticipate(
        &mut self,
        verdict: &Verdict,
        in_force: &InForce,
        confirmed: &Catalogue,
    ) {
        match verdict.restriction() {
            Some(map @ (Edit::SetNetwork(_) | Edit::ChangeNetwork(_))) => self.ban_relays(&map),
            other => other.iter().for_each(|it| self.restrict(it)),
        }
        let Verdict::Made(Edit::SetBranch { name, branch, now, .. }) = verdict else { return };
        let Some(old) = self.catalogue.branches.get(name) else { return };
        let had = in_force.get(name).map_or(&[][..], Vec::as_slice);
        // A rollback that could not be served at first may have dropped the build that players are to stay on.
        let is_confirmed =
            |it: &Name| confirmed.branches.get(name).is_some_and(|old| old.has(it, *now));
        let named = branch.as_ref().and_then(|new| new.current(*now));
        let regained =
            named.filter(|it| had.contains(it) && is_confirmed(it) && !old.has(it, *now));
        let old = &Branch::new(
            old.builds(*now).chain(regained).cloned().collect(),
            old.coming(*now).cloned(),
        );
        let left = branch.as_ref().map(|new| meanwhile(&self.catalogue, (old, new), had, *now));
        self.catalogue().branches.insert(name.clone(), left.unwrap_or_default());
    }
}

/// A branch while its change from `old` to `new` waits. It moves only among the builds that it has, and to each
/// no sooner than players can get it.
fn meanwhile(served: &Catalogue, (old, new): (&Branch, &Branch), had: &[Name], now: u64) -> Branch {
    let out_at = |build: &Name| match served.titles.get(build) {
        Some(index) if !index.withdrawn => index.release_at.unwrap_or(0),
        _ => HELD,
    };
    // What is left of some builds at a time, and any move back that must wait for its build.
    let left_at = |at: u64, mut builds: Vec<Name>| {
        let back = builds.iter().position(|it| Some(it) == new.current(at));
        let late = back.map(|it| Move { build: builds[it].clone(), at: out_at(&builds[it]) });
        let late = late.filter(|it| it.at > at);
        let made = back.filter(|_| late.is_none());
        builds.truncate(made.map_or(usize::MAX, |it| it + 1));
        let is_put_off = |it: &Name| new.ever_has(it) && out_at(it) > at;
        builds
            .retain(|it| new.has(it, at) || made.is_none() && had.contains(it) && !is_put_off(it));
        let late = late.filter(|it| it.at < HELD && builds.last() != Some(&it.build));
        (builds, late)
    };
    let (builds, late) = left_at(now, old.builds(now).cloned().collect());
    let coming = new.coming(now).and_then(|next| {
        let usable = old.builds(now).filter(|it| builds.contains(it) || **it == next.build);
        let (then, late) = left_at(next.at, usable.cloned().collect());
        let turn = then.last().filter(|it| builds.last() != Some(it));
        turn.map(|it| Move { build: it.clone(), at: next.at }).or(late)
    });
    let confirmed = old.coming(now).filter(|it| new.has(&it.build, HELD)).cloned();
    Branch::new(builds, coming.into_iter().chain(late).min_by_key(|it| it.at).or(confirmed))
}

#[cfg(test)]
mod tests;

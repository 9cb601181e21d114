//! A branch's move, and the release times that follow from it.
//!
//! A branch whose build was put off after its move was set counts as coming at that later time.

use tidecast_wire::catalogue::{Branch, Catalogue, HELD};
use tidecast_wire::ids::Name;

use super::edit::Edit;
use super::state::State;

/// What the leader decides by.
#[derive(Clone, Copy)]
pub(super) struct Builds<'a> {
    /// With every change so far, confirmed or not.
    pub committed: &'a Catalogue,
    /// What consoles get, which lacks the grants that wait for the archive.
    pub served: &'a Catalogue,
    /// All else that is committed.
    pub state: &'a State,
}

impl Builds<'_> {
    /// Makes the last move of `asked` on the branch as it is committed, or with `None`, removes the branch.
    pub fn set_branch(&self, name: Name, asked: Option<Branch>, now: u64) -> Edit {
        let branches = &self.committed.branches;
        let old = branches.get(&name).cloned().unwrap_or_default().settled(now);
        let others = branches.iter().filter(|it| *it.0 != name);
        let branch = asked.map(|asked| {
            let mut builds = Vec::from_iter(old.builds(now).cloned());
            let Some(next) = asked.last_move() else { return Branch::new(builds, None) };
            // A build that it names and players can't have is no build to stay on, or to go back to.
            builds.pop_if(|last| match *last == next.build {
                true => self.may_retime(last, others.clone(), now),
                false => next.at <= now && release_time(self.committed, last) > Some(now),
            });
            Branch::new(builds, None).with_move(next, now)
        });
        let target = branch.as_ref().and_then(Branch::last_move);
        let called_off = old.next.iter().map(|next| &next.build);
        let called_off = called_off.filter(|it| target.as_ref().is_none_or(|to| to.build != **it));
        // A launch that waits for the archive is called off too, if the branch turns back from it.
        let is_due = |it: &Name| release_time(self.committed, it) <= Some(now);
        let is_dropped = |it: &Name| branch.as_ref().is_none_or(|branch| !branch.ever_has(it));
        let recalled = old.builds(now).filter(|it| is_dropped(it) && is_due(it));
        let times = (target.iter().map(|to| (&to.build, to.at.max(now))))
            .chain(called_off.chain(recalled).map(|build| (build, HELD)));
        let all = others.clone().chain(branch.iter().map(|it| (&name, it)));
        let releases = (times.filter(|(build, _)| self.may_retime(build, all.clone(), now)))
            .flat_map(|(build, at)| self.releases(build, at, others.clone(), now))
            .collect();
        Edit::SetBranch { name, branch, now, releases }
    }

    /// The new times of an unreleased build's titles, if one branch is to come to it at `at`. It is released
    /// no sooner than that, unless it was to be already, and another branch releases it by then.
    pub fn releases<'a>(
        &self,
        build: &Name,
        at: u64,
        other_branches: impl Iterator<Item = (&'a Name, &'a Branch)>,
        now: u64,
    ) -> Vec<(Name, u64)> {
        let Some(present) = release_time(self.committed, build) else { return Vec::new() };
        let by_others = other_branches.filter_map(|(name, branch)| {
            Some(branch.arrival(build, now)?.max(self.state.embargoes.until(build, name)))
        });
        let time = at.min(present.max(by_others.min().unwrap_or(HELD)));
        let time = if time <= now { time.min(present) } else { time };
        let parts = self.committed.parts(build).filter(|it| !self.committed.is_open(build, it.1));
        [build].into_iter().chain(parts.map(|it| it.0)).map(|name| (name.clone(), time)).collect()
    }

    /// Whether a move may give a build another time. One that has come can be taken back only while it waits for
    /// the archive, if it came from a move, and if none of these branches has made one there that still stands.
    pub fn may_retime<'a>(
        &self,
        build: &Name,
        mut branches: impl Iterator<Item = (&'a Name, &'a Branch)>,
        now: u64,
    ) -> bool {
        let has_released = |(name, branch): (&Name, &Branch)| {
            let target = self.state.targets.get(&(name.clone(), build.clone()));
            branch.has(build, now)
                && target
                    .is_some_and(|(_, at)| self.state.embargoes.until(build, name).max(*at) <= now)
        };
        release_time(self.committed, build) > Some(now)
            || self.is_unreleased(build, now)
                && self.state.is_timed_by_a_move(build)
                && !branches.any(has_released)
    }

    /// Whether a build's time is still to come, or its release or its publish still waits for the archive.
    pub fn is_unreleased(&self, build: &Name, now: u64) -> bool {
        !self.served.titles.contains_key(build)
            || release_time(self.committed, build).max(release_time(self.served, build)) > Some(now)
    }
}

/// When one of these branches names a build: now, at a coming move, or never, which is [`HELD`].
pub(super) fn first_arrival<'a>(
    branches: impl Iterator<Item = &'a Branch>,
    build: &Name,
    now: u64,
) -> u64 {
    branches.filter_map(|branch| branch.arrival(build, now)).min().unwrap_or(HELD)
}

fn release_time(catalogue: &Catalogue, build: &Name) -> Option<u64> {
    catalogue.titles.get(build)?.release_at
}

//! A build is one thing: its parts follow its index, in the same entry.

use tidecast_wire::catalogue::{Catalogue, HELD, Title};
use tidecast_wire::ids::Name;

use super::command::Intent;
use super::edit::Edit;
use super::guard::Subject;
use super::releases::{Builds, first_arrival};
use crate::error::Rejection;

impl Builds<'_> {
    /// A part as it is to be listed. `is_stale` says that its build has been edited since the command began.
    pub fn part(&self, build: &Name, part: Title, is_stale: bool) -> Result<Title, Rejection> {
        let catalogue = self.committed;
        match catalogue.titles.get(build) {
            Some(file) if !catalogue.is_build(build) => {
                Err(Rejection::NameTaken { name: build.clone(), object: file.layout.object() })
            }
            Some(index) if !index.withdrawn => {
                // All of a preload's encrypted parts are listed before its preview.
                let is_plain = catalogue.preview_of(build).is_some_and(|it| part.id() > it.id());
                let old = catalogue.parts(build).find(|(_, old)| old.id() == part.id());
                let is_open = old.is_some_and(|(_, old)| catalogue.is_open(build, old));
                let release_at = index.release_at.filter(|_| !is_open);
                Ok(Title { withdrawn: is_plain, release_at, ..part })
            }
            // Edges hold it until the index is listed.
            _ => Ok(Title { withdrawn: is_stale, ..part }),
        }
    }

    /// Refuses the index or the preview of a withdrawn build, if the command is to leave that as it is.
    pub fn check_withdrawal(&self, name: &Name, intent: &Intent) -> Result<(), Rejection> {
        let build = name.owner().unwrap_or_else(|| name.clone());
        let is_withdrawn = match self.committed.titles.get(&build) {
            Some(index) => index.withdrawn,
            // Only a withdrawal can edit a name that has no title.
            None => self.state.guard.last(&Subject::Title(build.clone())).any > 0,
        };
        match is_withdrawn && intent.keeps_withdrawal {
            true => Err(Rejection::InWords(format!(
                "the fleet has withdrawn {build}. --restore brings it back"
            ))),
            false => Ok(()),
        }
    }

    /// Whichever is listed first, its preview or its index, settles whether a build is a preload.
    pub fn check_preload(&self, name: &Name, intent: &Intent) -> Result<(), Rejection> {
        let listed = |name: &Name| self.committed.titles.get(name).filter(|it| !it.is_reserved());
        if self.committed.titles.contains_key(name) {
            return Ok(());
        }
        if let Some(build) = name.owner().filter(|_| name.is_preview())
            && let Some(index) = listed(&build)
        {
            return Err(Rejection::NameTaken { name: build, object: index.layout.object() });
        }
        match name.preview().filter(|it| listed(it).is_some()).zip(intent.parts.as_ref()) {
            Some((preview, named)) if !named.contains(&preview) => {
                Err(Rejection::Overtaken(Subject::Title(name.clone()).to_string()))
            }
            _ => Ok(()),
        }
    }

    /// An index as it is to be listed. A hold lasts until a branch comes to the build. It spares one that is out,
    /// so that a publish which is run again never stops a game.
    pub fn index(&self, build: &Name, index: Title, intent: &Intent) -> Title {
        let Some((now, _)) = intent.time.filter(|_| intent.hold) else { return index };
        let is_up = |it: &Catalogue| it.titles.get(build).is_some_and(|old| !old.withdrawn);
        let is_out = is_up(self.committed) && is_up(self.served) && !self.is_unreleased(build, now);
        match first_arrival(self.committed.branches.values(), build, now) {
            until if is_out || until == now => index,
            until => Title { release_at: index.release_at.max(Some(until)), ..index },
        }
    }

    /// The further edits that go with one of a build's index.
    pub fn following(&self, edit: &Edit, intent: &Intent) -> Vec<Edit> {
        match edit {
            Edit::Withdraw(build) => {
                let parts = self.committed.parts(build).filter(|(_, part)| !part.withdrawn);
                let moves = intent.time.into_iter().flat_map(|(now, _)| self.call_off(build, now));
                parts.map(|(name, _)| Edit::Withdraw(name.clone())).chain(moves).collect()
            }
            Edit::Reschedule(build, at) => self.align_parts(build, Some(*at), intent),
            Edit::Publish(build, index) => {
                let parts = self.align_parts(build, index.release_at, intent);
                self.restated_time(build, index, intent).into_iter().chain(parts).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Notes that a publish has chosen the time which its title has already, as its own entry can't show that.
    /// A time that a branch's move gave stays the move's, to take back.
    fn restated_time(&self, name: &Name, title: &Title, intent: &Intent) -> Option<Edit> {
        let at = self.committed.titles.get(name)?.release_at?;
        let is_restated = intent.states_time && title.release_at == Some(at);
        let is_own = !name.is_part() && !self.state.is_timed_by_a_move(name);
        (is_restated && is_own).then(|| Edit::Reschedule(name.clone(), at))
    }

    /// The edits that call off each coming move to a build.
    pub fn call_off(&self, build: &Name, now: u64) -> Vec<Edit> {
        let (mut branches, mut called_off) = (self.committed.branches.clone(), Vec::new());
        for (name, branch) in &mut branches {
            let next = branch.next.take_if(|next| next.build == *build && now < next.at);
            called_off.extend(next.map(|_| name.clone()));
        }
        let releases = match self.may_retime(build, branches.iter(), now) {
            true => self.releases(build, HELD, branches.iter(), now),
            false => Vec::new(),
        };
        let stay = |name: Name| Edit::SetBranch {
            branch: branches.get(&name).cloned(),
            name,
            now,
            releases: releases.clone(),
        };
        called_off.into_iter().map(stay).collect()
    }

    /// Gives the parts their index's new time, and withdraws what interrupted publishes have left.
    fn align_parts(&self, build: &Name, time: Option<u64>, intent: &Intent) -> Vec<Edit> {
        let is_new = !self.committed.titles.contains_key(build);
        let named = intent.parts.as_ref().filter(|_| is_new);
        // Players who have read the index have a preload's keys.
        let keys_are_out = intent.time.is_some_and(|(earliest, latest)| {
            !is_new && !self.is_unreleased(build, latest) && time > Some(earliest)
        });
        let align = |(name, part): (&Name, &std::sync::Arc<Title>)| {
            if named.is_some_and(|named| !named.contains(name)) {
                return (!part.withdrawn).then(|| Edit::Withdraw(name.clone()));
            }
            let stays_open = self.committed.is_open(build, part) && !keys_are_out;
            (!stays_open && part.release_at != time).then(|| match time {
                Some(at) => Edit::Reschedule(name.clone(), at),
                None => {
                    Edit::Publish(name.clone(), Title { release_at: None, ..Title::clone(part) })
                }
            })
        };
        self.committed.parts(build).filter_map(align).collect()
    }
}

#[cfg(test)]
mod tests;

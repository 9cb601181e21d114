//! What the leader takes of the changes that an edge brings back from entries that lost their slots.

use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::catalogue::{HELD, Title};
use tidecast_wire::ids::Name;

use super::edit::Edit;
use super::entry::Verdict;
use super::guard::{LastEdits, Subject, subjects};
use super::lost_moves::held_back;
use super::releases::Builds;
use super::since::Since;
use super::state::State;
use crate::error::Rejection;

impl State {
    /// The verdicts on a restriction that returns, if the time of day is `now`.
    pub(crate) fn take_back(
        &self,
        restriction: Edit,
        banned: Since,
        now: Option<u64>,
    ) -> Result<Vec<Verdict>, Rejection> {
        let builds = Builds { committed: &self.catalogue, served: &self.catalogue, state: self };
        let sequels = match (&restriction, now) {
            (Edit::SetBranch { name, branch, now, .. }, _) => {
                Vec::from_iter(self.rollback(name, branch.as_ref(), *now))
            }
            (Edit::Withdraw(build), Some(now)) => builds.call_off(build, now),
            _ => Vec::new(),
        };
        let first = Verdict::Reinstated(self.reinstate(restriction, banned)?);
        Ok([first].into_iter().chain(sequels.into_iter().map(Verdict::Made)).collect())
    }

    /// What is left of a restriction, without what has been undone by commands that began after it.
    pub(super) fn reinstate(
        &self,
        mut restriction: Edit,
        banned: Since,
    ) -> Result<Edit, Rejection> {
        // What is done to a build is done to its parts.
        let is_undone = |title: &Name, by: fn(LastEdits) -> u64| {
            let mut both = [title.clone()].into_iter().chain(title.owner()).map(Subject::Title);
            both.any(|it| self.began_after(by(self.guard.last(&it)), banned))
        };
        let is_listed = |title: &Name| self.catalogue.titles.contains_key(title);
        // A lost branch is a whole value, which may have been meant to take nothing away. So it yields to any
        // that has landed since, unless it put off the very move that is coming.
        let is_whole_value = matches!(restriction, Edit::SetBranch { .. });
        let yields_to_any = is_whole_value && !self.puts_off_coming_move(&restriction);
        let is_granted = |subject: &Subject| {
            let slot = self.guard.last(subject).grant;
            if yields_to_any { slot > banned.slot } else { self.began_after(slot, banned) }
        };
        let cap = |title: &Name, at: &mut u64| *at = self.due_by_moves(title, banned).min(*at);
        match &mut restriction {
            Edit::Revoke(consoles) => {
                consoles.retain(|it| !is_granted(&Subject::Console(it.clone())))
            }
            // The refusal notes the time, and the title can still return with it.
            Edit::Reschedule(title, _) if !is_listed(title) => {
                return Err(Rejection::UnknownTitle(title.clone()));
            }
            Edit::Reschedule(title, at) => cap(title, at),
            // The entry has the whole map, since no edit only narrows relays and lowers rates.
            Edit::SetNetwork(lost) => {
                let left = self.limited_map(lost, is_granted);
                return left.ok_or_else(|| Rejection::Overtaken(Subject::Network.to_string()));
            }
            Edit::SetBranch { name, branch, now, releases } => {
                if let Some(old) = self.catalogue.branches.get(name) {
                    *branch = Some(held_back(old, branch.as_ref(), *now));
                }
                releases.retain(|(title, _)| is_listed(title) && !is_undone(title, |it| it.timed));
                releases.iter_mut().for_each(|(title, at)| cap(title, at));
            }
            _ => {}
        }
        let is_lost = |subject: &Subject| match (subject, restriction.is_ban()) {
            (Subject::Title(title), true) => is_undone(title, |it| it.grant),
            (Subject::Title(title), false) => is_undone(title, |it| it.timed),
            _ => is_granted(subject),
        };
        match subjects(&restriction).into_iter().find(is_lost) {
            Some(subject) => Err(Rejection::Overtaken(subject.to_string())),
            None => Ok(restriction),
        }
    }

    fn puts_off_coming_move(&self, edit: &Edit) -> bool {
        let Edit::SetBranch { name, now, releases, .. } = edit else { return false };
        let coming = self.catalogue.branches.get(name).and_then(|branch| branch.coming(*now));
        coming.is_some_and(|next| {
            releases.iter().any(|(build, at)| *build == next.build && *at > next.at)
        })
    }

    /// When a branch that has been sent to a title's build since a hold comes to it. The hold does not outlast that.
    fn due_by_moves(&self, title: &Name, banned: Since) -> u64 {
        let build = whole(title);
        let branches = self.catalogue.branches.iter().filter(|(_, branch)| branch.ever_has(&build));
        let moves = branches.filter_map(|it| self.targets.get(&(it.0.clone(), build.clone())));
        moves
            .filter(|(slot, _)| self.began_after(*slot, banned))
            .map(|(_, at)| *at)
            .min()
            .unwrap_or(HELD)
    }

    /// A publish, unless its title is up, or has been edited since `seen`. One that has been withdrawn, in its own history
    /// or in this one, only binds its name. So does one for which `groups` have no place, since its build would be lost for good without it.
    pub(crate) fn list_again(
        &self,
        name: Name,
        title: Title,
        seen: u64,
        groups: Option<GroupRange>,
    ) -> Result<Edit, Rejection> {
        self.check_stranded(&name, &title)?;
        let subject = Subject::Title(name.clone());
        let is_replaced = |build| self.guard.last(&Subject::Title(build)).grant > seen;
        let is_up = self.catalogue.titles.get(&name).is_some_and(|it| !it.withdrawn);
        if is_up || self.guard.last(&subject).any > seen || name.owner().is_some_and(is_replaced) {
            return Err(Rejection::Overtaken(subject.to_string()));
        }
        // Such a part is a preload's, or else edges hold it until its index is out.
        let is_open = name.is_part() && title.release_at.is_none();
        let embargo = self.missed_embargoes.get(&whole(&name)).filter(|it| it.0 > seen && !is_open);
        let title = Title { release_at: title.release_at.max(embargo.map(|it| it.1)), ..title };
        let was_missed =
            self.missed_withdrawals.get(&whole(&name)).is_some_and(|slot| *slot > seen);
        let withdrawn = title.withdrawn || was_missed;
        let mut title = self.numbered(name.clone(), title)?;
        // A title that this history has listed keeps its groups.
        if self.catalogue.titles.get(&name).is_none_or(|it| it.is_reserved())
            && self.groups_taken(&title).is_some()
        {
            title = self.placed_anew(title, groups);
        }
        title.withdrawn |= withdrawn || self.groups_taken(&title).is_some();
        title.studio.iter().try_for_each(|studio| self.check_returning_studio(studio))?;
        let edit = Edit::Publish(name, title);
        self.check(&edit, &self.catalogue).map(|()| edit)
    }

    /// With no free place, only its name is reserved, and the next publish finds it one.
    fn placed_anew(&self, title: Title, groups: Option<GroupRange>) -> Title {
        let (object, others) =
            (title.layout.object(), self.catalogue.titles.values().map(|it| &**it));
        let random = u64::from_le_bytes(*object.0.first_chunk().expect("it is longer"));
        match groups.and_then(|it| it.place(title.plan.channels.len(), others, random).ok()) {
            Some(first) => Title { first_group: Some(first), ..title },
            None => {
                Title { number: title.number, ..Title::reserved(0, Some(object), title.release_at) }
            }
        }
    }
}

fn whole(title: &Name) -> Name {
    title.owner().unwrap_or_else(|| title.clone())
}

#[cfg(test)]
mod tests;

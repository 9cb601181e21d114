//! Which edits the leader takes. Only its verdicts are stored, so these rules can change between builds.

use tidecast_wire::catalogue::{Branch, Catalogue, MAX_CHANNELS, Title};
use tidecast_wire::ids::Name;
use tidecast_wire::token::{Fingerprint, MAX_TOKEN_KEYS, TokenKey};

use super::command::Intent;
use super::edit::Edit;
use super::guard::{Subject, subjects};
use super::releases::Builds;
use super::state::State;
use crate::error::Rejection;
use crate::limits::{MAX_BRANCHES, MAX_REVOKED, MAX_TITLES};

impl State {
    /// The edit as it is to be made, and then any that go with it, for a command that had seen the slots up to `seen`.
    pub(crate) fn judge(
        &self,
        (edit, intent): (Edit, &Intent),
        seen: u64,
        served: &Catalogue,
    ) -> Result<Vec<Edit>, Rejection> {
        self.check_studios(&edit)?;
        let builds = Builds { committed: &self.catalogue, served, state: self };
        let is_newer = |it: &Subject| self.guard.last(it).any > seen;
        let edit = match edit {
            Edit::Publish(name, title) => {
                builds.check_withdrawal(&name, intent)?;
                builds.check_preload(&name, intent)?;
                let title = self.listing(name.clone(), title)?;
                let title = match name.owner() {
                    Some(it) => builds.part(&it, title, is_newer(&Subject::Title(it.clone())))?,
                    None => builds.index(&name, title, intent),
                };
                Edit::Publish(name, title)
            }
            Edit::SetBranch { name, branch, now, .. } => builds.set_branch(name, branch, now),
            Edit::ChangeNetwork(change) => self.fitting_change(change)?,
            other => other,
        };
        self.check(&edit, served)?;
        self.check_products(&edit, intent)?;
        // A move contends for a build's index alone, since other publishes add parts to that build.
        let is_moved_part = |it: &Subject| matches!((&edit, it), (Edit::SetBranch { .. }, Subject::Title(name)) if name.is_part());
        let is_contested =
            |it: &Subject| is_newer(it) && !is_moved_part(it) && self.alters(&edit, it);
        if let Some(subject) = subjects(&edit).into_iter().find(is_contested) {
            return Err(Rejection::Overtaken(subject.to_string()));
        }
        let following = builds.following(&edit, intent);
        Ok([edit].into_iter().chain(following).collect())
    }

    pub(crate) fn has_edited(&self, edit: &Edit) -> bool {
        subjects(edit).iter().all(|subject| self.guard.last(subject).any > 0)
    }

    /// An edit that another has overtaken still succeeds if things are as it asks already.
    fn alters(&self, edit: &Edit, subject: &Subject) -> bool {
        if let Subject::Console(console) = subject {
            return self.catalogue.revoked.contains(console) != edit.is_ban();
        }
        let mut trial = self.clone();
        trial.make(edit);
        let (before, after) = (&self.catalogue, &trial.catalogue);
        (&before.titles, &before.branches, self.map_hash(), &before.token_keys)
            != (&after.titles, &after.branches, trial.map_hash(), &after.token_keys)
            || matches!(subject, Subject::Product(it) if before.product_of(it) != after.product_of(it))
            || self.members != trial.members
            || self.studios != trial.studios
    }

    pub(super) fn check(&self, edit: &Edit, served: &Catalogue) -> Result<(), Rejection> {
        let catalogue = &self.catalogue;
        let title = |name: &Name| {
            catalogue.titles.get(name).ok_or_else(|| Rejection::UnknownTitle(name.clone()))
        };
        let refuse_if = |is_wrong, rejection| if is_wrong { Err(rejection) } else { Ok(()) };
        match edit {
            Edit::Publish(name, _) => {
                let whole = name.owner().unwrap_or_else(|| name.clone());
                refuse_if(catalogue.branches.contains_key(&whole), Rejection::IsABranch(whole))
            }
            Edit::SetBranch { name, branch: Some(branch), .. } => self.check_branch(name, branch),
            Edit::Withdraw(name)
                if catalogue.branches.contains_key(name)
                    && catalogue.parts(name).all(|it| it.1.withdrawn) =>
            {
                Err(Rejection::IsABranch(name.clone()))
            }
            // An interrupted publish leaves parts with no index.
            Edit::Withdraw(name) if catalogue.is_build(name) => Ok(()),
            Edit::Withdraw(name) if self.stranded.get(name).is_some() => Ok(()),
            Edit::Withdraw(name) => title(name).map(drop),
            Edit::Reschedule(name, _) => {
                refuse_if(title(name)?.withdrawn, Rejection::Withdrawn(name.clone()))
            }
            Edit::Revoke(consoles) => {
                let new = consoles.iter().filter(|it| !catalogue.revoked.contains(it)).count();
                let is_over = new > 0 && catalogue.revoked.len() + new > MAX_REVOKED;
                refuse_if(is_over, Rejection::TooManyRevoked)
            }
            Edit::AddTokenKeys(added) => self.check_token_keys(added),
            Edit::RemoveTokenKey(key) => {
                refuse_if(self.is_last_token_key(key, served), Rejection::LastTokenKey)
            }
            Edit::AddEdge(new) => {
                let id = new.peer.id;
                refuse_if(self.members.removed.contains(&id), Rejection::EdgeRemoved(id))?;
                self.members.edges.get(&id).map_or(Ok(()), |old| {
                    let differs = (old.peer.peer_address, old.peer.console_address)
                        != (new.peer.peer_address, new.peer.console_address);
                    refuse_if(differs, Rejection::EdgeTaken(id, old.peer.peer_address))
                })
            }
            _ => Ok(()),
        }
    }

    fn check_branch(&self, name: &Name, branch: &Branch) -> Result<(), Rejection> {
        let (titles, branches) = (&self.catalogue.titles, &self.catalogue.branches);
        let is_taken =
            titles.contains_key(name) || self.catalogue.parts(name).any(|it| !it.1.withdrawn);
        if is_taken && !branches.contains_key(name) || name.is_part() || name.preview().is_none() {
            return Err(Rejection::NoNameForBranch(name.clone()));
        }
        if branches.len() >= MAX_BRANCHES && !branches.contains_key(name) {
            return Err(Rejection::TooManyBranches);
        }
        let Some(build) = branch.current(u64::MAX).cloned() else { return Ok(()) };
        match titles.get(&build) {
            None => Err(Rejection::UnknownTitle(build)),
            Some(title) if title.withdrawn => Err(Rejection::Withdrawn(build)),
            Some(_) if !self.catalogue.is_build(&build) => Err(Rejection::NotABuild(build)),
            Some(_) => Ok(()),
        }
    }

    /// A title with the number that its name has or gets.
    pub(super) fn numbered(&self, name: Name, title: Title) -> Result<Title, Rejection> {
        let titles = &self.catalogue.titles;
        Ok(match titles.get(&name) {
            Some(old) if let Some(filled) = old.filled_with(&title) => filled,
            Some(old) if old.layout.object() != title.layout.object() => {
                return Err(Rejection::NameTaken { name, object: old.layout.object() });
            }
            Some(old) => {
                let release_at = title.release_at.or(old.release_at);
                // Running downloads keep their copy. A withdrawn title has none, and its publisher has just sent one.
                let studio = if old.withdrawn { title.studio } else { old.studio.clone() };
                Title { withdrawn: false, release_at, studio, ..Title::clone(old) }
            }
            None if titles.len() >= MAX_TITLES => return Err(Rejection::TooManyTitles),
            None if title.plan.channels.len() > MAX_CHANNELS => {
                return Err(Rejection::TooManyChannels(title.plan.channels.len()));
            }
            None => Title { number: (titles.len() as u32).into(), withdrawn: false, ..title },
        })
    }

    fn listing(&self, name: Name, title: Title) -> Result<Title, Rejection> {
        let (titles, title) = (&self.catalogue.titles, self.numbered(name.clone(), title)?);
        if titles.get(&name).is_some_and(|old| !old.withdrawn) {
            return Ok(title);
        }
        match self.groups_taken(&title) {
            Some(other) => Err(Rejection::GroupsTaken(other.clone())),
            None => Ok(title),
        }
    }

    /// A title that is up on any of this one's groups.
    pub(super) fn groups_taken(&self, title: &Title) -> Option<&Name> {
        let mut up = self.catalogue.titles.iter().filter(|(_, it)| !it.withdrawn);
        up.find(|(_, it)| it.shares_groups_with(title)).map(|it| it.0)
    }

    /// A key that waits for the archive can't take this one's place yet.
    fn is_last_token_key(&self, key: &Fingerprint, served: &Catalogue) -> bool {
        let Some(keys) = &self.catalogue.token_keys else { return true };
        let in_effect = served.token_keys.as_ref().unwrap_or(keys);
        let mut usable = keys.keys().filter(|it| in_effect.contains_key(it));
        keys.keys().eq([key]) || usable.next() == Some(key) && usable.next().is_none()
    }

    /// A key's settings never change while it is trusted, as sessions rest on those that they met.
    fn check_token_keys(&self, added: &[TokenKey]) -> Result<(), Rejection> {
        let mut keys = self.catalogue.token_keys.as_deref().cloned().unwrap_or_default();
        for key in added {
            if keys.entry(key.id()).or_insert_with(|| key.clone()) != key {
                return Err(Rejection::TokenKeyDiffers(key.id()));
            }
        }
        if keys.len() > MAX_TOKEN_KEYS { Err(Rejection::TooManyTokenKeys) } else { Ok(()) }
    }
}

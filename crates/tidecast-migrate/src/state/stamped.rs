//! Making an operator's edit: once, as a whole or not at all, and in one step with its mark.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::de::IgnoredAny;
use tidecast_wire::catalogue::Title;

use super::command::{Edit, Seen, Stamp};
use super::fact::{Ban, Subject, UNMARKED};
use super::guard;
use super::ledger::Account;
use super::{Rejected, State};

/// How many outcomes are kept of edits that left no mark. Copies of a call are seconds or minutes late.
const OUTCOMES_KEPT: usize = 1024;

impl State {
    pub(super) fn make_stamped(
        &mut self,
        edits: Vec<(Stamp, Edit)>,
        index: u64,
    ) -> Result<(), Rejected> {
        let marks = Vec::from_iter(edits.iter().filter_map(|(stamp, _)| stamp.mark));
        let mut next = self.clone();
        let made =
            edits.into_iter().try_for_each(|(stamp, edit)| next.make_once(stamp, edit, index));
        match &made {
            Ok(()) => *self = next,
            // Or a late copy could succeed after its command has reported the refusal.
            Err(Rejected) => {
                marks.into_iter().for_each(|mark| self.keep_outcome(mark, Some(IgnoredAny)))
            }
        }
        made
    }

    /// A subject that has no account may be under a ban that was made with no mark.
    pub(super) fn account(&self, subject: &Subject) -> Account {
        self.ledger.get(subject).cloned().unwrap_or_else(|| {
            let until = match subject {
                Subject::Release(name) => self.binding(name).and_then(|(_, time)| time),
                _ => None,
            };
            let is_banned = until.is_some() || self.is_shut_out(subject);
            Account::under(is_banned.then_some(Ban::new(UNMARKED, until)))
        })
    }

    fn is_shut_out(&self, subject: &Subject) -> bool {
        match subject {
            Subject::Console(id) => self.catalogue.revoked.contains(id),
            Subject::Title(name) => self.catalogue.titles.get(name).is_some_and(|it| it.withdrawn),
            _ => false,
        }
    }

    fn make_once(&mut self, stamp: Stamp, edit: Edit, index: u64) -> Result<(), Rejected> {
        if stamp.mark.is_some_and(|mark| self.has_mark(mark)) {
            return Ok(());
        }
        if let Some((_, refusal)) = self.outcomes.iter().find(|(mark, _)| stamp.mark == Some(*mark))
        {
            return refusal.map_or(Ok(()), |_| Err(Rejected));
        }
        if let Edit::Restore(_) = edit {
            // It is in no record, so its mark must not be missed later.
            stamp.mark.into_iter().for_each(|mark| self.keep_outcome(mark, None));
            return self.make(edit);
        }
        self.make_unless_overtaken(&stamp, edit, index)?;
        stamp.mark.into_iter().for_each(|mark| self.mark(vec![mark]));
        Ok(())
    }

    /// An edit that another has overtaken succeeds only if things are as it asks already.
    fn make_unless_overtaken(
        &mut self,
        stamp: &Stamp,
        mut edit: Edit,
        index: u64,
    ) -> Result<(), Rejected> {
        // An index that this log has not reached is from a history that it has lost.
        let mut seen = if stamp.seen.0 < index { stamp.seen } else { Seen(0) };
        if let Edit::Revoke(consoles) = &mut edit {
            // It leaves out only the consoles that have been let back in since. The rest must be locked out.
            consoles.retain(|id| {
                self.catalogue.revoked.contains(id)
                    || !self.guard.is_newer(&guard::console(id), stamp.seen)
            });
            seen = Seen(index);
        }
        let effects = effects(&edit);
        let accounts = Vec::from_iter(effects.iter().map(|effect| self.account(&effect.subject)));
        let lifts_unnamed = effects.iter().zip(&accounts).any(|(effect, account)| {
            effect.lifts && stamp.mark.is_some() && !account.is_within(&stamp.undoes)
        });
        let is_overtaken = lifts_unnamed || !self.guard.admit(seen, &edit, index);
        let before = (self.catalogue.clone(), self.reserved.clone());
        self.make_if_allowed(edit)?;
        if is_overtaken && (&before.0, &before.1) != (&self.catalogue, &self.reserved) {
            return Err(Rejected);
        }
        for (effect, account) in effects.into_iter().zip(accounts) {
            // Its mark would tell a restore that the bans which it names were lifted.
            if effect.lifts && stamp.mark.is_some() && self.is_shut_out(&effect.subject) {
                return Err(Rejected);
            }
            self.enter(stamp, effect, account);
        }
        Ok(())
    }

    fn make_if_allowed(&mut self, edit: Edit) -> Result<(), Rejected> {
        let is_withdrawn = |name| self.catalogue.titles.get(name).map(|title| title.withdrawn);
        match &edit {
            Edit::Reschedule(name, _) if is_withdrawn(name) == Some(true) => Err(Rejected),
            // Whoever publishes the lost titles again may not know that another admin withdrew this one,
            // or put it off.
            Edit::Publish(name, _)
                if self.catalogue.held
                    && !self.account(&Subject::Title(name.clone())).bans.is_empty() =>
            {
                Err(Rejected)
            }
            Edit::Publish(name, Title { release_at: Some(time), .. })
                if self.catalogue.held
                    && !self.catalogue.titles.contains_key(name)
                    && self.account(&Subject::Release(name.clone())).until() > Some(*time) =>
            {
                Err(Rejected)
            }
            Edit::Publish(name, _) if is_withdrawn(name) != Some(false) => {
                let name = name.clone();
                self.make(edit)?;
                let titles = &self.catalogue.titles;
                let mut others =
                    titles.iter().filter(|(other, it)| **other != name && !it.withdrawn);
                let sharer = others.find(|(_, other)| other.shares_groups_with(&titles[&name]));
                sharer.map_or(Ok(()), |_| Err(Rejected))
            }
            Edit::Withdraw(name) if self.reserved.contains_key(name) => Ok(()),
            Edit::Unrevoke(revocations) => {
                self.let_in(revocations.clone());
                Ok(())
            }
            Edit::Resume => {
                self.resume();
                Ok(())
            }
            _ => self.make(edit),
        }
    }

    fn enter(&mut self, stamp: &Stamp, effect: Effect, mut account: Account) {
        let Effect { subject, lifts, ban } = effect;
        let ban = ban.map(|until| Ban::new(stamp.mark.unwrap_or(UNMARKED), until));
        let loss = account.loss_of_key().filter(|loss| stamp.undoes.contains(&loss.mark));
        account.lost = None;
        match &subject {
            Subject::TokenKey(_) => ban.into_iter().chain(loss).for_each(|ban| account.add(ban)),
            // It named an earlier revocation than the one in force.
            Subject::Console(id) if lifts && self.catalogue.revoked.contains(id) => return,
            _ => {
                let is_named = |ban: &Ban| stamp.mark.is_none() || stamp.undoes.contains(&ban.mark);
                account.bans.retain(|ban| !(lifts && is_named(ban)));
                ban.into_iter().for_each(|ban| account.impose(ban));
            }
        }
        self.ledger.put(&subject, account);
    }

    fn keep_outcome(&mut self, mark: u64, refusal: Option<IgnoredAny>) {
        if self.outcomes.iter().all(|(known, _)| *known != mark) {
            let outcomes = Arc::make_mut(&mut self.outcomes);
            outcomes.push((mark, refusal));
            outcomes.drain(..outcomes.len().saturating_sub(OUTCOMES_KEPT));
        }
    }
}

/// What an edit does to one subject's account.
struct Effect {
    subject: Subject,
    lifts: bool,
    /// Its own ban, with the time of a release.
    ban: Option<Option<u64>>,
}

fn effects(edit: &Edit) -> Vec<Effect> {
    let ban = |subject| Effect { subject, lifts: false, ban: Some(None) };
    let lift = |subject| Effect { subject, lifts: true, ban: None };
    let release = |name, time| Effect { ban: Some(Some(time)), ..lift(Subject::Release(name)) };
    match edit {
        Edit::Publish(name, title) => {
            let time = title.release_at.map(|time| release(name.clone(), time));
            [lift(Subject::Title(name.clone()))].into_iter().chain(time).collect()
        }
        Edit::Withdraw(name) => vec![ban(Subject::Title(name.clone()))],
        Edit::Reschedule(name, time) => vec![release(name.clone(), *time)],
        Edit::Revoke(consoles) => {
            let consoles = BTreeSet::from_iter(consoles).into_iter().cloned();
            consoles.map(Subject::Console).map(ban).collect()
        }
        Edit::Unrevoke(list) => list
            .iter()
            .map(|revocation| lift(Subject::Console(revocation.console.clone())))
            .collect(),
        Edit::AddTokenKeys(keys) => {
            keys.iter().map(|key| lift(Subject::TokenKey(key.id()))).collect()
        }
        Edit::RemoveTokenKey(key) => vec![ban(Subject::TokenKey(*key))],
        Edit::SetNetwork(_) => vec![lift(Subject::Network(None))],
        Edit::Reserve(..) | Edit::Restore(_) | Edit::Show(_) | Edit::Resume => Vec::new(),
    }
}

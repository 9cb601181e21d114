//! Taking back what the operators' records say, and telling the operator what is left to do.

use std::sync::Arc;

use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::relay::RelayKey;

use super::fact::{Advice, Ban, Fact, Lift, Lifted, Subject, UNMARKED};
use super::ledger::Account;
use super::state::State;
use crate::error::Rejection;

impl State {
    pub(super) fn restore(&mut self, facts: Vec<Fact>, index: u64) -> Result<(), Rejection> {
        for fact in facts {
            let subject = fact.subject();
            let mut account = self.account(&subject);
            match fact {
                Fact::Ban(_, ban) => self.reimpose(&subject, &mut account, ban, index),
                Fact::Lift(lifted) => self.note_lost(&subject, &mut account, lifted, index)?,
            }
            self.ledger.put(&subject, account);
        }
        Ok(())
    }

    /// Every lost lift that has not been made again, and that no known ban came after.
    pub fn advice(&self) -> impl Iterator<Item = Advice> {
        let edges = self.ledger.removed_edges.iter().copied();
        let members =
            edges.filter(|edge| self.membership.nodes().any(|(node, _)| node.edge == *edge));
        let lifts = self.ledger.lost_lifts().flat_map(|(lifted, account)| {
            self.rebinding(&lifted.lift, account).into_iter().chain(self.advise(lifted, account))
        });
        members.map(Advice::RemoveEdge).chain(lifts)
    }

    /// The size of the blocks that a title had before the log lost it, as a power of two.
    pub fn lost_block_log2(&self, name: &Name) -> Option<u8> {
        match self.ledger.get(&Subject::Title(name.clone()))?.lost.as_ref()?.lift {
            Lift::Publish(_, _, block_log2) => block_log2,
            _ => None,
        }
    }

    pub(super) fn unlisted_binding(&self, subject: &Subject) -> Option<Fact> {
        let Subject::Title(name) = subject else { return None };
        let (object, _) = self.reserved.get(name)?;
        let fact =
            Fact::lift(Lift::Publish(name.clone(), *object, self.lost_block_log2(name)), &[]);
        Some(if self.account(subject).is_unsure() { fact.unsure() } else { fact })
    }

    pub fn objects_in_doubt(&self) -> impl Iterator<Item = ObjectId> {
        self.ledger.titles_in_doubt.into_iter().filter_map(|name| Some(self.binding(name)?.0))
    }

    /// A log that may have lost its end can't tell which withdrawn titles were brought back.
    pub(super) fn doubt_withdrawals(&mut self) {
        for (name, _) in self.catalogue.titles.iter().filter(|(_, title)| title.withdrawn) {
            self.ledger.titles_in_doubt.insert_cow(name.clone());
        }
    }

    /// A command has the last word on its title, and on others of the same bytes that no record has published.
    pub(super) fn settle_doubts(&mut self, name: &Name) {
        let object = |name: &Name| self.binding(name).map(|(object, _)| object);
        let is_settled = |other: &&Name| {
            let is_lost = || self.account(&Subject::Title(Name::clone(other))).lost.is_some();
            *other == name || object(other) == object(name) && !is_lost()
        };
        let settled =
            Vec::from_iter(self.ledger.titles_in_doubt.into_iter().filter(is_settled).cloned());
        settled.iter().for_each(|name| _ = self.ledger.titles_in_doubt.remove_cow(name));
    }

    fn reimpose(&mut self, subject: &Subject, account: &mut Account, ban: Ban, index: u64) {
        match subject {
            // Past the limit too, as the consoles that were let in to make room are still revoked here.
            Subject::Console(id) if account.reimpose(ban) => {
                self.edit().revoked.insert_cow(id.clone());
            }
            // Of a title that is not listed, the account is all that is left.
            Subject::Title(name) | Subject::Release(name) if account.reimpose(ban) => {
                if let Ok(title) = self.edit_title(name.clone()) {
                    title.withdrawn |= matches!(subject, Subject::Title(_));
                    title.release_at = title.release_at.max(ban.until);
                }
            }
            // Even if it was added again, as the log may have it with looser settings. And even the last.
            Subject::TokenKey(key) if ban.mark == UNMARKED || !account.has(ban.mark) => {
                account.add(ban);
                if let Some(keys) = &mut self.edit().token_keys {
                    Arc::make_mut(keys).retain(|id, it| id != key && it.shared_id() != *key);
                }
            }
            Subject::Network(Some(relay)) => self.drop_relay(*relay),
            Subject::Network(None) => {
                let map = self.catalogue.network.clone();
                map.iter().flat_map(|map| map.relays()).for_each(|it| self.drop_relay(it.key));
            }
            Subject::Edge(edge) => {
                self.ledger.removed_edges.insert(*edge);
                if self.membership.nodes().all(|(node, _)| node.edge != *edge) {
                    self.removed.insert(*edge);
                }
            }
            _ => return,
        }
        self.guard.note(subject.to_string(), index);
    }

    fn drop_relay(&mut self, key: RelayKey) {
        self.ledger.narrowed_relays.insert(key);
        let Some(map) = self.catalogue.network.as_deref() else { return };
        let rest = map.relays().iter().filter(|it| it.key != key && it.origin != Some(key));
        let map = map.clone().with_relays(rest.cloned().collect());
        self.edit().network = Some(map.expect("a map stays sound without a relay").into());
    }

    fn note_lost(
        &mut self,
        subject: &Subject,
        account: &mut Account,
        lifted: Lifted,
        index: u64,
    ) -> Result<(), Rejection> {
        match &lifted.lift {
            Lift::Publish(name, object, _) => {
                self.bind(name, *object, lifted.is_sure, account)?;
                self.ledger.titles_in_doubt.insert_cow(name.clone());
            }
            // The removals that it names took place, whether or not their records are left.
            Lift::AddTokenKey(..) => {
                for &mark in lifted.undoes.iter().filter(|mark| **mark != UNMARKED) {
                    self.reimpose(subject, account, Ban::new(mark, None), index);
                }
            }
            _ => {}
        }
        account.note_lost(lifted);
        Ok(())
    }

    /// A confirmed publish takes a name from one that may never have taken effect.
    fn bind(
        &mut self,
        name: &Name,
        object: ObjectId,
        is_sure: bool,
        account: &mut Account,
    ) -> Result<(), Rejection> {
        let Some((bound, _)) = self.binding(name) else {
            return self.reserve(name.clone(), object, None);
        };
        if bound != object {
            let is_loose = account.is_unsure();
            let reserved = Arc::make_mut(&mut self.reserved).get_mut(name);
            account.rival = Some(Box::new(match reserved.filter(|_| is_sure && is_loose) {
                Some((bound, _)) => std::mem::replace(bound, object),
                None => object,
            }));
        }
        Ok(())
    }

    fn rebinding(&self, lift: &Lift, account: &Account) -> Option<Advice> {
        let Lift::Publish(name, ..) = lift else { return None };
        let (was, (is, _)) = (**account.rival.as_ref()?, self.binding(name)?);
        Some(Advice::Rebound { name: name.clone(), was, is })
    }

    fn advise(&self, lifted: &Lifted, account: &Account) -> Option<Advice> {
        let listed = |name| self.catalogue.titles.get(name).filter(|title| !title.withdrawn);
        let (lift, release_at) = match &lifted.lift {
            Lift::Unrevoke(id) if self.catalogue.revoked.contains(id) => {
                (lifted.lift.clone(), None)
            }
            Lift::Publish(name, _, block_log2) if listed(name).is_none() => {
                let time = self.account(&Subject::Release(name.clone())).until();
                (Lift::Publish(name.clone(), self.binding(name)?.0, *block_log2), time)
            }
            Lift::Reschedule(name, time) => {
                let (newest, listed) =
                    (account.until()?, listed(name).and_then(|title| title.release_at));
                if listed > Some(newest) {
                    let lift = Lift::Reschedule(name.clone(), newest);
                    return Some(Advice::Redo { lift, release_at: listed });
                }
                let mut later = account.bans.iter().filter(|ban| ban.until > Some(*time));
                let may_have = later.all(|ban| lifted.may_follow(ban));
                let is_wanted = self.account(&Subject::Title(name.clone())).bans.is_empty();
                return (is_wanted
                    && *time < newest
                    && (may_have || account.has_lost_count(lifted)))
                .then(|| Advice::Check { lift: lifted.lift.clone(), release_at: Some(newest) });
            }
            Lift::AddTokenKey(key, _) => {
                let keys = self.catalogue.token_keys.as_deref();
                keys.is_none_or(|keys| !keys.contains_key(key))
                    .then(|| (lifted.lift.clone(), None))?
            }
            Lift::SetNetwork => (Lift::SetNetwork, None),
            _ => return None,
        };
        // Only the guard knows of a key that was removed before 0.4.
        let is_banned = !account.bans.is_empty()
            || matches!(lift, Lift::AddTokenKey(..))
                && self.guard.last_edit(&lift.subject().to_string()) > 0;
        if account.is_named_by(lifted) && (lifted.is_sure || !is_banned) {
            return Some(Advice::Redo { lift, release_at });
        }
        // A key's account keeps every removal.
        let may_be_last = account.has_lost_count(lifted) && !matches!(lift, Lift::AddTokenKey(..));
        (may_be_last || account.bans.iter().all(|ban| lifted.may_follow(ban)))
            .then_some(Advice::Check { lift, release_at })
    }
}

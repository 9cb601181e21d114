//! Taking back what the operators' records say.

use std::sync::Arc;

use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::relay::RelayKey;

use super::fact::{Ban, Fact, Lift, Lifted, Subject, UNMARKED};
use super::ledger::Account;
use super::{Rejected, State};

impl State {
    pub(super) fn restore(&mut self, facts: Vec<Fact>, index: u64) -> Result<(), Rejected> {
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
                if self.membership.nodes.keys().all(|node| node.edge != *edge) {
                    self.removed.insert(*edge);
                }
            }
            _ => return,
        }
        self.guard.note(subject.to_string(), index);
    }

    fn drop_relay(&mut self, key: RelayKey) {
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
    ) -> Result<(), Rejected> {
        match &lifted.lift {
            Lift::Publish(name, object, _) => {
                self.bind(name, *object, lifted.is_sure, account)?;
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
    ) -> Result<(), Rejected> {
        if self.binding(name).is_none() {
            return self.reserve(name.clone(), object, None);
        }
        if is_sure
            && account.is_unsure()
            && let Some((bound, _)) = Arc::make_mut(&mut self.reserved).get_mut(name)
        {
            *bound = object;
        }
        Ok(())
    }
}

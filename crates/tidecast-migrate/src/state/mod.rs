//! What the old logs' entries did to the catalogue. A log holds the commands that were refused too,
//! so every rule that refused one is kept here as the releases had it.

pub mod catalogue;
mod command;
mod fact;
mod guard;
mod hold;
mod ledger;
pub mod raft;
mod receipt;
mod restore;
mod stamped;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::ensure;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tidecast_wire::catalogue::{MAX_CHANNELS, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::token::{Fingerprint, MAX_TOKEN_KEYS, TokenKey};

use self::catalogue::Catalogue;
pub use self::command::{Command, HoldReason};
use self::command::{Edit, Revocation, Seen, UndoCounts};
use self::fact::Subject;
use self::guard::Guard;
use self::ledger::{Account, Ledger};
use self::raft::{Entry, LogId, Membership, Payload};
use self::receipt::ReceiptKey;

pub const MAX_TITLES: usize = 1 << 16;
const MAX_REVOKED: usize = 1 << 20;

/// The fleet turned a command down.
struct Rejected;

/// The result of applying a prefix of the log.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct State {
    // A snapshot keeps these two apart from the rest, where raft can read them cheaply.
    #[serde(skip)]
    pub applied: Option<LogId>,
    #[serde(skip)]
    pub membership: Membership,
    /// Edges that were taken out. Their certificates are still valid, so they are refused by ID.
    pub removed: BTreeSet<EdgeId>,
    pub catalogue: Arc<Catalogue>,
    #[serde(default)]
    undone: UndoCounts,
    /// The operators' recorded changes that this log has, oldest first.
    #[serde(default)]
    marks: Arc<Vec<u64>>,
    #[serde(default)]
    receipt_key: Option<ReceiptKey>,
    /// Receipts of a lower series are void.
    #[serde(default)]
    receipt_series: u64,
    #[serde(default)]
    guard: Guard,
    /// The object and release time of each title that a restore has lost, until it is published again.
    #[serde(default)]
    reserved: Arc<BTreeMap<Name, (ObjectId, Option<u64>)>>,
    /// It has a meaning only while the catalogue is held.
    #[serde(default)]
    hold_reason: HoldReason,
    #[serde(default)]
    ledger: Ledger,
    /// The marks of the latest edits that were refused, or that are in no record, each with any refusal.
    #[serde(default)]
    outcomes: Arc<Vec<(u64, Option<IgnoredAny>)>>,
}

impl State {
    /// Applies the next entry, whose command `read` decodes. One that the snapshot covers is skipped.
    pub fn apply<C>(
        &mut self,
        Entry { log_id, payload }: Entry<C>,
        read: impl FnOnce(C) -> anyhow::Result<Option<Command>>,
    ) -> anyhow::Result<()> {
        // A stale entry can outlast the installing of a snapshot, and has a lower ID than it.
        if self.applied.is_some_and(|applied| log_id.index <= applied.index || log_id < applied) {
            return Ok(());
        }
        let next = self.next_index();
        ensure!(log_id.index == next, "it lacks entry {next}");
        match payload {
            Payload::Blank => {}
            Payload::Membership(membership) => self.set_members(membership),
            Payload::Normal(command) => _ = read(command)?.map(|it| self.execute(it, log_id.index)),
        }
        self.applied = Some(log_id);
        Ok(())
    }

    pub fn next_epoch(&self) -> u64 {
        self.catalogue.epochs.iter().map(|epoch| epoch.sequence).max().unwrap_or(0) + 1
    }

    /// Its titles, with a withdrawn one for each name that a restore has left bound or under an embargo.
    pub fn titles(&self) -> BTreeMap<Name, Arc<Title>> {
        let mut titles = self.catalogue.titles.clone();
        for name in self.reserved.keys().cloned().chain(self.ledger.embargoed()) {
            let (object, release_at) = self.binding(&name).unzip();
            let release_at = release_at.flatten().max(self.banned_until(&name));
            let reserved = Title::reserved(titles.len() as u32, object, release_at);
            titles.entry(name).or_insert(reserved.into());
        }
        titles
    }

    /// Whether it has all that `earlier` has and that no later entry could have taken away.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        let object = |state: &Self, name| state.binding(name).map(|(object, _)| object);
        earlier.catalogue.titles.keys().all(|name| object(self, name) == object(earlier, name))
            && self.unmarked(earlier.marks.to_vec()).is_empty()
    }

    fn banned_until(&self, name: &Name) -> Option<u64> {
        self.ledger.get(&Subject::Release(name.clone())).and_then(Account::until)
    }

    fn next_index(&self) -> u64 {
        self.applied.map_or(0, |applied| applied.index + 1)
    }

    fn execute(&mut self, command: Command, index: u64) -> Result<(), Rejected> {
        match command {
            Command::Epoch(_, epoch) => self.edit().epochs.push(epoch),
            Command::Stamped(edits) => self.make_stamped(edits, index)?,
            Command::RevokeUnlessUndone(revocations) => self.revoke_unless_undone(revocations)?,
            Command::SetIpv6Address(..) => {}
            Command::HoldFor(reason) => self.hold_for(reason, index),
            Command::HoldUnlessMarked(marks) => {
                if !self.unmarked(marks).is_empty() {
                    self.hold_for(HoldReason::LostChanges, index);
                }
            }
            Command::HoldForReceipt(receipt) => self.hold_for_receipt(&receipt, index),
            Command::Mark(marks) => self.mark(marks),
            Command::SeedNetwork(map) => _ = self.edit().network.get_or_insert(map),
            Command::SeedTokenKeys(keys) => _ = self.edit().token_keys.get_or_insert(keys.into()),
            Command::SeedReceiptKey(key) => _ = self.receipt_key.get_or_insert(key),

            Command::Edits(edits) => edits
                .into_iter()
                .try_for_each(|(seen, edit)| self.make_guarded(seen, edit, index))?,
            Command::Publish(name, title) => self.list(name, *title)?,
            Command::Withdraw(name) => self.make(Edit::Withdraw(name))?,
            Command::Reschedule(name, at) => self.make(Edit::Reschedule(name, at))?,
            Command::Revoke(consoles) => self.revoke(consoles)?,
            Command::Unrevoke(revocations) => self.unrevoke(revocations)?,
            Command::SetNetwork(map) => self.make(Edit::SetNetwork(map))?,
            Command::AddTokenKeys(keys) => self.add_token_keys(keys)?,
            Command::RemoveTokenKey(key) => self.remove_token_key(key)?,
            Command::Hold => self.edit().held = true,
            Command::Resume => self.make(Edit::Resume)?,
        }
        Ok(())
    }

    /// As 0.3 made an edit, which its entries must go on doing.
    fn make_guarded(&mut self, seen: Seen, mut edit: Edit, index: u64) -> Result<(), Rejected> {
        self.guard.sift(seen, &mut edit);
        if self.guard.admit(seen, &edit, index) {
            return self.make(edit);
        }
        let mut trial = self.clone();
        trial.make(edit)?;
        match (&trial.catalogue, &trial.reserved) == (&self.catalogue, &self.reserved) {
            true => Ok(()),
            false => Err(Rejected),
        }
    }

    fn make(&mut self, edit: Edit) -> Result<(), Rejected> {
        match edit {
            Edit::Publish(name, title) => self.publish(name, title)?,
            Edit::Reserve(name, object, release_at) => self.reserve(name, object, release_at)?,
            Edit::Withdraw(name) => self.edit_title(name)?.withdrawn = true,
            Edit::Reschedule(name, at) => self.edit_title(name)?.release_at = Some(at),
            Edit::Revoke(consoles) => self.revoke(consoles)?,
            Edit::Unrevoke(revocations) => self.unrevoke(revocations)?,
            Edit::SetNetwork(map) => self.edit().network = Some(map),
            Edit::AddTokenKeys(keys) => self.add_token_keys(keys)?,
            Edit::RemoveTokenKey(key) => self.remove_token_key(key)?,
            Edit::Restore(facts) => self.restore(facts, self.next_index())?,
            Edit::Show(_) => {}
            Edit::Resume => self.resume_as_0_3(),
        }
        Ok(())
    }

    fn revocation(&self, console: ConsoleId) -> Revocation {
        Revocation::under(&self.undone, console)
    }

    /// Whether this revocation is in force, or was and has been undone.
    fn knows(&self, Revocation { console, undone }: &Revocation) -> bool {
        let own = self.undone.get(console).copied().unwrap_or(0);
        own > *undone || own == *undone && self.catalogue.revoked.contains(console)
    }

    /// It looks from the end, as it is mostly asked about the newest.
    fn has_mark(&self, mark: u64) -> bool {
        self.marks.iter().rev().any(|held| *held == mark)
    }

    /// Those of `marks` that this log lacks.
    pub fn unmarked(&self, marks: Vec<u64>) -> BTreeSet<u64> {
        let mut lacking = BTreeSet::from_iter(marks);
        self.marks.iter().for_each(|mark| _ = lacking.remove(mark));
        lacking
    }

    fn edit(&mut self) -> &mut Catalogue {
        Arc::make_mut(&mut self.catalogue)
    }

    fn set_members(&mut self, membership: Membership) {
        self.removed.extend(self.membership.nodes.keys().map(|node| node.edge));
        self.removed.retain(|edge| membership.nodes.keys().all(|node| node.edge != *edge));
        self.membership = membership;
    }

    /// The object and the release time that a name has, whether it is listed or not.
    fn binding(&self, name: &Name) -> Option<(ObjectId, Option<u64>)> {
        let listed = self.catalogue.titles.get(name);
        listed
            .map(|title| (title.layout.object(), title.release_at))
            .or(self.reserved.get(name).copied())
    }

    /// The release time that a name has, unless it is bound to another object.
    fn release_time(&self, name: &Name, object: ObjectId) -> Result<Option<u64>, Rejected> {
        let banned_until = self.banned_until(name);
        match self.binding(name) {
            Some((bound, _)) if bound != object => Err(Rejected),
            known => Ok(known.and_then(|(_, release_at)| release_at).max(banned_until)),
        }
    }

    fn publish(&mut self, name: Name, title: Title) -> Result<(), Rejected> {
        let release_at = title.release_at.or(self.release_time(&name, title.layout.object())?);
        self.list(name.clone(), title)?;
        Arc::make_mut(&mut self.reserved).remove(&name);
        self.edit_title(name)?.release_at = release_at;
        Ok(())
    }

    fn reserve(&mut self, name: Name, object: ObjectId, at: Option<u64>) -> Result<(), Rejected> {
        let release_at = at.max(self.release_time(&name, object)?);
        if self.catalogue.titles.contains_key(&name) {
            self.edit_title(name)?.release_at = release_at;
        } else if self.reserved.len() < MAX_TITLES || self.reserved.contains_key(&name) {
            Arc::make_mut(&mut self.reserved).insert(name, (object, release_at));
        } else {
            return Err(Rejected);
        }
        Ok(())
    }

    fn list(&mut self, name: Name, title: Title) -> Result<(), Rejected> {
        let Catalogue { titles, .. } = &*self.catalogue;
        let title = match titles.get(&name) {
            Some(old) if old.layout.object() != title.layout.object() => {
                return Err(Rejected);
            }
            Some(old) if old.withdrawn => {
                Title { withdrawn: false, release_at: title.release_at, ..Title::clone(old) }
            }
            Some(_) => return Ok(()),
            None if titles.len() >= MAX_TITLES => return Err(Rejected),
            None if title.plan.channels.len() > MAX_CHANNELS => {
                return Err(Rejected);
            }
            None => Title { number: (titles.len() as u32).into(), withdrawn: false, ..title },
        };
        self.edit().titles.insert(name, Arc::new(title));
        Ok(())
    }

    fn edit_title(&mut self, name: Name) -> Result<&mut Title, Rejected> {
        let title = self.edit().titles.get_mut(&name).ok_or(Rejected)?;
        Ok(Arc::make_mut(title))
    }

    /// A key's settings never change while it is trusted, as sessions rest on those that they met.
    fn add_token_keys(&mut self, added: Vec<TokenKey>) -> Result<(), Rejected> {
        let mut keys = self.catalogue.token_keys.as_deref().cloned().unwrap_or_default();
        for key in added {
            let fingerprint = key.id();
            if *keys.entry(fingerprint).or_insert_with(|| key.clone()) != key {
                return Err(Rejected);
            }
        }
        if keys.len() > MAX_TOKEN_KEYS {
            return Err(Rejected);
        }
        self.edit().token_keys = Some(keys.into());
        Ok(())
    }

    fn remove_token_key(&mut self, key: Fingerprint) -> Result<(), Rejected> {
        let Some(keys) = &mut self.edit().token_keys else { return Ok(()) };
        if keys.keys().eq([&key]) {
            return Err(Rejected);
        }
        Arc::make_mut(keys).remove(&key);
        Ok(())
    }

    fn mark(&mut self, marks: Vec<u64>) {
        let new = self.unmarked(marks);
        Arc::make_mut(&mut self.marks).extend(new);
    }

    fn revoke_unless_undone(&mut self, mut revocations: Vec<Revocation>) -> Result<(), Rejected> {
        revocations.retain(|revocation| !self.knows(revocation));
        self.revoke(revocations.iter().map(|revocation| revocation.console.clone()).collect())?;
        // A log that lost an undo catches up with the count, or the next undo would not cover this.
        for Revocation { console, undone } in revocations.into_iter().filter(|r| r.undone > 0) {
            let own = self.undone.get_or_default_cow(console);
            *own = undone.max(*own);
        }
        Ok(())
    }

    /// As releases up to 0.3 did, with a limit on the consoles that have ever been let back in.
    fn unrevoke(&mut self, revocations: Vec<Revocation>) -> Result<(), Rejected> {
        let first_times = revocations.iter().filter(|it| it.undone == 0 && self.is_in_force(it));
        if self.undone.len() + first_times.count() > MAX_REVOKED {
            return Err(Rejected);
        }
        self.let_in(revocations);
        Ok(())
    }

    fn let_in(&mut self, mut revocations: Vec<Revocation>) {
        revocations.retain(|revocation| self.is_in_force(revocation));
        for Revocation { console, undone } in revocations {
            self.edit().revoked.remove_cow(&console);
            self.undone.insert_cow(console, undone.saturating_add(1));
        }
    }

    fn is_in_force(&self, revocation: &Revocation) -> bool {
        self.catalogue.revoked.contains(&revocation.console)
            && self.revocation(revocation.console.clone()) == *revocation
    }

    fn revoke(&mut self, mut consoles: Vec<ConsoleId>) -> Result<(), Rejected> {
        let revoked = &self.catalogue.revoked;
        consoles.retain(|console| !revoked.contains(console));
        if revoked.len() + consoles.len() > MAX_REVOKED {
            return Err(Rejected);
        }
        for console in consoles {
            self.edit().revoked.insert_cow(console);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::fact::{Ban, Fact};
    use super::*;

    #[test]
    fn what_a_restore_kept_of_a_lost_title_becomes_a_reserved_name() {
        let (mut state, object) = (State::default(), ObjectId([1; 32]));
        let [bound, unbound]: [Name; 2] = ["bound", "unbound"].map(|it| it.parse().unwrap());
        let embargo = |name: &Name| Fact::Ban(Subject::Release(name.clone()), Ban::new(1, Some(9)));
        assert!(state.make(Edit::Reserve(bound.clone(), object, Some(5))).is_ok());
        assert!(state.make(Edit::Restore(vec![embargo(&bound), embargo(&unbound)])).is_ok());

        let titles = state.titles();
        let publish = |name, byte| {
            let new = Title::reserved(7, Some(ObjectId([byte; 32])), None);
            titles[name]
                .filled_with(&new)
                .map(|it| (it.number.on_the_wire(), it.release_at, it.withdrawn))
        };
        assert_eq!([publish(&bound, 1), publish(&bound, 2)], [Some((0, Some(9), false)), None]);
        assert_eq!(publish(&unbound, 2), Some((1, Some(9), false)));
    }
}

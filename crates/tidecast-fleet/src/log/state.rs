//! What the log's entries do to the catalogue.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::type_config::alias::StoredMembershipOf;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Catalogue, Epoch, MAX_CHANNELS, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::receipt::ReceiptKey;
use tidecast_wire::token::{Fingerprint, MAX_TOKEN_KEYS, TokenKey};

use super::command::{Command, Edit, HoldReason, Outcome, Position, Revocation, Seen, UndoCounts};
use super::fact::{Place, Subject};
use super::guard::Guard;
use super::history::History;
use super::ledger::{Account, Ledger};
use super::records::Records;
use super::types::{Entry, LogId, Membership, Types};
use crate::clock::Era;
use crate::codec::Malformed;
use crate::error::Rejection;
use crate::limits::{MAX_MARKS, MAX_REVOKED, MAX_TITLES};

/// The next epoch, the one in use, and the one before it for late repair.
const EPOCHS_KEPT: usize = 4;

/// The result of applying a prefix of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    // A snapshot keeps these two apart from the rest, where raft can read them cheaply.
    #[serde(skip)]
    pub applied: Option<LogId>,
    #[serde(skip)]
    pub membership: StoredMembershipOf<Types>,
    /// Edges that were taken out. Their certificates are still valid, so they are refused by ID.
    pub removed: BTreeSet<EdgeId>,
    pub era: Era,
    pub catalogue: Arc<Catalogue>,
    #[serde(default, skip_serializing_if = "is_unused")]
    pub undone: UndoCounts,
    /// The operators' recorded changes that this log has, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub marks: Arc<Vec<u64>>,
    #[serde(default)]
    pub receipt_key: Option<ReceiptKey>,
    /// Receipts of a lower series are void.
    #[serde(default, skip_serializing_if = "is_unused")]
    pub(super) receipt_series: u64,
    #[serde(default, skip_serializing_if = "is_unused")]
    pub history: History,
    #[serde(default, skip_serializing_if = "is_unused")]
    pub records: Arc<Records>,
    #[serde(default)]
    pub guard: Guard,
    /// The object and release time of each title that a restore has lost, until it is published again.
    #[serde(default)]
    pub reserved: Arc<BTreeMap<Name, (ObjectId, Option<u64>)>>,
    /// It has a meaning only while the catalogue is held.
    #[serde(default)]
    pub hold_reason: HoldReason,
    #[serde(default, skip_serializing_if = "is_unused")]
    pub(super) ledger: Ledger,
    /// The marks of the latest edits that were refused, or that are in no record, each with any refusal.
    #[serde(default, skip_serializing_if = "is_unused")]
    pub(super) outcomes: Arc<Vec<(u64, Option<Rejection>)>>,
}

/// An older build can read a snapshot for as long as the fields that it lacks are left out.
fn is_unused<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

impl State {
    /// Fails, with nothing changed, if the entry holds a command that only a later build can read.
    pub fn apply(&mut self, entry: Entry) -> Result<Outcome, Malformed> {
        // Only once a command of 0.4 has shown that no edge runs 0.3.
        let mut keeps_history = !is_unused(&self.history);
        let done = match entry.payload {
            EntryPayload::Blank => Ok(()),
            EntryPayload::Membership(membership) => {
                self.set_members(entry.log_id, membership);
                Ok(())
            }
            EntryPayload::Normal(command) => {
                let command = command.decode()?;
                keeps_history |= matches!(command, Command::Stamped(_));
                self.execute(command, entry.log_id.index)
            }
        };
        self.applied = Some(entry.log_id);
        if keeps_history {
            self.history.reach(self.place());
        }
        Ok(done.map(|()| self.position()))
    }

    fn execute(&mut self, command: Command, index: u64) -> Result<(), Rejection> {
        match command {
            Command::Epoch(era, epoch) => self.add_epoch(era, epoch),
            Command::Stamped(edits) => self.make_stamped(edits, index)?,
            Command::RevokeUnlessUndone(revocations) => self.revoke_unless_undone(revocations)?,
            Command::SetIpv6Address(edge, address) => {
                let Catalogue { edges, ipv6_edges, .. } = self.edit();
                ipv6_edges.remove(&edge);
                ipv6_edges.extend(edges.get(&edge).and(address).map(|address| (edge, address)));
            }
            Command::HoldFor(reason) => self.hold_for_disks(reason, index),
            Command::HoldUnlessMarked(marks) => {
                if !self.unmarked(marks).is_empty() {
                    self.hold_for(HoldReason::LostChanges, index);
                }
            }
            Command::HoldForReceipt(receipt) => self.hold_for_receipt(&receipt, index),
            Command::Mark(marks) => self.mark(marks),
            Command::SeedNetwork(map) => _ = self.edit().network.get_or_insert(map),
            Command::SeedTokenKeys(keys) => _ = self.edit().token_keys.get_or_insert(keys.into()),
            Command::SeedReceiptKey(key) => {
                self.receipt_key.get_or_insert(key);
                self.sign_receipt();
            }

            Command::Edits(edits) => edits
                .into_iter()
                .try_for_each(|(seen, edit)| self.make_guarded(seen, edit, index))?,
            Command::Publish(name, title) => self.list(name, title)?,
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
    fn make_guarded(&mut self, seen: Seen, mut edit: Edit, index: u64) -> Result<(), Rejection> {
        self.guard.sift(seen, &mut edit);
        let Err(subject) = self.guard.admit(seen, &edit, index) else { return self.make(edit) };
        let mut trial = self.clone();
        trial.make(edit)?;
        match (&trial.catalogue, &trial.reserved) == (&self.catalogue, &self.reserved) {
            true => Ok(()),
            false => Err(Rejection::Overtaken(subject)),
        }
    }

    pub(super) fn make(&mut self, edit: Edit) -> Result<(), Rejection> {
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
            Edit::Restore(facts) => self.restore(facts, self.position().index + 1)?,
            Edit::Show(showing) => self.note_shown(showing),
            Edit::Resume => self.resume_as_0_3(),
        }
        Ok(())
    }

    /// The last applied entry.
    pub fn place(&self) -> Place {
        Place::of(self.applied)
    }

    /// The position of the last applied entry.
    pub fn position(&self) -> Position {
        let last = self.catalogue.epochs.last();
        Position {
            index: self.applied.map_or(0, |id| id.index),
            is_everywhere: false,
            next_epoch: last.map_or(1, |epoch| epoch.sequence + 1),
            last_epoch_start: last.map(|epoch| epoch.start).unwrap_or_default(),
        }
    }

    pub fn revocation(&self, console: ConsoleId) -> Revocation {
        Revocation::under(&self.undone, console)
    }

    /// Whether this revocation is in force, or was and has been undone.
    pub fn knows(&self, Revocation { console, undone }: &Revocation) -> bool {
        let own = self.undone.get(console).copied().unwrap_or(0);
        own > *undone || own == *undone && self.catalogue.revoked.contains(console)
    }

    /// The revocations that are in force.
    pub fn revocations(&self) -> impl Iterator<Item = Revocation> {
        self.catalogue.revoked.into_iter().map(|console| self.revocation(console.clone()))
    }

    /// It looks from the end, as it is mostly asked about the newest.
    pub fn has_mark(&self, mark: u64) -> bool {
        self.marks.iter().rev().any(|held| *held == mark)
    }

    /// Those of `marks` that this log lacks.
    pub fn unmarked(&self, marks: Vec<u64>) -> BTreeSet<u64> {
        let mut lacking = BTreeSet::from_iter(marks);
        self.marks.iter().for_each(|mark| _ = lacking.remove(mark));
        lacking
    }

    pub(super) fn edit(&mut self) -> &mut Catalogue {
        Arc::make_mut(&mut self.catalogue)
    }

    fn set_members(&mut self, since: LogId, membership: Membership) {
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        let edges = membership.nodes().filter(|(node, _)| voters.contains(node));
        self.edit().edges = edges.map(|(node, addresses)| (node.edge, addresses.console)).collect();
        let Catalogue { edges, ipv6_edges, .. } = self.edit();
        ipv6_edges.retain(|edge, _| edges.contains_key(edge));
        self.removed.extend(self.membership.nodes().map(|(node, _)| node.edge));
        self.removed.retain(|edge| membership.nodes().all(|(node, _)| node.edge != *edge));
        self.membership = StoredMembershipOf::<Types>::new(Some(since), membership);
    }

    fn add_epoch(&mut self, era: Era, epoch: Epoch) {
        // A proposal that timed out can be committed beside its retry. The first one stands.
        let overlaps = self.catalogue.epochs.last().is_some_and(|last| epoch.start < last.end);
        if overlaps || epoch.sequence < self.position().next_epoch {
            return;
        }
        self.era = era;
        let epochs = &mut self.edit().epochs;
        epochs.push(epoch);
        epochs.drain(..epochs.len().saturating_sub(EPOCHS_KEPT));
    }

    /// The object and the release time that a name has, whether it is listed or not.
    pub(super) fn binding(&self, name: &Name) -> Option<(ObjectId, Option<u64>)> {
        let listed = self.catalogue.titles.get(name);
        listed
            .map(|title| (title.layout.object(), title.release_at))
            .or(self.reserved.get(name).copied())
    }

    /// The release time that a name has, unless it is bound to another object.
    fn release_time(&self, name: &Name, object: ObjectId) -> Result<Option<u64>, Rejection> {
        let banned_until =
            self.ledger.get(&Subject::Release(name.clone())).and_then(Account::until);
        match self.binding(name) {
            Some((bound, _)) if bound != object => {
                Err(Rejection::NameTaken { name: name.clone(), object: bound })
            }
            known => Ok(known.and_then(|(_, release_at)| release_at).max(banned_until)),
        }
    }

    fn publish(&mut self, name: Name, title: Title) -> Result<(), Rejection> {
        let release_at = title.release_at.or(self.release_time(&name, title.layout.object())?);
        self.list(name.clone(), title)?;
        Arc::make_mut(&mut self.reserved).remove(&name);
        self.edit_title(name)?.release_at = release_at;
        Ok(())
    }

    pub(super) fn reserve(
        &mut self,
        name: Name,
        object: ObjectId,
        at: Option<u64>,
    ) -> Result<(), Rejection> {
        let release_at = at.max(self.release_time(&name, object)?);
        if self.catalogue.titles.contains_key(&name) {
            self.edit_title(name)?.release_at = release_at;
        } else if self.reserved.len() < MAX_TITLES || self.reserved.contains_key(&name) {
            Arc::make_mut(&mut self.reserved).insert(name, (object, release_at));
        } else {
            return Err(Rejection::TooManyTitles);
        }
        Ok(())
    }

    fn list(&mut self, name: Name, title: Title) -> Result<(), Rejection> {
        let Catalogue { titles, .. } = &*self.catalogue;
        let title = match titles.get(&name) {
            Some(old) if old.layout.object() != title.layout.object() => {
                return Err(Rejection::NameTaken { name, object: old.layout.object() });
            }
            Some(old) if old.withdrawn => {
                Title { withdrawn: false, release_at: title.release_at, ..Title::clone(old) }
            }
            Some(_) => return Ok(()),
            None if titles.len() >= MAX_TITLES => return Err(Rejection::TooManyTitles),
            None if title.plan.channels.len() > MAX_CHANNELS => {
                return Err(Rejection::TooManyChannels(title.plan.channels.len()));
            }
            None => Title { number: titles.len() as u32, withdrawn: false, ..title },
        };
        self.edit().titles.insert(name, Arc::new(title));
        Ok(())
    }

    pub(super) fn edit_title(&mut self, name: Name) -> Result<&mut Title, Rejection> {
        let title = self.edit().titles.get_mut(&name).ok_or(Rejection::UnknownTitle(name))?;
        Ok(Arc::make_mut(title))
    }

    /// A key's settings never change while it is trusted, as sessions rest on those that they met.
    fn add_token_keys(&mut self, added: Vec<TokenKey>) -> Result<(), Rejection> {
        let mut keys = self.catalogue.token_keys.as_deref().cloned().unwrap_or_default();
        for key in added {
            let fingerprint = key.id();
            if *keys.entry(fingerprint).or_insert_with(|| key.clone()) != key {
                return Err(Rejection::TokenKeyDiffers(fingerprint));
            }
        }
        if keys.len() > MAX_TOKEN_KEYS {
            return Err(Rejection::TooManyTokenKeys);
        }
        self.edit().token_keys = Some(keys.into());
        Ok(())
    }

    fn remove_token_key(&mut self, key: Fingerprint) -> Result<(), Rejection> {
        let Some(keys) = &mut self.edit().token_keys else { return Ok(()) };
        if keys.keys().eq([&key]) {
            return Err(Rejection::LastTokenKey);
        }
        Arc::make_mut(keys).remove(&key);
        Ok(())
    }

    pub(super) fn mark(&mut self, marks: Vec<u64>) {
        let new = self.unmarked(marks);
        let marks = Arc::make_mut(&mut self.marks);
        marks.extend(new);
        marks.drain(..marks.len().saturating_sub(MAX_MARKS));
        self.sign_receipt();
    }

    fn revoke_unless_undone(&mut self, mut revocations: Vec<Revocation>) -> Result<(), Rejection> {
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
    fn unrevoke(&mut self, revocations: Vec<Revocation>) -> Result<(), Rejection> {
        let first_times = revocations.iter().filter(|it| it.undone == 0 && self.is_in_force(it));
        if self.undone.len() + first_times.count() > MAX_REVOKED {
            return Err(Rejection::TooManyUndone);
        }
        self.let_in(revocations);
        Ok(())
    }

    pub(super) fn let_in(&mut self, mut revocations: Vec<Revocation>) {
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

    pub(super) fn revoke(&mut self, mut consoles: Vec<ConsoleId>) -> Result<(), Rejection> {
        let revoked = &self.catalogue.revoked;
        consoles.retain(|console| !revoked.contains(console));
        if revoked.len() + consoles.len() > MAX_REVOKED {
            return Err(Rejection::TooManyRevoked);
        }
        for console in consoles {
            self.edit().revoked.insert_cow(console);
        }
        Ok(())
    }
}

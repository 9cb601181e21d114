//! What the log's entries do to the catalogue.

use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::type_config::alias::StoredMembershipOf;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Catalogue, Epoch, MAX_CHANNELS, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::token::{Fingerprint, MAX_TOKEN_KEYS, TokenKey};

use super::command::{Command, Outcome, Position, Revocation, UndoCounts};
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
    #[serde(default, skip_serializing_if = "has_none")]
    pub undone: UndoCounts,
    /// The operators' recorded changes that this log has, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub marks: Arc<Vec<u64>>,
}

fn has_none(undone: &UndoCounts) -> bool {
    undone.len() == 0
}

impl State {
    /// Fails, with nothing changed, if the entry holds a command that only a later build can read.
    pub fn apply(&mut self, entry: Entry) -> Result<Outcome, Malformed> {
        let done = match entry.payload {
            EntryPayload::Blank => Ok(()),
            EntryPayload::Membership(membership) => {
                self.set_members(entry.log_id, membership);
                Ok(())
            }
            EntryPayload::Normal(command) => self.execute(command.decode()?),
        };
        self.applied = Some(entry.log_id);
        Ok(done.map(|()| self.position()))
    }

    fn execute(&mut self, command: Command) -> Result<(), Rejection> {
        match command {
            Command::Epoch(era, epoch) => self.add_epoch(era, epoch),
            Command::Publish(name, title) => self.publish(name, title)?,
            Command::Withdraw(name) => self.edit_title(name)?.withdrawn = true,
            Command::Reschedule(name, at) => self.edit_title(name)?.release_at = Some(at),
            Command::SetNetwork(map) => self.edit().network = Some(map),
            Command::SeedNetwork(map) => _ = self.edit().network.get_or_insert(map),
            Command::Revoke(consoles) => self.revoke(consoles)?,
            Command::RevokeUnlessUndone(revocations) => self.revoke_unless_undone(revocations)?,
            Command::Unrevoke(revocations) => self.unrevoke(revocations)?,
            Command::SetIpv6Address(edge, address) => {
                let Catalogue { edges, ipv6_edges, .. } = self.edit();
                ipv6_edges.remove(&edge);
                ipv6_edges.extend(edges.get(&edge).and(address).map(|address| (edge, address)));
            }
            Command::Hold => self.edit().held = true,
            Command::Resume => self.edit().held = false,
            Command::Mark(marks) => self.mark(marks),
            Command::SeedTokenKeys(keys) => _ = self.edit().token_keys.get_or_insert(keys.into()),
            Command::AddTokenKeys(keys) => self.add_token_keys(keys)?,
            Command::RemoveTokenKey(key) => self.remove_token_key(key)?,
        }
        Ok(())
    }

    /// The position of the last applied entry.
    pub fn position(&self) -> Position {
        let last = self.catalogue.epochs.last();
        Position {
            index: self.applied.map_or(0, |id| id.index),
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

    /// Those of `marks` that this log lacks.
    pub fn unmarked(&self, marks: Vec<u64>) -> BTreeSet<u64> {
        let mut lacking = BTreeSet::from_iter(marks);
        self.marks.iter().for_each(|mark| _ = lacking.remove(mark));
        lacking
    }

    fn edit(&mut self) -> &mut Catalogue {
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
        if epoch.sequence != self.position().next_epoch {
            return;
        }
        self.era = era;
        let epochs = &mut self.edit().epochs;
        epochs.push(epoch);
        epochs.drain(..epochs.len().saturating_sub(EPOCHS_KEPT));
    }

    fn publish(&mut self, name: Name, title: Title) -> Result<(), Rejection> {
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

    fn edit_title(&mut self, name: Name) -> Result<&mut Title, Rejection> {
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

    fn mark(&mut self, marks: Vec<u64>) {
        let new = self.unmarked(marks);
        let marks = Arc::make_mut(&mut self.marks);
        marks.extend(new);
        marks.drain(..marks.len().saturating_sub(MAX_MARKS));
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

    fn unrevoke(&mut self, mut revocations: Vec<Revocation>) -> Result<(), Rejection> {
        revocations.retain(|revocation| {
            self.catalogue.revoked.contains(&revocation.console)
                && self.revocation(revocation.console.clone()) == *revocation
        });
        let first_times = revocations.iter().filter(|revocation| revocation.undone == 0).count();
        if self.undone.len() + first_times > MAX_REVOKED {
            return Err(Rejection::TooManyUndone);
        }
        for Revocation { console, undone } in revocations {
            self.edit().revoked.remove_cow(&console);
            self.undone.insert_cow(console, undone.saturating_add(1));
        }
        Ok(())
    }

    fn revoke(&mut self, mut consoles: Vec<ConsoleId>) -> Result<(), Rejection> {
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

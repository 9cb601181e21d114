//! What the log's entries do to the catalogue. Every command can be applied twice without harm.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::type_config::alias::StoredMembershipOf;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Catalogue, Epoch, MAX_CHANNELS, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::time::FleetTime;

use super::{Entry, LogId, Membership, Types};
use crate::Rejection;
use crate::clock::Era;

/// The most titles, withdrawn ones included. Each takes 256 of the 2^24 IPv4 SSM groups.
pub const MAX_TITLES: usize = 1 << 16;
/// The most revoked consoles, which bounds a snapshot.
pub const MAX_REVOKED: usize = 1 << 20;
/// The next epoch, the one in use, and the one before it for late repair.
const EPOCHS_KEPT: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Epoch(Era, Epoch),
    Publish(Name, Title),
    Withdraw(Name),
    Revoke(Vec<ConsoleId>),
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Epoch(_, epoch) => write!(f, "epoch {}", epoch.sequence),
            Self::Publish(name, _) => write!(f, "publish {name}"),
            Self::Withdraw(name) => write!(f, "withdraw {name}"),
            Self::Revoke(consoles) => write!(f, "revoke {} consoles", consoles.len()),
        }
    }
}

pub type Outcome = Result<Place, Rejection>;

/// Where a change fell in the log, and among the epochs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub index: u64,
    /// The first epoch that is committed after it.
    pub next_epoch: u64,
    /// When the last epoch before it starts.
    pub last_epoch_start: FleetTime,
}

/// The result of applying a prefix of the log. A snapshot is this, serialised, and is described by
/// the first two fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub applied: Option<LogId>,
    pub membership: StoredMembershipOf<Types>,
    /// Edges that were taken out. Their certificates are still valid, so they are refused by ID.
    pub removed: BTreeSet<EdgeId>,
    pub era: Era,
    pub catalogue: Arc<Catalogue>,
}

impl State {
    pub fn apply(&mut self, entry: Entry) -> Outcome {
        self.applied = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => self.set_members(membership),
            EntryPayload::Normal(Command::Epoch(era, epoch)) => self.add_epoch(era, epoch),
            EntryPayload::Normal(Command::Publish(name, title)) => self.publish(name, title)?,
            EntryPayload::Normal(Command::Withdraw(name)) => self.withdraw(name)?,
            EntryPayload::Normal(Command::Revoke(consoles)) => self.revoke(consoles)?,
        }
        Ok(self.place())
    }

    /// The place of the last applied entry.
    pub fn place(&self) -> Place {
        let last = self.catalogue.epochs.last();
        Place {
            index: self.applied.map_or(0, |id| id.index),
            next_epoch: last.map_or(1, |epoch| epoch.sequence + 1),
            last_epoch_start: last.map(|epoch| epoch.start).unwrap_or_default(),
        }
    }

    fn edit(&mut self) -> &mut Catalogue {
        Arc::make_mut(&mut self.catalogue)
    }

    fn set_members(&mut self, membership: Membership) {
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        let edges = membership.nodes().filter(|(node, _)| voters.contains(node));
        self.edit().edges = edges.map(|(node, addresses)| (node.edge, addresses.console)).collect();
        self.removed.extend(self.membership.nodes().map(|(node, _)| node.edge));
        self.removed.retain(|edge| membership.nodes().all(|(node, _)| node.edge != *edge));
        self.membership = StoredMembershipOf::<Types>::new(self.applied, membership);
    }

    fn add_epoch(&mut self, era: Era, epoch: Epoch) {
        // A proposal that timed out can be committed beside its retry. The first one stands.
        if epoch.sequence != self.place().next_epoch {
            return;
        }
        self.era = era;
        let epochs = &mut self.edit().epochs;
        epochs.push(epoch);
        epochs.drain(..epochs.len().saturating_sub(EPOCHS_KEPT));
    }

    fn publish(&mut self, name: Name, title: Title) -> Result<(), Rejection> {
        let Catalogue { titles, edges, .. } = &*self.catalogue;
        let title = match titles.get(&name) {
            Some(old) if old.layout.object() != title.layout.object() => {
                return Err(Rejection::NameTaken { name, object: old.layout.object() });
            }
            Some(old) if old.withdrawn => {
                Title { withdrawn: false, release_at: title.release_at, ..Title::clone(old) }
            }
            Some(_) => return Ok(()),
            None if titles.len() >= MAX_TITLES => return Err(Rejection::TooManyTitles),
            None if title.stripes.len() > MAX_CHANNELS => {
                return Err(Rejection::TooManyChannels(title.stripes.len()));
            }
            None => Title {
                number: titles.len() as u32,
                senders: edges.keys().copied().collect(),
                withdrawn: false,
                ..title
            },
        };
        self.edit().titles.insert(name, Arc::new(title));
        Ok(())
    }

    fn withdraw(&mut self, name: Name) -> Result<(), Rejection> {
        let title = self.edit().titles.get_mut(&name).ok_or(Rejection::UnknownTitle(name))?;
        Arc::make_mut(title).withdrawn = true;
        Ok(())
    }

    fn revoke(&mut self, mut consoles: Vec<ConsoleId>) -> Result<(), Rejection> {
        let revoked = &self.catalogue.revoked;
        consoles.retain(|console| !revoked.contains(console));
        if revoked.len() + consoles.len() > MAX_REVOKED {
            return Err(Rejection::TooManyRevoked);
        }
        if !consoles.is_empty() {
            Arc::make_mut(&mut self.edit().revoked).extend(consoles);
        }
        Ok(())
    }
}

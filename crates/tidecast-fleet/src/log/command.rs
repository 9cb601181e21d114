//! The commands that the log's entries hold.
//!
//! An entry keeps its command as the bytes that were proposed, so every build stores and forwards
//! the same log. An edge that can't read all of a committed command stops instead of skipping it.
//! To keep that rare, the leader refuses a command that an edge which is up says it can't read.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use immutable_chunkmap::map::MapS;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Epoch, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::time::FleetTime;
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};

use crate::clock::Era;
use crate::codec::{self, Malformed};
use crate::error::Rejection;

/// Every command can be applied twice without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Epoch(Era, Epoch),
    Publish(Name, Title),
    Withdraw(Name),
    Revoke(Vec<ConsoleId>),
    /// Revokes consoles, except those whose revocation has been undone since it was made.
    RevokeUnlessUndone(Vec<Revocation>),
    /// Undoes exactly these revocations, so that a late repeat can't undo a newer one.
    Unrevoke(Vec<Revocation>),
    /// Gives an edge an IPv6 address for consoles beside its own, or takes it away.
    SetIpv6Address(EdgeId, Option<SocketAddr>),
    /// Keeps every console out, because the log was restored and may lack changes.
    Hold,
    Resume,
    /// Notes that the log has the changes that an operator's record lists under these numbers.
    Mark(Vec<u64>),
    /// Sets a title's release time, in seconds since 1970.
    Reschedule(Name, u64),
    SetNetwork(Arc<NetworkMap>),
    /// Sets the map only if there is none, so that it can't undo an operator's.
    SeedNetwork(Arc<NetworkMap>),
    /// Sets the token keys only if the log has never had any.
    SeedTokenKeys(TokenKeys),
    AddTokenKeys(Vec<TokenKey>),
    RemoveTokenKey(Fingerprint),
}

impl Command {
    pub fn encode(&self) -> EncodedCommand {
        EncodedCommand(codec::encode(self).into())
    }
}

/// How many of a console's revocations have been undone, if any has. A count never falls.
pub type UndoCounts = MapS<ConsoleId, u32>;

/// One revocation of a console. Its count tells it from the same console's earlier and later ones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    /// The console.
    pub console: ConsoleId,
    /// How many of the console's revocations had been undone before this one.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub undone: u32,
}

impl Revocation {
    /// The revocation that a console is under, or that its next one will be, by these counts of undos.
    pub(crate) fn under(undone: &UndoCounts, console: ConsoleId) -> Self {
        Self { undone: undone.get(&console).copied().unwrap_or(0), console }
    }
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

pub type Outcome = Result<Position, Rejection>;

/// Where a change fell in the log, and among the epochs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    /// The first epoch that is committed after it.
    pub next_epoch: u64,
    /// When the last epoch before it starts.
    pub last_epoch_start: FleetTime,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedCommand(pub Bytes);

impl EncodedCommand {
    pub fn decode(&self) -> Result<Command, Malformed> {
        codec::decode_exactly(&self.0)
    }
}

// The bytes may hold a secret.
impl fmt::Debug for EncodedCommand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a command of {} bytes", self.0.len())
    }
}

impl fmt::Display for EncodedCommand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

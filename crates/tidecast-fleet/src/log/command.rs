//! The commands that the log's entries hold.
//!
//! An entry keeps its command as the bytes that were proposed, so every build stores and forwards
//! the same log. An edge that can't read all of a committed command stops instead of skipping it.
//! To keep that rare, the leader refuses a command that an edge which is up says it can't read.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use immutable_chunkmap::map::MapS;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Epoch, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::receipt::{Receipt, ReceiptKey};
use tidecast_wire::time::FleetTime;
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};

use super::fact::Fact;
use super::records::Showing;
use crate::clock::Era;
use crate::codec::{self, Malformed};
use crate::error::Rejection;

/// Every command can be applied twice without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Epoch(Era, Epoch),
    /// Operators' edits, of which all are made or none.
    Stamped(Vec<(Stamp, Edit)>),
    /// Passes on the revocations of another history, except those that this one has undone.
    RevokeUnlessUndone(Vec<Revocation>),
    /// Gives an edge an IPv6 address for consoles beside its own, or takes it away.
    SetIpv6Address(EdgeId, Option<SocketAddr>),
    /// Keeps every console out, because the log may lack changes.
    HoldFor(HoldReason),
    /// The same, if the log lacks any of these marks.
    HoldUnlessMarked(Vec<u64>),
    /// The same, if the receipt is the fleet's own and the log lacks its mark.
    HoldForReceipt(Receipt),
    /// Notes that the log has the changes that an operator's record lists under these numbers.
    Mark(Vec<u64>),
    /// Sets the map only if there is none, so that it can't undo an operator's.
    SeedNetwork(Arc<NetworkMap>),
    /// Sets the token keys only if the log has never had any.
    SeedTokenKeys(TokenKeys),
    /// Sets the key that signs receipts only if there is none.
    SeedReceiptKey(ReceiptKey),

    /// Only the logs of 0.3 hold these.
    Edits(Vec<(Seen, Edit)>),

    // Only the logs of 0.1 and 0.2 hold the rest, which have no guard.
    Publish(Name, Title),
    Withdraw(Name),
    Reschedule(Name, u64),
    Revoke(Vec<ConsoleId>),
    Unrevoke(Vec<Revocation>),
    SetNetwork(Arc<NetworkMap>),
    AddTokenKeys(Vec<TokenKey>),
    RemoveTokenKey(Fingerprint),
    Hold,
    Resume,
}

/// The index of a log entry that was committed before a command sent its edit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Seen(pub u64);

/// What a command knew when it sent an edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// The edit fails if it would undo one that came after this.
    pub seen: Seen,
    /// The number under which a record lists the edit. The log takes it in the same entry, and only once.
    pub mark: Option<u64>,
    /// An edit that has a mark lifts only the bans that have these.
    pub undoes: BTreeSet<u64>,
}

/// For an edit that is in no record.
impl From<Seen> for Stamp {
    fn from(seen: Seen) -> Self {
        Self { seen, ..Self::default() }
    }
}

/// A change that an operator makes to the catalogue. Times are in seconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// Lists a title, which sets its number. If the name has this object already, that title stands, and
    /// comes back if it was withdrawn. It keeps its release time unless this one has another.
    Publish(Name, Title),
    /// Binds a name to an object, with a release time no earlier than this. Only 0.3 made these.
    Reserve(Name, ObjectId, Option<u64>),
    /// Takes a title down. Its name stays bound to its object.
    Withdraw(Name),
    /// Sets the release time of a title that is not withdrawn.
    Reschedule(Name, u64),
    /// Gives consoles no further key.
    Revoke(Vec<ConsoleId>),
    /// Undoes exactly these revocations.
    Unrevoke(Vec<Revocation>),
    /// Replaces the map of the provider's network.
    SetNetwork(Arc<NetworkMap>),
    /// Trusts these token keys too: all of them, or none if one is refused.
    AddTokenKeys(Vec<TokenKey>),
    /// Stops trusting a token key.
    RemoveTokenKey(Fingerprint),
    /// Takes back what a record says of changes that the log has lost. No other edit overtakes it.
    Restore(Vec<Fact>),
    /// Tells a held fleet whose records it has been given.
    Show(Showing),
    /// Lets a fleet that is held serve consoles.
    Resume,
}

/// Why a fleet serves no console until its operator says, from the weakest sign of a loss to the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// Most edges can't vouch that their disks are not from backups.
    LongOutage,
    /// Most edges have come back without the disks that they had.
    #[default]
    LostDisks,
    /// An operator's record, an edge or a console knows of a change that the log lacks.
    LostChanges,
}

impl fmt::Display for HoldReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::LongOutage => {
                "most of its edges' machines have restarted, or were down for longer than \
                 `max_outage`, or lost their disks, so its log may be from a backup"
            }
            Self::LostDisks => "most of its edges lost their disks, so its log may be out of date",
            Self::LostChanges => "it has lost changes that it had confirmed",
        })
    }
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
    /// Its entry.
    pub index: u64,
    /// Whether every edge that may be current had applied it when it was confirmed.
    pub is_everywhere: bool,
    /// Every epoch that is committed after it has this number or a higher one.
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

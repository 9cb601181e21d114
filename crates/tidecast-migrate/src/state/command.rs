//! The commands that the log's entries hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use immutable_chunkmap::map::MapS;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::{ConsoleId, Name, ObjectId};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};

use super::catalogue::Epoch;
use super::fact::Fact;
use super::receipt::{Receipt, ReceiptKey};

/// Every command can be applied twice without harm.
#[derive(Clone, Debug, Deserialize)]
pub enum Command {
    Epoch(IgnoredAny, Epoch),
    /// Operators' edits, of which all are made or none.
    Stamped(Vec<(Stamp, Edit)>),
    /// Passes on the revocations of another history, except those that this one has undone.
    RevokeUnlessUndone(Vec<Revocation>),
    /// Gives an edge an IPv6 address for consoles beside its own, or takes it away.
    SetIpv6Address(IgnoredAny, IgnoredAny),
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
    Publish(Name, Box<Title>),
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(transparent)]
pub struct Seen(pub u64);

/// What a command knew when it sent an edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Stamp {
    /// The edit fails if it would undo one that came after this.
    pub seen: Seen,
    /// The number under which a record lists the edit. The log takes it in the same entry, and only once.
    pub mark: Option<u64>,
    /// An edit that has a mark lifts only the bans that have these.
    pub undoes: BTreeSet<u64>,
}

/// A change that an operator makes to the catalogue. Times are in seconds since 1970.
#[derive(Clone, Debug, Deserialize)]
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
    Show(IgnoredAny),
    /// Lets a fleet that is held serve consoles.
    Resume,
}

/// Why a fleet serves no console until its operator says, from the weakest sign of a loss to the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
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

/// How many of a console's revocations have been undone, if any has. A count never falls.
pub type UndoCounts = MapS<ConsoleId, u32>;

/// One revocation of a console. Its count tells it from the same console's earlier and later ones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Revocation {
    /// The console.
    pub console: ConsoleId,
    /// How many of the console's revocations had been undone before this one.
    #[serde(default)]
    pub undone: u32,
}

impl Revocation {
    /// The revocation that a console is under, or that its next one will be, by these counts of undos.
    pub(crate) fn under(undone: &UndoCounts, console: ConsoleId) -> Self {
        Self { undone: undone.get(&console).copied().unwrap_or(0), console }
    }
}

//! What can go wrong, and whose fault it is.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::MAX_CHANNELS;
use tidecast_wire::ids::{EdgeId, Name, ObjectId};
use tidecast_wire::token::{Fingerprint, MAX_TOKEN_KEYS};

use crate::codec::Malformed;
use crate::format::Format;
use crate::limits::{MAX_BRANCHES, MAX_REVOKED, MAX_TITLES};

/// Why a call on the fleet failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The change may still take effect. Every change can safely be asked for again, of any edge.
    #[error("this edge can't reach a majority of the fleet, so the change is not confirmed")]
    NoQuorum,
    /// The fleet agreed that the change can't be made.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The change must wait for an upgrade of the fleet.
    #[error(transparent)]
    OldFormat(#[from] OldFormat),
    /// The fleet won't go on without some of its voters, for this reason.
    #[error("{0}")]
    CantGoOn(String),
    /// An edge is told nothing once it is removed, so it could not confirm that.
    #[error("an edge can't remove itself, so another must be asked")]
    OwnRemoval,
    /// A write to the local copy has failed or hangs, for this reason.
    #[error("{0}")]
    NotSynced(String),
    /// The history has outgrown the memory of this edge, which has room for so many revoked consoles.
    #[error(
        "the limit on this edge's memory leaves room for {0} revoked consoles, and the fleet's \
         history needs more. Raise the limit"
    )]
    NoRoom(usize),
    /// There is no working connection to an edge.
    #[error("edge {0} does not answer")]
    Unreachable(EdgeId),
    /// The network has said that nothing listens at an edge's address, or that there is no way there.
    #[error("edge {0} can't be reached: {1}")]
    NotRunning(EdgeId, std::io::Error),
    /// The handshake found no version of the protocol that both ends speak.
    #[error("edge {0} runs another major version of Tidecast, so one of the two needs an upgrade")]
    Version(EdgeId),
    /// A certificate is revoked or has expired.
    #[error("{0}")]
    ShutOut(String),
    /// A connection failed, or its handshake did.
    #[error("the connection failed: {0}")]
    Connection(#[from] quinn::ConnectionError),
    /// A stream ended in the middle of a message.
    #[error("the stream broke off: {0}")]
    Stream(#[source] io::Error),
    /// A message is over its limit.
    #[error("a message has {length} bytes, and the limit is {limit}")]
    TooLarge {
        /// Its size.
        length: usize,
        /// The most that the receiver takes.
        limit: usize,
    },
    /// A message is not what the protocol calls for.
    #[error("a message is malformed: {0}")]
    Malformed(#[from] Malformed),
    /// An address can't be bound or dialled.
    #[error("can't use the address {address}: {source}")]
    Address {
        /// The address.
        address: SocketAddr,
        /// The cause.
        source: io::Error,
    },
    /// The local copy of the history can't be used.
    #[error("can't use the copy of the fleet's history {}: {cause}", path.display())]
    Disk {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// The certificates or keys can't be used.
    #[error(transparent)]
    Credentials(#[from] tidecast_trust::Error),
    /// The fleet's threads or its archive's client did not start.
    #[error("can't join the fleet: {0}")]
    Start(String),
}

/// Why the fleet turned a change down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// A name never changes its bytes.
    #[error("{name:?} already names the object {object}, and a name never changes its bytes", name = name.as_str())]
    NameTaken {
        /// The name.
        name: Name,
        /// The object that it names.
        object: ObjectId,
    },
    /// A later command has edited the same thing, which this names.
    #[error(
        "another command has changed {0} since this one began, so this one was not carried out"
    )]
    Overtaken(String),
    /// Nothing was ever published under the name.
    #[error("no title is named {:?}", .0.as_str())]
    UnknownTitle(Name),
    /// A withdrawn title keeps its release time until it is published again.
    #[error("{:?} is withdrawn: publish it again, with its release time", .0.as_str())]
    Withdrawn(Name),
    /// Another title, which this names, has some of the title's multicast groups.
    #[error(
        "{:?} has taken its multicast groups. A new title gets others if you run this again. A withdrawn one keeps its groups, so withdraw that title or use a new name",
        .0.as_str()
    )]
    GroupsTaken(Name),
    /// The title has too many channels.
    #[error("a title can have {MAX_CHANNELS} channels, and this one has {0}")]
    TooManyChannels(usize),
    /// The catalogue is full.
    #[error("the fleet has published {MAX_TITLES} titles, which is the limit")]
    TooManyTitles,
    /// The list of revoked consoles is full.
    #[error("the fleet can hold {MAX_REVOKED} revoked consoles, and these would pass that")]
    TooManyRevoked,
    /// The list of token keys is full.
    #[error("a fleet can trust {MAX_TOKEN_KEYS} token keys, and these would pass that")]
    TooManyTokenKeys,
    /// The key is trusted already, for something else.
    #[error("the fleet trusts the token key {0} with other settings: remove it first")]
    TokenKeyDiffers(Fingerprint),
    /// No console could be served without the key.
    #[error(
        "that is the fleet's only token key: add another first, and wait until that is confirmed"
    )]
    LastTokenKey,
    /// The ID was an edge's that has been removed, and whose certificate still names it.
    #[error("edge {0} was removed from the fleet, and a new edge needs a new ID")]
    EdgeRemoved(EdgeId),
    /// Removing the edge would stop the fleet.
    #[error("without edge {0}, too few edges would be up to make a majority")]
    NeededForQuorum(EdgeId),
    /// An edge with other addresses has the ID, as when two operators add an edge at once.
    #[error("the fleet already has an edge {0}, at {1}")]
    EdgeTaken(EdgeId, SocketAddr),
    /// A title can't have a branch's name.
    #[error("{:?} is a branch", .0.as_str())]
    IsABranch(Name),
    /// Nor can a branch have a title's, or one that leaves no room for that of its preview.
    #[error("a branch can't be named {:?}: that is a title's or a part's name, or has over 110 bytes", .0.as_str())]
    NoNameForBranch(Name),
    /// Gateways rely on a single file's name never changing its bytes.
    #[error("{:?} is a single file, and a branch can only name a folder's build", .0.as_str())]
    NotABuild(Name),
    /// The list of branches is full.
    #[error("the fleet has {MAX_BRANCHES} branches, which is the limit")]
    TooManyBranches,
    /// A title of a lost history has no name to return to.
    #[error(transparent)]
    Stranded(StrandedTitle),
    /// Any other reason, such as that an edge has no room for the edit. Every format can hold this one.
    #[error("{0}")]
    #[serde(rename = "NoRoom")]
    InWords(String),
}

/// A publish that was confirmed once, and can't return.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "{name}, with the hash {object}, was published in a history that the fleet has lost. It can't return, as {cause}"
)]
pub struct StrandedTitle {
    /// Its name.
    pub name: Name,
    /// Its bytes.
    pub object: ObjectId,
    /// What has its name now, in words.
    pub cause: String,
}

/// The fleet's history has yet to reach the format that something needs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct OldFormat {
    /// That format.
    pub needed: Format,
    /// The edges that have not shown that they can read it. With none, the fleet waits only for its archive.
    pub edges: Vec<EdgeId>,
}

impl fmt::Display for OldFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this needs format {} of the fleet's history, which begins ", self.needed)?;
        if self.edges.is_empty() {
            return write!(f, "once the leader hears every edge and can write to the archive");
        }
        let edges = edge_list(&self.edges);
        write!(
            f,
            "once every edge can read it. Upgrade and start {edges}, or remove any that is gone"
        )
    }
}

/// Names edges for the operator.
pub(crate) fn edge_list(edges: &[EdgeId]) -> String {
    edges.iter().map(|edge| format!("edge {edge}")).collect::<Vec<_>>().join(", ")
}

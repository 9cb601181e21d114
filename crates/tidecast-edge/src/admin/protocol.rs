//! What admin commands and edges say to each other: one call and its answer on each stream.
//!
//! Calls and fields go by name, and either side skips a field that it doesn't know. So that this
//! stays possible, every call and answer is a struct, and a new field must have a default.
//! `docs/internals/admin-calls.md` has the layouts.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_fleet::Revocation;
use tidecast_trust::{KeyAndCertificate, Peer};
use tidecast_wire::ids::{BlockIndex, ConsoleId, EdgeId, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};

use super::{EdgeReport, LinkStatus, TitleStatus};

/// Every call is safe to repeat. Each comment names the `T` of its [`Answer`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// [`Done`], if the edge is in touch with a leader.
    Ready {},
    /// [`Report`].
    Report {
        /// Whether to list the links too.
        #[serde(default)]
        links: bool,
        /// The revoked certificates that the operator's folder knows of, in PEM, for the edge to learn.
        #[serde(default)]
        revoked: String,
    },
    /// [`Prepared`].
    Prepare { name: Name, length: u64, channels: Option<u32> },
    /// `CopyState`, again at each change. The edge fills or checks the object, and keeps it until
    /// the stream ends or the log lists the name.
    Hold { name: Name, layout: Layout },
    /// [`Done`], once these runs of blocks, which follow the call, are written.
    Upload { layout: Layout, runs: Vec<Range<BlockIndex>> },
    /// [`Listed`].
    Publish { name: Name, layout: Layout, options: PublishOptions },
    /// [`TitleStatus`].
    Reschedule { name: Name, release_at: u64 },
    /// [`Done`].
    Withdraw { name: Name },
    /// [`Revoked`].
    Revoke { consoles: Vec<ConsoleId> },
    /// [`Done`], once the log has them. A long list ends with [`Self::Revoke`].
    RevokePart { consoles: Vec<ConsoleId> },
    /// [`Revocations`]: the next of them in order of identity, or none at the end.
    Revocations { after: Option<ConsoleId> },
    /// [`Done`].
    Unrevoke { revocations: Vec<Revocation> },
    /// [`Done`].
    Mark { marks: Vec<u64> },
    /// [`Unmarked`].
    Unmarked { marks: Vec<u64> },
    /// [`Done`].
    Resume {},
    /// [`Locked`]. The edge gives its maintenance lock to nobody else until the stream ends.
    Lock {},
    /// [`Done`].
    Drain {},
    /// [`Done`].
    AddEdge { peer: Peer },
    /// [`Done`].
    RemoveEdge { edge: EdgeId },
    /// [`Done`], once the fleet has a leader.
    ContinueWithout { edges: Vec<EdgeId> },
    /// [`Network`].
    Network {},
    /// [`Done`].
    SetNetwork { map: Arc<NetworkMap> },
    /// [`TrustedKeys`].
    TokenKeys {},
    /// [`Done`].
    AddTokenKeys { keys: Vec<TokenKey> },
    /// [`Done`].
    RemoveTokenKey { key: Fingerprint },
    /// [`Done`], once the edge has synced these and shows them.
    InstallCertificate { new: KeyAndCertificate },
}

impl Request {
    /// Whether a majority must first say that the caller's certificate is not revoked. The others
    /// change nothing in the log and must work in an outage, or are checked when they leave a queue.
    pub fn needs_confirmed_caller(&self) -> bool {
        !matches!(
            self,
            Self::Ready {}
                | Self::Report { .. }
                | Self::Network {}
                | Self::TokenKeys {}
                | Self::Prepare { .. }
                | Self::Hold { .. }
                | Self::Upload { .. }
                | Self::Lock {}
                | Self::Drain {}
                | Self::ContinueWithout { .. }
                | Self::InstallCertificate { .. }
                | Self::Revoke { .. }
                | Self::RevokePart { .. }
        )
    }
}

pub(super) type Answer<T> = Result<T, Failure>;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Failure {
    /// The edge was not reached. The client makes this one; edges never send it.
    #[error("{0}")]
    Silent(String),
    /// Another edge, or this one later, may do better.
    #[error("{0}")]
    NotNow(String),
    /// The two builds don't understand each other. Another edge may.
    #[error("{0}")]
    Incompatible(String),
    /// Asking again won't help.
    #[error("{0}")]
    Refused(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Done {}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Report {
    pub edge: EdgeReport,
    pub titles: Vec<TitleStatus>,
    #[serde(default)]
    pub links: Vec<LinkStatus>,
    /// The revoked certificates that the edge has on disk, in PEM.
    #[serde(default)]
    pub revoked: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Network {
    pub map: Arc<NetworkMap>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TrustedKeys {
    pub keys: TokenKeys,
}

/// What a publish needs to know before it reads the file.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Prepared {
    pub block_log2: u8,
    /// The edges, a majority of which must store the object.
    pub edges: Vec<EdgeId>,
    /// The title, if the name has been published before.
    pub existing: Option<TitleStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Listed {
    pub title: TitleStatus,
    /// The edges once the log had the title. They may differ from those in [`Prepared`].
    pub edges: Vec<EdgeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Revoked {
    /// The first key epoch that locks the consoles out.
    pub epoch: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Revocations {
    pub revocations: Vec<Revocation>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Unmarked {
    pub marks: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Locked {
    /// The edges, a majority of which must give their locks.
    pub voters: Vec<EdgeId>,
}

/// The operator's choices for a title.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishOptions {
    /// The most channels that it may have.
    pub channels: Option<u32>,
    /// Seconds since 1970 before which consoles are told to come back. Without it, a title that is
    /// already published keeps the time that it has.
    pub release_at: Option<u64>,
}

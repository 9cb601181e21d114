//! What admin commands and edges say to each other: one request and its answer on each stream.

use serde::{Deserialize, Serialize};
use tidecast_trust::Peer;
use tidecast_wire::ids::{BlockIndex, ConsoleId, EdgeId, Name};
use tidecast_wire::layout::Layout;

/// Every request is safe to repeat. Each comment names the `T` of its [`Answer`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// `()`, if the edge is in touch with a leader.
    Ready,
    /// `(EdgeReport, Vec<TitleStatus>)`.
    Report,
    /// [`FleetView`].
    FleetView { name: Name, length: u64, channels: Option<u32> },
    /// `Holding`, again at each change. The edge fills the object, and keeps it until the stream
    /// ends or the log lists the name.
    Hold { name: Name, layout: Layout },
    /// `()`, once the blocks that follow the request are written.
    Upload { layout: Layout, first: BlockIndex },
    /// `TitleStatus`.
    Publish { name: Name, layout: Layout, options: PublishOptions },
    /// `()`.
    Withdraw(Name),
    /// `u64`: the first epoch that locks them out.
    Revoke(Vec<ConsoleId>),
    /// `()`.
    Drain,
    /// `()`.
    AddEdge(Peer),
    /// `()`.
    RemoveEdge(EdgeId),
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
    /// Asking again won't help.
    #[error("{0}")]
    Refused(String),
}

/// What a publish needs to know before it reads the file.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct FleetView {
    pub block_log2: u8,
    /// The edges, a majority of which must store the object.
    pub edges: Vec<EdgeId>,
    /// What the name stands for already.
    pub published: Option<Layout>,
    /// Whether it is published and not withdrawn.
    pub live: bool,
}

/// The operator's choices for a title.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishOptions {
    /// The most channels that it may have.
    pub channels: Option<u32>,
    /// Seconds since 1970 before which consoles are told to come back.
    pub release_at: Option<u64>,
}

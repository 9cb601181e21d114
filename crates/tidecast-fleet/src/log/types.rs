//! The log's members and entries, as openraft knows them.

use std::fmt;
use std::net::SocketAddr;

use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use tidecast_trust::Peer;
use tidecast_wire::ids::EdgeId;

use super::command::{EncodedCommand, Outcome};

openraft::declare_raft_types!(pub Types: D = EncodedCommand, R = Outcome, NodeId = NodeId, Node = Addresses);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<NodeId, Addresses>;

/// A random number that is drawn when a log file is created.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct DiskId(pub u64);

/// A fleet is named after the disk that founded it.
pub type FleetId = DiskId;

/// A member of the log. An edge that comes back with an empty disk is a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId {
    pub edge: EdgeId,
    pub disk: DiskId,
}

/// Whom a vote is for that only raises the term.
pub const NOBODY: NodeId = NodeId { edge: EdgeId(0), disk: DiskId(0) };

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:016x}", self.edge, self.disk.0)
    }
}

/// Where an edge is, as the log records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    pub peer: SocketAddr,
    pub console: SocketAddr,
}

impl From<&Peer> for Addresses {
    fn from(peer: &Peer) -> Self {
        Self { peer: peer.peer_address, console: peer.console_address }
    }
}

/// Where the edges of a membership take connections from each other.
pub fn peer_addresses(membership: &Membership) -> impl Iterator<Item = (EdgeId, SocketAddr)> {
    membership.nodes().map(|(node, addresses)| (node.edge, addresses.peer))
}

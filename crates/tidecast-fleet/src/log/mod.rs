//! The replicated log: openraft's types, storage, state machine and network.

pub mod applied;
pub mod command;
pub mod contents;
pub mod disk;
pub mod machine;
pub mod network;
pub mod snapshot;
pub mod state;
pub mod store;
mod version_1;

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use openraft::SnapshotPolicy;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use tidecast_trust::Peer;
use tidecast_wire::ids::EdgeId;

use self::command::EncodedCommand;
use self::state::Outcome;

openraft::declare_raft_types!(pub Types: D = EncodedCommand, R = Outcome, NodeId = NodeId, Node = Addresses);

pub type Raft = openraft::Raft<Types, machine::Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<NodeId, Addresses>;

/// Entries between snapshots. An idle fleet adds one for each epoch.
pub const SNAPSHOT_EVERY: u64 = 256;
/// How long an edge that has heard the leader votes for no other. A leader is sure of its place only
/// this long after it sent what a majority has answered: the edge that campaigns may have heard less.
pub const LEADER_LEASE: Duration = Duration::from_millis(600);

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

pub fn raft_config() -> openraft::Config {
    openraft::Config {
        cluster_name: "tidecast".into(),
        heartbeat_interval: 150,
        // A follower waits out the leader's lease, which is the maximum, and then its timeout: 0.9 to 1.2 s.
        election_timeout_min: 300,
        election_timeout_max: LEADER_LEASE.as_millis() as u64,
        enable_pre_vote: Some(true),
        // Recovery turns elections on. Until then this edge may have forgotten its votes.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        backoff: Some("50ms 100ms ...100ms".into()),
        max_payload_entries: 32,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_EVERY),
        max_in_snapshot_log_to_keep: 64,
        install_snapshot_timeout: network::TRANSFER_TIMEOUT.as_millis() as u64,
        ..Default::default()
    }
}

//! Raft's own types, with the names under which the logs store their fields.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::Deserialize;
use tidecast_wire::ids::EdgeId;

/// A member of the log. An edge that came back with an empty disk was a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct NodeId {
    pub edge: EdgeId,
    disk: u64,
}

/// An entry's place. The log that ends with the greater one is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct LogId {
    leader_id: LeaderId,
    pub index: u64,
}

impl LogId {
    pub fn term(self) -> u64 {
        self.leader_id.term
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct LeaderId {
    term: u64,
    node_id: NodeId,
}

#[derive(Deserialize)]
pub struct Entry<C> {
    pub log_id: LogId,
    pub payload: Payload<C>,
}

#[derive(Deserialize)]
pub enum Payload<C> {
    Blank,
    Normal(C),
    Membership(Membership),
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Membership {
    /// The voters, of which there are two sets during a change.
    pub configs: Vec<BTreeSet<NodeId>>,
    pub nodes: BTreeMap<NodeId, Addresses>,
}

#[derive(Deserialize)]
pub struct StoredMembership {
    #[serde(rename = "log_id")]
    _since: Option<LogId>,
    pub membership: Membership,
}

#[derive(Clone, Debug, Deserialize)]
#[expect(dead_code, reason = "format version 1 can't skip a field")]
pub struct Addresses {
    peer: SocketAddr,
    console: SocketAddr,
}

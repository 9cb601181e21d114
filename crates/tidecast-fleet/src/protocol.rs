//! What edges ask each other on control connections.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tokio::time::timeout;

use crate::log::command::EncodedCommand;
use crate::log::types::{Addresses, DiskId, FleetId, Types, Vote};
use crate::transport::mesh::Mesh;

/// How long a question to every edge waits for the slowest.
pub const POLL_TIMEOUT: Duration = Duration::from_millis(500);

/// Each is answered with a `Result<T, Unavailable>`, whose `T` is named here.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// What the edge holds: `Report`.
    Report,
    /// What time it is: `Reading`.
    Clock,
    /// Of the leader, how far the log is committed and what time it is: `QuorumRead`.
    Read(FleetId),
    /// Of the leader, a change: `Outcome`.
    Change(FleetId, Change),
    /// The disk that answers, and openraft's own reply.
    Raft { fleet: FleetId, to: DiskId, call: RaftCall },
    /// Whether it has revocations queued: `bool`.
    Revoking,
    /// Whether its build can read a command: `bool`.
    Understands(EncodedCommand),
    /// Whether its disk lacks the room for an entry of so many bytes.
    TooFullFor(usize),
    /// The operator's order to stop waiting for these edges. Whether the edge goes on because of it: `bool`.
    ContinueWithout(Vec<EdgeId>),
    /// The caller's revocation lists in PEM. The edge's own, with those merged in: `String`.
    RevokedCertificates(String),
    /// The caller has a new certificate. `()`, once the edge has connected to it again.
    Redial,
    /// `()`, once the edge has applied the entry at this index.
    Applied(u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Command(EncodedCommand),
    AddEdge(EdgeId, Addresses),
    /// Gives an edge new addresses.
    MoveEdge(EdgeId, Addresses),
    RemoveEdge(EdgeId),
}

#[derive(Serialize, Deserialize)]
pub enum RaftCall {
    Append(AppendEntriesRequest<Types>),
    Snapshot(Vote, Bytes),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
}

impl RaftCall {
    /// The vote under which the caller leads or campaigns.
    pub fn vote(&self) -> &Vote {
        match self {
            Self::Append(request) => &request.vote,
            Self::Snapshot(vote, _) => vote,
            Self::PreVote(request) | Self::Vote(request) => &request.vote,
            Self::Transfer(request) => request.from_leader(),
        }
    }
}

/// Why there is no answer, for now.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Unavailable {
    #[error("the edge did not answer in time")]
    Silent,
    #[error("the edge has another disk now")]
    OtherDisk(DiskId),
    #[error("the edge's log is another fleet's")]
    OtherFleet,
    #[error("the caller is not the member that it claims to be")]
    Stranger,
    #[error("the edge may have forgotten its votes or its log")]
    Recovering,
    #[error("the edge does not lead a quorum")]
    NotLeading,
    #[error("the edge does not know the fleet's time")]
    NoTime,
    #[error("the edge's log has stopped")]
    Stopped,
    #[error("the edge holds changes that the fleet's log contradicts")]
    Contradicted,
}

pub fn stopped<E>(_: E) -> Unavailable {
    Unavailable::Stopped
}

/// Asks one edge. No answer is returned after `limit`, even if this edge was paused while it waited.
pub async fn ask<T: DeserializeOwned>(
    mesh: &Mesh,
    edge: EdgeId,
    request: &Request,
    limit: Duration,
) -> Result<T, Unavailable> {
    let deadline = tidecast_net::now() + limit;
    match timeout(limit, mesh.call(edge, request)).await {
        Ok(Ok(reply)) if tidecast_net::now() <= deadline => reply,
        _ => Err(Unavailable::Silent),
    }
}

/// Asks every edge that is up, and returns the answers with who gave each, and when.
pub async fn poll<T: DeserializeOwned>(mesh: &Mesh, request: &Request) -> Vec<(EdgeId, T, Time)> {
    let answers = mesh.reachable().into_iter().map(async |edge| {
        let answer = ask(mesh, edge, request, POLL_TIMEOUT).await.ok()?;
        Some((edge, answer, tidecast_net::now()))
    });
    join_all(answers).await.into_iter().flatten().collect()
}

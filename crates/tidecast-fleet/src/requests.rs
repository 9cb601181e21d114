//! What edges ask each other on control connections, and how this edge answers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::raft::{SnapshotResponse, StreamAppendError, StreamAppendResult};
use quinn::SendStream;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::leader::{self, Change};
use crate::log::command::EncodedCommand;
use crate::log::contents::Write;
use crate::log::network::RaftCall;
use crate::log::{DiskId, FleetId, Types, snapshot};
use crate::node::Node;
use crate::transport::{Call, Mesh};
use crate::{Error, reads, recovery, revocations, rpc};

/// The largest request: a snapshot of a full catalogue.
const MAX_REQUEST: usize = 512 << 20;
/// How long a question to every edge waits for the slowest.
const POLL_TIMEOUT: Duration = Duration::from_millis(500);

/// Each is answered with a `Result<T, Refusal>`, whose `T` is named here.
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
}

/// Why there is no answer, for now.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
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
}

/// Asks one edge. No answer is returned after `limit`, even if this edge was paused while it waited.
pub async fn ask<T: DeserializeOwned>(
    mesh: &Mesh,
    edge: EdgeId,
    request: &Request,
    limit: Duration,
) -> Result<T, Refusal> {
    let deadline = tidecast_net::now() + limit;
    match timeout(limit, mesh.call(edge, request)).await {
        Ok(Ok(reply)) if tidecast_net::now() <= deadline => reply,
        _ => Err(Refusal::Silent),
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

/// Answers other edges. QUIC's limit on open streams bounds the tasks.
pub async fn serve(node: Arc<Node>, mut calls: mpsc::Receiver<Call>) {
    while let Some(call) = calls.recv().await {
        if node.applied.state.borrow().removed.contains(&call.from) {
            continue;
        }
        let node = node.clone();
        tokio::spawn(async move {
            let from = call.from;
            if let Err(error) = answer(&node, call).await {
                tracing::debug!(%from, %error, "dropped a request");
            }
        });
    }
}

async fn answer(node: &Node, Call { from, mut send, mut receive }: Call) -> Result<(), Error> {
    let request = rpc::receive_within(&mut receive, MAX_REQUEST).await?;
    receive.read_to_end(0).await.ok();
    let (send, now) = (&mut send, tidecast_net::now());
    match request {
        Request::Report => reply(send, recovery::report(node).await).await,
        Request::Clock => reply(send, node.clock.reading(now, now).ok_or(Refusal::NoTime)).await,
        Request::Revoking => reply(send, Ok(revocations::any_queued(node))).await,
        Request::Understands(command) => reply(send, Ok(command.decode().is_ok())).await,
        Request::Read(fleet) | Request::Change(fleet, _) if !is_member(node, fleet, from) => {
            reply::<()>(send, Err(Refusal::Stranger)).await
        }
        Request::Read(_) => reply(send, reads::lead_read(node).await).await,
        Request::Change(_, change) => reply(send, leader::lead_change(node, change).await).await,
        Request::Raft { fleet, to, call } => match admit(node, from, fleet, to, &call).await {
            Ok(()) => answer_raft(node, call, send).await,
            Err(refusal) => reply::<()>(send, Err(refusal)).await,
        },
    }
}

async fn reply<T: Serialize>(
    send: &mut SendStream,
    answer: Result<T, Refusal>,
) -> Result<(), Error> {
    rpc::send(send, &answer).await
}

async fn reply_from<T: Serialize>(
    node: &Node,
    send: &mut SendStream,
    answer: Result<T, Refusal>,
) -> Result<(), Error> {
    reply(send, answer.map(|answer| (node.id.disk, answer))).await
}

fn is_member(node: &Node, fleet: FleetId, edge: EdgeId) -> bool {
    node.store.fleet() == Some(fleet)
        && node.membership().nodes().any(|(member, _)| member.edge == edge)
}

/// Checks that a call is from who it says, and is meant for this disk in this fleet.
async fn admit(
    node: &Node,
    from: EdgeId,
    fleet: FleetId,
    to: DiskId,
    call: &RaftCall,
) -> Result<(), Refusal> {
    if call.vote().leader_id.node_id.edge != from {
        return Err(Refusal::Stranger);
    }
    if node.store.fleet().is_some_and(|own| own != fleet) {
        return Err(Refusal::OtherFleet);
    }
    if node.store.contents().fleet != Some(fleet) {
        node.store.write(Write::Fleet(fleet)).await.map_err(stopped)?;
    }
    let addressed = to == node.id.disk || node.gate.stands_in_for(to);
    if addressed { Ok(()) } else { Err(Refusal::OtherDisk(node.id.disk)) }
}

async fn answer_raft(node: &Node, call: RaftCall, send: &mut SendStream) -> Result<(), Error> {
    let Node { raft, gate, .. } = node;
    match call {
        RaftCall::Append(request) => {
            let answer = async {
                Ok::<StreamAppendResult<Types>, _>(match gate.check_leader(&request.vote)? {
                    Some(higher) => Err(StreamAppendError::HigherVote(higher)),
                    None => {
                        raft.append_entries(request).await.map_err(stopped)?.map_err(Into::into)
                    }
                })
            };
            reply_from(node, send, answer.await).await
        }
        RaftCall::Snapshot(vote, bytes) => {
            let snapshot = snapshot::describe(bytes)?;
            let answer = async {
                match gate.check_leader(&vote)? {
                    Some(higher) => Ok(SnapshotResponse::new(higher)),
                    None => raft.install_full_snapshot(vote, snapshot).await.map_err(stopped),
                }
            };
            reply_from(node, send, answer.await).await
        }
        RaftCall::PreVote(ref request) | RaftCall::Vote(ref request) => {
            let answer = async {
                match (gate.check_candidate(request)?, &call) {
                    (Some(denial), _) => Ok(denial),
                    (None, RaftCall::PreVote(_)) => {
                        raft.pre_vote(request.clone()).await.map_err(stopped)
                    }
                    (None, _) => raft.vote(request.clone()).await.map_err(stopped),
                }
            };
            reply_from(node, send, answer.await).await
        }
        RaftCall::Transfer(request) => {
            reply_from(node, send, raft.handle_transfer_leader(request).await.map_err(stopped))
                .await
        }
    }
}

pub fn stopped<E>(_: E) -> Refusal {
    Refusal::Stopped
}

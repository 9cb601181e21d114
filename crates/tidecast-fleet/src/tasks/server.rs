//! Answering other edges' requests.

use std::net::SocketAddr;
use std::sync::Arc;

use openraft::raft::{SnapshotResponse, StreamAppendError, StreamAppendResult};
use quinn::SendStream;
use serde::Serialize;
use tidecast_wire::ids::EdgeId;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{
    certificates, changes, contradicted, currency, outgrown, reads, rejoin, reports, revocations,
};
use crate::error::Error;
use crate::log::contents::Write;
use crate::log::snapshot;
use crate::log::types::{DiskId, FleetId, Types};
use crate::node::Node;
use crate::protocol::{RaftCall, Request, Unavailable, stopped};
use crate::recovery::wait::Wait;
use crate::rpc;
use crate::transport::listener::Call;

/// The largest request: a snapshot of a full catalogue.
const MAX_REQUEST: usize = 1 << 30;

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

async fn answer(node: &Arc<Node>, call: Call) -> Result<(), Error> {
    let Call { from, address, mut send, mut receive } = call;
    let request = rpc::receive_within(&mut receive, MAX_REQUEST).await?;
    receive.read_to_end(0).await.ok();
    let (send, now) = (&mut send, tidecast_net::now());
    match request {
        Request::Report => {
            // An edge that was added later may be the only one to know that this log's voters have left.
            let is_newer = node.configured.keys().all(|edge| *edge < from);
            if !node.mesh.includes(from) {
                if is_newer
                    && matches!(
                        node.wait(),
                        Some(Wait::Majority(_) | Wait::Operator(_) | Wait::OwnersEdges)
                    )
                {
                    node.mesh.include([(from, address)]);
                } else if node.raft.is_leader() && node.membership().nodes().count() == 1 {
                    node.mesh.include([(from, address)]);
                    tokio::spawn(outgrown::take_in_successors(node.clone(), from));
                }
            }
            reply(send, reports::report(node).await).await
        }
        Request::Clock => {
            reply(send, node.clock.reading(now, now).ok_or(Unavailable::NoTime)).await
        }
        Request::Revoking => reply(send, Ok(revocations::any_queued(node))).await,
        Request::Understands(command) => reply(send, Ok(command.decode().is_ok())).await,
        Request::TooFullFor(bytes) => {
            reply(send, Ok(changes::is_too_full(node, bytes).await)).await
        }
        Request::ContinueWithout(edges) => reply(send, Ok(rejoin::give_up(node, &edges))).await,
        Request::Redial => {
            certificates::redial(node, from).await;
            reply(send, Ok(())).await
        }
        Request::RevokedCertificates(theirs) => {
            node.mesh.gatekeeper.learn(&theirs);
            reply(send, Ok(node.mesh.gatekeeper.credentials.revocations())).await
        }
        Request::Read(fleet) | Request::Change(fleet, _) if !is_member(node, fleet, from) => {
            reply::<()>(send, Err(Unavailable::Stranger)).await
        }
        Request::Read(_) => {
            currency::note_reader(node, from);
            reply(send, reads::lead_read(node).await).await
        }
        Request::Applied(index) => {
            let reached = timeout(currency::APPLIED_TIMEOUT, node.applied.reach(index)).await;
            reply(send, reached.map_err(|_| Unavailable::Recovering)).await
        }
        Request::Change(_, change) => reply(send, changes::lead_change(node, change).await).await,
        Request::Raft { fleet, to, call } => {
            match admit(node, (from, address), fleet, to, &call).await {
                Ok(()) => answer_raft(node, call, send).await,
                Err(unavailable) => reply::<()>(send, Err(unavailable)).await,
            }
        }
    }
}

async fn reply<T: Serialize>(
    send: &mut SendStream,
    answer: Result<T, Unavailable>,
) -> Result<(), Error> {
    rpc::send(send, &answer).await
}

async fn reply_from<T: Serialize>(
    node: &Node,
    send: &mut SendStream,
    answer: Result<T, Unavailable>,
) -> Result<(), Error> {
    reply(send, answer.map(|answer| (node.id.disk, answer))).await
}

fn is_member(node: &Node, fleet: FleetId, edge: EdgeId) -> bool {
    node.store.fleet() == Some(fleet)
        && node.membership().nodes().any(|(member, _)| member.edge == edge)
}

/// Checks that a call is from who it says, and is meant for this disk in this fleet.
async fn admit(
    node: &Arc<Node>,
    (from, address): (EdgeId, SocketAddr),
    fleet: FleetId,
    to: DiskId,
    call: &RaftCall,
) -> Result<(), Unavailable> {
    if call.vote().leader_id.node_id.edge != from {
        return Err(Unavailable::Stranger);
    }
    if node.store.fleet().is_some_and(|own| own != fleet) {
        contradicted::check_other_fleet(node, fleet, (from, address));
        return Err(Unavailable::OtherFleet);
    }
    if node.store.contents().fleet != Some(fleet) {
        node.store.write(Write::Fleet(fleet)).await.map_err(stopped)?;
    }
    let addressed = to == node.id.disk || node.gate.stands_in_for(to);
    // Every edge that this one knew may have been replaced while it was down, and it must survey someone.
    if !*node.applied.caught_up.borrow() && !node.mesh.includes(from) {
        node.mesh.include([(from, address)]);
    }
    if !addressed {
        return Err(Unavailable::OtherDisk(node.id.disk));
    }
    contradicted::check_fence(node, call).await
}

async fn answer_raft(node: &Arc<Node>, call: RaftCall, send: &mut SendStream) -> Result<(), Error> {
    let Node { raft, gate, .. } = &**node;
    match call {
        RaftCall::Append(request) => {
            let answer = async {
                Ok::<StreamAppendResult<Types>, _>(match gate.check_leader(&request.vote)? {
                    Some(higher) => Err(StreamAppendError::HigherVote(higher)),
                    None => {
                        contradicted::check_append(node, &request)?;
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
                    None => {
                        contradicted::check_snapshot(node, &vote, snapshot.snapshot.clone())
                            .await?;
                        raft.install_full_snapshot(vote, snapshot).await.map_err(stopped)
                    }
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

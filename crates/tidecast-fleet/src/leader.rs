//! Getting a change made: by this edge if it leads, and otherwise by the one that does.

use std::time::Duration;

use openraft::ReadPolicy;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tokio::time::{sleep, timeout};

use crate::log::command::EncodedCommand;
use crate::log::state::Outcome;
use crate::log::{Addresses, FleetId, NodeId};
use crate::node::Node;
use crate::requests::{Refusal, Request, ask, poll};
use crate::{Rejection, membership};

/// The pause before a request to the leader is made again.
pub const RETRY: Duration = Duration::from_millis(40);
/// How long the leader waits for a quorum to answer.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// How long another edge waits for the leader, if it stays up and stays the leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a committed change waits to reach the rest of the edges that are up.
const SPREAD_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a leader that is stopping waits for its successor.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Command(EncodedCommand),
    AddEdge(EdgeId, Addresses),
    RemoveEdge(EdgeId),
}

/// Asks until a leader has decided.
pub async fn submit(node: &Node, change: Change) -> Outcome {
    loop {
        let request = |fleet| Request::Change(fleet, change.clone());
        if let Ok(outcome) = ask_leader(node, request, lead_change(node, change.clone())).await {
            return outcome;
        }
        sleep(RETRY).await;
    }
}

/// Asks the leader once, and gives up when another is elected. `lead` answers if it is this edge.
pub async fn ask_leader<T: DeserializeOwned>(
    node: &Node,
    request: impl FnOnce(FleetId) -> Request,
    lead: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let leader = node.metrics(|metrics| metrics.current_leader).ok_or(Refusal::NotLeading)?;
    if leader == node.id {
        return lead.await;
    }
    let request = request(node.store.fleet().ok_or(Refusal::Stranger)?);
    let wait = node.raft.wait(None);
    tokio::select! {
        answer = ask(&node.mesh, leader.edge, &request, LEADER_TIMEOUT) => answer,
        _ = wait.metrics(|metrics| metrics.current_leader != Some(leader), "") => Err(Refusal::NotLeading),
    }
}

pub async fn lead_change(node: &Node, change: Change) -> Result<Outcome, Refusal> {
    // Without this, a leader that is cut off would pile up entries that can't be committed.
    confirm_leadership(node).await?;
    match change {
        Change::AddEdge(edge, addresses) => membership::add(node, edge, addresses).await,
        Change::RemoveEdge(edge) => membership::remove(node, edge).await,
        Change::Command(command) => {
            let outdated = cant_read(node, &command).await;
            if !outdated.is_empty() {
                return Ok(Err(Rejection::NeedsUpgrade(outdated)));
            }
            let outcome = commit(node, command).await?;
            if let Ok(place) = &outcome {
                spread(node, place.index).await?;
            }
            Ok(outcome)
        }
    }
}

/// The edges that are up and would have to stop at this command.
async fn cant_read(node: &Node, command: &EncodedCommand) -> Vec<EdgeId> {
    let answers = poll::<bool>(&node.mesh, &Request::Understands(command.clone())).await;
    let others = answers.into_iter().filter(|(_, reads, _)| !reads).map(|(edge, ..)| edge);
    let mut edges: Vec<_> = others.chain(command.decode().err().map(|_| node.id.edge)).collect();
    edges.sort_unstable();
    edges
}

/// Hears from a quorum, and applies everything committed so far. Returns the index that it reached.
pub async fn confirm_leadership(node: &Node) -> Result<u64, Refusal> {
    Ok(with_quorum(node.raft.ensure_linearizable(ReadPolicy::ReadIndex)).await?.index())
}

pub async fn commit(node: &Node, command: EncodedCommand) -> Result<Outcome, Refusal> {
    Ok(with_quorum(node.raft.client_write(command)).await?.data)
}

/// Bounds a raft call that needs a quorum.
pub async fn with_quorum<T, E>(call: impl Future<Output = Result<T, E>>) -> Result<T, Refusal> {
    timeout(QUORUM_TIMEOUT, call).await.ok().and_then(Result::ok).ok_or(Refusal::NotLeading)
}

/// Waits for a committed entry to reach every voter that is up, since a bare majority would not
/// outlast lost disks and absent edges together. It insists on a majority that still holds the
/// entry now: one that acknowledged it may have come back since with an old disk.
async fn spread(node: &Node, index: u64) -> Result<(), Refusal> {
    confirm_leadership(node).await?;
    let membership = node.membership();
    let reachable = node.mesh.reachable();
    let awaited: Vec<_> = membership
        .voter_ids()
        .filter(|id| *id == node.id || reachable.contains(&id.edge))
        .collect();
    let wait = node.raft.wait(Some(SPREAD_TIMEOUT));
    wait.metrics(|metrics| awaited.iter().all(|id| membership::holds(metrics, id, index)), "")
        .await
        .ok();
    let held_by_majority = node.metrics(|metrics| {
        (membership.get_joint_config().iter()).all(|voters| {
            voters.iter().filter(|id| membership::holds(metrics, id, index)).count()
                > voters.len() / 2
        })
    });
    if held_by_majority { Ok(()) } else { Err(Refusal::NotLeading) }
}

/// Passes the lead to the edge with the most of the log, so that stopping costs no election timeout.
pub async fn hand_over(node: &Node) {
    let reachable = node.mesh.reachable();
    let successor: Option<NodeId> = node.metrics(|metrics| {
        let replication = metrics.replication.as_ref()?;
        let voters =
            metrics.membership_config.voter_ids().filter(|id| reachable.contains(&id.edge));
        voters.max_by_key(|id| replication.get(id))
    });
    if let Some(successor) = successor
        && node.raft.trigger().transfer_leader(successor).await.is_ok()
    {
        node.raft.wait(Some(HAND_OVER_TIMEOUT)).current_leader(successor, "").await.ok();
    }
}

//! Asking the leader, and the steps that a leader takes with its quorum.

use std::time::Duration;

use openraft::ReadPolicy;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::log::command::{EncodedCommand, Outcome};
use crate::log::types::{FleetId, NodeId};
use crate::node::Node;
use crate::protocol::{Request, Unavailable, ask};

/// The pause before a request to the leader is made again.
pub const RETRY: Duration = Duration::from_millis(40);
/// How long the leader waits for a quorum to answer.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// How long another edge waits for the leader, if it stays up and stays the leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a leader that is stopping waits for its successor.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks the leader once, and gives up when another is elected. `lead` answers if it is this edge.
pub async fn ask_leader<T: DeserializeOwned>(
    node: &Node,
    request: impl FnOnce(FleetId) -> Request,
    lead: impl Future<Output = Result<T, Unavailable>>,
) -> Result<T, Unavailable> {
    let leader = node.metrics(|metrics| metrics.current_leader).ok_or(Unavailable::NotLeading)?;
    if leader == node.id {
        return lead.await;
    }
    let request = request(node.store.fleet().ok_or(Unavailable::Stranger)?);
    let wait = node.raft.wait(None);
    tokio::select! {
        answer = ask(&node.mesh, leader.edge, &request, LEADER_TIMEOUT) => answer,
        _ = wait.metrics(|metrics| metrics.current_leader != Some(leader), "") => Err(Unavailable::NotLeading),
    }
}

/// Hears from a quorum, and applies everything committed so far. Returns the index that it reached.
pub async fn confirm_leadership(node: &Node) -> Result<u64, Unavailable> {
    Ok(with_quorum(node.raft.ensure_linearizable(ReadPolicy::ReadIndex)).await?.index())
}

/// Hears from a quorum, and waits until the entries that are in the log already have been applied.
///
/// Without this, a leader that is cut off, or whose followers' disks are full, would add an entry for every retry.
pub async fn prepare_to_append(node: &Node) -> Result<(), Unavailable> {
    confirm_leadership(node).await?;
    let last = node.store.last_log_id().map_or(0, |id| id.index);
    timeout(QUORUM_TIMEOUT, node.applied.reach(last)).await.map_err(|_| Unavailable::NotLeading)
}

pub async fn commit(node: &Node, command: EncodedCommand) -> Result<Outcome, Unavailable> {
    Ok(with_quorum(node.raft.client_write(command)).await?.data)
}

/// Bounds a raft call that needs a quorum.
pub async fn with_quorum<T, E>(call: impl Future<Output = Result<T, E>>) -> Result<T, Unavailable> {
    timeout(QUORUM_TIMEOUT, call).await.ok().and_then(Result::ok).ok_or(Unavailable::NotLeading)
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

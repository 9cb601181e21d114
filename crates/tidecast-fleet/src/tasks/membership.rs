//! Adding, replacing and removing edges.
//!
//! Adding an edge and replacing a disk are the same work. The leader finds that an edge answers with
//! a disk that is no member, makes that disk a learner, and once it has the log, makes it the edge's
//! voter in place of any other. Each step is read off the log, so a new leader carries on from there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::rt::WatchReceiver;
use openraft::{ChangeMembers, RaftMetrics};
use serde::{Deserialize, Serialize};
use tidecast_trust::{Peer, Roster};
use tidecast_wire::ids::EdgeId;
use tokio::time::{Instant, sleep};

use super::hold;
use crate::error::Rejection;
use crate::leader::{hand_over, with_quorum};
use crate::log::command::Outcome;
use crate::log::types::{Addresses, DiskId, Membership, NodeId, Types, peer_addresses};
use crate::node::Node;
use crate::protocol::Unavailable;

/// How often the leader compares the membership with the disks that answer.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// How long a removal waits for the edges that it needs, which may only have been slow to answer.
const WAIT_FOR_NEEDED: Duration = Duration::from_millis(1500);

/// The edges that a log has.
#[derive(Debug, Serialize, Deserialize)]
pub struct Members {
    /// The voters and those that are joining.
    pub edges: BTreeMap<EdgeId, Peer>,
    /// Those of them that have no vote yet.
    #[serde(default)]
    pub joining: Vec<EdgeId>,
    /// Those that were taken out.
    pub removed: BTreeSet<EdgeId>,
    /// The edges in the fleet's own folder, if that has called the edge that answers.
    #[serde(default)]
    pub owners_edges: Option<Roster>,
}

impl Members {
    /// Whether an edge is a member, or was one.
    pub fn knows(&self, edge: EdgeId) -> bool {
        self.edges.contains_key(&edge) || self.removed.contains(&edge)
    }
}

type Edit = ChangeMembers<NodeId, Addresses>;

/// Keeps the connections in step with the membership.
pub async fn follow_membership(node: Arc<Node>) {
    let mut metrics = node.raft.server_metrics();
    let mut caught_up = node.applied.caught_up.subscribe();
    loop {
        let (effective, committed) = {
            let metrics = metrics.borrow_watched();
            (metrics.membership_config.clone(), metrics.committed_membership_config.clone())
        };
        let edges: BTreeMap<_, _> = peer_addresses(committed.membership())
            .chain(peer_addresses(effective.membership()))
            .collect();
        if *caught_up.borrow_and_update() {
            node.mesh.retain(|edge| edges.contains_key(&edge));
        }
        node.mesh.include(edges);
        let is_alone = effective.membership().voter_ids().eq([node.id]);
        node.mesh.gatekeeper.is_alone.store(is_alone, Relaxed);
        tokio::select! {
            changed = metrics.changed() => if changed.is_err() { return },
            _ = caught_up.changed() => {}
        }
    }
}

/// While this edge leads, makes the disks that answer its voters.
pub async fn reconcile(node: Arc<Node>) {
    while node.leads().await {
        let changing = node.changing_members.lock().await;
        let disks = node.disks.lock().unwrap().clone();
        let next = node.metrics(|metrics| next_step(metrics, &disks));
        let done = match next {
            // Once empty disks are voters, nothing shows that those before them were lost.
            Some(step) => {
                hold::judge_disks(&node).await.is_err() || edit(&node, step).await.is_err()
            }
            None => true,
        };
        drop(changing);
        if done {
            sleep(REVIEW_EVERY).await;
        }
    }
}

fn next_step(metrics: &RaftMetrics<Types>, disks: &BTreeMap<EdgeId, DiskId>) -> Option<Edit> {
    let membership = metrics.membership_config.membership();
    let (voters, earlier) = membership.get_joint_config().split_last()?;
    if !earlier.is_empty() {
        return Some(Edit::ReplaceAllVoters(voters.clone()));
    }
    let since = metrics.membership_config.log_id().as_ref()?.index;
    membership.nodes().find_map(|(member, addresses)| {
        let disk = if member.edge == metrics.id.edge {
            metrics.id.disk
        } else {
            *disks.get(&member.edge)?
        };
        let answering = NodeId { edge: member.edge, disk };
        if membership.get_node(&answering).is_none() {
            Some(Edit::AddNodes([(answering, *addresses)].into()))
        } else if !voters.contains(&answering) && holds(metrics, &answering, since) {
            let mut others = nodes_of(membership, member.edge);
            others.remove(&answering);
            Some(Edit::Batch(vec![Edit::AddVoterIds([answering].into()), removal(others)]))
        } else {
            None
        }
    })
}

/// Whether the leader knows a member to hold the entry at `index`.
pub fn holds(metrics: &RaftMetrics<Types>, member: &NodeId, index: u64) -> bool {
    let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(member)?);
    matched.is_some_and(|id| id.index >= index)
}

/// Records a new edge. It stands under a disk that matches none, until it answers with its own.
pub async fn add(node: &Node, edge: EdgeId, addresses: Addresses) -> Result<Outcome, Unavailable> {
    let _changing = node.changing_members.lock().await;
    let membership = node.membership();
    match membership.nodes().find(|(member, known)| member.edge == edge && **known != addresses) {
        Some((_, known)) => Ok(Err(Rejection::EdgeTaken(edge, known.peer))),
        None => record(node, edge, addresses).await,
    }
}

pub async fn set_addresses(
    node: &Node,
    edge: EdgeId,
    new: Addresses,
) -> Result<Outcome, Unavailable> {
    let _changing = node.changing_members.lock().await;
    record(node, edge, new).await
}

async fn record(node: &Node, edge: EdgeId, addresses: Addresses) -> Result<Outcome, Unavailable> {
    if node.applied.state.borrow().removed.contains(&edge) {
        return Ok(Err(Rejection::EdgeRemoved(edge)));
    }
    let mut members = nodes_of(&node.membership(), edge);
    if members.is_empty() {
        members.insert(NodeId { edge, disk: DiskId::default() });
    }
    edit(node, Edit::SetNodes(members.into_iter().map(|member| (member, addresses)).collect()))
        .await
}

pub async fn remove(node: &Node, edge: EdgeId) -> Result<Outcome, Unavailable> {
    let _changing = node.changing_members.lock().await;
    let membership = node.membership();
    let staying: Vec<_> = membership.voter_ids().filter(|voter| voter.edge != edge).collect();
    let Some(up) = majority_up(node, &staying).await else {
        return Ok(Err(Rejection::NeededForQuorum(edge)));
    };
    // An edge with a new disk is reachable, but its lost disk is the voter until it has the log.
    let disks = node.disks.lock().unwrap().clone();
    let votes = |voter: &NodeId| {
        *voter == node.id
            || (disks.get(&voter.edge) == Some(&voter.disk)
                && node.metrics(|metrics| holds(metrics, voter, 0)))
    };
    if up.iter().filter(|voter| votes(voter)).count() <= staying.len() / 2 {
        return Err(Unavailable::Recovering);
    }
    if edge == node.id.edge {
        // The others stop listening to an edge as soon as it is removed, so its successor does that.
        hand_over(node).await;
        return Err(Unavailable::NotLeading);
    }
    edit(node, removal(nodes_of(&membership, edge))).await
}

/// Those of `voters` that answer, if they are a majority or soon become one.
async fn majority_up(node: &Node, voters: &[NodeId]) -> Option<Vec<NodeId>> {
    let deadline = Instant::now() + WAIT_FOR_NEEDED;
    while Instant::now() < deadline {
        let reachable = node.mesh.reachable();
        let answers = |voter: &NodeId| *voter == node.id || reachable.contains(&voter.edge);
        let up: Vec<_> = voters.iter().copied().filter(answers).collect();
        if up.len() > voters.len() / 2 {
            return Some(up);
        }
        sleep(REVIEW_EVERY).await;
    }
    None
}

fn nodes_of(membership: &Membership, edge: EdgeId) -> BTreeSet<NodeId> {
    membership.nodes().map(|(member, _)| *member).filter(|member| member.edge == edge).collect()
}

fn removal(members: BTreeSet<NodeId>) -> Edit {
    Edit::Batch(vec![Edit::RemoveVoters(members.clone()), Edit::RemoveNodes(members)])
}

async fn edit(node: &Node, edit: Edit) -> Result<Outcome, Unavailable> {
    tracing::info!(%edit, "changing the fleet's members");
    Ok(with_quorum(node.raft.change_membership(edit, false)).await?.data)
}

//! Going on from a log that is so old that most of its voters have since been replaced.
//!
//! Raft changes its members only with a quorum, and this log will never have one again. So on the operator's
//! word, the edge with the longest log writes the change itself, as if a leader had sent it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use tidecast_wire::ids::EdgeId;
use tokio::time::sleep;

use super::changes::submit;
use super::reports::survey;
use crate::log::command::{Command, HoldReason};
use crate::log::types::{Addresses, DiskId, Entry, LogId, Membership, NOBODY, NodeId, Vote};
use crate::node::Node;
use crate::protocol::Change;
use crate::recovery::survey::{Report, draw_fence, newest, owners_edges};

/// Time to connect to an edge that has called.
const DIAL: Duration = Duration::from_millis(500);

/// Whether the config or the fleet's folder shows that every absent edge has left, so that they can't be a fleet of their own.
///
/// IDs only rise. A config that lacks an edge and knows of no higher one may just be from before that was added.
pub fn only_lacks_replaced(node: &Node, reports: &[Report], absent: &[EdgeId]) -> bool {
    let highest = node.configured.keys().next_back().max(node.next_edge_id.as_ref());
    absent.iter().all(|edge| {
        !node.configured.contains_key(edge) && Some(edge) < highest
            || owners_edges(reports).is_some_and(|roster| roster.has_left(*edge))
    })
}

/// Whether every member of the newest log has left the fleet, so that no command would reach it.
pub fn has_only_replaced(reports: &[Report]) -> bool {
    let mut members = newest(reports).membership.nodes();
    owners_edges(reports).is_some_and(|roster| members.all(|(it, _)| roster.has_left(it.edge)))
}

/// If this edge is the one to do it, holds the fleet and becomes its only voter, with the other edges joining.
pub async fn take_over(node: &Node, reports: &[Report], ever_had: &BTreeSet<EdgeId>) -> Option<()> {
    let Report { last, membership, .. } = newest(reports);
    let longest = reports.iter().filter(|report| report.last == *last);
    longest.map(|report| report.id).min().filter(|first| *first == node.id)?;

    let mut members = BTreeMap::new();
    for (&edge, addresses) in &present_edges(node, reports) {
        let answered = reports.iter().map(|report| report.id).find(|id| id.edge == edge);
        let was_removed =
            ever_had.contains(&edge) && membership.nodes().all(|(member, _)| member.edge != edge);
        if !was_removed {
            members
                .insert(answered.unwrap_or(NodeId { edge, disk: DiskId::default() }), *addresses);
        }
    }
    let members = Membership::new(vec![[node.id].into()], members).ok()?;
    let since_2026 = node.mesh.clocks.wall.since_origin(tidecast_net::now());
    let vote = Vote::new_committed(draw_fence(reports, since_2026)?, NOBODY);
    let hold = EntryPayload::Normal(Command::HoldFor(HoldReason::LostDisks).encode());
    let entries = (last.as_ref()?.index + 1..).zip([hold, EntryPayload::Membership(members)]);
    let entries = entries
        .map(|(index, payload)| Entry { log_id: LogId::new(vote.leader_id, index), payload })
        .collect();
    tracing::warn!(
        "most of this log's voters have been replaced; carrying on with the configured edges"
    );
    let request = AppendEntriesRequest { vote, prev_log_id: *last, entries, leader_commit: None };
    node.raft.append_entries(request).await.ok().map(drop)
}

/// For a lone edge that leads already, as one with `max_outage` does from a recent backup, and that a stranger surveys.
/// If that shows it to have been replaced by edges that have no log, it holds the fleet and lets them join.
pub async fn take_in_successors(node: Arc<Node>, stranger: EdgeId) {
    sleep(DIAL).await;
    if let Ok(reports) = survey(&node).await
        && reports[1..].iter().all(|report| report.last.is_none())
        && has_only_replaced(&reports)
    {
        tracing::warn!("this edge has been replaced; carrying on with the fleet's present edges");
        let hold = Change::Command(Command::HoldFor(HoldReason::LostDisks).encode());
        let others = present_edges(&node, &reports).into_iter().filter(|it| it.0 != node.id.edge);
        for change in [hold].into_iter().chain(others.map(|(id, at)| Change::AddEdge(id, at))) {
            submit(&node, change).await.ok();
        }
    }
    if node.membership().nodes().all(|(member, _)| member.edge != stranger) {
        node.mesh.retain(|edge| edge != stranger);
    }
}

/// This edge and the fleet's others. The config of one that has left is as old as its log.
fn present_edges(node: &Node, reports: &[Report]) -> BTreeMap<EdgeId, Addresses> {
    let mut edges = node.configured.clone();
    if let Some(roster) = owners_edges(reports) {
        edges.retain(|edge, _| *edge == node.id.edge || !roster.has_left(*edge));
        roster.edges.iter().for_each(|peer| _ = edges.entry(peer.id).or_insert(peer.into()));
    }
    edges
}

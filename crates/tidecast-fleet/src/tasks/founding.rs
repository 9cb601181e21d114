//! Starting the log of a new fleet.
//!
//! Only the edge with the lowest ID founds, and only once every configured edge has said that its
//! disk is empty. Empty disks in a fleet that exists are taken in by its leader instead.
//!
//! A config does not entitle an edge to found, since the fleet may have outgrown it. The fleet's own
//! folder must also have said, since the edge started, that those are still its edges.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::reports::{SURVEY_EVERY, survey};
use crate::log::contents::Write;
use crate::log::types::{Addresses, NodeId};
use crate::node::Node;
use crate::protocol::{Unavailable, stopped};
use crate::recovery::survey::{Report, owners_edges};

/// Time for a fleet that has outgrown this edge's config to find it, even through an election. Where
/// n edges would all have had to lose their disks, the wait is an nth of this.
const LISTEN_FIRST: Duration = Duration::from_millis(2500);
/// One round of dialling, and a heartbeat.
const LISTEN_AT_LEAST: Duration = Duration::from_millis(500);

/// Whether the fleet's own folder lists the same edges as the config.
pub fn is_allowed(node: &Node, reports: &[Report]) -> bool {
    owners_edges(reports)
        .is_some_and(|roster| roster.edges.iter().map(|it| &it.id).eq(node.configured.keys()))
}

pub async fn found(node: Arc<Node>) -> Result<(), Unavailable> {
    if node.configured.keys().next() != Some(&node.id.edge) {
        return Ok(());
    }
    sleep(LISTEN_AT_LEAST.max(LISTEN_FIRST / node.configured.len() as u32)).await;
    let mut last_hindered = Instant::now();
    while node.store.last_log_id().is_none() {
        let reports = survey(&node).await?;
        let members: BTreeMap<NodeId, Addresses> = reports
            .iter()
            .filter_map(|report| Some((report.id, *node.configured.get(&report.id.edge)?)))
            .collect();
        // A call records the caller's fleet. If the caller is still there, a survey soon finds its log.
        let was_called = node.store.contents().fleet.is_some_and(|fleet| fleet != node.id.disk);
        // So it does that of an edge that has left, once it has been dialled.
        let may_find_log =
            was_called || owners_edges(&reports).is_some_and(|it| !it.former.is_empty());
        if members.len() < node.configured.len()
            || reports.iter().any(|report| report.last.is_some())
            || !is_allowed(&node, &reports)
        {
            last_hindered = Instant::now();
        } else if !may_find_log || last_hindered.elapsed() >= LISTEN_FIRST {
            tracing::info!(edges = members.len(), "founding a new fleet");
            node.store.write(Write::Fleet(node.id.disk)).await.map_err(stopped)?;
            node.raft.initialize(members).await.map_err(stopped)?;
            node.raft.trigger().elect(false).await.map_err(stopped)?;
        }
        sleep(SURVEY_EVERY).await;
    }
    Ok(())
}

//! Starting the log of a new fleet.
//!
//! Only the edge with the lowest ID founds, and only once every configured edge has said that its
//! disk is empty. Empty disks in a fleet that exists are taken in by its leader instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::rejoin::SURVEY_EVERY;
use super::reports::survey;
use crate::log::contents::Write;
use crate::log::types::{Addresses, NodeId};
use crate::node::Node;
use crate::protocol::{Unavailable, stopped};

/// Time for a fleet that has outgrown this edge's config to find it, even through an election. Where
/// n edges would all have had to lose their disks, the wait is an nth of this.
const LISTEN_FIRST: Duration = Duration::from_millis(2500);
/// One round of dialling, and a heartbeat.
const LISTEN_AT_LEAST: Duration = Duration::from_millis(500);

pub async fn found(node: Arc<Node>) -> Result<(), Unavailable> {
    if node.configured.keys().next() != Some(&node.id.edge) {
        return Ok(());
    }
    sleep(LISTEN_AT_LEAST.max(LISTEN_FIRST / node.configured.len() as u32)).await;
    // A call from any fleet's leader records that fleet.
    let unclaimed = || node.store.contents().fleet.is_none_or(|fleet| fleet == node.id.disk);
    while node.store.last_log_id().is_none() && unclaimed() {
        let reports = survey(&node).await?;
        let members: BTreeMap<NodeId, Addresses> = reports
            .iter()
            .filter_map(|report| Some((report.id, *node.configured.get(&report.id.edge)?)))
            .collect();
        if members.len() == node.configured.len()
            && reports.iter().all(|report| report.last.is_none())
            && unclaimed()
        {
            tracing::info!(edges = members.len(), "founding a new fleet");
            node.store.write(Write::Fleet(node.id.disk)).await.map_err(stopped)?;
            node.raft.initialize(members).await.map_err(stopped)?;
            node.raft.trigger().elect(false).await.map_err(stopped)?;
        }
        sleep(SURVEY_EVERY).await;
    }
    Ok(())
}

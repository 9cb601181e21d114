//! Starting the log of a new fleet.
//!
//! Only the edge with the lowest ID founds, and only once every configured edge has said that its
//! disk is empty. Empty disks in a fleet that exists are taken in by its leader instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::log::disk::Write;
use crate::log::{Addresses, NodeId};
use crate::node::Node;
use crate::recovery::{SURVEY_EVERY, survey};
use crate::requests::{Refusal, stopped};

/// Time for the leader of a fleet that has outgrown this edge's config to find it.
const LISTEN_FIRST: Duration = Duration::from_millis(500);

pub async fn found(node: Arc<Node>) -> Result<(), Refusal> {
    let earliest = Instant::now() + LISTEN_FIRST;
    let is_founder = node.configured.keys().next() == Some(&node.id.edge);
    // A call from any fleet's leader records that fleet.
    let unclaimed = || node.store.contents().fleet.is_none_or(|fleet| fleet == node.id.disk);
    while node.store.last_log_id().is_none() && unclaimed() {
        let reports = survey(&node).await?;
        let members: BTreeMap<NodeId, Addresses> = reports
            .iter()
            .filter_map(|report| Some((report.id, *node.configured.get(&report.id.edge)?)))
            .collect();
        let all_empty = reports.iter().all(|report| report.last.is_none());
        let absent = node
            .configured
            .keys()
            .filter(|edge| all_empty && members.keys().all(|id| id.edge != **edge));
        node.wait_for("before a new fleet is founded", absent.copied().collect());
        if is_founder
            && all_empty
            && members.len() == node.configured.len()
            && Instant::now() >= earliest
            && unclaimed()
        {
            tracing::info!(edges = members.len(), "founding a new fleet");
            node.store.write(Write::Fleet(node.id.disk)).await.map_err(stopped)?;
            node.raft.initialize(members).await.map_err(stopped)?;
            node.raft.trigger().elect(false).await.map_err(stopped)?;
        }
        sleep(SURVEY_EVERY).await;
    }
    node.wait_for("", Vec::new());
    Ok(())
}

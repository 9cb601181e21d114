//! Asking every edge what its disk holds, and answering that.

use std::time::Duration;

use crate::log::types::peer_addresses;
use crate::node::Node;
use crate::protocol::{Request, Unavailable, poll, stopped};
use crate::recovery::survey::{self, Report};

/// The pause between surveys.
pub const SURVEY_EVERY: Duration = Duration::from_millis(100);

/// This edge's report, then those of the others that answer.
pub async fn survey(node: &Node) -> Result<Vec<Report>, Unavailable> {
    let mut reports = vec![report(node).await?];
    let answers = poll::<Report>(&node.mesh, &Request::Report).await;
    reports.extend(
        answers
            .into_iter()
            .filter(|(edge, report, _)| report.id.edge == *edge)
            .map(|(_, report, _)| report),
    );
    // An old disk does not know of edges that were added since.
    node.mesh.include(peer_addresses(&survey::newest(&reports).membership));
    Ok(reports)
}

pub async fn report(node: &Node) -> Result<Report, Unavailable> {
    let remembers = node.gate.remembers();
    let effective =
        node.raft.with_raft_state(|state| state.membership_state.effective().membership().clone());
    let membership = effective.await.map_err(stopped)?;
    let (fleet, last) = (node.store.fleet(), node.store.last_log_id());
    // No floor may rest on a log that will never be replicated.
    let counts = !node.gate.is_shut();
    let fence = node.gate.fence();
    let contents = node.store.contents();
    Ok(Report {
        id: node.id,
        remembers,
        vouches: counts && node.freshness.vouches(),
        since_current: node.current_at.lock().unwrap().map(|at| tidecast_net::now() - at),
        fleet,
        vote: contents.vote,
        last: last.filter(|_| counts),
        committed: contents.committed.filter(|_| counts),
        membership,
        fence,
        owners_edges: node.owners_edges.lock().unwrap().clone(),
    })
}

//! Surveying the other edges after a restart, until it is safe to take part in raft again.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::log::types::peer_addresses;
use crate::node::Node;
use crate::protocol::{Request, Unavailable, poll, stopped};
use crate::raft_config::VOTE_TIMEOUT;
use crate::recovery::survey::{self, Floor, Report, Verdict, absent, judge, lost_disk};

/// The pause between surveys.
pub const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// How long a survey that one old disk could fool waits for the absent edges. One that it would take
/// n old disks to fool waits an nth of this.
const PATIENCE: Duration = Duration::from_secs(20);

/// Surveys the fleet until this edge has caught up with a leader. Each survey replaces the last, so a
/// floor that was set by an uncommitted entry on an edge that has since died does not block for ever.
pub async fn rejoin(node: Arc<Node>) {
    // By then, any election in which this edge voted before it restarted is over, and shows in the survey.
    sleep(VOTE_TIMEOUT).await;
    let mut likely_since = None;
    // A survey that ends after this edge has caught up is out of date.
    while let Ok(reports) = survey(&node).await
        && !*node.applied.caught_up.borrow()
    {
        let absent = absent(&reports, node.configured.keys().copied());
        let floor = match judge(&reports, &absent) {
            Verdict::Certain(floor) => Some(floor),
            Verdict::Likely { floor, spare } => {
                let waited = likely_since.get_or_insert_with(Instant::now).elapsed();
                (waited * (spare as u32 + 1) >= PATIENCE).then_some(floor)
            }
            Verdict::Missing => {
                likely_since = None;
                None
            }
        };
        match floor {
            Some(floor) => take_part(&node, &reports, floor),
            None if reports.iter().all(|report| report.last.is_none()) => {
                node.wait_for("to found the fleet", absent)
            }
            None => node.wait_for("in case a disk is old", absent),
        }
        sleep(SURVEY_EVERY).await;
    }
}

fn take_part(node: &Node, reports: &[Report], floor: Floor) {
    node.wait_for("", Vec::new());
    match lost_disk(reports) {
        Some(disk) => node.gate.stand_in(disk, floor),
        None => node.gate.set_floor(floor),
    }
    node.raft.runtime_config().elect(true);
}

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
    let contents = node.store.contents();
    Ok(Report {
        id: node.id,
        remembers,
        fleet,
        vote: contents.vote,
        last,
        committed: contents.committed,
        membership,
    })
}

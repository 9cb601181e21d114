//! Asking every edge what its disk holds, and answering that.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::log::fact::Place;
use crate::log::types::peer_addresses;
use crate::node::Node;
use crate::protocol::{Request, Unavailable, poll, stopped};
use crate::recovery::survey::{self, FENCE_GAP, Report};

/// The pause between surveys.
pub const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// How many of a log's fences a report shows.
const LEAPS_SHOWN: usize = 32;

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
    look_for_a_backup(node, &mut reports);
    // An old disk does not know of edges that were added since.
    node.mesh.include(peer_addresses(&survey::newest(&reports).membership));
    Ok(reports)
}

/// If none of the fleet's edges has a log, a backup may be on one that has left.
///
/// Such an edge counts only if it was started again from before it left, and not if it was just left running.
/// One that is alone in its log was, since it would know of its successor.
fn look_for_a_backup(node: &Node, reports: &mut Vec<Report>) {
    let Some(roster) = survey::owners_edges(reports).cloned() else { return };
    let has_left = |it: &Report| it.id != node.id && roster.has_left(it.id.edge);
    if reports.iter().all(|report| report.last.is_none() || has_left(report)) {
        node.mesh.include(roster.former.iter().map(|peer| (peer.id, peer.peer_address)));
        let votes = |it: &Report| it.membership.voter_ids().any(|voter| voter == it.id);
        let is_alone = |it: &Report| it.membership.nodes().count() == 1;
        reports.retain(|it| !has_left(it) || votes(it) && (!it.remembers || is_alone(it)));
    }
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
    let leaps = leaps(node);
    let contents = node.store.contents();
    Ok(Report {
        id: node.id,
        remembers,
        vouches: counts && node.freshness.vouches(),
        is_sure: counts && node.freshness.is_sure(),
        since_current: node.current_at.lock().unwrap().map(|at| tidecast_net::now() - at),
        time: node.clock.at_least(tidecast_net::now()),
        fleet,
        vote: contents.vote,
        last: last.filter(|_| counts),
        committed: contents.committed.filter(|_| counts),
        leaps,
        membership,
        fence,
        highest_epoch: node.highest_epoch.load(Relaxed),
        owners_edges: node.owners_edges.lock().unwrap().clone(),
    })
}

/// The history lacks what is not applied yet, and the entries what is in a snapshot.
fn leaps(node: &Node) -> Vec<[Place; 2]> {
    let is_fence = |[from, to]: &[Place; 2]| to.term >= from.term + FENCE_GAP;
    let mut leaps =
        Vec::from_iter(node.applied.state.borrow().history.changes_of_term().filter(is_fence));
    let contents = node.store.contents();
    let ids = contents.purged.into_iter().chain(contents.entries.values().map(|it| it.log_id));
    let places = ids.map(|id| Place::of(Some(id)));
    leaps.extend(places.clone().zip(places.skip(1)).map(<[_; 2]>::from).filter(is_fence));
    leaps.sort_by_key(|[_, to]| to.index);
    leaps.dedup();
    leaps.split_off(leaps.len().saturating_sub(LEAPS_SHOWN))
}

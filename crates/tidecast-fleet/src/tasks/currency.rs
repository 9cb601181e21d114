//! Whether this edge's catalogue is recent, which it must be for the edge to admit consoles and send unicast.
//!
//! An edge is current for [`CURRENT_FOR`] from when it asked for a quorum read that it has since applied.
//! Nothing else shows it: an append may come from a deposed leader, or have lain in a socket through a pause.
//! That bounds how long an edge which misses a change goes on as before, whatever keeps the change from it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::log::command::Position;
use crate::node::Node;
use crate::protocol::{Request, ask};

/// It outlasts an election, so that replacing a leader stops no download.
const CURRENT_FOR: Duration = Duration::from_secs(2);
/// The same, with time for an edge to act on its end, and for what it has sent to arrive.
const STOPPED_AFTER: Duration = CURRENT_FOR.saturating_add(Duration::from_millis(500));
/// How long the leader waits for an edge to say that it has applied a change.
pub const APPLIED_TIMEOUT: Duration = Duration::from_millis(500);

pub fn is_current(node: &Node, now: Time) -> bool {
    node.current_at.lock().unwrap().is_some_and(|at| now - at < CURRENT_FOR) && !node.gate.is_shut()
}

/// Takes note of a quorum read that this edge asked for at `asked`, and has applied.
pub fn renew(node: &Node, asked: Time) {
    let mut current_at = node.current_at.lock().unwrap();
    *current_at = current_at.max(Some(asked));
}

/// The leader calls this before it answers another edge's read.
pub fn note_reader(node: &Node, edge: EdgeId) {
    node.readers.lock().unwrap().last_asked.insert(edge, tidecast_net::now());
}

/// The leader calls this once a quorum has confirmed its term.
pub fn note_term(node: &Node, term: u64) {
    let since = &mut node.readers.lock().unwrap().since;
    if since.is_none_or(|(known, _)| known < term) {
        *since = Some((term, tidecast_net::now()));
    }
}

/// Whether every edge that may be current has applied the entry at `index`. Only the leader can tell.
pub async fn is_everywhere(node: &Node, index: u64) -> bool {
    let request = Request::Applied(index);
    let has_applied = async |edge| ask::<()>(&node.mesh, edge, &request, APPLIED_TIMEOUT).await;
    join_all(may_be_current(node).into_iter().map(has_applied)).await.iter().all(Result::is_ok)
}

fn may_be_current(node: &Node) -> BTreeSet<EdgeId> {
    let (now, term) = (tidecast_net::now(), node.metrics(|metrics| metrics.current_term));
    let (readers, reachable) = (node.readers.lock().unwrap(), node.mesh.reachable());
    let is_recent = |at: Time| now - at < STOPPED_AFTER;
    let is_new_leader = readers.since.is_none_or(|(known, at)| known != term || is_recent(at));
    let mut edges = BTreeSet::from_iter(node.membership().voter_ids().map(|voter| voter.edge));
    if is_new_leader {
        edges.extend(&node.applied.state.borrow().removed);
    } else {
        edges.retain(|edge| reachable.contains(edge));
    }
    edges.extend(readers.last_asked.iter().filter(|(_, at)| is_recent(**at)).map(|(edge, _)| edge));
    edges.remove(&node.id.edge);
    edges
}

/// How long after a change was confirmed an edge that lacks it may still be answering consoles.
pub fn time_to_stop(position: Position) -> Duration {
    if position.is_everywhere { Duration::ZERO } else { STOPPED_AFTER }
}

//! Whether this edge's catalogue is recent, which it must be for the edge to admit consoles and send unicast.
//!
//! That bounds how long an edge which misses a change goes on as before, whatever keeps the change from it.

use std::time::Duration;

use openraft::Instant;
use tidecast_wire::time::Time;
use tokio::time::timeout;

use crate::log::command::Position;
use crate::node::Node;

/// It outlasts an election, so that replacing a leader stops no download.
const CURRENT_FOR: Duration = Duration::from_secs(2);
/// Time for an edge to act on that, and for what it has sent to arrive.
const MARGIN: Duration = Duration::from_millis(500);

pub fn is_current(node: &Node, now: Time) -> bool {
    node.current_at.lock().unwrap().is_some_and(|at| now - at < CURRENT_FOR)
        || node.metrics(|metrics| {
            metrics.state.is_leader()
                && (metrics.last_quorum_acked.is_some_and(|at| at.elapsed() < CURRENT_FOR)
                    || metrics.membership_config.voter_ids().count() == 1)
        })
}

/// Takes note of a leader's call that came at `arrived`, and said that the log is committed up to `index`.
pub async fn follow(node: &Node, index: u64, arrived: Time) {
    if timeout(CURRENT_FOR, node.applied.reach(index)).await.is_ok() {
        let mut current_at = node.current_at.lock().unwrap();
        *current_at = current_at.max(Some(arrived));
    }
}

/// How long after a change was confirmed an edge that lacks it may still be sending unicast.
pub fn time_to_stop(position: Position) -> Duration {
    if position.is_everywhere { Duration::ZERO } else { CURRENT_FOR + MARGIN }
}

//! Silencing a leader that has no quorum, so that the edges which still hear it can elect another.

use std::sync::Arc;
use std::time::Duration;

use openraft::Instant as _;
use tokio::time::{Instant, sleep};

use crate::log::command::EncodedCommand;
use crate::log::types::NodeId;
use crate::node::Node;
use crate::protocol::{Request, poll};
use crate::recovery::survey::is_quorum;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a leader waits for an answer from a quorum that it can reach. Slow disks take seconds.
const PATIENCE: Duration = Duration::from_secs(8);
/// It is then silent for long enough for an election, and tries again.
const SILENCE: Duration = Duration::from_secs(3);

/// Pings show at once that too few edges are in reach, whatever their disks do. An edge that is in reach may
/// still be of no use, as when it has lost its disk, and only time shows that. Answers to heartbeats are not enough:
/// entries and the followers' own calls must get through too.
pub async fn keep_silent_without_quorum(node: Arc<Node>) {
    while node.leads().await {
        let mut in_reach_since = Instant::now();
        let (mut committed, mut kept_up) = (None, Instant::now());
        while node.raft.is_leader() {
            let (reachable, membership) = (node.mesh.reachable(), node.membership());
            let in_reach = |voter: &NodeId| *voter == node.id || reachable.contains(&voter.edge);
            let is_cut_off = !is_quorum(&membership, in_reach);
            if is_cut_off || is_quorum(&membership, |voter| *voter == node.id) {
                in_reach_since = Instant::now();
            }
            let answered = node.metrics(|metrics| metrics.last_quorum_acked);
            let waited = answered.map_or(Duration::MAX, |at| at.elapsed());
            let before = std::mem::replace(&mut committed, node.store.contents().committed);
            if committed != before
                || committed == node.store.last_log_id()
                || kept_up.elapsed() > PATIENCE / 4 && reaches_with_full_packets(&node).await
            {
                kept_up = Instant::now();
            }
            let waited = waited.max(kept_up.elapsed()).max(since_a_quorum_called(&node));
            let waited = waited.min(in_reach_since.elapsed()).as_millis();
            let gives_way = waited % (PATIENCE + SILENCE).as_millis() > PATIENCE.as_millis();
            node.store.elections.set_silent(is_cut_off || gives_way);
            sleep(LOOK_EVERY).await;
        }
        node.store.elections.set_silent(false);
        sleep(LOOK_EVERY).await;
    }
}

/// Whether a quorum answer a question that fills a packet and needs no disk. If it is their disks that hold
/// entries up, another leader would do no better.
async fn reaches_with_full_packets(node: &Node) -> bool {
    let question = Request::Understands(EncodedCommand(vec![0; 2000].into()));
    let answers = poll::<bool>(&node.mesh, &question).await;
    let answered =
        |voter: &NodeId| *voter == node.id || answers.iter().any(|it| it.0 == voter.edge);
    is_quorum(&node.membership(), answered)
}

/// Followers ask for a quorum read several times a second.
fn since_a_quorum_called(node: &Node) -> Duration {
    let (now, membership) = (tidecast_net::now(), node.membership());
    let mut calls = node.readers.lock().unwrap().last_asked.clone();
    calls.insert(node.id.edge, now);
    let is_enough = |since: &&_| is_quorum(&membership, |it| calls.get(&it.edge) >= Some(*since));
    calls.values().filter(is_enough).max().map_or(Duration::MAX, |since| now - *since)
}

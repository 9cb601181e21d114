//! Checking a leader's calls against this edge's log, and what the edge does if they contradict it.

use std::sync::Arc;

use openraft::raft::AppendEntriesRequest;
use tokio::task::spawn_blocking;

use super::revocations;
use crate::log::types::{Types, Vote};
use crate::node::Node;
use crate::protocol::{Unavailable, stopped};
use crate::recovery::contradiction::{by_entry, by_snapshot, replay, uncommitted_revocations};
use crate::recovery::wait::Wait;

pub fn check_append(
    node: &Arc<Node>,
    request: &AppendEntriesRequest<Types>,
) -> Result<(), Unavailable> {
    if is_deposed(node, &request.vote) {
        return Ok(());
    }
    let mut ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|e| e.log_id));
    let contradicts = ids.any(|id| by_entry(&node.store.contents(), id));
    conclude(node, &request.vote, contradicts)
}

pub async fn check_snapshot(
    node: &Arc<Node>,
    vote: &Vote,
    snapshot: bytes::Bytes,
) -> Result<(), Unavailable> {
    if is_deposed(node, vote) {
        return Ok(());
    }
    let own = node.store.contents().clone();
    let found = spawn_blocking(move || by_snapshot(&own, &snapshot)).await.map_err(stopped)?;
    // The state machine reports a snapshot that it can't read.
    conclude(node, vote, found.unwrap_or(false))
}

/// Raft turns such a leader away, and its log proves nothing.
fn is_deposed(node: &Node, leader: &Vote) -> bool {
    node.store.contents().vote.is_some_and(|own| leader.leader_id < own.leader_id)
}

fn conclude(node: &Arc<Node>, leader: &Vote, contradicts: bool) -> Result<(), Unavailable> {
    if contradicts {
        if node.gate.shut() {
            tracing::error!(
                "the fleet's log contradicts changes that this edge confirmed, so it stops serving"
            );
            node.applied.end_lease();
            node.raft.runtime_config().elect(false);
            tokio::spawn(pass_on_revocations(node.clone()));
        }
        return Err(Unavailable::Contradicted);
    }
    // A new leader may overwrite entries whose commit this edge never heard of.
    if node.store.last_log_id().is_some_and(|last| last.leader_id != leader.leader_id) {
        let uncommitted = uncommitted_revocations(&node.store.contents());
        uncommitted.into_iter().for_each(|consoles| revocations::queue(node, consoles));
    }
    Ok(())
}

async fn pass_on_revocations(node: Arc<Node>) -> Option<()> {
    let report = |revocations_passed_on| {
        node.set_wait(Some(Wait::Contradicted {
            log: node.log_file.clone(),
            revocations_passed_on,
        }))
    };
    report(false);
    let own = node.store.contents().clone();
    let state = spawn_blocking(move || replay(&own, u64::MAX)).await.ok()?.ok()?;
    if let Err(error) = revocations::submit_all(&node, &state.catalogue.revoked).await {
        tracing::error!(%error, "the fleet did not take this edge's revocations");
        return None;
    }
    report(true);
    Some(())
}

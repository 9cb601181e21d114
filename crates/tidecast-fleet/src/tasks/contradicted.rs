//! Checking a leader's calls against this edge's log, and what the edge does if they contradict it.

use std::sync::Arc;

use openraft::raft::AppendEntriesRequest;
use tidecast_wire::ids::ConsoleId;
use tokio::task::spawn_blocking;

use super::revocations;
use crate::log::contents::Contents;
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
        if !uncommitted.is_empty() {
            let own = node.store.contents().clone();
            tokio::spawn(pass_on(node.clone(), own, move |console| uncommitted.contains(console)));
        }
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
    pass_on(node.clone(), own, |_| true).await?;
    report(true);
    Some(())
}

/// Gives the fleet the chosen revocations of those that are in force at the end of the log `own`.
/// Undos are never passed on: a lost one only keeps a console out.
fn pass_on(
    node: Arc<Node>,
    own: Contents,
    is_chosen: impl Fn(&ConsoleId) -> bool + Send + 'static,
) -> impl Future<Output = Option<()>> {
    let under_way = node.revocations_under_way.clone();
    async move {
        let _under_way = under_way;
        let list = spawn_blocking(move || {
            let state = replay(&own, u64::MAX).ok()?;
            Some(Vec::from_iter(state.revocations().filter(|r| is_chosen(&r.console))))
        });
        let outcome = revocations::submit_all(&node, &list.await.ok()??).await;
        let refused =
            |error: &_| tracing::error!(%error, "the fleet did not take this edge's revocations");
        outcome.inspect_err(refused).ok()
    }
}

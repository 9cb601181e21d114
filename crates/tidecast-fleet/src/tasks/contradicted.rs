//! Checking a leader's calls against this edge's log, and what the edge does if they contradict it.

use std::net::SocketAddr;
use std::sync::Arc;

use openraft::raft::AppendEntriesRequest;
use tidecast_wire::ids::{ConsoleId, EdgeId};
use tokio::task::spawn_blocking;

use super::changes::submit;
use super::reports::survey;
use super::revocations;
use crate::log::command::Command;
use crate::log::contents::Contents;
use crate::log::types::{FleetId, Types, Vote};
use crate::node::Node;
use crate::protocol::{Change, RaftCall, Unavailable, stopped};
use crate::raft_config::SLOW_VOTE_TIMEOUT;
use crate::recovery::contradiction::{by_entry, by_snapshot, replay, uncommitted_revocations};
use crate::recovery::survey::{FENCE_GAP, is_foreign};
use crate::recovery::wait::Wait;

/// How many of its newest marks a contradicted edge shows the fleet. A loss is always of the newest.
const MARKS_SHOWN: usize = 4096;

/// Looks into a call from across a fence. The side with the higher term is the fleet, unless clocks were wrong
/// when a fence was drawn. An edge that was left out can then be the higher, and must depose no one.
pub async fn check_fence(node: &Arc<Node>, call: &RaftCall) -> Result<(), Unavailable> {
    let caller = call.vote().leader_id;
    let own_entry = node.store.last_log_id().map_or(0, |id| id.leader_id.term);
    if own_entry >= caller.term + FENCE_GAP && !node.gate.is_shut() {
        if is_foreign(&survey(node).await?, node.id.edge, own_entry) {
            return Err(contradicted(node));
        }
        // This edge's term must not reach the caller, as the survey may have missed the rest of its fleet.
        return Err(Unavailable::Recovering);
    }
    let their_entry = match call {
        RaftCall::PreVote(request) | RaftCall::Vote(request) => {
            request.last_log_id.map_or(0, |id| id.leader_id.term)
        }
        _ => caller.term,
    };
    let own_vote = node.store.contents().vote;
    if own_vote.is_some_and(|own| their_entry >= own.leader_id.term + FENCE_GAP)
        && node.gate.remembers()
    {
        let (reports, edge) = (survey(node).await?, caller.node_id.edge);
        if is_foreign(&reports, edge, their_entry) {
            return Err(Unavailable::Contradicted);
        }
        // This edge had a majority a moment ago, which may only have been slow to answer.
        let theirs = reports.iter().find(|report| report.id.edge == edge);
        if reports[0].since_current.is_some_and(|since| since < SLOW_VOTE_TIMEOUT)
            && theirs.is_none_or(|theirs| theirs.has_skipped(reports[0].committed))
        {
            return Err(Unavailable::Recovering);
        }
    }
    Ok(())
}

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

/// For a call from another fleet's log, which counts this edge as a member. If this edge's own does not
/// know the caller, it was founded from a config that is older than that fleet's members.
pub fn check_other_fleet(node: &Arc<Node>, fleet: FleetId, caller: (EdgeId, SocketAddr)) {
    if node.membership().nodes().any(|(member, _)| member.edge == caller.0) {
        return;
    }
    if stand_down(node) {
        tracing::error!("this edge has founded a second fleet, so it stops serving");
        node.gate.first_fleet.get_or_init(|| fleet);
        tokio::spawn(pass_on_revocations(node.clone()));
    }
    node.mesh.include([caller]);
}

/// Takes no further part in the log, and serves no more. Returns whether that is new.
fn stand_down(node: &Node) -> bool {
    let is_new = node.gate.shut();
    node.applied.end_lease();
    node.raft.runtime_config().elect(false);
    is_new
}

/// Raft turns such a leader away, and its log proves nothing.
fn is_deposed(node: &Node, leader: &Vote) -> bool {
    node.store.contents().vote.is_some_and(|own| leader.leader_id < own.leader_id)
}

fn contradicted(node: &Arc<Node>) -> Unavailable {
    if stand_down(node) {
        tracing::error!(
            "the fleet's log contradicts changes that this edge confirmed, so it stops serving"
        );
        tokio::spawn(pass_on_revocations(node.clone()));
    }
    Unavailable::Contradicted
}

fn conclude(node: &Arc<Node>, leader: &Vote, contradicts: bool) -> Result<(), Unavailable> {
    if contradicts {
        return Err(contradicted(node));
    }
    // A new leader may overwrite entries whose commit this edge never heard of.
    if let Some(last) = node.store.last_log_id().filter(|last| last.leader_id != leader.leader_id)
        && node.passed_on.lock().unwrap().replace(last) != Some(last)
    {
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
        let log = node.log_file.clone();
        node.set_wait(Some(match node.gate.first_fleet.get() {
            Some(_) => Wait::SecondFleet { log, revocations_passed_on },
            None => Wait::Contradicted { log, revocations_passed_on },
        }))
    };
    report(false);
    let own = node.store.contents().clone();
    hold_if_changes_are_lost(&node, own.clone()).await;
    pass_on(node.clone(), own, |_| true).await?;
    report(true);
    Some(())
}

/// Holds the fleet if it lacks a recorded change that is in the log `own`. One that has lost only key
/// epochs, or whose operator has made the loss good already, serves on.
async fn hold_if_changes_are_lost(node: &Node, own: Contents) -> Option<()> {
    let marks = spawn_blocking(move || replay(&own, u64::MAX)).await.ok()?.ok()?.marks;
    let newest = marks[marks.len().saturating_sub(MARKS_SHOWN)..].to_vec();
    submit(node, Change::Command(Command::HoldUnlessMarked(newest).encode())).await.ok().map(drop)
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
        let replaying = node.replaying.lock().await;
        let list = spawn_blocking(move || {
            let state = replay(&own, u64::MAX).ok()?;
            Some(Vec::from_iter(state.revocations().filter(|r| is_chosen(&r.console))))
        });
        let list = list.await.ok()??;
        drop(replaying);
        let outcome = revocations::submit_all(&node, &list).await;
        let refused =
            |error: &_| tracing::error!(%error, "the fleet did not take this edge's revocations");
        outcome.inspect_err(refused).ok()
    }
}

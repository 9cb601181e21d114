//! Getting a change made: by this edge if it leads, and otherwise by the one that does.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tokio::time::{sleep, timeout};

use super::{currency, hold, membership};
use crate::error::{Error, Rejection};
use crate::leader::{RETRY, ask_leader, commit, prepare_to_append};
use crate::log::command::{Command, EncodedCommand, Outcome, Position};
use crate::log::compaction::{entry_fits, room_beside};
use crate::log::types::{Addresses, FleetId};
use crate::node::Node;
use crate::protocol::{Change, Request, Unavailable, ask, poll};
use crate::recovery::survey::is_quorum;

/// How long a change waits for a leader. It outlasts an election, and leaves time to ask another edge.
pub const CHANGE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a committed change waits to reach the rest of the edges that are up.
const REPLICATION_TIMEOUT: Duration = Duration::from_millis(500);
/// The leader takes commands one at a time if a copy from every edge to every edge would be more bytes than this.
const LARGE: usize = 16 << 20;

/// Waits for a change to be decided and to show in this edge's catalogue, or says that it has not.
pub async fn confirmed(
    node: &Node,
    decision: impl Future<Output = Option<Outcome>>,
) -> Result<Position, Error> {
    let shown = async {
        let position = decision.await.ok_or(Error::NoQuorum)??;
        node.applied.caught_up.subscribe().wait_for(|caught_up| *caught_up).await.ok();
        node.applied.reach(position.index).await;
        Ok(position)
    };
    timeout(CHANGE_TIMEOUT, shown).await.map_err(|_| Error::NoQuorum)?
}

/// Asks until a leader has decided.
pub async fn submit(node: &Node, change: Change) -> Outcome {
    loop {
        let request = |fleet| Request::Change(fleet, change.clone());
        let answer = if node.gate.is_shut() {
            ask_everyone(node, request).await
        } else {
            // Boxed, or callers would nest futures past the compiler's limit.
            ask_leader(node, request, lead_change(node, change.clone()).boxed()).await
        };
        if let Ok(outcome) = answer {
            return outcome;
        }
        sleep(RETRY).await;
    }
}

/// An edge that takes no part in raft does not know which edge leads.
async fn ask_everyone(
    node: &Node,
    request: impl FnOnce(FleetId) -> Request,
) -> Result<Outcome, Unavailable> {
    let fleet = node.gate.first_fleet.get().copied().or(node.store.fleet());
    let request = request(fleet.ok_or(Unavailable::Stranger)?);
    for edge in node.mesh.reachable() {
        if let Ok(outcome) = ask(&node.mesh, edge, &request, CHANGE_TIMEOUT).await {
            return Ok(outcome);
        }
    }
    Err(Unavailable::NotLeading)
}

pub async fn lead_change(node: &Node, change: Change) -> Result<Outcome, Unavailable> {
    hold::judge_disks(node).await?;
    // Every edge may bring a copy of one long list, which must go out to the others only once.
    let edges = node.membership().nodes().count();
    let turn = match &change {
        Change::Command(command) if command.0.len() * edges * edges > LARGE => Some(
            timeout(CHANGE_TIMEOUT, node.large_change.lock())
                .await
                .or(Err(Unavailable::NotLeading))?,
        ),
        _ => None,
    };
    prepare_to_append(node).await?;
    match change {
        Change::AddEdge(edge, addresses) => membership::add(node, edge, addresses).await,
        Change::MoveEdge(edge, addresses) => membership::set_addresses(node, edge, addresses).await,
        Change::RemoveEdge(edge) => membership::remove(node, edge).await,
        Change::Command(command) => {
            let mut outcome = match still_needed(node, command) {
                Some(command) => commit_if_fit(node, command).await?,
                None => Ok(node.applied.state.borrow().position()),
            };
            drop(turn);
            if let Ok(position) = &mut outcome {
                let (replicated, is_everywhere) = tokio::join!(
                    await_replication(node, position.index),
                    currency::is_everywhere(node, position.index)
                );
                replicated?;
                position.is_everywhere = is_everywhere;
            }
            Ok(outcome)
        }
    }
}

async fn commit_if_fit(node: &Node, command: EncodedCommand) -> Result<Outcome, Unavailable> {
    let outdated = cant_read(node, &command).await;
    if !outdated.is_empty() {
        Ok(Err(Rejection::NeedsUpgrade(outdated)))
    } else if would_fill_disks(node, command.0.len()).await {
        Ok(Err(Rejection::DisksTooFull))
    } else {
        commit(node, command).await
    }
}

/// Whether too few of the edges that are up have room for an entry.
async fn would_fill_disks(node: &Node, bytes: usize) -> bool {
    if entry_fits(bytes, || 0) {
        return false;
    }
    let request = Request::TooFullFor(bytes);
    let (own, others) = tokio::join!(is_too_full(node, bytes), poll::<bool>(&node.mesh, &request));
    let mut full = Vec::from_iter(others.into_iter().filter(|it| it.1).map(|it| it.0));
    full.extend(own.then_some(node.id.edge));
    let up = [node.mesh.reachable(), vec![node.id.edge]].concat();
    !full.is_empty()
        && !is_quorum(&node.membership(), |it| up.contains(&it.edge) && !full.contains(&it.edge))
}

/// A disk that hangs must not hold up the log's thread.
pub async fn is_too_full(node: &Node, bytes: usize) -> bool {
    let file = node.log_file.clone();
    let fits = tokio::task::spawn_blocking(move || entry_fits(bytes, || room_beside(&file)));
    matches!(timeout(REPLICATION_TIMEOUT, fits).await, Ok(Ok(false)))
}

/// Drops the edits and revocations that the log knows already, so that a retry costs it nothing.
fn still_needed(node: &Node, command: EncodedCommand) -> Option<EncodedCommand> {
    let state = node.applied.state.borrow().clone();
    let needed = match command.decode() {
        Ok(Command::Stamped(mut edits)) => {
            edits.retain(|(stamp, edit)| !state.has_had(stamp, edit));
            (!edits.is_empty()).then_some(Command::Stamped(edits))
        }
        Ok(Command::RevokeUnlessUndone(mut revocations)) => {
            revocations.retain(|revocation| !state.knows(revocation));
            (!revocations.is_empty()).then_some(Command::RevokeUnlessUndone(revocations))
        }
        _ => return Some(command),
    };
    needed.as_ref().map(Command::encode)
}

/// The edges that are up and would have to stop at this command.
async fn cant_read(node: &Node, command: &EncodedCommand) -> Vec<EdgeId> {
    let answers = poll::<bool>(&node.mesh, &Request::Understands(command.clone())).await;
    let others = answers.into_iter().filter(|(_, reads, _)| !reads).map(|(edge, ..)| edge);
    let mut edges: Vec<_> = others.chain(command.decode().err().map(|_| node.id.edge)).collect();
    edges.sort_unstable();
    edges
}

/// Waits for a committed entry to reach every voter that is up, since a bare majority would not
/// outlast lost disks and absent edges together. It insists on a majority that still holds the
/// entry now: one that acknowledged it may have come back since with an old disk.
async fn await_replication(node: &Node, index: u64) -> Result<(), Unavailable> {
    hold::judge_disks(node).await?;
    let membership = node.membership();
    let reachable = node.mesh.reachable();
    let awaited: Vec<_> = membership
        .voter_ids()
        .filter(|id| *id == node.id || reachable.contains(&id.edge))
        .collect();
    let wait = node.raft.wait(Some(REPLICATION_TIMEOUT));
    wait.metrics(|metrics| awaited.iter().all(|id| membership::holds(metrics, id, index)), "")
        .await
        .ok();
    let held_by_majority = node.metrics(|metrics| {
        (membership.get_joint_config().iter()).all(|voters| {
            voters.iter().filter(|id| membership::holds(metrics, id, index)).count()
                > voters.len() / 2
        })
    });
    held_by_majority.then_some(()).ok_or(Unavailable::NotLeading)
}

/// Brings the log up to date if this edge's config gives it a new console address.
pub async fn announce_move(node: Arc<Node>, console: SocketAddr) -> Option<()> {
    let edge = node.id.edge;
    let logged = node
        .applied
        .catalogue
        .subscribe()
        .wait_for(|c| c.edges.contains_key(&edge))
        .await
        .ok()?
        .edges[&edge];
    if logged != console {
        let addresses = Addresses { console, ..*node.configured.get(&edge)? };
        submit(&node, Change::MoveEdge(edge, addresses)).await.ok()?;
    }
    Some(())
}

/// Keeps the log's IPv6 address for this edge as its config has it, for as long as the edge runs.
pub async fn announce_ipv6(node: Arc<Node>, address: Option<SocketAddr>) -> Option<()> {
    let (edge, mut catalogues) = (node.id.edge, node.applied.catalogue.subscribe());
    loop {
        let differs = |c: &Arc<Catalogue>| {
            c.edges.contains_key(&edge) && c.ipv6_edges.get(&edge) != address.as_ref()
        };
        catalogues.wait_for(differs).await.ok()?;
        match submit(&node, Change::Command(Command::SetIpv6Address(edge, address).encode())).await
        {
            Ok(position) => node.applied.reach(position.index).await,
            Err(error) => tracing::warn!(%error, "the fleet did not take this edge's IPv6 address"),
        }
        sleep(CHANGE_TIMEOUT).await;
    }
}

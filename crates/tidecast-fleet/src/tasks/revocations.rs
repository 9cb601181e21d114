//! Revoking consoles. Calls that overlap share one entry.
//!
//! A revocation stays queued after its caller has given up, so that it reaches the next leader
//! before that leader's first epoch. It says how many of the console's revocations this edge knew to be
//! undone, so that one which comes late can't cancel an undo that the operator has made meanwhile.

use std::sync::Arc;
use std::time::Duration;

use tidecast_trust::Certificate;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::ids::ConsoleId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::certificates;
use super::changes::{confirmed, submit};
use crate::error::{Error, Rejection};
use crate::leader::RETRY;
use crate::log::command::{Command, Outcome, Position, Revocation};
use crate::node::{Node, PendingRevocation};
use crate::protocol::{Change, Request, poll};

/// Calls that may wait for the log. Later callers wait for room.
pub const QUEUE: usize = 1024;
/// An entry takes no further call once it has this many consoles, and a larger call is split.
const BATCH: usize = 16_384;
/// An epoch counts as in use this long after its start, when every edge's clock has passed it.
const CLOCK_MARGIN: Duration = Duration::from_millis(250);

/// Revokes consoles, and returns where the last of them fell in the log.
pub async fn revoke(
    node: &Node,
    consoles: Vec<ConsoleId>,
    caller: Option<&Certificate>,
) -> Result<Position, Error> {
    let mut batches = consoles.chunks(BATCH);
    let mut position = commit(node, batches.next().unwrap_or_default(), caller).await?;
    for batch in batches {
        position = commit(node, batch, caller).await?;
    }
    Ok(position)
}

/// Returns the first epoch after `position`, once the epoch before that one is in use.
pub async fn await_lockout(node: &Node, position: Position) -> Result<u64, Error> {
    timeout(EPOCH_LEAD + EPOCH_LENGTH, last_epoch_in_use(node, position))
        .await
        .map_err(|_| Error::NoQuorum)?;
    Ok(position.next_epoch)
}

async fn commit(
    node: &Node,
    consoles: &[ConsoleId],
    caller: Option<&Certificate>,
) -> Result<Position, Error> {
    loop {
        // An edge that has not caught up knows of no undo, so its counts would pass for old ones.
        let is_caught_up = *node.applied.caught_up.borrow();
        let undone = is_caught_up.then(|| node.applied.state.borrow().undone.clone());
        let ((committed, outcome), caller) = (oneshot::channel(), caller.cloned());
        let pending = PendingRevocation { consoles: consoles.to_vec(), undone, caller, committed };
        let position = confirmed(node, async {
            node.revocations.send(pending).await.ok()?;
            outcome.await.ok()
        })
        .await?;
        // This edge may have lagged behind an undo. A caller that still waits comes after that.
        let revoked = node.applied.state.borrow().catalogue.revoked.clone();
        if consoles.iter().all(|console| revoked.contains(console)) {
            return Ok(position);
        }
    }
}

/// Undoes revocations. One that is no longer in force is left out.
pub async fn undo(node: &Node, revocations: &[Revocation]) -> Result<(), Error> {
    for batch in revocations.chunks(BATCH) {
        let change = Change::Command(Command::Unrevoke(batch.to_vec()).encode());
        confirmed(node, async { Some(submit(node, change).await) }).await?;
    }
    Ok(())
}

/// Makes revocations again however long it takes, without waiting for this edge's own catalogue.
pub async fn submit_all(node: &Node, revocations: &[Revocation]) -> Result<(), Rejection> {
    for batch in revocations.chunks(BATCH) {
        submit(node, Change::Command(Command::RevokeUnlessUndone(batch.to_vec()).encode())).await?;
    }
    Ok(())
}

async fn last_epoch_in_use(node: &Node, position: Position) {
    let in_use = position.last_epoch_start + CLOCK_MARGIN;
    loop {
        match node.clock.at(tidecast_net::now()) {
            Some(now) if now >= in_use => return,
            // A new era can move time forward, so look again before long.
            Some(now) => sleep((in_use - now).min(Duration::from_secs(1))).await,
            None => sleep(RETRY).await,
        }
    }
}

pub async fn submit_queued(node: Arc<Node>, mut queue: mpsc::Receiver<PendingRevocation>) {
    while let Some(first) = queue.recv().await {
        let _under_way = node.revocations_under_way.clone();
        let (mut count, mut calls) = (first.consoles.len(), vec![first]);
        while count < BATCH
            && calls.len() < QUEUE
            && let Ok(more) = queue.try_recv()
        {
            count += more.consoles.len();
            calls.push(more);
        }
        // An edge that was cut off has taken calls from admins that the fleet may have shut out.
        certificates::catch_up(&node).await;
        let credentials = &node.mesh.gatekeeper.credentials;
        calls.retain(|call| {
            call.caller.as_ref().is_none_or(|by| !credentials.is_revoked(&by.serial))
        });
        let outcome = submit_calls(&node, &mut calls).await;
        for call in calls {
            call.committed.send(outcome.clone()).ok();
        }
    }
}

async fn submit_calls(node: &Node, calls: &mut [PendingRevocation]) -> Outcome {
    let (mut plain, mut counted) = (Vec::new(), Vec::new());
    for PendingRevocation { consoles, undone, .. } in calls {
        match undone {
            Some(undone) => {
                counted.extend(consoles.drain(..).map(|id| Revocation::under(undone, id)))
            }
            None => plain.append(consoles),
        }
    }
    let submit = |command: Command| submit(node, Change::Command(command.encode()));
    if !plain.is_empty() {
        submit(Command::Revoke(plain)).await?;
    }
    submit(Command::RevokeUnlessUndone(counted)).await
}

/// Whether this edge has revocations that are not committed yet.
pub fn any_queued(node: &Node) -> bool {
    Arc::strong_count(&node.revocations_under_way) > 1 || node.revocations.capacity() < QUEUE
}

/// Resolves once every voter has said that it has none queued, so never while one is down.
pub async fn none_queued(node: &Node) {
    loop {
        let answers = poll::<bool>(&node.mesh, &Request::Revoking).await;
        let has_none = |edge| answers.iter().any(|&(from, queued, _)| from == edge && !queued);
        let is_clear = |edge| if edge == node.id.edge { !any_queued(node) } else { has_none(edge) };
        if node.membership().voter_ids().all(|voter| is_clear(voter.edge)) {
            return;
        }
        sleep(RETRY).await;
    }
}

//! Revoking consoles. Calls that overlap share one entry.
//!
//! A revocation stays queued after its caller has given up, so that it reaches the next leader
//! before that leader's first epoch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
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
use crate::log::command::{Command, Position};
use crate::node::{Node, PendingRevocation};
use crate::protocol::{Change, Request, poll};

/// Calls that may wait for the log. Later callers wait for room.
pub const QUEUE: usize = 1024;
/// An entry takes no further call once it has this many consoles, and a larger call is split.
const BATCH: usize = 16_384;
/// An epoch counts as in use this long after its start, when every edge's clock has passed it.
const CLOCK_MARGIN: Duration = Duration::from_millis(250);

/// Returns the first epoch that locks the consoles out, once the epoch before it is in use.
pub async fn revoke(
    node: &Node,
    mut consoles: Vec<ConsoleId>,
    caller: Option<&Certificate>,
) -> Result<u64, Error> {
    let mut position =
        commit(node, consoles.split_off(consoles.len().saturating_sub(BATCH)), caller).await?;
    while !consoles.is_empty() {
        position =
            commit(node, consoles.split_off(consoles.len().saturating_sub(BATCH)), caller).await?;
    }
    timeout(EPOCH_LEAD + EPOCH_LENGTH, last_epoch_in_use(node, position))
        .await
        .map_err(|_| Error::NoQuorum)?;
    Ok(position.next_epoch)
}

async fn commit(
    node: &Node,
    consoles: Vec<ConsoleId>,
    caller: Option<&Certificate>,
) -> Result<Position, Error> {
    let (committed, outcome) = oneshot::channel();
    confirmed(node, async {
        node.revocations
            .send(PendingRevocation { consoles, caller: caller.cloned(), committed })
            .await
            .ok()?;
        outcome.await.ok()
    })
    .await
}

/// Revokes consoles in the background.
pub fn queue(node: &Node, consoles: Vec<ConsoleId>) {
    let queue = node.revocations.clone();
    let pending = PendingRevocation { consoles, caller: None, committed: oneshot::channel().0 };
    tokio::spawn(async move { queue.send(pending).await.ok() });
}

/// Revokes consoles however long it takes, without waiting for this edge's own catalogue.
pub async fn submit_all(node: &Node, consoles: &BTreeSet<ConsoleId>) -> Result<(), Rejection> {
    for batch in Vec::from_iter(consoles.iter().cloned()).chunks(BATCH) {
        submit(node, Change::Command(Command::Revoke(batch.to_vec()).encode())).await?;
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
        node.submitting_revocations.store(true, Relaxed);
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
        let consoles = calls.iter_mut().flat_map(|call| call.consoles.drain(..)).collect();
        let outcome = submit(&node, Change::Command(Command::Revoke(consoles).encode())).await;
        node.submitting_revocations.store(false, Relaxed);
        for call in calls {
            call.committed.send(outcome.clone()).ok();
        }
    }
}

/// Whether this edge has revocations that are not committed yet.
pub fn any_queued(node: &Node) -> bool {
    node.submitting_revocations.load(Relaxed) || node.revocations.capacity() < QUEUE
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

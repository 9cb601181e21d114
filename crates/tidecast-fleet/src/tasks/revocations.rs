//! Revoking consoles. Calls that overlap share one entry.
//!
//! A revocation stays queued after its caller has given up, so that it reaches the next leader
//! before that leader's first epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidecast_trust::Certificate;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::ids::ConsoleId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::changes::{confirmed, submit};
use super::{certificates, currency};
use crate::error::{Error, Rejection};
use crate::leader::RETRY;
use crate::log::command::{Command, Edit, Outcome, Position, Revocation, Stamp};
use crate::log::guard;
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
    stamp: &Stamp,
    consoles: &[ConsoleId],
    caller: Option<&Certificate>,
) -> Result<Position, Error> {
    // A mark stands for one entry, so whoever sends one has split the list.
    let mut batches = consoles.chunks(if stamp.mark.is_some() { usize::MAX } else { BATCH });
    let mut position = commit(node, stamp, batches.next().unwrap_or_default(), caller).await?;
    for batch in batches {
        position = commit(node, stamp, batch, caller).await?;
    }
    Ok(position)
}

/// Returns the first epoch after `position`, once the epoch before that one is in use, and no edge
/// sends unicast without knowing of it.
pub async fn await_lockout(node: &Node, position: Position) -> Result<u64, Error> {
    let in_use = timeout(EPOCH_LEAD + EPOCH_LENGTH, last_epoch_in_use(node, position));
    let (in_use, ()) = tokio::join!(in_use, sleep(currency::time_to_stop(position)));
    in_use.map(|()| position.next_epoch).map_err(|_| Error::NoQuorum)
}

async fn commit(
    node: &Node,
    stamp: &Stamp,
    consoles: &[ConsoleId],
    caller: Option<&Certificate>,
) -> Result<Position, Error> {
    let ((committed, outcome), caller) = (oneshot::channel(), caller.cloned());
    let pending =
        PendingRevocation { consoles: consoles.to_vec(), stamp: stamp.clone(), caller, committed };
    let position = confirmed(node, async {
        node.revocations.send(pending).await.ok()?;
        outcome.await.ok()
    })
    .await?;
    let revoked = node.applied.state.borrow().catalogue.revoked.clone();
    match consoles.iter().find(|console| !revoked.contains(console)) {
        Some(console) => Err(Rejection::Overtaken(guard::console(console)).into()),
        None => Ok(position),
    }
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
    let mut lists = BTreeMap::<Stamp, BTreeSet<ConsoleId>>::new();
    for call in calls {
        lists.entry(call.stamp.clone()).or_default().extend(call.consoles.drain(..));
    }
    let edits = lists.into_iter().map(|(stamp, list)| (stamp, Edit::Revoke(Vec::from_iter(list))));
    submit(node, Change::Command(Command::Stamped(edits.collect()).encode())).await
}

/// Whether this edge has revocations that are not committed yet.
pub fn any_queued(node: &Node) -> bool {
    Arc::strong_count(&node.revocations_under_way) > 1 || node.revocations.capacity() < QUEUE
}

/// Resolves once every voter that is up has said that it has none queued, and with `even_absent`, every other.
pub async fn none_queued(node: &Node, even_absent: bool) {
    loop {
        let answers = poll::<bool>(&node.mesh, &Request::Revoking).await;
        let has_none = |edge| answers.iter().any(|&(from, queued, _)| from == edge && !queued);
        let is_excused = |edge| !even_absent && !node.mesh.reachable().contains(&edge);
        let is_clear = |edge| match edge == node.id.edge {
            true => !any_queued(node),
            false => has_none(edge) || is_excused(edge),
        };
        if node.membership().voter_ids().all(|voter| is_clear(voter.edge)) {
            return;
        }
        sleep(RETRY).await;
    }
}

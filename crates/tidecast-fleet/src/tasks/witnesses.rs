//! Holding a fleet whose log lacks a change that someone outside it has seen.
//!
//! Disks that are rolled back together agree with each other. So the mark of the newest change is also
//! kept where a rollback of `data_dir` does not reach: in each edge's witness file, and in the receipt that
//! each console holds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidecast_wire::receipt::Receipt;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::changes::submit;
use crate::log::command::Command;
use crate::log::state::State;
use crate::node::Node;
use crate::protocol::Change;

/// Resolves once the fleet has the change in the witness file, or is held. The edge must have caught up.
pub async fn check_file(node: &Node) {
    let lacks = |mark: &u64| !node.applied.state.borrow().has_mark(*mark);
    if let Some(mark) = node.witness_file.read().filter(lacks) {
        tracing::error!("the fleet's log lacks a change that this edge once had");
        node.lost_marks.lock().unwrap().insert(mark);
        hold(node, Command::HoldUnlessMarked(vec![mark])).await;
    }
}

/// Keeps the witness file up to date. While the fleet is held, the file may be all that knows better.
pub async fn keep_file(node: Arc<Node>) -> Option<()> {
    node.applied.caught_up.subscribe().wait_for(|caught_up| *caught_up).await.ok()?;
    let newest = |state: &State| (!state.catalogue.held).then(|| state.marks.last().copied());
    let (mut states, mut written) = (node.applied.state.subscribe(), None);
    loop {
        let is_news = |state: &State| newest(state).is_some_and(|mark| Some(mark) != written);
        let mark = newest(&*states.wait_for(is_news).await.ok()?)?;
        let file = node.witness_file.clone();
        spawn_blocking(move || mark.map_or_else(|| file.clear(), |it| file.write(it)))
            .await
            .ok()?;
        written = Some(mark);
    }
}

/// Forgets the lost changes at the end of each hold, as the operator has given up any that are still lost.
pub async fn forget_lost_marks(node: Arc<Node>) -> Option<()> {
    node.applied.caught_up.subscribe().wait_for(|caught_up| *caught_up).await.ok()?;
    let mut states = node.applied.state.subscribe();
    loop {
        states.wait_for(|state| state.catalogue.held).await.ok()?;
        states.wait_for(|state| !state.catalogue.held).await.ok()?;
        node.lost_marks.lock().unwrap().clear();
    }
}

/// Notes the highest epoch number that this edge has had, where no restore of its log lowers it.
pub async fn keep_epoch(node: Arc<Node>) -> Option<()> {
    let mut states = node.applied.state.subscribe();
    let last = |state: &State| state.position().next_epoch - 1;
    loop {
        let is_news = |state: &State| last(state) > node.highest_epoch.load(Relaxed);
        let sequence = last(&*states.wait_for(is_news).await.ok()?);
        node.highest_epoch.store(sequence, Relaxed);
        let file = node.witness_file.clone();
        // A folder that can't be written gets a warning with each mark.
        spawn_blocking(move || file.write_epoch(sequence)).await.ok()?.ok();
    }
}

/// Passes on receipts for changes that this edge's log lacks. The log judges them, as the edge may only
/// be behind.
pub async fn submit_receipts(node: Arc<Node>, mut receipts: mpsc::Receiver<Receipt>) {
    while let Some(receipt) = receipts.recv().await {
        keep_while_leaderless(&node, receipt.mark).await;
        node.lost_marks.lock().unwrap().insert(receipt.mark);
        hold(&node, Command::HoldForReceipt(receipt)).await;
        if !node.applied.state.borrow().catalogue.held {
            node.lost_marks.lock().unwrap().remove(&receipt.mark);
        }
    }
}

/// Puts a receipt's mark in the witness file if the fleet has no leader until its operator comes, since the
/// edge may restart before that. A file that already shows a loss is left alone.
async fn keep_while_leaderless(node: &Node, mark: u64) -> Option<()> {
    let mut shown = node.applied.catalogue.subscribe();
    shown.wait_for(|shown| shown.held || !shown.edges.is_empty()).await.ok()?;
    let stored = node.stored.lock().unwrap().clone().filter(|_| shown.borrow().edges.is_empty())?;
    let file = node.witness_file.clone();
    let keep = move || file.read().is_none_or(|own| stored.has_mark(own)).then(|| file.write(mark));
    spawn_blocking(keep).await.ok()?
}

async fn hold(node: &Node, command: Command) {
    if let Ok(position) = submit(node, Change::Command(command.encode())).await {
        node.applied.reach(position.index).await;
    }
}

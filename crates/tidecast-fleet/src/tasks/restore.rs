//! Holding a fleet whose log was restored from a backup, until its operator has made good what it lacks.

use std::sync::Arc;

use tokio::time::sleep;

use crate::leader::{RETRY, commit};
use crate::log::command::Command;
use crate::log::contents::Write;
use crate::log::origin::Origin;
use crate::node::Node;
use crate::protocol::{Request, Unavailable, poll};

pub fn origin(node: &Node) -> Origin {
    *node.origin.lock().unwrap()
}

/// Holds the fleet if a majority of its disks are restored or empty, and one at least is restored.
/// That majority may have been the only one to hold a confirmed change.
///
/// The leader does this before an epoch that follows an outage, so no edge has a lease before the hold.
pub async fn hold_if_restored(node: &Node) -> Result<(), Unavailable> {
    let voters: Vec<_> = node.membership().voter_ids().map(|voter| voter.edge).collect();
    let others = poll::<Origin>(&node.mesh, &Request::Origin).await;
    let others = others.into_iter().filter(|(edge, ..)| voters.contains(edge));
    let origins: Vec<_> = others.map(|(_, origin, _)| origin).chain([origin(node)]).collect();
    let is_majority = |edges: usize| edges > voters.len() / 2;
    if !is_majority(origins.len()) {
        return Err(Unavailable::NotLeading);
    }
    let forgetful = origins.iter().filter(|origin| **origin != Origin::Own).count();
    if origins.contains(&Origin::Restored)
        && is_majority(forgetful)
        && !node.applied.state.borrow().catalogue.held
    {
        tracing::error!(
            "the fleet's log was restored from a backup, so no console is served until `tidecast restore`"
        );
        commit(node, Command::Hold.encode()).await?.ok();
    }
    Ok(())
}

/// Makes a restored or empty log this edge's own once it has a lease. By then it has caught up, with
/// the hold if there is one.
pub async fn adopt_log(node: Arc<Node>) {
    match origin(&node) {
        Origin::Own => return,
        Origin::Restored => tracing::warn!("this edge's log is a copy, and may be out of date"),
        Origin::Empty => {}
    }
    let has_lease = || {
        let now = node.clock.at(tidecast_net::now());
        now.is_some_and(|now| node.applied.catalogue.borrow().epoch_at(now).is_some())
    };
    while !has_lease() {
        sleep(RETRY).await;
    }
    *node.origin.lock().unwrap() = Origin::Own;
    node.store.write(Write::Adopt).await.ok();
}

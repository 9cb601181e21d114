//! Holding a fleet that may have lost confirmed changes, until its operator has made them good.
//!
//! A leader has every change that was confirmed in its own term, so a loss can only come with a new leader.
//! Each one therefore judges the edges' disks before it does anything else.

use super::reports::survey;
use crate::leader::{commit, prepare_to_append};
use crate::log::command::Command;
use crate::node::Node;
use crate::protocol::Unavailable;
use crate::recovery::survey::reason_to_hold;

/// Returns once this leader has judged the disks in its present term, and has held the fleet if it must.
pub async fn judge_disks(node: &Node) -> Result<(), Unavailable> {
    let mut judged = node.judged_term.lock().await;
    let term = node.metrics(|metrics| metrics.current_term);
    if *judged == Some(term) {
        return Ok(());
    }
    prepare_to_append(node).await?;
    let (reachable, reports) = (node.mesh.reachable(), survey(node).await?);
    if let Some(reason) = reason_to_hold(&reports) {
        let answered = |edge| reports.iter().any(|report| report.id.edge == edge);
        let voters = Vec::from_iter(reports[0].membership.voter_ids().map(|voter| voter.edge));
        let (heard, silent): (Vec<_>, Vec<_>) = voters.iter().partition(|edge| answered(**edge));
        // An edge that was only slow to answer may yet vouch.
        if heard.len() <= silent.len() || silent.iter().any(|edge| reachable.contains(edge)) {
            return Err(Unavailable::NotLeading);
        }
        tracing::error!("the fleet serves no console until `tidecast restore`, as {reason}");
        commit(node, Command::HoldFor(reason).encode()).await?.ok();
    }
    *judged = Some(term);
    Ok(())
}

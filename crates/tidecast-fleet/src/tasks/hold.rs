//! Holding a fleet that may have lost confirmed changes, until its operator has made them good.
//!
//! A leader trusts a quorum only if it has judged the disks behind it. A disk can change only while its edge
//! is away, so a judgement stands until the term ends or an edge connects anew.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::currency;
use super::reports::survey;
use crate::leader::{commit, confirm_leadership, prepare_to_append};
use crate::log::command::Command;
use crate::log::types::NodeId;
use crate::node::{Judgement, Node, Waking};
use crate::protocol::Unavailable;
use crate::raft_config::SLOW_VOTE_TIMEOUT;
use crate::recovery::survey::{Report, is_quorum, reason_to_hold, some_majority, vouchers};

/// Edges that were rolled back along with the leader have seen their own clocks jump within this time.
const OTHERS_WAKE: Duration = Duration::from_secs(3);
/// In this time, other edges can't elect a leader, confirm a change, and have a machine restored with its memory.
const NO_TIME_FOR_ROLLBACK: Duration = Duration::from_secs(7);

/// Hears from a quorum whose disks this leader has judged, holds the fleet if it must, and applies everything
/// committed so far. Returns the index that it reached.
pub async fn judge_disks(node: &Node) -> Result<u64, Unavailable> {
    // First, since an edge may connect and answer while the leader waits for its quorum.
    let index = confirm_leadership(node).await?;
    let mut judgement = node.judgement.lock().await;
    if !judgement.as_ref().is_some_and(|judgement| stands(judgement, node)) {
        *judgement = Some(judge(node).await?);
    }
    // A hold may have been committed meanwhile.
    Ok(index.max(node.applied.state.borrow().position().index))
}

/// An edge that has connected since needs no new survey while enough of those that vouched have stayed.
/// Otherwise edges on bad links could keep the leader surveying.
fn stands(Judgement { term, began, sessions, vouchers, .. }: &Judgement, node: &Node) -> bool {
    let mut stayed = node.mesh.sessions();
    stayed.retain(|session| sessions.contains(session));
    let still_vouches = |voter: &NodeId| {
        vouchers.contains(voter)
            && (*voter == node.id || stayed.iter().any(|(edge, _)| *edge == voter.edge))
    };
    *term == node.metrics(|metrics| metrics.current_term)
        && !node.has_woken_since(*began)
        && (*sessions == node.mesh.latest_sessions()
            || !some_majority(&node.membership(), |voter| !still_vouches(voter)))
}

/// Whether a leader that has stopped vouching, because its clock jumped, should look again before it holds the fleet.
///
/// No connection outlasts a rollback of one end. So if an edge whose clocks did not jump has stayed
/// connected, the leader's clock was only set, and it vouches again.
fn may_have_been_a_step(node: &Node, surveyed: Time, reports: &[Report]) -> bool {
    let waking = node.waking.lock().unwrap().clone().filter(|_| !reports[0].vouches);
    let Some(Waking { at, mut sessions }) = waking else { return false };
    if surveyed - at < OTHERS_WAKE {
        return true;
    }
    let now = node.mesh.sessions();
    sessions.retain(|session| now.contains(session));
    let has_stayed = |report: &Report| sessions.iter().any(|(edge, _)| *edge == report.id.edge);
    let was_a_step = reports.iter().any(|report| report.vouches && has_stayed(report));
    if was_a_step {
        node.freshness.vouch();
    }
    was_a_step
}

/// Lets the one running edge whose clock has jumped vouch, if another was current too lately for a rollback to fit in.
fn excuse_lone_jump(node: &Node, reports: &mut [Report]) {
    let knows_better = reports.iter().any(|report| {
        report.vouches
            && report.committed <= reports[0].last
            && report.since_current.is_some_and(|since| since < NO_TIME_FOR_ROLLBACK)
    });
    let mut jumped = reports.iter_mut().filter(|report| report.remembers && !report.vouches);
    if let (Some(only), None, true) = (jumped.next(), jumped.next(), knows_better) {
        only.vouches = true;
        if only.id == node.id {
            node.freshness.vouch();
        }
    }
}

/// Drops a leader's time if a survey shows that it may have been paused. Too few edges may have kept the time
/// for their datagrams to show that, and those that have none are about to take the leader's.
fn check_time(node: &Node, reports: &[Report]) {
    let now = tidecast_net::now();
    reports[1..].iter().for_each(|report| node.clock.compare(report.id.edge, report.time, now, 1));
    let has_time = |voter: &NodeId| reports.iter().any(|r| r.id == *voter && r.time.is_some());
    if reports[0].time.is_some()
        && !is_quorum(&reports[0].membership, has_time)
        && !node.mesh.clocks.wall.agrees_with(reports.iter().map(|report| report.id.edge), now)
    {
        node.clock.void();
    }
}

/// Notes that a hold is put off, and returns how long it has been in this term.
fn put_off_for(node: &Node, term: u64, now: Time) -> Duration {
    let mut put_off = node.hold_put_off.lock().unwrap();
    put_off.take_if(|(known, _)| *known != term);
    now - put_off.get_or_insert((term, now)).1
}

async fn judge(node: &Node) -> Result<Judgement, Unavailable> {
    let began = tidecast_net::now();
    let (term, sessions) = (node.metrics(|now| now.current_term), node.mesh.latest_sessions());
    let (reachable, mut reports) = (node.mesh.reachable(), survey(node).await?);
    check_time(node, &reports);
    if !node.has_woken_since(began - OTHERS_WAKE) {
        excuse_lone_jump(node, &mut reports);
    }
    if let Some(reason) = reason_to_hold(&reports[0].membership, &reports) {
        if may_have_been_a_step(node, began, &reports) {
            return Err(Unavailable::Recovering);
        }
        let answered = |edge| reports.iter().any(|report| report.id.edge == edge);
        let voters = Vec::from_iter(reports[0].membership.voter_ids().map(|voter| voter.edge));
        let (heard, silent): (Vec<_>, Vec<_>) = voters.iter().partition(|edge| answered(**edge));
        // An edge that was only slow to answer may yet vouch. One whose disk has failed never answers.
        if heard.len() <= silent.len()
            || silent.iter().any(|edge| reachable.contains(edge))
                && put_off_for(node, term, began) < SLOW_VOTE_TIMEOUT
        {
            return Err(Unavailable::NotLeading);
        }
        prepare_to_append(node).await?;
        tracing::error!("the fleet serves no console until `tidecast restore`, as {reason}");
        commit(node, Command::HoldFor(reason).encode()).await?.ok();
    }
    confirm_leadership(node).await?;
    currency::note_term(node, term);
    node.hold_put_off.lock().unwrap().take();
    let highest_epoch = reports.iter().map(|report| report.highest_epoch).max().unwrap_or(0);
    Ok(Judgement { term, began, sessions, vouchers: vouchers(&reports), highest_epoch })
}

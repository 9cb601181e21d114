//! Surveying the other edges after a restart, until it is safe to take part in raft again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::VoteRequest;
use tidecast_wire::ids::EdgeId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::reads::lead_read;
use super::reports::{SURVEY_EVERY, survey};
use super::{founding, outgrown};
use crate::error::{Error, edge_list};
use crate::leader::{RETRY, ask_leader};
use crate::log::command::HoldReason;
use crate::log::state::State;
use crate::log::types::{NOBODY, Vote};
use crate::node::Node;
use crate::protocol::{Request, poll};
use crate::raft_config::{SLOW_VOTE_TIMEOUT, VOTE_TIMEOUT};
use crate::recovery::contradiction::replay;
use crate::recovery::survey::{
    Floor, Verdict, absent, draw_fence, judge, lost_disk, may_be_outgrown, newest, owners_edges,
    reason_to_hold,
};
use crate::recovery::wait::Wait;

/// A survey that it would take n old disks to fool waits an nth of this for the absent edges.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long the operator's order to continue looks for a waiting edge. One that has just started takes
/// a moment to be reached, and to begin waiting.
const FIND_WAITING: Duration = Duration::from_secs(3);
/// How long that order then waits for a leader, which may itself wait for an edge with a bad disk.
const CONTINUE_TIMEOUT: Duration = SLOW_VOTE_TIMEOUT.saturating_add(Duration::from_secs(8));

/// Surveys the fleet until this edge has caught up with a leader. Each survey replaces the last, so a
/// floor that was set by an uncommitted entry on an edge that has since died does not block for ever.
pub async fn rejoin(node: Arc<Node>) {
    // By then, any election in which this edge voted before it restarted is over, and shows in the survey.
    sleep(VOTE_TIMEOUT).await;
    let stored = stored(&node).await;
    let ever_had = ever_had(node.stored.lock().unwrap().insert(stored));
    let (mut likely_since, mut fence, mut may_campaign) = (None, None, true);
    // A survey that ends after this edge has caught up is out of date.
    while let Ok(reports) = survey(&node).await
        && !*node.applied.caught_up.borrow()
        && !node.gate.is_shut()
    {
        let needs_owner = may_be_outgrown(&reports);
        let listed = owners_edges(&reports).filter(|_| needs_owner).cloned();
        let mut known = Vec::from_iter(node.configured.keys().copied());
        known.retain(|edge| !owners_edges(&reports).is_some_and(|it| it.has_left(*edge)));
        let peers = listed.iter().flat_map(|roster| &roster.edges);
        for (edge, address) in
            peers.map(|it| (it.id, it.peer_address)).filter(|(e, _)| !ever_had.contains(e))
        {
            known.push(edge);
            if !node.mesh.includes(edge) {
                node.mesh.include([(edge, address)]);
            }
        }
        let absent = absent(&reports, &known, &ever_had);
        let given_up = node.given_up.lock().unwrap().clone();
        let verdict = judge(&reports, &absent);
        if !matches!(verdict, Verdict::Likely { .. }) {
            likely_since = None;
        }
        let has_no_log = reports.iter().all(|report| report.last.is_none());
        let wait = match verdict {
            Verdict::Certain if needs_owner && outgrown::has_only_replaced(&reports) => {
                outgrown::take_over(&node, &reports, &ever_had).await;
                sleep(SURVEY_EVERY).await;
                continue;
            }
            Verdict::Certain => None,
            _ if has_no_log => Some(Wait::Founding(absent)),
            Verdict::NoMajority if outgrown::only_lacks_replaced(&node, &reports, &absent) => {
                if absent.iter().all(|edge| given_up.contains(edge)) {
                    outgrown::take_over(&node, &reports, &ever_had).await;
                }
                Some(Wait::Operator(absent))
            }
            Verdict::NoMajority => Some(Wait::Majority(absent)),
            _ if absent.iter().all(|edge| given_up.contains(edge)) => None,
            Verdict::Doubtful => Some(Wait::Operator(absent)),
            Verdict::Likely { old_disks } => {
                let waited = likely_since.get_or_insert_with(Instant::now).elapsed();
                (waited * (old_disks as u32) < PATIENCE).then_some(Wait::Briefly(absent))
            }
        };
        let hold = match has_no_log {
            true => node.witness_file.read().map(|_| HoldReason::LostChanges),
            false => reason_to_hold(&newest(&reports).membership, &reports).filter(|_| needs_owner),
        };
        node.applied.expect_hold(hold.filter(|_| wait.is_none()));
        let wait = wait.or((needs_owner && listed.is_none()).then_some(Wait::OwnersEdges));
        if wait.is_none() {
            let since_2026 = node.mesh.clocks.wall.since_origin(tidecast_net::now());
            fence = fence.or_else(|| draw_fence(&reports, since_2026));
            let floor = Floor::of(&reports, fence);
            match lost_disk(&reports, &given_up) {
                Some(disk) => node.gate.stand_in(disk, floor),
                None => node.gate.set_floor(floor),
            }
            may_campaign = rise_to(&node, floor).await;
            node.raft.runtime_config().elect(may_campaign && !node.gate.is_shut());
        }
        let is_unfounded = has_no_log && !founding::is_allowed(&node, &reports);
        node.set_wait(wait.or(is_unfounded.then_some(Wait::Owner)));
        sleep(SURVEY_EVERY).await;
    }
    if !may_campaign {
        node.raft.runtime_config().elect(!node.gate.is_shut());
    }
    node.stored.lock().unwrap().take();
}

/// The edges that this one's log has or has had.
fn ever_had(State { removed, membership, .. }: &State) -> BTreeSet<EdgeId> {
    membership.nodes().map(|(member, _)| member.edge).chain(removed.iter().copied()).collect()
}

async fn stored(node: &Node) -> Arc<State> {
    let own = node.store.contents().clone();
    let state = spawn_blocking(move || replay(&own, u64::MAX).ok()).await;
    state.ok().flatten().unwrap_or_default().into()
}

/// Raises this edge's term to its fence, and returns whether it may campaign.
///
/// The gate checks a campaign's calls, but an edge that is the only voter in its log would make none.
async fn rise_to(node: &Node, Floor { vote, last, .. }: Floor) -> bool {
    let term = |vote: Option<Vote>| vote.map(|vote| vote.leader_id.term);
    let is_below = || term(node.store.contents().vote) < term(vote);
    let own_last = node.store.last_log_id();
    if let Some(fence) = vote.filter(|vote| vote.leader_id.node_id == NOBODY && is_below()) {
        node.raft.vote(VoteRequest::new(fence, own_last)).await.ok();
    }
    node.membership().voter_ids().any(|voter| voter != node.id) || (!is_below() && own_last >= last)
}

/// Tells every edge that waits for no others than `edges` to go on, and waits for a leader.
pub async fn continue_without(node: &Node, edges: Vec<EdgeId>) -> Result<(), Error> {
    let request = Request::ContinueWithout(edges.clone());
    let deadline = Instant::now() + FIND_WAITING;
    loop {
        let here = give_up(node, &edges);
        let elsewhere = poll::<bool>(&node.mesh, &request).await;
        if here || elsewhere.iter().any(|(_, goes_on, _)| *goes_on) {
            break;
        }
        if Instant::now() > deadline {
            return Err(Error::NotWaitingFor(edges));
        }
        sleep(SURVEY_EVERY).await;
    }
    let has_leader = async {
        while ask_leader(node, Request::Read, lead_read(node)).await.is_err() {
            sleep(RETRY).await;
            // An edge whose last survey missed someone has turned the order down.
            give_up(node, &edges);
            poll::<bool>(&node.mesh, &request).await;
        }
    };
    timeout(CONTINUE_TIMEOUT, has_leader).await.map_err(|_| Error::NoQuorum)
}

/// Returns whether this edge goes on because of it. The order is not kept for a later restart.
pub fn give_up(node: &Node, edges: &[EdgeId]) -> bool {
    let mut given_up = node.given_up.lock().unwrap();
    match node.wait() {
        Some(Wait::Operator(absent) | Wait::Briefly(absent))
            if absent.iter().all(|edge| edges.contains(edge)) =>
        {
            tracing::warn!("going on without {}, as the operator says", edge_list(&absent));
            *given_up = absent;
            true
        }
        // The order is being repeated.
        None => !given_up.is_empty() && !*node.applied.caught_up.borrow(),
        Some(_) => false,
    }
}

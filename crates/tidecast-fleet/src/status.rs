//! One edge's view of the fleet, for the operator.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::Instant;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;

use crate::log::command::HoldReason;
use crate::node::Node;
use crate::raft_config::LEADER_LEASE;
use crate::tasks::changes::CHANGE_TIMEOUT;
use crate::tasks::currency;

/// A wall clock that is further off than this is not being synchronised.
const CLOCK_TOLERANCE_S: i64 = 10;
/// A disk that takes longer than this over a write is as good as failed: changes time out meanwhile.
const DISK_TOLERANCE: Duration = CHANGE_TIMEOUT;

/// One edge's view of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetStatus {
    /// The edge whose view this is.
    pub edge: EdgeId,
    /// The random number that its fleet drew when it was founded, in hex.
    pub fleet_id: Option<String>,
    /// The edge that leads, if this one can reach it, or is it and can reach a majority.
    pub leader: Option<EdgeId>,
    /// Rises with each election.
    pub term: u64,
    /// The edges that vote.
    pub voters: Vec<EdgeId>,
    /// Whether this edge votes with the disk that it has now, by a change that is committed.
    pub votes: bool,
    /// Edges that were added or have a new disk, and do not have the log yet.
    pub joining: Vec<EdgeId>,
    /// The other edges that answer this one.
    pub reachable: Vec<EdgeId>,
    /// Whether this edge has caught up with a leader since it started.
    pub caught_up: bool,
    /// Whether a majority has confirmed its catalogue in the last two seconds.
    #[serde(default)]
    pub current: bool,
    /// Whether the fleet's log contradicts this edge's, whose catalogue is then not the fleet's.
    #[serde(default)]
    pub contradicted: bool,
    /// Why the fleet is held, if it is.
    pub hold: Option<HoldReason>,
    /// The marks of the lost changes that its witness file or a console has shown in this hold.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_marks: BTreeSet<u64>,
    /// What keeps this edge from taking part, in words.
    pub waiting_for: Option<String>,
    /// The key epoch in use. With none, this edge has no lease.
    pub epoch: Option<u64>,
    /// The index of the last log entry that it has applied.
    pub applied: u64,
    /// Why it can't write its log, while that lasts. It acknowledges no change meanwhile.
    pub log_fault: Option<String>,
    /// How its wall clock differs from the fleet's, if by much. It goes by the fleet's.
    pub clock_fault: Option<String>,
}

impl FleetStatus {
    pub(crate) fn of(node: &Node) -> Self {
        let (leader, term, fault) = node.metrics(|metrics| {
            (metrics.current_leader, metrics.current_term, metrics.running_state.clone().err())
        });
        let membership = node.membership();
        let voters = edges(membership.voter_ids().map(|voter| voter.edge));
        let reachable = node.mesh.reachable();
        let answered = node
            .metrics(|metrics| metrics.last_quorum_acked)
            .is_some_and(|at| at.elapsed() < LEADER_LEASE);
        let in_reach = |edge: &EdgeId| {
            reachable.contains(edge) || (*edge == node.id.edge && (answered || voters.len() == 1))
        };
        let now = node.clock.at(tidecast_net::now());
        let caught_up = *node.applied.caught_up.borrow();
        let epoch =
            now.and_then(|now| Some(node.applied.catalogue.borrow().epoch_at(now)?.sequence));
        let committed = node.applied.state.borrow().membership.membership().clone();
        let votes = committed.get_joint_config().last().is_some_and(|all| all.contains(&node.id));
        let applied = node.applied.state.borrow().position().index;
        let hold = node.applied.state.borrow().hold().filter(|_| caught_up);
        let expected = *node.applied.expected_hold.lock().unwrap();
        let lost_marks = node.lost_marks.lock().unwrap().clone();
        Self {
            edge: node.id.edge,
            lost_marks,
            fleet_id: node.store.fleet().map(|fleet| format!("{:016x}", fleet.0)),
            hold: hold.or(expected.filter(|_| !caught_up && !node.gate.is_shut())),
            leader: leader
                .map(|leader| leader.edge)
                .filter(in_reach)
                .filter(|_| !node.gate.is_shut()),
            term,
            joining: edges(membership.non_write_voter_ids().map(|learner| learner.edge)),
            caught_up,
            current: caught_up && currency::is_current(node, tidecast_net::now()),
            contradicted: node.gate.is_shut(),
            waiting_for: (fault.map(|fault| format!("a restart, as its log has stopped: {fault}")))
                .or_else(|| node.wait().map(|wait| wait.to_string()))
                .or_else(|| {
                    (!caught_up).then(|| "a leader to take it in and send it the log".into())
                }),
            epoch,
            applied,
            log_fault: node.disk_failure.borrow().clone().or_else(|| hanging_disk(node)),
            clock_fault: clock_fault(node.mesh.clocks.wall.seconds_ahead(tidecast_net::now())),
            voters,
            votes,
            reachable,
        }
    }
}

fn hanging_disk(node: &Node) -> Option<String> {
    let (path, limit) = (node.log_file.display(), DISK_TOLERANCE.as_secs());
    (node.store.disk_wait() > DISK_TOLERANCE)
        .then(|| format!("can't write the fleet log {path}: a write has waited over {limit} s"))
}

fn clock_fault(seconds_ahead: i64) -> Option<String> {
    let (seconds, way) =
        (seconds_ahead.abs(), if seconds_ahead > 0 { "ahead of" } else { "behind" });
    (seconds > CLOCK_TOLERANCE_S)
        .then(|| format!("its wall clock is {seconds} s {way} the fleet's"))
}

fn edges(edges: impl Iterator<Item = EdgeId>) -> Vec<EdgeId> {
    edges.collect::<BTreeSet<_>>().into_iter().collect()
}

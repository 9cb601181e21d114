//! Deciding whether a survey has found everything that a restarted edge can have forgotten.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidecast_proto::ids::EdgeId;

use crate::log::{DiskId, FleetId, LogId, Membership, NodeId, Vote};

/// What one edge holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub id: NodeId,
    /// Whether it has been running since it created its disk or caught up with a leader.
    pub remembers: bool,
    pub fleet: Option<FleetId>,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub committed: Option<LogId>,
    pub membership: Membership,
}

/// The highest vote and log that a survey found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Every voter answered, or every quorum includes one that answered and remembers.
    Certain(Floor),
    /// Every quorum includes one that answered and whose disk shows no sign of being old.
    Likely(Floor),
    /// Some quorum is made of absent edges and disks that are behind. These are the absent edges.
    Missing(Vec<EdgeId>),
}

/// Judges a survey, whose first report is the surveying edge's own.
pub fn judge(reports: &[Report], configured: impl Iterator<Item = EdgeId>) -> Verdict {
    let membership = &newest(reports).membership;
    let voters: BTreeSet<EdgeId> = match newest(reports).last {
        Some(_) => membership.voter_ids().map(|voter| voter.edge).collect(),
        None => configured.collect(),
    };
    let absent: Vec<_> = voters
        .into_iter()
        .filter(|edge| reports.iter().all(|report| report.id.edge != *edge))
        .collect();
    let floor = Floor {
        vote: own_fleet(reports).filter_map(|report| report.vote).max_by_key(|vote| vote.leader_id),
        last: newest(reports).last,
    };
    let committed = own_fleet(reports).filter_map(|report| report.committed).max();
    let meets_every_quorum = |witness: &dyn Fn(&Report) -> bool| {
        let witnesses: BTreeSet<_> =
            own_fleet(reports).filter(|report| witness(report)).map(|report| report.id).collect();
        let configs = membership.get_joint_config();
        !configs.is_empty()
            && configs
                .iter()
                .all(|voters| voters.difference(&witnesses).count() <= voters.len() / 2)
    };
    if absent.is_empty() || meets_every_quorum(&|report| report.remembers) {
        Verdict::Certain(floor)
    } else if meets_every_quorum(&|report| report.remembers || report.last >= committed) {
        Verdict::Likely(floor)
    } else {
        Verdict::Missing(absent)
    }
}

/// The lost disk that the surveying edge must answer for, if too few voters have theirs to elect a
/// leader and replace it. Only a survey of every voter can show that.
pub fn lost_disk(reports: &[Report]) -> Option<DiskId> {
    let (own, membership) = (reports[0].id, &newest(reports).membership);
    let all_answered = membership
        .voter_ids()
        .all(|voter| own_fleet(reports).any(|report| report.id.edge == voter.edge));
    let intact: BTreeSet<_> = reports.iter().map(|report| report.id).collect();
    let stuck =
        |voters: &BTreeSet<NodeId>| voters.intersection(&intact).count() <= voters.len() / 2;
    let lost = membership.voter_ids().find(|voter| voter.edge == own.edge && *voter != own)?;
    (all_answered && membership.get_joint_config().iter().any(stuck)).then_some(lost.disk)
}

/// The report with the highest log.
pub fn newest(reports: &[Report]) -> &Report {
    own_fleet(reports).max_by_key(|report| report.last).unwrap_or(&reports[0])
}

/// The reports that are not of another fleet's log.
fn own_fleet(reports: &[Report]) -> impl Iterator<Item = &Report> {
    let own = reports.iter().find_map(|report| report.fleet);
    reports.iter().filter(move |report| report.fleet.is_none_or(|fleet| Some(fleet) == own))
}

//! Deciding whether a survey has found everything that a restarted edge can have forgotten.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;

use crate::log::types::{DiskId, FleetId, LogId, Membership, NodeId, Vote};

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
    /// Every quorum includes more than `spare` that answered and whose disks show no sign of being old.
    Likely { floor: Floor, spare: usize },
    /// Some quorum is made of absent edges and disks that are behind.
    Missing,
}

/// Judges a survey, whose first report is the surveying edge's own.
pub fn judge(reports: &[Report], absent: &[EdgeId]) -> Verdict {
    let membership = &newest(reports).membership;
    let floor = Floor {
        vote: own_fleet(reports).filter_map(|report| report.vote).max_by_key(|vote| vote.leader_id),
        last: newest(reports).last,
    };
    let committed = own_fleet(reports).filter_map(|report| report.committed).max();
    // Some(n): every quorum has more than n witnesses.
    let spare = |witness: &dyn Fn(&Report) -> bool| {
        let witnesses: BTreeSet<_> =
            own_fleet(reports).filter(|report| witness(report)).map(|report| report.id).collect();
        let spare_in = |voters: &BTreeSet<_>| {
            (voters.len() / 2).checked_sub(voters.difference(&witnesses).count())
        };
        membership.get_joint_config().iter().map(spare_in).min().flatten()
    };
    if absent.is_empty() || spare(&|report| report.remembers).is_some() {
        Verdict::Certain(floor)
    } else if let Some(spare) = spare(&|report| report.remembers || report.last >= committed) {
        Verdict::Likely { floor, spare }
    } else {
        Verdict::Missing
    }
}

/// The voters that did not answer or, if no edge has a log, the configured edges that did not.
pub fn absent(reports: &[Report], configured: impl Iterator<Item = EdgeId>) -> Vec<EdgeId> {
    let voters: BTreeSet<EdgeId> = match newest(reports) {
        Report { last: Some(_), membership, .. } => {
            membership.voter_ids().map(|voter| voter.edge).collect()
        }
        _ => configured.collect(),
    };
    voters.into_iter().filter(|edge| reports.iter().all(|report| report.id.edge != *edge)).collect()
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::types::Addresses;

    /// Judges a fleet of one character an edge: `-` is absent, `R` remembers, `L` has restarted level
    /// with the others, `B` has restarted behind them, and `E` has an empty disk.
    fn verdict(fleet: &str) -> Verdict {
        let node = |edge: usize| NodeId { edge: EdgeId(edge as u16), disk: DiskId(1) };
        let address = "127.0.0.1:1".parse().unwrap();
        let nodes = (0..fleet.len())
            .map(|edge| (node(edge), Addresses { peer: address, console: address }));
        let membership = Membership::from(nodes.collect::<std::collections::BTreeMap<_, _>>());
        let report = |(edge, kind)| {
            let vote = Vote::new(if kind == 'B' { 1 } else { 2 }, node(0));
            let last = (kind != 'E').then(|| LogId::new(vote.leader_id, 5));
            Report {
                id: NodeId { disk: DiskId(if kind == 'E' { 2 } else { 1 }), ..node(edge) },
                remembers: matches!(kind, 'R' | 'E'),
                fleet: last.map(|_| DiskId(1)),
                vote: last.map(|_| vote),
                last,
                committed: last,
                membership: membership.clone(),
            }
        };
        let reports: Vec<_> =
            fleet.chars().enumerate().filter(|(_, kind)| *kind != '-').map(report).collect();
        judge(&reports, &absent(&reports, std::iter::empty()))
    }

    #[test]
    fn everyone_or_enough_that_remember_is_certain() {
        for fleet in ["L", "BLE", "BRR", "BRRR-", "BRR-", "BBLEE"] {
            let Verdict::Certain(floor) = verdict(fleet) else { panic!("{fleet} is not certain") };
            assert_eq!(
                (floor.vote.unwrap().leader_id.term, floor.last.unwrap().leader_id.term),
                (2, 2)
            );
        }
    }

    #[test]
    fn disks_that_are_level_are_likely_with_some_to_spare() {
        let four_of_24 = "L".repeat(20) + "----";
        for (fleet, expected) in
            [("LL-", 0), ("LR-", 0), ("LLL-", 1), ("LLL--", 0), ("BLLL-", 0), (&four_of_24, 8)]
        {
            assert!(
                matches!(verdict(fleet), Verdict::Likely { spare, .. } if spare == expected),
                "{fleet}"
            );
        }
    }

    #[test]
    fn disks_that_are_behind_or_empty_are_no_witnesses() {
        for fleet in ["L--", "BL-", "BR-", "LE-", "BBLL-", "BRR--", "LLE--"] {
            assert_eq!(verdict(fleet), Verdict::Missing, "{fleet}");
        }
    }
}

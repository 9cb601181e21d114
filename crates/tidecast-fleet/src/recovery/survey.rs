//! Deciding whether a survey has found everything that a restarted edge can have forgotten.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;

use crate::log::command::HoldReason;
use crate::log::types::{DiskId, FleetId, LogId, Membership, NodeId, Vote};

/// Terms between one fence and the next. No run of elections gets that far.
const FENCE_EVERY: u64 = 1_000_000;

/// What one edge holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub id: NodeId,
    /// Whether it has been running since it created its disk or caught up with a leader.
    pub remembers: bool,
    /// Whether it has, or was down too briefly for its disk to be from a backup.
    pub vouches: bool,
    pub fleet: Option<FleetId>,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub committed: Option<LogId>,
    pub membership: Membership,
    /// The fence of its floor, while it recovers.
    pub fence: Option<u64>,
}

/// The highest vote and log that a survey found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// A term above any that an absent edge can have reached, which `vote` is then no lower than.
    pub fence: Option<u64>,
}

impl Floor {
    /// The floor of a survey, whose first report is the surveying edge's own.
    ///
    /// If absent edges may hold more, it gets a fence. Whatever they hold then loses every election, and
    /// shares no entry ID with what the fleet writes next, so they can tell the two histories apart.
    pub fn of(reports: &[Report], certain: bool) -> Self {
        let found = own_fleet(reports).filter_map(|report| report.vote).max_by_key(|v| v.leader_id);
        let term = found.map_or(0, |vote| vote.leader_id.term);
        // Edges that recover together share a fence, or each would depose the leader of the last.
        let shared = own_fleet(reports).filter_map(|report| report.fence).max();
        let fence = shared.or((!certain).then(|| (term + 1).next_multiple_of(FENCE_EVERY)));
        let nobody = NodeId { edge: EdgeId(0), disk: DiskId::default() };
        let vote = fence.filter(|fence| *fence > term).map(|fence| Vote::new(fence, nobody));
        Self { vote: vote.or(found), last: newest(reports).last, fence }
    }
}

/// Whether the absent edges can hold a confirmed change that the survey did not find.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// No: every voter answered, or every majority includes one that answered and remembers.
    Certain,
    /// Only if this many disks, two or more, are old and show no sign of it.
    Likely { old_disks: usize },
    /// Yes, if a single disk is old or lost.
    Doubtful,
    /// The voters that answered could not go on anyway.
    NoMajority,
}

/// Judges a survey, whose first report is the surveying edge's own.
pub fn judge(reports: &[Report], absent: &[EdgeId]) -> Verdict {
    let membership = &newest(reports).membership;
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
    let outnumbered = |voters: &BTreeSet<NodeId>| {
        voters.iter().filter(|voter| !absent.contains(&voter.edge)).count() <= voters.len() / 2
    };
    if absent.is_empty() || spare(&|report| report.remembers).is_some() {
        return Verdict::Certain;
    }
    match spare(&|report| report.remembers || report.last >= committed) {
        Some(spare @ 1..) => Verdict::Likely { old_disks: spare + 1 },
        _ if membership.get_joint_config().iter().any(outnumbered) => Verdict::NoMajority,
        _ => Verdict::Doubtful,
    }
}

/// Why a leader must hold the fleet, if it must. The first report is its own.
///
/// A confirmed change was on a majority of the voters. It is safe if every majority has one that vouches
/// for the disk with which it voted.
pub fn reason_to_hold(reports: &[Report]) -> Option<HoldReason> {
    let (membership, vouchers) = (&reports[0].membership, vouchers(reports));
    let is_lost =
        |voter: &NodeId| reports.iter().any(|r| r.id.edge == voter.edge && r.id != *voter);
    let is_doubtful = |voter: &NodeId| !vouchers.contains(voter);
    match some_majority(membership, is_lost) {
        true => Some(HoldReason::LostDisks),
        false => some_majority(membership, is_doubtful).then_some(HoldReason::LongOutage),
    }
}

/// The members that vouch for their disks.
pub fn vouchers(reports: &[Report]) -> Vec<NodeId> {
    own_fleet(reports).filter(|report| report.vouches).map(|report| report.id).collect()
}

/// Whether the chosen voters are a majority, of either set of voters while those change.
pub fn some_majority(membership: &Membership, is_chosen: impl Fn(&NodeId) -> bool) -> bool {
    let mut configs = membership.get_joint_config().iter();
    configs.any(|voters| voters.iter().filter(|voter| is_chosen(voter)).count() > voters.len() / 2)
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
/// leader and replace it. Only a survey of every voter that is not given up can show that.
pub fn lost_disk(reports: &[Report], given_up: &[EdgeId]) -> Option<DiskId> {
    let (own, membership) = (reports[0].id, &newest(reports).membership);
    let all_answered = membership.voter_ids().all(|voter| {
        given_up.contains(&voter.edge)
            || own_fleet(reports).any(|report| report.id.edge == voter.edge)
    });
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

    /// Surveys a fleet of one character an edge: `-` is absent, `R` remembers, `L` has restarted level
    /// with the others, `O` has too, but after a long time, `B` has restarted behind them, and `E` has an
    /// empty disk.
    fn survey(fleet: &str) -> Vec<Report> {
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
                vouches: kind != 'O',
                fleet: last.map(|_| DiskId(1)),
                vote: last.map(|_| vote),
                last,
                committed: last,
                membership: membership.clone(),
                fence: None,
            }
        };
        fleet.chars().enumerate().filter(|(_, kind)| *kind != '-').map(report).collect()
    }

    fn verdict(fleet: &str) -> Verdict {
        let reports = survey(fleet);
        judge(&reports, &absent(&reports, std::iter::empty()))
    }

    #[test]
    fn everyone_or_enough_that_remember_is_certain() {
        for fleet in ["L", "BLE", "BRR", "BRRR-", "BRR-", "BBLEE"] {
            assert_eq!(verdict(fleet), Verdict::Certain, "{fleet}");
            let Floor { vote, last, fence } = Floor::of(&survey(fleet), true);
            assert_eq!(
                (vote.unwrap().leader_id.term, last.unwrap().leader_id.term, fence),
                (2, 2, None)
            );
        }
    }

    #[test]
    fn level_disks_are_likely_if_it_takes_two_old_ones_to_hide_a_change() {
        let four_of_24 = "L".repeat(20) + "----";
        for (fleet, old_disks) in [("LLL-", 2), ("LLLL-", 2), (&four_of_24, 9)] {
            assert_eq!(verdict(fleet), Verdict::Likely { old_disks }, "{fleet}");
        }
    }

    #[test]
    fn where_one_disk_could_hide_a_change_no_wait_is_enough() {
        for fleet in
            ["LL-", "LR-", "LLL--", "BLLL-", "BL-", "BR-", "LE-", "BBLL-", "BRR--", "LLE--"]
        {
            assert_eq!(verdict(fleet), Verdict::Doubtful, "{fleet}");
        }
        for fleet in ["L--", "L-", "LR--"] {
            assert_eq!(verdict(fleet), Verdict::NoMajority, "{fleet}");
        }
    }

    #[test]
    fn a_fleet_is_held_if_those_that_cant_vouch_for_their_disks_are_a_majority() {
        let cases = [
            (None, &["L", "LE", "LLO", "LBE", "RL-", "LLOE", "LLLO-"][..]),
            (Some(HoldReason::LongOutage), &["O", "OOO", "ROO", "LOE", "RE-", "LLOO-"]),
            (Some(HoldReason::LostDisks), &["LEE", "REE", "OEE", "RREEE"]),
        ];
        for (reason, fleets) in cases {
            fleets.iter().for_each(|f| assert_eq!(reason_to_hold(&survey(f)), reason, "{f}"));
        }
    }

    #[test]
    fn edges_that_recover_together_share_one_fence() {
        let mut reports = survey("LLL-");
        let first = Floor::of(&reports, false);
        assert_eq!(first.vote.unwrap().leader_id.term, FENCE_EVERY);
        let elected = Vote::new_committed(FENCE_EVERY + 1, reports[1].id);
        (reports[1].fence, reports[1].vote) = (first.fence, Some(elected));
        assert_eq!(Floor::of(&reports, false).vote, Some(elected));
        reports[1].fence = None;
        assert_eq!(Floor::of(&reports, false).fence, Some(2 * FENCE_EVERY), "a later recovery");
    }
}

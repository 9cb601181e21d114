//! Deciding whether a survey has found everything that a restarted edge can have forgotten.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_trust::Roster;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::FleetTime;

use crate::clock::Era;
use crate::log::command::HoldReason;
use crate::log::fact::Place;
use crate::log::history::TERMS_A_SECOND;
use crate::log::types::{DiskId, FleetId, LogId, Membership, NOBODY, NodeId, Vote};

/// A fence is at least this far above every term that was found. No run of elections gets that far.
pub const FENCE_GAP: u64 = 1 << 16;
/// It is raised by a random number under this, so that it is new even if the clocks were rolled back too.
const FENCE_SPREAD: u64 = 1 << 22;

/// What one edge holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub id: NodeId,
    /// Whether it has been running since it created its disk or caught up with a leader.
    pub remembers: bool,
    /// Whether it has, or was down too briefly for its disk to be from a backup.
    pub vouches: bool,
    /// Whether it vouches by more than `max_outage`, which a rollback can fool.
    #[serde(default)]
    pub is_sure: bool,
    /// How long ago it asked for the last quorum read that it has applied.
    pub since_current: Option<Duration>,
    /// A fleet time that it has reached.
    #[serde(default)]
    pub time: Option<(Era, FleetTime)>,
    pub fleet: Option<FleetId>,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub committed: Option<LogId>,
    /// The entries on either side of its log's latest fences.
    #[serde(default)]
    pub leaps: Vec<[Place; 2]>,
    pub membership: Membership,
    /// The fence of its floor, while it recovers.
    pub fence: Option<u64>,
    /// The highest epoch number in any log that its machine has had.
    #[serde(default)]
    pub highest_epoch: u64,
    /// What it has heard from the fleet's own folder.
    pub owners_edges: Option<Roster>,
}

impl Report {
    /// Whether its log went on across a fence without this entry, and so is of another history.
    pub fn has_skipped(&self, entry: Option<LogId>) -> bool {
        let Place { term, index } = Place::of(entry);
        let skips =
            |[from, to]: &[Place; 2]| (from.term, from.index) < (term, index) && term < to.term;
        self.leaps.iter().any(skips)
    }
}

/// The highest vote and log that a survey found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// A term above any that an absent edge or a lost disk can have reached, which `vote` is then no lower than.
    pub fence: Option<u64>,
    /// A log that ends in this term or a later one lies across a fence that the fleet has confirmed nothing beyond.
    pub ceiling: Option<u64>,
}

impl Floor {
    /// The floor of a survey, whose first report is the surveying edge's own, with the fence that it has drawn.
    pub fn of(reports: &[Report], drawn: Option<u64>) -> Self {
        let found = own_fleet(reports).filter_map(|report| report.vote).max_by_key(|v| v.leader_id);
        let term = found.map_or(0, |vote| vote.leader_id.term);
        // Edges that recover together share the highest fence, or each would depose the leader of the last.
        let fence = own_fleet(reports).filter_map(|report| report.fence).max().max(drawn);
        let vote = fence.filter(|fence| *fence > term).map(|fence| Vote::new(fence, NOBODY));
        // An edge that votes in no log is never elected, so only what it knows to be committed can be asked for.
        let votes =
            |id| own_fleet(reports).any(|r| r.membership.voter_ids().any(|voter| voter == id));
        let floor = Self { vote: vote.or(found), last: None, fence, ceiling: ceiling(reports) };
        let logs = own_fleet(reports).map(|r| if votes(r.id) { r.last } else { r.committed });
        Self { last: logs.filter(|last| floor.has_room_for(*last)).max().flatten(), ..floor }
    }

    /// Whether a log that ends so is under the ceiling.
    pub fn has_room_for(&self, last: Option<LogId>) -> bool {
        self.ceiling.zip(last).is_none_or(|(ceiling, last)| last.leader_id.term < ceiling)
    }
}

/// A quorum that is sure of its disks has every confirmed change. So no log need be elected that ends a fence
/// above theirs, and none may: it can be that of an edge which was left out, and whose fence a fast clock drew.
///
/// Nor may a log that lacks what a quorum hold as committed, whatever their disks. None of them could follow it.
fn ceiling(reports: &[Report]) -> Option<u64> {
    let highest = newest(reports);
    let firm = || own_fleet(reports).filter(|r| r.is_sure || highest.has_skipped(r.committed));
    let tops_a_quorum = |top: &&Report| {
        is_quorum(&top.membership, |voter| firm().any(|r| r.id == *voter && r.last <= top.last))
    };
    let lowest = firm().filter(tops_a_quorum).filter_map(|top| top.last).min()?;
    let ceiling = lowest.leader_id.term + FENCE_GAP;
    // If those above are a quorum too, they have other members, and it is the lower ones that were left out.
    let is_above = |r: &Report| r.last.is_some_and(|last| last.leader_id.term >= ceiling);
    let has_gone_on = |voter: &NodeId| own_fleet(reports).any(|r| r.id == *voter && is_above(r));
    (!is_quorum(&highest.membership, has_gone_on)).then_some(ceiling)
}

/// Draws a fence, if the disks that answered may all have forgotten some term.
///
/// Whatever other disks hold then loses every election, and shares no entry ID with what the fleet writes next,
/// so an edge that has such a disk can tell the two histories apart.
pub fn draw_fence(reports: &[Report], since_2026: Duration) -> Option<u64> {
    let terms = own_fleet(reports).flat_map(|r| [r.vote.map(|vote| vote.leader_id.term), r.fence]);
    let above_all = terms.flatten().max().unwrap_or(0) + FENCE_GAP;
    let by_clock = (since_2026.as_secs_f64() * TERMS_A_SECOND as f64) as u64;
    (newest(reports).last.is_some() && !enough_remember(reports))
        .then(|| above_all.max(by_clock) + rand::random_range(0..FENCE_SPREAD))
}

/// Whether every majority includes an edge that answered and remembers.
fn enough_remember(reports: &[Report]) -> bool {
    let forgets = |voter: &NodeId| !own_fleet(reports).any(|r| r.id == *voter && r.remembers);
    newest(reports).last.is_some() && !some_majority(&newest(reports).membership, forgets)
}

/// Whether the edge `suspect`, which holds an entry of `term`, has another history than the fleet.
///
/// A majority voted in any term that has an entry. So it has, if a majority of others remember no such term.
pub fn is_foreign(reports: &[Report], suspect: EdgeId, term: u64) -> bool {
    let others = own_fleet(reports).filter(|r| r.id.edge != suspect && r.remembers);
    let others = Vec::from_iter(others.filter(|report| report.last.is_some()));
    others.iter().max_by_key(|report| report.last).is_some_and(|newest| {
        is_quorum(&newest.membership, |voter| others.iter().any(|report| report.id == *voter))
            && others.iter().all(|report| report.vote.is_none_or(|vote| vote.leader_id.term < term))
    })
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
    if absent.is_empty() || enough_remember(reports) {
        return Verdict::Certain;
    }
    // If a newcomer is absent, the voters themselves may be out of date.
    let only_voters = absent.iter().all(|edge| membership.voter_ids().any(|v| v.edge == *edge));
    match spare(&|report| report.remembers || report.last >= committed) {
        Some(spare @ 1..) if only_voters => Verdict::Likely { old_disks: spare + 1 },
        _ if membership.get_joint_config().iter().any(outnumbered) => Verdict::NoMajority,
        _ => Verdict::Doubtful,
    }
}

/// Why a leader must hold the fleet, if it must.
///
/// A confirmed change was on a majority of the voters. It is safe if every majority has one that vouches
/// for the disk with which it voted.
pub fn reason_to_hold(membership: &Membership, reports: &[Report]) -> Option<HoldReason> {
    let vouchers = vouchers(reports);
    let is_lost =
        |voter: &NodeId| reports.iter().any(|r| r.id.edge == voter.edge && r.id != *voter);
    let is_doubtful = |voter: &NodeId| !vouchers.contains(voter);
    match some_majority(membership, is_lost) {
        true => Some(HoldReason::LostDisks),
        false => some_majority(membership, is_doubtful).then_some(HoldReason::LongOutage),
    }
}

/// Whether these edges could elect a leader from logs that may all be from before the fleet grew. An empty
/// disk counts, as it may stand in for a lost one.
///
/// Their configs may be as old, so only the fleet's own folder can say whom else they must ask.
pub fn may_be_outgrown(reports: &[Report]) -> bool {
    let with_logs = || own_fleet(reports).filter(|report| report.last.is_some());
    newest(reports).last.is_some()
        && with_logs().all(|report| !report.vouches)
        && is_quorum(&newest(reports).membership, |voter| {
            reports.iter().any(|r| r.id.edge == voter.edge)
        })
}

/// The edges in the fleet's own folder, if it has called any of these.
pub fn owners_edges(reports: &[Report]) -> Option<&Roster> {
    reports.iter().find_map(|report| report.owners_edges.as_ref())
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

/// Whether the chosen voters are a majority, of both sets of voters while those change.
pub fn is_quorum(membership: &Membership, is_chosen: impl Fn(&NodeId) -> bool) -> bool {
    let mut configs = membership.get_joint_config().iter();
    configs.all(|voters| voters.iter().filter(|voter| is_chosen(voter)).count() > voters.len() / 2)
}

/// The edges that did not answer, and may be voters.
///
/// A log that is old may not know that an edge was added, or that one which was joining now votes. So these
/// count too, unless enough edges remember: the `configured` edges that are not among those that this edge's
/// log has ever had, and the joining edges if this edge can't vouch for its disk.
pub fn absent(
    reports: &[Report],
    configured: &[EdgeId],
    ever_had: &BTreeSet<EdgeId>,
) -> Vec<EdgeId> {
    let Report { last, membership, .. } = newest(reports);
    let mut edges = BTreeSet::from_iter(membership.voter_ids().map(|voter| voter.edge));
    if last.is_none() {
        edges = configured.iter().copied().collect();
    } else if !enough_remember(reports) {
        let members = BTreeSet::from_iter(membership.nodes().map(|(member, _)| member.edge));
        edges.extend(configured.iter().filter(|e| !ever_had.contains(e) && !members.contains(e)));
        edges.extend(members.iter().filter(|_| !reports[0].vouches));
    }
    edges.into_iter().filter(|edge| reports.iter().all(|report| report.id.edge != *edge)).collect()
}

/// The lost disk that the surveying edge must answer for, if too few voters have theirs to elect a
/// leader and replace it. The survey must have found all that the lost disk can have held, or been told to go on.
pub fn lost_disk(reports: &[Report], given_up: &[EdgeId]) -> Option<DiskId> {
    let (own, membership) = (reports[0].id, &newest(reports).membership);
    let all_answered = membership.voter_ids().all(|voter| {
        given_up.contains(&voter.edge)
            || own_fleet(reports).any(|report| report.id.edge == voter.edge)
    });
    // An edge that is contradicted shows a fleet but no log, and takes no part.
    let intact = reports.iter().filter(|report| report.fleet.is_none() || report.last.is_some());
    let intact: BTreeSet<_> = intact.map(|report| report.id).collect();
    let stuck =
        |voters: &BTreeSet<NodeId>| voters.intersection(&intact).count() <= voters.len() / 2;
    let lost = membership.voter_ids().find(|voter| voter.edge == own.edge && *voter != own)?;
    let is_sure = all_answered || enough_remember(reports);
    (is_sure && membership.get_joint_config().iter().any(stuck)).then_some(lost.disk)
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
                is_sure: kind != 'O',
                since_current: None,
                time: None,
                fleet: last.map(|_| DiskId(1)),
                vote: last.map(|_| vote),
                last,
                committed: last,
                leaps: Vec::new(),
                membership: membership.clone(),
                fence: None,
                highest_epoch: 0,
                owners_edges: None,
            }
        };
        fleet.chars().enumerate().filter(|(_, kind)| *kind != '-').map(report).collect()
    }

    fn verdict(fleet: &str) -> Verdict {
        let reports = survey(fleet);
        judge(&reports, &absent(&reports, &[], &BTreeSet::new()))
    }

    #[test]
    fn everyone_or_enough_that_remember_is_certain() {
        for fleet in ["L", "BLE", "BRR", "BRRR-", "BRR-", "BBLEE"] {
            assert_eq!(verdict(fleet), Verdict::Certain, "{fleet}");
            let Floor { vote, last, fence, .. } = Floor::of(&survey(fleet), None);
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
            fleets.iter().for_each(|f| {
                assert_eq!(reason_to_hold(&survey(f)[0].membership, &survey(f)), reason, "{f}")
            });
        }
    }

    #[test]
    fn edges_that_recover_together_share_the_highest_fence() {
        let mut reports = survey("LLL-");
        let first = draw_fence(&reports, Duration::ZERO).unwrap();
        assert_eq!(Floor::of(&reports, Some(first)).vote.unwrap().leader_id.term, first);
        reports[1].fence = draw_fence(&reports, Duration::from_secs(1));
        assert_eq!(Floor::of(&reports, Some(first)).fence, reports[1].fence);
        let elected = Vote::new_committed(reports[1].fence.unwrap() + 1, reports[1].id);
        reports[1].vote = Some(elected);
        assert_eq!(Floor::of(&reports, Some(first)).vote, Some(elected));
        assert!(draw_fence(&reports, Duration::ZERO) > Some(elected.leader_id.term + FENCE_GAP));
    }

    #[test]
    fn a_fence_is_new_whenever_too_few_remember_whatever_the_clocks_say() {
        for fleet in ["L", "LLL", "RLL", "LL-", "REE"] {
            let fence = |seconds| draw_fence(&survey(fleet), Duration::from_secs(seconds)).unwrap();
            assert!(fence(1001) > fence(1000) + FENCE_GAP, "{fleet}");
            assert!((0..3).any(|_| fence(1000) != fence(1000)), "{fleet}");
        }
        for fleet in ["LRR", "LR", "LRRR-", "EEE"] {
            assert_eq!(draw_fence(&survey(fleet), Duration::ZERO), None, "{fleet}");
        }
    }

    #[test]
    fn a_configured_edge_that_the_log_never_had_is_waited_for() {
        let (configured, none) = ([0, 1, 2, 3].map(EdgeId), BTreeSet::new());
        let missed = absent(&survey("LLL"), &configured, &none);
        assert_eq!((judge(&survey("LLL"), &missed), missed), (Verdict::Doubtful, vec![EdgeId(3)]));
        assert_eq!(absent(&survey("LLL"), &configured, &[EdgeId(3)].into()), [], "it was removed");
        assert_eq!(absent(&survey("LRR"), &configured, &none), []);
    }

    #[test]
    fn edges_may_be_outgrown_if_they_could_elect_and_none_vouches_for_a_log() {
        for (fleet, may_be) in
            [("OOO", true), ("OEE", true), ("EO", true), ("LOO", false), ("O--", false)]
        {
            assert_eq!(may_be_outgrown(&survey(fleet)), may_be, "{fleet}");
        }
    }

    #[test]
    fn a_term_is_foreign_only_if_a_majority_remember_none_so_high() {
        let foreign = |fleet, term| is_foreign(&survey(fleet), EdgeId(0), term);
        assert!(foreign("LRR", 3) && foreign("RRRR-", 3));
        assert!(
            !foreign("LRR", 2) && !foreign("RRL", 3) && !foreign("LRE", 3) && !foreign("RR-", 3)
        );
    }

    #[test]
    fn a_contradicted_edge_is_of_no_more_use_than_a_lost_disk() {
        let mut reports = survey("ERR");
        assert_eq!(lost_disk(&reports, &[]), None);
        (reports[2].last, reports[2].remembers) = (None, false);
        assert_eq!(lost_disk(&reports, &[]), Some(DiskId(1)));
    }

    #[test]
    fn no_floor_rests_on_an_entry_that_only_a_joining_edge_holds() {
        let mut reports = survey("LLLE");
        let committed = reports[0].last;
        reports[3].last = committed.map(|id| LogId::new(id.leader_id, id.index + 1));
        assert_eq!(Floor::of(&reports, None).last, committed);
    }

    #[test]
    fn an_empty_disk_stands_in_beside_half_the_fleet_if_that_half_remembers() {
        assert_eq!(lost_disk(&survey("ERR-"), &[]), Some(DiskId(1)));
        assert_eq!(lost_disk(&survey("ELR-"), &[]), None);
        assert_eq!(lost_disk(&survey("ERRR"), &[]), None);
    }
}

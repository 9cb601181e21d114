//! The leader's duty to keep the right edges voting.
//!
//! A voter that has restarted gets its seat back in the group alone, so that needs no archive. A change of the voters
//! is in the chain, since a cold start must know whom to count. It has four steps, and each is read off the state, so
//! a new leader carries on: the entry "old and new" is confirmed, the group seats both sets, the entry "new" is
//! confirmed, and the group drops the old seats. So a cold start's quorum always meets the group's.
//!
//! Until the first step is done, the entry "old" can call the change off. The group then never seats the new set.
//!
//! No cold start is possible while the archive is down, so the group must then last. If the voters are an even number,
//! it leaves one that is down unseated. Half of the voters are then a quorum, and that still meets a cold start's.
//!
//! That half elects no leader unless most voters run. No such rule is safe for an odd number.
//!
//! A vote goes only to an edge that has found the fleet's late entries in its archive, and whose copy would count
//! toward seeding. A voter that is down loses its vote before one that is removed.

use std::collections::BTreeSet;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::agreed::{Seats, Unseated};
use super::group::seating;
use super::host::{Host, Rule};
use super::message::Ack;
use super::state::Node;
use crate::clock::NOTICE_JUMP;
use crate::format::Format;
use crate::history::entry::Body;
use crate::history::roster::{Members, Voters};

/// An edge is given a seat or a vote only if it has answered within this long.
const UP_WITHIN: Duration = Duration::from_millis(500);
/// A removal or a change of voters counts on an edge that has been silent for less, as it may only be slow.
const DOWN_AFTER: Duration = Duration::from_millis(1500);
/// A voter that is silent for this long is replaced. A restart takes less.
const DEAD_AFTER: Duration = Duration::from_secs(20);

impl Node {
    /// The next step from the group's seats towards those of the confirmed voters' present incarnations.
    ///
    /// It comes with the voter that those leave out, if any.
    pub(super) fn next_seats(&self, host: &dyn Host) -> Option<(Vec<Seats>, Option<Unseated>)> {
        let member = self.member.as_ref()?;
        let present = &member.applied.seats;
        let voters = match member.applied.confirmed >= member.group.slot {
            true => &self.served.confirmed().members.voters,
            false => &self.chain.state().start.voters,
        };
        let latest = &self.chain.state().members.voters;
        let is_called_off = latest.old.is_none() && voters.old.as_ref() == Some(&latest.new);
        let voters = if is_called_off { latest } else { voters };
        let holder = |edge| {
            let held = || member.applied.holder(edge);
            self.up_to_date(edge, host.now()).map(|ack| ack.incarnation).or_else(held)
        };
        let (mut wanted, unseated) = (seating(voters, holder, host), self.to_unseat(voters, host));
        unseated.iter().for_each(|edge| _ = wanted[0].remove(edge));
        if wanted == *present {
            return None;
        }
        let added = Vec::from_iter(wanted.iter().filter(|it| !present.contains(it)).cloned());
        let next = if added.is_empty() { wanted } else { [present.clone(), added].concat() };
        Some((next, unseated.map(|edge| Unseated { edge, holder: holder(edge) })))
    }

    fn to_unseat(&self, voters: &Voters, host: &dyn Host) -> Option<EdgeId> {
        let (member, leader, now) = (self.member.as_ref()?, self.leader.as_ref()?, host.now());
        // A leader of 0.6 would serve with half of the voters.
        let is_allowed = self.format() >= Format::V0_7 && !host.breaks(Rule::UnseatOne);
        if !is_allowed || voters.old.is_some() || voters.new.len() % 2 == 1 {
            return None;
        }
        let (archive, is_up) = (&self.archive, |edge| self.up_to_date(edge, now).is_some());
        let is_back = archive.fault().is_none() && archive.answered_at >= Some(leader.elected);
        let is_down = archive.any_fault().is_some()
            || archive.pending.is_some() && now - archive.asked_at > DOWN_AFTER;
        let stays = |edge: &EdgeId| {
            let can_return = is_up(*edge) || is_back && !is_down && voters.is_quorum(is_up);
            voters.contains(*edge) && !can_return
        };
        let is_gone = |edge: &EdgeId| is_down && leader.silence(*edge, now) > DOWN_AFTER;
        let unseated = member.applied.unseated.map(|it| it.edge);
        unseated.filter(stays).or_else(|| voters.new.iter().copied().find(is_gone))
    }

    pub(super) fn next_change_of_members(&self, host: &dyn Host) -> Option<Body> {
        let (applied, leader) = (&self.member.as_ref()?.applied, self.leader.as_ref()?);
        let (members, now) = (&self.chain.state().members, host.now());
        let (voters, confirmed) = (&members.voters, &self.served.confirmed().members);
        // Nothing comes into force without most of the new set, so this waits for neither that nor the archive.
        if voters.old.is_some()
            && confirmed.voters.old.is_none()
            && !self.are_most_up(voters.new.clone(), now)
        {
            return Some(Body::Voters(confirmed.voters.clone()));
        }
        let is_up = |edge| self.up_to_date(edge, now).is_some();
        let is_dead = |edge| leader.silence(edge, now) > DEAD_AFTER;
        let body = if let Some(edge) = members.joining.iter().find(|edge| is_up(**edge)) {
            Body::Joined(*edge)
        } else if voters.old.is_some() {
            Body::Voters(Voters::of(voters.new.clone()))
        } else {
            let old = Some(&voters.new).filter(|_| !host.breaks(Rule::JointVoters));
            // A lost archive is seeded from most of the new voters' copies, so those must count. Reads need their times.
            // Confirmations and cold starts need their archives.
            let is_fit = |edge| {
                self.up_to_date(edge, now).is_some_and(|Ack { holds, time, .. }| {
                    holds.vouches
                        && (time.is_some() || edge == self.id)
                        && holds.reaches_archive
                        && holds.archived >= leader.followers[&edge].first_confirmed.max(1)
                })
            };
            let joint = Voters { new: members.better_voters(is_fit, is_dead)?, old: old.cloned() };
            Body::Voters(Some(joint).filter(|joint| joint.is_quorum(is_fit))?)
        };
        let is_seated = applied.seats.len() == voters.sets().count()
            && applied.seats.iter().zip(voters.sets()).all(|(seats, set)| seats.keys().eq(set));
        let is_ready = is_seated && members == confirmed;
        ((is_ready || host.breaks(Rule::JointVoters)) && self.archive.fault().is_none())
            .then_some(body)
    }

    /// Whether most of the voters that would be left without an edge are up.
    pub(super) fn can_spare(&self, members: &Members, edge: EdgeId, now: Time) -> bool {
        let mut staying = &members.voters.new - &members.removed;
        !staying.remove(&edge) || self.are_most_up(staying, now)
    }

    fn are_most_up(&self, edges: BTreeSet<EdgeId>, now: Time) -> bool {
        let is_up =
            |edge| self.leader.as_ref().is_some_and(|it| it.silence(edge, now) < DOWN_AFTER);
        Voters::of(edges).is_quorum(is_up)
    }

    /// The last answer of an edge that is up and has every confirmed entry.
    fn up_to_date(&self, edge: EdgeId, now: Time) -> Option<&Ack> {
        let confirmed = self.member.as_ref()?.applied.confirmed;
        let leader = self.leader.as_ref()?;
        // A leader that was rolled back must not seat new members, and so revive its group, before it has noticed.
        let is_steady = now - leader.followers.get(&edge)?.first_heard >= NOTICE_JUMP;
        let ack = leader.recent(edge, UP_WITHIN, now).filter(|_| is_steady)?;
        (ack.holds.applied > 0 && ack.holds.head.slot >= confirmed).then_some(ack)
    }
}

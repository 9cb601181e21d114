//! Electing a group's leader.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;

use super::host::{Host, jitter, within};
use super::message::{Ballot, Canvass, GroupMessage, Message};
use super::state::Node;
use super::state::member::Campaign;
use crate::history::entry::Incarnation;

/// How long after it last heard its leader a follower campaigns.
pub const LEADER_TIMEOUT_MS: Range<u64> = 900..1200;
/// How long a ballot may take.
pub const BALLOT_TIMEOUT_MS: Range<u64> = 350..700;
/// How long an edge that has heard its leader votes for no other.
pub const LOYALTY: Duration = Duration::from_millis(600);

impl Node {
    pub(super) fn campaign_if_due(&mut self, host: &mut dyn Host) {
        let Some(member) = &self.member else { return };
        // One that is about to lose its seat may be the only one to have accepted that.
        let is_seated = || {
            let mut known = [&member.accepted.agreed, &member.applied].into_iter();
            known.any(|agreed| agreed.seats(self.id, member.incarnation))
        };
        if self.leader.is_none() && host.now() >= member.campaign_at && is_seated() {
            self.campaign(Ballot::PreVote, host);
        }
    }

    pub(super) fn take_over(&mut self, term: u64, host: &mut dyn Host) {
        if self.member.as_ref().is_some_and(|member| member.term == term) {
            self.campaign(Ballot::Handover, host);
        }
    }

    /// Moves to a later term, in which this edge has neither voted nor heard a leader.
    pub(super) fn raise_term(&mut self, term: u64) {
        if let Some(member) = self.member.as_mut().filter(|member| term > member.term) {
            member.term = term;
            (member.voted_for, member.following) = (None, None);
            (member.offered, member.campaign, self.leader) = (None, None, None);
        }
    }

    pub(super) fn hear_canvass(&mut self, from: EdgeId, canvass: Canvass, host: &mut dyn Host) {
        let heard = self.member.as_ref().and_then(|member| Some(member.following?.heard));
        let is_loyal = self.leader.is_some() || within(heard, LOYALTY, host.now());
        if is_loyal && canvass.ballot != Ballot::Handover {
            return;
        }
        let binds = canvass.ballot != Ballot::PreVote;
        if binds {
            self.raise_term(canvass.term);
        }
        let Some(member) = &mut self.member else { return };
        if canvass.term < member.term + u64::from(!binds) {
            // It learns the term from this, or it would never ask for one that it can win.
            return self.acknowledge(from, host);
        }
        if canvass.accepted < member.accepted.agreed.version {
            let behind = GroupMessage::Behind(member.accepted.clone(), member.applied.clone());
            return host.send(from, Message::Group(member.group, behind));
        } else if binds && *member.voted_for.get_or_insert(canvass.candidate) != canvass.candidate {
            return;
        }
        // Of two that begin at once, the higher gives way, so that they don't split the votes. It does so only
        // once, or edges that can't win would keep it from ever campaigning.
        let gives_way = from < self.id || member.campaign.is_none();
        if binds || gives_way && !std::mem::replace(&mut member.has_given_way, true) {
            member.campaign = None;
            let later = host.now() + jitter(host, BALLOT_TIMEOUT_MS);
            member.campaign_at = member.campaign_at.max(later);
        }
        let vote = GroupMessage::Vote(canvass, member.incarnation);
        host.send(from, Message::Group(member.group, vote));
    }

    pub(super) fn hear_vote(
        &mut self,
        from: EdgeId,
        canvass: Canvass,
        voter: Incarnation,
        host: &mut dyn Host,
    ) {
        let Some(member) = &mut self.member else { return };
        let Some(campaign) = member.campaign.as_mut().filter(|it| it.canvass == canvass) else {
            return;
        };
        campaign.votes.insert(from, voter);
        let (agreed, callers) = (&member.accepted.agreed, &self.cold_start.callers);
        // Half of the voters can be a quorum, but they would serve nobody, and would keep a cold start off.
        let runs =
            |edge| edge == self.id || within(callers.get(&edge).copied(), LOYALTY, host.now());
        if agreed.is_quorum(|edge, seat| campaign.votes.get(&edge) == Some(&seat))
            && agreed.most_voters_value(|edge| runs(edge).into()) > 0
        {
            match canvass.ballot {
                Ballot::PreVote => self.campaign(Ballot::Vote, host),
                Ballot::Vote | Ballot::Handover => self.become_leader(host),
            }
        }
    }

    fn campaign(&mut self, ballot: Ballot, host: &mut dyn Host) {
        let Some(member) = self.member.as_ref().filter(|_| !self.is_stopping) else { return };
        let (term, candidate) = (member.term + 1, member.incarnation);
        if ballot != Ballot::PreVote {
            self.raise_term(term);
        }
        let Some(member) = &mut self.member else { return };
        if ballot != Ballot::PreVote {
            member.voted_for = Some(candidate);
        }
        let canvass = Canvass { term, candidate, accepted: member.accepted.agreed.version, ballot };
        member.campaign = Some(Campaign { canvass, votes: BTreeMap::new() });
        member.campaign_at = host.now() + jitter(host, BALLOT_TIMEOUT_MS);
        let voters = BTreeMap::from_iter(member.accepted.agreed.seats.iter().flatten());
        for voter in voters.into_keys().filter(|voter| **voter != self.id) {
            host.send(*voter, Message::Group(member.group, GroupMessage::Canvass(canvass)));
        }
        self.hear_vote(self.id, canvass, candidate, host);
    }
}

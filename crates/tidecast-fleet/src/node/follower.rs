//! Accepting and applying what the leader sends. Edges with no seat do the same, and are not counted.

use std::sync::Arc;

use tidecast_wire::catalogue::EPOCH_LEAD;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::agreed::{Agreed, Proposal};
use super::election::LEADER_TIMEOUT_MS;
use super::host::{Host, jitter};
use super::message::{Ack, Append, GroupMessage, Holds, Message};
use super::returning::Returning;
use super::state::Node;
use super::state::member::{Following, Member};

impl Node {
    pub(super) fn hear_append(&mut self, from: EdgeId, append: Append, host: &mut dyn Host) {
        self.saver.hear_of(append.archive);
        self.raise_term(append.term);
        let Some(member) = &mut self.member else { return };
        if append.term < member.term {
            return self.acknowledge(from, host);
        } else if self.leader.is_some() {
            return self.dissolve("a term has two leaders, so a vote was forgotten", host);
        }
        let round = member.following.map_or(0, |it| it.round).max(append.round);
        member.following = Some(Following { leader: from, round, heard: host.now(), told: None });
        (member.campaign, member.has_given_way) = (None, false);
        member.campaign_at = host.now() + jitter(host, LEADER_TIMEOUT_MS);
        self.led_at = Some(host.now());
        if round == append.round {
            member.progress = append.progress;
        }
        member.first_stored.get_or_insert(append.progress.stored);
        member.note(from, append.proposal, append.committed);
    }

    /// Takes what a voter has passed on, as if the leader's heartbeat had only been late. Otherwise no leader could be
    /// elected while the only edges that reach a quorum are behind it.
    pub(super) fn hear_behind(&mut self, from: EdgeId, proposal: Proposal, committed: Arc<Agreed>) {
        let term = proposal.agreed.version.term;
        self.raise_term(term);
        if let Some(member) = self.member.as_mut().filter(|_| self.leader.is_none()) {
            member.note(from, Some(proposal).filter(|_| term == member.term), Some(committed));
        }
    }

    /// Takes what the chain has reached, asks for the entries that it lacks, and tells the leader.
    pub(super) fn follow(&mut self, host: &mut dyn Host) {
        let Some(member) = self.member.as_mut().filter(|_| self.leader.is_none()) else { return };
        let Some(source) = member.source else { return };
        if let Some(agreed) = member.announced.take() {
            let waits = !self.apply(&agreed, host);
            self.member.iter_mut().for_each(|it| it.announced = waits.then(|| agreed.clone()));
        }
        let Some(member) = &mut self.member else { return };
        member.offered.take_if(|offer| offer.agreed.version <= member.accepted.agreed.version);
        let is_reached = |offer: &mut Proposal| {
            let is_next = offer.agreed.head.slot == self.chain.head().slot + 1;
            let follows = |entry| self.chain.open_after(self.chain.head(), entry).is_ok();
            self.chain.contains(offer.agreed.head)
                || is_next && offer.entry.as_deref().is_some_and(follows)
        };
        if let Some(offer) = member.offered.take_if(is_reached) {
            member.accepted = offer;
        }
        let Agreed { era, era_began, .. } = *member.accepted.agreed;
        self.clock.witness(era, era_began, host.now());
        if member.offered.is_some() || member.announced.is_some() {
            self.fetch(source, host);
        }
        if let Some(member) = &self.member
            && let Some(Following { leader, told, .. }) = member.following
            && Some(self.holds(member, host.now())) != told
        {
            self.acknowledge(leader, host);
        }
    }

    /// Applies a committed value, and returns false if the chain has yet to reach it.
    pub(super) fn apply(&mut self, agreed: &Arc<Agreed>, host: &mut dyn Host) -> bool {
        let Some(member) = &mut self.member else { return false };
        if agreed.version <= member.applied.version {
            return true;
        }
        if let Some(entry) = &member.accepted.entry
            && member.accepted.agreed.head == agreed.head
            && !self.chain.contains(agreed.head)
        {
            self.unreadable = self.chain.push(entry.clone()).err();
        }
        if !self.chain.contains(agreed.head) {
            return false;
        }
        if agreed.version >= member.accepted.agreed.version {
            (member.accepted.agreed, member.accepted.entry) = (agreed.clone(), None);
        }
        member.applied = agreed.clone();
        let has_caught_up = member.reads.has_caught_up();
        self.clock.enter(agreed.era);
        // No epoch is proposed sooner, so a clock that has yet to reach that time has stood still.
        let proposed = agreed.epochs.last().map(|last| (agreed.era, last.start - EPOCH_LEAD));
        if proposed.is_some_and(|time| self.clock.is_behind(time, host.now())) {
            self.notice_pause(host.now());
        }
        self.served.follow(&mut self.chain, agreed, host);
        if has_caught_up {
            self.served.show(agreed);
        }
        true
    }

    fn holds(&self, member: &Member, now: Time) -> Holds {
        let has_lost_bans = Returning::new(self.saver.notes(), self.chain.state()).has_bans();
        Holds {
            accepted: member.accepted.agreed.version,
            applied: member.applied.version.index,
            head: self.chain.head(),
            // So a group confirms nothing until it has the bans that were in force before it.
            synced: if has_lost_bans { 0 } else { self.saver.synced() },
            vouches: self.saver.has_vouched(),
            archived: self.archived(),
            reaches_archive: self.archive.answers(),
            writes: self.archive.writes(now),
            has_bans: self.calls.has_bans(self.chain.state()),
        }
    }

    /// An acknowledgement that answers no round, and gives no time.
    pub(super) fn bare_ack(&self, member: &Member, now: Time) -> Ack {
        Ack {
            term: member.term,
            round: 0,
            incarnation: member.incarnation,
            holds: self.holds(member, now),
            archive: self.saver.notes().archive,
            time: None,
            floor: None,
            room: self.room.into(),
        }
    }

    pub(super) fn acknowledge(&mut self, to: EdgeId, host: &mut dyn Host) {
        let Some(member) = &self.member else { return };
        let mut ack = self.bare_ack(member, host.now());
        let Some(member) = &mut self.member else { return };
        if let Some(following) = member.following.as_mut().filter(|it| it.leader == to) {
            following.told = Some(ack.holds);
            ack.round = following.round;
            let reading = self.clock.reading(following.heard, host.now());
            ack.time = reading.filter(|_| self.clock.is_seasoned());
            ack.floor = self.clock.floor(host.now()).filter(|_| ack.time.is_none());
        }
        host.send(to, Message::Group(member.group, GroupMessage::Ack(ack)));
    }
}

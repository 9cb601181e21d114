//! Entering and leaving a group.

use std::sync::Arc;

use rand::Rng;
use tidecast_wire::ids::EdgeId;

use super::agreed::{Agreed, Proposal, Seats};
use super::election::LEADER_TIMEOUT_MS;
use super::host::{Host, Rule, jitter};
use super::message::{GroupMessage, Message, Progress};
use super::state::Node;
use super::state::member::{Member, Reads};
use crate::history::entry::{Incarnation, Place};
use crate::history::roster::Voters;

/// A seat for each voter. Those of the absent count too, or a group could go on with too few to meet a cold start's.
pub fn seating(
    voters: &Voters,
    holder: impl Fn(EdgeId) -> Option<Incarnation>,
    host: &dyn Host,
) -> Vec<Seats> {
    let is_listed = |(_, seat): &(EdgeId, Option<Incarnation>)| {
        seat.is_some() || !host.breaks(Rule::ListEverySeat)
    };
    voters
        .sets()
        .map(|set| set.iter().map(|it| (*it, holder(*it))).filter(is_listed).collect())
        .collect()
}

impl Node {
    /// Enters the chain's last group.
    pub(super) fn enter(&mut self, incarnation: Incarnation, host: &mut dyn Host) -> &mut Member {
        self.member.insert(Member {
            group: self.chain.state().group,
            incarnation,
            entered: host.now(),
            term: 0,
            voted_for: None,
            accepted: Proposal::default(),
            applied: Arc::default(),
            offered: None,
            announced: None,
            source: None,
            following: None,
            progress: Progress::default(),
            first_stored: None,
            campaign: None,
            campaign_at: host.now() + jitter(host, LEADER_TIMEOUT_MS),
            has_given_way: false,
            reads: Reads::default(),
        })
    }

    /// Takes the seat that the chain's last `Start` gives this edge. Its founder leads the first term unelected.
    pub(super) fn take_seat(&mut self, incarnation: Incarnation, host: &mut dyn Host) {
        let (head, start) = (self.chain.state().group, self.chain.state().start.clone());
        let seats = seating(&start.voters, |edge| start.pledged.get(&edge).copied(), host);
        tracing::info!(group = ?head, voters = ?start.pledged.keys(), "starting a new group");
        let member = self.enter(incarnation, host);
        member.accepted.agreed = Arc::new(Agreed { seats, head, ..Agreed::default() });
        member.term = 1;
        member.voted_for = start.founder.and_then(|founder| start.pledged.get(&founder).copied());
        self.led_at = Some(host.now());
        if start.founder == Some(self.id) {
            self.become_leader(host);
        }
    }

    /// Ends this incarnation for good, and with it the edge's lease.
    pub(super) fn leave(&mut self) {
        (self.member, self.leader, self.led_at) = (None, None, None);
        self.clock.void();
        self.served.end_lease();
        self.calls.forget_progress();
    }

    /// Leaves the group, and has its other members leave too.
    pub(super) fn dissolve(&mut self, why: &str, host: &mut dyn Host) {
        let Some(group) = self.member.as_ref().map(|member| member.group) else { return };
        tracing::warn!(?group, "leaving the group for good: {why}");
        for edge in self.others() {
            host.send(edge, Message::Group(group, GroupMessage::Dissolve));
        }
        self.dissolved = Some(group);
        self.cold_start.back_off(host.now());
        self.leave();
    }

    pub(super) fn hear_group(
        &mut self,
        from: EdgeId,
        group: Place,
        message: GroupMessage,
        host: &mut dyn Host,
    ) {
        let is_leading = matches!(message, GroupMessage::Append(_));
        if self.member.as_ref().is_none_or(|member| member.group != group) {
            let is_last = group == self.chain.state().group && self.dissolved != Some(group);
            if !self.chain.contains(group) {
                if is_leading || matches!(message, GroupMessage::Canvass(_)) {
                    self.look_for_start(from, host);
                }
                return;
            } else if is_leading && !is_last {
                return host.send(from, Message::Group(group, GroupMessage::Dissolve));
            } else if !is_leading || self.cold_start.is_pledged() {
                return;
            }
            let incarnation = Incarnation(host.random().random());
            self.enter(incarnation, host);
        }
        match message {
            GroupMessage::Append(append) => self.hear_append(from, append, host),
            GroupMessage::Ack(ack) => self.hear_ack(from, ack, host),
            GroupMessage::Canvass(canvass) => self.hear_canvass(from, canvass, host),
            GroupMessage::Vote(canvass, voter) => self.hear_vote(from, canvass, voter, host),
            GroupMessage::Behind(accepted, applied) => self.hear_behind(from, accepted, applied),
            GroupMessage::TakeOver(term) => self.take_over(term, host),
            GroupMessage::Propose(requests) => requests.into_iter().for_each(|it| self.enqueue(it)),
            GroupMessage::Read(asker, asked) => self.hear_read(from, asker, asked, host.now()),
            GroupMessage::ReadReply(reply) => self.hear_read_reply(reply, host),
            GroupMessage::Retire(incarnation) => {
                if self.member.as_ref().is_some_and(|member| member.incarnation == incarnation) {
                    tracing::warn!("this machine's memory was rolled back; joining the group anew");
                    self.leave();
                }
            }
            GroupMessage::Dissolve => self.dissolve("another edge has found it displaced", host),
        }
    }
}

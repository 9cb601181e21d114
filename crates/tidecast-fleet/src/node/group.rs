//! One edge's membership of a group.
//!
//! A group runs Raft with no log. All that it agrees on is one small value, [`Agreed`], which the leader replaces as a
//! whole, one proposal at a time. So a member holds only the last value that it accepted and the last that it knows
//! to be committed, and one message brings it up to date. The value names the chain's head by its hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

use super::Node;
use super::election::{Campaign, LEADER_TIMEOUT_MS};
use super::host::{Host, Rule, jitter};
use super::message::{GroupMessage, Holds, Message, Progress};
use super::reads::Reads;
use crate::clock::Era;
use crate::history::entry::{Incarnation, Place};
use crate::history::roster::Voters;

/// Orders proposals as Raft orders entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub term: u64,
    pub index: u64,
}

/// Each voter, with the incarnation that casts its vote, if it has one.
pub type Seats = BTreeMap<EdgeId, Option<Incarnation>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Agreed {
    pub version: Version,
    /// A quorum is most of each set. There are several while seats change hands, as in Raft's joint consensus.
    pub seats: Vec<Seats>,
    pub head: Place,
    /// The last slot that the archive and most voters' copies have.
    pub confirmed: u64,
    pub era: Era,
    pub epochs: Vec<Epoch>,
    /// By when the keys of every earlier group and era have run out.
    pub stragglers_until: FleetTime,
}

impl Agreed {
    /// The highest value that a quorum has reached.
    pub fn quorum_value(&self, value: impl Fn(EdgeId, Incarnation) -> u64) -> u64 {
        let of = |seats: &Seats| {
            majority_value(seats.iter().map(|(edge, seat)| seat.map_or(0, |it| value(*edge, it))))
        };
        self.seats.iter().map(of).min().unwrap_or(0)
    }

    pub fn is_quorum(&self, counts: impl Fn(EdgeId, Incarnation) -> bool) -> bool {
        self.quorum_value(|edge, incarnation| counts(edge, incarnation).into()) > 0
    }

    pub fn seats(&self, edge: EdgeId, incarnation: Incarnation) -> bool {
        self.seats.iter().any(|seats| seats.get(&edge) == Some(&Some(incarnation)))
    }
}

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

/// The highest of some values that most of them reach.
pub fn majority_value(values: impl Iterator<Item = u64>) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Proposal {
    pub agreed: Arc<Agreed>,
    /// The entry at its head, if that is new. It enters a chain only once it is committed.
    pub entry: Option<Bytes>,
}

#[derive(Clone)]
pub struct Member {
    pub group: Place,
    pub incarnation: Incarnation,
    pub entered: Time,
    pub term: u64,
    pub voted_for: Option<Incarnation>,
    pub accepted: Proposal,
    pub applied: Arc<Agreed>,
    /// A proposal and a committed value that wait for the chain to reach them.
    pub offered: Option<Proposal>,
    pub announced: Option<Arc<Agreed>>,
    /// The edge that has the entries for them.
    pub source: Option<EdgeId>,
    pub following: Option<Following>,
    pub progress: Progress,
    pub campaign: Option<Campaign>,
    pub campaign_at: Time,
    /// Whether it has put its campaign off for another's since it last heard a leader.
    pub has_given_way: bool,
    pub reads: Reads,
}

impl Member {
    pub fn note(
        &mut self,
        source: EdgeId,
        proposal: Option<Proposal>,
        committed: Option<Arc<Agreed>>,
    ) {
        self.source = Some(source);
        self.offered =
            self.offered.take().into_iter().chain(proposal).max_by_key(|it| it.agreed.version);
        self.announced =
            self.announced.take().into_iter().chain(committed).max_by_key(|it| it.version);
    }
}

/// The last heartbeat of this term's leader.
#[derive(Clone, Copy)]
pub struct Following {
    pub leader: EdgeId,
    pub round: u64,
    pub heard: Time,
    /// What the leader has been told since.
    pub told: Option<Holds>,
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
            GroupMessage::ReadReply(reply) => self.hear_read_reply(reply, host.now()),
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

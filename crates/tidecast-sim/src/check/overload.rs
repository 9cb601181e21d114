//! Promise 5: an edge keeps to its limits, and answers every join, if only to refuse it.
//!
//! It works out who is admitted and who is on which channel from the messages alone.

use std::collections::{BTreeMap, BTreeSet};

use tidecast_sender::{Limits, SessionId};
use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::frame::{ChannelState, Frame};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::message::{Message, Notice, Request, ToConsole, ToEdge};
use tidecast_wire::refusal::Refusal;

use super::Breach;

/// One connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Party {
    pub edge: usize,
    pub console: usize,
    /// Its shard, and its ID there.
    pub session: (usize, SessionId),
}

pub(crate) struct Overload {
    limits: Limits,
    /// The channels of each console's title.
    channel_ids: Vec<Vec<ChannelId>>,
    admitted: BTreeMap<Party, Admitted>,
}

#[derive(Default)]
struct Admitted {
    /// Requests to join that have had no answer.
    asked: Vec<ChannelId>,
    on: BTreeSet<ChannelId>,
    /// Whether its edge keeps it through an outage. A refusal for that then answers any join.
    is_suspended: bool,
    /// The last `MC_STATE` of each channel that has been announced.
    states: BTreeMap<ChannelId, u64>,
}

impl Overload {
    /// `titles` has the title that each console asks for.
    pub fn new<'a>(limits: Limits, titles: impl Iterator<Item = &'a Title>) -> Self {
        let ids = |title: &Title| {
            (0..title.plan.channels.len() as u16)
                .map(|c| Descriptor::new(title, c).channel_id())
                .collect()
        };
        Self { limits, channel_ids: titles.map(ids).collect(), admitted: BTreeMap::new() }
    }

    /// Whether a console is on a channel, or has just asked to be.
    pub fn is_on(&self, party: Party, channel: ChannelId) -> bool {
        self.admitted
            .get(&party)
            .is_some_and(|a| a.on.contains(&channel) || a.asked.contains(&channel))
    }

    pub fn heard(&mut self, party: Party, message: &ToEdge<'_>) {
        let Some(admitted) = self.admitted.get_mut(&party) else { return };
        match message {
            Message::Own(Request::Join(index)) => {
                admitted.asked.extend(self.channel_ids[party.console].get(usize::from(*index)))
            }
            Message::Draft(Frame::State(state)) => {
                if let Some(last) =
                    admitted.states.get_mut(&state.channel).filter(|last| **last < state.sequence)
                {
                    *last = state.sequence;
                    admitted
                        .on
                        .retain(|id| *id != state.channel || state.state == ChannelState::Joined);
                }
            }
            _ => {}
        }
    }

    pub fn told(&mut self, party: Party, message: &ToConsole<'_>) -> Result<(), Breach> {
        match (message, self.admitted.get_mut(&party)) {
            (Message::Own(Notice::Offer(_)), _) => {
                self.admitted.insert(party, Admitted::default());
                return self.within(party.edge, "connections", self.limits.connections, |_| true);
            }
            (Message::Draft(Frame::Join(join)), Some(admitted)) => {
                admitted.asked.pop();
                admitted.on.insert(join.channel);
                admitted.states.entry(join.channel).or_default();
                return self
                    .within(party.edge, "members", self.limits.members, |a| !a.on.is_empty());
            }
            (Message::Own(Notice::JoinRefused { .. }), Some(admitted)) => {
                admitted.asked.pop();
            }
            (Message::Draft(Frame::Leave(leave)), Some(admitted)) => {
                admitted.on.remove(&leave.channel);
            }
            (Message::Own(Notice::Suspended), Some(admitted)) => admitted.is_suspended = true,
            (Message::Own(Notice::Resumed(_)), Some(admitted)) => admitted.is_suspended = false,
            (Message::Own(Notice::Refused { reason: Refusal::NoQuorum, .. }), Some(admitted))
                if admitted.is_suspended =>
            {
                admitted.asked.clear()
            }
            (Message::Own(Notice::Counted), _) => self.closed(party),
            (Message::Own(Notice::Refused { reason, .. }), _) if !reason.keeps_connection() => {
                self.closed(party)
            }
            _ => {}
        }
        Ok(())
    }

    pub fn closed(&mut self, party: Party) {
        self.admitted.remove(&party);
    }

    pub fn edge_stopped(&mut self, edge: usize) {
        self.admitted.retain(|party, _| party.edge != edge);
    }

    pub fn all_answered(&self) -> Result<(), Breach> {
        let waiting = self.admitted.iter().find(|(_, admitted)| !admitted.asked.is_empty());
        waiting.map_or(Ok(()), |(party, _)| Err(Breach::UnansweredJoin { edge: party.edge }))
    }

    fn within(
        &self,
        edge: usize,
        what: &'static str,
        limit: u64,
        counts: impl Fn(&Admitted) -> bool,
    ) -> Result<(), Breach> {
        let count =
            self.admitted.iter().filter(|(party, a)| party.edge == edge && counts(a)).count();
        (count as u64 <= limit).then_some(()).ok_or(Breach::OverLimit { edge, what })
    }
}

//! Reaching the leader through another edge, when only the path between the two is broken.
//!
//! To the group, a message that takes a detour is merely late. Questions and reports never take one, so they show
//! when the path is back.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngCore;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::LEADERLESS_AFTER;
use super::call::Answer;
use super::host::{Host, Input, Rule, within};
use super::message::Message;
use super::state::Node;
use super::state::detours::Detour;
use crate::archive::ArchiveRequest;
use crate::copy::CopyWrite;
use crate::error::Error;
use crate::history::state::State;

const ASK_EVERY: Duration = Duration::from_millis(300);
/// The leader's own report gets this much longer than another edge's.
const WAIT_FOR_LEADER: Duration = Duration::from_millis(300);
/// How long the leader answers by the way that a message came. A follower sends several in that time.
const WAY_BACK_LASTS: Duration = Duration::from_millis(600);

impl Node {
    /// Unwraps a message that has taken a detour.
    pub(super) fn unwrapped(&mut self, input: Input, now: Time) -> Input {
        match input {
            Input::Message(via, Message::Forwarded(from, message)) if self.is_peer(via) => {
                if self.leader.is_some() {
                    self.detours.ways_back.insert(from, (via, now));
                }
                Input::Message(from, *message)
            }
            other => other,
        }
    }

    /// The same host, whose messages take the detours that are in use.
    pub(super) fn routed<'a>(&mut self, host: &'a mut dyn Host) -> impl Host + use<'a> {
        let (now, detours) = (host.now(), &mut self.detours);
        detours.ways_back.retain(|_, (_, at)| now - *at < WAY_BACK_LASTS);
        let own = detours.own.filter(|it| now - it.since >= WAIT_FOR_LEADER);
        let back = detours.ways_back.iter().map(|(to, (via, _))| (*to, *via));
        Routed { routes: back.chain(own.map(|it| (it.leader, it.via))).collect(), host }
    }

    pub(super) fn plan_detour(&mut self, host: &mut dyn Host) {
        let (now, last) = (host.now(), self.detours.own);
        let through = |via| {
            let leader = self.cold_start.report(via)?.reaches?;
            let since = last.filter(|it| it.leader == leader).map_or(now, |it| it.since);
            let is_silent = leader != self.id && self.cold_start.report(leader).is_none();
            is_silent.then_some(Detour { leader, via, since })
        };
        let others = self.cold_start.reports.keys().copied();
        self.detours.own = last.map(|it| it.via).into_iter().chain(others).find_map(through);
        if !self.has_leader(now) {
            // Any message shows the leader the way back. The questions of a cold start bring the reports.
            return self.detours.own.into_iter().for_each(|it| self.fetch(it.leader, host));
        }
        // It may hear a leader that can't hear it.
        let is_unheard = self.member.as_ref().is_some_and(|it| {
            it.applied.serves && now - it.reads.current_at.unwrap_or(it.entered) > LEADERLESS_AFTER
        });
        if self.leader.is_none()
            && (is_unheard || self.detours.own.is_some())
            && !within(self.detours.asked_at, ASK_EVERY, now)
        {
            self.detours.asked_at = Some(now);
            for edge in self.others() {
                host.send(edge, Message::Hello(self.chain.summary()));
            }
        }
    }

    /// The leader that keeps it current with no detour. It then knows of every edge that has been shut out.
    pub(super) fn reached_leader(&self, now: Time) -> Option<EdgeId> {
        self.known_leader().filter(|_| self.detours.own.is_none() && self.timing().is_current(now))
    }

    pub(super) fn forward(
        &self,
        from: EdgeId,
        to: EdgeId,
        message: Box<Message>,
        host: &mut dyn Host,
    ) {
        let ends = [from, to];
        if self.reached_leader(host.now()).is_some_and(|leader| ends.contains(&leader))
            && !host.breaks(Rule::PassOn)
            && ends.into_iter().all(|edge| self.is_peer(edge))
        {
            host.send(to, Message::Forwarded(from, message));
        }
    }

    fn is_peer(&self, edge: EdgeId) -> bool {
        self.peers().any(|it| it.peer.id == edge)
    }
}

struct Routed<'a> {
    host: &'a mut dyn Host,
    /// The edge through which each is reached.
    routes: BTreeMap<EdgeId, EdgeId>,
}

impl Host for Routed<'_> {
    fn send(&mut self, to: EdgeId, message: Message) {
        match (self.routes.get(&to), &message) {
            (Some(via), Message::Group(..) | Message::Fetch(_) | Message::Entries(..)) => {
                self.host.send(*via, Message::Forward(to, message.into()));
            }
            _ => self.host.send(to, message),
        }
    }

    fn now(&self) -> Time {
        self.host.now()
    }

    fn time_of_day(&self) -> Option<Duration> {
        self.host.time_of_day()
    }

    fn random(&mut self) -> &mut dyn RngCore {
        self.host.random()
    }

    fn write_copy(&mut self, write: CopyWrite) {
        self.host.write_copy(write);
    }

    fn ask_archive(&mut self, request: ArchiveRequest) {
        self.host.ask_archive(request);
    }

    fn answer(&mut self, call: u64, answer: Result<Answer, Error>) {
        self.host.answer(call, answer);
    }

    fn is_revoked_by(&mut self, state: &State) -> bool {
        self.host.is_revoked_by(state)
    }

    fn breaks(&self, rule: Rule) -> bool {
        self.host.breaks(rule)
    }
}

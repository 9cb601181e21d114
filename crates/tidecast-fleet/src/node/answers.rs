//! The application's calls, from when they are made until they are answered.
//!
//! An edge sends an edit to each leader in turn until its own chain shows a verdict, and gives up when the call does.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::archiver::CLONES_STOP_WITHIN;
use super::call::{Answer, CALL_TIMEOUT, Call, Outcome, Position, Standing};
use super::host::{Host, Rule, within};
use super::message::{GroupMessage, Message, Request};
use super::reads::STOPPED_AFTER;
use super::returning::Returning;
use super::state::Node;
use super::state::calls::{Sent, Shown, Waiting};
use crate::copy::Notes;
use crate::error::{Error, Rejection, edge_list};
use crate::format::Format;
use crate::history::command::Command;
use crate::history::edit::Edit;
use crate::history::entry::Stamp;
use crate::history::roster::Edge;
use crate::history::state::State;

/// Edits that follow each other more closely share a message.
const BATCH_FOR: Duration = Duration::from_millis(10);
/// How long the other edges get to say that they can read the format which a call needs.
const HEAR_FORMATS_FOR: Duration = Duration::from_secs(1);
/// How long the voters that the operator gives up get to show that they are running.
const LISTEN_FOR_GIVEN_UP: Duration = Duration::from_secs(1);
/// How long the rest then get to start a group.
const GO_ON_TIMEOUT: Duration = Duration::from_secs(8);

/// Offers orphans to the group of a history in which this edge has no part. Any of its voters may lead.
pub(super) fn offer_orphans(notes: &Notes, state: &State, host: &mut dyn Host) {
    let requests = Returning::new(notes, state).requests();
    for voter in state.members.voters.new.iter().filter(|_| !requests.is_empty()) {
        host.send(*voter, Message::Group(state.group, GroupMessage::Propose(requests.clone())));
    }
}

impl Node {
    pub(super) fn begin_call(&mut self, number: u64, call: Call, now: Time) {
        match call {
            Call::CatchUp => self.member.iter_mut().for_each(|member| member.reads.due = now),
            Call::LeaveArchive(archive, ref to) => self.saver.leave_for(archive, to.clone()),
            Call::Edit(..) | Call::Require(_) | Call::Offer(..) | Call::ContinueWithout(_) => {}
        }
        let waiting = Waiting { call, began: now, sent: Sent::default(), shown: None };
        self.calls.waiting.insert(number, waiting);
    }

    pub(super) fn send_edits(&mut self, host: &mut dyn Host) {
        let (state, notes) = (self.chain.state(), self.saver.notes());
        // Its own addition may have been lost with them, and no leader then calls it.
        if !notes.orphans.is_empty()
            && self.known_leader().is_none()
            && !self.has_left()
            && self.calls.orphans_sent.renew(0, host.now())
        {
            offer_orphans(notes, state, host);
        }
        let (Some(member), Some(_)) = (&self.member, self.known_leader()) else { return };
        let (term, now, mut requests) = (member.term, host.now(), Vec::new());
        if within(self.calls.sent_at, BATCH_FOR, now) {
            return;
        }
        let is_open = |stamp: &Stamp| state.decided.get(&stamp.id).is_none();
        if !notes.orphans.is_empty() && self.calls.orphans_sent.renew(term, now) {
            requests = Returning::new(notes, state).requests();
        }
        for Waiting { call, sent, .. } in self.calls.waiting.values_mut() {
            if let Call::Edit(stamp, command) = call
                && is_open(stamp)
                && command.format() <= state.format
                && sent.renew(term, now)
            {
                requests.push(Request::new(*stamp, Command::clone(command)));
            }
        }
        if !requests.is_empty() {
            self.calls.sent_at = Some(now);
            self.tell_leader(GroupMessage::Propose(requests), host);
        }
    }

    pub(super) fn finish_calls(&mut self, host: &mut dyn Host) {
        let mut calls = std::mem::take(&mut self.calls.waiting);
        self.cold_start.given_up.clear();
        self.review_offer(host.now());
        calls.retain(|number, waiting| {
            self.answer(waiting, host).map(|answer| host.answer(*number, answer)).is_none()
        });
        self.calls.waiting = calls;
    }

    fn answer(
        &mut self,
        waiting: &mut Waiting,
        host: &mut dyn Host,
    ) -> Option<Result<Answer, Error>> {
        let now = host.now();
        let (waited, is_late) = (now - waiting.began, now - waiting.began > CALL_TIMEOUT);
        let current_at = self.member.as_ref().and_then(|member| member.reads.current_at);
        let has_read = current_at >= Some(waiting.began);
        match &waiting.call {
            // It has not been sent, since a leader of an earlier build could misread it.
            Call::Edit(_, command) if command.format() > self.format() => {
                self.give_up_on_format(command.format(), waiting.began, now).map(Err)
            }
            Call::Require(format) if *format > self.format() => {
                self.give_up_on_format(*format, waiting.began, now).map(Err)
            }
            Call::Require(_) => Some(Ok(None)),
            Call::Edit(stamp, it) => {
                match self.progress(stamp, &it.edit, &mut waiting.shown, now) {
                    Some(Ok((mut outcome, is_everywhere))) => {
                        let is_final = outcome.standing == Standing::Confirmed
                            || is_late
                            || self.member.as_ref()?.progress.archive_is_down;
                        (is_final && is_everywhere).then_some(())?;
                        if outcome.standing == Standing::Confirmed
                            && it.edit.restriction().is_some()
                            && let Some(at) = self.served.banned_at()
                            && !host.breaks(Rule::OutlastClones)
                        {
                            outcome.position.clones_stop_in = at + CLONES_STOP_WITHIN - now;
                        }
                        Some(Ok(Some(outcome)))
                    }
                    Some(Err(rejection)) => Some(Err(rejection.into())),
                    None => is_late.then_some(Err(Error::NoQuorum)),
                }
            }
            Call::CatchUp if has_read => Some(Ok(None)),
            Call::CatchUp => is_late.then_some(Err(Error::NoQuorum)),
            Call::LeaveArchive(..) if self.saver.are_notes_synced() => Some(Ok(None)),
            Call::LeaveArchive(..) => {
                self.saver.fault(now).map(|cause| Err(Error::NotSynced(cause)))
            }
            // Only a read shows that it lacks nothing. A heartbeat may be from a leader that is off by now.
            Call::Offer(..) if has_read => Some(Ok(None)),
            // Until it has read the archive, its chain may end with entries that have lost their slots.
            Call::Offer(after, entries)
                if !self.has_leader(now) && self.archive.unbroken(now).is_some() =>
            {
                if !host.breaks(Rule::TakeOffers) {
                    self.take_offer(*after, entries);
                }
                Some(Ok(None))
            }
            Call::Offer(..) if waited > GO_ON_TIMEOUT => {
                Some(Err(Error::CantGoOn(self.still_waiting(now)?)))
            }
            Call::Offer(..) => None,
            Call::ContinueWithout(edges) => {
                let members = &self.chain.state().members;
                let (voters, is_level) = (&members.voters, has_read || waited > GO_ON_TIMEOUT);
                let runs =
                    |edge: &EdgeId| *edge == self.id || self.cold_start.report(*edge).is_some();
                let running = Vec::from_iter(edges.iter().copied().filter(runs));
                let stays = |edge: &Edge| !edges.contains(&edge.peer.id);
                let refusal = if let Some(edge) =
                    edges.iter().find(|it| is_level && !members.knows(**it))
                {
                    format!("the fleet has no edge {edge}")
                } else if !edges.iter().any(|edge| voters.contains(*edge)) && has_read {
                    return Some(Ok(None));
                } else if has_read {
                    "the fleet has a quorum, so use `tidecast remove-edge` instead".into()
                } else if !running.is_empty() {
                    format!("turn off {} first", edge_list(&running))
                } else if self.archive.unbroken(now).is_some() && !members.settled().any(stays) {
                    "every other edge is being removed or has yet to join. Start one of these instead, \
                         with an empty disk and a new address if need be".into()
                } else if waited > GO_ON_TIMEOUT {
                    self.still_waiting(now)?
                } else {
                    let is_sure =
                        waited > LISTEN_FOR_GIVEN_UP && edges.iter().all(|it| members.knows(*it));
                    self.cold_start.given_up.extend(edges.iter().filter(|_| is_sure));
                    return None;
                };
                Some(Err(Error::CantGoOn(refusal)))
            }
        }
    }

    /// Fails a call that needs a later format, unless the leader may be about to raise it. A short wait lets an edge
    /// that has just started hear the others.
    fn give_up_on_format(&self, needed: Format, began: Time, now: Time) -> Option<Error> {
        let has_read = self.member.as_ref().is_some_and(|it| it.reads.current_at >= Some(began));
        if !has_read {
            return (now - began > CALL_TIMEOUT).then_some(Error::NoQuorum);
        }
        let refusal = self.old_format(needed, now);
        let wait = if refusal.edges.is_empty() { CALL_TIMEOUT } else { HEAR_FORMATS_FOR };
        (now - began > wait).then(|| refusal.into())
    }

    fn still_waiting(&self, now: Time) -> Option<String> {
        Some(format!("the fleet is still waiting for {}", self.waiting_for(now)?))
    }

    /// How an edit stands once most voters have synced its verdict, and whether no edge can still serve without it.
    fn progress(
        &self,
        stamp: &Stamp,
        edit: &Edit,
        shown: &mut Option<Shown>,
        now: Time,
    ) -> Option<Result<(Outcome, bool), Rejection>> {
        let member = self.member.as_ref().filter(|member| member.reads.has_caught_up())?;
        let (applied, &(slot, ref refusal)) =
            (&member.applied, self.chain.state().decided.get(&stamp.id)?);
        let last = applied.epochs.last().filter(|_| slot <= applied.head.slot)?;
        let is_put_off = matches!(edit, Edit::Reschedule(name, at)
            if self.served.shown().titles.get(name).is_some_and(|it| it.release_at == Some(*at)));
        let standing = match slot <= applied.confirmed {
            true => Standing::Confirmed,
            false if edit.is_ban() || is_put_off => Standing::InForce,
            false => Standing::Waiting,
        };
        let here = Position {
            slot,
            next_epoch: last.sequence + 1,
            last_epoch_start: last.start,
            clones_stop_in: Duration::ZERO,
        };
        let position = shown.map_or(here, |earlier| earlier.position);
        shown.take_if(|shown| shown.standing != standing);
        let shown = shown.get_or_insert(Shown {
            at: now,
            index: applied.version.index,
            standing,
            position,
        });
        if slot > member.progress.in_force.max(applied.confirmed) {
            return None;
        } else if let Some(refusal) = refusal {
            return Some(Err(Rejection::clone(refusal)));
        }
        let is_everywhere =
            member.progress.everywhere >= shown.index || now - shown.at >= STOPPED_AFTER;
        Some(Ok((Outcome { standing, position: shown.position }, is_everywhere)))
    }
}

//! Starting a group when most voters have none that works.
//!
//! Voters with no leader ask every edge how it stands. The lowest that hears a quorum of ready voters, and has all
//! that any edge in reach has, invites them. Each leaves its old group for good and pledges a new incarnation, so the
//! old group can commit nothing more. The founder then creates a `Start` in the archive's next slot, and whoever wins
//! that slot has formed the group.
//!
//! A founder's chain, its config and the archive may all be from before other edges were added. Only those edges can
//! tell it so, and it first gives them time to call.
//!
//! An edge asks those that are in its history or its config, or have called it. If an invited voter is still in a
//! group, the founder first tries a write to the archive. An edge whose writes fail neither founds nor inherits the
//! lead.
//!
//! If `continue-without` leaves no voter that stays in the fleet, its `Start` lists up to nine other edges.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::host::{Host, Rule, within};
use super::message::{Message, Report, Stance, Writes};
use super::state::Node;
use super::state::archive_client::Purpose;
use super::state::cold_start::{ColdStart, Founding, Pledge};
use crate::archive::Job;
use crate::history::chain::Summary;
use crate::history::entry::{Appendix, Body, Incarnation, Start};
use crate::history::roster::Voters;

const ASK_EVERY: Duration = Duration::from_millis(150);
/// For how long a report counts.
const REPORT_LASTS: Duration = Duration::from_millis(700);
/// How long a founder waits for other founders to show themselves, and for edges that have not answered.
const SETTLE: Duration = Duration::from_millis(200);
const WAIT_FOR_ABSENT: Duration = Duration::from_secs(1);
/// How long it collects pledges. Each lasts for longer, so there is a moment at which all are out of the old group.
const GATHER_FOR: Duration = Duration::from_millis(700);
const PLEDGE_LASTS: Duration = Duration::from_millis(1200);
/// How long a group whose quorum is in reach gets to elect a leader.
const REVIVAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Other edges dial one that is down every 2 s.
const LISTEN_FIRST: Duration = Duration::from_millis(2500);
/// How long an edge that has called is consulted.
const CALLER_LASTS: Duration = Duration::from_secs(5);
/// How often an edge with no vote asks.
const ASK_SELDOM: Duration = Duration::from_millis(450);

impl Node {
    pub(super) fn consider_cold_start(&mut self, host: &mut dyn Host) {
        let now = host.now();
        let listened = now - *self.cold_start.listening_since.get_or_insert(now);
        self.end_lapsed_attempt(now);
        self.cold_start.reports.retain(|_, (at, _)| now - *at < REPORT_LASTS);
        if self.has_leader(now) || self.has_left() {
            (self.cold_start.revivable_since, self.cold_start.founder_since) = (None, None);
            return;
        }
        self.cold_start.callers.retain(|_, at| now - *at < CALLER_LASTS);
        let since = |is: bool, since: Option<Time>| is.then(|| since.unwrap_or(now));
        let votes = self.next_voters().contains(self.id);
        let is_revivable = votes && self.is_revivable() && !host.breaks(Rule::StayIfRevivable);
        self.cold_start.revivable_since = since(is_revivable, self.cold_start.revivable_since);
        self.cold_start.founder_since =
            since(votes && self.can_found(host), self.cold_start.founder_since);
        let has_listened = listened >= LISTEN_FIRST || host.breaks(Rule::ConsultLaterEdges);
        if has_listened && self.is_due_to_found(now) && !self.must_try_a_write(now) {
            let invited = self.ready_voters();
            let (attempt, pledges) = (host.random().random(), BTreeMap::new());
            self.cold_start.founding =
                Some(Founding { attempt, began: now, invited, pledges, is_written: false });
            self.cold_start.asked_at = None;
        }
        if within(self.cold_start.asked_at, if votes { ASK_EVERY } else { ASK_SELDOM }, now) {
            return;
        }
        self.cold_start.asked_at = Some(now);
        for edge in self.consulted() {
            host.send(edge, Message::Hello(self.chain.summary()));
        }
        if let Some(Founding { attempt, invited, .. }) = self.cold_start.founding.clone() {
            invited.into_iter().for_each(|edge| self.tell(edge, Message::Invite(attempt), host));
        }
    }

    pub(super) fn report(&self, host: &dyn Host) -> Report {
        let leads_the_way = self.cold_start.founder_since.is_some()
            && self.archive.writes(host.now()) == Writes::Work;
        Report {
            chain: self.chain.summary(),
            archive: self.saver.notes().archive,
            member: self.member.as_ref().map(|member| member.incarnation),
            stance: match self.stance(host) {
                Stance::Ready if leads_the_way => Stance::Founder,
                other => other,
            },
            is_led: self.has_leader(host.now()) && self.timing().is_current(host.now()),
            has_left: self.has_left(),
            reaches: self.reached_leader(host.now()),
        }
    }

    pub(super) fn hear_hello(&mut self, from: EdgeId, theirs: Summary, host: &mut dyn Host) {
        let report = self.report(host);
        host.send(from, Message::Report(report));
        if !self.has_leader(host.now()) {
            self.fetch_if_longer(from, &theirs, host);
        }
    }

    /// Whether this founder would have a voter leave its group, with nothing to show that another can start.
    pub(super) fn must_try_a_write(&self, now: Time) -> bool {
        let is_seated = |edge| self.cold_start.report(edge).is_some_and(|it| it.member.is_some());
        self.cold_start.founder_since.is_some()
            && !self.archive.has_just_written(now)
            && (self.member.is_some() || self.ready_voters().into_iter().any(is_seated))
    }

    pub(super) fn hear_report(&mut self, from: EdgeId, report: Report, host: &mut dyn Host) {
        self.saver.hear_of(report.archive);
        self.cold_start.reports.insert(from, (host.now(), report));
        self.fetch_if_longer(from, &report.chain, host);
    }

    pub(super) fn hear_invite(&mut self, founder: EdgeId, attempt: u64, host: &mut dyn Host) {
        let incarnation = match self.cold_start.pledge {
            Some(pledge) if pledge.attempt == attempt => pledge.incarnation,
            // Of two founders, the lower goes ahead.
            Some(pledge) if founder >= pledge.founder => return,
            None if self.stance(host) < Stance::Ready => return,
            _ => Incarnation(host.random().random()),
        };
        self.leave();
        self.cold_start.pledge =
            Some(Pledge { founder, attempt, incarnation, invited: host.now(), called: None });
        self.tell(founder, Message::Pledge(attempt, incarnation, self.chain.summary()), host);
    }

    pub(super) fn hear_pledge(
        &mut self,
        from: EdgeId,
        attempt: u64,
        pledge: (Incarnation, Summary),
        now: Time,
    ) {
        if let Some(founding) = &mut self.cold_start.founding
            && founding.attempt == attempt
            && now - founding.began < GATHER_FOR
        {
            founding.pledges.insert(from, pledge);
        }
    }

    /// Once the pledges are in, the job that archives what only copies have, and then the `Start`.
    pub(super) fn write_start(&mut self, host: &mut dyn Host) -> Option<(Purpose, Job)> {
        let founding = self.cold_start.founding.as_mut().filter(|it| !it.is_written)?;
        if founding.pledges.len() < founding.invited.len()
            && host.now() - founding.began < GATHER_FOR
        {
            return None;
        }
        founding.is_written = true;
        let pledges = founding.pledges.clone();
        let unbroken = self.archive.unbroken(host.now())?;
        if !self.can_start_with(|edge| pledges.contains_key(&edge))
            || host.breaks(Rule::RefillArchive) && unbroken < self.chain.head().slot
            || !pledges.iter().all(|(edge, (_, theirs))| self.has_all_of(*edge, theirs, host))
        {
            return None;
        }
        if self.served.confirmed().group != self.chain.state().group {
            // The last group never served, and this one may fare no better.
            self.cold_start.back_off(host.now());
        }
        let start =
            self.start(pledges.into_iter().map(|(edge, (seat, _))| (edge, seat)).collect(), host);
        let made_at = host.time_of_day().map(|time| time.as_millis() as u64);
        let appendix = Appendix { made_at, ..Appendix::default() };
        let start = self.chain.seal_with(Body::Start(start), appendix, host.random().random());
        let entries = self.chain.after(unbroken).chain([start.clone()]).collect();
        let job = Job::Write { after: self.chain.place(unbroken)?, entries, may_batch: true };
        Some((Purpose::Start(start), job))
    }

    /// Whether this chain has every entry of another edge's that can still count.
    pub(super) fn has_all_of(&self, edge: EdgeId, theirs: &Summary, host: &dyn Host) -> bool {
        host.breaks(Rule::ConsultCopies)
            || self.chain.has_start_of(theirs) && !self.may_extend(edge, theirs)
    }

    /// The edges that may have entries which this one lacks. Its chain and the archive may both be from before
    /// some of them were added.
    pub(super) fn consulted(&self) -> BTreeSet<EdgeId> {
        let named = self.configured.iter().chain(self.cold_start.callers.keys()).copied();
        named.filter(|edge| *edge != self.id && !self.shuns(*edge)).chain(self.others()).collect()
    }

    /// The voters that are ready to start a group, with this one.
    fn ready_voters(&self) -> BTreeSet<EdgeId> {
        let voters = self.next_voters();
        let reports = self.cold_start.reports.iter();
        let ready =
            reports.filter(|(edge, (_, it))| it.stance >= Stance::Ready && voters.contains(**edge));
        ready.map(|(edge, _)| *edge).chain([self.id]).collect()
    }

    pub(super) fn can_start_with(&self, is_in: impl Fn(EdgeId) -> bool) -> bool {
        match self.remaining_voters() {
            Some(remaining) => remaining.into_iter().all(is_in),
            None => self.chain.state().members.voters.is_quorum(is_in),
        }
    }

    /// The voters that a group would have if it started now.
    pub(super) fn next_voters(&self) -> Voters {
        let present = || self.chain.state().members.voters.clone();
        self.remaining_voters().map_or_else(present, Voters::of)
    }

    /// The voters that are left, if the operator has given some up.
    fn remaining_voters(&self) -> Option<BTreeSet<EdgeId>> {
        let given_up = Some(&self.cold_start.given_up).filter(|edges| !edges.is_empty())?;
        Some(self.chain.state().members.voters_without(given_up))
    }

    fn start(&self, pledged: BTreeMap<EdgeId, Incarnation>, host: &dyn Host) -> Start {
        let (state, archive) = (self.chain.state(), self.saver.notes().archive);
        let (first_epoch, last_epoch) = self.first_reservation(host).into_inner();
        let mut known = state.members.edges.keys().chain(&state.members.removed);
        Start {
            archive,
            founder: Some(self.id),
            voters: self.next_voters(),
            first_epoch,
            last_epoch,
            has_stragglers: state.reserved > 0 && known.any(|edge| !pledged.contains_key(edge)),
            pledged,
        }
    }

    fn stance(&self, host: &dyn Host) -> Stance {
        let now = host.now();
        let has_read = self.archive.unbroken(now).is_some() || host.breaks(Rule::StayIfRevivable);
        if self.has_leader(now) || within(self.cold_start.revivable_since, REVIVAL_TIMEOUT, now) {
            Stance::Against
        } else if has_read && !self.cold_start.is_pledged() && !self.is_stopping {
            Stance::Ready
        } else {
            Stance::Unready
        }
    }

    fn is_revivable(&self) -> bool {
        let Some(member) = &self.member else { return false };
        member.accepted.agreed.is_quorum(|edge, seat| {
            seat == member.incarnation
                || self.cold_start.report(edge).is_some_and(|report| report.member == Some(seat))
        })
    }

    fn can_found(&self, host: &dyn Host) -> bool {
        let allows = |(edge, (_, report)): (&EdgeId, &(Time, Report))| {
            report.stance != Stance::Against && self.has_all_of(*edge, &report.chain, host)
        };
        self.stance(host) == Stance::Ready
            && self.archive.writes(host.now()) != Writes::Fail
            && !self.cold_start.is_backing_off(host.now())
            && self.cold_start.reports.iter().all(allows)
            && {
                let ready = self.ready_voters();
                self.can_start_with(|edge| ready.contains(&edge))
            }
    }

    fn is_due_to_found(&self, now: Time) -> bool {
        let Some(since) = self.cold_start.founder_since else { return false };
        let stances = Vec::from_iter(self.consulted().into_iter().map(|edge| {
            (edge, self.cold_start.report(edge).map_or(Stance::Unready, |report| report.stance))
        }));
        let wait = match stances.iter().map(|(_, stance)| *stance).min() {
            None => Duration::ZERO,
            Some(Stance::Ready | Stance::Founder) => SETTLE,
            Some(_) => WAIT_FOR_ABSENT,
        };
        let goes_first = |edge| edge < self.id || self.archive.writes(now) != Writes::Work;
        now - since >= wait && !stances.iter().any(|it| goes_first(it.0) && it.1 == Stance::Founder)
    }

    fn end_lapsed_attempt(&mut self, now: Time) {
        let ColdStart { pledge, founding, .. } = &mut self.cold_start;
        let has_looked = |pledge: &Pledge| pledge.called <= self.archive.last_ended;
        pledge.take_if(|pledge| now - pledge.invited > PLEDGE_LASTS && has_looked(pledge));
        founding.take_if(|founding| {
            pledge.is_none_or(|pledge| pledge.attempt != founding.attempt)
                || founding.is_written && !self.archive.is_writing_start()
        });
    }

    fn may_extend(&self, edge: EdgeId, theirs: &Summary) -> bool {
        let own = self.chain.head();
        theirs.head.slot > own.slot && self.cold_start.forks.get(&edge) != Some(&(own, theirs.head))
    }

    fn fetch_if_longer(&mut self, from: EdgeId, theirs: &Summary, host: &mut dyn Host) {
        if self.may_extend(from, theirs) && !self.has_left() && !host.breaks(Rule::ConsultCopies) {
            self.fetch(from, host);
        }
    }
}

//! How a leader takes the feed over: it asks the others for the latest, makes sure that it still leads, and fetches that.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::Feed;
use tidecast_wire::time::Time;

use super::error::FeedError;
use super::held::{FeedKind, Held};
use super::label::{Gap, is_vouched_for};
use super::peers::ASK_EVERY;
use super::standing::Lead;
use super::state::{Open, Queued, Replica, Stage, Survey, Tenure};
use super::turn::{IDLE_TICK, Output, Turn, Update};
use super::version::{Numbering, Version};
use super::view::Rule;

/// How long a leader waits for the rest, once most voters have vouched.
const GRACE: Duration = Duration::from_millis(250);
/// How long an update waits for a leader that has not found the feed.
const QUEUE_WAIT: Duration = Duration::from_secs(20);

impl Tenure {
    pub fn is_busy(&self) -> bool {
        !matches!(&self.stage, Stage::Open(open) if open.is_idle())
    }

    /// What it tells others, and the feed that this names as confirmed.
    pub fn word(&self) -> (Option<Lead>, Option<Feed>) {
        let lead = Lead { term: self.term, ..Lead::default() };
        match &self.stage {
            Stage::Asking(_) | Stage::Checking(..) => (None, None),
            Stage::Fetching(_) => (Some(lead), None),
            Stage::Open(open) => {
                let confirmed = open.confirmed.as_ref().map(|it| it.version);
                let lead =
                    Lead { is_level: true, confirmed, doubters: open.doubters.clone(), ..lead };
                (Some(lead), open.confirmed.as_ref().map(|it| it.feed.clone()))
            }
        }
    }
}

impl Replica {
    /// Begins and ends tenures. An update is never kept from one to the next.
    pub(super) fn review_tenure(&mut self, turn: &mut Turn) {
        let led = turn.view.leader.filter(|(edge, _)| *edge == self.id).map(|(_, term)| term);
        if self.tenure.as_ref().map(|it| it.term) == led {
            return;
        }
        self.fetch = None;
        if let Some(Tenure { queue, stage, .. }) = self.tenure.take() {
            let calls = queue.into_iter().map(|it| it.call);
            turn.outputs.extend(calls.map(|call| Output::Answer(call, Err(FeedError::NotLeader))));
            if let Stage::Open(open) = stage {
                open.end(turn);
            }
        }
        let (since, stage) = (self.peers.asked(), Stage::Asking(turn.view.now));
        self.tenure = led.map(|term| Tenure { term, since, queue: VecDeque::new(), stage });
    }

    pub(super) fn queue(&mut self, call: u64, update: Update, turn: &mut Turn) {
        match &mut self.tenure {
            Some(tenure) => tenure.queue.push_back(Queued { call, update, at: turn.view.now }),
            None => turn.outputs.push(Output::Answer(call, Err(FeedError::NotLeader))),
        }
    }

    pub(super) fn lead(&mut self, turn: &mut Turn) {
        self.with_tenure(|own, tenure| match &tenure.stage {
            Stage::Open(_) => own.propose(tenure, turn),
            Stage::Asking(from) => own.ask_for_latest(*from, tenure, turn),
            Stage::Fetching(survey) => own.overrule(survey.clone(), tenure, turn),
            Stage::Checking(..) => {}
        });
        if let Some(tenure) = self.tenure.as_mut().filter(|it| !matches!(it.stage, Stage::Open(_)))
            && let Some(late) = tenure.queue.pop_front_if(|it| turn.view.now - it.at > QUEUE_WAIT)
        {
            turn.outputs.push(Output::Answer(late.call, Err(FeedError::NotLevel)));
        }
    }

    pub(super) fn end_read(&mut self, number: u64, is_made: bool, turn: &mut Turn) {
        self.with_tenure(|own, tenure| match &mut tenure.stage {
            Stage::Open(open) => own.end_proposals_read(open, number, is_made, turn),
            Stage::Checking(read, survey) if *read == number && is_made => {
                let survey = survey.clone();
                own.numbering = Some(match turn.breaks(Rule::OrderByTerm) {
                    true => Numbering::counting_on(survey.latest),
                    false => Numbering::above(survey.latest, tenure.term, own.numbering),
                });
                if survey.holder == own.id {
                    return own.open(own.held.clone(), survey, tenure, turn);
                }
                own.begin_fetch(survey.holder, survey.latest, turn);
                tenure.stage = Stage::Fetching(survey);
            }
            Stage::Checking(read, _) if *read == number => {
                own.ask_again(tenure, turn.view.now, turn)
            }
            _ => {}
        });
    }

    /// Takes what a fetch has brought, if it brought anything.
    pub(super) fn take_as_leader(&mut self, edge: EdgeId, fetched: Option<Held>, turn: &mut Turn) {
        self.with_tenure(|own, tenure| match (&mut tenure.stage, fetched) {
            (Stage::Fetching(survey), Some(held)) if held.version == survey.latest => {
                own.open(held, survey.clone(), tenure, turn)
            }
            (Stage::Fetching(_), _) => own.ask_again(tenure, turn.view.now + ASK_EVERY, turn),
            (Stage::Open(open), fetched) => open.note_copy(edge, fetched),
            _ => {}
        });
    }

    pub(super) fn ask_again(&mut self, tenure: &mut Tenure, from: Time, turn: &mut Turn) {
        (tenure.since, self.fetch) = (self.peers.asked(), None);
        if let Stage::Open(open) = std::mem::replace(&mut tenure.stage, Stage::Asking(from)) {
            open.end(turn);
        }
    }

    fn with_tenure(&mut self, work: impl FnOnce(&mut Self, &mut Tenure)) {
        if let Some(mut tenure) = self.tenure.take() {
            work(self, &mut tenure);
            self.tenure = Some(tenure);
        }
    }

    fn ask_for_latest(&mut self, from: Time, tenure: &mut Tenure, turn: &mut Turn) {
        let (now, since) = (turn.view.now, tenure.since);
        if now < from {
            return;
        }
        for edge in turn.others() {
            match self.peers.has_ended(edge, since) {
                false => self.peers.poll(edge, Duration::ZERO, now),
                true if self.peers.standing(edge, since).is_none() => {
                    self.peers.poll(edge, IDLE_TICK, now)
                }
                true => {}
            }
        }
        let has_asked_all = turn.others().all(|edge| self.peers.has_ended(edge, since));
        let is_enough = |it: &Survey| has_asked_all || it.is_vouched_for && now - from >= GRACE;
        if let Some(survey) = self.survey(tenure, turn).filter(is_enough) {
            let number = self.number();
            turn.outputs.push(Output::Read(number));
            tenure.stage = Stage::Checking(number, survey);
        }
    }

    fn survey(&self, tenure: &Tenure, turn: &Turn) -> Option<Survey> {
        let (own, voters) = (self.standing(), &turn.view.members.voters);
        let of = |edge| {
            if edge == self.id { Some(&own) } else { self.peers.standing(edge, tenure.since) }
        };
        voters.is_quorum(|edge| of(edge).is_some()).then_some(())?;
        // Of equals the last counts, which spares a fetch.
        let heard = || turn.others().chain([self.id]).filter_map(|edge| Some((edge, of(edge)?)));
        let (holder, latest) = heard().max_by_key(|(_, it)| it.version)?;
        let trusts_all = tenure.term.is_first || turn.breaks(Rule::Vouch);
        let witnesses =
            heard().filter(|(_, it)| it.vouches || trusts_all).map(|(edge, _)| edge).collect();
        Some(Survey {
            latest: latest.version,
            label: latest.label.clone(),
            holder,
            is_stored: voters
                .is_quorum(|edge| of(edge).is_some_and(|it| it.stored == latest.version)),
            is_vouched_for: is_vouched_for(&witnesses, &latest.label.voters, voters),
            witnesses,
            unheard: turn.others().filter(|edge| of(*edge).is_none()).collect(),
        })
    }

    /// A whole feed that is later than all in the latest need not wait for that, for which this edge may have no room.
    fn overrule(&mut self, survey: Survey, tenure: &mut Tenure, turn: &mut Turn) {
        let has_no_room = self.failure.as_ref().is_some_and(|it| it.version == survey.latest);
        let overrules = |it: &mut Queued| {
            let Update { kind, ticket, .. } = it.update;
            has_no_room
                && kind == FeedKind::Whole
                && ticket.is_none_or(|it| it >= survey.label.latest)
        };
        if let Some(queued) = tenure.queue.pop_front_if(overrules) {
            let (mut open, blank) = (Open::default(), Held::default());
            self.fetch = None;
            match self.updated(
                &blank.labelled(survey.label, Default::default()),
                queued.update,
                turn,
            ) {
                Ok(next) => self.propose_update(&mut open, queued.call, next, None, turn),
                Err(error) => return turn.outputs.push(Output::Answer(queued.call, Err(error))),
            }
            tenure.stage = Stage::Open(open.into());
        }
    }

    /// Goes on from the latest feed, and has most voters store it under this term, which ends all that was not found.
    fn open(&mut self, mut latest: Held, survey: Survey, tenure: &mut Tenure, turn: &mut Turn) {
        let Survey { witnesses, is_vouched_for, unheard, is_stored, .. } = survey;
        let mut open = Open::default();
        // A fleet that has no feed writes none.
        if latest.version == Version::default() && (is_vouched_for || unheard.is_empty()) {
            open.confirmed = Some(latest);
        } else {
            let is_still_open = |gap: &Gap| {
                let is_filled_by = |edge: &EdgeId| match self.peers.standing(*edge, tenure.since) {
                    Some(it) => gap.filling(it.version, &it.label).is_some(),
                    None => true,
                };
                !gap.is_moot
                    && (!gap.is_vouched_for
                        || is_vouched_for && gap.unheard.iter().any(is_filled_by))
            };
            if !latest.label.gap.as_ref().is_some_and(is_still_open) {
                let (after, voters) = (latest.version, latest.label.voters.clone());
                let began = self.numbering.expect("the read has set it").boundary();
                let gap = Gap {
                    after,
                    began,
                    unheard,
                    witnesses,
                    voters,
                    is_vouched_for,
                    is_moot: false,
                };
                latest.set_gap(gap.reviewed(&turn.view.members));
            }
            open.confirmed = is_stored.then(|| latest.clone());
            let own = std::mem::replace(&mut self.held, latest);
            self.hear_for_gap(&mut open, self.id, own, self.vouches, turn);
            self.renumber(&mut open, None, turn);
        }
        self.vouches = true;
        tenure.stage = Stage::Open(open.into());
        self.propose(tenure, turn);
    }
}

//! How a leader that has the latest feed makes versions, one at a time, and has most voters store them.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;

use super::error::FeedError;
use super::held::{Held, Step};
use super::peers::ASK_EVERY;
use super::standing::Standing;
use super::state::{Open, Proposal, Purpose, Queued, Replica, Stage, Straggling, Tenure};
use super::turn::{Confirmed, Output, POLL, Turn, Update};
use super::version::Version;
use super::view::Rule;

/// How long edges that answer get to fetch and store an update, and how much longer for each megabyte.
const SPREAD_WAIT: Duration = Duration::from_secs(120);
const WAIT_FOR_A_MEGABYTE: Duration = Duration::from_secs(5);
/// How long an edge may give no answer before an update stops counting on it.
const SILENCE: Duration = Duration::from_secs(15);
/// How long a command waits for the rest, once most voters have its update. They also get as long again as those took.
const STRAGGLERS_WAIT: Duration = Duration::from_secs(2);
/// A gap that most voters have vouched for is given up once it has so many changes.
const VOUCHED_GAP_PREFIXES: usize = 1 << 16;
/// Any other takes no more changes than these.
const GAP_PREFIXES: usize = 1 << 20;

impl Open {
    pub fn is_idle(&self) -> bool {
        self.proposal.is_none() && self.stragglers.is_empty()
    }

    pub fn note_copy(&mut self, edge: EdgeId, copy: Option<Held>) {
        self.copy = copy.map(|copy| (edge, copy));
    }

    /// Answers every command that still waits.
    pub fn end(self, turn: &mut Turn) {
        let confirmed = self.stragglers.into_iter().map(|it| (it.call, Ok(it.outcome)));
        let open = self.proposal.and_then(|it| match it.purpose {
            Purpose::Update { call, .. } | Purpose::Undo { call, .. } => Some(call),
            Purpose::Upkeep => None,
        });
        let all = confirmed.chain(open.map(|call| (call, Err(FeedError::NotLeader))));
        turn.outputs.extend(all.map(|(call, answer)| Output::Answer(call, answer)));
    }

    fn is_free(&self) -> bool {
        self.proposal.as_ref().is_none_or(|it| matches!(it.purpose, Purpose::Upkeep))
    }
}

impl Replica {
    pub(super) fn propose(&mut self, tenure: &mut Tenure, turn: &mut Turn) {
        let (Stage::Open(open), since) = (&mut tenure.stage, tenure.since) else { return };
        let is_ahead = |edge| {
            self.peers.standing(edge, since).is_some_and(|it| it.version > self.held.version)
        };
        if turn.others().any(is_ahead) || !self.spread(open, turn) {
            return self.ask_again(tenure, turn.view.now, turn);
        }
        if open.is_free() {
            self.keep_label(open, since, turn);
        }
        while open.is_free()
            && let Some(Queued { call, update, .. }) = tenure.queue.pop_front()
        {
            let before = self.held.clone();
            match self.updated(&before, update, turn) {
                Ok(next) => self.propose_update(open, call, next, Some(before), turn),
                Err(error) => turn.outputs.push(Output::Answer(call, Err(error))),
            }
        }
        self.await_stragglers(open, turn);
        let gap = open.confirmed.as_ref().unwrap_or(&self.held).label.gap.as_ref();
        open.doubters = gap.map(|it| it.doubters(&turn.view.members.voters)).unwrap_or_default();
    }

    /// The next version, which has an update.
    pub(super) fn updated(
        &mut self,
        before: &Held,
        Update { kind, table, ticket }: Update,
        turn: &mut Turn,
    ) -> Result<Held, FeedError> {
        let numbering = self.numbering.expect("a leader has one");
        let now = numbering.ticket(turn.view.now);
        // A later ticket is from a fleet that has since lost its feed.
        let ticket =
            ticket.filter(|_| !turn.breaks(Rule::OrderByCommand)).map_or(now, |it| it.min(now));
        let version = self.next_version(turn);
        let mut next = before.with_update(Step { kind, version, ticket, table })?;
        next.label.lineage.add(numbering.opening, version);
        let doubters = next.label.gap.as_ref().map(|it| it.doubters(&turn.view.members.voters));
        match doubters.filter(|it| !it.is_empty()) {
            Some(edges) if next.redo.prefixes() > GAP_PREFIXES => {
                return Err(FeedError::InDoubt(edges));
            }
            None if next.redo.prefixes() > VOUCHED_GAP_PREFIXES => next.set_gap(None),
            _ => {}
        }
        Ok(next)
    }

    pub(super) fn propose_update(
        &mut self,
        open: &mut Open,
        call: u64,
        next: Held,
        before: Option<Held>,
        turn: &mut Turn,
    ) {
        self.held = next;
        self.begin_proposal(open, Purpose::Update { call, before: before.map(Box::new) }, turn);
    }

    /// Proposes the prefixes that it holds under a new version, to take back a failed update or for its label's sake.
    pub(super) fn renumber(
        &mut self,
        open: &mut Open,
        failed: Option<(u64, FeedError)>,
        turn: &mut Turn,
    ) {
        let version = self.next_version(turn);
        self.held = self.held.renumbered(version);
        let purpose = failed.map_or(Purpose::Upkeep, |(call, error)| Purpose::Undo { call, error });
        self.begin_proposal(open, purpose, turn);
    }

    /// Strikes an edge off the gap's list, with all that its copy has to add. The result must then be renumbered.
    pub(super) fn hear_for_gap(
        &mut self,
        open: &mut Open,
        edge: EdgeId,
        copy: Held,
        vouches: bool,
        turn: &mut Turn,
    ) {
        let gap = self.held.label.gap.as_ref().filter(|gap| gap.unheard.contains(&edge));
        let (Some(gap), theirs) = (gap, copy.version) else { return };
        if let Some(found) = gap.filling(theirs, &copy.label).filter(|_| !gap.is_moot) {
            let version = self.next_version(turn);
            match self.held.filled(copy, found, version) {
                Ok(filled) => (self.held, open.confirmed) = (filled, None),
                Err(cause) => tracing::warn!(%edge, "can't take in an edge's later feed: {cause}"),
            }
        }
        self.held.label.gap.iter_mut().for_each(|gap| gap.hear(edge, theirs, vouches));
    }

    pub(super) fn end_proposals_read(
        &mut self,
        open: &mut Open,
        number: u64,
        is_made: bool,
        turn: &mut Turn,
    ) {
        let Some(proposal) = open.proposal.as_mut().filter(|it| it.read == Some(number)) else {
            return;
        };
        proposal.read = None;
        if is_made {
            self.confirm(open, turn);
        }
    }

    fn next_version(&mut self, turn: &mut Turn) -> Version {
        self.numbering.as_mut().expect("a leader has one").next(turn.random.next_u64())
    }

    fn begin_proposal(&mut self, open: &mut Open, purpose: Purpose, turn: &mut Turn) {
        self.held.label.voters = turn.view.members.voters.new.clone();
        let (made_at, since) = (turn.view.now, self.peers.asked());
        open.proposal = Some(Proposal { made_at, since, read: None, purpose });
        turn.others().for_each(|edge| self.peers.prompt(edge));
    }

    /// Keeps the label true to the voters, and to what the edges that were away have said.
    fn keep_label(&mut self, open: &mut Open, since: u64, turn: &mut Turn) {
        if self.held.version == Version::default() {
            return;
        }
        let before = self.held.label.clone();
        if let Some((edge, copy)) = open.copy.take() {
            // Its word for that copy has gone with its answer, so it counts as no witness.
            self.hear_for_gap(open, edge, copy, false, turn);
        }
        for edge in self.held.label.gap.as_ref().map(|it| it.unheard.clone()).unwrap_or_default() {
            let (Some(gap), standing) =
                (&mut self.held.label.gap, self.peers.standing(edge, since))
            else {
                break;
            };
            match standing {
                None => self.peers.poll(edge, ASK_EVERY, turn.view.now),
                Some(it) if gap.is_moot || gap.filling(it.version, &it.label).is_none() => {
                    gap.hear(edge, it.version, it.vouches)
                }
                Some(it) if self.fetch.is_none() => self.begin_fetch(edge, it.version, turn),
                Some(_) => {}
            }
        }
        let members = &turn.view.members;
        self.held.set_gap(self.held.label.gap.clone().and_then(|gap| gap.reviewed(members)));
        if self.held.label != before || before.voters != members.voters.new {
            self.renumber(open, None, turn);
        }
    }

    /// Sees how far the proposal has got. It returns false if that has failed, and there is no feed to go back to.
    fn spread(&mut self, open: &mut Open, turn: &mut Turn) -> bool {
        let Some(proposal) = open.proposal.as_mut().filter(|it| it.read.is_none()) else {
            return true;
        };
        let (now, version, voters) = (turn.view.now, self.held.version, &turn.view.members.voters);
        let (own, age) = (self.standing(), now - proposal.made_at);
        let lacking = self.lacking(version, turn);
        if voters.is_quorum(|edge| !lacking.contains(&edge)) {
            turn.outputs.push(Output::Read(*proposal.read.insert(self.number())));
            return true;
        }
        for edge in lacking.iter().filter(|edge| **edge != self.id) {
            self.peers.poll(*edge, (age / 8).clamp(POLL, ASK_EVERY), now);
        }
        let of = |edge| {
            if edge == self.id { Some(&own) } else { self.peers.standing(edge, proposal.since) }
        };
        let cause_of = |edge| of(edge).and_then(|it| cause_of_lack(it, version));
        // One that keeps its copy for the gap takes nothing until the proposal has made way for that.
        let may_store = |edge| match (of(edge), &self.held.label.gap) {
            (Some(it), Some(gap)) if gap.awaits(edge, it.version, &it.label) => false,
            (Some(it), _) => cause_of_lack(it, version).is_none(),
            (None, _) => {
                !self.peers.has_ended(edge, proposal.since)
                    || now - self.peers.answered_at(edge) < SILENCE
            }
        };
        let patience = SPREAD_WAIT + WAIT_FOR_A_MEGABYTE * (self.held.feed.bytes() >> 20) as u32;
        let error = if !voters.is_quorum(|edge| cause_of(edge).is_none()) {
            let causes =
                lacking.iter().filter_map(|it| Some(format!("edge {it}: {}", cause_of(*it)?)));
            FeedError::NotStored(Vec::from_iter(causes).join("; "))
        } else if age > patience || !voters.is_quorum(may_store) {
            FeedError::NoMajority
        } else {
            return true;
        };
        match std::mem::replace(&mut proposal.purpose, Purpose::Upkeep) {
            Purpose::Upkeep => {}
            Purpose::Undo { call, error } => turn.outputs.push(Output::Answer(call, Err(error))),
            Purpose::Update { call, before: Some(before) } => {
                self.held = *before;
                self.renumber(open, Some((call, error)), turn);
            }
            Purpose::Update { call, before: None } => {
                turn.outputs.push(Output::Answer(call, Err(FeedError::NoMajority)));
                return false;
            }
        }
        true
    }

    fn confirm(&mut self, open: &mut Open, turn: &mut Turn) {
        let Some(Proposal { made_at, since, purpose, .. }) = open.proposal.take() else { return };
        let (version, now) = (self.held.version, turn.view.now);
        self.held.label.confirmed = version;
        open.confirmed = Some(self.held.clone());
        turn.others().for_each(|edge| self.peers.prompt(edge));
        match purpose {
            Purpose::Upkeep => {}
            Purpose::Undo { call, error } => turn.outputs.push(Output::Answer(call, Err(error))),
            Purpose::Update { call, .. } => {
                let prefixes = self.held.feed.prefixes() as u64;
                let (lineage, lacking) =
                    (self.held.label.lineage.clone(), self.lacking(version, turn));
                let outcome = Confirmed { version, lineage, prefixes, lacking };
                let until = now + (now - made_at) + STRAGGLERS_WAIT;
                open.stragglers.push(Straggling { call, since, until, outcome });
            }
        }
    }

    fn await_stragglers(&mut self, open: &mut Open, turn: &mut Turn) {
        let (own, now) = (self.standing(), turn.view.now);
        for mut waiting in std::mem::take(&mut open.stragglers) {
            let (version, since) = (waiting.outcome.version, waiting.since);
            let still_lacking = self.lacking(version, turn);
            waiting.outcome.lacking.retain(|edge| still_lacking.contains(edge));
            let is_on_its_way = |edge: &EdgeId| match self.peers.standing(*edge, since) {
                _ if *edge == self.id => cause_of_lack(&own, version).is_none(),
                Some(standing) => cause_of_lack(standing, version).is_none(),
                None => !self.peers.has_ended(*edge, since),
            };
            let awaited =
                Vec::from_iter(waiting.outcome.lacking.iter().copied().filter(is_on_its_way));
            if awaited.is_empty() || now >= waiting.until {
                turn.outputs.push(Output::Answer(waiting.call, Ok(waiting.outcome)));
                continue;
            }
            for edge in awaited.into_iter().filter(|edge| *edge != self.id) {
                self.peers.poll(edge, POLL, now);
            }
            open.stragglers.push(waiting);
        }
    }

    /// The edges that are not known to have stored one of this leader's versions, or a later one of them.
    fn lacking(&self, version: Version, turn: &Turn) -> Vec<EdgeId> {
        let stored = |edge| match edge == self.id {
            true => Some(self.stored.version),
            false => self.peers.standing(edge, 0).map(|it| it.stored),
        };
        let has = |edge| stored(edge).is_some_and(|it| (version..=self.held.version).contains(&it));
        turn.view.members.edges.keys().copied().filter(|edge| !has(*edge)).collect()
    }
}

/// Why an edge can't store a version, if it has tried.
fn cause_of_lack(standing: &Standing, version: Version) -> Option<&str> {
    let failure = standing.failure.as_ref().filter(|_| standing.stored < version);
    failure.filter(|it| it.version >= version).map(|it| it.cause.as_str())
}

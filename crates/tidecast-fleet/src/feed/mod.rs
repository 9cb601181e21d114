//! One edge's copy of the feed of addresses, as a state machine that does no I/O. A real edge and the simulation both
//! drive it. The feed is outside the history, and borrows only the group's terms and quorum reads.
//!
//! These always hold:
//!
//! - Only a leader makes a version, and it outranks every version of an earlier term, seen or not.
//! - A leader first asks most voters for the latest feed, and builds on nothing else.
//! - An update is confirmed once most voters have stored it, and a quorum read has then found the same leader.
//! - An edge vouches for its copy only if it has been level with a leader since that copy was last missing or damaged.
//!   Unless most voters do, the feed is in doubt until the rest are heard, and loses nothing that they bring (`label.rs`).
//! - Updates take effect in the order in which their commands began.
//!
//! Any edge takes a later version from any other, and serves by it once it has stored it or knows it to be confirmed.

mod error;
mod held;
mod label;
mod lineage;
mod peers;
mod proposals;
mod standing;
mod state;
mod survey;
mod turn;
mod version;
mod view;

use std::time::Duration;

use rand::RngCore;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

pub use self::error::FeedError;
pub use self::held::{Delivery, FeedKind, Have, Held, Step};
pub use self::label::Label;
pub use self::lineage::Lineage;
use self::peers::{ASK_EVERY, Peers};
pub use self::standing::{Failure, Lead, Offer, Standing};
pub use self::state::Replica;
use self::state::{Fetch, Summary, Tenure};
pub use self::turn::{Confirmed, Input, Kept, Output, Update};
use self::turn::{IDLE_TICK, POLL, Turn};
pub use self::version::{Term, Ticket, Version};
pub use self::view::{Rule, View};

impl Summary {
    fn of(held: &Held, vouches: bool) -> Self {
        Self { version: held.version, confirmed: held.label.confirmed, vouches }
    }
}

impl Replica {
    /// A replica that starts from what its disk has, by which its edge serves meanwhile.
    pub fn new(id: EdgeId, Kept { held, vouches }: Kept) -> Self {
        Self {
            id,
            served: held.version,
            stored: Summary::of(&held, vouches),
            held,
            vouches,
            vouches_from: None,
            storing: None,
            stores_from: Time::default(),
            failure: None,
            peers: Peers::default(),
            fetch: None,
            count: 0,
            numbering: None,
            tenure: None,
        }
    }

    /// Takes an input, and returns all that has become due. Others must be shown the new [`Offer`] before that is done.
    ///
    /// It can take seconds, when changes are folded into a large feed.
    pub fn handle(&mut self, input: Input, view: &View, random: &mut dyn RngCore) -> Vec<Output> {
        let turn = &mut Turn { id: self.id, view, random, outputs: Vec::new() };
        self.review_tenure(turn);
        match input {
            Input::Tick => {}
            Input::Asked { edge, version, confirmed } => {
                self.note_confirmed(confirmed);
                if version > self.held.version || self.is_unheard(edge) {
                    self.peers.poll(edge, Duration::ZERO, view.now);
                }
            }
            Input::Answered(edge, standing) => self.hear(edge, standing.map(|it| *it), turn),
            Input::Fetched(number, delivery) => self.end_fetch(number, delivery, turn),
            Input::Stored(outcome) => self.end_store(outcome, view.now),
            Input::Read(number, is_made) => self.end_read(number, is_made, turn),
            Input::Update(call, update) => self.queue(call, update, turn),
            Input::Abandoned(call) => {
                self.tenure.iter_mut().for_each(|it| it.queue.retain(|it| it.call != call))
            }
        }
        self.lead(turn);
        if self.tenure.is_none() {
            self.follow(turn);
        }
        self.vouches |= self.vouches_from.is_some_and(|version| self.held.version >= version);
        self.store(turn);
        let version = self.held.version;
        if self.served != version
            && [self.stored.version, self.held.label.confirmed].contains(&version)
        {
            self.served = version;
            turn.outputs.push(Output::Serve(self.held.feed.clone()));
        }
        self.peers.ask(turn);
        std::mem::take(&mut turn.outputs)
    }

    /// How soon it needs [`Input::Tick`], if no other input comes.
    pub fn tick_within(&self) -> Duration {
        if self.tenure.as_ref().is_some_and(Tenure::is_busy) { POLL } else { IDLE_TICK }
    }

    /// What it shows others.
    pub fn offer(&self) -> Offer {
        let (lead, confirmed) = self.tenure.as_ref().map(Tenure::word).unwrap_or_default();
        let standing = Standing { lead, ..self.standing() };
        Offer { held: self.held.clone(), standing, numbering: self.numbering, confirmed }
    }

    fn standing(&self) -> Standing {
        Standing {
            version: self.held.version,
            label: self.held.label.clone(),
            stored: self.stored.version,
            failure: self.failure.clone(),
            vouches: self.vouches,
            lead: None,
        }
    }

    fn hear(&mut self, edge: EdgeId, standing: Option<Standing>, turn: &Turn) {
        if let Some(standing) = &standing {
            self.note_confirmed(standing.label.confirmed);
            if let Some((_, term)) = turn.view.leader.filter(|(leader, _)| *leader == edge)
                && standing.lead_of(term).is_ok_and(|lead| lead.is_level)
            {
                self.vouches_from.get_or_insert(standing.version);
            }
        }
        self.peers.note_answer(edge, standing, turn.view.now);
    }

    fn note_confirmed(&mut self, version: Version) {
        if version == self.held.version {
            self.held.label.confirmed = version;
        }
    }

    fn is_unheard(&self, edge: EdgeId) -> bool {
        let gap = self.held.label.gap.as_ref().filter(|_| self.tenure.is_some());
        gap.is_some_and(|gap| gap.unheard.contains(&edge))
    }

    /// Fetches the latest version that another edge has shown.
    fn follow(&mut self, turn: &mut Turn) {
        if let Some((leader, _)) = turn.view.leader {
            if !self.vouches && self.vouches_from.is_none() {
                self.peers.poll(leader, IDLE_TICK, turn.view.now);
            }
            // A leader that has been replaced may hang.
            let is_from_former = |it: &mut Fetch| {
                it.edge != leader && it.leader.is_some_and(|(former, _)| former == it.edge)
            };
            if let Some(fetch) = self.fetch.take_if(is_from_former) {
                self.peers.forget(fetch.edge);
            }
        }
        let standings =
            turn.others().filter_map(|edge| Some((edge, self.peers.standing(edge, 0)?)));
        let later = standings.filter(|(_, it)| self.may_take(it.version, &it.label));
        let latest = later.map(|(edge, it)| (it.version, edge)).max();
        if let Some((version, edge)) = latest.filter(|_| self.fetch.is_none()) {
            self.begin_fetch(edge, version, turn);
        }
    }

    fn may_take(&self, version: Version, label: &Label) -> bool {
        let Held { version: own, label: own_label, .. } = &self.held;
        version > *own && !label.gap.as_ref().is_some_and(|it| it.awaits(self.id, *own, own_label))
    }

    fn begin_fetch(&mut self, edge: EdgeId, version: Version, turn: &mut Turn) {
        // An edge sends nothing to one that is ahead of it.
        let from = if version > self.held.version { self.held.clone() } else { Held::default() };
        let (number, have) = (self.number(), from.have());
        self.fetch = Some(Fetch { number, edge, version, from, leader: turn.view.leader });
        turn.outputs.push(Output::Fetch { number, edge, have });
    }

    fn end_fetch(
        &mut self,
        number: u64,
        delivery: Result<Box<Delivery>, FeedError>,
        turn: &mut Turn,
    ) {
        let Some(Fetch { edge, version, from, .. }) = self.fetch.take_if(|it| it.number == number)
        else {
            return;
        };
        let fetched = delivery.and_then(|delivery| from.with_delivery(*delivery));
        if let Err(cause @ FeedError::NoRoom) = &fetched {
            self.note_failure(version, cause.to_string());
        }
        self.peers.forget(edge);
        match fetched {
            fetched if self.tenure.is_some() => self.take_as_leader(edge, fetched.ok(), turn),
            Ok(held) if self.may_take(held.version, &held.label) => self.held = held,
            Ok(_) => {}
            Err(cause) => tracing::debug!(%edge, %cause, "can't fetch the feed"),
        }
    }

    fn store(&mut self, turn: &mut Turn) {
        let wanted = Summary::of(&self.held, self.vouches);
        let has_just_failed = turn.view.now < self.stores_from
            && self.failure.as_ref().is_some_and(|it| it.version == wanted.version);
        if self.storing.is_none() && wanted != self.stored && !has_just_failed {
            self.storing = Some(wanted);
            let kept = Kept { held: self.held.clone(), vouches: self.vouches };
            turn.outputs.push(Output::Store(kept.into()));
        }
    }

    fn end_store(&mut self, outcome: Result<(), String>, now: Time) {
        let Some(summary) = self.storing.take() else { return };
        match outcome {
            Ok(()) => {
                self.stored = summary;
                self.failure.take_if(|it| it.version <= summary.version);
            }
            Err(cause) => {
                self.stores_from = now + ASK_EVERY;
                self.note_failure(summary.version, cause);
            }
        }
    }

    fn note_failure(&mut self, version: Version, cause: String) {
        if self.failure.is_none() {
            tracing::warn!("can't keep the feed: {cause}");
        }
        self.failure = Some(Failure { version, cause });
    }

    fn number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}

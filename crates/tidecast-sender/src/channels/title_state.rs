//! One title as a channel sender sees it: who wants its channels, who sends them and how they fare.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::candidates::{Candidate, Candidates};
use super::channel_map::ChannelMap;
use super::dealing::{Holding, is_large};
use super::election::{Change, Claim, Election, Review};
use super::heartbeat::Item;
use super::peers::Peers;
use super::shared::TitleDemand;
use super::sources::{Pair, SourceTable};
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::descriptor::reference_digest;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// A title with no members for this long costs no more work until one comes.
const QUIET_AFTER: Duration = Duration::from_secs(12);

pub(super) struct TitleState {
    pub channel_map: Arc<ChannelMap>,
    /// Whether this build makes the packets that the title was published with, once that is known.
    reproducible: Option<bool>,
    pub precoded: bool,
    elections: Vec<Election>,
    candidates: Arc<Candidates>,
    pub sources: Arc<SourceTable>,
    last_wanted: Time,
    /// How many layers of each channel this edge last said that its members may use.
    told: Vec<u8>,
    /// Whether a channel has had another sender or standby since its sources were reviewed.
    pub has_new_claim: bool,
}

impl TitleState {
    pub fn new(now: Time, title: &Arc<Title>) -> Self {
        let channels = title.plan.channels.len();
        let candidates = Arc::new(Candidates::new(title, Vec::new(), Vec::new()));
        Self {
            sources: SourceTable::new(candidates.clone(), vec![None; channels], BTreeMap::new())
                .into(),
            candidates,
            channel_map: ChannelMap::new(title).into(),
            reproducible: None,
            precoded: false,
            elections: (0..channels).map(|_| Election::default()).collect(),
            last_wanted: now,
            has_new_claim: false,
            told: vec![0; channels],
        }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now - self.last_wanted > QUIET_AFTER && self.channels_sending() == 0
    }

    /// Whether this edge has the object's rows, and makes the same packets of them as the others.
    /// The second is taken on trust only until a channel is wanted.
    pub fn is_sendable(&self) -> bool {
        self.precoded && self.reproducible != Some(false)
    }

    pub fn is_unchecked(&self) -> bool {
        self.reproducible.is_none()
    }

    /// Finds out whether this build may send the title, which takes some milliseconds.
    pub fn check_reference(&mut self) {
        let Title { layout, plan, reference, .. } = &*self.channel_map.title;
        self.reproducible =
            Some(plan.check(layout).is_ok() && reference_digest(layout, plan) == *reference);
    }

    pub fn stop_sending(&mut self) {
        self.elections.iter_mut().for_each(|election| election.transmission = None);
    }

    pub fn channels_sending(&self) -> usize {
        self.elections.iter().filter(|election| election.transmission.is_some()).count()
    }

    /// Takes in an item about one of this title's channels, from another edge or from this one.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: &Item) {
        if self.is_unchecked() {
            self.check_reference();
        }
        let election =
            item.subject().and_then(|(_, channel)| self.elections.get_mut(usize::from(channel)));
        let Some(election) = election else { return };
        self.last_wanted = now;
        match *item {
            Item::Members { layers, .. } => election.audience.note_members(now, from, layers),
            Item::Abandoned { .. } => election.audience.note_abandoned(now, from),
            Item::Sending { term, layers, standby, released, .. } => {
                let claim = Claim { edge: from, term, layers, standby, released, heard: now };
                self.has_new_claim |= election.note_claim(claim);
            }
            Item::Edge { .. }
            | Item::AlsoLacks { .. }
            | Item::Link(_)
            | Item::Relay(_)
            | Item::Reach { .. }
            | Item::Departed(_)
            | Item::Found { .. }
            | Item::Repeated { .. }
            | Item::Suspect(_)
            | Item::SealingKey(_)
            | Item::Polled { .. }
            | Item::Unreached { .. } => {}
        }
    }

    /// Whether a member here may use a layer that this edge has not asked for.
    pub fn has_pressing_news(&self, demand: &TitleDemand) -> bool {
        demand.wanted().zip(&self.told).any(|(wanted, told)| wanted.layers > *told)
    }

    /// Turns what this edge's consoles have said into items. What its members may use goes out
    /// when it changes, and otherwise only if `refresh` is set.
    pub fn tell_demand(&mut self, demand: &mut TitleDemand, refresh: bool, items: &mut Vec<Item>) {
        let title = self.channel_map.title.number.on_the_wire();
        let abandoned = mem::take(&mut demand.abandoned).into_iter();
        items.extend(abandoned.map(|channel| Item::Abandoned { title, channel }));
        for ((channel, wanted), told) in (0..).zip(demand.wanted()).zip(&mut self.told) {
            let layers = wanted.layers;
            if mem::replace(told, layers) != layers || (refresh && layers > 0) {
                items.push(Item::Members { title, channel, layers });
            }
        }
    }

    pub fn tell_claims(&self, now: Time, me: EdgeId, items: &mut Vec<Item>) {
        let title = self.channel_map.title.number.on_the_wire();
        items.extend((0..).zip(&self.elections).filter_map(|(channel, election)| {
            let Claim { term, layers, standby, released, .. } = election.own_claim(now, me)?;
            Some(Item::Sending { title, channel, term, layers, standby, released })
        }));
    }

    /// The edges that send its channels and stand by for them, if it is large.
    pub fn holding(&self, now: Time, peers: &Peers) -> Option<Holding> {
        let title = Some(&self.channel_map.title).filter(|title| is_large(title))?;
        let pairs = self.elections.iter().filter_map(|election| election.pair(now, peers));
        Some(Holding {
            title: title.number.on_the_wire(),
            copy: title.copy(),
            senders: pairs.clone().map(|(sender, _)| sender).collect(),
            standbys: pairs.filter_map(|(_, standby)| standby).collect(),
        })
    }

    pub fn set_candidates(&mut self, all: Vec<Candidate>, absent: Vec<Candidate>) {
        if all != self.candidates.all || absent != self.candidates.absent {
            self.candidates = Candidates::new(&self.channel_map.title, all, absent).into();
        }
    }

    /// Starts and stops channels, and returns the changes of sender.
    pub fn review(&mut self, review: &Review<'_>) -> Vec<Change> {
        let mut changes = Vec::new();
        for (channel, election) in (0..).zip(&mut self.elections) {
            changes.extend(election.review(channel, || self.candidates.ranked(channel), review));
        }
        changes
    }

    /// Brings the sources that members are told up to date. Returns whether a running channel has
    /// another sender.
    pub fn review_sources(&mut self, now: Time, peers: &Peers, catalogue: &Catalogue) -> bool {
        let source = |edge: EdgeId| Some(catalogue.edges.get(&edge)?.ip());
        let pair = |(election, before): (&Election, &Option<Pair>)| {
            let pair = election.pair(now, peers).and_then(|(sender, standby)| {
                Some(Pair { sender: source(sender)?, standby: standby.and_then(source) })
            });
            pair.or(before.filter(|_| !peers.is_certain()))
        };
        let pairs: Vec<_> = self.elections.iter().zip(&self.sources.pairs).map(pair).collect();
        let moved = pairs.iter().zip(&self.sources.pairs).any(|(pair, before)| {
            pair.zip(*before).is_some_and(|(pair, before)| pair.sender != before.sender)
        });
        let ipv6 = catalogue.ipv6_edges.iter();
        let ipv6 =
            ipv6.filter_map(|(edge, address)| Some((source(*edge)?, address.ip()))).collect();
        if pairs != self.sources.pairs
            || ipv6 != self.sources.ipv6
            || !Arc::ptr_eq(&self.candidates, &self.sources.candidates)
        {
            self.sources = SourceTable::new(self.candidates.clone(), pairs, ipv6).into();
        }
        moved
    }
}

//! One title as a channel sender sees it: who wants its channels, who sends them and how they fare.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::candidates::{Candidate, Candidates};
use super::election::{Change, Claim, Election, Review};
use super::peers::Peers;
use super::sources::{Pair, SourceTable};
use crate::channel_map::ChannelMap;
use crate::heartbeat::Item;
use crate::parity::{LossRecord, repair_threshold};
use crate::shared::{TitleDemand, lock};
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::companion::Protection;
use tidecast_wire::descriptor::reference_digest;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::ChannelStatus;
use tidecast_wire::time::{FleetTime, Time};

/// Shortfalls of one title in one round of heartbeats. The most widely shared go first.
const MAX_SHORTFALLS_TOLD: usize = 256;
/// A title with no receivers for this long costs no more work until one comes.
const QUIET_AFTER: Duration = Duration::from_secs(12);
/// A companion is sent for this long after a console last asked for it. That outlasts several reports.
const COMPANION_LINGER: Duration = Duration::from_secs(15);

pub(super) struct TitleState {
    pub channel_map: Arc<ChannelMap>,
    /// Whether this build makes the packets that the title was published with.
    reproducible: bool,
    pub held: bool,
    elections: Vec<Election>,
    candidates: Arc<Candidates>,
    pub sources: Arc<SourceTable>,
    pub parity: u8,
    pub channel_status: Arc<ChannelStatus>,
    last_taken: Time,
    losses: LossRecord,
    /// Until when each of [`Protection::ALL`] is wanted.
    protected_until: [Time; Protection::ALL.len()],
    /// Whether each channel had members here at the last heartbeat.
    told: Vec<bool>,
    /// Whether a channel has had another sender or standby since its sources were reviewed.
    pub has_new_claim: bool,
}

impl TitleState {
    pub fn new(now: Time, title: &Arc<Title>) -> Self {
        let candidates = Arc::new(Candidates::new(title, Vec::new(), Vec::new()));
        Self {
            sources: SourceTable::new(
                candidates.clone(),
                vec![None; title.stripes.len()],
                BTreeMap::new(),
            )
            .into(),
            candidates,
            channel_map: ChannelMap::new(title).into(),
            reproducible: reference_digest(&title.layout) == title.reference,
            held: false,
            elections: title.stripes.iter().map(|_| Election::default()).collect(),
            parity: 0,
            channel_status: Arc::default(),
            last_taken: now,
            losses: LossRecord::default(),
            protected_until: Default::default(),
            has_new_claim: false,
            told: vec![false; title.stripes.len()],
        }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now - self.last_taken > QUIET_AFTER
            && !self.channel_status.positions.is_empty()
            && self.channels_sending() == 0
    }

    /// Whether this edge has the object, and makes the same packets of it as the others.
    pub fn is_sendable(&self) -> bool {
        self.held && self.reproducible
    }

    pub fn stop_sending(&mut self) {
        self.elections.iter_mut().for_each(|election| election.carousel = None);
    }

    pub fn channels_sending(&self) -> usize {
        self.elections.iter().filter(|election| election.carousel.is_some()).count()
    }

    /// Takes in an item about this title, from another edge or from this one.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: &Item) {
        let elections = &mut self.elections;
        match *item {
            Item::Edge { .. } | Item::Link { .. } | Item::LinkTitle { .. } | Item::Reach { .. } => {
            }
            Item::Receivers { ref losses, .. } => {
                self.last_taken = now;
                self.losses.add(losses);
            }
            Item::Protected { protection, .. } => {
                self.protected_until[protection.index()] = now + COMPANION_LINGER;
            }
            Item::Members { channel, count, .. } => {
                if let Some(election) = elections.get_mut(usize::from(channel)) {
                    election.note_members(now, from, count);
                }
            }
            Item::Abandoned { channel, .. } => {
                if let Some(election) = elections.get_mut(usize::from(channel)) {
                    election.note_abandoned(now);
                }
            }
            Item::Sending { channel, term, next, standby, released, .. } => {
                if let Some(election) = elections.get_mut(usize::from(channel)) {
                    self.has_new_claim |= election.note_claim(Claim {
                        edge: from,
                        term,
                        next,
                        standby,
                        released,
                        heard: now,
                    });
                }
            }
            Item::Short { channel, number, count, .. } => {
                if let Some(election) = elections.get_mut(usize::from(channel))
                    && let Some(carousel) = &election.carousel
                {
                    let threshold = repair_threshold(election.members());
                    lock(carousel).repairs.note_shortfall(number, count, threshold);
                }
            }
        }
    }

    /// Whether a channel has gained its first member here, and may have none elsewhere by the next
    /// heartbeat.
    pub fn has_pressing_news(&self, demand: &TitleDemand) -> bool {
        let mut channels = demand.counts().zip(&self.told).zip(&self.elections);
        channels.any(|((count, told), election)| count > 0 && !told && election.members() < 3)
    }

    /// Turns what this edge's consoles have said into items. Counts of members go out when they
    /// rise from or fall to zero, and otherwise only if `refresh` is set.
    pub fn tell_demand(
        &mut self,
        now: Time,
        demand: &mut TitleDemand,
        refresh: bool,
        items: &mut Vec<Item>,
    ) {
        let title = self.channel_map.title.number;
        let mut losses = mem::take(&mut demand.losses).to_vec();
        while losses.last() == Some(&0.0) {
            losses.pop();
        }
        items.push(Item::Receivers { title, count: demand.receivers, losses });
        let protections = mem::take(&mut demand.protections).into_iter();
        items.extend(protections.map(|protection| Item::Protected { title, protection }));
        let abandoned = mem::take(&mut demand.abandoned).into_iter();
        items.extend(abandoned.map(|channel| Item::Abandoned { title, channel }));
        demand.tested.retain(|_, until| now < *until);
        for ((channel, count), told) in (0..).zip(demand.counts()).zip(&mut self.told) {
            if mem::replace(told, count > 0) != (count > 0) || (refresh && count > 0) {
                items.push(Item::Members { title, channel, count });
            }
        }
        let mut shortfalls: Vec<_> = mem::take(&mut demand.shortfalls).into_iter().collect();
        shortfalls.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        items.extend(
            shortfalls
                .into_iter()
                .take(MAX_SHORTFALLS_TOLD)
                .map(|((channel, number), count)| Item::Short { title, channel, number, count }),
        );
    }

    pub fn tell_claims(&self, now: Time, me: EdgeId, items: &mut Vec<Item>) {
        let title = self.channel_map.title.number;
        items.extend((0..).zip(&self.elections).filter_map(|(channel, election)| {
            let Claim { term, next, standby, released, .. } = election.own_claim(now, me)?;
            Some(Item::Sending { title, channel, term, next, standby, released })
        }));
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
            if let Some(carousel) = &election.carousel {
                let mut carousel = lock(carousel);
                carousel.parity = self.parity;
                carousel
                    .protect(|protection| review.now < self.protected_until[protection.index()]);
            }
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

    /// Sizes the parity and draws a new channel status.
    pub fn take_stock(&mut self, at: (Time, FleetTime)) {
        let fleet_now = at.1;
        self.losses.age(fleet_now - self.channel_status.at);
        let title = &self.channel_map.title;
        let parity = self.losses.parity(title.layout.source_symbols(0));
        let positions =
            (0..).zip(&self.elections).zip(&title.stripes).map(|((channel, election), stripe)| {
                (election.position(at, &self.channel_map, channel, parity)
                    / f64::from(stripe.blocks)
                    * 65536.0) as u16
            });
        let positions = positions.collect();
        self.channel_status = Arc::new(ChannelStatus {
            at: fleet_now,
            parity,
            positions,
            ..ChannelStatus::default()
        });
        self.parity = parity;
    }
}

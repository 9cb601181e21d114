//! One title as a channel sender sees it: who wants its channels, who sends them and how they fare.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::election::{Claim, Election, ORPHAN_GRACE, Review};
use crate::channel_map::ChannelMap;
use crate::heartbeat::Item;
use crate::link_allocator::SpareUnicast;
use crate::parity::{LossRecord, repair_threshold};
use crate::shared::TitleDemand;
use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::reference_digest;
use tidecast_wire::ids::{ChannelIndex, EdgeId};
use tidecast_wire::message::ChannelStatus;
use tidecast_wire::time::{FleetTime, Time};

/// Shortfalls of one title in one round of heartbeats. The most widely shared go first.
const MAX_SHORTFALLS_TOLD: usize = 256;
/// A title with no receivers for this long costs no more work until one comes.
const QUIET_AFTER: Duration = Duration::from_secs(12);

pub(super) struct TitleState {
    pub channel_map: ChannelMap,
    /// Whether this build makes the packets that the title was published with.
    pub reproducible: bool,
    pub held: bool,
    pub duties: Vec<Election>,
    pub parity: u8,
    pub channel_status: Arc<ChannelStatus>,
    receivers: BTreeMap<EdgeId, (u32, Time)>,
    last_taken: Time,
    losses: LossRecord,
    /// Whether each channel had members here at the last heartbeat.
    told: Vec<bool>,
}

impl TitleState {
    pub fn new(now: Time, title: &Arc<Title>) -> Self {
        Self {
            channel_map: ChannelMap::new(title),
            reproducible: reference_digest(&title.layout) == title.reference,
            held: false,
            duties: title.stripes.iter().map(|_| Election::default()).collect(),
            parity: 0,
            channel_status: Arc::default(),
            receivers: BTreeMap::new(),
            last_taken: now,
            losses: LossRecord::default(),
            told: vec![false; title.stripes.len()],
        }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now - self.last_taken > QUIET_AFTER && !self.channel_status.positions.is_empty()
    }

    pub fn receivers(&self) -> u32 {
        self.receivers.values().fold(0, |sum, (count, _)| sum.saturating_add(*count))
    }

    /// The sum of the rates of channels with members, less those that are shed if they are `muted`.
    pub fn active_bps(&self, muted: bool) -> u64 {
        let active = (0..).zip(&self.duties).filter(|(channel, election)| {
            election.members() > 0 && !(muted && self.channel_status.shed.contains(channel))
        });
        active
            .map(|(channel, _)| self.channel_map.title.stripes[usize::from(channel)].rate_bps)
            .sum()
    }

    /// Takes in an item about this title, from another edge or from this one.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: &Item) {
        let duties = &mut self.duties;
        match *item {
            Item::Edge { .. } | Item::Links { .. } => {}
            Item::Receivers { count, ref losses, .. } => {
                self.receivers.insert(from, (count, now));
                self.last_taken = now;
                self.losses.add(losses);
            }
            Item::Members { channel, count, .. } => {
                if let Some(election) = duties.get_mut(usize::from(channel)) {
                    election.note_members(now, from, count);
                }
            }
            Item::Abandoned { channel, .. } => {
                if let Some(election) = duties.get_mut(usize::from(channel)) {
                    election.note_abandoned(now);
                }
            }
            Item::Sending { channel, term, next, .. } => {
                if let Some(election) = duties.get_mut(usize::from(channel)) {
                    election.note_claim(Claim { edge: from, term, next, heard: now });
                }
            }
            Item::Short { channel, number, count, .. } => {
                if let Some(election) = duties.get_mut(usize::from(channel))
                    && election.carousel.is_some()
                {
                    let threshold = repair_threshold(election.members());
                    election
                        .carousel
                        .iter_mut()
                        .for_each(|c| c.note_shortfall(number, count, threshold));
                }
            }
        }
    }

    /// Turns what this edge's consoles have said into items. Counts of members go out when they
    /// rise from or fall to zero, and otherwise only if `refresh` is set.
    pub fn tell_demand(&mut self, demand: &mut TitleDemand, refresh: bool, items: &mut Vec<Item>) {
        let title = self.channel_map.title.number;
        let mut losses = mem::take(&mut demand.losses).to_vec();
        while losses.last() == Some(&0.0) {
            losses.pop();
        }
        items.push(Item::Receivers { title, count: demand.receivers, losses });
        let abandoned = mem::take(&mut demand.abandoned).into_iter();
        items.extend(abandoned.map(|channel| Item::Abandoned { title, channel }));
        for ((channel, &count), told) in (0..).zip(&demand.members).zip(&mut self.told) {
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

    pub fn tell_claims(&self, items: &mut Vec<Item>) {
        let title = self.channel_map.title.number;
        items.extend((0..).zip(&self.duties).filter_map(|(channel, election)| {
            let Claim { term, next, .. } = election.own_claim()?;
            Some(Item::Sending { title, channel, term, next })
        }));
    }

    /// Starts and stops channels. Returns how many were taken over from other edges.
    pub fn review(
        &mut self,
        at: (Time, FleetTime),
        me: EdgeId,
        able: &dyn Fn(EdgeId) -> bool,
    ) -> u64 {
        let (now, fleet_now) = at;
        let review = Review {
            now,
            fleet_now,
            me,
            channel_map: &self.channel_map,
            parity: self.parity,
            able,
        };
        let duties = (0..=ChannelIndex::MAX).zip(&mut self.duties);
        duties.map(|(channel, election)| u64::from(election.review(channel, &review))).sum()
    }

    /// Forgets what is stale, sizes the parity and draws a new channel status.
    pub fn take_stock(
        &mut self,
        at: (Time, FleetTime),
        open_tier: u8,
        spare_unicast: SpareUnicast,
        shed: Vec<ChannelIndex>,
    ) {
        let (now, fleet_now) = at;
        self.receivers.retain(|_, (_, heard)| now - *heard < ORPHAN_GRACE);
        self.losses.age(fleet_now - self.channel_status.at);
        let title = &self.channel_map.title;
        let parity = self.losses.parity(title.layout.source_symbols(0));
        let positions =
            (0..).zip(&self.duties).zip(&title.stripes).map(|((channel, election), stripe)| {
                (election.position(at, &self.channel_map, channel, parity)
                    / f64::from(stripe.blocks)
                    * 65536.0) as u16
            });
        let unicast_price = spare_unicast.price(self.receivers());
        let positions = positions.collect();
        self.channel_status = Arc::new(ChannelStatus {
            at: fleet_now,
            parity,
            open_tier,
            unicast_price,
            shed,
            positions,
        });
        self.parity = parity;
    }
}

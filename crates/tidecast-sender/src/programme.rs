//! One title as a station sees it: who wants its channels, who sends them and how they fare.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::duty::{Claim, Duty, ORPHAN_GRACE, Review};
use super::heartbeat::Item;
use super::hub::TitleTally;
use super::lineup::Lineup;
use super::parity::{LossRecord, repair_threshold};
use super::rationing::SpareUnicast;
use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::reference_digest;
use tidecast_wire::ids::{ChannelIndex, EdgeId};
use tidecast_wire::message::Board;
use tidecast_wire::time::{FleetTime, Time};

/// Shortfalls of one title in one round of heartbeats. The most widely shared go first.
const MAX_SHORTFALLS_TOLD: usize = 256;
/// A title with no takers for this long costs no more work until one comes.
const QUIET_AFTER: Duration = Duration::from_secs(12);

pub(super) struct Programme {
    pub lineup: Lineup,
    /// Whether this build makes the packets that the title was published with.
    pub reproducible: bool,
    pub held: bool,
    pub duties: Vec<Duty>,
    pub parity: u8,
    pub board: Arc<Board>,
    takers: BTreeMap<EdgeId, (u32, Time)>,
    last_taken: Time,
    losses: LossRecord,
    /// Whether each channel had members here at the last heartbeat.
    told: Vec<bool>,
}

impl Programme {
    pub fn new(now: Time, title: &Arc<Title>) -> Self {
        Self {
            lineup: Lineup::new(title),
            reproducible: reference_digest(&title.layout) == title.reference,
            held: false,
            duties: title.stripes.iter().map(|_| Duty::default()).collect(),
            parity: 0,
            board: Arc::default(),
            takers: BTreeMap::new(),
            last_taken: now,
            losses: LossRecord::default(),
            told: vec![false; title.stripes.len()],
        }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now - self.last_taken > QUIET_AFTER && !self.board.positions.is_empty()
    }

    pub fn takers(&self) -> u32 {
        self.takers.values().fold(0, |sum, (count, _)| sum.saturating_add(*count))
    }

    /// The sum of the rates of channels with members, less those that are shed if they are `muted`.
    pub fn active_bps(&self, muted: bool) -> u64 {
        let active = (0..).zip(&self.duties).filter(|(channel, duty)| {
            duty.members() > 0 && !(muted && self.board.shed.contains(channel))
        });
        active.map(|(channel, _)| self.lineup.title.stripes[usize::from(channel)].rate_bps).sum()
    }

    /// Takes in an item about this title, from another edge or from this one.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: &Item) {
        let duties = &mut self.duties;
        match *item {
            Item::Edge { .. } | Item::Links { .. } => {}
            Item::Takers { count, ref losses, .. } => {
                self.takers.insert(from, (count, now));
                self.last_taken = now;
                self.losses.add(losses);
            }
            Item::Members { channel, count, .. } => {
                if let Some(duty) = duties.get_mut(usize::from(channel)) {
                    duty.note_members(now, from, count);
                }
            }
            Item::Abandoned { channel, .. } => {
                if let Some(duty) = duties.get_mut(usize::from(channel)) {
                    duty.note_abandoned(now);
                }
            }
            Item::Sending { channel, term, next, .. } => {
                if let Some(duty) = duties.get_mut(usize::from(channel)) {
                    duty.note_claim(Claim { edge: from, term, next, heard: now });
                }
            }
            Item::Short { channel, number, count, .. } => {
                if let Some(duty) = duties.get_mut(usize::from(channel))
                    && duty.carousel.is_some()
                {
                    let threshold = repair_threshold(duty.members());
                    duty.carousel
                        .iter_mut()
                        .for_each(|c| c.note_shortfall(number, count, threshold));
                }
            }
        }
    }

    /// Turns what this edge's consoles have said into items. Counts of members go out when they
    /// rise from or fall to zero, and otherwise only if `refresh` is set.
    pub fn tell_demand(&mut self, tally: &mut TitleTally, refresh: bool, items: &mut Vec<Item>) {
        let title = self.lineup.title.number;
        let mut losses = mem::take(&mut tally.losses).to_vec();
        while losses.last() == Some(&0.0) {
            losses.pop();
        }
        items.push(Item::Takers { title, count: tally.takers, losses });
        let abandoned = mem::take(&mut tally.abandoned).into_iter();
        items.extend(abandoned.map(|channel| Item::Abandoned { title, channel }));
        for ((channel, &count), told) in (0..).zip(&tally.members).zip(&mut self.told) {
            if mem::replace(told, count > 0) != (count > 0) || (refresh && count > 0) {
                items.push(Item::Members { title, channel, count });
            }
        }
        let mut shortfalls: Vec<_> = mem::take(&mut tally.shortfalls).into_iter().collect();
        shortfalls.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        items.extend(
            shortfalls
                .into_iter()
                .take(MAX_SHORTFALLS_TOLD)
                .map(|((channel, number), count)| Item::Short { title, channel, number, count }),
        );
    }

    pub fn tell_claims(&self, items: &mut Vec<Item>) {
        let title = self.lineup.title.number;
        items.extend((0..).zip(&self.duties).filter_map(|(channel, duty)| {
            let Claim { term, next, .. } = duty.own_claim()?;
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
        let review = Review { now, fleet_now, me, lineup: &self.lineup, parity: self.parity, able };
        let duties = (0..=ChannelIndex::MAX).zip(&mut self.duties);
        duties.map(|(channel, duty)| u64::from(duty.review(channel, &review))).sum()
    }

    /// Forgets what is stale, sizes the parity and draws a new board.
    pub fn take_stock(
        &mut self,
        at: (Time, FleetTime),
        me: EdgeId,
        open_tier: u8,
        spare_unicast: SpareUnicast,
        shed: Vec<ChannelIndex>,
    ) {
        let (now, fleet_now) = at;
        self.takers.retain(|_, (_, heard)| now - *heard < ORPHAN_GRACE);
        self.losses.age(fleet_now - self.board.at);
        let title = &self.lineup.title;
        let parity = self.losses.parity(title.layout.source_symbols(0));
        let review = Review { now, fleet_now, me, lineup: &self.lineup, parity, able: &|_| false };
        let positions =
            (0..).zip(&self.duties).zip(&title.stripes).map(|((channel, duty), stripe)| {
                (duty.position(channel, &review) / f64::from(stripe.blocks) * 65536.0) as u16
            });
        let unicast_price = spare_unicast.price(self.takers());
        let positions = positions.collect();
        self.board =
            Arc::new(Board { at: fleet_now, parity, open_tier, unicast_price, shed, positions });
        self.parity = parity;
    }
}

//! Keeps a console on the channels that its planner picks, and off those that have failed it.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::channel::{Channel, Grant};
use super::gateway::{Gateway, JOIN_SILENCE};
use super::keyring::Keyring;
use super::ledger::Ledger;
use super::outbox::Outbox;
use super::reception::Reception;
use crate::catalogue::Stripe;
use crate::frame::{self, ChannelState, Reason};
use crate::ids::{BlockIndex, ChannelId, ChannelIndex};
use crate::layout::Layout;
use crate::message::{Board, MAX_GRANTS, Request};
use crate::planner::{ChannelView, Planner, Situation};
use crate::position;
use crate::time::Time;

/// A channel that was flowing has failed after this long.
const FLOW_SILENCE: Duration = Duration::from_millis(1000);
/// The gateway may have forgotten its groups when all are silent for this long.
/// It outlasts a brief cut of a shared link, after which a whole crowd would rejoin at once.
const FORGOTTEN: Duration = Duration::from_millis(650);
/// How long a failed channel is passed over.
const AVOID: Duration = Duration::from_secs(2);
/// While no multicast comes, one channel stays joined, and is changed this often.
const PROBE_SILENCE: Duration = Duration::from_secs(5);
/// A channel whose key has no successor is left this long before the key ends.
const KEY_MARGIN: Duration = Duration::from_millis(400);
/// An old key is kept this long for late packets.
const KEY_GRACE: Duration = Duration::from_secs(1);
/// Keys that were asked for ahead, and then not used, are given back after this long.
/// Their channels are sent meanwhile.
const UNUSED_GRANT: Duration = Duration::from_millis(300);

/// Packets may be handed over in batches, this long after they came off the line.
const HANDOVER: RangeInclusive<Duration> = Duration::from_millis(60)..=Duration::from_millis(500);

pub(super) struct Tuner {
    layout: Layout,
    stripes: Vec<Stripe>,
    planner: Planner,
    pub board: Board,
    pub keyring: Keyring,
    pub gateway: Gateway,
    channels: BTreeMap<ChannelIndex, Channel>,
    /// The channels whose keys it holds. Every packet is looked up here.
    granted: Vec<(ChannelId, ChannelIndex)>,
    /// Channels just left, whose last packets may not have been handed over yet, and when.
    trailing: Vec<(ChannelId, ChannelIndex, Box<Grant>, Time)>,
    /// When the latest packet to be handed over came off the line.
    pub heard_until: Time,
    /// How late packets have been handed over lately, with a margin.
    handover: Duration,
    asked: BTreeMap<ChannelIndex, Time>,
    avoided: BTreeMap<ChannelIndex, Time>,
    grant_delay: Duration,
    /// The last packet before the groups were last joined afresh.
    renewed_after: Time,
    /// Until when the edge refuses joins.
    pub refused_until: Time,
    /// Since when no channel has delivered.
    pub down_since: Option<Time>,
    /// The sum of the rates of the channels that it means to be on.
    pub planned_bps: u64,
    /// When to plan again.
    pub plan_at: Time,
}

impl Tuner {
    pub fn new(layout: Layout, stripes: Vec<Stripe>) -> Self {
        Self {
            planner: Planner::new(&layout, &stripes),
            layout,
            stripes,
            board: Board::default(),
            keyring: Keyring::default(),
            gateway: Gateway::new(),
            channels: BTreeMap::new(),
            granted: Vec::new(),
            trailing: Vec::new(),
            heard_until: Time::default(),
            handover: *HANDOVER.end(),
            asked: BTreeMap::new(),
            avoided: BTreeMap::new(),
            grant_delay: Duration::from_millis(40),
            renewed_after: Time::default(),
            refused_until: Time::default(),
            down_since: None,
            planned_bps: 0,
            plan_at: Time::default(),
        }
    }

    pub fn stripes(&self) -> &[Stripe] {
        &self.stripes
    }

    pub fn joined(&self) -> impl Iterator<Item = (&Stripe, &Reception)> {
        self.granted.iter().filter_map(|(_, index)| {
            Some((&self.stripes[usize::from(*index)], self.channels[index].reception()?))
        })
    }

    /// The receptions of the joined channels, and of those just left.
    pub fn receptions(&self) -> impl Iterator<Item = &Reception> {
        let left = self.trailing.iter().filter_map(|trail| trail.2.reception.as_ref());
        self.joined().map(|(_, reception)| reception).chain(left)
    }

    /// The sum of the rates of the joined channels that have delivered.
    pub fn flowing_bps(&self) -> u64 {
        let flowing = self.joined().filter(|(_, reception)| reception.last_heard.is_some());
        flowing.map(|(stripe, _)| stripe.rate_bps).sum()
    }

    pub fn grant_mut(&mut self, id: ChannelId) -> Option<(ChannelIndex, &mut Grant)> {
        if let Some(trail) =
            self.trailing.iter_mut().find(|trail| trail.0 == id && self.heard_until <= trail.3)
        {
            return Some((trail.1, &mut trail.2));
        }
        let &(_, index) = self.granted.iter().find(|(granted, _)| *granted == id)?;
        Some((index, self.channels.get_mut(&index)?.grant.as_mut()?))
    }

    /// When the first of its keys to run out does so.
    pub fn keys_end(&self) -> Option<Time> {
        self.granted.iter().map(|(_, index)| self.key_end(*index)).min()
    }

    /// Whether it holds an epoch's key for every channel that the edge has put it on.
    pub fn has_keys(&self, sequence: u64) -> bool {
        let mut grants = self.granted.iter().filter_map(|(_, i)| self.channels[i].grant.as_ref());
        grants.all(|grant| !grant.invited || grant.latest >= sequence)
    }

    /// Asks a new edge to take over the channels that the console is on.
    pub fn reconnected(&mut self, now: Time, outbox: &mut Outbox) {
        self.asked.clear();
        (self.refused_until, self.plan_at) = (now, now);
        for (index, channel) in &mut self.channels {
            channel.state_sequence = 0;
            channel.grant.take_if(|grant| grant.reception.is_none());
            if let Some(grant) = &mut channel.grant {
                grant.invited = false;
                self.asked.insert(*index, now);
                outbox.send(Request::Join(*index));
            }
        }
        self.granted.retain(|(_, index)| self.channels[index].grant.is_some());
    }

    pub fn announced(
        &mut self,
        index: ChannelIndex,
        announce: frame::Announce,
        standbys: &[IpAddr],
    ) {
        if self.asked.contains_key(&index) && !self.granted.iter().any(|(_, i)| *i == index) {
            self.channels.insert(index, Channel::new(announce, standbys));
        }
    }

    pub fn keyed(&mut self, now: Time, key: frame::Key, outbox: &mut Outbox) {
        let (Some(index), Some(span)) =
            (self.index_of(key.channel), self.keyring.span(key.sequence))
        else {
            return;
        };
        if !self.granted.contains(&(key.channel, index)) {
            if !self.asked.contains_key(&index) {
                return;
            }
            self.granted.push((key.channel, index));
        }
        self.channel(index).add_key(now, key, span, outbox);
    }

    pub fn invited(&mut self, now: Time, join: &frame::Join, outbox: &mut Outbox) {
        let Some(index) = self.index_of(join.channel) else { return };
        if let Some(asked) = self.asked.remove(&index) {
            let took = (now - asked).min(self.grant_delay * 3);
            self.grant_delay = (self.grant_delay * 3 + took) / 4;
        }
        if !self.channel(index).invite(now, join.key_sequence, outbox) {
            self.granted.retain(|(_, granted)| *granted != index);
        }
        self.plan_at = now;
    }

    pub fn refused(&mut self, now: Time, index: ChannelIndex, retry_after: Duration) {
        self.asked.remove(&index);
        self.avoided.insert(index, now + AVOID);
        (self.refused_until, self.plan_at) = (self.refused_until.max(now + retry_after), now);
    }

    /// Obeys `MC_LEAVE`, unless the console has asked for the channel again since.
    pub fn dismissed(&mut self, now: Time, id: ChannelId, outbox: &mut Outbox) {
        if let Some(index) = self.index_of(id).filter(|index| !self.asked.contains_key(index)) {
            self.release(now, index, Reason::RequestedByServer, outbox);
        }
    }

    pub fn retired(&mut self, now: Time, id: ChannelId, outbox: &mut Outbox) {
        if let Some(index) = self.index_of(id) {
            self.release(now, index, Reason::Unspecified, outbox);
            outbox.send_soon(now, self.channel(index).state(ChannelState::Retired));
            self.channels.remove(&index);
        }
    }

    /// Notes a channel's first packet since it was joined.
    pub fn first_packet(&mut self, arrived: Time, index: ChannelIndex) {
        let delivering = self.joined().filter(|(_, r)| r.last_heard.is_some()).count();
        let Some(reception) = self.channels.get(&index).and_then(Channel::reception) else {
            return;
        };
        let delay = (arrived - reception.joined).saturating_sub(reception.packet_interval() / 2);
        self.gateway.last_join = delay;
        if self.down_since.take().is_none() {
            self.gateway.join_worked(delay, delivering);
        }
        self.plan_at = self.plan_at.min(arrived + Duration::from_millis(20));
    }

    pub fn acknowledge(&mut self, now: Time, outbox: &mut Outbox) {
        self.channels.values_mut().for_each(|channel| channel.acknowledge(now, outbox));
    }

    /// Leaves channels that are silent or about to be unreadable. The console was not listening
    /// before `awake_since`.
    pub fn watch(&mut self, now: Time, awake_since: Time, outbox: &mut Outbox) {
        self.gateway.review(now);
        self.avoided.retain(|_, until| now < *until);
        let heard_until = self.heard_until.max(now - self.handover);
        let heard_lately =
            |r: &Reception| r.last_heard.is_some_and(|at| heard_until - at < JOIN_SILENCE);
        let delivering = self.joined().filter(|(_, reception)| heard_lately(reception)).count();
        self.renew_if_forgotten(heard_until, awake_since, outbox);
        for (_, index) in self.granted.clone() {
            if now + KEY_MARGIN >= self.key_end(index) {
                self.release(now, index, Reason::UnsynchronizedProperties, outbox);
                self.avoided.insert(index, now + KEY_MARGIN);
                continue;
            }
            let oldest = self.keyring.oldest_in_use(now - KEY_GRACE).unwrap_or_default();
            let down = self.down_since.is_some();
            let Some(grant) = &mut self.channel(index).grant else { continue };
            grant.opener.drop_keys_before(oldest);
            let Some(reception) = &grant.reception else { continue };
            let Reception { joined, last_heard, groups, .. } = *reception;
            let spacing = reception.packet_interval() * 4;
            let patience = match last_heard {
                None if down => PROBE_SILENCE,
                None => self.gateway.patience(groups),
                Some(_) => FLOW_SILENCE,
            };

            if heard_until - last_heard.unwrap_or(joined).max(awake_since) > patience + spacing {
                self.release(now, index, Reason::HighLoss, outbox);
                // Groups that it has just left may hold all the gateway's places.
                let at_gateway = last_heard.is_none()
                    && (delivering > 0 || (!down && self.gateway.may_be_full(joined)));
                if delivering == 0 && !at_gateway {
                    self.down_since.get_or_insert(now);
                }
                let excused = last_heard.is_some()
                    || (at_gateway && self.gateway.join_failed(now, joined, groups));
                if !excused && self.stripes.len() > 1 {
                    self.avoided.insert(index, now + AVOID);
                }
            }
        }
    }

    /// Notes that a batch was handed over `late` after its first packet came off the line.
    pub fn note_handover(&mut self, late: Duration) {
        let late = (late + late / 4 + *HANDOVER.start() / 2).max(self.handover.mul_f32(0.97));
        self.handover = late.clamp(*HANDOVER.start(), *HANDOVER.end());
    }

    /// Closes the books on channels that were left, once their last packets are in.
    pub fn end_trails(&mut self, now: Time, ledger: &mut Ledger) {
        let heard_until = self.heard_until.max(now - self.handover);
        for (_, index, _, _) in self.trailing.extract_if(.., |trail| trail.3 < heard_until) {
            ledger.left(index, self.stripes[usize::from(index)].range());
        }
    }

    /// When [`Self::watch`] or [`Self::end_trails`] must not be late.
    pub fn deadline(&self) -> Option<Time> {
        let trails =
            self.trailing.iter().map(|trail| trail.3 + self.handover + Duration::from_millis(1));
        trails.chain(self.keys_end().map(|end| end - KEY_MARGIN)).min()
    }

    /// Joins and leaves channels for `budget_bps`, and returns the blocks to fetch by unicast.
    pub fn plan(
        &mut self,
        now: Time,
        budget_bps: u64,
        ledger: &mut Ledger,
        outbox: &mut Outbox,
    ) -> Vec<BlockIndex> {
        let views: Vec<_> = (0..self.stripes.len() as ChannelIndex)
            .map(|index| self.view(now, index, outbox))
            .collect();
        ledger.take_gaps(|needed| self.receptions().flat_map(|r| r.coming(needed)).collect());
        // Blocks that are on their way up from the line must not be planned for again.
        let mut unseen = self.unseen_blocks(now);
        unseen.retain(|block| ledger.needed.remove(*block));
        let held = self.joined().filter_map(|(_, reception)| {
            let (block, first_seen) =
                reception.entry.filter(|(b, _)| ledger.needed.contains(*b))?;
            Some((block, 1.0 - f32::from(first_seen) / self.layout.source_symbols(block) as f32))
        });
        let mut decision = self.planner.decide(&Situation {
            now,
            needed: &ledger.needed,
            held: &held.collect::<Vec<_>>(),
            channels: &views,
            budget_bps,
            max_groups: self.gateway.max_groups,
            parity: self.board.parity,
            unicast: self.board.unicast_price,
            grant_delay: self.grant_delay,
            join_delay: self.gateway.join_delay,
            leave_delay: self.gateway.leave_delay(now),
        });
        for block in unseen {
            ledger.needed.insert(block);
        }
        if self.down_since.is_some() {
            decision.soon.clear();
            decision.join = self.probe(&views, budget_bps).into_iter().collect();
        }

        for (_, index) in self.granted.clone() {
            let Some(grant) = &mut self.channel(index).grant else { continue };
            let joined = grant.reception.is_some();
            if decision.join.contains(&index) || (!joined && decision.soon.contains(&index)) {
                grant.last_wanted = now;
            } else if joined || now - grant.last_wanted >= UNUSED_GRANT {
                self.release(now, index, Reason::Unspecified, outbox);
            } else {
                decision.review_in = decision.review_in.min(UNUSED_GRANT);
            }
        }
        for &index in decision.join.iter().chain(&decision.soon) {
            let view = views[usize::from(index)];
            if view.granted && !view.joined && decision.join.contains(&index) {
                let (stripe, groups) =
                    (&self.stripes[usize::from(index)], self.joined().count() + 1);
                let reception = Reception::new(now, &self.layout, stripe, groups);
                self.channel(index).join(reception, outbox);
            } else if !view.granted
                && !view.joined
                && self.granted.len() + self.asked.len() < MAX_GRANTS
            {
                self.asked.entry(index).or_insert_with(|| {
                    outbox.send(Request::Join(index));
                    now
                });
            }
        }
        let rates = decision.join.iter().map(|index| self.stripes[usize::from(*index)].rate_bps);
        self.planned_bps = if self.down_since.is_some() { 0 } else { rates.sum() };
        self.plan_at = now + decision.review_in;
        decision.unicast
    }

    pub fn release_all(&mut self, now: Time, outbox: &mut Outbox) {
        for (_, index) in self.granted.clone() {
            self.release(now, index, Reason::Unspecified, outbox);
        }
        self.planned_bps = 0;
    }

    /// Joins every group afresh, once, when several channels fall silent together. They come from
    /// different edges, so the likeliest cause is a gateway that has forgotten them.
    fn renew_if_forgotten(&mut self, heard_until: Time, awake_since: Time, outbox: &mut Outbox) {
        let heard = || self.joined().filter_map(|(_, reception)| reception.last_heard);
        let Some(last) = heard().max().filter(|_| heard().count() > 1) else { return };
        if heard_until - last.max(awake_since) > FORGOTTEN && self.renewed_after < last {
            self.renewed_after = last;
            self.channels.values().for_each(|channel| channel.renew(outbox));
        }
    }

    /// The channel to listen on for multicast's return: the slowest, as unicast has the line.
    fn probe(&self, views: &[ChannelView], budget_bps: u64) -> Option<ChannelIndex> {
        let channels = (0..self.stripes.len() as ChannelIndex).zip(views.iter().zip(&self.stripes));
        let fitting =
            channels.filter(|(_, (view, stripe))| view.open && stripe.rate_bps <= budget_bps);
        let best = fitting.min_by_key(|(index, (view, stripe))| {
            (!view.joined, !view.granted, !self.asked.contains_key(index), stripe.rate_bps)
        });
        best.map(|(index, _)| index)
    }

    /// A channel's position at its last packet, and how long it has run unseen by `until`.
    fn last_seen(&self, reception: &Reception, until: Time) -> Option<(f64, Duration)> {
        let (position, at) = reception.position()?;
        // While other packets came and none of its own, it was standing still.
        let unseen_from = at.max(self.heard_until - reception.packet_interval() * 3);
        Some((position, (until - unseen_from).min(self.handover)))
    }

    /// The blocks that should have gone by on the line, though their last packets are not in yet.
    fn unseen_blocks(&self, now: Time) -> Vec<BlockIndex> {
        let joined = self.joined().map(|(stripe, reception)| (stripe, reception, now, 0.0));
        // What was left with a few symbols to go is finished by unicast.
        let left = self.trailing.iter().filter_map(|(_, index, grant, left)| {
            Some((&self.stripes[usize::from(*index)], grant.reception.as_ref()?, *left, 0.1))
        });
        let unseen = joined.chain(left).filter_map(|(stripe, reception, until, grace)| {
            let (from, elapsed) = self.last_seen(reception, until)?;
            let speed = position::blocks_per_second(&self.layout, stripe, self.board.parity);
            Some(reception.finished_by(from + speed * elapsed.as_secs_f64() + grace))
        });
        unseen.flatten().collect()
    }

    fn view(&self, now: Time, index: ChannelIndex, outbox: &Outbox) -> ChannelView {
        let stripe = &self.stripes[usize::from(index)];
        let grant = self.channels.get(&index).and_then(|channel| channel.grant.as_ref());
        let reception = grant.and_then(|grant| grant.reception.as_ref());
        let (from, elapsed) = match reception.and_then(|r| self.last_seen(r, now)) {
            Some(seen) => seen,
            None => {
                let share = f64::from(self.board.positions[usize::from(index)]) / 65536.0;
                (share * f64::from(stripe.blocks), self.keyring.fleet_time(now) - self.board.at)
            }
        };
        let (joined, granted) = (reception.is_some(), grant.is_some_and(|grant| grant.invited));
        let obtainable = outbox.connected
            && now >= self.refused_until
            && stripe.tier <= self.board.open_tier
            && !self.avoided.contains_key(&index);
        ChannelView {
            position: position::advance(&self.layout, stripe, self.board.parity, from, elapsed),
            open: (joined || granted || obtainable) && !self.board.shed.contains(&index),
            joined,
            granted: joined || granted,
        }
    }

    fn release(&mut self, now: Time, index: ChannelIndex, reason: Reason, outbox: &mut Outbox) {
        let Some(place) = self.granted.iter().position(|(_, i)| *i == index) else { return };
        self.granted.remove(place);
        let channel = self.channel(index);
        let (id, grant) = (channel.id, channel.release(now, reason, outbox));
        if let Some(grant) = grant {
            let heard = grant.reception.as_ref().is_some_and(|r| r.last_heard.is_some());
            if heard && reason != Reason::HighLoss {
                self.gateway.left(now);
            }
            self.trailing.push((id, index, grant, now));
        }
        self.plan_at = now;
    }

    fn key_end(&self, index: ChannelIndex) -> Time {
        let grant = self.channels[&index].grant.as_ref();
        grant
            .and_then(|grant| self.keyring.span(grant.latest))
            .map_or(Time::default(), |span| span.1)
    }

    fn index_of(&self, id: ChannelId) -> Option<ChannelIndex> {
        self.channels.iter().find(|(_, channel)| channel.id == id).map(|(index, _)| *index)
    }

    fn channel(&mut self, index: ChannelIndex) -> &mut Channel {
        self.channels.get_mut(&index).expect("only announced channels are granted")
    }
}

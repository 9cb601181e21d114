//! Tells the planner how things stand, and does what it decides.

use std::time::Duration;

use super::Subscriptions;
use crate::blocks::BlockTracker;
use crate::blocks::ChannelReceiver;
use crate::outbox::Outbox;
use crate::planner::{ChannelView, Decision, Situation};
use crate::rate::{RateController, SLOW_LEAVE};
use tidecast_wire::frame::Reason;
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::message::UnicastPrice;
use tidecast_wire::position;
use tidecast_wire::time::Time;

/// Keys that were asked for ahead, and then not used, are given back after this long.
/// Their channels are sent meanwhile.
const UNUSED_GRANT: Duration = Duration::from_millis(300);
/// On a tight link keys wait in a queue, so they are asked for this much sooner and kept this long.
const TIGHT_GRANT_DELAY: Duration = Duration::from_millis(400);
const TIGHT_UNUSED_GRANT: Duration = Duration::from_millis(1800);

impl Subscriptions {
    /// Joins and leaves channels within what `rate` allows, and returns the blocks to fetch by unicast.
    pub fn plan(
        &mut self,
        now: Time,
        rate: &RateController,
        blocks: &mut BlockTracker,
        outbox: &mut Outbox,
    ) -> Vec<BlockIndex> {
        let budget_bps = rate.channels_bps() as u64;
        let views: Vec<_> = (0..self.stripes.len() as ChannelIndex)
            .map(|index| self.view(now, index, outbox.connected))
            .collect();
        let mut decision = self.decide(now, rate, &views, blocks);
        let rates = decision.join.iter().map(|index| self.stripe(*index).rate_bps);
        self.planned_bps =
            ((rates.sum::<u64>() + decision.lingering_bps) as f64 * self.line_cost()) as u64;
        if self.down_since.is_some() {
            self.planned_bps = 0;
            decision.soon.clear();
            decision.join = self.probe(&views, budget_bps).into_iter().collect();
        }
        self.release_unwanted(now, &mut decision, outbox);
        for &index in decision.join.iter().chain(&decision.soon) {
            let view = views[usize::from(index)];
            if !view.granted {
                self.channels.ask(now, index, outbox);
            } else if !view.joined && decision.join.contains(&index) {
                let groups = self.groups() + 1;
                let receiver = ChannelReceiver::new(now, &self.layout, self.stripe(index), groups);
                self.channels.join(index, receiver, outbox);
            }
        }
        self.join_companions(now, blocks, outbox);
        self.plan_at = now + decision.review_in;
        decision.unicast
    }

    fn decide(
        &mut self,
        now: Time,
        rate: &RateController,
        channels: &[ChannelView],
        blocks: &mut BlockTracker,
    ) -> Decision {
        blocks
            .take_gaps(|needed| self.channels.receivers().flat_map(|r| r.coming(needed)).collect());
        // Orders can't be taken back, but channels can race those that are late.
        let (late, link_tight) = (blocks.lag.is_late(), self.channel_status.link_tight);
        let mut raced: Vec<_> = match blocks.lag.is_starved() {
            true => blocks.orders().collect(),
            false => blocks.whole_orders().filter(|_| late).collect(),
        };
        raced.retain(|block| blocks.needed.insert(*block));
        // Blocks that are on their way up from the line must not be planned for again.
        let mut unseen = self.unseen_blocks(now);
        unseen.retain(|block| blocks.needed.remove(*block));
        let held = self.channels.joined().filter_map(|(_, receiver)| {
            let (block, first_seen) = receiver.entry.filter(|(b, _)| blocks.needed.contains(*b))?;
            Some((block, 1.0 - f32::from(first_seen) / self.layout.source_symbols(block) as f32))
        });
        let keeps_groups = self.gateway.keeps_groups;
        let leave_delay = if keeps_groups { SLOW_LEAVE } else { rate.expected_leave_delay() };
        if !keeps_groups && rate.leave_delay() < SLOW_LEAVE {
            self.hasty_at = Some(now);
        }
        // A fair share is one of useful bytes.
        let line_cost = if rate.is_shared() { 1.0 } else { self.line_cost() };
        // Beside another download, an idle moment is not wasted.
        let is_dear = late || rate.is_shared();
        let has_room =
            !late && !link_tight && self.channel_status.unicast_price != UnicastPrice::Dear;
        let decision = self.planner.decide(&Situation {
            now,
            needed: &blocks.needed,
            held: &held.collect::<Vec<_>>(),
            channels,
            budget_bps: (rate.channels_bps() / line_cost) as u64,
            max_groups: self.max_channels(),
            parity: self.channel_status.parity,
            unicast: if is_dear { UnicastPrice::Dear } else { self.channel_status.unicast_price },
            link_tight,
            link_narrow: self.was_link_narrow && has_room,
            fetching: blocks.whole_orders().next().is_some(),
            grant_delay: self.channels.grant_delay
                + if link_tight { TIGHT_GRANT_DELAY } else { Duration::ZERO },
            join_delay: self.gateway.join_delay,
            leave_delay,
        });
        for block in unseen {
            blocks.needed.insert(block);
        }
        for block in raced {
            blocks.needed.remove(block);
        }
        decision
    }

    fn release_unwanted(&mut self, now: Time, decision: &mut Decision, outbox: &mut Outbox) {
        let unused = if self.channel_status.link_tight { TIGHT_UNUSED_GRANT } else { UNUSED_GRANT };
        let granted = self.channels.granted();
        let held_bps = granted.iter().map(|index| self.stripe(*index).rate_bps).sum::<u64>();
        let is_room = !self.channel_status.link_tight && !self.channel_status.link_congested;
        let can_wait = is_room && held_bps + outbox.left_bps <= outbox.most_held_bps;
        let flush_at = outbox.flush_at;
        for index in granted {
            let Some(grant) = self.channels.grant_mut(index) else { continue };
            let joined = grant.receiver.is_some();
            if decision.join.contains(&index) || (!joined && decision.soon.contains(&index)) {
                grant.last_wanted = now;
            } else if joined || now - grant.last_wanted >= unused {
                self.release(now, index, Reason::Unspecified, outbox);
                outbox.left_bps += self.stripe(index).rate_bps;
                if can_wait {
                    outbox.flush_at = flush_at;
                }
            } else {
                decision.review_in = decision.review_in.min(unused);
            }
        }
    }

    /// The channel to listen on for multicast's return: the slowest, as unicast has the line.
    fn probe(&self, views: &[ChannelView], budget_bps: u64) -> Option<ChannelIndex> {
        let channels = (0..self.stripes.len() as ChannelIndex).zip(views.iter().zip(&self.stripes));
        let fitting =
            channels.filter(|(_, (view, stripe))| view.open && stripe.rate_bps <= budget_bps);
        let best = fitting.min_by_key(|(index, (view, stripe))| {
            (!view.joined, !view.granted, !self.channels.is_asked(*index), stripe.rate_bps)
        });
        best.map(|(index, _)| index)
    }

    /// The blocks that should have gone by on the line, though their last packets are not in yet.
    fn unseen_blocks(&self, now: Time) -> Vec<BlockIndex> {
        let joined = self.channels.joined().map(|(index, receiver)| (index, receiver, now, 0.0));
        // What was left with a few symbols to go is finished by unicast.
        let left = self.channels.trails.iter().filter_map(|trail| {
            Some((trail.index, trail.grant.receiver.as_ref()?, trail.left, 0.1))
        });
        let unseen = joined.chain(left).filter_map(|(index, receiver, until, grace)| {
            let (from, elapsed) = self.read_delay.last_seen(receiver, until)?;
            let speed = position::blocks_per_second(
                &self.layout,
                self.stripe(index),
                self.channel_status.parity,
            );
            Some(receiver.finished_by(from + speed * elapsed.as_secs_f64() + grace))
        });
        unseen.flatten().collect()
    }

    fn view(&self, now: Time, index: ChannelIndex, connected: bool) -> ChannelView {
        let (stripe, grant) = (self.stripe(index), self.channels.grant(index));
        let receiver = grant.and_then(|grant| grant.receiver.as_ref());
        let seen = receiver.and_then(|receiver| self.read_delay.last_seen(receiver, now));
        let (from, elapsed) = seen.unwrap_or_else(|| {
            let share = f64::from(self.channel_status.positions[usize::from(index)]) / 65536.0;
            (
                share * f64::from(stripe.blocks),
                self.channels.keyring.fleet_time(now) - self.channel_status.at,
            )
        });
        let joined = receiver.is_some();
        let granted = joined || grant.is_some_and(|grant| grant.invited);
        let obtainable = connected
            && now >= self.refused_until
            && stripe.tier <= self.channel_status.open_tier
            && !self.avoided.contains_key(&index);
        ChannelView {
            position: position::advance(
                &self.layout,
                stripe,
                self.channel_status.parity,
                from,
                elapsed,
            ),
            open: (granted || obtainable) && !self.channel_status.shed.contains(&index),
            joined,
            granted,
        }
    }
}

//! Keeps a console on the channels that its planner picks, and off those that have failed it.

mod channel;
mod channel_table;
mod companions;
mod read_delay;
mod sources;
mod steering;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

use self::channel_table::ChannelTable;
use self::read_delay::ReadDelay;
use super::gateway::Gateway;
use super::outbox::Outbox;
use crate::blocks::ChannelReceiver;
use crate::planner::Planner;
use crate::rate::{Load, SLOW_LEAVE};
use tidecast_wire::catalogue::Stripe;
use tidecast_wire::companion::Protection;
use tidecast_wire::frame::{self, Reason};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::ChannelStatus;
use tidecast_wire::position;
use tidecast_wire::time::Time;

/// How long a failed channel is passed over.
const AVOID: Duration = Duration::from_secs(2);
/// A channel that is no further behind than this may only have a busy sender.
const LATE_SENDER: Duration = Duration::from_millis(50);

pub(super) struct Subscriptions {
    layout: Layout,
    stripes: Vec<Stripe>,
    planner: Planner,
    pub channel_status: ChannelStatus,
    /// Whether one of its links has been narrow. The gaps that this leaves outlast it.
    pub was_link_narrow: bool,
    pub gateway: Gateway,
    pub channels: ChannelTable,
    pub read_delay: ReadDelay,
    /// The companions that it joins with its channels.
    pub protection: Option<Protection>,
    avoided: BTreeMap<ChannelIndex, Time>,
    /// The latest leaves, which a slow gateway may not have acted on yet.
    left: Vec<(Time, ChannelIndex)>,
    /// When the planner last took leaves to be fast.
    hasty_at: Option<Time>,
    /// Packets that channels owed when they were left.
    overdue_when_left: u64,
    /// When the groups were last joined afresh.
    renewed: Time,
    /// When the channels were last checked for silence.
    watched: Time,
    /// Until when the edge refuses joins.
    pub refused_until: Time,
    /// Since when no channel has delivered.
    pub down_since: Option<Time>,
    /// What the channels that it means to be on, and those still leaving, take of the line.
    pub planned_bps: u64,
    /// When to plan again.
    pub plan_at: Time,
}

impl Subscriptions {
    pub fn new(layout: Layout, stripes: Vec<Stripe>, channel_status: ChannelStatus) -> Self {
        Self {
            planner: Planner::new(&layout, &stripes),
            layout,
            stripes,
            was_link_narrow: channel_status.link_narrow,
            channel_status,
            gateway: Gateway::new(),
            channels: ChannelTable::new(),
            read_delay: ReadDelay::new(),
            protection: None,
            avoided: BTreeMap::new(),
            left: Vec::new(),
            hasty_at: None,
            overdue_when_left: 0,
            renewed: Time::default(),
            watched: Time::default(),
            refused_until: Time::default(),
            down_since: None,
            planned_bps: 0,
            plan_at: Time::default(),
        }
    }

    pub fn stripes(&self) -> &[Stripe] {
        &self.stripes
    }

    pub fn stripe(&self, index: ChannelIndex) -> &Stripe {
        &self.stripes[usize::from(index)]
    }

    /// The joined channels that have delivered.
    pub fn flowing(&self) -> impl Iterator<Item = &Stripe> {
        let heard = self.channels.joined().filter(|(_, receiver)| receiver.last_heard.is_some());
        heard.map(|(index, _)| self.stripe(index))
    }

    pub fn flowing_bps(&self) -> u64 {
        (self.flowing().map(|stripe| stripe.rate_bps as f64).sum::<f64>() * self.line_cost()) as u64
    }

    /// Packets that channels have failed to bring since their last, which no gap shows.
    pub fn overdue(&self, now: Time) -> u64 {
        let joined = self.channels.joined().map(|(_, receiver)| self.overdue_on(now, receiver));
        self.overdue_when_left + joined.sum::<u64>()
    }

    fn overdue_on(&self, now: Time, receiver: &ChannelReceiver) -> u64 {
        let since = receiver.last_heard.unwrap_or(receiver.joined + self.gateway.join_delay);
        let silence = (self.read_delay.heard_until(now) - since).saturating_sub(LATE_SENDER);
        silence.div_duration_f32(receiver.packet_interval()) as u64
    }

    /// What channels put on the line.
    pub fn load(&self, now: Time) -> Load {
        let rate = |index: ChannelIndex| self.stripe(index).rate_bps as f64 * self.line_cost();
        let is_joined =
            |index: ChannelIndex| self.channels.joined().any(|(joined, _)| joined == index);
        let leaving =
            self.left.iter().filter(|(at, index)| now - *at < SLOW_LEAVE && !is_joined(*index));
        Load {
            joined_bps: self.channels.joined().map(|(index, _)| rate(index)).sum(),
            flowing_bps: self.flowing_bps() as f64,
            leaving_bps: leaving.map(|(_, index)| rate(*index)).sum(),
            last_leave: self.left.last().map_or(Time::default(), |(at, _)| *at),
        }
    }

    /// Whether every join since `time` has allowed for the groups that were left before it.
    fn allowed_for_slow_leave(&self, time: Time) -> bool {
        self.hasty_at.is_none_or(|at| at < time)
    }

    /// Whether the edge has closed every channel to this console.
    pub fn is_shut_out(&self) -> bool {
        self.channel_status.shed.len() >= self.stripes.len()
    }

    pub fn reconnected(&mut self, now: Time, outbox: &mut Outbox) {
        self.channels.ask_again(now, outbox);
        (self.refused_until, self.plan_at) = (now, now);
    }

    pub fn invited(&mut self, now: Time, join: &frame::Join, outbox: &mut Outbox) {
        self.channels.invited(now, join, outbox);
        self.plan_at = now;
    }

    pub fn refused(&mut self, now: Time, index: ChannelIndex, retry_after: Duration) {
        self.channels.refused(index);
        self.avoided.insert(index, now + AVOID);
        (self.refused_until, self.plan_at) = (self.refused_until.max(now + retry_after), now);
    }

    /// Obeys `MC_LEAVE`, unless the console has asked for the channel again since.
    pub fn dismissed(&mut self, now: Time, id: ChannelId, outbox: &mut Outbox) {
        if let Some(index) = self.channels.index_of(id).filter(|i| !self.channels.is_asked(*i)) {
            self.release(now, index, Reason::RequestedByServer, outbox);
        }
    }

    pub fn retired(&mut self, now: Time, id: ChannelId, outbox: &mut Outbox) {
        if let Some(index) = self.channels.index_of(id) {
            self.release(now, index, Reason::Unspecified, outbox);
            self.channels.retire(now, index, outbox);
        }
    }

    pub fn release_all(&mut self, now: Time, outbox: &mut Outbox) {
        for index in self.channels.granted() {
            self.release(now, index, Reason::Unspecified, outbox);
        }
        self.planned_bps = 0;
    }

    /// Puts where a channel really is on the channel status, so that a missed block is not chased again.
    fn correct_channel_status(&mut self, index: ChannelIndex) {
        let receiver = self.channels.grant(index).and_then(|grant| grant.receiver.as_ref());
        let Some((seen, at)) = receiver.and_then(|receiver| receiver.position()) else { return };
        let stripe = self.stripe(index);
        let since_channel_status = self.channels.keyring.fleet_time(at).0.as_secs_f64()
            - self.channel_status.at.0.as_secs_f64();
        let speed = position::blocks_per_second(&self.layout, stripe, self.channel_status.parity);
        let laps = (seen - speed * since_channel_status) / f64::from(stripe.blocks);
        self.channel_status.positions[usize::from(index)] = (laps.rem_euclid(1.0) * 65536.0) as u16;
    }

    fn release(&mut self, now: Time, index: ChannelIndex, reason: Reason, outbox: &mut Outbox) {
        self.correct_channel_status(index);
        let receiver = self.channels.grant(index).and_then(|grant| grant.receiver.as_ref());
        self.overdue_when_left += receiver.map_or(0, |receiver| self.overdue_on(now, receiver));
        // A silent channel takes nothing of the line, however slowly it is left.
        if self.channels.release(now, index, reason, outbox) && reason != Reason::HighLoss {
            self.left.retain(|(at, _)| now - *at < 2 * SLOW_LEAVE);
            self.left.push((now, index));
        }
        self.plan_at = now;
    }
}

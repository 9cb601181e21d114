//! One admitted console: its requests, and the limits on them.

use std::sync::Arc;
use std::time::Duration;

use super::Moment;
use super::admission::standing;
use super::channel_map::ChannelMap;
use super::fetches::Fetches;
use super::grants::{Grants, Tell};
use super::heartbeat::Poll;
use super::places::Place;
use super::shared::{FleetView, SharedState};
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::{ChannelIndex, ConsoleId, Name};
use tidecast_wire::message::{
    CROWDED_PERCENT, LOSS_BUCKETS, MAX_SHORTFALLS, Message, Notice, Report, Request, TOO_LONG,
    ToConsole, ToEdge,
};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// A console may ask for 50 channels a second, and for 100 at once.
const JOIN_COST: Duration = Duration::from_millis(20);
/// It may send 2,000 messages a second, and 4,000 at once.
const MESSAGE_COST: Duration = Duration::from_micros(500);
const BURST: Duration = Duration::from_secs(2);
const JOIN_RETRY: Duration = Duration::from_secs(3);
/// One report speaks for at most this long, so no member outweighs another.
const LONGEST_REPORT: Duration = Duration::from_secs(3);
const BOARD_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_RETRY: Duration = Duration::from_secs(2);
/// A console is put first no more often than this.
const URGENT_INTERVAL: Duration = Duration::from_secs(2);
/// However little a console allows, this much keeps its queue from hanging for ever.
const LEAST_ALLOWANCE_BPS: u64 = 16_000;
/// A console counts in the poll on shared links once in this long, however often it speaks.
const POLL_INTERVAL: Duration = Duration::from_millis(1500);

pub(super) struct Session {
    console: ConsoleId,
    name: Name,
    place: Arc<Place>,
    pub channel_map: Arc<ChannelMap>,
    pub grants: Grants,
    pub fetches: Fetches,
    /// Whether its first fetch goes ahead of every other console's.
    pub urgent: bool,
    /// What it now adds to the edge's demand for unicast.
    demand_bps: u64,
    last_report: Time,
    /// How many channels were shed in its last channel status.
    told_shed: usize,
    joins: Pacer,
    messages: Pacer,
    channel_statuses: Pacer,
    urgencies: Pacer,
    polls: Pacer,
    votes: Pacer,
}

/// The console broke the protocol or a limit.
pub(super) struct Violation;

/// Tells a console that has waited too long when to ask again.
pub(super) fn answer_complaint(waited: Duration, shared: &SharedState, tell: Tell<'_>) {
    if waited >= TOO_LONG {
        shared.stats.refusals.add(1);
        let (reason, retry_after) = (Refusal::Busy, BUSY_RETRY);
        tell(ToConsole::Own(Notice::Refused { reason, retry_after, edges: Vec::new() }));
    }
}

impl Session {
    pub fn new(
        now: Time,
        (console, name): (ConsoleId, Name),
        place: Arc<Place>,
        channel_map: Arc<ChannelMap>,
        shared: &SharedState,
    ) -> Self {
        shared.demand().title(&channel_map.title).receivers += 1;
        let mut fetches = Fetches::default();
        fetches.allowed_bps = shared.provider.slowest_line_bps;
        let (grants, joins, messages, channel_statuses, urgencies) = Default::default();
        // Otherwise one console could vote as often as it can connect.
        let mut polls = Pacer::default();
        polls.spend(now, POLL_INTERVAL, Duration::ZERO);
        Self {
            console,
            name,
            place,
            channel_map,
            grants,
            fetches,
            urgent: false,
            demand_bps: 0,
            last_report: now,
            told_shed: 0,
            joins,
            messages,
            channel_statuses,
            urgencies,
            polls,
            votes: polls,
        }
    }

    /// Gives back all that the console counted for.
    pub fn depart(mut self, shared: &SharedState) {
        self.grants.abandon(shared, &self.channel_map);
        shared.places.give_back(self.console, &self.place, &shared.stats.connections);
        let mut demand = shared.demand();
        demand.title(&self.channel_map.title).receivers -= 1;
        demand.unicast_demand_bps -= self.demand_bps;
    }

    /// Whether the console may still be served on this connection.
    pub fn standing(&self, moment: Moment<'_>, fleet_view: &FleetView) -> Result<(), Refusal> {
        standing(moment, fleet_view, &self.console, &self.name)?;
        if self.place.is_lost() { Err(Refusal::Superseded) } else { Ok(()) }
    }

    /// Brings the edge's demand for unicast up to date with this console's fetches.
    pub fn count_demand(&mut self, shared: &SharedState) {
        let demand_bps = if self.fetches.is_empty() {
            0
        } else {
            self.fetches.rate_bps(&self.channel_map.title.layout)
        };
        if demand_bps != self.demand_bps {
            let total = &mut shared.demand().unicast_demand_bps;
            *total = *total - self.demand_bps + demand_bps;
            self.demand_bps = demand_bps;
        }
    }

    pub fn hear(
        &mut self,
        message: ToEdge<'_>,
        (moment, shared, fleet_view): (Moment<'_>, &SharedState, &FleetView),
        tell: Tell<'_>,
    ) -> Result<(), Violation> {
        if !self.messages.try_spend(moment.now, MESSAGE_COST, BURST) {
            return Err(Violation);
        }
        match message {
            Message::Draft(Frame::State(state)) => {
                self.grants.note_state(&state, shared, &self.channel_map)
            }
            Message::Draft(Frame::Limits(limits)) => self.grants.note_limits(&limits),
            Message::Draft(Frame::Ack(ack)) => self.count_delivered(&ack, shared),
            Message::Own(Request::Join(channel)) => {
                self.join(channel, (moment, shared, fleet_view), tell)?;
            }
            Message::Own(Request::HasKeys(sequence)) => {
                self.grants.note_confirmed(sequence);
                if let Some(took) = self.grants.handout_took(sequence, moment) {
                    shared.stats.key_handout_ms.set(took.as_millis() as u64);
                }
            }
            Message::Own(Request::Report(report)) => {
                self.demand(moment.now, &report, shared)?;
                if report.wants_channel_status {
                    self.send_channel_status(moment.now, fleet_view, tell);
                }
            }
            Message::Own(Request::Fetch(fetches)) => {
                let layout = &self.channel_map.title.layout;
                if !fetches.into_iter().all(|fetch| self.fetches.push(fetch, layout)) {
                    return Err(Violation);
                }
            }
            Message::Own(Request::Allow(bps)) => {
                let most = shared.provider.fastest_line_bps;
                self.fetches.allowed_bps = bps.min(most).max(LEAST_ALLOWANCE_BPS);
            }
            Message::Own(Request::Stalled(waited)) => {
                self.urgent |= !self.fetches.is_empty()
                    && self.urgencies.try_spend(moment.now, URGENT_INTERVAL, Duration::ZERO);
                answer_complaint(waited, shared, tell);
            }
            Message::Own(Request::Crowded(percent)) => {
                if percent >= CROWDED_PERCENT
                    && self.place.speaks()
                    && self.votes.try_spend(moment.now, POLL_INTERVAL, Duration::ZERO)
                {
                    let lost_percent = percent.min(100).into();
                    shared.demand().poll.add(Poll { reports: 0, crowded: 1, lost_percent });
                }
            }
            Message::Own(Request::Measured(_)) => {}
            _ => return Err(Violation),
        }
        if self.missed_link_allocator(fleet_view) {
            self.send_channel_status(moment.now, fleet_view, tell);
        }
        self.count_demand(shared);
        Ok(())
    }

    fn join(
        &mut self,
        channel: ChannelIndex,
        (moment, shared, fleet_view): (Moment<'_>, &SharedState, &FleetView),
        tell: Tell<'_>,
    ) -> Result<(), Violation> {
        let title = &self.channel_map.title;
        let stripe = title.stripes.get(usize::from(channel)).ok_or(Violation)?;
        let channel_status = fleet_view.channel_statuses.get(&title.number);
        let open = channel_status
            .is_some_and(|b| stripe.tier <= b.open_tier && !b.shed.contains(&channel));
        let granted = open
            && self.joins.try_spend(moment.now, JOIN_COST, BURST)
            && fleet_view.sources.get(&title.number).is_some_and(|sources| {
                self.grants.grant(
                    channel,
                    sources.of(channel),
                    (moment, shared, &self.channel_map),
                    tell,
                )
            });
        if !granted {
            shared.stats.joins_refused.add(1);
            if !open {
                self.send_channel_status(moment.now, fleet_view, tell);
            }
            let retry_after = if open { JOIN_RETRY } else { Duration::ZERO };
            tell(ToConsole::Own(Notice::JoinRefused { channel, retry_after }));
        }
        Ok(())
    }

    /// Whether channels have been shed or restored since its last channel status.
    fn missed_link_allocator(&self, fleet_view: &FleetView) -> bool {
        let channel_status = fleet_view.channel_statuses.get(&self.channel_map.title.number);
        channel_status.is_some_and(|channel_status| channel_status.shed.len() != self.told_shed)
    }

    fn send_channel_status(&mut self, now: Time, fleet_view: &FleetView, tell: Tell<'_>) {
        if let Some(channel_status) =
            fleet_view.channel_statuses.get(&self.channel_map.title.number)
            && self.channel_statuses.try_spend(now, BOARD_INTERVAL, BURST)
        {
            self.told_shed = channel_status.shed.len();
            tell(ToConsole::Own(Notice::ChannelStatus(channel_status.as_ref().clone())));
        }
    }

    /// Acknowledgements decide nothing, so a false one can only flatter this figure.
    fn count_delivered(&self, ack: &frame::Ack, shared: &SharedState) {
        let layout = &self.channel_map.title.layout;
        let slots = ack.ranges.iter().map(Numbering::slots_in);
        let blocks = slots.fold(0, u64::saturating_add).min(layout.blocks().into());
        if self.grants.holds(ack.channel) {
            shared
                .stats
                .delivered_bytes
                .add((blocks * layout.block_size() as u64).min(layout.length()));
        }
    }

    fn demand(
        &mut self,
        now: Time,
        report: &Report,
        shared: &SharedState,
    ) -> Result<(), Violation> {
        if report.losses.len() > LOSS_BUCKETS || report.shortfalls.len() > MAX_SHORTFALLS {
            return Err(Violation);
        }
        shared.stats.reports.add(1);
        if !self.place.speaks() {
            return Ok(());
        }
        if self.polls.try_spend(now, POLL_INTERVAL, Duration::ZERO) {
            shared.demand().poll.add(Poll { reports: 1, ..Poll::default() });
        }
        let elapsed = (now - std::mem::replace(&mut self.last_report, now)).min(LONGEST_REPORT);
        let blocks: f32 = report.losses.iter().map(|count| *count as f32).sum();
        if !self.grants.is_member() {
            return Ok(());
        }
        let mut demand = shared.demand();
        let demand = demand.title(&self.channel_map.title);
        for (sum, count) in demand.losses.iter_mut().zip(&report.losses) {
            *sum += elapsed.as_secs_f32() * *count as f32 / blocks.max(1.0);
        }
        for &(channel, number) in &report.shortfalls {
            if self.grants.is_new_shortfall(channel, number) {
                demand.count_shortfall(channel, number);
            }
        }
        Ok(())
    }
}

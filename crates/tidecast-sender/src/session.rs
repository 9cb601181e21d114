//! One admitted console: its requests, and the limits on them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use super::admission::{released, standing};
use super::channel_map::ChannelMap;
use super::fetches::{Fetches, Served};
use super::grants::{Grants, Tell};
use super::links::ConsoleLinks;
use super::places::Place;
use super::shared::{FleetView, SharedState};
use super::silence::Contact;
use super::token::Token;
use super::{Blocks, Connections, Moment};
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::{ChannelIndex, ConsoleId, Name};
use tidecast_wire::message::{
    LEAST_STATUS_INTERVAL, LOSS_BUCKETS, MAX_SHORTFALLS, Measurements, Message, Notice, Report,
    Request, TOO_LONG, ToConsole, ToEdge, status_interval,
};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::prefetch::prefetch;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// A console may ask for 50 channels a second, and for 100 at once.
const JOIN_COST: Duration = Duration::from_millis(20);
/// It may send 2,000 messages a second, and 4,000 at once.
const MESSAGE_COST: Duration = Duration::from_micros(500);
const BURST: Duration = Duration::from_secs(2);
const JOIN_RETRY: Duration = Duration::from_secs(3);
/// One report speaks for at most this long, so no member outweighs another.
const LONGEST_REPORT: Duration = Duration::from_millis(6500);
const CHANNEL_STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// A stalled console is told to wait a third of its stall so far, so a starved crowd asks ever less.
const BUSY_RETRY: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(6);
/// However little a console allows, this much keeps its queue from hanging for ever.
const LEAST_ALLOWANCE_BPS: u64 = 16_000;

pub(super) struct Session {
    console: ConsoleId,
    name: Name,
    pub token: Token,
    /// The release time that is known to have come.
    release_at: Option<u64>,
    place: Arc<Place>,
    pub channel_map: Arc<ChannelMap>,
    pub grants: Grants,
    pub fetches: Fetches,
    pub links: ConsoleLinks,
    /// Symbols that its links have been booked for, and when they may go.
    booked: (u64, Time),
    pub contact: Contact,
    last_report: Time,
    last_channel_status: Time,
    joins: Pacer,
    messages: Pacer,
    channel_statuses: Pacer,
}

/// The console broke the protocol or a limit.
pub(super) struct Violation;

/// Tells a console that has waited too long when to ask again.
pub(super) fn answer_complaint(waited: Duration, shared: &SharedState, tell: Tell<'_>) {
    if waited >= TOO_LONG {
        shared.stats.count_refusal(Refusal::Busy);
        let (reason, retry_after) =
            (Refusal::Busy, (waited / 3).clamp(*BUSY_RETRY.start(), *BUSY_RETRY.end()));
        tell(ToConsole::Own(Notice::Refused { reason, retry_after, edges: Vec::new() }));
    }
}

impl Session {
    pub fn new(
        now: Time,
        (console, token, name, release_at): (ConsoleId, Token, Name, Option<u64>),
        place: Arc<Place>,
        channel_map: Arc<ChannelMap>,
        links: ConsoleLinks,
        shared: &SharedState,
    ) -> Self {
        shared.demand().title(&channel_map.title).receivers += 1;
        let mut fetches = Fetches::default();
        fetches.allowed_bps = links.attachment.table().map.description().slowest_line_bps;
        let (grants, joins, messages, channel_statuses) = Default::default();
        Self {
            console,
            name,
            token,
            release_at,
            place,
            channel_map,
            grants,
            fetches,
            links,
            booked: (0, now),
            contact: Contact::new(now),
            last_report: now,
            last_channel_status: now,
            joins,
            messages,
            channel_statuses,
        }
    }

    /// Gives back all that the console counted for.
    pub fn depart(mut self, shared: &SharedState, refusal: Option<Refusal>) {
        self.links.finish((&self.console, &self.name), refusal);
        self.grants.abandon(shared, &self.channel_map);
        shared.places.give_back(self.console, &self.place, &shared.stats.connections);
        shared.demand().title(&self.channel_map.title).receivers -= 1;
    }

    /// Starts to load what it keeps elsewhere in memory.
    pub fn prefetch_parts(&self) {
        prefetch(self.name.as_str());
        prefetch(&*self.place);
        self.grants.prefetch();
        self.links.attachment.prefetch();
    }

    /// Whether the console may still be served on this connection.
    pub fn standing(
        &mut self,
        moment: Moment<'_>,
        fleet_view: &FleetView,
        wall_clock: u64,
    ) -> Result<(), Refusal> {
        let title = standing(moment, fleet_view, &self.console, &self.name)?;
        self.token.check(moment.catalogue, wall_clock)?;
        if title.release_at != self.release_at {
            released(title, wall_clock)?;
            self.release_at = title.release_at;
        }
        if self.place.is_lost() { Err(Refusal::Superseded) } else { Ok(()) }
    }

    pub fn renew_token(
        &mut self,
        text: &str,
        moment: Moment<'_>,
        connections: &dyn Connections,
    ) -> Result<(), Refusal> {
        self.token.renew((text, &self.name), &self.console, moment, connections)
    }

    /// Whether the title lacks a block that no edge has. A console that is stalled may need it.
    pub fn title_is_lost(&self, shared: &SharedState) -> bool {
        shared.stats.faults.is_lost(&self.name)
    }

    /// When it can next be sent symbols, if it has fetches waiting.
    pub fn due(&self) -> Option<Time> {
        (!self.fetches.is_empty()).then(|| self.fetches.due().max(self.booked.1))
    }

    /// Books its next turn on its links, unless it has. Returns its symbols if that turn has come.
    pub fn book(&mut self, now: Time) -> Option<u64> {
        let (layout, links) = (&self.channel_map.title.layout, &mut self.links.attachment);
        if self.booked.0 == 0 {
            let finishing =
                if links.opening().is_tight { self.fetches.finishing(layout) } else { 0 };
            let symbols = self.fetches.quantum(layout, links.fair_rate_bps()).max(finishing);
            self.booked = (symbols, links.book(now, symbols * layout.packet_bits()));
        }
        if self.booked.1 <= now {
            self.booked.1 = links.wait_for_control(now);
        }
        if self.booked.1 > now {
            self.count_demand();
            return None;
        }
        Some(self.next_symbols())
    }

    /// What is left of its turn, as far as its line can take that at once.
    fn next_symbols(&self) -> u64 {
        self.booked.0.min(self.fetches.quantum(&self.channel_map.title.layout, u64::MAX))
    }

    /// Takes the turn that has come.
    pub fn serve(&mut self, now: Time, blocks: &mut dyn Blocks, send: Tell<'_>) -> Served {
        let layout = &self.channel_map.title.layout;
        let served = self.fetches.serve(now, self.next_symbols(), layout, blocks, send);
        self.booked.0 -= served.symbols;
        self.count_demand();
        served
    }

    /// Brings its links up to date, and passes on what the console must hear at once.
    pub fn follow_links(&mut self, now: Time, fleet_view: &FleetView, tell: Tell<'_>) {
        self.count_demand();
        let channels = self.grants.channels();
        self.links.attachment.follow(channels);
        if self.links.attachment.is_booking_void() && self.booked.1 > now {
            self.booked = (0, now);
        }
        if self.links.has_urgent_news(channels) {
            self.send_channel_status(now, fleet_view, tell);
        }
    }

    fn count_demand(&mut self) {
        let rate_bps = self.fetches.rate_bps(&self.channel_map.title.layout);
        self.links.attachment.set_demand(if self.fetches.is_empty() { 0 } else { rate_bps });
    }

    pub fn hear(
        &mut self,
        message: ToEdge<'_>,
        (moment, shared, fleet_view): (Moment<'_>, &SharedState, &FleetView),
        tell: Tell<'_>,
    ) -> Result<(), Violation> {
        self.contact.heard = moment.now;
        if !self.messages.try_spend(moment.now, MESSAGE_COST, BURST) {
            return Err(Violation);
        }
        let concerns_links = matches!(
            message,
            Message::Draft(Frame::State(_))
                | Message::Own(Request::Join(_) | Request::Allow(_) | Request::CancelFetches)
        );
        match message {
            Message::Draft(Frame::State(state)) => {
                self.grants.note_state(moment.now, &state, shared, &self.channel_map)
            }
            Message::Draft(Frame::Limits(limits)) => self.grants.note_limits(&limits),
            Message::Draft(Frame::Ack(ack)) => {
                self.grants.note_block(moment.now, ack.channel, shared);
                self.count_delivered(&ack, shared);
            }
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
                if report.wants_channel_status || self.links.has_news() {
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
                let most = fleet_view.links.map.description().fastest_line_bps;
                let bps = bps.min(most).max(LEAST_ALLOWANCE_BPS);
                self.fetches.allow(moment.now, bps, &self.channel_map.title.layout);
            }
            Message::Own(Request::CancelFetches) => self.fetches.cancel(),
            Message::Own(Request::Stalled(waited)) => answer_complaint(waited, shared, tell),
            Message::Own(Request::Measured(measured)) => {
                self.measure(measured, (moment, shared, fleet_view), tell);
            }
            _ => return Err(Violation),
        }
        // This takes a lock on each of its links, and a report is a dozen messages.
        if concerns_links {
            self.follow_links(moment.now, fleet_view, tell);
        }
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
        let opening = self.links.attachment.opening();
        let open = stripe.tier <= opening.tier && !opening.shed.contains(channel);
        let granted = open
            && self.joins.try_spend(moment.now, JOIN_COST, BURST)
            && fleet_view.sources.get(&title.number).is_some_and(|sources| {
                self.grants.grant(
                    channel,
                    sources.of(channel, self.links.attachment.stack),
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

    fn measure(
        &mut self,
        measured: Measurements,
        (moment, shared, fleet_view): (Moment<'_>, &SharedState, &FleetView),
        tell: Tell<'_>,
    ) {
        // What a console lost in an outage says nothing of its links' rates.
        let speaks = self.place.speaks() && !self.contact.was_held_lately(moment.now);
        self.links.measure(moment.now, measured, speaks);
        self.fetches.line_bps = measured.line_bps;
        let home = self.links.invite_home(moment.now, &fleet_view.loads);
        if let Some(address) =
            home.and_then(|home| moment.catalogue.edges_on(self.links.attachment.stack).get(&home))
        {
            shared.stats.invitations.add(1);
            tell(ToConsole::Own(Notice::HomeEdge(*address)));
        }
    }

    /// Adds a channel status to the packet of its next keys, unless it has had one lately. That
    /// saves it a request, and an acknowledgement.
    pub fn refresh_channel_status(&mut self, now: Time, fleet_view: &FleetView, tell: Tell<'_>) {
        let interval = status_interval(self.links.line_bps());
        if now - self.last_channel_status + LEAST_STATUS_INTERVAL >= interval {
            self.send_channel_status(now, fleet_view, tell);
        }
    }

    fn send_channel_status(&mut self, now: Time, fleet_view: &FleetView, tell: Tell<'_>) {
        if let Some(channel_status) =
            fleet_view.channel_statuses.get(&self.channel_map.title.number)
            && self.channel_statuses.try_spend(now, CHANNEL_STATUS_INTERVAL, BURST)
        {
            self.last_channel_status = now;
            tell(ToConsole::Own(Notice::ChannelStatus(self.links.channel_status(channel_status))));
        }
    }

    /// A false acknowledgement can only flatter this figure.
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
        let links = &mut self.links.attachment;
        if std::mem::replace(&mut links.protection, report.protection) != report.protection {
            links.update(self.grants.channels());
        }
        if !self.place.speaks() {
            return Ok(());
        }
        let elapsed = (now - std::mem::replace(&mut self.last_report, now)).min(LONGEST_REPORT);
        let blocks: f32 = report.losses.iter().map(|count| *count as f32).sum();
        if !self.grants.is_member() {
            return Ok(());
        }
        let mut demand = shared.demand();
        let demand = demand.title(&self.channel_map.title);
        demand.protections.extend(report.protection);
        // Parity and repair slow a channel for all its members, on healthy links too. But all the
        // consoles below a cut link lose the same packets, and it has no room to send each a copy.
        if !self.links.attachment.is_congested() {
            for (sum, count) in demand.losses.iter_mut().zip(&report.losses) {
                *sum += elapsed.as_secs_f32() * *count as f32 / blocks.max(1.0);
            }
        } else if !self.links.attachment.link_congested {
            return Ok(());
        }
        for &(channel, number) in &report.shortfalls {
            if self.grants.is_new_shortfall(channel, number) {
                demand.count_shortfall(channel, number);
            }
        }
        Ok(())
    }
}

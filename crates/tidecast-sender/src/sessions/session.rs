//! One admitted console: its requests, and the limits on them.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{EPOCH_LENGTH, KEY_LEAD, Stack};
use tidecast_wire::frame::Frame;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::{
    CALM_REPORTS, ChannelStatus, Measurements, Message, Notice, Offer, PROMPT_REPORTS, Request,
    TOO_LONG, ToConsole, ToEdge,
};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::processor::prefetch;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::RelayRequest;
use tidecast_wire::time::{Time, TimeOfDay};

use super::admission::{edges, released, standing};
use super::connections::{Connections, SessionId, Tell};
use super::fetches::{Fetches, wire_bits};
use super::grants::Grants;
use super::identity::Identity;
use super::keyring::Keyring;
use super::progress::Progress;
use super::relay_session::NearRelays;
use super::silence::{Contact, hold_off};
use super::turn::Turn;
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::base::places::Place;
use crate::base::tuning::{
    BACKLOG_BITS, BURST, HOLD, JOIN_COST, LEAST_KEY_LEAD, PATIENCE, RECHECK, SWEEP,
    UNASKED_KEY_LEAD,
};
use crate::channels::Urgency;
use crate::channels::shared::{FleetView, SharedState};
use crate::links::{
    Asking, Attachment, Branch, Class, DownloadId, Needs, Opening, Reception, Relayed,
};

pub(super) struct Session {
    pub identity: Identity,
    began: Time,
    /// The release time that is known to have come.
    release_at: Option<u64>,
    place: Arc<Place>,
    address: IpAddr,
    home: Branch,
    /// The addresses and groups by which it is served.
    stack: Stack,
    pub grants: Grants,
    fetches: Fetches,
    progress: Progress,
    attachment: Attachment,
    relays: NearRelays,
    turn: Turn,
    pub contact: Contact,
    /// What its last channel status said, and when.
    told: (Opening, (bool, bool), Time),
    was_told_of_jam: bool,
    is_edge_stuttering: bool,
    /// When it was invited to another edge.
    invited: Option<Time>,
    joins: Pacer,
}

/// What a session acts on, besides its own state.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub moment: Moment<'a>,
    pub shared: &'a SharedState,
    pub fleet_view: &'a FleetView,
}

/// Tells a console that has waited too long when to ask again. A starved crowd asks ever less.
pub(super) fn answer_complaint(waited: Duration, shared: &SharedState, tell: Tell<'_>) {
    if waited >= TOO_LONG {
        shared.stats.count_refusal(Refusal::Busy);
        let (reason, retry_after) = (Refusal::Busy, (waited / 3).clamp(PROMPT_REPORTS, HOLD));
        tell(ToConsole::Own(Notice::Refused { reason, retry_after, edges: Vec::new() }));
    }
}

impl Session {
    /// Begins a session, and offers the title.
    pub fn new(
        (identity, place, address): (Identity, Arc<Place>, IpAddr),
        keyring: Arc<Keyring>,
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Self {
        let Context { moment, shared, fleet_view } = context;
        let (title, links, now) = (keyring.title(), fleet_view.links.clone(), moment.now);
        shared.demand().title(title).receivers += 1;
        if !identity.is_relay() {
            shared.stats.begin_download(title.number);
            let id = DownloadId::new(&identity.console, title.number);
            shared.stats.outcome_counter().begin(now, id);
        }
        let (stack, progress) = (moment.catalogue.stack_of(address), Progress::new(now));
        let needs = Needs { layers: progress.layers(), ..Needs::default() };
        let lines = fleet_view.links.map.description();
        let mut session = Self {
            home: Branch::named(identity.console.as_str()),
            identity,
            began: now,
            release_at: None,
            place,
            address,
            stack,
            fetches: Fetches::new(title.layout, lines.slowest_line_bps),
            progress,
            attachment: Attachment::new(now, links, (address, stack), title, needs),
            grants: Grants::new(keyring),
            relays: NearRelays::default(),
            turn: Turn::default(),
            contact: Contact::new(now),
            told: Default::default(),
            is_edge_stuttering: fleet_view.is_stuttering,
            was_told_of_jam: false,
            invited: None,
            joins: Pacer::default(),
        };
        session.follow_relays(now, shared);
        let channel_status = session.channel_status(moment);
        tell(ToConsole::Own(Notice::Offer(Box::new(Offer {
            layout: session.grants.title().layout,
            plan: session.grants.title().plan.clone(),
            slowest_line_bps: lines.slowest_line_bps,
            fastest_line_bps: lines.fastest_line_bps,
            edges: edges(moment, address),
            now: channel_status.at,
            channel_status,
        }))));
        session
    }

    /// Gives back all that the console counted for, and logs how its download ended here.
    pub fn depart(mut self, shared: &SharedState, refusal: Option<Refusal>) {
        self.log_outcome(refusal);
        self.grants.abandon(shared);
        shared.demand().title(self.grants.title()).receivers -= 1;
        if !self.identity.is_relay() {
            self.count_outcome(shared);
        }
        shared.places.give_back(self.identity.console, &self.place, &shared.stats.connections);
    }

    /// Starts to load what it keeps elsewhere in memory.
    pub fn prefetch_parts(&self) {
        prefetch(self.identity.name.as_str());
        prefetch(&*self.place);
        self.grants.prefetch();
        self.attachment.prefetch();
    }

    /// Whether the console may still be served on this connection. Check this before anything that
    /// can send a key.
    pub fn standing(&mut self, context: Context<'_>, time: TimeOfDay) -> Result<(), Refusal> {
        let title = standing(context.moment, context.fleet_view, &self.identity)?;
        self.identity.check(context.moment.catalogue, time)?;
        if title.release_at != self.release_at {
            released(title, &self.identity, time.earliest)?;
            self.release_at = title.release_at;
        }
        if self.place.is_lost() { Err(Refusal::Superseded) } else { Ok(()) }
    }

    pub fn hear(
        &mut self,
        message: ToEdge<'_>,
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let Context { moment: moment @ Moment { now, .. }, shared, fleet_view } = context;
        self.contact.heard = now;
        if self.fetches.is_empty() {
            self.turn.since = now;
        }
        match message {
            Message::Draft(Frame::State(state)) => self.grants.note_state(&state, shared),
            Message::Draft(Frame::Limits(limits)) => self.grants.note_limits(&limits),
            Message::Draft(Frame::Ack(ack)) => {
                if let Some(sources) = fleet_view.sources.get(&self.grants.title().number) {
                    let place = (&**sources, self.stack, self.attachment.link_name());
                    self.grants.note_heard(now, ack.channel, place, shared);
                }
            }
            Message::Own(Request::Join(channel)) => self.join(channel, context, tell)?,
            Message::Own(Request::HasKeys(last)) => {
                self.grants.note_confirmed(last, moment, shared)
            }
            Message::Own(Request::Report(measured)) => self.report(measured, context, tell),
            Message::Own(Request::ReportInterval(interval)) => {
                self.contact.expect_reports(interval)
            }
            Message::Own(Request::Hashes { from }) => self.fetches.push_hashes(from),
            Message::Own(Request::CapHashes(bps)) => self.fetches.cap_hashes(now, bps),
            Message::Own(Request::Fetch(blocks)) => self.fetches.push_all(blocks, tell)?,
            Message::Own(Request::Relay(RelayRequest::Name { current, https })) => {
                let (who, title) =
                    ((&self.identity, self.address, &self.attachment), self.grants.title());
                tell(ToConsole::Own(self.relays.name(
                    who,
                    (title, Asking { current, https, now }),
                    moment,
                    &shared.stats.relays,
                )));
                // The next console's ticket must allow for this one's.
                self.attachment.update(now, self.needs(now));
            }
            Message::Own(Request::Allow(bps)) => self
                .fetches
                .allow(now, bps.min(fleet_view.links.map.description().fastest_line_bps)),
            Message::Own(Request::CancelFetches) => self.fetches.cancel(),
            // A console that is stalled may need the block that no edge has.
            Message::Own(Request::Stalled(_))
                if shared.stats.faults.is_lost(&self.identity.name) =>
            {
                return Err(Refusal::Lost);
            }
            Message::Own(Request::Stalled(_))
                if shared.stats.faults.is_unavailable(&self.identity.name) =>
            {
                return Err(Refusal::Filling);
            }
            // It would not ask if word to hold off had reached it.
            Message::Own(Request::Stalled(_)) if now < self.contact.jammed_until => {
                tell(ToConsole::Own(hold_off()))
            }
            Message::Own(Request::Stalled(waited)) => answer_complaint(waited, shared, tell),
            _ => return Err(Refusal::Misbehaved),
        }
        self.follow_links(context, tell);
        Ok(())
    }

    /// Follows changes in its address, the map, and what its links allow.
    pub fn review_links(&mut self, address: IpAddr, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, fleet_view, .. } = context;
        if !Arc::ptr_eq(&fleet_view.links, self.attachment.table()) || address != self.address {
            let (links, title) = (fleet_view.links.clone(), self.grants.title());
            self.attachment = Attachment::new(
                moment.now,
                links,
                (address, self.stack),
                title,
                self.needs(moment.now),
            );
            (self.address, self.turn.bytes) = (address, 0);
        }
        self.follow_links(context, tell);
    }

    /// Sends the keys and sources that are due unasked. `turn` is its place among all, from 0 to 1.
    /// A shard that `is_swamped` sends keys early with a hold, since its next look may come late.
    pub fn review(&mut self, turn: f32, is_swamped: bool, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, shared, fleet_view } = context;
        self.grants.count_lateness(moment, shared);
        let is_in_touch = self.progress.is_fresh(moment.now) && !self.contact.is_link_jammed;
        let (latest, earliest) =
            if is_in_touch { LEAST_KEY_LEAD } else { UNASKED_KEY_LEAD }.into_inner();
        let has_hold = is_swamped && self.contact.is_held_from(moment.now);
        let lead = match has_hold || self.contact.will_report_within(moment.now, 2 * SWEEP) {
            true => KEY_LEAD,
            false => latest + (earliest - latest).mul_f32(turn),
        };
        self.rotate(lead, context, tell);
        self.follow_sources(fleet_view, Urgency::Soon, tell);
    }

    /// Tells the console of changes in its channels' sources that are this urgent at least.
    pub fn follow_sources(&mut self, fleet_view: &FleetView, least: Urgency, tell: Tell<'_>) {
        if let Some(sources) = fleet_view.sources.get(&self.grants.title().number) {
            self.grants.follow_sources((sources, self.stack), least, tell);
        }
    }

    /// Forgets its fetches, if any data has been sent since the last call. The caller must then
    /// drop that data, which tells the console to ask again.
    pub fn drop_fetches(&mut self) -> bool {
        let has_sent = std::mem::take(&mut self.turn.has_sent);
        if has_sent {
            self.fetches.cancel();
            self.fetches.push_hashes(u32::MAX);
            self.turn.owed_bits = 0;
        }
        has_sent
    }

    /// Whether much of its data is still unacknowledged, when its connection has acknowledged so much.
    pub fn has_backlog(&self, acknowledged_bits: u64) -> bool {
        self.turn.acknowledged_bits + self.turn.owed_bits > acknowledged_bits + BACKLOG_BITS
    }

    /// When its own rate allows its next turn of unicast, if it has fetches waiting.
    pub fn due(&self) -> Option<Time> {
        (!self.fetches.is_empty()).then(|| self.fetches.due())
    }

    /// Whether it should go elsewhere if this edge can send no unicast. A member's channel keeps it
    /// from complaining, however long its wanted blocks wait.
    pub fn needs_unicast(&self, now: Time) -> bool {
        let has_waited = !self.fetches.is_empty() && now - self.turn.since > PROMPT_REPORTS;
        has_waited || !self.grants.is_member()
    }

    pub fn is_mid_block(&self) -> bool {
        self.fetches.is_mid_block()
    }

    /// Books a turn of unicast, and takes it if it has come. Returns when to call again at the soonest.
    pub fn serve(
        &mut self,
        (now, session_id): (Time, SessionId),
        shared: &SharedState,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        // The longer that a stream has been full or a read has taken, the longer it is likely to.
        let later = now + ((now - self.turn.since) / 4).clamp(*RECHECK.start(), *RECHECK.end());
        if now < self.contact.jammed_until {
            return self.contact.jammed_until;
        }
        let delivered_bits = self.turn.take_delivered(connections.acknowledged_bits(session_id));
        self.attachment.note_delivered(delivered_bits);
        if self.fetches.is_empty() || !connections.has_room(session_id) {
            return later;
        }
        if self.turn.bytes == 0 {
            self.book(now, shared, connections.sent_bits(session_id));
        }
        let turn = self.attachment.turn(now, &shared.port);
        if turn > now {
            self.turn.since = turn;
            return turn;
        }
        connections.expect_data(session_id, self.turn.bytes);
        let send: Tell<'_> = &mut |data| connections.send_data(session_id, &data);
        let served = self.fetches.serve(now, self.turn.bytes, blocks, send);
        let bytes = served.hash_bytes + served.block_bytes;
        self.turn.has_sent |= bytes > 0;
        self.turn.owed_bits += wire_bits(bytes);
        shared.stats.unicast_bytes.add(bytes as u64);
        shared.stats.delivered_bytes.add(bytes as u64);
        if self.grants.is_member() {
            shared.stats.unicast_repair_bytes.add(served.block_bytes as u64);
        }
        if self.fetches.is_empty() {
            self.attachment.update(now, self.needs(now));
        }
        self.turn.bytes = if served.is_waiting { self.turn.bytes.saturating_sub(bytes) } else { 0 };
        if served.is_waiting && bytes == 0 {
            return later;
        }
        self.turn.since = now;
        now
    }

    fn book(&mut self, now: Time, shared: &SharedState, sent_bits: u64) {
        self.turn.bytes = self.fetches.quantum(self.attachment.fair_rate_bps());
        let bits = self.turn.paid.book(self.turn.bytes, sent_bits);
        self.attachment.book(now, &shared.port, self.fetches.class(), bits);
    }

    fn join(
        &mut self,
        channel: ChannelIndex,
        Context { moment, shared, fleet_view }: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let title = self.grants.title();
        if usize::from(channel) >= title.plan.channels.len() {
            return Err(Refusal::Misbehaved);
        }
        let is_open = self.attachment.opening()[usize::from(channel)] > 0;
        let granted = is_open
            && self.joins.try_spend(moment.now, JOIN_COST, BURST)
            && fleet_view.sources.get(&title.number).is_some_and(|sources| {
                self.grants.grant((channel, sources.of(channel, self.stack)), moment, shared, tell)
            });
        if !granted {
            shared.stats.joins_refused.add(1);
            if !is_open {
                self.send_channel_status(moment, tell);
            }
            let retry_after = if is_open { PROMPT_REPORTS } else { Duration::ZERO };
            tell(ToConsole::Own(Notice::JoinRefused { channel, retry_after }));
        }
        Ok(())
    }

    fn report(&mut self, measured: Measurements, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, shared, fleet_view } = context;
        let (layout, open_bps) = (self.grants.title().layout, self.attachment.open_bps());
        shared.stats.reports.add(1);
        if measured.jammed {
            self.answer_jam(measured.elapsed_ms, moment, tell);
        }
        let (by_channels, by_unicast) =
            self.progress.report(moment.now, measured, &layout, open_bps);
        // The edge has already counted its own unicast.
        let by_relay = if self.needs(moment.now).relayed.is_some() { by_unicast } else { 0 };
        shared.stats.delivered_bytes.add(by_channels + by_relay);
        if measured.silent
            && let Some(sources) = fleet_view.sources.get(&self.grants.title().number)
        {
            let place = (&**sources, self.stack, self.attachment.link_name());
            self.grants.note_silence(moment.now, place, shared);
        }
        if !self.progress.is_complete() {
            self.rotate(KEY_LEAD, context, tell);
        }
        if self.invited.is_none()
            && self.progress.is_worth_moving(&layout)
            && let Some(home) = self.attachment.better_edge(&fleet_view.loads)
            && let Some(address) = moment.catalogue.edges_on(self.stack).get(&home)
        {
            self.invited = Some(moment.now);
            shared.stats.invitations.add(1);
            tell(ToConsole::Own(Notice::HomeEdge(*address)));
        }
    }

    /// Tells a console whose circuit breaker is open to hold off, or else that it may start again.
    /// That waits for its second report, by when its neighbours have had their say.
    fn answer_jam(&mut self, elapsed_ms: u64, moment: Moment<'_>, tell: Tell<'_>) {
        let (last, came) = self.progress.latest();
        let is_new = !last.jammed;
        // An edge that has been paused reads of trips that its own silence caused, long ago.
        let sent = came
            + Duration::from_millis(elapsed_ms.saturating_sub(last.elapsed_ms))
                .min(moment.now - came);
        if is_new && moment.now - sent < CALM_REPORTS {
            self.contact.note_trip(moment.now);
        }
        if self.attachment.is_jammed() {
            tell(ToConsole::Own(self.contact.hold_for_jam(moment.now)));
        } else if !is_new {
            self.send_channel_status(moment, tell);
        }
    }

    /// Sends the keys of the epochs that start within `lead`, with what can share their packet.
    fn rotate(&mut self, lead: Duration, context: Context<'_>, tell: Tell<'_>) {
        if self.grants.rotate(context.moment, lead, tell) {
            self.follow_sources(context.fleet_view, Urgency::WithNextKey, tell);
            self.send_channel_status(context.moment, tell);
        }
    }

    fn needs(&self, now: Time) -> Needs {
        let lines = self.attachment.table().map.description();
        let line_bps = self.progress.line_bps().unwrap_or(lines.fastest_line_bps);
        let line_bps = line_bps.clamp(lines.slowest_line_bps, lines.fastest_line_bps);
        let is_fetching = !self.fetches.is_empty();
        let is_unreached = !self.grants.is_member() || self.progress.is_silent();
        let relay = self.relays.link_in_use().filter(|_| {
            !is_fetching && (is_unreached || self.progress.reception == Reception::Unreached)
        });
        Needs {
            layers: self.progress.layers(),
            channels: self.grants.channels(),
            line_bps,
            // A console on unicast may allow any rate, and leave the rest to congestion control.
            demand_bps: if is_fetching { self.fetches.rate_bps().min(2 * line_bps) } else { 0 },
            is_deaf: self.contact.shows_jam(now),
            home: self.home,
            relies_on_unicast: is_fetching && self.fetches.class() == Class::Bulk && is_unreached,
            relayed: relay.map(|link| Relayed { link, rate_bps: self.progress.unicast_bps }),
            reception: self.progress.reception,
            repeater: self.progress.latest().0.repeater.filter(|_| self.grants.is_member()),
            obstacle: self.progress.latest().0.obstacle,
        }
    }

    /// Brings its links up to date, and tells the console of any change that it would act on. The
    /// rest can wait for its next keys.
    fn follow_links(
        &mut self,
        Context { moment, shared, fleet_view }: Context<'_>,
        tell: Tell<'_>,
    ) {
        self.is_edge_stuttering = fleet_view.is_stuttering;
        let channel_bps = self.progress.latest().0.channel_bps;
        let most_bps = if self.grants.is_member() { self.attachment.open_bps() } else { 0 };
        self.fetches.channel_bps = channel_bps.min(most_bps);
        self.attachment.update(moment.now, self.needs(moment.now));
        self.contact.is_link_jammed = self.attachment.is_jammed();
        let (layers, opening) = (self.progress.layers(), self.attachment.opening());
        self.grants.allow(layers, opening, shared);
        self.follow_relays(moment.now, shared);
        self.relays.follow_share(moment.now, &self.attachment, tell);
        let (told, told_spare, then) = self.told;
        let usable = |opening: Opening| opening.map(|open| open.min(layers.max(1)));
        let wait = match (opening, self.unicast()) {
            // Its reports are answered, and on a jammed link there is no room for more.
            _ if self.progress.latest().0.jammed => return,
            _ if self.was_told_of_jam != self.attachment.is_jammed() => SWEEP,
            _ if usable(opening) != usable(told) => SWEEP,
            // Its first relay takes these fetches off the edge.
            (_, (_, true)) if !told_spare.1 && !self.fetches.is_empty() => SWEEP,
            news if news != (told, told_spare) => EPOCH_LENGTH,
            _ => return,
        };
        if moment.now - then >= wait {
            self.send_channel_status(moment, tell);
        }
    }

    fn follow_relays(&mut self, now: Time, shared: &SharedState) {
        self.relays.update(
            now,
            (&self.identity, self.address),
            (self.grants.title(), !self.fetches.is_empty()),
            &shared.stats.relays,
        );
    }

    /// Whether it may take bulk unicast, and whether a relay would send that.
    fn unicast(&self) -> (bool, bool) {
        let has_spare = self.attachment.has_spare_unicast() && !self.is_edge_stuttering;
        (has_spare || self.relays.has_any, self.relays.has_any)
    }

    fn send_channel_status(&mut self, moment: Moment<'_>, tell: Tell<'_>) {
        tell(ToConsole::Own(Notice::ChannelStatus(self.channel_status(moment))));
    }

    fn channel_status(&mut self, moment: Moment<'_>) -> ChannelStatus {
        let (opening, (spare_unicast, has_relays)) = (self.attachment.opening(), self.unicast());
        self.told = (opening, (spare_unicast, has_relays), moment.now);
        self.was_told_of_jam = self.attachment.is_jammed();
        let open_layers = opening[..self.grants.title().plan.channels.len()].to_vec();
        ChannelStatus {
            at: moment.fleet_now.unwrap_or_default(),
            open_layers,
            spare_unicast,
            has_relays,
            jammed: self.was_told_of_jam,
            repeaters: self.attachment.repeaters().iter().map(|(_, address)| *address).collect(),
        }
    }

    fn count_outcome(&self, shared: &SharedState) {
        let (map, link) = (&self.attachment.table().map, self.attachment.link());
        let title = self.grants.title().number;
        shared.stats.end_download(title);
        let mut counter = shared.stats.outcome_counter();
        if self.progress.is_complete() {
            counter.complete(&self.identity.name, map, link);
        } else {
            let id = DownloadId::new(&self.identity.console, title);
            counter.leave(id, self.began, map.clone(), link);
        }
    }

    fn log_outcome(&self, refusal: Option<Refusal>) {
        let ((measured, reported), completed) =
            (self.progress.latest(), self.progress.is_complete());
        let outcome = match refusal {
            _ if completed => "completed",
            Some(_) => "refused",
            // It has moved, and its download goes on.
            None if self.invited.is_some_and(|at| reported - at < PATIENCE) => return,
            None => "disconnected",
        };
        let symbol_size = self.grants.title().layout.symbol_size() as u64;
        tracing::info!(
            outcome,
            reason = refusal.filter(|_| !completed).map(|reason| reason.to_string()),
            console = self.identity.console.as_str(),
            address = %self.address,
            title = self.identity.name.as_str(),
            link = self.attachment.link_name().as_str(),
            seconds = measured.elapsed_ms as f64 / 1000.0,
            multicast_bytes = measured.channel_packets.saturating_mul(symbol_size),
            unicast_bytes = measured.unicast_bytes,
            "a download ended"
        );
    }
}

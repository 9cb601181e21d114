//! Serves a share of an edge's consoles: admits or refuses them, and takes them in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::admission::{in_service, may_be_stale, released, standing};
use super::channel_map::ChannelMap;
use super::channels::Urgency;
use super::fetches::Served;
use super::grants::Tell;
use super::laggards::Laggards;
use super::links::ConsoleLinks;
use super::session::{Session, Violation, answer_complaint};
use super::shared::{FleetView, SharedState};
use super::silence::{HOLD, Silence, Verdict, hold_off};
use super::token::Token;
use super::{Blocks, Connections, Moment, Strain};
use tidecast_quic::Availability;
use tidecast_wire::ids::Name;
use tidecast_wire::message::{Message, Notice, Offer, Request, ToConsole, ToEdge};
use tidecast_wire::prefetch::prefetch;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// Every console is looked at this often, a few of them at each tick.
const SWEEP: Duration = Duration::from_millis(500);
/// After a handover, members that are not joined for the new sender are told within this long.
const SOURCE_SWEEP: Duration = Duration::from_millis(100);
const TICK: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_millis(100);
/// How long a console has to shake hands and say hello, and to read a refusal.
const PATIENCE: Duration = Duration::from_secs(8);

/// Turns of unicast in one call, so that a busy session table still hears its consoles.
const TURNS_AT_ONCE: usize = 128;
/// A swamped table gives one turn this often. Each packet of blocks draws one back.
const SWAMPED_TURN: Duration = Duration::from_millis(100);
/// How soon a console whose stream was full gets another turn.
const FULL_STREAM_WAIT: Duration = Duration::from_millis(2);

/// A connection's place at a session table. Keep them small: they index a vector.
pub type SessionId = usize;

/// The consoles of one thread.
pub struct SessionTable {
    shared: Arc<SharedState>,
    fleet_view: Arc<FleetView>,
    entries: Vec<Option<Entry>>,
    channel_maps: BTreeMap<u32, Arc<ChannelMap>>,
    /// Consoles with fetches, by when their turn is. Entries that `turns` disowns are stale.
    waiting: BinaryHeap<Reverse<(Time, SessionId)>>,
    turns: BTreeMap<SessionId, Time>,
    sweep_from: SessionId,
    last_sweep: Time,
    /// The last handover that it knows of, and how many consoles it has yet to check since.
    handover: (u64, usize),
    laggards: Laggards,
    silence: Silence,
    strain: Strain,
    /// When the next turn of unicast may be, while it is swamped.
    swamped_turn: Time,
    rng: SmallRng,
}

enum Entry {
    /// Not admitted, or no longer, and closed at this time.
    Unadmitted {
        until: Time,
        refused: bool,
    },
    Admitted(Box<Session>),
}

impl SessionTable {
    /// An empty session table. The seed only spreads retry times.
    pub fn new(shared: Arc<SharedState>, seed: u64) -> Self {
        Self {
            fleet_view: shared.fleet_view(),
            shared,
            entries: Vec::new(),
            channel_maps: BTreeMap::new(),
            waiting: BinaryHeap::new(),
            turns: BTreeMap::new(),
            sweep_from: 0,
            last_sweep: Time::default(),
            handover: (0, 0),
            laggards: Laggards::default(),
            silence: Silence::default(),
            strain: Strain::None,
            swamped_turn: Time::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Says how short of CPU this session table's thread is.
    pub fn set_strain(&mut self, strain: Strain) {
        self.strain = strain;
    }

    /// Notes that a console sent something that the thread had no time for. It is told to hold off.
    pub fn note_flood(&mut self, session_id: SessionId) {
        if let Some(Some(Entry::Admitted(session))) = self.entries.get_mut(session_id) {
            session.contact.sent_in_flood = true;
        }
    }

    /// How it would receive a console at this address.
    pub fn availability(&self, now: Time, address: IpAddr) -> Availability {
        if self.is_full() || self.fleet_view.links.is_closed(address.to_canonical()) {
            Availability::Full(Duration::ZERO)
        } else if self.silence.is_total_outage(now) {
            Availability::Congested
        } else {
            Availability::Open
        }
    }

    /// Whether its thread is out of CPU.
    pub fn is_strained(&self) -> bool {
        self.strain != Strain::None
    }

    /// Whether a new console would be refused for want of room.
    pub fn is_full(&self) -> bool {
        self.is_strained() || self.shared.stats.connections.get() >= self.shared.limits.connections
    }

    /// Counts keys, channel statuses and other control messages, which never wait for a link.
    pub fn count_control(&mut self, bytes: usize) {
        self.shared.stats.control_bytes.add(bytes as u64);
    }

    /// Whether a console's links have room for a probe of so many bits. If so, it is counted on them.
    pub fn afford_probe(&self, now: Time, session_id: SessionId, bits: u64, first: bool) -> bool {
        match self.entries.get(session_id) {
            Some(Some(Entry::Admitted(session))) => {
                session.links.attachment.afford_probe(now, bits, first)
            }
            _ => false,
        }
    }

    /// Notes that a console is being sent a train, which takes this long.
    pub fn note_train(&self, now: Time, session_id: SessionId, length: Duration) {
        if let Some(Some(Entry::Admitted(session))) = self.entries.get(session_id) {
            session.grants.note_train((now, now + length), &self.shared, &session.channel_map);
        }
    }

    /// Whether the links to an address have room for a handshake. If so, it is charged to them.
    pub fn afford_handshake(&self, now: Time, address: IpAddr) -> bool {
        self.fleet_view.links.afford_handshake(now, address.to_canonical())
    }

    /// Books packets of any kind on a console's links, and returns when they may go.
    pub fn book_packets(&self, now: Time, session_id: SessionId, bits: u64) -> Time {
        match self.entries.get(session_id) {
            Some(Some(Entry::Admitted(session))) => {
                session.links.attachment.book_packets(now, bits)
            }
            _ => now,
        }
    }

    /// Notes a new connection.
    pub fn connect(&mut self, now: Time, session_id: SessionId) {
        self.disconnect(session_id);
        if self.entries.len() <= session_id {
            self.entries.resize_with(session_id + 1, || None);
        }
        self.entries[session_id] =
            Some(Entry::Unadmitted { until: now + PATIENCE, refused: false });
    }

    /// Forgets a connection.
    pub fn disconnect(&mut self, session_id: SessionId) {
        self.remove(session_id, None);
    }

    fn remove(&mut self, session_id: SessionId, refusal: Option<Refusal>) {
        self.turns.remove(&session_id);
        if let Some(Entry::Admitted(session)) =
            self.entries.get_mut(session_id).and_then(Option::take)
        {
            session.depart(&self.shared, refusal);
        }
    }

    /// Takes in a console's message.
    pub fn hear(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        message: ToEdge<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        if self.strain == Strain::Swamped {
            self.note_flood(session_id);
        }
        let outcome = match (self.entries.get_mut(session_id).and_then(Option::as_mut), message) {
            (None | Some(Entry::Unadmitted { refused: true, .. }), _) => return,
            (Some(Entry::Unadmitted { .. }), Message::Own(Request::Hello { token, name })) => {
                self.admit(moment, session_id, (&token, name), blocks, connections)
            }
            // A complaint overtakes a hello that was lost.
            (Some(Entry::Unadmitted { .. }), Message::Own(Request::Stalled(waited))) => {
                return answer_complaint(waited, &self.shared, &mut |busy| {
                    connections.tell(session_id, &busy)
                });
            }
            (Some(Entry::Unadmitted { .. }), _) => Err(Refusal::Misbehaved),
            (Some(Entry::Admitted(session)), Message::Own(Request::Stalled(_)))
                if session.title_is_lost(&self.shared) =>
            {
                Err(Refusal::Lost)
            }
            (Some(Entry::Admitted(session)), Message::Own(Request::Stalled(_)))
                if session.due().is_some() && may_be_stale(&self.fleet_view, connections) =>
            {
                Err(Refusal::NoQuorum)
            }
            (Some(Entry::Admitted(session)), Message::Own(Request::ReportInterval(interval))) => {
                return session.contact.expect_reports(interval);
            }
            (Some(Entry::Admitted(session)), Message::Own(Request::RenewToken(token))) => {
                session.renew_token(&token, moment, connections)
            }
            (Some(Entry::Admitted(session)), message) => {
                // A console can't see what unicast loses, and may be on no channel.
                if let Message::Own(Request::Measured(_)) = message {
                    session.links.unicast_loss =
                        f32::from(connections.take_loss(session_id)) / 100.0;
                }
                session.standing(moment, &self.fleet_view, connections.wall_clock()).and_then(
                    |()| {
                        let context = (moment, &*self.shared, &*self.fleet_view);
                        let heard = session.hear(message, context, &mut |reply| {
                            connections.tell(session_id, &reply)
                        });
                        heard.map_err(|Violation| Refusal::Misbehaved)
                    },
                )
            }
        };
        match outcome {
            Ok(()) => self.queue(moment.now, session_id),
            Err(reason) => self.refuse(moment, session_id, reason, connections),
        }
    }

    /// Turns a console away, and closes its connection once it has had time to read why.
    pub fn refuse(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        reason: Refusal,
        connections: &mut dyn Connections,
    ) {
        match self.entries.get_mut(session_id) {
            None | Some(None | Some(Entry::Unadmitted { refused: true, .. })) => return,
            // Its keys last a while yet, so its channels must not be kept up for it.
            Some(Some(Entry::Admitted(session)))
                if matches!(reason, Refusal::Withdrawn | Refusal::NotReleased) =>
            {
                session.grants.retire_all(&mut |retire| connections.tell(session_id, &retire));
                session.grants.release_all(&self.shared, &session.channel_map);
            }
            _ => {}
        }
        self.remove(session_id, Some(reason));
        self.entries[session_id] =
            Some(Entry::Unadmitted { until: moment.now + PATIENCE, refused: true });
        self.shared.stats.count_refusal(reason);
        self.shared.stats.dropped_messages.add((reason == Refusal::Misbehaved).into());
        let millis = match reason {
            // Another edge can probably serve at once.
            Refusal::Draining | Refusal::Filling | Refusal::NoQuorum => 20..300,
            Refusal::UnknownTitle | Refusal::NotReleased | Refusal::TokenNotYetValid => 500..2500,
            _ => 2000..6000,
        };
        let retry_after = Duration::from_millis(self.rng.random_range(millis));
        let address = address_of(session_id, connections);
        let edges = if reason.is_final() { Vec::new() } else { edges(moment, address) };
        connections
            .tell(session_id, &ToConsole::Own(Notice::Refused { reason, retry_after, edges }));
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        let tick = (SWEEP / self.entries.len().max(1) as u32).clamp(*TICK.start(), *TICK.end());
        if moment.now >= self.last_sweep + tick {
            self.fleet_view = self.shared.fleet_view();
            self.sweep_sources(moment.now - self.last_sweep, connections);
            self.sweep(moment, connections);
        }
        self.call_silent(moment.now, connections);
        let next_turn = match may_be_stale(&self.fleet_view, connections) {
            true => None,
            false => self.serve_fetches(moment.now, blocks, connections),
        };
        next_turn.into_iter().chain(self.silence.deadline()).fold(self.last_sweep + tick, Time::min)
    }

    fn admit(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        (token, name): (&str, Name),
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        self.fleet_view = self.shared.fleet_view();
        // An edge that is alone has only its own wall clock, so it passes no final judgement.
        in_service(moment, &self.fleet_view, connections)?;
        let (console, token) = Token::accept((token, &name), moment.catalogue, connections)?;
        let title = standing(moment, &self.fleet_view, &console, &name)?;
        released(title, connections.wall_clock())?;
        let lacking = || match self.shared.stats.faults.is_lost(&name) {
            true => Refusal::Lost,
            false => Refusal::Filling,
        };
        let channel_status = self
            .fleet_view
            .channel_statuses
            .get(&title.number)
            .filter(|_| blocks.holds(&title.layout));
        let channel_status = channel_status.ok_or_else(lacking)?;
        let room = (&self.shared.stats.connections, self.shared.limits.connections);
        let place =
            self.shared.places.take(&console, title.number, room).ok_or(Refusal::Overloaded)?;
        let (table, address) = (&self.fleet_view.links, address_of(session_id, connections));
        let mut links = ConsoleLinks::new(
            moment.now,
            table.clone(),
            (address, moment.catalogue.stack_of(address)),
            title,
        );
        let provider = table.map.description();
        let offer = Offer {
            layout: title.layout,
            stripes: title.stripes.clone(),
            slowest_line_bps: provider.slowest_line_bps,
            fastest_line_bps: provider.fastest_line_bps,
            edges: edges(moment, address),
            now: moment.fleet_now.unwrap_or_default(),
            channel_status: links.channel_status(channel_status),
        };
        connections.tell(session_id, &ToConsole::Own(Notice::Offer(Box::new(offer))));
        let channel_map =
            self.channel_maps.entry(title.number).or_insert_with(|| ChannelMap::new(title).into());
        let link_congested = links.attachment.link_congested;
        let mut session = Session::new(
            moment.now,
            (console, token, name, title.release_at),
            place,
            channel_map.clone(),
            links,
            &self.shared,
        );
        if let Some(notice) = session.contact.name_interval(link_congested) {
            connections.tell(session_id, &ToConsole::Own(notice));
        }
        self.entries[session_id] = Some(Entry::Admitted(Box::new(session)));
        Ok(())
    }

    fn sweep_sources(&mut self, elapsed: Duration, connections: &mut dyn Connections) {
        let (handover, left) = &mut self.handover;
        if std::mem::replace(handover, self.fleet_view.handovers) != *handover {
            *left = self.entries.len();
        }
        let share = (self.entries.len() as f64 * elapsed.div_duration_f64(SOURCE_SWEEP)).ceil();
        let end = std::mem::replace(left, left.saturating_sub(share as usize));
        for session_id in *left..end {
            if let Some(Entry::Admitted(session)) = &mut self.entries[session_id]
                && let Some(sources) =
                    self.fleet_view.sources.get(&session.channel_map.title.number)
            {
                let tell: Tell<'_> = &mut |message| connections.tell(session_id, &message);
                session.grants.follow_sources(
                    (sources, session.links.attachment.stack),
                    Urgency::AtOnce,
                    tell,
                );
            }
        }
    }

    fn review_contact(
        &mut self,
        now: Time,
        session_id: SessionId,
        connections: &mut dyn Connections,
    ) {
        let Some(Entry::Admitted(session)) = &mut self.entries[session_id] else { return };
        let attachment = &mut session.links.attachment;
        attachment.count_sent(connections.take_sent_bits(session_id), !session.fetches.is_empty());
        if session.contact.is_held(now) {
            // Its few packets may be bare acknowledgements.
            session.contact.heard = session.contact.heard.max(connections.last_heard(session_id));
        }
        session.contact.link_overloaded = attachment.link_overloaded;
        if let Some(is_shaped) = attachment.take_shaping() {
            connections.shape(session_id, is_shaped);
        }
        if let Some(notice) = session.contact.name_interval(attachment.link_congested) {
            connections.tell(session_id, &ToConsole::Own(notice));
        }
        match self.silence.review(now, session_id, &mut session.contact) {
            Verdict::Nothing => {}
            Verdict::Hold => {
                self.laggards.excuse(now);
                connections.expect_silence(session_id, now + HOLD);
                connections.tell(session_id, &ToConsole::Own(hold_off()));
            }
            Verdict::Tell(notice) => connections.tell(session_id, &ToConsole::Own(notice)),
            Verdict::Close => {
                self.disconnect(session_id);
                connections.close(session_id);
            }
        }
    }

    fn call_silent(&mut self, now: Time, connections: &mut dyn Connections) {
        for session_id in self.silence.take_turns(now, self.entries.len()) {
            if let Some(Entry::Admitted(session)) = &mut self.entries[session_id]
                && let Some(notice) = self.silence.call(now, session_id, &mut session.contact)
            {
                connections.tell(session_id, &ToConsole::Own(notice));
            }
        }
    }

    fn sweep(&mut self, moment: Moment<'_>, connections: &mut dyn Connections) {
        let elapsed = moment.now - std::mem::replace(&mut self.last_sweep, moment.now);
        let share = elapsed.div_duration_f64(SWEEP).min(1.0);
        let wall_clock = connections.wall_clock();
        let is_stale = may_be_stale(&self.fleet_view, connections);
        for _ in 0..(self.entries.len() as f64 * share).ceil() as usize {
            let session_id = self.sweep_from % self.entries.len();
            self.sweep_from = session_id + 1;
            if session_id == 0 {
                self.laggards.end_sweep(moment.now);
                self.silence.end_sweep(moment.now);
            }
            self.prefetch_after(session_id);
            self.review_contact(moment.now, session_id, connections);
            match &mut self.entries[session_id] {
                Some(Entry::Unadmitted { until, .. }) if *until <= moment.now => {
                    self.disconnect(session_id);
                    connections.close(session_id);
                }
                Some(Entry::Admitted(session)) => {
                    match session.standing(moment, &self.fleet_view, wall_clock) {
                        Ok(()) if is_stale && !session.grants.is_member() => {
                            self.refuse(moment, session_id, Refusal::NoQuorum, connections)
                        }
                        Ok(()) => {
                            if let Some(warning) = session.token.take_warning(wall_clock) {
                                connections.tell(session_id, &ToConsole::Own(warning));
                            }
                            // Multiples of the golden ratio spread evenly, however many there are.
                            let turn = (session_id as f64 * 0.618_033_988_749_895).fract() as f32;
                            let links = &self.fleet_view.links;
                            session.links.follow(links, address_of(session_id, connections));
                            let context = (moment, &*self.shared, &*session.channel_map);
                            let tell: Tell<'_> =
                                &mut |message| connections.tell(session_id, &message);
                            // While it holds off, it seems to be on what it has left as well.
                            let lines = 1 + u64::from(session.contact.was_held_lately(moment.now));
                            let line_bps = lines * links.map.description().fastest_line_bps;
                            session.grants.curb(context, line_bps, tell);
                            let keyed =
                                session.grants.rotate(turn, &mut self.laggards, context, tell);
                            let urgency = if keyed { Urgency::WithNextKey } else { Urgency::Soon };
                            if let Some(sources) =
                                self.fleet_view.sources.get(&context.2.title.number)
                            {
                                session.grants.follow_sources(
                                    (sources, session.links.attachment.stack),
                                    urgency,
                                    tell,
                                );
                            }
                            session.follow_links(moment.now, &self.fleet_view, tell);
                            if keyed {
                                session.refresh_channel_status(moment.now, &self.fleet_view, tell);
                            }
                        }
                        Err(reason) => self.refuse(moment, session_id, reason, connections),
                    }
                }
                _ => {}
            }
        }
    }

    /// Starts to load the sessions that the sweep comes to next. Few are in cache.
    fn prefetch_after(&self, session_id: SessionId) {
        if let Some(Some(Entry::Admitted(session))) = self.entries.get(session_id + 4) {
            prefetch(&**session);
        }
        if let Some(Some(Entry::Admitted(session))) = self.entries.get(session_id + 2) {
            session.prefetch_parts();
        }
    }

    /// Starts to load a session that is about to get a message.
    pub fn prefetch(&self, session_id: SessionId) {
        if let Some(Some(Entry::Admitted(session))) = self.entries.get(session_id) {
            prefetch(&**session);
        }
    }

    /// Gives a console a turn, if it has fetches and no earlier one.
    fn queue(&mut self, earliest: Time, session_id: SessionId) {
        let Some(Entry::Admitted(session)) = &self.entries[session_id] else { return };
        if let Some(turn) = session.due().map(|due| due.max(earliest))
            && self.turns.get(&session_id).is_none_or(|queued| turn < *queued)
        {
            self.turns.insert(session_id, turn);
            self.waiting.push(Reverse((turn, session_id)));
        }
    }

    /// Serves consoles in turn as their links allow. A console that wants little is
    /// never kept waiting for more than a round by those that want much.
    fn serve_fetches(
        &mut self,
        now: Time,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Option<Time> {
        for _ in 0..TURNS_AT_ONCE {
            let &Reverse((turn, session_id)) = self.waiting.peek()?;
            if turn.max(self.swamped_turn) > now {
                return Some(turn.max(self.swamped_turn));
            }
            self.waiting.pop();
            if self.turns.get(&session_id) != Some(&turn) {
                continue;
            }
            self.turns.remove(&session_id);
            let Some(Entry::Admitted(session)) = &mut self.entries[session_id] else { continue };
            if !connections.has_room(session_id) {
                self.queue(now + FULL_STREAM_WAIT, session_id);
                continue;
            }
            let layout = session.channel_map.title.layout;
            let served = session.book(now).map_or_else(Served::default, |symbols| {
                connections.expect_symbols(session_id, symbols as usize, layout.symbol_size());
                session.serve(now, blocks, &mut |data| connections.send_data(session_id, &data))
            });
            let (stats, symbol) = (&self.shared.stats, layout.symbol_size() as u64);
            stats.unicast_bytes.add(served.symbols * symbol);
            stats.unicast_repair_bytes.add(served.repair_symbols * symbol);
            stats.delivered_bytes.add(served.symbols * symbol);
            self.queue(now, session_id);
            if self.strain == Strain::Swamped {
                self.swamped_turn = now + SWAMPED_TURN;
            }
        }
        Some(now)
    }
}

fn address_of(session_id: SessionId, connections: &dyn Connections) -> IpAddr {
    let address = connections.address(session_id);
    address.map_or(Ipv6Addr::UNSPECIFIED.into(), |address| address.ip().to_canonical())
}

/// The edges' addresses in a console's family.
fn edges(Moment { catalogue, .. }: Moment<'_>, console: IpAddr) -> Vec<SocketAddr> {
    catalogue.edges_on(catalogue.stack_of(console)).values().copied().collect()
}

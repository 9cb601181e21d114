//! Takes a shard's datagrams through QUIC to its sessions, and back.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{
    Arrival, Availability, ConnectionEvent, Delivery, Endpoint, Incoming, PROBE, Probe,
    TAKES_DIRECTION, Transmit, direction, is_from_newcomer, mark_of,
};
use tidecast_wire::key_pass;
use tidecast_wire::message::{Message, Request};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::pass::Pass;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::connection_table::ConnectionTable;
use super::handshake_queue::{HandshakeQueue, Queued};
use super::host::{Activity, Host, Hosted};
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::base::tuning::BURST;
use crate::base::waiting_list::TURN;
use crate::channels::shared::SharedState;
use crate::sessions::{PassAnswer, Service, SessionId, SessionTable, Strain, takes_newcomers};

/// Past this many handshakes under way, a console must first prove its address.
const RETRY_PAST: usize = 1024;
/// Past this many, it is refused.
const MAX_HANDSHAKES: usize = 4096;
/// The least that a handshake's first datagram may have (RFC 9000, section 14.1).
const HANDSHAKE_BYTES: usize = 1200;
/// Even to refuse a handshake takes its keys. So of those that there is no time for, one is refused
/// this often, with bursts of up to the second. The others' consoles learn why from their probes.
const BARE_REFUSAL_COST: (Duration, Duration) =
    (Duration::from_millis(1), Duration::from_millis(250));
/// The most key passes that wait for the next turn, and the most probes. A turn seldom reads half as many datagrams.
const MAX_PASSES: usize = 2048;
/// A full shard drops a pass that has waited this long. Its holder has asked another edge by then, and a fleet that
/// answered each of its tries would stay late.
const STALE_PASS: Duration = Duration::from_millis(300);
/// A relay's handshake is taken this often however busy the shard is, with bursts of up to the second. Without its
/// lease a relay serves nobody.
const RELAY_COST: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(500));
/// The same for publishers, whose mark anyone can copy.
const PUBLISHER_COST: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_millis(500));

/// What sets one [`Server`] of an edge apart.
pub struct ServerConfig {
    /// The edge's certificate and key.
    pub tls: rustls::ServerConfig,
    /// Which of the edge's servers this is. See [`crate::shard_of`].
    pub shard: usize,
    /// How many the edge has.
    pub shards: usize,
    /// The source of every random choice but TLS's. Outside tests it must be unpredictable.
    pub seed: [u8; 32],
}

/// Serves some of an edge's consoles, from handshake to close. It has no socket, clock or disk.
/// Its caller repeats these steps:
///
/// 1. Call [`Self::handle_timeout`].
/// 2. Send every [`Self::poll_transmit`].
/// 3. Wait for datagrams until [`Self::poll_timeout`], and pass each to [`Self::handle_datagram`].
pub struct Server<S = SessionTable> {
    shared: Arc<SharedState>,
    endpoint: Endpoint,
    connections: ConnectionTable,
    sessions: S,
    sessions_due: Time,
    control_bytes: usize,
    handshakes: usize,
    refusals: Pacer,
    bare_refusals: Pacer,
    /// For handshakes from relays' addresses, and for those with their marks, which any of their consoles can copy.
    relays: [Pacer; 2],
    publishers: Pacer,
    newcomers: HandshakeQueue,
    shard: usize,
    passes: Vec<Queued>,
    /// These wait for the next turn too, since a thread that was paused knows nothing of its fleet until then. Each
    /// says whether there was time to read it.
    probes: Vec<(SocketAddr, Probe, bool)>,
    /// When the last datagram arrived, and whether later ones are waiting to be read.
    last_arrival: Time,
    has_backlog: bool,
}

/// Whether a shard has time for a handshake.
#[derive(Clone, Copy, PartialEq)]
enum Welcome {
    Always,
    IfRoom,
    Never,
}

impl Server {
    /// An edge's server, with no connections.
    pub fn new(shared: Arc<SharedState>, config: ServerConfig) -> Self {
        Self::offering(shared, config, SessionTable::new)
    }
}

impl<S: Service> Server<S> {
    /// A server with no connections, for the service that is made from its shared state and a seed.
    pub fn offering(
        shared: Arc<SharedState>,
        config: ServerConfig,
        service: impl FnOnce(Arc<SharedState>, u64) -> S,
    ) -> Self {
        let ServerConfig { tls, shard, shards, seed } = config;
        let mut rng = StdRng::from_seed(seed);
        Self {
            endpoint: Endpoint::edge(tls, shard, shards, rng.random()),
            connections: ConnectionTable::default(),
            sessions: service(shared.clone(), rng.random()),
            sessions_due: Time::default(),
            shared,
            control_bytes: 0,
            handshakes: 0,
            refusals: Pacer::default(),
            bare_refusals: Pacer::default(),
            relays: Default::default(),
            publishers: Pacer::default(),
            newcomers: HandshakeQueue::default(),
            shard,
            passes: Vec::new(),
            probes: Vec::new(),
            last_arrival: Time::default(),
            has_backlog: false,
        }
    }

    /// Why an edge would refuse every new console now, if it would.
    pub fn refusal(&mut self, moment: Moment<'_>, host: &mut dyn Host) -> Option<Refusal> {
        let (table, control_bytes) = (&mut self.connections, &mut self.control_bytes);
        takes_newcomers(moment, &self.shared.fleet_view(), &Hosted { table, host, control_bytes })
            .err()
    }

    /// Says how short of CPU its thread is.
    pub fn set_strain(&mut self, strain: Strain) {
        self.endpoint.set_swamped(strain == Strain::Swamped);
        self.newcomers.is_paused = strain >= Strain::Busy;
        self.sessions.set_strain(strain);
    }

    /// Says whether datagrams are waiting to be read. While they are, connections' timers run only
    /// up to the last one that was. An acknowledgement that waits in the socket would otherwise be
    /// asked for again and again, and a server that fell behind would never catch up.
    pub fn set_backlog(&mut self, has_backlog: bool) {
        self.has_backlog = has_backlog;
        self.sessions.set_backlog(has_backlog);
    }

    /// Takes in a datagram. `arrived` is when it came off the wire, which may be well before it
    /// was read.
    pub fn handle_datagram(
        &mut self,
        arrived: Time,
        from: SocketAddr,
        datagram: &[u8],
        host: &mut dyn Host,
    ) {
        self.last_arrival = self.last_arrival.max(arrived);
        if key_pass::is_request(datagram) {
            return self.take_pass(arrived, from, datagram);
        }
        if is_from_newcomer(datagram) && !self.sessions.hear_newcomer(arrived) {
            return self.shared.stats.dropped_datagrams.add(1);
        }
        if !is_from_newcomer(datagram) || datagram.len() < HANDSHAKE_BYTES {
            self.route(arrived, (from, datagram), Welcome::IfRoom, host);
        } else if self.goes_first(arrived, from, datagram) {
            self.route(arrived, (from, datagram), Welcome::Always, host);
        } else if let Some(answer) = self.direction(from, datagram) {
            self.shared.stats.directions.add(1);
            self.endpoint.send_bare(from, answer);
        } else if self.newcomers.lets_pass(self.has_backlog) {
            self.route(arrived, (from, datagram), Welcome::IfRoom, host);
        } else if self.sessions.is_strained() || !self.newcomers.push(arrived, from, datagram) {
            self.turn_away(arrived, (from, datagram), host);
        }
    }

    /// Takes in a datagram that has waited too long to be worth reading. Its console would try
    /// again if it heard nothing, so it is told to hold off, or that there is no room. A relay's
    /// is read all the same.
    pub fn shed_datagram(
        &mut self,
        arrived: Time,
        from: SocketAddr,
        datagram: &[u8],
        host: &mut dyn Host,
    ) {
        self.last_arrival = self.last_arrival.max(arrived);
        // Its holder may have no other edge, so it waits longer than most.
        if key_pass::is_request(datagram) {
            return self.take_pass(arrived, from, datagram);
        }
        if is_from_newcomer(datagram) && datagram.len() >= HANDSHAKE_BYTES {
            // Even to refuse a handshake takes its keys, and the console also sends probes.
            return match self.goes_first(arrived, from, datagram) {
                true => self.route(arrived, (from, datagram), Welcome::Always, host),
                false => self.shared.stats.dropped_datagrams.add(1),
            };
        }
        match self.endpoint.handle(arrived, from, datagram) {
            Arrival::ForConnection(handle, event) if self.connections.is_relay(handle.0) => {
                self.deliver(arrived, handle.0, event);
                return;
            }
            Arrival::ForConnection(handle, _) => self.sessions.note_flood(arrived, handle.0),
            Arrival::Incoming(incoming) => self.endpoint.refuse(*incoming),
            Arrival::Probe(probe) => _ = self.take_probe(from, probe, false),
            Arrival::ProbeAnswer(_) | Arrival::Dropped => {}
        }
        self.shared.stats.dropped_datagrams.add(1);
    }

    /// Acts on what has arrived, and does what is due.
    pub fn handle_timeout(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        host: &mut dyn Host,
    ) {
        self.connections.expire_timers(if self.has_backlog {
            self.last_arrival
        } else {
            moment.now
        });
        while let Some((_, from, datagram)) = self.newcomers.pop_stale(moment.now) {
            self.turn_away(moment.now, (from, &datagram), host);
        }
        while let Some((arrived, from, datagram)) = self.newcomers.pop(moment.now, self.has_backlog)
        {
            self.route(arrived, (from, &datagram), Welcome::IfRoom, host);
        }
        for (arrived, from, datagram) in std::mem::take(&mut self.passes) {
            match self.sessions.is_strained() && moment.now - arrived > STALE_PASS {
                true => self.shared.stats.dropped_datagrams.add(1),
                false => self.answer_pass(moment, (from, &datagram), blocks, host),
            }
        }
        for (from, probe, is_fresh) in std::mem::take(&mut self.probes) {
            let availability = self.availability(moment, (from, probe, is_fresh), host);
            self.endpoint.answer_probe(from, availability);
        }
        while let Some(session_id) = self.connections.pop_unread() {
            if !self.read(moment, session_id, blocks, host) {
                self.close(moment.now, session_id, host);
            }
        }
        self.shared.stats.control_bytes.add(std::mem::take(&mut self.control_bytes) as u64);
        let Self { connections: table, sessions, control_bytes, .. } = self;
        self.sessions_due =
            sessions.run(moment, blocks, &mut Hosted { table, host, control_bytes });
    }

    /// Puts the next datagrams to send in `buffer`.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        while let Some(session_id) = self.connections.peek_unsent() {
            if let Some(entry) = self.connections.get_mut(session_id)
                && let Some(transmit) = self.endpoint.transmit(now, &mut entry.connection, buffer)
            {
                return Some(transmit);
            }
            self.connections.pop_unsent(now);
        }
        self.endpoint.poll_transmit(buffer)
    }

    /// Limits the bytes in flight on the connection that the last transmit came from, or lifts its limit.
    pub fn limit_window(&mut self, bytes: Option<u64>) {
        if let Some(entry) =
            self.connections.peek_unsent().and_then(|id| self.connections.get_mut(id))
        {
            entry.connection.max_window = bytes;
        }
    }

    /// When [`Self::handle_timeout`] is due if nothing arrives first.
    pub fn poll_timeout(&self) -> Time {
        let has_asked = !(self.probes.is_empty() && self.passes.is_empty());
        let unread = (self.connections.has_unread() || self.has_newcomers() || has_asked)
            .then(Time::default);
        [unread, self.connections.next_timer()]
            .into_iter()
            .flatten()
            .fold(self.sessions_due, Time::min)
    }

    /// Whether it had more unicast to send than one [`Self::handle_timeout`] at `now` could queue.
    pub fn is_behind(&self, now: Time) -> bool {
        self.sessions_due <= now
    }

    /// Whether newcomers are waiting that it has time for.
    pub fn has_newcomers(&self) -> bool {
        self.newcomers.is_ready()
    }

    fn turn_away(&mut self, now: Time, datagram: (SocketAddr, &[u8]), host: &mut dyn Host) {
        match self.bare_refusals.try_spend(now, BARE_REFUSAL_COST.0, BARE_REFUSAL_COST.1) {
            true => self.route(now, datagram, Welcome::Never, host),
            false => self.shared.stats.dropped_datagrams.add(1),
        }
    }

    /// Passes a datagram to QUIC.
    fn route(
        &mut self,
        arrived: Time,
        (from, datagram): (SocketAddr, &[u8]),
        welcome: Welcome,
        host: &mut dyn Host,
    ) {
        let used = match self.endpoint.handle(arrived, from, datagram) {
            Arrival::ForConnection(handle, event) => self.deliver(arrived, handle.0, event),
            Arrival::Incoming(incoming) => self.answer(arrived, *incoming, welcome, host),
            Arrival::Probe(probe) => self.take_probe(from, probe, true),
            Arrival::ProbeAnswer(_) | Arrival::Dropped => false,
        };
        if !used {
            self.shared.stats.dropped_datagrams.add(1);
        }
    }

    /// Returns whether the connection still exists.
    fn deliver(&mut self, arrived: Time, session_id: SessionId, delivery: Delivery) -> bool {
        self.sessions.prefetch(session_id);
        let Some(entry) = self.connections.mark_unread(session_id) else { return false };
        entry.heard = arrived;
        self.endpoint.deliver(&mut entry.connection, delivery);
        true
    }

    /// What sends a handshake's first datagram on to its console's home edge, if that is another and it may be.
    fn direction(&self, from: SocketAddr, datagram: &[u8]) -> Option<Vec<u8>> {
        mark_of(datagram).filter(|mark| *mark == TAKES_DIRECTION)?;
        direction(datagram, self.sessions.home_edge(from.ip().to_canonical())?)
    }

    /// Whether a handshake's first datagram is to go ahead of all others. If so, it is counted.
    fn goes_first(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some(relays) = self.sessions.relays() else { return false };
        if mark_of(datagram) == Some(Pass::HANDSHAKE_MARK) {
            return self.publishers.try_spend(now, PUBLISHER_COST.0, PUBLISHER_COST.1);
        }
        let signs = [relays.has_address(from.ip()), relays.has_mark(mark_of(datagram))];
        let mut pacers = self.relays.iter_mut().zip(signs);
        pacers.any(|(pacer, has_sign)| has_sign && pacer.try_spend(now, RELAY_COST.0, RELAY_COST.1))
    }

    /// Returns whether there was room for it.
    fn take_probe(&mut self, from: SocketAddr, probe: Probe, is_fresh: bool) -> bool {
        let has_room = self.probes.len() < MAX_PASSES;
        self.probes.extend(has_room.then_some((from, probe, is_fresh)));
        has_room
    }

    fn availability(
        &mut self,
        moment: Moment<'_>,
        (from, probe, is_fresh): (SocketAddr, Probe, bool),
        host: &mut dyn Host,
    ) -> Availability {
        let Self { connections: table, sessions, control_bytes, .. } = self;
        let hosted = Hosted { table, host, control_bytes };
        let said = sessions.availability(moment, (from.ip(), probe), &hosted);
        if said.outage().is_some() {
            // Expired edges lose their majority too, and only a handshake shows a console why.
            return if hosted.host.has_expired() { Availability::Open } else { said };
        }
        let mut waiting_list = self.shared.waiting_list();
        if let Availability::LinkBusy(_) = said {
            return waiting_list.put_off(moment.now, probe, self.shard);
        } else if probe.goes_first && said.queueing().is_none() {
            return said;
        }
        let is_outranked = waiting_list.ahead_of(moment.now, probe) >= sessions.free_places();
        let lacks_time = sessions.is_strained() || !is_fresh;
        let gap = if is_outranked || matches!(said, Availability::Full(_)) && !lacks_time {
            TURN
        } else if lacks_time || self.newcomers.is_full(probe.has_data) {
            self.newcomers.gap()
        } else {
            waiting_list.invite(moment.now, from, probe);
            return said;
        };
        waiting_list.turn_away(moment.now, probe, self.shard, gap)
    }

    fn take_pass(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) {
        // One that fails is answered as a probe, so it must be as long as that answer.
        let is_sized = (PROBE.len()..HANDSHAKE_BYTES).contains(&datagram.len());
        if self.passes.len() < MAX_PASSES && is_sized {
            self.passes.push((arrived, from, datagram.to_vec()));
        } else {
            self.shared.stats.dropped_datagrams.add(1);
        }
    }

    fn answer_pass(
        &mut self,
        moment: Moment<'_>,
        (from, datagram): (SocketAddr, &[u8]),
        blocks: &mut dyn Blocks,
        host: &mut dyn Host,
    ) {
        let Self { connections: table, sessions, control_bytes, .. } = self;
        let hosted = Hosted { table, host, control_bytes };
        match sessions.answer_pass(moment, (from.ip(), datagram), blocks, &hosted) {
            PassAnswer::Sealed { datagram, messages } => {
                self.endpoint.send_bare(from, datagram);
                host.observe_answer(from, &messages);
                *control_bytes += messages.len();
            }
            // A console that is looking for an edge shows its pass in place of a probe.
            PassAnswer::AsProbe => {
                let said = key_pass::probe_in_request(datagram).expect("it is a request");
                self.take_probe(from, Probe::from_bytes(said), true);
            }
            PassAnswer::None => {}
        }
    }

    /// Answers every console, since one that is ignored waits in silence. Returns false if its
    /// packet was no good.
    fn answer(
        &mut self,
        now: Time,
        incoming: Incoming,
        welcome: Welcome,
        host: &mut dyn Host,
    ) -> bool {
        // A refusal with a reason takes a whole handshake, so most are bare.
        let too_costly = match welcome {
            Welcome::Always => false,
            Welcome::IfRoom if self.sessions.is_strained() => true,
            Welcome::IfRoom => {
                self.sessions.would_refuse(now, incoming.remote_address())
                    && !self.refusals.try_spend(now, TURN, BURST)
            }
            Welcome::Never => true,
        };
        let is_busy = too_costly || self.handshakes >= MAX_HANDSHAKES;
        // A second try would have lost its mark.
        let is_trusted = welcome == Welcome::Always || incoming.remote_address_validated();
        if !is_busy && self.handshakes >= RETRY_PAST && !is_trusted {
            self.endpoint.retry(incoming);
        } else if is_busy || !self.sessions.afford_handshake(now, incoming.remote_address().ip()) {
            self.shared.stats.bare_refusals.add(1);
            self.endpoint.refuse(incoming);
        } else {
            let Some(connection) = self.endpoint.accept(now, incoming) else { return false };
            let address = connection.remote_address();
            let session_id = self.connections.insert(connection, welcome == Welcome::Always);
            host.observe(session_id, Activity::Opened(address));
            self.sessions.connect(now, session_id);
            self.handshakes += 1;
        }
        true
    }

    /// Passes a connection's messages to its session. Returns false if the connection is over.
    fn read(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        blocks: &mut dyn Blocks,
        host: &mut dyn Host,
    ) -> bool {
        let Self { connections: table, sessions, control_bytes, handshakes, .. } = self;
        let mut hosted = Hosted { table, host, control_bytes };
        while let Some(entry) = hosted.table.get_mut(session_id).filter(|entry| !entry.closing) {
            match entry.connection.poll() {
                None => return !entry.connection.is_over(),
                Some(ConnectionEvent::Connected) => {
                    *handshakes -= usize::from(std::mem::take(&mut entry.handshaking));
                }
                Some(ConnectionEvent::Readable) => {
                    let (mut messages, mut proper) = (Vec::new(), true);
                    let read = entry.connection.receive::<Request>(&mut |message| match message {
                        Message::Draft(frame) => messages.push(Message::Draft(frame)),
                        Message::Own(request) => messages.push(Message::Own(request)),
                        _ => proper = false,
                    });
                    if entry.connection.is_flooding(moment.now) {
                        (messages, proper) = (Vec::new(), false);
                    }
                    // It may be waiting for a packet that was lost, which only the acknowledgement
                    // of a later one can show before QUIC's timer does.
                    if messages.iter().any(|m| matches!(m, Message::Own(Request::Stalled(_)))) {
                        entry.connection.ping();
                    }
                    for message in messages {
                        hosted.host.observe(session_id, Activity::Received(&message));
                        sessions.hear(moment, session_id, message, blocks, &mut hosted);
                    }
                    if read.is_err() || !proper {
                        sessions.refuse(moment, session_id, Refusal::Misbehaved, &mut hosted);
                    }
                }
                Some(_) => break,
            }
        }
        false
    }

    fn close(&mut self, now: Time, session_id: SessionId, host: &mut dyn Host) {
        if let Some(entry) = self.connections.remove(session_id) {
            self.handshakes -= usize::from(entry.handshaking);
            self.sessions.disconnect(session_id);
            self.endpoint.close(now, entry.connection);
            if !entry.closing {
                host.observe(session_id, Activity::Closed);
            }
        }
    }
}

//! One QUIC endpoint: routes datagrams to their connections, and answers those that have none.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    ConnectError, ConnectionHandle, ConnectionId, DatagramEvent, EndpointConfig, EndpointEvent,
    Incoming, ServerConfig,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::time::Time;

use crate::clock::instant;
use crate::congestion::SideChannel;
use crate::connection_id::{CONSOLE_ID_LEN, FirstId, Mark, SERVER_ID_LEN, ShardIds};
use crate::direction::read_direction;
use crate::intake::{Delivery, Intake};
use crate::packet_number::Head;
use crate::{Availability, Connection, Probe, Transmit, config};

/// quinn takes ownership of each datagram, so they are cut from blocks of this size.
const ARENA_BYTES: usize = 16 << 10;
/// Answers to strangers that may wait to be sent.
const MAX_ANSWERS: usize = 4096;

/// A console's endpoint, or one shard of an edge's.
pub struct Endpoint {
    quic: quinn_proto::Endpoint,
    /// A console's settings, and the name in its edges' certificates.
    client: Option<(config::Client, String)>,
    side_channel: Arc<SideChannel>,
    rng: StdRng,
    is_swamped: bool,
    /// That of its last handshake with a mark.
    marked_id: Option<FirstId>,
    arena: BytesMut,
    buffer: Vec<u8>,
    /// Datagrams that belong to no open connection.
    queued: VecDeque<(SocketAddr, Vec<u8>)>,
}

/// What a datagram turned out to be.
#[expect(
    clippy::large_enum_variant,
    reason = "boxing the usual case would allocate for each packet"
)]
pub enum Arrival {
    /// A connection's. Pass it to [`Endpoint::deliver`].
    ForConnection(ConnectionHandle, Delivery),
    /// A console that wants to connect.
    Incoming(Box<Incoming>),
    /// A console that asks whether the edge is there. Pass it to [`Endpoint::answer_probe`].
    Probe(Probe),
    /// An edge's answer to a probe.
    ProbeAnswer(Availability),
    /// Nothing that any connection needs.
    Dropped,
}

impl Endpoint {
    /// A console's endpoint, for edges whose certificates have `server_name`. Connection IDs come
    /// from `seed`, so outside tests it must be unpredictable.
    pub fn console(tls: rustls::ClientConfig, server_name: &str, seed: [u8; 32]) -> Self {
        let side_channel = Arc::<SideChannel>::default();
        let client = Some((config::client(tls, side_channel.clone()), server_name.to_owned()));
        Self { client, ..Self::new(None, side_channel, (0, 1), seed) }
    }

    /// Shard `shard` of an edge's `shards`. The seed is as for [`Self::console`].
    pub fn edge(tls: rustls::ServerConfig, shard: usize, shards: usize, seed: [u8; 32]) -> Self {
        let side_channel = Arc::<SideChannel>::default();
        let server = config::server(tls, side_channel.clone());
        Self::new(Some(server), side_channel, (shard, shards), seed)
    }

    fn new(
        server: Option<ServerConfig>,
        side_channel: Arc<SideChannel>,
        (shard, shards): (usize, usize),
        seed: [u8; 32],
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let len = if server.is_some() { SERVER_ID_LEN } else { CONSOLE_ID_LEN };
        let ids = ShardIds { shard, shards, len, rng: StdRng::from_rng(&mut rng) };
        let mut config = EndpointConfig::default();
        config.cid_generator(move || Box::new(ids.clone())).rng_seed(Some(rng.random()));
        let quic = quinn_proto::Endpoint::new(config.into(), server.map(Arc::new), true, None);
        let (arena, buffer, queued) = Default::default();
        Self {
            quic,
            client: None,
            side_channel,
            rng,
            is_swamped: false,
            marked_id: None,
            arena,
            buffer,
            queued,
        }
    }

    /// Says whether an edge has too little time to read all that comes. A missing acknowledgement is
    /// then its own doing, so it repeats next to nothing, and its own ride with its next message.
    pub fn set_swamped(&mut self, is_swamped: bool) {
        self.is_swamped = is_swamped;
    }

    /// Starts a console's handshake.
    pub fn connect(&mut self, now: Time, edge: SocketAddr) -> Result<Connection, ConnectError> {
        self.connect_marked(now, edge, None)
    }

    /// The edge that a datagram sends the last marked handshake on to, if it does. That is told only once.
    pub fn take_direction(&mut self, datagram: &[u8]) -> Option<SocketAddr> {
        read_direction(datagram, self.marked_id.as_ref()?).inspect(|_| self.marked_id = None)
    }

    /// Starts a handshake that may have a mark.
    pub fn connect_marked(
        &mut self,
        now: Time,
        edge: SocketAddr,
        mark: Option<Mark>,
    ) -> Result<Connection, ConnectError> {
        let (client, name) = self.client.as_ref().ok_or(ConnectError::NoDefaultClientConfig)?;
        let intake = Box::new(Intake::new());
        let mut config = client.sharing(intake.key.clone());
        let mut first_id: FirstId = self.rng.random();
        if let Some(mark) = mark {
            first_id[..mark.len()].copy_from_slice(&mark);
            self.marked_id = Some(first_id);
        }
        let first_id = ConnectionId::new(&first_id);
        config.initial_dst_cid_provider(Arc::new(move || first_id));
        let (handle, quic) = self.quic.connect(instant(now), config, edge, name)?;
        Ok(Connection::new(handle, quic, Some(intake)))
    }

    /// Asks an edge whether it is there, without the cost of a handshake.
    pub fn probe(&mut self, edge: SocketAddr, probe: Probe) {
        self.send_bare(edge, probe.to_datagram());
    }

    /// Sends a datagram that belongs to no connection. The caller limits how many.
    pub fn send_bare(&mut self, to: SocketAddr, datagram: Vec<u8>) {
        self.queued.push_back((to, datagram));
    }

    /// Tells a console that the edge is there, and how it fares.
    pub fn answer_probe(&mut self, console: SocketAddr, availability: Availability) {
        if self.queued.len() < MAX_ANSWERS {
            self.queued.push_back((console, availability.to_answer()));
        }
    }

    /// Finds out what a datagram is. `arrived` may be earlier than times already passed in:
    /// acknowledgements then tell the peer how long it waited, which keeps that out of round trips.
    pub fn handle(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) -> Arrival {
        let at_edge = self.client.is_none();
        if at_edge && let Some(probe) = Probe::from_datagram(datagram) {
            return Arrival::Probe(probe);
        }
        if !at_edge && let Some(said) = Availability::from_answer(datagram) {
            return Arrival::ProbeAnswer(said);
        }
        match self.route(arrived, from, datagram) {
            Some(DatagramEvent::ConnectionEvent(to, event)) => {
                let (bytes, head) = (datagram.len(), Head::of(datagram));
                Arrival::ForConnection(to, Delivery { event, arrived, bytes, head })
            }
            Some(DatagramEvent::NewConnection(incoming)) => Arrival::Incoming(Box::new(incoming)),
            // A console sends no stateless resets. Each is nearly as large as the packet that drew
            // it, on a line that is narrow that way, and the edge would answer it with another.
            Some(DatagramEvent::Response(answer)) if at_edge => {
                self.answer(&answer);
                Arrival::Dropped
            }
            Some(DatagramEvent::Response(_)) | None => Arrival::Dropped,
        }
    }

    /// Gives a connection its datagram.
    pub fn deliver(&mut self, connection: &mut Connection, delivery: Delivery) {
        let Some(intake) = &mut connection.intake else { return self.read(connection, delivery) };
        let arrived = delivery.arrived;
        if let Some(delivery) = intake.push(delivery) {
            self.read(connection, delivery);
        }
        self.read_held(arrived, connection);
    }

    fn read_held(&mut self, now: Time, connection: &mut Connection) {
        while let Some(delivery) = connection.intake.as_mut().and_then(|it| it.pop(now)) {
            self.read(connection, delivery);
        }
    }

    fn read(&mut self, connection: &mut Connection, delivery: Delivery) {
        let Delivery { event, arrived, bytes, .. } = delivery;
        // Another connection's timer may have found a loss since the last packet.
        self.side_channel.take_outcome();
        self.side_channel.set_peers_hold(connection.peers_hold(arrived));
        connection.quic.handle_event(event);
        connection.note_packet(arrived, bytes, self.side_channel.take_outcome());
        if let Some(time) = self.side_channel.take_coast() {
            connection.coast(arrived, time);
        }
    }

    /// Takes a console's connection, unless its first packet is no good.
    pub fn accept(&mut self, now: Time, incoming: Incoming) -> Option<Connection> {
        self.buffer.clear();
        match self.quic.accept(incoming, instant(now), &mut self.buffer, None) {
            Ok((handle, quic)) => Some(Connection::new(handle, quic, None)),
            Err(error) => {
                error.response.inspect(|answer| self.answer(answer));
                None
            }
        }
    }

    /// Turns a console away without a handshake.
    pub fn refuse(&mut self, incoming: Incoming) {
        self.buffer.clear();
        let answer = self.quic.refuse(incoming, &mut self.buffer);
        self.answer(&answer);
    }

    /// Has a console prove its address before it costs a handshake (RFC 9000, section 8.1.2).
    pub fn retry(&mut self, incoming: Incoming) {
        self.buffer.clear();
        match self.quic.retry(incoming, &mut self.buffer) {
            Ok(answer) => self.answer(&answer),
            Err(already_retried) => self.refuse(already_retried.into_incoming()),
        }
    }

    /// Runs a connection's timers, and puts its next datagrams in `buffer`. Call it until it
    /// returns `None`.
    pub fn transmit(
        &mut self,
        now: Time,
        connection: &mut Connection,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if connection.intake.as_mut().is_some_and(|intake| intake.run_timer(now)) {
            self.read_held(now, connection);
        }
        self.side_channel.set_now(now, connection.ack_wait.allowance(now));
        self.side_channel.limit_window(connection.max_window);
        if !connection.has_bare_path()
            && connection.deadline.take_if(|deadline| *deadline <= now).is_some()
        {
            connection.dirty = true;
            connection.quic.handle_timeout(instant(now));
        }
        if !connection.dirty {
            // Asking quinn touches much memory, which a console that wakes for multicast has cold.
            return None;
        }
        while let Some(event) = connection.quic.poll_endpoint_events() {
            // The endpoint must keep the handle until the caller passes the connection to `close`.
            if !event.is_drained()
                && let Some(reply) = self.quic.handle_event(connection.handle, event)
            {
                connection.quic.handle_event(reply);
            }
        }
        connection.poll_transmit(now, &self.side_channel, self.is_swamped, buffer)
    }

    /// Tells the peer once that the connection is over, and forgets it.
    pub fn close(&mut self, now: Time, mut connection: Connection) {
        connection.quic.close(instant(now), 0u8.into(), Bytes::new());
        connection.dirty = true;
        let mut buffer = Vec::new();
        while let Some(sent) = self.transmit(now, &mut connection, &mut buffer) {
            let datagrams = buffer.chunks(sent.segment_size);
            self.queued.extend(datagrams.map(|datagram| (sent.to, datagram.to_vec())));
        }
        self.forget(connection);
    }

    /// Forgets a connection, and tells the peer nothing.
    pub fn forget(&mut self, connection: Connection) {
        self.quic.handle_event(connection.handle, EndpointEvent::drained());
    }

    /// Puts the next probe, answer to a stranger or close in `buffer`.
    pub fn poll_transmit(&mut self, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let (to, datagram) = self.queued.pop_front()?;
        Some(Transmit::single(to, &datagram, buffer))
    }

    fn route(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) -> Option<DatagramEvent> {
        if self.arena.capacity() < datagram.len() {
            self.arena.reserve(ARENA_BYTES);
        }
        self.arena.extend_from_slice(datagram);
        self.buffer.clear();
        self.quic.handle(instant(arrived), from, None, None, self.arena.split(), &mut self.buffer)
    }

    fn answer(&mut self, answer: &quinn_proto::Transmit) {
        if self.queued.len() < MAX_ANSWERS {
            self.queued.push_back((answer.destination, self.buffer[..answer.size].to_vec()));
        }
    }
}

//! One QUIC endpoint: sorts datagrams to their links, and sends what the links have to send.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    ClientConfig, ConnectError, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint,
    EndpointConfig, EndpointEvent, Incoming, ServerConfig, Transmit,
};

use crate::config::ShardIds;
use crate::{Link, Wire};

/// Datagrams in one batched send, which must stay under 64 KiB.
const BATCH: usize = 44;
/// quinn takes ownership of each datagram, so they are cut from blocks of this size.
const ARENA_BYTES: usize = 16 << 10;
/// Asks whether an edge is there. It is shaped like a long header of a reserved version (RFC 9000,
/// section 15), and the answer is no longer, so it can't amplify an attack.
const KNOCK: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0tidecast/1?";
const KNOCK_ANSWER: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0tidecast/1!";
/// Answers to strangers that may wait for the socket.
const MAX_ANSWERS: usize = 1024;

/// A console's endpoint, or one shard of an edge's.
pub struct Port {
    endpoint: Endpoint,
    at_edge: bool,
    arena: BytesMut,
    buffer: Vec<u8>,
    answers: Vec<(SocketAddr, Vec<u8>)>,
}

/// What a datagram turned out to be.
#[expect(
    clippy::large_enum_variant,
    reason = "boxing the usual case would allocate for each packet"
)]
pub enum Arrival {
    /// A link's. Pass it to [`Port::deliver`].
    ForLink(ConnectionHandle, ConnectionEvent),
    /// A console that wants to connect.
    Caller(Box<Incoming>),
    /// A knock, which has been answered, or the answer to one.
    Knock,
    /// Nothing that any link needs.
    Dropped,
}

impl Port {
    /// A console's port.
    pub fn console() -> Self {
        Self::new(None, 0, 1, 4)
    }

    /// Shard `shard` of an edge's `shards`.
    pub fn edge(config: Arc<ServerConfig>, shard: usize, shards: usize) -> Self {
        Self::new(Some(config), shard, shards, 8)
    }

    fn new(server: Option<Arc<ServerConfig>>, shard: usize, shards: usize, len: usize) -> Self {
        let mut config = EndpointConfig::default();
        config.cid_generator(move || Box::new(ShardIds { shard, shards, len }));
        let at_edge = server.is_some();
        let endpoint = Endpoint::new(Arc::new(config), server, true, None);
        Self { endpoint, at_edge, arena: BytesMut::new(), buffer: Vec::new(), answers: Vec::new() }
    }

    /// Starts a handshake.
    pub fn connect(
        &mut self,
        now: Instant,
        config: &ClientConfig,
        (edge, server_name): (SocketAddr, &str),
    ) -> Result<Link, ConnectError> {
        let (handle, connection) = self.endpoint.connect(now, config.clone(), edge, server_name)?;
        Ok(Link::new(handle, connection))
    }

    /// Asks an edge whether it is there.
    pub fn knock(edge: SocketAddr, socket: &mut impl Wire) {
        socket.send(edge, KNOCK, KNOCK.len());
    }

    /// Finds out what a datagram is.
    pub fn sort(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) -> Arrival {
        if datagram == if self.at_edge { KNOCK } else { KNOCK_ANSWER } {
            if self.at_edge && self.answers.len() < MAX_ANSWERS {
                self.answers.push((from, KNOCK_ANSWER.to_vec()));
            }
            return Arrival::Knock;
        }
        if self.arena.capacity() < datagram.len() {
            self.arena.reserve(ARENA_BYTES);
        }
        self.arena.extend_from_slice(datagram);
        self.buffer.clear();
        match self.endpoint.handle(now, from, None, None, self.arena.split(), &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => Arrival::ForLink(handle, event),
            Some(DatagramEvent::NewConnection(incoming)) => Arrival::Caller(Box::new(incoming)),
            Some(DatagramEvent::Response(answer)) => {
                self.answer(&answer);
                Arrival::Dropped
            }
            None => Arrival::Dropped,
        }
    }

    /// Gives a link its datagram.
    pub fn deliver(link: &mut Link, event: ConnectionEvent) {
        link.stirred = true;
        link.connection.handle_event(event);
    }

    /// Takes a caller's connection, unless its first packet is no good.
    pub fn accept(&mut self, now: Instant, caller: Incoming) -> Option<Link> {
        self.buffer.clear();
        match self.endpoint.accept(caller, now, &mut self.buffer, None) {
            Ok((handle, connection)) => Some(Link::new(handle, connection)),
            Err(error) => {
                error.response.inspect(|answer| self.answer(answer));
                None
            }
        }
    }

    /// Turns a caller away without a handshake.
    pub fn refuse(&mut self, caller: Incoming) {
        self.buffer.clear();
        let answer = self.endpoint.refuse(caller, &mut self.buffer);
        self.answer(&answer);
    }

    /// Has a caller prove its address before it costs a handshake.
    pub fn challenge(&mut self, caller: Incoming) {
        self.buffer.clear();
        match self.endpoint.retry(caller, &mut self.buffer) {
            Ok(answer) => self.answer(&answer),
            Err(already_challenged) => self.refuse(already_challenged.into_incoming()),
        }
    }

    /// Runs a link's timers and sends what it has to send. Returns false if its peer has stopped
    /// reading, and the link should be closed.
    pub fn transmit(&mut self, now: Instant, link: &mut Link, socket: &mut impl Wire) -> bool {
        if link.deadline().is_some_and(|deadline| deadline <= now) {
            link.connection.handle_timeout(now);
        } else if !link.stirred {
            // Asking quinn touches much memory, which a console that wakes for multicast has cold.
            return true;
        }
        while let Some(event) = link.connection.poll_endpoint_events() {
            // The endpoint must keep the handle until the caller drops the link with `close`.
            if !event.is_drained()
                && let Some(reply) = self.endpoint.handle_event(link.handle, event)
            {
                link.connection.handle_event(reply);
            }
        }
        let reading = link.write();
        link.last_flight.repeat_if_wanted(now, socket);
        loop {
            self.buffer.clear();
            let Some(sent) = link.connection.poll_transmit(now, BATCH, &mut self.buffer) else {
                (link.stirred, link.deadline) = (false, link.connection.poll_timeout());
                return reading;
            };
            let (packets, each) =
                (&self.buffer[..sent.size], sent.segment_size.unwrap_or(sent.size));
            link.last_flight.note_sent(now, sent.destination, &packets[..each]);
            socket.send(sent.destination, packets, each);
        }
    }

    /// Tells the peer once that the link is over, and forgets it.
    pub fn close(&mut self, now: Instant, mut link: Link, socket: &mut impl Wire) {
        link.connection.close(now, 0u8.into(), Bytes::new());
        link.stirred = true;
        self.transmit(now, &mut link, socket);
        self.endpoint.handle_event(link.handle, EndpointEvent::drained());
    }

    /// Sends the answers to datagrams that belonged to no link.
    pub fn send_answers(&mut self, socket: &mut impl Wire) {
        for (to, answer) in self.answers.drain(..) {
            socket.send(to, &answer, answer.len());
        }
    }

    fn answer(&mut self, answer: &Transmit) {
        if self.answers.len() < MAX_ANSWERS {
            self.answers.push((answer.destination, self.buffer[..answer.size].to_vec()));
        }
    }
}

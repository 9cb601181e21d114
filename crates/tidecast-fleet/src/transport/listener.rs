//! Accepting connections, and checking who may do what on them.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use quinn::{Connecting, Connection, RecvStream, SendStream};
use tidecast_trust::{Certificate, Role};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::FleetTime;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::certificates;
use super::datagram::{Datagram, StalenessFilter};
use super::mesh::Mesh;
use super::quic::{HANDSHAKE_TIMEOUT, Kind};
use super::service::Service;
use crate::clock::Era;
use crate::node::Message;
use crate::{codec, rpc};

/// Connections and handshakes at once. A fleet needs two or three for each edge.
const MAX_CONNECTIONS: usize = 2048;
/// Datagrams that may wait for the application. Later ones are dropped.
const DATAGRAM_QUEUE: usize = 1024;
/// Streams that may wait to be served. Later ones wait in QUIC, which holds their openers back.
const STREAM_QUEUE: usize = 256;

/// The largest message has the largest entry.
const MAX_NODE_MESSAGE: usize = tidecast_archive::MAX_OBJECT + rpc::MAX_MESSAGE;
/// The bytes that open a bulk stream.
const MAX_SERVICE_NAME: usize = 64;

/// What other edges and the operator send to this edge.
#[derive(Debug)]
pub struct Inbox {
    /// What other edges broadcast. Datagrams that were held up on the way are dropped.
    pub datagrams: mpsc::Receiver<(EdgeId, Bytes)>,
    /// Streams that were opened to this edge, and by whom. No edge can open [`Service::Admin`].
    pub streams: mpsc::Receiver<(Certificate, Service, SendStream, RecvStream)>,
}

/// Something for the node, from the edge that the certificate names.
pub struct Arrival {
    pub from: EdgeId,
    /// Where it called from, which is where it listens.
    pub address: SocketAddr,
    pub incoming: Incoming,
}

pub enum Incoming {
    Message(Box<Message>),
    /// The fleet time in a datagram.
    Clock(Option<(Era, FleetTime)>),
}

struct Listener {
    mesh: Arc<Mesh>,
    arrivals: mpsc::Sender<Arrival>,
    datagrams: mpsc::Sender<(EdgeId, Bytes)>,
    streams: mpsc::Sender<(Certificate, Service, SendStream, RecvStream)>,
}

/// Accepts connections until the mesh is closed.
pub fn listen(mesh: Arc<Mesh>) -> (mpsc::Receiver<Arrival>, Inbox) {
    let (arrivals, for_node) = mpsc::channel(DATAGRAM_QUEUE);
    let (datagrams, incoming_datagrams) = mpsc::channel(DATAGRAM_QUEUE);
    let (streams, incoming_streams) = mpsc::channel(STREAM_QUEUE);
    tokio::spawn(Arc::new(Listener { mesh, arrivals, datagrams, streams }).accept());
    (for_node, Inbox { datagrams: incoming_datagrams, streams: incoming_streams })
}

impl Listener {
    async fn accept(self: Arc<Self>) {
        while let Some(incoming) = self.mesh.listening.accept().await {
            if incoming.may_retry() {
                // After a pause, the socket is full of dials that were given up. This spares their handshakes.
                incoming.retry().ok();
            } else if self.mesh.listening.open_connections() >= MAX_CONNECTIONS {
                incoming.refuse();
            } else if Kind::of(&incoming) == Kind::Control {
                tokio::spawn(self.clone().serve_control(incoming));
            } else {
                self.mesh.application.spawn(self.clone().serve_bulk(incoming));
            }
        }
    }

    async fn serve_control(self: Arc<Self>, incoming: quinn::Incoming) -> Option<()> {
        let (connection, caller) = self.handshake(incoming.accept().ok()?).await?;
        let Role::Edge(from) = caller.role()? else { return None };
        let mut shut_out = pin!(self.mesh.gatekeeper.guard(&connection, &caller));
        let mut staleness = StalenessFilter::default();
        let caller_at = || (from, connection.remote_address());
        self.mesh.note_caller(from);
        loop {
            tokio::select! {
                () = &mut shut_out => return None,
                datagram = connection.read_datagram() => self.deliver(caller_at(), datagram.ok()?, &mut staleness),
                stream = connection.accept_uni() => drop(tokio::spawn(self.clone().read(caller_at(), stream.ok()?))),
                stream = connection.accept_bi() => {
                    tokio::spawn(certificates::answer(self.mesh.clone(), from, stream.ok()?));
                }
            }
        }
    }

    async fn read(
        self: Arc<Self>,
        (from, address): (EdgeId, SocketAddr),
        mut stream: RecvStream,
    ) -> Option<()> {
        let message = codec::decode(&stream.read_to_end(MAX_NODE_MESSAGE).await.ok()?);
        if let Err(error) = &message {
            tracing::debug!(%from, %error, "dropped a message");
            if error.lacks_a_field() {
                self.mesh.too_old.note(from, tidecast_net::now());
            }
        }
        let incoming = Incoming::Message(message.ok()?);
        self.arrivals.send(Arrival { from, address, incoming }).await.ok()
    }

    fn deliver(
        &self,
        (from, address): (EdgeId, SocketAddr),
        bytes: Bytes,
        staleness: &mut StalenessFilter,
    ) {
        let now = tidecast_net::now();
        if let Some(datagram) = Datagram::decode(bytes)
            && staleness.admits(datagram.sent, now)
            && self.mesh.includes(from)
        {
            self.mesh.clocks.wall.hear(from, datagram.wall, now);
            let incoming = Incoming::Clock(datagram.fleet);
            self.arrivals.try_send(Arrival { from, address, incoming }).ok();
            if !datagram.payload.is_empty() {
                self.datagrams.try_send((from, datagram.payload)).ok();
            }
        }
    }

    async fn serve_bulk(self: Arc<Self>, incoming: quinn::Incoming) -> Option<()> {
        let (connection, caller) =
            self.handshake(incoming.accept_with(self.mesh.bulk_server.clone()).ok()?).await?;
        let mut shut_out = pin!(self.mesh.gatekeeper.guard(&connection, &caller));
        loop {
            let (send, receive) = tokio::select! {
                () = &mut shut_out => return None,
                stream = connection.accept_bi() => stream.ok()?,
            };
            tokio::spawn(self.clone().hand_over(caller.clone(), send, receive));
        }
    }

    async fn hand_over(
        self: Arc<Self>,
        caller: Certificate,
        send: SendStream,
        mut receive: RecvStream,
    ) -> Option<()> {
        let service = rpc::receive_within(&mut receive, MAX_SERVICE_NAME).await.ok()?;
        if let Role::Edge(edge) = caller.role()?
            && (service == Service::Admin || !self.mesh.includes(edge))
        {
            tracing::warn!(%edge, ?service, "turned away a stream that this edge may not open");
            return None;
        }
        self.streams.send((caller, service, send, receive)).await.ok()
    }

    async fn handshake(&self, connecting: Connecting) -> Option<(Connection, Certificate)> {
        let from = connecting.remote_address();
        let connection = (timeout(HANDSHAKE_TIMEOUT, connecting).await.ok()?)
            .inspect_err(|error| tracing::debug!(%from, %error, "a handshake failed"))
            .ok()?;
        let caller = (self.mesh.gatekeeper.admit(&connection))
            .inspect_err(|error| tracing::debug!(%from, %error, "turned a caller away"))
            .ok()?;
        Some((connection, caller))
    }
}

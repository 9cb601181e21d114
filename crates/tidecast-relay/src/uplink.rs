//! A relay's one connection to the fleet: reports go up it, and leases and titles come down.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidecast_console::{ConsoleProfile, EdgeAddress, Refusal};
use tidecast_edge::Stats;
use tidecast_net::{Network, Socket, Sockets, now};
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_sender::CurrentLease;
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::message::{Message, Notice, Request};
use tidecast_wire::relay::{ListedTitle, RELAY_REPORTS, RelayNotice, RelayRequest, RelayState};
use tidecast_wire::time::Time;

use crate::caches::Caches;
use crate::stock::Stock;

/// How long an edge may leave a report unanswered. A relay learns each key 4 s before it is needed.
const PATIENCE: Duration = Duration::from_millis(1200);
/// The longest pause after an edge has failed it, and after every edge has.
const PAUSE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
/// How often it looks for news to report, and for an answer that is late.
const WATCH: Duration = Duration::from_millis(125);

pub(crate) struct Uplink {
    pub profile: ConsoleProfile,
    pub network: Network,
    pub credential: String,
    pub stock: Arc<Stock>,
    pub stats: Arc<Stats>,
    pub lease: CurrentLease,
    pub caches: Arc<Caches>,
    pub prefers_https: bool,
}

/// One connection.
struct Stay {
    endpoint: Endpoint,
    connection: Connection,
    socket: Socket,
    /// The fleet's edges, once this one has given a lease.
    edges: Option<Vec<SocketAddr>>,
    /// The titles that this edge has listed.
    titles: Vec<ListedTitle>,
    /// When the oldest report that has no answer was sent.
    unanswered: Option<Time>,
}

impl Uplink {
    /// Stays with each edge for as long as that answers. It begins with those that it had `learned`.
    pub fn run(
        self,
        sockets: &dyn Sockets,
        mut learned: Vec<SocketAddr>,
        stop: &AtomicBool,
    ) -> io::Result<()> {
        let (mut left, mut last_complaint) = (None, String::new());
        while !stop.load(Relaxed) {
            // A slow name server must not cost it its lease, so names wait until the learned edges have failed.
            let named = self.profile.edges.iter().filter(|_| left.is_none()).flat_map(addresses);
            let mut edges: Vec<_> = named.chain(learned.clone()).collect();
            edges.sort();
            edges.dedup();
            edges.shuffle(&mut rand::rng());
            // An edge names the others in the family that reached it, and the other may lead nowhere.
            edges.sort_by_key(|edge| (!learned.contains(edge), left == Some(*edge)));
            let (mut was_served, mut causes) = (false, Vec::new());
            let has_tried_all = left.take().is_none();
            for edge in edges {
                let cause = self.dial(sockets, edge).and_then(|mut stay| {
                    let ended = self.stay(&mut stay, stop);
                    if let Some(edges) = stay.close() {
                        (learned, was_served) = (edges, true);
                    }
                    ended
                });
                let Err(cause) = cause else { return Ok(()) };
                tracing::debug!(%edge, %cause, "leaving an edge");
                causes.push(cause.to_string());
                sleep(PAUSE.0.mul_f32(rand::random()));
                if was_served {
                    left = Some(edge);
                    break;
                }
            }
            if !was_served && !has_tried_all {
                continue;
            }
            causes.sort();
            causes.dedup();
            let complaint = if was_served {
                String::new()
            } else {
                format!("no edge gives this relay a lease: {causes:?}")
            };
            if !was_served {
                if complaint != last_complaint {
                    tracing::warn!("{complaint}");
                }
                sleep(PAUSE.1.mul_f32(rand::random()));
            }
            last_complaint = complaint;
        }
        Ok(())
    }

    fn dial(&self, sockets: &dyn Sockets, edge: SocketAddr) -> io::Result<Stay> {
        let socket = sockets.console(&self.network, edge)?;
        let mut endpoint = Endpoint::console(self.profile.tls(), FLEET_SERVER_NAME, rand::random());
        let connection = endpoint.connect(now(), edge).map_err(io::Error::other)?;
        let mut stay = Stay {
            endpoint,
            connection,
            socket,
            edges: None,
            titles: Vec::new(),
            unanswered: None,
        };
        stay.send(RelayRequest::Hello(self.credential.clone()));
        Ok(stay)
    }

    /// Returns an error when the edge fails it.
    fn stay(&self, stay: &mut Stay, stop: &AtomicBool) -> io::Result<()> {
        let (mut next_report, mut counted) = (now(), (now(), self.stats.unicast_bytes.get()));
        let mut served = Default::default();
        while !stop.load(Relaxed) {
            self.read(stay)?;
            let sent = now();
            if stay.unanswered.is_some_and(|since| sent - since > PATIENCE) {
                return Err(io::Error::other("it does not answer"));
            }
            // Consoles load the edges until those know that it can serve, so that is told early.
            let state = self.stock.state();
            let serves = (state.titles.clone(), state.filling.clone());
            if sent >= next_report || serves != served && sent + RELAY_REPORTS / 2 >= next_report {
                served = serves;
                let (then, bytes) =
                    std::mem::replace(&mut counted, (sent, self.stats.unicast_bytes.get()));
                let seconds = (sent - then).max(RELAY_REPORTS / 2).as_secs_f64();
                let state = RelayState {
                    consoles: self.stats.connections.get() as u32,
                    sent_bps: (8.0 * (counted.1 - bytes) as f64 / seconds) as u64,
                    prefers_https: self.prefers_https,
                    ..state
                };
                stay.send(RelayRequest::Report { sent, state, caches: self.caches.report(sent) });
                (next_report, stay.unanswered) =
                    (sent + RELAY_REPORTS, stay.unanswered.or(Some(sent)));
            }
            stay.exchange(next_report.min(sent + WATCH))?;
        }
        Ok(())
    }

    fn read(&self, stay: &mut Stay) -> io::Result<()> {
        let mut notices = Vec::new();
        while let Some(event) = stay.connection.poll() {
            let mut keep = |message: Message<'_, Notice>| {
                if let Message::Own(notice) = message {
                    notices.push(notice);
                }
            };
            match event {
                ConnectionEvent::Connected => {}
                ConnectionEvent::Readable => {
                    stay.connection.receive(&mut keep).map_err(io::Error::other)?
                }
                ConnectionEvent::Untrusted(why) => {
                    return Err(io::Error::other(format!(
                        "it is not of the profile's fleet: {why}"
                    )));
                }
                ConnectionEvent::Incompatible => {
                    return Err(io::Error::other("it runs another major version"));
                }
                _ => return Err(io::Error::other("it has closed the connection")),
            }
        }
        for notice in notices {
            match notice {
                Notice::Relay(RelayNotice::Titles(titles)) => stay.titles = titles,
                Notice::Relay(RelayNotice::Lease(lease)) => {
                    stay.unanswered = None;
                    if stay.edges.replace(lease.edges.clone()).is_none() {
                        tracing::info!(edge = %stay.connection.remote_address(), "reporting to an edge");
                    }
                    self.stock.list(stay.titles.clone(), &lease.demand.iter().copied().collect());
                    self.lease.set(*lease);
                }
                Notice::Refused { reason: Refusal::BadToken, .. } => {
                    return Err(io::Error::other("the fleet's map does not list this relay's key"));
                }
                Notice::Refused { reason, .. } => return Err(io::Error::other(reason)),
                _ => {}
            }
        }
        Ok(())
    }
}

impl Stay {
    fn send(&mut self, request: RelayRequest) {
        self.connection.send(&Message::Own(Request::Relay(request)));
    }

    /// Sends what is due, and waits for datagrams until `deadline` at most.
    fn exchange(&mut self, deadline: Time) -> io::Result<()> {
        let (Self { endpoint, connection, socket, .. }, buffer) = (self, &mut Vec::new());
        while let Some(transmit) = endpoint.transmit(now(), connection, buffer) {
            socket.send(transmit.to, buffer, transmit.segment_size);
        }
        socket.receive(
            connection.deadline().map_or(deadline, |it| it.min(deadline)),
            &mut |datagram| {
                if let Arrival::ForConnection(_, delivery) =
                    endpoint.handle(datagram.arrived, datagram.from, datagram.bytes)
                {
                    endpoint.deliver(connection, delivery);
                }
            },
        )
    }

    /// Returns the fleet's edges, if this one gave a lease.
    fn close(self) -> Option<Vec<SocketAddr>> {
        let (Self { mut endpoint, connection, mut socket, edges, .. }, buffer) =
            (self, &mut Vec::new());
        endpoint.close(now(), connection);
        while let Some(transmit) = endpoint.poll_transmit(buffer) {
            socket.send(transmit.to, buffer, transmit.segment_size);
        }
        socket.flush();
        edges
    }
}

fn addresses(edge: &EdgeAddress) -> Vec<SocketAddr> {
    match edge {
        EdgeAddress::Ip(address) => vec![*address],
        EdgeAddress::Name(host, port) => {
            (host.as_str(), *port).to_socket_addrs().map(Vec::from_iter).unwrap_or_default()
        }
    }
}

//! A relay's connection to the fleet: reports go up it, and leases and titles come down.
//!
//! If its edge is late, it dials another and keeps waiting for both. Whichever gives a lease first
//! is its edge. In a fleet where all are late, giving up each in turn would bring no lease at all.

use std::collections::{BTreeSet, VecDeque};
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
use tidecast_wire::relay::{
    ListedTitle, RELAY_REPORTS, RelayKey, RelayNotice, RelayRequest, RelayState,
};
use tidecast_wire::time::Time;

use crate::caches::Caches;
use crate::stock::Stock;

/// How long an edge may leave a report unanswered before another is dialled. A relay learns each key 4 s before it
/// is needed.
const PATIENCE: Duration = Duration::from_millis(1200);
/// It is given up after this long.
const HOPELESS: Duration = Duration::from_secs(6);
/// The longest pause after an edge has failed it, and after every edge has.
const PAUSE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
/// How often it looks for news to report, and for an answer that is late. The second is while it waits for several.
const WATCH: (Duration, Duration) = (Duration::from_millis(125), Duration::from_millis(10));
const NO_ANSWER: &str = "it does not answer";

pub(crate) struct Uplink {
    pub profile: ConsoleProfile,
    pub network: Network,
    pub key: RelayKey,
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
    has_served: bool,
    /// The titles that this edge has listed.
    titles: Vec<ListedTitle>,
    /// When the oldest report that has no answer was sent.
    unanswered: Option<Time>,
    next_report: Time,
    /// When it last reported, how many bytes the relay had sent by then, and which titles it had and was filling.
    counted: (Time, u64),
    serves: (Vec<u32>, Vec<u32>),
}

/// The way round the fleet, since the last lease.
#[derive(Default)]
struct Search {
    /// The fleet's edges, as that lease named them, and the edge that gave it.
    learned: Vec<SocketAddr>,
    last_edge: Option<SocketAddr>,
    untried: VecDeque<SocketAddr>,
    /// Whether this round has the profile's edges too.
    is_whole: bool,
    next_dial: Time,
    causes: BTreeSet<String>,
    /// Those that it last warned of.
    warned: BTreeSet<String>,
}

impl Uplink {
    /// Stays with each edge for as long as that answers first. It begins with those that it had `learned`.
    pub fn run(
        self,
        sockets: &dyn Sockets,
        learned: Vec<SocketAddr>,
        stop: &AtomicBool,
    ) -> io::Result<()> {
        let (mut search, mut stays) = (Search { learned, ..Search::default() }, Vec::new());
        while !stop.load(Relaxed) {
            let is_late = |stay: &Stay| stay.waited() > PATIENCE;
            if stays.iter().all(is_late)
                && let Some(edge) = search.next_edge(&self.profile, !stays.is_empty())
            {
                match self.dial(sockets, edge) {
                    Ok(stay) => stays.push(stay),
                    Err(cause) => search.note_failure(edge, &cause),
                }
            }
            if stays.is_empty() {
                sleep(WATCH.1);
            }
            let watch = if stays.len() > 1 { WATCH.1 } else { WATCH.0 };
            for at in (0..stays.len()).rev() {
                let edge = stays[at].connection.remote_address();
                match self.attend(&mut stays[at], watch) {
                    Ok(None) => {}
                    Ok(Some(learned)) => {
                        search = Search { learned, last_edge: Some(edge), ..Search::default() };
                        let served = stays.swap_remove(at);
                        std::mem::replace(&mut stays, vec![served])
                            .into_iter()
                            .for_each(Stay::close);
                        break;
                    }
                    Err(cause) => {
                        search.note_failure(edge, &cause);
                        stays.remove(at).close();
                    }
                }
            }
        }
        stays.into_iter().for_each(Stay::close);
        Ok(())
    }

    fn dial(&self, sockets: &dyn Sockets, edge: SocketAddr) -> io::Result<Stay> {
        let socket = sockets.console(&self.network, edge)?;
        let mut endpoint = Endpoint::console(self.profile.tls(), FLEET_SERVER_NAME, rand::random());
        let connection = endpoint.connect_marked(now(), edge, Some(self.key.mark()));
        let connection = connection.map_err(io::Error::other)?;
        let mut stay = Stay {
            endpoint,
            connection,
            socket,
            has_served: false,
            titles: Vec::new(),
            unanswered: None,
            next_report: now(),
            counted: (now(), self.stats.unicast_bytes.get()),
            serves: Default::default(),
        };
        stay.send(RelayRequest::Hello(self.credential.clone()));
        Ok(stay)
    }

    /// Reports if that is due, and waits up to `watch` for news. Returns the fleet's edges if a lease has come, and an
    /// error when the edge has failed it.
    fn attend(&self, stay: &mut Stay, watch: Duration) -> io::Result<Option<Vec<SocketAddr>>> {
        let (sent, state) = (now(), self.stock.state());
        // Consoles load the edges until those know that it can serve, so that is told early.
        let serves = (state.titles.clone(), state.filling.clone());
        let early = if serves == stay.serves { Duration::ZERO } else { RELAY_REPORTS / 2 };
        if sent + early >= stay.next_report {
            let (then, bytes) =
                std::mem::replace(&mut stay.counted, (sent, self.stats.unicast_bytes.get()));
            let seconds = (sent - then).max(RELAY_REPORTS / 2).as_secs_f64();
            let state = RelayState {
                consoles: self.stats.connections.get() as u32,
                sent_bps: (8.0 * (stay.counted.1 - bytes) as f64 / seconds) as u64,
                prefers_https: self.prefers_https,
                ..state
            };
            stay.send(RelayRequest::Report { sent, state, caches: self.caches.report(sent) });
            (stay.next_report, stay.serves) = (sent + RELAY_REPORTS, serves);
            stay.unanswered.get_or_insert(sent);
        }
        stay.exchange(stay.next_report.min(sent + watch))?;
        let edges = self.read(stay)?;
        match stay.waited() > HOPELESS {
            true => Err(io::Error::other(NO_ANSWER)),
            false => Ok(edges),
        }
    }

    fn read(&self, stay: &mut Stay) -> io::Result<Option<Vec<SocketAddr>>> {
        let (mut notices, mut edges) = (Vec::new(), None);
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
                    (stay.unanswered, edges) = (None, Some(lease.edges.clone()));
                    if !std::mem::replace(&mut stay.has_served, true) {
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
        Ok(edges)
    }
}

impl Search {
    /// The edge to dial now, if it is time to. `has_late_edge` is whether the last one is still awaited.
    fn next_edge(&mut self, profile: &ConsoleProfile, has_late_edge: bool) -> Option<SocketAddr> {
        if now() < self.next_dial {
            return None;
        }
        if self.untried.is_empty() && std::mem::take(&mut self.is_whole) {
            self.causes.extend(has_late_edge.then(|| NO_ANSWER.to_owned()));
            let causes = std::mem::take(&mut self.causes);
            if causes != self.warned {
                tracing::warn!("no edge gives this relay a lease: {:?}", Vec::from_iter(&causes));
            }
            (self.warned, self.next_dial) = (causes, now() + PAUSE.1.mul_f32(rand::random()));
            return None;
        }
        if self.untried.is_empty() {
            // A slow name server must not cost it its lease, so names wait until the learned edges have failed.
            let left = self.last_edge.take();
            self.is_whole = left.is_none();
            let named = profile.edges.iter().filter(|_| self.is_whole).flat_map(addresses);
            let mut edges = Vec::from_iter(BTreeSet::from_iter(named.chain(self.learned.clone())));
            edges.shuffle(&mut rand::rng());
            // An edge names the others in the family that reached it, and the other may lead nowhere.
            edges.sort_by_key(|edge| (!self.learned.contains(edge), left == Some(*edge)));
            self.untried = edges.into();
        }
        self.untried.pop_front()
    }

    fn note_failure(&mut self, edge: SocketAddr, cause: &io::Error) {
        tracing::debug!(%edge, %cause, "leaving an edge");
        self.causes.insert(cause.to_string());
        self.next_dial = self.next_dial.max(now() + PAUSE.0.mul_f32(rand::random()));
    }
}

impl Stay {
    /// How long its edge has owed an answer.
    fn waited(&self) -> Duration {
        self.unanswered.map_or(Duration::ZERO, |since| now() - since)
    }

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

    fn close(self) {
        let (Self { mut endpoint, connection, mut socket, .. }, buffer) = (self, &mut Vec::new());
        endpoint.close(now(), connection);
        while let Some(transmit) = endpoint.poll_transmit(buffer) {
            socket.send(transmit.to, buffer, transmit.segment_size);
        }
        socket.flush();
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

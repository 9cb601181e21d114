//! A real QUIC connection on a virtual clock, with chosen packets lost.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{DatagramEvent, ServerConfig};
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Addition, Message, Notice, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;
use tidecast_wire::varint::WireError;

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 4433);
const COMPLAINT: Request = Request::Stalled(Duration::from_secs(6));

fn busy() -> Notice {
    Notice::Refused { reason: Refusal::Busy, retry_after: Duration::ZERO, edges: Vec::new() }
}

struct Flight(Vec<Vec<u8>>);

struct End {
    endpoint: Endpoint,
    connection: Option<Connection>,
}

impl End {
    fn tell(&mut self, own: impl Addition) {
        self.connection.as_mut().unwrap().send(&Message::Own(own));
    }

    fn send(&mut self, now: Time) -> Flight {
        let (mut flight, mut buffer) = (Flight(Vec::new()), Vec::new());
        while let Some(sent) =
            self.endpoint.transmit(now, self.connection.as_mut().unwrap(), &mut buffer)
        {
            flight.0.extend(buffer.chunks(sent.segment_size).map(Vec::from));
        }
        flight
    }

    fn take<Own: Addition>(&mut self, now: Time, flight: Flight) -> Result<Vec<Own>, WireError> {
        for datagram in flight.0 {
            match self.endpoint.handle(now, ADDRESS, &datagram) {
                Arrival::Incoming(incoming) => {
                    self.connection = self.endpoint.accept(now, *incoming)
                }
                Arrival::ForConnection(_, event) => {
                    self.endpoint.deliver(self.connection.as_mut().unwrap(), event)
                }
                Arrival::Probe { .. } | Arrival::Dropped => {}
            }
        }
        let (connection, mut heard) = (self.connection.as_mut().unwrap(), Vec::new());
        while let Some(event) = connection.poll() {
            if matches!(event, ConnectionEvent::Readable) {
                let mut keep = |message: Message<'_, Own>| {
                    if let Message::Own(own) = message {
                        heard.push(own);
                    }
                };
                connection.receive(&mut keep)?;
            }
        }
        Ok(heard)
    }
}

/// A console that has begun its handshake, and its edge's TLS.
fn dialled() -> (End, rustls::ServerConfig) {
    let dir = tempfile::tempdir().unwrap();
    let edge = EdgeSpec {
        console_address: ADDRESS,
        peer_address: SocketAddr::new(ADDRESS.ip(), 4434),
        metrics_listen: None,
    };
    let provider = Provider {
        slowest_line_bps: 1_000_000,
        fastest_line_bps: 1_000_000,
        backbone_bps: 10_000_000,
        narrowest_link_bps: 10_000_000,
    };
    let spec = FleetSpec { edges: vec![edge], network: Default::default(), provider };
    let fleet = FleetDir::create(dir.path().join("fleet"), &spec).unwrap();
    let tls = EdgeConfig::load(fleet.edge_config_path(EdgeId(0))).unwrap().console_tls().unwrap();
    let mut endpoint = Endpoint::console(fleet.console_profile().tls(), FLEET_SERVER_NAME, [2; 32]);
    let connection = endpoint.connect(Time::default(), ADDRESS).ok();
    (End { endpoint, connection }, tls)
}

/// A console that has had its edge's side of the handshake after `round_trip`, that edge, and the time.
fn half_connected(round_trip: Duration) -> (End, End, Time) {
    let ((mut console, tls), now) = (dialled(), Time::default());
    let mut edge = End { endpoint: Endpoint::edge(tls, 0, 1, [1; 32]), connection: None };
    edge.take::<Request>(now + round_trip, console.send(now)).unwrap();
    console.take::<Notice>(now + round_trip, edge.send(now + round_trip)).unwrap();
    (console, edge, now + round_trip)
}

#[test]
fn a_complaint_and_its_answer_overtake_lost_packets() {
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(20));
    console.tell(Request::Join(0));
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [Request::Join(0)]);
    console.take::<Notice>(now, edge.send(now)).unwrap();

    console.tell(Request::Join(1));
    assert!(!console.send(now).0.is_empty());
    console.tell(Request::Join(2));
    console.tell(COMPLAINT);
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [COMPLAINT]);

    edge.tell(Notice::Unavailable(1));
    assert!(!edge.send(now).0.is_empty());
    edge.tell(Notice::Unavailable(2));
    edge.tell(busy());
    assert_eq!(console.take::<Notice>(now, edge.send(now)).unwrap(), [busy()]);
}

#[test]
fn a_complaint_brings_the_lost_end_of_the_handshake_with_it() {
    // After so slow a start, QUIC's own timer is nearly a second away.
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(300));
    assert!(!console.send(now).0.is_empty());
    let now = now + Duration::from_millis(300);
    console.tell(COMPLAINT);
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [COMPLAINT]);
}

#[test]
fn a_datagram_that_is_no_request_is_an_error() {
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(20));
    console.tell(busy());
    assert!(edge.take::<Request>(now, console.send(now)).is_err());
}

#[test]
fn a_datagram_of_an_unknown_kind_is_skipped() {
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(20));
    console.connection.as_mut().unwrap().send_encoded(true, |out| out.extend([2, 63, 0]));
    console.tell(COMPLAINT);
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [COMPLAINT]);
}

#[test]
fn a_console_learns_that_its_edge_speaks_another_version() {
    let ((mut console, mut tls), now) = (dialled(), Time::default());
    tls.alpn_protocols = vec![b"tidecast/1".to_vec()];
    let config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    let mut edge = quinn_proto::Endpoint::new(Arc::default(), Some(config.into()), false, None);
    let (hello, mut answer) = (console.send(now).0.remove(0), Vec::new());
    let arrival = edge.handle(Instant::now(), ADDRESS, None, None, hello[..].into(), &mut answer);
    let Some(DatagramEvent::NewConnection(incoming)) = arrival else { panic!("no handshake") };
    assert!(edge.accept(incoming, Instant::now(), &mut answer, None).is_err());

    let End { mut endpoint, connection: Some(mut connection) } = console else { unreachable!() };
    let Arrival::ForConnection(_, event) = endpoint.handle(now, ADDRESS, &answer) else {
        panic!("the answer is not the connection's")
    };
    endpoint.deliver(&mut connection, event);
    assert!(matches!(connection.poll(), Some(ConnectionEvent::Incompatible)));
}

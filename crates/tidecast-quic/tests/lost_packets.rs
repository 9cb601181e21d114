//! A real QUIC connection on a virtual clock, with chosen packets lost.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use tidecast_quic::{Arrival, Link, LinkEvent, Port, Wire, client_config, server_config};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Addition, Message, Notice, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::varint::WireError;

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 4433);
const COMPLAINT: Request = Request::Stalled(Duration::from_secs(6));

fn busy() -> Notice {
    Notice::Refused { reason: Refusal::Busy, retry_after: Duration::ZERO, edges: Vec::new() }
}

struct Flight(Vec<Vec<u8>>);

impl Wire for Flight {
    fn send(&mut self, _: SocketAddr, packets: &[u8], segment_size: usize) {
        self.0.extend(packets.chunks(segment_size).map(Vec::from));
    }
}

struct End {
    port: Port,
    link: Option<Link>,
}

impl End {
    fn tell(&mut self, own: impl Addition) {
        self.link.as_mut().unwrap().tell(&Message::Own(own));
    }

    fn send(&mut self, now: Instant) -> Flight {
        let mut flight = Flight(Vec::new());
        self.port.transmit(now, self.link.as_mut().unwrap(), &mut flight);
        flight
    }

    fn take<Own: Addition>(&mut self, now: Instant, flight: Flight) -> Result<Vec<Own>, WireError> {
        for datagram in flight.0 {
            match self.port.sort(now, ADDRESS, &datagram) {
                Arrival::Caller(caller) => self.link = self.port.accept(now, *caller),
                Arrival::ForLink(_, event) => Port::deliver(self.link.as_mut().unwrap(), event),
                Arrival::Knock | Arrival::Dropped => {}
            }
        }
        let (link, mut heard) = (self.link.as_mut().unwrap(), Vec::new());
        while let Some(event) = link.poll() {
            if matches!(event, LinkEvent::Readable) {
                let mut keep = |message: Message<'_, Own>| {
                    if let Message::Own(own) = message {
                        heard.push(own);
                    }
                };
                link.receive(&mut keep)?;
            }
        }
        Ok(heard)
    }
}

/// A console that has had its edge's side of the handshake after `round_trip`, that edge, and the time.
fn half_connected(round_trip: Duration) -> (End, End, Instant) {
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
    let mut edge = End { port: Port::edge(server_config(tls).into(), 0, 1), link: None };

    let (mut port, now) = (Port::console(), Instant::now());
    let config = client_config(fleet.console_profile().tls());
    let link = port.connect(now, &config, (ADDRESS, FLEET_SERVER_NAME)).ok();
    let mut console = End { port, link };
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

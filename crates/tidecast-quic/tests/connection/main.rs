//! Real QUIC connections on a virtual clock.

mod congestion;
mod lost_packets;
mod paths;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Addition, Message};
use tidecast_wire::time::Time;
use tidecast_wire::varint::WireError;

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 4433);

struct Flight(Vec<Vec<u8>>);

struct End {
    endpoint: Endpoint,
    connection: Option<Connection>,
    /// Where its datagrams come from.
    peer: SocketAddr,
    /// Bytes of blocks that it has read.
    block_bytes: usize,
    data_drops: usize,
}

impl End {
    fn edge(tls: rustls::ServerConfig) -> Self {
        Self {
            endpoint: Endpoint::edge(tls, 0, 1, [1; 32]),
            connection: None,
            peer: ADDRESS,
            block_bytes: 0,
            data_drops: 0,
        }
    }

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
            match self.endpoint.handle(now, self.peer, &datagram) {
                Arrival::Incoming(incoming) => {
                    self.connection = self.endpoint.accept(now, *incoming)
                }
                Arrival::ForConnection(_, event) => {
                    self.endpoint.deliver(self.connection.as_mut().unwrap(), event)
                }
                Arrival::Probe(_) | Arrival::ProbeAnswer(_) | Arrival::Dropped => {}
            }
        }
        let (connection, mut heard) = (self.connection.as_mut().unwrap(), Vec::new());
        while let Some(event) = connection.poll() {
            if matches!(event, ConnectionEvent::Readable) {
                self.data_drops += usize::from(connection.take_data_dropped());
                let mut keep = |message: Message<'_, Own>| match message {
                    Message::Own(own) => heard.push(own),
                    Message::Block { bytes, .. } => self.block_bytes += bytes.len(),
                    _ => {}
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
        ipv6_address: None,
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
    (End { endpoint, connection, peer: ADDRESS, block_bytes: 0, data_drops: 0 }, tls)
}

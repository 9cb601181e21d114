//! A relay: the real server of tickets and blocks, and a connection on which it reports to an edge.
//!
//! It stands beside the edges, above every shared link, and has every title from the start.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::edge_address;
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_sender::stats::Stats;
use tidecast_sender::{
    CurrentLease, Limits, Moment, Server, ServerConfig, SharedState, TicketTable,
};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::message::{Message, Notice, Request};
use tidecast_wire::network_map::{self, Link, NetworkMap};
use tidecast_wire::relay::{RELAY_REPORTS, RelayNotice, RelayRequest, RelayState};
use tidecast_wire::time::Time;

use crate::servers::Nobody;
use crate::storage::{Contents, Reads, Storage};
use crate::world::Surroundings;
use crate::{Scenario, tls};

pub(crate) struct Relay {
    pub is_dead: bool,
    pub is_frozen: bool,
    process: Option<Process>,
    rng: SmallRng,
}

struct Process {
    server: Server<TicketTable>,
    reads: Reads,
    stats: Arc<Stats>,
    lease: CurrentLease,
    uplink: Option<Uplink>,
    next_report: Time,
    reported_bytes: u64,
}

struct Uplink {
    endpoint: Endpoint,
    connection: Connection,
    is_answered: bool,
}

impl Relay {
    pub fn new(scenario: &Scenario) -> Self {
        Self { is_dead: false, is_frozen: false, process: None, rng: scenario.generator("relay") }
    }

    pub fn step(&mut self, around: &mut Surroundings<'_>) {
        if self.is_dead {
            self.process = None;
            return around.network.at_edges[around.scenario.edges].clear();
        }
        if self.is_frozen {
            return;
        }
        let process =
            self.process.get_or_insert_with(|| Process::new(around.scenario, &mut self.rng));
        process.receive(around);
        process.serve(around);
        if around.now >= process.next_report {
            process.report(around, &mut self.rng);
        }
        process.uplink.iter_mut().for_each(|uplink| uplink.exchange(&process.lease, around));
    }
}

impl Process {
    fn new(scenario: &Scenario, rng: &mut SmallRng) -> Self {
        let (stats, lease) = (Arc::<Stats>::default(), CurrentLease::default());
        let limits = Limits { members: 0, connections: u64::MAX };
        let shared = SharedState::new(stats.clone(), limits, scenario.provider);
        let config =
            ServerConfig { tls: tls::relay().tls.clone(), shard: 0, shards: 1, seed: rng.random() };
        let server = Server::offering(shared, config, |it, _| TicketTable::new(it, lease.clone()));
        let (reads, uplink, next_report, reported_bytes) = Default::default();
        Self { server, reads, stats, lease, uplink, next_report, reported_bytes }
    }

    fn receive(&mut self, around: &mut Surroundings<'_>) {
        let socket = &mut around.network.at_edges[around.scenario.edges];
        while let Some((arrived, (from, datagram))) = socket.take(around.now) {
            match self.uplink.as_mut().filter(|it| it.connection.remote_address() == from) {
                Some(Uplink { endpoint, connection, .. }) => {
                    if let Arrival::ForConnection(_, it) = endpoint.handle(arrived, from, &datagram)
                    {
                        endpoint.deliver(connection, it);
                    }
                }
                None => self.server.handle_datagram(arrived, from, &datagram, &mut Nobody),
            }
        }
    }

    fn serve(&mut self, around: &mut Surroundings<'_>) {
        let now = around.now;
        if self.server.poll_timeout() > now {
            return;
        }
        self.reads.finish(now, Duration::ZERO);
        let contents = Contents { is_filled: true, ..Contents::default() };
        let mut store = Storage { now, objects: around.objects, contents, reads: &mut self.reads };
        let moment = Moment { now, fleet_now: None, catalogue: &Catalogue::default() };
        self.server.handle_timeout(moment, &mut store, &mut Nobody);
        let mut buffer = Vec::new();
        while let Some(transmit) = self.server.poll_transmit(now, &mut buffer) {
            for datagram in buffer.chunks(transmit.segment_size) {
                around.network.send_down(around.scenario.edges, transmit.to, datagram);
            }
        }
    }

    /// It tries another edge unless the last report was answered.
    fn report(&mut self, around: &Surroundings<'_>, rng: &mut SmallRng) {
        let Surroundings { now, scenario, .. } = *around;
        self.uplink.take_if(|uplink| !std::mem::take(&mut uplink.is_answered));
        let uplink = self.uplink.get_or_insert_with(|| {
            Uplink::dial(now, edge_address(rng.random_range(0..scenario.edges)), rng)
        });
        let before = std::mem::replace(&mut self.reported_bytes, self.stats.unicast_bytes.get());
        let sent_bits = 8.0 * (self.reported_bytes - before) as f64;
        let state = RelayState {
            titles: (0..scenario.titles() as u32).collect(),
            consoles: self.stats.connections.get() as u32,
            sent_bps: (sent_bits / RELAY_REPORTS.as_secs_f64()) as u64,
            ..RelayState::default()
        };
        uplink.send(RelayRequest::Report { sent: now, state, caches: Vec::new() });
        self.next_report = now + RELAY_REPORTS;
    }
}

impl Uplink {
    fn dial(now: Time, edge: SocketAddr, rng: &mut SmallRng) -> Self {
        let mut endpoint = Endpoint::console(tls::console(), FLEET_SERVER_NAME, rng.random());
        let connection = endpoint.connect(now, edge).expect("the address is valid");
        let mut uplink = Self { endpoint, connection, is_answered: false };
        uplink.send(RelayRequest::Hello(tls::relay().credential.clone()));
        uplink
    }

    fn send(&mut self, request: RelayRequest) {
        self.connection.send(&Message::Own(Request::Relay(request)));
    }

    fn exchange(&mut self, lease: &CurrentLease, around: &mut Surroundings<'_>) {
        while let Some(event) = self.connection.poll() {
            let mut keep = |message: Message<'_, Notice>| {
                if let Message::Own(Notice::Relay(RelayNotice::Lease(new))) = message {
                    lease.set(*new);
                    self.is_answered = true;
                }
            };
            if matches!(event, ConnectionEvent::Readable) {
                self.connection.receive(&mut keep).expect("an edge's messages are well formed");
            }
        }
        let mut buffer = Vec::new();
        while let Some(it) = self.endpoint.transmit(around.now, &mut self.connection, &mut buffer) {
            for datagram in buffer.chunks(it.segment_size) {
                around.network.send_down(around.scenario.edges, it.to, datagram);
            }
        }
    }
}

/// The same map below one more link, which never fills and has the scenario's relay at its lower end.
pub(crate) fn add_to(map: NetworkMap, scenario: &Scenario) -> NetworkMap {
    let Some(rate_bps) = scenario.relay_bps else { return map };
    let mut description = map.description().clone();
    let name = |name: &str| name.parse().expect("it is a name");
    let top = &description.links[0];
    let core = Link {
        name: name("core"),
        rate_bps: 100 * top.rate_bps,
        prefixes: Vec::new(),
        ..top.clone()
    };
    let below_top = (0..scenario.customers.len()).filter(|it| scenario.customers[*it].link == 0);
    let prefix = |console| crate::network::console_address(console, 0).ip().into();
    description.links[0].prefixes = below_top.map(prefix).collect();
    description.links.iter_mut().for_each(|it| it.parent = Some(it.parent.map_or(0, |it| it + 1)));
    description.links.insert(0, core);
    let relay = network_map::Relay {
        name: name("relay"),
        link: 0,
        address: edge_address(scenario.edges),
        rate_bps,
        key: tls::relay().key,
        title_prefix: None,
        ipv6_address: None,
        origin: None,
    };
    let map = NetworkMap::try_from(description).and_then(|map| map.with_relays(vec![relay]));
    map.expect("the links form a tree")
}

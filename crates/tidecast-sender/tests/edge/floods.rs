//! The limits on floods, through a whole server and real QUIC.

use std::net::SocketAddr;

use tempfile::TempDir;
use tidecast_quic::{Arrival, Availability, Connection, ConnectionEvent, Endpoint, Mark, Probe};
use tidecast_sender::{Host, Server, ServerConfig, Strain};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::key_pass;
use tidecast_wire::message::{Message, Notice, Request, ToEdge};
use tidecast_wire::network_map::Relay;
use tidecast_wire::pass::{Bearer, Pass};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::token::Claims;

use crate::relays::{relay, set_relays};
use crate::test_shard::{TestShard, Told, console_address};
use crate::{Edge, address, moment, provider, room_for, title_name};

struct Trusting;

impl Host for Trusting {
    fn verify(&self, token: &str, _: &Catalogue) -> Option<Claims> {
        token.parse().ok().map(Claims::unlimited)
    }

    fn wall_clock(&self) -> u64 {
        0
    }
}

/// A fleet of one edge, and that edge's configuration.
fn fleet_in(folder: &TempDir) -> (FleetDir, EdgeConfig) {
    let edges = vec![EdgeSpec {
        console_address: address(1),
        peer_address: address(2),
        metrics_listen: None,
        ipv6_address: None,
    }];
    let spec = FleetSpec { edges, network: Default::default(), provider: provider(1) };
    let fleet = FleetDir::create(folder.path().join("fleet"), &spec).unwrap();
    let config = EdgeConfig::load(fleet.edge_config_path(EdgeId(0))).unwrap();
    (fleet, config)
}

/// Its address may be forged, so a longer answer would let anyone multiply a flood.
#[test]
fn a_datagram_that_starts_like_a_key_pass_gets_no_more_bytes_than_it_has() {
    let (folder, mut edge) = (tempfile::tempdir().unwrap(), TestShard::new(room_for(10)).edge);
    let tls = fleet_in(&folder).1.console_tls().unwrap();
    let config = ServerConfig { tls, shard: 0, shards: 1, seed: [1; 32] };
    let mut server = Server::new(edge.shared.clone(), config);
    let mut datagram = b"\xc0\x1a\x1a\x1a\x1a\0\0p?\0\0\0".to_vec();
    assert!(key_pass::is_request(&datagram));
    let (mut buffer, mut answers) = (Vec::new(), 0);
    while datagram.len() < 40 {
        edge.tick();
        server.handle_datagram(edge.now, address(9), &datagram, &mut Trusting);
        server.handle_timeout(moment(edge.now, &edge.catalogue), &mut edge.store, &mut Trusting);
        let mut answered = 0;
        while server.poll_transmit(edge.now, &mut buffer).is_some() {
            (answered, answers) = (answered + buffer.len(), answers + 1);
        }
        assert!(answered <= datagram.len(), "{answered} bytes for {}", datagram.len());
        datagram.push(0);
    }
    assert_eq!(answers, (18..40).count(), "each that is as long as a probe is answered as one");
}

#[test]
fn only_a_full_shard_drops_a_pass_whose_holder_has_asked_elsewhere_since() {
    let answers = |(strain, millis)| {
        let Meeting { mut edge, mut server, from, .. } =
            Meeting::new(&relay(7, 0, 1), address(9), [0; 8]);
        server.set_strain(strain);
        let request = [b"\xc0\x1a\x1a\x1a\x1a\0\0p?".as_slice(), &[0; 30]].concat();
        let arrived = edge.now - std::time::Duration::from_millis(millis);
        server.shed_datagram(arrived, from, &request, &mut Trusting);
        server.handle_timeout(moment(edge.now, &edge.catalogue), &mut edge.store, &mut Trusting);
        server.poll_transmit(edge.now, &mut Vec::new()).is_some()
    };
    let cases = [(Strain::None, 3000), (Strain::Swamped, 200), (Strain::Swamped, 400)];
    assert_eq!(cases.map(answers), [true, true, false]);
}

/// A server whose map lists a relay, and a client that has yet to shake hands with it.
struct Meeting {
    edge: Edge,
    server: Server,
    client: Endpoint,
    connection: Connection,
    from: SocketAddr,
}

impl Meeting {
    fn new(listed: &Relay, from: SocketAddr, mark: Mark) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (fleet, config) = fleet_in(&folder);
        let mut shard = TestShard::new(room_for(10));
        set_relays(&mut shard.edge, vec![listed.clone()]);
        shard.run_until(30_000);
        let (mut edge, tls) = (shard.edge, config.console_tls().unwrap());
        let config = ServerConfig { tls, shard: 0, shards: 1, seed: [1; 32] };
        let mut server = Server::new(edge.shared.clone(), config);
        server.handle_timeout(moment(edge.now, &edge.catalogue), &mut edge.store, &mut Trusting);
        let tls = fleet.console_profile().tls();
        let mut client = Endpoint::console(tls, FLEET_SERVER_NAME, [2; 32]);
        let connection = client.connect_marked(edge.now, address(1), Some(mark)).unwrap();
        Self { edge, server, client, connection, from }
    }

    /// The answer to a probe.
    fn ask(&mut self, from: SocketAddr, probe: Probe) -> Availability {
        let (Self { edge, server, .. }, mut buffer) = (self, Vec::new());
        server.handle_datagram(edge.now, from, &probe.to_datagram(), &mut Trusting);
        server.handle_timeout(moment(edge.now, &edge.catalogue), &mut edge.store, &mut Trusting);
        while server.poll_transmit(edge.now, &mut buffer).unwrap().to != from {}
        Availability::from_answer(&buffer).unwrap()
    }

    /// Makes a few round trips under this strain. Returns how the handshake has ended, if it has.
    fn exchange(&mut self, strain: Strain) -> Option<bool> {
        let (Self { edge, server, client, connection, from }, mut buffer) = (self, Vec::new());
        server.set_strain(strain);
        for _ in 0..3 {
            edge.tick();
            while let Some(sent) = client.transmit(edge.now, connection, &mut buffer) {
                for datagram in buffer.chunks(sent.segment_size) {
                    match strain {
                        Strain::Swamped => {
                            server.shed_datagram(edge.now, *from, datagram, &mut Trusting)
                        }
                        _ => server.handle_datagram(edge.now, *from, datagram, &mut Trusting),
                    }
                }
            }
            server.handle_timeout(
                moment(edge.now, &edge.catalogue),
                &mut edge.store,
                &mut Trusting,
            );
            while let Some(sent) = server.poll_transmit(edge.now, &mut buffer) {
                for datagram in buffer.chunks(sent.segment_size) {
                    if let Arrival::ForConnection(_, event) =
                        client.handle(edge.now, address(1), datagram)
                    {
                        client.deliver(connection, event);
                    }
                }
            }
        }
        connection.poll().map(|event| matches!(event, ConnectionEvent::Connected))
    }
}

/// A relay that can't connect serves none of its homes, and they would all turn to the edges.
#[test]
fn an_edge_that_is_out_of_cpu_still_shakes_hands_with_a_relay() {
    let listed = relay(7, 0, 1);
    let callers = [(listed.address, [0; 8]), (address(9), listed.key.mark()), (address(9), [0; 8])];
    for strain in [Strain::Busy, Strain::Full, Strain::Swamped] {
        let connects =
            |(from, mark)| Meeting::new(&listed, from, mark).exchange(strain) == Some(true);
        assert_eq!(callers.map(connects), [true, true, false], "{strain:?}");
    }
}

#[test]
fn a_publisher_is_invited_and_admitted_by_an_edge_with_neither_places_nor_time() {
    let mut meeting = Meeting::new(&relay(7, 0, 1), address(9), Pass::HANDSHAKE_MARK);
    meeting.edge.shared.set_room_for(0);
    assert_eq!(meeting.exchange(Strain::Full), Some(true));
    let is_invited = [true, false].map(|goes_first| {
        meeting.ask(address(8), Probe { goes_first, ..Probe::default() }) == Availability::Open
    });
    assert_eq!(is_invited, [true, false]);

    let mut shard = TestShard::of(meeting.edge);
    let bearer = Bearer { holder: "admin".into(), serial: vec![1] }.into();
    let (console, prefix) = ("admin-1".parse().unwrap(), String::new());
    let pass = Pass { console, prefix, expires: 100, epoch: 4, bearer };
    assert_eq!(shard.hello(0, &pass.seal(&shard.edge.catalogue).unwrap()), Told::Offer);
    assert_eq!(shard.hello(1, "1"), Told::Refused(Refusal::Overloaded));
}

#[test]
fn a_free_place_goes_to_a_console_that_has_queued_and_not_to_one_that_shakes_hands_unasked() {
    let mut meeting = Meeting::new(&relay(7, 0, 1), address(9), [0; 8]);
    let senior = Probe { waited: std::time::Duration::from_secs(20), ..Probe::default() };
    meeting.edge.shared.set_room_for(0);
    assert!(matches!(meeting.ask(console_address(1), senior), Availability::Full(_)));
    meeting.edge.shared.set_room_for(1);
    assert_eq!(meeting.ask(console_address(1), senior), Availability::Open);
    let mut shard = TestShard::of(meeting.edge);
    assert_eq!(shard.hello(0, "0"), Told::Refused(Refusal::Overloaded));
    assert_eq!(shard.hello(1, "1"), Told::Offer);
}

#[test]
fn a_newcomer_waits_for_a_busy_shard_and_is_refused_by_a_full_one() {
    let meeting = || Meeting::new(&relay(7, 0, 1), address(9), [0; 8]);
    let mut waiting = meeting();
    assert_eq!([Strain::Busy, Strain::None].map(|it| waiting.exchange(it)), [None, Some(true)]);
    assert_eq!(meeting().exchange(Strain::Full), Some(false));
}

#[test]
fn a_flood_is_refused_before_a_hello_and_during_the_wait_for_a_release() {
    let (folder, at) = (tempfile::tempdir().unwrap(), address(1));
    let (fleet, config) = fleet_in(&folder);
    for (says_hello, messages) in [(false, 100), (false, 60_000), (true, 100), (true, 60_000)] {
        let mut shard = TestShard::new(room_for(10));
        shard.title().release_at = Some(1000);
        // The allowance fills from the start of the clock.
        shard.run_until(30_000);
        let (mut edge, tls) = (shard.edge, config.console_tls().unwrap());
        let mut server = Server::new(
            edge.shared.clone(),
            ServerConfig { tls, shard: 0, shards: 1, seed: [1; 32] },
        );
        let mut console =
            Endpoint::console(fleet.console_profile().tls(), FLEET_SERVER_NAME, [2; 32]);
        let mut connection = console.connect(edge.now, at).unwrap();
        if says_hello {
            connection.send(&ToEdge::Own(Request::Hello {
                token: "den".into(),
                name: title_name(0),
                grace: None,
                max_channels: None,
                only_looks: None,
                wants_proof: None,
                installed: None,
                knows_runs: Some(true),
            }));
        }
        // A hello is all that may come first, so without one these are of an unknown kind.
        for _ in 0..messages {
            match says_hello {
                true => connection.send(&ToEdge::Own(Request::Allow(1))),
                false => connection.send_encoded(false, |out| out.extend([1, 0x3f])),
            };
        }
        let (mut buffer, mut is_refused) = (Vec::new(), false);
        for _ in 0..100 {
            edge.tick();
            while let Some(sent) = console.transmit(edge.now, &mut connection, &mut buffer) {
                for datagram in buffer.chunks(sent.segment_size) {
                    server.handle_datagram(edge.now, at, datagram, &mut Trusting);
                }
            }
            server.handle_timeout(
                moment(edge.now, &edge.catalogue),
                &mut edge.store,
                &mut Trusting,
            );
            while let Some(sent) = server.poll_transmit(edge.now, &mut buffer) {
                for datagram in buffer.chunks(sent.segment_size) {
                    if let Arrival::ForConnection(_, event) = console.handle(edge.now, at, datagram)
                    {
                        console.deliver(&mut connection, event);
                    }
                }
            }
            while let Some(ConnectionEvent::Connected | ConnectionEvent::Readable) =
                connection.poll()
            {
                let mut hear = |it: Message<'_, Notice>| {
                    is_refused |= matches!(
                        it,
                        Message::Own(Notice::Refused { reason: Refusal::Misbehaved, .. })
                    )
                };
                connection.receive(&mut hear).unwrap();
            }
        }
        assert_eq!(is_refused, messages > 100, "{says_hello}, {messages}");
    }
}

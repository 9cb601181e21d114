//! The limits on floods, through a whole server and real QUIC.

use tempfile::TempDir;
use tidecast_quic::{Arrival, ConnectionEvent, Endpoint};
use tidecast_sender::{Host, Server, ServerConfig, Strain};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::key_pass;
use tidecast_wire::message::{Message, Notice, Request, ToEdge};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::token::Claims;

use crate::relays::{relay, set_relays};
use crate::test_shard::TestShard;
use crate::{address, moment, provider, room_for, title_name};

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

/// A relay that can't connect serves none of its homes, and they would all turn to the edges.
#[test]
fn an_edge_that_is_out_of_cpu_still_shakes_hands_with_a_relay() {
    let (folder, listed) = (tempfile::tempdir().unwrap(), relay(7, 0, 1));
    let (fleet, config) = fleet_in(&folder);
    let handshakes_of = |from| {
        let mut shard = TestShard::new(room_for(10));
        set_relays(&mut shard.edge, vec![listed.clone()]);
        shard.run_until(30_000);
        let (mut edge, tls) = (shard.edge, config.console_tls().unwrap());
        let config = ServerConfig { tls, shard: 0, shards: 1, seed: [1; 32] };
        let mut server = Server::new(edge.shared.clone(), config);
        server.handle_timeout(moment(edge.now, &edge.catalogue), &mut edge.store, &mut Trusting);
        server.set_strain(Strain::Full);
        let mut client =
            Endpoint::console(fleet.console_profile().tls(), FLEET_SERVER_NAME, [2; 32]);
        let (mut connection, mut buffer) = (client.connect(edge.now, address(1)).unwrap(), vec![]);
        let sent = client.transmit(edge.now, &mut connection, &mut buffer).unwrap();
        server.handle_datagram(edge.now, from, &buffer[..sent.segment_size], &mut Trusting);
        server.take_handshakes()
    };
    assert_eq!([listed.address, address(9)].map(handshakes_of), [1, 0]);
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

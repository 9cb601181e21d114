//! Where a whole server sends trains, since a console could aim them at another's address, and
//! which channels they keep running.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_quic::{Arrival, Endpoint};
use tidecast_sender::{Host, Server, ServerConfig};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::{Catalogue, Provider};
use tidecast_wire::frame::{ChannelState, Frame, Reason, State};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Message, Request};
use tidecast_wire::probe::{Probe, ProbePacket};
use tidecast_wire::token::Claims;

use crate::test_shard::TestShard;
use crate::{Edge, LINE_BPS, address, moment, room_for};

struct Trusting;

impl Host for Trusting {
    fn verify(&self, token: &str, _: &Catalogue) -> Option<Claims> {
        token.parse().ok().map(Claims::unlimited)
    }

    fn wall_clock(&self) -> u64 {
        0
    }
}

fn server_and_console(edge: &Edge) -> (Server, Endpoint) {
    let spec = EdgeSpec {
        console_address: address(1),
        peer_address: SocketAddr::new(address(1).ip(), 4435),
        metrics_listen: None,
        ipv6_address: None,
    };
    let provider = Provider {
        slowest_line_bps: LINE_BPS,
        fastest_line_bps: LINE_BPS,
        backbone_bps: LINE_BPS,
        narrowest_link_bps: LINE_BPS,
    };
    let spec = FleetSpec { edges: vec![spec], network: Default::default(), provider };
    let dir = tempfile::tempdir().unwrap();
    let fleet = FleetDir::create(dir.path().join("fleet"), &spec).unwrap();
    let tls = EdgeConfig::load(fleet.edge_config_path(EdgeId(0))).unwrap().console_tls().unwrap();
    let config = ServerConfig { tls, shard: 0, shards: 1, seed: [1; 32] };
    let console = Endpoint::console(fleet.console_profile().tls(), FLEET_SERVER_NAME, [2; 32]);
    (Server::new(edge.shared.clone(), config), console)
}

#[test]
fn no_train_goes_to_an_address_that_the_console_only_claims() {
    let mut edge = Edge::new(1, room_for(1));
    let (mut server, mut console) = server_and_console(&edge);
    let mut connection = console.connect(edge.now, address(0)).unwrap();
    let (home, victim, mut buffer) = (address(100), address(101), Vec::new());
    // Makes a request from this address, and returns where packets of trains then go.
    let mut ask = |from, request: Option<Request>| {
        if let Some(request) = request {
            connection.send(&Message::Own(request));
        }
        let mut targets = Vec::new();
        for _ in 0..20 {
            edge.tick();
            while let Some(sent) = console.transmit(edge.now, &mut connection, &mut buffer) {
                for datagram in buffer.chunks(sent.segment_size) {
                    server.handle_datagram(edge.now, from, datagram, &mut Trusting);
                }
            }
            let moment = moment(edge.now, &edge.catalogue);
            server.handle_timeout(moment, &mut edge.store, &mut Trusting);
            while let Some(sent) = server.poll_transmit(edge.now, &mut buffer) {
                for datagram in buffer.chunks(sent.segment_size) {
                    if ProbePacket::decode(datagram).is_some() {
                        targets.push(sent.to);
                    } else if sent.to == home
                        && let Arrival::ForConnection(_, event) =
                            console.handle(edge.now, address(0), datagram)
                    {
                        console.deliver(&mut connection, event);
                    }
                }
            }
            while connection.poll().is_some() {}
        }
        targets
    };
    let probe = Request::Probe(Probe { token: 1, packets: 10, rate_bps: LINE_BPS, head: 0 });
    ask(home, None);
    ask(home, Some(Request::Hello { token: "1".into(), name: "patch".parse().unwrap() }));
    assert!(ask(home, Some(probe.clone())).contains(&home));
    assert!(!ask(victim, Some(probe)).contains(&victim));
}

#[test]
fn a_channel_that_was_just_left_is_sent_until_the_train_ends() {
    // The leave is at 1 s, and the train takes 1 s.
    for (train_at, is_kept) in [(1000, true), (1300, true), (1600, false)] {
        let mut shard = TestShard::new(room_for(1));
        shard.enrol(0);
        shard.run_until(1000);
        let channel = shard.transcript.channel.unwrap();
        let left = State { channel, sequence: 1, state: ChannelState::Left(Reason::Unspecified) };
        shard.send(0, Message::Draft(Frame::State(left)));
        shard.run_until(train_at);
        shard.session_tables[0].note_train(shard.edge.now, 0, Duration::from_secs(1));
        let sent = [800, 1000, 1300, 2000].map(|millis| {
            shard.run_until(train_at + millis);
            !std::mem::take(&mut shard.edge.output.numbers).is_empty()
        });
        assert_eq!((sent[1], sent[3]), (is_kept, false), "with a train at {train_at} ms");
    }
}

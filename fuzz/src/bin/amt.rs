//! An AMT message that is read survives a round trip, and no run of messages takes a repeater past its limits.

#![no_main]

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_amt::ip::Datagram;
use tidecast_amt::membership::{decode_query, decode_report, encode_report};
use tidecast_amt::message::Message;
use tidecast_amt::{Change, Gateway, Policy, Rates, Relay, Replicator, Tunnel};

#[derive(Debug, arbitrary::Arbitrary)]
enum Step<'a> {
    ToRelay(&'a [u8]),
    ToGateway(&'a [u8]),
    Join(u8, [u8; 2]),
    Leave(u8),
    Multicast(u8, u8, u8, &'a [u8]),
    /// Later messages have two of their words exchanged, which no checksum notices.
    Exchange(u8, u8),
    Rebind(u8),
    Wait(u8),
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let all = || vec!["0.0.0.0/0".parse().unwrap()];
    let policy = Policy {
        gateways: all(),
        groups: all(),
        sources: all(),
        tunnels: 3,
        tunnels_per_address: 2,
        flows: 6,
        flows_per_tunnel: 4,
    };
    let own = SocketAddr::from(([192, 0, 2, 1], 2268));
    let (mut relay, mut gateway) = (Relay::new(policy, [1; 32]), Gateway::new(own, [2; 32]));
    let mut replicator = Replicator::new(Rates { tunnel_bps: 1 << 20, total_bps: 1 << 20 });
    let mut tunnel = Tunnel { gateway: ([192, 0, 2, 2], 1).into(), relay: own.ip() };
    let (mut now, mut words, mut held) = (Duration::ZERO, [0; 2], BTreeSet::new());
    let group = |n: u8| IpAddr::from([232, 0, 0, n % 8]);
    let source = |n: u8| IpAddr::from([198, 51, 100, n % 4]);
    for step in steps {
        match step {
            Step::ToRelay(bytes) => {
                round_trip(bytes);
                let _ = relay.handle(now, tunnel, bytes);
            }
            Step::ToGateway(bytes) => _ = gateway.handle(now, own, bytes),
            Step::Join(n, sources) => gateway.set_sources(now, group(n), &sources.map(source)),
            Step::Leave(n) => gateway.set_sources(now, group(n), &[]),
            Step::Multicast(from, to, age, payload) => {
                let (from, to) = ((source(from), 1).into(), (group(to), 1).into());
                replicator.receive(
                    Datagram { from, to, payload },
                    Duration::from_micros(100) * age.into(),
                );
            }
            Step::Exchange(a, b) => words = [a, b].map(usize::from),
            Step::Rebind(n) => tunnel.gateway = ([192, 0, 2, n >> 6], n.into()).into(),
            Step::Wait(tenths) => now += Duration::from_millis(100) * tenths.into(),
        }
        let spoil = |bytes: &mut [u8]| {
            let (all, _) = bytes.as_chunks_mut::<2>();
            all.swap(words[0] % all.len(), words[1] % all.len());
            round_trip(bytes);
        };
        let mut message = Vec::new();
        while gateway.poll_transmit(now, &mut message).is_some() {
            spoil(&mut message);
            if let Ok(Some(mut answer)) = relay.handle(now, tunnel, &message) {
                spoil(&mut answer);
                gateway.handle(now, own, &answer);
            }
        }
        assert!(gateway.poll_timeout().is_none_or(|due| due > now));
        relay.expire(now);
        while let Some((tunnel, change)) = relay.poll_change() {
            assert!(match change {
                Change::Subscribe(flow) => held.insert((tunnel, flow)),
                Change::Unsubscribe(flow) => held.remove(&(tunnel, flow)),
            });
            replicator.apply(tunnel, change);
        }
        assert!(relay.tunnels() <= 3 && relay.flows() <= 6 && held.len() <= 4 * relay.tunnels());
        replicator.tick(now, |batch| {
            assert!(held.iter().any(|(tunnel, _)| *tunnel == batch.tunnel));
            for message in batch.parts.iter().flat_map(|part| part.chunks(batch.size)) {
                round_trip(message);
                gateway.handle(now, own, message);
            }
            true
        });
    }
});

fn round_trip(bytes: &[u8]) {
    let Ok(message) = Message::decode(bytes) else { return };
    let mut again = Vec::new();
    message.encode(&mut again);
    assert_eq!(Message::decode(&again), Ok(message));
    match message {
        Message::Query { packet, .. } => _ = decode_query(packet),
        Message::Update(_, packet) | Message::Housemates(packet)
            if let Ok(records) = decode_report(packet) =>
        {
            assert_eq!(decode_report(&encode_report(packet[0] >> 4 == 6, &records)), Ok(records));
        }
        Message::Data(packet) if let Ok(datagram) = Datagram::decode(packet) => {
            again.clear();
            datagram.encode(&mut again);
            assert_eq!(Datagram::decode(&again), Ok(datagram));
        }
        _ => {}
    }
}

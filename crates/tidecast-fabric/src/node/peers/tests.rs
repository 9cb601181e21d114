//! Clocks, relays and messages between hosts.

use std::net::Ipv4Addr;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Topology;
use crate::address::edge_address_v4;
use crate::model::Moment;

/// The second of two hosts. Whatever it sends goes to its own socket.
fn console_host() -> Peers {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let fabric =
        Fabric::across(Topology::simple(1, 1_000_000), vec![socket.local_addr().unwrap(); 2], 1);
    Peers::new(Arc::new(fabric), 1, socket)
}

fn down(sequence: u64, at: Nanos) -> Vec<u8> {
    let packet = Downstream {
        from: edge_address_v4(0),
        to: "10.0.0.0:1024".parse().unwrap(),
        stamp: Some(at),
        arrivals: vec![(0, Moment::on_time(at))],
        payload: Bytes::from_static(b"packet"),
    };
    postcard::to_stdvec(&Message::Down { sequence, packets: vec![packet] }).unwrap()
}

#[test]
fn spacing_survives_unrelated_clocks_drift_and_jitter() {
    for (their_start, our_start, drift_ppm) in
        [(90_000 * SECOND, SECOND, 100), (SECOND, 90_000 * SECOND, -100)]
    {
        let (mut peers, mut random) = (console_host(), SmallRng::seed_from_u64(1));
        for index in 0..60_000 {
            let elapsed = index * 10 * MILLISECOND;
            let sent = their_start + elapsed;
            let sent_by_our_clock =
                (our_start + elapsed).saturating_add_signed(elapsed as i64 * drift_ppm / 1_000_000);
            let transit = if index % 10 == 0 { 0 } else { random.random_range(0..9 * MILLISECOND) };
            let message = peers.receive(0, sent, &down(index, sent), sent_by_our_clock + transit);
            let Ok(Message::Down { packets, .. }) = message else { panic!("{message:?}") };
            assert!(packets[0].arrivals[0].1.at.abs_diff(sent_by_our_clock) < MILLISECOND / 10);
        }
    }
}

#[test]
fn lost_packets_are_counted_and_overtaken_ones_are_not() {
    let mut peers = console_host();
    for sequence in [0, 2, 1, 5] {
        peers.receive(0, 0, &down(sequence, 0), SECOND).unwrap();
    }
    assert_eq!((peers.health().packets, peers.health().unplanned_drops), (4, 2));
}

#[test]
fn a_damaged_message_is_refused_or_names_only_what_exists() {
    let (mut peers, mut random, mut refused) = (console_host(), SmallRng::seed_from_u64(1), 0);
    for _ in 0..50_000 {
        let mut body = down(random.random(), random.random());
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..body.len());
            body[index] = if random.random() { random.random() } else { random.random_range(0..5) };
        }
        match peers.receive(0, random.random_range(0..1 << 60), &body, SECOND) {
            Ok(Message::Down { packets, .. }) => {
                let mut arrivals = packets.iter().flat_map(|packet| &packet.arrivals);
                assert!(
                    arrivals.all(|&(link, moment)| link == 0 && moment.at <= SECOND + FURTHEST)
                );
            }
            other => refused += u32::from(other.is_err()),
        }
    }
    assert!(refused > 10_000);
}

#[test]
fn unicast_for_a_host_is_gathered_and_delayed_by_as_long() {
    let [ours, theirs] = [(); 2].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let hosts = vec![theirs.local_addr().unwrap(); 41];
    let fabric = Arc::new(Fabric::across(Topology::simple(1, 1_000_000), hosts, 1));
    let mut peers = Peers::new(fabric.clone(), 1, ours);
    for tick in 1..=30 {
        let (from, moment) = (edge_address_v4(0), Moment::on_time(tick * MILLISECOND));
        peers.unicast_up(
            0,
            Upstream { from, edge: 0, link: Some(0), moment, payload: Bytes::new() },
        );
        peers.flush(moment.at);
    }
    assert_eq!(peers.next_due(), None);
    for hold in 1..=3 {
        let mut frame = [0; 2000];
        let length = theirs.recv(&mut frame).unwrap();
        let message = Message::decode(&frame[Header::LEN..length], &fabric, 0);
        let Ok(Message::Up { packets, .. }) = message else { panic!("{message:?}") };
        let times = Vec::from_iter(packets.iter().map(|packet| packet.moment.at / MILLISECOND));
        assert_eq!(times, Vec::from_iter(10 * hold + 1..=10 * hold + 10));
    }
}

//! Clocks, relays and messages between hosts.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Topology;
use crate::address::edge_address_v4;
use crate::model::Moment;

/// The second of so many hosts, of which the first has the edge.
fn console_host(hosts: usize) -> Peers {
    let hosts = vec![([127, 0, 0, 1], 1).into(); hosts];
    Peers::new(Arc::new(Fabric::across(Topology::simple(1, 1_000_000), hosts, 1)), 1)
}

/// A frame of one packet, which is sent when it is due.
fn down(packets_before: u64, at: Nanos) -> Vec<u8> {
    let packet = Downstream {
        from: edge_address_v4(0),
        to: "10.0.0.0:1024".parse().unwrap(),
        stamp: Some(at),
        arrivals: vec![(0, Moment::on_time(at))],
        payload: Bytes::from_static(b"packet"),
        is_stub: false,
    };
    [&at.to_le_bytes()[..], &packets_before.to_le_bytes(), &Message::Down(vec![packet]).encode()]
        .concat()
}

#[test]
fn spacing_survives_unrelated_clocks_drift_and_jitter() {
    for (their_start, our_start, drift_ppm) in
        [(90_000 * SECOND, SECOND, 100), (SECOND, 90_000 * SECOND, -100)]
    {
        let (mut peers, mut random) = (console_host(2), SmallRng::seed_from_u64(1));
        for index in 0..60_000 {
            let elapsed = index * 10 * MILLISECOND;
            let sent = their_start + elapsed;
            let sent_by_our_clock =
                (our_start + elapsed).saturating_add_signed(elapsed as i64 * drift_ppm / 1_000_000);
            let transit = if index % 10 == 0 { 0 } else { random.random_range(0..9 * MILLISECOND) };
            let message = peers.receive(0, &down(index, sent), sent_by_our_clock + transit);
            let Ok([Message::Down(packets)]) = message.as_deref() else { panic!("{message:?}") };
            assert!(packets[0].arrivals[0].1.at.abs_diff(sent_by_our_clock) < MILLISECOND / 10);
        }
    }
}

#[test]
fn the_packets_of_frames_that_never_came_are_counted() {
    let mut peers = console_host(2);
    for sequence in [0, 1, 2, 5] {
        peers.receive(0, &down(sequence, 0), SECOND).unwrap();
    }
    assert_eq!((peers.health().packets, peers.health().unplanned_drops), (4, 2));
}

#[test]
fn a_damaged_message_is_refused_or_names_only_what_exists() {
    let (mut peers, mut random, mut refused) = (console_host(2), SmallRng::seed_from_u64(1), 0);
    for _ in 0..50_000 {
        let mut body = down(random.random_range(0..1 << 60), random.random_range(0..1 << 60));
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..body.len());
            body[index] = if random.random() { random.random() } else { random.random_range(0..5) };
        }
        match peers.receive(0, &body, SECOND).as_deref() {
            Ok([Message::Down(packets), ..]) => {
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
    let (mut peers, mut frames) = (console_host(41), Vec::new());
    for tick in 1..=30 {
        let (from, moment) = (edge_address_v4(0), Moment::on_time(tick * MILLISECOND));
        peers.unicast_up(
            0,
            Upstream { from, edge: 0, link: Some(0), moment, payload: Bytes::new() },
        );
        peers.flush(moment.at, |_, parts| frames.push(parts[1..].concat()));
    }
    assert_eq!(peers.next_due(), None);
    assert_eq!(frames.len(), 3);
    for (hold, frame) in (1..).zip(frames) {
        let message = Message::decode_all(&frame, &peers.fabric, 0);
        let Ok([Message::Up(packets)]) = message.as_deref() else { panic!("{message:?}") };
        let times = Vec::from_iter(packets.iter().map(|packet| packet.moment.at / MILLISECOND));
        assert_eq!(times, Vec::from_iter(10 * hold + 1..=10 * hold + 10));
    }
}

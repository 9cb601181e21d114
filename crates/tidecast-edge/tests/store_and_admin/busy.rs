//! Commands to an edge that is too busy to answer in time.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidecast_edge::admin::Error;
use tokio::net::UdpSocket;

use crate::harness::TestFleet;

/// For how long a packet waits before the edge reads it, given how long ago the first was sent.
type Delay = fn(&[u8], Duration) -> Duration;

/// Longer than a command waits for edges that are not running.
const STALL: Duration = Duration::from_secs(5);

/// A fleet of one edge, which listens behind a queue at its address.
fn behind_queue(delay: Delay) -> TestFleet {
    let mut fleet = TestFleet::start(1);
    fleet.stop(0);
    let front = std::net::UdpSocket::bind(fleet.configs[0].peer_listen).unwrap();
    let free = std::net::UdpSocket::bind((front.local_addr().unwrap().ip(), 0)).unwrap();
    let edge = free.local_addr().unwrap();
    drop(free);
    fleet.configs[0].peer_listen = edge;
    fleet.restart(0);
    front.set_nonblocking(true).unwrap();
    fleet
        .edge(0)
        .runtime
        .spawn(async move { queue(UdpSocket::from_std(front).unwrap().into(), edge, delay).await });
    fleet
}

async fn queue(front: Arc<UdpSocket>, edge: SocketAddr, delay: Delay) {
    let (mut backs, mut first, mut buffer) = (BTreeMap::new(), None, vec![0; 1 << 16]);
    while let Ok((length, caller)) = front.recv_from(&mut buffer).await {
        if let Entry::Vacant(place) = backs.entry(caller) {
            let back = Arc::new(UdpSocket::bind((edge.ip(), 0)).await.unwrap());
            place.insert(back.clone());
            let (front, mut buffer) = (front.clone(), buffer.clone());
            tokio::spawn(async move {
                while let Ok(length) = back.recv(&mut buffer).await {
                    front.send_to(&buffer[..length], caller).await.ok();
                }
            });
        }
        let (back, packet) = (backs[&caller].clone(), buffer[..length].to_vec());
        let wait = delay(&packet, first.get_or_insert_with(Instant::now).elapsed());
        tokio::spawn(async move {
            tokio::time::sleep(wait).await;
            back.send_to(&packet, edge).await.ok();
        });
    }
}

#[test]
fn a_command_waits_for_an_edge_that_reads_nothing_for_a_while() {
    behind_queue(|_, since| STALL.saturating_sub(since)).client.list().unwrap();
}

#[test]
fn a_command_waits_for_an_edge_that_has_shaken_hands_and_is_slow_to_answer() {
    // Only the handshake's packets have long headers.
    let fleet = behind_queue(|packet, since| match packet[0] & 0x80 {
        0 => STALL.saturating_sub(since),
        _ => Duration::ZERO,
    });
    fleet.client.list().unwrap();
}

#[test]
fn a_command_reaches_an_edge_whose_every_handshake_takes_over_2_s() {
    // A handshake begins with two Initial packets, since the edge answers the first with a Retry.
    let fleet = behind_queue(|packet, _| match packet[0] & 0xb0 {
        0x80 => Duration::from_millis(1100),
        _ => Duration::ZERO,
    });
    fleet.client.list().unwrap();
}

#[test]
fn a_command_does_not_wait_for_edges_that_are_not_running() {
    let mut fleet = TestFleet::start(2);
    (0..2).for_each(|edge| fleet.stop(edge));
    let began = Instant::now();
    let Err(Error::Unreachable(cause)) = fleet.client.list() else { panic!("it was answered") };
    // A silent fleet gets 30 s.
    assert!(cause.contains("refused") && began.elapsed() < Duration::from_secs(25), "{cause}");
}

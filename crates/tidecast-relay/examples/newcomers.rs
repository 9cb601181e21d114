//! A crowd that has lost its relay, and dials another within a quarter of a second. Each stand-in
//! makes a real handshake, gives up and rests as a console would, and leaves once it is connected.
//! `scripts/relay-speed` runs it.
//!
//!     newcomers RELAY_CONFIG COUNT

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::error::Error;
use std::net::SocketAddr;
use std::sync::Barrier;
use std::time::Duration;
use std::{env, thread};

use tidecast_net::{KernelSockets, Network, Sockets, now};
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_receiver::relay_tls;
use tidecast_trust::RelayConfig;
use tidecast_wire::relay::RELAY_SERVER_NAME;
use tidecast_wire::time::Time;

const SPREAD: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(700);
const REST: Duration = Duration::from_secs(4);
const LONGEST: Duration = Duration::from_secs(60);
/// Each has a socket and a thread, so that the relay spreads them over its own.
const GROUPS: usize = 32;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, config, count] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: newcomers RELAY_CONFIG COUNT".into());
    };
    let (config, count) = (RelayConfig::load(config)?, count.parse::<usize>()? / GROUPS);
    let tls = relay_tls(&config.profile()?.tls(), config.identity()?.key);
    let start = Barrier::new(GROUPS);
    let waits: Vec<_> = thread::scope(|scope| {
        let group = |_| scope.spawn(|| dial(count, (config.listen, tls.clone()), &start));
        Vec::from_iter((0..GROUPS).map(group))
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });
    let within = |seconds| waits.iter().filter(|wait| wait.as_secs() < seconds).count();
    let counts =
        [1, 3, 10, 20, 40, LONGEST.as_secs()].map(|it| format!("{} in {it} s", within(it)));
    println!("newcomers connected: {}", counts.join(", "));
    Ok(())
}

/// Returns how long each took, of those that were connected.
fn dial(
    count: usize,
    (relay, tls): (SocketAddr, rustls::ClientConfig),
    start: &Barrier,
) -> Vec<Duration> {
    let mut socket = KernelSockets.console(&Network::default(), relay).unwrap();
    let mut endpoint = Endpoint::console(tls, RELAY_SERVER_NAME, rand::random());
    // Real consoles have a processor each, so the first handshakes are made ready beforehand.
    let mut ready = Vec::from_iter((0..count).map(|_| endpoint.connect(now(), relay).unwrap()));
    start.wait();
    let (began, buffer, mut waits) = (now(), &mut Vec::new(), Vec::new());
    let first = (0..count).map(|_| Reverse((began + SPREAD.mul_f32(rand::random()), 0u32)));
    let mut due = BinaryHeap::from_iter(first);
    let mut dialling = HashMap::<_, (Connection, Time, u32)>::new();
    while waits.len() < count && now() - began < LONGEST {
        while let Some(Reverse((_, failures))) = due.peek().copied().filter(|it| it.0.0 <= now()) {
            due.pop();
            let mut connection =
                ready.pop().unwrap_or_else(|| endpoint.connect(now(), relay).unwrap());
            while let Some(sent) = endpoint.transmit(now(), &mut connection, buffer) {
                socket.send(sent.to, buffer, sent.segment_size);
            }
            dialling.insert(connection.handle(), (connection, now() + PATIENCE, failures));
        }
        socket.gather(now() + Duration::from_millis(10));
        let received = socket.receive(now(), &mut |datagram| {
            if let Arrival::ForConnection(handle, delivery) =
                endpoint.handle(datagram.arrived, datagram.from, datagram.bytes)
                && let Some((connection, ..)) = dialling.get_mut(&handle)
            {
                endpoint.deliver(connection, delivery);
            }
        });
        received.unwrap();
        for (handle, (mut connection, end, failures)) in std::mem::take(&mut dialling) {
            while let Some(sent) = endpoint.transmit(now(), &mut connection, buffer) {
                socket.send(sent.to, buffer, sent.segment_size);
            }
            match connection.poll() {
                None if now() < end => {
                    dialling.insert(handle, (connection, end, failures));
                    continue;
                }
                Some(ConnectionEvent::Connected) => waits.push(now() - began),
                _ => {
                    let rest =
                        (REST * (1 << failures.min(3))).mul_f32(rand::random_range(0.5..1.5));
                    due.push(Reverse((now() + rest, failures + 1)));
                }
            }
            endpoint.close(now(), connection);
            while let Some(sent) = endpoint.poll_transmit(buffer) {
                socket.send(sent.to, buffer, sent.segment_size);
            }
        }
    }
    waits
}

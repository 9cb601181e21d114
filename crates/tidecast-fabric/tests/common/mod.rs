//! Nodes on loopback, with plain UDP payloads. The tests wait for outcomes, and assert only on modelled times.

#![allow(dead_code, reason = "each test file uses a part")]

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use tidecast_fabric::{
    Fabric, FabricSockets, Line, LineKind, Link, Node, Options, Topology, edge_address,
};
use tidecast_net::{Socket, Sockets, now};
use tidecast_wire::time::Time;

pub const GROUP_V4: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(232, 0, 0, 1), 5000);
pub const GROUP: SocketAddr = SocketAddr::V4(GROUP_V4);
/// 1,000 bytes on the wire.
pub const PAYLOAD: usize = 972;
const PATIENCE: Duration = Duration::from_secs(20);

/// A backbone with two links under it, and lines of 8 Mbit/s under those in turn: a packet a millisecond.
pub fn topology(edges: usize, lines: u32) -> Topology {
    let link =
        |parent| Link { delay: Duration::from_millis(2), ..Link::new(parent, 1_000_000_000) };
    Topology {
        seed: 1,
        edges,
        links: vec![link(None), link(Some(0)), link(Some(0))],
        line_kinds: vec![LineKind::default()],
        lines: (0..lines)
            .map(|line| Line { link: 1 + line % 2, kind: 0, rate_bps: 8_000_000 })
            .collect(),
        ..Topology::default()
    }
}

pub fn one_host(topology: Topology) -> Fabric {
    Fabric::on_one_host(topology, (Ipv4Addr::LOCALHOST, 0).into())
}

pub fn start(topology: Topology) -> Node {
    Node::start(&one_host(topology), 0, Options { workers: Some(2), taps: 0 }).unwrap().0
}

pub fn source(edge: usize) -> IpAddr {
    edge_address(edge).ip()
}

pub fn console(fabric: &Fabric, line: usize) -> Socket {
    FabricSockets.console(&fabric.console_network(line), edge_address(0)).unwrap()
}

pub fn member(fabric: &Fabric, line: usize) -> Socket {
    let mut socket = console(fabric, line);
    socket.join(GROUP, &[source(0)]).unwrap();
    socket
}

pub fn sender(fabric: &Fabric, edge: usize) -> Socket {
    FabricSockets.sender(&fabric.edge_network(edge), source(edge)).unwrap()
}

pub fn edge(fabric: &Fabric, edge: usize) -> Socket {
    FabricSockets.edge(&fabric.edge_network(edge), edge_address(edge), 1).unwrap().remove(0)
}

/// Sends packets filled with each of `marks`, in one flush.
pub fn send(socket: &mut Socket, to: SocketAddr, marks: impl IntoIterator<Item = u8>) {
    marks.into_iter().for_each(|mark| socket.send(to, &[mark; PAYLOAD], PAYLOAD));
    socket.flush();
}

#[derive(Clone, Copy, Debug)]
pub struct Received {
    pub mark: u8,
    pub from: SocketAddr,
    pub multicast: bool,
    pub arrived: Time,
}

/// Takes what is waiting, and checks that it is whole and did not come before its time.
pub fn poll(socket: &mut Socket) -> Vec<Received> {
    let mut received = Vec::new();
    socket
        .receive(now(), &mut |packet| {
            assert_eq!(packet.bytes, [packet.bytes[0]; PAYLOAD]);
            assert!(packet.arrived <= now());
            let (from, multicast, arrived) = (packet.from, packet.multicast, packet.arrived);
            received.push(Received { mark: packet.bytes[0], from, multicast, arrived });
        })
        .unwrap();
    received
}

pub fn until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = now() + PATIENCE;
    while !done() {
        assert!(now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Everything up to and including the first packet with `mark`, but for the probes of [`await_flow`].
pub fn receive_through(socket: &mut Socket, mark: u8) -> Vec<Received> {
    let mut received = Vec::new();
    until("a packet", || {
        received.extend(poll(socket).into_iter().filter(|packet| packet.mark != 0));
        received.iter().any(|packet| packet.mark == mark)
    });
    received
}

pub fn marks(received: &[Received]) -> Vec<u8> {
    received.iter().map(|packet| packet.mark).collect()
}

/// Sends probes, marked 0, until every console has had one.
pub fn await_flow(sender: &mut Socket, consoles: &mut [Socket]) {
    let mut heard = vec![false; consoles.len()];
    until("the joins", || {
        send(sender, GROUP, [0]);
        consoles
            .iter_mut()
            .zip(&mut heard)
            .for_each(|(console, heard)| *heard |= !poll(console).is_empty());
        !heard.contains(&false)
    });
}

/// Sends until the edge hears the console, and returns the address that it sees.
pub fn introduce(
    console: &mut Socket,
    (index, edge): (usize, &mut Socket),
    mark: u8,
) -> SocketAddr {
    let mut from = None;
    until("a console's packet", || {
        send(console, edge_address(index), [mark]);
        from = poll(edge).iter().find(|packet| packet.mark == mark).map(|packet| packet.from);
        from.is_some()
    });
    from.unwrap()
}

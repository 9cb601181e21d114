//! Several nodes on loopback, each standing for a host.

mod common;

use std::net::{Ipv4Addr, UdpSocket};

use common::*;
use tidecast_fabric::{Change, Counters, Fabric, Node, Options, Target, Topology};

fn start_hosts(topology: Topology, hosts: u8, edge_hosts: usize) -> (Fabric, Vec<Node>) {
    // While this holds the port on 127.0.0.1, no other test is given it, and each host has it on an address of its own.
    let reserved = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let port = reserved.local_addr().unwrap().port();
    let fabric = Fabric::across(
        topology,
        (0..hosts).map(|host| ([127, 0, 1, host + 1], port).into()).collect(),
        edge_hosts,
    );
    let start = |host| Node::start(&fabric, host, Options { workers: Some(1), taps: 0 }).unwrap().0;
    let nodes = (0..hosts.into()).map(start).collect();
    (fabric, nodes)
}

fn stop(nodes: Vec<Node>) -> Counters {
    let mut total = Counters::default();
    nodes.into_iter().for_each(|node| total.merge(node.stop()));
    total
}

#[test]
fn everyone_below_a_link_loses_the_same_packets_whatever_their_host() {
    let (fabric, nodes) = start_hosts(topology(1, 40), 21, 1);
    let mut consoles: Vec<_> = (0..40).map(|line| member(&fabric, line)).collect();
    let mut sender = sender(&fabric, 0);
    await_flow(&mut sender, &mut consoles);
    let loss = nodes[0].apply(Target::Links(vec![1]), Change::Loss { loss: 0.5, burst: None });
    send(&mut sender, GROUP, 1..=30);
    assert_eq!(marks(&receive_through(&mut consoles[1], 30)), Vec::from_iter(1..=30));
    nodes[0].undo(loss);
    send(&mut sender, GROUP, [31]);
    let below: Vec<_> = consoles
        .iter_mut()
        .step_by(2)
        .map(|console| marks(&receive_through(console, 31)))
        .collect();
    assert!(
        (5..28).contains(&below[0].len()) && below.iter().all(|marks| *marks == below[0]),
        "{below:?}"
    );
    until("every host's report", || {
        send(&mut sender, GROUP, [0]);
        nodes[0].reach() == [40]
    });
    assert_eq!(stop(nodes).health.malformed, 0);
}

#[test]
fn a_lost_host_costs_the_consoles_of_other_hosts_no_packet() {
    let (fabric, mut nodes) = start_hosts(topology(1, 20), 21, 1);
    let mut by_host = Vec::from_iter(0..20);
    by_host.sort_by_key(|&line| fabric.host_of_line(line));
    let mut consoles: Vec<_> = by_host.into_iter().map(|line| member(&fabric, line)).collect();
    let mut sender = sender(&fabric, 0);
    await_flow(&mut sender, &mut consoles);
    nodes.truncate(11);
    consoles.truncate(10);
    nodes.remove(2);
    consoles.remove(1);
    send(&mut sender, GROUP, 1..=3);
    for console in &mut consoles {
        assert_eq!(marks(&receive_through(console, 3)), [1, 2, 3]);
    }
    assert_eq!(stop(nodes).health.unplanned_drops, 0);
}

#[test]
fn unicast_goes_straight_between_a_consoles_host_and_its_edges() {
    let (fabric, nodes) = start_hosts(topology(2, 2), 4, 2);
    let (mut console, mut edge) = (console(&fabric, 1), edge(&fabric, 1));
    let address = introduce(&mut console, (1, &mut edge), 1);
    send(&mut edge, address, 2..=20);
    assert_eq!(marks(&receive_through(&mut console, 20)), Vec::from_iter(2..=20));
    assert_eq!([0, 2].map(|host| nodes[host].counters().health.packets), [0, 0]);
    let total = stop(nodes);
    assert_eq!([total.links[0].unicast.total(), total.lines[1].unicast_bytes], [19_000; 2]);
    assert_eq!(total.health.unplanned_drops, 0);
}

#[test]
fn a_host_that_starts_late_loses_nothing() {
    let (fabric, mut nodes) = start_hosts(topology(1, 1), 2, 1);
    drop(nodes.remove(0));
    // The console's host dials in vain until the edge's is back.
    let mut console = console(&fabric, 0);
    send(&mut console, tidecast_fabric::edge_address(0), 1..=4);
    until("the uplink", || nodes[0].counters().lines[0].upstream_packets == 4);
    nodes.push(Node::start(&fabric, 0, Options::default()).unwrap().0);
    until("the packets", || nodes[1].counters().links[0].upstream_packets.total() == 4);
    assert_eq!(stop(nodes).health.unplanned_drops, 0);
}

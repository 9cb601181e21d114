//! One node, over real sockets.

mod common;

use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use common::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_fabric::frame::{Header, Kind, Party};
use tidecast_fabric::{
    Change, Error, FabricSockets, Line, Link, LinkCounters, Node, Options, Series, Target,
    Topology, edge_address,
};
use tidecast_net::{Network, Sockets, now};

#[test]
fn members_get_a_burst_whole_and_spaced_by_their_line() {
    let node = start(topology(1, 4));
    let mut consoles: Vec<_> = (0..4).map(|line| member(node.fabric(), line)).collect();
    let mut sender = sender(node.fabric(), 0);
    await_flow(&mut sender, &mut consoles);
    let sent = now();
    send(&mut sender, GROUP, 1..=40);
    for console in &mut consoles {
        let received = receive_through(console, 40);
        assert_eq!(marks(&received), Vec::from_iter(1..=40));
        assert!(received.iter().all(|packet| packet.multicast && packet.from == edge_address(0)));
        assert!(received[0].arrived - sent >= Duration::from_millis(2 + 2 + 1 + 5));
        assert!(
            received
                .windows(2)
                .all(|pair| pair[1].arrived - pair[0].arrived == Duration::from_millis(1))
        );
    }
    let counters = node.stop();
    assert_eq!(counters.peak_members(), 4);
    assert_eq!(
        counters.links[0].multicast.total(),
        counters.links[1].multicast.total(),
        "one copy on each link"
    );
    assert_eq!((counters.health.unplanned_drops, counters.health.malformed), (0, 0));
}

#[test]
fn only_joined_sources_and_links_with_members_carry_a_group() {
    let node = start(topology(2, 2));
    let mut consoles = [member(node.fabric(), 0)];
    let (mut joined, mut other) = (sender(node.fabric(), 0), sender(node.fabric(), 1));
    await_flow(&mut joined, &mut consoles);
    send(&mut other, GROUP, [1]);
    send(&mut joined, GROUP, [2]);
    assert_eq!(marks(&receive_through(&mut consoles[0], 2)), [2]);
    until("the busiest source", || {
        send(&mut joined, GROUP, [0]);
        node.reach() == [1, 0]
    });
    assert_eq!(node.stop().links[2].multicast.total(), 0);
}

#[test]
fn a_left_group_loads_the_line_but_is_not_handed_over() {
    let mut topology = topology(1, 1);
    topology.line_kinds[0].leave_delay = Duration::from_secs(60);
    let node = start(topology);
    let (mut consoles, mut sender) = ([member(node.fabric(), 0)], sender(node.fabric(), 0));
    let mut edge = edge(node.fabric(), 0);
    await_flow(&mut sender, &mut consoles);
    consoles[0].leave(GROUP);
    let address = introduce(&mut consoles[0], (0, &mut edge), 1);
    let before = node.counters().lines[0].multicast_bytes;
    send(&mut sender, GROUP, 1..=10);
    send(&mut edge, address, [11]);
    assert_eq!(marks(&receive_through(&mut consoles[0], 11)), [11]);
    until("the line's load", || node.counters().lines[0].multicast_bytes >= before + 10_000);
}

#[test]
fn unicast_goes_both_ways_and_follows_a_change_of_address() {
    let node = start(topology(1, 1));
    let (mut console, mut edge) = (console(node.fabric(), 0), edge(node.fabric(), 0));
    let first = introduce(&mut console, (0, &mut edge), 1);
    send(&mut edge, first, [2]);
    let reply = receive_through(&mut console, 2)[0];
    assert_eq!((reply.from, reply.multicast), (edge_address(0), false));

    node.change_address(&[0]);
    let second = introduce(&mut console, (0, &mut edge), 3);
    assert!(first.ip() != second.ip() && first.port() != second.port());
    send(&mut edge, first, [4]);
    send(&mut edge, second, [5]);
    assert_eq!(marks(&receive_through(&mut console, 5)), [5]);
    assert_eq!(node.stop().links[0].unicast.total(), 3000);
}

#[test]
fn an_edges_sockets_each_keep_their_own_consoles() {
    let node = start(topology(1, 32));
    let mut shards =
        FabricSockets.edge(&node.fabric().edge_network(0), edge_address(0), 2).unwrap();
    let mut consoles: Vec<_> = (0..32).map(|line| console(node.fabric(), line)).collect();
    let mut heard = [(); 2].map(|()| std::collections::BTreeSet::new());
    let mut packets = 0;
    until("every console, repeatedly", || {
        consoles.iter_mut().for_each(|console| send(console, edge_address(0), [1]));
        for (shard, heard) in shards.iter_mut().zip(&mut heard) {
            heard.extend(poll(shard).iter().map(|packet| packet.from).inspect(|_| packets += 1));
        }
        heard[0].len() + heard[1].len() >= 32 && packets >= 96
    });
    assert!(heard[0].is_disjoint(&heard[1]) && heard.iter().all(|heard| heard.len() >= 4));
}

#[test]
fn a_new_socket_takes_the_line_over_and_the_old_joins_lapse() {
    let node = start(topology(1, 1));
    let (mut old, mut sender) = ([member(node.fabric(), 0)], sender(node.fabric(), 0));
    await_flow(&mut sender, &mut old);
    let mut new = [console(node.fabric(), 0)];
    until("the old joins to lapse", || {
        send(&mut sender, GROUP, [0]);
        node.reach() == [0]
    });
    new[0].join(GROUP, &[source(0)]).unwrap();
    drop(old);
    await_flow(&mut sender, &mut new);
}

#[test]
fn a_console_that_dies_without_a_word_loses_its_groups() {
    let node = start(topology(1, 1));
    let fabric = node.fabric();
    let join = tidecast_fabric::frame::Join {
        serial: 0,
        group: *GROUP_V4.ip(),
        sources: vec![[198, 18, 0, 1].into()],
    };
    let header = Header::new(fabric.id, Kind::Joins, Party::Console(0), 7).encode();
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    socket
        .send_to(
            &postcard::to_extend(&vec![join], header.to_vec()).unwrap(),
            fabric.placement.hosts[0],
        )
        .unwrap();
    let mut sender = sender(fabric, 0);
    let mut await_reach = |consoles| {
        until("a change of reach", || {
            send(&mut sender, GROUP, [0]);
            node.reach() == [consoles]
        });
    };
    await_reach(1);
    drop(socket);
    await_reach(0);
    assert_eq!(node.stop().health.unplanned_drops, 0);
}

#[test]
fn an_expired_membership_comes_back_only_with_a_new_join() {
    let node = start(topology(1, 2));
    let mut consoles = [member(node.fabric(), 0), member(node.fabric(), 1)];
    let mut sender = sender(node.fabric(), 0);
    await_flow(&mut sender, &mut consoles);
    node.expire_memberships(&[0]);
    send(&mut sender, GROUP, [1]);
    receive_through(&mut consoles[1], 1);
    consoles[0].leave(GROUP);
    consoles[0].join(GROUP, &[source(0)]).unwrap();
    let mut received = Vec::new();
    until("the new join", || {
        send(&mut sender, GROUP, [2]);
        received.extend(marks(&poll(&mut consoles[0])));
        received.contains(&2)
    });
    assert!(!received.contains(&1));
}

#[test]
fn changes_hit_their_targets_until_they_are_undone() {
    let node = start(topology(1, 3));
    let mut consoles: Vec<_> = (0..3).map(|line| member(node.fabric(), line)).collect();
    let mut sender = sender(node.fabric(), 0);
    await_flow(&mut sender, &mut consoles);
    let changes = [
        node.apply(Target::Lines(vec![0]), Change::BlockMulticast),
        node.apply(Target::Links(vec![2]), Change::Cut),
    ];
    send(&mut sender, GROUP, [1]);
    receive_through(&mut consoles[2], 1);
    changes.into_iter().for_each(|change| node.undo(change));
    send(&mut sender, GROUP, [2]);
    assert!(consoles.iter_mut().all(|console| marks(&receive_through(console, 2)) == [2]));
}

#[test]
fn taps_see_what_edges_send_and_consoles_below_a_link_get_what_is_injected() {
    let (node, taps) =
        Node::start(&one_host(topology(1, 2)), 0, Options { workers: None, taps: 2 }).unwrap();
    let mut consoles = [member(node.fabric(), 0), member(node.fabric(), 1)];
    let mut sender = sender(node.fabric(), 0);
    send(&mut sender, "232.0.0.2:5000".parse().unwrap(), [1]);
    await_flow(&mut sender, &mut consoles);
    node.inject(1, [198, 18, 0, 1].into(), GROUP_V4, &[2; PAYLOAD]);
    send(&mut sender, GROUP, [3]);
    assert_eq!(marks(&receive_through(&mut consoles[0], 3)), [2, 3]);
    assert_eq!(marks(&receive_through(&mut consoles[1], 3)), [3]);
    assert_eq!(node.stop().health.untapped, 0);
    let mut seen = Vec::new();
    taps.into_iter().for_each(|tap| tap.run(|packet| seen.push(packet.bytes[0])));
    seen.retain(|&mark| mark != 0);
    assert_eq!(seen, [1, 3]);
}

#[test]
fn consoles_without_a_line_are_each_lent_one() {
    let node = start(Topology::simple(1, 100_000_000));
    let mut edge = edge(node.fabric(), 0);
    let mut consoles = [(); 2].map(|()| {
        FabricSockets.console(&node.fabric().any_console_network(), edge_address(0)).unwrap()
    });
    let first = introduce(&mut consoles[0], (0, &mut edge), 1);
    assert_ne!(first.ip(), introduce(&mut consoles[1], (0, &mut edge), 2).ip());
}

#[test]
fn packets_that_never_reached_the_node_are_unplanned_drops() {
    let node = start(topology(1, 1));
    let party = Party::Sender([198, 18, 0, 1].into());
    let header = Header { sequence: 25, ..Header::new(node.fabric().id, Kind::Packets, party, 7) };
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    socket
        .send_to(&[&header.encode()[..], &[0, 0]].concat(), node.fabric().placement.hosts[0])
        .unwrap();
    until("the count", || node.counters().health.unplanned_drops == 25);
}

#[test]
fn a_consoles_unplanned_drops_are_counted_for_its_line() {
    let node = start(topology(1, 2));
    let joins = Header::new(node.fabric().id, Kind::Joins, Party::Console(1), 7);
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let frame = [&Header { overrun: 25, ..joins }.encode()[..], &[0]].concat();
    socket.send_to(&frame, node.fabric().placement.hosts[0]).unwrap();
    let drops = || Vec::from_iter(node.counters().lines.iter().map(|line| line.unplanned_drops));
    until("the count", || drops() == [0, 25]);
}

#[test]
fn malformed_datagrams_are_counted_and_harm_nothing() {
    let node = start(topology(1, 1));
    let Network::Fabric(attachment) = node.fabric().console_network(0) else {
        panic!("not a fabric")
    };
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let parties =
        [Party::Console(9), Party::Node(0), Party::Node(9), Party::Sender([198, 18, 0, 1].into())];
    let mut random = SmallRng::seed_from_u64(1);
    for count in 1..=100 {
        let kind = [Kind::Packets, Kind::Joins, Kind::Peer][count % 3];
        let mut frame =
            Header::new(attachment.fabric, kind, parties[count % 4], 7).encode().to_vec();
        frame.extend((0..random.random_range(3..200)).map(|_| random.random::<u8>()));
        frame.truncate(if count % 5 == 0 {
            random.random_range(0..Header::LEN)
        } else {
            frame.len()
        });
        socket.send_to(&frame, attachment.node).unwrap();
    }
    until("the count", || node.counters().health.malformed == 100);
    await_flow(&mut sender(node.fabric(), 0), &mut [member(node.fabric(), 0)]);
}

#[test]
fn a_bad_topology_and_a_taken_port_are_errors() {
    let mut looped = topology(1, 1);
    looped.links[1].parent = Some(2);
    let error = Node::start(&one_host(looped), 0, Options::default()).err().unwrap();
    assert_eq!(error.to_string(), "invalid fabric: link 1 must have an earlier link as its parent");
    let node = start(topology(1, 1));
    assert!(matches!(Node::start(node.fabric(), 0, Options::default()), Err(Error::Io(_))));
}

#[test]
fn an_edges_channels_and_unicast_share_its_port() {
    let node = start(Topology { port_bps: Some(800_000), ..topology(1, 1) });
    let (mut consoles, mut edge) = ([member(node.fabric(), 0)], edge(node.fabric(), 0));
    let console = introduce(&mut consoles[0], (0, &mut edge), 9);
    await_flow(&mut edge, &mut consoles);
    std::thread::sleep(Duration::from_millis(300));
    for mark in 1..=6 {
        edge.send(if mark % 2 == 0 { GROUP } else { console }, &[mark; PAYLOAD], PAYLOAD);
    }
    edge.flush();
    let received = receive_through(&mut consoles[0], 6);
    assert_eq!(marks(&received), [1, 2, 3, 4, 5, 6]);
    assert_eq!(received[5].arrived - received[0].arrived, Duration::from_millis(50));
    assert_eq!(node.stop().unicast_sent[0].total(), 3000);
}

#[test]
fn a_relay_serves_the_lines_below_its_link_without_crossing_it() {
    let mut topology = topology(1, 3);
    topology.links.push(Link::new(Some(1), 1_000_000_000));
    topology.lines.push(Line { link: 3, ..topology.lines[0] });
    topology.relays = vec![2];
    let node = start(topology);
    let mut relay = edge(node.fabric(), 1);
    for line in [0, 3] {
        let mut console = console(node.fabric(), line);
        let address = introduce(&mut console, (1, &mut relay), 1 + line as u8);
        send(&mut relay, address, [7]);
        assert_eq!(receive_through(&mut console, 7)[0].from, edge_address(1));
    }
    let crossed = |link: &LinkCounters| (link.unicast.total(), link.upstream.total() > 0);
    let counters = node.counters();
    assert_eq!(
        [0, 1, 3].map(|it| crossed(&counters.links[it])),
        [(0, false), (0, false), (1000, true)]
    );
    assert_eq!(Vec::from_iter(counters.unicast_sent.iter().map(Series::total)), [0, 2000]);

    let mut outsider = console(node.fabric(), 1);
    until("a packet from another branch to be dropped", || {
        send(&mut outsider, edge_address(1), [8]);
        node.counters().health.unroutable > 0
    });
    assert!(!marks(&poll(&mut relay)).contains(&8));
}

#[test]
fn a_console_on_several_groups_of_a_channel_is_one_member() {
    let node = start(Topology { groups_per_channel: 16, ..topology(1, 2) });
    let mut consoles = [0, 1].map(|line| console(node.fabric(), line));
    let layer = |index| (Ipv4Addr::new(232, 0, 0, index), GROUP.port()).into();
    consoles[0].join(layer(2), &[source(0)]).unwrap();
    consoles[0].join(layer(16), &[source(0)]).unwrap();
    consoles.iter_mut().for_each(|console| console.join(GROUP, &[source(0)]).unwrap());
    await_flow(&mut sender(node.fabric(), 0), &mut consoles);
    let groups = node.stop().groups;
    let peaks = groups.iter().map(|(group, it)| (group.octets()[3], it.peak_on_one_host));
    assert_eq!(Vec::from_iter(peaks), [(0, 2), (16, 1)]);
}

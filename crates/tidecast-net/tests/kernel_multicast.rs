//! Real source-specific multicast, between two network namespaces that have no other link.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use tidecast_net::{KernelSockets, Network, Socket, Sockets, now};
use tidecast_testing::{NetworkNamespace, in_private_network, system};

const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
struct Family {
    host: fn(u8) -> String,
    group: fn(u8) -> String,
    prefix: &'static str,
}

const FAMILIES: [Family; 2] = [
    Family {
        host: |n| format!("192.0.2.{n}"),
        group: |n| format!("232.0.0.{n}:5000"),
        prefix: "/24",
    },
    Family {
        host: |n| format!("2001:db8::{n}"),
        group: |n| format!("[ff3e::8000:{n}]:5000"),
        prefix: "/64 nodad",
    },
];

impl Family {
    fn host(self, number: u8) -> IpAddr {
        (self.host)(number).parse().unwrap()
    }

    fn group(self, number: u8) -> SocketAddr {
        (self.group)(number).parse().unwrap()
    }

    fn console(self) -> Socket {
        KernelSockets.console(&network("home"), (self.host(1), 4433).into()).unwrap()
    }
}

fn network(interface: &str) -> Network {
    Network::Kernel { interface: Some(interface.into()), ttl: 9 }
}

fn ip(arguments: &str) {
    system(&format!("ip {arguments}"));
}

/// Runs `test` for each family, in the consoles' namespace, with senders at hosts 1 to 3 in the other.
fn in_namespaces(test: fn(Family, &mut [Socket])) {
    let run = move |family: Family| {
        let homes = NetworkNamespace::current();
        let _edges = NetworkNamespace::enter_new();
        ip(&format!("link add edge type veth peer name home netns {}", homes.path()));
        ip("link set edge up");
        (1..=3).for_each(|host| {
            ip(&format!("address add {}{} dev edge", family.host(host), family.prefix))
        });
        let mut senders = [1, 2, 3]
            .map(|host| KernelSockets.sender(&network("edge"), family.host(host)).unwrap());
        homes.enter();
        ip("link set home up");
        ip(&format!("address add {}{} dev home", family.host(9), family.prefix));
        await_link(family, &mut senders[0]);
        test(family, &mut senders);
    };
    FAMILIES.into_iter().for_each(|family| in_private_network(|| run(family)));
}

fn await_link(family: Family, sender: &mut Socket) {
    let (mut console, mut heard, deadline) = (family.console(), false, now() + PATIENCE);
    console.join(family.group(99), &[family.host(1)]).unwrap();
    while !heard {
        assert!(now() < deadline, "the link never came up");
        sender.send(family.group(99), &[0], 1);
        console.receive(now() + Duration::from_millis(20), &mut |_| heard = true).unwrap();
    }
}

/// The next `count` multicast packets, or more if they came together: source, first byte and length.
fn take(console: &mut Socket, count: usize) -> Vec<(IpAddr, u8, usize)> {
    let (mut taken, deadline) = (Vec::new(), now() + PATIENCE);
    while taken.len() < count && now() < deadline {
        let mut each = |packet: tidecast_net::Datagram<'_>| {
            assert!(packet.multicast);
            taken.push((packet.from.ip(), packet.bytes[0], packet.bytes.len()));
        };
        console.receive(deadline, &mut each).unwrap();
    }
    taken
}

#[test]
fn a_group_delivers_its_joined_sources_and_no_other() {
    in_namespaces(|family, senders| {
        let mut console = family.console();
        console.join(family.group(1), &[family.host(2), family.host(3)]).unwrap();
        senders.iter_mut().for_each(|sender| sender.send(family.group(1), &[1; 100], 100));
        assert_eq!(take(&mut console, 2), [(family.host(2), 1, 100), (family.host(3), 1, 100)]);
    });
}

#[test]
fn a_change_of_sources_does_not_interrupt_the_one_that_stays() {
    in_namespaces(|family, senders| {
        let (mut console, group) = (family.console(), family.group(1));
        console.join(group, &[family.host(1), family.host(2)]).unwrap();
        senders[1].send(group, &[1], 1);
        console.join(group, &[family.host(2), family.host(3)]).unwrap();
        senders.iter_mut().for_each(|sender| sender.send(group, &[2], 1));
        let expected = [(2, 1), (2, 2), (3, 2)].map(|(host, mark)| (family.host(host), mark, 1));
        assert_eq!(take(&mut console, 3), expected);
    });
}

#[test]
fn a_join_that_only_partly_fits_admits_its_first_source() {
    in_namespaces(|family, senders| {
        let mut console = family.console();
        let sources: Vec<_> = (3..100).map(|host| family.host(host)).collect();
        console.join(family.group(1), &sources).unwrap();
        senders[2].send(family.group(1), &[1], 1);
        assert_eq!(take(&mut console, 1), [(family.host(3), 1, 1)]);
    });
}

#[test]
fn a_console_can_join_more_groups_than_one_socket_holds() {
    in_namespaces(|family, senders| {
        let mut console = family.console();
        let sources = [1, 2, 3, 4, 5].map(|host| family.host(host));
        (1..=45).for_each(|group| console.join(family.group(group), &sources).unwrap());
        (1..=45).for_each(|group| senders[0].send(family.group(group), &[group], 1));
        let mut marks: Vec<_> = take(&mut console, 45).iter().map(|packet| packet.1).collect();
        marks.sort_unstable();
        assert_eq!(marks, Vec::from_iter(1..=45));
    });
}

#[test]
fn left_groups_and_other_sockets_groups_are_not_delivered() {
    in_namespaces(|family, senders| {
        let (mut console, mut neighbour, source) =
            (family.console(), family.console(), family.host(1));
        (1..=2).for_each(|group| console.join(family.group(group), &[source]).unwrap());
        (2..=3).for_each(|group| neighbour.join(family.group(group), &[source]).unwrap());
        console.leave(family.group(2));
        (1..=3).rev().for_each(|group| senders[0].send(family.group(group), &[group], 1));
        assert_eq!(take(&mut console, 1), [(source, 1, 1)]);
        assert_eq!(take(&mut neighbour, 2), [(source, 3, 1), (source, 2, 1)]);
        assert_eq!(console.counters().discarded, 0, "the kernel kept them out");
    });
}

#[test]
fn batches_arrive_as_packets_stamped_with_their_arrival() {
    in_namespaces(|family, senders| {
        let mut console = family.console();
        console.join(family.group(1), &[family.host(1)]).unwrap();
        let packets: Vec<u8> =
            (0..=100).flat_map(|mark| vec![mark; if mark < 100 { 1400 } else { 70 }]).collect();
        senders[0].send(family.group(1), &packets, 1400);
        let expected =
            (0..=100).map(|mark| (family.host(1), mark, if mark < 100 { 1400 } else { 70 }));
        assert_eq!(take(&mut console, 101), Vec::from_iter(expected));

        senders[0].send(family.group(1), &[1], 1);
        std::thread::sleep(Duration::from_millis(200));
        let mut waited = Duration::ZERO;
        console.receive(now() + PATIENCE, &mut |packet| waited = now() - packet.arrived).unwrap();
        assert!((Duration::from_millis(100)..PATIENCE).contains(&waited), "{waited:?}");
    });
}

#[test]
fn multicast_leaves_with_the_configured_hop_limit() {
    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
    in_namespaces(|family, senders| {
        let mut console = family.console();
        console.join(family.group(1), &[family.host(1)]).unwrap();
        // An ordinary socket gets every group that the machine has joined.
        let mut elsewhere = family.group(1);
        elsewhere.set_port(5001);
        let listener =
            UdpSocket::bind(if elsewhere.is_ipv4() { "0.0.0.0:5001" } else { "[::]:5001" })
                .unwrap();
        listener.set_read_timeout(Some(PATIENCE)).unwrap();
        match elsewhere {
            SocketAddr::V4(_) => setsockopt(&listener, sockopt::Ipv4RecvTtl, &true).unwrap(),
            SocketAddr::V6(_) => setsockopt(&listener, sockopt::Ipv6RecvHopLimit, &true).unwrap(),
        }
        senders[0].send(elsewhere, &[1], 1);
        let mut control = nix::cmsg_space!(i32);
        let message =
            recvmsg::<()>(listener.as_raw_fd(), &mut [], Some(&mut control), MsgFlags::empty())
                .unwrap();
        let hops = message.cmsgs().unwrap().next();
        assert!(
            matches!(
                hops,
                Some(ControlMessageOwned::Ipv4Ttl(9) | ControlMessageOwned::Ipv6HopLimit(9))
            ),
            "{hops:?}"
        );
    });
}

#[test]
fn a_wake_ends_the_wait_and_an_unknown_interface_is_named() {
    let toward = "127.0.0.1:4433".parse().unwrap();
    let mut console = KernelSockets.console(&Network::default(), toward).unwrap();
    let deadline = now() + PATIENCE;
    console.waker().wake();
    console.receive(deadline, &mut |packet| panic!("got {packet:?}")).unwrap();
    assert!(now() < deadline);
    let error = KernelSockets.console(&network("absent0"), toward).err().unwrap();
    assert_eq!(error.to_string(), "no network interface is named \"absent0\"");
}

#[test]
fn memberships_follow_the_route_to_their_source() {
    in_namespaces(|family, senders| {
        ip("link add spare type veth peer name nowhere");
        ["spare", "nowhere"].iter().for_each(|name| ip(&format!("link set {name} up")));
        ip(&format!("address add {} dev spare nodad", family.host(77)));
        let detour = format!("{} dev spare src {}", family.host(1), family.host(77));
        ip(&format!("route add {detour}"));
        let mut console =
            KernelSockets.console(&Network::default(), (family.host(1), 4433).into()).unwrap();
        console.join(family.group(1), &[family.host(1)]).unwrap();
        assert_eq!(console.multicast_path().interface.unwrap(), "spare");
        senders[0].send(family.group(1), &[1], 1);

        ip(&format!("route delete {detour}"));
        let (mut heard, deadline) = (None, now() + PATIENCE);
        while heard.is_none() && now() < deadline {
            console
                .receive(now() + Duration::from_millis(20), &mut |packet| {
                    heard = Some(packet.bytes[0])
                })
                .unwrap();
            senders[0].send(family.group(1), &[2], 1);
        }
        assert_eq!(heard, Some(2));
    });
}

#[test]
fn an_icmp_error_costs_a_sender_no_packet() {
    in_namespaces(|family, senders| {
        let (mut console, group) = (family.console(), family.group(1));
        console.join(group, &[family.host(1)]).unwrap();
        for mark in 0..20 {
            // Nothing listens there, so the home answers that the port is unreachable.
            senders[0].send((family.host(9), 9).into(), &[0; 300], 100);
            senders[0].send(group, &[mark; 200], if mark % 2 == 0 { 100 } else { 200 });
            let taken = take(&mut console, if mark % 2 == 0 { 2 } else { 1 });
            assert_eq!(taken.iter().map(|(_, _, len)| len).sum::<usize>(), 200);
        }
        assert_eq!(senders[0].counters().send_failures, 0);
    });
}

#[test]
fn a_sender_follows_its_interface_when_that_is_made_again() {
    let run = |family: Family| {
        let make = || {
            ip("link add edge type veth peer name home");
            ["edge", "home"].iter().for_each(|name| ip(&format!("link set {name} up")));
            ip(&format!("address add {}{} dev edge", family.host(1), family.prefix));
        };
        let packets_in = || {
            let links = String::from_utf8(system("cat /proc/thread-self/net/dev")).unwrap();
            let row = links.lines().find_map(|row| row.trim().strip_prefix("home:")).unwrap();
            row.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
        };
        make();
        let mut sender = KernelSockets.sender(&network("edge"), family.host(1)).unwrap();
        ip("link delete edge");
        sender.send(family.group(1), &[1], 1);
        assert_eq!(sender.counters().send_failures, 1);
        make();
        let deadline = now() + PATIENCE;
        while packets_in() < 200 {
            assert!(now() < deadline, "{:?}", sender.counters());
            (0..20).for_each(|_| sender.send(family.group(1), &[1], 1));
        }
    };
    FAMILIES.into_iter().for_each(|family| in_private_network(|| run(family)));
}

#[test]
fn only_a_host_beyond_a_router_has_one_whatever_the_default_route_is() {
    in_private_network(|| {
        system("ip link add home type bridge");
        system("ip address add 192.168.1.2/24 dev home");
        system("ip link set home up");
        system("ip route add default via 192.168.1.1");
        system("ip route add 198.51.100.0/24 via 192.168.1.9");
        let network = Network::Kernel { interface: None, ttl: 1 };
        let socket = KernelSockets.console(&network, ([127, 0, 0, 1], 1).into()).unwrap();
        let router =
            |host: &str| Some(socket.router_toward(host.parse().unwrap())?.ip().to_string());
        assert_eq!(
            ["127.0.0.5", "::1", "192.168.1.2", "192.168.1.7"].map(router),
            [None, None, None, None]
        );
        assert_eq!(
            ["192.0.2.1", "198.51.100.1"].map(|it| router(it).unwrap()),
            ["192.168.1.1", "192.168.1.9"]
        );
    });
}

#[test]
fn a_console_whose_sockets_are_aborted_opens_them_again() {
    in_namespaces(|family, senders| {
        let (mut console, group) = (family.console(), family.group(1));
        console.join(group, &[family.host(1)]).unwrap();
        let peer = UdpSocket::bind((family.host(9), 0)).unwrap();
        peer.set_read_timeout(Some(PATIENCE)).unwrap();
        let peers_address = peer.local_addr().unwrap();
        for mark in 1..3 {
            let others = format!("sport != {}", peers_address.port());
            system(&format!("ss --kill --udp --all {others}"));
            console.receive(now(), &mut |_| {}).unwrap();
            senders[0].send(group, &[mark], 1);
            assert_eq!(take(&mut console, 1), [(family.host(1), mark, 1)]);

            console.send(peers_address, &[mark], 1);
            peer.send_to(&[mark], peer.recv_from(&mut [0]).unwrap().1).unwrap();
            let mut answer = None;
            console.receive(now() + PATIENCE, &mut |it| answer = Some(it.bytes[0])).unwrap();
            assert_eq!(answer, Some(mark));
        }
    });
}

#[test]
fn a_server_that_listens_on_every_address_answers_from_the_one_that_was_asked() {
    in_namespaces(|family, _| {
        ip(&format!("address add {}{} dev home", family.host(10), family.prefix));
        let network = Network::default();
        let (any, any_ipv6) = ("0.0.0.0:4433".parse().unwrap(), "[::]:4433".parse().unwrap());
        let dual = || KernelSockets.dual_stack_edge(&network, [any, any_ipv6], 2).unwrap();
        let single = || KernelSockets.edge(&network, any_ipv6, 2).unwrap();
        for listen in [&dual as &dyn Fn() -> Vec<Socket>, &single] {
            let mut shards = listen();
            for host in [9, 10] {
                let asked = SocketAddr::new(family.host(host), 4433);
                let peer = UdpSocket::bind((family.host(19 - host), 0)).unwrap();
                peer.set_read_timeout(Some(PATIENCE)).unwrap();
                peer.send_to(&[1], asked).unwrap();
                let (mut from, deadline) = (None, now() + PATIENCE);
                while from.is_none() && now() < deadline {
                    for shard in &mut shards {
                        shard.receive(now(), &mut |it| from = Some(it.from)).unwrap();
                    }
                }
                // One shard sends a packet, and the other a batch of two.
                shards[0].send(from.unwrap(), &[2], 1);
                shards[1].send(from.unwrap(), &[3, 4], 1);
                (0..3).for_each(|_| assert_eq!(peer.recv_from(&mut [0]).unwrap().1, asked));
            }
        }
    });
}

#[test]
fn groups_are_joined_on_the_routes_interface_though_another_has_its_address() {
    in_private_network(|| {
        for name in ["unplugged", "working"] {
            ip(&format!("link add {name} type bridge"));
            ip(&format!("address add 192.0.2.9/24 dev {name}"));
        }
        ip("link set working up");
        let interface_toward = |source: &str| {
            let edge = SocketAddr::new(source.parse().unwrap(), 4433);
            let mut console = KernelSockets.console(&Network::default(), edge).unwrap();
            console.join(FAMILIES[0].group(1), &[edge.ip()]).unwrap();
            console.multicast_path().interface.unwrap()
        };
        assert_eq!(interface_toward("192.0.2.1"), "working");
        // An edge on the console's own machine sends from the interface that has its address.
        ip("address add 198.51.100.1/24 dev working");
        assert_eq!(interface_toward("198.51.100.1"), "working");
    });
}

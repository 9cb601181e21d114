//! What `get` says, and does, in homes where multicast does not simply work.

use tidecast_testing::{NetworkNamespace, in_private_network, system};

use crate::harness::Workdir;

/// Each home has `eth0` to the edge, and a default route through `spare`, which leads nowhere.
/// This is what else is done to it, what is added to `get`, and the cause that `get` must name.
const HOMES: [(&[&str], &str, Option<&str>); 7] = [
    (&[], "", None),
    (&[], "--interface spare", Some("joined on spare, but eth0 leads to the edges")),
    (&["sysctl -w net.ipv4.igmp_max_memberships=0"], "", Some("refuses to join")),
    (
        &[
            "nft add table ip wall",
            "nft add chain ip wall in { type filter hook input priority 0 ; }",
            "nft add rule ip wall in ip daddr 224.0.0.0/4 drop",
        ],
        "",
        Some("firewall"),
    ),
    (
        &[
            "nft add table netdev wall",
            "nft add chain netdev wall in { type filter hook ingress device eth0 priority 0 ; }",
            "nft add rule netdev wall in ip daddr 224.0.0.0/4 drop",
        ],
        "",
        Some("the gateway or the provider"),
    ),
    (
        &[
            "nft add table netdev wall",
            "nft add chain netdev wall in { type filter hook ingress device eth0 priority 0 ; }",
            "nft add rule netdev wall in ip length > 1300 drop",
        ],
        "",
        Some("too large"),
    ),
    (
        &[
            "sysctl -w net.ipv4.conf.eth0.force_igmp_version=2",
            "nft add table netdev wall",
            "nft add chain netdev wall in { type filter hook ingress device eth0 priority 0 ; }",
            "nft add rule netdev wall in ip daddr 224.0.0.0/4 drop",
        ],
        "",
        Some("on eth0 speaks IGMPv2"),
    ),
];

#[test]
fn get_joins_toward_the_edges_and_says_why_when_nothing_comes() {
    in_private_network(|| {
        let (work, provider) = (Workdir::new(), NetworkNamespace::current());
        // Without batching, a filter sees packets of the size that a wire would carry.
        system("ip link add hub gso_max_segs 1 type bridge mcast_snooping 0");
        system("ip address add 192.0.2.1/24 dev hub");
        system("ip link set hub up");
        let rates = "--backbone 1Gbit --slowest-line 8Mbit --fastest-line 8Mbit";
        work.run(&format!("init --dir fleet {rates} --interface hub 192.0.2.1"));
        let _edge = work.start("edge --config fleet/edge-0/edge.toml");
        work.wait_until_serving(0);
        let hash = work.publish("patch", 8_000_000);

        let mut gets = Vec::new();
        for (number, (changes, options, cause)) in (10..).zip(HOMES) {
            let home = NetworkNamespace::enter_new();
            system(&format!(
                "ip link add eth0 type veth peer name port{number} netns {}",
                provider.path()
            ));
            system(&format!("ip address add 192.0.2.{number}/24 dev eth0"));
            system("ip link add spare type veth peer name nowhere");
            system("ip address add 198.51.100.1/24 dev spare");
            for interface in ["eth0", "spare", "nowhere"] {
                system(&format!("ip link set {interface} up"));
            }
            system("ip route add default dev spare");
            changes.iter().for_each(|change| drop(system(change)));
            provider.enter();
            system(&format!("ip link set port{number} master hub up"));
            home.enter();
            let get =
                format!("get --fleet fleet patch -o copy-{number} --max-rate 8Mbit {options}");
            gets.push((work.start(&get), number, cause, home));
            provider.enter();
        }
        for (mut get, number, cause, _home) in gets {
            get.succeed();
            assert_eq!(work.hash(&format!("copy-{number}")), hash);
            let printed = get.printed();
            let said: Vec<_> =
                printed.lines().filter(|line| line.contains("No multicast")).collect();
            match cause {
                None => assert!(
                    said.is_empty() && !printed.contains(" 0 B came by multicast"),
                    "{printed}"
                ),
                Some(cause) => {
                    assert!(said.len() == 1 && said[0].contains(cause), "{cause}: {printed}");
                    assert!(
                        !printed.contains("on 1 layer") && !printed.contains(" layers\n"),
                        "{printed}"
                    );
                }
            }
        }
    });
}

#[test]
fn get_names_a_querier_that_speaks_mld_version_1() {
    in_private_network(|| {
        let (work, provider) = (Workdir::new(), NetworkNamespace::current());
        system("sysctl -w net.ipv6.conf.default.accept_dad=0");
        system(
            "ip link add hub type bridge mcast_mld_version 1 mcast_startup_query_interval 100 mcast_query_interval 100",
        );
        system("ip address add 2001:db8::1/64 dev hub");
        let home = NetworkNamespace::enter_new();
        system("sysctl -w net.ipv6.conf.default.accept_dad=0");
        system(&format!("ip link add eth0 type veth peer name port netns {}", provider.path()));
        system("ip address add 2001:db8::10/64 dev eth0");
        system("ip link set eth0 up");
        system("nft add table netdev wall");
        system(
            "nft add chain netdev wall in { type filter hook ingress device eth0 priority 0 ; }",
        );
        system("nft add rule netdev wall in ip6 daddr ff30::/12 drop");
        provider.enter();
        system("ip link set port master hub up");
        system("ip link set hub up");
        system("ip link set hub type bridge mcast_querier 1");
        let rates = "--backbone 1Gbit --slowest-line 8Mbit --fastest-line 8Mbit";
        work.run(&format!("init --dir fleet {rates} --interface hub 2001:db8::1"));
        let _edge = work.start("edge --config fleet/edge-0/edge.toml");
        work.wait_until_serving(0);
        work.publish("patch", 16_000_000);
        home.enter();
        let mut get = work.start("get --fleet fleet patch -o copy --max-rate 8Mbit");
        get.wait_to_print("on eth0 speaks IGMPv2 or MLDv1");
    });
}

#[test]
fn get_says_when_its_own_system_stops_its_packets() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit 192.0.2.1");
        let expect = |cause| {
            let mut get = work.start("get --fleet fleet patch -o copy --wait");
            get.wait_to_print(cause);
        };
        expect("no route to any edge");
        system("ip route add default dev lo");
        expect("no edge answers");
        system("nft add table ip wall");
        system("nft add chain ip wall out { type filter hook output priority 0 ; policy drop ; }");
        expect("refuses to send to the edges");
    });
}

//! Host names in a profile, and one fleet for IPv4 and IPv6.

use std::fs;
use std::net::UdpSocket;

use rustix::process::Signal;
use tidecast_testing::{in_private_network, system, with_private_mounts};

use crate::bridge::{Bridge, HUB, RECEIVED, SENT};
use crate::harness::{Running, Workdir, wait_for};
use crate::relays::{LINKS, start_relay, wait_to_hold};

const OBJECT: u64 = 24 << 20;
const EDGES: [u8; 3] = [1, 2, 3];
const IPV4_ONLY: [u8; 2] = [11, 12];
const IPV6_ONLY: [u8; 2] = [13, 14];

#[test]
fn names_that_fail_or_hang_keep_no_console_from_the_one_that_resolves() {
    with_private_mounts(|| {
        in_private_network(|| {
            let work = Workdir::new();
            let _silent_name_server = UdpSocket::bind("127.0.0.1:53").unwrap();
            let files = [
                ("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"),
                ("hosts", "127.0.0.9 dead.test\n::1 edges.test\n127.0.0.1 edges.test\n"),
            ];
            for (name, text) in files {
                fs::write(work.path(name), text).unwrap();
                system(&format!("mount --bind {} /etc/{name}", work.path(name).display()));
            }
            let names = "hangs.test:4433,dead.test:4433,edges.test:4433";
            work.run(&format!(
                "init --dir fleet --backbone 1Gbit --profile-edges {names} 127.0.0.1"
            ));
            assert!(work.run("check fleet/console.toml").contains("hangs.test:4433"));
            let _edge = work.start("edge --config fleet/edge-0/edge.toml");
            work.wait_until_serving(0);
            let object = work.publish("patch", 300_000);
            // The lookup that hangs takes 150 s, which is longer than `get` waits.
            work.run("get --fleet fleet patch -o copy --unicast-only");
            assert_eq!(work.hash("copy"), object);

            fs::write(work.path("resolv.conf"), "nameserver 127.0.0.2\n").unwrap();
            fs::write(work.path("hosts"), "").unwrap();
            let mut early = work.start("get --fleet fleet patch -o other --unicast-only");
            early.wait_to_print("no edge's host name has resolved");
            fs::write(work.path("hosts"), "127.0.0.1 edges.test\n").unwrap();
            early.succeed();
        })
    });
}

/// Gives the host that this thread is on an IPv6 address beside its IPv4 one.
fn add_ipv6(host: u8) {
    system(&format!("ip address add 2001:db8::{host}/64 nodad dev eth0"));
}

fn dual_stack_fleet(bridge: &Bridge, work: &Workdir, options: &str) -> (String, [Running; 3]) {
    let hosts = EDGES.map(|host| format!("192.0.2.{host}+2001:db8::{host}")).join(",");
    let rates = "--backbone 200Mbit --slowest-line 20Mbit --fastest-line 20Mbit";
    work.run(&format!("init --dir fleet {rates} --interface eth0 {hosts}"));
    let edges = std::array::from_fn(|id| {
        bridge.on_new_host(EDGES[id], || {
            add_ipv6(EDGES[id]);
            work.start(&format!("edge --config fleet/edge-{id}/edge.toml"))
        })
    });
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    let hash = work.write("patch", OBJECT as usize);
    work.run(&format!("publish --fleet fleet patch --name patch {options}"));
    work.run("status --fleet fleet --wait 60s");
    (hash, edges)
}

/// The megabytes that a finished `get` says came by multicast.
fn by_multicast(console: &Running) -> f64 {
    let printed = console.printed();
    let figure = printed.split(" MB came by multicast").next().and_then(|s| s.rsplit(' ').next());
    figure.and_then(|figure| figure.parse().ok()).unwrap_or_else(|| panic!("{printed}"))
}

#[test]
fn one_fleet_gives_both_families_multicast_through_a_senders_death() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let work = Workdir::new();
        let (hash, mut edges) = dual_stack_fleet(bridge, &work, "--channels 1");
        work.refuse("add-edge --fleet fleet 192.0.2.4", "give both addresses");
        let before = EDGES.map(|edge| bridge.bytes(edge, SENT));
        let sent = |id: usize| bridge.bytes(EDGES[id], SENT) - before[id];
        let hosts = [IPV4_ONLY, IPV6_ONLY].concat();
        let start = |&host: &u8| {
            bridge.on_new_console(HUB, host, "22mbit", || {
                if IPV6_ONLY.contains(&host) {
                    add_ipv6(host);
                    system("ip -4 address flush dev eth0");
                }
                work.start(&format!("get --fleet fleet patch -o copy-{host}"))
            })
        };
        let mut consoles: Vec<_> = hosts.iter().map(start).collect();
        let has_a_third = |host: &u8| bridge.bytes(*host, RECEIVED) > OBJECT / 3;
        wait_for("a third of the object", || hosts.iter().all(has_a_third));
        // Edges know which layers are held from their consoles' first reports.
        wait_for("the link to count both copies", || {
            let status = work.run("status --fleet fleet --links --json");
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            status["links"][0]["multicast_bps"].as_u64().unwrap() > 20_000_000
        });
        edges[(0..3).max_by_key(|&id| sent(id)).unwrap()].stop(Signal::KILL);

        for (host, console) in hosts.iter().zip(&mut consoles) {
            console.succeed();
            assert_eq!(work.hash(&format!("copy-{host}")), hash);
            println!("{host}: {} MB by multicast", by_multicast(console));
            assert!(by_multicast(console) > 0.75 * OBJECT as f64 / 1e6, "{}", console.printed());
            assert!(bridge.bytes(*host, RECEIVED) < OBJECT * 3 / 2, "it got both copies");
        }
    });
}

#[test]
fn one_relay_serves_both_families() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let work = Workdir::new();
        let (hash, _edges) = dual_stack_fleet(bridge, &work, "");
        let place =
            "--address 192.0.2.5:4433 --ipv6-address [2001:db8::5]:4433 --rate 1Gbit --size 1GB";
        let entry =
            work.run(&format!("init-relay --fleet fleet r --link backbone {place} --out relay-5"));
        fs::write(work.path("map.toml"), LINKS.to_owned() + &entry).unwrap();
        work.run("network set --fleet fleet map.toml");
        let _relay = bridge.on_new_host(5, || (add_ipv6(5), start_relay(&work, 5)).1);
        wait_to_hold(&work, 0, &["patch"]);
        let consoles = [IPV4_ONLY[0], IPV6_ONLY[0]].map(|host| {
            let console = bridge.on_new_host(host, || {
                if host == IPV6_ONLY[0] {
                    add_ipv6(host);
                    system("ip -4 address flush dev eth0");
                }
                work.start(&format!("get --fleet fleet patch -o copy-{host} --unicast-only"))
            });
            (host, console)
        });
        for (host, mut console) in consoles {
            console.succeed();
            assert_eq!(work.hash(&format!("copy-{host}")), hash);
        }
        assert!(bridge.bytes(5, SENT) > OBJECT * 3 / 2);
    });
}

#[test]
fn a_console_with_both_families_moves_to_the_other_when_one_fails() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let work = Workdir::new();
        let (hash, _edges) = dual_stack_fleet(bridge, &work, "");
        system("nft add table bridge router");
        system("nft add chain bridge router out { type filter hook forward priority 0 ; }");
        let break_ipv4 = |host: u8| {
            system(&format!(
                "nft add rule bridge router out oifname port{host} ether type ip drop"
            ));
        };
        let (from_the_start, halfway) = (11, 12);
        break_ipv4(from_the_start);
        let consoles = [from_the_start, halfway].map(|host| {
            let get = format!("get --fleet fleet patch -o copy-{host}");
            (
                host,
                bridge.on_new_console(HUB, host, "22mbit", || (add_ipv6(host), work.start(&get)).1),
            )
        });
        wait_for("the download to begin", || bridge.bytes(halfway, RECEIVED) > OBJECT / 8);
        break_ipv4(halfway);
        for (host, mut console) in consoles {
            console.succeed();
            assert_eq!(work.hash(&format!("copy-{host}")), hash);
            println!("{host}: {}", console.printed());
            assert!(by_multicast(&console) > 0.5 * OBJECT as f64 / 1e6, "{}", console.printed());
        }
    });
}

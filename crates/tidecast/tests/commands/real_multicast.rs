//! A release over the kernel's own multicast, between network namespaces around a snooping bridge
//! that has no link out.

use std::cell::RefCell;

use rustix::process::Signal;
use serde_json::Value;
use tidecast_testing::{NetworkNamespace, in_private_network, system};

use crate::harness::{Desk, Running, wait_for};

const OBJECT: u64 = 24 << 20;
const EDGES: [u8; 3] = [1, 2, 3];
const CONSOLES: [u8; 4] = [11, 12, 13, 14];
/// A host that joins nothing.
const BYSTANDER: u8 = 21;
const OPERATOR: u8 = 99;

#[test]
fn ipv4_bytes_go_out_once_through_a_senders_death() {
    Bridge::run("192.0.2.", "/24", release);
}

#[test]
fn ipv6_bytes_go_out_once_through_a_senders_death() {
    Bridge::run("2001:db8::", "/64 nodad", release);
}

fn release(bridge: &Bridge) {
    let desk = Desk::new();
    let hosts = EDGES.map(|host| format!("{}{host}", bridge.network)).join(",");
    let rates = "--backbone 100Mbit --slowest-line 20Mbit --fastest-line 20Mbit";
    desk.run(&format!("init --dir fleet {rates} --interface eth0 {hosts}"));
    let start_edge = |id: usize| {
        bridge.on_new_host(EDGES[id], || {
            desk.start(&format!("edge --config fleet/edge-{id}/edge.toml"))
        })
    };
    let mut edges: [Running; 3] = std::array::from_fn(start_edge);
    (0..3).for_each(|edge| desk.wait_until_serving(edge));
    let hash = desk.write("patch", OBJECT as usize);
    desk.run("publish --fleet fleet patch --name patch --channels 1");
    let holds_it = |edge: u8| bridge.bytes(edge, RECEIVED) > OBJECT;
    wait_for("every edge's copy", || EDGES.into_iter().all(holds_it));

    bridge.on_new_host(BYSTANDER, || ());
    let before = EDGES.map(|edge| bridge.bytes(edge, SENT));
    let sent = |id: usize| bridge.bytes(EDGES[id], SENT) - before[id];
    let mut consoles = CONSOLES.map(|host| {
        let get = format!(
            "get --fleet fleet patch --interface eth0 --console home-{host} -o copy-{host}"
        );
        bridge.on_new_host(host, || desk.start(&get))
    });
    let has_a_third = |host: u8| bridge.bytes(host, RECEIVED) > OBJECT / 3;
    wait_for("a third of the object", || CONSOLES.into_iter().all(has_a_third));
    let sender = (0..3).max_by_key(|&id| sent(id)).unwrap();
    edges[sender].stop(Signal::KILL);
    assert!(sent(sender) < OBJECT, "the sender had no work left");

    for (host, console) in CONSOLES.iter().zip(&mut consoles) {
        console.succeed();
        assert_eq!(desk.hash(&format!("copy-{host}")), hash);
    }
    let total: u64 = (0..3).map(sent).sum();
    println!("edges sent {total} bytes, for 4 copies of {OBJECT}");
    // Headers, parity and each console's first and last blocks come on top of one copy.
    assert!((OBJECT..OBJECT * 3 / 2).contains(&total));
    assert!(bridge.bytes(BYSTANDER, RECEIVED) < OBJECT / 100, "the bridge flooded the channel");
}

/// A host's traffic, as its port on the bridge counts it.
const SENT: &str = "rx";
const RECEIVED: &str = "tx";

struct Bridge {
    namespace: NetworkNamespace,
    /// A namespace goes away with its last user, and its port's counters with it.
    hosts: RefCell<Vec<NetworkNamespace>>,
    network: &'static str,
    prefix: &'static str,
}

impl Bridge {
    /// Runs `test` on a thread in the bridge's namespace, from which the operator reaches every host.
    fn run(network: &'static str, prefix: &'static str, test: fn(&Self)) {
        in_private_network(|| {
            let snooping = "mcast_snooping 1 mcast_igmp_version 3 mcast_mld_version 2";
            // The bridge floods until one response interval after its querier starts.
            system(&format!(
                "ip link add hub type bridge {snooping} mcast_query_response_interval 10"
            ));
            system("ip link set hub up");
            system(&format!("ip address add {network}{OPERATOR}{prefix} dev hub"));
            system("ip address add fe80::99/64 nodad dev hub");
            system("ip link set hub type bridge mcast_querier 1");
            test(&Self {
                namespace: NetworkNamespace::current(),
                hosts: RefCell::default(),
                network,
                prefix,
            });
        });
    }

    /// Makes a host on the bridge, and runs `start` there. A console's line carries 22 Mbit/s.
    fn on_new_host<T>(&self, host: u8, start: impl FnOnce() -> T) -> T {
        let own = NetworkNamespace::enter_new();
        let bridge = self.namespace.path();
        system(&format!("ip link add eth0 type veth peer name port{host} netns {bridge}"));
        system(&format!("ip address add {}{host}{} dev eth0", self.network, self.prefix));
        system("ip link set lo up");
        system("ip link set eth0 up");
        self.namespace.enter();
        system(&format!("ip link set port{host} master hub up"));
        if CONSOLES.contains(&host) {
            system(&format!(
                "tc qdisc add dev port{host} root tbf rate 22mbit burst 3kb latency 50ms"
            ));
        }
        own.enter();
        let started = start();
        self.namespace.enter();
        self.hosts.borrow_mut().push(own);
        started
    }

    fn bytes(&self, host: u8, direction: &str) -> u64 {
        let ports: Value =
            serde_json::from_slice(&system(&format!("ip -j -s link show port{host}"))).unwrap();
        ports[0]["stats64"][direction]["bytes"].as_u64().unwrap()
    }
}

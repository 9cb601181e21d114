//! Network namespaces around snooping bridges that have no link out.

use std::cell::RefCell;

use rustix::process::setpriority_process;
use serde_json::Value;
use tidecast_testing::{NetworkNamespace, in_private_network, system};

/// The bridge that the edges are on.
pub const HUB: &str = "hub";
/// Each host stands for a machine of its own, so its processes go before whatever else runs here. A
/// sender that waits for a core sends in bursts, and its consoles rightly take those for congestion.
const NICENESS: i32 = -15;
const OPERATOR: u8 = 99;
/// A bridge floods until one response interval after its querier starts.
const SNOOPING: &str =
    "mcast_snooping 1 mcast_igmp_version 3 mcast_mld_version 2 mcast_query_response_interval 10";

/// A host's traffic, as its port on the bridge counts it.
pub const SENT: &str = "rx";
pub const RECEIVED: &str = "tx";

pub struct Bridge {
    namespace: NetworkNamespace,
    /// A namespace goes away with its last user, and its port's counters with it.
    hosts: RefCell<Vec<NetworkNamespace>>,
    network: &'static str,
    prefix: &'static str,
}

impl Bridge {
    /// Runs `test` on a thread in the bridge's namespace, from which the operator reaches every host.
    pub fn run(network: &'static str, prefix: &'static str, test: fn(&Self)) {
        in_private_network(|| {
            // Without the right to this, a busy machine can fail the test but can't pass it.
            setpriority_process(None, NICENESS).ok();
            system(&format!("ip link add hub type bridge {SNOOPING}"));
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

    pub fn address(&self, host: u8) -> String {
        format!("{}{host}", self.network)
    }

    /// Makes a second bridge, whose link to the hub is the hub's port of this number.
    pub fn add_region(&self, name: &str, port: u8) {
        system(&format!("ip link add {name} type bridge {SNOOPING}"));
        system(&format!("ip link add port{port} type veth peer name uplink{port}"));
        system(&format!("ip link set uplink{port} master {name} up"));
        system(&format!("bridge link set dev uplink{port} mcast_router 2"));
        system(&format!("ip link set {name} up"));
        system(&format!("ip link set port{port} master hub up"));
    }

    /// Has a port drop channel packets, as a router with a wrong filter would.
    pub fn drop_channels_at(&self, port: u8) {
        let port = format!("dev port{port}");
        system(&format!("tc qdisc add {port} root handle 1: htb"));
        system(&format!("tc class add {port} parent 1: classid 1:1 htb rate 1mbit"));
        system(&format!("tc qdisc add {port} parent 1:1 pfifo limit 0"));
        for groups in ["ip u32 match ip dst 232.0.0.0/8", "ipv6 u32 match ip6 dst ff3e::/16"] {
            system(&format!("tc filter add {port} parent 1: protocol {groups} flowid 1:1"));
        }
    }

    /// Has a port stop a group as soon as its host leaves that. It may be called from any host.
    pub fn obey_leaves_at_once(&self, port: u8) {
        let own = NetworkNamespace::current();
        self.namespace.enter();
        system(&format!("bridge link set dev port{port} fastleave on"));
        own.enter();
    }

    /// Makes a host on the hub, and runs `start` there.
    pub fn on_new_host<T>(&self, host: u8, start: impl FnOnce() -> T) -> T {
        self.on_new_port(HUB, host, None, start)
    }

    /// Makes a host with a line of this rate, on the hub or in a region, and runs `start` there.
    pub fn on_new_console<T>(
        &self,
        on: &str,
        host: u8,
        line: &str,
        start: impl FnOnce() -> T,
    ) -> T {
        self.on_new_port(on, host, Some(line), start)
    }

    fn on_new_port<T>(
        &self,
        on: &str,
        host: u8,
        line: Option<&str>,
        start: impl FnOnce() -> T,
    ) -> T {
        let own = NetworkNamespace::enter_new();
        let bridge = self.namespace.path();
        system(&format!("ip link add eth0 type veth peer name port{host} netns {bridge}"));
        system(&format!("ip address add {}{host}{} dev eth0", self.network, self.prefix));
        system("ip link set lo up");
        system("ip link set eth0 up");
        self.namespace.enter();
        system(&format!("ip link set port{host} master {on} up"));
        if let Some(line) = line {
            system(&format!(
                "tc qdisc add dev port{host} root tbf rate {line} burst 3kb latency 50ms"
            ));
        }
        own.enter();
        let started = start();
        self.namespace.enter();
        self.hosts.borrow_mut().push(own);
        started
    }

    pub fn bytes(&self, host: u8, direction: &str) -> u64 {
        let ports: Value =
            serde_json::from_slice(&system(&format!("ip -j -s link show port{host}"))).unwrap();
        ports[0]["stats64"][direction]["bytes"].as_u64().unwrap()
    }
}

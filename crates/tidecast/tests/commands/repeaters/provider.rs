//! An edge on a bridge, and homes whose routers translate addresses and pass no multicast.

use std::io::{Read, Write};
use std::net::TcpStream;

use tidecast_testing::{NetworkNamespace, system};

use crate::bridge::{Bridge, HUB};
use crate::harness::{Running, Workdir};

pub struct Provider<'a> {
    pub work: Workdir,
    pub bridge: &'a Bridge,
    hash: String,
    edge: Running,
}

pub struct Home {
    pub router: NetworkNamespace,
    pub console: NetworkNamespace,
}

pub struct Repeater {
    pub process: Running,
    host: NetworkNamespace,
}

/// Runs `action` in another namespace.
pub fn within<T>(namespace: &NetworkNamespace, action: impl FnOnce() -> T) -> T {
    let own = NetworkNamespace::current();
    namespace.enter();
    let outcome = action();
    own.enter();
    outcome
}

impl<'a> Provider<'a> {
    /// A fleet whose one title takes a home's line so many seconds. `links` continues the map's first link.
    pub fn new(bridge: &'a Bridge, links: &str, seconds: usize) -> Self {
        let work = Workdir::new();
        let rates = "--backbone 1Gbit --slowest-line 16Mbit --fastest-line 64Mbit";
        work.run(&format!("init --dir fleet {rates} {}", bridge.address(1)));
        let edge = bridge.on_new_host(1, || work.start("edge --config fleet/edge-0/edge.toml"));
        work.run("status --fleet fleet --wait 60s");
        let map = format!("[[link]]\nname = 'backbone'\nrate = '1Gbit'\n{links}");
        std::fs::write(work.path("map.toml"), map).unwrap();
        work.run("network set --fleet fleet map.toml");
        Self { hash: work.publish("patch", seconds * 2_000_000), work, bridge, edge }
    }

    /// A home with a line of 16 Mbit/s.
    pub fn home(&self, host: u8) -> Home {
        self.bridge.on_new_console(HUB, host, "16mbit", || {
            let router = NetworkNamespace::current();
            system("sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
            system("nft add table inet nat");
            system("nft add chain inet nat out { type nat hook postrouting priority 100 ; }");
            system("nft add rule inet nat out iifname lan masquerade random");
            let console = NetworkNamespace::enter_new();
            system("sysctl -w net.ipv6.conf.default.accept_dad=0");
            system(&format!("ip link add eth0 type veth peer name lan netns {}", router.path()));
            within(&router, || {
                system("ip address add 192.168.1.1/24 dev lan");
                system("ip address add fd00::1/64 nodad dev lan");
                system("ip address add fe80::1/64 nodad dev lan");
                system("ip link set lan up");
            });
            system("ip address add 192.168.1.2/24 dev eth0");
            system("ip address add fd00::2/64 nodad dev eth0");
            system("ip link set lo up");
            system("ip link set eth0 up");
            system("ip route add default via 192.168.1.1");
            system("ip route add default via fe80::1 dev eth0");
            Home { router, console }
        })
    }

    /// Starts a repeater in the present namespace.
    pub fn repeater(&self, options: &str) -> Repeater {
        let mut process = self
            .work
            .start(&format!("repeater --upstream eth0 --metrics 127.0.0.1:9435 {options}"));
        process.wait_to_print("repeating from eth0");
        Repeater { process, host: NetworkNamespace::current() }
    }

    pub fn get(&self, home: &Home, copy: &str) -> Running {
        within(&home.console, || self.work.start(&format!("get --fleet fleet patch -o {copy}")))
    }

    /// Waits for a download, checks its copy, and returns the routes that it took in turn.
    pub fn finish(&self, mut get: Running, copy: &str) -> Vec<String> {
        get.succeed();
        assert_eq!(self.work.hash(copy), self.hash);
        let route = |line: &str| Some(line.split_once("Channels now come by ")?.1.to_owned());
        get.printed().lines().filter_map(route).collect()
    }

    /// The most bytes that any finished download took by unicast.
    pub fn most_unicast(&mut self) -> u64 {
        self.edge.wait_to_print("a download ended");
        self.edge.logged("unicast_bytes").into_iter().max().unwrap()
    }
}

impl Repeater {
    pub fn metric(&self, name: &str) -> u64 {
        let (mut stream, mut page) =
            (within(&self.host, || TcpStream::connect("127.0.0.1:9435").unwrap()), String::new());
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
        let value =
            page.lines().find_map(|line| line.strip_prefix(&format!("tidecast_repeater_{name} ")));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    }

    pub fn rejected(&self, reason: &str) -> u64 {
        self.metric(&format!("rejected_messages_total{{reason=\"{reason}\"}}"))
    }
}

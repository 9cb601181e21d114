//! Whom the program answers, and how it copes with its machine.

use std::net::UdpSocket;
use std::time::Duration;

use tidecast_testing::{NetworkNamespace, in_private_network, system};

use super::provider::{Provider, within};
use crate::bridge::Bridge;
use crate::harness::{Workdir, wait_for};

const DISCOVERY: [u8; 8] = [1, 0, 0, 0, 9, 8, 7, 6];

#[test]
fn by_default_it_answers_the_home_and_not_the_line_and_counts_what_it_drops() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let provider = Provider::new(bridge, "", 1);
        let home = provider.home(10);
        let repeater = within(&home.router, || provider.repeater(""));
        // A neighbour on the line, once with an address of the home's own subnet.
        system("ip address add 192.168.1.9/32 dev hub");
        within(&home.router, || {
            system("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth0.rp_filter=0")
        });
        for neighbour in ["192.0.2.99:0", "192.168.1.9:0"] {
            UdpSocket::bind(neighbour).unwrap().send_to(&DISCOVERY, "192.0.2.10:2268").unwrap();
        }
        let console = within(&home.console, || UdpSocket::bind("0.0.0.0:0").unwrap());
        for message in [&[][..], &[5, 0, 1], &[0xff; 1400], &DISCOVERY] {
            console.send_to(message, "192.0.2.10:2268").unwrap();
        }
        console.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let mut answer = [0; 64];
        let (len, from) = console.recv_from(&mut answer).unwrap();
        assert_eq!(answer[..len], [2, 0, 0, 0, 9, 8, 7, 6, 192, 0, 2, 10]);
        assert_eq!(from.to_string(), "192.0.2.10:2268");
        wait_for("the counts", || {
            ["stranger", "malformed"].map(|it| repeater.rejected(it)) == [2, 3]
        });
    });
}

/// Whether a repeater in the present namespace answers a neighbour on a new interface.
fn answers_on(
    interface: &str,
    (own, other): (&str, &str),
    routes: &[&str],
    question: &[u8],
) -> bool {
    let router = NetworkNamespace::current();
    let neighbour = NetworkNamespace::enter_new();
    system(&format!("ip link add eth0 up type veth peer name {interface} netns {}", router.path()));
    system(&format!("ip address add {other} dev eth0 nodad"));
    let socket = UdpSocket::bind((other.split('/').next().unwrap(), 0)).unwrap();
    router.enter();
    system(&format!("ip link set {interface} up"));
    routes.iter().for_each(|route| _ = system(&format!("ip route add {route} dev {interface}")));
    // Last, or the repeater could read the interface between its address and its routes.
    system(&format!("ip address add {own} dev {interface} nodad"));
    socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    // The repeater reads its interfaces once a second.
    let is_answered = (0..6).any(|_| {
        socket.send_to(question, (own.split('/').next().unwrap(), 2268)).ok();
        socket.recv(&mut [0; 64]).is_ok()
    });
    system(&format!("ip link delete {interface}"));
    drop(neighbour);
    is_answered
}

#[test]
fn by_default_it_does_not_answer_the_internets_side_though_multicast_comes_by_another() {
    in_private_network(|| {
        system("ip link add iptv up type veth peer name iptv-peer");
        let work = Workdir::new();
        let mut repeater = work.start("repeater --upstream iptv");
        repeater.wait_to_print("repeating from iptv");
        let (private, ipv6) =
            (("10.0.0.1/24", "10.0.0.2/24"), ("2001:db8::1/64", "2001:db8::2/64"));
        let cases: [(_, &[&str], _); 10] = [
            (private, &[], true),
            (ipv6, &[], true),
            (private, &["default"], false),
            (private, &["0.0.0.0/1", "128.0.0.0/1"], false),
            (private, &["default table 2"], false),
            (private, &["default nexthop dev iptv nexthop"], false),
            (ipv6, &["::/0"], false),
            (("198.51.100.1/24", "198.51.100.2/24"), &[], false),
            (("100.64.0.1/24", "100.64.0.2/24"), &[], false),
            (("169.254.0.1/16", "169.254.0.2/16"), &[], false),
        ];
        for (addresses, routes, is_home) in cases {
            let is_answered = answers_on("side", addresses, routes, &DISCOVERY);
            assert_eq!(is_answered, is_home, "{addresses:?} with {routes:?}");
        }
    });
}

#[test]
fn outside_its_homes_it_answers_only_the_probes_of_its_edges() {
    in_private_network(|| {
        let work = Workdir::new();
        let mut repeater =
            work.start("repeater --upstream lo --serve 10.0.0.0/24 --sources 192.0.2.2/32");
        repeater.wait_to_print("repeating from lo");
        let probe = [&DISCOVERY[..], b"tidecast probe 1"].concat();
        let answers = |from, question| answers_on("side", ("192.0.2.1/24", from), &[], question);
        assert!(answers("192.0.2.2/24", &probe));
        assert!(!answers("192.0.2.2/24", &DISCOVERY) && !answers("192.0.2.3/24", &probe));
    });
}

#[test]
fn it_joins_again_when_its_upstream_interface_is_made_anew() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let provider = Provider::new(bridge, "", 15);
        let home = provider.home(10);
        let repeater = within(&home.router, || provider.repeater(""));
        let mut get = provider.get(&home, "copy");
        get.wait_to_print("Channels now come by");
        system("ip link delete port10");
        system(&format!(
            "ip link add port10 type veth peer name eth0 netns {}",
            home.router.path()
        ));
        system("ip link set port10 master hub up");
        within(&home.router, || {
            system("ip address add 192.0.2.11/24 dev eth0");
            system("ip link set eth0 up");
        });
        let before = repeater.metric("sent_bytes_total");
        provider.finish(get, "copy");
        assert!(repeater.metric("sent_bytes_total") - before > 5_000_000);
    });
}

#[test]
fn mistakes_are_named() {
    in_private_network(|| {
        let work = Workdir::new();
        work.refuse("repeater --upstream wan", "no network interface is named \"wan\"");
        let _taken = UdpSocket::bind("0.0.0.0:2268").unwrap();
        work.refuse("repeater --upstream lo", "cannot bind 0.0.0.0:2268");
    });
}

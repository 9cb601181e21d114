//! Whom the program answers, and how it copes with its machine.

use std::net::UdpSocket;

use tidecast_testing::{in_private_network, system};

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
        console.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
        let mut answer = [0; 64];
        let (len, from) = console.recv_from(&mut answer).unwrap();
        assert_eq!(answer[..len], [2, 0, 0, 0, 9, 8, 7, 6, 192, 0, 2, 10]);
        assert_eq!(from.to_string(), "192.0.2.10:2268");
        wait_for("the counts", || {
            ["stranger", "malformed"].map(|it| repeater.rejected(it)) == [2, 3]
        });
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

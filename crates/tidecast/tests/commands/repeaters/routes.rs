//! Which route `get` takes.

use rustix::process::Signal;
use tidecast_testing::system;

use super::provider::{Provider, within};
use crate::bridge::Bridge;
use crate::harness::wait_for;

const NAMED: &str = "repeaters = ['192.0.2.5:2268', '192.0.2.6:2268']\n";

#[test]
fn two_consoles_share_one_line_through_their_routers_repeater() {
    Bridge::run("192.0.2.", "/24", |bridge| share_a_router(bridge, "192.168.1.1:2268"));
}

#[test]
fn they_do_so_over_ipv6_too() {
    Bridge::run("2001:db8::", "/64 nodad", |bridge| share_a_router(bridge, "[fe80::1%"));
}

fn share_a_router(bridge: &Bridge, address: &str) {
    let mut provider = Provider::new(bridge, "", 10);
    let home = provider.home(10);
    let repeater = within(&home.router, || provider.repeater(""));
    for (get, copy) in ["one", "two"].map(|copy| (provider.get(&home, copy), copy)) {
        let routes = provider.finish(get, copy);
        let expected = format!("the home router's repeater at {address}");
        assert!(routes.last().is_some_and(|last| last.starts_with(&expected)), "{routes:?}");
    }
    assert!(provider.most_unicast() < 4_000_000);
    let [received, sent] =
        ["received", "sent"].map(|it| repeater.metric(&format!("{it}_packets_total")));
    println!("shared: {:.2}", sent as f64 / received as f64);
    assert!(2 * sent > 3 * received, "{received} packets made {sent} copies");
    assert_eq!((repeater.metric("tunnels"), repeater.metric("flows")), (0, 0));
}

#[test]
fn a_console_that_starts_later_takes_the_layers_that_its_home_already_gets() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let mut provider = Provider::new(bridge, "", 10);
        let home = provider.home(10);
        let repeater = within(&home.router, || provider.repeater(""));
        let first = provider.get(&home, "one");
        wait_for("the first climb", || repeater.metric("sent_bytes_total") > 1_000_000);
        let mut second = provider.get(&home, "two");
        second.wait_to_print("Channels now come by");
        let packets =
            || ["received", "sent"].map(|it| repeater.metric(&format!("{it}_packets_total")));
        let before = packets();
        provider.finish(first, "one");
        let after = packets();
        provider.finish(second, "two");
        let [received, sent] = [0, 1].map(|at| after[at] - before[at]);
        println!("shared later: {:.2}", sent as f64 / received as f64);
        assert!(2 * sent > 3 * received, "{received} packets made {sent} copies");
        // How long either is alone depends on the machine, but what the whole run wastes does not.
        let copies = repeater.metric("sent_bytes_total") as f64 / 20e6;
        assert!(copies < 2.5, "the repeater sent {copies} copies of the title");
        assert!(provider.most_unicast() < 4_000_000);
    });
}

#[test]
fn a_console_is_not_held_to_the_rate_of_a_slow_housemate() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let provider = Provider::new(bridge, "", 10);
        let home = provider.home(10);
        let repeater = within(&home.router, || provider.repeater(""));
        let slow = "get --fleet fleet patch -o one --max-rate 3Mbit";
        let mut slow = within(&home.console, || provider.work.start(slow));
        wait_for("the slow one's layers", || repeater.metric("sent_bytes_total") > 300_000);
        provider.finish(provider.get(&home, "two"), "two");
        // On the same layers, the two would get as many bytes.
        let copies = repeater.metric("sent_bytes_total") as f64 / 20e6;
        println!("shared slow: {copies:.2}");
        assert!(slow.is_running() && copies < 1.7, "the repeater sent {copies} copies");
    });
}

#[test]
fn a_console_below_a_link_with_no_multicast_outlives_the_repeaters_that_the_map_names() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let town = "[[link]]\nname = 'town'\nparent = 'backbone'\nrate = '1Gbit'\nmulticast = false\nprefixes = ['192.0.2.10/32']";
        let provider = Provider::new(bridge, &format!("{NAMED}{town}"), 25);
        assert!(provider.work.run("network show --fleet fleet").contains("192.0.2.6:2268"));
        let start = |host| {
            bridge.on_new_host(host, || provider.repeater("--serve 192.0.2.0/24 --threads 2"))
        };
        let mut repeaters = vec![(5, start(5)), (6, start(6))];
        let home = provider.home(10);
        let get = provider.get(&home, "copy");
        wait_for("the copy to count on the link below the repeater only", || {
            let status = provider.work.run("status --fleet fleet --links --json");
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            let links = status["links"].as_array().unwrap();
            let is_right = |it: &serde_json::Value| {
                let [is_sent, crosses] =
                    ["relay_bps", "copies_bps"].map(|rate| it[rate].as_u64().unwrap() > 0);
                it["repeated"] == 1 && is_sent && crosses == (it["name"] == "town")
            };
            links.len() == 2 && links.iter().all(is_right)
        });
        while !repeaters.is_empty() {
            let in_use = || {
                repeaters
                    .iter()
                    .position(|(host, _)| get.printed().contains(&format!("at 192.0.2.{host}:")))
            };
            wait_for("a live repeater to be used", || in_use().is_some());
            repeaters.remove(in_use().unwrap()).1.process.stop(Signal::KILL);
        }
        assert_eq!(provider.finish(get, "copy").last().unwrap(), "native multicast");
    });
}

/// The routes of a console that is on the bridge itself. `filter` is what its line does to multicast.
fn routes_beside_native(bridge: &Bridge, filter: &str) -> Vec<String> {
    let provider = Provider::new(bridge, NAMED, 15);
    let _repeater = bridge.on_new_host(5, || provider.repeater("--serve 192.0.2.0/24"));
    let get = bridge.on_new_console(crate::bridge::HUB, 10, "16mbit", || {
        system("nft add table netdev air");
        system("nft add chain netdev air in { type filter hook ingress device eth0 priority 0 ; }");
        system(&format!("nft add rule netdev air in ip daddr 232.0.0.0/8 {filter}"));
        provider.work.start("get --fleet fleet patch -o copy")
    });
    provider.finish(get, "copy")
}

#[test]
fn native_multicast_that_works_is_kept() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        assert_eq!(routes_beside_native(bridge, "accept"), [""; 0])
    });
}

#[test]
fn native_multicast_that_trickles_gives_way_to_a_repeater() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let routes =
            routes_beside_native(bridge, "limit rate over 200/second burst 20 packets drop");
        assert_eq!(routes, ["the provider's repeater at 192.0.2.5:2268"]);
    });
}

#[test]
fn status_says_why_a_home_with_no_repeater_misses_multicast() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let provider = Provider::new(bridge, "", 40);
        let home = provider.home(10);
        let _get = provider.get(&home, "copy");
        let cause = "backbone: 1 missing, as no multicast gets through the home's router";
        wait_for("the cause", || provider.work.run("status --fleet fleet --links").contains(cause));
    });
}

#[test]
fn a_repeater_that_ignores_leaves_is_given_only_the_lowest_layer() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let provider = Provider::new(bridge, "", 8);
        let home = provider.home(10);
        let repeater = within(&home.router, || {
            // Drops teardowns, and updates whose first record is BLOCK_OLD_SOURCES.
            system("nft add chain inet nat in { type filter hook input priority 0 ; }");
            system("nft add rule inet nat in udp dport 2268 @th,64,8 7 drop");
            system("nft add rule inet nat in udp dport 2268 @th,64,8 5 @th,416,8 6 drop");
            provider.repeater("")
        });
        assert_eq!(provider.finish(provider.get(&home, "copy"), "copy"), [""; 0]);
        assert!((1..2_000_000).contains(&repeater.metric("sent_bytes_total")));
    });
}

//! The stores that a gateway and a relay of 0.3 left open whole. `fixtures/make-stores-3` says what they hold.

use std::fs;

use tidecast_testing::in_private_network;

use crate::gateway::Gateway;
use crate::harness::{Running, Workdir};
use crate::relays::{LINKS, edge_unicast, wait_to_hold};

const PART_BYTES: u64 = 20_000_003;

/// With a new fleet that has the same titles.
fn unpack() -> (Workdir, Running) {
    let work = Workdir::new();
    work.tool(
        "tar",
        &["-xf", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/stores-3.tar.xz")],
    );
    let rates = "--backbone 1Gbit --slowest-line 8Mbit --fastest-line 16Mbit";
    work.run(&format!("init --dir fleet {rates} --interface lo 127.0.0.2"));
    let edge = work.start("edge --config fleet/edge-0/edge.toml");
    work.wait_until_serving(0);
    for name in ["whole", "part"] {
        work.run(&format!("publish --fleet fleet {name} --name {name}"));
    }
    (work, edge)
}

#[test]
fn a_gateways_store_of_version_3_opens_whole() {
    in_private_network(|| {
        let (work, _edge) = unpack();
        let gateway = Gateway::start(&work, "");
        assert_eq!(gateway.hash("whole"), work.hash("whole"));
        assert_eq!(gateway.logged("missing_bytes"), [0; 0], "the store had all of it");
        assert_eq!(gateway.hash("part"), work.hash("part"));
        assert!(
            gateway.logged("missing_bytes")[0] < PART_BYTES * 2 / 3,
            "the store had rows of it"
        );
    });
}

#[test]
fn a_relays_store_of_version_3_opens_whole() {
    in_private_network(|| {
        let (work, _edge) = unpack();
        let place = "--link backbone --address 127.0.0.5:4433 --rate 1Gbit --size 1GB";
        let entry = work.run(&format!("init-relay --fleet fleet relay {place} --out relay"));
        fs::rename(work.path("relay-data"), work.path("relay/data")).unwrap();
        fs::write(work.path("map.toml"), LINKS.to_owned() + &entry).unwrap();
        work.run("network set --fleet fleet map.toml");
        let mut relay = work.start("relay --config relay/relay.toml");
        wait_to_hold(&work, 0, &["part", "whole"]);
        relay.wait_to_print("downloaded");
        assert!(!relay.printed().contains("title=\"whole\""), "{}", relay.printed());
        assert!(relay.logged("held_bytes")[0] > PART_BYTES / 3, "the store had rows of it");

        let before = edge_unicast(&work);
        for name in ["whole", "part"] {
            work.run(&format!("get --fleet fleet {name} -o {name}.copy --unicast-only"));
            assert_eq!(work.hash(&format!("{name}.copy")), work.hash(name));
        }
        assert!(edge_unicast(&work) - before < PART_BYTES / 2, "the relay did not serve");
    });
}

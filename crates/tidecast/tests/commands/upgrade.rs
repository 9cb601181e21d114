//! What version 1 left on disk opens whole. `fixtures/make-version-1` says what is in the archive.

use std::fs;

use serde_json::{Value, json};
use tidecast_testing::{in_private_network, system};

use crate::harness::{Desk, Running, wait_for};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1.tar.xz");

/// The archive fixes the edges' addresses, so the test needs a network of its own.
#[test]
fn a_fleet_and_a_partial_download_of_version_1_open_whole() {
    in_private_network(|| {
        let desk = Desk::new();
        fs::copy(ARCHIVE, desk.path("archive")).unwrap();
        system(&format!("tar -C {0} -xf {0}/archive", desk.path("").display()));
        desk.run("check fleet");
        let edges = start_edges(&desk);
        check_catalogue(&desk);

        let mut resumed =
            desk.start("get --profile fleet/console.toml --token-file player.token patch -o copy");
        resumed.succeed();
        assert!(resumed.printed().contains("Resuming with"), "{}", resumed.printed());
        assert_eq!(desk.hash("copy"), old_title(&desk, "patch")["object"]);

        let mut slow =
            desk.start("get --fleet fleet patch -o other --interface lo --max-rate 12Mbit");
        slow.succeed();
        assert!(!slow.printed().contains(" 0 B came by multicast"), "{}", slow.printed());
        assert_eq!(desk.hash("other"), desk.hash("copy"));

        // Whatever this build made of the old files has to open too, with new entries on top.
        let new = desk.publish("new", 40_000);
        drop(edges);
        let _edges = start_edges(&desk);
        check_catalogue(&desk);
        desk.run("get --fleet fleet new -o new-copy");
        assert_eq!(desk.hash("new-copy"), new);
    });
}

fn start_edges(desk: &Desk) -> [Running; 3] {
    let edges = [0, 1, 2].map(|id| desk.start(&format!("edge --config fleet/edge-{id}/edge.toml")));
    (0..3).for_each(|edge| desk.wait_until_serving(edge));
    edges
}

fn check_catalogue(desk: &Desk) {
    for name in ["patch", "held early", "gone", "mise à jour", "held-late"] {
        let old = old_title(desk, name);
        let listed = || title(&desk.run("list --fleet fleet --json"), name);
        for field in ["object", "bytes", "release_at", "withdrawn"] {
            assert_eq!(listed()[field], old[field], "{field} of {name}");
        }
        if old["withdrawn"] == false {
            wait_for("every edge's copy", || listed()["held_by"] == json!([0, 1, 2]));
        }
    }
    desk.spawn(desk.command("get --fleet fleet -o released").arg("mise à jour")).succeed();
    assert_eq!(desk.hash("released"), old_title(desk, "mise à jour")["object"]);
    desk.refuse("get --fleet fleet held-late -o refused", "not released");
    desk.refuse("get --fleet fleet gone -o refused", "withdrawn");
    for console in ["early-thief", "crowd-1", "crowd-300", "late-thief"] {
        desk.refuse(&format!("get --fleet fleet patch -o refused --console {console}"), "revoked");
    }
}

/// A title as version 1 listed it.
fn old_title(desk: &Desk, name: &str) -> Value {
    title(&fs::read_to_string(desk.path("titles.json")).unwrap(), name)
}

fn title(list: &str, name: &str) -> Value {
    let titles: Vec<Value> = serde_json::from_str(list).unwrap();
    titles.into_iter().find(|title| title["name"] == name).unwrap_or_else(|| panic!("no {name}"))
}

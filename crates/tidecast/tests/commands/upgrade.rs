//! What version 1 left on disk opens whole. `fixtures/make-version-1` says what is in the archive.

use std::fs;

use serde_json::{Value, json};
use tidecast_testing::{in_private_network, system};

use crate::certificates::{assert_openssl_accepts, openssl_finds_revoked, states};
use crate::harness::{Running, Workdir, wait_for};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1.tar.xz");

/// The archive fixes the edges' addresses, so the test needs a network of its own.
#[test]
fn a_fleet_and_a_partial_download_of_version_1_open_whole() {
    in_private_network(|| {
        let work = unpack();
        work.run("check fleet");
        let edges = start_edges(&work);
        check_catalogue(&work);

        let resume = "get --profile fleet/console.toml --token-file player.token patch -o copy";
        let mut resumed = work.start(resume);
        resumed.succeed();
        assert!(resumed.printed().contains("Resuming with"), "{}", resumed.printed());
        assert_eq!(work.hash("copy"), old_title(&work, "patch")["object"]);
        work.run("revoke --fleet fleet player");
        work.refuse(&resume.replace("copy", "refused"), "revoked");

        let mut slow =
            work.start("get --fleet fleet patch -o other --interface lo --max-rate 12Mbit");
        slow.succeed();
        assert!(!slow.printed().contains(" 0 B came by multicast"), "{}", slow.printed());
        assert_eq!(work.hash("other"), work.hash("copy"));

        // Whatever this build made of the old files has to open too, with new entries on top.
        let new = work.publish("new", 40_000);
        drop(edges);
        let _edges = start_edges(&work);
        check_catalogue(&work);
        work.run("get --fleet fleet new -o new-copy");
        assert_eq!(work.hash("new-copy"), new);
    });
}

#[test]
fn a_fleet_of_version_1_gets_new_certificates_and_its_consoles_keep_their_profile() {
    in_private_network(|| {
        let work = unpack();
        work.tool("cp", &["-r", "fleet", "before"]);
        let edges = start_edges(&work);
        work.run("certificate renew --fleet fleet");
        work.run("certificate revoke --fleet fleet --superseded");
        let holders = ["admin", "edge-0", "edge-1", "edge-2"];
        assert_eq!(
            states(&work),
            holders.map(|h| [format!("{h} revoked"), format!("{h} current")]).concat()
        );
        assert_openssl_accepts(&work, 3);
        assert!(!openssl_finds_revoked(&work, "fleet/admin.pem"));
        work.refuse("list --fleet before", "is revoked");

        drop(edges);
        let _edges = start_edges(&work);
        check_catalogue(&work);
        // The token key is the same, though its file was rewritten.
        fs::write(work.path("token"), work.run("token --fleet before player")).unwrap();
        work.run("get --profile before/console.toml --token-file token patch -o copy");
        assert_eq!(work.hash("copy"), old_title(&work, "patch")["object"]);
    });
}

fn unpack() -> Workdir {
    let work = Workdir::new();
    fs::copy(ARCHIVE, work.path("archive")).unwrap();
    system(&format!("tar -C {0} -xf {0}/archive", work.path("").display()));
    work
}

fn start_edges(work: &Workdir) -> [Running; 3] {
    let edges = [0, 1, 2].map(|id| work.start(&format!("edge --config fleet/edge-{id}/edge.toml")));
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    edges
}

fn check_catalogue(work: &Workdir) {
    for name in ["patch", "held early", "gone", "mise à jour", "held-late"] {
        let old = old_title(work, name);
        let listed = || title(&work.run("list --fleet fleet --json"), name);
        for field in ["object", "bytes", "release_at", "withdrawn"] {
            assert_eq!(listed()[field], old[field], "{field} of {name}");
        }
        if old["withdrawn"] == false {
            wait_for("every edge's copy", || listed()["held_by"] == json!([0, 1, 2]));
        }
    }
    work.spawn(work.command("get --fleet fleet -o released").arg("mise à jour")).succeed();
    assert_eq!(work.hash("released"), old_title(work, "mise à jour")["object"]);
    work.refuse("get --fleet fleet held-late -o refused", "not released");
    work.refuse("get --fleet fleet gone -o refused", "withdrawn");
    for console in ["early-thief", "crowd-1", "crowd-300", "late-thief"] {
        work.refuse(&format!("get --fleet fleet patch -o refused --console {console}"), "revoked");
    }
}

/// A title as version 1 listed it.
fn old_title(work: &Workdir, name: &str) -> Value {
    title(&fs::read_to_string(work.path("titles.json")).unwrap(), name)
}

fn title(list: &str, name: &str) -> Value {
    let titles: Vec<Value> = serde_json::from_str(list).unwrap();
    titles.into_iter().find(|title| title["name"] == name).unwrap_or_else(|| panic!("no {name}"))
}

//! What earlier releases left on disk opens whole. Each `fixtures/make-version-*` says what is in its archive.
//!
//! The archives fix the edges' addresses, so each test needs a network of its own.

use std::collections::BTreeMap;
use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidecast_testing::{in_private_network, system};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;

use crate::certificates::{assert_openssl_accepts, openssl_finds_revoked, states};
use crate::gateway::Gateway;
use crate::harness::{Running, Workdir, wait_for};
use crate::rollbacks::{put_back, start_edge};

const RESUME: &str = "get --profile fleet/console.toml --token-file player.token patch -o copy";

#[test]
fn a_fleet_and_a_partial_download_of_version_1_open_whole() {
    in_private_network(|| {
        let work = unpack(1);
        let edges = migrate(&work);
        check_catalogue(&work);
        work.refuse(RESUME, "token");
        fs::write(work.path("player.token"), work.run("token --fleet fleet player")).unwrap();
        resume_and_go_on(&work, edges);
    });
}

#[test]
fn a_fleet_a_gateways_store_and_a_partial_download_of_version_2_open_whole() {
    in_private_network(|| {
        let work = unpack(2);
        let edges = open_fleet_and_gateway(&work);
        resume_and_go_on(&work, edges);
    });
}

#[test]
fn so_do_those_of_version_3_and_a_relays_store() {
    open_with_relay(3);
}

#[test]
fn so_do_those_of_version_4_with_a_ban_that_it_had_restored() {
    open_with_relay(4);
}

fn open_with_relay(version: u32) {
    in_private_network(|| {
        let work = unpack(version);
        let edges = open_fleet_and_gateway(&work);
        let written = || {
            let copies = fs::read_dir(work.path("relay/data/objects/v1")).unwrap();
            let data = copies.map(|copy| copy.unwrap().path().join("data"));
            BTreeMap::from_iter(
                data.map(|file| (file.clone(), file.metadata().unwrap().modified().unwrap())),
            )
        };
        let before = written();
        let relay = work.start("relay --config relay/relay.toml");
        wait_for("the relay to serve every title", || {
            work.status()["relays"][0]["titles"].as_array().is_some_and(|titles| titles.len() == 4)
        });
        assert_eq!(written(), before, "the relay fetched a title again");
        // The downloads that follow must use channels.
        drop(relay);
        resume_and_go_on(&work, edges);
    });
}

#[test]
fn a_fleet_whose_logs_lack_a_recorded_change_is_refused_unchanged() {
    in_private_network(|| {
        let work = unpack(4);
        work.run("init --dir other --backbone 1Gbit 127.0.0.1");
        work.refuse("migrate --fleet fleet --record other", "the folder of another fleet");
        for (folder, arguments) in [("ana", "--record ana"), ("fleet", "")] {
            let change = format!("{folder}/changes/20270101T000000.000000Z-{:016x}.json", 7);
            fs::write(work.path(&change), r#"{"revoked":["thief"]}"#).unwrap();
            put_back(&work, "fleet", "before");
            work.refuse(&format!("migrate --fleet fleet {arguments}"), "finish `tidecast restore");
            work.tool("diff", &["-r", "fleet", "before"]);
            assert!(!work.path("fleet.archive").exists());
        }
    });
}

#[test]
fn the_logs_of_most_edges_are_needed_and_a_folder_is_migrated_only_once() {
    in_private_network(|| {
        let work = unpack(4);
        put_back(&work, "fleet", "before");
        for edge in 0..3 {
            work.tool(
                "mv",
                &[&format!("fleet/edge-{edge}/data/fleet-log.redb"), &format!("{edge}.redb")],
            );
        }
        work.tool("truncate", &["--size=-20000", "2.redb"]);
        work.tool("sed", &["-i", "1i max_outage = \"15m\"", "fleet/edge-0/edge.toml"]);
        work.refuse("migrate --fleet fleet", "no edge's log is here");
        work.refuse("migrate --fleet fleet 0.redb 0.redb", "those of [1, 2] are missing");
        work.refuse("migrate --fleet fleet 0.redb 2.redb", "can't read 2.redb");
        work.run("migrate --fleet fleet 0.redb 1.redb 2.redb");
        // As if it had been killed before its last write.
        put_back(&work, "before/fleet.toml", "fleet/fleet.toml");
        work.run("migrate --fleet fleet 0.redb 1.redb");
        assert!(work.run("migrate --fleet fleet").contains("needs no migration"));
        let edges = start_edges(&work);
        check_catalogue(&work);

        work.refuse("migrate --fleet before", "stop every edge");
        drop(edges);
        put_back(&work, "before", "fleet");
        work.refuse("migrate --fleet fleet", "from before its migration");
    });
}

#[test]
fn logs_with_changes_that_the_archive_lacks_are_refused_by_migrate_and_by_their_edge() {
    in_private_network(|| {
        let (work, other) = (unpack(1), unpack(2));
        work.run("migrate --fleet fleet");
        let logs = [0, 1, 2].map(|edge| format!("fleet/edge-{edge}/data/fleet-log.redb"));
        let again = format!("migrate --fleet fleet {}", logs.join(" "));
        work.run(&again);
        for log in &logs {
            fs::copy(other.path(log), work.path(log)).unwrap();
            work.tool("touch", &["-d", "+1 hour", log]);
        }
        work.refuse(&again, "migrated from other logs");
        work.tool("sed", &["-i", "s/^end = .*/end = [1, 1]/", "fleet/edge-0/migrated.toml"]);
        work.refuse("edge --config fleet/edge-0/edge.toml", "from after the fleet was migrated");
        // As if it was written after the copies were taken, and before `migrate` ran.
        work.tool("touch", &["-d", "-1 hour", &logs[0]]);
        let mut edge = work.start("edge --config fleet/edge-0/edge.toml");
        edge.wait_to_print("after its logs were copied");
        assert!(!edge.end().success());
    });
}

#[test]
fn a_migration_that_is_killed_at_any_sync_is_finished_by_the_next() {
    in_private_network(|| {
        let work = unpack(4);
        let migrate = "migrate --fleet fleet --archive tidecast://127.0.0.1:4437";
        // Each try gets a little further, on what the last one left.
        assert!((1..).step_by(2).take_while(|sync| work.kill_at_sync(migrate, *sync)).count() > 5);
        let _server = work.start("archive --config fleet.archive/archive.toml");
        let _edges = start_edges(&work);
        check_catalogue(&work);
    });
}

#[test]
fn votes_go_to_edges_that_had_them_and_first_to_those_whose_logs_were_read() {
    in_private_network(|| {
        let work = unpack(4);
        let added = "$a [[edges]]\\nid = 3\\npeer_address = '127.0.0.99:1'\\nconsole_address = '127.0.0.99:2'";
        work.tool("sed", &["-i", added, "fleet/fleet.toml"]);
        fs::remove_file(work.path("fleet/edge-0/data/fleet-log.redb")).unwrap();
        let fleet = FleetDir::open(work.path("fleet")).unwrap();
        let old =
            tidecast_migrate::read(&fleet, &tidecast_migrate::logs_here(&fleet).unwrap(), &[]);
        assert_eq!(old.unwrap().voters, [1, 2, 0].map(EdgeId));
        work.run("migrate --fleet fleet");
        let _edges = [1, 2].map(|edge| start_edge(&work, edge));
        work.wait_until_serving(1);
    });
}

#[test]
fn up_does_not_migrate_a_folder_unasked() {
    let (work, mut up) = Workdir::with_fleet();
    work.run("status --fleet fleet --wait 60s");
    up.stop(Signal::INT);
    work.tool("sed", &["-i", "/^archive = /d", "fleet/fleet.toml"]);
    work.refuse("up --dir fleet", "run `tidecast migrate --fleet fleet`");
    work.refuse("migrate --fleet fleet --archive fresh", "has run since its migration");
}

#[test]
fn a_fleet_of_version_1_gets_new_certificates_and_its_consoles_keep_their_profile() {
    in_private_network(|| {
        let work = unpack(1);
        work.tool("cp", &["-r", "fleet", "before"]);
        let edges = migrate(&work);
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

/// Starts the edges, and checks all that they and the gateway have stored since version 2.
fn open_fleet_and_gateway(work: &Workdir) -> [Running; 3] {
    work.run("check ana");
    let edges = migrate(work);
    check_catalogue(work);
    let saved = |name| fs::read_to_string(work.path(name)).unwrap();
    let parsed = |text: String| serde_json::from_str::<Value>(&text).unwrap();
    let revoked = parsed(work.run("revocations --fleet fleet --json"));
    assert_eq!(revoked, parsed(saved("revocations.json")));
    let keys = parsed(work.run("token-key list --fleet fleet --json"));
    assert_eq!(keys, parsed(saved("token-keys.json")));
    assert_eq!(work.run("network show --fleet fleet"), saved("map.toml"));
    work.run("list --fleet ana");
    work.refuse("list --fleet ben", "is revoked");
    work.run("get --fleet fleet patch -o pardoned --console pardoned");
    work.run("get --profile fleet/console.toml --token-file red.token patch -o red");

    fs::copy(work.path("player.token"), work.path("token")).unwrap();
    let gateway = Gateway::start(work, "");
    assert_eq!(gateway.hash("mise%20%C3%A0%20jour"), old_title(work, "mise à jour")["object"]);
    assert_eq!(gateway.logged("missing_bytes"), [0; 0], "the store had all of it");
    assert_eq!(gateway.hash("patch"), old_title(work, "patch")["object"]);
    assert!(gateway.logged("missing_bytes")[0] < 6_000_000, "the store had a part of it");
    edges
}

/// Ends the partial download, gets an old title by multicast, and adds to the old files.
fn resume_and_go_on(work: &Workdir, edges: [Running; 3]) {
    let mut resumed = work.start(RESUME);
    resumed.succeed();
    assert!(resumed.printed().contains("Resuming with"), "{}", resumed.printed());
    assert_eq!(work.hash("copy"), old_title(work, "patch")["object"]);
    work.run("revoke --fleet fleet player");
    work.refuse(&RESUME.replace("copy", "refused"), "revoked");

    let mut slow = work.start("get --fleet fleet patch -o other --interface lo --max-rate 12Mbit");
    slow.succeed();
    assert!(!slow.printed().contains(" 0 B came by multicast"), "{}", slow.printed());
    assert_eq!(work.hash("other"), work.hash("copy"));

    // Whatever this build made of the old files has to open too, with new entries on top.
    let new = work.publish("new", 40_000);
    drop(edges);
    let _edges = start_edges(work);
    check_catalogue(work);
    work.run("get --fleet fleet new -o new-copy");
    assert_eq!(work.hash("new-copy"), new);
}

fn unpack(version: u32) -> Workdir {
    let work = Workdir::new();
    let archive = format!("{}/tests/fixtures/version-{version}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    fs::copy(archive, work.path("archive")).unwrap();
    system(&format!("tar -C {0} -xf {0}/archive", work.path("").display()));
    work
}

fn migrate(work: &Workdir) -> [Running; 3] {
    work.refuse("edge --config fleet/edge-0/edge.toml", "tidecast migrate");
    work.run("migrate --fleet fleet");
    work.run("check fleet");
    start_edges(work)
}

fn start_edges(work: &Workdir) -> [Running; 3] {
    let edges = [0, 1, 2].map(|edge| start_edge(work, edge));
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

/// A title as the old version listed it.
fn old_title(work: &Workdir, name: &str) -> Value {
    title(&fs::read_to_string(work.path("titles.json")).unwrap(), name)
}

fn title(list: &str, name: &str) -> Value {
    let titles: Vec<Value> = serde_json::from_str(list).unwrap();
    titles.into_iter().find(|title| title["name"] == name).unwrap_or_else(|| panic!("no {name}"))
}

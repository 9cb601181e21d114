//! What a studio's certificate can and can't do.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::Value;
use tidecast_edge::admin::{Client, EdgeReport, Health, Progress, Stage};
use tidecast_testing::in_private_network;
use tidecast_trust::FleetDir;
use tidecast_wire::layout::Layout;

use crate::builds::{assert_installed, make};
use crate::harness::{Running, Workdir, wait_for};
use crate::rollbacks::start_edge;

/// The studio `game` has the folder `ci`, and another has an unreleased build on a branch.
fn two_studios() -> (Workdir, Running) {
    let (work, up) = Workdir::with_fleet();
    (1..=3).for_each(|version| make(&work, version));
    work.run("publish --fleet fleet v3 --name rival-1 --hold");
    work.run("branch set --fleet fleet rival-live rival-1 --release-in 1d");
    work.run("certificate issue-studio --fleet fleet game --dir ci");
    work.run("publish --fleet ci v1 --name game-1 --hold");
    (work, up)
}

#[test]
fn a_studio_publishes_tests_releases_and_reads_its_figures() {
    let (work, _up) = two_studios();
    let summary = work.run("publish --fleet ci v2 --name game-2 --preload --json");
    assert_eq!(serde_json::from_str::<Value>(&summary).unwrap()["patches"][0]["build"], "game-1");
    for version in [1, 2] {
        work.run(&format!("get --fleet ci game-{version} -o game"));
        assert_installed(&work, version);
    }
    work.refuse("get --fleet fleet game-1 -o game", "not released");
    work.run("get --fleet fleet game-1 -o game --early");
    work.run("branch set --fleet ci game-live game-2");
    work.run("get --fleet fleet game-live -o game --wait");
    assert_installed(&work, 2);
    wait_for("the figures", || {
        let status: Value = serde_json::from_str(&work.run("status --fleet ci --json")).unwrap();
        status["titles"].as_array().unwrap().iter().any(|title| title["completed"] != 0)
    });
    work.run("withdraw --fleet ci game-1");
    work.run("certificate revoke --fleet fleet studio-game");
    work.refuse("withdraw --fleet ci game-2", "revoked");
}

#[test]
fn it_can_neither_see_nor_change_anything_else() {
    let (work, _up) = two_studios();
    work.publish("rival-file", 50_000);
    for command in ["list", "list --json", "status", "status --json", "branch list"] {
        assert!(!work.run(&format!("{command} --fleet ci")).contains("rival"), "{command}");
    }
    for command in [
        "reschedule rival-1 --release-in 0s",
        "withdraw rival-1",
        "withdraw rival-absent",
        "publish pack --name games",
        "publish v1 --name rival-2",
        "branch set rival-live game-1",
        "branch set game-live rival-1",
    ] {
        work.refuse(&format!("{command} --fleet ci"), "only for names that start with \"game-\"");
    }
    for command in ["revoke den", "revocations", "network show", "token-key list", "drain 0"] {
        work.refuse(&format!("{command} --fleet ci"), "does not allow that");
    }
    work.refuse("get --fleet ci rival-1 -o game", "not for that name");
    work.refuse("certificate issue-studio --fleet fleet game-two --dir two", "would overlap");

    let client = Client::new(&FleetDir::open(work.path("ci")).unwrap()).unwrap();
    let status = client.status_with_links();
    assert!(status.titles.iter().all(|title| title.name.as_str().starts_with("game-")));
    assert!(status.relays.is_empty() && status.links.is_some_and(|links| links.is_empty()));
    for report in status.edges.into_iter().filter_map(|edge| edge.report) {
        let rest = EdgeReport { health: Health::Unknown, fleet: Default::default(), ..report };
        assert_eq!(format!("{rest:?}"), format!("{:?}", EdgeReport::default()));
    }
    let hex = |text: &str| String::from_iter(text.bytes().map(|byte| format!("{byte:02x}")));
    // "e" is how CBOR starts a text of five bytes, which only the prefix is.
    let pass = client.pass(1).unwrap();
    let widened = pass.replace(&hex("egame-"), &hex("erival"));
    assert_ne!(widened, pass);
    fs::write(work.path("token"), widened).unwrap();
    work.refuse(
        "get --fleet ci --token-file token rival-1 -o game --timeout 2s",
        "does not accept",
    );
}

/// An edge gives up on an upload after 30 s, so these wait side by side.
#[test]
fn a_hash_neither_lists_anothers_object_nor_tells_whether_the_edges_have_it() {
    let (work, _up) = two_studios();
    work.run("certificate issue-studio --fleet fleet other --dir other");
    let (listed, uploaded) = (work.publish("rival-file", 50_000), work.write("secret", 50_001));
    // This stops between the upload and the listing.
    work.refuse("publish --fleet fleet secret --name rival-live", "is a branch");
    let (of_studio, absent) = (work.write("theirs", 50_002), work.write("absent", 50_003));
    work.run("publish --fleet other theirs --name other-file");
    let client = Client::new(&FleetDir::open(work.path("ci")).unwrap()).unwrap();
    let answer = |hash: &str, length| {
        let layout = Layout::new(hash.parse().unwrap(), length, 14).unwrap();
        let listed = client.publish_held(layout, "game-x".parse().unwrap(), Default::default());
        listed.expect_err("it listed another's object").to_string()
    };
    let answers = std::thread::scope(|scope| {
        [(&listed, 50_000), (&uploaded, 50_001), (&of_studio, 50_002), (&absent, 50_003)]
            .map(|(hash, length)| scope.spawn(move || answer(hash, length)))
            .map(|thread| thread.join().unwrap())
    });
    assert!(answers[0].contains("edge 0 has 0 of 4 blocks"), "{}", answers[0]);
    assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
    work.write("empty", 0);
    work.run("publish --fleet ci empty --name game-empty --unchecked");
}

#[test]
fn all_but_one_byte_of_a_file_is_not_enough_to_list_it() {
    let (work, _up) = two_studios();
    work.write("secret", 500_000);
    work.refuse("publish --fleet fleet secret --name rival-live", "is a branch");
    only_all_of_the_secret_lists_it(&work);
}

#[test]
fn a_file_that_another_has_listed_is_published_by_one_who_has_all_of_it() {
    let (work, _up) = two_studios();
    let hash = work.publish("secret", 500_000);
    only_all_of_the_secret_lists_it(&work);
    work.run("withdraw --fleet ci game-x");
    work.run("get --fleet fleet secret -o copy");
    assert_eq!(work.hash("copy"), hash);
}

fn only_all_of_the_secret_lists_it(work: &Workdir) {
    let (guess, mut bytes) = (work.path("guess"), fs::read(work.path("secret")).unwrap());
    fs::write(&guess, &bytes).unwrap();
    bytes[333_333] ^= 1;
    let written = guess.metadata().unwrap().modified().unwrap();
    // This leaves the client with the right hash and the wrong bytes.
    let mut swap = |step: Progress| {
        if step.stage == Stage::Hashing && step.done_bytes == step.total_bytes {
            fs::write(&guess, &bytes).unwrap();
            fs::File::open(&guess).unwrap().set_modified(written).unwrap();
        }
    };
    let client = Client::new(&FleetDir::open(work.path("ci")).unwrap()).unwrap();
    let listed = client.publish(&guess, "game-x".parse().unwrap(), Default::default(), &mut swap);
    let refusal = listed.expect_err("it listed another's upload").to_string();
    assert!(refusal.contains("changed"), "{refusal}");
    work.run("publish --fleet ci secret --name game-x");
}

/// A fleet that has restarted has just what its disks hold, as does a thief with a revoked edge's disk.
#[test]
fn no_disk_has_the_key_of_a_pass_and_a_download_gets_another_when_that_is_gone() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2,127.0.0.3,127.0.0.4");
        let start = || {
            let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
            work.run("status --fleet fleet --wait 1m");
            edges
        };
        let edges = start();
        work.run("certificate issue-studio --fleet fleet game --dir ci");
        work.publish("game-1", 1000);
        let client = Client::new(&FleetDir::open(work.path("ci")).unwrap()).unwrap();
        fs::write(work.path("pass"), client.pass(1).unwrap()).unwrap();
        let with_pass = "get --fleet ci --token-file pass game-1 -o first --timeout 5s";
        work.run(with_pass);
        let hash = work.write("file", 8_000_000);
        work.run("publish --fleet ci file --name game-file --release-in 1d");
        let mut get = work.start("get --fleet ci game-file -o copy --max-rate 8Mbit");
        work.wait_for_partial("copy", 1);
        get.signal(Signal::STOP);
        drop(edges);
        let _edges = start();
        get.signal(Signal::CONT);
        work.refuse(with_pass, "expired");
        get.succeed();
        assert_eq!(work.hash("copy"), hash);
    });
}

#[test]
fn a_studios_folder_works_after_up_has_started_again() {
    // Nothing else can take the fabric's port there.
    in_private_network(|| {
        let (work, up) = two_studios();
        let _up = work.restart(up);
        work.run("get --fleet ci game-1 -o copy --timeout 20s");
    });
}

#[test]
fn it_cannot_tell_that_the_edges_hold_a_file_of_anothers() {
    const LENGTH: usize = 8_000_000;
    let mut has_sent_it = false;
    in_private_network(|| {
        let (work, _up) = Workdir::with_fleet();
        work.run("certificate issue-studio --fleet fleet game --dir ci");
        let carried = || -> usize {
            let devices = fs::read_to_string("/proc/thread-self/net/dev").unwrap();
            let mut words = devices.split_whitespace().skip_while(|word| *word != "lo:");
            words.nth(1).unwrap().parse().unwrap()
        };
        let start = carried();
        work.publish("rival-file", LENGTH);
        let before = carried();
        assert!(before - start >= LENGTH, "the counter misses uploads");
        work.run("publish --fleet ci rival-file --name game-file");
        has_sent_it = carried() - before >= LENGTH;
    });
    assert!(has_sent_it, "it did not have to send the file");
}

/// The folders of an edge's whole copies of an object, with the common one first.
fn copies(work: &Workdir, edge: u16, hash: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(work.path(&format!("fleet/edge-{edge}/data/objects/v1"))).unwrap();
    let is_whole_copy = |path: &PathBuf| {
        path.file_name().unwrap().to_str().unwrap().starts_with(hash) && path.extension().is_none()
    };
    BTreeSet::from_iter(all.map(|entry| entry.unwrap().path()).filter(is_whole_copy))
        .into_iter()
        .collect()
}

#[test]
fn each_studios_copy_is_spread_healed_served_and_freed_by_itself() {
    let (work, up) = two_studios();
    work.run("certificate issue-studio --fleet fleet other --dir other");
    let hash = work.publish("rival-file", 3_000_000);
    work.run("publish --fleet ci rival-file --name game-file");
    work.run("publish --fleet ci rival-file --name game-twin");
    work.run("publish --fleet other rival-file --name other-file");
    let wait_for_copies = |count| {
        wait_for("the copies", || (0..3).all(|edge| copies(&work, edge, &hash).len() == count));
    };
    wait_for_copies(3);
    let (lost, rotten) = (copies(&work, 0, &hash), copies(&work, 1, &hash));
    for (lost, rotten) in lost.iter().zip(&rotten).skip(1) {
        fs::remove_dir_all(lost).unwrap();
        fs::File::options()
            .write(true)
            .open(rotten.join("data"))
            .unwrap()
            .write_all(b"rot")
            .unwrap();
    }
    let _up = work.restart(up);
    wait_for_copies(3);
    for title in ["rival-file", "other-file", "game-twin"] {
        work.run(&format!("withdraw --fleet fleet {title}"));
    }
    wait_for_copies(1);
    // A repeat checks the title's copy, whoever sent that.
    work.run("publish --fleet fleet rival-file --name game-file");
    wait_for("the mended copy", || {
        fs::read(copies(&work, 1, &hash)[0].join("data")).ok()
            == fs::read(work.path("rival-file")).ok()
    });
    wait_for_copies(1);
    work.run("get --fleet fleet game-file -o copy");
    assert_eq!(work.hash("copy"), hash);
}

#[test]
fn a_title_in_the_common_copy_stays_there_until_it_is_withdrawn() {
    let (work, _up) = two_studios();
    let hash = work.publish("game-old", 50_000);
    work.run("publish --fleet fleet game-old --name rival-file");
    wait_for("the common copy", || copies(&work, 0, &hash).len() == 1);
    assert!(
        work.run("publish --fleet ci game-old --name game-old --json")
            .contains("\"repeated\": true")
    );
    assert_eq!(copies(&work, 0, &hash).len(), 1);
    work.run("withdraw --fleet ci game-old");
    let client = Client::new(&FleetDir::open(work.path("ci")).unwrap()).unwrap();
    let old = client.list().unwrap().into_iter().find(|it| it.name.as_str() == "game-old").unwrap();
    assert_eq!(old.held_by, [], "it saw that another title keeps the bytes");
    work.run("publish --fleet ci game-old --name game-old");
    wait_for("its own copy", || copies(&work, 0, &hash).len() == 2);
    work.run("get --fleet fleet game-old -o copy");
    assert_eq!(work.hash("copy"), hash);
}

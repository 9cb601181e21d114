//! Relays on the kernel's network, between network namespaces around a bridge that has no link out.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde_json::Value;
use tidecast_testing::{in_private_network, system, unmount, with_private_mounts};

use crate::bridge::{Bridge, RECEIVED, SENT};
use crate::harness::{Running, Workdir, wait_for};

pub const OBJECT: u64 = 24 << 20;
const EDGE: u8 = 1;
pub const RELAYS: [u8; 2] = [5, 6];
pub const LINKS: &str = "[[link]]\nname = 'backbone'\nrate = '200Mbit'\n";

#[test]
fn a_home_without_multicast_goes_on_at_another_relay_and_last_at_its_edge() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let mut relays = RELAYS.map(|host| bridge.on_new_host(host, || start_relay(&work, host)));
        let hash = work.write("patch", OBJECT as usize);
        work.run("publish --fleet fleet patch --name patch --release-in 1h");
        (0..2).for_each(|relay| wait_to_hold(&work, relay, &["patch"]));
        assert!(edge_unicast(&work) < OBJECT / 4, "they filled by unicast");

        work.run("reschedule --fleet fleet patch --release-in 0s");
        let (before, get) = (edge_unicast(&work), "get --fleet fleet patch --console home -o copy");
        let mut console =
            bridge.on_new_host(11, || work.start(&format!("{get} --max-rate 10Mbit")));
        bridge.drop_channels_at(11);
        for _ in RELAYS {
            let serves = |relay: &usize| bridge.bytes(RELAYS[*relay], SENT) > OBJECT / 4;
            let mut in_use = None;
            wait_for("a relay to serve", || {
                in_use = (0..2).filter(serves).find(|relay| relays[*relay].is_running());
                in_use.is_some()
            });
            assert!(
                edge_unicast(&work) - before < OBJECT / 8,
                "the edge served in a relay's place"
            );
            wait_for("the link to show what relays send", || {
                let status = work.run("status --fleet fleet --links --json");
                serde_json::from_str::<Value>(&status).unwrap()["links"][0]["relay_bps"].as_u64()
                    > Some(1_000_000)
            });
            relays[in_use.unwrap()].stop(Signal::KILL);
        }
        console.succeed();
        assert_eq!(work.hash("copy"), hash);
        assert!(edge_unicast(&work) - before > OBJECT / 4);
        wait_for("the download to be counted", || work.status()["titles"][0]["completed"] == 1);
        assert_eq!(work.status()["titles"][0]["consoles"], 0);
        wait_for("the relays to show as down", || {
            work.run("status --fleet fleet").contains("relays that are down: 2 of 2")
        });
    });
}

#[test]
fn a_relay_serves_as_it_fills_and_takes_each_block_once() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let ((work, _edge), size) = (start_fleet(bridge, "1GB"), 2 * OBJECT);
        let hash = work.publish("patch", size as usize);
        let _relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        bridge.obey_leaves_at_once(RELAYS[0]);
        wait_for("a fill", || state(&work, 0)["state"]["filling"][0].is_number());
        let mut consoles = [11, 12, 13].map(|host| {
            let get = format!("get --fleet fleet patch --console {host} -o {host} --unicast-only");
            (host, bridge.on_new_host(host, || work.start(&get)))
        });
        for (host, console) in &mut consoles {
            console.succeed();
            assert_eq!(work.hash(&host.to_string()), hash);
        }
        wait_to_hold(&work, 0, &["patch"]);
        let (from_edge, received) = (edge_unicast(&work), bridge.bytes(RELAYS[0], RECEIVED));
        assert!((size / 20..size).contains(&from_edge), "{from_edge} bytes came from the edge");
        assert!(received < size * 5 / 4, "the relay took {received} bytes");
    });
}

#[test]
fn a_relay_serves_a_studios_title_to_players_and_not_to_the_studio() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        work.run("certificate issue-studio --fleet fleet game --dir ci");
        let hash = work.write("file", OBJECT as usize);
        work.run("publish --fleet ci file --name game-1");
        let _relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        wait_to_hold(&work, 0, &["game-1"]);
        for (host, folder, is_relayed) in [(11, "ci", false), (12, "fleet", true)] {
            let before = bridge.bytes(RELAYS[0], SENT);
            let get = format!("get --fleet {folder} game-1 -o {host} --unicast-only");
            bridge.on_new_host(host, || work.start(&get)).succeed();
            assert_eq!(work.hash(&host.to_string()), hash);
            assert_eq!(bridge.bytes(RELAYS[0], SENT) - before > OBJECT / 4, is_relayed, "{folder}");
        }
    });
}

#[test]
fn a_relay_takes_as_long_to_fill_with_a_file_that_it_holds_for_another_studio() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        work.run("certificate issue-studio --fleet fleet game --dir ci");
        let hash = work.publish("rival-file", OBJECT as usize);
        let _relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        wait_to_hold(&work, 0, &["rival-file"]);
        let before = bridge.bytes(RELAYS[0], RECEIVED);
        work.run("publish --fleet ci rival-file --name game-1");
        wait_for("both titles", || state(&work, 0)["titles"][1].is_string());
        assert_eq!(copies(&work).len(), 2, "it had the file at once");
        assert!(bridge.bytes(RELAYS[0], RECEIVED) - before > OBJECT);

        work.run("withdraw --fleet fleet rival-file");
        wait_for("the rival's copy to go", || copies(&work).len() == 1);
        let before = bridge.bytes(RELAYS[0], SENT);
        let get = "get --fleet fleet game-1 -o copy --unicast-only";
        bridge.on_new_host(11, || work.start(get)).succeed();
        assert_eq!(work.hash("copy"), hash);
        assert!(bridge.bytes(RELAYS[0], SENT) - before > OBJECT / 4);
    });
}

#[test]
fn a_full_relay_trades_an_idle_title_for_an_older_one_in_demand() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "12MB");
        work.publish("old", 4 << 20);
        work.publish("new", (4 << 20) + 1);
        let _relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        wait_to_hold(&work, 0, &["new"]);
        let get = "get --fleet fleet old --unicast-only --max-rate 1Mbit";
        let _consoles = [11, 12].map(|host| {
            bridge.on_new_host(host, || work.start(&format!("{get} --console {host} -o {host}")))
        });
        wait_to_hold(&work, 0, &["old"]);
        wait_for("both to come to the relay", || state(&work, 0)["state"]["consoles"] == 2);
    });
}

#[test]
fn a_relay_holds_all_of_a_preload_but_its_keys() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let _relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        crate::builds::publish(&work, 1, "--preload");
        work.publish("later", 1000);
        let titles = crate::builds::titles(&work);
        let names = titles.iter().map(|title| title["name"].as_str().unwrap());
        let holds = |name: &str| {
            state(&work, 0)["titles"].as_array().is_some_and(|held| held.contains(&name.into()))
        };
        wait_for("the relay to fill", || names.clone().filter(|name| *name != "game-1").all(holds));
        work.run("branch set --fleet fleet live game-1");
        bridge
            .on_new_host(11, || work.start("get --fleet fleet live -o game --unicast-only"))
            .succeed();
        crate::builds::assert_installed(&work, 1);
        assert!(!holds("game-1"));
    });
}

#[test]
fn a_relay_resumes_heals_keeps_to_its_size_and_follows_the_map() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "60MB");
        let host = RELAYS[0];
        let hash = work.publish("old", OBJECT as usize);
        let (_relay, before_restart) = bridge.on_new_host(host, || {
            // Otherwise up to 2 s of channel would count, which came while no relay ran.
            bridge.obey_leaves_at_once(host);
            let mut first = start_relay(&work, host);
            let written = || rows_written(&work.path("relay-5/data"));
            wait_for("part of a fill", || written() > OBJECT / 2);
            first.stop(Signal::KILL);
            (start_relay(&work, host), written())
        });
        wait_to_hold(&work, 0, &["old"]);
        assert!(bridge.bytes(host, RECEIVED) < OBJECT + before_restart, "it started again");

        let [copy] = &copies(&work)[..] else { panic!("it has one copy") };
        let data = File::options().write(true).open(copy.join("data")).unwrap();
        (0..3).for_each(|place| data.write_all_at(b"rotten", place * OBJECT / 3).unwrap());
        let get = |host: u8, title: &str| {
            let get =
                format!("get --fleet fleet {title} --console {host} -o {host} --unicast-only");
            let before = edge_unicast(&work);
            bridge.on_new_host(host, || work.start(&get)).succeed();
            (work.hash(&host.to_string()), edge_unicast(&work) - before)
        };
        assert_eq!(get(11, "old").0, hash);
        wait_for("the rot to be healed", || work.hash(copy.join("data").to_str().unwrap()) == hash);
        assert!(
            matches!(get(12, "old"), (got, from_edge) if got == hash && from_edge < OBJECT / 2)
        );

        work.publish("new", OBJECT as usize);
        wait_to_hold(&work, 0, &["new"]);
        assert_eq!(state(&work, 0)["state"]["titles_left_out"], 1);
        assert!(copies(&work).len() == 1 && !copy.exists());
        work.run("withdraw --fleet fleet new");
        wait_to_hold(&work, 0, &["old"]);
        assert_eq!(copies(&work), std::slice::from_ref(copy));

        fs::write(work.path("map.toml"), LINKS).unwrap();
        work.run("network set --fleet fleet map.toml");
        wait_for("the edge to drop the relay", || work.status()["relays"][0].is_null());
        let before = edge_unicast(&work);
        assert_eq!(get(13, "old").0, hash);
        // The edge's count may lag behind the end of a download.
        wait_for("the edge to count all of it", || edge_unicast(&work) - before >= OBJECT);
    });
}

/// A cut drops all that has not reached the disk. The first comes with one title just reported and
/// two more on their way, side by side.
#[test]
fn a_relay_fills_several_titles_at_once_and_survives_power_cuts() {
    with_private_mounts(|| {
        Bridge::run("192.0.2.", "/24", |bridge| {
            let (work, _edge) = start_fleet(bridge, "1GB");
            let (image, data) = (work.path("disk"), work.path("relay-5/data"));
            File::create(&image).unwrap().set_len(1 << 30).unwrap();
            fs::create_dir(&data).unwrap();
            system(&format!("mkfs.ext4 -q {}", image.display()));
            let mount = || system(&format!("mount -o loop {} {}", image.display(), data.display()));
            let power_cut = |mut relay: Running| {
                // EXT4_IOC_SHUTDOWN, with no flush of the journal.
                let stop = "import fcntl, os; fcntl.ioctl(os.open('relay-5/data', 0), 0x8004587D, bytes([2, 0, 0, 0]))";
                relay.signal(Signal::STOP);
                work.tool("python3", &["-c", stop]);
                relay.stop(Signal::KILL);
                unmount(&data);
                mount();
                wait_for("the relay to show as down", || state(&work, 0)["state"].is_null());
                start_relay(&work, RELAYS[0])
            };
            let (names, sizes) = (["long", "longer", "short"], [OBJECT, OBJECT + 1, OBJECT / 8]);
            let hashes = [0, 1, 2].map(|it| work.publish(names[it], sizes[it] as usize));
            mount();
            let relay = bridge.on_new_host(RELAYS[0], || {
                let relay = start_relay(&work, RELAYS[0]);
                let rows = || fs::read_dir(data.join("rows")).map_or(0, Iterator::count);
                wait_for("fills side by side", || rows() >= 2);
                wait_for("one title", || state(&work, 0)["titles"][0] == "short");
                let relay = power_cut(relay);
                wait_to_hold(&work, 0, &["short", "longer", "long"]);
                assert!(!relay.printed().contains("title=\"short\""), "it lost a whole title");
                let relay = power_cut(relay);
                wait_to_hold(&work, 0, &["short", "longer", "long"]);
                wait_for("the rows to go", || rows() == 0);
                relay
            });
            let before = edge_unicast(&work);
            for (host, (name, hash)) in (11..).zip(names.iter().zip(hashes)) {
                let get = format!("get --fleet fleet {name} -o copy-{host} --unicast-only");
                bridge.on_new_host(host, || work.start(&get)).succeed();
                assert_eq!(work.hash(&format!("copy-{host}")), hash);
            }
            assert!(
                edge_unicast(&work) - before < OBJECT / 8
                    && !relay.printed().contains("downloading")
            );
            drop(relay);
            unmount(&data);
        })
    });
}

#[test]
fn a_restarted_relay_finds_edges_that_its_profile_does_not_name() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        bridge.on_new_host(RELAYS[0], || {
            let mut relay = start_relay(&work, RELAYS[0]);
            wait_for("its note of the edges", || work.path("relay-5/data/edges").exists());
            relay.stop(Signal::KILL);
            let profile = work.path("relay-5/console.toml");
            let old = fs::read_to_string(&profile).unwrap().replace("192.0.2.1:", "192.0.2.9:");
            assert!(old.contains("192.0.2.9:"));
            fs::write(profile, old).unwrap();
            let relay = start_relay(&work, RELAYS[0]);
            wait_for("a lease", || relay.printed().contains("reporting to an edge"));
        });
    });
}

#[test]
fn a_relay_listens_on_every_address_of_both_families() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit 192.0.2.1");
        init_relay(&work, 5, "1GB");
        let path = work.path("relay-5/relay.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.insert("listen".into(), "0.0.0.0:4433".into());
        config.insert("listen_ipv6".into(), "[::]:4433".into());
        fs::write(path, config.to_string()).unwrap();
        start_relay(&work, 5).wait_to_print("the relay has started");
    });
}

#[test]
fn a_fleet_is_ready_for_a_release_only_once_its_relays_have_the_title() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        work.write("patch", 4 << 20);
        work.run("publish --fleet fleet patch --name patch --release-in 1h");
        work.refuse("status --fleet fleet --wait 1s", "\"relay-5\" to come up with \"patch\"");
        let _relays = RELAYS.map(|host| bridge.on_new_host(host, || start_relay(&work, host)));
        let status = work.run("status --fleet fleet --wait 90s --json");
        let status: Value = serde_json::from_str(&status).unwrap();
        assert!((0..2).all(|relay| status["relays"][relay]["titles"][0] == "patch"), "{status}");
    });
}

#[test]
fn a_wrong_relay_in_a_map_is_named_with_its_line() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit 192.0.2.1");
    let entry = init_relay(&work, 5, "1GB");
    assert!(work.run("check relay-5/relay.toml").contains("a relay on 192.0.2.5:4433"));
    for (relays, cause) in [
        (entry.replace("backbone", "north"), "line 6: no link is named \"north\""),
        (entry.replace("192.0.2.5", "0.0.0.0"), "line 6: 0.0.0.0:4433 is not an address"),
        (
            entry.clone() + &entry.replace("relay-5", "b").replace(":4433", ":1"),
            "an earlier relay has the key of \"b\" too",
        ),
        (entry.clone() + "ipv6_address = '192.0.2.6:1'", "only beside an IPv4 `address`"),
        (entry.clone() + &format!("origin = '{:064}'", 0), "is not the key of a relay in the map"),
        (entry.repeat(2), "line 13: an earlier relay is named \"relay-5\" too"),
    ] {
        fs::write(work.path("map.toml"), LINKS.to_owned() + &relays).unwrap();
        work.refuse("network set --fleet fleet map.toml", cause);
    }
}

/// One edge, whose map has two relays of this size.
pub fn start_fleet(bridge: &Bridge, size: &str) -> (Workdir, Running) {
    let work = Workdir::new();
    let rates = "--backbone 200Mbit --slowest-line 10Mbit --fastest-line 40Mbit";
    work.run(&format!("init --dir fleet {rates} --interface eth0 {}", bridge.address(EDGE)));
    let edge = bridge.on_new_host(EDGE, || work.start("edge --config fleet/edge-0/edge.toml"));
    work.wait_until_serving(0);
    let relays = RELAYS.map(|host| init_relay(&work, host, size)).concat();
    fs::write(work.path("map.toml"), LINKS.to_owned() + &relays).unwrap();
    work.run("network set --fleet fleet map.toml");
    assert!(work.run("network show --fleet fleet").ends_with(&relays));
    (work, edge)
}

/// Returns its entry for the map.
fn init_relay(work: &Workdir, host: u8, size: &str) -> String {
    let place = format!("--link backbone --address 192.0.2.{host}:4433 --rate 1Gbit --size {size}");
    work.run(&format!("init-relay --fleet fleet relay-{host} {place} --out relay-{host}"))
}

pub fn start_relay(work: &Workdir, host: u8) -> Running {
    work.start(&format!("relay --config relay-{host}/relay.toml"))
}

fn state(work: &Workdir, relay: usize) -> Value {
    work.status()["relays"][relay].take()
}

pub fn wait_to_hold(work: &Workdir, relay: usize, titles: &[&str]) {
    wait_for("a relay to fill", || state(work, relay)["titles"] == Value::from(titles));
}

fn rows_written(data: &Path) -> u64 {
    let files = fs::read_dir(data.join("rows")).into_iter().flatten().flatten();
    files.flat_map(|it| fs::read(it.path()).unwrap_or_default()).filter(|it| *it != 0).count()
        as u64
}

fn copies(work: &Workdir) -> Vec<PathBuf> {
    let folder = fs::read_dir(work.path("relay-5/data/objects/v1")).unwrap();
    folder.map(|entry| entry.unwrap().path()).collect()
}

pub fn edge_unicast(work: &Workdir) -> u64 {
    let mut bytes = None;
    wait_for("the edge to answer", || {
        bytes = work.status()["edges"][0]["report"]["stats"]["unicast_bytes"].as_u64();
        bytes.is_some()
    });
    bytes.unwrap()
}

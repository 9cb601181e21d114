//! Edges' disks that rot, fill up and are replaced.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;

use rustix::process::{Signal, kill_process};
use tidecast_testing::{system, unmount, with_private_mounts};

use crate::harness::{PATIENCE, Running, Workdir, wait_for};

/// The folder of an edge's only copy, once every edge has one.
fn copy_on(work: &Workdir, edge: u16) -> PathBuf {
    work.run("status --fleet fleet --wait 60s");
    let objects = work.path(&format!("fleet/edge-{edge}/data/objects/v1"));
    fs::read_dir(objects).unwrap().next().unwrap().unwrap().path()
}

fn stop_edge(up: &mut Running, edge: usize) {
    kill_process(up.children()[1 + edge], Signal::TERM).unwrap();
    up.wait_to_print(&format!("edge-{edge}/edge.log) ended"));
}

fn rot_everywhere(work: &Workdir) {
    for copy in [0, 1, 2].map(|edge| copy_on(work, edge)) {
        let data = File::options().write(true).open(copy.join("data")).unwrap();
        data.write_all_at(b"rot, rot, rot", 1_000_000).unwrap();
    }
}

#[test]
fn a_block_that_is_bad_on_every_edge_leaves_no_download_by_multicast_hanging() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 3_000_000);
    rot_everywhere(&work);
    let mut get = work.start("get --fleet fleet patch -o copy --wait");
    match get.end().success() {
        true => assert_eq!(work.hash("copy"), object),
        false => assert!(get.printed().contains("must publish it again"), "{}", get.printed()),
    }
}

#[test]
fn a_block_that_is_bad_on_every_edge_ends_a_download_until_it_is_published_again() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 3_000_000);
    rot_everywhere(&work);
    // Channels are sent from the precoded rows, which are sound, and could finish first.
    work.refuse(
        "get --fleet fleet patch -o copy --wait --unicast-only",
        "its operator must publish it again",
    );
    assert!(work.run("status --fleet fleet").contains("lost: publish it again"));

    work.publish("patch", 3_000_000);
    work.run("get --fleet fleet patch -o copy");
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn an_edge_with_a_new_disk_is_not_ready_until_it_has_every_title() {
    let (work, mut up) = Workdir::with_fleet();
    let object = work.publish("patch", 3_000_000);
    // A file in the place of the new copy's folder keeps the edge from filling.
    let blocker = copy_on(&work, 0).with_extension("partial");
    stop_edge(&mut up, 0);
    work.refuse("drain --fleet fleet 1", "edge 0 does not answer");
    work.refuse("status --fleet fleet --wait 4s", "edge 0 does not answer");
    fs::remove_dir_all(work.path("fleet/edge-0/data")).unwrap();
    fs::create_dir_all(blocker.parent().unwrap()).unwrap();
    fs::write(&blocker, "").unwrap();

    let systemd = UnixDatagram::bind(work.path("notify")).unwrap();
    let mut edge = work.command("edge --config fleet/edge-0/edge.toml");
    let _edge = work.spawn(edge.env("NOTIFY_SOCKET", work.path("notify")));
    wait_for("edge 0 to lack only the title", || work.health(0) == "filling");
    work.refuse("status --fleet fleet --wait 1s", "edge 0 to fetch its titles");
    work.refuse("drain --fleet fleet 1", "copy of \"patch\"");
    work.refuse("remove-edge --fleet fleet 1", "copy of \"patch\"");
    systemd.set_nonblocking(true).unwrap();
    assert!(systemd.recv(&mut [0; 8]).is_err(), "it said that it was ready");

    fs::remove_file(blocker).unwrap();
    systemd.set_nonblocking(false).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    systemd.recv(&mut [0; 8]).unwrap();
    work.run("drain --fleet fleet 1");
    work.run("get --fleet fleet patch -o copy");
    assert_eq!(work.hash("copy"), object);
    work.refuse("drain --fleet fleet 2", "--force");
    work.run("drain --fleet fleet 2 --force");
}

#[test]
fn an_edge_whose_disk_is_full_says_so_until_it_has_room() {
    with_private_mounts(|| {
        let (work, mut up) = Workdir::with_fleet();
        stop_edge(&mut up, 0);
        let data = work.path("fleet/edge-0/data");
        system(&format!("mount -t tmpfs -o size=50m tmpfs {}", data.display()));
        let edge = work.start("edge --config fleet/edge-0/edge.toml");
        work.wait_until_serving(0);

        let mut junk = File::create(data.join("junk")).unwrap();
        io::copy(&mut io::repeat(0).take(60 << 20), &mut junk).unwrap_err();
        // The list is longer than the room that an edge keeps for its history.
        let consoles: String = (0..50_000).map(|id| format!("console-{id:x<100}\n")).collect();
        fs::write(work.path("list"), consoles).unwrap();
        work.run("revoke --fleet fleet --file list");
        wait_for("both faults", || {
            let faults = &work.status()["edges"][0]["report"]["faults"];
            faults["disk_full"].is_string() && faults["log_failing"].is_string()
        });
        work.refuse("drain --fleet fleet 1", "its disk is full");

        junk.set_len(0).unwrap();
        work.wait_until_serving(0);
        drop((edge, junk));
        unmount(&data);
    });
}

#[test]
fn a_fleet_is_not_ready_if_its_folders_copy_of_the_history_cant_be_read() {
    let (work, _up) = Workdir::with_fleet();
    work.run("status --fleet fleet --wait 60s");
    fs::remove_file(work.path("fleet/history")).unwrap();
    fs::create_dir(work.path("fleet/history")).unwrap();
    work.refuse("status --fleet fleet --wait 5s", "can't look for lost changes");
}

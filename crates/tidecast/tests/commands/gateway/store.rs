//! The gateway's store: its size, its disk, and what is done to it from outside.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use tidecast_testing::{system, with_private_mounts};

use super::{Gateway, stored};
use crate::harness::{Workdir, wait_for};

/// Gives the store a disk of this size, and returns its path.
fn mount_store(work: &Workdir, size: &str) -> String {
    let store = work.path("store").display().to_string();
    fs::create_dir(&store).unwrap();
    system(&format!("mount -t tmpfs -o size={size} tmpfs {store}"));
    store
}

fn fill_disk(work: &Workdir) {
    io::copy(&mut io::repeat(0), &mut File::create(work.path("store/other")).unwrap()).unwrap_err();
}

fn read_two_slices(gateway: &Gateway) {
    for range in ["0-999999", "1000000-1999999"] {
        assert_eq!(gateway.request("sliced", &["-r", range]).status, 206);
    }
}

#[test]
fn the_store_keeps_to_its_size() {
    let (work, _up) = Workdir::with_fleet();
    let [old, used, new] = ["old", "used", "new"].map(|name| work.publish(name, 4_000_000));
    work.publish("huge", 11_000_000);
    let mut gateway = Gateway::start(&work, "--store-size 10MB");
    work.refuse(Gateway::COMMAND, "another gateway is using it");
    work.refuse(
        &Gateway::COMMAND.replace("--store store", "--store fleet"),
        "is no gateway's store",
    );
    ["used", "old", "used", "new"].into_iter().for_each(|name| gateway.fetch(name));
    assert_eq!([&old, &used, &new].map(|hash| stored(&work, hash)), [false, true, true]);
    let huge = gateway.request("huge", &[]);
    assert!(huge.status == 507 && huge.text().contains("--store-size"), "{}", huge.text());
    assert!(stored(&work, &used) && stored(&work, &new));

    assert!(gateway.process.stop(Signal::TERM).success());
    let gateway = Gateway::start(&work, "--store-size 5MB --max-rate 1Mbit");
    assert_eq!([&used, &new].map(|hash| stored(&work, hash)).iter().filter(|it| **it).count(), 1);
    let _reading = gateway.begin("old", &[]);
    let full = gateway.request("new", &[]);
    assert!(full.status == 503 && full.text().contains("no room"), "{}", full.text());
}

#[test]
fn a_full_disk_is_cleared_only_for_a_title_that_then_fits() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let [old, new] = ["old", "new"].map(|name| work.publish(name, 4_000_000));
        work.publish("huge", 8_000_000);
        let store = mount_store(&work, "6m");
        let gateway = Gateway::start(&work, "");
        gateway.fetch("old");
        let huge = gateway.request("huge", &[]);
        assert!(huge.status == 507 && huge.text().contains("disk is full"), "{}", huge.text());
        assert!(stored(&work, &old));
        gateway.fetch("new");
        assert!(stored(&work, &new) && !stored(&work, &old));
        system(&format!("umount --lazy {store}"));
    });
}

#[test]
fn a_disk_that_fills_costs_no_whole_title_and_makes_room_for_a_running_download() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let [old, _] = ["old", "kept"].map(|name| work.publish(name, 8_000_000));
        let new = work.publish("new", 6_000_000);
        let store = mount_store(&work, "40m");
        let mut gateway = Gateway::start(&work, "");
        ["old", "kept"].into_iter().for_each(|name| gateway.fetch(name));
        wait_for("both to be whole", || gateway.metric("downloads") == 0);
        assert!(gateway.process.stop(Signal::TERM).success());
        fill_disk(&work);
        let gateway = Gateway::start(&work, "--max-rate 8Mbit");
        gateway.fetch("kept");
        assert!(stored(&work, &old));

        fs::remove_file(work.path("store/other")).unwrap();
        let mut curl = gateway.begin("new", &[]);
        fill_disk(&work);
        curl.succeed();
        assert!(work.hash("new.copy") == new && !stored(&work, &old));
        system(&format!("umount --lazy {store}"));
    });
}

#[test]
fn a_download_is_charged_for_its_rows_or_comes_without_any() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 20_000_000);
    let mut gateway = Gateway::start(&work, "--store-size 25MB");
    gateway.fetch("patch");
    gateway.process.wait_to_print("downloaded");
    assert_eq!(gateway.logged("multicast_bytes"), [0], "its rows and its blocks can't both fit");
}

#[test]
fn a_store_that_a_cleaner_has_been_through_is_used_again() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    let gateway = Gateway::start(&work, "");
    fs::remove_dir_all(work.path("store")).unwrap();
    gateway.fetch("patch");
    work.refuse(Gateway::COMMAND, "another gateway is using it");
    drop(gateway);
    fs::remove_file(work.path("store/tidecast-gateway.lock")).unwrap();
    Gateway::start(&work, "").fetch("patch");
}

#[test]
fn a_deleted_title_gives_its_room_back() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let [deleted, _] = ["deleted", "next"].map(|name| work.publish(name, 4_000_000));
        let store = mount_store(&work, "6m");
        let mut gateway = Gateway::start(&work, "");
        gateway.fetch("deleted");
        gateway.process.wait_to_print("downloaded");
        fs::remove_dir_all(work.path("store").join(deleted)).unwrap();
        wait_for("room", || gateway.request("next", &[]).status == 200);
        system(&format!("umount --lazy {store}"));
    });
}

#[test]
fn a_title_is_not_evicted_between_two_of_its_slices() {
    let (work, _up) = Workdir::with_fleet();
    let [sliced, _] = ["sliced", "next"].map(|name| work.publish(name, 4_000_000));
    let gateway = Gateway::start(&work, "--store-size 6MB");
    gateway.fetch("sliced");
    let slice = || assert_eq!(gateway.request("sliced", &["-r", "0-65535"]).status, 206);
    slice();
    let mut next = work.spawn(&mut gateway.curl("next", &["--fail", "-o", "copy"]));
    while next.is_running() {
        slice();
        assert_eq!(gateway.request("sliced", &["-r", "-65536"]).status, 206);
    }
    assert!(!next.end().success() && stored(&work, &sliced));
}

#[test]
fn a_cache_that_pauses_between_slices_keeps_its_title_in_a_full_store_and_on_a_full_disk() {
    for (disk, options) in [("60m", "--store-size 6MB"), ("6m", "")] {
        with_private_mounts(move || {
            let (work, _up) = Workdir::with_fleet();
            let [sliced, _] = ["sliced", "next"].map(|name| work.publish(name, 4_000_000));
            let store = mount_store(&work, disk);
            let gateway = Gateway::start(&work, options);
            gateway.fetch("sliced");
            let slice = |name, range| assert_eq!(gateway.request(name, &["-r", range]).status, 206);
            read_two_slices(&gateway);
            let next = gateway.request("next", &[]);
            assert!(next.status == 503 && next.text().contains("no room"), "{}", next.head);
            assert!(stored(&work, &sliced));
            slice("sliced", "2000000-");
            gateway.fetch("next");
            // One short range has no other title refused.
            slice("next", "0-999999");
            gateway.fetch("sliced");
            system(&format!("umount --lazy {store}"));
        });
    }
}

#[test]
fn a_title_that_is_done_with_is_evicted_before_an_older_one_between_two_slices() {
    let (work, _up) = Workdir::with_fleet();
    let hashes = ["sliced", "done", "next"].map(|name| work.publish(name, 4_000_000));
    let gateway = Gateway::start(&work, "--store-size 10MB");
    ["sliced", "done"].into_iter().for_each(|name| gateway.fetch(name));
    read_two_slices(&gateway);
    ["done", "next"].into_iter().for_each(|name| gateway.fetch(name));
    assert_eq!(hashes.map(|hash| stored(&work, &hash)), [true, false, true]);
}

#[test]
fn no_room_is_kept_for_the_next_slice_of_a_withdrawn_title() {
    let (work, _up) = Workdir::with_fleet();
    ["sliced", "next"].into_iter().for_each(|name| _ = work.publish(name, 4_000_000));
    let gateway = Gateway::start(&work, "--store-size 6MB");
    gateway.fetch("sliced");
    read_two_slices(&gateway);
    work.run("withdraw --fleet fleet sliced");
    wait_for("the withdrawal", || gateway.status("sliced") == 410);
    gateway.fetch("next");
}

#[test]
fn a_running_download_whose_disk_fills_goes_before_a_slice_that_may_never_be_asked_for() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let [sliced, _] = ["sliced", "next"].map(|name| work.publish(name, 8_000_000));
        let store = mount_store(&work, "40m");
        let gateway = Gateway::start(&work, "--max-rate 8Mbit");
        gateway.fetch("sliced");
        let mut curl = gateway.begin("next", &["--max-time", "55"]);
        read_two_slices(&gateway);
        fill_disk(&work);
        curl.succeed();
        assert!(!stored(&work, &sliced));
        system(&format!("umount --lazy {store}"));
    });
}

#[test]
fn a_paused_client_keeps_no_room_for_a_download_that_was_deleted() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let hash = work.publish("patch", 40_000_000);
        let store = mount_store(&work, "48m");
        let gateway = Gateway::start(&work, "--max-rate 24Mbit");
        assert_eq!(gateway.request("patch", &["-r", "0-12000000"]).status, 206);
        let mut paused = gateway.connect();
        paused.write_all(b"GET /patch HTTP/1.0\r\n\r\n").unwrap();
        paused.peek(&mut [0]).unwrap();
        let mut curl = gateway.begin("patch", &[]);
        fs::rename(work.path("store").join(&hash), work.path("store/trash")).unwrap();
        wait_for("its deletion", || fs::remove_dir_all(work.path("store/trash")).is_ok());
        curl.succeed();
        assert_eq!(work.hash("patch.copy"), hash);
        let mut late = Vec::new();
        io::copy(&mut paused, &mut late).unwrap();
        assert!(late.ends_with(&fs::read(work.path("patch")).unwrap()));
        system(&format!("umount --lazy {store}"));
    });
}

#[test]
fn a_response_outlasts_the_clearing_of_the_store() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 20_000_000);
    let gateway = Gateway::start(&work, "--max-rate 16Mbit");
    let mut curl = gateway.begin("patch", &[]);
    fs::rename(work.path("store"), work.path("trash")).unwrap();
    curl.succeed();
    assert_eq!(work.hash("patch.copy"), hash);
    assert_eq!(gateway.logged("missing_bytes"), [20_000_000; 2]);
}

#[test]
fn a_request_outlasts_the_clearing_of_a_title_that_is_being_checked() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 100_000_000);
    let folder = work.path("store").join(&hash);
    fs::create_dir_all(&folder).unwrap();
    fs::copy(work.path("patch"), folder.join("object")).unwrap();
    let gateway = Gateway::start(&work, "");
    let mut curl = work.spawn(&mut gateway.curl("patch", &["--fail", "-r", "0-99", "-o", "copy"]));
    while curl.is_running() && !folder.join("object.resume").exists() {
        std::thread::yield_now();
    }
    fs::rename(work.path("store"), work.path("trash")).unwrap();
    curl.succeed();
}

#[test]
fn a_restart_resumes_and_damage_on_disk_is_never_sent() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 30_000_000);
    let mut gateway = Gateway::start(&work, "--max-rate 16Mbit");
    let mut curl = gateway.begin("patch", &[]);
    work.wait_for_partial(&format!("store/{hash}/object"), 10_000_000);
    gateway.process.stop(Signal::KILL);
    assert!(!curl.end().success());

    let gateway = Gateway::start(&work, "");
    work.spawn(&mut gateway.curl("patch", &["--fail", "-C", "-", "-o", "patch.copy"])).succeed();
    assert_eq!(work.hash("patch.copy"), hash);
    assert!(gateway.logged("missing_bytes")[0] < 25_000_000, "{}", gateway.process.printed());

    let object = work.path(&format!("store/{hash}/object"));
    wait_for("the whole object", || object.exists());
    File::options().write(true).open(object).unwrap().write_all_at(b"rot", 20_000_000).unwrap();
    let cut = gateway.request("patch", &[]);
    assert!(!cut.is_whole && cut.body.len() <= 20_000_000);
    assert!(fs::read(work.path("patch")).unwrap().starts_with(&cut.body));
    gateway.fetch("patch");
}

//! The gateway's store: its size, its disk, and what is done to it from outside.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use tidecast_testing::{system, with_private_mounts};

use super::{Gateway, stored};
use crate::harness::{Workdir, wait_for};

/// Gives the store a disk of this size, and returns its path.
pub fn mount_store(work: &Workdir, size: &str) -> String {
    let store = work.path("store").display().to_string();
    fs::create_dir(&store).unwrap();
    system(&format!("mount -t tmpfs -o size={size} tmpfs {store}"));
    store
}

fn fill_disk(work: &Workdir) {
    io::copy(&mut io::repeat(0), &mut File::create(work.path("store/other")).unwrap()).unwrap_err();
}

#[track_caller]
pub fn read_range(gateway: &Gateway, name: &str, range: Range<usize>) {
    let part = gateway.request(name, &["-r", &format!("{}-{}", range.start, range.end - 1)]);
    assert_eq!(part.status, 206, "{}", part.text());
    assert!(part.body == fs::read(gateway.work.path(name)).unwrap()[range]);
}

fn read_two_slices(gateway: &Gateway) {
    read_range(gateway, "sliced", 0..1_000_000);
    read_range(gateway, "sliced", 1_000_000..2_000_000);
}

/// A client that takes nothing of its response.
fn hold(gateway: &Gateway, name: &str) -> TcpStream {
    let mut client = gateway.connect();
    write!(client, "GET /{name} HTTP/1.0\r\n\r\n").unwrap();
    client.peek(&mut [0]).unwrap();
    client
}

/// Runs `test` on a store, and then on a disk, that has room for only one of `sliced` and `next`.
fn with_room_for_one(test: impl Fn(&Gateway) + Sync) {
    for (disk, options) in [("200m", "--store-size 30MB"), ("30m", "")] {
        with_private_mounts(|| {
            let (work, _up) = Workdir::with_fleet();
            ["sliced", "next"].into_iter().for_each(|name| _ = work.publish(name, 20_000_000));
            let store = mount_store(&work, disk);
            test(&Gateway::start(&work, options));
            system(&format!("umount --lazy {store}"));
        });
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
    read_range(&gateway, "huge", 5..2_000_000);
    assert!(stored(&work, &used) && stored(&work, &new));

    assert!(gateway.process.stop(Signal::TERM).success());
    let gateway = Gateway::start(&work, "--store-size 5MB --max-rate 1Mbit");
    assert_eq!([&used, &new].map(|hash| stored(&work, hash)).iter().filter(|it| **it).count(), 1);
    let _reading = gateway.begin("old", &[]);
    read_range(&gateway, "new", 0..1000);
    assert!(!stored(&work, &new) && gateway.metric("store_bytes") <= 5_000_000);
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
fn a_disk_with_no_block_for_a_folder_serves_ranges_and_is_cleared_for_a_title() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let (old, new) = (work.publish("old", 4_000_000), work.publish("new", 2_000_000));
        work.publish("huge", 8_000_000);
        let [image, store] = ["image", "disk"].map(|name| work.path(name).display().to_string());
        fs::create_dir(&store).unwrap();
        system(&format!("mkfs.ext4 -q -m 0 -b 4096 {image} 24M"));
        system(&format!("mount -o loop {image} {store}"));
        std::os::unix::fs::symlink("disk/store", work.path("store")).unwrap();
        fs::create_dir(work.path("disk/store")).unwrap();
        let mut gateway = Gateway::start(&work, "");
        gateway.fetch("old");
        wait_for("it to be whole", || gateway.metric("downloads") == 0);
        assert!(gateway.process.stop(Signal::TERM).success());
        fill_disk(&work);
        system(&format!("sync -f {store}"));
        (0..).find(|nth| fs::create_dir(work.path(&format!("store/{nth}"))).is_err());

        let gateway = Gateway::start(&work, "");
        read_range(&gateway, "huge", 0..1000);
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
fn a_cache_gets_every_slice_of_a_title_that_has_lost_its_room_to_another() {
    with_room_for_one(|gateway| {
        gateway.fetch("sliced");
        read_range(gateway, "sliced", 0..1_000_000);
        gateway.fetch("next");
        let _reading = hold(gateway, "next");
        std::thread::scope(|scope| {
            for start in (1_000_000..20_000_000).step_by(1_000_000) {
                scope.spawn(move || read_range(gateway, "sliced", start..start + 1_000_000));
            }
        });
        assert_eq!(gateway.metric("unstored_downloads_total"), 19);
        assert_eq!(gateway.metric("cut_responses_total"), 0);
    });
}

#[test]
fn no_title_is_refused_for_a_cache_that_may_come_back_and_neither_is_that_cache() {
    with_room_for_one(|gateway| {
        gateway.fetch("sliced");
        read_two_slices(gateway);
        gateway.fetch("next");
        read_range(gateway, "sliced", 2_000_000..3_000_000);
    });
}

#[test]
fn a_title_with_no_room_is_served_whole_or_in_ranges_of_any_order_until_it_is_banned() {
    with_room_for_one(|gateway| {
        gateway.fetch("next");
        let _reading = hold(gateway, "next");
        gateway.fetch("sliced");
        let parts = gateway.request("sliced", &["-r", "0-99,9000000-9000099,100-199"]);
        let bytes = fs::read(gateway.work.path("sliced")).unwrap();
        let has = |start: usize| parts.body.windows(100).any(|it| *it == bytes[start..][..100]);
        assert!(parts.is_whole && [0, 9_000_000, 100].into_iter().all(has));

        let _slow = gateway.begin("sliced", &["--limit-rate", "400K"]);
        gateway.work.run("withdraw --fleet fleet sliced");
        wait_for("the ban", || gateway.metric("cut_responses_total") == 1);
    });
}

#[test]
fn a_response_with_no_room_moves_to_the_store_once_that_has_some() {
    let (work, _up) = Workdir::with_fleet();
    let [_, late] = ["first", "late"].map(|name| work.publish(name, 20_000_000));
    let gateway = Gateway::start(&work, "--store-size 30MB --max-rate 8Mbit");
    let first = gateway.begin("first", &[]);
    let mut curl = gateway.begin("late", &[]);
    assert!(!stored(&work, &late));
    drop(first);
    curl.succeed();
    assert!(work.hash("late.copy") == late && stored(&work, &late));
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
        let mut paused = hold(&gateway, "patch");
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
    // The first meets the damage.
    (0..2).for_each(|_| gateway.fetch("patch"));
}

#[test]
fn a_title_with_no_room_can_be_read_any_number_of_times_while_one_response_stays_open() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 16_000_000);
    let gateway = Gateway::start(&work, "--store-size 5MB");
    let _slow = gateway.begin("game", &["-r", "1-", "--limit-rate", "1K"]);
    for _ in 0..4 {
        let response = gateway.request("game", &["-r", "1-"]);
        assert!(response.body == fs::read(work.path("game")).unwrap()[1..]);
    }
}

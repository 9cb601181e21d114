//! What a gateway serves when its store can't.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tidecast_testing::{system, with_private_mounts};

use super::store::{mount_store, read_range};
use super::{Gateway, issue_token};
use crate::harness::{Running, Workdir, wait_for};

#[test]
fn responses_that_miss_the_store_share_one_download() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("huge", 40_000_000);
    let gateway = Gateway::start(&work, "--store-size 10MB");
    let _slow = gateway.begin("huge", &["-r", "9000000-", "--limit-rate", "10K"]);
    // The second time, each block has been dropped and must come again.
    for _ in 0..2 {
        thread::scope(|scope| {
            for start in (0..4_000_000).step_by(400_000) {
                let gateway = &gateway;
                scope.spawn(move || read_range(gateway, "huge", start..start + 1_500_000));
            }
        });
    }
    assert_eq!(gateway.logged("missing_bytes").len(), 1);
}

#[test]
fn a_disk_that_hangs_costs_only_time() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        ["stored", "new"].into_iter().for_each(|name| _ = work.publish(name, 3_000_000));
        let mut drive = mount_drive(&work);
        let gateway = Gateway::start(&work, "");
        gateway.fetch("stored");
        drive.signal(Signal::STOP);
        // A gateway that waits for its disk can't be killed, so nothing may panic until that is back.
        let got = ["stored", "new"].map(|name| (name, gateway.curl(name, &[]).output()));
        drive.signal(Signal::CONT);
        for (name, output) in got {
            assert!(output.unwrap().stdout == fs::read(work.path(name)).unwrap(), "{name}");
        }
        drop(gateway);
        drive.stop(Signal::TERM);
    });
}

#[test]
fn a_disk_that_takes_no_more_files_costs_only_unread_titles() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        ["old", "new"].into_iter().for_each(|name| _ = work.publish(name, 1_000_000));
        let store = mount_store(&work, "50m,nr_inodes=30");
        let mut gateway = Gateway::start(&work, "");
        gateway.fetch("old");
        gateway.process.wait_to_print("downloaded");
        assert!((0..30).any(|number| File::create(format!("{store}/{number}")).is_err()));
        // That leaves one for the new title's folder.
        fs::remove_file(work.path("store/0")).unwrap();
        read_range(&gateway, "new", 0..100_000);
        system(&format!("umount --lazy {store}"));
    });
}

#[test]
fn a_rotten_block_cuts_no_response_that_does_not_need_it() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 40_000_000);
    let gateway = Gateway::start(&work, "--max-rate 8Mbit");
    read_range(&gateway, "patch", 0..1_000_000);
    let mut other = gateway.begin("patch", &["-r", "30000000-"]);
    let partial =
        File::options().write(true).open(work.path(&format!("store/{hash}/object.partial")));
    partial.unwrap().write_all_at(b"rot", 300_000).unwrap();
    read_range(&gateway, "patch", 0..1_000_000);
    other.succeed();
    let [copy, title] = ["patch.copy", "patch"].map(|name| fs::read(work.path(name)).unwrap());
    assert!(copy == title[30_000_000..]);
}

#[test]
fn a_request_whose_token_is_refused_while_it_waits_for_the_disk_gets_no_head_without_bytes() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        work.publish("stored", 2000);
        let mut drive = mount_drive(&work);
        let gateway = Gateway::start(&work, "");
        gateway.fetch("stored");
        issue_token(&work, "den --valid-for 17s");
        // The fleet is asked every 10 s, so its next answer is the last good one.
        thread::sleep(Duration::from_secs(10));
        gateway.status("stored");
        thread::sleep(Duration::from_millis(7500));
        drive.signal(Signal::STOP);
        thread::sleep(Duration::from_millis(1500));
        let curl = |options| gateway.curl("stored", options).output();
        let output = thread::scope(|scope| {
            let waiting = scope.spawn(|| curl(&[]));
            thread::sleep(Duration::from_millis(1200));
            let _has_the_fleet_asked = curl(&["--head"]);
            drive.signal(Signal::CONT);
            waiting.join().unwrap().unwrap()
        });
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    });
}

/// Makes the store a mount that hangs while the returned process is stopped.
fn mount_drive(work: &Workdir) -> Running {
    ["drive", "store"].into_iter().for_each(|it| fs::create_dir(work.path(it)).unwrap());
    fs::write(work.path("drive/tidecast-gateway.lock"), "").unwrap();
    let mut bindfs = Command::new("bindfs");
    bindfs.args(["-f", "-o", "direct_io", "drive", "store"]).current_dir(work.path(""));
    let drive = work.spawn(&mut bindfs);
    wait_for("the mount", || work.path("store/tidecast-gateway.lock").exists());
    drive
}

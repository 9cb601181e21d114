use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::Desk;

#[test]
fn a_copy_has_the_hash_that_publish_printed() {
    let (desk, _up) = Desk::with_fleet();
    for (name, length) in [("byte", 1), ("patch", 20_000_003)] {
        let object = desk.publish(name, length);
        assert_eq!(
            desk.run(&format!("get --fleet fleet {name} -o copy")),
            format!("{object}  copy\n")
        );
        assert_eq!(desk.hash("copy"), object);
    }
    fs::write(desk.path("token"), desk.run("token --fleet fleet living-room")).unwrap();
    desk.run("get --profile fleet/console.toml --token-file token patch -o other --unicast-only");
    assert_eq!(desk.hash("other"), desk.hash("patch"));
}

#[test]
fn a_killed_download_resumes_and_mends_its_partial_file() {
    let (desk, _up) = Desk::with_fleet();
    let object = desk.publish("patch", 12_000_000);
    let mut get = desk.start("get --fleet fleet patch -o copy --max-rate 16Mbit");
    desk.wait_for_partial("copy", 6_000_000);
    get.stop(Signal::KILL);
    assert!(!desk.path("copy").exists());

    let partial = File::options().write(true).open(desk.path("copy.partial")).unwrap();
    for megabyte in 0..12 {
        partial.write_all_at(b"rot", megabyte * 1_000_000).unwrap();
    }
    let mut get = desk.start("get --fleet fleet patch -o copy");
    get.succeed();
    assert!(get.printed().contains("Resuming with"), "{}", get.printed());
    assert_eq!(desk.hash("copy"), object);
    assert!(!desk.path("copy.partial").exists() && !desk.path("copy.resume").exists());
}

#[test]
fn a_partial_file_that_is_emptied_is_mended_and_one_that_is_deleted_is_an_error() {
    let (desk, _up) = Desk::with_fleet();
    let object = desk.publish("patch", 6_000_000);
    let mut gets = ["emptied", "deleted"]
        .map(|name| desk.start(&format!("get --fleet fleet patch -o {name} --max-rate 8Mbit")));
    desk.wait_for_partial("emptied", 1_000_000);
    fs::write(desk.path("emptied.partial"), "").unwrap();
    desk.wait_for_partial("deleted", 1);
    fs::remove_file(desk.path("deleted.partial")).unwrap();

    gets[0].succeed();
    assert_eq!(desk.hash("emptied"), object);
    assert_eq!(gets[1].end().code(), Some(1));
    gets[1].wait_to_print("deleted.partial was deleted");
    assert!(!desk.path("deleted").exists());
    desk.refuse("get --fleet fleet patch -o games/", "names a folder");
    desk.refuse("get --fleet fleet patch -o -", "standard output");
}

#[test]
fn a_capped_download_is_no_faster_than_its_cap() {
    let (desk, _up) = Desk::with_fleet();
    desk.publish("patch", 4_000_000);
    let started = Instant::now();
    desk.run("get --fleet fleet patch -o copy --max-rate 10Mbit");
    assert!(started.elapsed() > Duration::from_secs(3), "{:?}", started.elapsed());
}

#[test]
fn a_revoked_console_is_stopped_and_kept_out_while_others_go_on() {
    let (desk, _up) = Desk::with_fleet();
    let object = desk.publish("patch", 20_000_000);
    let mut get = desk.start("get --fleet fleet patch -o copy --console thief --max-rate 3Mbit");
    desk.wait_for_partial("copy", 1);
    desk.run("revoke --fleet fleet thief");
    assert_eq!(get.end().code(), Some(1));
    get.wait_to_print("revoked");
    desk.refuse("get --fleet fleet patch -o copy --console thief", "revoked");

    desk.run("get --fleet fleet patch -o copy --console honest");
    assert_eq!(desk.hash("copy"), object);
}

#[test]
fn a_token_from_another_fleet_is_refused() {
    let (desk, _up) = Desk::with_fleet();
    desk.publish("patch", 1000);
    desk.run("init --dir other --backbone 1Gbit 127.0.0.1");
    fs::write(desk.path("token"), desk.run("token --fleet other visitor")).unwrap();
    desk.refuse("get --fleet fleet --token-file token patch -o copy", "token");
}

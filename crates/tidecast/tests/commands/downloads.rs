use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::Workdir;

#[test]
fn a_copy_has_the_hash_that_publish_printed() {
    let (work, _up) = Workdir::with_fleet();
    for (name, length) in [("byte", 1), ("patch", 20_000_003)] {
        let object = work.publish(name, length);
        assert_eq!(
            work.run(&format!("get --fleet fleet {name} -o copy")),
            format!("{object}  copy\n")
        );
        assert_eq!(work.hash("copy"), object);
    }
    fs::write(work.path("token"), work.run("token --fleet fleet living-room")).unwrap();
    work.run("get --profile fleet/console.toml --token-file token patch -o other --unicast-only");
    assert_eq!(work.hash("other"), work.hash("patch"));
}

#[test]
fn a_killed_download_resumes_and_mends_its_partial_file() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 12_000_000);
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 16Mbit");
    work.wait_for_partial("copy", 6_000_000);
    get.stop(Signal::KILL);
    assert!(!work.path("copy").exists());

    let partial = File::options().write(true).open(work.path("copy.partial")).unwrap();
    for megabyte in 0..12 {
        partial.write_all_at(b"rot", megabyte * 1_000_000).unwrap();
    }
    let mut get = work.start("get --fleet fleet patch -o copy");
    get.succeed();
    assert!(get.printed().contains("Resuming with"), "{}", get.printed());
    assert_eq!(work.hash("copy"), object);
    assert!(!work.path("copy.partial").exists() && !work.path("copy.resume").exists());
}

#[test]
fn a_partial_file_that_is_emptied_is_mended_and_one_that_is_deleted_is_an_error() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 6_000_000);
    let mut gets = ["emptied", "deleted"]
        .map(|name| work.start(&format!("get --fleet fleet patch -o {name} --max-rate 8Mbit")));
    work.wait_for_partial("emptied", 1_000_000);
    fs::write(work.path("emptied.partial"), "").unwrap();
    work.wait_for_partial("deleted", 1);
    fs::remove_file(work.path("deleted.partial")).unwrap();

    gets[0].succeed();
    assert_eq!(work.hash("emptied"), object);
    assert_eq!(gets[1].end().code(), Some(1));
    gets[1].wait_to_print("deleted.partial was deleted");
    assert!(!work.path("deleted").exists());
    work.refuse("get --fleet fleet patch -o games/", "names a folder");
    work.refuse("get --fleet fleet patch -o -", "standard output");
}

#[test]
fn a_capped_download_is_no_faster_than_its_cap() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 4_000_000);
    let started = Instant::now();
    work.run("get --fleet fleet patch -o copy --max-rate 10Mbit");
    assert!(started.elapsed() > Duration::from_secs(3), "{:?}", started.elapsed());
}

#[test]
fn a_revoked_console_is_stopped_and_kept_out_while_others_go_on() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 20_000_000);
    let mut get = work.start("get --fleet fleet patch -o copy --console thief --max-rate 3Mbit");
    work.wait_for_partial("copy", 1);
    work.run("revoke --fleet fleet thief");
    assert_eq!(get.end().code(), Some(1));
    get.wait_to_print("revoked");
    work.refuse("get --fleet fleet patch -o copy --console thief", "revoked");

    work.run("get --fleet fleet patch -o copy --console honest");
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn a_token_from_another_fleet_is_refused() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    work.run("init --dir other --backbone 1Gbit 127.0.0.1");
    fs::write(work.path("token"), work.run("token --fleet other visitor")).unwrap();
    work.refuse("get --fleet fleet --token-file token patch -o copy", "token");
    fs::write(work.path("token"), "\n").unwrap();
    work.refuse("get --fleet fleet --token-file token patch -o copy", "token is empty");
}

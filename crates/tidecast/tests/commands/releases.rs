use std::time::{Duration, Instant};

use tidecast_console::FileSink;

use crate::harness::Workdir;
use crate::library::download_of;

#[test]
fn a_name_keeps_its_bytes_through_a_restart_of_the_fleet() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 300_000);

    let _up = work.restart(up);
    assert_eq!(work.publish("patch", 300_000), object);
    work.write("other", 300_000);
    work.refuse("publish --fleet fleet other --name patch", "never changes its bytes");
    work.run("get --fleet fleet patch -o copy");
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn withdrawing_a_title_ends_its_downloads() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 20_000_000);
    assert!(work.run("list --fleet fleet").contains("released"));
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 3Mbit");
    work.wait_for_partial("copy", 1);

    work.run("withdraw --fleet fleet patch");
    assert_eq!(get.end().code(), Some(1));
    get.wait_to_print("withdrawn");
    work.refuse("get --fleet fleet patch -o copy", "withdrawn");
    assert!(work.run("list --fleet fleet").contains("withdrawn"));
}

#[test]
fn a_title_is_held_back_until_its_release_time() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.write("patch", 300_000);
    work.refuse("get --fleet fleet soon -o copy", "no title has this name");
    assert!(!work.path("copy.partial").exists());

    work.run("publish --fleet fleet patch --name later --release-at 2999-01-01T00:00Z");
    work.refuse("get --fleet fleet later -o copy", "not released");
    assert!(work.run("list --fleet fleet").contains("held until 2999-01-01T00:00:00Z"));

    let mut get = work.start("get --fleet fleet soon -o copy --wait");
    let started = Instant::now();
    work.run("publish --fleet fleet patch --name soon --release-in 4s");
    get.succeed();
    assert!(started.elapsed() > Duration::from_secs(3), "release times are in whole seconds");
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn a_file_that_cannot_be_published_leaves_no_title() {
    let (work, _up) = Workdir::with_fleet();
    let other = work.write("other", 1);
    work.write("patch", 1);
    work.refuse(
        &format!("publish --fleet fleet patch --name patch --expect-hash {other}"),
        "expected",
    );
    work.refuse("publish --fleet fleet fleet --name patch", "private keys");
    work.refuse("publish --fleet fleet absent --name patch", "No such file");
    assert_eq!(work.run("list --fleet fleet --json"), "[]\n");
}

#[test]
fn a_release_that_is_put_off_stops_its_downloads() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 20_000_000);
    let put_off: [&[&str]; 3] = [
        &["reschedule --fleet fleet patch --release-in 7d"],
        &["publish --fleet fleet patch --name patch --release-in 7d"],
        &[
            "withdraw --fleet fleet patch",
            "publish --fleet fleet patch --name patch --release-in 7d",
        ],
    ];
    for (round, commands) in put_off.into_iter().enumerate() {
        let mut get =
            work.start(&format!("get --fleet fleet patch -o copy{round} --max-rate 6Mbit"));
        work.wait_for_partial(&format!("copy{round}"), 1);
        commands.iter().for_each(|command| _ = work.run(command));
        assert_eq!(get.end().code(), Some(1), "{commands:?}");
        assert!(work.run("list --fleet fleet").contains("held until"));
        work.refuse("reschedule --fleet fleet patch --release-at 2001-01-01T00:00Z", "has passed");
        work.refuse("get --fleet fleet patch -o copy", "not released");
        assert_eq!(
            work.run("reschedule --fleet fleet patch --release-in 0s"),
            "patch is released\n"
        );
    }
    work.run("get --fleet fleet patch -o copy0");
    assert_eq!(work.hash("copy0"), object);
}

#[test]
fn an_empty_file_is_a_title_like_any_other() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("nothing", 0);
    let _up = work.restart(up);
    work.run("status --fleet fleet --wait 60s");
    work.write("copy", 10);
    assert_eq!(work.run("get --fleet fleet nothing -o copy"), format!("{object}  copy\n"));
    assert_eq!(work.hash("copy"), object);
    let mut sink = FileSink::new(work.path("embedded")).unwrap();
    let download = download_of(&work, "nothing").expect_hash(object.parse().unwrap());
    assert_eq!(download.run(&mut sink, &mut |_| {}).unwrap().layout.length(), 0);
    assert_eq!(work.hash("embedded"), object);

    assert_eq!(work.publish("nothing", 0), object);
    work.run("reschedule --fleet fleet nothing --release-in 7d");
    work.refuse("get --fleet fleet nothing -o other", "not released");
    work.run("withdraw --fleet fleet nothing");
    work.refuse("get --fleet fleet nothing -o other", "withdrawn");
}

#[test]
fn a_waiting_console_is_counted_and_hears_of_an_earlier_release_at_once() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.write("patch", 300_000);
    work.run("publish --fleet fleet patch --name patch --release-in 5h");
    let mut get = work.start("get --fleet fleet patch -o copy --wait");
    get.wait_to_print("released in 5 hours");
    assert_eq!(work.status()["waiting"], 1);

    work.run("reschedule --fleet fleet patch --release-in 0s");
    get.succeed();
    assert_eq!((work.hash("copy"), &work.status()["waiting"]), (object, &0.into()));
}

//! The feed of addresses, on running edges.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Workdir, wait_for};

/// The fabric puts consoles in 10.0.0.0/16, which is in the pool.
fn set_map(work: &Workdir, pons: &[&str]) {
    let pon = |name| format!("[[link]]\nname = '{name}'\nparent = 'pool'\nrate = '1Gbit'\n");
    let pool = "[[link]]\nname = 'pool'\nrate = '9Gbit'\nprefixes = ['10.0.0.0/8']\n";
    fs::write(work.path("map"), String::from_iter(pons.iter().map(pon)) + pool).unwrap();
    work.run("network set --fleet fleet map");
}

fn feed(work: &Workdir, lines: &str, options: &str) -> String {
    fs::write(work.path("lines"), lines).unwrap();
    work.run(&format!("network feed --fleet fleet lines {options}"))
}

fn link_of(work: &Workdir, address: &str) -> String {
    work.run(&format!("network find --fleet fleet {address}")).lines().next().unwrap().into()
}

/// Waits until the one console is counted on a link.
#[track_caller]
fn wait_for_console_on(work: &Workdir, name: &str) {
    wait_for(name, || {
        let status = work.command("status --fleet fleet --links --json").output().unwrap();
        let status: Value = serde_json::from_slice(&status.stdout).unwrap();
        let links = status["links"].as_array().unwrap().iter().filter(|it| it["consoles"] == 1);
        let mut names = Vec::from_iter(links.filter_map(|link| link["name"].as_str()));
        names.retain(|it| *it != "pool" || name == "pool");
        names == [name]
    });
}

#[test]
fn a_running_download_follows_the_feed_and_falls_to_its_pool_without_it() {
    let (work, _up) = Workdir::with_fleet();
    set_map(&work, &["pon-1", "pon-2"]);
    work.publish("patch", 20_000_000);
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 500kbit");
    wait_for_console_on(&work, "pool");
    assert!(feed(&work, "10.0.0.0/16, pon-1\n10.1.0.2, pon-2", "").contains("Prefixes: 2."));
    wait_for_console_on(&work, "pon-1");

    // Its link gets another index, leaves the map and returns.
    for (pons, link) in
        [(&["pon-2", "pon-1"][..], "pon-1"), (&["pon-2"], "pool"), (&["pon-1", "pon-2"], "pon-1")]
    {
        set_map(&work, pons);
        wait_for_console_on(&work, link);
    }
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    feed(&work, "10.0.0.0/16, pon-2", "--changes");
    wait_for_console_on(&work, "pon-2");
    assert!(feed(&work, "10.0.0.0/16, -", "--changes").contains("Prefixes: 1."));
    wait_for_console_on(&work, "pool");
    assert!(get.is_running());
}

#[test]
fn a_feed_with_a_bad_line_changes_nothing_and_a_stream_of_changes_goes_on_past_one() {
    let (work, _up) = Workdir::with_fleet();
    set_map(&work, &["pon-1", "pon-2"]);
    feed(&work, "10.1.0.1, pon-1", "");
    feed(&work, "10.1.0.1, pon-2", "--dry-run");
    for (lines, cause) in [("10.1.0.1, pon-2\n10.1.0.2, pon-3", "line 2: "), ("", "--clear")] {
        fs::write(work.path("lines"), lines).unwrap();
        work.refuse("network feed --fleet fleet lines", cause);
    }
    assert_eq!(link_of(&work, "10.1.0.1"), "pon-1");

    let (lines, mut input) = std::io::pipe().unwrap();
    let mut stream = work
        .spawn(work.command("network feed --fleet fleet --changes -").stdin(Stdio::from(lines)));
    writeln!(input, "10.1.0.1, pon-3\n10.1.0.2, pon-2").unwrap();
    stream.wait_to_print("line 1: ");
    wait_for("the good line", || link_of(&work, "10.1.0.2") == "pon-2");
    assert_eq!(link_of(&work, "10.1.0.1"), "pon-1");
    set_map(&work, &["pon-3"]);
    writeln!(input, "10.1.0.1, pon-3").unwrap();
    wait_for("the new link", || link_of(&work, "10.1.0.1") == "pon-3");
    drop(input);
    assert_eq!(stream.end().code(), Some(1));
    work.run("network feed --fleet fleet --clear");
    assert_eq!(link_of(&work, "10.1.0.1"), "pool");
}

#[test]
fn the_feed_outlasts_a_restart_and_reaches_edges_whose_own_is_old_or_damaged() {
    let (work, mut up) = Workdir::with_fleet();
    set_map(&work, &["pon-1", "pon-2"]);
    let file = |edge, name| work.path(&format!("fleet/edge-{edge}/data/{name}"));
    let stored = |edge| ["feed", "feed-changes"].map(|name| fs::read(file(edge, name)).ok());
    let all_are = |feed: &_| wait_for("the feed", || (0..3).all(|edge| stored(edge) == *feed));
    // Most edges have stored an update when its command returns.
    let level = || {
        wait_for("every edge", || stored(0) == stored(1) && stored(1) == stored(2));
        stored(0)
    };
    feed(&work, "10.1.0.1, pon-1\n10.1.0.2, pon-1", "");
    let old = level();
    feed(&work, "10.1.0.2, pon-2", "--changes");
    let new = level();
    assert_ne!(old, new);

    assert!(up.stop(Signal::INT).success());
    fs::write(file(0, "feed-changes"), old[1].as_ref().unwrap()).unwrap();
    let mut damaged = new[0].clone().unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(file(1, "feed"), damaged).unwrap();
    let _up = work.start_fleet();
    all_are(&new);
    assert_eq!(["10.1.0.1", "10.1.0.2"].map(|it| link_of(&work, it)), ["pon-1", "pon-2"]);
}

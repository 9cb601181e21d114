//! An archive that is lost, rolled back or moved.

use rustix::process::{Signal, kill_process};
use tidecast_testing::in_private_network;

use crate::certificates::metrics;
use crate::harness::{Workdir, wait_for};
use crate::rollbacks::{kill_edges, put_back, start_edge};

const RECALLED: &str = "get --fleet fleet recalled -o no";

fn recall(work: &Workdir) {
    work.publish("recalled", 1000);
    work.run("withdraw --fleet fleet recalled");
}

/// Shows that the archive alone has the recall. No edge may be running.
fn wipe_and_check(work: &Workdir) {
    work.tool("sh", &["-c", "rm -r fleet/edge-*/data fleet/history"]);
    let _edges = [0, 1, 2].map(|edge| start_edge(work, edge));
    work.refuse(RECALLED, "withdrawn");
}

#[test]
fn one_command_seeds_a_lost_archive_under_a_download_with_a_ban_that_it_never_had() {
    let (work, up) = Workdir::with_fleet();
    let patch = work.publish("patch", 30_000_000);
    work.publish("recalled", 1000);
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 12Mbit");
    work.wait_for_partial("copy", 1);
    work.tool("mv", &["fleet.archive", "lost"]);
    assert_eq!(work.start("withdraw --fleet fleet recalled").end().code(), Some(3));
    work.run("seed-archive --fleet fleet");
    work.publish("next", 1000);
    get.succeed();
    assert_eq!(work.hash("copy"), patch);
    kill_edges(&up);
    wipe_and_check(&work);
}

#[test]
fn an_archive_that_is_rolled_back_in_a_power_cut_is_filled_again_by_most_voters() {
    let (work, up) = Workdir::with_fleet();
    kill_edges(&up);
    put_back(&work, "fleet.archive", "backup");
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    recall(&work);
    drop(edges);
    put_back(&work, "backup", "fleet.archive");
    let edges = [1, 2].map(|edge| start_edge(&work, edge));
    work.refuse(RECALLED, "withdrawn");
    drop(edges);
    wipe_and_check(&work);
}

#[test]
fn with_fewer_copies_than_most_voters_it_takes_a_flag_and_the_folders_copy_is_enough() {
    let (work, up) = Workdir::with_fleet();
    recall(&work);
    kill_edges(&up);
    work.tool("sh", &["-c", "rm -r fleet.archive fleet/edge-*/data"]);
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    (0..3).for_each(|edge| assert_eq!(work.health(edge), "catching_up"));
    work.refuse("seed-archive --fleet fleet", "--give-up-later-changes");
    assert!(!work.path("fleet.archive").exists());
    work.run("seed-archive --fleet fleet --give-up-later-changes");
    work.refuse(RECALLED, "withdrawn");
}

#[test]
fn the_folder_shows_and_mends_a_rollback_of_the_archive_together_with_every_edge() {
    let (work, up) = Workdir::with_fleet();
    kill_edges(&up);
    work.tool("sh", &["-c", "tar cf backup fleet.archive fleet/edge-*"]);
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    recall(&work);
    let (history, before) = confirmed_changes(&work);
    drop(edges);
    work.tool("sh", &["-c", "rm -r fleet.archive fleet/edge-*; tar xf backup"]);
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    let after = confirmed_changes(&work);
    assert!(after.0 == history && after.1 < before, "{after:?} follows {history} {before}");
    work.refuse("status --fleet fleet", "the fleet has lost changes");
    wait_for("the alert", || metrics(&work).contains("tidecast_lost_changes 1"));
    work.refuse("seed-archive --fleet fleet", "choose one with --from");
    let seed = "seed-archive --fleet fleet --from folder --give-up-later-changes";
    work.refuse(seed, "Move that aside");
    work.tool("mv", &["fleet.archive", "aside"]);
    work.run(seed);
    work.run("status --fleet fleet --wait 60s");
    work.refuse(RECALLED, "withdrawn");
    wait_for("the alert to end", || metrics(&work).contains("tidecast_lost_changes 0"));
    assert_ne!(confirmed_changes(&work).0, history);
}

#[test]
fn a_cold_start_after_a_seeding_keeps_the_series_that_would_show_a_loss() {
    let (work, up) = Workdir::with_fleet();
    let (first, _) = confirmed_changes(&work);
    work.tool("mv", &["fleet.archive", "lost"]);
    work.run("seed-archive --fleet fleet");
    wait_for("the new series", || confirmed_changes(&work).0 != first);
    let seeded = confirmed_changes(&work).0;
    let has_risen =
        |line: &str| line.starts_with("tidecast_archive_generation{") && !line.ends_with(" 0");
    wait_for("the generation to rise", || metrics(&work).lines().any(has_risen));
    kill_edges(&up);
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    assert_eq!(confirmed_changes(&work).0, seeded);
}

/// The series by which Prometheus sees a loss, and its value.
fn confirmed_changes(work: &Workdir) -> (String, u64) {
    let read = |line: &str| {
        let (history, count) = line.strip_prefix("tidecast_confirmed_changes")?.split_once(' ')?;
        Some((history.to_owned(), count.parse().ok()?))
    };
    let mut found = None;
    wait_for("the edge to be current", || {
        found = metrics(work).lines().find_map(read);
        found.is_some()
    });
    found.unwrap()
}

#[test]
fn seeding_keeps_a_folders_copy_that_is_the_last_to_have_a_ban_of_the_same_group() {
    let (work, up) = Workdir::with_fleet();
    let signal =
        |signal| up.children()[1..].iter().for_each(|it| kill_process(*it, signal).unwrap());
    signal(Signal::STOP);
    work.tool("sh", &["-c", "mkdir backup; cp -a fleet.archive fleet/edge-* backup"]);
    signal(Signal::CONT);
    recall(&work);
    kill_edges(&up);
    work.tool(
        "sh",
        &["-c", "rm -r fleet.archive fleet/edge-*; mv backup/edge-* fleet; mv backup/* ."],
    );
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    let last_copy = work.hash("fleet/history");
    work.refuse("seed-archive --fleet fleet", "choose one with --from");
    work.run("seed-archive --fleet fleet --from 0 --give-up-later-changes");
    assert_eq!(work.hash("fleet/history.given-up-1"), last_copy);
}

#[test]
fn an_archive_moves_to_a_server_and_the_edges_then_refuse_the_old_one() {
    in_private_network(|| {
        let (work, up) = Workdir::with_fleet();
        put_back(&work, "fleet/edge-0/edge.toml", "fleet/edge-0/old.toml");
        put_back(&work, "fleet/edge-1/edge.toml", "fleet/edge-1/old.toml");
        work.run("init-archive --fleet fleet 127.0.0.9:4437 --out server");
        let mut server = work.start("archive --config server/archive.toml");
        server.wait_to_print("serving the archive");
        work.run("seed-archive --fleet fleet --archive tidecast://127.0.0.9:4437");
        kill_edges(&up);
        // As if the old place had been out of reach, so that only the edges know.
        work.tool("sh", &["-c", "rm fleet.archive/*/moved"]);
        // Under the name that they had for it, they would go on to the server.
        work.tool("ln", &["-s", "fleet.archive", "alias"]);
        work.tool("sh", &["-c", "sed -i s/fleet.archive/alias/ fleet/edge-*/old.toml"]);
        let stale = [0, 1].map(|id| work.start(&format!("edge --config fleet/edge-{id}/old.toml")));
        wait_for("their refusal", || work.status()["archive_fault"].to_string().contains("latest"));
        assert_eq!(work.status()["can_serve"], false);
        drop(stale);
        let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
        recall(&work);
        drop(edges);
        wipe_and_check(&work);
    });
}

#[test]
fn a_server_goes_on_confirming_changes_when_every_certificate_is_replaced() {
    in_private_network(|| {
        let (work, up) = Workdir::with_fleet();
        work.run("init-archive --fleet fleet 127.0.0.9:4437 --out server");
        let mut server = work.start("archive --config server/archive.toml");
        server.wait_to_print("serving the archive");
        work.run("seed-archive --fleet fleet --archive tidecast://127.0.0.9:4437");
        kill_edges(&up);
        let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
        work.run("status --fleet fleet --wait 60s");
        work.run("certificate renew --fleet fleet");
        work.run("certificate revoke --fleet fleet --superseded");
        recall(&work);
        drop(edges);
        wipe_and_check(&work);
    });
}

#[test]
fn a_fleet_that_is_restored_from_before_a_move_does_not_start_from_the_old_archive() {
    let (work, up) = Workdir::with_fleet();
    kill_edges(&up);
    put_back(&work, "fleet", "backup");
    let start = || [0, 1, 2].map(|edge| start_edge(&work, edge));
    let edges = start();
    work.run("status --fleet fleet --wait 60s");
    // Another name for the same place is no move.
    work.tool("ln", &["-s", "fleet.archive", "alias"]);
    work.run("seed-archive --fleet fleet --archive alias");
    work.run("check fleet");
    work.run("seed-archive --fleet fleet --archive elsewhere");
    drop(edges);
    let edges = start();
    recall(&work);
    drop(edges);

    put_back(&work, "backup", "fleet");
    let edges = start();
    work.refuse("status --fleet fleet --wait 10s", "the archive has moved to");
    work.refuse("seed-archive --fleet fleet --archive third", "the archive has moved to");
    work.run("seed-archive --fleet fleet --archive elsewhere");
    drop(edges);
    let _edges = start();
    work.refuse(RECALLED, "withdrawn");
}

#[test]
fn up_follows_an_archive_that_was_moved_and_no_other() {
    let (work, mut up) = Workdir::with_fleet();
    assert!(up.stop(Signal::INT).success());
    work.tool("cp", &["-a", "fleet.archive", "copy"]);
    work.refuse("up --dir fleet --archive copy", "still has the fleet's history");
    work.tool("sh", &["-c", "mv fleet.archive moved; mkdir empty"]);
    work.refuse("up --dir fleet --archive empty", "the archive is empty");
    work.start("up --dir fleet --archive moved").wait_to_print("The fleet is up");
}

#[test]
fn a_fleet_that_is_restored_from_before_two_moves_is_led_to_the_last_place_and_fills_no_other() {
    let (work, up) = Workdir::with_fleet();
    kill_edges(&up);
    put_back(&work, "fleet", "backup");
    let start = || [0, 1, 2].map(|edge| start_edge(&work, edge));
    for place in ["second", "third"] {
        let _edges = start();
        work.run("status --fleet fleet --wait 60s");
        work.run(&format!("seed-archive --fleet fleet --archive {place}"));
    }
    let edges = start();
    recall(&work);
    drop(edges);

    put_back(&work, "backup", "fleet");
    let edges = start();
    (0..3).for_each(|edge| assert_eq!(work.health(edge), "catching_up"));
    work.tool("mv", &["second", "away"]);
    work.refuse("seed-archive --fleet fleet --archive second", "may be from before that");
    work.tool("mv", &["away", "second"]);
    work.refuse("seed-archive --fleet fleet --archive second", "third");
    work.run("seed-archive --fleet fleet --archive third");
    drop(edges);
    let _edges = start();
    work.refuse(RECALLED, "withdrawn");
}

#[test]
fn every_place_that_the_fleet_leaves_is_marked_even_if_the_folder_or_the_place_missed_the_move() {
    let (work, up) = Workdir::with_fleet();
    let is_marked = |place| {
        let mut fleets = std::fs::read_dir(work.path(place)).unwrap();
        fleets.next().unwrap().unwrap().path().join("moved").exists()
    };
    work.tool("sh", &["-c", "cp fleet/fleet.toml old.toml; mv fleet.archive away"]);
    work.run("seed-archive --fleet fleet --archive second");
    assert!(work.status()["warnings"].to_string().contains("fleet.archive can't be marked"));
    work.tool("mv", &["away", "fleet.archive"]);
    assert!(
        !work.status()["warnings"].to_string().contains("marked") && is_marked("fleet.archive")
    );

    kill_edges(&up);
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    work.run("status --fleet fleet --wait 60s");
    work.tool("sh", &["-c", "mv old.toml fleet/fleet.toml; rm -r fleet.archive"]);
    work.run("seed-archive --fleet fleet --archive third");
    assert!(is_marked("second") && !is_marked("third"));
}

//! The fleet's folder as a cache of the edges, and a witness of the history.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use serde_json::json;
use tidecast_testing::in_private_network;

use crate::certificates::metrics;
use crate::edges::{add_edge, fleet_on_loopback};
use crate::harness::{Workdir, wait_for};
use crate::rollbacks::{kill_edges, own_key, put_back, start_edge};
use crate::watching::{figures, page_of};

#[test]
fn every_change_and_a_read_only_status_fail_on_a_fleet_that_has_lost_a_removal() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    kill_edges(&up);
    let parts = ["fleet.archive", "fleet/edge-0", "fleet/edge-1", "fleet/edge-2"];
    (0..).zip(parts).for_each(|(it, part)| put_back(&work, part, &format!("backup-{it}")));
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    wait_for("the fleet", || work.start("list --fleet fleet").end().success());
    work.run("remove-edge --fleet fleet 2 --force");
    drop(edges);
    (0..).zip(parts).for_each(|(it, part)| put_back(&work, &format!("backup-{it}"), part));
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));

    let witness = || ["fleet/fleet.toml", "fleet/history"].map(|file| work.hash(file));
    let before = witness();
    let mut watch = work.start("watch --fleet fleet --listen 127.0.0.1:0");
    let page = page_of(&mut watch, "fleet at ");
    wait_for("the page to show it", || {
        figures(&work, &page)["concerns"].to_string().contains("has lost changes")
    });
    // An edge sets this gauge within 0.2 s of being told.
    sleep(Duration::from_millis(500));
    assert!(metrics(&work).contains("tidecast_lost_changes 0"), "watch has changed an edge");
    work.refuse("withdraw --fleet fleet patch", "has lost changes");
    wait_for("the alert", || metrics(&work).contains("tidecast_lost_changes 1"));
    work.refuse("get --fleet fleet patch -o no", "withdrawn");
    let script = "mount --bind -o ro fleet fleet && ! $0 status --fleet fleet";
    wait_for("the loss to show", || {
        let arguments = ["-rm", "sh", "-c", script, env!("CARGO_BIN_EXE_tidecast")];
        work.tool("unshare", &arguments).contains("has lost changes")
    });
    let mut later = work.start("watch --fleet fleet --listen 127.0.0.1:0");
    let page = page_of(&mut later, "fleet at ");
    wait_for("a page to show it after a later change", || {
        figures(&work, &page)["concerns"].to_string().contains("has lost changes")
    });
    assert_eq!(witness(), before);
}

#[test]
fn folders_from_before_an_edge_was_added_all_work_with_it() {
    in_private_network(|| {
        let (work, _edges) = fleet_on_loopback();
        work.run("certificate issue-studio --fleet fleet kestrel --dir kestrel");
        ["safe", "laptop"].iter().for_each(|copy| put_back(&work, "fleet", copy));
        let _added = add_edge(&work, 3);
        work.run("status --fleet kestrel --wait 60s");
        assert!(work.run("check kestrel").contains("4 edges"));
        assert!(work.run("certificate renew --fleet safe").contains("edge-3 has"));
        assert!(work.run("replace-edge --fleet laptop 0 127.0.0.6 --force").contains("edge-4"));
        assert!(
            fs::read_to_string(work.path("laptop/console.toml")).unwrap().contains("127.0.0.5")
        );
    });
}

#[test]
fn a_replacement_has_the_old_edges_role_site_and_settings_however_often_it_is_run() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2 127.0.0.3 --voter 127.0.0.4@north");
        work.tool(
            "sed",
            &["-i", "s/^ttl = .*/ttl = 40/; 1i threads = 1", "fleet/edge-2/edge.toml"],
        );
        let _edges = [0, 1].map(|edge| start_edge(&work, edge));
        (0..2).for_each(|edge| work.wait_until_serving(edge));
        (0..2).for_each(|_| _ = work.run("replace-edge --fleet fleet 2 127.0.0.5 --force"));
        let config = fs::read_to_string(work.path("fleet/edge-3/edge.toml")).unwrap();
        assert!(config.contains("ttl = 40") && config.contains("threads = 1"), "{config}");
        let _voter = start_edge(&work, 3);
        wait_for("its vote", || work.health(3) == "voting");
        work.run("replace-edge --fleet fleet 1 127.0.0.3@west --force");
        wait_for("the sites", || {
            work.status()["edges"][0]["report"]["fleet"]["sites"]
                == json!([[0, null], [1, "west"], [3, "north"]])
        });
    });
}

#[test]
fn a_replacement_that_waits_for_the_archive_is_made_whole() {
    in_private_network(|| {
        let (work, [_first, _second, third]) = fleet_on_loopback();
        drop(third);
        fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
        for (host, folder) in [("127.0.0.4@east", "edge-2"), ("127.0.0.5", "edge-3")] {
            let mut replace = work.start(&format!("replace-edge --fleet fleet 2 {host} --force"));
            assert_eq!(replace.end().code(), Some(3), "{}", replace.printed());
            assert!(replace.printed().contains(&format!("Copy {folder}")), "{}", replace.printed());
        }
        fs::rename(work.path("away"), work.path("fleet.archive")).unwrap();
        assert!(work.run("certificate list --fleet fleet").contains("revoked"));
        wait_for("the removal", || work.status()["voters"] == json!([0, 1]));
    });
}

#[test]
fn an_address_alone_names_the_edge_that_is_there_whatever_its_ports() {
    in_private_network(|| {
        let work = Workdir::new();
        let ports = "--console-port 5000 --peer-port 5001";
        work.run(&format!(
            "init --dir fleet --backbone 1Gbit --interface lo {ports} 127.0.0.2,127.0.0.3,127.0.0.4"
        ));
        let _edges = [0, 1].map(|edge| start_edge(&work, edge));
        (0..2).for_each(|edge| work.wait_until_serving(edge));
        assert!(work.run("add-edge --fleet fleet 127.0.0.3@west").contains("edge-1"));
        assert!(work.run("replace-edge --fleet fleet 2 127.0.0.4 --force").contains("edge-2"));
        assert!(work.run("certificate list --fleet fleet").contains("revoked"));
    });
}

#[test]
fn a_removal_whose_vote_waits_for_another_edges_archive_is_made_and_not_confirmed() {
    in_private_network(|| {
        let (work, [_first, second, _third]) = fleet_on_loopback();
        drop(second);
        work.tool("sed", &["-i", "s/fleet.archive/nowhere/", "fleet/edge-1/edge.toml"]);
        let _second = start_edge(&work, 1);
        work.wait_until_serving(1);
        let mut remove = work.start("remove-edge --fleet fleet 2 --force");
        assert_eq!(remove.end().code(), Some(3), "{}", remove.printed());
    });
}

#[test]
fn roots_commands_leave_every_file_to_the_folders_owner() {
    in_private_network(|| {
        let (work, _edges) = fleet_on_loopback();
        fs::remove_file(work.path("fleet/history")).unwrap();
        work.tool("chown", &["-R", "1234:1234", "fleet"]);
        work.run("certificate renew --fleet fleet");
        work.run("certificate revoke --fleet fleet --superseded");
        work.run("add-edge --fleet fleet 127.0.0.5");
        assert!(work.path("fleet/history").exists());
        assert_eq!(work.tool("find", &["fleet", "!", "-uid", "1234"]), "");
    });
}

#[test]
fn a_studio_is_told_of_a_lost_title_and_of_an_outage() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-studio --fleet fleet kestrel --dir kestrel");
    work.publish("kestrel-patch", 1000);
    kill_edges(&up);
    (0..3).for_each(|it| fs::remove_dir_all(work.path(&format!("fleet/edge-{it}/data"))).unwrap());
    let _first = start_edge(&work, 0);
    work.refuse("status --fleet kestrel", "can't serve");
    let _others = [1, 2].map(|edge| start_edge(&work, edge));
    wait_for("the title to be missed", || work.status()["titles"][0]["lost"] == true);
    wait_for("the studio to hear of it", || {
        let mut status = work.start("status --fleet kestrel --wait 1s");
        assert!(!status.end().success());
        status.printed().contains("to be published again")
    });
}

#[test]
fn a_fleet_that_is_left_with_no_token_key_cannot_serve_until_it_gets_one() {
    let (work, up) = Workdir::with_fleet();
    let old = own_key(&work);
    kill_edges(&up);
    let parts = ["fleet.archive", "fleet/history", "fleet/edge-0", "fleet/edge-1"];
    (0..).zip(parts).for_each(|(it, part)| put_back(&work, part, &format!("backup-{it}")));
    let can_serve = || work.start("status --fleet fleet").end().success();
    let edges = [0, 2].map(|edge| start_edge(&work, edge));
    wait_for("the fleet", can_serve);
    work.run("token-key rotate --fleet fleet");
    work.run(&format!("token-key remove --fleet fleet {old}"));
    drop(edges);
    (0..).zip(parts).for_each(|(it, part)| put_back(&work, &format!("backup-{it}"), part));
    let _restored = [0, 1].map(|edge| start_edge(&work, edge));
    wait_for("the restored fleet", can_serve);

    // It brings back the removal, but not the new key.
    let _returned = start_edge(&work, 2);
    wait_for("status to tell", || {
        let mut status = work.start("status --fleet fleet");
        !status.end().success() && status.printed().contains("to add a token key")
    });
    work.run("token-key rotate --fleet fleet");
    wait_for("the fleet to serve again", can_serve);
}

#[test]
fn an_init_that_is_killed_at_any_sync_leaves_no_fleet_and_can_be_run_again() {
    let work = Workdir::new();
    let init = "init --dir fleet --backbone 1Gbit --port-rate 1Gbit --archive tidecast://127.0.0.1:4437 127.0.0.2";
    let is_unfinished =
        |sync: &u32| work.kill_at_sync(init, *sync) && !work.path("fleet/fleet.toml").exists();
    assert!((1..).take_while(is_unfinished).count() > 10);
    assert!(fs::read_to_string(work.path("fleet/edge-0/edge.toml")).unwrap().contains("port_rate"));
    assert_eq!(work.tool("find", &["fleet.archive", "-path", "*/log/*"]).lines().count(), 1);
}

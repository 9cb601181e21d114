//! Each kind of archive, and what an archive that is down or unfit costs.

use std::fs;

use rustix::process::Signal;
use tidecast_testing::{Minio, in_private_network};

use crate::harness::{Running, Workdir, wait_for};
use crate::rollbacks::{put_back, start_edge};

const INIT: &str = "init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2,127.0.0.3,127.0.0.4";
const SERVE: &str = "archive --config fleet.archive/archive.toml";

/// The file of an entry, in an archive that is a folder and has one fleet.
fn entry(work: &Workdir, archive: &str, slot: u64) -> String {
    work.tool("find", &[archive, "-path", &format!("*/log/{slot:020}")]).trim_end().into()
}

/// A fleet with the title `patch`, its archive's server, and its edges.
fn fleet_with_server() -> (Workdir, Running, [Running; 3]) {
    let work = Workdir::new();
    work.run(&format!("{INIT} --archive tidecast://127.0.0.9:4437"));
    work.refuse("check fleet/edge-0/edge.toml", "can't use the archive");
    let (server, edges) = (work.start(SERVE), [0, 1, 2].map(|edge| start_edge(&work, edge)));
    work.run("status --fleet fleet --wait 60s");
    work.run("check fleet fleet/edge-0/edge.toml fleet.archive/archive.toml");
    work.publish("patch", 1000);
    work.run("status --fleet fleet --wait 60s");
    (work, server, edges)
}

#[track_caller]
fn leave_unconfirmed(work: &Workdir, arguments: &str, words: &str) {
    let mut command = work.start(arguments);
    assert_eq!(command.end().code(), Some(3), "{}", command.printed());
    assert!(command.printed().contains(words), "{}", command.printed());
}

fn get(title: &str, console: &str) -> String {
    format!("get --fleet fleet {title} -o {console}.copy --console {console} --unicast-only")
}

#[test]
fn while_the_archive_is_down_bans_hold_and_grants_wait_and_a_power_cut_loses_neither() {
    in_private_network(|| {
        let (work, server, edges) = fleet_with_server();
        work.publish("recalled", 1000);
        work.run("revoke --fleet fleet typo cheat");
        drop(server);
        leave_unconfirmed(&work, "unrevoke --fleet fleet typo cheat", "grants nothing");
        leave_unconfirmed(&work, "publish --fleet fleet patch --name next", "grants nothing");
        leave_unconfirmed(
            &work,
            "revoke --fleet fleet thief cheat",
            "in force, but not yet confirmed",
        );
        leave_unconfirmed(
            &work,
            "withdraw --fleet fleet recalled",
            "in force, but not yet confirmed",
        );
        for console in ["typo", "thief", "cheat"] {
            work.refuse(&get("patch", console), "revoked");
        }
        work.refuse(&get("recalled", "den"), "withdrawn");
        work.refuse(&get("next", "den"), "no title");
        work.run(&get("patch", "den"));
        assert!(work.run("status --fleet fleet").contains("can't use the archive"));

        drop(edges);
        let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
        work.refuse("status --fleet fleet --wait 5s", "can't use the archive");
        let _server = work.start(SERVE);
        for console in ["thief", "cheat"] {
            work.refuse(&get("patch", console), "revoked");
        }
        work.refuse(&get("recalled", "den"), "withdrawn");
        work.run(&get("next", "typo"));
    });
}

#[test]
fn a_backlog_is_archived_as_one_object_after_a_power_cut_and_outlasts_every_disk() {
    in_private_network(|| {
        let (work, server, edges) = fleet_with_server();
        let titles = Vec::from_iter((0..10).map(|number| format!("title-{number}")));
        titles.iter().for_each(|title| _ = work.publish(title, 1000));
        let objects = || work.tool("find", &["fleet.archive", "-path", "*/log/0*"]).lines().count();
        drop(server);
        let before = objects();
        for title in &titles {
            leave_unconfirmed(&work, &format!("withdraw --fleet fleet {title}"), "in force");
        }
        drop(edges);
        let _server = work.start(SERVE);
        let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
        work.refuse(&get("title-9", "den"), "withdrawn");
        drop(edges);
        assert!(objects() < before + titles.len(), "{before} became {}", objects());
        work.tool("sh", &["-c", "rm -r fleet/edge-*/data fleet/history"]);
        let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
        titles.iter().for_each(|title| work.refuse(&get(title, "den"), "withdrawn"));
    });
}

#[test]
fn while_the_archive_is_down_edges_restart_one_at_a_time_and_drain_refuses_a_second() {
    in_private_network(|| {
        let (work, server, mut edges) = fleet_with_server();
        drop(server);
        for (id, edge) in (0..).zip(&mut edges) {
            work.run(&format!("drain --fleet fleet {id}"));
            edge.succeed();
            work.refuse(&format!("drain --fleet fleet {}", (id + 1) % 3), "can't spare");
            *edge = start_edge(&work, id);
            work.run("status --fleet fleet --wait 60s");
        }
        let epoch = || work.status()["key_epoch"].as_u64();
        let before = epoch().unwrap();
        wait_for("new keys", || epoch() > Some(before + 2));
        work.run(&get("patch", "den"));
    });
}

#[test]
fn a_bucket_keeps_a_ban_through_the_loss_of_every_disk() {
    in_private_network(|| {
        let work = Workdir::new();
        let _server = Minio::start(&work.path("s3"));
        let start = |arguments: &str| work.spawn(work.command(arguments).envs(Minio::ENVIRONMENT));
        let start_edges =
            || [0, 1, 2].map(|id| start(&format!("edge --config fleet/edge-{id}/edge.toml")));
        start(&format!("{INIT} --archive s3://no-such-bucket")).wait_to_print("no fleet was made");
        start(&format!("{INIT} --archive s3://{}/fleets", Minio::BUCKET)).succeed();
        start("check fleet fleet/edge-0/edge.toml").succeed();
        let edges = start_edges();
        work.run("status --fleet fleet --wait 60s");
        work.publish("patch", 1000);
        work.run("withdraw --fleet fleet patch");
        drop(edges);
        work.tool("sh", &["-c", "rm -r fleet/edge-*/data fleet/history"]);
        let _edges = start_edges();
        work.refuse(&get("patch", "den"), "withdrawn");
    });
}

#[test]
fn revoking_an_edge_names_the_step_that_shuts_its_host_out_of_a_bucket_and_that_step_works() {
    in_private_network(|| {
        let (work, stolen_key) = (Workdir::new(), Minio::ENVIRONMENT);
        let new_key = [stolen_key[0], stolen_key[1], ("AWS_SECRET_ACCESS_KEY", "another-secret")];
        let start = |arguments: &str, key| work.spawn(work.command(arguments).envs(key));
        let start_edge = |id, key| start(&format!("edge --config fleet/edge-{id}/edge.toml"), key);
        let server = Minio::start(&work.path("s3"));
        let init = format!("{INIT},127.0.0.5 --archive s3://{}/fleets", Minio::BUCKET);
        start(&init, stolen_key).succeed();
        let mut edges = [0, 1, 2, 3].map(|id| start_edge(id, stolen_key));
        work.run("status --fleet fleet --wait 60s");

        let mut revoke = start("certificate revoke --fleet fleet edge-0", stolen_key);
        revoke.succeed();
        assert!(revoke.printed().contains("delete the old key"), "{}", revoke.printed());
        edges[0].wait_to_print("no longer uses the archive");
        edges[0].stop(Signal::TERM);
        let [(_, endpoint), (_, user), (_, secret)] = stolen_key;
        let (user, bucket) = (format!("{user}:{secret}"), format!("{endpoint}/{}", Minio::BUCKET));
        let thief = |method: &str, path: &str| {
            let signed = ["-q", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &user];
            let quiet = ["-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}"];
            let request = ["-X", method, "--data", "", &format!("{bucket}{path}")];
            work.tool("curl", &[&signed[..], &quiet, &request].concat())
        };
        assert_eq!([thief("GET", ""), thief("PUT", "/note")], ["200", "200"]);

        drop(server);
        let _server = Minio::start_with(&work.path("s3"), new_key);
        for (id, edge) in edges.iter_mut().enumerate().skip(1) {
            edge.stop(Signal::TERM);
            *edge = start_edge(id, new_key);
            work.wait_until_serving(id as u16);
        }
        work.publish("sequel", 1000);
        assert_eq!([thief("GET", ""), thief("PUT", "/note")], ["403", "403"]);
    });
}

#[test]
fn init_keeps_the_archive_out_of_the_fleets_folder_and_says_what_other_hosts_need() {
    let work = Workdir::new();
    let init = "init --dir fleet --backbone 1Gbit 192.0.2.1";
    work.tool("ln", &["-s", ".", "here"]);
    for inside in ["fleet", "fleet/archive", "other/../fleet/archive", "here/fleet/archive"] {
        work.refuse(&format!("{init} --archive {inside}"), "can't be inside");
    }
    work.write("file", 1);
    work.refuse(&format!("{init} --archive file"), "no fleet was made");
    assert!(!work.path("fleet").exists());
    assert!(work.run(init).contains("Each host must mount that folder"));
    work.run("check fleet/edge-0/edge.toml");

    work.tool("sh", &["-c", "mv fleet.archive mounted; mkdir fleet.archive"]);
    work.refuse("check fleet/edge-0/edge.toml", "not mounted");
    // Only an empty folder can be replaced, so `check` has written nothing.
    fs::rename(work.path("mounted"), work.path("fleet.archive")).unwrap();
    fs::rename(work.path("fleet"), work.path("first")).unwrap();
    work.run(init);
    work.run("check fleet first");
}

#[test]
fn a_damaged_or_foreign_entry_is_named_and_nothing_is_changed() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run(INIT);
        work.run(&INIT.replace("fleet", "other"));
        let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
        work.run("status --fleet fleet --wait 60s");
        drop(edges);
        work.write("noise", 200);
        for (slot, bytes) in [(2, "noise"), (1, &entry(&work, "other.archive", 1))] {
            put_back(&work, bytes, &entry(&work, "fleet.archive", slot));
            put_back(&work, "fleet.archive", "before");
            let (_edges, name) =
                ([0, 1, 2].map(|edge| start_edge(&work, edge)), format!("log/{slot:020}"));
            wait_for("status to name it", || {
                work.status()["archive_fault"].to_string().contains(&name)
            });
            for command in ["status --fleet fleet", "check fleet", "seed-archive --fleet fleet"] {
                work.refuse(command, &name);
            }
            work.tool("diff", &["-r", "before", "fleet.archive"]);
        }
    });
}

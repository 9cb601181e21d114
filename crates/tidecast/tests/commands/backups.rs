//! Edges' disks that are restored from backups, or lost altogether.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::{Signal, kill_process};
use tidecast_console::{Event, FileSink};
use tidecast_testing::system;

use crate::harness::{Running, Workdir, has_ended, wait_for};
use crate::library::download_of;

/// Runs `script` for each edge's `$data` and `$backup`, while the fleet is stopped.
pub fn while_stopped(work: &Workdir, mut up: Running, edges: &[u16], script: &str) -> Running {
    assert!(up.stop(Signal::INT).success());
    for edge in edges {
        let path = |name: String| work.path(&name).display().to_string();
        let script = script.replace("$data", &path(format!("fleet/edge-{edge}/data")));
        script.replace("$backup", &path(format!("backup-{edge}"))).split("; ").for_each(|step| {
            system(step);
        });
    }
    work.start_fleet()
}

/// Leaves the fabric running, and so any console's line.
pub fn kill_edges(up: &Running) {
    for edge in &up.children()[1..] {
        kill_process(*edge, Signal::KILL).unwrap();
        wait_for("an edge to end", || has_ended(*edge));
    }
}

/// Downloads the patch, and returns every channel secret that it was given.
fn channel_secrets(work: &Workdir) -> BTreeSet<Vec<u8>> {
    let (download, mut secrets) =
        (download_of(work, "patch").reveal_channel_keys(), BTreeSet::new());
    download.control().set_cap(Some(60_000_000));
    let mut note = |event| {
        if let Event::Key { key, .. } = event {
            secrets.insert(key.secret.expose().to_vec());
        }
    };
    download.run(&mut FileSink::new(work.path("copy")).unwrap(), &mut note).unwrap();
    assert_eq!(work.hash("copy"), work.hash("patch"));
    fs::remove_file(work.path("copy")).unwrap();
    assert!(!secrets.is_empty(), "it joined no channel");
    secrets
}

#[test]
fn a_restored_fleet_serves_nobody_until_it_has_made_good_what_it_lost() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 12_000_000);
    work.publish("recalled", 1000);
    work.publish("early", 1000);
    fs::write(work.path("old.token"), work.run("token --fleet fleet den")).unwrap();
    work.run("status --fleet fleet --wait 60s");
    // The backup has the secret of the epoch that this download uses.
    let mut secrets = channel_secrets(&work);
    let mut up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");

    // This one uses the epoch numbers, and so the packet numbers, that a restored fleet uses again.
    secrets.extend(channel_secrets(&work));
    work.run("withdraw --fleet fleet recalled");
    work.run("reschedule --fleet fleet early --release-at 2999-01-01T00:00Z");
    work.run("revoke --fleet fleet thief typo");
    work.run("unrevoke --fleet fleet typo");
    let rotated = work.run("token-key rotate --fleet fleet");
    let old_key = rotated.split("remove the old key ").nth(1).unwrap().split(' ').next().unwrap();
    work.run(&format!("token-key remove --fleet fleet {old_key}"));
    let later = work.publish("later", 1000);

    let one_backup_only =
        "rm -r $data; cp -a $backup $data; rm -r $data/../../edge-1/data $data/../../edge-2/data";
    let restores: [(&[u16], _); 3] = [
        (&[0, 1, 2], "rm -r $data; cp -a $backup $data"),
        (&[0, 1, 2], "cp -a $backup/. $data"),
        (&[0], one_backup_only),
    ];
    for (edges, script) in restores {
        up = while_stopped(&work, up, edges, script);
        work.refuse("status --fleet fleet", "it has lost changes");
        let get = "get --profile fleet/console.toml --token-file old.token recalled -o no --wait";
        work.start(get).wait_to_print("restored from a backup");

        let told = work.run("restore --fleet fleet");
        assert!(told.contains(&format!("To do: publish later, which was {later}")), "{told}");
        up = work.restart(up);
        work.refuse("status --fleet fleet", "run `tidecast restore`");
        work.run("restore --fleet fleet --resume");
        work.run("status --fleet fleet --wait 60s");

        let new = channel_secrets(&work);
        assert!(new.is_disjoint(&secrets), "a key was used again after `{script}`");
        secrets.extend(new);
        assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
        work.refuse("get --fleet fleet patch -o no --console thief", "revoked");
        work.refuse("get --fleet fleet recalled -o no", "withdrawn");
        work.refuse("get --fleet fleet early -o no", "not released");
        work.refuse("get --profile fleet/console.toml --token-file old.token patch -o no", "token");
    }
}

#[test]
fn a_console_holds_a_fleet_that_is_rolled_back_with_its_record_and_its_witness_files() {
    roll_back_under_a_console(false);
}

#[test]
fn a_console_holds_a_fleet_that_is_rolled_back_to_before_a_resume() {
    roll_back_under_a_console(true);
}

fn roll_back_under_a_console(resumes: bool) {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 30_000_000);
    let mut up = while_stopped(&work, up, &[0], "cp -a $data/../.. $backup");
    if resumes {
        up = while_stopped(&work, up, &[1, 2], "rm -r $data");
        work.refuse("status --fleet fleet", "until `tidecast restore --resume`");
        work.run("restore --fleet fleet --resume");
    }
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 1Mbit --wait");
    work.wait_for_partial("copy", 1);
    work.run("revoke --fleet fleet thief");
    kill_edges(&up);
    let own = |edge| ["data", "witness"].map(|name| format!("edge-{edge}/{name}"));
    for name in (0..3).flat_map(own).chain(["changes".into()]) {
        work.tool("rm", &["-r", &format!("fleet/{name}")]);
        work.tool("cp", &["-a", &format!("backup-0/{name}"), &format!("fleet/{name}")]);
    }
    let _edges =
        [0, 1, 2].map(|id| work.start(&format!("edge --config fleet/edge-{id}/edge.toml")));
    get.wait_to_print("restored from a backup");
    assert_eq!(work.status()["hold"], "lost_changes");
    work.refuse("restore --fleet fleet --resume", "the record of others (");
}

#[test]
fn one_restored_disk_needs_no_operator_and_a_fleet_founded_again_waits_for_every_record() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let up = while_stopped(&work, up, &[1], "cp -a $data $backup");
    work.write("patch", 1000);
    work.run("publish --fleet ana patch --name patch");
    work.run("publish --fleet ana patch --name secret --release-at 2999-01-01T00:00Z");
    work.run("revoke --fleet ana thief");
    let up = while_stopped(&work, up, &[1], "rm -r $data; cp -a $backup $data");
    work.run("status --fleet fleet --wait 60s");
    work.refuse("get --fleet fleet patch -o copy --console thief", "revoked");

    // The fleet's own folder has made no change, and can still tell.
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("status --fleet fleet", "has lost 1 change");
    work.publish("patch", 1000);
    work.refuse("status --fleet fleet --wait 1s", "it has lost changes");
    work.run("restore --fleet ana");
    work.write("other", 1000);
    work.refuse("publish --fleet fleet other --name secret", "never changes its bytes");
    work.run("publish --fleet fleet patch --name secret");
    work.run("restore --fleet fleet --resume");
    work.refuse("get --fleet fleet patch -o copy --console thief", "revoked");
    work.refuse("get --fleet fleet secret -o copy", "not released");
}

#[test]
fn a_long_outage_holds_a_fleet_until_its_own_folder_has_spoken_and_up_does_that_itself() {
    resume_after_a_long_outage(false);
}

#[test]
fn a_held_fleet_that_restarts_wants_its_own_folder_again() {
    resume_after_a_long_outage(true);
}

fn resume_after_a_long_outage(restarts_again: bool) {
    let (work, mut up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    assert!(up.stop(Signal::INT).success());
    let configs = [0, 1, 2].map(|edge| format!("fleet/edge-{edge}/edge.toml"));
    for config in &configs {
        work.tool("sed", &["-i", "1i max_outage = \"0s\"", config]);
    }
    let up = work.start_fleet();
    work.run("get --fleet fleet patch -o copy");

    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    kill_edges(&up);
    let start = || configs.each_ref().map(|config| work.start(&format!("edge --config {config}")));
    let mut edges = start();
    wait_for("the hold", || {
        let mut status = work.start("status --fleet ana");
        status.end();
        status.printed().matches("restored: the fleet is held").count() >= 3
    });
    work.refuse("status --fleet ana", "down for longer than `max_outage`");
    work.refuse("restore --fleet ana --resume", "can't tell whether admin-ana has been revoked");
    (0..3).for_each(|edge| assert_eq!(work.health(edge), "restored"));
    work.run("list --fleet ana");

    if restarts_again {
        // Edges that vouch for their disks elect a leader by themselves, and still want the owner first.
        for (edge, config) in edges.iter_mut().zip(&configs) {
            assert!(edge.stop(Signal::TERM).success());
            work.tool("sed", &["-i", "/^max_outage/d", config]);
        }
        edges = start();
        wait_for("a leader", || work.start("list --fleet ana").end().success());
        work.refuse(
            "restore --fleet ana --resume",
            "can't tell whether admin-ana has been revoked",
        );
        (0..3).for_each(|edge| assert_eq!(work.health(edge), "restored"));
    }
    work.refuse("restore --fleet ana --resume", "the record of admin,");
    work.run("restore --fleet fleet");
    work.run("get --fleet fleet patch -o another");
    drop(edges);
}

#[test]
fn a_revoked_admin_stays_out_of_a_fleet_that_is_restored_from_before_that() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("certificate revoke --fleet fleet admin-ana");
    // Only each edge's certificate file is left to say so.
    let script = "rm -rf $data/../revoked.crl $data/../../revoked.crl $data; cp -a $backup $data";
    let _up = while_stopped(&work, up, &[0, 1, 2], script);
    work.refuse("list --fleet ana", "is revoked");
}

#[test]
fn restore_finishes_a_command_that_was_interrupted_unless_a_later_one_has_settled_it() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    let mut up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    let files =
        || fs::read_dir(work.path("fleet/changes")).unwrap().flatten().map(|file| file.path());
    let count = |kind: &str| files().filter(|path| path.extension() == Some(kind.as_ref())).count();

    // A revocation is recorded before the wait for its lockout.
    let revoke = work.start("revoke --fleet fleet thief");
    wait_for("the record", || count("json") == 2 && count("intent") == 0);
    drop(revoke);
    assert!(up.stop(Signal::INT).success());
    for (console, intents) in [("cheat", 1), ("typo", 2)] {
        let _revoke = work.start(&format!("revoke --fleet fleet {console}"));
        wait_for("the intent", || count("intent") == intents);
    }
    let up = work.start_fleet();
    assert!(work.run("status --fleet fleet").contains("before its change was confirmed"));
    work.run("revoke --fleet fleet typo");
    work.run("unrevoke --fleet fleet typo");

    let _up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
    work.run("restore --fleet fleet --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "cheat\nthief\n");
    assert_eq!(count("intent"), 0);
}

#[test]
fn the_copies_of_a_title_whose_return_was_lost_stay() {
    let (work, up) = Workdir::with_fleet();
    let copies = |object: &str| {
        work.tool(
            "find",
            &["fleet", "-ignore_readdir_race", "-name", &format!("{object}-*"), "-prune"],
        )
        .lines()
        .count()
    };
    let [patch, spent] = ["patch", "spent"].map(|name| work.publish(name, 1000));
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("status --fleet fleet --wait 60s");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("withdraw --fleet fleet patch");
    work.run("publish --fleet ana patch --name patch");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data; cp -a $backup $data");
    work.run("restore --fleet fleet --record ana --resume");

    work.run("withdraw --fleet fleet spent");
    wait_for("the other title's copies to go", || copies(&spent) == 0);
    assert_eq!(copies(&patch), 3);
    work.run("withdraw --fleet fleet patch");
    wait_for("its own to go", || copies(&patch) == 0);
}

#[test]
fn a_held_fleet_can_remove_an_edge_that_it_can_spare_and_no_other() {
    let (work, up) = Workdir::with_fleet();
    work.run("token-key rotate --fleet fleet");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    assert_eq!(work.status()["hold"], "lost_changes");
    work.run("remove-edge --fleet fleet 2");
    work.refuse("drain --fleet fleet 1", "can't spare");
}

#[test]
fn restore_mends_a_config_that_0_1_did_not_tell_of_a_new_edge() {
    let (work, mut up) = Workdir::with_fleet();
    assert!(up.stop(Signal::INT).success());
    let path = work.path("fleet/edge-0/edge.toml");
    let config = || fs::read_to_string(&path).unwrap();
    fs::write(&path, config().rsplit_once("[[peers]]").unwrap().0).unwrap();
    work.refuse("restore --fleet fleet", "Install each edge-N again");
    assert_eq!(config().matches("[[peers]]").count(), 3);
}

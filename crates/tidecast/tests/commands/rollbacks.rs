//! Power cuts, and edges' disks that are restored from backups or lost. None needs an operator.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::{Signal, kill_process};
use serde_json::json;
use tidecast_console::{Event, FileSink};
use tidecast_testing::system;

use crate::harness::{Running, Workdir, wait_for};
use crate::library::download_of;
use crate::relays::LINKS;

/// Runs `script` for each edge's `$data` and `$backup`, while the fleet is stopped.
fn while_stopped(work: &Workdir, mut up: Running, edges: &[u16], script: &str) -> Running {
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
        // Its ports are free only once its last thread has gone.
        wait_for("an edge to be reaped", || !fs::exists(format!("/proc/{edge}")).unwrap());
    }
}

pub fn start_edge(work: &Workdir, edge: u16) -> Running {
    work.start(&format!("edge --config fleet/edge-{edge}/edge.toml"))
}

/// Puts a copy in the place of a file or folder.
pub fn put_back(work: &Workdir, copy: &str, place: &str) {
    work.tool("rm", &["-rf", place]);
    work.tool("cp", &["-a", copy, place]);
}

pub fn own_key(work: &Workdir) -> String {
    let keys = work.run("token-key list --fleet fleet");
    keys.lines().find(|line| line.contains("(token.key)")).unwrap()[..16].into()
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
fn a_restored_fleet_has_every_ban_from_its_first_answer_and_uses_no_key_again() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 12_000_000);
    work.publish("recalled", 1000);
    work.publish("early", 1000);
    fs::write(work.path("old.token"), work.run("token --fleet fleet den")).unwrap();
    work.run("status --fleet fleet --wait 60s");
    // The backup has the secret of the epoch that this download uses.
    let mut secrets = channel_secrets(&work);
    let mut up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");

    // This one uses the epoch numbers, and so the packet numbers, that follow the backup.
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
        work.refuse("get --fleet fleet recalled -o no", "withdrawn");
        let new = channel_secrets(&work);
        assert!(new.is_disjoint(&secrets), "a key was used again after `{script}`");
        secrets.extend(new);
        assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
        work.refuse("get --fleet fleet patch -o no --console thief", "revoked");
        work.refuse("get --fleet fleet early -o no", "not released");
        work.refuse("get --profile fleet/console.toml --token-file old.token patch -o no", "token");

        let is_missing =
            work.run("status --fleet fleet").contains("missing or lost: publish it again");
        assert_eq!(is_missing, script.starts_with("rm"));
        work.refuse("publish --fleet fleet early --name later", "never changes its bytes");
        work.run("publish --fleet fleet later --name later");
        work.run("status --fleet fleet --wait 60s");
        assert!(work.run("get --fleet fleet later -o mended").contains(&later));
        fs::remove_file(work.path("mended")).unwrap();
    }
}

#[test]
fn machines_and_folder_that_are_restored_together_under_a_download_lose_no_ban_of_any_folder() {
    let (work, up) = Workdir::with_fleet();
    let patch = work.publish("patch", 30_000_000);
    work.publish("early", 1000);
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("status --fleet fleet --wait 60s");
    kill_edges(&up);
    put_back(&work, "fleet", "backup");
    put_back(&work, "fleet", "laptop");
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    let revoke = |folder| work.start(&format!("revoke --fleet {folder} {folder}s-thief"));
    ["fleet", "ana", "laptop"].map(revoke).iter_mut().for_each(Running::succeed);
    work.run("reschedule --fleet laptop early --release-in 1d");
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 12Mbit");
    work.wait_for_partial("copy", 1);

    drop(edges);
    put_back(&work, "backup", "fleet");
    work.tool("rm", &["-r", "ana", "laptop"]);
    assert!(get.is_running());
    let _edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    for thief in ["fleets-thief", "anas-thief", "laptops-thief"] {
        work.refuse(&format!("get --fleet fleet patch -o no --console {thief}"), "revoked");
    }
    work.refuse("get --fleet fleet early -o no", "not released");
    get.succeed();
    assert_eq!(work.hash("copy"), patch);
}

#[test]
fn every_kind_of_change_by_every_admin_outlasts_old_and_empty_disks() {
    let (work, up) = Workdir::with_fleet();
    let (address, key) = ("192.0.2.5:4436", "07".repeat(32));
    let relay = format!(
        "[[relay]]\nname = 'stolen'\nlink = 'backbone'\naddress = '{address}'\nrate = '1Gbit'\nkey = '{key}'\n"
    );
    fs::write(work.path("map"), format!("{LINKS}{relay}")).unwrap();
    fs::write(work.path("narrower"), LINKS).unwrap();
    work.tool("openssl", &["genpkey", "-algorithm", "ed25519", "-out", "red.key"]);
    work.tool("openssl", &["pkey", "-in", "red.key", "-pubout", "-out", "red.pub"]);
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("network set --fleet fleet map");
    let added = work.run("token-key add --fleet ana red.pub --platform wide");
    work.run("revoke --fleet fleet thief typo");
    let mut up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");

    work.publish("recalled", 1000);
    work.publish("back", 1000);
    work.run("token-key rotate --fleet fleet");
    for change in [
        "withdraw --fleet ana recalled",
        "withdraw --fleet fleet back",
        "publish --fleet ana back --name back --release-in 1d",
        "unrevoke --fleet ana thief typo",
        "revoke --fleet fleet thief",
        "network set --fleet ana narrower",
        &format!("token-key remove --fleet ana {}", own_key(&work)),
        &format!("token-key remove --fleet ana {}", added.rsplit(' ').next().unwrap()),
        "token-key add --fleet fleet red.pub --platform red --title-prefix red-",
        "certificate revoke --fleet fleet admin-ana",
    ] {
        work.run(change);
    }
    let shown = || {
        let lists = ["revocations", "token-key list", "network show"];
        let titles = work.status()["titles"].as_array().unwrap().clone().into_iter();
        let titles = titles
            .map(|it| ["name", "object", "release_at", "withdrawn"].map(|key| it[key].clone()));
        (lists.map(|list| work.run(&format!("{list} --fleet fleet"))), Vec::from_iter(titles))
    };
    let expected = shown();
    assert_eq!((&*expected.0[0], expected.1.len()), ("thief\n", 2));
    for script in ["rm -r $data; cp -a $backup $data", "rm -r $data"] {
        up = while_stopped(&work, up, &[0, 1, 2], script);
        assert_eq!(shown(), expected, "after `{script}`");
        work.refuse("list --fleet ana", "is revoked");
    }
}

#[test]
fn a_revoked_admin_and_a_removed_edge_stay_out_though_no_disk_or_folder_knows_of_that() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    kill_edges(&up);
    put_back(&work, "fleet", "backup");
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    work.run("status --fleet fleet --wait 60s");
    work.run("remove-edge --fleet ana 2");
    work.run("certificate revoke --fleet fleet admin-ana");
    drop(edges);
    put_back(&work, "backup", "fleet");
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    (0..2).for_each(|edge| work.wait_until_serving(edge));
    work.refuse("withdraw --fleet ana patch", "is revoked");
    assert_eq!(work.status()["voters"], json!([0, 1]));
    assert_eq!(work.status()["edges"].as_array().unwrap().len(), 2, "the folder follows");
    work.run("status --fleet fleet --wait 60s");
    work.refuse("drain --fleet fleet 1", "can't spare");
    assert!(!edges[2].printed().contains("serving consoles"));
}

#[test]
fn most_voters_serve_again_after_a_power_cut_with_a_ban_whose_command_was_killed() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 100_000);
    work.run("status --fleet fleet --wait 60s");
    let revoke = work.start("revoke --fleet fleet thief");
    wait_for("the ban", || {
        work.run("revocations --fleet fleet") == "thief\n" && work.status()["unconfirmed"] == 0
    });
    drop(revoke);
    kill_edges(&up);
    let _edges = [1, 2].map(|edge| start_edge(&work, edge));
    work.refuse("get --fleet fleet patch -o no --console thief", "revoked");
    assert!(work.run("get --fleet fleet patch -o copy").contains(&object));
}

#[test]
fn the_copies_of_a_title_that_was_withdrawn_and_brought_back_after_the_backup_stay() {
    let (work, up) = Workdir::with_fleet();
    let copies = |object: &str| {
        let search = ["fleet", "-ignore_readdir_race", "-name", &format!("{object}-*"), "-prune"];
        work.tool("find", &search).lines().count()
    };
    let [patch, spent] = ["patch", "spent"].map(|name| work.publish(name, 1000));
    work.run("status --fleet fleet --wait 60s");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("withdraw --fleet fleet patch");
    work.run("publish --fleet fleet patch --name patch");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data; cp -a $backup $data");

    work.run("withdraw --fleet fleet spent");
    wait_for("the other title's copies to go", || copies(&spent) == 0);
    assert_eq!(copies(&patch), 3);
    work.run("withdraw --fleet fleet patch");
    wait_for("its own to go", || copies(&patch) == 0);
}

#[test]
fn a_command_whose_answer_was_lost_can_be_run_again() {
    let (work, _up) = Workdir::with_fleet();
    let old = own_key(&work);
    work.run("token-key rotate --fleet fleet");
    work.run("revoke --fleet fleet typo");
    for command in ["unrevoke --fleet fleet typo", &format!("token-key remove --fleet fleet {old}")]
    {
        work.run(command);
        work.run(command);
    }
}

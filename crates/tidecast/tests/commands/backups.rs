//! Edges' disks that are restored from backups, or lost altogether.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use tidecast_console::{Event, FileSink};
use tidecast_testing::system;

use crate::harness::{Running, Workdir};
use crate::library::download_of;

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
        work.refuse("status --fleet fleet", "it was restored from a backup");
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
fn one_restored_disk_needs_no_operator_and_a_fleet_founded_again_gets_its_revocations_back() {
    let (work, up) = Workdir::with_fleet();
    let up = while_stopped(&work, up, &[1], "cp -a $data $backup");
    work.publish("patch", 1000);
    work.run("revoke --fleet fleet thief");
    let up = while_stopped(&work, up, &[1], "rm -r $data; cp -a $backup $data");
    work.run("status --fleet fleet --wait 60s");
    work.refuse("get --fleet fleet patch -o copy --console thief", "revoked");

    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    assert!(work.run("status --fleet fleet --wait 60s").contains("has lost 2 changes"));
    work.publish("patch", 1000);
    work.refuse("get --fleet fleet patch -o copy --console thief", "revoked");
}

#[test]
fn a_rollback_that_leaves_the_edges_no_sign_shows_in_status() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("withdraw --fleet fleet patch");
    let _up =
        while_stopped(&work, up, &[0, 1, 2], "rm -r $data/fleet-log.writes; cp -a $backup/. $data");
    work.refuse("status --fleet fleet --wait 1s", "it has lost 1 change");
    assert_eq!(work.run("restore --fleet fleet"), "Withdrew patch again\n");
    work.run("status --fleet fleet --wait 60s");
    work.refuse("get --fleet fleet patch -o copy", "withdrawn");
}

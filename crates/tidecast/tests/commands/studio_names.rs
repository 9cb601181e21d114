//! No two studios get the same names, whatever is restored.

use rustix::process::Signal;
use tidecast_trust::{CERTIFICATE_LIFE, FleetDir};

use crate::harness::{Running, Workdir};
use crate::rollbacks::put_back;

const SHUT_OUT: &str = "the fleet has another studio whose names overlap";

fn issue(studio: &str, folder: &str) -> String {
    format!("certificate issue-studio --fleet fleet {studio} --dir {folder}")
}

/// Such a certificate has no ID, and the history is not told of it.
pub fn issue_as_0_6(work: &Workdir, studio: &str, folder: &str) {
    let fleet = FleetDir::open(work.path("fleet")).unwrap();
    fleet.issue_admin(&format!("studio-{studio}"), &work.path(folder), CERTIFICATE_LIFE).unwrap();
}

fn publish(folder: &str, name: &str) -> String {
    format!("publish --fleet {folder} file --name {name} --unchecked")
}

/// A running fleet with backups of its archive, and of its folder, which has its edges' disks.
fn with_backup() -> (Workdir, Running) {
    let (work, mut up) = Workdir::with_fleet();
    work.write("file", 1000);
    assert!(up.stop(Signal::INT).success());
    put_back(&work, "fleet", "backup");
    put_back(&work, "fleet.archive", "backup.archive");
    let up = work.start_fleet();
    (work, up)
}

fn restore_record(work: &Workdir) {
    put_back(work, "backup/certificates.toml", "fleet/certificates.toml");
}

fn restore_all(work: &Workdir, mut up: Running) -> Running {
    assert!(up.stop(Signal::INT).success());
    put_back(work, "backup", "fleet");
    put_back(work, "backup.archive", "fleet.archive");
    work.start_fleet()
}

#[test]
fn a_forgotten_studio_keeps_its_names_though_it_has_used_none() {
    let (work, mut up) = with_backup();
    work.run(&issue("hawk-forge", "forge"));
    work.run(&issue("kite", "kite"));
    restore_record(&work);
    let refuse_all = || {
        work.refuse(&issue("hawk", "new"), "would overlap those of studio-hawk-forge");
        work.refuse(&(issue("kite-works", "new") + " --no-other-studio"), "studio-kite");
        work.refuse(&issue("kite", "new"), "did not issue");
    };
    refuse_all();
    // The archive answers in place of the edges.
    assert!(up.stop(Signal::INT).success());
    refuse_all();
    let _up = work.start_fleet();
    // Its own folder says which studio is meant, and so can the operator.
    work.run(&issue("hawk-forge", "forge"));
    work.run(&(issue("kite", "second") + " --no-other-studio"));
    for (folder, name) in [("forge", "hawk-forge-1"), ("kite", "kite-1"), ("second", "kite-2")] {
        work.run(&publish(folder, name));
    }
}

#[test]
fn if_the_archive_has_forgotten_it_too_only_one_of_two_studios_is_served() {
    let (work, up) = with_backup();
    work.run(&issue("hawk-forge", "old-forge"));
    work.run(&issue("kite", "old-kite"));
    work.run(&issue("wren", "old-wren"));
    let _up = restore_all(&work, up);
    work.run(&issue("hawk", "hawk"));
    work.run(&issue("kite", "kite"));
    for (new, old, name) in [("hawk", "old-forge", "hawk-forge-1"), ("kite", "old-kite", "kite-1")]
    {
        work.run(&publish(new, name));
        work.refuse(&publish(old, &format!("{name}0")), SHUT_OUT);
        for command in ["list", &format!("withdraw {name}"), &format!("get {name} -o copy")] {
            work.refuse(&format!("{command} --fleet {old}"), SHUT_OUT);
        }
    }
    // One whose names are still free has them again from its next call.
    work.run(&publish("old-wren", "wren-1"));
    work.refuse(&issue("wren", "new"), "did not issue");
}

#[test]
fn a_studio_from_0_6_or_from_an_outage_is_recorded_at_its_first_call() {
    let (work, mut up) = with_backup();
    issue_as_0_6(&work, "hawk-forge", "forge");
    assert!(up.stop(Signal::INT).success());
    work.run(&issue("kite", "kite"));
    let up = work.start_fleet();
    work.refuse("get --fleet forge hawk-forge-1 -o copy", "hawk-forge-1");
    work.refuse("get --fleet kite kite-1 -o copy", "kite-1");
    // Edges forget their callers when they restart.
    let _up = work.restart(up);
    restore_record(&work);
    work.refuse(&issue("hawk", "new"), "would overlap those of studio-hawk-forge");
    work.refuse(&issue("kite-works", "new"), "would overlap those of studio-kite");
    // A renewal is the same studio, so the old certificate stays good.
    put_back(&work, "forge", "old-forge");
    work.run(&issue("hawk-forge", "forge"));
    work.run(&publish("forge", "hawk-forge-1"));
    work.run("withdraw --fleet old-forge hawk-forge-1");
}

#[test]
fn a_forgotten_studio_that_is_revoked_makes_way_if_it_has_used_no_name() {
    let (work, _up) = with_backup();
    work.run(&issue("hawk-forge", "forge"));
    restore_record(&work);
    work.run("certificate revoke --fleet fleet studio-hawk-forge --force");
    work.run(&issue("hawk", "hawk"));
    work.run(&publish("hawk", "hawk-forge-1"));
    work.refuse(&issue("hawk-forge", "forge"), "would overlap those of studio-hawk");
}

#[test]
fn any_admin_gives_a_build_its_studios_product() {
    let (work, _up) = Workdir::with_fleet();
    work.run(&issue("hawk", "hawk"));
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.tool("sh", &["-c", "mkdir build; echo 1 >build/data"]);
    work.run("publish --fleet ana build --name hawk-1 --product game --unchecked");
    assert!(work.run("list --fleet hawk --json").contains("hawk/game"));
}

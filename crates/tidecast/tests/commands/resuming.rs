//! Whose records a held fleet waits for.

use std::fs;

use rustix::process::{Signal, kill_process};
use tidecast_testing::with_private_mounts;

use crate::backups::{kill_edges, while_stopped};
use crate::harness::{Running, Workdir, has_ended, wait_for};
use crate::records::interrupt;

#[test]
fn a_fleet_that_has_lost_changes_resumes_only_once_every_record_is_shown_or_given_up() {
    let (work, up) = Workdir::with_fleet();
    for admin in ["ana", "bo"] {
        work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {admin}"));
    }
    let mut up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.publish("patch", 1000);
    for _ in 0..2 {
        up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
        work.refuse("status --fleet fleet", "it has lost changes");
        work.refuse("restore --fleet ana --resume", "the record of admin,");
        work.refuse("restore --fleet fleet --resume", "the record of admin-bo (");
        work.refuse("restore --fleet ana --resume --without admin-al", "the record of admin-bo (");
        work.run("restore --fleet ana --resume --without admin-bo");
        work.run("status --fleet fleet --wait 60s");
    }
}

fn roll_back_machine(work: &Workdir, id: u16) -> Running {
    work.tool("cp", &["-a", &format!("backup-{id}/."), &format!("fleet/edge-{id}/data")]);
    fs::remove_file(work.path(&format!("fleet/edge-{id}/witness"))).unwrap();
    work.start(&format!("edge --config fleet/edge-{id}/edge.toml"))
}

/// Starts the edges as after their machines were rolled back to their backups.
fn roll_back_machines(work: &Workdir) -> [Running; 3] {
    let edges = [0, 1, 2].map(|id| roll_back_machine(work, id));
    wait_for("the hold", || work.status()["hold"] == "long_outage");
    edges
}

#[test]
fn a_rollback_that_only_another_admins_record_shows_is_not_resumed_without_it() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.publish("recalled", 1000);
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("withdraw --fleet ana recalled");
    kill_edges(&up);
    let _edges = roll_back_machines(&work);
    work.refuse("restore --fleet fleet --resume", "the record of admin-ana");
    assert_eq!(work.status()["hold"], "long_outage");
    assert!(work.run("restore --fleet ana").contains("Withdrew recalled again"));
    assert_eq!(work.status()["hold"], "lost_changes");
    work.run("restore --fleet ana --resume");
    work.refuse("get --fleet fleet recalled -o no", "withdrawn");
}

#[test]
fn a_resume_that_had_to_wait_is_made_by_the_last_folder_if_nothing_was_lost() {
    let (work, up) = Workdir::with_fleet();
    for admin in ["ana", "bo", "gone"] {
        work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {admin}"));
    }
    kill_edges(&while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup"));
    let _edges = roll_back_machines(&work);
    work.refuse("restore --fleet fleet --resume --without admin-gone", "the record of admin-ana");
    assert!(work.run("restore --fleet ana").contains("stays held"));
    assert!(work.run("restore --fleet bo").contains("The fleet serves consoles"));
    work.run("status --fleet fleet --wait 60s");
}

#[test]
fn up_ends_no_hold_in_a_fleet_with_another_admin() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("revoke --fleet ana thief");
    let _up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data; rm $data/../witness");
    assert_eq!(work.status()["hold"], "long_outage");
}

#[test]
fn to_give_up_the_fleets_own_folder_is_not_to_give_up_those_that_it_lists() {
    let (work, up) = Workdir::with_fleet();
    for admin in ["ana", "bo"] {
        work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {admin}"));
    }
    work.run("revoke --fleet bo thief");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("restore --fleet ana --resume --without admin", "the record of others (");
    work.run("restore --fleet bo --resume --without admin --without others");
    assert_eq!(work.run("revocations --fleet ana"), "thief\n");
}

#[test]
fn a_folder_is_awaited_though_its_admin_has_another_or_is_revoked_in_the_hold() {
    let (work, up) = Workdir::with_fleet();
    for folder in ["first", "second", "second"] {
        work.run(&format!("certificate issue-admin --fleet fleet ana --dir {folder}"));
    }
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("status --fleet fleet", "it has lost changes");
    work.run("certificate revoke --fleet fleet admin-ana");
    work.refuse("restore --fleet fleet --record second --resume", "the record of admin-ana");
    work.run("restore --fleet fleet --record first --resume");
}

#[test]
fn a_folder_that_0_3_revoked_or_replaced_is_awaited_until_its_bans_are_taken_over() {
    let (work, up) = Workdir::with_fleet();
    for (admin, folder) in [("ana", "first"), ("ana", "second"), ("bo", "bo")] {
        work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {folder}"));
    }
    work.run("certificate revoke --fleet fleet admin-bo");
    fs::remove_file(work.path("fleet/admins.json")).unwrap();
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("restore --fleet fleet --record second --resume", "the record of admin-ana");
    work.refuse("restore --fleet fleet --record first --resume", "the record of admin-bo");
    work.run("restore --fleet fleet --record bo --resume");
    work.run("certificate revoke --fleet fleet --superseded");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record second --resume");
}

#[test]
fn no_copy_of_the_fleets_own_folder_makes_it_forget_an_admin() {
    let (work, up) = Workdir::with_fleet();
    for (copy, files) in [("desk", ""), ("old", " fleet/authority.pem")] {
        fs::create_dir(work.path(copy)).unwrap();
        let arguments = format!("fleet/fleet.toml fleet/admin.pem fleet/admin.key{files} {copy}");
        work.tool("cp", &Vec::from_iter(arguments.split(' ')));
    }
    fs::write(work.path("old/admins.json"), r#"{"folders":[],"retired":[]}"#).unwrap();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("status --fleet ana");
    for copy in ["desk", "old"] {
        // It notes the certificates that the edges have seen before it fails.
        work.refuse(&format!("certificate renew --fleet {copy} edge-0"), "authority.key");
    }
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("restore --fleet desk --resume", "the record of admin and");
    for folder in ["fleet", "desk", "old"] {
        work.refuse(&format!("restore --fleet {folder} --resume"), "the record of admin-ana");
    }
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("restore --fleet fleet --record ana --resume");
}

#[test]
fn an_admin_who_is_revoked_in_one_hold_is_not_awaited_in_the_next() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revoke --fleet ana thief");
    work.write("patch", 1000);
    work.run("publish --fleet ana patch --name patch");
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("certificate revoke --fleet fleet admin-ana");
    work.run("restore --fleet fleet --record ana --resume");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    assert!(work.run("restore --fleet fleet --resume").contains("To do: publish patch"));
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

#[test]
fn a_revoked_admins_resume_is_dropped_and_her_record_is_kept_though_it_is_shown_late() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("certificate issue-admin --fleet fleet ana --dir laptop");
    work.run("revoke --fleet ana thief");
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("restore --fleet laptop --resume --without admin-ana", "the record of admin,");
    work.run("certificate revoke --fleet fleet admin-ana");
    assert!(work.run("restore --fleet fleet").contains("serves no console yet"));
    work.run("restore --fleet fleet --resume --without admin-ana");
    work.run("restore --fleet fleet --record ana --resume");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

#[test]
fn whoever_shows_a_retired_folder_keeps_its_lost_changes() {
    let (work, up) = Workdir::with_fleet();
    for admin in ["ana", "bo"] {
        work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {admin}"));
    }
    work.run("revoke --fleet ana thief");
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record bo --resume --without admin-ana");
    work.run("certificate revoke --fleet fleet admin-ana");
    work.run("restore --fleet bo --record ana");
    work.run("restore --fleet fleet --resume");
    work.publish("patch", 1000);
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record bo --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

#[test]
fn that_goes_for_an_interrupted_ban_in_a_folder_that_is_read_only() {
    with_private_mounts(|| {
        let (work, up) = Workdir::with_fleet();
        work.run("certificate issue-admin --fleet fleet ana --dir ana");
        work.run("certificate revoke --fleet fleet admin-ana");
        let ban = r#"{"facts":[{"ban":[{"console":"thief"},{"mark":7}]}]}"#;
        fs::write(work.path("ana/changes/20260101T000000Z-7.intent"), ban).unwrap();
        work.tool("mount", &["--bind", "-o", "ro", "ana", "ana"]);
        work.run("restore --fleet fleet --record ana");
        work.tool("umount", &["ana"]);
        work.publish("patch", 1000);
        let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
        work.run("restore --fleet fleet --resume");
        assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
    });
}

#[test]
fn an_expired_certificate_that_has_a_successor_is_taken_over_like_a_revoked_one() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir mislaid");
    work.run("revoke --fleet mislaid thief");
    work.run("certificate issue-admin --fleet fleet ana --dir mislaid --valid-for 1s");
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    wait_for("it to expire", || work.run("certificate list --fleet fleet").contains("expired"));
    work.run("certificate revoke --fleet fleet --superseded");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record ana --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

/// Revokes a console with `laptop`, which is a copy of a folder, and loses what `loss` removes.
fn lose_a_copys_change(loss: &str) -> (Workdir, Running) {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.tool("cp", &["-r", "ana", "laptop"]);
    work.run("revoke --fleet laptop thief");
    let up = while_stopped(&work, up, &[0, 1, 2], loss);
    (work, up)
}

#[test]
fn a_copy_of_a_folder_is_awaited_if_an_edge_knows_of_its_change() {
    let (work, _up) = lose_a_copys_change("rm -r $data");
    work.refuse("restore --fleet fleet --record ana --resume", "--resume --without others");
    work.run("restore --fleet laptop --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

#[test]
fn it_is_awaited_though_the_edge_that_knew_of_its_change_stops_answering() {
    let (work, up) = lose_a_copys_change(
        "rm -f $data/../../edge-0/witness $data/../../edge-1/witness; rm -r $data",
    );
    work.refuse("restore --fleet fleet --record ana --resume", "the record of others (");
    kill_process(up.children()[3], Signal::KILL).unwrap();
    assert!(work.run("restore --fleet fleet").contains("stays held"));
}

#[test]
fn so_are_the_folders_that_are_newer_than_a_whole_copy_until_they_are_given_up() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    let up = while_stopped(&work, up, &[0], "cp -a $data/../.. $data/../../../old");
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revoke --fleet ana thief");
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("restore --fleet old --resume", "the record of others (");
    let _up = work.restart(up);
    work.refuse("restore --fleet old --resume", "the record of others (");
    work.run("restore --fleet old --resume --without others");
    // The next hold does not wait for what was given up.
    fs::write(work.path("old/changes/20260101T000000Z-1.json"), r#"{"facts":[]}"#).unwrap();
    work.refuse("status --fleet old", "has lost 1 change");
    work.run("restore --fleet old --resume");
}

#[test]
fn an_interrupted_command_accounts_for_the_change_that_an_edge_knows_of() {
    let (work, up) = Workdir::with_fleet();
    interrupt(&work, "revoke --fleet fleet thief");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet");
    work.run("restore --fleet fleet --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

#[test]
fn an_interrupted_revocation_that_is_made_again_is_not_called_given_up() {
    let (work, up) = Workdir::with_fleet();
    interrupt(&work, "revoke --fleet fleet thief");
    work.run("status --fleet fleet");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    let told = work.run("restore --fleet fleet --resume");
    assert!(told.contains("Revoked 1 console again") && !told.contains("given up"), "{told}");
}

/// An open bug. Neither the fleet's own folder nor the machines can know that the copy was made.
#[test]
fn a_copy_of_a_folder_that_made_its_own_changes_is_still_not_awaited() {
    let (work, _up) = lose_a_copys_change("rm -r $data/../witness $data");
    work.run("restore --fleet fleet --record ana --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "");
    work.run("restore --fleet laptop");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

/// An open bug. The copy is just what the fleet's own folder would be if nothing had happened since.
#[test]
fn an_old_whole_copy_still_passes_for_the_fleets_own_folder() {
    let (work, mut up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    up = while_stopped(&work, up, &[0], "cp -a $data/../.. $data/../../../old");
    work.run("revoke --fleet fleet thief");
    kill_edges(&up);
    let _edges = [0, 1, 2].map(|id| roll_back_machine(&work, id));
    wait_for("a leader", || work.start("list --fleet old").end().success());
    work.run("restore --fleet old --resume");
    assert_eq!(work.run("revocations --fleet old"), "");
    work.run("restore --fleet fleet");
    assert_eq!(work.run("revocations --fleet old"), "thief\n");
}

/// An open bug. A takeover copies an admin's bans, and not the marks of the changes that made them.
#[test]
fn a_change_that_was_taken_over_is_still_awaited_if_a_witness_file_ends_with_it() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revoke --fleet ana thief");
    let up = while_stopped(&work, up, &[2], "cp $data/../witness $backup");
    work.run("certificate revoke --fleet fleet admin-ana");
    // As if edge 2 had been down since her change.
    let script = "cp $data/../../../backup-2 $data/../../edge-2/witness; rm -r $data";
    let _up = while_stopped(&work, up, &[0, 1, 2], script);
    work.refuse("restore --fleet fleet --resume", "the record of others (");
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

/// An open bug. 0.3 did not note which folder got a certificate.
#[test]
fn a_folder_that_0_3_renewed_in_place_is_still_awaited_twice() {
    let (work, up) = Workdir::with_fleet();
    (0..2).for_each(|_| _ = work.run("certificate issue-admin --fleet fleet ana --dir ana"));
    fs::remove_file(work.path("fleet/admins.json")).unwrap();
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.refuse("restore --fleet fleet --record ana --resume", "the record of admin-ana");
}

/// An open bug. With no majority, nothing can say whether the command began before or after the `unrevoke`.
#[test]
fn an_interrupted_revocation_that_a_stale_edge_dated_still_gives_way_to_an_earlier_undo() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revoke --fleet fleet cheat");
    let pids = up.children();
    let kill = |edge: usize| {
        kill_process(pids[edge + 1], Signal::KILL).unwrap();
        wait_for("an edge to end", || has_ended(pids[edge + 1]));
    };
    let start = |edge| work.start(&format!("edge --config fleet/edge-{edge}/edge.toml"));
    kill(2);
    work.run("unrevoke --fleet ana cheat");
    (0..2).for_each(kill);
    let (_stale, revoke) = (start(2), work.start("revoke --fleet fleet cheat"));
    wait_for("its intent to be dated", || {
        !work
            .tool("find", &["fleet/changes", "-ignore_readdir_race", "-name", "*-*-*-*.intent"])
            .is_empty()
    });
    drop(revoke);
    let _others = [0, 1].map(start);
    work.run("status --fleet fleet --wait 60s");
    assert!(work.run("restore --fleet fleet").contains("given up for the console cheat"));
    assert_eq!(work.run("revocations --fleet fleet"), "");
}

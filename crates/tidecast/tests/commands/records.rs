//! What the admins' records bring back, and commands whose folder or clock is not the fleet's.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;

use crate::backups::while_stopped;
use crate::harness::Workdir;
use crate::relays::LINKS;

fn changes(work: &Workdir) -> Vec<PathBuf> {
    let files = fs::read_dir(work.path("fleet/changes")).unwrap();
    let mut files = Vec::from_iter(files.map(|file| file.unwrap().path()));
    files.sort();
    files
}

/// Runs a command, and leaves the record as if it had been killed before it heard the fleet's answer.
pub fn interrupt(work: &Workdir, command: &str) {
    work.run(command);
    let file = changes(work).pop().unwrap();
    fs::rename(&file, file.with_extension("intent")).unwrap();
}

fn warns_of_interruption(work: &Workdir) -> bool {
    work.status()["warnings"].to_string().contains("a command ended")
}

fn relay() -> String {
    let (address, key) = ("192.0.2.5:4436", "07".repeat(32));
    format!(
        "[[relay]]\nname = 'stolen'\nlink = 'backbone'\naddress = '{address}'\nrate = '1Gbit'\nkey = '{key}'\n"
    )
}

/// Leaves the intent of a `revoke` that began where the folder's last command did, and never reached the log.
fn leave_unsent_revoke(work: &Workdir, console: &str, mark: u64) {
    let last = changes(work).pop().unwrap();
    let (start, _) = last.to_str().unwrap().rsplit_once('-').unwrap();
    let ban = format!(r#"{{"facts":[{{"ban":[{{"console":"{console}"}},{{"mark":{mark}}}]}}]}}"#);
    fs::write(format!("{start}-{mark:016x}.intent"), ban).unwrap();
}

fn own_key(work: &Workdir) -> String {
    let keys = work.run("token-key list --fleet fleet");
    keys.lines().find(|line| line.contains("(token.key)")).unwrap()[..16].into()
}

#[test]
fn the_newest_bans_of_every_admin_stand_and_advice_is_repeated_until_it_is_followed() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revoke --fleet fleet thief typo");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.publish("recalled", 1000);
    work.run("withdraw --fleet ana recalled");
    work.run("unrevoke --fleet ana thief typo");
    work.run("revoke --fleet fleet thief");
    work.run("token-key rotate --fleet fleet");
    let stolen = own_key(&work);
    work.run(&format!("token-key remove --fleet ana {stolen}"));

    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
    work.refuse("status --fleet fleet", "it has lost changes");
    let told = work.run("restore --fleet ana");
    assert!(told.contains("Withdrew recalled again") && !told.contains("To do"), "{told}");
    let told = work.run("restore --fleet fleet");
    assert!(!told.contains("thief") && !told.contains("publish"), "{told}");
    work.refuse("publish --fleet fleet recalled --name recalled", "was withdrawn");
    for _ in 0..2 {
        let told = work.run("restore --fleet fleet --resume");
        assert_eq!(told, "To do: unrevoke typo\nThe fleet serves consoles\n");
    }
    work.run("unrevoke --fleet fleet typo");
    assert!(work.run("restore --fleet ana").starts_with("Every change"));

    work.run("revoke --fleet ana cheat");
    work.run("certificate revoke --fleet fleet admin-ana");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    let told = work.run("restore --fleet fleet");
    assert!(told.contains("Withdrew recalled again"), "{told}");
    assert_eq!(work.run("revocations --fleet fleet"), "cheat\nthief\n");
    assert!(!work.run("token-key list --fleet fleet").contains(&stolen));
    work.refuse("restore --fleet ana", "restore --record");
    let told = work.run("restore --fleet fleet --record ana --resume");
    assert!(!told.contains("unrevoke") && told.contains("Revoked 1 console"), "{told}");
}

#[test]
fn a_key_in_rotation_can_be_added_again_from_the_advice_alone() {
    let (work, up) = Workdir::with_fleet();
    fs::write(work.path("old.token"), work.run("token --fleet fleet den")).unwrap();
    let old = own_key(&work);
    work.run("token-key rotate --fleet fleet");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    let told = work.run("restore --fleet fleet --resume");
    let advice = told.split_once(&format!("To do: add the token key {old} with ")).unwrap().1;
    work.run(&format!("token-key remove --fleet fleet {old}"));
    assert!(work.run("restore --fleet fleet").starts_with("Every change"));
    let (options, jwk) = advice.lines().next().unwrap().split_once(". It is ").unwrap();
    fs::write(work.path("old.jwk"), jwk).unwrap();
    work.run(&format!("token-key add --fleet fleet old.jwk {options}"));
    work.run("token-key verify --fleet fleet old.token");
    work.run("revoke --fleet fleet den");
    work.refuse("token-key verify --fleet fleet old.token", "den is revoked");
}

#[test]
fn a_dropped_relay_stays_out_and_a_lost_title_keeps_its_blocks_under_another_map() {
    let (work, up) = Workdir::with_fleet();
    let set = |lines: &str, relays: &str| {
        fs::write(work.path("map"), format!("{lines}\n{LINKS}{relays}")).unwrap();
        work.run("network set --fleet fleet map");
    };
    set("slowest_line = '100Mbit'\nfastest_line = '100Mbit'", &relay());
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    set("slowest_line = '1Mbit'\nfastest_line = '30Mbit'", "");
    work.publish("patch", 20_000_000);
    let listing = || {
        let record = fs::read_to_string(changes(&work).pop().unwrap()).unwrap();
        serde_json::from_str::<serde_json::Value>(&record).unwrap()["facts"][0]["lift"]["lift"]
            .take()
    };
    let before = listing();
    assert!(before["publish"][2].is_u64(), "{before}");

    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data; cp -a $backup $data");
    assert!(work.run("restore --fleet fleet --resume").contains("To do: set the network map"));
    assert!(!work.run("network show --fleet fleet").contains("stolen"));
    work.run("publish --fleet fleet patch --name patch");
    assert_eq!(listing(), before);
}

#[test]
fn the_bans_in_a_record_of_0_3_come_back_whatever_the_order_of_its_files() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.write("patch", 1000);
    let listed = |name: &str, time: &str| {
        format!(r#"{{"listed":{{"name":"{name}","object":"{object}","release_at":{time}}}}}"#)
    };
    let record = [
        r#"{"revoked":["thief"]}"#.into(),
        r#"{"unrevoked":["thief"]}"#.into(),
        listed("early", "32472144000"),
        listed("early", "1"),
        listed("gone", "null"),
        r#"{"withdrawn":"gone"}"#.into(),
        r#"{"withdrawn":"recalled"}"#.into(),
        listed("recalled", "null"),
        r#""network_set""#.into(),
    ];
    fs::create_dir_all(work.path("fleet/changes")).unwrap();
    for (number, change) in (1..).zip(record) {
        let name = format!("fleet/changes/20260101T00000{number}.000000Z-{number:016x}.json");
        fs::write(work.path(&name), change).unwrap();
    }
    let told = work.run("restore --fleet fleet --resume");
    let advice = Vec::from_iter(told.lines().filter(|line| line.starts_with("To ")));
    let expected = [
        ("To do", "set the network map"),
        ("To check", "publish recalled"),
        ("To do", "publish early"),
        ("To check", "reschedule early, which was released"),
        ("To check", "unrevoke thief"),
    ];
    assert_eq!(advice.len(), expected.len(), "{told}");
    for (line, (start, step)) in advice.iter().zip(expected) {
        assert!(line.starts_with(start) && line.contains(step), "{told}");
    }
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
    work.run("publish --fleet fleet patch --name early");
    work.refuse("get --fleet fleet early -o no", "not released");
}

#[test]
fn an_interrupted_command_can_be_run_again_and_undoes_no_newer_one() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let old = own_key(&work);
    work.run("token-key rotate --fleet fleet");
    work.run("revoke --fleet fleet typo");
    for command in ["unrevoke --fleet fleet typo", &format!("token-key remove --fleet fleet {old}")]
    {
        interrupt(&work, command);
        assert!(warns_of_interruption(&work) && warns_of_interruption(&work));
        work.run(command);
        assert!(!warns_of_interruption(&work));
    }

    work.publish("patch", 1000);
    interrupt(&work, "withdraw --fleet fleet patch");
    // And one that never reached the log.
    let intent = changes(&work).pop().unwrap();
    let (start, _) = intent.to_str().unwrap().rsplit_once('-').unwrap();
    let ban = r#"{"facts":[{"ban":[{"title":"patch"},{"mark":7}]}]}"#;
    fs::write(format!("{start}-{:016x}.intent", 7), ban).unwrap();
    // And two that had heard nothing from the fleet.
    let key = own_key(&work);
    for (mark, subject) in
        [(8, r#""console":"typo""#.into()), (9, format!(r#""token_key":"{key}""#))]
    {
        let ban = format!(r#"{{"facts":[{{"ban":[{{{subject}}},{{"mark":{mark}}}]}}]}}"#);
        fs::write(work.path(&format!("fleet/changes/20260101T000000Z-{mark:016x}.intent")), ban)
            .unwrap();
    }
    work.run("publish --fleet ana patch --name patch");
    let told = work.run("restore --fleet fleet");
    for cause in ["for the title patch", "for the console typo", "the only token key"] {
        assert!(told.contains(cause), "{told}");
    }
    assert_eq!(work.run("revocations --fleet fleet"), "");
    assert!(!warns_of_interruption(&work));
    work.run("get --fleet fleet patch -o copy");
}

#[test]
fn a_named_admin_sends_nothing_to_an_edge_that_the_owner_has_revoked() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("certificate revoke --fleet fleet edge-0");
    work.write("secret", 1000);
    work.run("publish --fleet ana secret --name secret --release-in 48h");
    assert!(!work.path("ana/revoked.crl").exists(), "a read-only folder could not publish");
    assert_eq!(work.tool("find", &["fleet/edge-0/data/objects", "-name", "data"]), "");
}

#[test]
fn an_admins_folder_of_another_fleet_is_refused() {
    let work = Workdir::new();
    for fleet in ["old", "new"] {
        work.run(&format!("init --dir {fleet} --backbone 1Gbit --interface lo 127.0.0.2"));
    }
    work.run("certificate issue-admin --fleet old ana --dir ana");
    work.refuse("certificate issue-admin --fleet new ana --dir ana", "in this fleet");
    work.refuse("restore --fleet new --record ana", "another fleet's folder");
}

#[test]
fn a_revoked_certificate_supersedes_no_other() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let issued = work.run("certificate issue-admin --fleet fleet ana --dir mislaid");
    let serial = issued.split([' ', ',']).nth(4).unwrap();
    work.run(&format!("certificate revoke --fleet fleet {serial}"));
    work.run("certificate revoke --fleet fleet --superseded");
    work.run("list --fleet ana");
}

#[test]
fn an_edge_that_was_removed_after_the_backup_is_removed_again() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("remove-edge --fleet ana 2");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data; cp -a $backup $data");
    let told = work.run("restore --fleet fleet --record ana --resume");
    assert!(told.contains("Removed edge 2 again"), "{told}");
    work.run("remove-edge --fleet fleet 2");
    assert_eq!(work.status()["voters"], serde_json::json!([0, 1]));
    assert_eq!(work.status()["edges"].as_array().unwrap().len(), 2);
}

#[test]
fn the_record_of_a_revocation_leaves_out_a_console_that_was_let_back_in_meanwhile() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    interrupt(&work, "revoke --fleet fleet thief typo");
    work.run("unrevoke --fleet ana typo");
    let told = work.run("restore --fleet fleet");
    assert!(told.contains("given up for the console typo") && !told.contains("thief"), "{told}");
    let confirmed = fs::read_to_string(changes(&work).pop().unwrap()).unwrap();
    assert!(confirmed.contains("thief") && !confirmed.contains("typo"), "{confirmed}");
}

#[test]
fn in_a_held_fleet_an_interrupted_ban_gives_way_only_to_a_lift_that_is_known_to_be_later() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revoke --fleet ana kept lost thief cheat");
    work.run("unrevoke --fleet ana thief");
    work.publish("first", 1000);
    leave_unsent_revoke(&work, "kept", 1);
    leave_unsent_revoke(&work, "lost", 2);
    leave_unsent_revoke(&work, "thief", 3);
    work.run("unrevoke --fleet ana kept");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("unrevoke --fleet ana lost cheat");
    work.publish("second", 1000);
    leave_unsent_revoke(&work, "cheat", 4);

    let _up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
    let told = work.run("restore --fleet fleet --record ana --resume");
    assert_eq!(work.run("revocations --fleet fleet"), "cheat\nlost\nthief\n");
    let advice = Vec::from_iter(told.lines().filter(|line| line.contains("unrevoke")));
    assert!(matches!(advice[..], [line] if line.ends_with("It was to unrevoke lost")), "{told}");
}

#[test]
fn a_lost_map_of_0_3_takes_every_relay_out() {
    let (work, _up) = Workdir::with_fleet();
    fs::write(work.path("map"), format!("{LINKS}{}", relay())).unwrap();
    work.run("network set --fleet fleet map");
    let name = format!("fleet/changes/20260101T000000.000000Z-{:016x}.json", 1);
    fs::write(work.path(&name), r#""network_set""#).unwrap();
    let told = work.run("restore --fleet fleet --resume");
    assert!(!work.run("network show --fleet fleet").contains("stolen"));
    assert!(told.contains("Took every relay") && told.contains("To do: set the network"), "{told}");
    work.run("network set --fleet fleet map");
    assert!(work.run("restore --fleet fleet").starts_with("Every change"));
    assert!(work.run("network show --fleet fleet").contains("stolen"));
}

#[test]
fn an_interrupted_map_that_dropped_a_relay_can_be_set_again() {
    let (work, _up) = Workdir::with_fleet();
    fs::write(work.path("map"), format!("{LINKS}{}", relay())).unwrap();
    work.run("network set --fleet fleet map");
    fs::write(work.path("map"), LINKS).unwrap();
    interrupt(&work, "network set --fleet fleet map");
    assert!(warns_of_interruption(&work));
    work.run("network set --fleet fleet map");
    assert!(!warns_of_interruption(&work));
}

#[test]
fn a_lost_key_of_two_issuers_gets_its_old_names_in_either_order() {
    let (work, up) = Workdir::with_fleet();
    work.tool("openssl", &["genpkey", "-algorithm", "ed25519", "-out", "login.key"]);
    work.tool("openssl", &["pkey", "-in", "login.key", "-pubout", "-out", "login.pub"]);
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let add = |admin: &str, issuer: &str| {
        let told = work.run(&format!(
            "token-key add --fleet {admin} login.pub --platform {issuer} --issuer {issuer}"
        ));
        told.split_whitespace().next_back().unwrap().to_owned()
    };
    let [red, blue] = ["red", "blue"].map(|issuer| add("fleet", issuer));
    work.run(&format!("token-key remove --fleet ana {}", add("ana", "green")));

    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    assert_eq!(["blue", "red"].map(|issuer| add("fleet", issuer)), [blue, red.clone()]);
    assert!(!work.run("restore --fleet fleet").contains("add the token key"));

    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    // A lost removal also finds a key that has come back under another name.
    assert_eq!(add("fleet", "green"), red);
    work.refuse("status --fleet fleet", "it has lost changes");
    work.run("restore --fleet ana");
    assert!(!work.run("token-key list --fleet fleet").contains("green"));
}

#[test]
fn a_lift_cancels_no_ban_of_0_3_that_the_fleet_had_not_been_shown() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let object = work.write("patch", 1000);
    for (mark, admin, time) in [(1, "fleet", 1), (2, "ana", 32_472_144_000u64)] {
        let name = format!("{admin}/changes/20260101T000000.000000Z-{mark:016x}.json");
        let listed =
            format!(r#"{{"listed":{{"name":"patch","object":"{object}","release_at":{time}}}}}"#);
        fs::write(work.path(&name), listed).unwrap();
    }
    work.run("publish --fleet fleet patch --name patch --release-in 0s");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record ana --resume");
    work.run("publish --fleet fleet patch --name patch");
    work.refuse("get --fleet fleet patch -o no", "not released");
}

#[test]
fn the_bans_of_a_folder_that_was_replaced_outlast_its_certificate() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir mislaid");
    work.publish("recalled", 1000);
    work.run("withdraw --fleet mislaid recalled");
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("certificate revoke --fleet fleet --superseded");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    let told = work.run("restore --fleet fleet --record ana");
    assert!(told.contains("Withdrew recalled again"), "{told}");
}

#[test]
fn a_takeover_keeps_out_a_relay_that_the_log_never_saw_dropped() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup-before");
    fs::write(work.path("map"), format!("{LINKS}{}", relay())).unwrap();
    work.run("network set --fleet ana map");
    work.tool("openssl", &["genpkey", "-algorithm", "ed25519", "-out", "red.key"]);
    work.tool("openssl", &["pkey", "-in", "red.key", "-pubout", "-out", "red.pub"]);
    work.run("token-key add --fleet ana red.pub --platform stolen");
    // Like a log of 0.3 in which ana has dropped the relay and narrowed the key, this one has no ban of either.
    let up = while_stopped(&work, up, &[0, 1, 2], "mv $data $backup; mv $backup-before $data");
    work.run("restore --fleet fleet --resume --without admin-ana");
    work.run("token-key add --fleet fleet red.pub --platform red --title-prefix red-");
    work.run("certificate revoke --fleet fleet admin-ana");
    let _up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
    assert!(work.run("restore --fleet fleet --resume").contains("To do: set the network map"));
    assert!(!work.run("network show --fleet fleet").contains("stolen"));
    assert!(!work.run("token-key list --fleet fleet").contains("stolen"));
}

#[test]
fn a_takeover_keeps_out_a_relay_that_was_narrowed_and_a_key_that_was_removed_with_no_trace() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    fs::write(work.path("map"), format!("{LINKS}{}", relay())).unwrap();
    work.run("network set --fleet ana map");
    let old_key = own_key(&work);
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    // Like a log of 0.2 in which the key was removed, a new one has never noted an edit of it.
    work.run("token-key rotate --fleet fleet");
    fs::remove_dir_all(work.path("fleet/changes")).unwrap();
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data/../witness $data");
    fs::write(work.path("map"), format!("{LINKS}{}title_prefix = 'red-'", relay())).unwrap();
    work.run("network set --fleet fleet map");
    work.run("certificate revoke --fleet fleet admin-ana");
    let _up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
    work.run("restore --fleet fleet --resume");
    assert!(!work.run("network show --fleet fleet").contains("stolen"));
    assert!(!work.run("token-key list --fleet fleet").contains(&old_key));
}

/// An open bug. The log forgets a ban that is lifted, so a takeover can't name it.
#[test]
fn a_withdrawal_that_a_revoked_admin_lifted_is_still_made_again_with_no_advice() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.publish("patch", 1000);
    let up = while_stopped(&work, up, &[0, 1, 2], "cp -a $data $backup");
    work.run("withdraw --fleet fleet patch");
    work.run("publish --fleet ana patch --name patch");
    work.run("certificate revoke --fleet fleet admin-ana");
    let _up = while_stopped(&work, up, &[0, 1, 2], "cp -a $backup/. $data");
    let told = work.run("restore --fleet fleet --resume");
    assert!(told.contains("Withdrew patch again") && !told.contains("publish patch"), "{told}");
    assert!(work.run("restore --fleet fleet --record ana").contains("To do: publish patch"));
}

#[test]
fn an_intent_is_synced_before_it_has_its_name_and_so_is_its_removal() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    work.run("withdraw --fleet fleet patch");
    let mut traced = Command::new("strace");
    traced.args(["-fy", "-o", "calls", "-e", "trace=fsync,/^(rename|unlink)"]);
    traced.arg(env!("CARGO_BIN_EXE_tidecast")).current_dir(work.path(""));
    let mut refused =
        work.spawn(traced.args("reschedule --fleet fleet patch --release-in 1h".split(' ')));
    assert!(!refused.end().success() && refused.printed().contains("withdrawn"));
    let log = fs::read_to_string(work.path("calls")).unwrap();
    let mut calls = log.lines();
    for (call, file) in [
        ("fsync", ".draft>"),
        ("rename", ".intent\""),
        ("fsync", "changes>"),
        ("unlink", ".intent\""),
        ("fsync", "changes>"),
    ] {
        assert!(calls.any(|line| line.contains(call) && line.contains(file)), "{call}: {log}");
    }
}

#[test]
fn a_takeover_keeps_the_names_of_lost_titles_whether_or_not_they_were_withdrawn() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.write("first", 1000);
    work.write("second", 2000);
    let names = ["patch", "recalled-later", "wanted"];
    let all_are_bound = || {
        for name in names {
            let publish = format!("publish --fleet fleet second --name {name}");
            work.refuse(&publish, "never changes its bytes");
        }
    };
    for name in names {
        work.run(&format!("publish --fleet ana first --name {name}"));
    }
    work.run("withdraw --fleet ana patch");
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record ana --resume");
    work.run("withdraw --fleet ana recalled-later");
    all_are_bound();
    work.run("certificate revoke --fleet fleet admin-ana");
    work.run("token-key rotate --fleet fleet");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    let told = work.run("restore --fleet fleet --resume");
    assert_eq!(names.map(|it| told.contains(&format!("publish {it}"))), [false, false, true]);
    all_are_bound();
    work.run("publish --fleet fleet first --name patch");
    work.run("get --fleet fleet patch -o copy");
}

#[test]
fn an_interrupted_publish_that_was_taken_over_gives_way_to_a_confirmed_one() {
    let (work, up) = Workdir::with_fleet();
    for (admin, name, length) in [("ana", "stand-in", 1000), ("bob", "patch", 2000)] {
        work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {admin}"));
        work.write(name, length);
        work.run(&format!("publish --fleet {admin} {name} --name {name}"));
    }
    // As if ana had asked for the same name, and had been killed before she was refused.
    for file in Vec::from_iter(fs::read_dir(work.path("ana/changes")).unwrap()) {
        let path = file.unwrap().path();
        let text = fs::read_to_string(&path).unwrap();
        if text.contains("stand-in") {
            fs::write(path.with_extension("intent"), text.replace("stand-in", "patch")).unwrap();
            fs::remove_file(path).unwrap();
        }
    }
    let up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    let told = work.run("restore --fleet fleet --record ana --resume --without admin-bob");
    assert!(told.contains("To do: publish patch"), "{told}");
    work.run("certificate revoke --fleet fleet admin-ana");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    work.run("restore --fleet fleet --record bob --resume");
    work.refuse("publish --fleet fleet stand-in --name patch", "never changes its bytes");
    work.run("publish --fleet fleet patch --name patch");
}

/// An open bug. The log does not know when a relay was added, so a new one looks like one that 0.3 dropped.
#[test]
fn a_lost_takeover_still_drops_a_relay_that_was_added_after_the_loss() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("certificate issue-admin --fleet fleet bob --dir bob");
    work.run("certificate revoke --fleet fleet admin-ana");
    let _up = while_stopped(&work, up, &[0, 1, 2], "rm -r $data");
    fs::write(work.path("map"), format!("{LINKS}{}", relay())).unwrap();
    work.run("network set --fleet bob map");
    let has_relay = || work.run("network show --fleet bob").contains("stolen");
    assert!(has_relay());
    let told = work.run("restore --fleet fleet");
    assert!(told.contains("Took the relay") && told.contains("set the network map"), "{told}");
    assert!(!has_relay());
}

#[test]
fn an_edge_whose_removal_0_3_did_not_record_is_listed_for_removal() {
    let (work, up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let mut up = while_stopped(&work, up, &[0, 1], "cp -a $data $backup");
    work.run("remove-edge --fleet fleet 2");
    fs::remove_dir_all(work.path("fleet/changes")).unwrap();
    assert!(up.stop(Signal::INT).success());
    for id in 0..2 {
        work.tool("cp", &["-a", &format!("backup-{id}/."), &format!("fleet/edge-{id}/data")]);
    }
    let mut up = work.start("up --dir fleet");
    up.wait_to_print("Still waiting");
    work.run("continue-without --fleet fleet 2");
    up.wait_to_print("The fleet is up");
    for admin in ["fleet", "ana"] {
        assert!(work.run(&format!("restore --fleet {admin}")).contains("To do: remove-edge 2"));
    }
    work.run("remove-edge --fleet fleet 2");
    assert!(!work.run("restore --fleet fleet").contains("To do"));
}

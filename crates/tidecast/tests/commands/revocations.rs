use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Signal, kill_process};
use tidecast_trust::EdgeConfig;

use crate::harness::{Running, Workdir, wait_for};

#[test]
fn a_list_is_revoked_from_a_file_and_listed_and_undone() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 1000);
    // More than one call can carry, and more than one page of the listing.
    let consoles: Vec<_> = (0..110_000).map(|number| format!("console-{number:06}")).collect();
    fs::write(work.path("list"), format!("\u{feff}{}\r\n", consoles.join("\r\n"))).unwrap();
    assert!(work.run("revoke --fleet fleet --file list").starts_with("Revoked 110000 consoles"));
    assert!(work.run("revocations --fleet fleet").lines().eq(&consoles));
    let get = |console: &str| format!("get --fleet fleet patch -o copy --console {console}");
    work.refuse(&get("console-000000"), "revoked");

    work.refuse("unrevoke --fleet fleet consle-000000", "\"consle-000000\" is not revoked");
    work.run("unrevoke --fleet fleet console-000000");
    let _up = work.restart(up);
    work.run(&get("console-000000"));
    assert_eq!(work.hash("copy"), object);
    work.refuse(&get("console-109999"), "revoked");

    work.run("revoke --fleet fleet console-000000");
    work.refuse(&get("console-000000"), "revoked");
    assert_eq!(work.run("unrevoke --fleet fleet --file list"), "Let 110000 consoles back in\n");
    assert_eq!(work.run("revocations --fleet fleet --json"), "[]\n");
}

#[test]
fn revoke_has_nothing_left_to_ask_the_fleet_once_its_lockout_has_begun() {
    let (work, _up) = Workdir::with_fleet();
    work.run("status --fleet fleet --wait 60s");
    let before = work.hash("fleet/history");
    let mut revoke = work.command("revoke --fleet fleet thief");
    let mut revoke = revoke.stdout(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(revoke.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    revoke.kill().and_then(|()| revoke.wait()).unwrap();
    assert!(said.starts_with("Revoked thief"), "{said}");
    assert_ne!(work.hash("fleet/history"), before);
}

#[test]
fn a_long_list_that_is_killed_has_said_to_run_it_again_which_finishes_it() {
    let (work, _up) = Workdir::with_fleet();
    let consoles: Vec<_> = (0..300_000).map(|number| format!("console-{number:06}")).collect();
    fs::write(work.path("list"), consoles.join("\n")).unwrap();
    let history = || fs::metadata(work.path("fleet/edge-0/data/history")).unwrap().len();
    let revoked = || work.run("revocations --fleet fleet").lines().count();
    for (verb, left) in [("revoke", consoles.len()), ("unrevoke", 0)] {
        let (command, before) = (format!("{verb} --fleet fleet --file list"), history());
        let mut killed = work.start(&command);
        wait_for("a part of the list", || history() > before + 100_000);
        killed.stop(Signal::KILL);
        assert!(killed.printed().contains("run it again"), "{}", killed.printed());
        // On a busy machine, the kill may have come too late.
        if revoked() != left {
            work.run(&command);
        }
        assert_eq!(revoked(), left);
    }
}

#[test]
fn commands_do_their_work_when_their_remarks_go_to_a_full_disk() {
    let (work, _up) = Workdir::with_fleet();
    work.write("patch", 1000);
    for command in ["publish --fleet fleet patch --name patch", "revoke --fleet fleet thief"] {
        let full = fs::File::create("/dev/full").unwrap();
        assert!(work.command(command).stderr(full).output().unwrap().status.success(), "{command}");
    }
    assert_eq!(work.run("revocations --fleet fleet"), "thief\n");
}

#[test]
fn a_list_that_would_abort_any_edge_under_its_limit_on_memory_is_refused() {
    let (work, up) = Workdir::with_fleet();
    kill_process(up.children()[3], Signal::KILL).unwrap();
    let mut limited = start_in_least_memory(&work);
    limited.wait_to_print("ready, with every title");

    let list = String::from_iter((0..100_000).map(|number| format!("console-{number:06}\n")));
    fs::write(work.path("list"), list).unwrap();
    work.refuse("revoke --fleet fleet --file list", "the limit on edge 2's memory");
    work.run("revoke --fleet fleet thief");
    assert!(limited.is_running());
}

#[test]
fn an_edge_whose_limit_is_too_low_for_the_list_says_so_whether_it_has_the_list_or_learns_it() {
    let (work, up) = Workdir::with_fleet();
    kill_process(up.children()[3], Signal::KILL).unwrap();
    let list = String::from_iter((0..100_000).map(|number| format!("console-{number:06}\n")));
    fs::write(work.path("list"), list).unwrap();
    work.run("revoke --fleet fleet --file list");
    for has_list in [false, true] {
        let mut limited = start_in_least_memory(&work);
        let (status, printed) = (limited.end(), limited.printed());
        assert_eq!(status.code(), Some(1), "{printed}");
        assert!(printed.contains("leaves room for 20000 revoked consoles"), "{printed}");
        assert_eq!(printed.contains("draining"), !has_list, "{printed}");

        let mut unlimited = work.start("edge --config fleet/edge-2/edge.toml");
        unlimited.wait_to_print("ready, with every title");
        unlimited.stop(Signal::TERM);
    }
}

fn start_in_least_memory(work: &Workdir) -> Running {
    let config = "fleet/edge-2/edge.toml";
    let least = tidecast_edge::memory::least(EdgeConfig::load(work.path(config)).unwrap().threads);
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--as={least}")).arg(env!("CARGO_BIN_EXE_tidecast"));
    work.spawn(limited.args(["edge", "--config", config]).current_dir(work.path("")))
}

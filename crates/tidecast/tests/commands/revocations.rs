use std::fs;

use rustix::process::Signal;

use crate::edges::start_edge;
use crate::harness::Workdir;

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
fn an_edge_that_missed_an_undo_does_not_void_the_next_revocation() {
    let (work, mut up) = Workdir::with_fleet();
    work.run("revoke --fleet fleet cheat");
    work.run("drain --fleet fleet 2");
    work.run("unrevoke --fleet fleet cheat");
    up.stop(Signal::INT);
    let _stale = start_edge(&work, 2);
    work.health(2);
    let mut revoke = work.start("revoke --fleet fleet cheat");
    // Time for that edge to answer alone.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let _others = [0, 1].map(|edge| start_edge(&work, edge));
    revoke.succeed();
    assert_eq!(work.run("revocations --fleet fleet"), "cheat\n");
}

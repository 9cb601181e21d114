//! All that a player does, by a mirror alone.

use std::fs;

use tidecast_builds::Error;
use tidecast_console::{self as console, Event, Refusal, Wait};

use super::*;
use crate::builds::{assert_holds, assert_installed, bases, builds_in, damage};

#[test]
fn a_branch_is_installed_patched_repaired_and_rolled_back() {
    with_nginx(|work| {
        export(work, 1, "--hold");
        work.run("branch set --export x live game-1");
        let get = get(work, "live", "");
        work.run(&get);
        assert_installed(work, 1);
        assert!((12_000_000..13_000_000).contains(&sent(work)));

        let second = export(work, 2, "--hold");
        assert_eq!([bases(&second), builds_in(&second["rollbacks"])], [["game-1"]; 2]);
        work.refuse(&get.replace("live", "game-2"), "no title has this name");
        work.run("branch set --export x live game-2");
        assert!(work.run(&format!("{get} --dry-run")).contains("patch"));
        assert_installed(work, 1);
        work.run(&get);
        assert_installed(work, 2);
        assert!(sent(work) < 100_000);

        damage(work, "game/main.pak");
        work.run(&get);
        assert_eq!(work.hash("game/main.pak"), work.hash("v2/main.pak"));
        fs::remove_file(work.path("game/main.pak.yours-1")).unwrap();
        assert!(sent(work) < 9_000_000);

        work.run("withdraw --export x game-2");
        work.refuse(&get, "withdrawn");
        assert_eq!(work.run("branch back --export x live"), "live is game-1\n");
        work.run(&get);
        assert_installed(work, 1);
        assert!(sent(work) < 100_000);
    });
}

#[test]
fn a_preload_comes_early_and_its_release_brings_only_the_key() {
    with_nginx(|work| {
        export(work, 1, "");
        work.run("branch set --export x live game-1");
        let get = get(work, "live", "");
        work.run(&get);
        fs::create_dir(work.path("v2")).unwrap();
        work.write("v2/new.pak", 3_000_000);
        export(work, 2, "--preload");
        work.run("branch set --export x live game-2 --release-in 1h");
        requests(work);
        work.run(&format!("{get} --preload"));
        assert!((3_000_000..4_000_000).contains(&sent(work)));
        work.refuse(&get.replace("live", "game-2"), "no title has this name");
        work.tool("diff", &["-r", "-x", ".tidecast", "v1", "game"]);

        work.run("branch set --export x live game-2");
        work.run(&get);
        assert_installed(work, 2);
        assert!(sent(work) < 20_000);
    });
}

#[test]
fn a_build_is_named_only_by_a_pin_a_key_or_trust_and_plain_http_needs_the_pin() {
    with_nginx(|work| {
        let [first, second] =
            [1, 2].map(|it| export(work, it, "")["build"].as_str().unwrap().to_owned());
        let (secure, key) =
            (format!("get game-1 -o game --mirror {URL} --ca-file ca.pem"), key(work));
        let plain = "get game-1 -o game --mirror http://127.0.0.1";
        work.refuse(&secure, "--expect-hash, --mirror-key or --trust-mirror");
        for trust in [String::new(), "--trust-mirror".into(), format!("--mirror-key {key}")] {
            work.refuse(&format!("{plain} {trust}"), "needs the build's hash");
        }
        assert_eq!(requests(work), [""; 0]);
        work.refuse(&format!("{plain} --expect-hash {second}"), "was expected");
        work.refuse(&format!("{secure} --mirror-key {first}"), "not signed by the key");
        assert!(!work.path("game").exists());

        work.run(&format!("{plain} --expect-hash {first}"));
        assert_installed(work, 1);
        work.run(&format!("{} --trust-mirror", secure.replace("game-1", "game-2")));
        assert_installed(work, 2);
        work.run(&format!("{secure} --mirror-key {first} --mirror-key {key}"));
        assert_installed(work, 1);
    });
}

#[test]
fn an_install_keeps_to_its_cap_pauses_and_resumes_where_it_was_cancelled() {
    with_nginx(|work| {
        export_big(work, 40_000_000);
        let mirror = mirror(work, "");
        let install = install_from(&mirror, "big");
        install.control().set_cap(Some(160_000_000));
        let began = std::time::Instant::now();
        let (control, running) = start(work, install, |_| {});
        wait_for_bytes(&control, 20_000_000);
        control.pause();
        let progress = control.progress();
        assert!(progress.fraction > 0.0 && progress.fraction < 1.0);
        let allowed = 20e6 * (began.elapsed().as_secs_f64() + 0.5);
        assert!((progress.download.mirror_bytes as f64) < allowed);
        control.cancel();
        assert!(matches!(running.join().unwrap(), Err(Error::Download(console::Error::Cancelled))));
        let first = control.progress().download.mirror_bytes;

        let installed = install_from(&mirror, "big").run(work.path("game"), &mut |_| {}).unwrap();
        assert_holds(work, "big");
        let second = installed.download.mirror_bytes;
        assert!(first >= 19_000_000 && first + second < 42_000_000, "{first} and {second}");
    });
}

#[test]
fn under_a_cap_the_server_is_asked_for_a_second_of_bytes_at_a_time() {
    with_nginx(|work| {
        export_big(work, 20_000_000);
        let (install, began) = (install_from(&mirror(work, ""), "big"), std::time::Instant::now());
        install.control().set_cap(Some(1_600_000));
        let (control, running) = start(work, install, |_| {});
        wait_for_bytes(&control, 600_000);
        control.cancel();
        running.join().unwrap().unwrap_err();
        let allowed = 200_000.0 * (began.elapsed().as_secs_f64() + 1.3);
        assert!((400_000..allowed as u64).contains(&sent(work)));
    });
}

#[test]
fn a_withdrawal_ends_an_install_that_is_running() {
    with_nginx(|work| {
        export_big(work, 20_000_000);
        let install = install_from(&mirror(work, ""), "big");
        install.control().set_cap(Some(8_000_000));
        let (control, running) = start(work, install, |_| {});
        wait_for_bytes(&control, 1_000_000);
        work.run("withdraw --export x big");
        control.set_cap(None);
        let ended = running.join().unwrap();
        assert!(matches!(ended, Err(Error::Download(console::Error::Refused(Refusal::Withdrawn)))));
    });
}

#[test]
fn two_installs_take_turns_under_their_lines_cap() {
    with_nginx(|work| {
        export_big(work, 10_000_000);
        let (mirror, line, began) = (mirror(work, ""), Line::new(), std::time::Instant::now());
        line.set_cap(Some(80_000_000));
        let has_waited = thread::scope(|scope| {
            let run = |folder| {
                let (install, folder) =
                    (install_from(&mirror, "big").on_line(&line), work.path(folder));
                scope.spawn(move || {
                    let mut has_waited = false;
                    let note =
                        &mut |event| has_waited |= matches!(event, Event::Waiting(Wait::Turn));
                    install.run(folder, note).unwrap();
                    has_waited
                })
            };
            ["game", "other"].map(run).map(|running| running.join().unwrap())
        });
        assert!(has_waited.contains(&true) && began.elapsed().as_secs_f64() > 1.5);
        assert_holds(work, "big");
    });
}

#[test]
fn a_pinned_install_takes_no_product_that_nobody_has_vouched_for() {
    with_nginx(|work| {
        let pin = export(work, 1, "--product hawk")["build"].as_str().unwrap().to_owned();
        work.run(&format!("get game-1 -o game --mirror http://127.0.0.1 --expect-hash {pin}"));
        // The mirror may have lied, so the real game of that product must not take the folder.
        export(work, 2, "--product hawk --no-patches");
        work.refuse(&get(work, "game-2", ""), "--replace");
        assert_installed(work, 1);
        work.run(&get(work, "game-1", ""));
        work.run(&get(work, "game-2", ""));
        assert_installed(work, 2);
    });
}

//! What an install tells a player, and what it does when the fleet or a token lets it down.

use std::time::Duration;
use std::{fs, thread};

use tidecast_console::{Event, Options, Refusal, Wait};
use tidecast_testing::{system, unmount, with_private_mounts};

use crate::branches::wait_until_live;
use crate::builds::{assert_holds, assert_installed, install_of, publish, publish_small};
use crate::harness::{Workdir, wait_for};
use crate::library::options_of;

#[test]
fn get_names_the_files_that_it_keeps_and_replaces_another_game_only_on_request() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "kestrel-1", "");
    publish_small(&work, "hawk-1", "--product hawk");
    work.run("get --fleet fleet kestrel-1 -o game");
    work.refuse(
        "get --fleet fleet hawk-1 -o game",
        "\"kestrel-1\" of the product game, which is no",
    );
    work.run("get --fleet fleet hawk-1 -o game --replace");
    assert_holds(&work, "small");
    fs::write(work.path("game/main.pak"), "a mod").unwrap();
    let mut repair = work.start("get --fleet fleet hawk-1 -o game");
    repair.succeed();
    assert!(repair.printed().contains("kept as \"main.pak.yours-1\""), "{}", repair.printed());
}

#[test]
fn a_folder_takes_only_an_outline_of_its_hash_list_and_none_without_channels() {
    let (work, _up) = Workdir::with_fleet();
    fs::create_dir(work.path("long")).unwrap();
    work.write("long/main.pak", 51_000_000);
    work.run("publish --fleet fleet long --name long");
    for multicast in [true, false] {
        let install = install_of(Options { multicast, ..options_of(&work, "long") });
        let download = install.run(work.path("game"), &mut |_| {}).unwrap().download;
        // The whole list has 195 nodes.
        let nodes = if multicast { 1..40 } else { 0..1 };
        assert!(nodes.contains(&(download.hash_bytes / 32)), "{download:?}");
        assert_holds(&work, "long");
        fs::remove_dir_all(work.path("game")).unwrap();
    }
}

/// Publishes `fix-1` and `fix-2`, which differ only in `code`.
fn publish_a_hotfix(work: &Workdir) {
    fs::create_dir(work.path("fix")).unwrap();
    work.write("fix/main.pak", 3_000_000);
    fs::write(work.path("fix/settings"), "quiet").unwrap();
    for version in ["1", "2"] {
        fs::write(work.path("fix/code"), version).unwrap();
        work.run(&format!("publish --fleet fleet fix --name fix-{version}"));
    }
}

#[test]
fn a_quick_update_is_not_called_verified_and_names_what_it_left() {
    let (work, _up) = Workdir::with_fleet();
    publish_a_hotfix(&work);
    work.run("get --fleet fleet fix-1 -o game");
    fs::write(work.path("game/settings"), "loud!").unwrap();
    for (asked, said, settings) in [
        ("fix-2", ["\"settings\" is not the build's, and was left", "updated in"], "loud!"),
        ("fix-1 --full-check", ["kept as \"settings.yours-1\"", "verified in"], "quiet"),
    ] {
        let mut get = work.start(&format!("get --fleet fleet -o game {asked}"));
        get.succeed();
        assert!(said.iter().all(|it| get.printed().contains(it)), "{}", get.printed());
        assert_eq!(fs::read_to_string(work.path("game/settings")).unwrap(), settings);
    }
}

#[test]
fn a_dry_run_says_what_there_is_to_do_and_does_none_of_it() {
    let (work, _up) = Workdir::with_fleet();
    publish_a_hotfix(&work);
    let ask = |name: &str| work.run(&format!("get --fleet fleet {name} -o game --dry-run"));
    assert!(ask("fix-1").contains("To install it would download about 3.00 MB"));
    assert!(!work.path("game").exists());
    work.run("get --fleet fleet fix-1 -o game");
    let listing = || work.tool("find", &["game", "-printf", "%p %s %T@ %C@\n"]);
    let before = listing();
    assert!(ask("fix-1").contains("up to date"));
    assert!(ask("fix-2").contains("with 1 patch would download about"));
    assert_eq!(listing(), before);
}

#[test]
fn an_installs_one_figure_never_falls_and_it_tells_the_time_left() {
    let (work, _up) = Workdir::with_fleet();
    publish_a_hotfix(&work);
    let install = install_of(options_of(&work, "fix-1"));
    let (control, mut seen) = (install.control(), Vec::new());
    control.set_cap(Some(6_000_000));
    thread::scope(|scope| {
        let run = scope.spawn(|| install.run(work.path("game"), &mut |_| {}).unwrap());
        while !run.is_finished() {
            seen.push(control.progress());
            thread::sleep(Duration::from_millis(5));
        }
    });
    seen.push(control.progress());
    assert!(seen.is_sorted_by_key(|it| it.fraction) && seen.last().unwrap().fraction == 1.0);
    let midway = seen.iter().filter(|it| (0.1..0.9).contains(&it.fraction));
    assert!(midway.filter_map(|it| it.time_left).any(|left| !left.is_zero()));
}

#[test]
fn a_pause_stops_the_work_on_the_disk_until_a_resume_or_a_cancel() {
    let (work, _up) = Workdir::with_fleet();
    publish_a_hotfix(&work);
    work.run("get --fleet fleet fix-1 -o game");
    for is_resumed in [false, true] {
        fs::write(work.path("game/settings"), "loud!").unwrap();
        let install = install_of(options_of(&work, "fix-1"));
        let (control, mut has_paused) = (install.control(), false);
        // It has its index, and needs nothing more to check the folder.
        let events = &mut |event| {
            let has_index = matches!(event, Event::Progress(it) if it.total_bytes > 0 && it.proven_bytes == it.total_bytes);
            if has_index && !std::mem::replace(&mut has_paused, true) {
                control.pause();
            }
        };
        let outcome = thread::scope(|scope| {
            let run = scope.spawn(|| install.run(work.path("game"), events));
            wait_for("the index", || control.progress().build_bytes > 0);
            thread::sleep(Duration::from_secs(2));
            let now = control.progress();
            if is_resumed {
                control.resume()
            } else {
                control.cancel()
            }
            (now.download.total_bytes, now.fraction, run.join().unwrap().is_ok())
        });
        // The repair has not even asked for the full title.
        assert!(outcome.0 < 10_000 && outcome.1 == 0.0 && outcome.2 == is_resumed, "{outcome:?}");
        assert_eq!(work.path("game/settings.yours-1").exists(), is_resumed);
    }
}

#[test]
fn a_mod_in_a_long_pack_is_kept_and_put_back() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "kestrel-1", "");
    let mut pack = b"the studio's".repeat(6 << 20);
    fs::write(work.path("small/long.pak"), &pack).unwrap();
    work.run("publish --fleet fleet small --name kestrel-2");
    work.run("get --fleet fleet kestrel-2 -o game");
    pack[9 << 20..][..5].copy_from_slice(b"a mod");
    fs::write(work.path("game/long.pak"), &pack).unwrap();
    let mut repair = work.start("get --fleet fleet kestrel-2 -o game");
    repair.succeed();
    let printed = repair.printed();
    assert!(printed.contains("kept in \"long.pak.yours-1.pieces\""), "{printed}");
    work.tool("cmp", &["small/long.pak", "game/long.pak"]);
    work.refuse("put-back game main.pak", "is no file of kept pieces");
    work.run("put-back game long.pak.yours-1.pieces");
    assert!(fs::read(work.path("game/long.pak")).unwrap() == pack);
}

#[test]
fn a_patch_that_only_another_fleet_has_is_gone_round() {
    let ((first, _up), (second, _also_up)) = (Workdir::with_fleet(), Workdir::with_fleet());
    publish(&first, 1, "");
    publish(&first, 2, "");
    first.run("get --fleet fleet game-2 -o game");
    second.run(&format!("publish --fleet fleet {} --name game-1", first.path("v1").display()));
    second.run(&format!("get --fleet fleet game-1 -o {}", first.path("game").display()));
    assert_installed(&first, 1);
}

#[test]
fn a_refused_renewal_does_not_cost_the_next_part_its_token() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "");
    work.run("get --fleet fleet game-1 -o game");
    publish_small(&work, "game-2", "");
    publish_small(&work, "game-3", "--from game-2");
    let install = install_of(options_of(&work, "game-3"));
    let (control, other) = (install.control(), work.run("token --fleet fleet den --title other"));
    control.renew_token("503 Service Unavailable");
    control.renew_token(other);
    assert_eq!(install.run(work.path("game"), &mut |_| {}).unwrap().patches, 2);
    assert_holds(&work, "small");
}

#[test]
fn an_install_outwaits_a_token_that_expires_between_its_parts() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "");
    let token = |life: &str| work.run(&format!("token --fleet fleet den --valid-for {life}"));
    let install = install_of(Options { token: token("3s"), ..options_of(&work, "game-1") });
    let (control, mut has_index, mut has_waited) = (install.control(), false, false);
    let events = &mut |event| match event {
        // The next part can't start until this returns.
        Event::Progress(_) if !std::mem::replace(&mut has_index, true) => {
            thread::sleep(Duration::from_secs(5));
        }
        Event::Refused { reason: Some(Refusal::TokenExpired), .. } if !has_index => {
            control.renew_token(token("3s"));
        }
        Event::Waiting(Wait::Token) => {
            has_waited = true;
            control.renew_token(token("1h"));
        }
        _ => {}
    };
    install.run(work.path("game"), events).unwrap();
    assert!(has_waited);
}

#[test]
fn an_install_of_a_branch_does_not_wait_for_a_build_that_was_rolled_back_and_put_off() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "");
    fs::create_dir(work.path("beta")).unwrap();
    work.write("beta/more", 20_000_000);
    work.run("publish --fleet fleet beta --name game-2 --no-patches");
    for build in ["game-1", "game-2"] {
        work.run(&format!("branch set --fleet fleet live {build}"));
    }
    wait_until_live(&work, "game-2");
    let mut get = work.start("get --fleet fleet live -o game --max-rate 1Mbit --wait");
    get.wait_to_print("% of 20");
    work.run("branch back --fleet fleet live");
    work.run("reschedule --fleet fleet game-2 --release-in 10h");
    get.succeed();
    assert_holds(&work, "small");
}

#[test]
fn a_preload_whose_move_is_called_off_leaves_the_folder_to_the_hotfix() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "");
    fs::create_dir(work.path("next")).unwrap();
    work.write("next/more", 20_000_000);
    work.run("publish --fleet fleet next --name game-2 --no-patches --preload");
    work.run("branch set --fleet fleet live game-1");
    work.run("branch set --fleet fleet live game-2 --release-in 10h");
    fs::write(work.path("token"), work.run("token --fleet fleet den --title live")).unwrap();
    let get = "get --profile fleet/console.toml --token-file token live -o game --wait";
    let mut preload = work.start(&format!("{get} --preload --max-rate 1Mbit"));
    preload.wait_to_print("% of 20");
    publish_small(&work, "game-1.1", "");
    work.run("branch set --fleet fleet live game-1.1");
    wait_for("the folder to be free", || work.start(get).end().success());
}

#[test]
fn disk_full_says_about_how_much_is_lacking_and_that_is_enough() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let disk = work.path("disk").display().to_string();
        fs::create_dir(&disk).unwrap();
        system(&format!("mount -t tmpfs -o size=39000000 tmpfs {disk}"));
        publish_small(&work, "game-1", "");
        work.run("get --fleet fleet game-1 -o disk/game");
        work.write("small/extra.pak", 40_000_000);
        work.run("publish --fleet fleet small --name game-2");
        let get = "get --fleet fleet game-2 -o disk/game --unicast-only";
        let mut refused = work.start(get);
        assert!(!refused.end().success());
        let printed = refused.printed();
        let (before, _) = printed.split_once(" more bytes").expect(&printed);
        let needed: u64 = before.rsplit(' ').next().unwrap().parse().unwrap();
        assert!(needed < 12_000_000, "{printed}");
        system(&format!("mount -o remount,size={} {disk}", 39_000_000 + needed));
        work.run(get);
        unmount(disk);
    });
}

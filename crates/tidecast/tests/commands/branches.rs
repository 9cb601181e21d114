//! Releases and rollbacks by moving a branch, and preloads.

use std::fs;
use std::time::UNIX_EPOCH;

use tidecast_console::{Event, Options, Refusal};
use tidecast_edge::admin::Client;
use tidecast_fleet::HELD;
use tidecast_trust::FleetDir;
use tidecast_wire::catalogue::Move;

use crate::builds::{
    assert_installed, bases, builds_in, damage, install, install_of, publish, publish_small, titles,
};
use crate::harness::{Workdir, wait_for};
use crate::library::options_of;

/// What the fleet first says to a console whose token lists only the branch `live`.
fn refusal(work: &Workdir, name: &str) -> Option<Refusal> {
    let token = work.run("token --fleet fleet den --title live").trim().into();
    let install = install_of(Options { token, ..options_of(work, name) });
    let (control, mut first) = (install.control(), None);
    let _ = install.look_up(&mut |event| {
        if let Event::Refused { reason, .. } = event
            && reason != Some(Refusal::Filling)
        {
            first = first.or(reason);
            control.cancel();
        }
    });
    first
}

/// An edge may hear of a move a moment after the command has returned.
pub fn wait_until_live(work: &Workdir, build: &str) {
    for edge in 0..3 {
        let profile =
            tidecast_console::ConsoleProfile::load(work.path(&work.profile_for(edge))).unwrap();
        let options = Options { profile, ..options_of(work, "live") };
        let named = || install_of(options.clone()).look_up(&mut |_| {}).unwrap().full.owner;
        wait_for("the move", || named().as_str() == build);
    }
}

#[test]
fn a_branch_releases_and_rolls_back_and_its_token_covers_only_its_builds() {
    let (work, up) = Workdir::with_fleet();
    publish(&work, 1, "--hold");
    publish(&work, 2, "--hold");
    work.refuse("get --fleet fleet game-1 -o game", "not released");
    let mut waiting = work.start("get --fleet fleet live -o game --wait");
    waiting.wait_to_print("no title has this name");
    assert_eq!(work.run("branch set --fleet fleet live game-1"), "live is game-1\n");
    waiting.succeed();
    assert_installed(&work, 1);

    publish(&work, 3, "");
    assert_eq!(refusal(&work, "game-3"), Some(Refusal::NotEntitled));
    work.run("branch set --fleet fleet live game-3 --release-in 1s");
    wait_until_live(&work, "game-3");
    assert!(matches!(install(&work, "live"), (1, ..10_000)));
    assert_installed(&work, 3);

    let _up = work.restart(up);
    assert_eq!(work.run("branch back --fleet fleet live"), "live is game-1\n");
    wait_until_live(&work, "game-1");
    assert!(matches!(install(&work, "live"), (1, ..10_000)));
    assert_installed(&work, 1);
    assert_eq!(refusal(&work, "game-3"), Some(Refusal::NotEntitled));

    work.publish("file", 9);
    work.refuse("branch set --fleet fleet live file", "single file");
    work.refuse("branch set --fleet fleet live game-9", "no title is named");
    work.refuse("branch set --fleet fleet file game-2", "can't be named");
    work.refuse("get --fleet fleet game-2 -o game", "not released");
    work.refuse("publish --fleet fleet file --name live", "is a branch");
    work.refuse("branch back --fleet fleet live", "no earlier build");
    work.run("branch remove --fleet fleet live");
    assert_eq!(work.run("branch list --fleet fleet --json"), "{}\n");
}

#[test]
fn a_build_that_a_branch_names_has_patches_both_ways_however_many_came_since() {
    let (work, _up) = Workdir::with_fleet();
    for (version, branch) in [(1, "live"), (2, "beta"), (3, "beta")] {
        publish_small(&work, &format!("game-{version}"), "--hold");
        work.run(&format!("branch set --fleet fleet {branch} game-{version}"));
    }
    install(&work, "live");
    for rejected in ["game-4", "game-5", "game-6"] {
        publish_small(&work, rejected, "--hold");
    }
    let last = publish_small(&work, "game-7", "--hold");
    assert_eq!(bases(&last), ["game-6", "game-5", "game-4", "game-3", "game-1"]);
    assert_eq!(builds_in(&last["rollbacks"]), ["game-3", "game-1"]);
    for (change, build) in [("set live game-7", "game-7"), ("back live", "game-1")] {
        work.run(&format!("branch {change} --fleet fleet"));
        wait_until_live(&work, build);
        assert!(matches!(install(&work, "live"), (1, ..10_000)));
        assert!(fs::read(work.path("game/main.pak")).unwrap().starts_with(build.as_bytes()));
    }
}

#[test]
fn builds_that_are_named_by_commit_are_patched_from_their_branch() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-a1b2c3", "--hold");
    work.run("branch set --fleet fleet live game-a1b2c3");
    wait_until_live(&work, "game-a1b2c3");
    let next = publish_small(&work, "game-fe9d8c", "--hold --from live");
    assert_eq!(bases(&next), ["game-a1b2c3"]);
    assert_eq!(builds_in(&next["rollbacks"]), ["game-a1b2c3"]);
}

#[test]
fn a_preload_opens_when_its_branch_moves_and_not_if_that_is_called_off() {
    let (work, _up) = Workdir::with_fleet();
    let held = |name: &str| {
        titles(&work).iter().find(|it| it["name"] == name).unwrap()["release_at"].clone()
    };
    publish(&work, 1, "");
    work.run("branch set --fleet fleet live game-1");
    install(&work, "live");
    std::fs::create_dir(work.path("v2")).unwrap();
    work.write("v2/sequel", 3_000_000);
    publish(&work, 2, "--preload");
    let for_ever = held("game-2");

    work.run("branch set --fleet fleet live game-2 --release-in 1d");
    assert!(held("game-2").as_u64() < for_ever.as_u64());
    std::fs::write(work.path("token"), work.run("token --fleet fleet den --title live")).unwrap();
    work.run("get --fleet fleet --token-file token live -o game --preload");
    assert_eq!(refusal(&work, "game-2"), Some(Refusal::NotEntitled));
    work.refuse("get --fleet fleet game-2 -o game", "not released");
    assert!(matches!(install(&work, "live"), (0, ..10_000)));
    work.tool("diff", &["-r", "-x", ".tidecast", "v1", "game"]);

    work.run("branch set --fleet fleet live game-1");
    assert_eq!(held("game-2"), for_ever);
    work.run("branch set --fleet fleet live game-2");
    wait_until_live(&work, "game-2");
    assert!(matches!(install(&work, "live"), (1, ..10_000)));
    assert_installed(&work, 2);
    damage(&work, "game/main.pak");
    assert!(matches!(install(&work, "live"), (0, ..4_000_000)));
    crate::builds::remove_kept_pack(&work);
    assert_installed(&work, 2);
}

/// Each call here is one edit of the history, so it is all or nothing for a command that is killed.
#[test]
fn the_edit_that_calls_off_a_move_also_holds_its_build_again() {
    let (work, up) = Workdir::with_fleet();
    publish(&work, 1, "");
    publish(&work, 2, "--hold");
    work.run("branch set --fleet fleet live game-2 --release-in 1d");
    work.run("branch set --fleet fleet late game-2 --release-in 2d");
    let client = || Client::new(&FleetDir::open(work.path("fleet")).unwrap()).unwrap();
    // The index, the full title and the patch.
    let times = || {
        let titles = client().list().unwrap().into_iter();
        Vec::from_iter(titles.filter(|it| it.name.whole() == "game-2").map(|it| it.release_at))
    };
    let late = "late".parse().unwrap();
    let later = client().branches().unwrap()[&late].next.as_ref().unwrap().at;

    let stay = Move { build: "game-1".parse().unwrap(), at: 0 };
    client().set_branch("live".parse().unwrap(), Some(stay)).unwrap();
    assert_eq!(times(), [Some(later); 3]);
    client().set_branch(late, None).unwrap();
    assert_eq!(times(), [Some(HELD); 3]);
    let _up = work.restart(up);
    assert_eq!(times(), [Some(HELD); 3]);
}

#[test]
fn a_move_that_is_called_off_while_the_archive_is_down_is_not_made() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "");
    publish(&work, 2, "--hold");
    publish(&work, 3, "");
    let client = || Client::new(&FleetDir::open(work.path("fleet")).unwrap()).unwrap();
    let now = || UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (moves, at) = ([("live", "game-2"), ("beta", "game-3")], now() + 20);
    for (branch, build) in moves {
        work.run(&format!("branch set --fleet fleet {branch} game-1"));
        let next = Move { build: build.parse().unwrap(), at };
        client().set_branch(branch.parse().unwrap(), Some(next)).unwrap();
    }
    std::fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    let call_off = |(branch, _)| work.start(&format!("branch set --fleet fleet {branch} game-1"));
    for mut command in moves.map(call_off) {
        assert_eq!(command.end().code(), Some(3), "{}", command.printed());
    }
    wait_for("the move's time", || now() > at + 1);
    for (branch, _) in moves {
        work.run(&format!("get --fleet fleet {branch} -o game"));
        assert_installed(&work, 1);
    }
    assert!(!work.run("branch list --fleet fleet").contains("game-2"));
    work.refuse("get --fleet fleet game-2 -o game", "not released");
}

#[test]
fn a_held_build_is_not_said_to_have_a_release_time() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "--hold");
    work.refuse("get --fleet fleet game-1 -o game", "held until a branch moves to it");
}

#[test]
fn a_name_that_has_no_preload_is_not_said_to_be_unknown() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "");
    work.run("branch set --fleet fleet live game-1");
    work.refuse(
        "get --fleet fleet live -o game --preload",
        "nor a branch that is set to move to one",
    );
}

#[test]
fn a_rollback_does_not_release_a_build_that_was_put_off() {
    let (work, _up) = Workdir::with_fleet();
    for build in ["game-1", "game-2"] {
        publish_small(&work, build, "--no-patches");
        work.run(&format!("branch set --fleet fleet live {build}"));
    }
    work.run("reschedule --fleet fleet game-1 --release-in 1d");
    work.refuse("branch back --fleet fleet live", "would release game-1 before its time");
}

#[test]
fn a_hold_that_a_branch_defeats_names_the_time_of_the_release() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "");
    work.run("branch set --fleet fleet live game-1");
    work.run("reschedule --fleet fleet game-1 --release-in 1d");
    let mut hold = work.start("publish --fleet fleet small --name game-1 --hold");
    hold.succeed();
    assert!(hold.printed().contains("so it is released at 20"), "{}", hold.printed());
}

#[test]
fn a_running_install_with_a_branchs_token_follows_a_rollback() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "--no-patches");
    fs::create_dir(work.path("beta")).unwrap();
    work.write("beta/secret", 20_000_000);
    work.run("publish --fleet fleet beta --name game-2 --no-patches");
    for build in ["game-1", "game-2"] {
        work.run(&format!("branch set --fleet fleet live {build}"));
    }
    wait_until_live(&work, "game-2");
    fs::write(work.path("token"), work.run("token --fleet fleet den --title live")).unwrap();
    let mut get = work
        .start("get --profile fleet/console.toml --token-file token live -o game --max-rate 1Mbit");
    get.wait_to_print("% of 20");
    work.run("branch back --fleet fleet live");
    get.succeed();
    assert_eq!(work.hash("game/main.pak"), work.hash("small/main.pak"));
    assert!(!work.path("game/secret").exists());
}

#[test]
fn a_player_who_waits_for_a_build_does_not_get_it_once_their_branch_has_left_it() {
    let (work, _up) = Workdir::with_fleet();
    for build in ["game-1", "game-2"] {
        publish_small(&work, build, "--no-patches");
        work.run(&format!("branch set --fleet fleet live {build}"));
    }
    work.run("reschedule --fleet fleet game-2 --release-in 1d");
    let token = work.run("token --fleet fleet den --title live").trim().into();
    let install = install_of(Options { token, ..options_of(&work, "game-2") });
    let (control, mut waits, mut is_refused) = (install.control(), false, false);
    let index = install.look_up(&mut |event| match event {
        Event::Release { .. } if !std::mem::replace(&mut waits, true) => {
            work.run("branch back --fleet fleet live");
            work.run("branch set --fleet fleet beta game-2");
        }
        Event::Refused { reason: Some(Refusal::NotEntitled), .. } => {
            is_refused = true;
            control.cancel();
        }
        _ => {}
    });
    assert!(waits && is_refused && index.is_err());
}

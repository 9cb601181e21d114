//! Commands that follow others which wait for the archive, or which are delayed.

use std::fs;

use tidecast_edge::admin::Client;
use tidecast_trust::FleetDir;

use crate::builds::{publish_small, titles};
use crate::harness::{Workdir, wait_for};

/// Runs commands that must exit 3 as the archive is down, and waits until they are confirmed. Returns what each said.
fn in_an_outage<const N: usize>(work: &Workdir, commands: [&str; N]) -> [String; N] {
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    let said = commands.map(|command| {
        let mut running = work.start(&format!("{command} --fleet fleet"));
        assert_eq!(running.end().code(), Some(3), "{command}: {}", running.printed());
        running.printed()
    });
    end_outage(work);
    said
}

fn end_outage(work: &Workdir) {
    fs::rename(work.path("away"), work.path("fleet.archive")).unwrap();
    // Changes are confirmed in order.
    let client = Client::new(&FleetDir::open(work.path("fleet")).unwrap()).unwrap();
    wait_for("the archive", || client.unrevoke(&["nobody".parse().unwrap()]).is_ok());
}

#[test]
fn a_rollback_in_an_outage_goes_back_once_whatever_follows_it() {
    let (work, _up) = Workdir::with_fleet();
    for build in ["game-1", "game-2", "game-3"] {
        publish_small(&work, build, "--no-patches");
        work.run(&format!("branch set --fleet fleet live {build}"));
    }
    let [first, second, _] = in_an_outage(
        &work,
        ["branch back live", "branch back live", "branch set live game-3 --release-in 1d"],
    );
    assert!(work.run("branch list --fleet fleet").contains("game-2, and game-3 from"));
    assert_eq!(first, second);
    let advice = first.split_once("use `tidecast ").unwrap().1.trim_end_matches(['`', '\n']);
    assert_eq!(work.run(advice), "live is game-2\n");
}

#[test]
fn a_move_is_not_scheduled_while_it_waits_for_the_archive_and_is_no_postponement_once_made() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "game-1", "--hold");
    let later = "branch set --fleet fleet live game-1 --release-in 1d";
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    assert_eq!(work.start("branch set --fleet fleet live game-1").end().code(), Some(3));
    work.refuse(later, "move it back first");
    end_outage(&work);
    work.start(later).wait_to_print("this puts nothing off");
}

#[test]
fn the_map_in_effect_replaces_one_that_waits_for_the_archive() {
    let (work, _up) = Workdir::with_fleet();
    for name in ["right", "wrong"] {
        fs::write(work.path(name), format!("[[link]]\nname = '{name}'\nrate = '9Gbit'\n")).unwrap();
    }
    work.run("network set --fleet fleet right");
    in_an_outage(&work, ["network set wrong", "network set right"]);
    assert!(work.run("network show --fleet fleet").contains("right"));
}

#[test]
fn a_build_that_is_published_in_an_outage_is_listed_by_itself() {
    let (work, _up) = Workdir::with_fleet();
    fs::create_dir(work.path("out")).unwrap();
    work.write("out/data", 1000);
    in_an_outage(&work, ["publish out --name game-1"]);
    assert_eq!(titles(&work).len(), 2);
    work.run("get --fleet fleet game-1 -o game");
}

#[test]
fn letting_in_a_console_that_is_back_in_makes_an_entry_that_defeats_a_delayed_ban() {
    let (work, _up) = Workdir::with_fleet();
    let client = Client::new(&FleetDir::open(work.path("fleet")).unwrap()).unwrap();
    client.unrevoke(&["den".parse().unwrap()]).unwrap();
    let before = client.head().unwrap();
    assert_eq!(work.run("unrevoke --fleet fleet den"), "Let 0 consoles back in\n");
    assert!(client.head().unwrap() > before);
}

#[test]
fn superseded_certificates_are_unconfirmed_however_often_they_are_revoked_in_an_outage() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate renew --fleet fleet admin");
    in_an_outage(&work, ["certificate revoke --superseded"; 2]);
}

#[test]
fn a_rotation_that_is_run_again_trusts_no_key_that_was_removed_meanwhile() {
    let (work, _up) = Workdir::with_fleet();
    in_an_outage(&work, ["token-key rotate"]);
    let next = FleetDir::open(work.path("fleet")).unwrap().next_token_key().unwrap().fingerprint();
    work.run(&format!("token-key remove --fleet fleet {next}"));
    work.run("token-key rotate --fleet fleet");
    assert!(!work.run("token-key list --fleet fleet").contains(&next.to_string()));
}

#[test]
fn the_list_of_branches_has_all_of_a_move_or_none_of_it() {
    let (work, _up) = Workdir::with_fleet();
    for build in ["game-1", "game-2"] {
        publish_small(&work, build, "--no-patches");
    }
    work.run("branch set --fleet fleet live game-1 --release-in 1d");
    let list = || work.run("branch list --fleet fleet");
    let before = list();
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    assert_eq!(work.start("branch set --fleet fleet live game-2").end().code(), Some(3));
    assert_eq!(list(), before);
    end_outage(&work);
    assert!(list().ends_with(" game-2\n"));
}

#[test]
fn a_lower_rate_acts_in_an_outage_and_the_command_names_what_waits() {
    let (work, _up) = Workdir::with_fleet();
    let set = |rate: &str, more: &str| {
        fs::write(work.path("map"), format!("[[link]]\nname = 'core'\nrate = '{rate}'\n{more}"))
            .unwrap();
        let mut running = work.start("network set --fleet fleet map");
        (running.end().code(), running.printed(), work.run("network show --fleet fleet"))
    };
    assert_eq!(set("9Gbit", "").0, Some(0));
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    let (code, said, shown) =
        set("9Mbit", "[[link]]\nname = 'new'\nparent = 'core'\nrate = '1Gbit'");
    assert!(code == Some(3) && said.contains("wait:\nAdd the link \"new\"\n"), "{said}");
    assert!(shown.contains("9Mbit") && !shown.contains("new"), "{shown}");
    let (_, said, shown) = set("9Gbit", "");
    assert!(said.contains("the whole of this map") && shown.contains("9Gbit"), "{said}{shown}");
}

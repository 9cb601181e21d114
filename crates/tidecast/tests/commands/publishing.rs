//! What `publish` makes of a folder, what it refuses, and publishing a build again.

use std::fs;

use rustix::process::Signal;
use tidecast_builds::Index;
use tidecast_edge::admin::Client;
use tidecast_trust::FleetDir;

use crate::builds::{bases, builds_in, install_of, publish_small, titles};
use crate::harness::{Running, Workdir, wait_for};
use crate::library::options_of;
use crate::rollbacks::put_back;
use crate::studio_names::issue_as_0_6;

fn assert_installs(work: &Workdir, build: &str) {
    work.run(&format!("get --fleet fleet {build} -o {build} --early"));
    assert!(
        fs::read(work.path(&format!("{build}/main.pak"))).unwrap().starts_with(build.as_bytes())
    );
}

/// How many of a build's titles have a flag set.
fn count(work: &Workdir, build: &str, flag: &str) -> usize {
    let is_own = |name: &serde_json::Value| name.as_str().unwrap().starts_with(build);
    titles(work).iter().filter(|title| is_own(&title["name"]) && title[flag] == true).count()
}

#[test]
fn a_withdrawn_or_lost_build_comes_back_though_its_base_is_gone() {
    let (work, mut up) = Workdir::with_fleet();
    let builds = [("game-2", "--from game-1"), ("game-3", "--preload --from game-1")];
    publish_small(&work, "game-1", "");
    builds.iter().for_each(|(build, options)| _ = publish_small(&work, build, options));
    work.run("withdraw --fleet fleet game-1");
    work.run("withdraw --fleet fleet game-3");
    up.stop(Signal::INT);
    (0..3).for_each(|edge| {
        fs::remove_dir_all(work.path(&format!("fleet/edge-{edge}/data"))).unwrap()
    });
    let _up = work.start_fleet();
    wait_for("the loss", || count(&work, "game-2", "lost") == 3);
    for (build, options) in builds {
        publish_small(&work, build, options);
        assert_installs(&work, build);
        // That is the patch.
        assert_eq!(count(&work, build, "withdrawn"), 1);
    }
    wait_for("no title to be lost", || count(&work, "game", "lost") == 0);
}

#[test]
fn a_preload_that_was_interrupted_after_its_preview_is_finished_from_that() {
    let ((work, _up), (other, _other_up)) = (Workdir::with_fleet(), Workdir::with_fleet());
    // Another fleet gives the titles that the interrupted publish had listed.
    publish_small(&other, "game-1", "");
    publish_small(&other, "game-2", "--preload");
    let name = "game-2/@0000000000000000";
    let preview: Index = install_of(options_of(&other, name)).look_up(&mut |_| {}).unwrap();
    let full = preview.full.name();
    other.run(&format!("get --fleet fleet {full} -o {}", work.path("full").display()));
    work.run(&format!("publish --fleet fleet full --name {full}"));
    fs::write(work.path("preview"), preview.encode()).unwrap();
    work.run(&format!("publish --fleet fleet preview --name {name} --channels 1"));

    // The history gets it from the edges' stores, as it does the indexes of 0.5.
    let client = Client::new(&FleetDir::open(work.path("fleet")).unwrap()).unwrap();
    let title = client.list().unwrap().remove(0);
    wait_for("the preview to be kept", || client.kept_index(&title).unwrap().is_some());
    work.refuse("publish --fleet fleet full --name game-2", "an interrupted publish");
    work.run("withdraw --fleet fleet game-2");
    publish_small(&work, "game-1.1", "");
    publish_small(&work, "game-2", "--preload");
    assert_installs(&work, "game-2");
}

#[test]
fn no_patch_leads_back_to_a_preload_and_the_newest_build_needs_none_of_its_own() {
    let (work, _up) = Workdir::with_fleet();
    for (build, options) in [("game-1", ""), ("game-2", "--preload"), ("game-3", "--no-patches")] {
        publish_small(&work, build, options);
    }
    work.run("branch set --fleet fleet beta game-2");
    let hotfix = publish_small(&work, "game-4", "--dry-run");
    assert_eq!(bases(&hotfix), ["game-3", "game-2", "game-1"]);
    assert_eq!(builds_in(&hotfix["rollbacks"]), ["game-3"]);
}

#[test]
fn version_control_is_refused_unless_it_is_to_be_left_out_or_kept() {
    let (work, _up) = Workdir::with_fleet();
    fs::create_dir_all(work.path("small/mods/.git")).unwrap();
    work.write("small/mods/.git/config", 9);
    work.refuse("publish --fleet fleet small --name game", "\"mods/.git\"");
    for choice in ["omit", "keep"] {
        publish_small(&work, choice, &format!("--{choice}-version-control"));
        assert_installs(&work, choice);
        assert_eq!(work.path(&format!("{choice}/mods/.git")).exists(), choice == "keep");
    }
}

#[test]
fn studios_stay_apart_whatever_their_names_and_after_a_revocation() {
    let (work, _up) = Workdir::with_fleet();
    let issue = |studio| format!("certificate issue-studio --fleet fleet {studio} --dir {studio}");
    for studio in ["team-6", "team-17", "idle-1"] {
        work.run(&issue(studio));
    }
    publish_small(&work, "team-17-secret-1", "");
    assert!(bases(&publish_small(&work, "team-6-race-1", "--dry-run")).is_empty());
    work.refuse(
        "publish --fleet fleet small --name team-6-race-1 --from team-17-secret-1",
        "is of the product team-17/game",
    );
    work.run("certificate revoke --fleet fleet studio-team-6 studio-team-17 studio-idle-1");
    work.refuse(&issue("team"), "studio-team-17, which is revoked");
    for studio in ["idle", "team-17"] {
        work.run(&issue(studio));
    }
}

/// A fleet whose folder has gone back to before version 0.6 issued a studio, which has the `build`.
fn forget_studio(studio: &str, build: &str) -> (Workdir, Running) {
    let (work, up) = Workdir::with_fleet();
    put_back(&work, "fleet/certificates.toml", "backup");
    issue_as_0_6(&work, studio, "forgotten");
    publish_small(&work, build, "--hold");
    put_back(&work, "backup", "fleet/certificates.toml");
    (work, up)
}

#[test]
fn a_folder_that_has_forgotten_a_studio_gives_nobody_its_names() {
    let issue = |studio| format!("certificate issue-studio --fleet fleet {studio} --dir {studio}");
    let (work, mut up) = forget_studio("hawk-forge", "hawk-forge-1");
    publish_small(&work, "kite-1", "");
    let refuse_both = || {
        work.refuse(&issue("hawk"), "a studio hawk-forge");
        work.refuse(&issue("kite-works"), "a studio kite");
    };
    refuse_both();
    // The archive answers in place of the edges.
    up.stop(Signal::INT);
    refuse_both();
    work.run(&issue("kite"));
    work.run(&(issue("hawk-forge") + " --no-other-studio"));
    work.refuse(&(issue("hawk") + " --no-other-studio"), "would overlap");
}

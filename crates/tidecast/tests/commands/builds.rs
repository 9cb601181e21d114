//! Folders, from a studio's `publish` to a player's `get`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::thread;

use rustix::process::Signal;
use serde_json::Value;
use tidecast_builds::{Install, Installed};
use tidecast_console::{Line, Options};
use tidecast_fabric::FabricSockets;
use tidecast_testing::{system, unmount, with_private_mounts};

use crate::harness::{Workdir, wait_for};
use crate::library::options_of;

const PACK: usize = 12_000_000;

/// Makes the folder `vN`. Each version has 1,000 more bytes at the start of its pack.
pub fn make(work: &Workdir, version: usize) {
    fs::create_dir_all(work.path(&format!("v{version}/empty"))).unwrap();
    work.write("pack", PACK);
    let pack = [vec![7; 1000 * version], fs::read(work.path("pack")).unwrap()].concat();
    fs::write(work.path(&format!("v{version}/main.pak")), pack).unwrap();
    work.write(&format!("v{version}/only-in-{version}"), 100);
}

pub fn publish(work: &Workdir, version: usize, options: &str) -> Value {
    make(work, version);
    let command =
        format!("publish --fleet fleet v{version} --name game-{version} --json {options}");
    serde_json::from_str(&work.run(&command)).unwrap()
}

#[track_caller]
pub fn assert_installed(work: &Workdir, version: usize) {
    assert_holds(work, &format!("v{version}"));
}

/// The folder `game` must have what `source` has, and only its record besides.
#[track_caller]
pub fn assert_holds(work: &Workdir, source: &str) {
    work.tool("diff", &["-r", "-x", ".tidecast", source, "game"]);
    assert_eq!(work.tool("ls", &["-A", "game/.tidecast"]), "installed\n");
}

pub fn bases(summary: &Value) -> Vec<&str> {
    builds_in(&summary["patches"])
}

pub fn builds_in(downloads: &Value) -> Vec<&str> {
    downloads.as_array().unwrap().iter().map(|it| it["build"].as_str().unwrap()).collect()
}

/// Publishes a short pack that starts with the build's name.
pub fn publish_small(work: &Workdir, name: &str, options: &str) -> Value {
    fs::create_dir_all(work.path("small")).unwrap();
    work.write("pack", 200_000);
    let pack = [name.into(), fs::read(work.path("pack")).unwrap()].concat();
    fs::write(work.path("small/main.pak"), pack).unwrap();
    let command = format!("publish --fleet fleet small --name {name} --json {options}");
    serde_json::from_str(&work.run(&command)).unwrap()
}

pub fn install_of(options: Options) -> Install {
    Install::new(options).with_sockets(&FabricSockets).on_line(&Line::new())
}

/// Installs `name` with a token for that name alone. Returns the patches and the bytes that it took.
pub fn install(work: &Workdir, name: &str) -> (usize, u64) {
    let token = work.run(&format!("token --fleet fleet den --title {name}")).trim().into();
    let install = install_of(Options { token, ..options_of(work, name) });
    let Installed { patches, download, .. } = install.run(work.path("game"), &mut |_| {}).unwrap();
    (patches, download.multicast_bytes + download.unicast_bytes)
}

pub fn titles(work: &Workdir) -> Vec<Value> {
    serde_json::from_str(&work.run("list --fleet fleet --json")).unwrap()
}

pub fn damage(work: &Workdir, path: &str) {
    let file = File::options().write(true).open(work.path(path)).unwrap();
    file.write_all_at(b"damaged!", 5_000_000).unwrap();
}

/// Fails unless the damaged pack was kept, and deletes it.
#[track_caller]
pub fn remove_kept_pack(work: &Workdir) {
    let kept = work.path("game/main.pak.yours-1");
    assert_eq!(&fs::read(&kept).unwrap()[5_000_000..][..8], b"damaged!");
    fs::remove_file(kept).unwrap();
}

#[test]
fn a_folder_is_installed_updated_repaired_and_rolled_back() {
    let (work, _up) = Workdir::with_fleet();
    let build = publish(&work, 1, "")["build"].as_str().unwrap().to_owned();
    assert_eq!(work.run("get --fleet fleet game-1 -o game"), format!("{build}  game\n"));
    assert_installed(&work, 1);

    assert_eq!(bases(&publish(&work, 2, "")), ["game-1"]);
    assert!(matches!(install(&work, "game-2"), (1, ..10_000)));
    assert_installed(&work, 2);

    damage(&work, "game/main.pak");
    assert!(matches!(install(&work, "game-2"), (0, ..4_000_000)));
    remove_kept_pack(&work);
    assert_installed(&work, 2);

    work.run("withdraw --fleet fleet game-2");
    for title in titles(&work) {
        assert_eq!(title["withdrawn"], title["name"].as_str().unwrap().starts_with("game-2"));
    }
    assert!(matches!(install(&work, "game-1"), (1, ..10_000)));
    assert_installed(&work, 1);
}

#[test]
fn a_patch_of_many_blocks_is_read_while_its_applied_frames_are_freed() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "");
    install(&work, "game-1");
    make(&work, 2);
    for added in ["v2/before-the-pack", "v2/past-the-pack"] {
        work.write(added, 3_000_000);
    }
    publish(&work, 2, "");
    assert_eq!(install(&work, "game-2").0, 1);
    assert_installed(&work, 2);
}

#[test]
fn an_old_build_goes_through_others_if_its_token_allows() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "");
    publish(&work, 2, "--from v1");
    assert_eq!(bases(&publish(&work, 3, "--from game-2")), ["game-2"]);
    install(&work, "game-1");
    let any_title = install_of(options_of(&work, "game-3"));
    assert_eq!(any_title.run(work.path("game"), &mut |_| {}).unwrap().patches, 2);
    assert_installed(&work, 3);
    assert_eq!(install(&work, "game-1").0, 0);
    assert_installed(&work, 1);
}

#[test]
fn a_dry_run_or_a_repeat_publishes_nothing_new() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "");
    fs::create_dir_all(work.path("cache/tidecast/.tidecast-build-killed/earlier")).unwrap();
    let planned = publish(&work, 2, "--dry-run");
    assert_eq!(titles(&work).len(), 2);
    assert_eq!(publish(&work, 2, "")["patches"], planned["patches"]);
    assert_eq!(bases(&publish(&work, 10, "")), ["game-2", "game-1"]);
    let count = titles(&work).len();
    assert_eq!(publish(&work, 2, "")["repeated"], true);
    work.refuse("publish --fleet fleet v1 --name game-2", "game-2 is already the build");
    work.refuse("publish --fleet fleet v1 --name game-11 --from game-0", "neither a folder nor");
    work.refuse("publish --fleet fleet pack --name pack --dry-run", "are for a folder");
    work.refuse("publish --fleet fleet v1/empty --name game-11", "it has no files");
    let writer = File::options().append(true).open(work.path("v1/main.pak")).unwrap();
    work.refuse("publish --fleet fleet v1 --name game-11", "\"main.pak\" is in use");
    drop(writer);
    symlink("../pack", work.path("v1/link")).unwrap();
    work.refuse("publish --fleet fleet v1 --name game-11", "--omit-outward-links");
    assert_eq!(titles(&work).len(), count);
    assert_eq!(fs::read_dir(work.path("cache/tidecast")).unwrap().count(), 0);
}

#[test]
fn a_read_only_folder_is_not_left_in_the_spool() {
    let (work, _up) = Workdir::with_fleet();
    fs::create_dir_all(work.path("small/fixed")).unwrap();
    work.write("small/fixed/file", 9);
    work.tool("chmod", &["555", "small/fixed"]);
    publish_small(&work, "game-1", "");
    fs::create_dir(work.path("spool")).unwrap();
    let like_any_user = ["--bounding-set=-dac_override", env!("CARGO_BIN_EXE_tidecast")];
    let publish =
        "publish --fleet fleet small --name game-2 --product game --spool spool".split(' ');
    work.tool("setpriv", &Vec::from_iter(like_any_user.into_iter().chain(publish)));
    assert_eq!(fs::read_dir(work.path("spool")).unwrap().count(), 0);
}

#[test]
fn a_release_time_holds_for_every_title_of_a_build() {
    let (work, _up) = Workdir::with_fleet();
    publish(&work, 1, "");
    publish(&work, 2, "--release-in 1d");
    for title in titles(&work) {
        assert_eq!(
            title["release_at"].is_u64(),
            title["name"].as_str().unwrap().starts_with("game-2")
        );
    }
    work.refuse("get --fleet fleet game-2 -o game", "not released");
    let mut waiting = work.start("get --fleet fleet game-2 -o game/ --wait");
    waiting.wait_to_print("is released in");
    work.run("reschedule --fleet fleet game-2 --release-in 0s");
    waiting.succeed();
    assert_installed(&work, 2);
}

#[test]
fn an_install_is_applied_as_it_arrives_and_resumes_after_a_kill() {
    let (work, _up) = Workdir::with_fleet();
    let summary = publish(&work, 1, "");
    let staged = work.path(&format!("game/.tidecast/{:.16}/1", summary["build"].as_str().unwrap()));
    let mut slow = work.start("get --fleet fleet game-1 -o game --unicast-only --max-rate 8Mbit");
    wait_for("a staged piece", || staged.exists());
    work.refuse("get --fleet fleet game-1 -o game", "another program is updating");
    slow.stop(Signal::KILL);
    assert!(!work.path("game/main.pak").exists());

    let install = install_of(options_of(&work, "game-1"));
    let (control, folder) = (install.control(), work.path("game"));
    control.set_cap(Some(8_000_000));
    let running = thread::spawn(move || install.run(folder, &mut |_| {}));
    wait_for("progress", || control.progress().download.total_bytes > PACK as u64);
    control.set_cap(None);
    assert_eq!(running.join().unwrap().unwrap().size, summary["bytes"]);
    assert_installed(&work, 1);
}

#[test]
fn a_file_with_the_length_of_an_index_is_still_a_file() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("small", 1021);
    assert_eq!(work.run("get --fleet fleet small -o copy"), format!("{hash}  copy\n"));
    publish(&work, 1, "");
    work.refuse("get --fleet fleet game-1 -o copy", "can't open the folder");
    assert_eq!(work.hash("copy"), hash);
}

#[test]
fn a_single_file_is_repaired_in_place_on_request_or_for_want_of_room() {
    with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        let (hash, disk) = (work.publish("title", PACK), work.path("disk"));
        fs::create_dir(&disk).unwrap();
        system(&format!("mount -t tmpfs -o size={} tmpfs {}", PACK + 2_000_000, disk.display()));
        for (path, option) in [("disk/copy", ""), ("copy", "--in-place")] {
            fs::copy(work.path("title"), work.path(path)).unwrap();
            damage(&work, path);
            let inode = || fs::metadata(work.path(path)).unwrap().ino();
            let before = inode();
            work.run(&format!("get --fleet fleet title -o {path} {option}"));
            assert_eq!((&work.hash(path), inode()), (&hash, before));
        }
        unmount(&disk);
    });
}

#[test]
fn builds_that_come_back_the_newer_first_get_their_patches_back() {
    let (work, _up) = Workdir::with_fleet();
    let builds = ["game-1", "game-2"];
    builds.iter().for_each(|build| _ = publish_small(&work, build, ""));
    builds.iter().for_each(|build| _ = work.run(&format!("withdraw --fleet fleet {build}")));
    builds.iter().rev().for_each(|build| _ = publish_small(&work, build, ""));
    assert_eq!(Vec::from_iter(titles(&work).iter().map(|it| it["withdrawn"] == true)), [false; 6]);
}

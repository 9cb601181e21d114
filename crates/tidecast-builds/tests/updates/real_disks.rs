//! What only a real file system shows.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{chown, symlink};
use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rand::prelude::*;
use tempfile::TempDir;
use tidecast_builds::internals::{Change, Disk, Folder};
use tidecast_builds::{Build, Error, OutwardLinks};
use tidecast_testing::{system, with_private_mounts};

use crate::durability::Image;
use crate::player::Player;
use crate::studio::{QUIET, Studio};
use crate::tree::{MIB, Node, Tree, noise};

/// These tests take turns. A child that one is starting has the others' files open until it has `exec`ed.
pub fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A new process's view of the folder `game`.
pub fn player(parent: impl AsRef<Path>) -> Player<Folder> {
    Player::on(Folder::open(&made(&parent.as_ref().join("game"))).unwrap())
}

pub fn made(folder: &Path) -> std::path::PathBuf {
    fs::create_dir_all(folder).map(|()| folder.into()).unwrap()
}

pub fn shifted() -> Studio {
    let old =
        Tree::of(&[("data/main.pak", 3 * MIB), ("hotfixed", 3 * MIB), ("same", 9), ("old/x", 9)]);
    let new = old.clone().edit("data/main.pak", |bytes| bytes.insert(0, 1));
    Studio::publish(&[&old, &new.edit("hotfixed", |bytes| bytes[0] ^= 1).without("old")], 1)
}

#[test]
fn every_kind_of_entry_can_become_every_other() {
    let _turn = take_turn();
    let kinds = [
        Node::File(0o755, b"#!/bin/sh".into()),
        Node::File(0o444, Vec::new()),
        Node::Folder(0o750),
        Node::Link("../main.pak".into()),
        Node::Link("./../名前 🎮/nowhere".into()),
    ];
    let (mut old, mut new) = (Tree::of(&[("main.pak", MIB)]), Tree::of(&[("main.pak", MIB)]));
    for (from, to) in (0..25).map(|pair| (pair / 5, pair % 5)) {
        let path = format!("名前 🎮/-{from}\\\n*{to}");
        (old, new) = (old.with(&path, kinds[from].clone()), new.with(&path, kinds[to].clone()));
    }
    let (old, new) =
        (old.file("a/b/c", "deep").file("d", "flat"), new.file("a", "flat").file("d/e/f", "deep"));
    let (studio, home) = (Studio::publish(&[&old, &new], 1), TempDir::new().unwrap());
    for number in [0, 1, 0] {
        let _open_folder = File::open(home.path().join("game/a")).ok().filter(|_| number == 1);
        player(&home).get_exactly(&studio, number);
    }
}

#[test]
fn an_update_needs_room_for_a_tenth_of_the_build_and_is_refused_with_much_less() {
    let _turn = take_turn();
    let old = Tree::of(&[("main.pak", 48 * MIB)]);
    let mut assets = Vec::from_iter(old.bytes("main.pak").chunks(300_001));
    assets.shuffle(&mut StdRng::seed_from_u64(0));
    let shuffled = Tree::default().file("main.pak", assets.concat());
    let half_shifted = shuffled.clone().edit("main.pak", |bytes| bytes.insert(24 * MIB + 5, 1));
    let studio = Studio::publish(&[&old, &shuffled, &half_shifted], 1);
    let home = TempDir::new().unwrap();
    with_private_mounts(|| {
        let home = home.path().display().to_string();
        let resize = |bytes| system(&format!("mount -o remount,size={bytes} {home}"));
        system(&format!("mount -t tmpfs tmpfs {home}"));
        // A first install frees its download as it goes.
        resize(48 * MIB * 11 / 10);
        player(&home).get_exactly(&studio, 0);
        for number in [1, 2] {
            resize(48 * MIB + MIB / 2);
            let outcome = player(&home).try_get(&studio, number);
            assert!(matches!(outcome, Err(Error::DiskFull { .. })), "{outcome:?}");
            assert_eq!(player(&home).tree(), studio.trees[number - 1]);
            resize(48 * MIB * 11 / 10);
            let mut killed = Player { fuse: Some(30), ..player(&home) };
            assert!(killed.try_get(&studio, number).is_err() && killed.costs.punched > 0);
            drop(killed);
            assert_eq!(player(&home).get_exactly(&studio, number).fetched, 0);
        }
    });
}

#[test]
fn a_power_cut_on_ext4_costs_nothing_but_the_patch() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        let disk = Image::mount("mkfs.ext4 -q -b 4096", 64);
        let root = disk.root.clone();
        player(&root).get_exactly(&studio, 0);
        let operations = player(&root).get_exactly(&studio, 1).operations;
        for fuse in (0..=operations).rev().step_by(3) {
            player(&root).get_exactly(&studio, 0);
            let outcome = Player { fuse: Some(fuse), ..player(&root) }.try_get(&studio, 1);
            disk.cut_power_and_restart();
            let found = player(&root).tree();
            let has_journal = found.0.contains_key(".tidecast/journal");
            let builds = &studio.trees[usize::from(outcome.is_ok())..];
            let is_a_build = builds.contains(&found.without(".tidecast"));
            assert!(is_a_build || has_journal && outcome.is_err(), "after {fuse} operations");
            assert_eq!(player(&root).get_exactly(&studio, 1).fetched, 0, "after {fuse} operations");
        }
    });
}

#[test]
fn a_link_that_has_become_a_folder_is_no_longer_followed() {
    let _turn = take_turn();
    let home = TempDir::new().unwrap();
    let mut player = player(&home);
    let kept = Tree::default().file("kept/file", "old");
    kept.clone().with("data", Node::Link("kept".into())).write_to(&mut player.disk);
    assert!(player.disk.stat("data/file").unwrap().is_some());
    player.disk.change("data", Change::Remove).unwrap();
    Tree::default().file("data/file", "new").write_to(&mut player.disk);
    assert_eq!(player.tree(), kept.file("data/file", "new"));
}

#[test]
fn a_file_behind_a_link_that_becomes_a_folder_is_not_counted_on() {
    let _turn = take_turn();
    let (bytes, link) = (noise(1, 4 * MIB), Node::Link("lib".into()));
    let both = Tree::default().file("lib/engine", bytes.clone());
    let (old, new) = (both.clone().with("lib64", link), both.file("lib64/engine", bytes));
    let (studio, home) = (Studio::publish(&[&old, &new], 1), TempDir::new().unwrap());
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size=10m tmpfs {}", home.path().display()));
        player(&home).get_exactly(&studio, 0);
        let has_updated = player(&home).try_get(&studio, 1).is_ok();
        assert!(player(&home).tree() == studio.trees[usize::from(has_updated)]);
        system(&format!("mount -o remount,size=32m {}", home.path().display()));
        player(&home).get_exactly(&studio, 1);
    });
}

#[test]
fn a_file_in_use_stops_the_update_only_if_it_would_change() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    player(&home).get_exactly(&studio, 0);
    for (path, stays) in [("data/main.pak", 0), ("old/x", 0), ("same", 1)] {
        let open = File::open(home.path().join("game").join(path)).unwrap();
        let mut game = Command::new("sleep").arg("600").stdin(open).spawn().unwrap();
        let outcome = player(&home).try_get(&studio, 1).map_err(|error| error.to_string());
        game.kill().and_then(|()| game.wait()).unwrap();
        let names_it = |error: &String| error.starts_with(&format!("{path:?} is in use by "));
        assert_eq!(outcome.as_ref().is_err_and(names_it), stays == 0, "{outcome:?}");
        assert_eq!(player(&home).tree(), studio.trees[stays]);
    }
}

#[test]
fn two_updates_never_share_a_folder() {
    let _turn = take_turn();
    let home = TempDir::new().unwrap();
    let _first = Folder::lock(home.path()).unwrap();
    assert!(matches!(Folder::lock(home.path()), Err(Error::Busy)));
}

#[test]
fn a_backup_made_of_hard_links_keeps_its_bytes() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    player(&home).get_exactly(&studio, 0);
    let backup = made(&home.path().join("backup"));
    system(&format!("cp -al {}/game {}", home.path().display(), backup.display()));
    player(&home).get_exactly(&studio, 1);
    assert_eq!(player(backup).tree(), studio.trees[0]);
}

#[test]
fn a_hard_link_keeps_its_mode() {
    let _turn = take_turn();
    let old = Tree::default().file("a", "same").file("b", "same");
    let new = old.clone().with("b", Node::File(0o755, "same".into()));
    let (studio, home) = (Studio::publish(&[&old, &new], 1), TempDir::new().unwrap());
    player(&home).get_exactly(&studio, 0);
    system(&format!("ln -f {0}/game/a {0}/game/b", home.path().display()));
    player(&home).get_exactly(&studio, 1);
}

#[test]
fn with_no_room_to_copy_a_hard_linked_pack_the_old_build_stays() {
    let _turn = take_turn();
    let old = Tree::of(&[("main.pak", 16 * MIB)]);
    let new = old.clone().edit("main.pak", |bytes| bytes[0] ^= 1);
    let (studio, home) = (Studio::publish(&[&old, &new], 1), TempDir::new().unwrap());
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size=24m tmpfs {}", home.path().display()));
        player(&home).get_exactly(&studio, 0);
        fs::hard_link(home.path().join("game/main.pak"), home.path().join("backup")).unwrap();
        let outcome = player(&home).try_get(&studio, 1);
        let Err(Error::DiskFull { needed }) = outcome else { panic!("{outcome:?}") };
        assert_eq!(player(&home).tree(), old);
        let size = 24 * MIB as u64 + needed;
        system(&format!("mount -o remount,size={size} {}", home.path().display()));
        player(&home).get_exactly(&studio, 1);
    });
}

#[test]
fn nothing_is_changed_through_a_players_link() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    let outside = home.path().join("outside");
    player(&outside).get_exactly(&studio, 0);
    player(&home).get_exactly(&studio, 0);
    let lead_out = |path: &str| {
        let link = home.path().join("game").join(path);
        fs::remove_file(&link).or_else(|_| fs::remove_dir_all(&link)).unwrap();
        symlink(outside.join("game").join(path), link).unwrap();
    };
    ["data", "hotfixed", "old"].into_iter().for_each(lead_out);
    let outcome = player(&home).try_get(&studio, 1);
    assert!(matches!(&outcome, Err(Error::InTheWay(path)) if path == "data"), "{outcome:?}");
    fs::remove_file(home.path().join("game/data")).unwrap();
    player(&home).get(&studio, 1);
    let link = Node::Link(outside.join("game/hotfixed").display().to_string());
    let expected = studio.trees[1].clone().with("hotfixed.yours-1", link);
    assert_eq!(player(&home).tree().without("old"), expected);
    assert_eq!(player(&outside).tree(), studio.trees[0]);
}

#[test]
fn a_user_who_is_not_root_updates_read_only_files_in_a_read_only_place() {
    let _turn = take_turn();
    let lock = |tree: &Tree| {
        let mut tree = tree.clone();
        for node in tree.0.values_mut() {
            let (Node::File(mode, _) | Node::Folder(mode)) = node else { continue };
            *mode &= 0o555;
        }
        tree
    };
    let home = TempDir::new().unwrap();
    // This needs root, and has a thread of its own.
    with_private_mounts(|| {
        let trees = shifted().trees;
        let studio = Studio::publish(&[&lock(&trees[0]), &lock(&trees[1])], 1);
        let game = made(&home.path().join("game"));
        system(&format!("chmod 755 {}", home.path().display()));
        chown(&game, Some(65534), None).unwrap();
        become_nobody();
        player(&home).get(&studio, 0);
        let costs = player(&home).get(&studio, 1);
        assert_eq!((costs.downloaded(), costs.fetched), (studio.patch_bytes(0, 1), 0));
        assert_eq!(player(&home).tree(), studio.trees[1]);
        assert!(game.join(".tidecast/installed").is_file());
    });
}

/// An install that belongs to a user who is not root.
pub fn home_of_nobody(studio: &Studio) -> TempDir {
    let home = TempDir::new().unwrap();
    player(&home).get_exactly(studio, 0);
    system(&format!("chown -R 65534 {}", home.path().display()));
    home
}

pub fn become_nobody() {
    rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534)).unwrap();
}

#[test]
fn files_that_root_has_left_are_replaced() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        let home = home_of_nobody(&studio);
        for path in ["data/main.pak", "hotfixed", "old/x"] {
            chown(home.path().join("game").join(path), Some(0), None).unwrap();
        }
        become_nobody();
        assert_eq!(player(&home).get_exactly(&studio, 1).fetched, 0);
    });
}

#[test]
fn a_folder_that_root_has_left_stops_the_update_before_any_change() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        for folder in ["data", "old"] {
            let home = home_of_nobody(&studio);
            chown(home.path().join("game").join(folder), Some(0), None).unwrap();
            with_private_mounts(|| {
                become_nobody();
                let error = player(&home).try_get(&studio, 1).unwrap_err().to_string();
                assert!(error.starts_with(&format!("can't write in {folder:?}")), "{error}");
            });
            assert_eq!(player(&home).tree(), studio.trees[0]);
        }
    });
}

#[test]
fn a_player_who_has_shut_every_folder_can_repair_and_update() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        let home = home_of_nobody(&studio);
        for number in [0, 1] {
            let game = home.path().join("game");
            system(&format!("chmod -R 644 {0}/data {0}/old", game.display()));
            with_private_mounts(|| {
                become_nobody();
                assert_eq!(player(&home).get_exactly(&studio, number).fetched, 0);
            });
        }
    });
}

#[test]
fn a_publisher_is_told_what_no_console_would_take() {
    let _turn = take_turn();
    let refusal = |make: &dyn Fn(&Path)| {
        let folder = TempDir::new().unwrap();
        make(folder.path());
        let scan = |links| Build::scan(folder.path(), links, QUIET);
        let omitted = scan(OutwardLinks::Omit).ok().map(|build| build.omitted().to_vec());
        (scan(OutwardLinks::Refuse).err().unwrap().to_string(), omitted)
    };
    let (error, omitted) = refusal(&|folder| symlink("../fonts", folder.join("fonts")).unwrap());
    assert_eq!(
        error,
        r#"a build can't have "fonts": its target "../fonts" leads out of the folder"#
    );
    assert_eq!(omitted.unwrap(), ["fonts"]);
    let write =
        |folder: &Path, name: &[u8]| fs::write(folder.join(OsStr::from_bytes(name)), "").unwrap();
    assert!(refusal(&|folder| write(folder, b"caf\xe9")).0.contains("not UTF-8"));
    assert!(
        refusal(&|folder| [b"a", b"A"].iter().for_each(|it| write(folder, *it)))
            .0
            .contains("ignores case")
    );
    let pipe = |folder: &Path| drop(system(&format!("mkfifo {}/pipe", folder.display())));
    assert!(refusal(&pipe).0.contains("not a file"));
}

/// A disk that can't rename without replacing gives a file its name in two steps.
#[test]
fn a_save_is_not_written_over_through_a_staged_name_that_a_kill_has_left_it() {
    let _turn = take_turn();
    let old = Tree::of(&[("game", 90_000)]);
    let new = old.clone().file("slot", "an empty");
    let studio = Studio::publish(&[&old, &new], 1);
    let killed = (0..).find_map(|fuse| {
        let home = TempDir::new().unwrap();
        player(&home).get(&studio, 0);
        Player { fuse: Some(fuse), ..player(&home) }.try_get(&studio, 1).unwrap_err();
        home.path().join("game/slot").exists().then_some(home)
    });
    let home = killed.unwrap();
    let staged = format!("game/.tidecast/{:.16}/1", studio.indexes[1].build);
    fs::hard_link(home.path().join("game/slot"), home.path().join(staged)).unwrap();
    fs::write(home.path().join("game/slot"), "level 57").unwrap();
    player(&home).get_and_keep(&studio, 1, "slot");
}

#[test]
fn a_folder_that_is_swapped_at_any_step_is_not_called_updated_and_both_can_be_updated_later() {
    let _turn = take_turn();
    let studio = shifted();
    for step in (0..).step_by(3) {
        let [home, backup, aside] = [(); 3].map(|()| TempDir::new().unwrap());
        let game = |home: &TempDir| home.path().join("game");
        [&home, &backup].into_iter().for_each(|it| _ = player(it).get_exactly(&studio, 0));
        let mut steps = 0;
        let outcome = player(&home).try_get_while(&studio, 1, &mut |_| {
            if steps == step {
                fs::rename(game(&home), game(&aside)).unwrap();
                fs::rename(game(&backup), game(&home)).unwrap();
            }
            steps += 1;
        });
        if steps <= step {
            return assert!(outcome.is_ok() && step > 10, "{outcome:?} after {steps} steps");
        }
        assert!(outcome.is_err(), "step {step}");
        assert_eq!(player(&home).tree(), studio.trees[0], "step {step}");
        player(&home).get_exactly(&studio, 1);
        player(&aside).get_exactly(&studio, 1);
    }
}

#[test]
fn a_folder_can_be_named_by_way_of_one_that_its_update_removes() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    player(&home).get_exactly(&studio, 0);
    Player::on(Folder::open(&home.path().join("game/old/..")).unwrap()).get_exactly(&studio, 1);
}

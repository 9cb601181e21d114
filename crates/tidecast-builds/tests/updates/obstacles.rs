//! What real disks and programs put in an update's way. Each must be met while the old build is whole.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tempfile::TempDir;
use tidecast_testing::{system, with_private_mounts};

use crate::durability::Image;
use crate::player::JOURNAL;
use crate::real_disks::{become_nobody, home_of_nobody, made, player, shifted, take_turn};
use crate::studio::Studio;
use crate::tree::{MIB, Node, Tree};

#[track_caller]
fn assert_refused(home: &Path, studio: &Studio, cause: &str) {
    let before = player(home).tree().without(".tidecast");
    let error = player(home).try_get(studio, 1).unwrap_err().to_string();
    assert!(error.contains(cause) && !player(home).has_journal(), "{error}");
    assert_eq!(player(home).tree().without(".tidecast"), before);
}

#[test]
fn a_mount_inside_the_folder_and_an_immutable_file() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        let disk = Image::mount("mkfs.ext4 -q", 64);
        player(&disk.root).get_exactly(&studio, 0);
        let run =
            |line: &str| system(&line.replace("GAME", disk.root.join("game").to_str().unwrap()));
        run("mount --bind GAME/data GAME/data");
        assert_refused(&disk.root, &studio, "another mount");
        run("umount GAME/data");
        run("chattr +i GAME/old/x");
        assert_refused(&disk.root, &studio, "can't move \"old/x\"");
        run("chattr -i GAME/old/x");
        player(&disk.root).get_exactly(&studio, 1);
    });
}

#[test]
fn a_game_that_has_its_pack_open_by_another_path() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    with_private_mounts(|| {
        player(&home).get_exactly(&studio, 0);
        let app = made(&home.path().join("app"));
        system(&format!("mount --bind {}/game {}", home.path().display(), app.display()));
        let _open = File::open(app.join("data/main.pak")).unwrap();
        system(&format!("umount -l {}", app.display()));
        assert_refused(home.path(), &studio, "\"data/main.pak\" is in use");
    });
}

#[test]
fn a_user_who_may_write_the_folder_but_not_set_its_modes() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    with_private_mounts(|| {
        player(&home).get_exactly(&studio, 0);
        system(&format!("chmod -R a+rwX {}", home.path().display()));
        become_nobody();
        assert_refused(home.path(), &studio, "can't set the mode");
    });
}

#[test]
fn room_that_a_backup_holds_on_to() {
    let _turn = take_turn();
    let old = Tree::of(&[("main.pak", 16 * MIB)]);
    let runnable = old.clone().with("main.pak", Node::File(0o755, old.bytes("main.pak").into()));
    let shifted = old.clone().edit("main.pak", |bytes| bytes.insert(0, 1));
    with_private_mounts(|| {
        for (copy, new) in [("--link", &runnable), ("--reflink", &shifted)] {
            let (studio, disk) =
                (Studio::publish(&[&old, new], 1), Image::mount("mkfs.xfs -q", 300));
            let root = disk.root.display();
            player(&disk.root).get_exactly(&studio, 0);
            system(&format!("cp {copy} {root}/game/main.pak {root}/backup"));
            // XFS counts the room of a deleted file as free only after a while, or once it is frozen.
            ["-f", "-u"].iter().for_each(|it| drop(system(&format!("fsfreeze {it} {root}"))));
            let free = rustix::fs::statvfs(&disk.root).map(|it| it.f_bavail * it.f_frsize).unwrap();
            system(&format!("fallocate -l {} {root}/filler", free - 8 * MIB as u64));
            assert_refused(&disk.root, &studio, "more bytes are needed");
        }
    });
}

#[test]
fn a_read_only_folder_is_no_obstacle_to_setting_a_file_aside() {
    let _turn = take_turn();
    let old = Tree::of(&[("game", 9000)]).with("lang", Node::Folder(0o555));
    with_private_mounts(|| {
        let studio = Studio::publish(&[&old, &old.clone().file("lang/pl", "the studio's")], 1);
        let home = home_of_nobody(&studio);
        fs::write(home.path().join("game/lang/pl"), "the player's").unwrap();
        with_private_mounts(|| {
            become_nobody();
            player(&home).get_and_keep(&studio, 1, "lang/pl");
        });
    });
}

#[test]
fn whoever_can_enter_the_folder_can_see_its_journal() {
    let _turn = take_turn();
    let (studio, home, mut seen) = (shifted(), TempDir::new().unwrap(), 0);
    let journal = home.path().join("game").join(JOURNAL);
    let outcome = player(&home).try_get_while(&studio, 0, &mut |_| {
        if journal.exists() {
            assert_eq!(journal.parent().unwrap().metadata().unwrap().mode() & 0o111, 0o111);
            seen += 1;
        }
    });
    assert!(outcome.is_ok() && seen > 0);
}

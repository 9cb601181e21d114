//! Disks that ignore case, or can't hold all that a build may have.

use std::fs::{self, File};

use rand::prelude::*;
use tempfile::TempDir;
use tidecast_builds::Error;
use tidecast_builds::internals::{Disk, Folder};
use tidecast_testing::{system, with_private_mounts};

use crate::crashes::crash;
use crate::memory_disk::MemoryDisk;
use crate::player::{JOURNAL, Player};
use crate::real_disks::{player, take_turn};
use crate::studio::Studio;
use crate::tree::{MIB, Node, Tree};

fn in_lower_case(tree: Tree) -> Tree {
    Tree(tree.0.into_iter().map(|(path, node)| (path.to_lowercase(), node)).collect())
}

#[test]
fn a_build_may_change_the_case_of_its_names_on_either_kind_of_disk() {
    let old = Tree::of(&[
        ("Data/Main.pak", 3 * MIB),
        ("Data/same", MIB),
        ("Readme", 9),
        ("Maps/old", 9),
        ("Help", 9),
    ]);
    let new = in_lower_case(old.clone()).edit("data/main.pak", |bytes| bytes.insert(MIB, 1));
    let new = new.file("maps", "flat").file("help/index", "deep");
    let (studio, random) = (Studio::publish(&[&old, &new], 1), &mut StdRng::seed_from_u64(0));
    for (ignores_case, is_tight) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut player = <Player>::default();
        (player.disk.ignores_case, player.disk.is_tight) = (ignores_case, is_tight);
        player.get_exactly(&studio, 0);
        let spell = |tree| if ignores_case { in_lower_case(tree) } else { tree };
        for trial in 0..40 {
            let wanted = 1 - trial % 2;
            if trial > 1 {
                crash(&mut player, &studio, wanted, random);
            }
            assert_eq!(player.get(&studio, wanted).fetched, 0, "trial {trial}");
            let found = player.tree().without(".tidecast");
            assert_eq!(spell(found), spell(studio.trees[wanted].clone()), "trial {trial}");
        }
    }
}

#[test]
fn a_players_file_is_not_taken_for_the_builds_by_its_case() {
    let old = Tree::of(&[("game", 90_000)]).file("Save", "template");
    let new = old.clone().without("Save").file("save", "template 2");
    let studio = Studio::publish(&[&old, &new], 1);
    let mut player = Player::with(&studio, 0);
    Tree::default().file("save", "level 9").write_to(&mut player.disk);
    player.get(&studio, 1);
    assert_eq!(player.tree(), new.file("save.yours-1", "level 9"));
}

#[test]
fn what_the_disk_cannot_hold_stops_the_update_before_any_change() {
    let old = Tree::of(&[("game", MIB)]);
    for (path, node) in [
        ("run", Node::Link("game".into())),
        ("why?", Node::Folder(0o755)),
        ("audio/aux", Node::File(0o644, vec![1])),
    ] {
        let new = old.clone().edit("game", |bytes| bytes.insert(0, 1)).with(path, node);
        let (studio, mut player) = (Studio::publish(&[&old, &new], 1), <Player>::default());
        player.disk.is_like_fat = true;
        player.get_exactly(&studio, 0);
        let error = player.try_get(&studio, 1).unwrap_err().to_string();
        assert!(error.starts_with(&format!("this disk can't hold {path:?}")), "{error}");
        assert_eq!(player.tree(), old);
        player.get_exactly(&studio, 0);
    }
}

#[test]
fn a_respelled_file_is_still_the_builds_when_its_folder_becomes_a_file() {
    let trees =
        ["maps/Town", "maps/town", "maps"].map(|it| Tree::of(&[("game", 9000)]).file(it, "a"));
    let (studio, mut player) = (Studio::publish(&trees.each_ref(), 0), <Player>::default());
    player.disk.ignores_case = true;
    player.get(&studio, 0);
    player.get(&studio, 1);
    player.get_exactly(&studio, 2);
}

#[test]
fn a_disk_with_too_few_inodes_stops_the_update_before_any_change() {
    let _turn = take_turn();
    let old = Tree::of(&[("game", 90_000)]);
    let levels = (0..40).map(|level| format!("level-{level}/map"));
    let new = levels.fold(Tree::of(&[("game", 90_001)]), |tree, path| tree.file(&path, "a map"));
    let (studio, home) = (Studio::publish(&[&old, &new], 1), TempDir::new().unwrap());
    with_private_mounts(|| {
        let home = home.path().display().to_string();
        system(&format!("mount -t tmpfs -o nr_inodes=70 tmpfs {home}"));
        player(&home).get_exactly(&studio, 0);
        let error = player(&home).try_get(&studio, 1).unwrap_err().to_string();
        assert!(!player(&home).has_journal(), "{error}");
        assert_eq!(player(&home).tree().without(".tidecast"), old);
        system(&format!("mount -o remount,nr_inodes=120 {home}"));
        player(&home).get_exactly(&studio, 1);
    });
}

/// It has the first of two builds that differ in `slot`, and a save there.
fn player_on_a_disk_that_copies() -> (Studio, Player) {
    let old = Tree::of(&[("game", 90_000)]).file("slot", "empty");
    let studio = Studio::publish(&[&old, &old.clone().file("slot", "still empty")], 1);
    let mut player = Player::with(&studio, 0);
    Tree::default().file("slot", "level 57").write_to(&mut player.disk);
    player.disk.sync().unwrap();
    player.disk.moves_by_copy = true;
    (studio, player)
}

#[test]
fn a_save_that_cannot_be_copied_gets_a_name_that_no_game_uses_whenever_a_kill_comes() {
    let (studio, mut start) = player_on_a_disk_that_copies();
    let save = start.disk.inode("slot").unwrap();
    start.disk.worn = Some((save, 3));
    for fuse in 0..=start.clone().get(&studio, 1).operations {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        let _killed = player.try_get(&studio, 1);
        player.fuse = None;
        player.try_get(&studio, 1).unwrap();
        player.disk.worn = None;
        let mut found = player.tree().without(".tidecast");
        let kept_as =
            found.0.keys().find(|it| player.disk.inode(it) == Some(save)).unwrap().clone();
        assert!(kept_as.starts_with("slot.yours-") && kept_as.len() > 20, "{kept_as}");
        let is_told = player.costs.replaced.iter().any(|it| it.kept_as == Some(kept_as.clone()));
        assert!(is_told, "step {fuse}: {:?}", player.costs.replaced);
        found.0.remove(&kept_as);
        assert_eq!(found, studio.trees[1], "step {fuse}");
    }
}

#[test]
fn a_save_that_is_opened_as_it_moves_waits_under_the_journal_until_it_can_be_copied() {
    let (studio, mut player) = player_on_a_disk_that_copies();
    let save = player.disk.inode("slot").unwrap();
    let open = &mut |disk: &mut MemoryDisk| {
        disk.in_use.extend(disk.inode(JOURNAL).map(|_| save));
    };
    for _ in 0..2 {
        let outcome = player.try_get_while(&studio, 1, open);
        assert!(
            matches!(&outcome, Err(Error::InUse { path, .. }) if path == "slot"),
            "{outcome:?}"
        );
        assert!(player.has_journal());
    }
    player.disk.in_use.clear();
    player.get(&studio, 1);
    assert_eq!(player.tree(), studio.trees[1].clone().file("slot.yours-1", "level 57"));
}

/// It has no record, and those of both are near it. The wanted index lists so many `earlier` builds.
fn update_a_moved_game_with_an_add_on(earlier: usize) {
    let _turn = take_turn();
    let (old, maps) = (Tree::of(&[("main.pak", 3 * MIB)]), Tree::of(&[("maps.pak", 2 * MIB)]));
    let new = old.clone().edit("main.pak", |bytes| bytes[0] ^= 1);
    let game = Studio::publish(&[&old, &new], earlier);
    let add_on = Studio::with_products(&[("maps-1.0", "maps", &maps)], 0);
    let home = TempDir::new().unwrap();
    for (folder, studio) in [("add-on", &add_on), ("old", &game)] {
        Player::on(Folder::lock(&home.path().join(folder)).unwrap()).get_exactly(studio, 0);
    }
    let with_maps = |tree: Tree| tree.file("maps.pak", maps.bytes("maps.pak"));
    with_maps(old).write_to(&mut player(&home).disk);
    let mut player = player(&home);
    // Nothing names a build that the index does not list, so its files are kept too.
    let kept = if earlier == 0 { "main.pak.yours-1" } else { "nothing" };
    if earlier == 0 {
        let refusal = player.try_get(&game, 1);
        assert!(matches!(refusal, Err(Error::UnknownGame { .. })), "{refusal:?}");
        player.request.replace = true;
    }
    player.get(&game, 1);
    assert_eq!(player.tree().without(kept), with_maps(new));
}

#[test]
fn a_copy_of_a_game_is_not_taken_for_the_add_on_in_it() {
    update_a_moved_game_with_an_add_on(1);
}

#[test]
fn an_old_game_that_has_moved_is_not_taken_for_the_add_on_in_it() {
    update_a_moved_game_with_an_add_on(0);
}

#[test]
fn room_that_goes_while_an_update_is_staged_stops_it_before_any_change() {
    let _turn = take_turn();
    let old = Tree::of(&[("game", 90_000), ("main.pak", 6 * MIB)]);
    let new = old.clone().edit("main.pak", |bytes| bytes[MIB - 9..MIB + 9].fill(0));
    let (studio, home) = (Studio::publish(&[&old, &new], 0), TempDir::new().unwrap());
    with_private_mounts(|| {
        let (path, filler) = (home.path().display(), home.path().join("filler"));
        system(&format!("mount -t tmpfs -o size=24m tmpfs {path}"));
        player(&home).get_exactly(&studio, 0);
        // The update must then copy the pack's unchanged pieces.
        fs::hard_link(home.path().join("game/main.pak"), home.path().join("backup")).unwrap();
        let staged = home.path().join(format!("game/.tidecast/{:.16}/1", studio.indexes[1].build));
        let outcome = player(&home).try_get_while(&studio, 1, &mut |_| {
            if staged.exists() && !filler.exists() {
                fs::write(&filler, vec![1; 32 * MIB]).unwrap_err();
                let file = File::options().write(true).open(&filler).unwrap();
                file.set_len(file.metadata().unwrap().len() - 2 * MIB as u64).unwrap();
            }
        });
        assert!(matches!(outcome, Err(Error::DiskFull { .. })), "{outcome:?}");
        assert_eq!(player(&home).tree(), old);
    });
}

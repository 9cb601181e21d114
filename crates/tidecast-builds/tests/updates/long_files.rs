//! What a player has changed in a long file is kept as pieces, and can be put back.

use std::fs;

use rand::prelude::*;
use tempfile::TempDir;
use tidecast_builds::internals::{Change, Disk, put_back_on};
use tidecast_builds::{Error, Onto};
use tidecast_testing::{system, with_private_mounts};

use crate::memory_disk::MemoryDisk;
use crate::player::Player;
use crate::real_disks::{player, take_turn};
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

const PACK: &str = "data/main.pak";
const PIECES: &str = "data/main.pak.yours-1.pieces";
const LENGTH: usize = 66 * MIB + 9;
const MOD_AT: u64 = 7 * MIB as u64 + 5;

fn game() -> Tree {
    let mut pack = noise(0, MIB).repeat(67);
    pack.truncate(LENGTH);
    Tree::default().file(PACK, pack).file("notes", "1")
}

fn shifted() -> Tree {
    game().edit(PACK, |bytes| bytes.insert(3, 1))
}

/// Returns the pack as the mod leaves it.
fn add_mod<D: Disk>(player: &mut Player<D>) -> Vec<u8> {
    player.disk.change(PACK, Change::Write(MOD_AT, &noise(9, 2 * MIB))).unwrap();
    player.disk.sync().unwrap();
    player.tree().bytes(PACK).into()
}

#[track_caller]
fn assert_put_back<D: Disk>(player: &mut Player<D>, pieces: &str, own: &[u8]) {
    assert_eq!(put_back_on(&mut player.disk, pieces, Onto::SameVersion).unwrap(), PACK);
    assert!(player.tree().bytes(PACK) == own, "it is not the player's file");
}

#[test]
fn every_kind_of_change_survives_a_repair_and_an_update_of_another_file() {
    let studio = Studio::publish(&[&game(), &game().file("notes", "2")], 0);
    let (start, more) = (Player::with(&studio, 0), noise(9, 2 * MIB));
    for (change, most_kept) in [
        (Change::Write(MOD_AT, &more), 3 * MIB),
        (Change::Write(LENGTH as u64, &more), 3 * MIB),
        (Change::Resize(65 * MIB as u64 - 1), MIB),
        (Change::Resize(65 * MIB as u64), 0),
        (Change::Resize(80 * MIB as u64), MIB),
        (Change::Punch(MIB as u64..21 * MIB as u64), 0),
    ] {
        for wanted in [0, 1] {
            let mut player = start.clone();
            player.request.checks_fully = true;
            player.disk.change(PACK, change.clone()).unwrap();
            let own = player.tree().bytes(PACK).to_vec();
            player.get_and_keep_pieces(&studio, wanted, PACK);
            assert!(player.tree().bytes(PIECES).len() < most_kept + 4096);
            assert_put_back(&mut player, PIECES, &own);
        }
    }
}

#[test]
fn pieces_are_kept_once_and_never_overwrite_a_later_change() {
    let studio = Studio::publish(&[&game()], 0);
    let mut player = Player::with(&studio, 0);
    let own = add_mod(&mut player);
    for _ in 0..2 {
        player.get_and_keep_pieces(&studio, 0, PACK);
        assert_put_back(&mut player, PIECES, &own);
    }
    player.damage(PACK, MOD_AT as usize);
    let before = player.tree();
    for onto in [Onto::SameVersion, Onto::AnyVersion] {
        let error = put_back_on(&mut player.disk, PIECES, onto).unwrap_err().to_string();
        assert!(error.contains("has changes that they would overwrite"), "{error}");
        assert_eq!(player.tree(), before);
    }
    player.get(&studio, 0);
    assert_put_back(&mut player, "data/main.pak.yours-2.pieces", before.bytes(PACK));
}

#[test]
fn damaged_pieces_are_neither_put_back_nor_counted_on() {
    let studio = Studio::publish(&[&game()], 0);
    let mut start = Player::with(&studio, 0);
    let own = add_mod(&mut start);
    start.get(&studio, 0);
    for at in [0, MIB, 3 * MIB + 100, start.tree().bytes(PIECES).len() - 8] {
        let mut player = start.clone();
        player.damage(PIECES, at);
        let error = put_back_on(&mut player.disk, PIECES, Onto::AnyVersion).unwrap_err();
        assert!(error.to_string().contains("it is damaged"), "{error}");
        assert!(player.tree().bytes(PACK) == studio.trees[0].bytes(PACK));
        add_mod(&mut player);
        player.get(&studio, 0);
        assert_put_back(&mut player, "data/main.pak.yours-2.pieces", &own);
    }
}

#[test]
fn a_mod_survives_an_update_a_rollback_and_another_game_and_needs_its_own_version() {
    let other = Tree::default().file(PACK, noise(5, MIB).repeat(65));
    let builds = [("kestrel-1.0", &game()), ("kestrel-1.1", &shifted()), ("hawk-1.0", &other)];
    let studio = Studio::declaring(&builds, 1);
    for (from, to) in [(0, 1), (1, 0), (0, 2)] {
        let mut player = Player::with(&studio, from);
        player.request.replace = to == 2;
        let own = add_mod(&mut player);
        player.get_and_keep_pieces(&studio, to, PACK);
        let outcome = put_back_on(&mut player.disk, PIECES, Onto::SameVersion);
        let Err(Error::NeedsBuild { build, .. }) = outcome else { panic!("{outcome:?}") };
        assert!(build == builds[from].0 && player.tree().without(PIECES) == studio.trees[to]);

        let (mut forced, kept) = (player.clone(), 7 * MIB..10 * MIB);
        put_back_on(&mut forced.disk, PIECES, Onto::AnyVersion).unwrap();
        let overlay = |it: &mut Vec<u8>| it[kept.clone()].copy_from_slice(&own[kept]);
        assert_eq!(forced.tree().without(PIECES), studio.trees[to].clone().edit(PACK, overlay));

        player.get(&studio, from);
        assert_put_back(&mut player, PIECES, &own);
    }
}

#[test]
fn a_mod_survives_a_kill_or_a_power_cut_at_any_step() {
    let (studio, random) =
        (Studio::publish(&[&game(), &shifted()], 1), &mut StdRng::seed_from_u64(0));
    let mut start = Player::with(&studio, 0);
    start.disk.is_tight = true;
    let own = add_mod(&mut start);
    let mut whole = start.clone();
    // Every step from the first copy of a piece to the first freed byte, and then a few.
    let (mut steps, mut first, mut last) = (0, None, None);
    let note_step = &mut |disk: &mut MemoryDisk| {
        steps += 1;
        first = first.or(disk.inode(".tidecast/taken").map(|_| steps));
        last = last.or(disk.inode(PIECES).map(|_| steps + 9));
    };
    whole.try_get_while(&studio, 1, note_step).unwrap();
    assert!(whole.costs.punched > 0);
    for fuse in (first.unwrap()..last.unwrap()).chain([steps / 2, steps - 3]) {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        player.try_get(&studio, 1).unwrap_err();
        player.fuse = None;
        if random.random_bool(0.7) {
            player.disk.cut_power(random);
        }
        player.get(&studio, 0);
        let found = player.tree().without(".tidecast");
        assert_eq!(found.without(PIECES), studio.trees[0], "step {fuse}");
        assert_put_back(&mut player, PIECES, &own);
    }
}

#[test]
fn a_mod_that_is_made_during_an_update_survives_though_no_time_shows_it() {
    let studio = Studio::publish(&[&game(), &game().edit(PACK, |it| it[8 * MIB] ^= 1)], 1);
    let (mut player, mut own) = (Player::with(&studio, 0), None);
    player.disk.has_no_times = true;
    let modify = &mut |disk: &mut MemoryDisk| {
        if own.is_none() && disk.inode(".tidecast/taken").is_some() {
            disk.change(PACK, Change::Write(8 * MIB as u64, b"a mod")).unwrap();
            own = Some(Tree::read_from(disk).bytes(PACK).to_vec());
        }
    };
    player.try_get_while(&studio, 1, modify).unwrap();
    assert_put_back(&mut player, PIECES, &own.unwrap());
}

#[test]
fn what_can_be_read_of_a_mod_with_a_bad_sector_is_kept() {
    let studio = Studio::publish(&[&game()], 0);
    let mut player = Player::with(&studio, 0);
    let (mut own, sector) = (add_mod(&mut player), 8 * MIB + 4096..8 * MIB + 8192);
    player.disk.worn = Some((player.disk.inode(PACK).unwrap(), sector.start as u64 + 7));
    player.get_and_keep_pieces(&studio, 0, PACK);
    own[sector.clone()].copy_from_slice(&studio.trees[0].bytes(PACK)[sector]);
    assert_put_back(&mut player, PIECES, &own);
}

fn resize(home: &TempDir, bytes: usize) {
    system(&format!("mount -o remount,size={bytes} {}", home.path().display()));
}

#[test]
fn a_mod_needs_room_only_for_itself_and_an_update_without_that_says_how_much() {
    let _turn = take_turn();
    let (studio, home) = (Studio::publish(&[&game(), &shifted()], 1), TempDir::new().unwrap());
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs tmpfs {}", home.path().display()));
        player(&home).get_exactly(&studio, 0);
        let mut own = game().bytes(PACK).to_vec();
        own[20 * MIB..40 * MIB].reverse();
        fs::write(home.path().join("game").join(PACK), &own).unwrap();
        resize(&home, 76 * MIB);
        let outcome = player(&home).try_get(&studio, 1);
        let Err(Error::DiskFull { needed }) = outcome else { panic!("{outcome:?}") };
        assert_eq!(player(&home).tree().without(".tidecast"), game().file(PACK, own.clone()));
        assert!(needed < 40 * MIB as u64, "{needed}");
        resize(&home, 76 * MIB + needed as usize);
        player(&home).get_and_keep_pieces(&studio, 1, PACK);
        resize(&home, 200 * MIB);
        player(&home).get(&studio, 0);
        assert_put_back(&mut player(&home), PIECES, &own);
    });
}

#[test]
fn a_patch_that_does_not_fit_asks_for_the_room_of_a_mod_too() {
    let _turn = take_turn();
    let new = shifted().file("level", noise(3, 3 * MIB));
    let (studio, home) = (Studio::publish(&[&game(), &new], 1), TempDir::new().unwrap());
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs tmpfs {}", home.path().display()));
        player(&home).get_exactly(&studio, 0);
        let mut own = game().bytes(PACK).to_vec();
        own[20 * MIB..40 * MIB].reverse();
        fs::write(home.path().join("game").join(PACK), &own).unwrap();
        resize(&home, 68 * MIB);
        let outcome = player(&home).try_get(&studio, 1);
        let Err(Error::DiskFull { needed }) = outcome else { panic!("{outcome:?}") };
        assert!(needed < LENGTH as u64, "{needed}");
        resize(&home, 68 * MIB + needed as usize);
        player(&home).get_and_keep_pieces(&studio, 1, PACK);
    });
}

#[test]
fn a_changed_pack_that_a_build_drops_stays_whole_only_if_there_is_room() {
    let _turn = take_turn();
    let renamed = game().without("data").file("renamed.pak", game().bytes(PACK));
    let studio = Studio::publish(&[&game(), &renamed], 1);
    for (mebibytes, kept_as) in [(200, PACK), (84, PIECES)] {
        let home = TempDir::new().unwrap();
        with_private_mounts(|| {
            system(&format!("mount -t tmpfs -o size={mebibytes}m tmpfs {}", home.path().display()));
            player(&home).get_exactly(&studio, 0);
            let own = add_mod(&mut player(&home));
            player(&home).get(&studio, 1);
            let kept = player(&home).tree().0[kept_as].clone();
            assert_eq!(player(&home).tree(), renamed.clone().with(kept_as, kept));
            if kept_as != PACK {
                player(&home).get(&studio, 0);
                assert_put_back(&mut player(&home), kept_as, &own);
            }
            assert!(player(&home).tree().bytes(PACK) == own);
        });
    }
}

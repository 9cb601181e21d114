//! An update reads what it changes, leaves the rest, and stakes no byte on a stamp.

use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;
use tidecast_builds::Onto;
use tidecast_builds::internals::{Change, Disk, Record, put_back_on};

use crate::memory_disk::MemoryDisk;
use crate::player::{Costs, Player};
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

fn read(costs: &Costs) -> usize {
    costs.proven.load(Relaxed)
}

/// Each build changes only `code`.
fn hotfixes() -> Studio {
    let game = Tree::of(&[("data/main.pak", 3 * MIB), ("data/maps/first", 9000), ("settings", 50)]);
    let builds = [0, 1, 2].map(|seed| game.clone().file("code", noise(seed, 1000)));
    Studio::publish(&builds.each_ref(), 1)
}

/// The second changes piece 3 of a long file. The third has none of that file's bytes.
fn long_packs() -> Studio {
    let old = Tree::default().file("main.pak", noise(0, MIB + 1).repeat(65));
    let new = old.clone().edit("main.pak", |bytes| bytes[3 * MIB] ^= 1);
    Studio::publish(&[&old, &new, &Tree::of(&[("main.pak", 9000)])], 1)
}

/// Its stamps show no write at all.
fn with_lying_stamps(studio: &Studio) -> Player {
    let mut player = <Player>::default();
    player.disk.has_no_times = true;
    player.get_exactly(studio, 0);
    player
}

#[test]
fn an_update_reads_only_what_it_changes_and_a_check_reads_all() {
    let studio = hotfixes();
    let (mut player, size) = (Player::with(&studio, 0), studio.indexes[0].size as usize);
    let quick = player.get_exactly(&studio, 1);
    // The old file before it goes, and the new one once it is written.
    assert_eq!((read(&quick), quick.is_verified), (2000, false));
    let unasked = player.get_exactly(&studio, 1);
    assert_eq!((read(&unasked), unasked.is_verified), (size, true));
    player.request.checks_fully = true;
    let asked = player.get_exactly(&studio, 2);
    assert!(read(&asked) > size && asked.is_verified);
}

#[test]
fn a_changed_file_is_left_and_listed_and_read_once_until_a_check_keeps_it() {
    let studio = hotfixes();
    let mut player = Player::with(&studio, 0);
    player.damage("data/main.pak", 0);
    player.damage("settings", 50);
    let own = player.tree();
    for (number, bytes) in [(1, 3 * MIB + 2000), (2, 2000)] {
        let costs = player.get(&studio, number);
        assert_eq!(player.tree(), own.clone().file("code", studio.trees[number].bytes("code")));
        assert_eq!((read(&costs), costs.fetched, &costs.replaced[..]), (bytes, 0, &[][..]));
        assert_eq!(costs.left, ["data/main.pak", "settings"]);
    }
    let check = player.get(&studio, 2);
    assert!(check.left.is_empty() && check.replaced.len() == 2);
    let kept = player.tree().without("settings.yours-1").without("data/main.pak.yours-1");
    assert_eq!(kept, studio.trees[2]);
}

#[test]
fn a_file_that_was_only_touched_is_read_once_and_one_that_is_gone_comes_back() {
    let studio = hotfixes();
    let mut player = Player::with(&studio, 0);
    player.disk.change("data/main.pak", Change::Write(0, &[])).unwrap();
    player.disk.change("data/maps/first", Change::Remove).unwrap();
    for (number, bytes) in [(1, 3 * MIB + 11_000), (2, 2000)] {
        let costs = player.get_exactly(&studio, number);
        assert_eq!((read(&costs), costs.left.len()), (bytes, 0));
    }
}

#[test]
fn a_change_that_is_made_during_the_download_is_listed_too() {
    let (studio, mut steps) = (hotfixes(), 0);
    let mut player = Player::with(&studio, 0);
    let meddle = &mut |disk: &mut MemoryDisk| {
        steps += usize::from(disk.stat(".tidecast/taken").unwrap().is_some());
        if steps == 1 {
            disk.change("settings", Change::Write(0, b"louder")).unwrap();
        }
    };
    player.try_get_while(&studio, 1, meddle).unwrap();
    assert_eq!(player.costs.left, ["settings"]);
}

#[test]
fn an_update_that_is_cut_short_at_any_step_still_leaves_the_players_settings() {
    let studio = hotfixes();
    let mut before = Player::with(&studio, 0);
    before.damage("settings", 0);
    before.disk.sync().unwrap();
    let own = before.tree();
    for fuse in 0..before.clone().get(&studio, 1).operations {
        for wanted in [1, 2] {
            let mut player = Player { fuse: Some(fuse), ..before.clone() };
            player.try_get(&studio, 1).unwrap_err();
            player.disk.cut_power(&mut StdRng::seed_from_u64(fuse as u64));
            player.fuse = None;
            // A run with nothing to update is a check.
            let record = Record::decode(&player.disk.record().unwrap()).unwrap();
            if record.manifest.id() != studio.indexes[wanted].build {
                assert_eq!(player.get(&studio, wanted).left, ["settings"], "after {fuse}");
                let code = studio.trees[wanted].bytes("code");
                assert_eq!(player.tree(), own.clone().file("code", code));
            }
        }
    }
}

#[test]
fn files_whose_stamps_lie_are_neither_overwritten_nor_deleted_however_many_they_are() {
    let build = |seed: u64, count: u64| {
        let file = |tree: Tree, at: u64| tree.file(&format!("save-{at}"), noise(seed + at, 900));
        (0..count).fold(Tree::of(&[("game", 90_000)]), file)
    };
    let (old, new) = (build(10, 16), build(50, 8));
    let studio = Studio::publish(&[&old, &new], 1);
    let mut player = with_lying_stamps(&studio);
    (0..16).for_each(|at| player.damage(&format!("save-{at}"), 0));
    let (own, mut tight) = (player.tree(), player.clone());
    player.get(&studio, 1);
    tight.disk.is_tight = true;
    tight.get(&studio, 1);
    assert_eq!(tight.tree(), player.tree());
    let keep = |tree: Tree, at| {
        let kept_as = format!("save-{at}{}", if at < 8 { ".yours-1" } else { "" });
        tree.file(&kept_as, own.bytes(&format!("save-{at}")))
    };
    assert_eq!(player.tree(), (0..16).fold(new, keep));
}

#[test]
fn a_hotfix_in_a_long_file_reads_only_the_piece_that_it_replaces() {
    let studio = long_packs();
    let mut player = Player::with(&studio, 0);
    for number in [1, 0] {
        player.disk.is_tight = number == 0;
        let costs = player.get_exactly(&studio, number);
        assert!(read(&costs) <= 3 * MIB, "it read {}", read(&costs));
    }
}

#[test]
fn a_mod_that_a_stamp_hides_in_a_long_file_is_kept_if_it_is_in_the_way_and_stays_if_not() {
    let studio = long_packs();
    for (piece, wanted) in [(3, 1), (9, 1), (9, 2)] {
        let mut player = with_lying_stamps(&studio);
        player.damage("main.pak", piece * MIB + 100);
        match (piece, wanted) {
            (3, _) => drop(player.get_and_keep_pieces(&studio, 1, "main.pak")),
            (_, 2) => drop(player.get_and_keep(&studio, 2, "main.pak")),
            _ => {
                let own = player.tree().edit("main.pak", |bytes| bytes[3 * MIB] ^= 1);
                player.get(&studio, 1);
                assert_eq!(player.tree(), own);
            }
        }
    }
}

/// Updates a long file on a disk with change times, and has `meddle` act once just before it moves.
fn update_while(studio: &Studio, checks_fully: bool, meddle: fn(&mut MemoryDisk)) -> Player {
    let (mut player, mut meddle) = (<Player>::default(), Some(meddle));
    player.disk.change_times = Some(Default::default());
    player.get_exactly(studio, 0);
    player.request.checks_fully = checks_fully;
    let once = &mut |disk: &mut MemoryDisk| {
        if disk.inode(".tidecast/taken/unconfirmed").is_some() {
            meddle.take().into_iter().for_each(|meddle| meddle(disk));
        }
    };
    player.try_get_while(studio, 1, once).unwrap();
    player
}

#[test]
fn a_mod_that_changes_no_time_is_kept_though_the_file_was_read_before_it() {
    let studio = long_packs();
    let mut player =
        update_while(&studio, true, |disk| disk.write_unseen("main.pak", 3 * MIB, b"a mod"));
    player.get(&studio, 0);
    put_back_on(&mut player.disk, "main.pak.yours-1.pieces", Onto::SameVersion).unwrap();
    assert_eq!(&player.tree().bytes("main.pak")[3 * MIB..][..5], b"a mod");
}

#[test]
fn a_mod_that_keeps_its_time_is_told_of_though_it_comes_just_before_the_move() {
    let studio = long_packs();
    let mut player = update_while(&studio, false, |disk| {
        disk.write_unseen("main.pak", 9 * MIB, b"a mod");
        disk.note_change_time("main.pak");
    });
    assert_eq!(player.tree().without("main.pak.yours-1.pieces"), studio.trees[1]);
    assert_eq!(player.costs.replaced.len(), 1);
}

#[test]
fn the_old_build_stays_until_all_is_fetched_that_a_mod_of_a_patchs_source_has_made_necessary() {
    let old = Tree::of(&[("a.pak", 16 * MIB), ("shared.pak", 9 * MIB)]);
    let level = [b"level", old.bytes("shared.pak")].concat();
    let new = old.clone().edit("a.pak", |bytes| bytes.insert(0, 1)).file("z.pak", level);
    let mut studio = Studio::publish(&[&old, &new], 1);
    let mut player = Player::with(&studio, 0);
    (player.disk.is_tight, player.disk.free) = (true, Some(60 << 20));
    studio.titles.remove(&studio.indexes[1].full.name());
    let (staged, mut own) = (format!(".tidecast/{:.16}/0", studio.indexes[1].build), None);
    let meddle = &mut |disk: &mut MemoryDisk| {
        if own.is_none() && disk.inode(&staged).is_some() {
            disk.change("shared.pak", Change::Write(9, b"a mod")).unwrap();
            own = Some(Tree::read_from(disk).without(".tidecast"));
        }
    };
    player.try_get_while(&studio, 1, meddle).unwrap_err();
    assert!(!player.has_journal());
    assert_eq!(Some(player.tree().without(".tidecast")), own);
}

#[test]
fn a_hidden_mod_in_an_unread_piece_survives_a_crash_at_any_step_and_whatever_is_asked_for_next() {
    let studio = long_packs();
    let mut before = with_lying_stamps(&studio);
    before.damage("main.pak", 9 * MIB);
    before.disk.sync().unwrap();
    let own = before.tree();
    let mut rescues = 0;
    for fuse in 0..before.clone().get(&studio, 1).operations {
        let mut player = Player { fuse: Some(fuse), ..before.clone() };
        player.try_get(&studio, 1).unwrap_err();
        player.disk.cut_power(&mut StdRng::seed_from_u64(fuse as u64));
        player.fuse = None;
        if player.disk.stat("main.pak").unwrap().is_some() {
            continue;
        }
        let costs = player.get(&studio, 1 + fuse % 2);
        let has_mod = |bytes: &[u8]| bytes.get(9 * MIB..9 * MIB + 8) == Some(b"damaged!");
        let found = player.tree();
        if let Some(pieces) = costs.replaced.iter().find_map(|it| it.pieces.as_ref()) {
            rescues += 1;
            player.get(&studio, 0);
            put_back_on(&mut player.disk, pieces, Onto::SameVersion).unwrap();
            assert!(player.tree().bytes("main.pak") == own.bytes("main.pak"), "after {fuse}");
        } else {
            assert!(found.0.keys().any(|path| has_mod(found.bytes(path))), "after {fuse}");
        }
    }
    assert!(rescues > 0);
}

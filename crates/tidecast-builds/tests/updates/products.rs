//! Builds replace each other exactly when their products are equal, and an older folder needs somebody's word.

use std::fs;
use std::os::unix::fs::MetadataExt;

use tempfile::TempDir;
use tidecast_builds::internals::{Change, Disk, Record};
use tidecast_builds::{Build, Error, Index, OutwardLinks, Product};
use tidecast_testing::{system, with_private_mounts};

use crate::durability::Image;
use crate::player::{JOURNAL, Player, RECORD};
use crate::real_disks::{become_nobody, player, shifted, take_turn};
use crate::studio::{QUIET, Studio};
use crate::tree::{MIB, Tree, noise};

/// Two builds that have one layout, and whose engine is so many of their 20 parts.
pub fn with_one_engine(parts: usize) -> [Tree; 2] {
    let engine = Tree::default().file("engine", noise(0, parts * 10_000));
    [1, 2].map(|seed| engine.clone().file("main.pak", noise(seed, (20 - parts) * 10_000)))
}

/// Nothing may have been downloaded or changed.
#[track_caller]
pub fn refusal<D: Disk>(player: &mut Player<D>, studio: &Studio, number: usize) -> Error {
    let before = player.tree();
    player.costs = Default::default();
    let error = player.try_get(studio, number).unwrap_err();
    assert_eq!((player.tree(), player.costs.downloaded()), (before, 0));
    error
}

pub fn vouch<D>(player: &mut Player<D>, product: &str) {
    (player.request.product, player.request.vouches_for_folder) = (product.parse().ok(), true);
}

#[test]
fn another_product_is_refused_whatever_it_shares_unless_it_is_to_replace_the_installed_one() {
    for (old, new, engine) in [
        ("sku-10442", "sku-20917", 16),
        ("ue-5.3-kestrel", "ue-5.3-kestrel-racing", 4),
        ("kestrel-1.0", "kestrel-1.0-maps", 1),
        ("kestrel-1.0", "kestrel-1.1", 19),
        ("kestrel-1.0", "hawk-1.0", 20),
    ] {
        let [first, second] = &with_one_engine(engine);
        for (one, other) in [("kestrel", "hawk"), ("acme/game", "zeta/game"), ("acme/game", "game")]
        {
            let studio = Studio::with_products(&[(old, one, first), (new, other, second)], 1);
            for (from, to) in [(0, 1), (1, 0)] {
                let mut player = <Player>::default();
                player.request.branch = "live".parse().ok();
                player.get_exactly(&studio, from);
                vouch(&mut player, [one, other][to]);
                assert!(matches!(refusal(&mut player, &studio, to), Error::AnotherGame(_)));
                let mut uninstalled = <Player>::default();
                uninstalled.disk.set_record(&player.disk.record().unwrap()).unwrap();
                uninstalled.get_exactly(&studio, to);
                player.request.replace = true;
                player.get_exactly(&studio, to);
                player.request = Default::default();
                assert!(matches!(refusal(&mut player, &studio, from), Error::AnotherGame(_)));
            }
        }
    }
}

#[test]
fn an_update_is_taken_whatever_it_is_called_and_however_little_it_shares() {
    let trees = ["demo", "data/main.pak"].map(|path| Tree::of(&[(path, 90_000)]));
    for (old, new) in [
        ("kestrel-41-3fa9c1", "kestrel-42-77ab01"),
        ("kestrel-3FA9C1", "kestrel-77AB01"),
        ("kestrel-1.0-preview", "kestrel-1.0-final"),
        ("kestrel-2027-01-09", "kestrel-2027-01-10-patch1"),
        ("osprey-20270109", "osprey-20270110-g3fa9c1d"),
        ("merlin-41", "merlin-42-fix"),
        ("kestrel-1.0-win64-release", "kestrel-1.1-hotfix1-win64"),
        ("alpha", "hawk"),
    ] {
        let studio =
            Studio::with_products(&[(old, "game", &trees[0]), (new, "game", &trees[1])], 0);
        let mut player = <Player>::default();
        [0, 1, 0].into_iter().for_each(|wanted| _ = player.get_exactly(&studio, wanted));
    }
}

#[test]
fn a_first_install_that_was_killed_is_of_its_product_too() {
    let trees = ["demo", "main.pak", "demo"].map(|path| Tree::of(&[(path, 90_000), ("a", 9)]));
    let other = trees[2].clone().file("a", "other");
    let builds =
        [("alpha", "game", &trees[0]), ("next", "game", &trees[1]), ("hawk", "hawk", &other)];
    let (studio, mut journals) = (Studio::with_products(&builds, 0), 0);
    for fuse in 0..<Player>::default().get(&studio, 0).operations {
        let mut player = Player { fuse: Some(fuse), ..<Player>::default() };
        player.try_get(&studio, 0).unwrap_err();
        player.fuse = None;
        if player.disk.stat("a").unwrap().is_some() {
            journals += usize::from(player.has_journal());
            assert!(matches!(refusal(&mut player, &studio, 2), Error::AnotherGame(_)));
        }
        player.get_exactly(&studio, 1);
    }
    assert!(journals > 0);
}

#[test]
fn another_products_preload_is_refused_before_it_is_downloaded() {
    let [first, second] = &with_one_engine(16);
    let mut studio = Studio::with_preload(&[first, second], 1, Some(1));
    let mut player = Player::with(&studio, 0);
    studio.indexes[1].product = "hawk".parse().ok();
    assert!(matches!(player.try_preload(&studio, 1), Err(Error::AnotherGame(_))));
    assert_eq!(&player.tree(), first);
}

#[test]
fn a_folder_with_no_record_is_adopted_only_if_it_is_wholly_a_version_or_the_launcher_says_so() {
    let [game, look_alike] = with_one_engine(19);
    let new = game.clone().edit("engine", |bytes| bytes[0] ^= 1);
    let studio = Studio::publish(&[&game, &new], 1);
    let renamed = look_alike.clone().without("main.pak").file("hawk.pak", "hawk");
    for (tree, is_adopted) in [(&game, true), (&new, true), (&look_alike, false), (&renamed, false)]
    {
        let mut player = <Player>::default();
        tree.write_to(&mut player.disk);
        if is_adopted {
            player.get_exactly(&studio, 1);
            continue;
        }
        let error = refusal(&mut player, &studio, 1);
        assert!(matches!(error, Error::UnknownGame { product: Some(_), .. }), "{error}");
        vouch(&mut player, "game");
        player.get(&studio, 1);
        let own = tree.0.iter().find(|it| it.0.ends_with(".pak")).unwrap().1;
        assert!(player.tree().0.values().any(|node| node == own));
    }
}

#[test]
fn a_folder_with_no_record_takes_a_game_that_displaces_nothing() {
    let game = Tree::of(&[("game", 90_000), ("saves/readme", 9)]);
    let (studio, mut player) = (Studio::publish(&[&game], 0), <Player>::default());
    Tree::default().file("saves/slot", "level 9").write_to(&mut player.disk);
    player.get(&studio, 0);
    assert_eq!(player.tree(), game.file("saves/slot", "level 9"));
}

#[test]
fn an_edge_reads_the_product_that_an_index_states_and_an_older_index_keeps_its_bytes() {
    let index = Studio::publish(&[&Tree::of(&[("game", 9)])], 0).indexes.remove(0);
    assert_eq!(Product::stated_in(&index.encode()), "game".parse().ok());
    let older = Index { product: None, kin: Some(Vec::new()), ..index }.encode();
    assert_eq!(Product::stated_in(&older), None);
    // An array of seven fields, as 0.6 wrote it.
    assert_eq!(older[tidecast_console::index_mark::MAGIC.len() + 1], 0x87);
}

#[test]
fn a_folder_that_is_copied_or_moved_takes_its_record_along() {
    let _turn = take_turn();
    let old = Tree::of(&[("main.pak", 3 * MIB)]).file("game", "1");
    let mut studio = Studio::publish(&[&old, &old.clone().file("game", "2").file("added", "2")], 1);
    let [home, copied, moved] = [(); 3].map(|()| TempDir::new().unwrap());
    player(&home).get_exactly(&studio, 1);
    system(&format!("cp -r {}/game {}", home.path().display(), copied.path().display()));
    fs::rename(home.path().join("game"), moved.path().join("game")).unwrap();
    assert_eq!(fs::read_dir(&home).unwrap().count(), 0);
    studio.withdraw(1);
    [copied, moved].iter().for_each(|home| _ = player(home).get_exactly(&studio, 0));
}

#[test]
fn an_add_on_that_is_copied_in_with_its_record_does_not_pass_for_the_game() {
    let _turn = take_turn();
    let (old, maps) = (Tree::of(&[("main.pak", 3 * MIB)]), Tree::of(&[("maps.pak", 2 * MIB)]));
    let new = old.clone().edit("main.pak", |bytes| bytes[0] ^= 1);
    let game = Studio::publish(&[&old, &new], 1);
    let add_on = Studio::with_products(&[("maps-1.0", "maps", &maps)], 0);
    for replace in [false, true] {
        let [home, other] = [(); 2].map(|()| TempDir::new().unwrap());
        player(&other).get_exactly(&add_on, 0);
        player(&home).get_exactly(&game, 0);
        system(&format!("cp -a {}/game/. {}/game", other.path().display(), home.path().display()));
        let mut player = player(&home);
        player.request.replace = replace;
        player.get(&game, 1);
        assert_eq!(player.tree(), new.clone().file("maps.pak", maps.bytes("maps.pak")));
    }
}

#[test]
fn an_installed_folder_is_published_without_its_record_unless_its_update_is_unfinished() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    player(&home).get_exactly(&studio, 0);
    let scan = || Build::scan(&home.path().join("game"), OutwardLinks::Refuse, QUIET);
    assert_eq!(scan().unwrap().id(), studio.indexes[0].build);
    player(&home).disk.change(JOURNAL, Change::Resize(0)).unwrap();
    assert!(scan().err().unwrap().to_string().contains("unfinished"));
}

#[test]
fn the_record_has_each_files_size_times_and_identity_and_none_is_trusted() {
    let _turn = take_turn();
    let (studio, home) = (shifted(), TempDir::new().unwrap());
    let game = home.path().join("game");
    for number in [0, 1, 1] {
        player(&home).get_exactly(&studio, number);
        let record = Record::decode(&fs::read(game.join(RECORD)).unwrap()).unwrap();
        let stamps = record.stamps();
        assert_eq!(stamps.len(), record.manifest.files().count());
        for (file, stamp) in record.manifest.files().zip(stamps) {
            let (found, stamp) = (fs::metadata(game.join(file.path)).unwrap(), stamp.unwrap());
            assert_eq!((stamp.size, stamp.marks.inode), (found.len(), found.ino()));
            assert_eq!(stamp.marks.modified, found.mtime() * 1_000_000_000 + found.mtime_nsec());
            assert_eq!(stamp.marks.changed, found.ctime() * 1_000_000_000 + found.ctime_nsec());
        }
    }
    // This disk's marks never change.
    let mut rotten = Player::with(&studio, 0);
    rotten.damage("same", 0);
    rotten.get_and_keep(&studio, 0, "same");
}

#[test]
fn a_record_that_root_has_made_does_not_shut_the_folders_owner_out() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        let home = TempDir::new().unwrap();
        studio.trees[0].write_to(&mut player(&home).disk);
        system(&format!("chown -R 65534 {}", home.path().display()));
        player(&home).get_exactly(&studio, 0);
        become_nobody();
        player(&home).get_exactly(&studio, 1);
    });
}

#[test]
fn a_folder_whose_record_is_lost_is_rolled_back_by_its_label_while_that_is_true() {
    let _turn = take_turn();
    let [old, new] = &with_one_engine(16);
    let studio = Studio::publish(&[old, new], 1);
    with_private_mounts(|| {
        let disk = Image::mount("mkfs.ext4 -q", 64);
        for is_true in [true, false] {
            player(&disk.root).get_exactly(&studio, 1);
            fs::remove_dir_all(disk.root.join("game/.tidecast")).unwrap();
            if is_true {
                player(&disk.root).get_exactly(&studio, 0);
            } else {
                fs::write(disk.root.join("game/main.pak"), "another game").unwrap();
                refusal(&mut player(&disk.root), &studio, 0);
            }
        }
    });
}

#[test]
fn a_folder_is_checked_by_a_user_who_may_not_write_in_it() {
    let _turn = take_turn();
    let studio = shifted();
    with_private_mounts(|| {
        let home = TempDir::new().unwrap();
        player(&home).get_exactly(&studio, 0);
        // The record's stamps are then out of date too.
        system(&format!("chmod -R a+rX {}", home.path().display()));
        become_nobody();
        player(&home).get_exactly(&studio, 0);
    });
}

#[test]
fn the_launchers_word_does_not_outweigh_a_record_though_every_file_has_been_changed() {
    let [first, second] = [1, 2].map(|seed| Tree::default().file("main.pak", noise(seed, 9000)));
    let studio = Studio::with_products(&[("a", "kestrel", &first), ("b", "hawk", &second)], 0);
    let mut player = Player::with(&studio, 0);
    player.damage("main.pak", 0);
    vouch(&mut player, "hawk");
    assert!(matches!(refusal(&mut player, &studio, 1), Error::AnotherGame(_)));
}

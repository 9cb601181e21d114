//! Folders that version 0.6 installed, whose records were beside them and stated no product.

use std::fs;

use tempfile::TempDir;
use tidecast_builds::Error;
use tidecast_builds::internals::{Disk, Traces};

use crate::player::{Player, RECORD};
use crate::products::{refusal, vouch, with_one_engine};
use crate::real_disks::{player, take_turn};
use crate::studio::Studio;
use crate::tree::{MIB, Tree};

/// The record and the label that 0.6 left with a build.
fn traces(studio: &Studio, number: usize) -> Traces {
    let index = &studio.indexes[number];
    let names = (&index.full.owner, "live", index.kin.clone().unwrap_or_default(), true);
    let label = minicbor::to_vec((index.build, &index.full, &names)).unwrap();
    let extra = minicbor::to_vec(names).unwrap();
    let frame = [&b"\x50\x2a\x4d\x18"[..], &(extra.len() as u32).to_le_bytes(), &extra].concat();
    let bare = crate::old_journals::old_record(studio, number, |_| {});
    let (magic, rest) = bare.split_at("tidecast install 1\n".len());
    let body = [&rest[32..], &frame].concat();
    Traces { record: [magic, blake3::hash(&body).as_bytes(), &body].concat(), label }
}

fn installed_by_0_6(studio: &Studio, number: usize) -> Player {
    let mut player = <Player>::default();
    studio.trees[number].write_to(&mut player.disk);
    (player.disk.traces, player.request.branch) = (traces(studio, number), "live".parse().ok());
    player
}

/// The first is of 0.6. Its patches to the second are guesses, and that has a product or not.
fn look_alikes(product: &str) -> Studio {
    let [first, second] = &with_one_engine(19);
    let mut studio = Studio::of_0_6(&[("kestrel-1.0", first), ("kestrel-1.1", second)], 1);
    studio.indexes[1].product = product.parse().ok();
    studio
}

#[test]
fn neither_names_nor_bytes_nor_patches_nor_a_branchs_name_make_a_version() {
    for studio in ["", "game"].map(look_alikes) {
        let mut player = installed_by_0_6(&studio, 0);
        for _ in 0..2 {
            assert!(matches!(refusal(&mut player, &studio, 1), Error::UnknownGame { .. }));
            assert!(player.get_exactly(&studio, 0).touched.is_empty());
        }
    }
}

#[test]
fn the_word_of_the_branch_the_studio_or_the_fleet_does_and_the_way_back_needs_no_other() {
    for (word, product) in
        ["branch", "studio", "fleet"].iter().flat_map(|it| [(it, ""), (it, "game")])
    {
        let mut studio = look_alikes(product);
        let mut player = installed_by_0_6(&studio, 0);
        match *word {
            "branch" => _ = studio.versions.insert("kestrel-1.0", true),
            "studio" => studio.indexes[1].kin = Some(vec![studio.indexes[0].build]),
            _ => {
                studio.given.insert("kestrel-1.0", "game");
                vouch(&mut player, "game");
            }
        }
        assert_eq!(player.get_exactly(&studio, 1).downloaded(), studio.patch_bytes(0, 1));
        (studio.versions, studio.given, player.request) = Default::default();
        assert_eq!(player.get_exactly(&studio, 0).downloaded(), studio.patch_bytes(1, 0));
        player.get_exactly(&studio, 1);
    }
}

#[test]
fn neither_a_launchers_word_nor_a_branch_that_the_folder_did_not_come_by_makes_a_version() {
    for (mut studio, has_moved) in [(look_alikes(""), false), (look_alikes("game"), true)] {
        let mut player = installed_by_0_6(&studio, 0);
        player.disk.traces.record.retain(|_| !has_moved);
        vouch(&mut player, "game");
        assert!(matches!(
            refusal(&mut player, &studio, 1),
            Error::UnknownGame { product: None, .. }
        ));
        studio.versions.insert("kestrel-1.0", true);
        player.request.branch = "slipped".parse().ok();
        assert!(matches!(
            refusal(&mut player, &studio, 1),
            Error::UnknownGame { product: None, .. }
        ));
    }
}

#[test]
fn the_fleets_word_that_they_are_two_products_outweighs_all_others() {
    let mut studio = look_alikes("game");
    let mut player = installed_by_0_6(&studio, 0);
    studio.indexes[1].kin = Some(vec![studio.indexes[0].build]);
    studio.versions.insert("kestrel-1.0", false);
    vouch(&mut player, "game");
    assert!(matches!(refusal(&mut player, &studio, 1), Error::AnotherGame(_)));
    // It has moved, so only its label tells. The engine alone would pass for the game.
    studio.indexes[1].earlier.clear();
    player.disk.traces.record.clear();
    assert!(matches!(refusal(&mut player, &studio, 1), Error::AnotherGame(_)));
}

#[test]
fn a_product_that_was_given_by_mistake_binds_no_folder_once_it_is_corrected() {
    for (slip, is_version) in [("hawk", true), ("game", false)] {
        let mut studio = look_alikes("game");
        let mut player = installed_by_0_6(&studio, 0);
        for given in ["other", slip] {
            player.request.product = given.parse().ok();
            player.get_exactly(&studio, 0);
        }
        studio.versions.insert("kestrel-1.0", is_version);
        assert_eq!(player.try_get(&studio, 1).is_ok(), is_version);
        assert_eq!(player.tree(), studio.trees[usize::from(is_version)]);
    }
}

#[test]
fn at_edges_of_0_6_a_folder_follows_its_own_branch_only_at_a_fleet_that_has_had_its_build() {
    let [first, second] = &with_one_engine(19);
    let mut studio = Studio::of_0_6(&[("v0", first), ("v1", second)], 1);
    let mut elsewhere = Studio::of_0_6(&[("v1", second)], 0);
    (studio.has_old_edges, elsewhere.has_old_edges) = (true, true);
    let mut player = installed_by_0_6(&studio, 0);
    refusal(&mut player, &elsewhere, 0);
    player.clone().get_exactly(&studio, 1);
    player.request.branch = "beta".parse().ok();
    refusal(&mut player, &studio, 1);

    let mut unlucky = installed_by_0_6(&studio, 1);
    studio.withdraw(1);
    unlucky.get_exactly(&studio, 0);
}

#[test]
fn builds_that_the_studio_has_declared_versions_replace_each_other_though_they_share_nothing() {
    let trees = ["demo", "data/main.pak", "remake"].map(|path| Tree::of(&[(path, 90_000)]));
    let studio =
        Studio::declaring(&[("sku-1", &trees[0]), ("sku-2", &trees[1]), ("hawk", &trees[2])], 1);
    let mut player = installed_by_0_6(&studio, 0);
    for wanted in [1, 2, 1, 0, 2, 0] {
        player.get_exactly(&studio, wanted);
    }
}

#[test]
fn one_that_has_moved_without_its_record_is_rolled_back_exactly_by_its_label() {
    let old = Tree::of(&[("main.pak", 3 * MIB)]).file("game", "1");
    let new = old.clone().file("game", "2").file("added", "2");
    let studio = Studio::declaring(&[("v0", &old), ("v1", &new)], 1);
    let mut player = installed_by_0_6(&studio, 1);
    player.disk.traces.record.clear();
    player.get_exactly(&studio, 0);
}

#[test]
fn one_that_is_moved_to_the_path_of_a_deleted_game_is_not_taken_for_that() {
    let [deleted, moved] = &with_one_engine(16);
    let studio = Studio::of_0_6(&[("kestrel-1.0", deleted), ("falcon-1.0", moved)], 0);
    let mut player = installed_by_0_6(&studio, 1);
    player.disk.traces.record = traces(&studio, 0).record;
    assert!(matches!(refusal(&mut player, &studio, 0), Error::UnknownGame { .. }));
    assert!(player.get_exactly(&studio, 1).touched.is_empty());
}

#[test]
fn an_add_on_that_is_copied_in_with_its_label_does_not_pass_for_the_game() {
    let (old, maps) = (Tree::of(&[("main.pak", 3 * MIB)]), Tree::of(&[("maps.pak", 2 * MIB)]));
    let new = old.clone().edit("main.pak", |bytes| bytes[0] ^= 1);
    let mut studio =
        Studio::of_0_6(&[("maps-1.0", &maps), ("game-1.0", &old), ("game-1.1", &new)], 2);
    studio.given.insert("game-1.0", "game");
    for has_moved in [false, true] {
        let mut player = installed_by_0_6(&studio, 1);
        maps.write_to(&mut player.disk);
        player.disk.traces.label = traces(&studio, 0).label;
        player.disk.traces.record.retain(|_| !has_moved);
        vouch(&mut player, "game");
        player.get(&studio, 2);
        let expected = new.clone().file("maps.pak", maps.bytes("maps.pak"));
        assert_eq!(player.tree(), expected);
    }
}

#[test]
fn its_record_moves_inside_and_leaves_nothing_behind() {
    let _turn = take_turn();
    let (studio, home) = (look_alikes(""), TempDir::new().unwrap());
    studio.trees[0].write_to(&mut player(&home).disk);
    fs::write(home.path().join("game.tidecast"), traces(&studio, 0).record).unwrap();
    assert!(!player(&home).disk.traces().unwrap().record.is_empty());
    player(&home).get_exactly(&studio, 0);
    assert!(home.path().join("game").join(RECORD).is_file());
    assert_eq!(fs::read_dir(&home).unwrap().count(), 1);
}

//! What an update downloads and writes.

use rand::prelude::*;
use tidecast_builds::internals::Disk;

use crate::player::Player;
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

/// Builds that each insert 20 kB more into one pack.
fn series(count: usize, depth: usize) -> Studio {
    let mut trees =
        vec![Tree::of(&[("main.pak", 2 * MIB), ("music.pak", 6 * MIB), ("only-0", 50)])];
    for number in 1..count {
        let insert = |bytes: &mut Vec<u8>| drop(bytes.splice(9..9, noise(number as u64, 20_000)));
        trees.push(trees[number - 1].clone().edit("main.pak", insert).without("only-0"));
    }
    Studio::publish(&Vec::from_iter(&trees), depth)
}

/// The length of the patch, which must be all that the update takes.
#[track_caller]
fn patch_bytes(old: &Tree, new: &Tree) -> u64 {
    let studio = Studio::publish(&[old, new], 1);
    let costs = Player::with(&studio, 0).get_exactly(&studio, 1);
    assert_eq!((costs.downloaded(), costs.fetched), (studio.patch_bytes(0, 1), 0));
    costs.downloaded()
}

#[test]
fn bytes_that_moved_cost_almost_nothing() {
    let old = Tree::of(&[("main.pak", 6 * MIB), ("loose", 300_000)]);
    let mut assets = Vec::from_iter(old.bytes("main.pak").chunks(50_001));
    assets.push(old.bytes("loose"));
    assets.shuffle(&mut StdRng::seed_from_u64(0));
    let bytes = patch_bytes(&old, &Tree::default().file("renamed/other.pak", assets.concat()));
    assert!(bytes < 3_000, "{bytes}");
}

#[test]
fn bytes_that_are_only_alike_cost_little_even_in_another_file() {
    let old = Tree::of(&[("engine-1.so", 3 * MIB)]);
    // No chunk survives, as when every address in a program moves.
    let mut relinked = old.bytes("engine-1.so")[12_345..].to_vec();
    relinked.iter_mut().step_by(500).for_each(|byte| *byte ^= 1);
    let bytes = patch_bytes(&old, &Tree::default().file("engine-2.so", relinked));
    assert!(bytes < 30_000, "{bytes}");
}

#[test]
fn pieces_that_only_moved_are_staged_once_and_before_the_patch_has_come() {
    let old = Tree::of(&[("main.pak", 12 * MIB)]);
    let insert =
        |at| move |bytes: &mut Vec<u8>| drop(bytes.splice(at..at, noise(7 + at as u64, 300_000)));
    let new = old.clone().edit("main.pak", insert(7 * MIB)).edit("main.pak", insert(9));
    let studio = Studio::publish(&[&old, &new], 1);
    let costs = Player::with(&studio, 0).get_exactly(&studio, 1);
    assert!(costs.written_ahead > 9 * MIB, "{}", costs.written_ahead);
    assert!(costs.written < 13 * MIB, "{}", costs.written);
}

#[test]
fn equal_files_travel_once() {
    let asset = noise(1, 4 * MIB);
    let tree = Tree::default().file("en/film", asset.clone()).file("fr/film", asset);
    let studio = Studio::publish(&[&tree], 0);
    assert!(<Player>::default().get_exactly(&studio, 0).downloaded() < 4 * MIB as u64 + 1000);
}

#[test]
fn unchanged_files_are_not_touched_and_unchanged_pieces_not_written() {
    let old = Tree::of(&[("main.pak", 12 * MIB), ("data/same", MIB), ("gone", 5)]);
    let new = old.clone().edit("main.pak", |bytes| bytes[5 * MIB] ^= 1).without("gone");
    let studio = Studio::publish(&[&old, &new], 1);
    let mut player = Player::with(&studio, 0);
    let costs = player.get_exactly(&studio, 1);
    assert_eq!(Vec::from_iter(costs.touched), ["gone", "main.pak"]);
    assert!(costs.written < 2 * MIB + 2000, "{}", costs.written);
    let again = player.get_exactly(&studio, 1);
    assert_eq!(
        (again.downloaded(), again.fetched, again.written, again.touched.len()),
        (0, 0, 0, 0)
    );
}

#[test]
fn the_cheapest_route_is_taken_forwards_and_back() {
    let studio = series(5, 2);
    let mut player = Player::with(&studio, 0);
    let forwards = studio.patch_bytes(0, 2) + studio.patch_bytes(2, 4);
    assert_eq!(player.get_exactly(&studio, 4).downloaded(), forwards);
    let back = studio.patch_bytes(4, 3) + studio.patch_bytes(3, 2);
    assert_eq!(player.get_exactly(&studio, 2).downloaded(), back);
}

#[test]
fn a_withdrawn_build_is_gone_round_and_can_be_left() {
    let mut studio = series(5, 2);
    let (mut behind, mut stranded) = (Player::with(&studio, 0), Player::with(&studio, 2));
    studio.withdraw(2);
    let costs = behind.get_exactly(&studio, 4);
    assert_eq!((costs.downloads.len(), costs.fetched), (3, 0));
    assert_eq!(stranded.get_exactly(&studio, 1).downloaded(), studio.patch_bytes(2, 1));
}

#[test]
fn with_no_patch_unchanged_files_are_still_not_fetched() {
    let studio = series(2, 0);
    let costs = Player::with(&studio, 0).get_exactly(&studio, 1);
    assert!(costs.downloads.is_empty() && costs.fetched < 3 * MIB as u64, "{costs:?}");
}

#[test]
fn a_copied_folder_is_recognised_and_patched() {
    let studio = series(4, 3);
    for number in 0..3 {
        let mut player = <Player>::default();
        studio.trees[number].write_to(&mut player.disk);
        let costs = player.get_exactly(&studio, 3);
        assert_eq!((costs.downloaded(), costs.fetched), (studio.patch_bytes(number, 3), 0));
    }
}

#[test]
fn the_record_of_a_deleted_folder_leads_to_no_patch() {
    let (studio, mut player) = (series(2, 1), <Player>::default());
    player.disk.set_record(&Player::with(&studio, 0).disk.record().unwrap()).unwrap();
    assert_eq!(player.get_exactly(&studio, 1).downloaded(), studio.indexes[1].full.length);
}

#[test]
fn a_disk_without_holes_takes_whole_files() {
    let studio = series(2, 1);
    let mut player = Player::with(&studio, 0);
    player.disk.is_tight = true;
    assert!(player.clone().get_exactly(&studio, 1).punched > 0);
    player.disk.has_no_holes = true;
    assert_eq!(player.get_exactly(&studio, 1).downloaded(), studio.patch_bytes(0, 1));
}

#[test]
fn the_same_folders_give_the_same_titles_on_any_number_of_threads() {
    let on = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| series(2, 1).indexes)
    };
    assert_eq!(on(1), on(5));
}

#[test]
fn builds_with_no_bytes_work() {
    let trees = [Tree::of(&[("empty", 0)]), Tree::of(&[("empty", 3), ("a/b", 0)]), Tree::default()];
    let named = [("v0", &trees[0]), ("v1", &trees[1]), ("v2", &trees[2])];
    let (studio, mut player) = (Studio::declaring(&named, 2), <Player>::default());
    for number in [0, 1, 0, 2, 1, 2] {
        player.get_exactly(&studio, number);
    }
}

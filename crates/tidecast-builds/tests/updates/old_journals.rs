//! Folders that version 0.5 installed, and updates that it began. It punched and mixed files under their own names.

use tidecast_builds::internals::{Change, Disk};
use tidecast_builds::{Error, Part, Patch};

use crate::player::{JOURNAL, Player};
use crate::products::{refusal, vouch, with_one_engine};
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

const SAVE: &[u8] = b"level 57, after 300 hours";

/// A record or a journal of 0.5 is a record without its last frame. `change` gets its patches and its title.
pub fn old_record(
    studio: &Studio,
    number: usize,
    change: fn(&mut (Vec<Patch>, Option<Part>)),
) -> Vec<u8> {
    let record = Player::with(studio, number).disk.record().unwrap();
    let end = record.windows(4).rposition(|it| it == b"\x50\x2a\x4d\x18").unwrap();
    let (magic, rest) = record[..end].split_at("tidecast install 1\n".len());
    let mut decoder = minicbor::Decoder::new(&rest[32..]);
    let mut head = decoder.decode().unwrap();
    change(&mut head);
    let body = [&minicbor::to_vec(head).unwrap(), &rest[32 + decoder.position()..]].concat();
    [magic, blake3::hash(&body).as_bytes(), &body].concat()
}

/// It has the first build, and a journal for the second.
fn interrupted(studio: &Studio) -> Player {
    let mut player = Player::with(studio, 0);
    Tree::default().file(JOURNAL, old_record(studio, 1, |_| {})).write_to(&mut player.disk);
    player
}

#[test]
fn a_folder_whose_record_names_no_build_needs_the_fleet_to_know_its_product() {
    let [game, other] = &with_one_engine(4);
    for (patches, is_on_the_branch) in [(0, false), (1, false), (1, true)] {
        let mut studio = Studio::of_0_6(&[("kestrel-1.0", game), ("kestrel-1.1", other)], patches);
        let mut player = <Player>::default();
        game.write_to(&mut player.disk);
        player.disk.traces.record = old_record(&studio, 0, |head| head.1 = None);
        player.request.branch = "kestrel-live".parse().ok();
        if is_on_the_branch {
            studio.versions.insert("kestrel-1.0", true);
        }
        vouch(&mut player, "game");
        assert!(matches!(refusal(&mut player, &studio, 1), Error::UnknownGame { .. }));
        studio.given.insert("kestrel-1.0", "game");
        player.get_exactly(&studio, 1);
    }
}

#[test]
fn a_sparse_save_is_not_taken_for_a_file_that_was_half_punched() {
    let world = |seed| [noise(seed, MIB), vec![0; MIB]].concat();
    let game = Tree::of(&[("game", 90_000)]);
    let old = game.clone().file("changed", world(1)).file("dropped", world(2));
    let new = game.file("changed", world(3)).file("added", world(4));
    let studio = Studio::publish(&[&old, &new], 1);
    for (path, seed, kept_as) in [
        ("changed", 1, "changed.yours-1"),
        ("dropped", 2, "dropped"),
        ("added", 4, "added.yours-1"),
    ] {
        let (mut player, mut save) = (interrupted(&studio), world(seed));
        save[MIB..][..SAVE.len()].copy_from_slice(SAVE);
        Tree::default().file(path, save.clone()).write_to(&mut player.disk);
        player.get(&studio, 1);
        assert_eq!(player.tree(), new.clone().file(kept_as, save));
    }
}

#[test]
fn a_punched_pack_leaves_only_the_pieces_that_cannot_be_proven() {
    let new = Tree::of(&[("game", 90_000)]);
    let old = new.clone().file("short", noise(1, 2 * MIB)).file("long", noise(2, MIB).repeat(65));
    let studio = Studio::publish(&[&old, &new], 0);
    let mut player = interrupted(&studio);
    player.disk.change("short", Change::Punch(0..MIB as u64)).unwrap();
    player.disk.change("long", Change::Punch(0..8192)).unwrap();
    player.get_and_keep_pieces(&studio, 1, "long");
    assert!(player.tree().bytes("long.yours-1.pieces").len() < MIB + 4096);
}

#[test]
fn a_long_sparse_save_that_has_nothing_of_the_builds_is_kept() {
    let new = Tree::of(&[("game", 90_000)]);
    let studio = Studio::publish(&[&new.clone().file("world", noise(2, MIB).repeat(65)), &new], 0);
    let (mut player, mut save) = (interrupted(&studio), SAVE.to_vec());
    save.resize(65 * MIB, 0);
    Tree::default().file("world", save.clone()).write_to(&mut player.disk);
    player.get(&studio, 1);
    assert_eq!(player.tree(), new.file("world", save));
}

/// Nothing tells this pack from a save that has kept the last piece of its template.
#[test]
fn a_short_file_is_kept_if_it_has_bytes_beside_a_hole() {
    let old = Tree::of(&[("main.pak", 3 * MIB), ("slot", 90_000)]);
    let new =
        old.clone().edit("main.pak", |bytes| bytes.insert(0, 1)).edit("slot", |it| it[0] ^= 1);
    let studio = Studio::publish(&[&old, &new], 1);
    let (mut player, save) = (interrupted(&studio), [&[0; 80_000][..], &[7; 10_000]].concat());
    Tree::default().file("slot", save.clone()).write_to(&mut player.disk);
    player.disk.change("main.pak", Change::Punch(0..MIB as u64 + 8192)).unwrap();
    let punched = player.tree().bytes("main.pak").to_vec();
    player.get(&studio, 1);
    assert_eq!(player.tree(), new.file("slot.yours-1", save).file("main.pak.yours-1", punched));
}

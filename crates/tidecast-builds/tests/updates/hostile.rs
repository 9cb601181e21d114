//! Titles that no honest publisher makes. Each must be refused before the folder changes.

use rand::prelude::*;
use tidecast_builds::internals::{Copy, Extent, Kind, Recipe, compress, hash_piece};
use tidecast_builds::{BuildId, Index, Part};
use tidecast_wire::ids::ObjectId;

use crate::player::Player;
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

const FOLDER: Kind = Kind::Folder { mode: 0o755 };
const EMPTY: Kind = Kind::File { mode: 0o644, size: 0 };

fn link(target: &str) -> Kind<'_> {
    Kind::Link { target }
}

/// A manifest's entry, with none of the publisher's checks.
fn entry(path: &str, kind: Kind, hashes: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(0usize, path.as_bytes(), kind, hashes)).unwrap()
}

/// The error of a player who has an honest build and is offered this one.
#[track_caller]
fn refusal(manifest: &[u8], packed_manifest: &[u8], frames: Vec<(Recipe, Vec<u8>)>) -> String {
    let mut studio = Studio::publish(&[&Tree::of(&[("game", 2 * MIB)])], 0);
    let (mut player, mut recipes, mut body) = (Player::with(&studio, 0), Vec::new(), Vec::new());
    for (recipe, packed) in frames {
        Recipe { packed_len: packed.len() as u32, ..recipe }.append_to(&mut recipes);
        body.extend(packed);
    }
    let title = [packed_manifest, &compress(&recipes, &[], 1), &body].concat();
    let full = Part {
        key: None,
        owner: "v1".parse().unwrap(),
        object: ObjectId(blake3::hash(&title).into()),
        length: title.len() as u64,
        table_at: packed_manifest.len() as u64,
        frames_at: (title.len() - body.len()) as u64,
    };
    studio.titles.insert(full.name(), title);
    let build = BuildId(blake3::hash(manifest).into());
    studio.indexes.push(Index { build, full, ..studio.indexes[0].clone() });
    let [stored, unpacked] = [true, false].map(|is_tight| {
        player.disk.is_tight = is_tight;
        let error = player.try_get(&studio, 1).unwrap_err();
        assert_eq!(player.tree(), studio.trees[0], "{error}");
        error.to_string()
    });
    assert_eq!(stored, unpacked);
    stored
}

#[test]
fn a_manifest_that_breaks_a_rule_is_refused() {
    let long = "x".repeat(256);
    let cases: [(&[(&str, Kind)], &str); 22] = [
        (&[("../escape", EMPTY)], "may not leave the folder"),
        (&[("/escape", EMPTY)], "must be relative"),
        (&[("a", FOLDER), ("a/../../escape", EMPTY)], "may not leave the folder"),
        (&[("", FOLDER)], "must be relative"),
        (&[("a\0b", EMPTY)], "zero byte"),
        (&[(&long, EMPTY)], "each name in it 255"),
        (&[(".Tidecast", FOLDER)], "keeps its files under that name"),
        (&[("a", EMPTY), ("a", FOLDER)], "listed twice"),
        (
            &[("a", link("b")), ("a/through", EMPTY), ("b", FOLDER)],
            "not in one of the build's folders",
        ),
        (&[("a", link("/escape"))], "leads out"),
        (&[("a", link(".."))], "leads out"),
        (&[("a", FOLDER), ("a/b", link("../../escape"))], "leads out"),
        (&[("here", link(".")), ("up", link("here/.."))], "leads out"),
        (&[("Data", FOLDER), ("data", EMPTY)], "ignores case"),
        (&[("STRASSE", EMPTY), ("straße", EMPTY)], "ignores case"),
        (&[("e\u{301}", EMPTY), ("É", EMPTY)], "ignores case"),
        (&[("k", EMPTY), ("\u{212a}", EMPTY)], "ignores case"),
        (&[("a", Kind::File { mode: 0o4755, size: 0 })], "a mode may only"),
        (&[("a", Kind::File { mode: 0o200, size: 0 })], "must let its owner"),
        (&[("a", Kind::Folder { mode: 0o644 })], "must let its owner"),
        (&[("a", Kind::File { mode: 0o644, size: 1 })], "hashes don't match"),
        (&[("a", Kind::File { mode: 0o644, size: u64::MAX })], "1 TiB"),
    ];
    for (entries, expected) in cases {
        let manifest =
            Vec::from_iter(entries.iter().flat_map(|(path, kind)| entry(path, *kind, &[])));
        let error = refusal(&manifest, &compress(&manifest, &[], 1), vec![]);
        assert!(error.contains(expected), "{entries:?}: {error}");
    }
}

#[test]
fn a_manifest_that_states_a_huge_size_is_not_inflated() {
    let header = [&[0x28, 0xb5, 0x2f, 0xfd, 0xe0][..], &(1u64 << 50).to_le_bytes()].concat();
    assert!(refusal(&[1], &header, vec![]).contains("over the limit"));
}

/// The update would have freed old bytes before it came to the last frame.
#[test]
fn a_bad_last_frame_is_found_before_the_first_change() {
    let pieces = Vec::from_iter((0..4).map(|seed| noise(seed, MIB)));
    let hashes = Vec::from_iter(pieces.iter().flat_map(|piece| hash_piece(piece)));
    let manifest = entry("game", Kind::File { mode: 0o644, size: 4 * MIB as u64 }, &hashes);
    let giving =
        |piece: u32| Recipe { pieces: Vec::from_iter(Some(piece..piece + 1)), ..Recipe::default() };
    let copying = |start, length| {
        let copies = vec![Copy { after_literals: 0, from: Extent::new(start, length) }];
        Recipe { copies, ..giving(3) }
    };
    let cases = [
        (giving(3), vec![0; 64 * MIB], "does not inflate to its stated 1048576 bytes"),
        (giving(3), vec![0; 5], "it has 5"),
        (giving(4), vec![], "the wrong pieces"),
        (giving(2), vec![], "the wrong pieces"),
        (copying(0, MIB + 1), vec![], "copies more than"),
        (copying(2 * MIB as u64, 1), vec![], "outside the old build"),
        (copying(u64::MAX, 2), vec![], "outside the old build"),
    ];
    for (recipe, literals, expected) in cases {
        let good = (0..3).map(|piece| (giving(piece), compress(&pieces[piece as usize], &[], 1)));
        let frames = good.chain([(recipe, compress(&literals, &[], 1))]).collect();
        let error = refusal(&manifest, &compress(&manifest, &[], 1), frames);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn bytes_that_are_not_the_manifests_are_never_installed() {
    let manifest = entry("game", Kind::File { mode: 0o644, size: 4 }, &hash_piece(b"good"));
    let recipe = Recipe { pieces: Vec::from_iter(Some(0..1)), ..Recipe::default() };
    let frames = vec![(recipe, compress(b"evil", &[], 1))];
    assert!(refusal(&manifest, &compress(&manifest, &[], 1), frames).contains("don't match"));
}

#[test]
fn a_garbled_index_or_patch_gives_the_exact_build_or_an_error() {
    let random = &mut StdRng::seed_from_u64(0);
    let old = Tree::of(&[("a/b", 60_000), ("main.pak", 90_000)]);
    let new = old.clone().edit("main.pak", |bytes| bytes.rotate_left(40_000)).file("new", "text");
    let mut studio = Studio::publish(&[&old, &new], 1);
    let (start, index) = (Player::with(&studio, 0), studio.indexes[1].clone());
    let name = index.patches[0].part.name();
    let (honest, mut refused) = (studio.titles[&name].clone(), 0);
    for _ in 0..1000 {
        let [patch, index] = [honest.clone(), index.encode()].map(|mut bytes| {
            *bytes.choose_mut(random).unwrap() ^= 1 << random.random_range(0..8);
            bytes
        });
        if let Ok(index) = Index::decode(&index) {
            assert_eq!(Index::decode(&index.encode()).unwrap(), index);
        }
        studio.titles.insert(name.clone(), patch);
        let mut player = start.clone();
        let is_refused = player.try_get(&studio, 1).is_err();
        assert_eq!(&player.tree(), if is_refused { &old } else { &new });
        refused += usize::from(is_refused);
    }
    assert!((500..1000).contains(&refused), "{refused}");
}

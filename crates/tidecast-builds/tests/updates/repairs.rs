//! Damage, and what the player keeps in the folder.

use tidecast_builds::Error;
use tidecast_builds::internals::{Change, Disk};

use crate::memory_disk::MemoryDisk;
use crate::player::Player;
use crate::products::{refusal, vouch};
use crate::studio::Studio;
use crate::tree::{MIB, Node, Tree, noise};

const ONE_FRAME: u64 = 3 * MIB as u64 + 1000;

fn studio() -> Studio {
    let old = Tree::of(&[("main.pak", 12 * MIB), ("music.pak", 9 * MIB), ("z/notes", 900)]);
    Studio::publish(&[&old, &old.clone().edit("main.pak", |bytes| bytes.insert(0, 1))], 1)
}

#[test]
fn one_damaged_byte_costs_one_frame() {
    let studio = studio();
    let mut player = Player::with(&studio, 0);
    player.damage("main.pak", 7 * MIB + 5);
    let costs = player.get_and_keep(&studio, 0, "main.pak");
    assert!(costs.downloads.is_empty() && costs.fetched <= ONE_FRAME, "{costs:?}");
    // The damaged file is kept, so its 12 MiB are written once more, besides the frame and the journal.
    assert!(costs.written < 12 * MIB + ONE_FRAME as usize + 10_000, "{costs:?}");
}

#[test]
fn a_damaged_base_costs_the_patch_and_the_damaged_pieces() {
    let studio = studio();
    for path in ["main.pak", "music.pak"] {
        let mut player = Player::with(&studio, 0);
        player.damage(path, 7 * MIB + 5);
        // The update has no need to change the music.
        player.request.checks_fully = path == "music.pak";
        let costs = player.get_and_keep(&studio, 1, path);
        assert_eq!(costs.downloaded(), studio.patch_bytes(0, 1));
        assert!((1..=ONE_FRAME).contains(&costs.fetched), "{costs:?}");
    }
}

#[test]
fn files_that_are_gone_cut_grown_or_replaced_are_mended() {
    let studio = studio();
    let start = Player::with(&studio, 0);
    let harms: [&[Change]; 6] = [
        &[Change::Remove],
        &[Change::Resize(100)],
        &[Change::Resize(20 * MIB as u64)],
        &[Change::SetMode(0o600)],
        &[Change::Remove, Change::Link("music.pak")],
        &[Change::Remove, Change::MakeFolder],
    ];
    for (harm, wanted) in harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 1)]) {
        let mut player = start.clone();
        harm.iter().for_each(|change| player.disk.change("main.pak", change.clone()).unwrap());
        if matches!(harm.last(), Some(Change::Remove | Change::MakeFolder | Change::SetMode(_))) {
            assert_eq!(Vec::from_iter(player.get_exactly(&studio, wanted).touched), ["main.pak"]);
        } else {
            let touched = player.get_and_keep(&studio, wanted, "main.pak").touched;
            assert_eq!(Vec::from_iter(touched), ["main.pak", "main.pak.yours-1"]);
        }
    }
}

#[test]
fn saves_and_mods_stay_even_in_a_folder_that_the_build_drops() {
    let old = Tree::of(&[("game", 90_000), ("maps/old", 9), ("help/old", 9)]);
    let new = old.clone().without("maps").without("help");
    let studio = Studio::publish(&[&old, &new], 1);
    let own = |tree: Tree| tree.file("maps/mine", "a mod").file("save", "level 9");
    let mut player = Player::with(&studio, 0);
    own(Tree::default()).write_to(&mut player.disk);
    player.get(&studio, 1);
    assert_eq!(player.tree(), own(new));
}

#[test]
fn a_players_file_that_is_in_the_way_stops_the_update_before_any_change() {
    let old = Tree::of(&[("game", 90_000), ("maps/deep/old", 9)]);
    let new = Tree::of(&[("game", 90_001), ("maps", 9), ("extra/new", 9)]);
    let studio = Studio::publish(&[&old, &new], 1);
    let link = Node::Link("maps".into());
    for (path, node) in [("maps/deep/mine", Node::File(0o644, vec![1])), ("extra", link)] {
        let mut player = Player::with(&studio, 0);
        Tree::default().with(path, node).write_to(&mut player.disk);
        let before = player.tree();
        let outcome = player.try_get(&studio, 1);
        assert!(matches!(&outcome, Err(Error::InTheWay(found)) if found == path), "{outcome:?}");
        assert_eq!(player.tree(), before);
    }
}

#[test]
fn a_players_file_is_set_aside_when_a_build_takes_its_name() {
    let (old, long) = (Tree::of(&[("game", 90_000)]), "é".repeat(127));
    let new = old.clone().file("save", "new").file("same", "same").file(&long, "new");
    for patches in [0, 1] {
        let studio = Studio::publish(&[&old, &new], patches);
        let mut player = Player::with(&studio, 0);
        let own = Tree::default().file("save", "newer").file("save.yours-1", "older");
        own.file("same", "same").file(&long, "mod").write_to(&mut player.disk);
        let with_own = |build: &Tree| {
            let saves = build.clone().file("save.yours-1", "older").file("save.yours-2", "newer");
            saves.file(&format!("{}.yours-1", "é".repeat(115)), "mod")
        };
        for (number, build) in [(1, &new), (0, &old)] {
            player.get(&studio, number);
            assert_eq!(player.tree(), with_own(build));
        }
    }
}

#[test]
fn so_is_one_in_a_folder_that_has_no_record() {
    let old = Tree::of(&[("game", 90_000)]);
    let new = Tree::of(&[("game", 90_001)]).file("save", "new").file("same", "same");
    for patches in [0, 1] {
        let (studio, mut player) = (Studio::publish(&[&old, &new], patches), <Player>::default());
        Tree::default().file("save", "level 9").file("same", "same").write_to(&mut player.disk);
        refusal(&mut player, &studio, 1);
        vouch(&mut player, "game");
        player.get(&studio, 1);
        assert_eq!(player.tree(), new.clone().file("save.yours-1", "level 9"));
    }
}

#[test]
fn a_long_file_with_a_sector_that_stays_unreadable_is_made_elsewhere() {
    let old = Tree::default().file("main.pak", noise(0, MIB).repeat(65));
    let studio = Studio::publish(&[&old, &old.clone().edit("main.pak", |it| it[0] ^= 1)], 1);
    // A quick update replaces only the first piece, and reads no other.
    for (wanted, has_no_holes, piece) in
        [(0, false, 5), (1, false, 5), (1, true, 5), (1, false, 0), (1, true, 0)]
    {
        let mut player = Player::with(&studio, 0);
        (player.disk.has_no_holes, player.request.checks_fully) = (has_no_holes, piece > 0);
        player.disk.worn = Some((player.disk.inode("main.pak").unwrap(), piece * MIB as u64));
        assert!(player.get_and_keep_pieces(&studio, wanted, "main.pak").fetched <= ONE_FRAME);
    }
}

#[test]
fn so_is_a_new_file_that_has_been_given_such_a_sector() {
    let studio = studio();
    for has_no_holes in [false, true] {
        let mut player = <Player>::default();
        player.disk.has_no_holes = has_no_holes;
        let mut wear_the_first_pack = |disk: &mut MemoryDisk| {
            let staged = format!(".tidecast/{:.16}/0", studio.indexes[0].build);
            disk.worn = disk.worn.or(disk.inode(&staged).map(|it| (it, 5 * MIB as u64)));
        };
        player.try_get_while(&studio, 0, &mut wear_the_first_pack).unwrap();
        assert!(player.disk.worn.is_some() && player.costs.fetched <= ONE_FRAME);
        assert_eq!(player.tree(), studio.trees[0]);
    }
}

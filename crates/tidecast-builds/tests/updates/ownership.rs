//! Only its bytes make a file a build's.

use tidecast_builds::Error;
use tidecast_builds::internals::{Change, Disk};

use crate::player::Player;
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

const SAVE: &str = "level 57, after 300 hours";

fn save(player: &mut Player, path: &str) {
    Tree::default().file(path, SAVE).write_to(&mut player.disk);
}

#[test]
fn a_save_that_began_as_a_file_of_the_build_is_kept_but_only_once() {
    let old = Tree::of(&[("game", 90_000)]).file("slot", "empty");
    let studio = Studio::publish(&[&old, &old.clone().file("more", "new")], 1);
    let mut player = Player::with(&studio, 0);
    for wanted in [1, 1, 0] {
        save(&mut player, "slot");
        player.get_and_keep(&studio, wanted, "slot");
    }
}

#[test]
fn a_changed_file_stays_when_a_build_drops_its_name() {
    let old = Tree::of(&[("game", 90_000)]);
    let studio = Studio::publish(&[&old, &old.clone().file("saves/slot", "a mistake")], 1);
    let mut player = Player::with(&studio, 1);
    save(&mut player, "saves/slot");
    player.get(&studio, 0);
    assert_eq!(player.tree(), old.file("saves/slot", SAVE));
}

#[test]
fn a_long_file_is_repaired_in_place_only_if_some_of_it_is_the_builds() {
    let pack = |seed| Tree::default().file("main.pak", noise(seed, MIB).repeat(65));
    let studio = Studio::publish(&[&pack(0)], 0);
    let mut player = Player::with(&studio, 0);
    player.damage("main.pak", 7 * MIB);
    let costs = player.get_and_keep_pieces(&studio, 0, "main.pak");
    // One piece is kept, and one is staged and then written in its place.
    assert!(costs.written < 4 * MIB, "{costs:?}");
    player.disk.change("main.pak.yours-1.pieces", Change::Remove).unwrap();
    pack(1).write_to(&mut player.disk);
    player.get_and_keep(&studio, 0, "main.pak");
}

#[test]
fn a_long_save_is_not_taken_for_a_damaged_file_of_the_build() {
    let (header, world) = (noise(1, MIB), noise(2, MIB));
    let with_rest = |start: &[u8], fill| [start, &vec![fill; 64 * MIB]].concat();
    let grown = [header.clone(), world.repeat(64)].concat();
    for (shipped, save) in [
        (header.clone(), with_rest(&[&header[..], &world].concat(), 0)),
        (header.repeat(65), grown),
        (vec![0; 65 * MIB], with_rest(&world, 0)),
        (vec![0xff; 65 * MIB], with_rest(&world, 0xff)),
    ] {
        let studio = Studio::publish(&[&Tree::of(&[("game", MIB)]).file("world", shipped)], 0);
        let mut player = Player::with(&studio, 0);
        Tree::default().file("world", save).write_to(&mut player.disk);
        player.get_and_keep(&studio, 0, "world");
    }
}

#[test]
fn neither_a_stale_record_nor_a_guess_makes_a_save_the_builds() {
    let first = Tree::of(&[("game", 90_000), ("main.pak", 3 * MIB)]);
    let second = first.clone().file("slot", "empty").file("dropped", "empty");
    let third = second.clone().file("game", "a hotfix").without("dropped");
    let studio = Studio::publish(&[&first, &second, &third], 2);
    let (mut restored, mut copied) = (<Player>::default(), <Player>::default());
    restored.disk.set_record(&Player::with(&studio, 1).disk.record().unwrap()).unwrap();
    first.write_to(&mut copied.disk);
    for mut player in [restored, copied] {
        ["slot", "dropped"].into_iter().for_each(|path| save(&mut player, path));
        player.get(&studio, 2);
        assert_eq!(player.tree(), third.clone().file("slot.yours-1", SAVE).file("dropped", SAVE));
    }
}

#[test]
fn a_save_survives_whichever_step_it_is_made_at() {
    let old =
        Tree::of(&[("game", 90_000)]).file("changed", "1").file("dropped", "1").file("same", "1");
    let new = old.clone().file("changed", "2").without("dropped").file("added", "");
    let studio = Studio::publish(&[&old, &new], 1);
    let start = Player::with(&studio, 0);
    for step in 0..start.clone().get(&studio, 1).operations {
        for path in ["changed", "dropped", "same", "added"] {
            let (mut player, mut steps) = (start.clone(), 0..);
            let outcome = player.try_get_while(&studio, 1, &mut |disk| {
                if steps.next() == Some(step) {
                    disk.change(path, Change::Write(0, SAVE.as_bytes())).unwrap();
                }
            });
            let (found, aside) = (player.tree(), format!("{path}.yours-1"));
            let is_kept = [path, &aside].iter().any(|path| found == new.clone().file(path, SAVE));
            assert!(outcome.is_ok() && is_kept, "{path} at step {step}: {outcome:?}, {found:?}");
        }
    }
}

#[test]
fn another_game_is_refused_unless_it_is_to_replace_the_installed_one() {
    let game = Tree::of(&[("main.pak", MIB), ("readme", 9)]);
    let add_on = Tree::of(&[("mods/maps.pak", 90_000)]);
    let remade = Tree::default().file("main.pak", noise(1, MIB));
    for (name, tree, patches, is_version) in [
        ("hawk-maps-1.0", &add_on.clone().file("readme", "maps"), 0, false),
        ("kestrel-1.0-maps", &add_on.clone().file("readme", game.bytes("readme")), 1, false),
        ("kestrel2-1.0", &add_on, 0, false),
        (
            "kestrel-b07d442",
            &game.clone().without("main.pak").file("main-7c21.pak", "new"),
            0,
            true,
        ),
        ("hawk-1.0", &remade, 0, false),
        ("kestrel-3fa9c1", &remade, 0, true),
        ("kestrel-2.0.1", &add_on, 1, false),
        ("kestrel-2.0.1", &add_on.clone().file("readme", "2"), 0, true),
        (
            "kestrel-2.0.1",
            &Tree::default().file("all", [b"+", game.bytes("main.pak")].concat()),
            1,
            true,
        ),
        ("kestrel-20917", &add_on, 1, false),
        ("kestrel-20917", &add_on.clone().file("readme", game.bytes("readme")), 1, false),
        ("kestrel-20917-1.0", &remade, 1, false),
        ("kestrel-racing-1.0", &remade, 0, false),
        ("renamed-1.1", &game.clone().without("readme"), 0, true),
    ] {
        let studio = Studio::with_names(&[("kestrel-1.0", &game), (name, tree)], patches, None);
        let mut player = Player::with(&studio, 0);
        if !is_version {
            let outcome = player.try_get(&studio, 1);
            assert!(matches!(outcome, Err(Error::AnotherGame(_))), "{name}: {outcome:?}");
            assert_eq!(player.tree(), game);
            let mut uninstalled = <Player>::default();
            uninstalled.disk.set_record(&player.disk.record().unwrap()).unwrap();
            uninstalled.get_exactly(&studio, 1);
            player.request.replace = true;
        }
        player.get_exactly(&studio, 1);
    }
}

/// Two builds that have one layout, and whose engine is so many of their 20 parts.
fn with_one_engine(parts: usize) -> [Tree; 2] {
    let engine = Tree::default().file("engine", noise(0, parts * 10_000));
    [1, 2].map(|seed| engine.clone().file("main.pak", noise(seed, (20 - parts) * 10_000)))
}

#[test]
fn one_layout_makes_no_versions_of_builds_whose_names_do_not_say_so() {
    for (old, new, engine, is_version) in [
        ("sku-10442", "sku-20917", 4, false),
        ("sku-10442", "sku-10443", 4, false),
        ("app-440", "app-570", 4, false),
        ("acme-kestrel", "acme-hawk", 4, false),
        ("acme-kestrel-41", "acme-hawk-42", 16, false),
        ("kestrel-1.0", "hawk-1.0", 16, false),
        ("ps5-10442", "ps5-20917", 4, false),
        ("acme-x86-kestrel", "acme-x86-hawk", 4, false),
        ("kestrel-10442-win64", "kestrel-10467-win64", 16, true),
        ("kestrel-41-3fa9c1", "kestrel-42-b07d4e", 16, true),
        ("kestrel-1-9", "kestrel-2-0", 16, true),
        ("build1041", "build1042", 16, true),
        ("kestrel-41-win64", "kestrel-42-win64", 1, true),
        ("ue5.3-kestrel-1.0", "ue5.3-falcon-1.0", 16, false),
        ("ue-5.3-kestrel-1.0", "ue-5.3-falcon-1.0", 4, false),
        ("team17-kestrel", "team17-falcon", 4, false),
        ("falcon-1_0_3", "falcon-1_1_0", 16, true),
        ("kestrel-beta-0.9", "kestrel-rc-1.0", 16, true),
        ("kestrel-1.0-alpha", "kestrel-1.0-beta", 1, true),
        ("kestrel1.0", "kestrel1.1", 1, true),
        ("kestrel-3fa9c1d", "kestrel-4417902", 1, true),
        ("kestrel-ab12345", "kestrel-3fa9c1d", 1, true),
        ("kestrel-41", "kestrel-42", 1, true),
        ("kestrel-2027-01-09", "kestrel-2027-02-01", 1, true),
        ("kestrel-1.0", "kestrel-2.0-rc1", 1, true),
        ("kestrel-10442", "kestrel-10467", 16, true),
        ("ue-5.3-kestrel2-1.0", "ue-5.3-falcon-1.0", 4, false),
        ("acme-v2-kestrel1", "acme-v2-falcon1", 4, false),
        ("kestrel-1.0-hotfix1", "kestrel-1.0-hotfix2", 1, true),
        ("kestrel-1.0-abc1234", "kestrel-1.1-fed4321", 1, true),
        ("kestrel-1.0-7-gabc1234", "kestrel-1.0-9-gfed4321", 1, true),
        ("kestrel-2027-01-09-3fa9c1", "kestrel-2027-01-10-77ab01", 1, true),
        ("kestrel-2027-01-09-3fa9c1-win64", "kestrel-2027-01-10-441790-win64", 1, true),
        ("kestrel-2027-01-09T1030", "kestrel-2027-01-10T0915", 1, true),
        ("kestrel-41", "kestrel-42-hotfix", 1, true),
        ("kestrel-41-beta", "kestrel-42", 1, true),
        ("kestrel-41-beta", "kestrel-42-rc1", 1, true),
        ("acme-2027-01-09-kestrel", "acme-2027-01-09-falcon", 4, false),
        ("acme-x86-kestrel", "acme-x86-kestrel-racing", 4, false),
        ("kestrel-2-3fa9c1", "kestrel-3-77ab01", 4, false),
        ("kestrel-1.0-hotfix1-win64", "kestrel-1.1-win64", 1, true),
        ("kestrel-1.0-win64", "kestrel-1.0-patch1-win64", 1, true),
        ("kestrel-2027-01-09-ab12345", "kestrel-2027-01-10-77ab01c", 1, true),
        ("kestrel-2", "kestrel-2-tactics", 4, false),
        ("acme-ps5", "acme-ps5-falcon", 4, false),
        ("acme-ue5.3-kestrel", "acme-ue5.3", 4, false),
        ("kestrel-41", "kestrel-41-hdtextures", 4, false),
        ("acme-5.3-kestrel-win64", "acme-5.3-win64-osprey", 4, false),
        ("acme-5.3-win32", "acme-5.3-osprey-win64", 4, false),
    ] {
        let [first, second] = &with_one_engine(engine);
        let split = |name: &'static str| name.split(|it: char| it.is_ascii_digit()).next();
        let is_linked = split(old) == split(new);
        let studio = Studio::with_names(&[(old, first), (new, second)], is_linked.into(), None);
        for (from, to) in [(0, 1), (1, 0)] {
            let mut player = Player::with(&studio, from);
            let outcome = player.try_get(&studio, to);
            assert_eq!(player.tree(), studio.trees[if is_version { to } else { from }], "{new}");
            assert!(is_version || matches!(outcome, Err(Error::AnotherGame(_))), "{outcome:?}");
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the game was replaced")]
fn a_game_that_is_mostly_the_same_engine_is_refused_though_no_name_has_a_version() {
    let [first, second] = &with_one_engine(16);
    let studio = Studio::with_names(&[("sku-10442", first), ("sku-20917", second)], 1, None);
    assert!(Player::with(&studio, 0).try_get(&studio, 1).is_err(), "the game was replaced");
}

/// A known issue. `kestrel-1.0-win64` and `kestrel-1.0-win64-hotfix` would give just the same inputs.
#[test]
#[should_panic(expected = "the game was replaced")]
fn a_game_is_refused_though_its_name_only_adds_a_word_after_a_version() {
    let [first, second] = &with_one_engine(4);
    let builds = [("ue-5.3-kestrel", first), ("ue-5.3-kestrel-racing", second)];
    let studio = Studio::with_names(&builds, 1, None);
    assert!(Player::with(&studio, 0).try_get(&studio, 1).is_err(), "the game was replaced");
}

/// A known issue.
#[test]
#[should_panic(expected = "these were refused")]
fn an_update_is_taken_whatever_follows_its_version() {
    let [first, second] = &with_one_engine(1);
    let mut pairs = vec![
        ("kestrel-41-3fa9c1", "kestrel-42-77ab01"),
        ("kestrel-3FA9C1", "kestrel-77AB01"),
        ("kestrel-1.0-preview", "kestrel-1.0-final"),
        ("kestrel-2027-01-09", "kestrel-2027-01-10-patch1"),
        ("osprey-20270109", "osprey-20270110-g3fa9c1d"),
        ("merlin-41", "merlin-42-fix"),
        ("kestrel-1.0-win64-release", "kestrel-1.1-hotfix1-win64"),
    ];
    pairs.retain(|(old, new)| {
        let studio = Studio::with_names(&[(old, first), (new, second)], 1, None);
        Player::with(&studio, 0).try_get(&studio, 1).is_err()
    });
    assert!(pairs.is_empty(), "these were refused: {pairs:?}");
}

#[test]
fn the_branches_of_two_products_tell_them_apart_though_they_are_mostly_one_engine() {
    let [first, second] = &with_one_engine(16);
    let studio = Studio::with_names(&[("sku-10442", first), ("sku-20917", second)], 1, None);
    let mut player = <Player>::default();
    player.request.branch = "sku-10442-live".parse().ok();
    player.get_exactly(&studio, 0);
    player.request.branch = None;
    assert!(matches!(player.try_get(&studio, 1), Err(Error::AnotherGame(_))));
}

#[test]
fn a_folder_remembers_its_branch_and_its_versions_when_a_build_is_asked_for_by_name() {
    let (studio, mut player) = branch_that_shares_nothing();
    let branch = player.request.branch.clone();
    for (wanted, is_by_name) in [(0, false), (0, true), (1, false), (0, true), (1, true)] {
        player.request.branch = branch.clone().filter(|_| !is_by_name);
        player.get_exactly(&studio, wanted);
    }
}

#[test]
fn builds_that_the_studio_has_declared_versions_replace_each_other_though_they_share_nothing() {
    let trees = ["demo", "data/main.pak", "remake"].map(|path| Tree::of(&[(path, 90_000)]));
    let studio =
        Studio::declaring(&[("sku-1", &trees[0]), ("sku-2", &trees[1]), ("hawk", &trees[2])], 1);
    let mut player = <Player>::default();
    for wanted in [0, 1, 2, 1, 0, 2, 0] {
        player.get_exactly(&studio, wanted);
    }
}

fn branch_that_shares_nothing() -> (Studio, Player) {
    let trees = [Tree::of(&[("demo", 90_000)]), Tree::of(&[("data/main.pak", 90_000)])];
    let studio = Studio::with_names(&[("alpha", &trees[0]), ("kestrel-1", &trees[1])], 0, None);
    let mut player = <Player>::default();
    player.request.branch = "kestrel-live".parse().ok();
    (studio, player)
}

#[test]
fn whatever_a_branch_names_next_is_a_version_of_its_game() {
    let (studio, mut player) = branch_that_shares_nothing();
    player.get_exactly(&studio, 0);
    player.get_exactly(&studio, 1);
}

#[test]
fn so_it_is_of_a_first_install_that_was_killed() {
    let (studio, start) = branch_that_shares_nothing();
    for fuse in 0..start.clone().get(&studio, 0).operations {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        player.try_get(&studio, 0).unwrap_err();
        Player { fuse: None, ..player }.get_exactly(&studio, 1);
    }
}

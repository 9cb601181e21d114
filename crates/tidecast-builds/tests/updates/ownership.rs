//! Only its bytes make a file a build's.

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
    player.request.checks_fully = true;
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

//! Kills and power cuts at seeded moments of an update.

use rand::prelude::*;
use tidecast_builds::internals::{Change, Disk};

use crate::arrival::Arrival;
use crate::player::{JOURNAL, Player};
use crate::studio::Studio;
use crate::tree::{MIB, Tree};

const SEEDS: u64 = 12;
const TRIALS: usize = 12;

/// Three builds, the last encrypted. Each shifts one pack and changes a byte of another, among other things.
fn studio(random: &mut StdRng) -> Studio {
    let first =
        Tree::of(&[("main.pak", 5 * MIB), ("more.pak", 3 * MIB + 9), ("a/b", 70_000), ("f", 9)]);
    let mut next = |tree: &Tree| {
        let shift = |bytes: &mut Vec<u8>| bytes.insert(MIB + 5, 7);
        tree.clone().edit("main.pak", shift).edit("more.pak", |bytes| bytes[77] ^= 1).evolve(random)
    };
    let second = next(&first);
    Studio::with_preload(&[&first, &second, &next(&second)], 1, Some(2))
}

/// Returns whether the update was cut short.
pub fn crash(player: &mut Player, studio: &Studio, number: usize, random: &mut StdRng) -> bool {
    player.fuse = Some(random.random_range(0..=player.clone().get(studio, number).operations));
    let is_killed = player.try_get(studio, number).is_err();
    assert!(!is_killed || player.fuse == Some(0));
    player.fuse = None;
    if random.random_bool(0.7) {
        player.disk.cut_power(random);
    }
    is_killed
}

#[test]
fn an_update_resumes_to_the_exact_folder_with_no_more_bytes_than_its_patches() {
    let (crashes, between_builds) = crash_updates(true);
    assert!(crashes >= 300 && between_builds >= 100, "{crashes} and {between_builds}");
}

#[test]
fn so_does_one_that_is_unpacked_as_it_arrives() {
    let (crashes, between_builds) = crash_updates(false);
    assert!(crashes >= 300 && between_builds >= 100, "{crashes} and {between_builds}");
}

/// Returns how many were cut short, and how many of those left the folder between two builds.
fn crash_updates(is_tight: bool) -> (usize, usize) {
    let (mut crashes, mut between_builds) = (0, 0);
    for seed in 0..SEEDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let studio = studio(random);
        let mut start = Player::with(&studio, 0);
        start.disk.is_tight = is_tight;
        start.arrival = Arrival::drawn(&mut StdRng::seed_from_u64(seed));
        Tree::default().file("saves/slot", "level 9").write_to(&mut start.disk);
        start.disk.sync().unwrap();
        let builds =
            Vec::from_iter(studio.trees.iter().map(|it| it.clone().file("saves/slot", "level 9")));
        for trial in 0..TRIALS {
            let (mut player, wanted) = (start.clone(), random.random_range(1..=2));
            for _ in 0..3 {
                crashes += usize::from(crash(&mut player, &studio, wanted, random));
                let has_journal = player.disk.stat(JOURNAL).unwrap().is_some();
                let is_a_build = builds.contains(&player.tree().without(".tidecast"));
                assert!(has_journal || is_a_build, "seed {seed}, trial {trial}");
                between_builds += usize::from(!is_a_build);
            }
            player.try_get(&studio, wanted).unwrap();
            assert_eq!(player.tree(), builds[wanted], "seed {seed}, trial {trial}");
            let patches: u64 = (0..wanted).map(|from| studio.patch_bytes(from, from + 1)).sum();
            let costs = (player.costs.downloaded(), player.costs.fetched);
            assert_eq!(costs, (patches, 0), "seed {seed}, trial {trial}");

            player.disk.cut_power(random);
            assert_eq!(
                player.tree().without(".tidecast"),
                builds[wanted],
                "seed {seed}, trial {trial}"
            );
        }
    }
    (crashes, between_builds)
}

#[test]
fn after_any_crash_any_other_build_can_be_had() {
    crash_and_take_another(true);
}

#[test]
fn so_it_can_when_builds_are_unpacked_as_they_arrive() {
    crash_and_take_another(false);
}

fn crash_and_take_another(is_tight: bool) {
    for seed in 0..SEEDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let (studio, mut player) = (studio(random), <Player>::default());
        player.disk.is_tight = is_tight;
        player.arrival = Arrival::drawn(&mut StdRng::seed_from_u64(seed));
        for trial in 0..TRIALS {
            for _ in 0..2 {
                crash(&mut player, &studio, random.random_range(0..3), random);
            }
            let mut damaged = None;
            if player.disk.stat("main.pak").unwrap().is_some() && random.random() {
                player.damage("main.pak", random.random_range(0..2 * MIB));
                damaged = player.tree().0.remove("main.pak");
            }
            let wanted = random.random_range(0..3);
            player.get(&studio, wanted);
            let mut found = player.tree().without(".tidecast");
            assert_eq!(found.0.remove("main.pak.yours-1"), damaged, "seed {seed}, trial {trial}");
            assert_eq!(found, studio.trees[wanted], "seed {seed}, trial {trial}");
            if damaged.is_some() {
                player.disk.change("main.pak.yours-1", Change::Remove).unwrap();
                player.disk.sync_file("main.pak.yours-1");
            }
        }
    }
}

#[test]
fn losing_the_work_folder_halfway_costs_only_bytes() {
    let random = &mut StdRng::seed_from_u64(0);
    let studio = studio(random);
    let start = Player::with(&studio, 0);
    for trial in 0..2 * TRIALS {
        let mut player = start.clone();
        player.disk.is_tight = trial < TRIALS;
        crash(&mut player, &studio, 1, random);
        let (left, mut copy) = (player.tree().without(".tidecast"), <Player>::default());
        left.write_to(&mut copy.disk);
        copy.disk.set_record(&player.disk.record().unwrap()).unwrap();
        copy.get_exactly(&studio, 1);
    }
}

#[test]
fn a_players_file_is_set_aside_once_whenever_the_crash_comes() {
    let old = Tree::of(&[("game", 90_000)]).file("saves/readme", "old");
    let new = old.clone().file("saves/slot", "new");
    let (studio, random) = (Studio::publish(&[&old, &new], 1), &mut StdRng::seed_from_u64(0));
    let mut start = Player::with(&studio, 0);
    Tree::default().file("saves/slot", "level 9").write_to(&mut start.disk);
    start.disk.sync().unwrap();
    let expected = new.file("saves/slot.yours-1", "level 9");
    for trial in 0..300 {
        let mut player = start.clone();
        for _ in 0..2 {
            crash(&mut player, &studio, 1, random);
        }
        player.try_get(&studio, 1).unwrap();
        assert_eq!(player.tree().without(".tidecast"), expected, "trial {trial}");
    }
}

#[test]
fn a_power_cut_after_an_update_does_not_bring_its_journal_back() {
    let old = Tree::of(&[("game", 90_000)]);
    let studio = Studio::publish(&[&old, &old.clone().file("more", "new")], 1);
    let (mut done, random) = (Player::with(&studio, 0), &mut StdRng::seed_from_u64(0));
    done.try_get(&studio, 1).unwrap();
    for _ in 0..50 {
        let mut player = done.clone();
        player.disk.cut_power(random);
        assert!(player.disk.stat(JOURNAL).unwrap().is_none());
    }
}

#[test]
fn a_save_survives_a_kill_at_any_step_though_the_journal_then_rots() {
    let old = Tree::of(&[("game", 90_000)]).file("slot", "empty");
    let new = old.clone().file("slot", "still empty").file("added", "new");
    let studio = Studio::publish(&[&old, &new], 1);
    let mut start = Player::with(&studio, 0);
    let saves = Tree::default().file("slot", "level 57").file("added", "level 9");
    saves.write_to(&mut start.disk);
    let mut journals = 0;
    for fuse in 0..start.clone().get(&studio, 1).operations {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        let _killed = player.try_get(&studio, 1);
        player.fuse = None;
        if player.has_journal() {
            player.damage(JOURNAL, 60);
            journals += 1;
        }
        player.get(&studio, 1);
        let found = player.tree().without(".tidecast");
        let is_kept = |save| found.0.values().any(|node| node == save);
        assert!(saves.0.values().all(is_kept), "step {fuse}: {found:?}");
        assert!(new.0.iter().all(|(path, node)| found.0.get(path) == Some(node)), "step {fuse}");
    }
    assert!(journals > 10, "{journals}");
}

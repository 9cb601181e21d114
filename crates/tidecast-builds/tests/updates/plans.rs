//! A launcher asks what an update would take. `try_plan` checks that this changes nothing.

use std::sync::atomic::Ordering::Relaxed;

use tidecast_builds::internals::{Change, Disk};
use tidecast_builds::{Error, Need};

use crate::player::Player;
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

/// Each build changes one piece of the pack, and adds a file.
fn trees() -> [Tree; 3] {
    let first = Tree::of(&[("main.pak", 9 * MIB), ("music/theme", 4 * MIB)]);
    let next = |tree: &Tree, at: usize| {
        let tree = tree.clone().edit("main.pak", |bytes| bytes[at * MIB] ^= 1);
        tree.file(&format!("map-{at}"), noise(at as u64, 50_000))
    };
    let second = next(&first, 1);
    let third = next(&second, 2);
    [first, second, third]
}

#[test]
fn a_plan_says_what_the_update_then_downloads_and_reads_no_file() {
    for (depth, patches) in [(0, 0), (1, 2), (2, 1)] {
        let studio = Studio::publish(&trees().each_ref(), depth);
        let mut player = Player::with(&studio, 0);
        let plan = player.try_plan(&studio, 2).unwrap();
        assert_eq!(player.costs.proven.load(Relaxed), 0);
        assert_eq!((plan.need, plan.patches), (Need::Update, patches));
        assert_eq!(
            (plan.installed, plan.build),
            (Some(studio.indexes[0].build), studio.indexes[2].build)
        );
        assert_eq!(plan.changed_bytes, 2 * (MIB as u64 + 50_000));
        // A small change needs no share of the whole game.
        assert!(patches == 2 || plan.room_bytes < plan.download_bytes + 7 * MIB as u64);
        let costs = player.get_exactly(&studio, 2);
        assert_eq!(plan.download_bytes, costs.downloaded() + costs.fetched);
        let plan = player.try_plan(&studio, 2).unwrap();
        assert_eq!(
            (plan.need, plan.download_bytes, plan.changed_bytes, plan.room_bytes),
            (Need::Nothing, 0, 0, 0)
        );
    }
}

#[test]
fn so_it_does_for_a_first_install_missing_files_and_a_patch_that_is_withdrawn() {
    let mut studio = Studio::publish(&trees().each_ref(), 1);
    let (mut player, index) = (<Player>::default(), studio.indexes[0].clone());
    let plan = player.try_plan(&studio, 0).unwrap();
    assert_eq!(
        (plan.need, plan.installed, plan.download_bytes),
        (Need::Install, None, index.full.length)
    );
    assert!(plan.changed_bytes == index.size && plan.room_bytes > index.size);
    player.get_exactly(&studio, 0);
    studio.withdraw(1);
    for (wanted, need) in [(0, Need::Repair), (2, Need::Update)] {
        player.disk.change("music/theme", Change::Remove).unwrap();
        let plan = player.try_plan(&studio, wanted).unwrap();
        let costs = player.get_exactly(&studio, wanted);
        assert_eq!((plan.need, plan.patches), (need, 0));
        assert!(
            plan.download_bytes >= 4 * MIB as u64
                && plan.download_bytes <= costs.downloaded() + costs.fetched
        );
    }
}

#[test]
fn a_folder_with_no_record_is_up_to_date_only_if_its_bytes_are() {
    let [first, second, _] = &trees();
    let mut studio = Studio::publish(&[first, second], 1);
    studio.withdraw(0);
    let modded = first
        .clone()
        .edit("music/theme", |bytes| bytes[0] ^= 1)
        .file("map-1", second.bytes("map-1"));
    for (tree, need, changed) in [(&modded, Need::Update, 2 * MIB), (second, Need::Nothing, 0)] {
        let mut player = <Player>::default();
        tree.write_to(&mut player.disk);
        crate::products::vouch(&mut player, "game");
        let plan = player.try_plan(&studio, 1).unwrap();
        assert_eq!((plan.need, plan.changed_bytes), (need, changed as u64));
        assert_eq!(plan.download_bytes, player.get(&studio, 1).fetched);
    }
}

#[test]
fn a_preload_leaves_nothing_to_download() {
    let [first, second, _] = &trees();
    let studio = Studio::with_preload(&[first, second], 1, Some(1));
    let mut player = Player::with(&studio, 0);
    assert!(player.try_plan(&studio, 1).unwrap().download_bytes > 50_000);
    player.preload(&studio, 1);
    let plan = player.try_plan(&studio, 1).unwrap();
    assert_eq!((plan.need, plan.download_bytes), (Need::Update, 0));
}

#[test]
fn an_update_that_was_killed_at_any_step_is_neither_finished_nor_undone_by_a_plan() {
    let [first, second, _] = &trees();
    let studio = Studio::publish(&[first, second], 1);
    let (before, mut journals) = (Player::with(&studio, 0), 0);
    for fuse in 0..before.clone().get(&studio, 1).operations {
        let mut player = Player { fuse: Some(fuse), ..before.clone() };
        player.try_get(&studio, 1).unwrap_err();
        player.fuse = None;
        for wanted in [0, 1] {
            let is_had = player.tree().without(".tidecast") == studio.trees[wanted];
            let need = match player.has_journal() {
                true => Need::Finish,
                false if is_had => Need::Nothing,
                false => Need::Update,
            };
            assert_eq!(player.try_plan(&studio, wanted).unwrap().need, need, "after {fuse}");
        }
        journals += usize::from(player.has_journal());
    }
    assert!(journals > 0);
}

#[test]
fn a_plan_for_another_games_folder_is_refused_unless_that_is_to_be_replaced() {
    let [first, second, _] = &trees();
    let studio =
        Studio::with_products(&[("hawk", "hawk", first), ("kestrel", "kestrel", second)], 0);
    let mut player = Player::with(&studio, 0);
    assert!(matches!(player.try_plan(&studio, 1), Err(Error::AnotherGame(_))));
    player.request.replace = true;
    assert_eq!(player.try_plan(&studio, 1).unwrap().changed_bytes, MIB as u64 + 50_000);
}

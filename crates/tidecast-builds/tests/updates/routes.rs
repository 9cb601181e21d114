//! A route of patches is one change, and no journal is a trap.

use tidecast_builds::Error;
use tidecast_builds::internals::{Change, Disk};

use crate::memory_disk::MemoryDisk;
use crate::player::{JOURNAL, Player};
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

/// Three builds that each shift a pack, with no patch past the second. Only that one has `mod` and `save`.
fn chain() -> Studio {
    let shift = |tree: &Tree| tree.clone().edit("main.pak", |bytes| bytes.insert(0, 1));
    let first = Tree::of(&[("game", 9000), ("main.pak", 4 * MIB), ("music.pak", 6 * MIB)]);
    let second = shift(&first).file("mod", "popular").file("save", "level 1").file("stays", "new");
    let third = shift(&second).without("mod").without("save").file("game", noise(1, 9000));
    Studio::publish(&[&first, &second, &third], 1)
}

/// One whose update from the first build was killed just after it had begun to free the old pack.
fn ruined(studio: &Studio, wanted: usize) -> Player {
    let mut start = Player::with(studio, 0);
    start.disk.is_tight = true;
    let killed = (0..).map(|fuse| {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        player.try_get(studio, wanted).unwrap_err();
        Player { fuse: None, ..player }
    });
    killed.into_iter().find(|player| player.costs.punched > 0).unwrap()
}

#[test]
fn a_build_on_the_way_gets_no_names() {
    let (studio, own) =
        (chain(), |tree: Tree| tree.file("mod", "popular").file("save", "level 57"));
    let mut player = Player::with(&studio, 0);
    own(Tree::default()).write_to(&mut player.disk);
    let costs = player.get(&studio, 2);
    assert_eq!((costs.downloads.len(), costs.fetched), (2, 0));
    assert_eq!(Vec::from_iter(costs.touched), ["game", "main.pak", "stays"]);
    assert_eq!(player.tree(), own(studio.trees[2].clone()));
}

#[test]
fn a_refusal_at_the_last_patch_leaves_the_first_build() {
    let mut studio = chain();
    let mut player = Player::with(&studio, 0);
    player.disk.in_use.extend(player.disk.inode("game"));
    assert!(matches!(player.try_get(&studio, 2), Err(Error::InUse { .. })));
    assert_eq!((player.tree(), player.costs.touched.len()), (studio.trees[0].clone(), 0));
    (player.disk.in_use, player.disk.stuck) = ([].into(), ["main.pak".into()].into());
    player.try_get(&studio, 2).unwrap_err();
    player.disk.stuck.clear();
    assert_eq!(
        (player.has_journal(), player.tree().without(".tidecast")),
        (false, studio.trees[0].clone())
    );

    let mut player = Player::with(&studio, 0);
    studio.withdraw(2);
    player.try_get(&studio, 2).unwrap_err();
    assert_eq!(
        (player.has_journal(), player.tree().without(".tidecast")),
        (false, studio.trees[0].clone())
    );
}

#[test]
fn every_byte_has_come_before_there_is_a_journal() {
    for (has_patches, damaged) in [(true, "main.pak"), (true, "music.pak"), (false, "game")] {
        let mut studio = chain();
        studio.indexes[2].patches.retain(|_| has_patches);
        let mut start = Player::with(&studio, 0);
        start.damage(damaged, 99);
        start.costs = Default::default();
        let (mut whole, mut steps) = (start.clone(), 0);
        let mut has_had_journal = false;
        let counter = &mut |disk: &mut MemoryDisk| {
            has_had_journal |= disk.inode(JOURNAL).is_some();
            steps += usize::from(!has_had_journal);
        };
        whole.try_get_while(&studio, 2, counter).unwrap();
        let mut cut = Player { fuse: Some(steps), ..start };
        cut.try_get(&studio, 2).unwrap_err();
        assert!(whole.costs.fetched > 0);
        assert_eq!(
            (cut.costs.fetched, cut.costs.downloads),
            (whole.costs.fetched, whole.costs.downloads)
        );
    }
}

#[test]
fn a_journal_stays_if_it_cannot_be_read_and_until_the_folder_is_whole_if_it_is_damaged() {
    let studio = chain();
    let mut player = ruined(&studio, 1);
    player.disk.stuck.insert(JOURNAL.into());
    assert!(player.try_get(&studio, 1).unwrap_err().to_string().starts_with("can't read"));
    player.disk.stuck.clear();
    player.damage(JOURNAL, 60);
    for wanted in [0, 1] {
        let mut player = player.clone();
        let outcome = player.try_get_while(&studio, wanted, &mut |disk| {
            let is_whole =
                |disk| Tree::read_from(disk).without(".tidecast") == studio.trees[wanted];
            assert!(disk.inode(JOURNAL).is_some() || is_whole(disk));
        });
        assert_eq!((outcome.is_ok(), player.tree()), (true, studio.trees[wanted].clone()));
    }
}

#[test]
fn any_build_can_replace_a_target_that_can_no_longer_be_had() {
    let mut studio = chain();
    let (mut player, work) =
        (ruined(&studio, 2), format!(".tidecast/{:.16}", studio.indexes[2].build));
    studio.withdraw(2);
    assert_eq!(player.clone().get_exactly(&studio, 1).downloaded(), studio.patch_bytes(2, 1));
    for name in player.disk.list(&work).unwrap().iter().filter(|name| name.starts_with("title-")) {
        player.disk.change(&format!("{work}/{name}"), Change::Remove).unwrap();
    }
    player.try_get(&studio, 2).unwrap_err();
    for wanted in [0, 1] {
        player.clone().get_exactly(&studio, wanted);
    }
}

//! Builds that are downloaded before their keys.

use tidecast_console::{Name, Refusal};

use crate::player::Player;
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[test]
fn only_its_own_index_opens_a_preload() {
    let (old, secret) = (Tree::of(&[("main.pak", 8 * MIB)]), noise(1, 5000));
    let new = old.clone().file("ending", secret.clone());
    let shows_it =
        |studio: &Studio| studio.titles.values().any(|title| contains(title, &secret[..64]));
    assert!(shows_it(&Studio::publish(&[&old, &new], 1)));
    let mut studio = Studio::with_preload(&[&old, &new, &old.clone().file("fix", "1")], 2, Some(1));
    // The patch back has the preload's bytes, so it is made only after the release.
    let back =
        studio.indexes[2].patches.iter().find(|it| it.to == studio.indexes[1].build).unwrap();
    studio.titles.remove(&back.part.name());
    assert!(!shows_it(&studio));
    let has_key = |index| format!("{index:?}").contains("PartKey");
    assert_eq!(Vec::from_iter(studio.indexes.iter().map(has_key)), [false, true, false]);

    let mut player = Player::with(&studio, 0);
    studio.indexes.push(studio.indexes[1].preview());
    assert!(player.try_get(&studio, 3).is_err());
    player.damage("main.pak", 99);
    player.request.checks_fully = true;
    assert!(player.get_and_keep(&studio, 1, "main.pak").fetched > 0);
}

#[test]
fn a_preload_changes_no_file_and_outlasts_other_updates() {
    let first = Tree::of(&[("main.pak", MIB)]);
    let trees = [first.clone(), first.clone().file("fix", "1"), first.file("sequel", "2")];
    let studio = Studio::with_preload(&trees.each_ref(), 1, Some(2));
    let mut player = Player::with(&studio, 0);
    player.preload(&studio, 2);
    let preloaded = player.tree();
    assert_eq!(preloaded.clone().without(".tidecast"), trees[0]);
    assert_eq!(player.costs.downloaded(), studio.patch_bytes(0, 1) + studio.patch_bytes(1, 2));
    player.get(&studio, 1);
    assert_eq!(player.tree(), preloaded.file("fix", "1"));
    player.get_exactly(&studio, 2);
}

#[test]
fn a_preload_takes_just_the_titles_that_the_update_will() {
    let first = Tree::of(&[("main.pak", MIB)]).file("game", "1");
    let with = |number: u64| first.clone().file("game", noise(number, 9000));
    let trees = [first.clone(), with(1), with(2), with(2).file("last", "3")];
    let mut studio = Studio::with_preload(&trees.each_ref(), 2, Some(3));
    studio.withdraw(2);
    let mut copied = <Player>::default();
    trees[1].write_to(&mut copied.disk);
    for (mut player, meanwhile) in
        [(Player::with(&studio, 0), None), (copied, None), (<Player>::default(), Some(1))]
    {
        player.preload(&studio, 3);
        let preloaded = std::mem::take(&mut player.costs).downloads;
        meanwhile.map(|number| player.get(&studio, number));
        let costs = player.get_exactly(&studio, 3);
        assert!(
            costs.fetched == 0 && costs.downloads.keys().all(|it| preloaded.contains_key(it)),
            "{costs:?}"
        );
    }
}

#[test]
fn a_preload_asks_for_no_plain_patch_that_only_the_record_lists() {
    let first = Tree::of(&[("main.pak", MIB)]);
    let trees = [first.clone(), first.clone().file("sequel", "2"), first.file("fix", "1")];
    let studio = Studio::with_preload(&trees.each_ref(), 2, Some(1));
    let mut player = Player::with(&studio, 2);
    player.preload(&studio, 1);
    assert_eq!(Vec::from_iter(player.costs.downloads.into_keys()), [studio.indexes[1].full.name()]);
}

#[test]
fn the_next_preload_spares_the_files_of_an_update_that_has_begun_to_use_the_last() {
    let with = |seed| Tree::of(&[("game", MIB)]).file("main.pak", noise(seed, 90_000));
    let studio = Studio::publish(&[&with(0), &with(1), &with(2)], 1);
    let mut start = Player::with(&studio, 0);
    start.preload(&studio, 1);
    for fuse in 0..start.clone().get(&studio, 1).operations {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        player.try_get(&studio, 1).unwrap_err();
        let mut player = Player { fuse: None, ..player };
        if player.has_journal() {
            let before = player.tree();
            player.preload(&studio, 2);
            let own = format!(".tidecast/{:.16}", studio.indexes[2].build);
            assert_eq!(player.tree().without(&own), before, "at step {fuse}");
        }
    }
}

#[test]
fn a_preload_goes_once_a_later_build_has_overtaken_it_and_no_sooner() {
    let trees = ["0", "1", "2", "3"].map(|it| Tree::of(&[("main.pak", 90_000)]).file("game", it));
    let mut studio = Studio::with_preload(&trees.each_ref(), 1, Some(2));
    let live: Name = "live".parse().unwrap();
    for (answer, is_awaited, wanted, stays) in [
        (Ok(2), false, 3, false),
        (Err(Refusal::Withdrawn), false, 3, false),
        (Err(Refusal::NotReleased), false, 3, true),
        (Err(Refusal::NotEntitled), false, 3, true),
        (Ok(2), true, 3, true),
        (Ok(2), false, 1, true),
    ] {
        studio.answers = [("v2".parse().unwrap(), answer)].into();
        studio.answers.extend(is_awaited.then(|| (live.preview().unwrap(), Ok(2))));
        let mut player = Player::with(&studio, 0);
        player.request.branch = Some(live.clone());
        player.preload(&studio, 2);
        player.get(&studio, wanted);
        assert_eq!(player.tree() != trees[wanted], stays, "{answer:?}, {is_awaited}, {wanted}");
    }
}

#[test]
fn a_check_deletes_what_an_unfinished_update_has_staged_only_if_its_build_is_withdrawn() {
    let trees = [0, 1].map(|seed| Tree::default().file("main.pak", noise(seed, 90_000)));
    let mut studio = Studio::publish(&trees.each_ref(), 1);
    let (start, staged) =
        (Player::with(&studio, 0), format!(".tidecast/{:.16}/0", studio.indexes[1].build));
    let mut killed = (0..).map(|fuse| {
        let mut player = Player { fuse: Some(fuse), ..start.clone() };
        player.try_get(&studio, 1).unwrap_err();
        Player { fuse: None, ..player }
    });
    let killed = killed.find(|player| player.disk.inode(&staged).is_some()).unwrap();
    for (answer, stays) in
        [(Ok(1), true), (Err(Refusal::NotEntitled), true), (Err(Refusal::Withdrawn), false)]
    {
        studio.answers = [(studio.indexes[1].full.owner.clone(), answer)].into();
        let mut player = killed.clone();
        player.get(&studio, 0);
        assert_eq!(player.tree() != trees[0], stays, "{answer:?}");
    }
}

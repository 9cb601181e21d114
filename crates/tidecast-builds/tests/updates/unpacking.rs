//! Titles that are unpacked as they arrive, and never stored.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rand::prelude::*;
use tempfile::TempDir;
use tidecast_builds::Error;
use tidecast_builds::internals::Disk;
use tidecast_testing::{system, with_private_mounts};

use crate::arrival::Arrival;
use crate::crashes::crash;
use crate::durability::Image;
use crate::memory_disk::MemoryDisk;
use crate::player::{Costs, Player};
use crate::real_disks::{player, take_turn};
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

/// Long files start inside frames, and some pieces are there more than once.
fn game() -> Tree {
    let repeating = [noise(1, MIB).repeat(3), noise(2, 5 * MIB + 77)].concat();
    let game = Tree::of(&[("a", 1234), ("b.pak", 9 * MIB + 5), ("empty", 0), ("z/last", 2 * MIB)]);
    let game = game.file("c.pak", repeating).file("text", "words ".repeat(300_000));
    (0..70).fold(game, |game, it| game.file(&format!("small/{it}"), noise(it % 60, 3000)))
}

/// Nearly all of its first steps are those of unpacking.
fn drawn_player(random: &mut StdRng) -> Player {
    let mut player: Player = Player { arrival: Arrival::drawn(random), ..Player::default() };
    player.disk.takes_any_name = true;
    player
}

fn paths_in_work(disk: &mut MemoryDisk) -> Vec<String> {
    Tree::read_from(disk).0.into_keys().filter(|path| path.starts_with(".tidecast/")).collect()
}

#[test]
fn a_first_install_writes_its_bytes_once_but_for_frames_that_straddle_generations() {
    let studio = Studio::publish(&[&game()], 0);
    let size = studio.indexes[0].size as usize;
    for (generations, spans_per_generation) in [(1, 100), (2, 10)] {
        let arrival = Arrival { spans_per_generation, ..Arrival::default() };
        let costs = <Player>::get_exactly(&mut Player { arrival, ..Player::default() }, &studio, 0);
        let most = size + (generations - 1) * 3 * MIB + 50_000;
        assert!((size..most).contains(&costs.written), "{} for {size}", costs.written);
        assert!(costs.unpacked > 0);
    }
}

#[test]
fn so_does_one_into_a_folder_that_has_saves() {
    let (studio, mut player) = (Studio::publish(&[&game()], 0), <Player>::default());
    Tree::default().file("saves/slot", "level 9").write_to(&mut player.disk);
    let costs = player.get(&studio, 0);
    assert_eq!(player.tree(), game().file("saves/slot", "level 9"));
    assert_eq!((costs.unpacked, costs.fetched), (studio.indexes[0].full.length, 0));
}

#[test]
fn bytes_may_arrive_in_any_order_and_may_be_encrypted() {
    let random = &mut StdRng::seed_from_u64(0);
    for preload in [None, Some(0)] {
        let studio = Studio::with_preload(&[&game()], 0, preload);
        for trial in 0..12 {
            let mut player = drawn_player(random);
            player.disk.has_no_holes = trial % 3 == 0;
            let unpacked = player.get_exactly(&studio, 0).unpacked;
            assert_eq!(unpacked, studio.indexes[0].full.length, "{:?}", player.arrival);
        }
    }
}

#[test]
fn a_kill_or_a_power_cut_loses_nothing_that_was_saved_and_shows_no_unfinished_file() {
    let (studio, mut while_arriving) = (Studio::publish(&[&game()], 0), 0);
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut player = drawn_player(random);
        let own = Tree::default().file("slot", "level 9");
        let own = if seed % 3 == 0 { own } else { Tree::default() };
        own.write_to(&mut player.disk);
        player.disk.sync().unwrap();
        let mut whole = game();
        whole.0.extend(own.0.clone());
        for _ in 0..4 {
            // Most steps come after the last byte.
            let steps = player.clone().get(&studio, 0).operations;
            player.fuse = Some(random.random_range(0..=steps / 4));
            let _killed = player.try_get(&studio, 0);
            if random.random() {
                player.disk.cut_power(random);
            }
            player.fuse = None;
            let has_more = player.clone().get(&studio, 0).unpacked > 0;
            while_arriving += usize::from(has_more && !player.saved.is_empty());
        }
        crash(&mut player, &studio, 0, random);
        let found = player.tree().without(".tidecast");
        assert!(found == own || found == whole || player.has_journal(), "seed {seed}");
        player.try_get(&studio, 0).unwrap();
        assert_eq!(player.tree(), whole, "seed {seed}");
        assert_eq!(player.costs.lost_after_saving, 0, "seed {seed}");
    }
    assert!(while_arriving >= 40, "{while_arriving}");
}

#[test]
fn damage_to_whatever_an_unfinished_install_has_left_costs_only_bytes() {
    let (studio, mut fragments) = (Studio::publish(&[&game()], 0), 0);
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut player = drawn_player(random);
        player.fuse = Some(random.random_range(10..60));
        player.try_get(&studio, 0).unwrap_err();
        player.fuse = None;
        let is_file = |name: &str| name.contains("title-") || name.parse::<u32>().is_ok();
        for path in paths_in_work(&mut player.disk) {
            if is_file(path.rsplit('/').next().unwrap()) {
                player.damage(&path, *[0, 4, 9, 5000, 300_000].choose(random).unwrap());
                fragments += usize::from(path.contains("title-"));
            }
        }
        player.get_exactly(&studio, 0);
    }
    assert!(fragments >= 20, "{fragments}");
}

#[test]
fn with_room_for_both_builds_a_patch_is_not_stored_and_the_old_build_stays_until_all_has_arrived() {
    let new = game().edit("b.pak", |bytes| bytes.splice(9..9, noise(7, 4 * MIB)).for_each(drop));
    let studio = Studio::publish(&[&game(), &new], 1);
    let (mut player, mut is_stored) = (Player::with(&studio, 0), false);
    player.arrival = Arrival { spans_per_generation: 2, seed: Some(1), ..Arrival::default() };
    let look = &mut |disk: &mut MemoryDisk| {
        let left = paths_in_work(disk);
        is_stored |= left.iter().any(|it| it.contains("title-") && !it.contains("unpacking"));
        if left.iter().any(|it| it.contains("unpacking")) {
            assert_eq!(Tree::read_from(disk).without(".tidecast"), studio.trees[0]);
        }
    };
    assert_eq!(player.try_get_while(&studio, 1, look).unwrap(), 1);
    assert_eq!((player.tree(), is_stored), (new, false));
    assert_eq!((player.costs.unpacked, player.costs.fetched), (studio.patch_bytes(0, 1), 0));
}

#[test]
fn a_download_that_an_earlier_release_has_begun_to_store_is_stored_to_its_end() {
    let (studio, mut player) = (Studio::publish(&[&game()], 0), <Player>::default());
    let index = &studio.indexes[0];
    let work = format!(".tidecast/{:.16}", index.build);
    let partial = format!("{work}/title-{:.16}.partial", index.full.object.to_string());
    Tree::default().file(&partial, "some").write_to(&mut player.disk);
    let costs = player.get_exactly(&studio, 0);
    assert_eq!((costs.unpacked, costs.downloaded()), (0, index.full.length));
}

#[test]
fn an_install_whose_room_is_taken_meanwhile_says_how_much_it_needs_and_goes_on_with_that() {
    let _turn = take_turn();
    let studio = Studio::publish(&[&Tree::of(&[("main.pak", 100 * MIB)])], 0);
    let home = TempDir::new().unwrap();
    with_private_mounts(|| {
        let path = home.path().display();
        let resize = |bytes| system(&format!("mount -o remount,size={bytes} {path}"));
        system(&format!("mount -t tmpfs -o size=200m tmpfs {path}"));
        let mut steps = 0..;
        let outcome = player(&home).try_get_while(&studio, 0, &mut |_| {
            (steps.next() == Some(20)).then(|| resize(80 * MIB));
        });
        let Err(Error::DiskFull { needed }) = outcome else { panic!("{outcome:?}") };
        assert!((20..24).contains(&(needed as usize / MIB)), "{needed}");
        resize(80 * MIB + needed as usize);
        let unpacked = player(&home).get_exactly(&studio, 0).unpacked as usize;
        assert!(unpacked < 30 * MIB, "{unpacked}");
    });
}

#[test]
fn a_power_cut_on_ext4_loses_nothing_that_was_saved() {
    let _turn = take_turn();
    let (studio, random) = (Studio::publish(&[&game()], 0), &mut StdRng::seed_from_u64(0));
    with_private_mounts(|| {
        for _ in 0..4 {
            let disk = Image::mount("mkfs.ext4 -q -b 4096", 96);
            let (arrival, mut saved) = (Arrival::drawn(random), Default::default());
            for fuse in [Some(25), Some(40), Some(60), None] {
                let mut player = Player { fuse, arrival, saved, ..player(&disk.root) };
                assert_eq!(player.try_get(&studio, 0).is_ok(), fuse.is_none());
                assert_eq!(player.costs.lost_after_saving, 0, "{arrival:?}");
                saved = player.saved;
                drop(player.disk);
                disk.cut_power_and_restart();
            }
            assert_eq!(player(&disk.root).tree().without(".tidecast"), game());
        }
    });
}

/// The game has enough files to be read back all at once.
#[test]
fn a_staged_piece_that_the_disk_has_lost_never_gets_a_name() {
    let _turn = take_turn();
    let studio = Studio::publish(&[&game()], 0);
    for path in ["small/65", "b.pak"] {
        with_private_mounts(|| {
            let disk = Image::mount("mkfs.ext4 -q -b 4096", 96);
            let (mut player, mut is_lost) = (player(&disk.root), false);
            let start = &studio.trees[0].bytes(path)[..3000];
            let lose = &mut |folder: &mut _| {
                if !is_lost && Disk::stat(folder, ".tidecast/journal").unwrap().is_some() {
                    let image = File::options().write(true).open(&disk.file).unwrap();
                    let blocks = fs::read(&disk.file).unwrap();
                    for (_, at) in blocks.chunks(4096).zip(0..).filter(|it| it.0.starts_with(start))
                    {
                        is_lost = image.write_all_at(b"lost", at * 4096).is_ok();
                    }
                }
            };
            player.try_get_while(&studio, 0, lose).unwrap();
            assert!(is_lost && player.costs.replaced.is_empty());
            drop(player);
            disk.cut_power_and_restart();
            assert_eq!(crate::real_disks::player(&disk.root).tree(), game());
        });
    }
}

/// Plays an update that rewrites 80 MiB from a patch of 40, and ends after so many steps or when all is staged. The next has `free` bytes.
/// If that is refused, a third has just as many more as the error names. Returns those, and the costs of the last.
fn resume_with_less_room(steps: Option<usize>, free: usize) -> (usize, Costs) {
    resume_patch_with_less_room(40, steps, free)
}

/// The same, if so many MiB are only moved, and the patch has the rest.
fn resume_patch_with_less_room(moved: usize, steps: Option<usize>, free: usize) -> (usize, Costs) {
    let _turn = take_turn();
    let old = Tree::default().file("main.pak", noise(1, 80 * MIB));
    let new = [&noise(2, (80 - moved) * MIB), &old.bytes("main.pak")[1..=moved * MIB]].concat();
    let (home, mut more, mut costs) = (TempDir::new().unwrap(), 0, Costs::default());
    let studio = Studio::publish(&[&old, &old.clone().file("main.pak", new)], 1);
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size=400m tmpfs {}", home.path().display()));
        player(&home).get_exactly(&studio, 0);
        let running = File::open(home.path().join("game/main.pak")).unwrap();
        Player { fuse: steps, ..player(&home) }.try_get(&studio, 1).unwrap_err();
        drop(running);
        let disk = rustix::fs::statvfs(home.path()).unwrap();
        let size = ((disk.f_blocks - disk.f_bavail) * disk.f_frsize) as usize + free;
        let resize =
            |size| system(&format!("mount -o remount,size={size} {}", home.path().display()));
        resize(size);
        let mut second = player(&home);
        costs = match second.try_get(&studio, 1) {
            Err(Error::DiskFull { needed }) => {
                drop(second);
                more = needed as usize;
                resize(size + more);
                player(&home).get(&studio, 1)
            }
            outcome => outcome.map(|_| second.costs).unwrap(),
        };
        assert_eq!(player(&home).tree(), studio.trees[1]);
    });
    (more, costs)
}

#[test]
fn an_update_that_is_staged_needs_neither_its_patch_again_nor_the_room_for_it() {
    let (more, costs) = resume_with_less_room(None, 2 * MIB);
    assert_eq!((more, costs.downloaded(), costs.fetched), (0, 0, 0));
}

#[test]
fn one_that_is_half_staged_goes_on_if_the_rest_fits() {
    let (more, Costs { unpacked, .. }) = resume_with_less_room(Some(40), 70 * MIB);
    assert!(more == 0 && (1..30 * MIB).contains(&(unpacked as usize)), "{more} and {unpacked}");
}

#[test]
fn and_otherwise_its_staged_pieces_make_way_for_the_patch() {
    let (more, costs) = resume_with_less_room(Some(40), 20 * MIB);
    assert!(more == 0 && costs.unpacked == 0 && costs.punched > 0, "{more} and {costs:?}");
}

/// The patch is nearly as long as its pieces, so to store it would take their room and more.
#[test]
fn one_that_is_nearly_staged_asks_only_for_the_room_of_its_rest() {
    let (more, costs) = resume_patch_with_less_room(4, None, 0);
    assert!((1..MIB).contains(&more) && costs.downloaded() == 0, "{more} and {costs:?}");
}

//! Seeded updates and rollbacks, while a player saves, links and plays at any step, and the power fails.

use rand::prelude::*;
use tidecast_builds::Error;
use tidecast_builds::internals::{Change, Disk, Stat};

use crate::arrival::Arrival;
use crate::memory_disk::MemoryDisk;
use crate::player::Player;
use crate::studio::Studio;
use crate::tree::{MIB, Node, Tree, noise};

/// The environment variable of that name asks for more.
const SEEDS: u64 = 16;
const FOUND_BUGS: [u64; 1] = [257];
const TRIALS: usize = 12;

/// A player, and all that they have done to the folder.
struct Meddler {
    random: StdRng,
    /// Every path of every build, and some others.
    paths: Vec<String>,
    /// What they wrote, and have not overwritten.
    written: Vec<Vec<u8>>,
    /// The paths that they have changed since the folder was last known to be a build.
    changed: Vec<String>,
    /// The files that they have linked to, and that their game has open, as those were then.
    linked: Vec<(usize, Vec<u8>)>,
    open: Vec<(usize, Vec<u8>)>,
}

fn bytes_of(node: &Node) -> Option<&Vec<u8>> {
    if let Node::File(_, bytes) = node { Some(bytes) } else { None }
}

impl Meddler {
    fn act(&mut self, disk: &mut MemoryDisk) {
        let path = self.paths.choose(&mut self.random).unwrap().clone();
        let is_folder =
            |disk: &mut MemoryDisk, path| matches!(disk.stat(path), Ok(Some(Stat::Folder(_))));
        if is_folder(disk, &path) || path.rsplit_once('/').is_some_and(|it| !is_folder(disk, it.0))
        {
            return;
        }
        let file =
            disk.inode(&path).and_then(|it| Some((it, bytes_of(disk.by_inode(it))?.clone())));
        match (self.random.random_range(0..6), file) {
            (0, Some(file)) => {
                disk.linked.insert(file.0);
                self.linked.push(file);
            }
            (1, Some(file)) => {
                disk.in_use.insert(file.0);
                self.open.push(file);
            }
            (choice, file) => {
                self.written.retain(|bytes| file.as_ref().is_none_or(|old| old.1 != *bytes));
                match file.filter(|_| choice > 3) {
                    Some((edited, _)) => {
                        self.linked.retain(|it| it.0 != edited);
                        self.open.retain(|it| it.0 != edited);
                    }
                    None if disk.inode(&path).is_some() => {
                        disk.change(&path, Change::Remove).unwrap()
                    }
                    None => {}
                }
                disk.change(&path, Change::Write(0, &noise(self.random.random(), 40))).unwrap();
                self.written.extend(bytes_of(disk.by_inode(disk.inode(&path).unwrap())).cloned());
                self.changed.push(path.clone());
            }
        }
        disk.sync_file(&path);
    }

    /// A failed update may hold a file in its work folder, but only under a journal.
    #[track_caller]
    fn check_nothing_is_lost(&self, player: &mut Player, trial: &str) {
        let tree =
            if player.has_journal() { player.tree() } else { player.tree().without(".tidecast") };
        for bytes in &self.written {
            assert!(tree.0.values().any(|node| bytes_of(node) == Some(bytes)), "{trial}: {tree:?}");
        }
        for (inode, bytes) in self.linked.iter().chain(&self.open) {
            assert!(bytes_of(player.disk.by_inode(*inode)) == Some(bytes), "{trial}");
        }
    }

    /// Whether a folder is a build, but for what the player did.
    fn is_build(&self, found: &Tree, build: &Tree) -> bool {
        let is_theirs = |path: &String| {
            let is_written = |node| bytes_of(node).is_some_and(|it| self.written.contains(it));
            let is_in = |other: &String| other == path || other.starts_with(&format!("{path}/"));
            match build.0.get(path) {
                Some(_) => self.changed.contains(path),
                None => found.0.iter().any(|(other, node)| is_in(other) && is_written(node)),
            }
        };
        found
            .0
            .keys()
            .chain(build.0.keys())
            .all(|it| found.0.get(it) == build.0.get(it) || is_theirs(it))
    }

    /// Moves what is in the way to the top of the folder, as the error asks.
    fn move_away(&mut self, disk: &mut MemoryDisk, path: &str) {
        for name in disk.list(path).unwrap() {
            self.move_away(disk, &format!("{path}/{name}"));
        }
        let to = format!("moved-{}", self.random.random::<u64>());
        let is_folder = matches!(disk.stat(path).unwrap(), Some(Stat::Folder(_)));
        disk.change(path, if is_folder { Change::RemoveIfEmpty } else { Change::MoveTo(&to) })
            .unwrap();
        disk.sync().unwrap();
    }
}

/// Four builds, with patches only between neighbours, or with none.
fn studio(random: &mut StdRng) -> Studio {
    let mut trees =
        vec![Tree::of(&[("main.pak", 3 * MIB), ("a/b", 70_000), ("f", 9), ("slot", 20)])];
    for last in 0..3 {
        let shifted =
            trees[last].clone().edit("main.pak", |bytes| bytes.insert(bytes.len() / 5 * last, 7));
        trees.push(shifted.evolve(random));
    }
    Studio::publish(&Vec::from_iter(&trees), usize::from(random.random_bool(0.8)))
}

/// Returns how many updates were killed under a journal, and how many files were set aside.
fn play(seed: u64, is_quick: bool, is_tight: bool) -> (usize, usize) {
    let random = &mut StdRng::seed_from_u64(seed);
    let (studio, mut at) = (studio(random), 0);
    let mut player = Player::with(&studio, at);
    player.request.checks_fully = !is_quick;
    player.disk.is_tight = is_tight;
    player.arrival = Arrival::drawn(&mut StdRng::seed_from_u64(seed));
    let paths =
        studio.trees.iter().flat_map(|it| it.0.keys().cloned()).chain(["save".into()]).collect();
    let (written, changed, linked, open) = Default::default();
    let mut meddler =
        Meddler { random: StdRng::from_rng(random), paths, written, changed, linked, open };
    let mut journals = 0;
    for trial in 0..TRIALS {
        let (trial, mut builds) = (format!("seed {seed}, trial {trial}"), vec![at]);
        // With no record, the files of the old build may be taken for the player's.
        let is_known = random.random_bool(0.85);
        player.request.vouches_for_folder = !is_known;
        if !is_known {
            player.disk.set_record(&[]).unwrap();
        }
        let mut wanted = random.random_range(0..4);
        for _ in 0..3 {
            wanted = if random.random_bool(0.3) { random.random_range(0..4) } else { wanted };
            builds.push(wanted);
            player.fuse = Some(random.random_range(0..90));
            let outcome = player.try_get_while(&studio, wanted, &mut |disk| {
                if meddler.random.random_bool(0.03) {
                    meddler.act(disk);
                }
            });
            let is_fair = matches!(
                outcome,
                Ok(_) | Err(Error::InTheWay(_) | Error::InUse { .. } | Error::Changed(_))
            );
            assert!(player.fuse.take() == Some(0) || is_fair, "{trial}: {outcome:?}");
            if random.random() {
                player.disk.cut_power(random);
            }
            meddler.check_nothing_is_lost(&mut player, &trial);
            let found = player.tree().without(".tidecast");
            let is_whole = builds.iter().any(|it| meddler.is_build(&found, &studio.trees[*it]));
            assert!(is_whole || !is_known || player.has_journal(), "{trial}: {found:?}");
            journals += usize::from(player.has_journal());
            (meddler.open, player.disk.in_use) = Default::default();
        }
        while let Err(error) = player.try_get(&studio, wanted) {
            let Error::InTheWay(path) = error else { panic!("{trial}: {error}") };
            meddler.move_away(&mut player.disk, &path);
        }
        meddler.check_nothing_is_lost(&mut player, &trial);
        let (found, build) = (player.tree(), &studio.trees[wanted]);
        let differing = build.0.iter().filter(|it| found.0.get(it.0) != Some(it.1)).map(|it| it.0);
        assert_eq!(Vec::from_iter(differing.cloned()), player.costs.left, "{trial}");
        if !player.costs.left.is_empty() {
            assert!(
                is_quick && player.costs.left.iter().all(|it| meddler.changed.contains(it)),
                "{trial}"
            );
            player.try_get(&studio, wanted).unwrap();
            meddler.check_nothing_is_lost(&mut player, &trial);
        }
        (at, meddler.changed) = (wanted, Vec::new());
        let (found, build) = (player.tree().without(".tidecast"), &studio.trees[at]);
        assert!(
            !player.has_journal() && build.0.iter().all(|it| found.0.get(it.0) == Some(it.1)),
            "{trial}"
        );
        assert!(!is_known || meddler.is_build(&found, build), "{trial}: {found:?} for {build:?}");

        // The player tidies up.
        for (path, node) in found.0.iter().rev().filter(|it| !build.0.contains_key(it.0)) {
            let removal =
                if let Node::Folder(_) = node { Change::RemoveIfEmpty } else { Change::Remove };
            player.disk.change(path, removal).unwrap();
        }
        player.disk.sync().unwrap();
        meddler.written.clear();
    }
    (journals, player.costs.replaced.len())
}

#[test]
fn no_byte_of_a_players_is_lost_and_a_folder_with_no_journal_is_a_build() {
    play_all(false, true);
}

#[test]
fn so_it_is_with_quick_updates_which_list_just_the_files_that_they_leave_changed() {
    play_all(true, true);
}

#[test]
fn so_it_is_with_updates_that_are_unpacked_as_they_arrive() {
    play_all(false, false);
}

#[test]
fn so_it_is_with_quick_ones_that_are_unpacked_as_they_arrive() {
    play_all(true, false);
}

fn play_all(is_quick: bool, is_tight: bool) {
    let (journals, kept) = (0..std::env::var("SEEDS").map_or(SEEDS, |it| it.parse().unwrap()))
        .chain(FOUND_BUGS)
        .map(|seed| play(seed, is_quick, is_tight))
        .fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(journals >= 80 && kept >= 80, "{journals} and {kept}");
}

//! Making titles from earlier builds that are only on the fleet, and making them the same way each time.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tempfile::TempDir;
use tidecast_builds::{Build, Error, Gatherer, OutwardLinks, Part, Release, Task, Titles};

use crate::studio::QUIET;
use crate::tree::noise;

const MB: usize = 1 << 20;

#[derive(Default)]
struct Fleet {
    parts: Vec<(Part, PathBuf)>,
    fetched: Cell<usize>,
}

impl Titles for Fleet {
    type Error = Error;

    fn fetch(&self, part: &Part, ranges: &[Range<u64>], mut to: &File) -> Result<(), Error> {
        let (_, path) = self.parts.iter().find(|it| it.0 == *part).unwrap();
        let title = fs::read(path).unwrap();
        for range in ranges {
            to.write_all(&title[range.start as usize..range.end as usize]).unwrap();
            self.fetched.set(self.fetched.get() + (range.end - range.start) as usize);
        }
        Ok(())
    }

    fn has(&self, part: &Part) -> bool {
        self.parts.iter().any(|it| it.0 == *part)
    }
}

fn build(spool: &TempDir, files: impl IntoIterator<Item = (String, Vec<u8>)>) -> Build {
    let folder = TempDir::new_in(spool).unwrap().keep();
    for (name, bytes) in files {
        fs::write(folder.join(&name), bytes).unwrap();
        fs::set_permissions(folder.join(name), PermissionsExt::from_mode(0o644)).unwrap();
    }
    Build::scan(&folder, OutwardLinks::Refuse, QUIET).unwrap()
}

fn release<'a>(spool: &TempDir, name: &str, build: &'a Build, is_preload: bool) -> Release<'a> {
    let make = if is_preload { Release::encrypted } else { Release::new };
    make((&name.parse().unwrap(), &"game".parse().unwrap()), build, spool.path(), QUIET).unwrap()
}

#[test]
fn a_gathered_build_gives_the_patches_that_its_folder_does() {
    let spool = TempDir::new().unwrap();
    // One pack is moved up by each version, so that none of its pieces stays. The other only gets another name.
    let builds = [0, 1, 2].map(|version| {
        let moved = [vec![7; 100 * version], noise(1, 5 * MB)].concat();
        let (older, twin) = (noise(3 + version as u64 / 2, 9000), moved[..MB].to_vec());
        let files = [("empty", Vec::new()), ("moved", moved), ("older", older), ("twin", twin)];
        let files = files.map(|(name, bytes)| (name.to_owned(), bytes));
        build(&spool, files.into_iter().chain([(format!("z-{version}"), noise(2, 20 * MB))]))
    });
    for (is_preload, has_patch_back) in [(false, true), (false, false), (true, false)] {
        let first = release(&spool, "v0", &builds[0], is_preload);
        let mut second = release(&spool, "v1", &builds[1], is_preload);
        second.patch_back_to(&builds[0], &"v0".parse().unwrap()).unwrap();
        let served = &second.parts()[..1 + usize::from(has_patch_back)];
        let fleet = Fleet { parts: [first.parts(), served].concat(), ..Fleet::default() };
        let mut gatherer = Gatherer::new(&fleet, &builds[2], spool.path());
        let [mut gathered, mut local] = [(); 2].map(|()| release(&spool, "v2", &builds[2], false));
        for (index, folder, is_cheap) in
            [(second.index(), &builds[1], false), (first.index(), &builds[0], has_patch_back)]
        {
            let old = gatherer.gather(&index).unwrap();
            let (fetched, most) = (fleet.fetched.take(), if is_cheap { MB } else { 10 * MB });
            assert!(fetched < most, "{fetched}");
            gathered.patch_from(&old).unwrap().unwrap();
            gathered.patch_back_to(&old, &index.full.owner).unwrap();
            local.patch_from(folder).unwrap();
            local.patch_back_to(folder, &index.full.owner).unwrap();
        }
        assert_eq!(gathered.index(), local.index());
    }
}

#[test]
fn a_patch_is_made_from_the_bytes_that_were_hashed_or_not_at_all() {
    let (spool, pack) = (TempDir::new().unwrap(), noise(1, 3 * MB));
    let moved = [b"hotfix", &pack[..]].concat();
    let [old, new] = [&pack, &moved].map(|bytes| build(&spool, [("pack".into(), bytes.clone())]));
    let patch = || {
        let mut release = release(&spool, "v2", &new, false);
        release.patch_from(&old).map(|_| release.index())
    };
    let (first, path) = (patch().unwrap(), old.listing().files().next().unwrap());
    fs::write(path.with_file_name("log"), "a file that is no part of the build").unwrap();
    assert_eq!(patch().unwrap(), first);
    fs::write(path, &moved).unwrap();
    assert!(matches!(patch(), Err(Error::Changed(path)) if path == "pack"));
}

#[test]
fn a_full_title_shares_nearly_all_its_frames_though_files_come_and_go() {
    let spool = TempDir::new().unwrap();
    let file = |nth: usize| (format!("{nth:04}"), noise(nth as u64, 1000 + nth * 7919 % 200_000));
    let old = build(&spool, (1..600).map(file));
    let new = build(&spool, (0..600).filter(|nth| *nth != 300).map(file));
    let [first, second] = [&old, &new].map(|build| release(&spool, "game", build, false));
    let fleet = Fleet { parts: first.parts().into(), ..Fleet::default() };
    let frames = Gatherer::new(&fleet, &new, spool.path()).frames_of(&first.index()).unwrap();
    let [theirs, own] = [&first, &second].map(|it| fs::read(&it.parts()[0].1).unwrap());
    let mut shared = 0;
    for (range, from) in second.shared_with(&frames) {
        let bytes = &own[range.start as usize..range.end as usize];
        assert!(theirs[from as usize..].starts_with(bytes));
        shared += bytes.len();
    }
    assert!(own.len() - shared < 16 * MB, "{shared} of {}", own.len());
}

#[test]
fn a_change_in_place_is_patched_without_a_search_and_a_moved_file_with_one() {
    let (spool, mut pack) = (TempDir::new().unwrap(), noise(1, 70 * MB));
    let version = |pack: &[u8], name: &str| {
        build(&spool, [("pack".into(), pack.into()), (name.into(), noise(2, 50_000))])
    };
    let (old, moved) = (version(&pack, "a"), version(&pack, "b"));
    pack[40 * MB..][..233].fill(0);
    for (new, needs_search) in [(version(&pack, "a"), false), (moved, true)] {
        let searched = AtomicBool::new(false);
        let report = |task, _, _| {
            searched.fetch_or(task == Task::Indexing, Relaxed);
        };
        let names = (&"game".parse().unwrap(), &"game".parse().unwrap());
        let mut release = Release::new(names, &new, spool.path(), &report).unwrap();
        assert!(release.patch_from(&old).unwrap().unwrap() < 2000);
        drop(release);
        assert_eq!(searched.into_inner(), needs_search);
    }
}

/// A build that is lost must come out as it was. So if this fails, add an encoder, and leave these as they are.
#[test]
fn no_encoder_has_changed() {
    let spool = TempDir::new().unwrap();
    let text =
        |nth: usize| (0..9000 * nth).flat_map(|it| (it * nth).to_string().into_bytes()).collect();
    let game = build(&spool, (1..38).map(|nth| (format!("{nth:02}"), text(nth))));
    for (version, hash) in [("0.6", "c01cb7a638777894"), ("0.7", "ae6feb044cab4977")] {
        let is_it = |part: &Part| part.object.to_string().starts_with(hash);
        let again =
            Release::again((&"game".parse().unwrap(), false), is_it, &game, spool.path(), QUIET);
        assert!(again.is_ok(), "the encoder of {version}");
    }
}

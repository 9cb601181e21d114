//! The file sink through interruptions, damage and a full disk.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::PathBuf;

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;
use tidecast_console::{Control, FileSink, Layout, ProvenBlock, Sink, SinkError};
use tidecast_testing::{system, with_private_mounts};
use tidecast_wire::proof::{lone_block_hash, prove_all};

const BLOCK: usize = 1 << 14;

struct Fixture {
    folder: TempDir,
    bytes: Vec<u8>,
    layout: Layout,
    blocks: Vec<ProvenBlock>,
}

impl Fixture {
    fn new(length: usize) -> Self {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&length.to_le_bytes()).finalize_xof().fill(&mut bytes);
        let layout = Layout::new(lone_block_hash(&bytes), length as u64, 14).unwrap();
        let blocks = prove_all(&layout, &bytes).unwrap();
        Self { folder: TempDir::new().unwrap(), bytes, layout, blocks }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn files(&self) -> Vec<String> {
        let entries = fs::read_dir(&self.folder).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    /// A new sink, and the blocks that it lacks.
    fn open(&self) -> (FileSink, Vec<u32>) {
        let mut sink = FileSink::new(self.path("game.bin")).unwrap();
        let missing = sink.open(&self.layout).unwrap().complement().iter().collect();
        (sink, missing)
    }

    fn write(&self, sink: &mut FileSink, blocks: &[u32]) -> Result<(), SinkError> {
        blocks.iter().try_for_each(|&block| {
            sink.write(self.layout.block_range(block).start, &self.blocks[block as usize])
        })
    }

    fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) {
        let file = File::options().write(true).open(self.path(name)).unwrap();
        file.write_all_at(bytes, offset as u64).unwrap();
    }

    fn leave_all_unfinished(&self) {
        let (mut sink, missing) = self.open();
        self.write(&mut sink, &missing).unwrap();
    }

    /// Resumes to the end, checks the copy, and returns the blocks that had to be fetched.
    fn complete(&self) -> Vec<u32> {
        let (mut sink, missing) = self.open();
        self.complete_with(&mut sink, missing)
    }

    fn complete_with(&self, sink: &mut FileSink, mut missing: Vec<u32>) -> Vec<u32> {
        self.write(sink, &missing).unwrap();
        while !sink.confirm().unwrap() {
            let more: Vec<_> = sink.open(&self.layout).unwrap().complement().iter().collect();
            self.write(sink, &more).unwrap();
            missing.extend(more);
        }
        sink.finish().unwrap();
        assert!(fs::read(self.path("game.bin")).unwrap() == self.bytes);
        assert_eq!(self.files(), ["game.bin"]);
        missing
    }
}

#[test]
fn a_download_resumes_and_takes_its_name_only_when_whole() {
    let fixture = Fixture::new(4 * BLOCK + 5);
    let (mut sink, _) = fixture.open();
    fixture.write(&mut sink, &[4, 1]).unwrap();
    assert!(sink.finish().is_err());
    drop(sink);
    assert_eq!(fixture.files(), ["game.bin.partial", "game.bin.resume"]);
    assert_eq!(fixture.complete(), [0, 2, 3]);
}

#[test]
fn a_finished_copy_is_not_fetched_again_unless_it_is_wrong() {
    for length in [1, BLOCK, 2 * BLOCK] {
        let fixture = Fixture::new(length);
        let all = fixture.complete();
        assert_eq!(fixture.complete(), [0; 0]);
        fs::write(fixture.path("game.bin"), vec![7; length]).unwrap();
        assert_eq!(fixture.complete(), all);
    }
}

#[test]
fn what_another_object_left_is_not_used() {
    let (old, mut new) = (Fixture::new(5 * BLOCK), Fixture::new(3 * BLOCK));
    old.leave_all_unfinished();
    new.folder = old.folder;
    assert_eq!(new.complete(), [0, 1, 2]);
}

#[test]
fn a_truncated_partial_file_costs_only_its_tail() {
    let fixture = Fixture::new(5 * BLOCK);
    fixture.leave_all_unfinished();
    let partial = File::options().write(true).open(fixture.path("game.bin.partial")).unwrap();
    partial.set_len(3 * BLOCK as u64 + 9).unwrap();
    assert_eq!(fixture.complete(), [3, 4]);
}

#[test]
fn a_reader_sees_only_proven_bytes_and_outlives_the_sink() {
    let fixture = Fixture::new(4 * BLOCK + 5);
    let (mut sink, _) = fixture.open();
    let reader = sink.reader();
    fixture.write(&mut sink, &[1, 2, 4]).unwrap();
    let block = BLOCK as u64;
    assert_eq!(reader.proven_ranges(), [block..3 * block, 4 * block..4 * block + 5]);

    let mut buffer = vec![0; 5 * BLOCK];
    for (offset, length) in [(0, 0), (BLOCK + 1, 2 * BLOCK - 1), (3 * BLOCK + 1, 0), (4 * BLOCK, 5)]
    {
        assert_eq!(reader.read_at(offset as u64, &mut buffer).unwrap(), length);
        assert!(buffer[..length] == fixture.bytes[offset..][..length]);
    }
    assert_eq!(reader.read_at(u64::MAX, &mut buffer).unwrap(), 0);

    fixture.write(&mut sink, &[0, 3]).unwrap();
    sink.finish().unwrap();
    drop(sink);
    let length = reader.read_at(0, &mut buffer).unwrap();
    assert!(buffer[..length] == fixture.bytes);
}

#[test]
fn a_path_that_is_taken_or_no_file_is_refused_and_nothing_is_left() {
    let fixture = Fixture::new(1);
    let refusal = |path| FileSink::new(path).err().map(|error| error.kind());
    let first = FileSink::new(fixture.path("game.bin")).unwrap();
    assert_eq!(refusal(fixture.path("game.bin")), Some(ErrorKind::ResourceBusy));
    assert_eq!(refusal(fixture.path("")), Some(ErrorKind::InvalidInput));
    drop(first);
    assert!(fixture.files().is_empty());
}

#[test]
fn a_full_disk_names_what_is_needed_and_resumes_once_there_is_room() {
    let fixture = Fixture::new(40 * BLOCK);
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size=1m tmpfs {}", fixture.path("").display()));
        let (mut sink, missing) = fixture.open();
        fs::write(fixture.path("ballast"), vec![1; 700 << 10]).unwrap();
        let Err(SinkError::DiskFull { needed }) = fixture.write(&mut sink, &missing) else {
            panic!("the disk did not fill");
        };
        let missing = 40 - sink.reader().proven_bytes() / BLOCK as u64;
        assert!((1..40).contains(&missing));
        assert_eq!(needed, missing * BLOCK as u64);
        let at_the_start = sink.open(&fixture.layout);
        assert!(
            matches!(at_the_start, Err(SinkError::DiskFull { needed: same }) if same == needed)
        );

        drop(sink);
        fs::remove_file(fixture.path("ballast")).unwrap();
        assert_eq!(fixture.complete().len(), missing as usize);
    });
}

/// What another program may do to a download's files.
type Meddling = fn(&Fixture);

#[test]
fn a_partial_file_that_is_changed_during_the_download_is_mended() {
    changes_are_mended();
}

#[test]
fn a_file_that_is_too_large_for_the_page_cache_is_mended_too() {
    with_private_mounts(|| {
        let figures = tempfile::NamedTempFile::new().unwrap();
        fs::write(&figures, "MemAvailable:  64 kB\n").unwrap();
        system(&format!("mount --bind {} /proc/meminfo", figures.path().display()));
        changes_are_mended();
    });
}

#[test]
fn a_large_file_is_checked_at_the_end_however_it_was_changed() {
    const BLOCKS: u32 = 2100;
    fn open(fixture: &Fixture) -> File {
        File::options().write(true).open(fixture.path("game.bin.partial")).unwrap()
    }
    /// By its name, which needs no descriptor.
    fn truncate(fixture: &Fixture, length: usize) -> Option<File> {
        let script =
            format!("import os; os.truncate({:?}, {length})", fixture.path("game.bin.partial"));
        assert!(
            std::process::Command::new("python3").args(["-c", &script]).status().unwrap().success()
        );
        None
    }
    /// It returns the file, if it keeps that open.
    type Change = fn(&Fixture) -> Option<File>;
    let changes: [(Change, u32); 7] = [
        (|_| None, 0),
        (|fixture| fs::read(fixture.path("game.bin.partial")).ok().and(None), 0),
        (|fixture| open(fixture).write_all_at(b"rot", 9).ok().and(None), 1),
        (|fixture| Some(open(fixture)).inspect(|file| file.write_all_at(b"rot", 9).unwrap()), 1),
        (|fixture| truncate(fixture, 1999 * BLOCK + 16_000), 2),
        (
            |fixture| {
                truncate(fixture, 1990 * BLOCK).or(truncate(fixture, BLOCKS as usize * BLOCK))
            },
            11,
        ),
        // Within a page, that leaves no hole.
        (
            |fixture| {
                truncate(fixture, BLOCKS as usize * BLOCK - 100)
                    .or(truncate(fixture, BLOCKS as usize * BLOCK))
            },
            1,
        ),
    ];
    let mut fixture = Fixture::new(BLOCKS as usize * BLOCK);
    for (case, (change, damaged)) in changes.into_iter().enumerate() {
        fixture.folder = TempDir::new().unwrap();
        let (mut sink, all) = fixture.open();
        fixture.write(&mut sink, &all[..2000]).unwrap();
        fixture.write(&mut sink, &[BLOCKS - 1]).unwrap();
        let still_open = change(&fixture);
        fixture.write(&mut sink, &all[2000..all.len() - 1]).unwrap();
        assert_eq!(sink.confirm().unwrap(), damaged == 0, "case {case}");
        drop(still_open);
        assert_eq!(fixture.complete_with(&mut sink, vec![]).len() as u32, damaged, "case {case}");
    }
}

fn changes_are_mended() {
    let changes: [(Meddling, &[u32]); 5] = [
        (|fixture| fixture.overwrite("game.bin.partial", BLOCK + 9, b"rot"), &[3, 4, 1]),
        (|fixture| fs::write(fixture.path("game.bin.partial"), "").unwrap(), &[3, 4, 0, 1, 2]),
        (|fixture| fixture.overwrite("game.bin.partial", 9 * BLOCK, b"more"), &[3, 4]),
        (|fixture| fs::remove_file(fixture.path("game.bin.resume")).unwrap(), &[3, 4]),
        (|fixture| fs::write(fixture.path("game.bin.resume"), "").unwrap(), &[3, 4]),
    ];
    for (change, fetched) in changes {
        let fixture = Fixture::new(5 * BLOCK);
        let (mut sink, _) = fixture.open();
        fixture.write(&mut sink, &[0, 1, 2]).unwrap();
        change(&fixture);
        assert_eq!(fixture.complete_with(&mut sink, vec![3, 4]), fetched);
    }
}

#[test]
fn a_partial_file_that_keeps_changing_is_an_error_and_is_never_read_wrong() {
    let fixture = Fixture::new(2 * BLOCK);
    let (mut sink, _) = fixture.open();
    let attempt = |_| {
        fixture.write(&mut sink, &[0, 1]).unwrap();
        fixture.overwrite("game.bin.partial", 100, b"rot");
        let read = sink.reader().read_at(0, &mut [0; 200]);
        assert_eq!(read.unwrap_err().kind(), ErrorKind::InvalidData);
        sink.confirm().inspect(|whole| assert!(!whole)).err()
    };
    let error = (0..10).find_map(attempt).unwrap().to_string();
    assert!(error.contains("game.bin.partial was changed by another program"), "{error}");
    assert!(sink.finish().is_err() && !fixture.path("game.bin").exists());
}

#[test]
fn a_download_whose_files_are_taken_away_fails_and_touches_nothing() {
    fn replace(fixture: &Fixture) {
        fs::write(fixture.path("other"), "other").unwrap();
        fs::rename(fixture.path("other"), fixture.path("game.bin.partial")).unwrap();
    }
    let moved = "was deleted, moved or replaced";
    let changes: [(Meddling, &str); 5] = [
        (|fixture| fs::remove_file(fixture.path("game.bin.partial")).unwrap(), moved),
        (replace, moved),
        (|fixture| fs::remove_dir_all(fixture.path("")).unwrap(), moved),
        (|fixture| fs::create_dir(fixture.path("game.bin")).unwrap(), "is a folder"),
        (|fixture| symlink("elsewhere", fixture.path("game.bin")).unwrap(), "not a regular file"),
    ];
    for (change, cause) in changes {
        for confirmed in [false, true] {
            let fixture = Fixture::new(2 * BLOCK);
            let (mut sink, all) = fixture.open();
            fixture.write(&mut sink, &all).unwrap();
            assert!(!confirmed || sink.confirm().unwrap());
            change(&fixture);
            let names = || fixture.path("").exists().then(|| fixture.files());
            let before = names();
            let error = sink.finish().unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
            drop(sink);
            assert_eq!(names(), before);
        }
    }
}

#[test]
fn a_download_that_was_killed_as_it_sized_its_files_is_not_in_its_own_way() {
    let fixture = Fixture::new(1);
    let blank = vec![0; 100_000];
    let users = [&blank[..], b"precious"].concat();
    for (name, bytes, has_record) in
        [("own", &blank, true), ("a", &blank, false), ("b", &users, true)]
    {
        fs::write(fixture.path(&format!("{name}.partial")), bytes).unwrap();
        has_record.then(|| File::create(fixture.path(&format!("{name}.resume"))).unwrap());
        assert_eq!(FileSink::new(fixture.path(name)).is_ok(), name == "own", "{name}");
    }
}

#[test]
fn what_is_in_the_way_is_named_before_the_download_and_left_alone() {
    let fixture = Fixture::new(1);
    let own =
        ["precious", "cv.resume", "film.partial", "map.partial-rows", "two.partial", "two.resume"];
    own.iter().for_each(|name| fs::write(fixture.path(name), "precious").unwrap());
    fs::hard_link(fixture.path("precious"), fixture.path("hard.partial")).unwrap();
    for (link, target) in [("soft.partial", "precious"), ("dangling", "absent"), ("loop", "loop")] {
        symlink(target, fixture.path(link)).unwrap();
    }
    fs::create_dir(fixture.path("folder")).unwrap();
    system(&format!("mkfifo {0}/pipe {0}/piped.resume", fixture.path("").display()));
    let stream = File::open(fixture.path("precious")).unwrap();
    let before = fixture.files();
    for (name, cause) in [
        ("games/", "names a folder"),
        ("games/.", "names a folder"),
        ("precious/", "names a folder"),
        ("folder", "is a folder"),
        ("absent/game", "can't use the folder"),
        ("precious/game", "Not a directory"),
        ("pipe", "not a regular file"),
        ("/dev/null", "not a regular file"),
        (&format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&stream)), "open stream"),
        ("dangling", "symbolic link"),
        ("loop", "symbolic link"),
        ("soft", "soft.partial is in the way"),
        ("hard", "hard.partial is in the way"),
        ("piped", "piped.resume is in the way"),
        ("cv", "cv.resume is in the way"),
        ("film", "film.partial is in the way"),
        ("map", "map.partial-rows is in the way"),
        ("two", "two.partial is in the way"),
        (&"long".repeat(63), "too long"),
    ] {
        let error = FileSink::new(fixture.path(name)).err().expect(name).to_string();
        assert!(error.contains(cause), "{name}: {error}");
    }
    assert_eq!(fixture.files(), before);
    for name in own {
        assert_eq!(fs::read(fixture.path(name)).unwrap(), b"precious");
    }
}

#[test]
fn a_finished_title_is_no_working_file_whatever_its_name() {
    let fixture = Fixture::new(BLOCK);
    fixture.complete();
    fs::rename(fixture.path("game.bin"), fixture.path("game.bin.partial")).unwrap();
    let refusal = FileSink::new(fixture.path("game.bin")).err().unwrap();
    assert_eq!(refusal.kind(), ErrorKind::AlreadyExists);
}

#[test]
fn a_download_through_a_link_is_discarded_through_it() {
    let fixture = Fixture::new(2 * BLOCK);
    fs::write(fixture.path("target"), "old").unwrap();
    symlink("target", fixture.path("game.bin")).unwrap();
    fixture.leave_all_unfinished();
    tidecast_console::discard(fixture.path("game.bin")).unwrap();
    assert_eq!(fixture.files(), ["game.bin", "target"]);
}

#[test]
fn a_link_is_written_through_and_permissions_are_kept_and_obeyed() {
    let fixture = Fixture::new(2 * BLOCK);
    let (target, link) = (fixture.path("target"), fixture.path("game.bin"));
    fs::write(&target, "old").unwrap();
    symlink("target", &link).unwrap();
    fs::set_permissions(&target, Permissions::from_mode(0o444)).unwrap();
    let refusal = FileSink::new(&link).unwrap().open(&fixture.layout).unwrap_err();
    assert!(refusal.to_string().contains("read-only"), "{refusal}");

    fs::set_permissions(&target, Permissions::from_mode(0o750)).unwrap();
    let (mut sink, all) = fixture.open();
    fixture.write(&mut sink, &all).unwrap();
    sink.finish().unwrap();
    assert!(link.is_symlink() && fs::read(&target).unwrap() == fixture.bytes);
    assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o750);
}

#[test]
fn what_an_earlier_download_left_is_read_only_once_it_is_known_to_be_the_wanted_object() {
    let (old, new) = (Fixture::new(5 * BLOCK), Fixture::new(3 * BLOCK));
    old.leave_all_unfinished();
    let mut sink = FileSink::new(old.path("game.bin")).unwrap();
    let reader = sink.reader();
    let readable = || (reader.read_at(0, &mut [0; 9]).unwrap(), reader.proven_until(0));
    assert_eq!((readable(), reader.proven_bytes()), ((0, 0), 5 * BLOCK as u64));
    let (all, nothing) = ((9, 5 * BLOCK as u64), (0, 0));
    for (pinned, shown) in [(None, nothing), (Some(&new), nothing), (Some(&old), all)] {
        sink.begin(pinned.map(|it| it.layout.object()), &Control::default());
        assert_eq!((readable(), reader.proven_bytes()), (shown, shown.1));
        sink.open(&old.layout).unwrap();
        assert_eq!(readable(), all);
    }
    sink.open(&new.layout).unwrap();
    assert_eq!(readable(), nothing);
}

#[test]
fn a_sink_that_has_finished_looks_at_its_file_again_for_the_next_download() {
    let changes: [(Meddling, &[u32]); 3] = [
        (|_| {}, &[]),
        (|fixture| fixture.overwrite("game.bin", 9, b"rot"), &[0, 1]),
        (|fixture| fs::remove_file(fixture.path("game.bin")).unwrap(), &[0, 1]),
    ];
    for (change, lacking) in changes {
        let fixture = Fixture::new(2 * BLOCK);
        let (mut sink, all) = fixture.open();
        fixture.complete_with(&mut sink, all);
        // The second time, the file may be one that it only found to be right.
        for _ in 0..2 {
            change(&fixture);
            let missing = sink.open(&fixture.layout).unwrap().complement().iter().collect();
            assert_eq!(fixture.complete_with(&mut sink, missing), lacking);
        }
    }
}

#[test]
fn a_copy_that_changes_after_it_was_found_to_be_right_is_not_confirmed() {
    let fixture = Fixture::new(2 * BLOCK);
    fixture.complete();
    let (mut sink, missing) = fixture.open();
    fs::write(fixture.path("other"), "other").unwrap();
    fs::rename(fixture.path("other"), fixture.path("game.bin")).unwrap();
    assert_eq!(fixture.complete_with(&mut sink, missing), [0, 1]);
}

#[test]
fn a_check_of_the_installed_version_keeps_the_download_of_the_next() {
    let (installed, mut next) = (Fixture::new(2 * BLOCK), Fixture::new(3 * BLOCK));
    installed.complete();
    next.folder = installed.folder;
    next.write(&mut next.open().0, &[0, 2]).unwrap();
    let mut sink = FileSink::new(next.path("game.bin")).unwrap();
    assert!(sink.open(&installed.layout).unwrap().is_full());
    sink.finish().unwrap();
    drop(sink);
    assert_eq!(next.complete(), [1]);
}

#[test]
fn a_cancel_does_not_wait_for_the_last_check_and_keeps_every_block() {
    let (fixture, control) = (Fixture::new(2 * BLOCK), Control::default());
    let (mut sink, all) = fixture.open();
    sink.begin(None, &control);
    fixture.write(&mut sink, &all).unwrap();
    control.cancel();
    assert!(
        matches!(sink.confirm(), Err(SinkError::Io(it)) if it.kind() == ErrorKind::Interrupted)
    );
    drop(sink);
    assert_eq!(fixture.complete(), [0; 0]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn any_mix_of_held_damaged_and_recorded_blocks_ends_in_the_object(
        blocks in prop::collection::vec((prop::bool::weighted(0.95), prop::bool::weighted(0.03)), 1..200),
        record_kept in 0..2000u64,
    ) {
        let fixture = Fixture::new(blocks.len() * BLOCK - 3);
        let held: Vec<_> = (0..).zip(&blocks).filter(|(_, block)| block.0).map(|(index, _)| index).collect();
        fixture.write(&mut fixture.open().0, &held).unwrap();
        for (index, _) in blocks.iter().enumerate().filter(|(_, block)| block.1) {
            fixture.overwrite("game.bin.partial", index * BLOCK + 5, b"damage");
        }
        File::options().write(true).open(fixture.path("game.bin.resume")).unwrap().set_len(record_kept).unwrap();
        let mut fetched = fixture.complete();
        fetched.sort_unstable();
        prop_assert!(fetched.windows(2).all(|pair| pair[0] < pair[1]), "a block was fetched twice");
    }

    #[test]
    fn a_flipped_bit_in_either_file_costs_one_block_at_most(
        length in 1..7 * BLOCK,
        file in prop::sample::select(&["game.bin.partial", "game.bin.resume"][..]),
        at: Index,
        bit in 0..8u8,
    ) {
        let fixture = Fixture::new(length);
        fixture.leave_all_unfinished();
        let bytes = fs::read(fixture.path(file)).unwrap();
        let at = at.index(bytes.len());
        let damaged = File::options().write(true).open(fixture.path(file)).unwrap();
        damaged.write_all_at(&[bytes[at] ^ (1u8 << bit)], at as u64).unwrap();

        let fetched = fixture.complete();
        if file.ends_with("partial") {
            prop_assert_eq!(fetched, [(at / BLOCK) as u32]);
        } else {
            prop_assert!(fetched.len() <= 1);
        }
    }
}

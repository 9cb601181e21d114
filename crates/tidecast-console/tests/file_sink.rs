//! The file sink through interruptions, damage and a full disk.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;
use tidecast_console::{FileSink, Layout, ProvenBlock, Sink, SinkError};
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

    fn leave_all_unfinished(&self) {
        let (mut sink, missing) = self.open();
        self.write(&mut sink, &missing).unwrap();
    }

    /// Resumes to the end, checks the copy, and returns the blocks that had to be fetched.
    fn complete(&self) -> Vec<u32> {
        let (mut sink, missing) = self.open();
        self.write(&mut sink, &missing).unwrap();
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
        assert_eq!(fixture.complete(), []);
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
        fs::write(fixture.path("ballast"), vec![1; 700 << 10]).unwrap();
        let (mut sink, missing) = fixture.open();
        let Err(SinkError::DiskFull { needed }) = fixture.write(&mut sink, &missing) else {
            panic!("the disk did not fill");
        };
        let missing = sink.open(&fixture.layout).unwrap().complement();
        assert!((1..40).contains(&missing.len()));
        assert_eq!(needed, u64::from(missing.len()) * BLOCK as u64);

        drop(sink);
        fs::remove_file(fixture.path("ballast")).unwrap();
        assert_eq!(fixture.complete().len(), missing.len() as usize);
    });
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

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

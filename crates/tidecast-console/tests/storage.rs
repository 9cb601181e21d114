//! Coded rows on their way to a file, through crashes, rot and other versions. No fleet takes part.

#[path = "storage/busy_disk.rs"]
mod busy_disk;
#[path = "storage/disk.rs"]
mod disk;
#[path = "storage/harness.rs"]
mod harness;
#[path = "storage/hotfixes.rs"]
mod hotfixes;
#[path = "storage/mixed.rs"]
mod mixed;
#[path = "storage/power_cuts.rs"]
mod power_cuts;
#[path = "storage/room.rs"]
mod room;
#[path = "storage/verified.rs"]
mod verified;

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use harness::{Memory, Run, SPAN, SURPLUS, Title, complete, leave_partial, overwrite};
use tempfile::TempDir;
use tidecast_console::storage::{Finding, Settings};
use tidecast_console::{
    BlockReader, BlockSet, FileSink, Layout, ProvenBlock, Scratch, ScratchFile, Sink, SinkError,
};
use tidecast_testing::{system, with_private_mounts};
use tidecast_wire::code::{Decoded, FIRST_CODED_ROW, ROW_BYTES};
use tidecast_wire::proof::prove_all;

#[test]
fn rows_become_a_file_and_make_way_for_its_blocks() {
    let (title, folder) = (Title::new(100_000_003), TempDir::new().unwrap());
    let generations = title.coding.generations();
    assert!(generations >= 2);
    let mut run = Run::in_folder(&title, folder.path());
    (0..generations).for_each(|it| run.receive(it, title.coding.rows(it) + SURPLUS));
    let taken = || -> u64 {
        let files = fs::read_dir(&folder).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum()
    };
    let one_generation = u64::from(title.coding.rows(0)) * ROW_BYTES as u64;
    for generation in 0..generations {
        assert_eq!(run.decode(generation), Decoded::Proven);
        assert!(taken() < 102_000_000 + one_generation, "{} bytes", taken());
    }
    drop(run);
    assert!(taken() < 101_000_000, "{} bytes", taken());
    assert_eq!(complete(&title, folder.path()), 0);
}

#[test]
fn rows_count_for_a_title_of_the_same_object_only_if_it_has_the_same_runs() {
    let long = Title::new(51_000_000);
    let strided = long.in_strides();
    for (first, second) in [(&long, &strided), (&strided, &long), (&strided, &strided)] {
        let folder = TempDir::new().unwrap();
        let mut run = Run::in_folder(first, folder.path());
        run.receive(1, 1000);
        run.cancel().unwrap();
        let run = Run::in_folder(second, folder.path());
        let kept = run.storage.holdings().symbols[1][0];
        assert_eq!(kept, if first.layout == second.layout { 1000 } else { 0 });
        run.complete();
        assert!(fs::read(folder.path().join("game")).unwrap() == long.bytes);
    }
}

#[test]
fn a_decode_that_falls_short_keeps_the_rows_that_were_only_in_memory() {
    let (title, folder) = (Title::new(9_000_000), TempDir::new().unwrap());
    let settings = Settings { extra_memory: 1 << 20, ..harness::settings() };
    let sink = FileSink::new(folder.path().join("game")).unwrap();
    let mut run = Run::with(&title, sink, settings).unwrap();
    run.receive(0, title.rows() - 5);
    assert!(matches!(run.decode(0), Decoded::Short(5..10)));
    run.receive(0, 5 + SURPLUS);
    assert_eq!(run.decode(0), Decoded::Proven);
    run.finish();
    assert!(fs::read(folder.path().join("game")).unwrap() == title.bytes);
}

/// Copies a download's files after each write, as a crash then would leave them.
struct Snapshots {
    sink: FileSink,
    folder: PathBuf,
    taken: Vec<TempDir>,
}

impl Snapshots {
    /// Checkpoints go on meanwhile, so what they free is copied before what they claim.
    fn take(&mut self) {
        let copy = TempDir::new().unwrap();
        for name in ["game.partial-rows", "game.resume", "game.partial"] {
            fs::copy(self.folder.join(name), copy.path().join(name)).unwrap();
        }
        self.taken.push(copy);
    }
}

impl Sink for Snapshots {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.sink.open(layout)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        self.sink.write(offset, block).map(|()| self.take())
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        self.take();
        self.sink.confirm().inspect(|_| self.take())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.sink.finish()
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        self.sink.scratch(layout)
    }
}

#[test]
fn a_crash_or_power_cut_at_any_step_of_a_decode_costs_no_row() {
    let (title, folder) = (Title::new(5 * SPAN + 9), TempDir::new().unwrap());
    let sink = FileSink::new(folder.path().join("game")).unwrap();
    let mut run = Run::new(&title, Snapshots { sink, folder: folder.path().into(), taken: vec![] });
    run.receive(0, title.rows() + SURPLUS);
    let (_, Snapshots { taken, .. }) = run.complete();
    assert_eq!(taken.len(), title.layout.blocks() as usize + 2);
    for (step, snapshot) in taken.iter().enumerate() {
        // A power cut may lose any block that the record does not claim.
        let record = fs::read(snapshot.path().join("game.resume")).unwrap();
        let slots =
            record.rchunks_exact(title.layout.proof_len()).take(title.layout.blocks() as usize);
        for (block, slot) in (0..title.layout.blocks()).rev().zip(slots) {
            if step % 2 == 0 && slot.iter().all(|byte| *byte == 0) {
                let start = title.layout.block_range(block).start;
                overwrite(snapshot.path().join("game.partial"), start, b"lost");
            }
        }
        assert_eq!(complete(&title, snapshot.path()), 0, "at step {step}");
    }
}

#[test]
fn damage_anywhere_in_the_rows_costs_only_the_rows_that_it_hits() {
    let title = Title::new(16 * SPAN);
    let first_row = 1 << 20;
    let damage: [(&dyn Fn(PathBuf), u32); 7] = [
        (&|_| {}, 0),
        (&|path| overwrite(path, 0, &[0xf1; 4096]), 0),
        (&|path| overwrite(path, first_row + 2, b"x"), 1),
        (&|path| overwrite(path, first_row + 500_000, b"rot"), 1),
        (&|path| overwrite(path, first_row + 100_000, &[0; 300_000]), 19),
        (&|path| overwrite(path, first_row + 260_000, &[0xf1; 4096]), 2),
        (
            &|path| {
                File::options()
                    .write(true)
                    .open(path)
                    .unwrap()
                    .set_len(first_row + 3_000_000)
                    .unwrap()
            },
            18,
        ),
    ];
    for (case, (damage, hit)) in damage.into_iter().enumerate() {
        for is_running in [false, true] {
            let folder = TempDir::new().unwrap();
            let mut run = Run::in_folder(&title, folder.path());
            run.receive(0, 200);
            let run = is_running.then_some(run);
            damage(folder.path().join("game.partial-rows"));
            if !is_running {
                let (path, mut left) = (folder.path().join("game.partial-rows"), 0);
                ScratchFile::open(path, &title.layout)
                    .unwrap()
                    .read(0, &mut |_| left += 1)
                    .unwrap();
                assert_eq!(200 - left, hit, "case {case}");
            }
            let rows = match run {
                Some(run) => run.complete().0,
                None => 200 + complete(&title, folder.path()),
            };
            let extra = rows - title.rows();
            assert!(extra <= hit + SURPLUS, "case {case}: {extra}");
        }
    }
}

#[test]
fn rows_of_any_columns_come_back_as_they_were_kept_with_or_without_a_sync() {
    let (title, folder) = (Title::new(16 * SPAN), TempDir::new().unwrap());
    let (path, size) = (folder.path().join("rows"), title.layout.symbol_size());
    let row = |at: u64| {
        title.precoded.row(0, FIRST_CODED_ROW + at).received(size, (at * at * 41) as u16 | 4)
    };
    let (mut kept, mut counts) = (Vec::new(), [0; 16]);
    for round in 0..6 {
        let scratch = ScratchFile::open(&path, &title.layout).unwrap();
        let mut found = Vec::new();
        scratch.read(0, &mut |row| found.push(row.clone())).unwrap();
        assert_eq!((&found, scratch.symbols()), (&kept, vec![counts]));
        for row in (50 * round..50 * round + 50).map(row) {
            scratch.keep(&row).unwrap();
            row.symbols().for_each(|(column, _)| counts[column] += 1);
            kept.push(row);
        }
        if round % 2 == 1 {
            scratch.sync().unwrap();
        }
    }
}

#[test]
fn a_download_that_ends_at_any_step_of_a_decode_does_not_wait_for_it_and_keeps_its_rows() {
    let (title, folder) = (Title::new(16 * SPAN), TempDir::new().unwrap());
    Run::in_folder(&title, folder.path()).receive(0, title.rows() + SURPLUS);
    for steps in 0..4 {
        let mut run = Run::in_folder(&title, folder.path());
        run.storage.decode(0).unwrap();
        run.await_steps(steps);
        while run.woken.recv_timeout(Duration::from_millis(100)).is_ok() {}
    }
    assert_eq!(complete(&title, folder.path()), 0);
}

#[test]
fn one_thread_decodes_every_generation_that_is_waiting() {
    let (title, folder) = (Title::new(200 * SPAN), TempDir::new().unwrap());
    let mut run = Run::on_threads(&title, FileSink::new(folder.path().join("game")).unwrap(), 1);
    let generations = 0..title.coding.generations();
    assert!(generations.len() > 1);
    generations.clone().for_each(|it| run.receive(it, title.coding.rows(it) + SURPLUS));
    generations.clone().for_each(|it| run.storage.decode(it).unwrap());
    for generation in generations {
        assert!(matches!(run.finding(), Finding::Decoded(it, Decoded::Proven) if it == generation));
    }
    run.sink.finish().unwrap();
    assert!(fs::read(folder.path().join("game")).unwrap() == title.bytes);
}

#[test]
fn whole_rows_outlast_a_change_of_the_mtu() {
    let (mut title, folder) = (Title::new(16 * SPAN), TempDir::new().unwrap());
    Run::in_folder(&title, folder.path()).receive(0, 200);
    title.layout = title.layout.with_mtu(1280.try_into().unwrap());
    assert!(complete(&title, folder.path()) <= 56 + SURPLUS);
}

#[test]
fn a_wrong_row_costs_its_generation_and_no_wrong_byte_is_written() {
    let (title, folder) = (Title::new(4 * SPAN), TempDir::new().unwrap());
    let mut run = Run::in_folder(&title, folder.path());
    let mut wrong = title.precoded.row(0, FIRST_CODED_ROW).received(title.layout.symbol_size(), !0);
    wrong.bytes[9] ^= 1;
    for id in 0..30 {
        wrong.id = FIRST_CODED_ROW + id;
        run.storage.keep(&wrong).unwrap();
    }
    run.receive(0, 34 + SURPLUS);
    assert_eq!(run.decode(0), Decoded::Spoiled);
    assert_eq!(run.storage.holdings().symbols, [[0; 16]]);
    run.complete();
    assert!(fs::read(folder.path().join("game")).unwrap() == title.bytes);
}

#[test]
fn a_disk_with_room_for_one_copy_is_enough() {
    let (title, folder) = (Title::new(20 << 20), TempDir::new().unwrap());
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size=21m tmpfs {}", folder.path().display()));
        assert!(complete(&title, folder.path()) <= title.rows() + SURPLUS);
    });
}

#[test]
fn a_hotfix_costs_the_spans_that_changed() {
    let old = Title::new(40 * SPAN);
    let longer = Title::of([&old.changed(&[3]).bytes[..], &[7; SPAN]].concat());
    let shorter = Title::of(old.bytes[..30 * SPAN + 5].to_vec());
    for (new, rows) in [(old.changed(&[3, 20]), 32), (longer, 32), (shorter, 0)] {
        for name in ["game", "game.partial"] {
            let folder = TempDir::new().unwrap();
            match name {
                "game" => fs::write(folder.path().join(name), &old.bytes).unwrap(),
                _ => leave_partial(folder.path(), &old.bytes),
            }
            assert!((rows..=rows + SURPLUS).contains(&complete(&new, folder.path())), "{name}");
        }
    }
}

#[test]
fn rows_of_the_previous_version_count_but_for_as_many_as_changed() {
    let old = Title::new(120 * SPAN + 9);
    let all: Vec<_> = (0..17).collect();
    let cases: [(&[usize], u32, u32); 5] = [
        (&[7], 1000, 984),
        (&[0, 50, 119], 1000, 952),
        (&all[1..], 1921 + 8, 1921 - 256),
        (&all, 1000, 0),
        (&[7], 40, 0),
    ];
    for (spans, held, worth) in cases {
        let (new, folder) = (old.changed(spans), TempDir::new().unwrap());
        Run::in_folder(&old, folder.path()).receive(0, held);
        Run::in_folder(&new, folder.path()).receive(0, 10);
        let rows = 10 + complete(&new, folder.path()) - (new.rows() - worth);
        assert!(rows <= SURPLUS, "{spans:?}: {rows} rows too many");
    }
}

#[test]
fn whatever_the_previous_version_left_a_hotfix_costs_no_more_than_a_plain_download() {
    let old = Title::new(40 * SPAN);
    let many = Vec::from_iter(0..16);
    let versions = [
        old.changed(&[7]),
        old.changed(&many),
        old.changed(&Vec::from_iter(0..40)),
        Title::of([&old.bytes[..], &[7]].concat()),
        Title::of([&[7], &old.bytes[1..39 * SPAN]].concat()),
    ];
    let left = [(50, 0, false), (300, 0, false), (300, 70, false), (650, 0, false), (650, 0, true)];
    for (version, new) in versions.iter().enumerate() {
        for (rows, blocks, has_file) in left {
            let folder = TempDir::new().unwrap();
            let mut run = Run::in_folder(&old, folder.path());
            run.receive(0, rows);
            for block in prove_all(&old.layout, &old.bytes).unwrap().into_iter().take(blocks) {
                run.storage.take(&mut run.sink, block).unwrap();
            }
            drop(run);
            if has_file {
                fs::write(folder.path().join("game"), &old.bytes).unwrap();
            }
            let fetched = complete(new, folder.path());
            assert!(fetched <= new.rows() + SURPLUS, "{version}, {rows}, {blocks}: {fetched}");
        }
    }
}

#[test]
fn a_title_that_is_too_large_for_the_page_cache_is_decoded_past_it() {
    let (title, folder) = (Title::new(40_000_003), TempDir::new().unwrap());
    with_private_mounts(|| {
        let figures = tempfile::NamedTempFile::new().unwrap();
        fs::write(&figures, "MemAvailable:  64 kB\n").unwrap();
        system(&format!("mount --bind {} /proc/meminfo", figures.path().display()));
        Run::in_folder(&title, folder.path()).receive(0, 1000);
        assert!(complete(&title, folder.path()) <= title.rows() - 1000 + SURPLUS);
    });
}

#[test]
fn a_second_hotfix_costs_only_the_spans_that_either_changed() {
    let (first, folder) = (Title::new(400 * SPAN), TempDir::new().unwrap());
    let generations = first.coding.generations();
    assert!(generations >= 3);
    let second = first.changed(&[0, 1]);
    let third = second.changed(&[generations as usize]);
    let mut run = Run::in_folder(&first, folder.path());
    (0..generations).for_each(|generation| run.receive(generation, 500));
    drop(run);
    drop(Run::in_folder(&second, folder.path()));
    let worth = 500 * generations - 3 * 16;
    assert!(complete(&third, folder.path()) - (third.rows() - worth) <= generations * SURPLUS);
}

#[test]
fn what_another_title_left_gives_its_room_back() {
    let (title, folder) = (Title::new(40 * SPAN), TempDir::new().unwrap());
    let partial = folder.path().join("game.partial");
    leave_partial(folder.path(), &vec![7; 50 * SPAN]);
    drop(Run::in_folder(&title, folder.path()));
    assert_eq!(partial.metadata().unwrap().blocks(), 0);
    assert!(complete(&title, folder.path()) <= title.rows() + SURPLUS);
}

#[test]
fn a_lost_record_costs_only_the_spans_that_are_damaged() {
    let (title, folder) = (Title::new(40 * SPAN), TempDir::new().unwrap());
    let mut run = Run::in_folder(&title, folder.path());
    for block in prove_all(&title.layout, &title.bytes).unwrap().into_iter().take(30 * 4) {
        run.storage.take(&mut run.sink, block).unwrap();
    }
    drop(run);
    fs::write(folder.path().join("game.resume"), "").unwrap();
    overwrite(folder.path().join("game.partial"), 7 * SPAN as u64, b"rot");
    assert!((11 * 16..=11 * 16 + SURPLUS).contains(&complete(&title, folder.path())));
}

struct Zeros;

impl BlockReader for Zeros {
    fn read_block(&self, _: u64, bytes: &mut [u8]) -> bool {
        std::io::repeat(0).read_exact(bytes).is_ok()
    }
}

#[test]
fn a_sink_that_has_no_scratch_and_reads_nothing_back_resumes_and_counts_its_unicast() {
    let title = Title::new(20 * SPAN + 1);
    let mut run = Run::new(&title, Memory::default());
    run.receive(0, 100);
    for block in prove_all(&title.layout, &title.bytes).unwrap().into_iter().skip(60) {
        run.storage.take(&mut run.sink, block).unwrap();
    }
    let Run { sink, storage, .. } = run;
    drop(storage);
    let (rows, sink) = Run::new(&title, sink).complete();
    assert!(rows <= 240 - 100 + SURPLUS && sink.bytes == title.bytes, "{rows} rows");
}

#[test]
fn blocks_that_are_read_back_wrong_or_not_at_all_cost_no_more_than_a_plain_download() {
    for (length, reader) in [(21 * SPAN, None), (22 * SPAN, Some(Arc::new(Zeros) as _))] {
        let title = Title::new(length);
        let mut sink = Memory { reader, ..Memory::default() };
        sink.open(&title.layout).unwrap();
        for block in &prove_all(&title.layout, &title.bytes).unwrap()[..41] {
            sink.write(title.layout.block_range(block.index()).start, block).unwrap();
        }
        let (rows, sink) = Run::new(&title, sink).complete();
        assert!(rows <= title.rows() + SURPLUS && sink.bytes == title.bytes, "{rows} rows");
    }
}

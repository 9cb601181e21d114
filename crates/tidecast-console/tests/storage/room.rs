//! A title that fits its disk finishes, whatever rows lie there. One that doesn't is refused.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use tidecast_console::storage::Settings;
use tidecast_console::{BlockReader, FileSink, Room, Scratch, ScratchFile, Sink, SinkError};
use tidecast_testing::{system, with_private_mounts};

use crate::disk::{Disk, taken};
use crate::harness::{Memory, Run, SPAN, SURPLUS, Title, leave_partial, settings};

fn on_tmpfs(megabytes: u32, test: impl FnOnce(&Path) + Send) {
    let folder = TempDir::new().unwrap();
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size={megabytes}m tmpfs {}", folder.path().display()));
        test(folder.path());
    });
}

fn start<'a>(title: &'a Title, folder: &Path, settings: Settings) -> Run<'a, FileSink> {
    Run::with(title, FileSink::new(folder.join("game")).unwrap(), settings).unwrap()
}

/// Returns how many rows' worth it fetched.
fn finish(run: Run<'_, FileSink>, folder: &Path) -> u32 {
    let (title, (fetched, _)) = (run.title, run.finish());
    assert!(fs::read(folder.join("game")).unwrap() == title.bytes);
    assert_eq!(taken(folder), 0);
    fetched
}

#[test]
fn blocks_that_are_kept_for_root_are_no_room() {
    let title = Title::new(16 * SPAN);
    with_private_mounts(|| {
        let (disk, least) = (Disk::new(200 << 20), Room::least(&title.layout));
        disk.leave_room(Some(least - 100_000));
        let refusal = FileSink::new(disk.folder().join("game")).unwrap().open(&title.layout);
        assert!(matches!(refusal, Err(SinkError::DiskFull { .. })), "{refusal:?}");

        for (generations, takes_rows) in [(1.1, true), (0.9, false)] {
            disk.leave_room(Some(least + (generations * title.bytes.len() as f64) as u64));
            assert_eq!(Run::in_folder(&title, &disk.folder()).storage.takes_rows(), takes_rows);
        }
        disk.leave_room(Some(least + 20_000));
        let run = Run::in_folder(&title, &disk.folder());
        finish(run, &disk.folder());
    });
}

#[test]
fn the_room_of_what_another_title_left_counts_for_channels() {
    let title = Title::new(16 * SPAN);
    on_tmpfs(10, |folder| {
        leave_partial(folder, &vec![7; 16 * SPAN]);
        assert!(Run::in_folder(&title, folder).storage.takes_rows());
    });
}

#[test]
fn a_download_without_channels_uses_the_rows_that_it_finds() {
    let title = Title::new(40 * SPAN);
    on_tmpfs(13, |folder| {
        Run::in_folder(&title, folder).receive(0, 550);
        let run = start(&title, folder, Settings { uses_channels: false, ..settings() });
        assert!(!run.storage.takes_rows());
        assert!(finish(run, folder) <= 90 + SURPLUS);
    });
}

#[test]
fn an_old_version_is_searched_a_generation_at_a_time_as_their_rows_go() {
    let old = Title::new(400 * SPAN);
    let generations = old.coding.generations();
    let new = old.changed(&Vec::from_iter(0..generations as usize));
    let mut file = tempfile::tempfile().unwrap();
    std::io::Write::write_all(&mut file, &old.bytes).unwrap();
    on_tmpfs(140, |folder| {
        let mut run = Run::in_folder(&new, folder);
        (0..generations).for_each(|it| run.receive(it, new.coding.rows(it) * 3 / 4));
        drop(run);
        let old_versions = vec![Arc::new(file) as Arc<dyn BlockReader>];
        assert_eq!(finish(start(&new, folder, Settings { old_versions, ..settings() }), folder), 0);
    });
}

#[test]
fn rows_that_fill_the_disk_make_way_unless_the_title_would_not_fit_without_them() {
    let title = Title::new(40 * SPAN);
    for (filler, fits) in [(1 << 20, true), (4 << 20, false)] {
        on_tmpfs(12, |folder| {
            let mut run = Run::in_folder(&title, folder);
            // Such rows are of no use to a decode, since most of their columns are missing.
            for id in 0..400 {
                let row = title.precoded.row(0, run.next_row + id);
                run.storage.keep(&row.received(title.layout.symbol_size(), !1)).unwrap();
            }
            fs::write(folder.join("filler"), vec![1; filler]).unwrap();
            let mut blocks = title.blocks().iter().cloned();
            let stored = blocks.try_for_each(|block| run.storage.take(&mut run.sink, block));
            assert_eq!(stored.is_ok(), fits, "{stored:?}");
            assert_eq!(run.storage.holdings().symbols[0][1], if fits { 0 } else { 400 });
        });
    }
}

#[test]
fn scratch_space_that_fills_up_leaves_the_rest_to_unicast_and_its_rows_still_count() {
    let title = Title::new(40 * SPAN);
    on_tmpfs(24, |folder| {
        let sink = Memory::reading_back(&title, folder.join("rows"));
        let run = Run::new(&title, sink);
        assert!(run.storage.takes_rows());
        fs::write(folder.join("filler"), vec![1; 18 << 20]).unwrap();
        let (fetched, sink) = run.finish();
        assert!(sink.bytes == title.bytes && fetched < title.rows() + 100, "{fetched} rows");
    });
}

#[test]
fn a_cancel_on_a_disk_too_small_for_both_keeps_the_rows_or_their_blocks() {
    let title = Title::new(64 * SPAN);
    for steps in 0..3 {
        on_tmpfs(18, |folder| {
            let mut run = Run::in_folder(&title, folder);
            run.receive(0, title.rows() + SURPLUS);
            run.storage.decode(0).unwrap();
            run.await_steps(steps.min(1));
            while steps > 1 && run.storage.holdings().symbols[0][0] > 0 {}
            drop(run.cancel().unwrap());
            assert_eq!(finish(Run::in_folder(&title, folder), folder), 0, "after {steps} steps");
        });
    }
}

#[test]
fn a_cancel_hands_a_sink_the_blocks_whose_rows_have_gone() {
    let title = Title::new(64 * SPAN);
    on_tmpfs(18, |folder| {
        let mut run = Run::new(&title, Memory::reading_back(&title, folder.join("rows")));
        run.receive(0, title.rows() + SURPLUS);
        run.storage.decode(0).unwrap();
        run.await_steps(2);
        assert!(run.cancel().unwrap().bytes == title.bytes);
    });
}

#[test]
fn where_files_have_no_holes_rows_that_were_discarded_stay_gone() {
    let (title, folder) = (Title::new(16 * SPAN), TempDir::new().unwrap());
    with_private_mounts(|| {
        system(&format!("mount -t ramfs ramfs {}", folder.path().display()));
        let open = || ScratchFile::open(folder.path().join("rows"), &title.layout).unwrap();
        let keep = |scratch: &ScratchFile, ids: std::ops::Range<u64>| {
            for row in ids.map(|id| title.precoded.row(0, (1 << 20) + id)) {
                scratch.keep(&row.received(title.layout.symbol_size(), !0)).unwrap();
            }
        };
        keep(&open(), 0..100);
        let scratch = open();
        scratch.discard(0).unwrap();
        keep(&scratch, 100..101);
        drop(scratch);
        assert_eq!(open().symbols()[0][0], 1);
    });
}

/// A sink that reads nothing back, and has its blocks and its rows in one folder.
fn own_storage(folder: &Path) -> Memory {
    let file = fs::File::create(folder.join("game")).ok();
    Memory { file, scratch_path: Some(folder.join("rows")), ..Memory::default() }
}

#[test]
fn rows_that_were_decoded_make_way_before_any_that_are_needed() {
    let title = Title::new(400 * SPAN);
    on_tmpfs(140, |folder| {
        let fetched = Run::new(&title, own_storage(folder)).finish().0;
        assert!(fetched <= title.rows() + title.coding.generations() * SURPLUS, "{fetched} rows");
    });
}

#[test]
fn copies_of_blocks_make_way_though_no_row_has_come() {
    let title = Title::new(40 * SPAN);
    on_tmpfs(24, |folder| {
        let mut run = Run::new(&title, own_storage(folder));
        assert!(run.storage.takes_rows());
        fs::write(folder.join("filler"), vec![1; 27 << 19]).unwrap();
        while run.fetch(0) {}
        assert!(run.complete().1.bytes == title.bytes);
    });
}

#[test]
fn rows_make_way_for_a_sink_that_reserves_its_room_at_its_first_write() {
    let title = Title::new(40 * SPAN);
    on_tmpfs(30, |folder| {
        Run::new(&title, own_storage(folder)).receive(0, title.rows() * 3 / 4);
        fs::write(folder.join("filler"), vec![1; 16 << 20]).unwrap();
        let run = Run::new(&title, Memory { reserves_late: true, ..own_storage(folder) });
        assert!(run.finish().1.bytes == title.bytes);
    });
}

#[test]
fn rows_beside_reserved_blocks_need_room_only_for_themselves() {
    let title = Title::new(16 * SPAN);
    let length = title.layout.length();
    on_tmpfs(((length * 3 / 2) >> 20) as u32, |folder| {
        let rows = ScratchFile::open(folder.join("rows"), &title.layout).unwrap();
        assert!(!rows.has_room_for(length));
        assert!(rows.beside_reserved_blocks().has_room_for(length));
    });
}

//! What is left on a real file system after its power has failed.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tidecast_console::{FileSink, ScratchFile, Sink};
use tidecast_testing::with_private_mounts;

use crate::disk::Disk;
use crate::harness::{Memory, Run, SPAN, SURPLUS, Title, overwrite};

#[test]
fn a_copy_that_was_found_to_be_right_is_there_afterwards() {
    let title = Title::new(8 * SPAN);
    with_private_mounts(|| {
        let disk = Disk::new(64 << 20);
        let path = disk.folder().join("game");
        fs::write(&path, &title.bytes).unwrap();
        let mut sink = FileSink::new(&path).unwrap();
        assert!(sink.open(&title.layout).unwrap().is_full());
        sink.finish().unwrap();
        disk.cut_power(sink);
        assert!(fs::read(path).unwrap() == title.bytes);
    });
}

#[test]
fn no_working_file_comes_back_once_a_download_has_ended() {
    let title = Title::new(16 * SPAN);
    with_private_mounts(|| {
        let disk = Disk::new(64 << 20);
        let names = || {
            Vec::from_iter(fs::read_dir(disk.folder()).unwrap().flatten().map(|it| it.file_name()))
        };
        disk.cut_power(Run::in_folder(&title, &disk.folder()).finish());
        assert_eq!(names(), ["game"]);
        let own_sink = Memory::reading_back(&title, disk.folder().join("rows"));
        disk.cut_power(Run::new(&title, own_sink).finish());
        assert_eq!(names(), ["game"]);
    });
}

#[test]
fn the_rows_of_any_sink_are_synced_while_it_runs() {
    let title = Title::new(16 * SPAN);
    with_private_mounts(|| {
        let disk = Disk::new(64 << 20);
        let start = || Run::new(&title, Memory::reading_back(&title, disk.folder().join("rows")));
        let mut run = start();
        run.receive(0, 200);
        // The first tally follows the header, and counts a generation's bytes once they are synced.
        let synced_bytes = || {
            let mut bytes = [0; 4];
            File::open(disk.folder().join("rows")).unwrap().read_exact_at(&mut bytes, 64).unwrap();
            u32::from_be_bytes(bytes)
        };
        let deadline = Instant::now() + Duration::from_secs(60);
        while synced_bytes() < 200 << 14 {
            assert!(Instant::now() < deadline, "the rows were never synced");
            std::thread::sleep(Duration::from_millis(20));
        }
        disk.cut_power(run);
        assert_eq!(start().all_lacking(), title.rows() - 200);
    });
}

#[test]
fn rows_outlast_a_cut_at_the_start_of_a_hotfix() {
    let old = Title::new(40 * SPAN);
    let new = old.changed(&[7]);
    for has_lost_header in [false, true] {
        with_private_mounts(|| {
            let disk = Disk::new(64 << 20);
            let path = disk.folder().join("game.partial-rows");
            Run::in_folder(&old, &disk.folder()).receive(0, 400);
            disk.sync();
            let before = fs::read(&path).unwrap();
            disk.cut_power(Run::in_folder(&new, &disk.folder()));
            if has_lost_header {
                // So it is if the cut comes a moment earlier, when only the one tally has changed.
                overwrite(path.clone(), 0, &before[..64]);
                overwrite(path, 64 + 106, &before[64 + 106..1 << 20]);
            }
            let (fetched, _) = Run::in_folder(&new, &disk.folder()).finish();
            assert!(fetched <= new.rows() - 400 + 16 + SURPLUS, "{fetched} rows");
        });
    }
}

#[test]
fn rows_outlast_the_blocks_that_a_sink_had_yet_to_sync() {
    let title = Title::new(16 * SPAN);
    with_private_mounts(|| {
        let disk = Disk::new(64 << 20);
        let path = disk.folder().join("rows");
        let start = || Run::new(&title, Memory::reading_back(&title, path.clone()));
        let mut run = start();
        while run.step(0) {}
        disk.sync();
        disk.cut_power(run);
        // Nor do they go with a download that ends after its last block and before `finish`.
        let mut run = start();
        while run.step(0) {}
        assert_eq!(run.received, 0);
        run.cancel().unwrap();
        let (fetched, sink) = start().finish();
        assert!(fetched == 0 && sink.bytes == title.bytes, "{fetched} rows");
        assert!(!path.exists());
    });
}

#[test]
fn on_a_tight_disk_a_sinks_blocks_are_synced_before_their_rows_go() {
    let title = Title::new(64 * SPAN);
    with_private_mounts(|| {
        let disk = Disk::new(64 << 20);
        // Both fit, with less to spare than released rows leave.
        disk.leave_room(Some(2 * title.layout.length() + (1 << 20)));
        let [game, rows] = ["game", "rows"].map(|name| disk.folder().join(name));
        let file = File::create(&game).ok();
        let mut run = Run::new(&title, Memory { file, ..Memory::reading_back(&title, rows) });
        while run.step(0) {}
        assert_eq!(run.storage.holdings().symbols, [[0; 16]], "the rows have gone");
        disk.cut_power(run);
        assert!(fs::read(game).is_ok_and(|bytes| bytes == title.bytes));
    });
}

#[test]
fn only_the_finished_objects_leftover_rows_are_removed() {
    let (title, folder) = (Title::new(16 * SPAN), tempfile::tempdir().unwrap());
    let path = folder.path().join("rows");
    Run::new(&title, Memory::reading_back(&title, path.clone())).receive(0, 10);
    for (finished, stays) in [(&title.changed(&[1]), true), (&title, false)] {
        ScratchFile::remove_leftover(&path, finished.layout.object());
        assert_eq!(path.exists(), stays);
    }
}

#[test]
fn a_copy_that_a_game_has_mapped_is_checked_on_the_disk_and_not_in_memory() {
    let title = Title::new(8 * SPAN + 5);
    with_private_mounts(|| {
        let disk = Disk::new(64 << 20);
        let path = disk.folder().join("game");
        fs::write(&path, &title.bytes).unwrap();
        disk.sync();
        let script = "import mmap, os, sys
game = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(len(game[:]), flush=True)
sys.stdin.read()";
        let mut game = Command::new("python3");
        game.args(["-c", script]).arg(&path).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut game = game.spawn().unwrap();
        game.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let is_adopted = || FileSink::new(&path).unwrap().open(&title.layout).unwrap().is_full();
        assert!(is_adopted());
        disk.rot(&title.bytes[SPAN..][..64]);
        assert!(!is_adopted());
        game.wait().unwrap();
    });
}

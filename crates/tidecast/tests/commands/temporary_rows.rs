//! A download deletes only its own files, whichever way its storage takes room, and the user discards others'.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};

use rustix::process::Signal;
use tidecast_console::{
    BlockSet, Layout, ObjectId, ProvenBlock, ReceivedRow, Scratch, ScratchFile, Sink, SinkError,
    discard, paused, scratch_folder,
};
use tidecast_testing::{system, with_private_mounts};

use crate::harness::{Workdir, wait_for};
use crate::library::download_of;

#[derive(Clone, Copy, Debug, PartialEq)]
enum TakesRoom {
    InAnEarlierRun,
    InOpen,
    AtTheFirstWrite,
    WithEachWrite,
    InFinish,
    OnAnotherDisk,
}

struct Storage {
    file: File,
    length: usize,
    takes_room: TakesRoom,
}

impl Storage {
    fn reserve(&self, now: TakesRoom) -> io::Result<()> {
        self.file.write_all_at(&vec![0; if now == self.takes_room { self.length } else { 0 }], 0)
    }
}

impl Sink for Storage {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.reserve(TakesRoom::InOpen)?;
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        Ok(match self.takes_room {
            TakesRoom::WithEachWrite => self.file.write_all_at(block.data(), offset),
            _ => self.reserve(TakesRoom::AtTheFirstWrite),
        }?)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(self.reserve(TakesRoom::InFinish)?)
    }
}

/// Runs `test` while the scratch folder is a disk of 10 MiB, with 4 MiB of this object's rows. They
/// have one column, so no decode can use them.
fn with_rows_of(layout: Layout, test: impl FnOnce() + Send) {
    let folder = scratch_folder();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).unwrap();
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o size=10m,mode=700 tmpfs {}", folder.display()));
        let rows = ScratchFile::open(folder.join(layout.object().to_string()), &layout).unwrap();
        for id in (1 << 20..).take((4 << 20) / layout.symbol_size()) {
            let (symbol_size, bytes) = (layout.symbol_size() as u16, vec![1; layout.symbol_size()]);
            rows.keep(&ReceivedRow { generation: 0, id, symbol_size, columns: 1, bytes }).unwrap();
        }
        drop(rows);
        test();
    });
}

fn fits(work: &Workdir, mebibytes: usize, takes_room: TakesRoom) -> bool {
    let file = tempfile::tempfile_in(scratch_folder()).unwrap();
    let mut storage = Storage { file, length: mebibytes << 20, takes_room };
    storage.reserve(TakesRoom::InAnEarlierRun).unwrap();
    let outcome = download_of(work, &format!("title-{mebibytes}")).run(&mut storage, &mut drop);
    // A child that another test is starting would keep its room.
    storage.file.set_len(0).unwrap();
    outcome.is_ok()
}

#[test]
fn a_paused_titles_rows_stay_until_the_application_discards_them() {
    use TakesRoom::*;
    let (work, _up) = Workdir::with_fleet();
    [5, 8, 11].into_iter().for_each(|it| _ = work.publish(&format!("title-{it}"), it << 20));
    let other = Layout::new(ObjectId([1; 32]), 6 << 20, 16).unwrap();
    with_rows_of(other, || {
        assert!(fits(&work, 5, InAnEarlierRun) && fits(&work, 11, OnAnotherDisk));
        assert_eq!(paused(scratch_folder()).unwrap().len(), 1);
    });
    for takes_room in [InOpen, AtTheFirstWrite, WithEachWrite, InFinish] {
        with_rows_of(other, || {
            let before = paused(scratch_folder()).unwrap().remove(0);
            File::open(&before.path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            let fitted = [5, 8, 11].map(|mebibytes| fits(&work, mebibytes, takes_room));
            assert_eq!(fitted, [true, false, false], "{takes_room:?}");
            let after = paused(scratch_folder()).unwrap();
            assert_eq!((after[0].hash, after[0].disk_bytes), (other.object(), before.disk_bytes));
            after.iter().for_each(|it| discard(&it.path).unwrap());
            assert!(fits(&work, 8, takes_room), "{takes_room:?}");
        });
    }
}

#[test]
fn a_titles_own_rows_block_its_reservation_only_until_the_application_discards_them() {
    let (work, _up) = Workdir::with_fleet();
    for (mebibytes, can_fit) in [(8, true), (11, false)] {
        let name = format!("title-{mebibytes}");
        work.publish(&name, mebibytes << 20);
        let layout = download_of(&work, &name).look_up(&mut drop).unwrap();
        for takes_room in [TakesRoom::InOpen, TakesRoom::AtTheFirstWrite] {
            with_rows_of(layout, || {
                if can_fit && takes_room == TakesRoom::AtTheFirstWrite {
                    return assert!(fits(&work, mebibytes, takes_room));
                }
                assert!(!fits(&work, mebibytes, takes_room), "{takes_room:?}");
                let rows = paused(scratch_folder()).unwrap().remove(0);
                assert!(rows.hash == layout.object() && rows.disk_bytes >= 4 << 20, "{rows:?}");
                discard(&rows.path).unwrap();
                assert_eq!(fits(&work, mebibytes, TakesRoom::InOpen), can_fit);
            });
        }
    }
}

#[test]
fn a_check_of_a_finished_file_spares_another_downloads_rows() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 8 << 20);
    with_rows_of(download_of(&work, "game").look_up(&mut drop).unwrap(), || {
        let mut sink = tidecast_console::FileSink::new(work.path("game")).unwrap();
        download_of(&work, "game").run(&mut sink, &mut drop).unwrap();
        assert_eq!(paused(scratch_folder()).unwrap().len(), 1);
    });
}

#[test]
fn a_titles_rows_stay_if_it_is_another_disk_that_is_full() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 8 << 20);
    for takes_room in [TakesRoom::InOpen, TakesRoom::WithEachWrite] {
        with_rows_of(download_of(&work, "game").look_up(&mut drop).unwrap(), || {
            let file = File::options().write(true).open("/dev/full").unwrap();
            let mut storage = Storage { file, length: 8 << 20, takes_room };
            download_of(&work, "game").run(&mut storage, &mut drop).unwrap_err();
            let rows = paused(scratch_folder()).unwrap();
            assert!(rows.iter().any(|it| it.disk_bytes >= 4 << 20), "{takes_room:?}: {rows:?}");
        });
    }
}

#[test]
fn the_commands_list_and_discard_a_paused_download_and_nothing_else() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 30_000_000);
    let others = ["game", "notes.partial", "notes.resume"];
    others.iter().for_each(|name| fs::write(work.path(name), "mine").unwrap());
    let listed = || serde_json::from_str::<Vec<serde_json::Value>>(&work.run("paused . --json"));
    let mut get = work.start("get --fleet fleet patch -o game --max-rate 2Mbit");
    wait_for("its files", || work.path("game.partial-rows").exists());
    assert!(listed().unwrap().is_empty());
    work.refuse("discard game", "another download");
    get.stop(Signal::KILL);

    let [found] = &listed().unwrap()[..] else { panic!("{:?}", listed()) };
    assert!(found["path"] == "./game" && found["hash"] == hash && found["length"] == 30_000_000);
    assert!(work.run("paused .").contains("30.00 MB"));
    work.refuse("discard notes", "no paused download");
    work.run("discard game");
    assert!(listed().unwrap().is_empty() && !work.path("game.partial").exists());
    assert!(others.iter().all(|name| fs::read(work.path(name)).unwrap() == b"mine"));
}

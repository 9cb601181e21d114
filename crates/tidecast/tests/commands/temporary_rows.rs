//! When a paused title's temporary rows go, for each way in which a storage can take its room.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use tidecast_console::{BlockSet, Layout, ProvenBlock, Sink, SinkError};
use tidecast_testing::{system, with_private_mounts};

use crate::harness::Workdir;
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

/// The disk has 10 MiB, of which the rows take 4.
#[test]
fn a_paused_titles_rows_go_just_when_the_next_title_fits_only_without_them() {
    use TakesRoom::*;
    let (work, _up) = Workdir::with_fleet();
    let sizes = [5, 8, 11].map(|it| (it, work.publish(&format!("title-{it}"), it << 20)).0);
    let parent = std::env::var("TMPDIR").unwrap_or("/var/tmp".into());
    let folder = Path::new(&parent).join("tidecast-0");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).unwrap();
    // For each size, the run that succeeds, if one does.
    for (takes_room, runs) in [
        (InAnEarlierRun, &[Some(1)][..]),
        (InOpen, &[Some(1), Some(1), None]),
        (AtTheFirstWrite, &[Some(1), Some(2), None]),
        (WithEachWrite, &[Some(1), Some(1), None]),
        (InFinish, &[Some(1), Some(2), None]),
        (OnAnotherDisk, &[Some(1); 3]),
    ] {
        for (mebibytes, run) in sizes.into_iter().zip(runs) {
            with_private_mounts(|| {
                system(&format!("mount -t tmpfs -o size=10m,mode=700 tmpfs {}", folder.display()));
                fs::write(folder.join("rows"), vec![1; 4 << 20]).unwrap();
                let succeeds = |_: &u32| {
                    let file = tempfile::tempfile_in(&folder).unwrap();
                    let mut storage = Storage { file, length: mebibytes << 20, takes_room };
                    storage.reserve(InAnEarlierRun).unwrap();
                    download_of(&work, &format!("title-{mebibytes}"))
                        .run(&mut storage, &mut drop)
                        .is_ok()
                };
                let stays = mebibytes != 8 || takes_room == OnAnotherDisk;
                let outcome = ((1..=2).find(succeeds), folder.join("rows").exists());
                assert_eq!(outcome, (*run, stays), "{takes_room:?}, {mebibytes} MiB");
            });
        }
    }
}

//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::fstatvfs;
use rustix::process::geteuid;

use super::ScratchFile;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, room};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);

/// Opens the object's file, for a sink that lacks `missing_bytes`.
pub fn open_temporary(layout: &Layout, missing_bytes: u64) -> io::Result<ScratchFile> {
    open(layout).or_else(|error| match room::is_disk_full(&error) {
        true if clear_temporary(layout, Some(missing_bytes)) => open(layout),
        _ => Err(error),
    })
}

fn open(layout: &Layout) -> io::Result<ScratchFile> {
    let (folder, name) = (folder(), layout.object().to_string());
    make_private(&folder)?;
    let is_abandoned = |file: &Stored| file.changed.elapsed().is_ok_and(|age| age > ABANDONED);
    let abandoned = stored_in(&folder).into_iter().filter(is_abandoned);
    abandoned.flat_map(|file| WorkFile::lock(file.path)).for_each(|unused| unused.remove());
    let file = match WorkFile::lock(folder.join(name)) {
        // Another download of the same object has it, so this one's rows get no lasting name.
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            let name = format!("{:016x}", rand::random::<u64>());
            WorkFile::lock(folder.join(name)).inspect(WorkFile::remove)?
        }
        file => file?,
    };
    ScratchFile::in_file(file, layout)?.among_others()
}

/// Deletes what a crash has left of an object that is now stored.
pub fn remove_temporary(layout: &Layout) {
    ScratchFile::remove_leftover(folder().join(layout.object().to_string()), layout.object());
}

/// Deletes unused rows if they alone keep the `needed` bytes from fitting, and returns whether any went.
/// A sink that doesn't say what it needs may have nearly all of its room, so the oldest file goes then.
pub fn clear_temporary(layout: &Layout, needed: Option<u64>) -> bool {
    let folder = folder();
    let lacking = || {
        let disk = make_private(&folder).and_then(|()| File::open(&folder))?;
        let (size, free) = (fstatvfs(&disk)?, room::free_bytes(&disk)?);
        let could_fit = layout.length() <= size.f_blocks.saturating_mul(size.f_frsize);
        let bytes = needed
            .map_or(u64::from(could_fit && free < layout.length()), |it| it.saturating_sub(free));
        io::Result::Ok((disk, bytes))
    };
    let Some(Ok((disk, bytes))) = has_temporary().then(lacking) else { return false };
    let mut files = stored_in(&folder);
    // Those that it is about to resume from go last.
    files.sort_by_key(|file| file.path.ends_with(layout.object().to_string()));
    remove_all(unused_among(files, bytes), &disk)
}

/// Returns whether any went, once `disk` has their room back.
pub(super) fn remove_all(files: Vec<WorkFile>, disk: &File) -> bool {
    let has_any =
        files.into_iter().inspect(WorkFile::remove).filter(|it| !it.path().exists()).count() > 0;
    if has_any {
        room::settle(disk);
    }
    has_any
}

/// Other objects' unused rows that take `bytes` between them, or none if all of them take less.
pub(super) fn unused_beside(own: &WorkFile, bytes: u64) -> Vec<WorkFile> {
    let mut files = own.path().parent().filter(|_| bytes > 0).map(stored_in).unwrap_or_default();
    files.retain(|file| !own.is_at(&file.path));
    unused_among(files, bytes)
}

/// Whether any download has kept rows here.
pub fn has_temporary() -> bool {
    folder().exists()
}

fn folder() -> PathBuf {
    let parent = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
    Path::new(&parent).join(format!("tidecast-{}", geteuid().as_raw()))
}

fn make_private(folder: &Path) -> io::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let found = made.and(folder.symlink_metadata()).map_err(naming("can't make", folder))?;
    if found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0 {
        return Ok(());
    }
    let why = format!("{} is not this user's private folder", folder.display());
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

/// A file of rows, and the room that it takes.
struct Stored {
    path: PathBuf,
    bytes: u64,
    changed: SystemTime,
}

/// The oldest comes first.
fn stored_in(folder: &Path) -> Vec<Stored> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(entries.filter_map(|entry| {
        let found = entry.metadata().ok()?;
        Some(Stored {
            path: entry.path(),
            bytes: found.blocks() * 512,
            changed: found.modified().ok()?,
        })
    }));
    files.sort_by_key(|file| file.changed);
    files
}

/// Locks the first of `files` that no download is using, until they take `bytes`. With too few it gives none.
fn unused_among(files: Vec<Stored>, mut bytes: u64) -> Vec<WorkFile> {
    let mut unused = Vec::new();
    // A download that starts can't have its rows while they are locked, so none is locked in vain.
    if files.iter().map(|file| file.bytes).sum::<u64>() >= bytes {
        for file in files {
            if bytes > 0
                && let Ok(locked) = WorkFile::lock(file.path)
            {
                unused.push(locked);
                bytes = bytes.saturating_sub(file.bytes);
            }
        }
    }
    if bytes == 0 { unused } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::Arc;

    use tidecast_testing::{system, with_private_mounts};
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;
    use crate::storage::{Settings, Storage};
    use crate::{BlockSet, Need, ObjectId, ProvenBlock, Scratch, Sink, SinkError};

    /// Takes all of a title's room as it opens, and keeps what it got if it fails.
    struct Reserving(PathBuf);

    impl Sink for Reserving {
        fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
            fs::write(&self.0, vec![1; layout.length() as usize])?;
            Ok(BlockSet::empty(layout.blocks()))
        }

        fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
            unreachable!("it is only opened")
        }

        fn finish(&mut self) -> Result<(), SinkError> {
            unreachable!("it is only opened")
        }
    }

    #[test]
    fn rows_go_for_a_sink_that_reserves_only_if_that_makes_it_fit() {
        let [title, rows] = ["title", "rows"].map(|name| folder().join(name));
        let settings = Settings { uses_channels: false, threads: 1, old_versions: Vec::new() };
        make_private(&folder()).unwrap();
        for (mebibytes, opens, stays) in [(5, true, true), (11, false, true), (7, true, false)] {
            with_private_mounts(|| {
                mount_small_disk(&folder());
                fs::write(&rows, vec![1; 4 << 20]).unwrap();
                let layout = Layout::new(ObjectId([1; 32]), mebibytes << 20, 16).unwrap();
                let opened = Storage::open(
                    &mut Reserving(title.clone()),
                    layout,
                    &settings,
                    Arc::new(|| ()),
                );
                assert_eq!([opened.is_ok(), rows.exists()], [opens, stays], "{mebibytes} MiB");
            });
        }
    }

    /// Takes room only as its blocks come, and can read them back.
    struct Growing(Arc<File>);

    impl Sink for Growing {
        fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
            Ok(BlockSet::empty(layout.blocks()))
        }

        fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
            Ok(self.0.write_all_at(block.data(), offset)?)
        }

        fn finish(&mut self) -> Result<(), SinkError> {
            Ok(())
        }

        fn block_reader(&self) -> Option<Arc<dyn crate::BlockReader>> {
            Some(self.0.clone())
        }
    }

    #[test]
    fn rows_go_for_blocks_that_come_by_unicast_even_if_they_fill_the_disk() {
        let bytes = vec![1; 7 << 20];
        let layout = Layout::new(lone_block_hash(&bytes), 7 << 20, 16).unwrap();
        make_private(&folder()).unwrap();
        for (mebibytes, uses_channels) in [(4, true), (4, false), (10, true)] {
            with_private_mounts(|| {
                mount_small_disk(&folder());
                fs::write(folder().join("rows"), vec![1; mebibytes << 20]).unwrap();
                let mut sink = Growing(tempfile::tempfile_in(folder()).unwrap().into());
                let settings = Settings { uses_channels, threads: 1, old_versions: Vec::new() };
                let mut storage =
                    Storage::open(&mut sink, layout, &settings, Arc::new(|| ())).unwrap();
                for block in prove_all(&layout, &bytes).unwrap() {
                    storage.take(&mut sink, block).unwrap();
                }
            });
        }
    }

    fn mount_small_disk(folder: &Path) {
        system(&format!("mount -t tmpfs -o size=10m,mode=700 tmpfs {}", folder.display()));
    }

    /// Writes a title to a disk of 10 MiB that has 2 MiB of an older and of a newer object's rows.
    /// Returns whether it fitted, and which of those stayed.
    fn write_beside_rows(mebibytes: u64, is_reserved: bool, is_newer_in_use: bool) -> [bool; 3] {
        let (folder, mut outcome) = (tempfile::tempdir().unwrap(), [false; 3]);
        let [own, older, newer] = ["own", "older", "newer"].map(|name| folder.path().join(name));
        with_private_mounts(|| {
            mount_small_disk(folder.path());
            [&older, &newer].iter().for_each(|it| fs::write(it, vec![1; 2 << 20]).unwrap());
            File::open(&older).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            let _lock = is_newer_in_use.then(|| WorkFile::lock(newer.clone()).unwrap());
            let layout = Layout::new(ObjectId([1; 32]), mebibytes << 20, 16).unwrap();
            let title = tempfile::tempfile_in(&folder).unwrap();
            if is_reserved {
                title.write_all_at(&vec![1; layout.length() as usize], 0).unwrap();
            }
            let own = ScratchFile::open(own, &layout).unwrap().among_others().unwrap();
            let fits = (0..layout.length()).step_by(1 << 16).all(|offset| {
                let need = Need { now: 1 << 16, in_all: layout.length() - offset, decoded: None };
                while own.make_way(&need).unwrap() {}
                title.write_all_at(&[2; 1 << 16], offset).is_ok()
            });
            outcome = [fits, older.exists(), newer.exists()];
        });
        outcome
    }

    #[test]
    fn another_objects_rows_go_only_if_that_makes_this_one_fit() {
        assert_eq!(write_beside_rows(5, false, false), [true, true, true]);
        assert_eq!(write_beside_rows(7, false, false), [true, false, true]);
        assert_eq!(write_beside_rows(9, false, false), [true, false, false]);
        assert_eq!(write_beside_rows(11, false, false), [false, true, true]);
    }

    #[test]
    fn room_that_an_earlier_run_reserved_is_not_asked_for_again() {
        assert_eq!(write_beside_rows(5, true, false), [true, true, true]);
    }

    #[test]
    fn rows_that_are_in_use_count_as_no_room() {
        assert_eq!(write_beside_rows(9, false, true), [false, true, true]);
    }
}

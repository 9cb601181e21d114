//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::process::geteuid;

use super::ScratchFile;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, room};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);

/// Opens the object's file. Unless it `may_create` one, that must have been left by an earlier download.
pub fn open_temporary(layout: &Layout, may_create: bool) -> io::Result<Option<ScratchFile>> {
    let (folder, name) = (folder(), layout.object().to_string());
    if !may_create && !folder.exists() {
        return Ok(None);
    }
    make_private(&folder)?;
    let is_abandoned = |file: &Stored| file.changed.elapsed().is_ok_and(|age| age > ABANDONED);
    let abandoned = stored_in(&folder).into_iter().filter(is_abandoned);
    abandoned.flat_map(|file| WorkFile::lock(file.path)).for_each(|unused| unused.remove());
    if !may_create && !folder.join(&name).exists() {
        return Ok(None);
    }
    let file = match WorkFile::lock(folder.join(name)) {
        // Another download of the same object has it, so this one's rows get no lasting name.
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            let name = format!("{:016x}", rand::random::<u64>());
            WorkFile::lock(folder.join(name)).inspect(WorkFile::remove)?
        }
        file => file?,
    };
    ScratchFile::in_file(file, layout)?.among_others().map(Some)
}

/// Deletes what a crash has left of an object that is now stored.
pub fn remove_temporary(layout: &Layout) {
    ScratchFile::remove_leftover(folder().join(layout.object().to_string()), layout.object());
}

/// Deletes unused rows if they alone keep a sink from reserving `bytes`, and returns whether any went.
pub fn clear_temporary(layout: &Layout, bytes: u64) -> bool {
    let folder = folder();
    if !folder.exists() || make_private(&folder).is_err() {
        return false;
    }
    let free = File::open(&folder).and_then(|it| room::free_bytes(&it)).unwrap_or(u64::MAX);
    let mut files = stored_in(&folder);
    // Those that it is about to resume from go last.
    files.sort_by_key(|file| file.path.ends_with(layout.object().to_string()));
    unused_among(files, bytes.saturating_sub(free)).iter().inspect(|it| it.remove()).count() > 0
}

/// Other objects' unused rows that take `bytes` between them, or none if all of them take less.
pub(super) fn unused_beside(own: &WorkFile, bytes: u64) -> Vec<WorkFile> {
    let mut files = own.path().parent().filter(|_| bytes > 0).map(stored_in).unwrap_or_default();
    files.retain(|file| !own.is_at(&file.path));
    unused_among(files, bytes)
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

    use super::*;
    use crate::storage::{Settings, Storage};
    use crate::{BlockSet, Need, ObjectId, ProvenBlock, Scratch, Sink, SinkError};

    /// Takes all of a title's room as it opens.
    struct Reserving(PathBuf);

    impl Sink for Reserving {
        fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
            fs::write(&self.0, vec![1; layout.length() as usize])
                .inspect_err(|_| fs::remove_file(&self.0).unwrap())?;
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
                system(&format!(
                    "mount -t tmpfs -o size=10m,mode=700 tmpfs {}",
                    folder().display()
                ));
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

    /// Writes a title to a disk of 10 MiB that has 2 MiB of an older and of a newer object's rows.
    /// Returns whether it fitted, and which of those stayed.
    fn write_beside_rows(mebibytes: u64, is_reserved: bool, is_newer_in_use: bool) -> [bool; 3] {
        let (folder, mut outcome) = (tempfile::tempdir().unwrap(), [false; 3]);
        let [own, older, newer] = ["own", "older", "newer"].map(|name| folder.path().join(name));
        with_private_mounts(|| {
            system(&format!("mount -t tmpfs -o size=10m tmpfs {}", folder.path().display()));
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

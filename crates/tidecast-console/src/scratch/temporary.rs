//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::process::geteuid;

use super::ScratchFile;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, room};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);

/// Opens the object's file. Unless it `may_create` one, that must have been left by an earlier download.
/// The blocks need `shortfall` bytes more than the folder's disk has free.
pub fn open_temporary(
    layout: &Layout,
    shortfall: u64,
    may_create: bool,
) -> io::Result<Option<ScratchFile>> {
    let (folder, name) = (folder(), layout.object().to_string());
    if !may_create && !folder.exists() {
        return Ok(None);
    }
    make_private(&folder)?;
    clear_out(&folder, Some(&folder.join(&name)), shortfall);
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
    ScratchFile::in_file(file, layout).map(Some)
}

/// Deletes what a crash has left of an object that is now stored.
pub fn remove_temporary(layout: &Layout) {
    ScratchFile::remove_leftover(folder().join(layout.object().to_string()), layout.object());
}

/// The room that is left on the folder's disk. With no folder, no rows can be in anything's way.
pub fn temporary_room() -> u64 {
    let folder =
        File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(folder());
    folder.and_then(|it| room::free_bytes(&it)).unwrap_or(u64::MAX)
}

/// Deletes unused rows if they alone keep a sink from reserving `bytes`, and returns whether any went.
pub fn clear_temporary(bytes: u64) -> bool {
    let (folder, shortfall) = (folder(), bytes.saturating_sub(temporary_room()));
    shortfall > 0 && make_private(&folder).is_ok() && clear_out(&folder, None, shortfall)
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

/// Deletes abandoned rows. Other objects' go too, oldest first, while they alone keep this one's blocks
/// from fitting their disk. Returns whether any went.
fn clear_out(folder: &Path, own: Option<&Path>, shortfall: u64) -> bool {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(entries.filter_map(|entry| {
        let found = entry.metadata().ok()?;
        Some((found.modified().ok()?, found.blocks() * 512, entry.path()))
    }));
    files.sort();
    let taken = |is_own| -> u64 {
        files.iter().filter(|(.., path)| (Some(&**path) == own) == is_own).map(|file| file.1).sum()
    };
    let lacking = shortfall.saturating_sub(taken(true));
    let mut lacking = if lacking <= taken(false) { lacking } else { 0 };
    let mut has_cleared = false;
    for (changed, bytes, path) in files {
        if (changed.elapsed().is_ok_and(|age| age > ABANDONED)
            || (lacking > 0 && Some(&*path) != own))
            && let Ok(unused) = WorkFile::lock(path)
        {
            unused.remove();
            lacking = lacking.saturating_sub(bytes);
            has_cleared = true;
        }
    }
    has_cleared
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidecast_testing::{system, with_private_mounts};

    use super::*;
    use crate::storage::{Settings, Storage};
    use crate::{BlockSet, ObjectId, ProvenBlock, Sink, SinkError};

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

    #[test]
    fn another_objects_rows_go_only_if_that_makes_this_one_fit() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] = ["own", "other"].map(|name| folder.path().join(name));
        with_private_mounts(|| {
            system(&format!("mount -t tmpfs -o size=10m tmpfs {}", folder.path().display()));
            fs::write(&own, vec![1; 2 << 20]).and(fs::write(&other, vec![1; 4 << 20])).unwrap();
            for (mebibytes, stays) in [(5, true), (11, true), (7, false)] {
                let free = room::free_bytes(&File::open(&own).unwrap()).unwrap();
                clear_out(folder.path(), Some(&own), (mebibytes << 20) - free);
                assert_eq!([own.exists(), other.exists()], [true, stays]);
            }
        });
    }
}

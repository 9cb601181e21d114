//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::geteuid;

use super::ScratchFile;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, room};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);

/// Opens the object's file. Unless it `may_create` one, that must have been left by an earlier download.
pub fn open_temporary(
    layout: &Layout,
    missing_bytes: u64,
    may_create: bool,
) -> io::Result<Option<ScratchFile>> {
    let (folder, name) = (folder(), layout.object().to_string());
    if !may_create && !folder.exists() {
        return Ok(None);
    }
    make_private(&folder)?;
    clear_out(&folder.join(&name), missing_bytes);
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
/// from fitting their disk.
fn clear_out(own: &Path, missing_bytes: u64) {
    let folder = own.parent().expect("it ends in a name");
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(entries.filter_map(|entry| {
        let found = entry.metadata().ok()?;
        Some((found.modified().ok()?, found.blocks() * 512, entry.path()))
    }));
    files.sort();
    let free = File::open(folder).and_then(|it| room::free_bytes(&it)).unwrap_or(u64::MAX);
    let taken = |is_own| -> u64 {
        files.iter().filter(|(.., path)| (path == own) == is_own).map(|file| file.1).sum()
    };
    let lacking = missing_bytes.saturating_sub(free).saturating_sub(taken(true));
    let mut lacking = if lacking <= taken(false) { lacking } else { 0 };
    for (changed, bytes, path) in files {
        if (changed.elapsed().is_ok_and(|age| age > ABANDONED) || (lacking > 0 && path != own))
            && let Ok(unused) = WorkFile::lock(path)
        {
            unused.remove();
            lacking = lacking.saturating_sub(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_testing::{system, with_private_mounts};

    use super::*;

    #[test]
    fn another_objects_rows_go_only_if_that_makes_this_one_fit() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] = ["own", "other"].map(|name| folder.path().join(name));
        with_private_mounts(|| {
            system(&format!("mount -t tmpfs -o size=10m tmpfs {}", folder.path().display()));
            fs::write(&own, vec![1; 2 << 20]).and(fs::write(&other, vec![1; 4 << 20])).unwrap();
            for (mebibytes, stays) in [(5, true), (11, true), (7, false)] {
                clear_out(&own, mebibytes << 20);
                assert_eq!([own.exists(), other.exists()], [true, stays]);
            }
        });
    }
}

//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::geteuid;

use super::ScratchFile;
use crate::Layout;
use crate::work_file::{WorkFile, naming};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);

/// Opens the object's file. Unless it `may_create` one, that must have been left by an earlier download.
pub fn open_temporary(layout: &Layout, may_create: bool) -> io::Result<Option<ScratchFile>> {
    let (folder, name) = (folder(), layout.object().to_string());
    if !may_create && !folder.join(&name).exists() {
        return Ok(None);
    }
    make_private(&folder)?;
    remove_abandoned(&folder);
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

fn remove_abandoned(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let changed = entry.metadata().and_then(|found| found.modified());
        if changed.is_ok_and(|at| at.elapsed().is_ok_and(|age| age > ABANDONED))
            && let Ok(unused) = WorkFile::lock(entry.path())
        {
            unused.remove();
        }
    }
}

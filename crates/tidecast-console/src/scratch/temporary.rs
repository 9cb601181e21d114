//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. No download touches another object's file.

use std::fs::DirBuilder;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;

use super::ScratchFile;
use crate::Layout;
use crate::work_file::{WorkFile, naming};

/// Where the rows of a sink with no [scratch space](crate::Sink::scratch) go: `tidecast-UID` in
/// `$TMPDIR`, or else in `/var/tmp`, since `/tmp` is often held in memory.
pub fn scratch_folder() -> PathBuf {
    let parent = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
    Path::new(&parent).join(format!("tidecast-{}", geteuid().as_raw()))
}

/// Makes that folder, and fails unless it is this user's alone.
pub fn private_scratch_folder() -> io::Result<PathBuf> {
    make_private(&scratch_folder()).map(|()| scratch_folder())
}

/// Opens the object's file.
pub fn open(layout: &Layout) -> io::Result<ScratchFile> {
    make_private(&scratch_folder())?;
    let file = match WorkFile::lock_as(path(layout), 0o600) {
        // Another download of the same object has it, so this one's rows get no lasting name.
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            let name = format!("{:016x}", rand::random::<u64>());
            WorkFile::lock(scratch_folder().join(name)).inspect(WorkFile::remove)
        }
        outcome => outcome,
    };
    ScratchFile::in_file(file?, layout)
}

pub fn exists(layout: &Layout) -> bool {
    path(layout).is_file()
}

/// Deletes the object's file, unless a download is using it.
pub fn remove(layout: &Layout) {
    ScratchFile::remove_leftover(path(layout), layout.object());
}

fn path(layout: &Layout) -> PathBuf {
    scratch_folder().join(layout.object().to_string())
}

/// Makes the folder if it is missing, and fails unless only this user can use it.
pub fn make_private(folder: &Path) -> io::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let found = made.and(folder.symlink_metadata()).map_err(naming("can't make", folder))?;
    if found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0 {
        return Ok(());
    }
    let why = format!("{} is not this user's private folder", folder.display());
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

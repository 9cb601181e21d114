//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::ScratchFile;
use crate::Layout;
use crate::work_file::{WorkFile, naming};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);

pub struct TemporaryScratch(pub Arc<ScratchFile>);

impl TemporaryScratch {
    /// Fails unless there is room for the rows of `missing_bytes`.
    pub fn open(layout: &Layout, missing_bytes: u64) -> io::Result<Self> {
        let folder = private_folder()?;
        remove_abandoned(&folder);
        let file = match WorkFile::lock(folder.join(layout.object().to_string())) {
            // Another download of the same object has it, so this one's rows get no lasting name.
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                let name = format!("{:016x}", rand::random::<u64>());
                WorkFile::lock(folder.join(name)).inspect(WorkFile::remove)?
            }
            file => file?,
        };
        if file.free_bytes()? < (missing_bytes + missing_bytes / 32).saturating_sub(file.taken()) {
            let why = format!("{} has too little room", folder.display());
            return Err(io::Error::new(ErrorKind::StorageFull, why));
        }
        Ok(Self(ScratchFile::in_file(file, layout)?.into()))
    }
}

impl Drop for TemporaryScratch {
    fn drop(&mut self) {
        if crate::Scratch::symbols(&*self.0).as_flattened().iter().all(|count| *count == 0) {
            self.0.remove();
        } else {
            let _costs_only_time = self.0.sync();
        }
    }
}

fn private_folder() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let parent = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
    let folder = Path::new(&parent).join(format!("tidecast-{user}"));
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
    let found = made.and(folder.symlink_metadata()).map_err(naming("can't make", &folder))?;
    if found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0 {
        return Ok(folder);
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

//! The folder in which one publish keeps its titles and the earlier builds.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

const PREFIX: &str = ".tidecast-build-";

/// Only its owner can enter it. It is deleted when this is dropped.
pub struct Spool {
    path: PathBuf,
    _lock: File,
}

impl Spool {
    /// Also deletes those of publishes that were killed.
    pub fn new(parent: &Path) -> io::Result<Self> {
        let lock = |path: &Path| File::open(path).and_then(|folder| folder.lock().map(|()| folder));
        // Nobody may find the new folder before it is locked.
        let _turn = lock(parent)?;
        for entry in fs::read_dir(parent)?.flatten() {
            let is_spool = entry.file_name().to_string_lossy().starts_with(PREFIX)
                && entry.file_type().is_ok_and(|kind| kind.is_dir());
            if is_spool && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok()) {
                remove(&entry.path());
            }
        }
        let private = Permissions::from_mode(0o700);
        let made = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent);
        let path = made?.keep();
        let spool = Self { _lock: lock(&path)?, path };
        let is_shut =
            |folder: &Path| folder.metadata().is_ok_and(|it| it.permissions().mode() & 0o011 == 0);
        if !spool.path.canonicalize()?.ancestors().any(is_shut) {
            return Err(io::Error::other(
                "its disk keeps no permissions, so other users could read the build",
            ));
        }
        Ok(spool)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        remove(&self.path);
    }
}

fn remove(spool: &Path) {
    let _costs_only_room = make_writable(spool).and_then(|()| fs::remove_dir_all(spool));
}

/// A build may have read-only folders, from which only root can delete.
fn make_writable(folder: &Path) -> io::Result<()> {
    fs::set_permissions(folder, Permissions::from_mode(0o700))?;
    let entries = fs::read_dir(folder)?.flatten();
    let mut inner = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    inner.try_for_each(|entry| make_writable(&entry.path()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_owner_can_enter_a_spool() {
        let shared = tempfile::tempdir().unwrap();
        fs::set_permissions(&shared, Permissions::from_mode(0o1777)).unwrap();
        let spool = Spool::new(shared.path()).unwrap();
        assert_eq!(spool.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }
}

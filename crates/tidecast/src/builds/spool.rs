//! The folder in which one publish keeps its titles and the earlier builds.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;

const PREFIX: &str = ".tidecast-build-";
/// A file in each spool, which is empty until it is locked. A shared disk does not pass the lock of a folder on to
/// other machines.
const LOCK: &str = ".lock";

/// Only its owner can enter it. It is deleted when this is dropped.
pub struct Spool {
    path: PathBuf,
    /// It is locked too, since that is all that version 0.7 looks at.
    folder: File,
    lock: Option<File>,
}

impl Spool {
    /// Also deletes those of this user's publishes that were killed. It waits for nothing that another user can hold.
    pub fn new(parent: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(parent)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(PREFIX)
                && let Ok(folder) = open_folder(&entry.path())
                && is_abandoned(&folder).unwrap_or(false)
            {
                remove(&entry.path(), &folder);
            }
        }
        let private = Permissions::from_mode(0o700);
        let made = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent);
        let path = made?.keep();
        let mut spool = Self { folder: open_folder(&path)?, path, lock: None };
        let is_shut =
            |folder: &Path| folder.metadata().is_ok_and(|it| it.permissions().mode() & 0o011 == 0);
        if !spool.path.canonicalize()?.ancestors().any(is_shut) {
            return Err(io::Error::other(
                "its disk keeps no permissions, so other users could read the build",
            ));
        }
        spool.folder.lock()?;
        let lock = spool.lock.insert(File::create_new(spool.path.join(LOCK))?);
        lock.lock().and_then(|()| lock.set_len(1))?;
        Ok(spool)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        // NFS would keep an open file under another name, and so its folder too.
        self.lock = None;
        remove(&self.path, &self.folder);
    }
}

fn open_folder(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(path)
}

/// A path that leads to this very folder, whatever another user puts under its name.
fn path_of(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}", folder.as_raw_fd()).into()
}

fn is_abandoned(folder: &File) -> io::Result<bool> {
    if folder.metadata()?.uid() != geteuid().as_raw() {
        return Ok(false);
    }
    // An empty one may be about to be locked. One with files and no lock is of version 0.7.
    let has_files = fs::read_dir(path_of(folder))?.next().is_some();
    let is_free = match File::options().write(true).open(path_of(folder).join(LOCK)) {
        Err(error) if error.kind() == ErrorKind::NotFound => has_files,
        Err(error) => return Err(error),
        Ok(lock) => lock.metadata()?.len() > 0 && lock.try_lock().is_ok(),
    };
    Ok(is_free && folder.try_lock().is_ok())
}

fn remove(spool: &Path, folder: &File) {
    let _most_need_no_change = make_writable(&path_of(folder));
    let _costs_only_room = fs::remove_dir_all(spool);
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

    #[test]
    fn a_spool_whose_lock_another_machine_holds_stays_until_that_lets_go() {
        let parent = tempfile::tempdir().unwrap();
        let other = parent.path().join(format!("{PREFIX}other"));
        fs::create_dir(&other).unwrap();
        fs::write(other.join(LOCK), [0]).unwrap();
        let lock = File::open(other.join(LOCK)).unwrap();
        lock.lock().unwrap();
        drop(Spool::new(parent.path()).unwrap());
        assert!(other.exists());
        lock.unlock().unwrap();
        drop(Spool::new(parent.path()).unwrap());
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    }
}

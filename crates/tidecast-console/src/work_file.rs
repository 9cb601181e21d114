//! A file that one download keeps until it is over.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, fstatvfs, seek};
use rustix::io::Errno;

/// An open and locked file. Another program may take its name away at any time.
pub struct WorkFile {
    path: PathBuf,
    file: Arc<File>,
}

impl WorkFile {
    /// Opens or creates it. A link of either kind is refused, as writing would damage another file.
    pub fn lock(path: PathBuf) -> io::Result<Self> {
        if path.symlink_metadata().is_ok_and(|found| !found.is_file() || found.nlink() > 1) {
            let why = format!("{} is in the way: it is a link, or no regular file", path.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, why));
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path).map_err(naming("can't write", &path))?;
        match file.try_lock() {
            Ok(()) => Ok(Self { path, file: file.into() }),
            Err(TryLockError::Error(error)) => Err(naming("can't lock", &path)(error)),
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(ErrorKind::ResourceBusy, "another download is writing to it"))
            }
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn file(&self) -> &Arc<File> {
        &self.file
    }

    pub fn is_empty(&self) -> bool {
        self.file.metadata().is_ok_and(|found| found.len() == 0)
    }

    /// The room that it takes on disk.
    pub fn taken(&self) -> u64 {
        self.file.metadata().map_or(0, |found| found.blocks() * 512)
    }

    /// The room that is left on its disk.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = fstatvfs(&self.file)?;
        // A file system that doesn't know its size says 0.
        Ok(if disk.f_blocks == 0 { u64::MAX } else { disk.f_bfree.saturating_mul(disk.f_frsize) })
    }

    /// Opens it again, for I/O that passes by the page cache, if its file system can do that.
    pub fn open_direct(&self, options: &mut OpenOptions) -> Option<File> {
        let flags = OFlags::DIRECT | OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = options.custom_flags(flags.bits() as i32).open(&self.path).ok()?;
        let identity = |file: &File| file.metadata().ok().map(|found| (found.dev(), found.ino()));
        (identity(&file)? == identity(&self.file)?).then_some(file)
    }

    /// Gives the room of `range` back, where the file system can.
    pub fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match fallocate(&self.file, flags, range.start, range.end - range.start) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(errno) => Err(naming("can't free part of", &self.path)(errno.into())),
        }
    }

    /// Whether `path` is a name of this very file.
    pub fn is_at(&self, path: &Path) -> bool {
        let (Ok(named), Ok(own)) = (path.symlink_metadata(), self.file.metadata()) else {
            return false;
        };
        (named.dev(), named.ino()) == (own.dev(), own.ino())
    }

    pub fn check_in_place(&self) -> io::Result<()> {
        if self.is_at(&self.path) {
            return Ok(());
        }
        let why = format!("{} was deleted, moved or replaced meanwhile", self.path.display());
        Err(io::Error::new(ErrorKind::NotFound, why))
    }

    /// Removes it, unless its name has gone to another file. A failure only leaves it lying there.
    pub fn remove(&self) {
        if self.is_at(&self.path) {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// Closing would not unlock it: a reader may outlive the download, and a child that any thread is
/// starting shares the lock until it has `exec`ed.
impl Drop for WorkFile {
    fn drop(&mut self) {
        if self.is_empty() {
            self.remove();
        }
        let _ = self.file.unlock();
    }
}

/// The first offset of `file`, from `offset` on, that is in no hole.
pub fn next_data(file: &File, offset: u64) -> Option<u64> {
    match seek(file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => None,
        found => Some(found.unwrap_or(offset)),
    }
}

/// Adds to an error what was being done, and to which file.
pub fn naming(doing: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{doing} {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_io_opens_this_file_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let file = WorkFile::lock(folder.path().join("partial")).unwrap();
        assert!(file.open_direct(File::options().read(true)).is_some(), "TMPDIR allows direct I/O");
        fs::remove_file(file.path()).unwrap();
        fs::write(file.path(), "other").unwrap();
        assert!(file.open_direct(File::options().read(true)).is_none());
    }
}

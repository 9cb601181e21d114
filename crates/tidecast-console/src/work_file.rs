//! A file that one download keeps until it is over.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::page_cache::PAGE;
use crate::{proof, room};

/// A file's lock is awaited for a second, if whoever has it is only looking whether it is in use.
const LOCK_TRIES: u32 = 200;
const LOCK_PAUSE: Duration = Duration::from_millis(5);

/// An open and locked file. Another program may take its name away at any time.
pub struct WorkFile {
    path: PathBuf,
    file: Arc<File>,
}

impl WorkFile {
    /// Opens or creates it. A link of either kind is refused, as writing would damage another file.
    pub fn lock(path: PathBuf) -> io::Result<Self> {
        Self::lock_as(path, 0o666)
    }

    /// The same, where a new file gets this mode, less the umask.
    pub fn lock_as(path: PathBuf, mode: u32) -> io::Result<Self> {
        if path.symlink_metadata().is_ok_and(|found| !found.is_file() || found.nlink() > 1) {
            let why = format!("{} is in the way: it is a link, or no regular file", path.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, why));
        }
        let mut options = File::options();
        options.read(true).write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        // In a sticky folder, even root may not ask to create a file that another user owns.
        let file = options.open(&path).or_else(|_| options.create(true).mode(mode).open(&path));
        if file.is_err() && is_in_use(&path) {
            return Err(in_use());
        }
        Self::locked(file.map_err(naming("can't write", &path))?, path)
    }

    /// Locks a file that is to be copied or deleted, and that this user need not be able to write.
    pub fn lock_to_read(path: PathBuf) -> io::Result<Self> {
        let flags = OFlags::NOFOLLOW.bits() as i32;
        // NFS grants the lock only to a writer.
        let open = |write| File::options().read(true).write(write).custom_flags(flags).open(&path);
        Self::locked(
            open(true).or_else(|_| open(false)).map_err(naming("can't read", &path))?,
            path,
        )
    }

    fn locked(file: File, path: PathBuf) -> io::Result<Self> {
        for _ in 0..LOCK_TRIES {
            match file.try_lock() {
                Ok(()) => return Ok(Self { path, file: file.into() }),
                Err(TryLockError::Error(error)) => return Err(naming("can't lock", &path)(error)),
                Err(TryLockError::WouldBlock) if is_in_use(&path) => break,
                Err(TryLockError::WouldBlock) => thread::sleep(LOCK_PAUSE),
            }
        }
        Err(in_use())
    }

    /// Takes the bytes of `other`, with its holes, and then its name.
    pub fn supplant(mut self, other: &Self) -> io::Result<Self> {
        let copy = || {
            let (length, mut offset) = (other.file.metadata()?.len(), 0);
            self.file.set_len(0).and_then(|()| self.file.set_len(length))?;
            while let Some(start) = next_data(&other.file, offset).filter(|it| *it < length) {
                offset = seek(&other.file, SeekFrom::Hole(start))?;
                for file in [&self.file, &other.file] {
                    seek(file, SeekFrom::Start(start))?;
                }
                io::copy(&mut (&*other.file).take(offset - start), &mut &*self.file)?;
            }
            self.sync().and_then(|()| fs::rename(&self.path, &other.path))
        };
        copy().inspect_err(|_| self.remove())?;
        self.path.clone_from(&other.path);
        Ok(self)
    }

    /// Removes an empty file, unless it is seen to be in use. The lock of another user's private file
    /// can't be seen, but a download that waits with it looks for its files again when it starts.
    pub fn remove_if_empty(path: &Path) {
        if path.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1 && it.len() == 0)
        {
            match Self::lock_as(path.to_owned(), 0o600) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    _ = fs::remove_file(path)
                }
                goes_if_unused => drop(goes_if_unused),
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
        room::free_bytes(&self.file)
    }

    /// Opens it again, for I/O that passes by the page cache, if its file system can do that.
    pub fn open_direct(&self, options: &mut OpenOptions) -> Option<File> {
        open_direct(&self.path, &self.file, options)
    }

    /// Gives the room of `range` back, and returns whether the file system can do that.
    pub fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match fallocate(&self.file, flags, range.start, range.end - range.start) {
            Ok(()) => Ok(true),
            Err(Errno::OPNOTSUPP) => Ok(false),
            Err(errno) => Err(naming("can't free part of", &self.path)(errno.into())),
        }
    }

    /// Makes `range` read as zeros. Where there are no holes, it writes them over the `used` part.
    pub fn erase(&self, range: Range<u64>, used: u64) -> io::Result<()> {
        if self.punch(range.clone())? {
            return Ok(());
        }
        let (zeros, end) =
            (vec![0; 1 << 20], (range.start + used).min(self.file.metadata()?.len()));
        (range.start..end).step_by(zeros.len()).try_for_each(|offset| {
            self.write_once(&zeros[..zeros.len().min((end - offset) as usize)], offset)
        })
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let last = offset + bytes.len().saturating_sub(1) as u64;
        self.despite_bad_pages([offset, last], || self.write_once(bytes, offset))
    }

    pub fn resize(&self, length: u64) -> io::Result<()> {
        let ends = [self.file.metadata()?.len(), length].map(|end| end.saturating_sub(1));
        self.despite_bad_pages(ends, || self.file.set_len(length))
    }

    /// A page that is only partly changed is read first, so a bad sector at either end would fail every try.
    fn despite_bad_pages(
        &self,
        ends: [u64; 2],
        change: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        change().or_else(|error| {
            let is_bad = |start: &u64| {
                let read = self.file.read_at(&mut [0; PAGE], *start);
                read.is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::IO))
            };
            let pages = ends.into_iter().map(|at| at - at % PAGE as u64);
            let bad = BTreeSet::from_iter(pages.filter(is_bad));
            if bad.is_empty() {
                return Err(error);
            }
            bad.into_iter().try_for_each(|start| self.erase_page(start))?;
            change()
        })
    }

    /// A last page is cut off, since to erase only what the file has of it would read it too.
    fn erase_page(&self, start: u64) -> io::Result<()> {
        let (end, length) = (start + PAGE as u64, self.file.metadata()?.len());
        match (start..end).contains(&length) {
            true => self.file.set_len(start).and_then(|()| self.file.set_len(length)),
            false => self.erase(start..end, PAGE as u64),
        }
    }

    fn write_once(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(naming("can't write", &self.path))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(naming("can't sync", &self.path))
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

    /// Removes it, and returns once its disk has the room back.
    pub fn delete(self) -> io::Result<()> {
        self.check_in_place()?;
        fs::remove_file(&self.path).map_err(naming("can't delete", &self.path))?;
        // A reader, or a child that any thread is starting, would keep its room.
        if self.file.metadata()?.nlink() == 0 && self.file.set_len(0).is_ok() {
            let _commits_the_freed_room = self.file.sync_all();
        }
        Ok(())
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

/// Whether a download has it locked. Anyone who may read the file can see that.
pub fn is_in_use(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let looked = file.try_lock_shared().map(|()| file.unlock());
    matches!(looked, Err(TryLockError::WouldBlock))
}

fn in_use() -> io::Error {
    io::Error::new(ErrorKind::ResourceBusy, "another download is writing to it")
}

fn open_direct(path: &Path, open: &File, options: &mut OpenOptions) -> Option<File> {
    let flags = OFlags::DIRECT | OFlags::NOFOLLOW | OFlags::NONBLOCK;
    let file = options.custom_flags(flags.bits() as i32).open(path).ok()?;
    let identity = |file: &File| file.metadata().ok().map(|found| (found.dev(), found.ino()));
    (identity(&file)? == identity(open)?).then_some(file)
}

/// The first offset of `file`, from `offset` on, that is in no hole.
pub fn next_data(file: &File, offset: u64) -> Option<u64> {
    match seek(file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => None,
        found => Some(found.unwrap_or(offset)),
    }
}

/// Makes the names in the folder of `path` survive a power cut.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().expect("it ends in a name");
    let synced = match File::open(folder) {
        Err(denied) if denied.kind() == io::ErrorKind::PermissionDenied => {
            proof::sync_unlisted_folder(folder, &path)
        }
        opened => opened.and_then(proof::sync_folder),
    };
    synced.map_err(naming("can't sync", folder))
}

/// Adds to an error what was being done, and to which file.
pub fn naming(doing: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{doing} {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_gets_its_file_though_another_is_looking_at_it() {
        let looked_at = tempfile::NamedTempFile::new().unwrap();
        looked_at.as_file().lock_shared().unwrap();
        thread::scope(|scope| {
            let resumed = scope.spawn(|| WorkFile::lock(looked_at.path().to_owned()));
            thread::sleep(4 * LOCK_PAUSE);
            looked_at.as_file().unlock().unwrap();
            assert!(resumed.join().unwrap().is_ok());
        });
    }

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

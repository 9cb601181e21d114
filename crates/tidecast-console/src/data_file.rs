//! The title's file, used through the page cache and past it by turns.
//!
//! It is opened only once, since a second opening would rule out a lease. The two kinds of I/O must take
//! turns in any case, as the system does not keep them in step.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, PoisonError, RwLock, RwLockWriteGuard};

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

use crate::page_cache::{self, PAGE};

pub struct DataFile {
    file: Arc<File>,
    is_direct: RwLock<bool>,
}

impl DataFile {
    pub fn new(file: Arc<File>) -> Arc<Self> {
        Arc::new(Self { file, is_direct: false.into() })
    }

    /// For any call but a read or a write.
    pub fn file(&self) -> &Arc<File> {
        &self.file
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.cached(|file| file.read_exact_at(bytes, offset))
    }

    /// Reads synced bytes from the disk itself, to the start of `pages`. Both start on a page.
    pub fn read_from_disk(&self, pages: &mut [u8], range: Range<u64>) -> io::Result<()> {
        let length = (range.end - range.start) as usize;
        let pages = &mut pages[..length.next_multiple_of(PAGE)];
        // Some file systems serve direct reads from the cache, as ext4 does with `data=journal`.
        page_cache::evict(&self.file, range.start, pages.len())?;
        let mut done = 0;
        while done < length {
            match self.direct(|file| file.read_at(&mut pages[done..], range.start + done as u64)) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => done += read?,
            }
        }
        Ok(())
    }

    pub fn cached<T>(&self, call: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        self.in_mode(false, call)
    }

    /// Uses the cache after all if the file system refuses direct I/O, as each does for a ragged end.
    pub fn direct<T>(&self, mut call: impl FnMut(&File) -> io::Result<T>) -> io::Result<T> {
        match self.in_mode(true, &mut call) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => self.cached(call),
            outcome => outcome,
        }
    }

    fn in_mode<T>(&self, direct: bool, call: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        let shared = self.is_direct.read().unwrap_or_else(PoisonError::into_inner);
        if *shared == direct {
            return call(&self.file);
        }
        drop(shared);
        let mut alone = self.is_direct.write().unwrap_or_else(PoisonError::into_inner);
        let mut flags = fcntl_getfl(&self.file)?;
        flags.set(OFlags::DIRECT, direct);
        fcntl_setfl(&self.file, flags)?;
        *alone = direct;
        let _shared = RwLockWriteGuard::downgrade(alone);
        call(&self.file)
    }
}

//! The title's file, used through the page cache and past it by turns.
//!
//! Writes of the two kinds take turns, as the system does not keep them in step.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, PoisonError, RwLock, RwLockWriteGuard};

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use tidecast_wire::pages::Pages;

use crate::page_cache::{self, PAGE};

/// Direct reads go through a buffer of about this size, unless the caller's is aligned.
const PIECE: usize = 1 << 20;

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

    /// Reads in whichever way the file is being used, and so never waits for a write's turn to end.
    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match self.file.read_exact_at(bytes, offset) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {}
            outcome => return outcome,
        }
        let mut pages = Pages::new(bytes.len().min(PIECE) + 2 * PAGE);
        for (piece, offset) in bytes.chunks_mut(PIECE).zip((offset..).step_by(PIECE)) {
            let skipped = (offset % PAGE as u64) as usize;
            let end = skipped + piece.len();
            match self
                .file
                .read_at(&mut pages[..end.next_multiple_of(PAGE)], offset - skipped as u64)
            {
                Ok(read) if read >= end => piece.copy_from_slice(&pages[skipped..end]),
                _ => self.cached(|file| file.read_exact_at(piece, offset))?,
            }
        }
        Ok(())
    }

    /// Has the next reads pass by the cache or not, unless the file is in use.
    pub fn prefer_direct(&self, direct: bool) {
        if let Ok(mut alone) = self.is_direct.try_write() {
            let _leaves_it_as_it_was = self.set_mode(&mut alone, direct);
        }
    }

    fn set_mode(&self, is_direct: &mut bool, direct: bool) -> io::Result<()> {
        if *is_direct != direct {
            let mut flags = fcntl_getfl(&self.file)?;
            flags.set(OFlags::DIRECT, direct);
            fcntl_setfl(&self.file, flags)?;
            *is_direct = direct;
        }
        Ok(())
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
        self.set_mode(&mut alone, direct)?;
        let _shared = RwLockWriteGuard::downgrade(alone);
        call(&self.file)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_read_does_not_wait_for_a_direct_write() {
        let file = tempfile::tempfile_in(crate::folder_on_disk()).unwrap();
        let bytes = Vec::from_iter((0..PIECE + 9000).map(|at| (at % 251) as u8));
        file.write_all_at(&bytes, 0).unwrap();
        let (data, (tell, told)) = (DataFile::new(file.into()), mpsc::channel());
        let (own, mut found) = (data.clone(), vec![0; bytes.len() - 7]);
        let read = move || tell.send(own.read_exact_at(&mut found, 7).map(|()| found));
        let found = data.in_mode(true, |_| {
            thread::spawn(read);
            told.recv_timeout(Duration::from_secs(60)).unwrap()
        });
        assert!(found.unwrap() == bytes[7..]);
    }
}

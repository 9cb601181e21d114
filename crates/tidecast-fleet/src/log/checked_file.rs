//! The file under redb, which never hands it a page that has changed on disk.
//!
//! redb checks its pages only as it opens. After that it would panic on a damaged page, or copy the damage
//! into a new page under a fresh checksum.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Bound;
use std::sync::Mutex;

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use xxhash_rust::xxh3::xxh3_64;

/// redb reads and writes whole pages of this size, but for its header, which it reads only as it opens.
const PAGE: usize = 4096;

#[derive(Debug)]
pub struct CheckedFile {
    file: FileBackend,
    /// The checksum of each page by its offset, as it was last written or else first read.
    pages: Mutex<BTreeMap<u64, u64>>,
}

impl CheckedFile {
    pub fn new(file: File) -> Self {
        Self { file: FileBackend::new(file), pages: Mutex::default() }
    }
}

/// The offsets and checksums of the whole pages in `bytes`, but for the header's.
fn checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let pages = (offset..).step_by(PAGE).zip(bytes.chunks_exact(PAGE));
    pages.filter(|(offset, _)| *offset >= PAGE as u64).map(|(offset, page)| (offset, xxh3_64(page)))
}

macro_rules! pass_on_locking {
    ($($name:ident -> $answer:ty),*) => {$(
        fn $name(&self, start: Bound<u64>, end: Bound<u64>) -> Result<$answer, BackendError> {
            self.file.$name(start, end)
        }
    )*};
}

impl StorageBackend for CheckedFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let mut pages = self.pages.lock().unwrap();
        for (offset, checksum) in checksums(offset, out) {
            if *pages.entry(offset).or_insert(checksum) != checksum {
                let cause = format!("the page at byte {offset} has changed on disk");
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause).into());
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.pages.lock().unwrap().extend(checksums(offset, data));
        self.file.write(offset, data)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.pages.lock().unwrap().split_off(&len);
        self.file.set_len(len)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    pass_on_locking!(
        try_lock_range -> bool, try_lock_shared_range -> bool, query_lock_range -> bool,
        lock_range -> (), lock_shared_range -> (), unlock_range -> ()
    );
}

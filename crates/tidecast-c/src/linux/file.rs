//! The library's own storage: a file that resumes, and can be read during the download.

use std::ffi::{c_char, c_void};
use std::io;
use std::mem::MaybeUninit;
use std::sync::{Mutex, MutexGuard, TryLockError};

use tidecast_console::{FileSink, ProvenReader};

use super::optional_path;
use super::threads::Threads;
use crate::arguments::{self, create, required};
use crate::status::{Failure, Result, Status, free, guard};

/// A path to download to, and what is proven of it so far.
pub struct File {
    sink: Mutex<FileSink>,
    reader: ProvenReader,
    /// It is last, as the sink has one of them until it is dropped.
    _threads: Threads,
}

/// Prepares to download to `path`, which need not be UTF-8. It reads and proves all that an earlier
/// download left in PATH.partial, which can take minutes. On failure, `*file` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_file_open(
    path: *const c_char,
    file: Option<&mut MaybeUninit<*mut File>>,
) -> Status {
    let open = || {
        // SAFETY: the header's rules.
        let path = required(unsafe { optional_path(path) }, "path")?;
        let _threads = Threads::for_file();
        let sink = FileSink::new(path).map_err(failure)?;
        Ok(File { reader: sink.reader(), sink: Mutex::new(sink), _threads })
    };
    guard(|| create(file, "file", open))
}

/// Copies up to `length` bytes from `offset`, as far as they are proven, and sets `*copied`. It never
/// waits for the download: 0 bytes means not yet, or past the end. The rest of `buffer` is zeroed.
/// What an earlier download left may be another version's, so it can be read only once a download to
/// this file knows its title's hash: at its start if that is `expected_hash`, or else from an edge.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_file_read(
    file: Option<&File>,
    offset: u64,
    buffer: *mut c_void,
    length: usize,
    copied: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guard(|| {
        let copied = required(copied, "copied")?.write(0);
        let reader = &required(file, "file")?.reader;
        // SAFETY: the header's rules.
        let buffer = unsafe { arguments::buffer(buffer.cast(), length, "buffer") }?;
        *copied = reader.read_at(offset, buffer).map_err(failure)?;
        Ok(())
    })
}

/// Sets `*end` to the first offset, from `offset` on, that can't be read now.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_file_proven_until(
    file: Option<&File>,
    offset: u64,
    end: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        required(end, "end")?.write(required(file, "file")?.reader.proven_until(offset));
        Ok(())
    })
}

/// Sets `*bytes` to how many are proven. This needs no network. Until a download to this file starts,
/// it counts what an earlier one left, and from then on the bytes that can be read.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_file_proven_bytes(
    file: Option<&File>,
    bytes: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        required(bytes, "bytes")?.write(required(file, "file")?.reader.proven_bytes());
        Ok(())
    })
}

/// Syncs and frees a file, or does nothing with NULL. An unfinished one stays on disk, to be resumed.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_file_free(file: Option<Box<File>>) {
    free(file);
}

impl File {
    pub(crate) fn sink(&self) -> Result<MutexGuard<'_, FileSink>> {
        self.sink.try_lock().map_err(|why| match why {
            TryLockError::WouldBlock => Status::InUse.because("another download has this file"),
            TryLockError::Poisoned(_) => Status::Internal.because("this file must be opened again"),
        })
    }
}

pub(super) fn failure(error: io::Error) -> Failure {
    Status::of_storage(&error).because(error)
}

//! Downloads that bring their own sockets, threads and files, by way of `tidecast-console`.

mod client;
mod control;
pub(crate) mod crypto_heap;
mod download;
mod file;
mod folder;
mod launcher;
mod memory;
mod paused;
mod plan;
pub(crate) mod reserve;
mod storage;
mod threads;

use std::ffi::{OsStr, c_char};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use tidecast_console::{Error, SinkError};

use crate::arguments::string;
use crate::status::{Failure, Status};

/// A path need not be UTF-8.
unsafe fn optional_path(start: *const c_char) -> Option<PathBuf> {
    // SAFETY: it ends in a zero byte.
    let bytes = unsafe { string(start, "path") }.ok()?.to_bytes();
    Some(OsStr::from_bytes(bytes).into())
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match &error {
            Error::Refused(reason) => (*reason).into(),
            Error::Cancelled => Status::Cancelled,
            Error::UnexpectedHash { .. } => Status::UnexpectedHash,
            Error::Sink(SinkError::DiskFull { .. }) => Status::DiskFull,
            Error::Sink(SinkError::Io(cause)) => Status::of_storage(cause),
            Error::Untrusted(_) => Status::Untrusted,
            Error::Mirror(_) => Status::BadMirror,
            Error::Incompatible => Status::Incompatible,
            Error::Network(cause) if cause.kind() == ErrorKind::OutOfMemory => Status::NoMemory,
            Error::Network(_) => Status::Network,
        };
        status.because(error)
    }
}

impl Status {
    fn of_storage(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::DiskFull,
            ErrorKind::ResourceBusy => Self::InUse,
            ErrorKind::OutOfMemory => Self::NoMemory,
            _ => Self::Storage,
        }
    }
}

/// Waits until the fleet has counted this process's finished downloads: mostly for a round trip, and
/// never over 8 s. Call it before you exit or unload the library. Receivers don't need it.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_flush_reports() {
    tidecast_console::flush_reports();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::guard;

    #[test]
    fn a_scratch_file_that_another_download_has_is_in_use() {
        let busy = Error::Sink(io::Error::from(ErrorKind::ResourceBusy).into());
        assert_eq!(guard(|| Err(busy.into())), Status::InUse);
    }
}

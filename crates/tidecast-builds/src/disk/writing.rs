//! Writes past the cache.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

/// Writes whole pages straight to the disk, or else through the cache if the file system refuses that.
pub fn write_directly(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let flags = fcntl_getfl(file)?;
    let written = fcntl_setfl(file, flags | OFlags::DIRECT)
        .map_err(io::Error::from)
        .and_then(|()| file.write_all_at(bytes, offset));
    fcntl_setfl(file, flags)?;
    match written {
        Err(refused) if refused.kind() == ErrorKind::InvalidInput => {
            file.write_all_at(bytes, offset)
        }
        written => written,
    }
}

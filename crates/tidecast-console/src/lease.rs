//! A write lease, by which Linux tells that nobody else has opened or cut a file.
//!
//! Whoever does open it waits until the lease is given up, so its holder must look at it often.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;

/// The `libc` crate lacks it. It is the same on every processor that consoles have.
const F_SETSIG: libc::c_int = 10;

/// It is given up when this is dropped.
pub struct Lease(Arc<File>);

impl Lease {
    /// Fails if the file is open or mapped anywhere else, in this process too, or is another user's.
    pub fn take(file: Arc<File>) -> Option<Self> {
        // The usual signal ends a process. This one is ignored, and is sent only until the owner is cleared.
        if control(&file, F_SETSIG, libc::SIGURG) != 0
            || control(&file, libc::F_SETLEASE, libc::F_WRLCK) != 0
        {
            return None;
        }
        control(&file, libc::F_SETOWN, 0);
        Some(Self(file))
    }

    /// Whether nobody has tried to open or cut the file since.
    pub fn is_intact(&self) -> bool {
        control(&self.0, libc::F_GETLEASE, 0) == libc::F_WRLCK
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        control(&self.0, libc::F_SETLEASE, libc::F_UNLCK);
    }
}

#[allow(unsafe_code, reason = "no library wraps these commands")]
fn control(file: &File, command: libc::c_int, argument: libc::c_int) -> libc::c_int {
    // SAFETY: these commands take an integer, and touch no memory.
    unsafe { libc::fcntl(file.as_raw_fd(), command, argument) }
}

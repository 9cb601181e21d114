//! A write lease, by which Linux tells that nobody else has opened or cut a file.
//!
//! Whoever does open it waits until the lease is given up, so its holder must look at it often.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

/// The `libc` crate lacks it. It is the same on every processor that consoles have.
const F_SETSIG: libc::c_int = 10;

/// It is given up when this is dropped.
pub struct Lease(Arc<File>);

impl Lease {
    /// Fails with [`io::ErrorKind::WouldBlock`] if the file is open or mapped anywhere else, in this process
    /// too. Any other error means that Linux won't tell: it tells only the owner and root, on a local file system.
    pub fn take(file: Arc<File>) -> io::Result<Self> {
        // NFS and SMB refuse a lease in the same words whenever the server has granted none.
        let is_local = crate::page_cache::is_on_local_disk(&file)
            || rustix::fs::fstatfs(&file).is_ok_and(|it| {
                [libc::TMPFS_MAGIC, libc::OVERLAYFS_SUPER_MAGIC, libc::FUSE_SUPER_MAGIC]
                    .contains(&it.f_type)
            });
        // A child that this program is starting has its files open for a moment.
        for pause in [10, 100, 400].into_iter().filter(|_| is_local) {
            match Self::ask(file.clone()) {
                Err(error) if is_held(&error) => thread::sleep(Duration::from_millis(pause)),
                outcome => return outcome,
            }
        }
        Self::ask(file).map_err(|error| if is_local { error } else { io::Error::other(error) })
    }

    /// Whether nobody has tried to open or cut the file since.
    pub fn is_intact(&self) -> bool {
        control(&self.0, libc::F_GETLEASE, 0) == libc::F_WRLCK
    }

    /// Whether anybody has tried to write or cut it since.
    pub fn has_met_writer(&self) -> bool {
        control(&self.0, libc::F_GETLEASE, 0) == libc::F_UNLCK
    }

    fn ask(file: Arc<File>) -> io::Result<Self> {
        // The usual signal ends a process. This one is ignored, and is sent only until the owner is cleared.
        if control(&file, F_SETSIG, libc::SIGURG) != 0
            || control(&file, libc::F_SETLEASE, libc::F_WRLCK) != 0
        {
            return Err(io::Error::last_os_error());
        }
        control(&file, libc::F_SETOWN, 0);
        Ok(Self(file))
    }
}

/// Whether the file is known to be open or mapped anywhere else, even by another user or in another namespace.
pub fn is_open_elsewhere(file: File) -> bool {
    Lease::take(file.into()).is_err_and(|error| is_held(&error))
}

fn is_held(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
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

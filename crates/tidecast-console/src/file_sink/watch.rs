//! Tells whether anything but the sink may have written to the partial file.
//!
//! If nothing has, the file holds the proven bytes that the sink wrote and synced, and need not be
//! read back. Another writer needs a descriptor: either it has closed that, which inotify reports,
//! or it still has it, and the system refuses a lease. The one change that needs no descriptor is
//! `truncate(2)`, which leaves the file short or with a hole.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{SeekFrom, fstatfs, seek};
use rustix::io::Errno;

use crate::work_file::WorkFile;

/// A smaller file is read back in less time than it takes to end a watch.
const SMALLEST_FILE: u64 = 32 << 20;
/// File systems to which nothing writes behind this kernel's back.
const LOCAL: [libc::c_long; 5] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
];
/// From `<fcntl.h>`.
const F_SETSIG: libc::c_int = 10;

pub struct Watch {
    closed_writers: OwnedFd,
    length: u64,
}

impl Watch {
    /// Watches a file that will be `length` bytes long, if that can be done and is worth it.
    pub fn start(file: &WorkFile, length: u64) -> Option<Self> {
        if length < SMALLEST_FILE || !LOCAL.contains(&fstatfs(file.file()).ok()?.f_type) {
            return None;
        }
        let closed_writers = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        let events = WatchFlags::CLOSE_WRITE | WatchFlags::DONT_FOLLOW;
        inotify::add_watch(&closed_writers, file.path(), events).ok()?;
        file.is_at(file.path()).then_some(Self { closed_writers, length })
    }

    /// It must hold before every write, since a write can make a short file long again.
    pub fn has_its_length(&self, file: &File) -> bool {
        seek(file, SeekFrom::End(0)) == Ok(self.length)
    }

    /// Whether only the sink has written to the file, which must be complete.
    pub fn saw_nothing(self, file: &File) -> bool {
        self.has_its_length(file)
            && seek(file, SeekFrom::Hole(0)) == Ok(self.length)
            && is_open_only_here(file)
            && rustix::io::read(&self.closed_writers, &mut [0; 64]) == Err(Errno::AGAIN)
    }
}

#[allow(unsafe_code, reason = "no library wraps leases")]
fn is_open_only_here(file: &File) -> bool {
    // SAFETY: these commands take an integer, and touch no memory.
    let control =
        |command, with: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, with) == 0 };
    // A program that opens the file meanwhile raises a signal here. SIGURG is ignored by default.
    control(F_SETSIG, libc::SIGURG)
        && control(libc::F_SETLEASE, libc::F_WRLCK)
        && control(libc::F_SETLEASE, libc::F_UNLCK)
}

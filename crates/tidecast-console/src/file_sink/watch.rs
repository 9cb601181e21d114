//! Tells whether anything but the sink may have written to the partial file.
//!
//! If nothing has, a block that was right when it was read back is right still, and need not be
//! read again. Another writer needs a descriptor: either it has closed that, which inotify reports,
//! or it still has it, and the system refuses a lease. The one change that needs no descriptor is
//! `truncate(2)`, which leaves the file short or with a hole.

use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{SeekFrom, fstatfs, seek};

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
    /// Whether there is no disk under the file.
    pub is_in_memory: bool,
}

impl Watch {
    /// Watches a file that will be `length` bytes long, if that can be done and is worth it.
    pub fn start(file: &WorkFile, length: u64) -> Option<Self> {
        let system = fstatfs(file.file()).ok()?.f_type;
        if length < SMALLEST_FILE || !LOCAL.contains(&system) {
            return None;
        }
        let closed_writers = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        let events = WatchFlags::CLOSE_WRITE | WatchFlags::DONT_FOLLOW;
        inotify::add_watch(&closed_writers, file.path(), events).ok()?;
        let is_in_memory = system == libc::TMPFS_MAGIC;
        file.is_at(file.path()).then_some(Self { closed_writers, length, is_in_memory })
    }

    /// Whether only the sink has written to the file, which must be complete. It closes the sink's
    /// `second` descriptor, if it has one.
    pub fn saw_nothing(self, partial: &WorkFile, second: Option<File>) -> bool {
        let (file, own_closes) = (partial.file(), usize::from(second.is_some()));
        // The system merges equal events that follow each other, so the sink's own close could hide
        // another's. With the folder watched too, each close has an event of the folder's before it.
        let folder = partial.path().parent().expect("it ends in a name");
        let has_writer = self.closes(None) > 0;
        let separator = inotify::add_watch(&self.closed_writers, folder, WatchFlags::CLOSE_WRITE);
        drop(second);
        !has_writer
            && seek(file, SeekFrom::End(0)) == Ok(self.length)
            && seek(file, SeekFrom::Hole(0)) == Ok(self.length)
            && is_open_only_here(file)
            && separator.is_ok_and(|separator| self.closes(Some(separator)) == own_closes)
    }

    /// Counts the events since the last call, but for those of one watch.
    fn closes(&self, except: Option<i32>) -> usize {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.closed_writers, &mut buffer);
        let watches = std::iter::from_fn(|| events.next().ok().map(|event| event.wd()));
        watches.filter(|watch| Some(*watch) != except).count()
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

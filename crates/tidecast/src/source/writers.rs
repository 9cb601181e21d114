//! Whether a file is still being written, as by a copy or an upload that has paused.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// How long a writer has to finish.
const PATIENCE: Duration = Duration::from_secs(3);
/// Where writers can't be seen, a file counts as finished once it has not changed for this long.
const LONGEST_PAUSE: Duration = Duration::from_mins(15);
/// From `<fcntl.h>`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;
/// The file systems whose every writer this kernel sees, by the numbers that `statfs` gives. Others, such
/// as FUSE, 9p or NFS, may grant a lease while a program writes the file by another path or machine.
const LOCAL: [u32; 12] = [
    0xef53,      // ext2, ext3 and ext4
    0x5846_5342, // XFS
    0x9123_683e, // Btrfs
    0x2fc1_2fc1, // ZFS
    0xf2f5_2010, // F2FS
    0xca45_1a4e, // bcachefs
    0x0102_1994, // tmpfs
    0x8584_58f6, // ramfs
    0x794c_7630, // overlayfs
    0x4d44,      // FAT
    0x2011_bab0, // exFAT
    0x7366_746e, // NTFS
];

/// Why `file` may not be finished.
pub fn doubt(file: &File) -> io::Result<Option<String>> {
    let began = Instant::now();
    while has_writer(file) == Some(true) {
        if began.elapsed() > PATIENCE {
            return Ok(Some("a program has it open for writing".into()));
        }
        sleep(Duration::from_millis(50));
    }
    let age = file.metadata()?.modified()?.elapsed().unwrap_or_default();
    Ok((has_writer(file).is_none() && age < LONGEST_PAUSE).then(|| {
        format!(
            "it changed in the last {} minutes, and only its owner, on a local disk, can see \
             whether a program is still writing it",
            LONGEST_PAUSE.as_secs() / 60
        )
    }))
}

/// A read lease is refused while there is a writer. Linux gives leases only to the file's owner and
/// root, so others get no answer. Nor does anyone on a file system that is not [`LOCAL`].
#[allow(unsafe_code, reason = "no library that we use wraps leases")]
fn has_writer(file: &File) -> Option<bool> {
    rustix::fs::fstatfs(file).ok().filter(|disk| LOCAL.contains(&(disk.f_type as u32)))?;
    // SAFETY: the descriptor is open, and each of these commands takes one integer.
    let control = |command, argument: libc::c_int| unsafe {
        libc::fcntl(file.as_raw_fd(), command, argument)
    };
    // A writer that comes during the lease raises a signal, and this one is ignored by default.
    if control(F_SETSIG, libc::SIGURG) != 0 || control(libc::F_SETLEASE, libc::F_RDLCK) != 0 {
        return (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true);
    }
    control(libc::F_SETLEASE, libc::F_UNLCK);
    Some(false)
}

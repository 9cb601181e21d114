//! Whether a file is still being written, as by a copy or an upload that has paused.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

/// How long a writer has to finish.
const PATIENCE: Duration = Duration::from_secs(3);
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
/// Those that nothing can write: ISO 9660, SquashFS and EROFS.
const READ_ONLY: [u32; 3] = [0x9660, 0x7371_7368, 0xe0f5_e1e2];

/// Fails unless the kernel says that no program is writing `file`. Its age shows nothing, as an
/// upload can pause for any time, and can set the file's times.
pub fn check_file(file: &File) -> Result<()> {
    let began = Instant::now();
    loop {
        match has_writer(file) {
            Some(false) => return Ok(()),
            Some(true) if began.elapsed() < PATIENCE => sleep(Duration::from_millis(50)),
            Some(true) => bail!(
                "a program has it open for writing, so it may not be whole. Wait for that to end, \
                 or give --expect-hash, or --unchecked to take that risk"
            ),
            None => bail!(
                "it may not be whole, since only its owner, on a local disk, can see whether a \
                 program is still writing it. Give --expect-hash with the original's hash, or \
                 --unchecked if you know that it is finished"
            ),
        }
    }
}

/// The same for a folder's files.
pub fn check_files(mut paths: impl Iterator<Item = PathBuf>) -> Result<()> {
    paths.try_for_each(|path| {
        let check = || check_file(&File::open(&path)?);
        check().with_context(|| format!("it holds {path:?}"))
    })
}

/// A read lease is refused while there is a writer. Linux gives leases only to the file's owner and
/// root, so others get no answer. Nor does anyone on a file system that is not [`LOCAL`].
#[allow(unsafe_code, reason = "no library that we use wraps leases")]
fn has_writer(file: &File) -> Option<bool> {
    let kind = rustix::fs::fstatfs(file).ok()?.f_type as u32;
    if !LOCAL.contains(&kind) {
        return READ_ONLY.contains(&kind).then_some(false);
    }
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

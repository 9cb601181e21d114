//! Whether a file is still being written, as by a copy or an upload that has paused.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// How long a writer has to finish.
const PATIENCE: Duration = Duration::from_secs(3);
/// From `<fcntl.h>`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Whether some program keeps `file` open for writing. Linux tells only the file's owner and root,
/// and only of programs on this machine.
pub fn is_being_written(file: &File) -> bool {
    let began = Instant::now();
    while has_writer(file) {
        if began.elapsed() > PATIENCE {
            return true;
        }
        sleep(Duration::from_millis(50));
    }
    false
}

/// A read lease is refused while there is a writer.
#[allow(unsafe_code, reason = "no library that we use wraps leases")]
fn has_writer(file: &File) -> bool {
    // SAFETY: the descriptor is open, and each of these commands takes one integer.
    let control = |command, argument: libc::c_int| unsafe {
        libc::fcntl(file.as_raw_fd(), command, argument)
    };
    // A writer that comes during the lease raises a signal, and this one is ignored by default.
    if control(F_SETSIG, libc::SIGURG) != 0 {
        return false;
    }
    if control(libc::F_SETLEASE, libc::F_RDLCK) != 0 {
        // A network file system refuses leases for reasons of its own.
        return io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock && is_local(file);
    }
    control(libc::F_SETLEASE, libc::F_UNLCK);
    false
}

fn is_local(file: &File) -> bool {
    const NFS_SMB_AND_CIFS: [u32; 3] = [0x6969, 0xfe53_4d42, 0xff53_4d42];
    rustix::fs::fstatfs(file).is_ok_and(|disk| !NFS_SMB_AND_CIFS.contains(&(disk.f_type as u32)))
}

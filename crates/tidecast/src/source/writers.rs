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
            "it changed in the last {} minutes, and only its owner, on its own machine, can see \
             whether a program is still writing it",
            LONGEST_PAUSE.as_secs() / 60
        )
    }))
}

/// A read lease is refused while there is a writer. Linux gives leases only to the file's owner and
/// root, so others get no answer.
#[allow(unsafe_code, reason = "no library that we use wraps leases")]
fn has_writer(file: &File) -> Option<bool> {
    // SAFETY: the descriptor is open, and each of these commands takes one integer.
    let control = |command, argument: libc::c_int| unsafe {
        libc::fcntl(file.as_raw_fd(), command, argument)
    };
    // A writer that comes during the lease raises a signal, and this one is ignored by default.
    if control(F_SETSIG, libc::SIGURG) != 0 || control(libc::F_SETLEASE, libc::F_RDLCK) != 0 {
        // A network file system refuses leases for reasons of its own.
        let is_taken = io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock;
        return (is_taken && is_local(file)).then_some(true);
    }
    control(libc::F_SETLEASE, libc::F_UNLCK);
    Some(false)
}

fn is_local(file: &File) -> bool {
    const NFS_SMB_AND_CIFS: [u32; 3] = [0x6969, 0xfe53_4d42, 0xff53_4d42];
    rustix::fs::fstatfs(file).is_ok_and(|disk| !NFS_SMB_AND_CIFS.contains(&(disk.f_type as u32)))
}

//! Keeps two edges or relays from using one `data_dir`.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// An edge that was killed keeps its files and ports until the kernel has torn it down.
const PREDECESSOR_WAIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);

/// Holds the folder until the result is dropped. Call it before opening anything else: Linux
/// releases a dead process's files last to first, so the next holder finds the ports free too.
pub fn lock(data_dir: &Path, user: &str) -> io::Result<File> {
    fs::create_dir_all(data_dir)?;
    let (folder, started) = (File::open(data_dir)?, Instant::now());
    // Where a file system can't lock a folder, the log's own lock still keeps a second edge out.
    while let Err(TryLockError::WouldBlock) = folder.try_lock() {
        if started.elapsed() > PREDECESSOR_WAIT {
            return Err(io::Error::other(format!("another {user} is running on it")));
        }
        sleep(POLL);
    }
    Ok(folder)
}

//! Keeps two edges, relays or fleets from using one `data_dir`.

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

/// Marks the folder as that of the fleet with this `authority`, unless another's log and keys are in it.
///
/// The mark is a file's name, which needs no room and can't rot with its contents.
pub fn claim(data_dir: &Path, authority: &str) -> io::Result<()> {
    const PREFIX: &str = "authority-";
    for file in fs::read_dir(data_dir)? {
        let name = file?.file_name();
        if name.to_string_lossy().strip_prefix(PREFIX).is_some_and(|found| found != authority) {
            return Err(io::Error::other(
                "it belongs to a fleet with another authority. Empty it, or install that fleet's folder",
            ));
        }
    }
    // The log reports a disk that can't be written.
    File::create_new(data_dir.join(format!("{PREFIX}{authority}"))).ok();
    Ok(())
}

//! Telling a log file that this edge wrote from one that was restored from a backup.
//!
//! A backup's content can't show its age, so the evidence is kept where a restore does not put it back.
//!
//! - The log records the identity of its own file. A restore that makes a new file changes that.
//! - The log counts its writes, and so does the *name* of a file beside it. A restore that overwrites
//!   files in place leaves the newer name there.
//!
//! A snapshot that is rolled back below the file system keeps both, and is not noticed here.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

/// The folder in `data_dir` whose one file is named after the count of writes.
pub const COUNTER_FOLDER: &str = "fleet-log.writes";

/// Where an edge's log came from. It is `Own` from when the edge has caught up with the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Own,
    Empty,
    Restored,
}

/// What the log records of its own file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub origin: Origin,
    inode: u64,
    /// Nanoseconds since 1970, where the file system keeps them. Inodes alone are soon used again.
    created: Option<u64>,
    writes: u64,
}

/// The stamp of an open log, and the file that counts its writes.
pub struct Stamper {
    pub stamp: Stamp,
    counter_folder: PathBuf,
    /// The count in the file's name. It never leads the log's, so a crash is not taken for a restore.
    shown: u64,
}

impl Stamper {
    /// Judges a log by the stamp that it holds. One from before there were stamps is taken as it is.
    pub fn open(log: &Path, stored: Option<Stamp>, is_new: bool) -> io::Result<Self> {
        let (metadata, counter_folder) = (log.metadata()?, log.with_file_name(COUNTER_FOLDER));
        let created = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let (inode, created) = (metadata.ino(), created.map(|since| since.as_nanos() as u64));
        fs::create_dir_all(&counter_folder)?;
        let names = fs::read_dir(&counter_folder)?.flatten().map(|entry| entry.file_name());
        let mut counts: Vec<u64> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
        counts.sort_unstable();
        let shown = counts.pop().unwrap_or(0);
        for older in counts {
            fs::remove_file(counter_folder.join(older.to_string()))?;
        }
        let origin = match stored {
            _ if is_new => Origin::Empty,
            None if shown == 0 => Origin::Own,
            Some(old) if (old.inode, old.created) == (inode, created) && old.writes >= shown => {
                old.origin
            }
            _ => Origin::Restored,
        };
        let writes = stored.map_or(0, |old| old.writes).max(shown);
        Ok(Self { stamp: Stamp { origin, inode, created, writes }, counter_folder, shown })
    }

    /// The stamp for the next write.
    pub fn next(&mut self) -> Stamp {
        self.stamp.writes += 1;
        self.stamp
    }

    /// Shows the count, once the write that has it is synced. A failure only delays that.
    pub fn synced(&mut self) {
        let [from, to] = [self.shown, self.stamp.writes]
            .map(|count| self.counter_folder.join(count.to_string()));
        if fs::rename(from, &to).or_else(|_| File::create(to).map(drop)).is_ok() {
            self.shown = self.stamp.writes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_noticed_whether_it_replaces_the_file_or_overwrites_it() {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        let origin = |stamp| Stamper::open(&log, Some(stamp), false).unwrap().stamp.origin;
        fs::write(&log, "").unwrap();
        let mut stamper = Stamper::open(&log, None, false).unwrap();
        let backed_up = stamper.next();
        stamper.synced();
        assert_eq!(origin(backed_up), Origin::Own);
        let latest = stamper.next();
        assert_eq!(origin(latest), Origin::Own, "a crash before the count was shown");
        stamper.synced();
        assert_eq!(origin(backed_up), Origin::Restored);

        let found = Stamper::open(&log, Some(backed_up), false).unwrap().stamp;
        assert_eq!(origin(found), Origin::Restored, "a restart before it has caught up");

        fs::write(folder.path().join("copy"), "").unwrap();
        fs::rename(folder.path().join("copy"), &log).unwrap();
        assert_eq!(origin(latest), Origin::Restored);
    }
}

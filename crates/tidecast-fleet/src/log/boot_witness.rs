//! A file in memory that tells how far this edge has written its log since the machine started.
//!
//! No restore of a disk brings it back, and a restart of the edge leaves it alone.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidecast_trust::{EdgeConfig, read_text, write_private};
use xxhash_rust::xxh3::xxh3_128;

const FOLDER: &str = "/dev/shm";
/// What `statfs` calls a tmpfs.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Names one state of a log's file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    /// Drawn anew whenever the file may have been rolled back, so that no count is used twice in a series.
    /// It is kept in private files only, so another user of the machine can't forge a witness.
    pub series: u64,
    pub writes: u64,
}

impl Stamp {
    /// Whether a file with this stamp has everything that it had under the `earlier` one.
    pub fn includes(self, earlier: Self) -> bool {
        self.series == earlier.series && self.writes >= earlier.writes
    }
}

/// What the witness says of the log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Testimony {
    /// The edge vouched for its log, and synced it up to here. It may also have known when the machine
    /// started, since 1970.
    Synced(Stamp, Option<Duration>),
    /// The edge has run, and did not vouch for its log.
    Doubted,
}

pub struct BootWitness {
    pub path: PathBuf,
}

impl BootWitness {
    pub fn of(config: &EdgeConfig) -> Self {
        let user = rustix::process::geteuid().as_raw();
        let edge = format!("{user} {} {} ", config.authority_fingerprint(), config.id);
        let name = xxh3_128(&[edge.as_bytes(), config.data_dir.as_os_str().as_bytes()].concat());
        Self { path: Path::new(FOLDER).join(format!("tidecast-edge-{name:032x}")) }
    }

    /// Nothing, if the edge has not run since the machine started, or the file is not in memory.
    pub fn read(&self) -> Option<Testimony> {
        let is_in_memory = rustix::fs::statfs(&self.path).ok()?.f_type == TMPFS_MAGIC;
        let text = (is_in_memory && self.path.is_file()).then(|| read_text(&self.path).ok())??;
        let mut numbers = text.split_whitespace().map_while(|word| word.parse().ok());
        Some(match (numbers.next(), numbers.next(), numbers.next()) {
            (Some(series), Some(writes), booted) => {
                Testimony::Synced(Stamp { series, writes }, booted.map(Duration::from_micros))
            }
            _ => Testimony::Doubted,
        })
    }

    /// If that fails the file is removed, since an old one would vouch for an old log.
    pub fn write(&self, testimony: Testimony) -> io::Result<()> {
        let text = match testimony {
            Testimony::Synced(Stamp { series, writes }, booted) => {
                let booted = booted.map(|time| format!(" {}", time.as_micros()));
                format!("{series} {writes}{}\n", booted.unwrap_or_default())
            }
            Testimony::Doubted => "doubted\n".into(),
        };
        write_private(&self.path, &text).map_err(|error| {
            fs::remove_file(&self.path).ok();
            io::Error::other(error)
        })
    }
}

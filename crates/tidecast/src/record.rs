//! The operator's record of changes, which outlasts the fleet's disks.
//!
//! Each change is a file in the folder `changes`, named after its time and a random mark. The mark also
//! goes in the fleet's log, after the change. So a log that lacks a mark has been restored or founded
//! again since then, and one that has it has the change too.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidecast_edge::admin::Client;
use tidecast_trust::{read_text, write_private};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::token::Fingerprint;

const FOLDER: &str = "changes";

/// A change that the fleet has confirmed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Revoked(Vec<ConsoleId>),
    Unrevoked(Vec<ConsoleId>),
    /// A title that was published or rescheduled, as it then was.
    Listed {
        name: Name,
        object: String,
        release_at: Option<u64>,
    },
    Withdrawn(Name),
    TokenKeysAdded(Vec<Fingerprint>),
    TokenKeyRemoved(Fingerprint),
    NetworkSet,
}

pub struct Record {
    folder: PathBuf,
}

/// A recorded change, unread.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    path: PathBuf,
    pub mark: u64,
}

impl Record {
    pub fn of(fleet: &Path) -> Self {
        Self { folder: fleet.join(FOLDER) }
    }

    /// The change stands even if this fails, as it does in a read-only folder, so a failure is a warning.
    pub fn add(&self, client: &Client, change: Change) {
        let add = || -> Result<()> {
            let mark = rand::random();
            // The mark goes first, or another command could take the change for a lost one.
            client.mark(&[mark])?;
            fs::create_dir_all(&self.folder)?;
            let time = Timestamp::now().strftime("%Y%m%dT%H%M%S%.6fZ");
            let path = self.folder.join(format!("{time}-{mark:016x}.json"));
            Ok(write_private(&path, &(serde_json::to_string(&change)? + "\n"))?)
        };
        if let Err(error) = add() {
            eprintln!(
                "Warning: the change is made, but `tidecast restore` won't know of it, as it can't be \
                 recorded in {}: {error:#}",
                self.folder.display()
            );
        }
    }

    /// The changes that the fleet's log lacks, oldest first.
    pub fn lost(&self, client: &Client) -> Result<Vec<Entry>> {
        let unreadable = || format!("can't read {}", self.folder.display());
        let mut entries = self.entries().with_context(unreadable)?;
        let marks = Vec::from_iter(entries.iter().map(|entry| entry.mark));
        let lacking = BTreeSet::from_iter(client.unmarked(&marks)?);
        entries.retain(|entry| lacking.contains(&entry.mark));
        entries.sort();
        Ok(entries)
    }

    fn entries(&self) -> io::Result<Vec<Entry>> {
        let files = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files?.collect::<io::Result<Vec<_>>>()?,
        };
        let entry = |file: fs::DirEntry| {
            let name = file.file_name();
            let (_, mark) = name.to_str()?.strip_suffix(".json")?.rsplit_once('-')?;
            Some(Entry { path: file.path(), mark: u64::from_str_radix(mark, 16).ok()? })
        };
        Ok(files.into_iter().filter_map(entry).collect())
    }
}

impl Entry {
    pub fn read(&self) -> Result<Change> {
        serde_json::from_str(&read_text(&self.path)?)
            .with_context(|| format!("{} is not a recorded change", self.path.display()))
    }
}

//! The operator's record of changes, which outlasts the fleet's disks.
//!
//! Each change is a file in the folder `changes`, named after its time and a random mark. The mark also
//! goes in the fleet's log, after the change. So a log that lacks a mark has been restored or founded
//! again since then, and one that has it has the change too.
//!
//! A change that keeps something from consoles is also written down before it is made, as an intent. An
//! intent that is left behind is from a command that was interrupted, and may have taken effect.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidecast_edge::admin::{self, Client};
use tidecast_trust::{read_text, write_private};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::token::Fingerprint;

const FOLDER: &str = "changes";
const CONFIRMED: &str = "json";
const INTENT: &str = "intent";

/// A change to the fleet.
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
    /// Both admins' folders have this, so that each can tell a new fleet before it has changed anything.
    AdminAdded(String),
}

pub struct Record {
    folder: PathBuf,
}

/// A recorded change, unread.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    path: PathBuf,
    pub mark: u64,
    pub is_intent: bool,
}

/// The file of a running command's intent, if it could be written. It is locked until the command ends.
#[derive(Default)]
pub struct Intent(Option<(PathBuf, File)>);

impl Record {
    pub fn of(fleet: &Path) -> Self {
        Self { folder: fleet.join(FOLDER) }
    }

    /// Makes a change that keeps something from consoles, and records it.
    pub fn make<T>(
        &self,
        client: &Client,
        change: Change,
        call: impl FnOnce() -> Result<T, admin::Error>,
    ) -> Result<T, admin::Error> {
        let (intent, outcome) = (self.intend(&change), call());
        self.conclude(client, intent, outcome.as_ref().map(|_| change));
        outcome
    }

    /// Records the change that an intent has led to. The intent stays if it is not known whether the
    /// change was made, or if it can't be recorded.
    pub fn conclude(&self, client: &Client, intent: Intent, made: Result<Change, &admin::Error>) {
        let is_settled = match made {
            Ok(change) => self.add_with(&[], client, change),
            Err(error) => !matches!(error, admin::Error::NoQuorum { .. }),
        };
        if let Some((path, _)) = intent.0.as_ref().filter(|_| is_settled) {
            fs::remove_file(path).ok();
        }
    }

    /// If the file can't be written, [`Self::add`] will say so.
    pub fn intend(&self, change: &Change) -> Intent {
        let path = self.write(change, rand::random(), INTENT).ok();
        Intent(path.and_then(|path| {
            let file = File::open(&path).ok()?;
            file.try_lock().ok();
            Some((path, file))
        }))
    }

    /// Records a change that the fleet has confirmed.
    pub fn add(&self, client: &Client, change: Change) {
        self.add_with(&[], client, change);
    }

    /// The same, in other records too. The change stands even if this fails, as it does in a read-only
    /// folder, so a failure is a warning. Returns whether it is recorded.
    pub fn add_with(&self, others: &[Self], client: &Client, change: Change) -> bool {
        let add = || -> Result<()> {
            let mark = rand::random();
            // The mark goes first, or another command could take the change for a lost one.
            client.mark(&[mark])?;
            let mut records = [self].into_iter().chain(others);
            records.try_for_each(|record| record.write(&change, mark, CONFIRMED).map(drop))
        };
        let added = add();
        match &added {
            Ok(()) => self.warn_if_lost(client),
            Err(error) => eprintln!(
                "Warning: the change is made, but it can't be recorded in {}: {error:#}",
                self.folder.display()
            ),
        }
        added.is_ok()
    }

    /// The changes that the fleet's log lacks, oldest first. If there are any, this holds the fleet.
    pub fn hold_if_lost(&self, client: &Client) -> Result<Vec<Entry>> {
        let marks = |entries: &[Entry]| Vec::from_iter(entries.iter().map(|entry| entry.mark));
        let mut entries = self.entries()?;
        entries.retain(|entry| !entry.is_intent);
        let lacking = BTreeSet::from_iter(client.unmarked(&marks(&entries))?);
        entries.retain(|entry| lacking.contains(&entry.mark));
        client.hold_unless_marked(&marks(&entries))?;
        Ok(entries)
    }

    /// The same, for a command whose own work is done.
    pub fn warn_if_lost(&self, client: &Client) {
        match self.hold_if_lost(client) {
            Ok(lost) if lost.is_empty() => {}
            Ok(_) => eprintln!(
                "Warning: the fleet has lost changes that this folder records, so it serves no console \
                 until `tidecast restore`"
            ),
            Err(error) => eprintln!("Warning: can't look for lost changes: {error:#}"),
        }
    }

    /// Every entry, oldest first, but for the intents of commands that are still running.
    pub fn entries(&self) -> Result<Vec<Entry>> {
        let files = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let files = files.with_context(|| format!("can't read {}", self.folder.display()))?;
        let is_abandoned = |path| File::open(path).is_ok_and(|file| file.try_lock_shared().is_ok());
        let entry = |file: fs::DirEntry| {
            let name = file.file_name();
            let (mark, kind) = name.to_str()?.rsplit_once('-')?.1.split_once('.')?;
            let (mark, is_intent) = (u64::from_str_radix(mark, 16).ok()?, kind == INTENT);
            (kind == CONFIRMED || is_intent && is_abandoned(file.path())).then(|| Entry {
                path: file.path(),
                mark,
                is_intent,
            })
        };
        let mut entries = Vec::from_iter(files.into_iter().filter_map(entry));
        entries.sort();
        Ok(entries)
    }

    fn write(&self, change: &Change, mark: u64, kind: &str) -> Result<PathBuf> {
        fs::create_dir_all(&self.folder)?;
        let time = Timestamp::now().strftime("%Y%m%dT%H%M%S%.6fZ");
        let path = self.folder.join(format!("{time}-{mark:016x}.{kind}"));
        write_private(&path, &(serde_json::to_string(change)? + "\n"))?;
        Ok(path)
    }
}

impl Entry {
    pub fn read(&self) -> Result<Change> {
        serde_json::from_str(&read_text(&self.path)?)
            .with_context(|| format!("{} is not a recorded change", self.path.display()))
    }

    /// If this fails, the entry is only dealt with once more.
    pub fn discard(&self) {
        fs::remove_file(&self.path).ok();
    }
}

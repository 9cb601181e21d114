//! The start of a download, kept on disk so that a later attempt can go on from it.
//!
//! Nothing is synced. A checkpoint has a checksum of the bytes before it, and a copy that does not
//! match is dropped, so a power cut costs a download and never a wrong title.

use std::fs::{self, File};
use std::hash::Hasher;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{CHUNK, cant_write};

/// The most that is fetched again after the command is killed.
const CHECKPOINT_EVERY: u64 = 4 << 20;

/// What the server said of the bytes. Those of another version are never joined to them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// The URL that gave them, without its query.
    #[serde(default)]
    pub resource: String,
    /// A strong validator (RFC 9110, section 8.8.1): an entity tag, or else a date.
    pub validator: Option<String>,
    pub length: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    version: Version,
    held: u64,
    checksum: u64,
}

pub struct Spool {
    path: PathBuf,
    file: File,
    version: Version,
    held: u64,
    checksum: XxHash3_64,
    checkpoint_at: u64,
}

impl Spool {
    /// Opens the copy that `key` names, with whatever an earlier attempt left in it.
    pub fn open(folder: &Path, key: &str) -> Result<Self> {
        let path = folder.join(key).with_extension("partial");
        let file = open_private(&path).with_context(|| cant_write(folder))?;
        file.try_lock().ok().context("another command is fetching it")?;
        let (version, held, checksum, checkpoint_at) = Default::default();
        let mut spool = Self { path, file, version, held, checksum, checkpoint_at };
        if spool.take_up().is_none() {
            spool.start(Version::default())?;
        }
        Ok(spool)
    }

    pub fn path(&self) -> PathBuf {
        self.path.clone()
    }

    pub fn version(&self) -> &Version {
        &self.version
    }

    /// Notes a length that the server has only now given.
    pub fn set_length(&mut self, length: Option<u64>) {
        self.version.length = length;
    }

    pub fn held(&self) -> u64 {
        self.held
    }

    pub fn is_whole(&self) -> bool {
        self.version.length == Some(self.held)
    }

    pub fn checksum(&self) -> u64 {
        self.checksum.finish()
    }

    /// Up to `most` of the bytes that it holds from `offset`.
    pub fn read(&self, offset: u64, most: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; most.min(self.held - offset) as usize];
        self.file.read_exact_at(&mut bytes, offset).context("can't read the copy in the spool")?;
        Ok(bytes)
    }

    /// Drops what it holds, to take `version` from its first byte.
    pub fn start(&mut self, version: Version) -> Result<()> {
        (self.version, self.held, self.checksum) = (version, 0, XxHash3_64::new());
        self.file.set_len(0).and_then(|()| self.checkpoint()).with_context(|| self.cant_write())
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, self.held).with_context(|| self.cant_write())?;
        self.checksum.write(bytes);
        self.held += bytes.len() as u64;
        if self.held >= self.checkpoint_at + CHECKPOINT_EVERY {
            self.checkpoint().with_context(|| self.cant_write())?;
        }
        Ok(())
    }

    /// Deletes the copy.
    pub fn remove(mut self) {
        self.held = 0;
    }

    fn take_up(&mut self) -> Option<()> {
        let saved = fs::read(self.checkpoint_path()).ok()?;
        let Checkpoint { version, held, checksum } = serde_json::from_slice(&saved).ok()?;
        self.file.set_len(held).ok()?;
        let mut buffer = vec![0; CHUNK];
        while let read @ 1.. = self.file.read(&mut buffer).ok()? {
            self.checksum.write(&buffer[..read]);
        }
        (self.version, self.held, self.checkpoint_at) = (version, held, held);
        (self.checksum.finish() == checksum).then_some(())
    }

    fn checkpoint(&mut self) -> io::Result<()> {
        self.checkpoint_at = self.held;
        let (version, held, checksum) = (self.version.clone(), self.held, self.checksum.finish());
        let text = serde_json::to_string(&Checkpoint { version, held, checksum })?;
        // Overwritten in place, since some file systems flush a file that is truncated and rewritten.
        let file = open_private(&self.checkpoint_path())?;
        file.write_all_at(format!("{text:4096}").as_bytes(), 0)
    }

    fn checkpoint_path(&self) -> PathBuf {
        self.path.with_extension("resume")
    }

    fn cant_write(&self) -> String {
        cant_write(self.path.parent().unwrap_or(&self.path))
    }
}

/// Its name can be guessed, so in a shared folder another user may have made it first.
fn open_private(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.create(true).open(path)?;
    // Some file systems show every file as one user's.
    let own = tempfile::tempfile_in(path.parent().unwrap_or(path))?;
    match file.metadata()?.uid() == own.metadata()?.uid() {
        true => Ok(file),
        false => Err(io::Error::other(format!("{} is another user's", path.display()))),
    }
}

impl Drop for Spool {
    /// A failure costs only a longer download next time.
    fn drop(&mut self) {
        _ = match self.held {
            0 => fs::remove_file(&self.path).and(fs::remove_file(self.checkpoint_path())),
            _ => self.checkpoint(),
        };
    }
}

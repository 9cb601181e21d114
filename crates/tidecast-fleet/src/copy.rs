//! A copy of the history on a local disk, as each edge and the fleet's own folder keep one.
//!
//! The file `history` has each sealed entry after its length, in four bytes. It ends at the first entry that does not
//! open, so a torn or damaged file counts as an old one. The file `history-notes` is replaced as a whole.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use tidecast_trust::ArchiveKey;

use crate::error::Error;
use crate::history::chain::Chain;
use crate::history::edit::Edit;
use crate::history::entry::{ArchiveId, Stamp};

/// The name of the file that holds the entries.
pub const COPY_FILE: &str = "history";
const NOTES_FILE: &str = "history-notes";
/// Room that an edge keeps for entries, so that bans can be synced after titles have filled its disk.
const SPARE_ROOM: u64 = 4 << 20;

/// An open copy. Another process that opens it waits until this is dropped.
pub struct LocalCopy {
    folder: PathBuf,
    file: File,
}

/// What a copy's two files hold.
#[derive(Clone, Debug, Default)]
pub struct CopyBytes {
    /// The entries.
    pub history: Bytes,
    /// The notes.
    pub notes: Bytes,
}

/// A change to a copy's files. The notes are synced first.
#[derive(Clone, Debug)]
pub struct CopyWrite {
    /// What replaces the notes, if anything.
    pub notes: Option<Bytes>,
    /// Where the history is cut off.
    pub offset: u64,
    /// What is then added to it.
    pub entries: Vec<u8>,
}

/// What an edge must remember beside its chain.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notes {
    /// The latest archive that it has heard of.
    pub archive: ArchiveId,
    /// Restrictions from entries that lost their slots, until the chain has them again.
    pub orphans: Vec<(Stamp, Edit)>,
    /// Whether the copy has been level with a leader or an archive since it was last empty or damaged.
    #[serde(default)]
    pub vouches: bool,
}

impl CopyBytes {
    /// The chain, the notes, and whether the history is empty or damaged.
    pub(crate) fn parse(self, key: &ArchiveKey) -> (Chain, Notes, bool) {
        self.parse_while(key, |_| true)
    }

    /// Fails, before it has taken the memory for them, if the entries revoke over `most` consoles.
    pub(crate) fn check_room(self, key: &ArchiveKey, most: usize) -> Result<(), Error> {
        let fits = |chain: &Chain| chain.state().catalogue.revoked.len() <= most;
        if fits(&self.parse_while(key, fits).0) { Ok(()) } else { Err(Error::NoRoom(most)) }
    }

    fn parse_while(
        mut self,
        key: &ArchiveKey,
        goes_on: impl Fn(&Chain) -> bool,
    ) -> (Chain, Notes, bool) {
        let (mut chain, mut is_damaged) = (Chain::new(key), false);
        while goes_on(&chain)
            && let Ok(length) = self.history.try_get_u32()
            && length as usize <= self.history.len()
        {
            let sealed = self.history.split_to(length as usize);
            if let Err(error) = chain.push(sealed) {
                tracing::warn!(%error, "the local copy of the history ends early");
                is_damaged = true;
                break;
            }
        }
        let notes = chain.seal().open(NOTES_FILE, &self.notes).unwrap_or_default();
        let has_lost_entries = is_damaged || chain.head().slot == 0;
        (chain, notes, has_lost_entries)
    }
}

impl CopyWrite {
    /// Makes a file that has the first `kept` entries of a chain hold all of it.
    pub(crate) fn of(chain: &Chain, kept: u64) -> Self {
        let offset = chain.after(0).take(kept as usize).map(|it| 4 + it.len() as u64).sum();
        let mut entries = Vec::new();
        for sealed in chain.after(kept) {
            entries.put_u32(sealed.len() as u32);
            entries.put(sealed);
        }
        Self { notes: None, offset, entries }
    }
}

impl Notes {
    pub fn sealed(&self, chain: &Chain, nonce: [u8; 12]) -> Bytes {
        chain.seal().close(NOTES_FILE, self, nonce)
    }
}

impl LocalCopy {
    /// Opens the copy in a folder, or begins an empty one.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let opened = || {
            fs::create_dir_all(folder)?;
            let mut options = File::options();
            let file = options.write(true).create(true).mode(0o600).open(folder.join(COPY_FILE))?;
            file.lock()?;
            // The last process may have died between a write and its sync.
            file.sync_data()?;
            File::open(folder)?.sync_all()?;
            Ok(Self { folder: folder.to_owned(), file })
        };
        opened().map_err(|cause| disk_error(folder, &cause))
    }

    /// The chain in a folder, which may be read-only.
    pub fn chain_in(folder: &Path, key: &ArchiveKey) -> Result<Chain, Error> {
        match File::open(folder.join(COPY_FILE)).and_then(|it| it.lock_shared().map(|()| it)) {
            Ok(file) => Self { folder: folder.to_owned(), file }.chain(key),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Chain::new(key)),
            Err(cause) => Err(disk_error(folder, &cause)),
        }
    }

    /// The chain that it holds.
    pub fn chain(&self, key: &ArchiveKey) -> Result<Chain, Error> {
        Ok(self.read()?.parse(key).0)
    }

    /// Syncs the entries of a chain that follow the first `kept`, which the copy must have already.
    pub fn save(&mut self, chain: &Chain, kept: u64) -> Result<(), Error> {
        self.write(&CopyWrite::of(chain, kept))
    }

    pub(crate) fn read(&self) -> Result<CopyBytes, Error> {
        let read = |name| match fs::read(self.folder.join(name)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Bytes::new()),
            other => other.map(Bytes::from).map_err(|cause| disk_error(&self.folder, &cause)),
        };
        Ok(CopyBytes { history: read(COPY_FILE)?, notes: read(NOTES_FILE)? })
    }

    pub(crate) fn write(&mut self, write: &CopyWrite) -> Result<(), Error> {
        let written = || {
            if let Some(notes) = &write.notes {
                let mut file = tempfile::NamedTempFile::new_in(&self.folder)?;
                file.write_all(notes)?;
                file.as_file().sync_all()?;
                file.persist(self.folder.join(NOTES_FILE))?;
                File::open(&self.folder)?.sync_all()?;
            }
            // Cutting a file also frees the room that was kept for it.
            if self.file.metadata()?.len() > write.offset {
                self.file.set_len(write.offset)?;
            }
            self.file.write_all_at(&write.entries, write.offset)?;
            self.file.sync_data()
        };
        written().map_err(|cause| disk_error(&self.folder, &cause))
    }

    /// Keeps room for later entries, as far as the disk allows.
    pub(crate) fn keep_room(&self) {
        if let Ok(metadata) = self.file.metadata() {
            fallocate(&self.file, FallocateFlags::KEEP_SIZE, metadata.len(), SPARE_ROOM).ok();
        }
    }
}

fn disk_error(folder: &Path, cause: &io::Error) -> Error {
    Error::Disk { path: folder.join(COPY_FILE), cause: cause.to_string() }
}

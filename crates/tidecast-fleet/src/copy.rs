//! A copy of the history on a local disk, as each edge and the fleet's own folder keep one.
//!
//! The file `history` has each sealed entry after its length, in four bytes. Its chain ends at the first entry that
//! does not open. A damaged length looks like a write that was cut short, so `history-length` says how many bytes were
//! synced at least. The file `history-notes` is replaced as a whole, and so is `history-checkpoint`, which is only a cache.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatvfs};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tidecast_trust::ArchiveKey;

use crate::archive::Relocation;
use crate::error::Error;
use crate::history::chain::{Chain, Checkpointed, page};
use crate::history::checkpoint::{COVER_BYTES, Checkpoint};
use crate::history::edit::Edit;
use crate::history::entry::{ArchiveId, Place, Stamp};
use crate::history::memory::MemoryLimit;
use crate::history::seal::Flaw;
use crate::number_file;

/// The name of the file that holds the entries.
pub const COPY_FILE: &str = "history";
const NOTES_FILE: &str = "history-notes";
const NEXT_NOTES_FILE: &str = "history-notes.next";
const CHECKPOINT_FILE: &str = "history-checkpoint";
const NEXT_CHECKPOINT_FILE: &str = "history-checkpoint.next";
const LENGTH_FILE: &str = "history-length";
/// Room that an edge keeps for entries, so that bans can be synced after titles have filled its disk.
const SPARE_ROOM: u64 = 4 << 20;
/// The same for its next notes.
const NOTES_ROOM: u64 = 64 << 10;
/// What a checkpoint must leave of a disk, so that it never takes the room for which an edit is refused.
const CHECKPOINT_LEAVES: u64 = 64 << 20;

/// An open copy. Another process that opens it waits until this is dropped.
pub struct LocalCopy {
    folder: PathBuf,
    file: File,
}

/// What a copy's files hold.
#[derive(Clone, Debug, Default)]
pub struct CopyBytes {
    /// The entries.
    pub history: Bytes,
    /// The notes.
    pub notes: Bytes,
    /// A sealed checkpoint, which need not be of these entries.
    pub checkpoint: Bytes,
    /// How many bytes of entries were synced at least, if that is known.
    pub synced: Option<u64>,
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
    /// Where it was last told to look. The marks there lead to any later archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relocation: Option<Relocation>,
    /// Restrictions and publishes from entries that lost their slots, until the chain has them again.
    pub orphans: Vec<(Stamp, Edit)>,
    /// The indexes that those entries kept, by their orphans' IDs.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub indexes: BTreeMap<u64, Bytes>,
    /// Whether the copy has been level with a leader or an archive since it was last empty or damaged.
    #[serde(default)]
    pub vouches: bool,
}

impl CopyBytes {
    /// The chain, the notes, and whether the history is empty or damaged.
    ///
    /// It fails if the copy is sound, and outgrows an edge's memory or is from a later build. To go on from the entries
    /// before that would overwrite the rest.
    pub(crate) fn parse(
        mut self,
        key: &ArchiveKey,
        memory: Option<MemoryLimit>,
    ) -> Result<(Chain, Notes, bool), Flaw> {
        let expected = self.synced.unwrap_or(self.history.len() as u64);
        let entries = entries_in(self.history);
        let mut chain = Chain::new(key).within(memory);
        chain.resume_from(&std::mem::take(&mut self.checkpoint), &entries);
        let mut is_damaged = false;
        if let Err(error) = chain.extend(entries.into_iter().skip(chain.head().slot as usize)) {
            if matches!(error.flaw, Flaw::NoRoom | Flaw::TooNew(_)) {
                return Err(error.flaw);
            }
            tracing::warn!(%error, "the local copy of the history ends early");
            is_damaged = true;
        }
        let taken = chain.bytes() + 4 * chain.head().slot;
        if taken < expected && !is_damaged {
            tracing::warn!(taken, expected, "the local copy of the history ends early");
            is_damaged = true;
        }
        let notes = match chain.seal().open(NOTES_FILE, &self.notes) {
            Err(flaw @ Flaw::TooNew(_)) => return Err(flaw),
            other => other.unwrap_or_default(),
        };
        let has_lost_entries = is_damaged || chain.head().slot == 0;
        Ok((chain, notes, has_lost_entries))
    }
}

impl CopyWrite {
    /// Adds about so many bytes at `most` to a file that has the first `kept` entries of a chain. It comes with the last
    /// slot that the file then has.
    pub(crate) fn of(chain: &Chain, kept: u64, most: usize) -> (Self, u64) {
        let offset = chain.after(0).take(kept as usize).map(|it| 4 + it.len() as u64).sum();
        let added = page(chain.after(kept), most);
        let mut entries = Vec::with_capacity(added.iter().map(|it| 4 + it.len()).sum());
        for sealed in &added {
            entries.put_u32(sealed.len() as u32);
            entries.put_slice(sealed);
        }
        (Self { notes: None, offset, entries }, kept + added.len() as u64)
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
        let file = open_history(folder).map_err(|cause| disk_error(folder, &cause))?;
        Ok(Self { folder: folder.to_owned(), file })
    }

    /// The chain in a folder, which may be read-only.
    pub fn chain_in(folder: &Path, key: &ArchiveKey) -> Result<Chain, Error> {
        match File::open(folder.join(COPY_FILE)).and_then(|it| it.lock_shared().map(|()| it)) {
            Ok(file) => Self { folder: folder.to_owned(), file }.chain(key),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Chain::new(key)),
            Err(cause) => Err(disk_error(folder, &cause)),
        }
    }

    /// The last entry of a folder's copy, if its checkpoint shows that without a replay.
    pub fn quick_head(folder: &Path, key: &ArchiveKey) -> Option<Place> {
        let mut cover = [0; COVER_BYTES];
        File::open(folder.join(CHECKPOINT_FILE)).ok()?.read_exact(&mut cover).ok()?;
        // It takes no lock. An entry that is being added is only left out.
        let entries = entries_in(fs::read(folder.join(COPY_FILE)).ok()?.into());
        Chain::new(key).last_of(&cover, &entries)
    }

    /// The chain that it holds.
    pub fn chain(&self, key: &ArchiveKey) -> Result<Chain, Error> {
        let (chain, ..) = self.read()?.parse(key, None).map_err(|flaw| self.unusable(&flaw))?;
        Ok(chain)
    }

    pub(crate) fn unusable(&self, flaw: &Flaw) -> Error {
        Error::Disk { path: self.folder.join(COPY_FILE), cause: format!("it {flaw}") }
    }

    /// Syncs the entries of a chain that follow the first `kept`, which the copy must have already.
    pub fn save(&mut self, chain: &Chain, kept: u64) -> Result<(), Error> {
        let written = self.write_entries(&CopyWrite::of(chain, kept, usize::MAX).0);
        written.map_err(|cause| disk_error(&self.folder, &cause))
    }

    /// Stores a checkpoint of a chain whose entries are all confirmed, if reading it would replay much without one.
    pub fn keep_checkpoint(folder: &Path, chain: &Chain) {
        if chain.is_due_a_checkpoint(chain.head().slot) {
            store_checkpoint(folder, &chain.checkpoint_at(chain.state()));
        }
    }

    pub(crate) fn read(&self) -> Result<CopyBytes, Error> {
        let read = |name| match fs::read(self.folder.join(name)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Bytes::new()),
            other => other.map(Bytes::from).map_err(|cause| disk_error(&self.folder, &cause)),
        };
        let synced = number_file::read(&self.folder.join(LENGTH_FILE));
        let checkpoint = read(CHECKPOINT_FILE).unwrap_or_default();
        Ok(CopyBytes { history: read(COPY_FILE)?, notes: read(NOTES_FILE)?, checkpoint, synced })
    }

    pub(crate) fn write(&mut self, write: &CopyWrite) -> Result<(), Error> {
        // A length that stays too low or too high is safe, so a failure to note it fails no ban.
        let length_file = self.folder.join(LENGTH_FILE);
        let note_length = |length| _ = number_file::write(&length_file, length);
        let mut written = || {
            write.notes.iter().try_for_each(|notes| self.replace_notes(notes))?;
            note_length(write.offset);
            self.write_entries(write)
        };
        written().map_err(|cause| disk_error(&self.folder, &cause))?;
        note_length(write.offset + write.entries.len() as u64);
        Ok(())
    }

    /// Keeps room for later entries and notes, as far as the disk allows.
    pub(crate) fn keep_room(&self) {
        self.next_notes().ok();
        if let Ok(metadata) = self.file.metadata() {
            fallocate(&self.file, FallocateFlags::KEEP_SIZE, metadata.len(), SPARE_ROOM).ok();
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |it| it.len())
    }

    /// How many more bytes of entries its disk can take.
    pub(crate) fn room(&self) -> Option<u64> {
        let disk = fstatvfs(&self.file).ok().filter(|disk| disk.f_blocks > 0)?;
        let kept = self.file.metadata().map(|it| (it.blocks() * 512).saturating_sub(it.len()));
        Some(disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(kept.ok()?))
    }

    fn write_entries(&mut self, write: &CopyWrite) -> io::Result<()> {
        if self.file.metadata()?.nlink() == 0 {
            self.file = open_history(&self.folder)?;
        }
        let length = self.file.metadata()?.len();
        if length < write.offset {
            return Err(io::Error::other("it has lost entries that were synced"));
        } else if length > write.offset {
            // Cutting a file also frees the room that was kept for it.
            self.file.set_len(write.offset)?;
        }
        self.file.write_all_at(&write.entries, write.offset)?;
        self.file.sync_data()
    }

    fn replace_notes(&self, notes: &[u8]) -> io::Result<()> {
        let file = self.next_notes()?;
        if file.metadata()?.len() > notes.len() as u64 {
            file.set_len(notes.len() as u64)?;
        }
        file.write_all_at(notes, 0)?;
        file.sync_all()?;
        fs::rename(self.folder.join(NEXT_NOTES_FILE), self.folder.join(NOTES_FILE))?;
        File::open(&self.folder)?.sync_all()
    }

    fn next_notes(&self) -> io::Result<File> {
        let file = open_private(&self.folder.join(NEXT_NOTES_FILE))?;
        fallocate(&file, FallocateFlags::KEEP_SIZE, 0, NOTES_ROOM).ok();
        Ok(file)
    }
}

/// Replaces a folder's checkpoint. Nothing rests on that, so it gives up if the disk is nearly full, or fails.
pub fn store_checkpoint(folder: &Path, checkpoint: &Checkpoint) -> Option<Checkpointed> {
    let (sealed, stored) = checkpoint.sealed(rand::random());
    let next = folder.join(NEXT_CHECKPOINT_FILE);
    let replace = || -> io::Result<()> {
        let file = open_private(&next)?;
        let disk = fstatvfs(&file)?;
        let room = disk.f_bavail.saturating_mul(disk.f_frsize);
        if disk.f_blocks > 0 && room < 2 * sealed.len() as u64 + CHECKPOINT_LEAVES {
            return Err(ErrorKind::StorageFull.into());
        }
        file.set_len(0)?;
        file.write_all_at(&sealed, 0)?;
        file.sync_data()?;
        fs::rename(&next, folder.join(CHECKPOINT_FILE))
    };
    let outcome = replace().inspect_err(|cause| {
        tracing::debug!(%cause, "can't store a checkpoint of the history");
        fs::remove_file(&next).ok();
    });
    outcome.ok().map(|()| stored)
}

/// The first of the `synced` entries that the copy in a folder does not give back from the disk.
pub fn first_damaged(folder: &Path, synced: &[Bytes]) -> Option<Place> {
    File::open(folder.join(LENGTH_FILE)).and_then(|file| file.sync_data()).ok();
    let mut sound = 0;
    let mut compare = || -> io::Result<()> {
        let file = File::open(folder.join(COPY_FILE))?;
        fadvise(&file, 0, None, Advice::DontNeed).ok();
        let (mut file, mut buffer) = (BufReader::new(file), [0; 4096]);
        for sealed in synced {
            let length = (sealed.len() as u32).to_be_bytes();
            for expected in [&length[..]].into_iter().chain(sealed.chunks(buffer.len())) {
                let found = &mut buffer[..expected.len()];
                file.read_exact(found)?;
                if found != expected {
                    return Ok(());
                }
            }
            sound += 1;
        }
        Ok(())
    };
    let shows_damage = |cause: io::Error| {
        matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
            || Errno::from_io_error(&cause) == Some(Errno::IO)
    };
    let is_conclusive = compare().err().is_none_or(shows_damage);
    synced.get(sound).filter(|_| is_conclusive).map(|sealed| Place::of(sound as u64 + 1, sealed))
}

/// The whole entries of a history's file.
fn entries_in(mut history: Bytes) -> Vec<Bytes> {
    let next = || {
        let length = history.try_get_u32().ok()? as usize;
        (length <= history.len()).then(|| history.split_to(length))
    };
    std::iter::from_fn(next).collect()
}

fn open_history(folder: &Path) -> io::Result<File> {
    fs::create_dir_all(folder)?;
    let file = open_private(&folder.join(COPY_FILE))?;
    file.lock()?;
    // The last process may have died between a write and its sync.
    file.sync_data()?;
    File::open(folder)?.sync_all()?;
    Ok(file)
}

fn open_private(path: &Path) -> io::Result<File> {
    // This gives it its folder's owner. If that fails, so does the next line.
    tidecast_trust::create_private(path).ok();
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn disk_error(folder: &Path, cause: &io::Error) -> Error {
    Error::Disk { path: folder.join(COPY_FILE), cause: cause.to_string() }
}

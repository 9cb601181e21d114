//! The blocks of a download in place, which wait in `PATH.partial-new` until all have come.
//!
//! The file has a resume record's header with a magic of its own. Slots follow, each of which is an offset as
//! 8 big-endian bytes and a block. It has no holes, so it is small on any file system. Nothing in it is trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use super::destination::Destination;
use super::reader::{Checksum, checksum};
use super::record::{HEADER_LEN, header, read_header};
use super::{PARTIAL, WAITING, ownership};
use crate::checkpoint::block_interval;
use crate::work_file::WorkFile;
use crate::{BlockReader, Layout, ProvenBlock};

const MAGIC: &[u8; 18] = b"tidecast-blocks-1\n";
const OFFSET_LEN: u64 = 8;

/// It also keeps every other download away from its path.
pub struct WaitingBlocks {
    destination: Destination,
    file: WorkFile,
    /// The object that the header names.
    layout: Option<Layout>,
    /// Where the block for each offset starts in the file.
    slots: BTreeMap<u64, u64>,
    /// The offset, length and checksum of each block that this download has proven, by where it starts.
    proven: BTreeMap<u64, (u64, usize, Checksum)>,
    end: u64,
    synced: Instant,
    _lock: WorkFile,
}

/// A file, as it would be with the blocks that an earlier download left.
struct Overlay {
    base: Arc<File>,
    file: Arc<File>,
    slots: BTreeMap<u64, u64>,
}

impl WaitingBlocks {
    /// Fails with [`io::ErrorKind::ResourceBusy`] if another download is writing to `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        let destination = Destination::resolve(path)?;
        ownership::check(&destination)?;
        let (lock, own) = (destination.lock(PARTIAL)?, destination.with_extension(WAITING));
        if ownership::length(&own) > 0 && !ownership::starts_like(&own, MAGIC) {
            return Err(ownership::in_the_way(&own));
        }
        let file = destination.lock(WAITING)?;
        let (layout, mut slots, mut end) =
            (named_in(file.file()), BTreeMap::new(), HEADER_LEN as u64);
        let mut offset = [0; OFFSET_LEN as usize];
        while let Some(layout) = layout
            && file.file().read_exact_at(&mut offset, end).is_ok()
        {
            slots.entry(u64::from_be_bytes(offset)).or_insert(end + OFFSET_LEN);
            end += OFFSET_LEN + layout.block_size() as u64;
        }
        let (proven, synced) = (BTreeMap::new(), Instant::now());
        Ok(Self { destination, file, layout, slots, proven, end, synced, _lock: lock })
    }

    /// Starts a round, in which only the blocks that are then [kept](Self::keep) count.
    pub fn begin(&mut self) {
        self.proven.clear();
        self.slots.retain(|_, start| *start < self.end);
    }

    /// Where blocks may be found: in `base`, and in it together with what is waiting.
    pub fn old_versions(&self, base: &Arc<File>) -> Vec<Arc<dyn BlockReader>> {
        let (file, slots) = (self.file.file().clone(), self.slots.clone());
        let overlay = (!slots.is_empty()).then(|| Overlay { base: base.clone(), file, slots });
        overlay.map(|it| Arc::new(it) as _).into_iter().chain([base.clone() as _]).collect()
    }

    /// Adds a block, unless it is there already.
    pub fn keep(&mut self, offset: u64, block: &ProvenBlock) -> io::Result<()> {
        let (layout, bytes) = (block.layout(), block.data());
        if self.layout != Some(*layout) {
            self.start_anew(layout)?;
        }
        let start = self.slots.get(&offset).copied().unwrap_or(self.end + OFFSET_LEN);
        let mut found = vec![0; bytes.len()];
        if !self.file.file().read_block(start, &mut found) || found != bytes {
            self.write_slot(start, offset, bytes)?;
        }
        self.end = self.end.max(start + layout.block_size() as u64);
        self.slots.insert(offset, start);
        self.proven.insert(start, (offset, bytes.len(), checksum(bytes)));
        if self.synced.elapsed() >= block_interval(layout) {
            self.file.sync()?;
            self.synced = Instant::now();
        }
        Ok(())
    }

    fn start_anew(&mut self, layout: &Layout) -> io::Result<()> {
        (self.layout, self.slots, self.proven) = Default::default();
        self.file.file().set_len(0)?;
        self.file.write(&header(MAGIC, layout), 0)?;
        self.file.sync()?;
        (self.layout, self.end) = (Some(*layout), HEADER_LEN as u64);
        self.destination.sync_folder()
    }

    /// Whether this round has kept no block.
    pub fn is_empty(&self) -> bool {
        self.proven.is_empty()
    }

    /// Whether every block of this round is still what was proven.
    pub fn are_intact(&self) -> bool {
        self.proven.keys().all(|start| self.read(*start).is_ok())
    }

    /// Has [`Self::pop`] give the first block first, if the disk has no room for a file's `growth` beside the blocks.
    /// A disk without holes takes all of that as soon as the last block is written.
    pub fn prepare_for(&mut self, growth: u64) -> io::Result<()> {
        if growth == 0 || self.file.free_bytes()? >= growth {
            return Ok(());
        }
        let starts = Vec::from_iter(self.proven.keys().copied());
        let offsets = BTreeSet::from_iter(self.proven.values().map(|(offset, ..)| *offset));
        for (start, offset) in starts.into_iter().rev().zip(offsets) {
            self.swap(start, self.slots[&offset])?;
        }
        Ok(())
    }

    fn swap(&mut self, one: u64, other: u64) -> io::Result<()> {
        if one == other {
            return Ok(());
        }
        let take = |start| Ok::<_, io::Error>((self.proven[&start], self.read(start)?));
        for (start, (entry, bytes)) in [(one, take(other)?), (other, take(one)?)] {
            self.write_slot(start, entry.0, &bytes)?;
            self.slots.insert(entry.0, start);
            self.proven.insert(start, entry);
        }
        Ok(())
    }

    fn write_slot(&self, start: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write(&[&offset.to_be_bytes(), bytes].concat(), start - OFFSET_LEN)
    }

    /// Takes out a block of this round, with its offset, and gives its room back.
    pub fn pop(&mut self) -> io::Result<Option<(u64, Vec<u8>)>> {
        let Some((&start, &(offset, ..))) = self.proven.last_key_value() else { return Ok(None) };
        let bytes = self.read(start)?;
        self.proven.remove(&start);
        self.end = start - OFFSET_LEN;
        self.file.file().set_len(self.end).map(|()| Some((offset, bytes)))
    }

    fn read(&self, start: u64) -> io::Result<Vec<u8>> {
        let (_, length, expected) = self.proven[&start];
        let mut bytes = vec![0; length];
        self.file.file().read_exact_at(&mut bytes, start)?;
        let changed = || io::Error::other(format!("{} has changed", self.file.path().display()));
        (checksum(&bytes) == expected).then_some(bytes).ok_or_else(changed)
    }

    /// Says that the file is now this object. A paused download of another version stays.
    pub fn finish(&mut self, layout: &Layout) -> io::Result<()> {
        if self.layout.is_none_or(|own| own.object() == layout.object()) {
            (self.layout, self.slots) = Default::default();
            self.file.file().set_len(0).and_then(|()| self.file.sync())?;
        }
        Ok(())
    }
}

impl Drop for WaitingBlocks {
    fn drop(&mut self) {
        let _costs_only_the_last_blocks = self.file.sync();
    }
}

impl BlockReader for Overlay {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        self.slots.get(&offset).is_some_and(|start| self.file.read_block(*start, bytes))
            || self.base.read_block(offset, bytes)
    }
}

/// The object that such a file's header names, if it can be read.
pub fn named_in(file: &File) -> Option<Layout> {
    read_header(MAGIC, file)
}

/// Deletes what a download in place left, once the file that it was for has been replaced.
pub fn remove_leftover(destination: &Destination) {
    let path = destination.with_extension(WAITING);
    if ownership::length(&path) > 0 && File::open(&path).is_ok_and(|it| named_in(&it).is_some()) {
        let _leaves_it_lying_there = std::fs::remove_file(path);
    }
}

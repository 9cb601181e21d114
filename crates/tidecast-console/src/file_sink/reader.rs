//! Reading an object while it downloads.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tidecast_wire::ids::BlockIndex;

use crate::data_file::DataFile;
use crate::{BlockReader, BlockSet, Layout, ObjectId, page_cache};

/// A read of this many bytes gains by passing the page cache, if its file is too large for that.
const LARGE_READ: usize = 4 << 20;

/// Stands for a block's bytes once they are proven, to tell if they change on disk. It guards
/// against accidents, at a fraction of the cost of proving them again.
pub(super) type Checksum = u64;

pub(super) fn checksum(bytes: &[u8]) -> Checksum {
    twox_hash::XxHash3_64::oneshot(bytes)
}

/// Reads the proven parts of a [`FileSink`](crate::FileSink)'s object. Clones share one view.
///
/// What an earlier download left may be another version's. So nothing can be read until the sink
/// knows the hash of the object that is wanted, from an edge or because the download pins it.
#[derive(Clone, Default)]
pub struct ProvenReader(Arc<Mutex<Option<Held>>>);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// An earlier download left it, and no new one has begun.
    Left,
    /// A download has begun whose object may be another.
    InDoubt,
    /// It is the download's object.
    Current,
}

struct Held {
    standing: Standing,
    layout: Layout,
    file: Arc<DataFile>,
    blocks: BlockSet,
    checksums: Vec<Checksum>,
    has_failed: Arc<AtomicBool>,
    /// The block that was read last, since small reads tend to follow each other.
    last_read: Option<(BlockIndex, Arc<Vec<u8>>)>,
}

/// Where a block is on disk, and what it should be.
struct Stored {
    file: Arc<DataFile>,
    range: Range<u64>,
    checksum: Checksum,
    has_failed: Arc<AtomicBool>,
}

impl Stored {
    fn len(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    fn check(&self, bytes: &[u8]) -> io::Result<()> {
        if checksum(bytes) == self.checksum {
            return Ok(());
        }
        let why = format!("bytes {:?} have changed on disk since they were proven", self.range);
        Err(io::Error::new(ErrorKind::InvalidData, why))
    }
}

/// Reads one block, or several that adjoin, and checks each.
fn read_run(run: &[Stored], bytes: &mut [u8]) -> io::Result<()> {
    let Stored { file, range, has_failed, .. } = &run[0];
    let is_direct = bytes.len() >= LARGE_READ
        && bytes.as_ptr().addr().is_multiple_of(page_cache::PAGE)
        && file.file().metadata().is_ok_and(|found| page_cache::is_too_large(found.len()));
    file.prefer_direct(is_direct);
    let read = file.read_exact_at(bytes, range.start);
    let mut blocks = run.iter().zip(bytes.chunks(run[0].len()));
    read.and_then(|()| blocks.try_for_each(|(stored, bytes)| stored.check(bytes)))
        .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
}

impl Held {
    fn bytes_of(&self, blocks: Range<BlockIndex>) -> Range<u64> {
        self.layout.block_range(blocks.start).start..self.layout.block_range(blocks.end - 1).end
    }

    fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.blocks.ranges().map(|run| self.bytes_of(run))
    }

    fn is_readable_at(&self, offset: u64) -> bool {
        self.standing == Standing::Current && offset < self.layout.length()
    }

    fn stored(&self, block: BlockIndex) -> Option<Stored> {
        self.blocks.contains(block).then(|| Stored {
            file: self.file.clone(),
            range: self.layout.block_range(block),
            checksum: self.checksums[block as usize],
            has_failed: self.has_failed.clone(),
        })
    }
}

impl ProvenReader {
    /// The object, once it is known. Until a download begins, it is the one that would be resumed.
    pub fn layout(&self) -> Option<Layout> {
        Some(self.lock().as_ref().filter(|held| held.standing != Standing::InDoubt)?.layout)
    }

    /// The offsets that can be read now, in rising order.
    pub fn proven_ranges(&self) -> Vec<Range<u64>> {
        self.lock().iter().filter(|held| held.is_readable_at(0)).flat_map(Held::ranges).collect()
    }

    /// The first offset from `offset` on that can't be read now.
    pub fn proven_until(&self, offset: u64) -> u64 {
        let held = self.lock();
        let Some(held) = held.as_ref().filter(|held| held.is_readable_at(offset)) else {
            return offset;
        };
        let rest = (offset >> held.layout.block_log2()) as BlockIndex..held.layout.blocks();
        let gap = held.blocks.next_absent_in(rest).map(|block| held.layout.block_range(block));
        gap.map_or(held.layout.length(), |gap| gap.start.max(offset))
    }

    /// How many bytes of [`Self::layout`]'s object are proven.
    pub fn proven_bytes(&self) -> u64 {
        let held = self.lock();
        let ranges =
            held.iter().filter(|held| held.standing != Standing::InDoubt).flat_map(Held::ranges);
        ranges.map(|range| range.end - range.start).sum()
    }

    /// Fills `buffer` from `offset` up to the first byte that is not proven, and returns how many
    /// bytes that was. It never waits for the download: 0 means not yet, or past the end.
    ///
    /// A block that has changed on disk since it was proven is an error.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let current =
            || Some(self.lock().as_ref().filter(|held| held.is_readable_at(0))?.layout.object());
        let Some(object) = current() else { return Ok(0) };
        let read = self.fill(offset, buffer);
        if current() == Some(object) {
            return read;
        }
        // A download of another object has begun meanwhile, so these may be bytes of either.
        buffer.fill(0);
        Ok(0)
    }

    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let (at, rest) = (offset + filled as u64, &mut buffer[filled..]);
            let run = self.whole_blocks_at(at, rest.len());
            filled += if let Some(last) = run.last() {
                let bytes = &mut rest[..(last.range.end - at) as usize];
                read_run(&run, bytes).inspect_err(|_| bytes.fill(0))?;
                bytes.len()
            } else if let Some((block, skip)) = self.block_at(at)? {
                let length = (block.len() - skip).min(rest.len());
                rest[..length].copy_from_slice(&block[skip..][..length]);
                length
            } else {
                break;
            };
        }
        Ok(filled)
    }

    /// The proven blocks that start at `offset` and fit in `room`, as they need no copy.
    fn whole_blocks_at(&self, offset: u64, room: usize) -> Vec<Stored> {
        let is_at_block = |held: &&Held| {
            held.is_readable_at(offset) && offset.is_multiple_of(held.layout.block_size() as u64)
        };
        let held = self.lock();
        let Some(held) = held.as_ref().filter(is_at_block) else { return Vec::new() };
        let blocks = (offset >> held.layout.block_log2()) as BlockIndex..held.layout.blocks();
        let fits = |stored: &Stored| stored.range.end - offset <= room as u64;
        blocks.map_while(|block| held.stored(block).filter(fits)).collect()
    }

    /// The proven block that has `offset`, and how far into it that is.
    fn block_at(&self, offset: u64) -> io::Result<Option<(Arc<Vec<u8>>, usize)>> {
        let mut guard = self.lock();
        let Some(held) = guard.as_mut().filter(|held| held.is_readable_at(offset)) else {
            return Ok(None);
        };
        let block = (offset >> held.layout.block_log2()) as BlockIndex;
        let Some(stored) = held.stored(block) else { return Ok(None) };
        let skip = (offset - stored.range.start) as usize;
        if let Some((_, bytes)) = held.last_read.as_ref().filter(|(last, _)| *last == block) {
            return Ok(Some((bytes.clone(), skip)));
        }
        let layout = held.layout;
        // Outside the lock, so that a slow read never holds the download up.
        drop(guard);
        let mut bytes = vec![0; stored.len()];
        read_run(&[stored], &mut bytes)?;
        let bytes = Arc::new(bytes);
        if let Some(held) = self.lock().as_mut().filter(|held| held.layout == layout) {
            held.last_read = Some((block, bytes.clone()));
        }
        Ok(Some((bytes, skip)))
    }

    /// Says which object is wanted, or that this is not known yet. Only that one can be read.
    pub(super) fn want(&self, object: Option<ObjectId>) {
        if let Some(held) = &mut *self.lock() {
            let is_wanted = object == Some(held.layout.object());
            held.standing = if is_wanted { Standing::Current } else { Standing::InDoubt };
        }
    }

    /// Replaces what it holds. Another object than before can't be read until it is wanted.
    pub(super) fn reset(
        &self,
        layout: Layout,
        file: Arc<DataFile>,
        blocks: BlockSet,
        checksums: Vec<Checksum>,
    ) {
        let (has_failed, last_read) = Default::default();
        let mut held = self.lock();
        let standing = match &*held {
            None => Standing::Left,
            Some(held) if held.layout.object() == layout.object() => held.standing,
            Some(_) => Standing::InDoubt,
        };
        *held = Some(Held { standing, layout, file, blocks, checksums, has_failed, last_read });
    }

    /// Adds a block that was just written.
    pub(super) fn insert(&self, block: BlockIndex, checksum: Checksum) {
        if let Some(held) = &mut *self.lock() {
            held.checksums[block as usize] = checksum;
            held.blocks.insert(block);
        }
    }

    pub(super) fn remove(&self, block: BlockIndex) {
        self.lock().iter_mut().for_each(|held| _ = held.blocks.remove(block));
    }

    /// Whether these are the bytes of a block that it holds.
    pub(super) fn is_as_proven(&self, block: BlockIndex, data: &[u8]) -> bool {
        let stored = self.lock().as_ref().and_then(|held| held.stored(block));
        stored.is_some_and(|stored| stored.checksum == checksum(data))
    }

    /// Whether a read has found a block changed or unreadable.
    pub(super) fn has_failed(&self) -> bool {
        self.lock().as_ref().is_some_and(|held| held.has_failed.load(Ordering::Relaxed))
    }

    pub(super) fn blocks(&self) -> BlockSet {
        self.lock().as_ref().map(|held| held.blocks.clone()).unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, Option<Held>> {
        crate::lock(&self.0)
    }
}

impl BlockReader for ProvenReader {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        self.read_at(offset, bytes).is_ok_and(|length| length == bytes.len())
    }
}

//! One edge's copy of one object.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use tidecast_wire::code::{CodedRow, Coding, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::{CopyId, StudioId};
use tokio::sync::watch;

use crate::damage::Damage;
use crate::error::is_shortage;
use crate::files::{self, Files, Wait, stored_bytes, uncache};
use crate::open_files::Handle;
use crate::precode::Precoding;
use crate::store::Disk;
use crate::{Error, ReadError, hashes, lock};

/// An edge's copy of an object.
#[derive(Debug)]
pub struct StoredObject {
    layout: Layout,
    studio: Option<StudioId>,
    coding: Coding,
    handle: Handle,
    pub(crate) holding: watch::Sender<Holding>,
    pub(crate) damage: Damage,
    pub(crate) precoding: Mutex<Precoding>,
    /// The precoded generations that are known to be bad, or not yet written.
    pub(crate) rot: Damage,
    /// Locked while the list is gathered, so that a crowd's first requests gather it once.
    gathering: Mutex<()>,
    hashes: OnceLock<Arc<HashList>>,
    pub(crate) disk: Arc<Disk>,
}

/// How much of an object an edge has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Holding {
    /// This many blocks from the start, not yet synced.
    Partial(BlockIndex),
    /// All of it, synced.
    Whole,
    /// Its disk would not take it or no longer has it, for this reason.
    Failed(String),
}

impl Holding {
    /// How many blocks from the start are there.
    pub fn blocks(&self, layout: &Layout) -> BlockIndex {
        match self {
            Self::Partial(blocks) => *blocks,
            Self::Whole => layout.blocks(),
            Self::Failed(_) => 0,
        }
    }
}

impl StoredObject {
    /// Reads a block for consoles into `buffer`, and proves it. Any thread may call this.
    ///
    /// A bad block is fetched again from a peer in the background, and is an error until then.
    pub fn read(&self, block: BlockIndex, buffer: Vec<u8>) -> Result<ProvenBlock, ReadError> {
        let read = || self.disk.read_times.time(|| self.files()?.source.read_block(block, buffer));
        files::prove(&self.layout, block, read).inspect_err(|error| self.note_bad(block, error))
    }

    /// Reads part of a block that exists and its proof, from byte `at`, if the page cache has it.
    /// It may be wrong: the caller must check it.
    pub fn read_cached(&self, block: BlockIndex, at: usize, out: &mut [u8]) -> io::Result<()> {
        let files = self.handle.files().ok_or(io::ErrorKind::WouldBlock)?;
        files.source.read_part(block, at, out, Wait::Never)
    }

    /// Makes a row for a channel, from checked precoded rows. Any thread may call this.
    ///
    /// A generation that has rotted is precoded again in the background. Until then, those of its
    /// rows that meet the rot are errors.
    pub fn read_row(&self, generation: Generation, id: RowId, wait: Wait) -> io::Result<CodedRow> {
        if generation >= self.coding.generations() || !self.is_precoded() {
            return Err(io::ErrorKind::NotFound.into());
        }
        let read = |files: Arc<Files>| files.precoded.row(generation, id, wait);
        match wait {
            Wait::ForDisk => {
                self.disk.read_times.time(|| read(self.files()?)).inspect_err(|cause| {
                    if !is_shortage(cause) {
                        self.rot.found_by_reader(generation);
                    }
                })
            }
            Wait::Never => read(self.handle.files().ok_or(io::ErrorKind::WouldBlock)?),
        }
    }

    /// The object's hash list. The first call reads the disk.
    pub fn read_hashes(&self) -> Result<Arc<HashList>, ReadError> {
        let _gathering = lock(&self.gathering);
        let hashes = self.cached_hashes().map_or_else(|| hashes::gather(self).map(Arc::new), Ok)?;
        Ok(self.hashes.get_or_init(|| hashes).clone())
    }

    /// The object's hash list, if it has been read.
    pub fn cached_hashes(&self) -> Option<Arc<HashList>> {
        self.hashes.get().cloned()
    }

    /// Whether the copy has been precoded, so that its channels can be sent.
    pub fn is_precoded(&self) -> bool {
        *lock(&self.precoding) == Precoding::Sealed
    }

    /// The object's identity and shape.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// Whether the copy has every block, and none of them is known to be bad.
    pub fn is_sound(&self) -> bool {
        self.is_whole() && self.damage.count() == 0
    }

    pub(crate) fn id(&self) -> CopyId {
        CopyId { studio: self.studio, layout: self.layout }
    }

    pub(crate) fn open(disk: Arc<Disk>, id: &CopyId) -> Result<Self, Error> {
        let layout = &id.layout;
        let ((files, whole), handle) = (disk.folder.open_copy(id)?, Handle::default());
        let sealed = whole && files.precoded.is_sealed();
        disk.open_files.keep(&handle, files);
        let coding = Coding::new(layout);
        let rot = Damage::new(coding.generations());
        (0..coding.generations()).filter(|_| !sealed).for_each(|bad| rot.found_by_scrub(bad));
        let holding = watch::Sender::new(if whole { Holding::Whole } else { Holding::Partial(0) });
        Ok(Self {
            layout: *layout,
            studio: id.studio,
            coding,
            handle,
            holding,
            damage: Damage::new(layout.blocks()),
            precoding: Mutex::new(if sealed { Precoding::Sealed } else { Precoding::Unfinished }),
            rot,
            gathering: Mutex::default(),
            hashes: OnceLock::new(),
            disk,
        })
    }

    pub(crate) fn holding(&self) -> Holding {
        self.holding.borrow().clone()
    }

    pub(crate) fn is_whole(&self) -> bool {
        *self.holding.borrow() == Holding::Whole
    }

    pub(crate) fn held_blocks(&self) -> BlockIndex {
        self.holding.borrow().blocks(&self.layout)
    }

    /// As [`Self::read`], for work that reads as fast as the disk goes, and so is not timed.
    pub(crate) fn read_in_bulk(
        &self,
        block: BlockIndex,
        buffer: Vec<u8>,
    ) -> Result<ProvenBlock, ReadError> {
        self.read_untimed(block, buffer).inspect_err(|error| self.note_bad(block, error))
    }

    /// Whether a block on disk matches the object's hash.
    pub(crate) fn proves(&self, block: BlockIndex) -> bool {
        self.read_untimed(block, Vec::new()).is_ok()
    }

    /// Whether a block on disk should be fetched again.
    pub(crate) fn needs_mending(&self, block: BlockIndex) -> bool {
        self.read_untimed(block, Vec::new()).is_err_and(|error| error.needs_mending())
    }

    /// Whether this copy is known not to have a block. A read that fails shows that only if the disk
    /// gives another block, as it does round a bad sector. Otherwise the whole disk may come back.
    pub(crate) fn lacks(&self, block: BlockIndex) -> bool {
        match self.read_untimed(block, Vec::new()) {
            Ok(_) => false,
            Err(ReadError::NoSuchBlock(_) | ReadError::Damaged(_)) => true,
            Err(ReadError::Disk(_, cause)) => {
                let far = (block + self.layout.blocks() / 2) % self.layout.blocks();
                matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
                    || (!is_shortage(&cause) && self.read_uncached(far).is_ok())
            }
        }
    }

    /// Tests a block on the disk itself, as a console's read would: it is timed, and damage is noted.
    pub(crate) fn probe(&self, block: BlockIndex) {
        let read = || self.disk.read_times.time(|| self.read_uncached(block));
        if let Err(error) = files::prove(&self.layout, block, read) {
            self.note_bad(block, &error);
        }
    }

    /// Tests any one block.
    pub(crate) fn probe_at_random(&self) {
        self.probe(rand::random_range(0..self.layout.blocks().max(1)));
    }

    /// Tests the last block, which is the first to go when a file is cut short.
    pub(crate) fn probe_end(&self) {
        self.probe(self.layout.blocks().saturating_sub(1));
    }

    /// Opens the files afresh, which shows whether they have been deleted or replaced.
    pub(crate) fn reopen(&self) {
        self.disk.open_files.close(&self.handle);
        let _ = self.files();
        // The precoded file may have lost its seal.
        self.rot.to_heal.notify_one();
    }

    /// Proves and writes consecutive blocks from `first`.
    pub(crate) fn store(&self, first: BlockIndex, blocks: &mut [Vec<u8>]) -> Result<(), Error> {
        let layout = self.layout;
        let Some(last) = (first..).take(blocks.len()).last() else { return Ok(()) };
        let files = self.files().map_err(|cause| self.fail(cause))?;
        for (index, bytes) in (first..).zip(blocks) {
            let block = ProvenBlock::prove(&layout, index, std::mem::take(bytes))
                .map_err(|_| Error::WrongBlock(index))?;
            files.source.write(&block).map_err(|cause| self.fail(cause))?;
            *bytes = block.into_buffer();
        }
        // A whole copy gets no later sync.
        if self.is_whole() {
            files.source.sync().map_err(|cause| self.fail(cause))?;
        }
        uncache(&files.source.data, layout.block_range(first).start..layout.block_range(last).end);
        (first..=last).for_each(|block| _ = self.is_mended(block));
        self.extend(first, last + 1);
        self.disk.searches.end(&self.id());
        Ok(())
    }

    /// Reads a block back if it is known to be bad, and says whether it no longer is.
    pub(crate) fn is_mended(&self, block: BlockIndex) -> bool {
        if self.damage.contains(block) && self.proves(block) && self.damage.mended(block) {
            self.disk.healed_blocks.fetch_add(1, Relaxed);
        }
        !self.damage.contains(block)
    }

    /// Counts in the next blocks that are already right on disk, left by an earlier run or by an
    /// edge that shares the folder. Says whether it stopped for `limit`, with perhaps more to come.
    pub(crate) fn adopt(&self, limit: usize) -> bool {
        let first = self.held_blocks();
        let count = (first..).take(limit).take_while(|&block| self.proves(block)).count();
        self.extend(first, first + count as BlockIndex);
        count == limit
    }

    /// Syncs a copy that has all its blocks, and makes it whole.
    pub(crate) fn complete(&self) -> Result<(), Error> {
        let completed =
            self.files().and_then(|files| self.disk.folder.complete(&files.source, &self.id()));
        completed.map_err(|cause| self.fail(cause))?;
        self.holding.send_replace(Holding::Whole);
        Ok(())
    }

    /// Deletes the copy if it is partial, or with `whole_too`.
    pub(crate) fn delete(&self, whole_too: bool) -> io::Result<()> {
        self.disk.searches.end(&self.id());
        let open = self.disk.open_files.close(&self.handle);
        open.iter().try_for_each(|files| files.source.data.unlock())?;
        self.disk.folder.remove_partial(&self.id())?;
        if whole_too {
            self.disk.folder.remove_whole(&self.id())?;
        }
        open.iter().try_for_each(|files| files.release_if_deleted())
    }

    /// A copy whose files are gone is given up, to be filled afresh.
    pub(crate) fn files(&self) -> io::Result<Arc<Files>> {
        let Disk { folder, open_files, .. } = &*self.disk;
        open_files.get(&self.handle, || folder.reopen(&self.id())).inspect_err(|cause| {
            if cause.kind() == io::ErrorKind::NotFound {
                let cause = format!("its files under {} were deleted", folder.path.display());
                self.holding.send_replace(Holding::Failed(cause));
            }
        })
    }

    fn read_untimed(&self, block: BlockIndex, buffer: Vec<u8>) -> Result<ProvenBlock, ReadError> {
        files::prove(&self.layout, block, || self.files()?.source.read_block(block, buffer))
    }

    fn read_uncached(&self, block: BlockIndex) -> io::Result<Vec<u8>> {
        let files = self.files()?;
        uncache(&files.source.data, self.layout.block_range(block));
        files.source.read_block(block, Vec::new())
    }

    fn note_bad(&self, block: BlockIndex, error: &ReadError) {
        if error.needs_mending() && block < self.held_blocks() {
            self.damage.found_by_reader(block);
        }
    }

    fn extend(&self, first: BlockIndex, end: BlockIndex) {
        self.holding.send_if_modified(|holding| match holding {
            Holding::Partial(held) if (first..end).contains(held) => {
                *held = end;
                true
            }
            _ => false,
        });
    }

    /// A partial copy is given up when a write fails. A whole one still has its other blocks.
    fn fail(&self, cause: io::Error) -> Error {
        let error = Error::writing(&self.disk.folder.path, stored_bytes(&self.layout))(cause);
        if matches!(self.holding(), Holding::Partial(_)) {
            self.holding.send_replace(Holding::Failed(error.to_string()));
        }
        error
    }
}

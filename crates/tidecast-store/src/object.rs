//! One edge's copy of one object.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::{CopyId, StudioId};
use tokio::sync::{Notify, watch};

use crate::damage::Damage;
use crate::error::is_shortage;
use crate::files::{self, Files, Wait, stored_bytes, uncache};
use crate::open_files::Handle;
use crate::precode::RowSet;
use crate::precoded_file::PrecodedFile;
use crate::store::Disk;
use crate::{Error, ReadError, hashes, lock};

/// An edge's copy of an object.
#[derive(Debug)]
pub struct StoredObject {
    layout: Layout,
    studio: Option<StudioId>,
    handle: Handle,
    pub(crate) holding: watch::Sender<Holding>,
    pub(crate) damage: Damage,
    /// One for each length of run among the object's titles. A relay has none.
    pub(crate) row_sets: watch::Sender<Vec<Arc<RowSet>>>,
    /// Wakes the scrubber, since one bad block or row suggests more.
    pub(crate) to_scrub: Notify,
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

    /// Makes a row for a channel of a title with this layout, from checked precoded rows. Any thread may call this.
    ///
    /// A generation that has rotted is precoded again in the background. Until then, those of its
    /// rows that meet the rot are errors.
    pub fn read_row(
        &self,
        layout: &Layout,
        generation: Generation,
        id: RowId,
        wait: Wait,
    ) -> io::Result<CodedRow> {
        let rows = self.sealed_rows(layout, generation)?;
        match wait {
            Wait::ForDisk => {
                let read = || self.precoded_file(&rows)?.row(generation, id, wait);
                self.disk.read_times.time(read).inspect_err(|cause| {
                    if !is_shortage(cause) && rows.rot.found_by_reader(generation) {
                        self.to_scrub.notify_one();
                    }
                })
            }
            Wait::Never => {
                let file = self.handle.files().and_then(|files| files.precoded(&rows.layout));
                file.ok_or(io::ErrorKind::WouldBlock)?.row(generation, id, wait)
            }
        }
    }

    /// Brings a generation's precoded rows into the page cache, in order, which is far quicker than as rows need them.
    pub fn warm(&self, layout: &Layout, generation: Generation) -> io::Result<()> {
        let rows = self.sealed_rows(layout, generation)?;
        self.precoded_file(&rows)?.warm(generation)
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

    /// Whether the copy has been precoded for a title with this layout, so that its channels can be sent.
    pub fn is_precoded(&self, layout: &Layout) -> bool {
        self.row_set(layout).is_some_and(|rows| rows.is_sealed())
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

    /// Opens a copy with the precoded files that it has, and with one for `title` in any case.
    pub(crate) fn open(
        disk: Arc<Disk>,
        id: &CopyId,
        title: Option<&Layout>,
    ) -> Result<Self, Error> {
        let (layout, mut precoded) = (&id.layout, disk.folder.precoded_layouts(id));
        precoded.extend(title.map(|it| it.coded()).filter(|it| !precoded.contains(it)));
        let ((files, whole), handle) = (disk.folder.open_copy(id, &precoded)?, Handle::default());
        let row_set =
            |file: &Arc<PrecodedFile>| RowSet::new(file.layout, whole && file.is_sealed());
        let row_sets = watch::Sender::new(files.precoded.iter().map(row_set).collect());
        disk.open_files.keep(&handle, files);
        let holding = watch::Sender::new(if whole { Holding::Whole } else { Holding::Partial(0) });
        Ok(Self {
            layout: *layout,
            studio: id.studio,
            handle,
            holding,
            damage: Damage::new(layout.blocks()),
            row_sets,
            to_scrub: Notify::new(),
            gathering: Mutex::default(),
            hashes: OnceLock::new(),
            disk,
        })
    }

    pub(crate) fn row_sets(&self) -> Vec<Arc<RowSet>> {
        self.row_sets.borrow().clone()
    }

    pub(crate) fn row_set(&self, title: &Layout) -> Option<Arc<RowSet>> {
        let layout = title.coded();
        self.row_sets.borrow().iter().find(|rows| rows.layout == layout).cloned()
    }

    /// Has the copy precoded for a title with this layout, unless it is already.
    pub(crate) fn precode_for(&self, title: &Layout) {
        assert_eq!(title.stored(), self.layout, "the title has other blocks");
        self.row_sets.send_if_modified(|sets| {
            let is_new = sets.iter().all(|rows| rows.layout != title.coded());
            sets.extend(is_new.then(|| RowSet::new(title.coded(), false)));
            is_new
        });
    }

    /// Deletes the rows that were precoded for a layout which no title has any more.
    pub(crate) fn delete_row_set(&self, layout: &Layout) -> io::Result<()> {
        self.row_sets.send_modify(|sets| sets.retain(|rows| rows.layout != *layout));
        let open = self.disk.open_files.close(&self.handle);
        self.disk.folder.remove_precoded(&self.id(), layout)?;
        open.iter().try_for_each(|files| files.release_if_deleted())
    }

    /// The file of one of its sets of rows.
    pub(crate) fn precoded_file(&self, rows: &RowSet) -> io::Result<Arc<PrecodedFile>> {
        if let Some(file) = self.files()?.precoded(&rows.layout) {
            return Ok(file);
        }
        // The files were opened before the set was added.
        self.disk.open_files.close(&self.handle);
        self.files()?.precoded(&rows.layout).ok_or_else(|| io::ErrorKind::Interrupted.into())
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
        // A precoded file may have lost its seal.
        self.row_sets.borrow().iter().for_each(|rows| rows.rot.to_heal.notify_one());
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
        let precoded = || Vec::from_iter(self.row_sets.borrow().iter().map(|rows| rows.layout));
        open_files.get(&self.handle, || folder.reopen(&self.id(), &precoded())).inspect_err(
            |cause| {
                if cause.kind() == io::ErrorKind::NotFound {
                    let cause = format!("its files under {} were deleted", folder.path.display());
                    self.holding.send_replace(Holding::Failed(cause));
                }
            },
        )
    }

    fn sealed_rows(&self, layout: &Layout, generation: Generation) -> io::Result<Arc<RowSet>> {
        let rows = self.row_set(layout).filter(|it| generation < it.generations && it.is_sealed());
        rows.ok_or_else(|| io::ErrorKind::NotFound.into())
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
        if error.needs_mending() && block < self.held_blocks() && self.damage.found_by_reader(block)
        {
            self.to_scrub.notify_one();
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

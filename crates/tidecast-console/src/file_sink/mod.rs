//! A sink that writes in place and survives crashes.
//!
//! Bytes go to `PATH.partial`, each block's proof to `PATH.resume`, and coded rows to
//! `PATH.partial-rows`. Invariants:
//! - A file takes the name `PATH` only once each block has been proven, synced and read back from the
//!   disk, and nothing else has written to the file since.
//! - A block's proof is written only after its bytes are synced.
//! - No file is trusted: a block from an earlier download is held only once it is proven again.

mod checkpoint;
mod destination;
mod read_back;
mod reader;
mod record;
mod survey;
mod watch;
mod writer;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use checkpoint::Checkpoints;
use destination::Destination;
use read_back::ReadBack;
pub use reader::ProvenReader;
use record::Record;
use survey::{Leftovers, Survey};
use watch::Watch;
use writer::Writer;

use crate::work_file::{WorkFile, naming};
use crate::{
    BlockReader, BlockSet, Layout, ProvenBlock, Scratch, ScratchFile, Sink, SinkError, SpanWriter,
    page_cache,
};

/// How often blocks that changed on disk are fetched again before the sink gives up.
const MAX_REPAIRS: u32 = 3;

/// Downloads to a file, and resumes from whatever an earlier download to that path left.
pub struct FileSink {
    destination: Destination,
    partial: Arc<WorkFile>,
    record: Arc<Record>,
    checkpoints: Checkpoints,
    rows: Option<Arc<ScratchFile>>,
    held: ProvenReader,
    /// The blocks that had bytes at the last survey, until those have been searched.
    written: BlockSet,
    has_searched: bool,
    writer: Option<Arc<Writer>>,
    /// `None` if all of the file has to be read back at the end.
    watch: Option<Watch>,
    repairs: u32,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// What the files hold is not known: they are new, or a write failed.
    Unchecked,
    /// The files have been read, as those of the object that the record names.
    Surveyed(Layout),
    Open(Layout),
    /// Every block is synced, and known to be right. The file last changed at this time.
    Confirmed(Layout, ChangeTime),
    Finished(Layout),
}

type ChangeTime = (i64, i64);

impl FileSink {
    /// Prepares to download to `path`. A file that is there now is replaced only at the end.
    ///
    /// This reads back and proves all that an earlier download left, so it can take a while.
    /// It fails with [`ErrorKind::ResourceBusy`] if another download is writing to `path`.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let destination = Destination::resolve(path.as_ref())?;
        let is_afresh = !destination.with_extension("partial").exists();
        let partial = Arc::new(WorkFile::lock(destination.with_extension("partial"))?);
        let record = Arc::new(Record(WorkFile::lock(destination.with_extension("resume"))?));
        if partial.is_empty() && record.is_foreign() {
            let why =
                format!("{} is in the way: it is no resume record", record.0.path().display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, why));
        }
        let mut sink = Self {
            checkpoints: Checkpoints::start(partial.clone(), record.clone())?,
            rows: None,
            held: ProvenReader::default(),
            written: BlockSet::default(),
            has_searched: false,
            writer: None,
            watch: None,
            repairs: 0,
            state: State::Unchecked,
            destination,
            partial,
            record,
        };
        if is_afresh {
            sink.remove_rows();
        }
        if let Some(layout) = sink.record.layout() {
            sink.survey(&layout);
        }
        Ok(sink)
    }

    /// Reads proven bytes from any thread, during the download and after it.
    pub fn reader(&self) -> ProvenReader {
        self.held.clone()
    }

    fn survey(&mut self, layout: &Layout) {
        let file = self.partial.file();
        drop(self.writer.take().and_then(|writer| writer.take_direct()));
        self.watch = Watch::start(&self.partial, layout.length());
        // What counts is what the disk has.
        page_cache::release(file);
        let Survey { proven, checksums, written } = Survey::read(layout, file, Some(&self.record));
        self.held.reset(*layout, file.clone(), proven, checksums);
        (self.written, self.has_searched, self.state) = (written, false, State::Surveyed(*layout));
    }

    fn rows_path(&self) -> PathBuf {
        self.destination.with_extension("partial-rows")
    }

    /// A failure only leaves the file lying there.
    fn remove_rows(&mut self) {
        self.checkpoints.detach();
        match self.rows.take() {
            Some(rows) => rows.remove(),
            None => _ = fs::remove_file(self.rows_path()),
        }
    }

    /// Finishes at once if the file at the destination is this very object.
    fn adopt_finished_copy(&mut self, layout: &Layout) -> Option<()> {
        let file = self.destination.open()?;
        file.metadata().ok().filter(|found| found.len() == layout.length())?;
        let Survey { proven, checksums, .. } = Survey::read(layout, &file, None);
        proven.is_full().then(|| self.held.reset(*layout, file.into(), proven, checksums))?;
        self.state = State::Finished(*layout);
        self.remove_rows();
        self.partial.remove();
        self.record.0.remove();
        Some(())
    }

    fn prepare(&mut self, layout: &Layout) -> io::Result<()> {
        match self.state {
            State::Open(open) | State::Confirmed(open, _) | State::Finished(open)
                if open == *layout =>
            {
                return Ok(());
            }
            State::Finished(_) => {
                return Err(io::Error::other("this sink has finished with another object"));
            }
            _ => {}
        }
        if self.adopt_finished_copy(layout).is_some() {
            return Ok(());
        }
        self.destination.replaceable()?;
        self.partial.check_in_place()?;
        self.checkpoints.flush()?;
        match self.state {
            State::Surveyed(old) if is_cut_alike(&old, layout) => {}
            _ => self.survey(layout),
        }
        self.state = State::Open(*layout);
        self.checkpoints.bypass_cache(page_cache::is_too_large(layout.length()));
        self.check_room(layout)?;
        // The resize would hide that it has been cut since the survey.
        if self.partial.file().metadata()?.len()
            < self.held.proven_ranges().last().map_or(0, |it| it.end)
        {
            self.held.doubt();
        }
        self.resize(layout.length())?;
        self.start_writer(*layout);
        self.record.prepare(layout).map_err(naming("can't write", self.record.0.path()))?;
        self.destination.sync_folder()
    }

    fn start_writer(&mut self, layout: Layout) {
        let (partial, held) = (self.partial.clone(), self.held.clone());
        let is_on_disk = self.watch.as_ref().is_some_and(|watch| !watch.is_in_memory);
        let read_back = is_on_disk.then(|| ReadBack::start(layout, &partial, held.clone()));
        self.checkpoints.set_read_back(read_back.flatten());
        let direct = is_on_disk.then(|| partial.open_direct(File::options().write(true)));
        let (claims, direct) = (self.checkpoints.claims(), direct.flatten().into());
        self.writer = Some(Arc::new(Writer { layout, partial, held, claims, direct }));
    }

    fn check_room(&self, layout: &Layout) -> io::Result<()> {
        let full = self.partial.free_bytes()? < self.room_needed(layout, self.partial.taken());
        if full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// The room still needed, if `stored` bytes of the object have theirs. Rows make way for blocks.
    fn room_needed(&self, layout: &Layout, stored: u64) -> u64 {
        let rows = self.rows_path().symlink_metadata().map_or(0, |found| found.blocks() * 512);
        layout.length().saturating_sub(stored + rows) + self.record.bytes_unreserved(layout)
    }

    fn open_rows(&mut self, layout: &Layout) -> io::Result<Arc<dyn Scratch>> {
        self.checkpoints.flush()?;
        self.checkpoints.detach();
        self.rows = None;
        let rows = self.rows.insert(Arc::new(ScratchFile::open(self.rows_path(), layout)?));
        if page_cache::is_too_large(layout.length()) {
            rows.leave_cache();
        }
        Ok(self.checkpoints.attach(rows.clone()))
    }

    fn resize(&self, length: u64) -> io::Result<()> {
        self.partial.file().set_len(length).map_err(naming("can't resize", self.partial.path()))
    }

    fn changed_at(&self) -> io::Result<ChangeTime> {
        self.partial.file().metadata().map(|found| (found.ctime(), found.ctime_nsec()))
    }

    /// Syncs the whole file, and lets go of the blocks that are no longer what was proven.
    fn check_whole(&mut self, layout: Layout) -> io::Result<()> {
        self.partial.check_in_place()?;
        self.checkpoints.flush()?;
        if self.partial.file().metadata()?.len() != layout.length() {
            self.held.doubt();
            self.resize(layout.length())?;
        }
        self.partial.file().sync_all().map_err(naming("can't sync", self.partial.path()))?;
        let before = self.changed_at()?;
        let was_read_back = self.checkpoints.set_read_back(None).is_some_and(ReadBack::finish);
        let direct = self.writer.as_ref().and_then(|writer| writer.take_direct());
        if direct.is_some() {
            // A reader may have left pages in the cache from before a direct write.
            page_cache::release(self.partial.file());
        }
        let is_untouched = self.watch.take().is_some_and(|watch| {
            (was_read_back || watch.is_in_memory) && watch.saw_nothing(&self.partial, direct)
        });
        let is_right = (is_untouched && !self.held.has_failed()) || {
            tracing::debug!("reading the file back");
            let wrong = read_back::wrong_blocks(layout, &self.partial, &self.held);
            wrong.iter().for_each(|block| self.held.remove(*block));
            wrong.is_empty()
        };
        if is_right && self.changed_at()? == before {
            self.state = State::Confirmed(layout, before);
            return Ok(());
        }
        self.repairs += 1;
        if self.repairs > MAX_REPAIRS { Err(self.changed()) } else { Ok(()) }
    }

    fn changed(&self) -> io::Error {
        let path = self.partial.path().display();
        let why = format!("{path} was changed by another program, or the disk is failing");
        io::Error::new(ErrorKind::InvalidData, why)
    }

    fn move_into_place(&mut self, layout: Layout, confirmed: ChangeTime) -> io::Result<()> {
        self.partial.check_in_place()?;
        if self.changed_at()? != confirmed {
            return Err(self.changed());
        }
        self.destination.replace_with(&self.partial)?;
        self.state = State::Finished(layout);
        self.remove_rows();
        self.record.0.remove();
        Ok(())
    }

    /// Saves what can be saved. A failed sync may have lost pages, so all is checked again later.
    fn fail(&mut self, error: io::Error) -> SinkError {
        let _first_error_wins = self.checkpoints.flush();
        let (State::Open(layout) | State::Confirmed(layout, _)) = self.state else {
            return error.into();
        };
        self.state = State::Unchecked;
        if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            return error.into();
        }
        let needed = self.room_needed(&layout, self.held.proven_bytes());
        SinkError::DiskFull { needed: needed.max(layout.block_size() as u64) }
    }
}

impl Sink for FileSink {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.prepare(layout).map_err(|error| self.fail(error))?;
        Ok(self.held.blocks())
    }

    fn write(&mut self, _: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let Some(writer) =
            self.writer.as_ref().filter(|_| self.state == State::Open(*block.layout()))
        else {
            return Err(io::Error::other("the sink is not open for this object").into());
        };
        writer.write_block(block).map_err(|error| self.fail(error))
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        if let State::Open(layout) = self.state
            && self.held.blocks().is_full()
        {
            self.check_whole(layout).map_err(|error| self.fail(error))?;
        }
        Ok(matches!(self.state, State::Confirmed(..) | State::Finished(_)))
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.confirm()?;
        match self.state {
            State::Finished(_) => Ok(()),
            State::Confirmed(layout, at) => {
                self.move_into_place(layout, at).map_err(|error| self.fail(error))
            }
            _ => {
                Err(io::Error::other("the sink does not hold every block as it was proven").into())
            }
        }
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        self.open_rows(layout).map(Some).map_err(|error| self.fail(error))
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        Some(Arc::new(self.reader()))
    }

    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        Some(self.writer.clone().filter(|_| matches!(self.state, State::Open(_)))?)
    }

    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        let (State::Open(layout), false) = (self.state, self.has_searched) else { return vec![] };
        let (held, mut found) = (self.held.blocks(), Vec::<Arc<dyn BlockReader>>::new());
        if self.written.iter().any(|block| !held.contains(block)) {
            let (file, written) = (self.partial.file().clone(), self.written.clone());
            found.push(Arc::new(Leftovers { layout, file, written }));
        }
        if let Some(previous) = self.destination.open() {
            found.push(Arc::new(previous));
        }
        found
    }

    fn old_versions_searched(&mut self) {
        let State::Open(layout) = self.state else { return };
        for missing in self.held.blocks().complement().ranges() {
            let (first, last) =
                (layout.block_range(missing.start), layout.block_range(missing.end - 1));
            if self.written.count_in(missing) > 0 {
                let _costs_only_room = self.partial.punch(first.start..last.end);
            }
        }
        (self.written, self.has_searched) = (BlockSet::default(), true);
    }
}

/// Whether two layouts have the same blocks, whatever the size of their packets.
fn is_cut_alike(one: &Layout, other: &Layout) -> bool {
    let blocks = |layout: &Layout| (layout.object(), layout.length(), layout.block_log2());
    blocks(one) == blocks(other)
}

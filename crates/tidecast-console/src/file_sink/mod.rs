//! A sink that writes in place and survives crashes.
//!
//! Bytes go to `PATH.partial`, and each block's proof goes to `PATH.resume`. Invariants:
//! - A file takes the name `PATH` only once all of it is synced, and was right when read back.
//! - A block's proof is written only after its bytes are synced.
//! - Neither file is trusted: a block from an earlier download is held only once it is proven again.

mod checkpoint;
mod destination;
mod page_cache;
mod reader;
mod record;
mod reservations;
mod survey;
mod work_file;

use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use checkpoint::Checkpoints;
use destination::Destination;
use page_cache::DirectReader;
pub use reader::ProvenReader;
use record::Record;
use reservations::Reservations;
use survey::{Survey, Unproven};
use work_file::{WorkFile, naming};

use crate::{BlockSet, Layout, ProvenBlock, Sink, SinkError};

/// How often blocks that changed on disk are fetched again before the sink gives up.
const MAX_REPAIRS: u32 = 3;

/// Downloads to a file, and resumes from whatever an earlier download to that path left.
pub struct FileSink {
    destination: Destination,
    partial: Arc<WorkFile>,
    record: Arc<Record>,
    checkpoints: Checkpoints,
    reservations: Reservations,
    held: ProvenReader,
    unproven: Unproven,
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
    /// Every block is synced and has been read back. The file last changed at this time.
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
        let partial = Arc::new(WorkFile::lock(destination.with_extension("partial"))?);
        let record = Arc::new(Record(WorkFile::lock(destination.with_extension("resume"))?));
        if partial.is_empty() && record.is_foreign() {
            let why =
                format!("{} is in the way: it is no resume record", record.0.path().display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, why));
        }
        let mut sink = Self {
            checkpoints: Checkpoints::new(partial.clone(), record.clone()),
            reservations: Reservations::default(),
            held: ProvenReader::default(),
            unproven: Unproven::default(),
            repairs: 0,
            state: State::Unchecked,
            destination,
            partial,
            record,
        };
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
        let Survey { proven, checksums, unproven } = Survey::read(layout, file, Some(&self.record));
        self.held.reset(*layout, file.clone(), proven, checksums);
        (self.unproven, self.state) = (unproven, State::Surveyed(*layout));
    }

    /// Finishes at once if the file at the destination is this very object.
    fn adopt_finished_copy(&mut self, layout: &Layout) -> Option<()> {
        let file = self.destination.open()?;
        file.metadata().ok().filter(|found| found.len() == layout.length())?;
        let Survey { proven, checksums, .. } = Survey::read(layout, &file, None);
        proven.is_full().then(|| self.held.reset(*layout, file.into(), proven, checksums))?;
        (self.unproven, self.state) = (Unproven::default(), State::Finished(*layout));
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
        let other_object = self.record.layout().is_some_and(|old| old.object() != layout.object());
        match self.state {
            State::Surveyed(old) if is_cut_alike(&old, layout) => {}
            _ => self.survey(layout),
        }
        self.state = State::Open(*layout);
        // It may be only the header that is damaged, but then the proofs hold.
        if other_object && self.held.blocks().is_empty() {
            self.unproven = Unproven::default();
            self.resize(0)?;
        }
        self.unproven.drop_short_runs();
        self.reservations = Reservations::default();
        self.checkpoints.bypasses_cache = page_cache::is_too_large(layout.length());
        self.check_room(layout)?;
        self.resize(layout.length())?;
        self.record.prepare(layout).map_err(naming("can't write", self.record.0.path()))?;
        self.destination.sync_folder()
    }

    fn check_room(&self, layout: &Layout) -> io::Result<()> {
        let taken = self.partial.file().metadata()?.blocks() * 512;
        let needed = layout.length().saturating_sub(taken) + self.record.bytes_unreserved(layout);
        let disk = rustix::fs::fstatvfs(self.partial.file())?;
        // A file system that doesn't know its size says 0.
        let full = disk.f_blocks > 0 && disk.f_bfree.saturating_mul(disk.f_frsize) < needed;
        if full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn resize(&self, length: u64) -> io::Result<()> {
        self.partial.file().set_len(length).map_err(naming("can't resize", self.partial.path()))
    }

    fn changed_at(&self) -> io::Result<ChangeTime> {
        self.partial.file().metadata().map(|found| (found.ctime(), found.ctime_nsec()))
    }

    /// Reads every block back, and lets go of those that are no longer what was proven.
    fn read_back(&mut self, layout: Layout) -> io::Result<()> {
        self.partial.check_in_place()?;
        self.checkpoints.flush()?;
        self.resize(layout.length())?;
        self.partial.file().sync_all().map_err(naming("can't sync", self.partial.path()))?;
        let before = self.changed_at()?;
        let direct = self.checkpoints.bypasses_cache.then(|| DirectReader::open(&self.partial));
        if self.held.drop_changed_blocks(direct.flatten()) == 0 && self.changed_at()? == before {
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
        let data = layout.length() - self.held.proven_bytes();
        SinkError::DiskFull { needed: data + self.record.bytes_unreserved(&layout) }
    }
}

impl Sink for FileSink {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.prepare(layout).map_err(|error| self.fail(error))?;
        let mut blocks = self.held.blocks();
        for block in self.unproven.blocks().iter() {
            blocks.insert(block);
        }
        Ok(blocks)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        if self.state != State::Open(*block.layout()) {
            return Err(io::Error::other("the sink is not open for this object").into());
        }
        self.reservations.reserve(self.partial.file(), offset, block.layout().length());
        let written = self.partial.file().write_all_at(block.data(), offset);
        written
            .map_err(naming("can't write", self.partial.path()))
            .map_err(|error| self.fail(error))?;
        self.held.insert(block, self.unproven.learn(block.index(), block.proof()));
        self.checkpoints.add(block).map_err(|error| self.fail(error))
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        if let State::Open(layout) = self.state {
            self.unproven.choose_samples();
            if self.held.blocks().is_full() {
                self.read_back(layout).map_err(|error| self.fail(error))?;
            }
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
}

impl Drop for FileSink {
    /// A failure here costs only a second look at the last blocks.
    fn drop(&mut self) {
        let _ = self.checkpoints.flush();
    }
}

/// Whether two layouts have the same blocks, whatever the size of their packets.
fn is_cut_alike(one: &Layout, other: &Layout) -> bool {
    let blocks = |layout: &Layout| (layout.object(), layout.length(), layout.block_log2());
    blocks(one) == blocks(other)
}

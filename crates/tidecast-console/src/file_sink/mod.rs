//! A sink that writes in place and survives crashes.
//!
//! Bytes go to `PATH.partial`, and each block's proof goes to `PATH.resume`. Invariants:
//! - Nothing is at `PATH` until the whole object is synced.
//! - A block's proof is written only after its bytes are synced.
//! - Neither file is trusted: a block counts as held only once it is proven again.

mod checkpoint;
mod reader;
mod record;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use checkpoint::Checkpoints;
pub use reader::ProvenReader;
use record::Record;

use crate::{BlockSet, Layout, ProvenBlock, Sink, SinkError};

/// Downloads to a file, and resumes from whatever an earlier download to that path left.
pub struct FileSink {
    path: PathBuf,
    partial: Arc<File>,
    record: Arc<Record>,
    checkpoints: Checkpoints,
    held: ProvenReader,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// What the files hold is not known: they are new, or a write failed.
    Unchecked,
    Partial(Layout),
    Finished(Layout),
}

impl FileSink {
    /// Prepares to download to `path`. A file that is there now is replaced only at the end.
    ///
    /// This reads back and proves all that an earlier download left, so it can take a while.
    /// It fails with [`ErrorKind::ResourceBusy`] if another download is writing to `path`.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        if path.metadata().is_ok_and(|found| !found.is_file()) || path.file_name().is_none() {
            return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"));
        }
        let record = Arc::new(Record::lock(open_or_create(&record_path(&path))?)?);
        let partial = Arc::new(open_or_create(&partial_path(&path))?);
        let mut sink = Self {
            checkpoints: Checkpoints::new(partial.clone(), record.clone()),
            held: ProvenReader::default(),
            state: State::Unchecked,
            path,
            partial,
            record,
        };
        // Now rather than in `open`, when an edge would be waiting.
        if let Some(layout) = sink.record.layout() {
            sink.check_partial(&layout);
        }
        Ok(sink)
    }

    /// Reads proven bytes from any thread, during the download and after it.
    pub fn reader(&self) -> ProvenReader {
        self.held.clone()
    }

    fn check_partial(&mut self, layout: &Layout) {
        let blocks = self.record.proven_blocks(layout, &self.partial);
        self.held.reset(*layout, self.partial.clone(), blocks);
        self.state = State::Partial(*layout);
    }

    /// The file at the final path, if it is this very object.
    fn finished_copy(&self, layout: &Layout) -> Option<File> {
        let file = File::open(&self.path).ok()?;
        let same = file.metadata().ok()?.len() == layout.length()
            && blake3::Hasher::new().update_reader(&file).ok()?.finalize() == layout.object().0;
        same.then_some(file)
    }

    fn prepare(&mut self, layout: &Layout) -> io::Result<()> {
        if let State::Finished(finished) = self.state {
            let other = io::Error::other("this sink has finished with another object");
            return if finished == *layout { Ok(()) } else { Err(other) };
        }
        if let Some(file) = self.finished_copy(layout) {
            self.held.reset(*layout, Arc::new(file), BlockSet::full(layout.blocks()));
            self.state = State::Finished(*layout);
            fs::remove_file(partial_path(&self.path))?;
            return fs::remove_file(record_path(&self.path));
        }
        if self.state != State::Partial(*layout) {
            self.checkpoints.flush()?;
            self.check_partial(layout);
        }
        self.partial.set_len(layout.length())?;
        self.record.prepare(layout)?;
        self.sync_folder()
    }

    fn move_into_place(&mut self, layout: Layout) -> io::Result<()> {
        self.checkpoints.flush()?;
        self.partial.sync_all()?;
        fs::rename(partial_path(&self.path), &self.path)?;
        self.state = State::Finished(layout);
        self.sync_folder()?;
        fs::remove_file(record_path(&self.path))
    }

    fn sync_folder(&self) -> io::Result<()> {
        File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()
    }

    /// Saves what can be saved. A failed sync may have lost pages, so all is checked again later.
    fn fail(&mut self, error: io::Error) -> SinkError {
        let _first_error_wins = self.checkpoints.flush();
        let State::Partial(layout) = self.state else { return error.into() };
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
        Ok(self.held.blocks())
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        if self.state != State::Partial(*block.layout()) {
            return Err(io::Error::other("the sink is not open for this object").into());
        }
        self.partial.write_all_at(block.data(), offset).map_err(|error| self.fail(error))?;
        self.held.insert(block.index());
        self.checkpoints.add(block).map_err(|error| self.fail(error))
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        match self.state {
            State::Finished(_) => Ok(()),
            State::Partial(layout) if self.held.blocks().is_full() => {
                self.move_into_place(layout).map_err(|error| self.fail(error))
            }
            _ => Err(io::Error::other("the sink does not hold every block").into()),
        }
    }
}

impl Drop for FileSink {
    /// A failure here costs only the last blocks, or leaves two empty files.
    fn drop(&mut self) {
        let _ = self.checkpoints.flush();
        let unused = self.partial.metadata().is_ok_and(|partial| partial.len() == 0);
        if unused && !matches!(self.state, State::Finished(_)) {
            let _ = fs::remove_file(partial_path(&self.path));
            let _ = fs::remove_file(record_path(&self.path));
        }
    }
}

fn partial_path(path: &Path) -> PathBuf {
    path.with_added_extension("partial")
}

fn record_path(path: &Path) -> PathBuf {
    path.with_added_extension("resume")
}

fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

//! Where a download puts its bytes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use crate::{BlockSet, Coding, Control, Layout, ObjectId, ProvenBlock, ProvenSpan, Scratch};

/// Takes an object's blocks, in any order, each only after it is proven.
pub trait Sink {
    /// Called as a download starts, with the hash that it must have if that is pinned. What the
    /// sink holds may be another version's, so it should show none of that as the download's.
    ///
    /// A call that takes long may fail with [`io::ErrorKind::Interrupted`] once `control` is cancelled.
    fn begin(&mut self, expected: Option<ObjectId>, control: &Control) {
        let _ = (expected, control);
    }

    /// Called before each [`Self::open`], with the generations in which a channel brings the object.
    fn learn_coding(&mut self, coding: &Coding) {
        let _ = coding;
    }

    /// Called once the object is known. Returns the blocks that need not be fetched. Their length may
    /// differ from that in an earlier download of the same object.
    ///
    /// Reserve the object's room here, at the first write, or as blocks come. If the first write finds the
    /// disk full because coded rows have taken the room, they are dropped and it is tried again.
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError>;

    /// Takes `block.data()`, which belongs at `offset`.
    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError>;

    /// Called when every block has been handed over, to check what is stored. If it returns
    /// `false`, [`Self::open`] is called again, and the blocks that it then lacks are fetched.
    fn confirm(&mut self) -> Result<bool, SinkError> {
        Ok(true)
    }

    /// Called once the sink has confirmed that it holds every block.
    fn finish(&mut self) -> Result<(), SinkError>;

    /// Where coded rows wait to be decoded. It is asked after each [`Self::open`] that leaves
    /// blocks to fetch, and `layout` has the title's own symbol size and runs.
    ///
    /// With `None`, the library keeps a file in [`scratch_folder`](crate::scratch_folder).
    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        let _ = layout;
        Ok(None)
    }

    /// Reads back the blocks that the sink holds, so that each stands in for as many coded rows.
    ///
    /// With `None`, a generation that was partly held before this download is received whole, but
    /// for the spans that an old version has.
    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        None
    }

    /// Takes decoded spans on the threads that decode, which is faster than [`Self::write`]. It is
    /// asked after each [`Self::open`].
    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        None
    }

    /// Places that may have some of the object's bytes at the same offsets, such as its previous
    /// version. It is asked after each [`Self::open`]. Before anything is fetched, whatever in them
    /// proves right is given to [`Self::write`].
    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        Vec::new()
    }

    /// Called once the old versions have been searched, so that their room can be used again.
    fn old_versions_searched(&mut self) {}

    /// Return `Some(self)` to let any method be called on another thread. Events then go on while
    /// one takes long.
    fn as_send(&mut self) -> Option<&mut (dyn Sink + Send)> {
        None
    }

    /// Whether [`Self::scratch`] gives scratch space. Any rows of the title in
    /// [`scratch_folder`](crate::scratch_folder) are then another download's, and stay.
    fn has_own_scratch(&self) -> bool {
        false
    }
}

/// Stores proven bytes, on several other threads than the sink's at once.
pub trait SpanWriter: Send + Sync {
    /// Stores all of a span's blocks, of which the sink may hold some already. The bytes start on a
    /// page of memory.
    fn write_span(&self, span: &ProvenSpan<'_>) -> io::Result<()>;

    /// On how many threads at most it wants spans at once.
    fn most_threads(&self) -> usize {
        usize::MAX
    }
}

/// Reads stored bytes, on another thread than the sink's.
pub trait BlockReader: Send + Sync {
    /// Fills `bytes` with the whole block at `offset`, and returns whether it could.
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool;
}

impl BlockReader for File {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        self.read_exact_at(bytes, offset).is_ok()
    }
}

/// Opens a file for [`Download::reusing`](crate::Download::reusing). It must be a regular file.
pub fn open_old_version(path: &Path) -> io::Result<Arc<dyn BlockReader>> {
    if !path.metadata()?.is_file() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file"));
    }
    Ok(Arc::new(File::open(path)?))
}

/// Why a sink can't go on. The download ends, and a new one resumes from what the sink holds.
#[derive(Debug, thiserror::Error)]
pub enum SinkError {
    /// There is no room.
    #[error("the disk is full: {needed} more bytes are needed")]
    DiskFull {
        /// Bytes still to be stored.
        needed: u64,
    },
    /// Anything else.
    #[error(transparent)]
    Io(#[from] io::Error),
}

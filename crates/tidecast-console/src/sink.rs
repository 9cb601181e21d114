//! Where a download puts its bytes.

use std::io;

use crate::{BlockSet, Layout, ProvenBlock};

/// Takes an object's blocks, in any order, each only after it is proven.
pub trait Sink {
    /// Called once the object is known. Returns the blocks that need not be fetched.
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

//! Where a download puts its bytes.

use std::io;

use crate::{BlockSet, Layout, ProvenBlock};

/// Takes an object's blocks, in any order, each once and only after it is proven.
pub trait Sink {
    /// Called once the object is known. Returns the blocks that the sink already holds.
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError>;

    /// Takes `block.data()`, which belongs at `offset`.
    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError>;

    /// Called when every block has been handed over.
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

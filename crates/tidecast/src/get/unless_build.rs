//! Lets a download to a file find out that its title may be a build, with no look-up of its own.

use std::io;
use std::sync::Arc;

use tidecast_builds::Index;
use tidecast_console::{
    BlockReader, BlockSet, Control, FileSink, Layout, ObjectId, ProvenBlock, Scratch, Sink,
    SinkError, SpanWriter,
};

/// A [`FileSink`] that ends the download before it opens, if the title has an index's length.
pub struct UnlessBuild {
    pub sink: FileSink,
    /// Whether an earlier try has shown that the title is no build, whatever its length.
    pub is_known_file: bool,
    /// The title's, once an edge has told it.
    pub length: Option<u64>,
}

impl UnlessBuild {
    pub fn may_be_build(&self) -> bool {
        !self.is_known_file && self.length.is_some_and(Index::may_be)
    }
}

impl Sink for UnlessBuild {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.length = Some(layout.length());
        match self.may_be_build() {
            true => Err(io::Error::other("the title may be a build").into()),
            false => self.sink.open(layout),
        }
    }

    fn begin(&mut self, expected: Option<ObjectId>, control: &Control) {
        self.sink.begin(expected, control);
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        self.sink.write(offset, block)
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        self.sink.confirm()
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.sink.finish()
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        self.sink.scratch(layout)
    }

    fn as_send(&mut self) -> Option<&mut (dyn Sink + Send)> {
        Some(self)
    }

    fn has_own_scratch(&self) -> bool {
        self.sink.has_own_scratch()
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        self.sink.block_reader()
    }

    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        self.sink.span_writer()
    }

    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        self.sink.old_versions()
    }

    fn old_versions_searched(&mut self) {
        self.sink.old_versions_searched();
    }
}

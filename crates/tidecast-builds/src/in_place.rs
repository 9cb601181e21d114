//! Repairs or updates a single-file title where it is, with no room for a second copy.

use std::fs::File;
use std::io::{self, ErrorKind, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use tidecast_console::{BlockReader, BlockSet, Layout, ProvenBlock, Sink, SinkError};

use crate::disk::users;

/// How often a file that is still wrong afterwards is mended again.
const MAX_REPAIRS: u32 = 3;

/// A sink that writes into an existing file only the blocks that differ.
///
/// They wait beside it until all have come, so a download that ends early leaves the file as it
/// was. A crash in the last moments leaves some of them written, and a new download adds the rest.
pub struct InPlaceSink {
    file: Arc<File>,
    /// The blocks that differ, end to end, and where each belongs.
    waiting: File,
    places: Vec<Range<u64>>,
    layout: Option<Layout>,
    repairs: u32,
}

impl InPlaceSink {
    /// Fails with [`ErrorKind::ResourceBusy`] if another program has the file open.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref().canonicalize()?;
        let found = path.metadata()?;
        if !found.is_file() || found.nlink() > 1 || found.permissions().readonly() {
            let why = "it is read-only, has other names, or is not a regular file";
            return Err(io::Error::new(ErrorKind::InvalidInput, why));
        }
        if let Some(user) = users::of(&path).first() {
            let why = format!("it is in use by {}", user.program);
            return Err(io::Error::new(ErrorKind::ResourceBusy, why));
        }
        let file = File::options().read(true).write(true).open(&path)?.into();
        let waiting = tempfile::tempfile_in(path.parent().expect("a file is in a folder"))?;
        Ok(Self { file, waiting, places: Vec::new(), layout: None, repairs: 0 })
    }

    fn write_waiting(&mut self, layout: Layout) -> io::Result<()> {
        let mut end = self.waiting.stream_position()?;
        // Backwards, so that the room of each can be given back at once.
        while let Some(place) = self.places.pop() {
            let mut bytes = vec![0; (place.end - place.start) as usize];
            end -= bytes.len() as u64;
            self.waiting.read_exact_at(&mut bytes, end)?;
            self.waiting.set_len(end)?;
            self.file.write_all_at(&bytes, place.start)?;
        }
        if self.file.metadata()?.len() != layout.length() {
            self.file.set_len(layout.length())?;
        }
        self.file.sync_all()
    }

    fn is_whole(&self, layout: Layout) -> io::Result<bool> {
        (&*self.file).rewind()?;
        Ok(blake3::Hasher::new().update_reader(&*self.file)?.finalize() == layout.object().0)
    }
}

impl Sink for InPlaceSink {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        (self.layout, self.places) = (Some(*layout), Vec::new());
        self.waiting.rewind()?;
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        vec![self.file.clone()]
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let mut old = vec![0; block.data().len()];
        if !self.file.read_block(offset, &mut old) || old != block.data()[..] {
            self.waiting.write_all(block.data())?;
            self.places.push(offset..offset + old.len() as u64);
        }
        Ok(())
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        let layout = self.layout.expect("it was opened");
        self.write_waiting(layout)?;
        if self.is_whole(layout)? {
            return Ok(true);
        }
        self.repairs += 1;
        let why = "the file was changed by another program, or the disk is failing";
        if self.repairs > MAX_REPAIRS { Err(io::Error::other(why).into()) } else { Ok(false) }
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}

//! The operator's file, as the first copy of an object.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quinn::SendStream;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;

use crate::files::{BlockFiles, prove};
use crate::{Error, ReadError, SharedBytes, index, transfer};

/// A hashed file, whose proofs are in an unnamed temporary file.
#[derive(Debug)]
pub struct SourceFile {
    path: PathBuf,
    files: Arc<BlockFiles>,
    stamp: Stamp,
}

/// A file's length, and when it was last written.
type Stamp = (u64, i64, i64);

impl SourceFile {
    /// The length of a file, if it is one that can be published.
    pub fn length(path: &Path) -> Result<u64, Error> {
        let metadata = path.metadata().map_err(Error::at(path))?;
        if !metadata.is_file() {
            return Err(Error::at(path)(io::Error::other("not a regular file")));
        }
        Ok(metadata.len())
    }

    /// Hashes a file of `length` bytes, telling `progress` the size of each piece that it reads.
    pub fn hash(
        path: &Path,
        length: u64,
        block_log2: u8,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Self, Error> {
        let shape = index::shape(length, block_log2)?;
        let data = File::open(path).map_err(Error::at(path))?;
        let stamp = stamp(&data).map_err(Error::at(path))?;
        let scratch = std::env::temp_dir();
        let proofs = tempfile::tempfile_in(&scratch).map_err(Error::at(&scratch))?;
        let read = |offset, bytes: &mut [u8]| {
            data.read_exact_at(bytes, offset).inspect(|()| progress(bytes.len() as u64))
        };
        let object = index::build(&shape, &read, &proofs).map_err(|cause| match cause.kind() {
            io::ErrorKind::UnexpectedEof => Error::Changed(path.to_owned()),
            io::ErrorKind::StorageFull => Error::at(&scratch)(cause),
            _ => Error::at(path)(cause),
        })?;
        let layout = Layout::new(object, length, block_log2)?;
        let source = Self {
            path: path.to_owned(),
            files: Arc::new(BlockFiles { layout, data, proofs }),
            stamp,
        };
        source.check_unchanged()?;
        Ok(source)
    }

    /// The file as an object.
    pub fn layout(&self) -> Layout {
        self.files.layout
    }

    /// Fails if the file has been written to since hashing began, even where it was already read.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        let now = stamp(&self.files.data).map_err(Error::at(&self.path))?;
        if now != self.stamp || now.0 != self.layout().length() {
            return Err(Error::Changed(self.path.clone()));
        }
        Ok(())
    }

    /// Sends a run of blocks to a [`Hold::receive`](crate::Hold::receive), without the bytes that its lender has.
    pub async fn send(
        &self,
        run: Range<BlockIndex>,
        shared: &SharedBytes,
        stream: &mut SendStream,
    ) -> Result<(), Error> {
        let (files, layout) = (self.files.clone(), self.layout());
        let read = move |block| prove(&layout, block, || files.read_block(block, Vec::new()));
        transfer::send((&layout, shared), run, read, stream)
            .await
            .map_err(|error| self.explain(error))
    }

    fn explain(&self, error: Error) -> Error {
        match error {
            Error::Read(ReadError::Disk(_, cause))
                if cause.kind() != io::ErrorKind::UnexpectedEof =>
            {
                Error::at(&self.path)(cause)
            }
            Error::Read(_) => Error::Changed(self.path.clone()),
            other => other,
        }
    }
}

fn stamp(file: &File) -> io::Result<Stamp> {
    file.metadata().map(|metadata| (metadata.len(), metadata.mtime(), metadata.mtime_nsec()))
}

//! The operator's file, as the first copy of an object.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quinn::SendStream;
use rustix::fs::{AtFlags, StatxFlags};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;

use crate::files::{BlockFiles, prove};
use crate::{Error, ReadError, SharedBytes, index, transfer};

/// A file to publish. Every check and every byte that is sent goes by this one descriptor, and holds only while the
/// file has the stamp that it had here.
#[derive(Debug)]
pub struct OpenFile {
    /// For messages. It may name another file by now.
    path: PathBuf,
    data: File,
    stamp: Stamp,
}

/// A hashed file, whose proofs are in an unnamed temporary file.
#[derive(Debug)]
pub struct SourceFile {
    path: PathBuf,
    files: Arc<BlockFiles>,
    stamp: Stamp,
}

/// A file's length, and when it was last written.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Stamp {
    length: u64,
    seconds: i64,
    nanoseconds: u32,
}

impl OpenFile {
    /// Fails unless it is a regular file.
    pub fn open(path: &Path) -> Result<Self, Error> {
        // To open a pipe would wait for its writer.
        if !path.metadata().map_err(Error::at(path))?.is_file() {
            return Err(Error::at(path)(io::Error::other("not a regular file")));
        }
        Self::new(File::open(path).map_err(Error::at(path))?, path)
    }

    /// A regular file that is open already, and what to call it.
    pub fn new(data: File, path: &Path) -> Result<Self, Error> {
        Ok(Self { stamp: Stamp::of(&data).map_err(Error::at(path))?, path: path.into(), data })
    }

    /// Its descriptor.
    pub fn data(&self) -> &File {
        &self.data
    }

    /// Its length when it was opened.
    pub fn length(&self) -> u64 {
        self.stamp.length
    }

    /// Fails if it has been written to since then.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        self.stamp.check(&self.data, &self.path)
    }
}

impl SourceFile {
    /// Hashes a file, telling `progress` the size of each piece that it reads.
    pub fn hash(
        file: OpenFile,
        block_log2: u8,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Self, Error> {
        let (length, OpenFile { ref path, data, stamp }) = (file.length(), file);
        let shape = index::shape(length, block_log2)?;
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

    /// Fails if the file has been written to since it was opened, even where it was already read.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        self.stamp.check(&self.files.data, &self.path)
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

impl Stamp {
    fn of(file: &File) -> io::Result<Self> {
        // FUSE and NFS would otherwise answer from a cache, and show an earlier write only later.
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        let stat = rustix::fs::statx(file, "", flags, StatxFlags::SIZE | StatxFlags::MTIME)?;
        Ok(Self {
            length: stat.stx_size,
            seconds: stat.stx_mtime.tv_sec,
            nanoseconds: stat.stx_mtime.tv_nsec,
        })
    }

    fn check(self, file: &File, path: &Path) -> Result<(), Error> {
        match Self::of(file).map_err(Error::at(path))? == self {
            true => Ok(()),
            false => Err(Error::Changed(path.into())),
        }
    }
}

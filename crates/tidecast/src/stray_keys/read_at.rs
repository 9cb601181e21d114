//! Bytes that several decoders read, each at its own place.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use tidecast_builds::ProvenFile;

pub trait ReadAt {
    /// As [`FileExt::read_at`].
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    fn length(&self) -> io::Result<u64>;
}

impl ReadAt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        FileExt::read_at(self, buffer, offset)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }
}

impl ReadAt for ProvenFile<'_> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        ProvenFile::read_at(self, buffer, offset).map_err(io::Error::other)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.size())
    }
}

//! Writes and reads whole blocks past the page cache, where the file system allows it.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use rustix::fs::OFlags;

const ALIGNMENT: usize = 4096;

pub struct Direct {
    file: Option<File>,
    buffer: Vec<u8>,
}

impl Direct {
    pub fn of(file: &File) -> Self {
        let mut options = File::options();
        options.read(true).write(true).custom_flags(OFlags::DIRECT.bits() as i32);
        let file = options.open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok();
        Self { file, buffer: Vec::new() }
    }

    /// `None` means that it must be done the usual way.
    pub fn write(&mut self, bytes: &[u8], offset: u64) -> Option<()> {
        let (file, buffer) = self.aligned(bytes.len())?;
        buffer.copy_from_slice(bytes);
        file.write_all_at(buffer, offset).ok()
    }

    pub fn read(&mut self, length: usize, offset: u64) -> Option<&[u8]> {
        let (file, buffer) = self.aligned(length)?;
        file.read_exact_at(buffer, offset).ok().map(|()| &*buffer)
    }

    fn aligned(&mut self, length: usize) -> Option<(&File, &mut [u8])> {
        let file = self.file.as_ref().filter(|_| length.is_multiple_of(ALIGNMENT))?;
        self.buffer.resize(length + ALIGNMENT, 0);
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        Some((file, &mut self.buffer[start..][..length]))
    }
}

//! What it costs to unpack a title to a folder, beyond storing it as one file.
//!
//! The times are one core's, from profiles of the benchmark's two games (`journal/unpacking-as-it-arrives.md`).

use std::ops::Range;
use std::time::Duration;

use tidecast_fabric::FolderKind;

use crate::volume::{FileId, Volume};

/// About this much of the rest lies together on the drive.
const RUN: u64 = 8 << 20;
/// About half of a frame is saved at each checkpoint.
const FRAGMENT_BYTES: u64 = 3 << 19;
/// A file's last page is half empty. Its inode and its name are written too, and also to the journal.
const FILE_BYTES: f64 = 3000.0;
/// To inflate and hash a byte, and to hash it again when it is read back.
const BYTE_NANOS: (f64, f64) = (0.35, 0.23);
/// To make a file and write it through the cache, and to read it back and give it its name.
const FILE_NANOS: (f64, f64) = (50_000.0, 55_000.0);

pub struct Folder {
    growth: f64,
    files_per_byte: f64,
    /// It stands for all that is written besides as many bytes as the title has.
    rest: FileId,
    written: u64,
    read: u64,
    /// The bytes of that which are to be read back, and have not been.
    unread: f64,
}

impl Folder {
    pub fn new(volume: &mut Volume, kind: FolderKind) -> Self {
        let files_per_gb = match kind {
            FolderKind::Packs => 1700.0,
            FolderKind::LooseFiles => 16_000.0,
        };
        let (growth, rest) = (kind.growth(), volume.create(RUN));
        Self { growth, files_per_byte: files_per_gb / 1e9, rest, written: 0, read: 0, unread: 0.0 }
    }

    /// Unpacks so many bytes of the title.
    pub fn unpack(&mut self, volume: &mut Volume, now: Duration, bytes: u64) -> Duration {
        let now = now + self.cpu_time(bytes, BYTE_NANOS.0, FILE_NANOS.0);
        self.append(volume, now, self.rest_of(bytes) as u64)
    }

    pub fn checkpoint(&mut self, volume: &mut Volume, now: Duration) {
        self.append(volume, now, FRAGMENT_BYTES);
        volume.begin_sync(now, self.rest);
    }

    /// Finishes the files of so many bytes of the title, which were read `during` this time. The core works meanwhile.
    pub fn read_back(
        &mut self,
        volume: &mut Volume,
        during: Range<Duration>,
        bytes: u64,
    ) -> Duration {
        let mut read = during.end;
        self.unread += self.rest_of(bytes);
        // Files are read in the disk's order, so it is a long way between seeks.
        if self.unread >= RUN as f64 {
            let next = self.read..self.read + std::mem::take(&mut self.unread) as u64;
            self.read = next.end;
            read = volume.read(read, self.rest, next, false);
        }
        read.max(during.start + self.cpu_time(bytes, BYTE_NANOS.1, FILE_NANOS.1))
    }

    fn append(&mut self, volume: &mut Volume, now: Duration, bytes: u64) -> Duration {
        self.written += bytes;
        volume.write(now, self.rest, self.written - bytes..self.written)
    }

    fn rest_of(&self, bytes: u64) -> f64 {
        bytes as f64 * (self.growth - 1.0 + self.files_per_byte * FILE_BYTES)
    }

    fn cpu_time(&self, bytes: u64, byte_nanos: f64, file_nanos: f64) -> Duration {
        let nanos = bytes as f64 * (self.growth * byte_nanos + self.files_per_byte * file_nanos);
        Duration::from_nanos(nanos as u64)
    }
}

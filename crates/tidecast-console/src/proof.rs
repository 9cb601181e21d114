//! The one way in which a file comes to be called verified.
//!
//! The page cache proves nothing. It has bytes that were never synced, that the disk refused or lost, and
//! that another spelling of the name has since replaced.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, fstat, fstatfs, fsync, open, openat, statx,
    syncfs,
};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use tidecast_wire::pages::Pages;

use crate::data_file::DataFile;
use crate::page_cache::{self, PAGE};
use crate::watch::{Watch, is_idle};

/// The most in one read, of which a hard disk spends a sixth on its seek. It is a multiple of every block size.
pub const RUN: usize = 4 << 20;

/// A file that has been synced, and is being read from its disk.
///
/// The file is verified once the caller has found all of its bytes right, [`Self::holds`] has then
/// said yes, and its folder has been synced.
pub struct Proof {
    data: Arc<DataFile>,
    stamp: Stamp,
    /// The bytes that were read last, and where they are in the file.
    buffer: Pages,
    buffered: Range<u64>,
}

/// Which file it is, and when it last changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp {
    device: (u32, u32),
    inode: u64,
    length: u64,
    written: (i64, i64),
    changed: (i64, i64),
}

/// Shows that a whole file system was synced, which spares each of many files a sync of its own.
#[derive(Clone, Copy)]
pub struct Synced {
    device: (u32, u32),
    began: (i64, i64),
}

impl Proof {
    /// Opens and syncs the regular file `name` in `folder`. No link is followed.
    pub fn begin(
        folder: impl AsFd,
        name: impl AsRef<OsStr>,
        synced: Option<Synced>,
    ) -> io::Result<Self> {
        // Without NONBLOCK, a pipe in the file's place would hold this up for ever.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(openat(folder, name.as_ref(), flags, Mode::empty())?);
        if !FileType::from_raw_mode(fstat(&file)?.st_mode).is_file() {
            return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"));
        }
        Self::of(DataFile::new(file.into()), synced)
    }

    pub(crate) fn of(data: Arc<DataFile>, synced: Option<Synced>) -> io::Result<Self> {
        let mut stamp = Stamp::of(data.file())?;
        if !synced.is_some_and(|it| it.device == stamp.device && stamp.changed < it.began) {
            sync(data.file())?;
            // A server stamps a write only when it gets it. But this may also be a new write.
            if std::mem::replace(&mut stamp, Stamp::of(data.file())?) != stamp {
                sync(data.file())?;
            }
        }
        Ok(Self::with_stamp(data, stamp))
    }

    fn with_stamp(data: Arc<DataFile>, stamp: Stamp) -> Self {
        let buffer = Pages::new((stamp.length.min(RUN as u64) as usize).next_multiple_of(PAGE));
        Self { data, stamp, buffer, buffered: 0..0 }
    }

    pub(crate) fn data(&self) -> &Arc<DataFile> {
        &self.data
    }

    /// The file's stamp from before anything was read.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Fills `bytes` with what the disk has at `offset`. It is quickest in rising order.
    pub fn read_exact_at(&mut self, mut bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            let found = self.read_at(offset, bytes.len())?;
            bytes.split_off_mut(..found.len()).expect("no more was asked").copy_from_slice(found);
            offset += found.len() as u64;
        }
        Ok(())
    }

    /// Up to `length` bytes that the disk has at `offset`, which end with their [`RUN`] or the file.
    pub fn read_at(&mut self, offset: u64, length: usize) -> io::Result<&[u8]> {
        let run = offset - offset % RUN as u64;
        let run = run..self.stamp.length.min(run + RUN as u64);
        let end = run.end.min(offset + length as u64);
        if offset >= run.end && length > 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        } else if length == 0 {
            return Ok(&[]);
        } else if offset < self.buffered.start || end > self.buffered.end {
            // A bad sector should cost only those who ask for it.
            self.load(run).or_else(|_| self.load(offset - offset % PAGE as u64..end))?;
        }
        Ok(&self.buffer[(offset - self.buffered.start) as usize..][..(end - offset) as usize])
    }

    fn load(&mut self, range: Range<u64>) -> io::Result<()> {
        self.buffered = 0..0;
        self.data.read_from_disk(&mut self.buffer, range.clone())?;
        self.buffered = range;
        Ok(())
    }

    /// Whether `path` is this very file, and nothing has written it since it was synced.
    pub fn holds(&self, path: &Path, watch: &Watch) -> io::Result<bool> {
        Ok(watch.vouches(self.stamp, Stamp::at(CWD, path)?, || is_idle(self.data.file())))
    }
}

/// The same proof, for another thread to read a share of the file.
impl Clone for Proof {
    fn clone(&self) -> Self {
        Self::with_stamp(self.data.clone(), self.stamp)
    }
}

impl Stamp {
    /// Of whatever has this name now, if anything. No link is followed.
    pub fn at(folder: impl AsFd, name: impl AsRef<OsStr>) -> io::Result<Option<Self>> {
        match Self::look_up(folder, name.as_ref(), AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT | Errno::NOTDIR) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// Of an open file.
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        Ok(Self::look_up(file, "".as_ref(), AtFlags::EMPTY_PATH)?)
    }

    /// The file's length.
    pub fn length(self) -> u64 {
        self.length
    }

    pub(crate) fn is_same_file(self, other: Self) -> bool {
        (self.device, self.inode) == (other.device, other.inode)
    }

    /// Whether they differ at most in the change time, which also moves with attributes.
    pub(crate) fn is_written_as(self, other: Self) -> bool {
        self == Self { changed: self.changed, ..other }
    }

    fn look_up(folder: impl AsFd, name: &OsStr, flags: AtFlags) -> Result<Self, Errno> {
        // FUSE and NFS would otherwise answer from a cache.
        let flags = flags | AtFlags::STATX_FORCE_SYNC;
        let found = statx(folder, name, flags, StatxFlags::BASIC_STATS)?;
        Ok(Self {
            device: (found.stx_dev_major, found.stx_dev_minor),
            inode: found.stx_ino,
            length: found.stx_size,
            written: (found.stx_mtime.tv_sec, found.stx_mtime.tv_nsec.into()),
            changed: (found.stx_ctime.tv_sec, found.stx_ctime.tv_nsec.into()),
        })
    }
}

impl Synced {
    /// Syncs all files and folders of the file system that has `folder`. With `None` nothing was done, as
    /// FUSE and others may ignore that call, and each file and folder needs a sync of its own.
    pub fn file_system_of(folder: impl AsFd) -> io::Result<Option<Self>> {
        let folder = reopen(folder)?;
        if !page_cache::is_on_local_disk(&folder) {
            return Ok(None);
        }
        // No later change can have an earlier stamp than this clock shows.
        let now = clock_gettime(ClockId::RealtimeCoarse);
        syncfs(&folder)?;
        Ok(Some(Self { device: Stamp::of(&folder)?.device, began: (now.tv_sec, now.tv_nsec) }))
    }
}

/// Makes the names in a folder survive a power cut.
pub(crate) fn sync_folder(folder: impl AsFd) -> io::Result<()> {
    sync(reopen(folder)?)
}

/// The same for a folder that can't be listed, and so can't be opened. Its whole file system is synced,
/// through a file with no name or else through `file`.
pub(crate) fn sync_unlisted_folder(folder: &Path, file: &Path) -> io::Result<()> {
    const FUSE: u32 = 0x6573_5546;
    let open = |path, flags| open(path, flags | OFlags::CLOEXEC, Mode::empty());
    let inside = open(folder, OFlags::TMPFILE | OFlags::WRONLY)
        .or_else(|_| open(file, OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK));
    match inside {
        // FUSE would ignore the call.
        Ok(inside) if fstatfs(&inside)?.f_type as u32 != FUSE => Ok(syncfs(inside)?),
        _ => Err(Errno::ACCESS.into()),
    }
}

/// A descriptor that only stands for a path can't be synced.
fn reopen(folder: impl AsFd) -> io::Result<File> {
    Ok(openat(folder, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn sync(file: impl AsFd) -> io::Result<()> {
    match fsync(file) {
        // Its file system has nothing to sync, like that of a disc or a read-only image.
        Err(Errno::INVAL) => Ok(()),
        outcome => Ok(outcome?),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn any_range_is_read_and_none_past_the_end() {
        let folder = crate::folder_on_disk();
        let path = folder.path().join("game");
        let bytes = Vec::from_iter((0..RUN + 5000).map(|at| (at % 251) as u8));
        fs::write(&path, &bytes).unwrap();
        let mut proof = Proof::begin(CWD, &path, None).unwrap();
        for range in [RUN - 3..RUN + 9, 0..bytes.len(), 7..8, bytes.len()..bytes.len()] {
            let mut found = vec![0; range.len()];
            proof.read_exact_at(&mut found, range.start as u64).unwrap();
            assert!(found == bytes[range]);
        }
        assert!(proof.read_exact_at(&mut [0; 2], bytes.len() as u64 - 1).is_err());
    }

    #[test]
    fn a_proof_does_not_hold_for_a_file_that_was_changed_replaced_or_deleted() {
        let folder = crate::folder_on_disk();
        let [path, other] = ["game", "other"].map(|name| folder.path().join(name));
        let meddlers: [&dyn Fn() -> io::Result<()>; 3] = [
            &|| fs::write(&path, "longer"),
            &|| fs::write(&other, "bytes").and_then(|()| fs::rename(&other, &path)),
            &|| fs::remove_file(&path),
        ];
        for meddle in meddlers {
            fs::write(&path, "bytes").unwrap();
            let (watch, proof) = (Watch::begin(&path), Proof::begin(CWD, &path, None).unwrap());
            assert!(proof.holds(&path, &watch).unwrap());
            meddle().unwrap();
            assert!(!proof.holds(&path, &watch).unwrap());
        }
    }
}

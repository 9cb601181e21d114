//! A FUSE file system that is one file, whose requests go to a drive's queue.

use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, INodeNo, KernelConfig, LockOwner,
    OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyWrite, Request, WriteFlags,
};

use super::pages::PAGE;
use super::queue::{Queue, Work};

const CAPACITY: u64 = 256 << 30;
const MOST_REQUESTS: u16 = 512;

pub struct Device(pub Arc<Queue>);

impl Filesystem for Device {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let refused = |_| io::Error::other("the kernel refused the depth of the queue");
        config.set_max_background(MOST_REQUESTS).map_err(refused)?;
        config.set_congestion_threshold(MOST_REQUESTS).map_err(refused)?;
        Ok(())
    }

    fn destroy(&self) {
        self.0.close();
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: CAPACITY,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: PAGE as u32,
            flags: 0,
        };
        reply.attr(&Duration::from_hours(24), &attributes);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.0.push(offset, length.into(), Work::Read(reply));
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.0.pages().write(offset, bytes);
        self.0.push(offset, bytes.len() as u64, Work::Write(Some(reply)));
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.0.push(0, 0, Work::Flush(reply));
    }

    /// The loop device sends this to discard or zero a range.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        _: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.0.pages().discard(offset, length);
        reply.ok();
    }
}

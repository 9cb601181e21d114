//! Asks a file system where a file's blocks are.

use std::fs::File;
use std::os::fd::AsFd;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

/// `FS_IOC_FIEMAP`, whose number has the length of the request without its extents.
const FIEMAP: Opcode = opcode::read_write::<[u64; 4]>(b'f', 11);
const SHARED: u32 = 0x2000;
const AT_ONCE: usize = 32;

#[derive(Default)]
#[repr(C)]
struct Request {
    start: u64,
    length: u64,
    flags: u32,
    found: u32,
    room: u32,
    reserved: u32,
    extents: [Extent; AT_ONCE],
}

#[derive(Default)]
#[repr(C)]
struct Extent {
    start: u64,
    physical: u64,
    length: u64,
    reserved: [u64; 2],
    flags: u32,
    padding: [u32; 3],
}

/// Where its first block is on the disk, or 0 if the file system can't tell.
pub fn first_place(file: &File) -> u64 {
    ask(file, 0, &mut Request { room: 1, ..Request::default() }).first().map_or(0, |it| it.physical)
}

/// On ext4 no file shares blocks, which spares an update several looks at each one that it changes.
pub fn can_be_shared(folder: impl AsFd) -> bool {
    const EXT4: u32 = 0xef53;
    !rustix::fs::fstatfs(folder).is_ok_and(|system| system.f_type as u32 == EXT4)
}

/// Whether it shares any, as after `cp` or a snapshot on XFS or Btrfs. A file system that can't tell shares none.
pub fn are_shared(file: &File) -> bool {
    let mut start = 0;
    loop {
        match ask(file, start, &mut Request { room: AT_ONCE as u32, ..Request::default() }) {
            extents if extents.iter().any(|it| it.flags & SHARED != 0) => return true,
            [.., last] if last.start + last.length > start => start = last.start + last.length,
            _ => return false,
        }
    }
}

/// The extents from `start` on, as many as the request has room for.
#[allow(unsafe_code, reason = "no library wraps this call")]
fn ask<'r>(file: &File, start: u64, request: &'r mut Request) -> &'r [Extent] {
    assert!(request.room as usize <= AT_ONCE);
    (request.start, request.length) = (start, u64::MAX);
    // SAFETY: this is the kernel's `struct fiemap`, and it fills no more extents than `room`.
    let asked = unsafe { ioctl(file, Updater::<FIEMAP, _>::new(request)) };
    &request.extents[..asked.map_or(0, |()| request.found as usize)]
}

//! Asks a file system whether a file shares its blocks, as after `cp` or a snapshot on XFS or Btrfs.

use std::fs::File;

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

/// A file system that can't tell is taken to share nothing.
#[allow(unsafe_code, reason = "no library wraps this call")]
pub fn are_shared(file: &File) -> bool {
    let mut start = 0;
    loop {
        let mut request =
            Request { start, length: u64::MAX, room: AT_ONCE as u32, ..Request::default() };
        // SAFETY: this is the kernel's `struct fiemap`, and it fills no more extents than `room`.
        let asked = unsafe { ioctl(file, Updater::<FIEMAP, _>::new(&mut request)) };
        match &request.extents[..asked.map_or(0, |()| request.found as usize)] {
            extents if extents.iter().any(|it| it.flags & SHARED != 0) => return true,
            [.., last] if last.start + last.length > start => start = last.start + last.length,
            _ => return false,
        }
    }
}

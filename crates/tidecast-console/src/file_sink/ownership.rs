//! Tells a download's working files from other files that have their names.
//!
//! A name shows nothing. But damage to one file must not disown the others, so any of several signs will do.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, lgetxattr};

use super::destination::Destination;
use super::record::{self, Record};
use super::{PARTIAL, RECORD, ROWS};
use crate::scratch::format;
use crate::work_file::next_data;
use crate::{Layout, ObjectId};

/// The partial file has no header, so it has this attribute, where its file system has any.
const MARK: &str = "user.tidecast.partial";

pub fn mark(partial: &File) {
    let _leaves_it_to_the_record = fsetxattr(partial, MARK, b"", XattrFlags::CREATE);
}

pub fn unmark(partial: &File) {
    let _may_have_none = fremovexattr(partial, MARK);
}

/// Fails if a working file's name is that of a file with bytes that no download wrote.
pub fn check(destination: &Destination) -> io::Result<()> {
    let [partial, record, rows] = [PARTIAL, RECORD, ROWS].map(|it| destination.with_extension(it));
    let fits_partial = |block_log2| {
        Layout::new(ObjectId([0; 32]), length(&partial), block_log2)
            .is_ok_and(|layout| Record::length(&layout) == length(&record))
    };
    // One that ended as it started has made all its files, and written to none.
    let was_only_sized =
        || record.is_file() && length(&record) == 0 && length(&rows) == 0 && is_blank(&partial);
    // A download that is starting makes its files meanwhile, so what may be foreign is found first.
    let found = [&partial, &record, &rows].into_iter().find(|path| length(path) > 0);
    let is_a_download = || {
        lgetxattr(&partial, MARK, &mut [0u8; 0]).is_ok()
            || starts_like(&record, record::MAGIC)
            || starts_like(&rows, format::MAGIC)
            || (0..32).any(fits_partial)
            || was_only_sized()
    };
    found
        .filter(|path| !is_a_download() && length(path) > 0)
        .map_or(Ok(()), |it| Err(in_the_way(it)))
}

/// Whether a file has nothing but zeros.
fn is_blank(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let (mut offset, mut bytes) = (0, vec![0; 1 << 16]);
    while let Some(start) = next_data(&file, offset) {
        match file.read_at(&mut bytes, start) {
            Ok(0) => break,
            Ok(read) if bytes[..read].iter().all(|byte| *byte == 0) => offset = start + read as u64,
            _ => return false,
        }
    }
    true
}

/// Whether a file starts with `magic`, but for a little damage. One that this user may not read is refused
/// later, for that reason.
pub fn starts_like(path: &Path, magic: &[u8]) -> bool {
    let mut start = Vec::new();
    let read = |file: File| file.take(magic.len() as u64).read_to_end(&mut start);
    match (length(path) > 0).then(|| File::open(path).and_then(read)) {
        Some(Err(error)) => error.kind() == ErrorKind::PermissionDenied,
        _ => 3 * start.iter().zip(magic).filter(|(a, b)| a == b).count() > 2 * magic.len(),
    }
}

pub fn in_the_way(path: &Path) -> io::Error {
    let why =
        format!("{} is in the way: it is no download's file. Move or delete it", path.display());
    io::Error::new(ErrorKind::AlreadyExists, why)
}

/// It is 0 for whatever is no regular file.
pub fn length(path: &Path) -> u64 {
    path.symlink_metadata().ok().filter(|found| found.is_file()).map_or(0, |found| found.len())
}

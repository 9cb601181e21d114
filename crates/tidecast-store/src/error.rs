//! What can go wrong with a copy.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::LayoutError;

/// Why an object could not be stored or passed on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk has no room for the object.
    #[error("the disk under {} is full: the object needs {needed} bytes", .path.display())]
    DiskFull {
        /// Where the object was to go.
        path: PathBuf,
        /// Its size, with its proofs and precoded rows.
        needed: u64,
    },
    /// A file or folder could not be used.
    #[error("{}: {cause}", .path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// Why.
        cause: io::Error,
    },
    /// The file being published no longer has the bytes that were hashed.
    #[error("{} changed while it was being read", .0.display())]
    Changed(PathBuf),
    /// The object is too large.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// A block on this side's disk is unusable.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The other side sent a block that is not the object's.
    #[error("block {0} arrived with the wrong bytes")]
    WrongBlock(BlockIndex),
    /// The other side stopped, stalled or went away.
    #[error("the transfer broke off at block {0}")]
    BrokenOff(BlockIndex),
}

/// Why a stored block can't be used.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The object has fewer blocks.
    #[error("the object has no block {0}")]
    NoSuchBlock(BlockIndex),
    /// Its bytes or its proof have rotted.
    #[error("block {0} does not match the object's hash")]
    Damaged(BlockIndex),
    /// The disk failed, or a file was cut short.
    #[error("block {0} can't be read: {1}")]
    Disk(BlockIndex, io::Error),
}

impl ReadError {
    /// Whether the block should be fetched again.
    pub(crate) fn needs_mending(&self) -> bool {
        match self {
            Self::NoSuchBlock(_) => false,
            Self::Damaged(_) => true,
            Self::Disk(_, cause) => !is_shortage(cause),
        }
    }
}

/// Whether the process or its host is out of descriptors or memory, which says nothing of a copy.
pub(crate) fn is_shortage(cause: &io::Error) -> bool {
    matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

impl Error {
    /// Names the path in an I/O error.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self + '_ {
        move |cause| Self::File { path: path.to_owned(), cause }
    }

    /// As [`Error::at`], for writing an object of `needed` bytes.
    pub(crate) fn writing(path: &Path, needed: u64) -> impl Fn(io::Error) -> Self + '_ {
        move |cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::DiskFull { path: path.to_owned(), needed }
            }
            _ => Self::at(path)(cause),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_descriptors_or_memory_is_no_damage() {
        let errors = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::IO];
        let is_damage = errors.map(|errno| ReadError::Disk(0, errno.into()).needs_mending());
        assert_eq!(is_damage, [false, false, false, true]);
    }
}

//! The files of a copy: the object's plain bytes, every block's whole proof in turn, and its
//! precoded rows.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::{ReadWriteFlags, preadv2};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;

use crate::ReadError;
use crate::folder::{KEEP_FREE, free_bytes};
use crate::precoded_file::{PrecodedFile, precoded_len};

/// An open copy.
#[derive(Debug)]
pub(crate) struct Files {
    pub source: BlockFiles,
    /// One for each length of run in which the copy is precoded.
    pub precoded: Vec<Arc<PrecodedFile>>,
}

/// An object's blocks. They may have holes or rot: only what [`prove`] returns is known to be right.
#[derive(Debug)]
pub(crate) struct BlockFiles {
    pub layout: Layout,
    pub data: File,
    pub proofs: File,
}

/// Whether a read may wait.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// It takes as long as the disk does.
    ForDisk,
    /// It fails unless all its bytes are in the page cache.
    Never,
}

impl Wait {
    pub(crate) fn read(self, file: &File, out: &mut [u8], offset: u64) -> io::Result<()> {
        if matches!(self, Self::ForDisk) || out.is_empty() {
            return file.read_exact_at(out, offset);
        }
        let read = preadv2(file, &mut [IoSliceMut::new(out)], offset, ReadWriteFlags::NOWAIT)?;
        if read == out.len() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }
}

impl Files {
    /// The precoded file for a [coded](Layout::coded) layout.
    pub fn precoded(&self, layout: &Layout) -> Option<Arc<PrecodedFile>> {
        self.precoded.iter().find(|file| file.layout == *layout).cloned()
    }

    /// Frees a deleted copy's room now. Otherwise that slow work falls to whichever thread lets go
    /// of the copy last, which may be one that sends channels.
    pub fn release_if_deleted(&self) -> io::Result<()> {
        for file in self.precoded.iter().map(|it| &it.file).chain([&self.source.data]) {
            if file.metadata()?.nlink() == 0 {
                file.set_len(0)?;
            }
        }
        Ok(())
    }
}

impl BlockFiles {
    /// Reads a block and its proof straight into `buffer`, with one system call for each file.
    pub fn read_block(&self, block: BlockIndex, mut buffer: Vec<u8>) -> io::Result<Vec<u8>> {
        let layout = &self.layout;
        let proven_len = layout.proven_len(block);
        buffer.clear();
        buffer.shrink_to(proven_len);
        buffer.reserve_exact(proven_len);
        // This spares zeroing the buffer. Whatever it fails to read is tried again below.
        let start = layout.block_range(block).start;
        let read = rustix::io::pread(&self.data, spare_capacity(&mut buffer), start);
        let read = read.unwrap_or(0).min(layout.block_len(block));
        buffer.resize(proven_len, 0);
        self.read_part(block, read, &mut buffer[read..], Wait::ForDisk)?;
        Ok(buffer)
    }

    /// Reads a block and its proof from byte `at`, with no check.
    pub fn read_part(
        &self,
        block: BlockIndex,
        at: usize,
        out: &mut [u8],
        wait: Wait,
    ) -> io::Result<()> {
        let (layout, data_len) = (&self.layout, self.layout.block_len(block));
        let (data, proof) = out.split_at_mut(data_len.saturating_sub(at).min(out.len()));
        let in_proof = at.saturating_sub(data_len);
        wait.read(&self.data, data, layout.block_range(block).start + at as u64)?;
        wait.read(&self.proofs, proof, proof_offset(layout, block) + in_proof as u64)
    }

    /// Only proven bytes are ever written, so writers need no lock, even in different processes.
    pub fn write(&self, block: &ProvenBlock) -> io::Result<()> {
        let (layout, index) = (&self.layout, block.index());
        self.data.write_all_at(block.data(), layout.block_range(index).start)?;
        self.proofs.write_all_at(block.proof().as_flattened(), proof_offset(layout, index))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.data.sync_all()?;
        self.proofs.sync_all()
    }
}

/// Proves what `read` gives for a block.
pub(crate) fn prove(
    layout: &Layout,
    block: BlockIndex,
    read: impl FnOnce() -> io::Result<Vec<u8>>,
) -> Result<ProvenBlock, ReadError> {
    if block >= layout.blocks() {
        return Err(ReadError::NoSuchBlock(block));
    }
    let bytes = read().map_err(|cause| ReadError::Disk(block, cause))?;
    ProvenBlock::prove(layout, block, bytes).map_err(|_| ReadError::Damaged(block))
}

/// Where a block's proof starts. For the block past the last, the length of the file.
pub(crate) fn proof_offset(layout: &Layout, block: BlockIndex) -> u64 {
    u64::from(block) * layout.proof_len() as u64
}

/// What a copy takes on disk, with one set of precoded rows.
pub(crate) fn stored_bytes(layout: &Layout) -> u64 {
    layout.length() + proof_offset(layout, layout.blocks()) + precoded_len(layout)
}

/// Gives a file its room, if it is shorter than `length`.
pub(crate) fn reserve(file: &File, length: u64) -> io::Result<()> {
    let missing = length.saturating_sub(file.metadata()?.len());
    if missing == 0 {
        return Ok(());
    }
    // A failing `fallocate` takes all that is free first, which would starve the log.
    if free_bytes(&rustix::fs::fstatvfs(file)?) < missing + KEEP_FREE {
        return Err(io::ErrorKind::StorageFull.into());
    }
    match rustix::fs::fallocate(file, FallocateFlags::empty(), 0, length) {
        Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(length),
        reserved => Ok(reserved?),
    }
}

/// Asks the kernel to drop bytes from the page cache. Bytes just written stay, but start on their way
/// to the disk, so that no huge sync at the end holds up the fleet's log.
pub(crate) fn uncache(file: &File, bytes: Range<u64>) {
    let length = NonZeroU64::new(bytes.end - bytes.start);
    // Only a hint: the sync that follows reports real failures.
    let _ = rustix::fs::fadvise(file, bytes.start, length, Advice::DontNeed);
}

//! The resume record: a header, then a fixed slot for each block's proof, zeros until it is held.
//!
//! The header is [`MAGIC`], which ends in the version, then the object's hash, its length as
//! 8 big-endian bytes, and the block size's logarithm. Each slot leads to the object's hash by
//! itself, so damage to one costs one block, and damage to the header costs none.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tidecast_wire::ids::{BlockIndex, ObjectId};

use crate::{BlockSet, Layout, ProvenBlock};

const MAGIC: &[u8; 18] = b"tidecast-resume-1\n";
const HEADER_LEN: usize = MAGIC.len() + 32 + 8 + 1;

pub struct Record(File);

/// A proof, and where in the record it goes.
pub struct Claim {
    offset: u64,
    proof: Box<[u8]>,
}

impl Claim {
    pub fn new(block: &ProvenBlock) -> Self {
        let proof = &block.coded()[block.data().len()..][..block.layout().proof_len()];
        Self { offset: slot(block.layout(), block.index()), proof: proof.into() }
    }
}

impl Record {
    /// Takes the file for this process alone.
    pub fn lock(file: File) -> io::Result<Self> {
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(ErrorKind::ResourceBusy, "another download is writing to it"))
            }
        }
    }

    /// The object that the header names, if it can be read.
    pub fn layout(&self) -> Option<Layout> {
        let mut header = [0; HEADER_LEN];
        self.0.read_exact_at(&mut header, 0).ok()?;
        let (object, rest) = header.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (length, block_log2) = rest.split_first_chunk()?;
        Layout::new(ObjectId(*object), u64::from_be_bytes(*length), block_log2[0]).ok()
    }

    /// Writes the header and reserves every slot, so that a disk that fills up loses no claim.
    pub fn prepare(&self, layout: &Layout) -> io::Result<()> {
        let length = slot(layout, layout.blocks());
        self.0.set_len(length)?;
        match fallocate(&self.0, FallocateFlags::empty(), 0, length) {
            Ok(()) | Err(Errno::OPNOTSUPP) => {}
            Err(errno) => return Err(errno.into()),
        }
        let (object, length) = (layout.object().0, layout.length().to_be_bytes());
        self.0.write_all_at(&[&MAGIC[..], &object, &length, &[layout.block_log2()]].concat(), 0)
    }

    /// The room that [`Self::prepare`] still needs.
    pub fn bytes_unreserved(&self, layout: &Layout) -> u64 {
        let reserved = self.0.metadata().map_or(0, |file| file.blocks() * 512);
        slot(layout, layout.blocks()).saturating_sub(reserved)
    }

    /// Durably claims blocks whose bytes are already synced.
    pub fn claim(&self, claims: &[Claim]) -> io::Result<()> {
        claims.iter().try_for_each(|claim| self.0.write_all_at(&claim.proof, claim.offset))?;
        self.0.sync_data()
    }

    /// The claimed blocks of `data` that lead to the object's hash. One that can't be read doesn't.
    pub fn proven_blocks(&self, layout: &Layout, data: &File) -> BlockSet {
        let mut proven = BlockSet::empty(layout.blocks());
        let mut proof = vec![0; layout.proof_len()];
        let mut coded = Vec::new();
        for block in 0..layout.blocks() {
            let read = self.0.read_exact_at(&mut proof, slot(layout, block));
            // An object of one block has an empty proof, and is simply hashed.
            if read.is_err() || (!proof.is_empty() && proof.iter().all(|&byte| byte == 0)) {
                continue;
            }
            coded.resize(layout.block_len(block), 0);
            if data.read_exact_at(&mut coded, layout.block_range(block).start).is_err() {
                continue;
            }
            coded.extend_from_slice(&proof);
            coded.resize(layout.coded_len(block), 0);
            coded = match ProvenBlock::prove(layout, block, coded) {
                Ok(good) => {
                    proven.insert(block);
                    good.into_buffer()
                }
                Err((_, buffer)) => buffer,
            };
        }
        proven
    }
}

/// Closing is not enough: a child that any thread is starting shares the lock until it has `exec`ed.
impl Drop for Record {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

fn slot(layout: &Layout, block: BlockIndex) -> u64 {
    HEADER_LEN as u64 + u64::from(block) * layout.proof_len() as u64
}

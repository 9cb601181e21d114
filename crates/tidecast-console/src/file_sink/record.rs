//! The resume record: a header, then a fixed slot for each block's proof, zeros until it is held.
//!
//! The header is [`MAGIC`], which ends in the version, then the object's hash, its length as
//! 8 big-endian bytes, and the block size's logarithm. Each slot leads to the object's hash by
//! itself, so damage to one affects no other, and damage to the header affects none.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tidecast_wire::ids::{BlockIndex, ObjectId};
use tidecast_wire::proof::{NO_SIBLING, Node};

use crate::Layout;
use crate::work_file::{WorkFile, naming};

pub const MAGIC: &[u8; 18] = b"tidecast-resume-1\n";
pub const HEADER_LEN: usize = MAGIC.len() + 32 + 8 + 1;

pub struct Record(pub WorkFile);

/// A proof, and where in the record it goes.
pub struct Claim {
    offset: u64,
    proof: Box<[Node]>,
}

impl Claim {
    pub fn new(layout: &Layout, block: BlockIndex, proof: &[Node]) -> Self {
        Self { offset: slot(layout, block), proof: proof.into() }
    }
}

impl Record {
    /// The object that the header names, if it can be read.
    pub fn layout(&self) -> Option<Layout> {
        recorded_in(self.0.file())
    }

    /// Writes the header and reserves every slot, so that a disk that fills up loses no claim.
    pub fn prepare(&self, layout: &Layout) -> io::Result<()> {
        let (file, length) = (self.0.file(), Self::length(layout));
        let reserve = || match fallocate(file, FallocateFlags::empty(), 0, length) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(errno) => Err(errno.into()),
        };
        let sized = self.0.resize(length).and_then(|()| reserve());
        sized.map_err(naming("can't write", self.0.path()))?;
        self.0.write(&header(MAGIC, layout), 0)
    }

    /// The room that [`Self::prepare`] still needs.
    pub fn bytes_unreserved(&self, layout: &Layout) -> u64 {
        Self::length(layout).saturating_sub(self.0.taken())
    }

    pub fn length(layout: &Layout) -> u64 {
        slot(layout, layout.blocks())
    }

    /// Claims blocks whose bytes are already synced.
    pub fn claim(&self, claims: &[Claim]) -> io::Result<()> {
        claims.iter().try_for_each(|claim| self.0.write(claim.proof.as_flattened(), claim.offset))
    }

    /// What a block's slot holds, if anything. An object of one block has an empty proof.
    pub fn proof(&self, layout: &Layout, block: BlockIndex) -> Option<Vec<Node>> {
        let mut proof = vec![NO_SIBLING; layout.proof_len() / size_of::<Node>()];
        self.0.file().read_exact_at(proof.as_flattened_mut(), slot(layout, block)).ok()?;
        (proof.is_empty() || proof.iter().any(|node| *node != NO_SIBLING)).then_some(proof)
    }
}

/// The object that a record's header names, if it can be read.
pub fn recorded_in(file: &File) -> Option<Layout> {
    read_header(MAGIC, file)
}

pub fn header(magic: &[u8; 18], layout: &Layout) -> Vec<u8> {
    [&magic[..], &layout.object().0, &layout.length().to_be_bytes(), &[layout.block_log2()]]
        .concat()
}

pub fn read_header(magic: &[u8; 18], file: &File) -> Option<Layout> {
    let mut header = [0; HEADER_LEN];
    file.read_exact_at(&mut header, 0).ok()?;
    let (object, rest) = header.strip_prefix(magic)?.split_first_chunk()?;
    let (length, block_log2) = rest.split_first_chunk()?;
    Layout::new(ObjectId(*object), u64::from_be_bytes(*length), block_log2[0]).ok()
}

/// Where a block's proof lies in the record.
pub fn slot(layout: &Layout, block: BlockIndex) -> u64 {
    HEADER_LEN as u64 + u64::from(block) * layout.proof_len() as u64
}

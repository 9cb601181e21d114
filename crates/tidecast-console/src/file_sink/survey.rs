//! Finds out, with no network, which blocks of a file that was already on disk are the object's.
//!
//! A block is proven by its proof in the resume record, and a whole file by its hash. Any other bytes
//! wait for the hash list, as an old version does.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::{NO_SIBLING, Node, check_leaf, leaf_hash, level_above, root_hash};

use super::reader::{Checksum, checksum};
use super::record::Record;
use crate::data_file::DataFile;
use crate::proof::Proof;
use crate::work_file::next_data;
use crate::{BlockReader, BlockSet, Control, Layout};

/// What a file was found to hold.
pub struct Survey {
    pub proven: BlockSet,
    /// Of the bytes that were read, right or wrong.
    pub checksums: Vec<Checksum>,
    /// The blocks that are in no hole, right or wrong.
    pub written: BlockSet,
}

impl Survey {
    /// Reads the whole file from the disk. A block that can't be read counts as missing.
    pub fn read(
        layout: &Layout,
        disk: &mut Proof,
        record: Option<&Record>,
        control: &Control,
    ) -> io::Result<Self> {
        let file = &disk.data().file().clone();
        let count = layout.blocks();
        let (mut leaves, mut checksums) =
            (vec![NO_SIBLING; count as usize], vec![0; count as usize]);
        let (mut proven, mut written) = (BlockSet::empty(count), BlockSet::empty(count));
        let mut data = Some(0);
        for block in 0..count {
            unless_cancelled(control)?;
            let (range, length) = (layout.block_range(block), layout.block_len(block));
            data = data
                .and_then(|at| if at > range.start { data } else { next_data(file, range.start) });
            let proof = record.and_then(|record| record.proof(layout, block));
            let is_hole = data.is_none_or(|at| at >= range.end);
            let never_written = is_hole && record.is_some() && proof.is_none();
            let read = (!never_written).then(|| disk.read_at(range.start, length).ok());
            let Some(bytes) = read.flatten().filter(|it| it.len() == length) else { continue };
            let leaf = leaf_hash(layout, block, bytes);
            (leaves[block as usize], checksums[block as usize]) = (leaf, checksum(bytes));
            if proof.is_some_and(|proof| check_leaf(layout, block, leaf, &proof).is_ok()) {
                proven.insert(block);
            }
            if !is_hole {
                written.insert(block);
            }
        }
        if is_whole(layout, leaves) {
            proven = BlockSet::full(count);
        }
        Ok(Self { proven, checksums, written })
    }
}

/// Reading a whole title can take minutes, which a cancel does not wait for.
pub fn unless_cancelled(control: &Control) -> io::Result<()> {
    if control.is_cancelled() { Err(ErrorKind::Interrupted.into()) } else { Ok(()) }
}

fn is_whole(layout: &Layout, mut level: Vec<Node>) -> bool {
    while level.len() > 2 {
        level = level_above(&level);
    }
    match &level[..] {
        [left, right] => root_hash(left, right) == layout.object(),
        lone => lone == [layout.object().0],
    }
}

/// The partial file as an old version: bytes of another version, or those whose proofs were lost.
pub struct Leftovers {
    pub layout: Layout,
    pub file: Arc<DataFile>,
    pub written: BlockSet,
}

impl BlockReader for Leftovers {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let block = (offset >> self.layout.block_log2()) as BlockIndex;
        self.written.contains(block) && self.file.read_exact_at(bytes, offset).is_ok()
    }
}

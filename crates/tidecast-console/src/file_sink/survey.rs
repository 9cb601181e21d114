//! Finds out which blocks of a file that was already on disk are the object's.
//!
//! A block is proven by its own proof, or by another block's: each hash in a proof stands for a
//! whole subtree, so a subtree of the file with that hash is right throughout. The proofs of the
//! blocks that are missing therefore cover all the rest, even if the resume record is lost.

use std::fs::File;
use std::mem;
use std::os::unix::fs::FileExt;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::{NO_SIBLING, Node, check_leaf, leaf_hash, level_above, root_hash};

use super::reader::{Checksum, checksum};
use super::record::Record;
use crate::{BlockSet, Layout};

/// Blocks to fetch again from each run of unproven ones. Their proofs settle the parts of the run
/// that are sound, and what is left is this many times shorter.
const SAMPLES: u32 = 8;

/// What a file was found to hold.
pub struct Survey {
    pub proven: BlockSet,
    /// Of the bytes that were read, right or wrong.
    pub checksums: Vec<Checksum>,
    pub unproven: Unproven,
}

/// Blocks that have bytes in them, and wait for some other block's proof.
#[derive(Default)]
pub struct Unproven {
    blocks: BlockSet,
    /// The file's own hash tree, from the leaves up. A node is cleared once it has been matched.
    tree: Vec<Vec<Node>>,
    /// Whether no proof has matched since the last samples were chosen.
    fruitless: bool,
}

impl Survey {
    /// Reads the whole file. A block that can't be read counts as missing.
    pub fn read(layout: &Layout, file: &File, record: Option<&Record>) -> Self {
        let count = layout.blocks();
        let (mut leaves, mut checksums) =
            (vec![NO_SIBLING; count as usize], vec![0; count as usize]);
        let (mut written, mut buffer) = (BlockSet::empty(count), vec![0; layout.block_size()]);
        let recorded = |block| record.and_then(|record| record.proof(layout, block));
        for block in 0..count {
            let (range, bytes) =
                (layout.block_range(block), &mut buffer[..layout.block_len(block)]);
            let is_hole = match seek(file, SeekFrom::Data(range.start)) {
                Ok(data) => data >= range.end,
                Err(errno) => errno == Errno::NXIO,
            };
            let never_written = is_hole && record.is_some() && recorded(block).is_none();
            if never_written || file.read_exact_at(bytes, range.start).is_err() {
                continue;
            }
            leaves[block as usize] = leaf_hash(layout, block, bytes);
            checksums[block as usize] = checksum(bytes);
            if bytes.iter().any(|&byte| byte != 0) {
                written.insert(block);
            }
        }

        let mut tree = vec![leaves.clone()];
        while let Some(top) = tree.last().filter(|top| top.len() > 2) {
            tree.push(level_above(top));
        }
        let is_whole = match tree.last().map(Vec::as_slice) {
            Some([left, right]) => root_hash(left, right) == layout.object(),
            _ => leaves == [layout.object().0],
        };
        if is_whole {
            return Self {
                proven: BlockSet::full(count),
                checksums,
                unproven: Unproven::default(),
            };
        }
        let mut unproven = Unproven { blocks: written, tree, fruitless: false };
        let mut proven = BlockSet::empty(count);
        for (block, leaf) in (0..).zip(leaves) {
            let Some(proof) = recorded(block) else { continue };
            if check_leaf(layout, block, leaf, &proof).is_ok() {
                for block in unproven.learn(block, &proof).into_iter().chain([block]) {
                    proven.insert(block);
                }
            }
        }
        Self { proven, checksums, unproven }
    }
}

impl Unproven {
    pub fn blocks(&self) -> &BlockSet {
        &self.blocks
    }

    /// Takes in a proven block's proof, and returns the other blocks that it proves.
    pub fn learn(&mut self, block: BlockIndex, proof: &[Node]) -> Vec<BlockIndex> {
        self.blocks.remove(block);
        let mut proven = Vec::new();
        for (height, (level, hash)) in self.tree.iter_mut().zip(proof).enumerate() {
            let sibling = (block >> height) ^ 1;
            if let Some(node) = level.get_mut(sibling as usize).filter(|node| *node == hash) {
                *node = NO_SIBLING;
                let below = sibling << height..(sibling + 1) << height;
                proven.extend(below.filter(|&block| self.blocks.remove(block)));
            }
        }
        self.fruitless &= proven.is_empty();
        proven
    }

    /// Gives up on a few blocks of each run, so that they are fetched with their proofs.
    /// If the last such samples proved nothing, the bytes are not the object's, and all go.
    pub fn choose_samples(&mut self) {
        if mem::replace(&mut self.fruitless, true) {
            *self = Self::default();
        }
        self.drop_from_runs(|length| Some(length.div_ceil(SAMPLES)));
    }

    /// Gives up on the runs that are too short to be worth waiting for.
    pub fn drop_short_runs(&mut self) {
        self.drop_from_runs(|length| (length <= SAMPLES).then_some(1));
    }

    /// Gives up on every so many blocks of each run, which `step` says from the run's length.
    fn drop_from_runs(&mut self, step: impl Fn(u32) -> Option<u32>) {
        for run in self.blocks.ranges().collect::<Vec<_>>() {
            let Some(step) = step(run.end - run.start) else { continue };
            for block in run.step_by(step as usize) {
                self.blocks.remove(block);
            }
        }
        if self.blocks.is_empty() {
            *self = Self::default();
        }
    }
}

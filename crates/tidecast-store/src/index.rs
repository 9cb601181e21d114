//! Hashes an object and writes its proofs, on several cores and in flat memory.
//!
//! Blocks are taken in groups, each a subtree. A first pass writes the part of each proof that lies
//! within its group, and a second adds the part above. Only the groups' roots stay in memory.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;

use tidecast_wire::ids::{BlockIndex, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{Node, block_hash, level_above, lone_block_hash, root_hash};

use crate::files::proof_offset;

const GROUP_LEVELS: usize = 7;
const GROUP_BLOCKS: BlockIndex = 1 << GROUP_LEVELS;
const MAX_THREADS: usize = 8;
const HASH_BYTES: usize = size_of::<Node>();

/// Fills a buffer with an object's bytes from an offset.
pub(crate) type ReadAt<'a> = &'a (dyn Fn(u64, &mut [u8]) -> io::Result<()> + Sync);

/// The layout of an object whose hash is not known yet.
pub(crate) fn shape(length: u64, block_log2: u8) -> Result<Layout, crate::Error> {
    Ok(Layout::new(ObjectId::of_nothing(), length, block_log2)?)
}

/// Reads every block once, writes `proofs`, and returns the object's hash.
pub(crate) fn build(shape: &Layout, read: ReadAt<'_>, proofs: &File) -> io::Result<ObjectId> {
    if shape.blocks() <= 1 {
        let mut bytes = vec![0; shape.block_len(0)];
        read(0, &mut bytes)?;
        return Ok(lone_block_hash(&bytes));
    }
    let groups = shape.blocks().div_ceil(GROUP_BLOCKS);
    if groups == 1 {
        return Ok(hash_group(shape, 0, read, proofs)?.root());
    }
    let roots = in_parallel(groups, |group| Ok(hash_group(shape, group, read, proofs)?.top()))?;
    let upper = Tree::over(roots);
    for group in 0..groups {
        let blocks = blocks_of(shape, group);
        let offset = proof_offset(shape, blocks.start);
        let mut bytes = vec![0; blocks.len() * shape.proof_len()];
        proofs.read_exact_at(&mut bytes, offset)?;
        for proof in bytes.chunks_mut(shape.proof_len()) {
            upper.write_siblings(group as usize, &mut proof[GROUP_LEVELS * HASH_BYTES..]);
        }
        proofs.write_all_at(&bytes, offset)?;
    }
    Ok(upper.root())
}

fn blocks_of(shape: &Layout, group: u32) -> Range<BlockIndex> {
    group * GROUP_BLOCKS..shape.blocks().min((group + 1) * GROUP_BLOCKS)
}

fn hash_group(shape: &Layout, group: u32, read: ReadAt<'_>, proofs: &File) -> io::Result<Tree> {
    let blocks = blocks_of(shape, group);
    let mut buffer = vec![0; shape.block_size()];
    let leaves = blocks.clone().map(|block| {
        let (offset, bytes) =
            (shape.block_range(block).start, &mut buffer[..shape.block_len(block)]);
        read(offset, bytes).map(|()| block_hash(offset, bytes))
    });
    let tree = Tree::over(leaves.collect::<io::Result<_>>()?);
    let mut bytes = vec![0; blocks.len() * shape.proof_len()];
    for (leaf, proof) in bytes.chunks_mut(shape.proof_len()).enumerate() {
        tree.write_siblings(leaf, proof);
    }
    proofs.write_all_at(&bytes, proof_offset(shape, blocks.start))?;
    Ok(tree)
}

/// The result of each job below `jobs`, in order. The first failure stops all threads.
pub(crate) fn in_parallel<T: Clone + Default + Send>(
    jobs: u32,
    work: impl Fn(u32) -> io::Result<T> + Sync,
) -> io::Result<Vec<T>> {
    let next = AtomicU32::new(0);
    let worker = || {
        std::iter::repeat_with(|| next.fetch_add(1, Relaxed))
            .take_while(|&job| job < jobs)
            .map(|job| Ok((job, work(job)?)))
            .collect::<io::Result<Vec<_>>>()
            .inspect_err(|_| next.store(jobs, Relaxed))
    };
    let threads = thread::available_parallelism()?.get().min(MAX_THREADS).min(jobs as usize);
    thread::scope(|scope| {
        let mut results = vec![T::default(); jobs as usize];
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(worker)).collect();
        for worker in workers {
            for (job, result) in worker.join().expect("no job panics")? {
                results[job as usize] = result;
            }
        }
        Ok(results)
    })
}

/// Levels of hashes from the leaves up to a single node. A node with no sibling moves up as it is.
struct Tree(Vec<Vec<Node>>);

impl Tree {
    fn over(leaves: Vec<Node>) -> Self {
        let above = |level: &Vec<Node>| (level.len() > 1).then(|| level_above(level));
        Self(std::iter::successors(Some(leaves), above).collect())
    }

    fn top(&self) -> Node {
        self.0[self.0.len() - 1][0]
    }

    /// BLAKE3 marks the last merge of the whole object, so the root differs from [`Tree::top`].
    fn root(&self) -> ObjectId {
        let children = &self.0[self.0.len() - 2];
        root_hash(&children[0], &children[1])
    }

    fn write_siblings(&self, leaf: usize, proof: &mut [u8]) {
        for (height, (level, out)) in self.0.iter().zip(proof.chunks_mut(HASH_BYTES)).enumerate() {
            if let Some(sibling) = level.get((leaf >> height) ^ 1) {
                out.copy_from_slice(sibling);
            }
        }
    }
}

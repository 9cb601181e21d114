//! Proof that a block belongs to an object, from the object's BLAKE3 hash alone.
//!
//! The blocks' hashes are level 0 of a tree. Each level above pairs the nodes of the one below, and
//! a last node with no partner moves up unchanged. That is BLAKE3's own tree, so its root is the
//! object's hash. A proof is the block's sibling at each level, leaf to root, or zeros for none.

use std::fmt;

use blake3::hazmat::{self, HasherExt, Mode};

use crate::ids::{BlockIndex, ObjectId};
use crate::layout::Layout;

/// A node of the tree below the root: a BLAKE3 chaining value.
pub type Node = [u8; 32];

/// What a proof holds at a level where the block's ancestor has no sibling.
pub const NO_SIBLING: Node = [0; 32];

/// A block and its proof, every byte of which is fixed by the object's hash.
#[derive(Clone, PartialEq, Eq)]
pub struct ProvenBlock {
    layout: Layout,
    index: BlockIndex,
    bytes: Vec<u8>,
}

/// Why bytes are not a block of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The object has no block with this index.
    #[error("the object has no such block")]
    NoSuchBlock,
    /// There are too few or too many bytes.
    #[error("the block has the wrong length")]
    Length,
    /// The proof has a hash at a level where there is no sibling.
    #[error("the proof's padding is not zero")]
    Padding,
    /// The block and its proof lead to another hash.
    #[error("the block doesn't match the object's hash")]
    Mismatch,
}

impl ProvenBlock {
    /// Checks `bytes`: the block, then its proof. A failure hands the buffer back unchanged.
    pub fn prove(
        layout: &Layout,
        index: BlockIndex,
        bytes: Vec<u8>,
    ) -> Result<Self, (ProofError, Vec<u8>)> {
        match check(layout, index, &bytes) {
            Ok(()) => Ok(Self { layout: *layout, index, bytes }),
            Err(error) => Err((error, bytes)),
        }
    }

    /// For bytes that are a copy from a [`ProvenSpan`](crate::code::ProvenSpan).
    pub(crate) fn of_proven_span(layout: &Layout, index: BlockIndex, bytes: Vec<u8>) -> Self {
        Self { layout: *layout, index, bytes }
    }

    /// The same block, as one of a layout with another MTU or other runs.
    pub fn in_layout(self, layout: Layout) -> Self {
        assert_eq!(layout.stored(), self.layout.stored(), "the layout has other blocks");
        Self { layout, ..self }
    }

    /// The object that it belongs to.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Its place in the object.
    pub fn index(&self) -> BlockIndex {
        self.index
    }

    /// The object's bytes.
    pub fn data(&self) -> &[u8] {
        &self.bytes[..self.layout.block_len(self.index)]
    }

    /// Its sibling at each level of the tree.
    pub fn proof(&self) -> &[Node] {
        self.bytes[self.data().len()..].as_chunks().0
    }

    /// Its data and then its proof, as unicast carries them.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Gives the buffer up, for use with another block.
    pub fn into_buffer(self) -> Vec<u8> {
        self.bytes
    }
}

impl fmt::Debug for ProvenBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ProvenBlock({} of {})", self.index, self.layout.object())
    }
}

/// The leaf for the block at `offset`. An object of one block has no tree: see [`lone_block_hash`].
pub fn block_hash(offset: u64, bytes: &[u8]) -> Node {
    blake3::Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root()
}

/// The node above two siblings, at any level but the top.
pub fn parent_hash(left: &Node, right: &Node) -> Node {
    hazmat::merge_subtrees_non_root(left, right, Mode::Hash)
}

/// The object's hash, from the two nodes of the top level.
pub fn root_hash(left: &Node, right: &Node) -> ObjectId {
    ObjectId(hazmat::merge_subtrees_root(left, right, Mode::Hash).into())
}

/// The hash of an object that fits in one block.
pub fn lone_block_hash(bytes: &[u8]) -> ObjectId {
    ObjectId(blake3::hash(bytes).into())
}

/// The level above `nodes`, which must not be the two under the root.
pub fn level_above(nodes: &[Node]) -> Vec<Node> {
    let (pairs, unpaired) = nodes.as_chunks();
    let parents = pairs.iter().map(|[left, right]| parent_hash(left, right));
    parents.chain(unpaired.iter().copied()).collect()
}

/// Every block of an object that is small enough to hold in memory.
pub fn prove_all(layout: &Layout, object: &[u8]) -> Result<Vec<ProvenBlock>, ProofError> {
    if object.len() as u64 != layout.length() {
        return Err(ProofError::Length);
    }
    let blocks = || (0..).zip(object.chunks(layout.block_size()));
    let leaf = |(index, bytes)| block_hash(layout.block_range(index).start, bytes);
    let mut levels = vec![blocks().map(leaf).collect::<Vec<_>>()];
    while let Some(top) = levels.last().filter(|top| top.len() > 2) {
        levels.push(level_above(top));
    }
    let prove = |(index, bytes): (BlockIndex, &[u8])| {
        let mut proven = bytes.to_vec();
        for (height, level) in levels.iter().enumerate().take(layout.proof_len() / 32) {
            proven.extend(level.get((index as usize >> height) ^ 1).unwrap_or(&NO_SIBLING));
        }
        ProvenBlock::prove(layout, index, proven).map_err(|(error, _)| error)
    };
    blocks().map(prove).collect()
}

fn check(layout: &Layout, index: BlockIndex, bytes: &[u8]) -> Result<(), ProofError> {
    if index >= layout.blocks() {
        return Err(ProofError::NoSuchBlock);
    }
    if bytes.len() != layout.proven_len(index) {
        return Err(ProofError::Length);
    }
    let (data, proof) = bytes.split_at(layout.block_len(index));
    check_leaf(layout, index, leaf_hash(layout, index, data), proof.as_chunks().0)
}

/// The leaf for a block's bytes. For an object of one block, that is the object's hash.
pub fn leaf_hash(layout: &Layout, index: BlockIndex, data: &[u8]) -> Node {
    match layout.blocks() {
        1 => lone_block_hash(data).0,
        _ => block_hash(layout.block_range(index).start, data),
    }
}

/// Checks that a block's [`leaf_hash`] and its proof lead to the object's hash.
pub fn check_leaf(
    layout: &Layout,
    index: BlockIndex,
    leaf: Node,
    proof: &[Node],
) -> Result<(), ProofError> {
    if climb(index, layout.blocks() - 1, leaf, proof)? == layout.object() {
        Ok(())
    } else {
        Err(ProofError::Mismatch)
    }
}

/// The root that a node and its proof lead to, in a level whose last node is at `last`.
pub(crate) fn climb(
    mut position: u32,
    mut last: u32,
    mut node: Node,
    proof: &[Node],
) -> Result<ObjectId, ProofError> {
    let Some((top_sibling, siblings)) = proof.split_last() else { return Ok(ObjectId(node)) };
    for sibling in siblings {
        if position % 2 == 1 {
            node = parent_hash(sibling, &node);
        } else if position < last {
            node = parent_hash(&node, sibling);
        } else if *sibling != NO_SIBLING {
            return Err(ProofError::Padding);
        }
        (position, last) = (position / 2, last / 2);
    }
    Ok(if position == 0 { root_hash(&node, top_sibling) } else { root_hash(top_sibling, &node) })
}

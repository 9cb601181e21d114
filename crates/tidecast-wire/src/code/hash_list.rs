//! The hash of every span, with which a console proves the blocks that it decodes.

use std::fmt;

use super::Coding;
use crate::layout::Layout;
use crate::proof::{self, NO_SIBLING, Node, ProvenBlock};

/// Every span's chaining value, checked against the object's hash.
///
/// An object of one span has an empty list, as its hash proves that span.
#[derive(Clone, PartialEq, Eq)]
pub struct HashList {
    layout: Layout,
    /// The object's tree, from the spans up to the two nodes under the root.
    levels: Vec<Vec<Node>>,
}

/// The nodes are not the object's hash list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the hash list doesn't match the object's hash")]
pub struct WrongHashList;

impl HashList {
    /// How many nodes an object's list has.
    pub fn len_of(layout: &Layout) -> usize {
        Some(Coding::new(layout).spans() as usize).filter(|&spans| spans > 1).unwrap_or(0)
    }

    /// Checks that `nodes` lead to the object's hash.
    pub fn prove(layout: &Layout, nodes: Vec<Node>) -> Result<Self, WrongHashList> {
        if nodes.len() != Self::len_of(layout) {
            return Err(WrongHashList);
        }
        let mut levels = vec![nodes];
        while let Some(top) = levels.last().filter(|top| top.len() > 2) {
            levels.push(proof::level_above(top));
        }
        match levels.last().map(Vec::as_slice) {
            Some([left, right]) if proof::root_hash(left, right) != layout.object() => {
                Err(WrongHashList)
            }
            _ => Ok(Self { layout: *layout, levels }),
        }
    }

    /// The list of an object that is small enough to hold in memory.
    pub fn of(layout: &Layout, object: &[u8]) -> Result<Self, WrongHashList> {
        let coding = Coding::new(layout);
        let node = |span| {
            let range = coding.span_range(span as u32);
            let bytes = object.get(range.start as usize..range.end as usize);
            Ok(proof::block_hash(range.start, bytes.ok_or(WrongHashList)?))
        };
        Self::prove(layout, (0..Self::len_of(layout)).map(node).collect::<Result<_, _>>()?)
    }

    /// Whether `node` is in an object's list at `span`, given its siblings from there to the root.
    pub fn has(layout: &Layout, span: u32, node: Node, siblings: &[Node]) -> bool {
        proof::climb(span, Coding::new(layout).spans() - 1, node, siblings) == Ok(layout.object())
    }

    /// The list's node for the span that a block is in. The object must have several spans.
    pub fn node_above(block: &ProvenBlock) -> Node {
        let (layout, index) = (block.layout(), block.index());
        let siblings = block.proof().iter().zip(0..Coding::new(layout).span_height());
        let leaf = proof::leaf_hash(layout, index, block.data());
        siblings.fold(leaf, |node, (sibling, height)| match index >> height & 1 {
            1 => proof::parent_hash(sibling, &node),
            _ if *sibling == NO_SIBLING => node,
            _ => proof::parent_hash(&node, sibling),
        })
    }

    /// The object that it belongs to.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The list itself.
    pub fn nodes(&self) -> &[Node] {
        &self.levels[0]
    }

    /// Proves a span from the bytes of each of its blocks, and returns `None` if any is wrong.
    /// A buffer with room for [`Layout::proof_len`] more bytes is not copied.
    pub fn prove_span(&self, span: u32, blocks: Vec<Vec<u8>>) -> Option<Vec<ProvenBlock>> {
        let (layout, coding) = (&self.layout, Coding::new(&self.layout));
        let indexes = coding.blocks_in(span);
        let lengths = indexes.clone().map(|block| layout.block_len(block));
        if span >= coding.spans() || !lengths.eq(blocks.iter().map(Vec::len)) {
            return None;
        }
        let leaf = |(block, bytes): (_, &Vec<u8>)| proof::leaf_hash(layout, block, bytes);
        let mut within = vec![indexes.clone().zip(&blocks).map(leaf).collect::<Vec<_>>()];
        for height in 1..coding.span_height() as usize {
            within.push(proof::level_above(&within[height - 1]));
        }
        let prove = |(block, mut bytes): (u32, Vec<u8>)| {
            let place = (block - indexes.start) as usize;
            let below = siblings(&within, place).take(coding.span_height() as usize);
            let path = below.chain(siblings(&self.levels, span as usize));
            bytes.extend_from_slice(
                path.take(layout.proof_len() / 32).collect::<Vec<_>>().as_flattened(),
            );
            ProvenBlock::with_leaf(layout, block, bytes, within[0][place])
        };
        indexes.clone().zip(blocks).map(prove).collect()
    }
}

impl fmt::Debug for HashList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "HashList({})", self.layout.object())
    }
}

/// The sibling at each level of the node at `place` in the lowest.
fn siblings(levels: &[Vec<Node>], place: usize) -> impl Iterator<Item = Node> {
    let sibling =
        move |(height, level): (usize, &Vec<Node>)| level.get((place >> height) ^ 1).copied();
    levels.iter().enumerate().map(move |level| sibling(level).unwrap_or(NO_SIBLING))
}

//! The hash of every span, with which a console proves the blocks that it decodes.

use std::fmt;
use std::ops::Range;

use super::Coding;
use crate::ids::BlockIndex;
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

/// The bytes of a span, which are known to be the object's.
pub struct ProvenSpan<'a> {
    layout: Layout,
    blocks: Range<BlockIndex>,
    data: &'a [u8],
    /// Each block's proof, end to end.
    proofs: Vec<Node>,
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

    /// Proves a span, and returns `None` if any of its bytes is wrong.
    pub fn prove_span<'a>(&self, span: u32, data: &'a [u8]) -> Option<ProvenSpan<'a>> {
        let (layout, coding) = (self.layout, Coding::new(&self.layout));
        if span >= coding.spans() || data.len() != coding.span_len(span) {
            return None;
        }
        let (blocks, height) = (coding.blocks_in(span), coding.span_height() as usize);
        let leaves = blocks.clone().zip(data.chunks(layout.block_size()));
        let leaves = leaves.map(|(block, bytes)| proof::leaf_hash(&layout, block, bytes));
        let mut within = vec![Vec::from_iter(leaves)];
        for level in 1..height {
            within.push(proof::level_above(&within[level - 1]));
        }
        let mut proofs = Vec::new();
        for (place, block) in blocks.clone().enumerate() {
            let (start, below) = (proofs.len(), siblings(&within, place).take(height));
            let path = below.chain(siblings(&self.levels, span as usize));
            proofs.extend(path.take(layout.proof_len() / size_of::<Node>()));
            // Every leaf goes into the first block's proof, so that one vouches for the others.
            if place == 0 {
                proof::check_leaf(&layout, block, within[0][0], &proofs[start..]).ok()?;
            }
        }
        Some(ProvenSpan { layout, blocks, data, proofs })
    }
}

impl ProvenSpan<'_> {
    /// The object that it belongs to.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Its blocks.
    pub fn blocks(&self) -> Range<BlockIndex> {
        self.blocks.clone()
    }

    /// The object's bytes, from the start of the first block.
    pub fn data(&self) -> &[u8] {
        self.data
    }

    /// The bytes and the proof of one of its blocks.
    pub fn parts_of(&self, block: BlockIndex) -> (&[u8], &[Node]) {
        let place = (block - self.blocks.start) as usize;
        let nodes = self.layout.proof_len() / size_of::<Node>();
        let data = &self.data[place * self.layout.block_size()..];
        (&data[..self.layout.block_len(block)], &self.proofs[place * nodes..][..nodes])
    }

    /// A copy of one of its blocks, in `buffer`.
    pub fn block(&self, block: BlockIndex, mut buffer: Vec<u8>) -> ProvenBlock {
        let (data, proof) = self.parts_of(block);
        buffer.clear();
        buffer.reserve_exact(self.layout.proven_len(block));
        buffer.extend_from_slice(data);
        buffer.extend_from_slice(proof.as_flattened());
        ProvenBlock::of_proven_span(&self.layout, block, buffer)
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

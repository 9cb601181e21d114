//! The hash of every span, or an outline of those, with which a console proves the blocks that it decodes.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use minicbor::{Decode, Encode};

use super::Coding;
use super::outline::{self, Place, SparseTree};
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::proof::{self, NO_SIBLING, Node, ProvenBlock};

/// Every span's chaining value, or only an outline of those, checked against the object's hash.
///
/// An object of one span has an empty list, as its hash proves that span.
#[derive(Clone, PartialEq, Eq)]
pub struct HashList {
    layout: Layout,
    tree: Tree,
    outline: Vec<Node>,
}

/// How much of a hash list a console has, or asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Detail {
    /// A node for each span, which proves that span alone.
    #[n(0)]
    Spans,
    /// A few nodes for each generation, which prove it once it has been solved.
    #[n(1)]
    Outline,
}

/// The object's tree, up to the two nodes under the root.
#[derive(Clone, PartialEq, Eq)]
enum Tree {
    /// Each level, from the spans up.
    Whole(Vec<Vec<Node>>),
    Outlined(SparseTree),
}

/// The hashes of a solved generation's bytes, none of which is proven yet.
pub(super) struct Hashed {
    /// By span.
    leaves: BTreeMap<u32, Vec<Node>>,
    tree: SparseTree,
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
        if let Some([left, right]) = levels.last().map(Vec::as_slice)
            && proof::root_hash(left, right) != layout.object()
        {
            return Err(WrongHashList);
        }
        let node = |place: Place| levels[place.height as usize][place.position as usize];
        let outline = outline::places(layout).into_iter().map(node).collect();
        Ok(Self { layout: *layout, tree: Tree::Whole(levels), outline })
    }

    /// The same for what an edge sends as [`Self::nodes_in`].
    pub fn prove_in(
        detail: Detail,
        layout: &Layout,
        nodes: Vec<Node>,
    ) -> Result<Self, WrongHashList> {
        let (coding, places) = (Coding::new(layout), outline::places(layout));
        if detail == Detail::Spans || coding.generations() < 2 {
            return Self::prove(layout, nodes);
        } else if nodes.len() != places.len() {
            return Err(WrongHashList);
        }
        let tree = SparseTree::above(places.into_iter().zip(nodes.iter().copied()), coding.spans());
        let height = outline::top_height(coding.spans());
        let top = |position| tree.get(Place { height, position }).expect("an outline has no gap");
        if proof::root_hash(top(0), top(1)) != layout.object() {
            return Err(WrongHashList);
        }
        Ok(Self { layout: *layout, tree: Tree::Outlined(tree), outline: nodes })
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

    /// How much of the list it has.
    pub fn detail(&self) -> Detail {
        match self.tree {
            Tree::Whole(_) => Detail::Spans,
            Tree::Outlined(_) => Detail::Outline,
        }
    }

    /// The list itself. That of an outline is empty.
    pub fn nodes(&self) -> &[Node] {
        match &self.tree {
            Tree::Whole(levels) => &levels[0],
            Tree::Outlined(_) => &[],
        }
    }

    /// The nodes that an edge sends for the list, or for its outline.
    pub fn nodes_in(&self, detail: Detail) -> &[Node] {
        match detail {
            Detail::Spans => self.nodes(),
            Detail::Outline => &self.outline,
        }
    }

    /// Proves a span, and returns `None` if any of its bytes is wrong. An outline proves no span by itself.
    pub fn prove_span<'a>(&self, span: u32, data: &'a [u8]) -> Option<ProvenSpan<'a>> {
        let (layout, coding) = (self.layout, Coding::new(&self.layout));
        let Tree::Whole(levels) = &self.tree else { return None };
        if span >= coding.spans() || data.len() != coding.span_len(span) {
            return None;
        }
        let leaves = coding.blocks_in(span).zip(data.chunks(layout.block_size()));
        let leaves = leaves.map(|(block, bytes)| proof::leaf_hash(&layout, block, bytes));
        let above = Vec::from_iter(siblings(levels, span as usize));
        self.prove_leaves(span, data, leaves.collect(), &above)
    }

    /// Proves a span of a generation that has been hashed whole. `data` must be the bytes that were hashed.
    pub(super) fn prove_hashed<'a>(
        &self,
        span: u32,
        data: &'a [u8],
        hashed: &Hashed,
    ) -> Option<ProvenSpan<'a>> {
        let Tree::Outlined(outline) = &self.tree else {
            unreachable!("only an outline needs that")
        };
        // The outline comes first, so that a wrong span fails only those under the same node of it.
        let sibling = |height| {
            let place = Place { height, position: (span >> height) ^ 1 };
            *outline.get(place).or(hashed.tree.get(place)).unwrap_or(&NO_SIBLING)
        };
        let top = outline::top_height(Coding::new(&self.layout).spans());
        let above = Vec::from_iter((0..=top).map(sibling));
        self.prove_leaves(span, data, hashed.leaves[&span].clone(), &above)
    }

    /// Checks that the leaves of a span's blocks, and its siblings `above`, lead to the object's hash.
    fn prove_leaves<'a>(
        &self,
        span: u32,
        data: &'a [u8],
        leaves: Vec<Node>,
        above: &[Node],
    ) -> Option<ProvenSpan<'a>> {
        let (layout, coding) = (self.layout, Coding::new(&self.layout));
        let (blocks, height) = (coding.blocks_in(span), coding.span_height() as usize);
        let mut within = vec![leaves];
        for level in 1..height {
            within.push(proof::level_above(&within[level - 1]));
        }
        let mut proofs = Vec::new();
        for (place, block) in blocks.clone().enumerate() {
            let (start, below) = (proofs.len(), siblings(&within, place).take(height));
            let path = below.chain(above.iter().copied());
            proofs.extend(path.take(layout.proof_len() / size_of::<Node>()));
            // Every leaf goes into the first block's proof, so that one vouches for the others.
            if place == 0 {
                proof::check_leaf(&layout, block, within[0][0], &proofs[start..]).ok()?;
            }
        }
        Some(ProvenSpan { layout, blocks, data, proofs })
    }
}

impl Detail {
    /// The least that proves a title's decodes.
    pub fn least_for(layout: &Layout) -> Self {
        // An edge of version 0.6 has no outlines, and no title in long runs either.
        let is_outlined = layout.has_long_runs() && *layout == layout.in_long_runs();
        if is_outlined { Self::Outline } else { Self::Spans }
    }

    /// How many nodes that is.
    pub fn len_of(self, layout: &Layout) -> usize {
        match self {
            Self::Spans => HashList::len_of(layout),
            Self::Outline => outline::places(layout).len(),
        }
    }
}

impl Hashed {
    /// `leaves` has those of each span's blocks, in an object of so many spans.
    pub fn new(leaves: BTreeMap<u32, Vec<Node>>, spans: u32) -> Self {
        let node = |(&position, leaves): (&u32, &Vec<Node>)| {
            let mut level = leaves.clone();
            while level.len() > 1 {
                level = proof::level_above(&level);
            }
            (Place { height: 0, position }, level[0])
        };
        Self { tree: SparseTree::above(leaves.iter().map(node), spans), leaves }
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

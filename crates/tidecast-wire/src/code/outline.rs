//! The outline of an object's hash tree: the fewest nodes that have no span of two generations under one.
//!
//! A console that has solved a generation can work out every node below those. So for 48 GB it needs about
//! 2,000 nodes, where the whole list has 45,777.

use std::collections::BTreeMap;

use super::Coding;
use crate::layout::Layout;
use crate::proof::{self, Node};

/// Where a node is in the tree. Spans are at height 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub height: u32,
    pub position: u32,
}

/// Some nodes of the tree, and all that follow from them up to the two under the root.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct SparseTree(BTreeMap<Place, Node>);

/// The places of the outline, from the object's start. It follows the generations of [long
/// runs](Layout::in_long_runs), whatever the layout's own are. With one generation, it has every span.
pub(super) fn places(layout: &Layout) -> Vec<Place> {
    let coding = Coding::new(&layout.in_long_runs());
    if coding.generations() < 2 {
        let spans = 0..super::HashList::len_of(layout) as u32;
        return spans.map(|position| Place { height: 0, position }).collect();
    }
    let (mut places, mut span) = (Vec::new(), 0u32);
    for generation in 0..coding.generations() {
        let end = span + coding.spans_of(generation).len() as u32;
        while span < end {
            let height = span.trailing_zeros().min((end - span).ilog2());
            places.push(Place { height, position: span >> height });
            span += 1 << height;
        }
    }
    places
}

/// The height of the two nodes under the root, in an object of two spans or more.
pub(super) fn top_height(spans: u32) -> u32 {
    (spans - 1).ilog2()
}

impl SparseTree {
    /// The tree above `nodes`, in an object of so many spans.
    pub fn above(nodes: impl IntoIterator<Item = (Place, Node)>, spans: u32) -> Self {
        let mut known = BTreeMap::from_iter(nodes);
        for height in 0..top_height(spans) {
            let (last, start_of) = ((spans - 1) >> height, |height| Place { height, position: 0 });
            let parent = |(&Place { position, .. }, left): (&Place, &Node)| {
                let node = match known.get(&Place { height, position: position + 1 }) {
                    Some(right) => proof::parent_hash(left, right),
                    None => (position == last).then_some(*left)?,
                };
                Some((Place { height: height + 1, position: position / 2 }, node))
            };
            let level = known.range(start_of(height)..start_of(height + 1));
            let parents =
                Vec::from_iter(level.filter(|it| it.0.position % 2 == 0).filter_map(parent));
            known.extend(parents);
        }
        Self(known)
    }

    pub fn get(&self, place: Place) -> Option<&Node> {
        self.0.get(&place)
    }
}

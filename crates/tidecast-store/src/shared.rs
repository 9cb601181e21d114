//! Bytes that an upload leaves out, since the edge has them in another title.
//!
//! The edge copies them into their blocks, and proves those as it would any other. So a wrong claim stores nothing.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;

use crate::StoredObject;

/// The most that one upload names.
const MAX_EXTENTS: usize = 4096;

/// Bytes of an object that another has too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedExtent {
    /// Where they start in this object.
    pub at: u64,
    /// Where they start in the other.
    pub from: u64,
    /// How many they are.
    pub len: u64,
}

/// Extents in rising order, of which no two overlap. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<SharedExtent>")]
pub struct SharedBytes(Vec<SharedExtent>);

/// An edge's copy of the other title, and what an upload takes from it.
#[derive(Debug)]
pub struct Lender {
    /// The copy.
    pub object: Arc<StoredObject>,
    /// Its bytes that the new object has.
    pub shared: SharedBytes,
}

impl SharedBytes {
    /// Joins extents that adjoin in both objects, and keeps the longest if they are too many. They must be in order.
    pub fn new(all: impl IntoIterator<Item = SharedExtent>) -> Self {
        let mut extents = Vec::from_iter(all);
        extents.dedup_by(|next, last| {
            let adjoins = (last.at + last.len, last.from + last.len) == (next.at, next.from);
            last.len += if adjoins { next.len } else { 0 };
            adjoins
        });
        extents.sort_by_key(|extent| std::cmp::Reverse(extent.len));
        extents.truncate(MAX_EXTENTS);
        extents.sort_by_key(|extent| extent.at);
        extents.try_into().expect("they were in order")
    }

    /// The parts of a block and its proof that an upload has, in order.
    pub(crate) fn sent_parts(&self, layout: &Layout, block: BlockIndex) -> Vec<Range<usize>> {
        let (mut parts, mut at) = (Vec::new(), 0);
        for (shared, _) in self.within(layout.block_range(block)) {
            parts.push(at..shared.start);
            at = shared.end;
        }
        parts.push(at..layout.proven_len(block));
        parts.retain(|part| !part.is_empty());
        parts
    }

    /// The shared parts of some bytes, counted from the first of those, each with its offset in the other object.
    fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = (Range<usize>, u64)> {
        let first = self.0.partition_point(|it| it.at + it.len <= bytes.start);
        self.0[first..].iter().take_while(move |it| it.at < bytes.end).map(move |it| {
            let (start, end) = (it.at.max(bytes.start), (it.at + it.len).min(bytes.end));
            (
                (start - bytes.start) as usize..(end - bytes.start) as usize,
                it.from + (start - it.at),
            )
        })
    }
}

impl TryFrom<Vec<SharedExtent>> for SharedBytes {
    type Error = &'static str;

    fn try_from(extents: Vec<SharedExtent>) -> Result<Self, Self::Error> {
        if extents.len() > MAX_EXTENTS {
            return Err("there are too many shared extents");
        }
        if extents.iter().any(|it| it.at.max(it.from).checked_add(it.len).is_none()) {
            return Err("a shared extent has no end");
        }
        match extents.is_sorted_by(|one, next| one.at + one.len <= next.at) {
            true => Ok(Self(extents)),
            false => Err("the shared extents overlap, or are out of order"),
        }
    }
}

impl Lender {
    /// Puts in a block what its upload has left out.
    pub(crate) fn fill(
        &self,
        layout: &Layout,
        block: BlockIndex,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let files = self.object.files()?;
        let mut parts = self.shared.within(layout.block_range(block));
        parts.try_for_each(|(part, from)| files.source.data.read_exact_at(&mut buffer[part], from))
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    fn extents(all: &[[u64; 3]]) -> Vec<SharedExtent> {
        all.iter().map(|&[at, from, len]| SharedExtent { at, from, len }).collect()
    }

    #[test]
    fn an_upload_has_the_proofs_and_whatever_is_not_shared() {
        let layout = Layout::new(ObjectId([1; 32]), 40_000, 14).unwrap();
        let all = [[10, 0, 20], [30, 20, 33_000], [39_000, 5, 9000]];
        let shared = SharedBytes::new(extents(&all));
        assert_eq!(shared.0, extents(&[[10, 0, 33_020], all[2]]));
        let proof = |block| layout.block_len(block)..layout.proven_len(block);
        let expected = [vec![0..10, proof(0)], vec![proof(1)], vec![262..6232, proof(2)]];
        assert_eq!([0, 1, 2].map(|block| shared.sent_parts(&layout, block)), expected);
    }

    #[test]
    fn extents_that_overlap_or_overflow_are_refused() {
        let too_many = vec![[0, 0, 0]; MAX_EXTENTS + 1];
        for wrong in
            [&[[0, 0, 2], [1, 9, 1]][..], &[[0, u64::MAX, 1]], &[[2, 0, u64::MAX]], &too_many]
        {
            SharedBytes::try_from(extents(wrong)).unwrap_err();
        }
    }
}

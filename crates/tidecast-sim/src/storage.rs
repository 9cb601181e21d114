//! An edge's stored objects, whose reads take time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::{Blocks, Read};
use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::CopyId;
use tidecast_wire::time::Time;

use crate::object::Object;

type Finish = Box<dyn FnOnce()>;

/// Reads under way, and when each began.
#[derive(Default)]
pub(crate) struct Reads(Vec<(Time, Finish)>);

impl Reads {
    /// Finishes those that have taken `latency`.
    pub fn finish(&mut self, now: Time, latency: Duration) {
        let due = self.0.partition_point(|(began, _)| *began + latency <= now);
        self.0.drain(..due).for_each(|(_, finish)| finish());
    }
}

/// What an edge's disk holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contents {
    pub is_filled: bool,
    pub is_precoded: bool,
    /// One block in this many is unreadable, and so is one precoded row in as many.
    pub rot: Option<u32>,
    /// No block can be read, and nor can the hash list.
    pub is_lost: bool,
    /// One row in this many comes out wrong, and the edge does not notice.
    pub wrong_rows: Option<u64>,
}

pub(crate) struct Storage<'a> {
    pub now: Time,
    pub objects: &'a [Arc<Object>],
    pub contents: Contents,
    pub reads: &'a mut Reads,
}

impl<'a> Storage<'a> {
    fn object(&self, layout: &Layout) -> &'a Object {
        let found = self.objects.iter().find(|object| object.layout().stored() == layout.stored());
        found.expect("edges read only what was published")
    }

    fn is_readable(&self, block: BlockIndex) -> bool {
        let Contents { is_filled, rot, is_lost, .. } = self.contents;
        is_filled && !is_lost && rot.is_none_or(|one_in| !block.is_multiple_of(one_in))
    }

    fn read<T: 'static>(&mut self, result: Option<T>) -> Read<T> {
        let (read, completion) = Read::pending();
        self.reads.0.push((self.now, Box::new(|| completion.complete_with(|| result))));
        read
    }
}

impl Blocks for Storage<'_> {
    fn holds(&mut self, _: &CopyId) -> bool {
        self.contents.is_filled
    }

    fn can_send(&mut self, _: &CopyId) -> bool {
        self.contents.is_precoded
    }

    fn read_row(&mut self, copy: &CopyId, generation: Generation, id: RowId) -> Read<CodedRow> {
        let (object, Contents { is_precoded, rot, wrong_rows, .. }) =
            (self.object(&copy.layout), self.contents);
        let is_rotten = rot.is_some_and(|one_in| {
            let sum = object.precoder.sum(generation, id);
            sum.terms().iter().any(|place| u32::from(*place).is_multiple_of(one_in))
        });
        // A layer's ids are a power of two apart, so this takes them modulo an odd number.
        let is_wrong = wrong_rows.is_some_and(|one_in| id.is_multiple_of(one_in | 1));
        let make = if is_wrong { Object::row_of_zeros } else { Object::row };
        self.read((is_precoded && !is_rotten).then(|| make(object, generation, id)))
    }

    fn read_hashes(&mut self, copy: &CopyId) -> Read<Arc<HashList>> {
        let is_readable = self.contents.is_filled && !self.contents.is_lost;
        self.read(is_readable.then(|| self.object(&copy.layout).hashes.clone()))
    }

    fn read_block(&mut self, copy: &CopyId, block: BlockIndex) -> Read<Arc<ProvenBlock>> {
        self.read(self.is_readable(block).then(|| self.object(&copy.layout).block(block)))
    }

    /// The first half of two blocks in three is in memory, so that fetches take every route.
    fn cached_piece(
        &mut self,
        copy: &CopyId,
        block: BlockIndex,
        piece: Range<usize>,
    ) -> Option<&[u8]> {
        let is_cached = !block.is_multiple_of(3) && piece.start < copy.layout.block_len(block) / 2;
        let stored = self
            .object(&copy.layout)
            .stored(block)
            .filter(|_| is_cached && self.is_readable(block));
        stored?.bytes().get(piece)
    }
}

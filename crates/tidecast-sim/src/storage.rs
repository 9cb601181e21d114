//! An edge's stored object, whose reads take time.

use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::{Blocks, Read};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::ReadyBlock;
use tidecast_wire::proof::ProvenBlock;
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

pub(crate) struct Storage<'a> {
    pub now: Time,
    pub objects: &'a [Arc<Object>],
    pub filled: bool,
    /// One block in this many is unreadable.
    pub rot: Option<u32>,
    pub reads: &'a mut Reads,
}

impl<'a> Storage<'a> {
    fn object(&self, layout: &Layout) -> &'a Object {
        let found = self.objects.iter().find(|object| object.layout() == layout);
        found.expect("edges read only what was published")
    }

    fn is_readable(&self, block: BlockIndex) -> bool {
        self.filled && self.rot.is_none_or(|one_in| !block.is_multiple_of(one_in))
    }

    fn read<T: 'static>(
        &mut self,
        layout: &Layout,
        block: BlockIndex,
        take: impl FnOnce(Arc<ProvenBlock>) -> T,
    ) -> Read<T> {
        let result = self.is_readable(block).then(|| take(self.object(layout).block(block)));
        let (read, completion) = Read::pending();
        self.reads.0.push((self.now, Box::new(|| completion.complete_with(|| result))));
        read
    }
}

impl Blocks for Storage<'_> {
    fn holds(&mut self, _: &Layout) -> bool {
        self.filled
    }

    fn read_block(&mut self, layout: &Layout, block: BlockIndex, parity: u8) -> Read<ReadyBlock> {
        self.read(layout, block, |block| ReadyBlock::new(block, parity))
    }

    fn read_symbols(
        &mut self,
        layout: &Layout,
        block: BlockIndex,
        symbols: &[u8],
    ) -> Read<Vec<u8>> {
        self.read(layout, block, |block| block.copy_of(symbols))
    }

    /// The first half of two blocks in three is in memory, so that fetches take every route.
    fn cached_symbols(&mut self, layout: &Layout, block: BlockIndex, run: &[u8]) -> Option<&[u8]> {
        let (first, size) = (usize::from(run[0]), layout.symbol_size());
        let is_cached = !block.is_multiple_of(3) && first < layout.source_symbols(block) / 2;
        let coded = self.object(layout).stored(block)?.coded();
        (is_cached && self.is_readable(block)).then(|| &coded[first * size..][..run.len() * size])
    }
}

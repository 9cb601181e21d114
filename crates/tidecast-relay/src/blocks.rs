//! What a relay's QUIC consoles read: its disk, and the blocks that are on their way there.

use std::ops::Range;
use std::sync::Arc;

use tidecast_console::{Layout, ProvenBlock};
use tidecast_edge::Disk;
use tidecast_sender::{Blocks, Read};
use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;

use crate::arrivals::Fills;

pub(crate) struct RelayBlocks {
    pub disk: Disk,
    pub fills: Arc<Fills>,
}

impl Blocks for RelayBlocks {
    fn holds(&mut self, layout: &Layout) -> bool {
        // A fill ends after its copy is whole, so in this order there is no moment with neither.
        self.fills.has(layout) || self.disk.holds(layout)
    }

    fn can_send(&mut self, _: &Layout) -> bool {
        false
    }

    fn read_row(&mut self, _: &Layout, _: Generation, _: RowId) -> Read<CodedRow> {
        Read::ready(None)
    }

    fn read_hashes(&mut self, _: &Layout) -> Read<Arc<HashList>> {
        Read::ready(None)
    }

    fn read_block(&mut self, layout: &Layout, block: BlockIndex) -> Read<Arc<ProvenBlock>> {
        self.fills.read(layout, block).unwrap_or_else(|| self.disk.read_block(layout, block))
    }

    fn cached_piece(
        &mut self,
        layout: &Layout,
        block: BlockIndex,
        piece: Range<usize>,
    ) -> Option<&[u8]> {
        self.disk.cached_piece(layout, block, piece)
    }

    fn expect(
        &mut self,
        layout: &Layout,
        holder: u64,
        blocks: &mut dyn Iterator<Item = BlockIndex>,
    ) {
        self.fills.expect(layout, holder, blocks);
    }
}

//! What a relay's QUIC consoles read: its disk, and the blocks that are on their way there.

use std::ops::Range;
use std::sync::Arc;

use tidecast_console::ProvenBlock;
use tidecast_edge::Disk;
use tidecast_sender::{Blocks, Read};
use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::studio::CopyId;

use crate::arrivals::Fills;

pub(crate) struct RelayBlocks {
    pub disk: Disk,
    pub fills: Arc<Fills>,
}

impl Blocks for RelayBlocks {
    fn holds(&mut self, copy: &CopyId) -> bool {
        // A fill ends after its copy is whole, so in this order there is no moment with neither.
        self.fills.has(copy) || self.disk.holds(copy)
    }

    fn can_send(&mut self, _: &CopyId) -> bool {
        false
    }

    fn read_row(&mut self, _: &CopyId, _: Generation, _: RowId) -> Read<CodedRow> {
        Read::ready(None)
    }

    fn read_hashes(&mut self, _: &CopyId) -> Read<Arc<HashList>> {
        Read::ready(None)
    }

    fn read_block(&mut self, copy: &CopyId, block: BlockIndex) -> Read<Arc<ProvenBlock>> {
        self.fills.read(copy, block).unwrap_or_else(|| self.disk.read_block(copy, block))
    }

    fn cached_piece(
        &mut self,
        copy: &CopyId,
        block: BlockIndex,
        piece: Range<usize>,
    ) -> Option<&[u8]> {
        self.disk.cached_piece(copy, block, piece)
    }

    fn expect(&mut self, copy: &CopyId, holder: u64, blocks: &mut dyn Iterator<Item = BlockIndex>) {
        self.fills.expect(copy, holder, blocks);
    }
}

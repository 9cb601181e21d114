//! Puts the pieces that come over one connection together, and proves each block.

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::relay::relayed_len;

use crate::edge_fault::EdgeFault;

#[derive(Default)]
pub(super) struct Assembly {
    /// Whether its source leaves out the end of a proof that the last block had too, as a relay does.
    shortens_proofs: bool,
    /// The block that is arriving, and its bytes so far.
    arriving: Option<BlockIndex>,
    bytes: Vec<u8>,
    /// The last block from such a source, and its proof.
    last: Option<(BlockIndex, Vec<u8>)>,
}

impl Assembly {
    pub fn of_relay() -> Self {
        Self { shortens_proofs: true, ..Self::default() }
    }

    /// Takes in a piece, and returns the block if that ends it. The next then goes in `spare`.
    pub fn add(
        &mut self,
        layout: &Layout,
        (block, offset): (BlockIndex, u32),
        piece: &[u8],
        spare: &mut Vec<u8>,
    ) -> Result<Option<ProvenBlock>, EdgeFault> {
        let end = offset as usize + piece.len();
        let length = (block < layout.blocks())
            .then(|| relayed_len(layout, block, self.last.as_ref().map(|last| last.0)));
        let Some(length) = length.filter(|length| end <= *length) else {
            return Err(EdgeFault("sent bytes that the object does not have"));
        };
        if offset == 0 {
            self.arriving = Some(block);
            self.bytes.clear();
            self.bytes.reserve_exact(layout.proven_len(block));
        }
        if self.arriving != Some(block) || self.bytes.len() != offset as usize {
            return Err(EdgeFault("sent a block's pieces out of order"));
        }
        self.bytes.extend_from_slice(piece);
        if end < length {
            return Ok(None);
        }
        let left_out = layout.proven_len(block) - length;
        self.bytes.extend(self.last.iter().flat_map(|(_, proof)| &proof[proof.len() - left_out..]));
        self.arriving = None;
        let bytes = std::mem::replace(&mut self.bytes, std::mem::take(spare));
        let proven = ProvenBlock::prove(&layout.stored(), block, bytes)
            .map_err(|_| EdgeFault("sent a block that is not the object's"))?;
        if self.shortens_proofs {
            self.last = Some((block, proven.proof().as_flattened().to_vec()));
        }
        Ok(Some(proven))
    }
}

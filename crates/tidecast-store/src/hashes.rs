//! Gathers an object's hash list from its blocks' proofs, without reading the blocks.

use std::os::unix::fs::FileExt;

use tidecast_wire::code::{Coding, HashList};
use tidecast_wire::proof::Node;

use crate::files::proof_offset;
use crate::{ReadError, StoredObject};

/// A span's node is in the proofs of the span that it is paired with. One that has no partner, or
/// whose proofs have rotted, is worked out from a block.
pub(crate) fn gather(object: &StoredObject) -> Result<HashList, ReadError> {
    let (layout, coding) = (object.layout(), Coding::new(&object.layout()));
    let files = object.files().map_err(|cause| ReadError::Disk(0, cause))?;
    // From the spans' level up.
    let upper_proof = |span: u32| {
        let mut proof = vec![Node::default(); layout.proof_len() / size_of::<Node>()];
        let offset = proof_offset(&layout, coding.blocks_in(span).start);
        files.source.proofs.read_exact_at(proof.as_flattened_mut(), offset).ok()?;
        Some(proof.split_off(coding.span_height() as usize))
    };
    let from_proofs = |span: u32| {
        let node = upper_proof(span ^ 1)?[0];
        HashList::has(&layout, span, node, &upper_proof(span)?).then_some(node)
    };
    let from_block = |span: u32| {
        let blocks = coding.blocks_in(span);
        let damaged = ReadError::Damaged(blocks.start);
        let block =
            blocks.into_iter().find_map(|block| object.read_in_bulk(block, Vec::new()).ok());
        block.map(|block| HashList::node_above(&block)).ok_or(damaged)
    };
    // Every span is tried even after a bad one, so that all are healed in one round.
    let spans = 0..HashList::len_of(&layout) as u32;
    let nodes: Vec<_> =
        spans.map(|span| from_proofs(span).map_or_else(|| from_block(span), Ok)).collect();
    let nodes = nodes.into_iter().collect::<Result<_, _>>()?;
    HashList::prove(&layout, nodes).map_err(|_| ReadError::Damaged(0))
}

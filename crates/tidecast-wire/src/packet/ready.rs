//! A block that is about to go out on a channel.

use std::sync::Arc;

use crate::erasure;
use crate::numbering::USABLE_SYMBOLS;
use crate::proof::ProvenBlock;

/// A proven block and its first parity symbols.
///
/// Parity reads the whole block. That is cheap just after its proof, and dear by parity's turn on
/// the channel, when it has left the cache.
#[derive(Clone)]
pub struct ReadyBlock {
    block: Arc<ProvenBlock>,
    parity: Arc<[u8]>,
}

impl ReadyBlock {
    /// Works out up to `parity` symbols now. Any others can still be sealed.
    pub fn new(block: Arc<ProvenBlock>, parity: u8) -> Self {
        let size = block.layout().symbol_size();
        let sources = block.layout().source_symbols(block.index());
        let symbols = sources..USABLE_SYMBOLS.min(sources + usize::from(parity));
        let mut parity = vec![0; symbols.len() * size];
        for (symbol, out) in symbols.zip(parity.chunks_exact_mut(size)) {
            erasure::encode(block.coded(), symbol as u8, out);
        }
        Self { block, parity: parity.into() }
    }

    /// The block itself.
    pub fn block(&self) -> &ProvenBlock {
        &self.block
    }

    pub(super) fn parts(&self) -> (&ProvenBlock, &[u8]) {
        (&self.block, &self.parity)
    }
}

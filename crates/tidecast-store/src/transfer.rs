//! Moves a run of blocks over a stream or between copies, each with its proof.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quinn::{RecvStream, SendStream};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tokio::time::timeout;

use crate::{Error, Lender, ReadError, SharedBytes, StoredObject, blocking};

/// How much is handed between the disk's threads and the network's at once.
const BATCH_BYTES: usize = 1 << 20;
/// A transfer that moves no block for this long is given up, to be resumed elsewhere.
const STALL: Duration = Duration::from_secs(3);

/// Cuts a run of blocks into batches.
pub(crate) fn batches(
    layout: &Layout,
    blocks: Range<BlockIndex>,
) -> impl Iterator<Item = Range<BlockIndex>> + use<> {
    let (size, end) = (BATCH_BYTES / layout.block_size(), blocks.end);
    blocks.step_by(size).map(move |first| first..end.min(first + size as BlockIndex))
}

/// Sends blocks up to the first that `read` can't give, without their `shared` bytes.
pub(crate) async fn send(
    (layout, shared): (&Layout, &SharedBytes),
    blocks: Range<BlockIndex>,
    read: impl Fn(BlockIndex) -> Result<ProvenBlock, ReadError> + Clone + Send + 'static,
    stream: &mut SendStream,
) -> Result<(), Error> {
    for batch in batches(layout, blocks) {
        let read = read.clone();
        for block in blocking(move || batch.map(read).collect::<Vec<_>>()).await {
            let block = block?;
            let parts = shared.sent_parts(layout, block.index());
            send_parts(block, parts, stream).await?;
        }
    }
    Ok(())
}

pub(crate) async fn send_block(block: ProvenBlock, stream: &mut SendStream) -> Result<(), Error> {
    let whole = 0..block.bytes().len();
    send_parts(block, [whole], stream).await
}

async fn send_parts(
    block: ProvenBlock,
    parts: impl IntoIterator<Item = Range<usize>>,
    stream: &mut SendStream,
) -> Result<(), Error> {
    let (index, bytes) = (block.index(), Bytes::from(block.into_buffer()));
    for part in parts {
        // A slice would keep its whole block in memory until it is acknowledged.
        let is_whole = part.len() == bytes.len();
        let part = if is_whole { bytes.clone() } else { Bytes::copy_from_slice(&bytes[part]) };
        if !matches!(timeout(STALL, stream.write_chunk(part)).await, Ok(Ok(()))) {
            return Err(Error::BrokenOff(index));
        }
    }
    Ok(())
}

/// Proves and stores blocks as they arrive, until the transfer `is_over`. What came before a break is kept.
pub(crate) async fn receive(
    (object, lender): (&Arc<StoredObject>, Option<&Arc<Lender>>),
    blocks: Range<BlockIndex>,
    stream: &mut RecvStream,
    is_over: impl Fn() -> bool,
) -> Result<(), Error> {
    let (layout, nothing) = (object.layout(), SharedBytes::default());
    let shape = (&layout, lender.map_or(&nothing, |lender| &lender.shared));
    let store = |batch: Batch| {
        let (object, lender) = (object.clone(), lender.cloned());
        blocking(move || batch.store(&object, lender.as_deref()))
    };
    // Two batches take turns: one goes to the disk while the other comes off the network.
    let (mut full, mut filling) = (Batch::default(), Batch::default());
    for blocks in batches(&layout, blocks) {
        let (stored, arrived) =
            tokio::join!(store(full), filling.gather(shape, blocks, stream, &is_over));
        (full, filling) = (filling, stored?);
        if arrived.is_err() {
            return store(full).await.and(arrived);
        }
    }
    store(full).await.map(drop)
}

/// Stores blocks from another copy of the object, up to the first that fails. Returns whether it stored any.
pub(crate) async fn copy(
    from: &Arc<StoredObject>,
    to: &Arc<StoredObject>,
    blocks: Range<BlockIndex>,
) -> bool {
    let mut has_stored = false;
    for block in blocks.start..blocks.end.min(from.held_blocks()) {
        let (from, to) = (from.clone(), to.clone());
        let is_stored = blocking(move || {
            let read = from.read_in_bulk(block, Vec::new());
            read.is_ok_and(|proven| to.store(block, &mut [proven.into_buffer()]).is_ok())
        });
        if !is_stored.await {
            break;
        }
        has_stored = true;
    }
    has_stored
}

/// Consecutive blocks as they arrived.
#[derive(Default)]
struct Batch {
    first: BlockIndex,
    blocks: Vec<Vec<u8>>,
}

impl Batch {
    fn store(mut self, object: &StoredObject, lender: Option<&Lender>) -> Result<Self, Error> {
        if let Some(lender) = lender {
            for (block, buffer) in (self.first..).zip(&mut self.blocks) {
                let filled = lender.fill(&object.layout(), block, buffer);
                filled.map_err(|cause| ReadError::Disk(block, cause))?;
            }
        }
        object.store(self.first, &mut self.blocks).map(|()| self)
    }

    /// Replaces the batch with as many of `blocks` as arrive, in the buffers that it has.
    async fn gather(
        &mut self,
        (layout, shared): (&Layout, &SharedBytes),
        blocks: Range<BlockIndex>,
        stream: &mut RecvStream,
        is_over: impl Fn() -> bool,
    ) -> Result<(), Error> {
        self.first = blocks.start;
        let mut spare = std::mem::take(&mut self.blocks);
        for block in blocks {
            if is_over() {
                return Err(Error::BrokenOff(block));
            }
            let mut buffer = spare.pop().unwrap_or_default();
            buffer.resize(layout.proven_len(block), 0);
            for part in shared.sent_parts(layout, block) {
                if !matches!(timeout(STALL, stream.read_exact(&mut buffer[part])).await, Ok(Ok(())))
                {
                    return Err(Error::BrokenOff(block));
                }
            }
            self.blocks.push(buffer);
        }
        Ok(())
    }
}

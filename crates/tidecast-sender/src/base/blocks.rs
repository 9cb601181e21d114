//! Reads of stored objects, as requests and completions, so that nothing here waits for a disk.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::CopyId;

/// An edge's stored objects. No method may block.
///
/// A read fails if it meets rot. The store then mends that, so a later read may work.
pub trait Blocks {
    /// Whether it can give every block of the object, which is all that unicast needs.
    fn holds(&mut self, copy: &CopyId) -> bool;
    /// Whether it has precoded the object too, so that it can send its channels.
    fn can_send(&mut self, copy: &CopyId) -> bool;
    /// Starts to make a row for a channel.
    fn read_row(&mut self, copy: &CopyId, generation: Generation, id: RowId) -> Read<CodedRow>;
    /// Starts to read the object's hash list.
    fn read_hashes(&mut self, copy: &CopyId) -> Read<Arc<HashList>>;
    /// Starts to read a block and prove it.
    fn read_block(&mut self, copy: &CopyId, block: BlockIndex) -> Read<Arc<ProvenBlock>>;
    /// Part of [`ProvenBlock::bytes`] at once, if the block has been read before and is still in
    /// memory. A slow console then needs no copy of its own.
    fn cached_piece(
        &mut self,
        _copy: &CopyId,
        _block: BlockIndex,
        _piece: Range<usize>,
    ) -> Option<&[u8]> {
        None
    }
    /// Hears which objects' rows channels need now or may need at any moment, the most needed first.
    fn keep_warm(&mut self, _: Vec<CopyId>) {}
    /// Hears which blocks a ticket's holder has on order, so that a relay can fetch those it lacks.
    fn expect(&mut self, _: &CopyId, _holder: u64, _: &mut dyn Iterator<Item = BlockIndex>) {}
}

/// A read that may not have finished. Dropping its last clone cancels it.
#[derive(Clone)]
pub struct Read<T>(Arc<OnceLock<Option<T>>>);

/// Finishes a [`Read`], from any thread. Dropping it makes the read fail.
pub struct Completion<T>(Arc<OnceLock<Option<T>>>);

impl<T> Read<T> {
    /// A read that has finished. `None` means that the stored copy is bad or missing.
    pub fn ready(result: Option<T>) -> Self {
        Self(Arc::new(result.into()))
    }

    /// A read that is under way, and what finishes it.
    pub fn pending() -> (Self, Completion<T>) {
        let result = Arc::new(OnceLock::new());
        (Self(result.clone()), Completion(result))
    }

    /// Its result, once it has one.
    pub fn poll(&self) -> Poll<Option<&T>> {
        self.0.get().map_or(Poll::Pending, |result| Poll::Ready(result.as_ref()))
    }
}

impl<T> Completion<T> {
    /// Finishes the read with what `read` returns. It is not called if the read was cancelled.
    pub fn complete_with(self, read: impl FnOnce() -> Option<T>) {
        if Arc::strong_count(&self.0) > 1 {
            self.0.get_or_init(read);
        }
    }
}

impl<T> Drop for Completion<T> {
    fn drop(&mut self) {
        self.0.get_or_init(|| None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_end_of_a_read_may_give_up() {
        let (read, completion) = Read::<u8>::pending();
        assert_eq!(read.poll(), Poll::Pending);
        drop(completion);
        assert_eq!(read.poll(), Poll::Ready(None));

        let (_, completion) = Read::<u8>::pending();
        completion.complete_with(|| panic!("a cancelled read went to the disk"));
    }
}

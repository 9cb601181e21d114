//! The blocks of a title that the store can't serve. They come by unicast, in one download for all of
//! its responses, and go once none of those is about to send them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use tidecast_console::{BlockSet, Control, Layout, ProvenBlock, Sink, SinkError};

use crate::lock;

/// How far ahead of its client such a response has bytes fetched.
pub(crate) const WINDOW: u64 = 1 << 20;

/// Clones have the same blocks.
#[derive(Clone)]
pub(crate) struct Memory {
    control: Control,
    held: Arc<Mutex<Held>>,
}

#[derive(Default)]
struct Held {
    /// That of its download's title. Another name of the same bytes may have other blocks.
    block_size: u64,
    /// By offset.
    blocks: BTreeMap<u64, Vec<u8>>,
    /// By lease, the whole blocks that each response is about to send.
    windows: BTreeMap<u64, Range<u64>>,
    /// Whether it has had all blocks at once, so that its download has ended and would bring none again.
    is_whole: bool,
}

impl Memory {
    pub fn new(layout: Layout, control: Control) -> Self {
        let held = Held { block_size: layout.block_size() as u64, ..Held::default() };
        Self { control, held: Arc::new(held.into()) }
    }

    pub fn proven_until(&self, offset: u64) -> u64 {
        lock(&self.held).proven_until(offset)
    }

    /// As much of the start of `range` as it has.
    pub fn read(&self, range: Range<u64>) -> Vec<u8> {
        let (mut read, length) = (Vec::new(), (range.end - range.start) as usize);
        for bytes in lock(&self.held).run_from(range.start) {
            read.extend(&bytes[..bytes.len().min(length - read.len())]);
        }
        read
    }

    /// Notes what a response has yet to send, and drops the blocks that none is about to.
    pub fn narrow_to(&self, lease: u64, rest: Option<&Range<u64>>) {
        let Held { block_size, blocks, windows, is_whole } = &mut *lock(&self.held);
        let size = *block_size;
        let window = rest.map(|&Range { start, end }| {
            start / size * size..end.min(start + WINDOW).next_multiple_of(size)
        });
        let has_moved = windows.remove(&lease) != window;
        windows.extend(window.map(|window| (lease, window)));
        if has_moved && !*is_whole {
            let is_unwanted = |at: &u64, _: &mut _| !windows.values().any(|it| it.contains(at));
            for (at, _) in blocks.extract_if(.., is_unwanted) {
                self.control.forget((at / size) as u32);
            }
        }
    }
}

impl Held {
    fn proven_until(&self, offset: u64) -> u64 {
        self.run_from(offset).fold(offset, |end, bytes| end + bytes.len() as u64)
    }

    /// The bytes from `offset` up to the first block that it lacks.
    fn run_from(&self, mut offset: u64) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let (start, block) = self.blocks.range(..=offset).next_back()?;
            let bytes = block.get((offset - start) as usize..).filter(|it| !it.is_empty())?;
            offset += bytes.len() as u64;
            Some(bytes)
        })
    }
}

impl Sink for Memory {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        lock(&self.held).block_size = layout.block_size() as u64;
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        lock(&self.held).blocks.insert(offset, block.data().to_vec());
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        lock(&self.held).is_whole = true;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidecast_console::ObjectId;

    use super::*;

    #[test]
    fn it_keeps_a_wanted_block_that_is_larger_than_those_of_another_name() {
        let [small, large] =
            [14, 18].map(|log2| Layout::new(ObjectId([1; 32]), 1 << 24, log2).unwrap());
        let mut memory = Memory::new(small, Control::default());
        memory.open(&large).unwrap();
        lock(&memory.held).blocks.insert(0, vec![0; 1 << 18]);
        memory.narrow_to(0, Some(&(100_000..200_000)));
        assert_eq!(memory.proven_until(100_000), 1 << 18);
    }
}

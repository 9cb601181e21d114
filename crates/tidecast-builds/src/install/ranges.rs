//! A sink that takes only some bytes of a title, into memory.

use std::ops::Range;

use tidecast_console::{BlockSet, Layout, ProvenBlock, Sink, SinkError};

pub struct RangeSink {
    /// In rising order.
    ranges: Vec<Range<u64>>,
    /// The bytes of each range, as far as the title goes.
    pub bytes: Vec<Vec<u8>>,
}

impl RangeSink {
    pub fn new(ranges: &[Range<u64>]) -> Self {
        Self { ranges: ranges.into(), bytes: Vec::new() }
    }
}

impl Sink for RangeSink {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let mut unwanted = BlockSet::full(layout.blocks());
        self.bytes.clear();
        for range in &mut self.ranges {
            *range = range.start.min(layout.length())..range.end.min(layout.length());
            self.bytes.push(vec![0; (range.end - range.start) as usize]);
            let size = layout.block_size() as u64;
            for block in range.start / size..range.end.div_ceil(size) {
                unwanted.remove(block as u32);
            }
        }
        Ok(unwanted)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let end = offset + block.data().len() as u64;
        let first = self.ranges.partition_point(|range| range.end <= offset);
        let rest = self.ranges.iter().zip(&mut self.bytes).skip(first);
        for (range, bytes) in rest.take_while(|(range, _)| range.start < end) {
            let (from, to) = (range.start.max(offset), range.end.min(end));
            let common = &block.data()[(from - offset) as usize..(to - offset) as usize];
            bytes[(from - range.start) as usize..][..common.len()].copy_from_slice(common);
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}

//! Writes proven bytes to the partial file.
//!
//! A decoded span goes straight to the disk, which costs a quarter of the CPU time that the page
//! cache does. A single block is too small for that, as its writer would mostly wait.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::Node;

use super::Pause;
use super::claims::Claims;
use super::reader::{Checksum, ProvenReader, checksum};
use super::record::Claim;
use crate::checkpoint::Writes;
use crate::data_file::DataFile;
use crate::room::is_disk_full;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, ProvenBlock, ProvenSpan, SpanWriter};

pub struct Writer {
    pub layout: Layout,
    pub partial: Arc<WorkFile>,
    pub held: ProvenReader,
    pub claims: Arc<Claims>,
    pub writes: Writes,
    pub data: Arc<DataFile>,
    pub writes_spans_directly: bool,
    pub pause: Pause,
}

impl Writer {
    pub fn write_block(&self, block: &ProvenBlock) -> io::Result<()> {
        self.write(block.index(), block.data(), false)?;
        self.note(block.index(), checksum(block.data()), block.proof())
    }

    /// Rows make way if the disk turns out to be full, as no count of its room is exact.
    fn write(&self, first: BlockIndex, bytes: &[u8], is_span: bool) -> io::Result<()> {
        loop {
            match self.try_write(first, bytes, is_span) {
                Err(error) if is_disk_full(&error) && self.writes.make_way(&self.layout)? => {}
                outcome => return outcome,
            }
        }
    }

    fn try_write(&self, first: BlockIndex, bytes: &[u8], is_span: bool) -> io::Result<()> {
        let offset = self.layout.block_range(first).start;
        match is_span && self.writes_spans_directly {
            true => (self.data.direct(|file| file.write_all_at(bytes, offset)))
                .map_err(naming("can't write", self.partial.path())),
            false => self.data.cached(|_| self.partial.write(bytes, offset)),
        }
    }

    fn note(&self, block: BlockIndex, checksum: Checksum, proof: &[Node]) -> io::Result<()> {
        self.held.insert(block, checksum);
        self.claims.add(Claim::new(&self.layout, block, proof));
        self.writes.add(&self.layout, self.layout.block_len(block))
    }
}

impl SpanWriter for Writer {
    fn write_span(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        if span.layout().stored() != self.layout.stored() {
            return Err(io::Error::other("the sink is not open for this object"));
        }
        (self.pause)();
        // After the write, the bytes would have left the processor's cache.
        let checksums = Vec::from_iter(span.blocks().map(|block| checksum(span.parts_of(block).0)));
        self.write(span.blocks().start, span.data(), true)?;
        let mut blocks = span.blocks().zip(checksums);
        blocks.try_for_each(|(block, checksum)| self.note(block, checksum, span.parts_of(block).1))
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use crate::{FileSink, Layout, Sink};

    #[test]
    fn a_write_that_the_disk_loses_is_found_though_no_other_program_had_the_file() {
        let folder = crate::folder_on_disk();
        let bytes = vec![7; 40 << 20];
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18).unwrap();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap();
        sink.open(&layout).unwrap();
        let writer = sink.writer.clone().unwrap();
        for block in prove_all(&layout, &bytes).unwrap() {
            let mut stored = block.data().to_vec();
            stored[9000] ^= u8::from(block.index() == 77);
            writer.write(block.index(), &stored, false).unwrap();
            writer.note(block.index(), super::checksum(block.data()), block.proof()).unwrap();
        }
        assert!(!sink.confirm().unwrap());
        assert!(sink.open(&layout).unwrap().complement().iter().eq([77]));
    }
}

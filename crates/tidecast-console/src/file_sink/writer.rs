//! Writes proven bytes to the partial file.
//!
//! A decoded span goes straight to the disk, which costs a quarter of the CPU time that the page
//! cache does. A single block is too small for that, as its writer would mostly wait.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, PoisonError, RwLock};

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::Node;

use super::checkpoint::Claims;
use super::reader::ProvenReader;
use crate::room::is_disk_full;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, ProvenBlock, ProvenSpan, SpanWriter};

pub struct Writer {
    pub layout: Layout,
    pub partial: Arc<WorkFile>,
    pub held: ProvenReader,
    pub claims: Claims,
    /// The file again, for direct I/O. A write through the cache takes the lock for itself, since
    /// the system does not keep the two kinds in step.
    pub direct: RwLock<Option<File>>,
}

impl Writer {
    pub fn write_block(&self, block: &ProvenBlock) -> io::Result<()> {
        self.write(block.index(), block.data(), false)?;
        self.note(block.index(), (block.data(), block.proof()))
    }

    /// Rows make way if the disk turns out to be full, as no count of its room is exact.
    fn write(&self, first: BlockIndex, bytes: &[u8], is_span: bool) -> io::Result<()> {
        loop {
            match self.try_write(first, bytes, is_span) {
                Err(error) if is_disk_full(&error) && self.claims.make_way(&self.layout)? => {}
                outcome => return outcome,
            }
        }
    }

    fn try_write(&self, first: BlockIndex, bytes: &[u8], is_span: bool) -> io::Result<()> {
        let offset = self.layout.block_range(first).start;
        let direct = self.direct.read().unwrap_or_else(PoisonError::into_inner);
        let written = direct.as_ref().filter(|_| is_span).map(|it| it.write_all_at(bytes, offset));
        drop(direct);
        // Direct I/O refuses the object's ragged end.
        written
            .filter(|it| !it.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidInput))
            .unwrap_or_else(|| {
                let _alone = self.direct.write();
                self.partial.file().write_all_at(bytes, offset)
            })
            .map_err(naming("can't write", self.partial.path()))
    }

    fn note(&self, block: BlockIndex, (data, proof): (&[u8], &[Node])) -> io::Result<()> {
        self.held.insert(block, data);
        self.claims.add(&self.layout, block, proof)
    }
}

impl SpanWriter for Writer {
    fn write_span(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        if span.layout().stored() != self.layout.stored() {
            return Err(io::Error::other("the sink is not open for this object"));
        }
        self.write(span.blocks().start, span.data(), true)?;
        span.blocks().try_for_each(|block| self.note(block, span.parts_of(block)))
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use crate::{FileSink, Layout, Sink};

    #[test]
    fn a_write_that_the_disk_loses_is_found_though_no_other_program_had_the_file() {
        // The usual temporary folder may have no disk under it.
        let folder =
            tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let bytes = vec![7; 40 << 20];
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18).unwrap();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap();
        sink.open(&layout).unwrap();
        let writer = sink.writer.clone().unwrap();
        for block in prove_all(&layout, &bytes).unwrap() {
            let mut stored = block.data().to_vec();
            stored[9000] ^= u8::from(block.index() == 77);
            writer.write(block.index(), &stored, false).unwrap();
            writer.note(block.index(), (block.data(), block.proof())).unwrap();
        }
        assert!(!sink.confirm().unwrap());
        assert!(sink.open(&layout).unwrap().complement().iter().eq([77]));
    }
}

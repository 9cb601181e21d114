//! A sink that stores nothing itself, and gives a download's bytes to an [`Unpacker`].

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use tidecast_console::checkpoint::{Checkpoints, Durable, Writes};
use tidecast_console::{
    BlockSet, Coding, Layout, ProvenBlock, ProvenSpan, Scratch, ScratchFile, Sink, SinkError,
    SpanWriter,
};

use super::control::InstallControl;
use crate::disk::{Disk, Folder, Stat};
use crate::error::{Error, cant, malformed};
use crate::manifest::{WORK, parent};
use crate::update::Unpacker;

/// How often fragments that were damaged on the disk are fetched again before the sink gives up.
const MAX_REPAIRS: u32 = 3;

pub struct UnpackingSink {
    writer: Arc<Writer>,
    checkpoints: Checkpoints,
    uses_channels: bool,
    coding: Option<Coding>,
    repairs: u32,
}

struct Writer {
    staging: Arc<Staging>,
    writes: Writes,
    install: InstallControl,
}

struct Staging {
    unpacker: Arc<Unpacker>,
    folder: Folder,
}

impl UnpackingSink {
    pub fn new(
        unpacker: Arc<Unpacker>,
        folder: Folder,
        uses_channels: bool,
        install: InstallControl,
    ) -> Result<Self, Error> {
        let staging = Arc::new(Staging { unpacker, folder });
        let checkpoints = Checkpoints::start(staging.clone(), staging.rows_path());
        let checkpoints = checkpoints.map_err(tidecast_console::Error::from)?;
        let writer = Arc::new(Writer { staging, writes: checkpoints.writes(), install });
        Ok(Self { writer, checkpoints, uses_channels, coding: None, repairs: 0 })
    }

    fn unpacker(&self) -> &Unpacker {
        &self.writer.staging.unpacker
    }
}

impl Sink for UnpackingSink {
    fn learn_coding(&mut self, coding: &Coding) {
        self.coding = Some(*coding);
    }

    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let unpacker = self.unpacker();
        if layout.length() != unpacker.part().length {
            return Err(to_io(malformed("a title is not as long as its index says")).into());
        }
        let useless = self.unpacker().useless().filter(|_| self.uses_channels);
        let coding = self.coding.expect("it was told before it was opened");
        Ok(held_blocks((layout, &coding), &unpacker.lacking(), useless))
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        Ok(self.writer.write(block.layout(), offset, block.data())?)
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        let is_whole = self.unpacker().lacking().is_empty();
        self.repairs += u32::from(!is_whole);
        if self.repairs > MAX_REPAIRS {
            return Err(to_io(Error::Changed(WORK.into())).into());
        }
        Ok(is_whole)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(self.checkpoints.flush()?)
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        self.checkpoints.flush()?;
        self.checkpoints.detach();
        let file = ScratchFile::open(self.writer.staging.rows_path(), layout)?;
        Ok(Some(self.checkpoints.attach(*layout, file.into())))
    }

    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        Some(self.writer.clone())
    }

    fn as_send(&mut self) -> Option<&mut (dyn Sink + Send)> {
        Some(self)
    }

    fn has_own_scratch(&self) -> bool {
        true
    }
}

impl Writer {
    /// Rows make way if the disk turns out to be full, as no count of its room is exact.
    fn write(&self, layout: &Layout, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Staging { unpacker, folder } = &*self.staging;
        let go_on = &mut || {
            self.install.wait_while_held();
            Ok(())
        };
        loop {
            match unpacker.take(&mut folder.reader(), offset, bytes, go_on) {
                Ok(()) => return self.writes.add(layout, bytes.len()),
                Err(error) if error.is_disk_full() && self.writes.make_way(layout)? => {}
                Err(error) => return Err(to_io(error)),
            }
        }
    }
}

impl SpanWriter for Writer {
    /// More threads than the unpacker can use would only wait with their spans, and leave more frames half made.
    fn most_threads(&self) -> usize {
        self.staging.unpacker.most_threads()
    }

    fn write_span(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        let layout = span.layout();
        self.write(layout, layout.block_range(span.blocks().start).start, span.data())
    }
}

impl Staging {
    fn rows_path(&self) -> PathBuf {
        self.folder.path().join(self.unpacker.rows_path())
    }
}

impl Durable for Staging {
    fn sync(&self) -> io::Result<()> {
        self.unpacker.save(&mut self.folder.reader()).map_err(to_io)
    }

    /// A sync of thousands of files takes as long as several decodes.
    fn most_doubles(&self, _: usize) -> usize {
        8
    }

    fn check_in_place(&self) -> io::Result<()> {
        let rows = self.unpacker.rows_path();
        match self.folder.reader().stat(parent(&rows)).map_err(to_io)? {
            Some(Stat::Folder(_)) => Ok(()),
            _ => Err(to_io(cant("download to", parent(&rows))(ErrorKind::NotFound))),
        }
    }

    fn room_needed(&self, _: &Layout) -> u64 {
        self.unpacker.new_room_needed()
    }
}

/// The blocks that need not be fetched. A decode takes those to be at hand, so a generation that is to be decoded
/// must bring its `useless` bytes too.
fn held_blocks(
    (layout, coding): (&Layout, &Coding),
    lacking: &[Range<u64>],
    useless: impl Iterator<Item = Range<u64>>,
) -> BlockSet {
    let size = layout.block_size() as u64;
    let blocks_of =
        |bytes: Range<u64>| (bytes.start / size) as u32..bytes.end.div_ceil(size) as u32;
    let mut held = BlockSet::full(layout.blocks());
    let mut is_decoded = vec![false; coding.generations() as usize];
    for block in lacking.iter().cloned().flat_map(blocks_of) {
        held.remove(block);
        is_decoded[coding.generation_of(block) as usize] = true;
    }
    for block in useless.flat_map(blocks_of) {
        if is_decoded[coding.generation_of(block) as usize] {
            held.remove(block);
        }
    }
    held
}

fn to_io(error: Error) -> io::Error {
    let kind = if error.is_disk_full() { ErrorKind::StorageFull } else { ErrorKind::Other };
    io::Error::new(kind, error)
}

#[cfg(test)]
mod tests {
    use tidecast_console::ObjectId;

    use super::*;

    #[test]
    fn useless_bytes_are_fetched_only_with_a_generation_that_lacks_others() {
        const MIB: u64 = 1 << 20;
        let layout = Layout::new(ObjectId([1; 32]), 90 * MIB, 18).unwrap().in_long_runs();
        let (lacking, useless) =
            ([10 * MIB + 1..11 * MIB, 12 * MIB..13 * MIB], [0..100, 89 * MIB..90 * MIB]);
        let held = held_blocks((&layout, &Coding::new(&layout)), &lacking, useless.into_iter());
        assert!(held.complement().ranges().eq([0..1, 40..44, 48..52]));
    }
}

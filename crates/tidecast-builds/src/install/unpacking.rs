//! A sink that stores nothing itself, and gives a download's bytes to an [`Unpacker`].

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use tidecast_console::checkpoint::{Checkpoints, Durable, Writes};
use tidecast_console::{
    BlockSet, Layout, ProvenBlock, ProvenSpan, Scratch, ScratchFile, Sink, SinkError, SpanWriter,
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
        Ok(Self { writer, checkpoints, uses_channels, repairs: 0 })
    }

    fn unpacker(&self) -> &Unpacker {
        &self.writer.staging.unpacker
    }
}

impl Sink for UnpackingSink {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let unpacker = self.unpacker();
        if layout.length() != unpacker.part().length {
            return Err(to_io(malformed("a title is not as long as its index says")).into());
        }
        let (mut held, size) = (BlockSet::full(layout.blocks()), layout.block_size() as u64);
        for Range { mut start, end } in unpacker.lacking() {
            // A decode can't be lent the manifest and the table, so it has to get their rows too.
            if start == unpacker.part().frames_at && self.uses_channels {
                start = 0;
            }
            (start / size..end.div_ceil(size)).for_each(|block| _ = held.remove(block as u32));
        }
        Ok(held)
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

    fn check_in_place(&self) -> io::Result<()> {
        let rows = self.unpacker.rows_path();
        match self.folder.reader().stat(parent(&rows)).map_err(to_io)? {
            Some(Stat::Folder(_)) => Ok(()),
            _ => Err(to_io(cant("download to", parent(&rows))(ErrorKind::NotFound))),
        }
    }

    fn room_needed(&self, _: &Layout) -> u64 {
        self.unpacker.room_needed()
    }
}

fn to_io(error: Error) -> io::Error {
    let kind = if error.is_disk_full() { ErrorKind::StorageFull } else { ErrorKind::Other };
    io::Error::new(kind, error)
}

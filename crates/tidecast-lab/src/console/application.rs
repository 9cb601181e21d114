//! The application above the console library. It checks every byte, and keeps its event log.

use std::fs::File;
use std::io;
use std::mem;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tidecast_console::{
    BlockReader, BlockSet, Download, EachBatch, Generation, Layout, Options, ProvenBlock,
    ProvenSpan, ReceivedRow, Scratch, Sink, SinkError, SpanWriter, SymbolCounts, Threads,
};
use tidecast_fabric::FabricSockets;
use tidecast_report::ObjectBytes;
use tidecast_wire::code::Coding;
use tidecast_wire::ids::BlockIndex;

use super::decode_slots::DecodeSlots;
use super::disk::Disk;
use super::eavesdrop::eavesdrop;
use super::event_log::{self, ConsoleSetup, EventLog, ExpectedBytes, LogEntry};
use super::recorder::Recorder;
use super::scratch::DigestScratch;
use crate::error::{At, Error, cannot};
use crate::precoded::PrecodedCopy;
use crate::repeater::BehindRepeater;

/// Steps of niceness that a console takes only at its first block. Starting needs as much CPU as
/// dozens of wakes, so on a full host a fair share would make it take seconds.
const HEAD_START: i32 = 12;
const STALL_POLL: Duration = Duration::from_millis(20);

pub(crate) fn main(path: &Path) -> Result<(), Error> {
    let (mut setup, mut is_restart) = (None, false);
    event_log::read(path, 0, |_, note| match note {
        LogEntry::ConsoleSetup(found) => setup = Some(*found),
        LogEntry::Killed => is_restart = true,
        _ => {}
    })
    .at(path)?;
    let setup: ConsoleSetup = setup.ok_or(io::ErrorKind::InvalidData).at(path)?;
    let ConsoleSetup { profile, token, object, multicast, niceness, precoded, .. } = setup;
    let mut head_start = niceness.min(HEAD_START);
    rustix::process::nice(niceness - head_start).to("lower a console's priority")?;
    let expected = match setup.expected {
        ExpectedBytes::Seeded { seed, size, filled } => {
            ObjectBytes::seeded(seed, object.as_str(), size).filled(filled)
        }
        ExpectedBytes::File(file) => ObjectBytes::file(&file).at(&file)?,
    };
    let open = |copy: &Path| File::options().write(true).create(true).truncate(false).open(copy);
    let copy = setup.copy.map(|copy| open(&copy).at(&copy)).transpose()?;
    let recorder = Recorder::new(EventLog::open(path).at(path)?, is_restart);

    let (network, edge) = (profile.network.clone(), profile.edges[0].ip());
    let edge = edge.expect("the lab gives its consoles addresses");
    let observer = recorder.clone();
    let download = Download::new(Options { profile, token, name: object, multicast })
        .with_sockets(if setup.is_behind_repeater { &BehindRepeater } else { &FabricSockets })
        .reveal_channel_keys()
        .observe(move |event| observer.observe(event));
    let disk = setup.drive.map(|drive| Disk::new(drive, precoded.layout, recorder.clone()));
    let may_wait = setup.stall_file.is_some() || disk.is_some();
    // An application that may wait needs a thread of its own, as any real one has.
    let download = if may_wait { download } else { download.on_one_thread() };
    let download = download.decoding_threads(setup.decoding_threads);
    let download = download.on_disk_of_speed(disk.as_ref().and_then(|disk| disk.speed));
    let checker = Arc::new(Checker {
        recorder: recorder.clone(),
        expected,
        copy,
        stall: Stall(setup.stall_file),
        disk,
        held: Mutex::default(),
    });
    let mut sink =
        CheckingSink { path, checker, precoded, slots: setup.decode_slots, lacks: setup.lacks };
    let result = download.run(&mut sink, &mut |event| {
        if recorder.hear(&event) && head_start > 0 {
            rustix::process::nice(mem::take(&mut head_start)).expect("any process may be nicer");
        }
    });

    recorder.note(&LogEntry::Ended(result.as_ref().ok().map(|summary| Box::new(summary.time))));
    recorder.read_memory();
    tidecast_console::flush_reports();
    recorder.check().at(path)?;
    eavesdrop(path, &network, edge).to("listen after being revoked")?;
    result.map(drop).map_err(cannot("download"))
}

/// The application takes no bytes while this file exists.
struct Stall(Option<PathBuf>);

impl Stall {
    fn wait(&self) {
        while self.0.as_ref().is_some_and(|file| file.exists()) {
            std::thread::sleep(STALL_POLL);
        }
    }
}

/// Compares each block with the published bytes, which then stand in for the console's copy.
struct Checker {
    recorder: Recorder,
    expected: ObjectBytes,
    copy: Option<File>,
    stall: Stall,
    disk: Option<Disk>,
    held: Mutex<BlockSet>,
}

impl Checker {
    fn take(&self, layout: &Layout, blocks: Range<BlockIndex>, bytes: &[u8]) -> io::Result<()> {
        self.stall.wait();
        let offset = layout.block_range(blocks.start).start;
        let wrong = self.expected.differing(offset, bytes)?;
        if wrong > 0 {
            self.recorder.note(&LogEntry::WrongBytes(wrong));
        }
        if let Some(copy) = &self.copy {
            copy.write_all_at(bytes, offset)?;
        }
        let entry = |index| LogEntry::Block { index, bytes: layout.block_len(index) as u32 };
        let new = Vec::from_iter(blocks.filter(|&index| self.held().insert(index)).map(entry));
        self.recorder.note_all(&new);
        self.recorder.check()
    }

    fn held(&self) -> MutexGuard<'_, BlockSet> {
        self.held.lock().expect("no holder panics")
    }
}

impl BlockReader for Checker {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        self.expected.fill(offset, bytes).is_ok()
    }
}

impl SpanWriter for Checker {
    fn write_span(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        self.take(span.layout(), span.blocks(), span.data())
    }
}

struct CheckingSink<'a> {
    path: &'a Path,
    checker: Arc<Checker>,
    precoded: PrecodedCopy,
    lacks: u64,
    slots: DecodeSlots,
}

impl Sink for CheckingSink<'_> {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let wrong_length = layout.length().abs_diff(self.checker.expected.size());
        if wrong_length > 0 {
            self.checker.recorder.note(&LogEntry::WrongBytes(wrong_length));
        }
        let mut held = BlockSet::empty(layout.blocks());
        let at_start = layout.length().saturating_sub(self.lacks) >> layout.block_log2();
        let coding = Coding::new(&layout.in_runs_of_a_file());
        for generation in 0..coding.generations() {
            let share = at_start as usize / coding.generations() as usize;
            coding.blocks(generation).take(share).for_each(|block| _ = held.insert(block));
        }
        event_log::read(self.path, 0, |_, note| {
            if let LogEntry::Block { index, .. } = note {
                held.insert(index);
            }
        })?;
        self.checker.held().clone_from(&held);
        Ok(held)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let index = block.index();
        if offset != block.layout().block_range(index).start {
            return Err(io::Error::other(format!("block {index} came at offset {offset}")).into());
        }
        self.checker.disk.iter().for_each(|disk| disk.write(index));
        Ok(self.checker.take(block.layout(), index..index + 1, block.data())?)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        if !self.checker.held().is_full() {
            return Err(io::Error::other("the download finished with blocks missing").into());
        }
        self.checker.recorder.note(&LogEntry::HasEveryBlock);
        self.checker.disk.iter().for_each(Disk::confirm);
        Ok(())
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        let path = self.path.with_extension("rows");
        Ok(Some(Arc::new(WatchedScratch {
            rows: DigestScratch::open(&path, self.precoded.clone(), layout.symbol_size())?,
            slots: self.slots.clone(),
            checker: self.checker.clone(),
            coding: Coding::new(layout),
        })))
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        Some(self.checker.clone())
    }

    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        Some(self.checker.clone())
    }
}

/// Scratch space that waits for its application and its disk, and logs what each decode found and took.
struct WatchedScratch {
    rows: DigestScratch,
    slots: DecodeSlots,
    checker: Arc<Checker>,
    coding: Coding,
}

impl WatchedScratch {
    fn take_slot(&self) -> io::Result<()> {
        let waited = self.slots.enter()?;
        waited
            .into_iter()
            .for_each(|time| self.checker.recorder.note(&LogEntry::WaitedToDecode(time)));
        Ok(())
    }
}

impl Scratch for WatchedScratch {
    fn symbols(&self) -> Vec<SymbolCounts> {
        self.rows.symbols()
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        self.checker.stall.wait();
        self.checker.disk.iter().for_each(|disk| disk.keep(row));
        self.rows.keep(row)
    }

    /// A decode asks this first, before it takes its memory.
    fn changed_spans(&self, generation: Generation) -> Vec<u32> {
        if let Some(disk) = &self.checker.disk {
            let held =
                self.coding.blocks(generation).filter(|it| self.checker.held().contains(*it));
            disk.decode(
                generation,
                held.count() as f64 / self.coding.blocks(generation).count() as f64,
            );
        }
        let _read_reports_a_failure = self.take_slot();
        Vec::new()
    }

    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        self.rows.read(generation, each)
    }

    fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        self.take_slot()?;
        self.rows.read_on(generation, threads, each)?;
        match self.rows.take_bad_rows() {
            0 => {}
            rows => self.checker.recorder.note(&LogEntry::BadRows(rows)),
        }
        self.checker.recorder.read_memory();
        Ok(())
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        self.rows.discard(generation)
    }
}

//! The application above the console library. It checks every byte, and keeps its event log.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::mem;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use tidecast_console::{BlockSet, Download, Event, Layout, Options, ProvenBlock, Sink, SinkError};
use tidecast_fabric::FabricSockets;
use tidecast_net::now;
use tidecast_report::ObjectBytes;
use tidecast_wire::time::Time;

use super::eavesdrop::eavesdrop;
use super::event_log::{self, ConsoleSetup, EventLog, ExpectedBytes, Join, LogEntry};
use crate::error::{At, Error, cannot};
use crate::usage::Memory;

const MEMORY_INTERVAL: Duration = Duration::from_secs(2);
/// Steps of niceness that a console takes only at its first block. Starting needs as much CPU as
/// dozens of wakes, so on a full host a fair share would make it take seconds.
const HEAD_START: i32 = 12;
const STALL_POLL: Duration = Duration::from_millis(20);

pub(crate) fn main(path: &Path) -> Result<(), Error> {
    let mut setup = None;
    event_log::read(path, 0, |_, note| {
        if let LogEntry::ConsoleSetup(found) = note {
            setup = Some(*found);
        }
    })
    .at(path)?;
    let ConsoleSetup { profile, token, object, multicast, niceness, expected, copy, stall_file } =
        setup.ok_or(io::ErrorKind::InvalidData).at(path)?;
    let head_start = niceness.min(HEAD_START);
    rustix::process::nice(niceness - head_start).to("lower a console's priority")?;
    let expected = match expected {
        ExpectedBytes::Seeded { seed, size } => ObjectBytes::seeded(seed, object.as_str(), size),
        ExpectedBytes::File(file) => ObjectBytes::file(&file).at(&file)?,
    };
    let open = |copy: &Path| File::options().write(true).create(true).truncate(false).open(copy);
    let copy = copy.map(|copy| open(&copy).at(&copy)).transpose()?;
    let event_log = EventLog::open(path).at(path)?;
    let recorder = Recorder { event_log, peak: 0, faults: 0, next_reading: now(), failure: None };
    let recorder = RefCell::new(recorder);
    let mut sink = CheckingSink {
        path,
        recorder: &recorder,
        expected,
        copy,
        stall_file,
        held: None,
        head_start,
    };

    let (network, edge) = (profile.network.clone(), profile.edges[0].ip());
    let edge = edge.expect("the lab gives its consoles addresses");
    let download = Download::new(Options { profile, token, name: object, multicast })
        .with_sockets(&FabricSockets)
        .reveal_channel_keys()
        .on_one_thread();
    let result = download.run(&mut sink, &mut |event| recorder.borrow_mut().event(event));

    let mut recorder = recorder.borrow_mut();
    recorder.note(&LogEntry::Ended(result.as_ref().ok().map(|summary| Box::new(summary.time))));
    recorder.read_memory();
    recorder.failure.take().map_or(Ok(()), Err).at(path)?;
    eavesdrop(path, &network, edge).to("listen after being revoked")?;
    result.map(drop).map_err(cannot("download"))
}

struct Recorder {
    event_log: EventLog,
    peak: u64,
    /// Page faults before the last reading of memory.
    faults: libc::c_long,
    next_reading: Time,
    /// An event handler can't fail, so its error waits here for the next block.
    failure: Option<io::Error>,
}

impl Recorder {
    fn note(&mut self, note: &LogEntry) {
        self.failure = self.failure.take().or(self.event_log.write(note).err());
    }

    fn read_memory(&mut self) {
        self.next_reading = now() + MEMORY_INTERVAL;
        // Memory grows only by page faults, and counting them is far cheaper than a reading.
        if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
            let faults = usage.minor_page_faults() + usage.major_page_faults();
            if mem::replace(&mut self.faults, faults) == faults {
                return;
            }
        }
        match Memory::of(rustix::process::getpid()) {
            Ok(memory) if memory.peak_private() > self.peak => {
                self.peak = memory.peak_private();
                self.note(&LogEntry::PrivateBytes(self.peak));
            }
            Ok(_) => {}
            Err(error) => self.failure = Some(error),
        }
    }

    fn event(&mut self, event: Event) {
        if now() >= self.next_reading {
            self.read_memory();
        }
        self.note(&match event {
            Event::Refused { retry_after, .. } => LogEntry::Refused { retry_after },
            Event::Joined { channel, group, sources } => {
                LogEntry::Joined(Join { channel: channel.0, group, sources })
            }
            Event::Left { channel, for_want_of_key } => {
                LogEntry::Left { channel: channel.0, for_want_of_key }
            }
            Event::Key { key, starts, ends } => LogEntry::Key { key, starts, ends },
            _ => return,
        });
    }
}

struct CheckingSink<'a> {
    path: &'a Path,
    recorder: &'a RefCell<Recorder>,
    expected: ObjectBytes,
    copy: Option<File>,
    stall_file: Option<PathBuf>,
    held: Option<BlockSet>,
    /// Steps of niceness still to take.
    head_start: i32,
}

impl Sink for CheckingSink<'_> {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let wrong_length = layout.length().abs_diff(self.expected.size());
        if wrong_length > 0 {
            self.recorder.borrow_mut().note(&LogEntry::WrongBytes(wrong_length));
        }
        let mut held = BlockSet::empty(layout.blocks());
        event_log::read(self.path, 0, |_, note| {
            if let LogEntry::Block { index, .. } = note {
                held.insert(index);
            }
        })?;
        Ok(self.held.insert(held).clone())
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let (index, bytes) = (block.index(), block.data());
        let mut recorder = self.recorder.borrow_mut();
        let wrong = self.expected.differing(offset, bytes)?;
        if wrong > 0 {
            recorder.note(&LogEntry::WrongBytes(wrong));
        }
        if let Some(copy) = &self.copy {
            copy.write_all_at(bytes, offset)?;
        }
        if offset != block.layout().block_range(index).start {
            return Err(io::Error::other(format!("block {index} came at offset {offset}")).into());
        }
        if self.held.as_mut().is_some_and(|held| held.insert(index)) {
            recorder.note(&LogEntry::Block { index, bytes: bytes.len() as u32 });
        }
        if self.head_start > 0 {
            rustix::process::nice(mem::take(&mut self.head_start)).map_err(io::Error::from)?;
        }
        while self.stall_file.as_ref().is_some_and(|file| file.exists()) {
            std::thread::sleep(STALL_POLL);
        }
        recorder.failure.take().map_or(Ok(()), |error| Err(error.into()))
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        match &self.held {
            Some(held) if held.is_full() => Ok(()),
            _ => Err(io::Error::other("the download finished with blocks missing").into()),
        }
    }
}

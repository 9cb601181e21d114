//! One object in the store: its download, and what its readers are waiting for.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tidecast_console::{
    Control, Download, Error, Event, FileSink, Layout, Name, ProvenReader, Sink, SinkError, Wait,
};
use tokio::sync::watch;

use crate::lock;
use crate::problem::Problem;
use crate::status::Metrics;

/// How long to wait for another thread to let go of files, or of the room that they took.
const LET_GO: Duration = Duration::from_millis(200);
/// Short ranges are fetched at once, until they add up to this share of the object, or these bytes.
/// A client that reads a whole title in small pieces then still gets it by multicast.
const SHORT_RANGES_SHARE: u64 = 400;
const SHORT_RANGES_BYTES: u64 = 512 << 10;

/// An object this large has 256 blocks or more, and takes most lines several seconds.
const LARGE_BYTES: u64 = 64 << 20;
/// About how long a download takes to connect and to measure the line.
const STARTING: Duration = Duration::from_millis(500);

pub(crate) struct Object {
    pub name: Name,
    pub layout: Layout,
    pub control: Control,
    state: watch::Sender<State>,
    readers: Mutex<Readers>,
    is_running: AtomicBool,
    is_stopped: AtomicBool,
}

/// Its receivers are woken for every block.
#[derive(Clone, Default)]
pub(crate) struct State {
    /// Once what was on disk has been proven.
    pub reader: Option<ProvenReader>,
    /// When that was, and when the last block came.
    opened: Option<Instant>,
    advanced: Option<Instant>,
    /// Why no block is coming, while the download keeps trying.
    pub hindrance: Option<Problem>,
    /// Why no block will come.
    pub failure: Option<Problem>,
}

struct Readers {
    /// What each one wants first, oldest first.
    wants: BTreeMap<u64, Vec<Range<u64>>>,
    next_id: u64,
    last_left: Instant,
    short_ranges_left: u64,
    /// When a slice was last fetched for having waited long.
    slice_hurried: Instant,
}

/// One response's use of an object, which keeps it in the store and its download running.
pub(crate) struct Lease {
    object: Arc<Object>,
    id: u64,
    pub state: watch::Receiver<State>,
}

impl Object {
    /// Opens what `folder` has of the object, and downloads the rest. When the disk is full,
    /// `make_room` says whether it has removed something toward the bytes that are needed.
    pub fn start(
        (name, layout): (&Name, Layout),
        folder: PathBuf,
        (download, metrics): (Download, Arc<Metrics>),
        make_room: impl Fn(u64) -> bool + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let short_ranges_left = (layout.length() / SHORT_RANGES_SHARE).max(SHORT_RANGES_BYTES);
        let (wants, last_left) = (BTreeMap::new(), Instant::now());
        let object = Arc::new(Self {
            name: name.clone(),
            layout,
            control: download.control(),
            state: watch::Sender::default(),
            readers: Readers {
                wants,
                next_id: 0,
                last_left,
                short_ranges_left,
                slice_hurried: last_left,
            }
            .into(),
            is_running: true.into(),
            is_stopped: false.into(),
        });
        let this = object.clone();
        thread::Builder::new().name("download".into()).spawn(move || {
            let filled =
                this.open(&folder, make_room).and_then(|sink| this.fill(sink, download, &metrics));
            if let Err(problem) = filled.map_err(Problem::from) {
                tracing::info!(title = this.name.as_str(), %problem, "a download ended early");
                this.fail(problem);
            }
            this.is_running.store(false, Ordering::Release);
        })?;
        Ok(object)
    }

    pub fn lease(self: &Arc<Self>) -> Lease {
        let mut readers = lock(&self.readers);
        let id = readers.next_id;
        readers.next_id += 1;
        readers.wants.insert(id, Vec::new());
        self.control.set_priority(0);
        Lease { object: self.clone(), id, state: self.state.subscribe() }
    }

    /// Since when nobody has been reading it.
    pub fn idle_since(&self) -> Option<Instant> {
        let readers = lock(&self.readers);
        readers.wants.is_empty().then_some(readers.last_left)
    }

    pub fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Acquire)
    }

    /// Whether a block that is wanted now costs little, and comes before any channel is joined.
    pub fn is_large_and_starting(&self) -> bool {
        let is_starting = self.state.borrow().opened.is_none_or(|at| at.elapsed() < STARTING);
        is_starting && self.layout.length() >= LARGE_BYTES
    }

    /// Whether the fleet has served it within `time`.
    pub fn has_advanced_within(&self, time: Duration) -> bool {
        !self.has_failed() && self.state.borrow().advanced.is_some_and(|at| at.elapsed() < time)
    }

    pub fn state(&self) -> State {
        self.state.borrow().clone()
    }

    pub fn has_failed(&self) -> bool {
        self.state.borrow().failure.is_some()
    }

    /// Ends its download, and with it every response that needs another block.
    pub fn fail(&self, problem: Problem) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.control.cancel();
        self.state.send_modify(|state| _ = state.failure.get_or_insert(problem));
    }

    fn open(&self, folder: &Path, make_room: impl Fn(u64) -> bool) -> Result<FileSink, Error> {
        let path = folder.join("object");
        let mut has_waited = false;
        while !self.is_stopped.load(Ordering::Relaxed) {
            // A whole copy is taken for a partial one, so that damage costs only the damaged blocks.
            let _usually_absent = fs::rename(&path, path.with_extension("partial"));
            let opened = FileSink::new(&path)
                .map_err(SinkError::from)
                .and_then(|mut sink| sink.open(&self.layout).map(|_| sink));
            match opened {
                // An earlier download of this object is still ending.
                Err(SinkError::Io(error)) if error.kind() == ErrorKind::ResourceBusy => {}
                Err(SinkError::DiskFull { needed }) if !has_waited || make_room(needed) => {
                    has_waited = true
                }
                opened => return Ok(opened?),
            }
            thread::sleep(LET_GO);
        }
        Err(Error::Cancelled)
    }

    fn fill(&self, mut sink: FileSink, download: Download, metrics: &Metrics) -> Result<(), Error> {
        let (reader, title) = (sink.reader(), self.name.as_str());
        let missing_bytes = self.layout.length() - reader.proven_bytes();
        self.state.send_modify(|state| {
            (state.reader, state.opened) = (Some(reader), Some(Instant::now()))
        });
        if missing_bytes == 0 && sink.confirm()? {
            return Ok(sink.finish()?);
        }
        tracing::info!(title, hash = %self.layout.object(), missing_bytes, "downloading");
        let download = download.expect_hash(self.layout.object());
        let mut counted = Default::default();
        let summary = download.run(&mut sink, &mut |event| match event {
            Event::Progress(progress) => self.state.send_modify(|state| {
                metrics.advance(std::mem::replace(&mut counted, progress), progress);
                (state.hindrance, state.advanced) = (None, Some(Instant::now()));
            }),
            Event::Waiting(Wait::Turn) => self.state.send_modify(|state| state.hindrance = None),
            Event::NoMulticast(cause) => tracing::warn!(title, %cause, "no multicast arrives"),
            Event::TokenExpiring { left } => tracing::warn!(?left, "the token is about to expire"),
            event => {
                if let Some(problem) = Problem::of_event(&event) {
                    self.state.send_modify(|state| state.hindrance = Some(problem));
                }
            }
        })?;
        metrics.advance(counted, summary.progress);
        self.state.send_modify(|state| state.hindrance = None);
        let (multicast_bytes, unicast_bytes) =
            (summary.progress.multicast_bytes, summary.progress.unicast_bytes);
        tracing::info!(title, multicast_bytes, unicast_bytes, "downloaded");
        Ok(())
    }
}

impl Lease {
    pub fn object(&self) -> &Object {
        &self.object
    }

    /// Replaces the ranges that this response wants first.
    pub fn want(&self, ranges: Vec<Range<u64>>) {
        self.change(|readers| readers.wants.insert(self.id, ranges.clone()) != Some(ranges));
    }

    /// Takes `bytes` from the allowance for short ranges, and returns whether it had them.
    pub fn spend_on_short_ranges(&self, bytes: u64) -> bool {
        let left = &mut lock(&self.object.readers).short_ranges_left;
        left.checked_sub(bytes).map(|rest| *left = rest).is_some()
    }

    /// Whether a slice may be fetched now, which one may in each `interval`.
    pub fn may_hurry_slice(&self, interval: Duration) -> bool {
        let last = &mut lock(&self.object.readers).slice_hurried;
        (last.elapsed() >= interval).then(|| *last = Instant::now()).is_some()
    }

    fn change(&self, is_changed: impl FnOnce(&mut Readers) -> bool) {
        let mut readers = lock(&self.object.readers);
        if is_changed(&mut readers) {
            // Shortest first, so that a long range does not starve a response that needs one block.
            let mut ranges: Vec<_> = readers.wants.values().flatten().cloned().collect();
            ranges.sort_by_key(|range| range.end - range.start);
            self.object.control.want(ranges);
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.change(|readers| {
            readers.last_left = Instant::now();
            readers.wants.remove(&self.id).is_some_and(|wants| !wants.is_empty())
        });
    }
}

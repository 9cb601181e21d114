//! One object, in the store or in memory: its download, and what its readers are waiting for.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tidecast_console::{
    Control, Download, Error, Event, FileSink, Layout, Progress, ProvenReader, Sink, SinkError,
    Wait,
};
use tokio::sync::{OwnedSemaphorePermit, watch};

use crate::access::Access;
use crate::demand::{Demand, Need};
use crate::disk::DISK_PATIENCE;
use crate::lock;
use crate::memory::Memory;
use crate::problem::Problem;
use crate::status::Metrics;
use crate::store::{files, is_full};

/// The name of an object's file in its folder.
pub(crate) const FILE: &str = "object";
/// How long to wait for another thread to let go of files, or of the room that they took.
const LET_GO: Duration = Duration::from_millis(200);
/// A disk that takes no block for this long is to blame for a response's silence.
const STUCK_WRITE: Duration = Duration::from_secs(1);

/// An object this large has 256 blocks or more, and takes most lines several seconds.
const LARGE_BYTES: u64 = 64 << 20;
/// About how long a download takes to connect and to measure the line.
const STARTING: Duration = Duration::from_millis(500);

pub(crate) struct Object {
    /// That of the request which started its download.
    pub access: Access,
    pub layout: Layout,
    pub control: Control,
    state: watch::Sender<State>,
    demand: Mutex<Demand>,
    made: Instant,
    /// What the disk had taken when it was found to be behind, and when that was.
    behind: Mutex<Option<(u64, Instant)>>,
    is_running: AtomicBool,
    is_stopped: AtomicBool,
}

/// Its receivers are woken for every block.
#[derive(Clone, Default)]
pub(crate) struct State {
    /// Once what was on disk has been proven.
    pub reader: Option<Reader>,
    /// When that was.
    opened: Option<Instant>,
    /// Why no block is coming, while the download keeps trying.
    pub hindrance: Option<Problem>,
    /// The refusal that has left the download with no token to try.
    pub token_refusal: Option<Problem>,
    /// Why no block will come.
    pub failure: Option<Problem>,
}

impl State {
    /// Whether the object has been opened, or has failed to.
    pub fn is_settled(&self) -> bool {
        self.reader.is_some() || self.failure.is_some()
    }

    /// Notes what an event says of the hindrance, and returns whether it says anything.
    fn hear(&mut self, event: &Event) -> bool {
        self.token_refusal.take_if(|_| matches!(event, Event::Connected(_)));
        self.hindrance = match event {
            Event::Connected(_) | Event::Waiting(Wait::Turn | Wait::Storage | Wait::Cap) => None,
            // The refusal is told once, and news of blocks that came before it may have cleared it.
            Event::Waiting(Wait::Token) => self.token_refusal.clone().or(self.hindrance.take()),
            _ => {
                let Some(problem) = Problem::of_event(event) else { return false };
                if problem.is_about_the_token() {
                    self.token_refusal = Some(problem.clone());
                }
                Some(problem)
            }
        };
        true
    }
}

/// Reads an object's proven bytes.
#[derive(Clone)]
pub(crate) enum Reader {
    Stored(ProvenReader),
    Memory(Memory),
}

/// One response's use of an object, which keeps it in the store and its download running.
pub(crate) struct Lease {
    object: Arc<Object>,
    id: u64,
    pub state: watch::Receiver<State>,
    /// Its place among the responses that go by way of memory.
    pub place: Option<OwnedSemaphorePermit>,
}

impl Object {
    /// Opens what `folder` has of the object, and downloads the rest. When the disk is full,
    /// `make_room` removes something toward the bytes that are needed, or says why it can't.
    pub fn start(
        (access, layout): (&Access, Layout),
        folder: PathBuf,
        (download, metrics): (impl Fn() -> Download + Send + 'static, Arc<Metrics>),
        make_room: impl Fn(u64) -> Result<(), Problem> + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let first = download();
        let object = Self::new((access, layout), first.control());
        let this = object.clone();
        thread::Builder::new().name("download".into()).spawn(move || {
            let has_begun = || this.state.borrow().reader.is_some();
            let make_room = |needed| make_room(needed).map_err(|why| this.fail(why)).is_ok();
            let mut filled = this.open_and_fill(&folder, first, make_room, &metrics);
            // Other downloads or programs may take the room that this one began with.
            while matches!(filled, Err(Error::Sink(SinkError::DiskFull { needed })) if make_room(needed)) {
                let again = download().controlled_by(&this.control);
                filled = this.open_and_fill(&folder, again, make_room, &metrics);
            }
            if let Err(error) = filled {
                let is_gone = matches!(&error, Error::Sink(SinkError::Io(it)) if it.kind() == ErrorKind::NotFound);
                // A link that leads nowhere would fail the next download too.
                let was_deleted = has_begun() || !has_link(&folder);
                let problem = if is_gone && was_deleted { Problem::Restarting } else { error.into() };
                tracing::info!(title = this.access.name.as_str(), %problem, "a download ended early");
                this.fail(problem);
                if is_gone {
                    // A deleted file takes its room for as long as a paused response could read it.
                    this.state.send_modify(|state| state.reader = None);
                }
            }
            this.is_running.store(false, Ordering::Release);
        })?;
        Ok(object)
    }

    /// Fetches into memory whatever its responses want, until the last of their leases ends.
    pub fn in_memory(
        (access, layout): (&Access, Layout),
        (download, metrics): (Download, Arc<Metrics>),
    ) -> io::Result<Arc<Self>> {
        let object = Self::new((access, layout), download.control());
        let (this, mut memory) = (object.clone(), Memory::new(layout, download.control()));
        this.demand().is_in_memory = true;
        this.set_reader(Reader::Memory(memory.clone()));
        thread::Builder::new().name("download".into()).spawn(move || {
            let filled = this.fill(&mut memory, download.on_one_thread(), &metrics);
            // A block may have been dropped just as the last one came.
            this.fail(filled.map_or_else(Problem::from, |()| Problem::Restarting));
        })?;
        Ok(object)
    }

    fn new((access, layout): (&Access, Layout), control: Control) -> Arc<Self> {
        control.set_only_wanted(true);
        Arc::new(Self {
            access: access.clone(),
            layout,
            control,
            state: watch::Sender::default(),
            demand: Demand::new(layout.length()).into(),
            made: Instant::now(),
            behind: Mutex::default(),
            is_running: true.into(),
            is_stopped: false.into(),
        })
    }

    pub fn lease(self: &Arc<Self>) -> Lease {
        Lease {
            object: self.clone(),
            id: self.demand().join(),
            state: self.state.subscribe(),
            place: None,
        }
    }

    pub fn demand(&self) -> MutexGuard<'_, Demand> {
        lock(&self.demand)
    }

    /// Since when nobody has been reading it.
    pub fn idle_since(&self) -> Option<Instant> {
        self.demand().idle_since()
    }

    /// Tells the download what its readers need now.
    pub fn steer(&self) {
        let demand = self.demand();
        self.control.want(demand.wants());
        if let Some(cap_bps) = demand.cap_bps() {
            self.control.set_cap(cap_bps);
            // It would leave most of the line idle while other titles wait.
            self.control.set_priority(-i32::from(cap_bps.is_some()));
        }
        self.control.set_only_wanted(!demand.needs_all(&self.control.progress()));
    }

    pub fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Acquire)
    }

    /// Whether it is whole, with no working files left.
    pub fn is_finished(&self) -> bool {
        !self.is_running() && !self.has_failed()
    }

    /// Whether a block that is wanted now costs little, and comes before any channel is joined.
    pub fn is_large_and_starting(&self) -> bool {
        let is_starting = self.state.borrow().opened.is_none_or(|at| at.elapsed() < STARTING);
        is_starting && self.layout.length() >= LARGE_BYTES
    }

    /// Whether its download has blocks for the disk, which has taken none for a while.
    pub fn is_disk_behind(&self) -> bool {
        let Some(Reader::Stored(stored)) = self.state().reader else { return false };
        let (written, mut behind) = (stored.proven_bytes(), lock(&self.behind));
        behind.take_if(|(then, _)| *then != written);
        self.control.progress().proven_bytes > written
            && behind.get_or_insert((written, Instant::now())).1.elapsed() >= STUCK_WRITE
    }

    pub fn state(&self) -> State {
        self.state.borrow().clone()
    }

    /// Whether checking what was on disk has taken longer than a request waits for that.
    pub fn is_slow_to_open(&self) -> bool {
        self.state.borrow().opened.unwrap_or_else(Instant::now) - self.made >= DISK_PATIENCE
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

    fn set_reader(&self, reader: Reader) {
        self.state.send_modify(|state| {
            (state.reader, state.opened) = (Some(reader), Some(Instant::now()))
        });
    }

    fn open(&self, folder: &Path, make_room: impl Fn(u64) -> bool) -> Result<FileSink, Error> {
        let path = folder.join(FILE);
        let mut has_waited = false;
        while !self.is_stopped.load(Ordering::Relaxed) {
            let opened = FileSink::in_own_folder(&path)
                .map(FileSink::checking_only_when_read)
                .map_err(SinkError::from)
                .and_then(|mut sink| sink.open(&self.layout).map(|_| sink))
                .map_err(|error| match error {
                    // The disk can take no more files, or the quota no more bytes.
                    SinkError::Io(it) if is_full(&it) => {
                        SinkError::DiskFull { needed: self.layout.length() }
                    }
                    error => error,
                });
            match opened {
                // An earlier download of this object is still ending.
                Err(SinkError::Io(error)) if error.kind() == ErrorKind::ResourceBusy => {}
                Ok(sink) if sink.reader().proven_bytes() == self.layout.length() => {
                    return Ok(sink);
                }
                // A damaged copy is taken for a partial one, so that only the damaged blocks cost anything.
                opened if path.exists() => {
                    drop(opened);
                    fs::rename(&path, path.with_extension("partial")).map_err(SinkError::from)?;
                    continue;
                }
                Err(SinkError::DiskFull { needed }) if !has_waited || make_room(needed) => {
                    has_waited = true
                }
                opened => return Ok(opened?),
            }
            thread::sleep(LET_GO);
        }
        Err(Error::Cancelled)
    }

    fn open_and_fill(
        &self,
        folder: &Path,
        download: Download,
        make_room: impl Fn(u64) -> bool,
        metrics: &Metrics,
    ) -> Result<(), Error> {
        let mut sink = self.open(folder, make_room)?;
        let is_complete = sink.reader().proven_bytes() == self.layout.length();
        self.set_reader(Reader::Stored(sink.reader()));
        if is_complete && sink.confirm()? {
            return Ok(sink.finish()?);
        }
        self.fill(&mut sink, download, metrics)
    }

    fn fill(
        &self,
        sink: &mut dyn Sink,
        download: Download,
        metrics: &Metrics,
    ) -> Result<(), Error> {
        let (download, title) =
            (download.expect_hash(self.layout.object()), self.access.name.as_str());
        let mut counted = Progress::default();
        let summary = download.run(sink, &mut |event| match event {
            Event::Progress(progress) => _ = self.state.send_if_modified(|state| {
                let last = std::mem::replace(&mut counted, progress);
                if last.total_bytes == 0 {
                    let missing_bytes = progress.total_bytes - progress.received_bytes;
                    tracing::info!(title, hash = %self.layout.object(), missing_bytes, "downloading");
                }
                metrics.advance(last, progress);
                state.hindrance.take().is_some() || progress.proven_bytes != last.proven_bytes
            }),
            Event::NoMulticast(cause) => tracing::warn!(title, %cause, "no multicast arrives"),
            Event::Slow(cause) => tracing::info!(title, %cause, "a title comes slowly"),
            Event::Rerouted(route) => tracing::info!(title, %route, "channels come by another route"),
            Event::TokenExpiring { left } => tracing::warn!(?left, "the token is about to expire"),
            event => _ = self.state.send_if_modified(|state| state.hear(&event)),
        })?;
        metrics.advance(counted, summary.progress);
        self.state.send_modify(|state| state.hindrance = None);
        let (multicast_bytes, unicast_bytes) =
            (summary.progress.multicast_bytes, summary.progress.unicast_bytes);
        tracing::info!(title, multicast_bytes, unicast_bytes, "downloaded");
        Ok(())
    }
}

fn has_link(folder: &Path) -> bool {
    files(folder).any(|file| file.path().is_symlink())
}

impl Reader {
    /// The first offset from `offset` on that can't be read now.
    pub fn proven_until(&self, offset: u64) -> u64 {
        match self {
            Self::Stored(reader) => reader.proven_until(offset),
            Self::Memory(memory) => memory.proven_until(offset),
        }
    }
}

impl Lease {
    pub fn object(&self) -> &Object {
        &self.object
    }

    /// Says what its response sends next, so that memory need keep nothing else for it.
    pub fn narrow_to(&self, rest: Option<&Range<u64>>) {
        if let Some(Reader::Memory(memory)) = &self.state.borrow().reader {
            memory.narrow_to(self.id, rest);
        }
    }

    /// Says how many bytes its client is waiting for, or will ask for next.
    pub fn set_awaited(&self, awaited: u64) {
        self.change(|need| need.awaited = awaited);
    }

    /// Replaces the ranges that this response wants by unicast, their turn, and its client's limit.
    pub fn set_wants(&self, wants: Vec<Range<u64>>, queued: Option<Instant>, cap_bps: Option<u64>) {
        self.change(|need| (need.wants, need.queued, need.cap_bps) = (wants, queued, cap_bps));
    }

    pub fn set_beginning(&self, is_beginning: bool) {
        self.change(|need| need.is_beginning = is_beginning);
    }

    fn change(&self, change: impl FnOnce(&mut Need)) {
        if self.object.demand().change(self.id, change) {
            self.object.steer();
        }
    }

    /// Whether the object is being fetched whole, so that responses wait for channels.
    pub fn is_whole(&self) -> bool {
        self.object.demand().is_whole(&self.object.control.progress())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.object.demand().leave(self.id, &self.object.control.progress());
        self.object.steer();
        self.narrow_to(None);
        if self.place.is_some() && self.object.idle_since().is_some() {
            self.object.fail(Problem::Restarting);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_console::Refusal::TokenExpired;

    use super::*;

    #[test]
    fn a_wait_for_a_token_brings_back_the_refusal_that_began_it() {
        let (mut state, retry_after) = (State::default(), Some(Duration::from_secs(30)));
        state.hear(&Event::Refused { reason: Some(TokenExpired), retry_after });
        state.hear(&Event::Waiting(Wait::Storage));
        assert!(state.hear(&Event::Waiting(Wait::Token)));
        assert_eq!(state.hindrance, Some(Problem::Refused(TokenExpired)));
    }
}

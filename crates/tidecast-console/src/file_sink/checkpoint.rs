//! Makes what was written last through a power cut, on a thread of its own.
//!
//! A checkpoint syncs blocks, then claims them in the record, and only then frees the rows that they
//! were decoded from. So at any moment a generation is on disk as its rows or as its blocks.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use tidecast_wire::code::HashList;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::Node;

use super::read_back::ReadBack;
use super::record::{Claim, Record};
use crate::work_file::{WorkFile, naming};
use crate::{
    EachBatch, Generation, Layout, ReceivedRow, Scratch, ScratchFile, SymbolCounts, Threads, lock,
    page_cache,
};

/// About as much of the download as a power cut can cost, in blocks and in rows. Rows wait longer,
/// because their sync is one write for each generation.
const BLOCK_INTERVAL: Duration = Duration::from_millis(500);
const ROW_INTERVAL: Duration = Duration::from_secs(2);
/// Past this the download waits for the disk, which is then 1 GiB of the largest blocks behind.
const MAX_UNCLAIMED: usize = 4096;
/// Between checkpoints, the disk is given blocks this many bytes at a time.
const WRITE_OUT: usize = 8 << 20;
/// One generation in this many may be on disk twice, as rows and as blocks, while the next is written.
const GENERATIONS_PER_DOUBLE: usize = 100;
/// With less room than this, which is four of the largest generations, none is on disk twice.
const TIGHT_BYTES: u64 = 192 << 20;

/// The thread, which ends when this is dropped.
pub struct Checkpoints {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

/// Tells the checkpoints of blocks that were written.
pub struct Claims(Arc<Shared>);

struct Shared {
    data: Arc<WorkFile>,
    record: Arc<Record>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    scratch: Option<Arc<ScratchFile>>,
    /// It is given each block once that is synced.
    read_back: Option<ReadBack>,
    /// Whether synced data leaves the page cache.
    bypasses_cache: bool,
    waiting: Work,
    /// How many generations the running checkpoint has yet to free.
    running: Option<usize>,
    /// Whether a row has come since a generation was last released.
    is_receiving: bool,
    is_flushing: bool,
    is_ending: bool,
    failure: Option<io::Error>,
}

#[derive(Default)]
struct Work {
    claims: Vec<Claim>,
    /// Bytes of their blocks that the disk has not been given.
    unwritten: usize,
    /// When the first of the claims came, and the first row that is not synced.
    claims_since: Option<Instant>,
    rows_since: Option<Instant>,
    released: Vec<Generation>,
}

/// The file sink's scratch space, which its checkpoints sync and free.
struct CheckpointedScratch {
    file: Arc<ScratchFile>,
    shared: Arc<Shared>,
    most_doubles: usize,
}

impl Checkpoints {
    pub fn start(data: Arc<WorkFile>, record: Arc<Record>) -> io::Result<Self> {
        let shared =
            Arc::new(Shared { data, record, state: Mutex::default(), changed: Condvar::new() });
        let own = shared.clone();
        let thread = thread::Builder::new().name("checkpoint".into()).spawn(move || own.run())?;
        Ok(Self { shared, thread: Some(thread) })
    }

    pub fn bypass_cache(&self, bypasses: bool) {
        lock(&self.shared.state).bypasses_cache = bypasses;
    }

    pub fn attach(&self, file: Arc<ScratchFile>) -> Arc<dyn Scratch> {
        lock(&self.shared.state).scratch = Some(file.clone());
        let most_doubles = file.symbols().len() / GENERATIONS_PER_DOUBLE;
        Arc::new(CheckpointedScratch { file, shared: self.shared.clone(), most_doubles })
    }

    /// Lets go of the scratch file, whose rows need no more syncing.
    pub fn detach(&self) {
        lock(&self.shared.state).scratch = None;
    }

    pub fn claims(&self) -> Claims {
        Claims(self.shared.clone())
    }

    /// Returns the one before, unless a checkpoint has failed since that was set.
    pub fn set_read_back(&self, read_back: Option<ReadBack>) -> Option<ReadBack> {
        mem::replace(&mut lock(&self.shared.state).read_back, read_back)
    }

    /// Returns once everything so far is synced and claimed.
    pub fn flush(&self) -> io::Result<()> {
        lock(&self.shared.state).is_flushing = true;
        self.shared.changed.notify_all();
        let mut state = self.shared.wait_until(|it| it.running.is_none() && it.due().is_none());
        state.is_flushing = false;
        state.take_failure()
    }
}

impl Claims {
    /// Notes a block that was written. An error is that of an earlier checkpoint.
    pub fn add(&self, layout: &Layout, block: BlockIndex, proof: &[Node]) -> io::Result<()> {
        let mut state = self.0.wait_until(|state| state.waiting.claims.len() < MAX_UNCLAIMED);
        state.waiting.claims.push(Claim::new(layout, block, proof));
        let unwritten = state.waiting.unwritten;
        state.waiting.unwritten += layout.block_len(block);
        let is_enough = unwritten < WRITE_OUT && state.waiting.unwritten >= WRITE_OUT;
        if state.waiting.claims_since.is_none()
            || state.waiting.claims.len() == MAX_UNCLAIMED
            || is_enough
        {
            state.waiting.claims_since.get_or_insert_with(Instant::now);
            self.0.changed.notify_all();
        }
        state.take_failure()
    }
}

impl Drop for Checkpoints {
    /// A failure here costs only a second look at the last blocks.
    fn drop(&mut self) {
        self.set_read_back(None);
        let _ = self.flush();
        lock(&self.shared.state).is_ending = true;
        self.shared.changed.notify_all();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl State {
    /// When the next checkpoint starts, if there is work for one.
    fn due(&self) -> Option<Instant> {
        let Work { claims, claims_since, rows_since, released, .. } = &self.waiting;
        let is_urgent = !released.is_empty() || claims.len() >= MAX_UNCLAIMED;
        let blocks = claims_since.map(|since| since + BLOCK_INTERVAL);
        let first = blocks.into_iter().chain(rows_since.map(|since| since + ROW_INTERVAL)).min();
        if is_urgent || (self.is_flushing && first.is_some()) {
            Some(Instant::now())
        } else {
            first
        }
    }

    fn take_failure(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }
}

impl Shared {
    fn run(&self) {
        loop {
            let mut state = self.wait_until(|state| state.is_ending || state.due().is_some());
            let Some(due) = state.due() else { return };
            if let Some(time) =
                due.checked_duration_since(Instant::now()).filter(|it| !it.is_zero())
            {
                if state.waiting.unwritten < WRITE_OUT {
                    drop(self.changed.wait_timeout(state, time));
                } else {
                    state.waiting.unwritten = 0;
                    drop(state);
                    page_cache::start_writing(self.data.file());
                }
                continue;
            }
            let mut work = mem::take(&mut state.waiting);
            if !state.is_flushing {
                state.waiting.rows_since =
                    work.rows_since.take_if(|at| at.elapsed() < ROW_INTERVAL);
            }
            state.running = Some(work.released.len());
            let (scratch, bypasses_cache) = (state.scratch.clone(), state.bypasses_cache);
            drop(state);
            self.changed.notify_all();

            let outcome = self.checkpoint(work, scratch, bypasses_cache);
            let mut state = lock(&self.state);
            if let Err(error) = outcome {
                // A failed sync may have dropped later blocks' pages too, so their rows must stay.
                (state.waiting, state.read_back) = Default::default();
                state.failure.get_or_insert(error);
            }
            state.running = None;
            self.changed.notify_all();
        }
    }

    fn checkpoint(
        &self,
        work: Work,
        scratch: Option<Arc<ScratchFile>>,
        bypasses_cache: bool,
    ) -> io::Result<()> {
        self.data.check_in_place()?;
        if !work.claims.is_empty() {
            self.data.file().sync_data().map_err(naming("can't sync", self.data.path()))?;
            if bypasses_cache {
                page_cache::release(self.data.file());
            }
            self.record.claim(&work.claims).map_err(naming("can't write", self.record.0.path()))?;
        }
        if let Some(scratch) = &scratch {
            work.released.iter().try_for_each(|generation| scratch.discard(*generation))?;
        }
        // The next decode need not wait for the record, as the hash list proves whole spans without it.
        lock(&self.state).running = Some(0);
        self.changed.notify_all();
        if !work.claims.is_empty() {
            if let Some(read_back) = &lock(&self.state).read_back {
                read_back.add(work.claims.iter().map(|claim| claim.block).collect());
            }
            self.record.0.file().sync_data().map_err(naming("can't sync", self.record.0.path()))?;
        }
        if let (Some(scratch), Some(_)) = (scratch, work.rows_since) {
            scratch.sync()?;
            if bypasses_cache {
                scratch.leave_cache();
            }
        }
        Ok(())
    }

    fn wait_until(&self, is_met: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let waited = self.changed.wait_while(lock(&self.state), |state| !is_met(state));
        waited.unwrap_or_else(PoisonError::into_inner)
    }
}

impl Scratch for CheckpointedScratch {
    fn symbols(&self) -> Vec<SymbolCounts> {
        self.file.symbols()
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        self.file.keep(row)?;
        let mut state = lock(&self.shared.state);
        state.is_receiving = true;
        if state.waiting.rows_since.is_none() {
            state.waiting.rows_since = Some(Instant::now());
            self.shared.changed.notify_all();
        }
        state.take_failure()
    }

    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        self.file.read(generation, each)
    }

    fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        self.file.read_on(generation, threads, each)
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        self.file.discard(generation)
    }

    fn release(&self, generation: Generation) -> io::Result<()> {
        let has_rows = self.file.bytes_of(generation) > 0;
        let mut state = lock(&self.shared.state);
        state.take_failure()?;
        if has_rows {
            // Once no more rows come, syncing the last would only hold up the decode that frees them.
            if !mem::take(&mut state.is_receiving) {
                state.waiting.rows_since = None;
            }
            state.waiting.released.push(generation);
            self.shared.changed.notify_all();
        }
        Ok(())
    }

    fn has_old_rows(&self) -> bool {
        self.file.has_old_rows()
    }

    fn learn_hashes(&self, hashes: &HashList) -> io::Result<()> {
        self.file.learn_hashes(hashes)
    }

    fn changed_spans(&self, generation: Generation) -> Vec<u32> {
        self.file.changed_spans(generation)
    }

    fn make_room(&self, generation: Generation) -> io::Result<()> {
        let is_tight = self.shared.data.free_bytes()? < TIGHT_BYTES;
        let most = if is_tight { 0 } else { self.most_doubles };
        drop(
            self.shared
                .wait_until(|it| it.waiting.released.len() + it.running.unwrap_or(0) <= most),
        );
        // A crash now costs this generation, which is better than a download that can't finish.
        let has_room = self.shared.data.free_bytes()? > 2 * self.file.bytes_of(generation);
        if has_room { Ok(()) } else { self.file.discard(generation) }
    }
}

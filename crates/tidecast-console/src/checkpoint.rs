//! Makes what was written last through a power cut, on a thread of its own.
//!
//! A checkpoint makes a sink's blocks [durable](Durable), and only then frees the rows that they were decoded from.
//! So at any moment a generation is on disk as its rows or as its blocks.

use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use tidecast_threads::{Stack, Task, spawn};
use tidecast_wire::code::HashList;
use tidecast_wire::pool::Pool;

use crate::room::is_out_of_room;
use crate::{
    EachBatch, Generation, Layout, Need, ReceivedRow, Scratch, ScratchFile, SymbolCounts, Threads,
    lock,
};

/// How often a download that gets only rows looks whether its file is still in place.
const LOOK: Duration = Duration::from_millis(500);
/// Past this the download waits for the disk, which is then 1 GiB of the largest blocks behind.
const MAX_UNSYNCED: usize = 4096;
/// Between checkpoints, the disk is given blocks this many bytes at a time.
pub const WRITE_OUT: usize = 8 << 20;
/// One generation in this many may be on disk twice, as rows and as blocks, while the next is written.
pub const GENERATIONS_PER_DOUBLE: usize = 100;
/// With less room than this, which is four of the largest generations, none is on disk twice.
const TIGHT_BYTES: u64 = 192 << 20;

/// About as much of the download as a power cut can cost, in blocks. A checkpoint takes a hard disk 50 ms.
pub fn block_interval(layout: &Layout) -> Duration {
    Duration::from_millis(if layout.length() < 256 << 20 { 500 } else { 2000 })
}

/// Where a sink has put its blocks, on the same disk as its rows.
pub trait Durable: Send + Sync {
    /// Makes every block that was written before this call survive a power cut.
    fn sync(&self) -> io::Result<()>;

    /// Ends a checkpoint with whatever the next decode need not wait for.
    fn settle(&self) -> io::Result<()> {
        Ok(())
    }

    /// Has the disk begin on what was written, so that the next sync finds less to wait for.
    fn start_writing(&self) {}

    /// How many of so many generations may be on disk twice while the next is written, if the disk has room to spare.
    fn most_doubles(&self, generations: usize) -> usize {
        generations / GENERATIONS_PER_DOUBLE
    }

    /// Fails if it was moved or deleted.
    fn check_in_place(&self) -> io::Result<()>;

    /// The room that the blocks have yet to take.
    fn room_needed(&self, layout: &Layout) -> u64;
}

/// The thread, which ends when this is dropped.
pub struct Checkpoints {
    shared: Arc<Shared>,
    thread: Option<Task<()>>,
}

/// Tells the checkpoints of blocks that were written.
pub struct Writes(Arc<Shared>);

struct Shared {
    blocks: Arc<dyn Durable>,
    /// Rows may lie there that this download does not use.
    rows_path: PathBuf,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    scratch: Option<Arc<ScratchFile>>,
    waiting: Work,
    /// How many generations the running checkpoint has yet to free.
    running: Option<usize>,
    is_flushing: bool,
    is_ending: bool,
    failure: Option<io::Error>,
}

#[derive(Default)]
struct Work {
    /// How many writes it has to sync.
    writes: usize,
    /// Their bytes that the disk has not been given.
    unwritten: usize,
    /// When they are to be synced.
    writes_due: Option<Instant>,
    released: Vec<Generation>,
}

/// A sink's scratch space, which its checkpoints free.
struct CheckpointedScratch {
    layout: Layout,
    file: Arc<ScratchFile>,
    shared: Arc<Shared>,
    most_doubles: usize,
    /// When the blocks were last seen to be in place.
    checked: Mutex<Instant>,
}

impl Checkpoints {
    /// `rows_path` is that of the sink's scratch file.
    pub fn start(blocks: Arc<dyn Durable>, rows_path: PathBuf) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            blocks,
            rows_path,
            state: Mutex::default(),
            changed: Condvar::new(),
        });
        let own = shared.clone();
        let thread =
            spawn("checkpoint", Stack::Usual, move || own.run()).map_err(crate::no_thread)?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// Scratch space in `file`, from which checkpoints free the rows that are released.
    pub fn attach(&self, layout: Layout, file: Arc<ScratchFile>) -> Arc<dyn Scratch> {
        lock(&self.shared.state).scratch = Some(file.clone());
        let most_doubles = self.shared.blocks.most_doubles(file.symbols().len());
        Arc::new(CheckpointedScratch {
            layout,
            file,
            shared: self.shared.clone(),
            most_doubles,
            checked: Instant::now().into(),
        })
    }

    /// Lets go of the scratch file.
    pub fn detach(&self) {
        lock(&self.shared.state).scratch = None;
    }

    /// A handle for the threads that write.
    pub fn writes(&self) -> Writes {
        Writes(self.shared.clone())
    }

    /// Returns once everything so far is durable.
    pub fn flush(&self) -> io::Result<()> {
        self.shared.flush()
    }
}

impl Writes {
    /// Frees rows after a write has found the disk full, and returns whether to try again.
    pub fn make_way(&self, layout: &Layout) -> io::Result<bool> {
        let Some(scratch) = lock(&self.0.state).scratch.clone() else {
            return Ok(fs::remove_file(&self.0.rows_path).is_ok());
        };
        let in_all = self.0.blocks.room_needed(layout).max(1);
        Ok(self.0.await_frees(0)
            || scratch.give_way(&Need { now: u64::MAX, in_all, decoded: None })?)
    }

    /// Notes a write of so many bytes. An error is that of an earlier checkpoint.
    pub fn add(&self, layout: &Layout, bytes: usize) -> io::Result<()> {
        let mut state = self.0.wait_until(|state| state.waiting.writes < MAX_UNSYNCED);
        state.waiting.writes += 1;
        let unwritten = state.waiting.unwritten;
        state.waiting.unwritten += bytes;
        let is_enough = unwritten < WRITE_OUT && state.waiting.unwritten >= WRITE_OUT;
        if state.waiting.writes_due.is_none() || state.waiting.writes == MAX_UNSYNCED || is_enough {
            state.waiting.writes_due.get_or_insert_with(|| Instant::now() + block_interval(layout));
            self.0.changed.notify_all();
        }
        state.take_failure()
    }
}

impl Drop for Checkpoints {
    /// A failure here costs only a second look at the last blocks.
    fn drop(&mut self) {
        let _ = self.flush();
        lock(&self.shared.state).is_ending = true;
        self.shared.changed.notify_all();
        let _ = self.thread.take().map(Task::join);
    }
}

impl State {
    /// When the next checkpoint starts, if there is work for one.
    fn due(&self) -> Option<Instant> {
        let Work { writes, writes_due, released, .. } = &self.waiting;
        let is_urgent = !released.is_empty() || *writes >= MAX_UNSYNCED;
        if is_urgent || (self.is_flushing && writes_due.is_some()) {
            Some(Instant::now())
        } else {
            *writes_due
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
                    self.blocks.start_writing();
                }
                continue;
            }
            let work = mem::take(&mut state.waiting);
            state.running = Some(work.released.len());
            let scratch = state.scratch.clone();
            drop(state);
            self.changed.notify_all();

            let outcome = self.checkpoint(work, scratch);
            let mut state = lock(&self.state);
            if let Err(error) = outcome {
                // A failed sync may have dropped later blocks' pages too, so their rows must stay.
                state.waiting = Work::default();
                state.failure.get_or_insert(error);
            }
            state.running = None;
            self.changed.notify_all();
        }
    }

    fn checkpoint(&self, work: Work, scratch: Option<Arc<ScratchFile>>) -> io::Result<()> {
        self.blocks.check_in_place()?;
        self.blocks.sync()?;
        if let Some(scratch) = &scratch {
            // On a full disk, the tally of rows that are gone may find no room, and is not needed.
            let discard = |generation: &_| scratch.discard(*generation).err();
            let failure = work.released.iter().filter_map(discard).find(|it| !is_out_of_room(it));
            failure.map_or(Ok(()), Err)?;
        }
        lock(&self.state).running = Some(0);
        self.changed.notify_all();
        self.blocks.settle()
    }

    fn flush(&self) -> io::Result<()> {
        lock(&self.state).is_flushing = true;
        self.changed.notify_all();
        let mut state = self.wait_until(|it| it.running.is_none() && it.due().is_none());
        state.is_flushing = false;
        state.take_failure()
    }

    /// Waits until at most `most` released generations still have rows, and returns whether it had to.
    fn await_frees(&self, most: usize) -> bool {
        let is_met =
            |state: &State| state.waiting.released.len() + state.running.unwrap_or(0) <= most;
        let must_wait = !is_met(&lock(&self.state));
        drop(self.wait_until(is_met));
        must_wait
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

    fn has_room_for(&self, missing_bytes: u64) -> bool {
        self.file.has_room_beside(missing_bytes, self.shared.blocks.room_needed(&self.layout))
    }

    fn prepare(&self, missing_bytes: u64, extra_memory: usize) -> Option<u64> {
        self.file.prepare(missing_bytes, extra_memory)
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        let mut checked = lock(&self.checked);
        if checked.elapsed() >= LOOK {
            // Only rows may come for hours, and no checkpoint would notice that the file has gone.
            self.shared.blocks.check_in_place()?;
            *checked = Instant::now();
        }
        self.file.keep(row)
    }

    fn try_keep(&self, row: &ReceivedRow) -> bool {
        self.file.try_keep(row)
    }

    fn sync(&self) -> io::Result<()> {
        self.shared.flush().and(self.file.sync())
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

    fn pool(&self) -> Option<Pool> {
        self.file.pool()
    }

    fn hand_over(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<bool> {
        self.file.hand_over_unwritten(generation, threads, each)
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        self.file.discard(generation)
    }

    fn release(&self, generation: Generation) -> io::Result<()> {
        let has_rows = self.file.bytes_of(generation) > 0;
        let mut state = lock(&self.shared.state);
        state.take_failure()?;
        if has_rows {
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

    fn all_changed_spans(&self) -> Vec<u32> {
        self.file.all_changed_spans()
    }

    fn make_room(&self, _: Generation) -> io::Result<()> {
        let is_tight = self.file.free_bytes()? < TIGHT_BYTES;
        self.shared.await_frees(if is_tight { 0 } else { self.most_doubles });
        Ok(())
    }

    fn make_way(&self, need: &Need) -> io::Result<bool> {
        // Where files have no holes, the partial file has had its room from the start.
        let in_all = need.in_all.min(self.shared.blocks.room_needed(&self.layout));
        let need = Need { now: need.now.min(in_all), in_all, ..*need };
        if !self.file.is_in_the_way(&need)? {
            return Ok(false);
        }
        self.shared.await_frees(0);
        self.file.give_way(&need)
    }
}

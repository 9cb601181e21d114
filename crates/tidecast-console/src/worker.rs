//! The thread that makes proven blocks out of what is stored: it decodes generations, one at a
//! time, and searches old versions. Each of those it spreads over several cores.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::{io, panic};

use tidecast_threads::Stack;
use tidecast_wire::code::{Coding, Decoded, Decoder, HashList, ProvenSpan};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use crate::room::is_out_of_room;
use crate::{BlockReader, Generation, Layout, Need, ProvenBlock, Scratch, SpanWriter, lock};

/// Bytes that may wait for the sink, on one thread and on several. They are written while the next
/// generation is read.
const WAITING: (u64, u64) = (1 << 20, 8 << 20);

/// Each thread's buffer, which has room for any span.
const BUFFER: usize = 1 << 20;

pub type Wake = Arc<dyn Fn() + Send + Sync>;

/// What one thread does with its buffer.
type Work<'a> = dyn Fn(&mut [u8]) + Sync + 'a;

/// The buffers of blocks that have been written. Fresh memory would cost a fault for every page.
type Spare = Arc<Mutex<Vec<Vec<u8>>>>;

pub(crate) enum Task {
    /// Decode a generation from its rows, and from the `held` blocks. If the sink can't read those
    /// back, they are looked for in the old versions.
    Decode { order: Order, held: Vec<BlockIndex>, old_versions: Vec<Arc<dyn BlockReader>> },
    /// Look in old versions for these spans.
    Search { spans: Vec<u32>, old_versions: Vec<Arc<dyn BlockReader>> },
}

#[derive(Clone, Copy)]
pub(crate) struct Order {
    pub generation: Generation,
    /// Whether it is a step of the search, and not for the client.
    pub is_for_search: bool,
}

pub(crate) enum Yield {
    Blocks(Vec<ProvenBlock>),
    /// These spans have gone to the sink's own writer.
    Written(Vec<u32>),
    Decoded {
        order: Order,
        outcome: Decoded,
        used_blocks: bool,
    },
    Searched,
    /// Dropping this tells the worker that everything before it has been dealt with.
    Mark(Sender<()>),
    Failed(io::Error),
}

/// What the tasks work on.
#[derive(Clone)]
pub(crate) struct Inputs {
    /// With the title's own symbol size and runs.
    pub layout: Layout,
    pub hashes: Arc<HashList>,
    pub scratch: Option<Arc<dyn Scratch>>,
    pub blocks: Option<Arc<dyn BlockReader>>,
    pub writer: Option<Arc<dyn SpanWriter>>,
    pub threads: usize,
    /// The bytes of the blocks that the sink lacks.
    pub missing_bytes: Arc<AtomicU64>,
}

/// Dropping it ends the thread and frees its memory. No storage is used after that.
pub(crate) struct Worker {
    tasks: Option<Sender<Task>>,
    results: Option<Receiver<Yield>>,
    is_stopped: Arc<AtomicBool>,
    spare: Spare,
    thread: Option<tidecast_threads::Task<()>>,
}

struct Shift {
    inputs: Inputs,
    yields: SyncSender<Yield>,
    wake: Wake,
    is_stopped: Arc<AtomicBool>,
    spare: Spare,
    buffers: Mutex<Pages>,
    cores: usize,
}

impl Worker {
    /// `wake` is called whenever there is something to [`poll`](Self::poll).
    pub fn start(inputs: Inputs, wake: Wake) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let waiting = if inputs.threads == 1 { WAITING.0 } else { WAITING.1 };
        let span_len = Coding::new(&inputs.layout).span_range(0).end.max(1 << 18);
        let (yields, results) = mpsc::sync_channel((waiting / span_len).max(2) as usize);
        let (is_stopped, spare) = (Arc::new(AtomicBool::new(false)), Spare::default());
        let buffers = Pages::new(inputs.threads * BUFFER).into();
        let shift = Shift {
            inputs,
            yields,
            wake,
            is_stopped: is_stopped.clone(),
            spare: spare.clone(),
            buffers,
            cores: thread::available_parallelism().map_or(1, usize::from),
        };
        let thread = tidecast_threads::spawn("decode", Stack::Usual, move || {
            let wake = shift.wake.clone();
            // The channel has closed by the time of the wake, so a panic is noticed.
            let outcome = panic::catch_unwind(panic::AssertUnwindSafe(move || shift.run(&queue)));
            wake();
            outcome.unwrap_or_else(|cause| panic::resume_unwind(cause));
        });
        let thread = thread.map_err(crate::no_thread)?;
        let (tasks, results, thread) = (Some(tasks), Some(results), Some(thread));
        Ok(Self { tasks, results, is_stopped, spare, thread })
    }

    pub fn submit(&self, task: Task) {
        let _shows_in_poll = self.tasks.as_ref().map(|tasks| tasks.send(task));
    }

    /// Lets the thread end as soon as it has done its tasks. Don't poll past their last result.
    pub fn retire(&mut self) {
        self.tasks = None;
    }

    /// Takes back a block that it has yielded.
    pub fn recycle(&self, block: ProvenBlock) {
        lock(&self.spare).push(block.into_buffer());
    }

    /// Gives its tasks up, but for the writes of a generation whose rows have gone.
    pub fn stop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.tasks = None;
    }

    /// Waits for what it has left to yield after [`Self::stop`].
    pub fn drain(&self) -> Option<Yield> {
        self.results.as_ref()?.recv().ok()
    }

    pub fn poll(&self) -> Option<Yield> {
        match self.results.as_ref()?.try_recv() {
            Ok(result) => Some(result),
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => panic!("the decoding thread has panicked"),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.stop();
        self.results = None;
        let _shows_in_poll = self.thread.take().map(tidecast_threads::Task::join);
    }
}

impl Shift {
    fn run(self, queue: &Receiver<Task>) {
        let pool = self.inputs.scratch.as_ref().and_then(|it| it.pool()).unwrap_or_default();
        let mut decoder = Decoder::in_pool(&self.inputs.layout, self.inputs.hashes.clone(), pool);
        for task in queue.iter().take_while(|_| !self.is_stopped()) {
            let last = match task {
                Task::Decode { order, held, old_versions } => {
                    let used_blocks = !held.is_empty();
                    let decoded = |outcome| Yield::Decoded { order, outcome, used_blocks };
                    let outcome =
                        self.load_rows(&mut decoder, order.generation).and_then(|owns_rows| {
                            self.load_blocks(&mut decoder, &held, &old_versions);
                            self.decode(&mut decoder, order.generation, owns_rows)
                        });
                    decoder.clear();
                    outcome.map(decoded)
                }
                Task::Search { spans, old_versions } => self
                    .store_spans(&spans, false, |span, buffer| {
                        self.find(&old_versions, span, buffer)
                    })
                    .map(|_| Yield::Searched),
            };
            self.deliver(last.unwrap_or_else(Yield::Failed));
        }
    }

    /// Starts the decoder on a generation's rows, and returns whether it now has the only copy of some.
    fn load_rows(&self, decoder: &mut Decoder, generation: Generation) -> io::Result<bool> {
        let Some(scratch) = &self.inputs.scratch else {
            decoder.start(generation);
            return Ok(false);
        };
        decoder.start_changed(generation, &scratch.changed_spans(generation));
        let loader = decoder.loader();
        scratch.hand_over(generation, &|work| self.spread(work), &|rows| loader.add_rows(rows))
    }

    /// Adds those of the `held` blocks that can be read.
    fn load_blocks(
        &self,
        decoder: &mut Decoder,
        held: &[BlockIndex],
        old_versions: &[Arc<dyn BlockReader>],
    ) {
        let Inputs { layout, blocks, .. } = &self.inputs;
        let (coding, mut buffers) = (Coding::new(layout), lock(&self.buffers));
        for held in held.chunk_by(|one, next| coding.span_of(*one) == coding.span_of(*next)) {
            if let Some(blocks) = blocks {
                for &block in held {
                    let bytes = &mut buffers[..layout.block_len(block)];
                    if blocks.read_block(layout.block_range(block).start, bytes) {
                        decoder.add_block(block, bytes);
                    }
                }
            } else if let Some(span) =
                self.find(old_versions, coding.span_of(held[0]), &mut buffers)
            {
                held.iter().for_each(|&block| decoder.add_block(block, span.parts_of(block).0));
            }
        }
    }

    fn decode(
        &self,
        decoder: &mut Decoder,
        generation: Generation,
        owns_rows: bool,
    ) -> io::Result<Decoded> {
        let Inputs { layout, scratch, missing_bytes, .. } = &self.inputs;
        // Solving never waits, so more threads than cores would only crowd each other out of the cache.
        let solved = match decoder.solve(|work| self.spread_over(self.cores, &|_| work())) {
            Ok(solved) => solved,
            Err(rows) => {
                if let Some(scratch) = scratch.as_deref().filter(|_| owns_rows) {
                    give_back(decoder, generation, scratch)?;
                }
                return Ok(Decoded::Short(rows));
            }
        };
        // The last generation's rows must have been released before more room is asked for.
        // One thread has a worker for each generation, so they are.
        if self.inputs.threads > 1 {
            let (mark, passed) = mpsc::channel();
            self.deliver(Yield::Mark(mark));
            let _is_only_dropped = passed.recv();
        }
        let (spans, coding) = (Vec::from_iter(solved.spans()), Coding::new(layout));
        let mut has_dropped_rows = owns_rows;
        if let Some(scratch) = scratch {
            scratch.make_room(generation)?;
            let in_all = missing_bytes.load(Ordering::Relaxed);
            let now =
                spans.iter().map(|span| coding.span_len(*span) as u64).sum::<u64>().min(in_all);
            let need = Need { now, in_all, decoded: Some(generation) };
            while !self.is_stopped() && scratch.make_way(&need)? {
                has_dropped_rows = true;
            }
        }
        let stored = self.store_spans(&spans, has_dropped_rows, |span, buffer| {
            let proven = solved.prove(span, buffer);
            solved.release(span);
            proven
        })?;
        Ok(if stored == spans.len() { Decoded::Proven } else { Decoded::Spoiled })
    }

    /// Reads a span into `buffer`, from the first old version in which it is right.
    fn find<'a>(
        &self,
        old_versions: &[Arc<dyn BlockReader>],
        span: u32,
        buffer: &'a mut [u8],
    ) -> Option<ProvenSpan<'a>> {
        let Inputs { layout, hashes, .. } = &self.inputs;
        let coding = Coding::new(layout);
        let bytes = &mut buffer[..coding.span_len(span)];
        let read = |old: &Arc<dyn BlockReader>, bytes: &mut [u8]| {
            let mut blocks = coding.blocks_in(span).zip(bytes.chunks_mut(layout.block_size()));
            blocks.all(|(block, bytes)| old.read_block(layout.block_range(block).start, bytes))
        };
        let (last, others) = old_versions.split_last()?;
        let is_right = |old| read(old, bytes) && hashes.prove_span(span, bytes).is_some();
        let is_read = others.iter().any(is_right) || read(last, bytes);
        is_read.then(|| hashes.prove_span(span, bytes))?
    }

    /// Gives the sink each span that `prove` makes in a buffer, and returns how many those were.
    /// If they `are_the_only_copy`, it does so even once it is stopped.
    fn store_spans(
        &self,
        spans: &[u32],
        are_the_only_copy: bool,
        prove: impl Fn(u32, &mut [u8]) -> Option<ProvenSpan<'_>> + Sync,
    ) -> io::Result<usize> {
        let (spans, stored, failure) =
            (Mutex::new(spans.iter()), Mutex::new(Vec::new()), OnceLock::new());
        self.spread_over(self.writing_threads(), &|buffer| {
            while let Some(&span) = { lock(&spans).next() }
                && (are_the_only_copy || !self.is_stopped())
                && failure.get().is_none()
            {
                match prove(span, buffer).map(|proven| self.store(&proven)) {
                    Some(Ok(())) => lock(&stored).push(span),
                    Some(Err(error)) => _ = failure.set(error),
                    None => {}
                }
            }
        });
        let stored = std::mem::take(&mut *lock(&stored));
        let count = stored.len();
        if self.inputs.writer.is_some() {
            self.deliver(Yield::Written(stored));
        }
        failure.into_inner().map_or(Ok(count), Err)
    }

    fn store(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        if let Some(writer) = &self.inputs.writer {
            return writer.write_span(span);
        }
        let copy = |block| span.block(block, lock(&self.spare).pop().unwrap_or_default());
        self.deliver(Yield::Blocks(span.blocks().map(copy).collect()));
        Ok(())
    }

    fn writing_threads(&self) -> usize {
        let wanted = self.inputs.writer.as_ref().map_or(usize::MAX, |writer| writer.most_threads());
        wanted.clamp(1, self.inputs.threads)
    }

    /// Runs `work` on every thread at once. One that can't be started leaves more to the others.
    fn spread(&self, work: &Work<'_>) {
        self.spread_over(self.inputs.threads, work);
    }

    fn spread_over(&self, most_threads: usize, work: &Work<'_>) {
        let mut buffers = lock(&self.buffers);
        let (own, others) = buffers.split_at_mut(BUFFER);
        spread_beside(&mut others.chunks_mut(BUFFER).take(most_threads - 1), own, work);
    }

    fn deliver(&self, result: Yield) {
        if self.yields.send(result).is_ok() {
            (self.wake)();
        }
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }
}

/// Replaces a generation's rows by those of a decode that fell short. Any that find no room are received again.
fn give_back(decoder: &Decoder, generation: Generation, scratch: &dyn Scratch) -> io::Result<()> {
    let keep = || decoder.rows().try_for_each(|row| scratch.keep(&row));
    match scratch.discard(generation).and_then(|()| keep()) {
        Err(error) if is_out_of_room(&error) => Ok(()),
        outcome => outcome,
    }
}

/// Runs `work` here with `own`, and on another thread with each of the `others` for which there is one.
fn spread_beside(others: &mut dyn Iterator<Item = &mut [u8]>, own: &mut [u8], work: &Work<'_>) {
    let both = others.next().map(|buffer| {
        tidecast_threads::beside("decode", || work(buffer), || spread_beside(others, own, work))
    });
    if !matches!(both, Some(Ok(_))) {
        work(own);
    }
}
